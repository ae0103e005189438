"""Finds a member whose database has been damaged, which etcd would go on serving.

etcd's database has no checksums, but a member can hash its keys as of a revision. etcd's own comparison of those
hashes raises an alarm that stops every member. Here the odd one out is replaced instead, as for a lost disk.

That takes two witnesses. A member that has been *filled*, with a snapshot of its leader's database, has that
leader's damage too, so it is no witness until it has been seen to agree. If the members differ and there are
not two witnesses, nothing is set aside, and the alarm is raised after all.
"""

import contextlib
import json
import logging
import time
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster import web
from kestrel.cluster.config import Config
from kestrel.cluster.errors import Rejected
from kestrel.cluster.etcd.client import DISAGREEMENT, Get
from kestrel.cluster.etcd.cold_start import VOTERS
from kestrel.cluster.etcd.connection import connect_to
from kestrel.cluster.etcd.ctl import etcdctl_at
from kestrel.cluster.etcd.disk import EtcdDisk
from kestrel.cluster.etcd.log import last_fill
from kestrel.cluster.etcd.members import DESIRED_MEMBERS, members
from kestrel.cluster.processes import ProcessRegistry
from kestrel.core.files import write_durably
from kestrel.core.system import Process
from kestrel.errors import UnavailableError

log = logging.getLogger(__name__)

#: Where a host supervisor serves `answer`.
FILL_PATH = "/etcd-fill"
#: Between two comparisons that agree. There is also one whenever a member has started, left, returned or been replaced,
#: and whenever a client has found that two members differ. It leaves time to replace a member within two minutes.
_PERIOD_SECONDS = 80
#: Between two looks at who answers, and after a comparison that differed or failed.
_RETRY_SECONDS = 10
#: How long members that differ go on answering, while they wait for a host that could decide between them.
_PATIENCE_SECONDS = 120
_SLOW_SECONDS = 60


class _Progress(NamedTuple):
    """How far a member had come, before it was compared."""

    #: A host whose member is replaced between two looks shows that only by a new id.
    member_id: int
    revision: int
    #: Of Raft's log.
    index: int


class _Comparison(NamedTuple):
    """The hashes of two members or more, by host, and all over the same revisions of one catalog."""

    cluster_id: int
    hashes: dict[str, int]


def answer(registry: ProcessRegistry, body: bytes) -> str:
    """In JSON, `last_fill` for this host's member, past the index in `body`."""
    wal = EtcdDisk(registry.config, registry.host.name).data / "member" / "wal"
    return json.dumps(last_fill(wal, int(body)))


class CorruptionCheck:
    """Call `step` again and again, for as long as a control host runs."""

    def __init__(self, registry: ProcessRegistry, patience: float = _PATIENCE_SECONDS) -> None:
        self._registry, self._config, self._me = registry, registry.config, registry.host.name
        self._patience, self._disk = patience, EtcdDisk(self._config, self._me)
        self._own = connect_to(self._config, [self._me], 0)
        #: For each host, the index that its member had reached when it last agreed with this one.
        self._note = self._disk.data / "agreed.json"
        self._pid, self._due = 0, 0.0
        #: The ids of the members in the last comparison, if they all agreed, and until when that will do.
        self._agreement: tuple[set[int], float] = set(), 0.0
        #: The revision of the last report of a disagreement that this member was seen to have.
        self._reported = 0
        #: Since when every comparison has found this member alone.
        self._alone_since: float | None = None

    def step(self) -> None:
        """Compares the members if that is due, and acts if none agrees with this one."""
        process = self._registry.find("etcd")
        if not process or (process.pid == self._pid and time.monotonic() < self._due):
            return
        compared, until = self._agreement if process.pid == self._pid else (set(), 0.0)
        self._pid, self._due = process.pid, time.monotonic() + _RETRY_SECONDS
        is_reported, progress = self._has_new_report(), self._progress()
        present = {each.member_id for each in progress.values()}
        if not is_reported and present == compared and time.monotonic() < until:
            return
        self._agreement = set(), 0.0
        if found := self._compare(progress):
            self._note_agreement(found, progress)
            if len(set(found.hashes.values())) == 1:
                self._agreement = present, time.monotonic() + _PERIOD_SECONDS
        if found and self._is_alone(found):
            self._settle(found, process)
        else:
            self._alone_since = None

    def _has_new_report(self) -> bool:
        """Whether a client has reported a disagreement since the last look. Any number of reports cost one comparison."""
        last = self._reported
        with contextlib.suppress(UnavailableError, Rejected):
            (found,) = self._own.txn(then=[Get(DISAGREEMENT, keys_only=True)], fast=True).reads
            self._reported = found[0].modified if found else 0
        return self._reported != last

    def _settle(self, found: _Comparison, process: Process) -> None:
        """Nothing is done on one comparison: either step leaves etcd with no member to spare, or with none."""
        try:
            is_outvoted, is_final = self._is_outvoted(found), len(found.hashes) >= VOTERS
        except UnavailableError:
            is_outvoted = is_final = False
        if is_outvoted:
            again = self._compare(self._progress())
            if again and again.hashes.keys() == found.hashes.keys() and self._is_alone(again):
                self._leave(process)
            return
        log.error("the members of etcd differ, and none can be shown to be right: %s", found.hashes)
        if self._alone_since is None:
            self._alone_since = time.monotonic()
        elif (is_final or time.monotonic() - self._alone_since >= self._patience) and process.alive:
            self._own.call(self._own.client.declare_corrupt)
            self._alone_since = None
            log.error("etcd now refuses to answer: `kestrel status` has the remedy")

    def _leave(self, process: Process) -> None:
        if process.alive:
            # In this order, or the supervisor would start it again on the same data.
            self._disk.set_aside("differs from the other members'")
            process.kill()

    def _is_alone(self, found: _Comparison) -> bool:
        return list(found.hashes.values()).count(found.hashes[self._me]) == 1

    def _is_outvoted(self, found: _Comparison) -> bool:
        """Whether two others agree, and neither can have its hash from the other. Raises if a host is silent."""
        others = {host: value for host, value in found.hashes.items() if host != self._me}
        if len(others) < VOTERS - 1 or len(set(others.values())) > 1:
            return False
        agreed = self._agreed(found)
        # If this member was filled after they were, it began as a copy of one of them, which is as good.
        own_fill = self._last_fill(self._me, min(agreed.get(host, 0) for host in others)) or 0
        return all(self._last_fill(host, max(agreed.get(host, 0), own_fill)) == 0 for host in others)

    def _last_fill(self, name: str, after: int) -> int | None:
        host = self._config.hosts[name]
        return json.loads(web.ask(self._config, host, FILL_PATH, str(after), _SLOW_SECONDS))

    def _agreed(self, found: _Comparison) -> dict[str, int]:
        with contextlib.suppress(OSError, ValueError, LookupError, TypeError):
            note = json.loads(self._note.read_text())
            if note["cluster_id"] == found.cluster_id:
                return note["indexes"]
        return {}

    def _note_agreement(self, found: _Comparison, progress: dict[str, _Progress]) -> None:
        alike = [host for host, value in found.hashes.items() if value == found.hashes[self._me]]
        if len(alike) > 1:
            indexes = self._agreed(found) | {host: progress[host].index for host in alike}
            with contextlib.suppress(OSError):  # An older note only makes for fewer witnesses.
                write_durably(self._note, json.dumps({"cluster_id": found.cluster_id, "indexes": indexes}))

    def _progress(self) -> dict[str, _Progress]:
        """Of each voter that answers through the log, and so has caught up."""
        voters, progress = {}, {}
        with contextlib.suppress(UnavailableError, Rejected):
            listed = members(self._config, self._own)
            voters = {host: each.id for host, each in listed.items() if not each.is_learner}
        for host in self._config.hosts.keys() & voters:
            with contextlib.suppress(UnavailableError, Rejected):
                member = connect_to(self._config, [host], 0)
                # Not the value: a member that has garbled it must be compared too.
                revision = member.txn(then=[Get(DESIRED_MEMBERS, keys_only=True)]).revision
                if status := member.client.status(_RETRY_SECONDS):
                    progress[host] = _Progress(voters[host], revision, status[2])
        return progress

    def _compare(self, progress: dict[str, _Progress]) -> _Comparison | None:
        """None unless this member and another are in `progress`, and all that are gave a hash."""
        if self._me not in progress or len(progress) < 2:
            return None
        _native.failpoint("etcd.before_compare")
        return compare(self._config, list(progress), min(each.revision for each in progress.values()))


def compare(config: Config, hosts: list[str], revision: int) -> _Comparison | None:
    """Has the members on `hosts` hash their databases up to `revision`. None unless all do, over the same revisions."""
    command = ["endpoint", "hashkv", f"--rev={revision}", "--write-out=json"]
    command.append(f"--command-timeout={_SLOW_SECONDS}s")
    urls = {name: config.hosts[name].url(config.hosts[name].etcd_port) for name in hosts}
    done = etcdctl_at(config, list(urls.values()), command, capture_output=True, text=True)
    if done.returncode:
        return None
    answers = {each["Endpoint"]: each["HashKV"] for each in json.loads(done.stdout)}
    spans = {(each["header"]["cluster_id"], each.get("compact_revision")) for each in answers.values()}
    if len(spans) > 1:
        return None
    hashes = {host: answers[urls[host]].get("hash", 0) for host in hosts}
    return _Comparison(spans.pop()[0], hashes)
