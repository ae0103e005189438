"""Which control hosts are written off or left out: on each one's disk, and in the catalog. See `exclusion` for why."""

import contextlib
import json
import time
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import NamedTuple

from kestrel.cluster import web
from kestrel.cluster.config import Config
from kestrel.cluster.errors import Rejected
from kestrel.cluster.etcd.client import Clause, Delete, Entry, Etcd, Get, Put, Unchanged
from kestrel.cluster.etcd.cold_start import Report
from kestrel.cluster.etcd.connection import connect, lease_for_size
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.cluster.restore import exclusion
from kestrel.core.files import sync, write_durably
from kestrel.core.parallel import in_parallel
from kestrel.errors import ConflictError, InputError, KestrelError, UnavailableError

#: For each control host, the hosts that it has written off. Never more than its disk says, but for a person's word.
WRITTEN_OFF = "etcd/written-off/"
#: For each control host, how many hosts it counts by. Never more than its disk says. A restore keeps these.
COUNTS_BY = "etcd/counts-by/"
#: The control hosts that have pledged. Never more than their disks say.
PLEDGED = "etcd/pledged/"
#: The hosts that a restore went ahead without, if they could run the old catalog. It acknowledges nothing meanwhile.
LEFT_OUT = "etcd/left-out/"
#: The control hosts that there were at the restore. Their disks may hold notes that they gave to another catalog.
AT_RESTORE = "etcd/hosts-at-restore"
#: Where a host supervisor serves its `Note`.
PATH = "/write-offs"
#: Beyond a lease, how long a command waits for the hosts to take note.
_NOTING_SECONDS = 10
#: How long a restore waits for the catalog that it replaces, which may be dead.
_REPLACED_SECONDS = 5


class Note(NamedTuple):
    """What a control host keeps on its disk about the control hosts."""

    #: Those that were silent or drained when it last looked.
    written_off: frozenset[str]
    #: Those that are drained, and have written themselves off. A cold start need not hear from them.
    retired: frozenset[str] = frozenset()
    #: The members of etcd, if it was one of them. This outlasts the loss of its member's data.
    members: frozenset[str] = frozenset()
    #: The hosts of the topology when it last looked.
    hosts: frozenset[str] = frozenset()
    #: The control hosts that had told the catalog that they count by all of those. A backup may be older than that.
    up_to_date: frozenset[str] = frozenset()
    #: Itself, if it has pledged.
    pledged: frozenset[str] = frozenset()

    def encode(self) -> str:
        """In JSON."""
        return json.dumps([sorted(hosts) for hosts in self])

    @staticmethod
    def decode(text: str) -> "Note":
        """A later release may have added fields."""
        return Note(*map(frozenset, json.loads(text)[: len(Note._fields)]))


class NoteFile:
    """`HOST_DIR/written-off`."""

    def __init__(self, config: Config, host: str) -> None:
        self._host, self._cluster_id = host, config.settings.id
        self.path = config.host(host).dir / "written-off"

    def read(self) -> Note:
        """A host that has lost its note may have written off anyone, and so is part of no pair."""
        with contextlib.suppress(OSError, ValueError, TypeError):
            cluster_id, first, second = self.path.read_text().splitlines()
            if cluster_id == self._cluster_id and first == second:
                return Note.decode(first)
        return Note(frozenset([self._host]))

    def write(self, note: Note) -> None:
        """Durably, and twice over so that damage shows."""
        if note != self.read():
            self.path.parent.mkdir(parents=True, exist_ok=True)
            write_durably(self.path, self._cluster_id + f"\n{note.encode()}" * 2)
            sync(self.path.parent.parent)


def are_kept(config: Config) -> bool:
    """Whether this cluster runs its own etcd, on enough control hosts for two catalogs."""
    return not config.settings.etcd_endpoints and exclusion.has_room_for_two(len(config.control_hosts))


def by_host(entries: Iterable[Entry]) -> dict:
    """From the keys under `WRITTEN_OFF`, `COUNTS_BY`, `PLEDGED` or `LEFT_OUT`."""
    return {entry.key.rpartition("/")[2]: entry.value for entry in entries}


def still_left_out(entries: Iterable[Entry], at_restore: Iterable[Entry]) -> dict:
    """`by_host` for `LEFT_OUT`. Those of a restore among three hosts mean nothing: it began with its second voter."""
    had_room = all(exclusion.has_room_for_two(len(entry.value)) for entry in at_restore)
    return by_host(entries) if had_room else {}


def still_pledged(pledges: Iterable[Entry], published: Iterable[Entry]) -> set[str]:
    """A pledge is written with its host's write-offs. If those have been written since without it, it is void."""
    revisions = {entry.key.removeprefix(WRITTEN_OFF): entry.modified for entry in published}
    made = {entry.key.removeprefix(PLEDGED): entry.modified for entry in pledges}
    return {host for host, revision in made.items() if revision == revisions.get(host)}


def of_newcomers(config: Config, at_restore: Iterable[Entry]) -> dict[str, list[str]]:
    """A host that was appended has no note until it has told the catalog of one, and so has written off itself."""
    older = {host for entry in at_restore for host in entry.value}
    return {host.name: [host.name] for host in config.control_hosts if host.name not in older}


def ask_notes(config: Config, hosts: Iterable[str]) -> dict[str, Note]:
    """The notes of those of `hosts` that answer."""

    def ask(name: str) -> Note | None:
        with contextlib.suppress(KestrelError):
            return Note.decode(web.ask(config, config.hosts[name], PATH))

    names = list(hosts)
    return {name: note for name, note in zip(names, in_parallel(ask, names), strict=True) if note}


def retired_by_all(config: Config, hosts: Iterable[str]) -> set[str]:
    """The hosts that every one of `hosts` has noted as retired."""
    names = list(hosts)
    notes, retired = ask_notes(config, names), {host.name for host in config.control_hosts}
    return retired.intersection(*(notes[name].retired if name in notes else () for name in names))


def leave_out(config: Config, catalog: Etcd, without: Sequence[str], reports: dict[str, Report]) -> None:
    """Prepares a restored catalog, which counts on nothing that its backup knew of the hosts."""
    hosts = [host.name for host in config.control_hosts]
    forgotten = [Delete(prefix, True) for prefix in (WRITTEN_OFF, PLEDGED, LEFT_OUT)]
    catalog.txn(then=[*forgotten, Put(AT_RESTORE, hosts)], idempotent=True)
    if not exclusion.could_run_a_catalog(left_out := {*hosts} & {*without}):
        return
    is_doubtful = exclusion.needs_a_person(left_out, _rosters(config, reports))
    terms = {"needs_a_person": is_doubtful and not left_out <= _already_left_out(config)}
    catalog.txn(then=[Put(LEFT_OUT + host, terms) for host in left_out], idempotent=True)


def _rosters(config: Config, reports: dict[str, Report]) -> list[Collection[str]]:
    """The members as each host that was one has them: beside its data, or if that is gone, in its note."""
    without_data = [host for host, report in reports.items() if not report.generation]
    notes = {
        host: NoteFile(config, host).read() for host in without_data if config.hosts[host].is_on_loopback
    } | ask_notes(config, without_data)
    rosters = [report.members for report in reports.values() if report.generation]
    return rosters + [note.members for note in notes.values() if note.members]


def _already_left_out(config: Config) -> set[str]:
    """The hosts without which the catalog that is being replaced goes on, or will, if it still works.

    A restore that leaves out only those, such as one that is repeated, takes no risk that was not taken before.
    """
    try:
        gets = [Get(LEFT_OUT, True), Get(AT_RESTORE), Get(WRITTEN_OFF, True)]
        entries, at_restore, notes = connect(config, patience=_REPLACED_SECONDS).txn(then=gets).reads
    except (UnavailableError, Rejected):
        return set()
    left_out, published = still_left_out(entries, at_restore), by_host(notes)
    if any(terms["needs_a_person"] for terms in left_out.values()):
        return set()
    return {*left_out, *(host for host, written_off in published.items() if host in written_off)}


def give_up(host: str) -> list[Clause]:
    """The writes by which a catalog stops reckoning with a control host, until that returns."""
    return [Delete(LEFT_OUT + host), Put(WRITTEN_OFF + host, [host])]


def write_off(config: Config, etcd: Etcd, hosts: Sequence[str]) -> None:
    """Takes a person's word that those control hosts are gone for good, and that no other catalog runs on them."""
    if others := [host for host in hosts if config.host(host) not in config.control_hosts]:
        raise InputError(f"only the first five hosts can be written off, and not {', '.join(others)}")
    revision = etcd.txn().revision
    if up := ask_hosts(config, hosts):
        raise ConflictError(f"nothing was written off, since there is an answer from {', '.join(up)}")
    # A request that went unanswered may land at any time, and must not write off a host that has returned since.
    unchanged = [Unchanged(WRITTEN_OFF + host, revision, prefix=False) for host in hosts]
    writes = [write for host in set(hosts) for write in give_up(host)]
    if not etcd.txn(unchanged, writes, idempotent=True).succeeded:
        write_off(config, etcd, hosts)


def wait_until_written_off(config: Config, etcd: Etcd, host: str) -> None:
    """If `host` is silent, gives the others time to write it off, so that the next of them can be lost too."""

    def is_done() -> bool:
        up, published = ask_hosts(config), by_host(etcd.list(WRITTEN_OFF))
        return host in up or all(host in published[name] for name in up if name in published)

    _wait(config, is_done)


def wait_until_noted(config: Config, host: str, is_drained: Callable[[], bool]) -> None:
    """If `host` is on, gives the control hosts time to note that it was drained, or that it no longer is."""

    def is_done() -> bool:
        notes, is_retired = ask_notes(config, (each.name for each in config.control_hosts)), is_drained()
        return host not in notes or all(
            (host in note.retired) == (host in note.written_off) == is_retired for note in notes.values()
        )

    _wait(config, is_done)


def _wait(config: Config, is_done: Callable[[], bool]) -> None:
    """Only availability depends on it, so it gives up in silence."""
    deadline = time.monotonic() + max(config.settings.lease_seconds, lease_for_size(config)) + _NOTING_SECONDS
    while are_kept(config) and not is_done() and time.monotonic() < deadline:
        time.sleep(0.2)
