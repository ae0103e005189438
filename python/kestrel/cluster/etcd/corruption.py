"""Finds a member whose database has been damaged, which etcd would go on serving.

etcd's database has no checksums, but a member can hash its keys as of a revision. etcd's own comparison of those
hashes raises an alarm that stops every member. Here the odd one out is replaced instead, as for a lost disk.
"""

import contextlib
import json
import time

from kestrel.cluster.errors import Rejected
from kestrel.cluster.etcd.client import Get
from kestrel.cluster.etcd.connection import connect_to
from kestrel.cluster.etcd.ctl import etcdctl
from kestrel.cluster.etcd.disk import EtcdDisk
from kestrel.cluster.etcd.members import DESIRED_MEMBERS, members
from kestrel.cluster.etcd.quorum import VOTERS
from kestrel.cluster.processes import ProcessRegistry
from kestrel.errors import UnavailableError

#: Between two comparisons. A member is also compared whenever it has started.
_PERIOD_SECONDS = 120
#: After one that gave no verdict, as when a member was down, or was dropping its history.
_RETRY_SECONDS = 10


class CorruptionCheck:
    """Call `step` again and again, for as long as a control host runs."""

    def __init__(self, registry: ProcessRegistry) -> None:
        self._registry, self._config, self._me = registry, registry.config, registry.host.name
        self._pid, self._due = 0, 0.0

    def step(self) -> None:
        """Sets this member's data aside if the other two agree with each other, and not with it."""
        process = self._registry.find("etcd")
        if not process or (process.pid == self._pid and time.monotonic() < self._due):
            return
        self._pid, self._due = process.pid, time.monotonic() + _RETRY_SECONDS
        if not (hashes := self._hashes()):
            return
        self._due = time.monotonic() + _PERIOD_SECONDS
        # Twice, since replacing a good member would leave etcd for a while with none to spare.
        if self._is_outvoted(hashes) and self._is_outvoted(self._hashes() or {}) and process.alive:
            # In this order, or the supervisor would start it again on the same data.
            EtcdDisk(self._config, self._me).set_aside("differs from the other members'")
            process.kill()

    def _is_outvoted(self, hashes: dict[str, int]) -> bool:
        others = {value for host, value in hashes.items() if host != self._me}
        return len(others) == 1 and hashes[self._me] not in others

    def _hashes(self) -> dict[str, int] | None:
        """By host, and all over the same revisions of one catalog. None unless every member gave one."""
        config, own = self._config, connect_to(self._config, [self._me], 0)
        with contextlib.suppress(UnavailableError, Rejected):
            hosts = [host for host, each in members(config, own).items() if not each.is_learner]
            if len(hosts) < VOTERS or self._me not in hosts or not config.hosts.keys() >= set(hosts):
                return None
            revision = min(
                connect_to(config, [host], 0).txn(then=[Get(DESIRED_MEMBERS)]).revision for host in hosts
            )
            command = ["endpoint", "hashkv", f"--rev={revision}", "--write-out=json", "--command-timeout=60s"]
            done = etcdctl(config, hosts, command, capture_output=True, text=True)
            if not done.returncode:
                answers = {each["Endpoint"]: each["HashKV"] for each in json.loads(done.stdout)}
                spans = {
                    (each["header"]["cluster_id"], each.get("compact_revision")) for each in answers.values()
                }
                if len(spans) == 1:
                    return {host: answers[config.hosts[host].etcd_url].get("hash", 0) for host in hosts}
        return None
