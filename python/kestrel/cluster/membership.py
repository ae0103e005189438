"""Who is alive. A node and its worker each hold one key, under a lease."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

from kestrel.cluster import schema
from kestrel.cluster.etcd import Clause, Created, Entry, Etcd, Get, Mirror, Modified
from kestrel.runtime.member import Member

PREFIX = "members/"
NODES = PREFIX + "nodes/"
WORKERS = PREFIX + "workers/"
#: A node whose disk has failed is no member. Under this it says why, and where it still serves what it can read.
FAILING = PREFIX + "failing/"
#: Under this are the nodes that are to hand over their files.
DRAINING = "draining/"
#: Held by the host that runs the head of Ray.
HEAD_KEY = "ray/head"
#: How many nodes one process asks at a time, when it has a question for all of them.
NODES_ASKED_AT_ONCE = 64
#: The most nodes that one transaction reads by name. It has room for 128 operations.
_NAMED_MAX = 120


class FailingNode(NamedTuple):
    """A node that runs, but whose copies do not count."""

    name: str
    endpoint: str
    pid: int
    #: What is wrong with its disk.
    fault: str

    @property
    def peer(self) -> tuple[str, str]:
        """As the store's client names it."""
        return self.name, self.endpoint


def is_unchanged(member: Member) -> Clause:
    """Holds until the node leaves, restarts or doubts its disk, after which it may lack what it confirmed.

    Every transaction that records a copy needs this. A node that comes back owns up only to the
    lost copies that are on record by then.
    """
    return Created(NODES + member.name, member.incarnation)


def has_stayed(member: Member, members: Mapping[str, Member]) -> bool:
    """Whether `is_unchanged` held when `members` were read."""
    return member.name in members and members[member.name].incarnation == member.incarnation


def assemble(entries: Iterable[Entry]) -> dict[str, Member]:
    """The members, from the keys under `PREFIX`."""
    by_key = {entry.key: entry for entry in entries}
    found = {}
    for key, entry in by_key.items():
        if key.startswith(NODES):
            name = key.removeprefix(NODES)
            worker = by_key.get(WORKERS + name)
            # A worker that outlives its node for a moment is no use to the node's successor.
            ours = worker and worker.value["incarnation"] == entry.created
            actor = (worker.value["actor"], worker.value["pid"]) if ours else ("", 0)
            known, _ = schema.split(Member, entry.value)
            found[name] = Member(
                name, **known, incarnation=entry.created, worker=actor[0], worker_pid=actor[1]
            )
    return found


def members(etcd: Etcd) -> dict[str, Member]:
    """The nodes that are serving now. One that is still reconciling its disk is not among them."""
    return assemble(etcd.list(PREFIX, fast=True))


def stores(etcd: Etcd, nodes: Collection[str] | None = None) -> dict[str, Member]:
    """The same without their workers, and only those of `nodes` if given. All hosts may be asking etcd at once."""
    return assemble(_records(etcd, nodes))


def have_given_no_notice(etcd: Etcd, holders: Collection[Member]) -> list[Clause]:
    """Holds while `is_unchanged` does for each of them, and until one gives notice."""
    # A join that was sent twice has modified its record too.
    quiet = {
        (entry.key, entry.created): entry.modified
        for entry in _records(etcd, {member.name for member in holders})
        if not entry.value.get("notice_seconds")
    }
    joins = {(NODES + member.name, member.incarnation) for member in holders}
    return [Modified(key, quiet.get((key, joined), joined)) for key, joined in joins]


def _records(etcd: Etcd, nodes: Collection[str] | None) -> list[Entry]:
    if nodes is not None and len(nodes) <= _NAMED_MAX:
        reads = etcd.txn(then=[Get(NODES + node) for node in nodes], fast=True).reads
        return [entry for found in reads for entry in found]
    everyone = etcd.list(NODES, fast=True)
    return [entry for entry in everyone if nodes is None or entry.key.removeprefix(NODES) in nodes]


def assemble_failing(entries: Iterable[Entry]) -> dict[str, FailingNode]:
    """The nodes whose disks have failed, from the keys under `PREFIX` or `FAILING`."""
    notices = {e.key.removeprefix(FAILING): e.value for e in entries if e.key.startswith(FAILING)}
    return {name: FailingNode(name, **schema.split(FailingNode, each)[0]) for name, each in notices.items()}


def members_and_failing(etcd: Etcd) -> tuple[dict[str, Member], dict[str, FailingNode]]:
    """Both at one revision. A node that is on its way out of the members may be in both."""
    entries = etcd.list(PREFIX, fast=True)
    return assemble(entries), assemble_failing(entries)


class Membership:
    """The same, kept up to date by a watch. `on_change` is called from another thread.

    With `NODES` for `prefix` it shows no workers, and spares etcd the news of them.
    """

    def __init__(self, etcd: Etcd, on_change: Callable[[], None] | None = None, prefix: str = PREFIX) -> None:
        self._assembled: tuple[object, dict[str, Member]] = (None, {})
        self._mirror = Mirror(etcd, prefix, on_change)
        self._mirror.wait(timeout=etcd.patience)

    def members(self) -> dict[str, Member]:
        """By name. The dictionary is replaced at each change, never altered."""
        entries, assembled = self._mirror.entries(), self._assembled
        if assembled[0] is not entries:
            assembled = self._assembled = entries, assemble(entries.values())
        return assembled[1]

    @property
    def revision(self) -> int:
        """The revision of etcd that `members` has caught up with."""
        return self._mirror.revision

    def wait(self, ready: Callable[[dict[str, Member]], object], timeout: float | None = None):
        """Returns what `ready(members)` does, as soon as that is true or the time is up."""
        return self._mirror.wait(lambda _: ready(self.members()), timeout)

    def close(self) -> None:
        """Ends the watch."""
        self._mirror.close()


def present(nodes: Iterable[str], members: Mapping[str, Member]) -> list[Member]:
    """Those of `nodes` that are up, in their order."""
    return [members[node] for node in nodes if node in members]


def hosts_of(nodes: Collection[str], members: Mapping[str, Member]) -> set[str]:
    """The hosts of those of `nodes` that are up."""
    return {members[node].host for node in nodes if node in members}
