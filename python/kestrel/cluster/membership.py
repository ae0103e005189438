"""Who is alive. A node and its worker each hold one key, under a lease."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

from kestrel.cluster import schema, topology
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Absent, Clause, Created, Entry, Etcd, Exists, Get, Mirror, Modified
from kestrel.cluster.topology import Topology
from kestrel.runtime.member import Member

PREFIX = "members/"
NODES = PREFIX + "nodes/"
#: The nodes' keys and the topology's begin so, and the workers' do not.
STORES = NODES.removesuffix("/")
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
    """The members, from the keys under `PREFIX` or `STORES`. The topology decides their racks."""
    by_key = {entry.key: entry for entry in entries}
    found, recorded = {}, Topology.of(by_key.get(topology.KEY))
    for key, entry in by_key.items():
        if key.startswith(NODES):
            name = key.removeprefix(NODES)
            worker = by_key.get(WORKERS + name)
            # A worker that outlives its node for a moment is no use to the node's successor.
            ours = worker and worker.value["incarnation"] == entry.created
            actor = (worker.value["actor"], worker.value["pid"]) if ours else ("", 0)
            known, _ = schema.split(Member, entry.value)
            member = Member(name, **known, incarnation=entry.created, worker=actor[0], worker_pid=actor[1])
            found[name] = _placed(member, recorded, recorded.has_heard(entry.value.get("file", "")))
    return found


def _placed(member: Member, recorded: Topology, is_heard: bool) -> Member:
    """A node announces what held when it joined. That may make the rule stricter than the record's, but never weaker."""
    if not recorded.hosts:
        return member
    if not is_heard:  # Another node joined at the same moment, and this one is about to offer its file again.
        return member._replace(rack="", copies=max(member.copies, recorded.copies))
    return member._replace(
        copyset=recorded.hosts.get(member.host, member).copyset or member.copyset,
        rack=recorded.racks.get(member.host, member.rack) if recorded.rack_count else "",
        copies=max(member.copies, recorded.copies),
        copy_racks=min(2, max(member.copy_racks, recorded.rack_count)) if recorded.rack_count else 1,
    )


def every_node(config: Config, etcd: Etcd) -> dict[str, str]:
    """Every node that the cluster has had, with its host, whether or not this machine's file has it."""
    entries = etcd.list(STORES)
    recorded = Topology.of(next((entry for entry in entries if entry.key == topology.KEY), None))
    nodes = {**recorded.complete(config).nodes, **assemble(entries)}
    return {name: node.host for name, node in nodes.items()}


def members(etcd: Etcd) -> dict[str, Member]:
    """The nodes that are serving now. One that is still reconciling its disk is not among them."""
    return assemble(etcd.list(PREFIX, fast=True))


def stores(etcd: Etcd, nodes: Collection[str] | None = None) -> dict[str, Member]:
    """The same without their workers, and only those of `nodes` if given. All hosts may be asking etcd at once."""
    return assemble(_records(etcd, nodes))


def stores_and_draining(
    etcd: Etcd, nodes: Collection[str] | None = None
) -> tuple[dict[str, Member], set[str]]:
    """`stores`, and in the same request the nodes that are handing over their files."""
    entries = _records(etcd, nodes, Get(DRAINING, prefix=True))
    return assemble(entries), {e.key.removeprefix(DRAINING) for e in entries if e.key.startswith(DRAINING)}


def can_be_relied_on(etcd: Etcd, holders: Collection[Member]) -> list[Clause]:
    """Holds while `is_unchanged` does for each of them, none gives notice, and their racks and the rule stay as they have them."""
    entries = {entry.key: entry for entry in _records(etcd, {member.name for member in holders})}
    now = assemble(entries.values())

    def is_steady(holder: Member) -> bool:
        if not has_stayed(holder, now) or (found := now[holder.name]).notice_seconds:
            return False
        return (found.rack, found.copies, found.copy_racks) == (holder.rack, holder.copies, holder.copy_racks)

    if not all(map(is_steady, holders)):
        return [Absent(topology.KEY), Exists(topology.KEY)]  # They never both hold.
    watched = {topology.KEY, *(NODES + holder.name for holder in holders)}
    return [Modified(key, entries[key].modified if key in entries else 0) for key in watched]


def _records(etcd: Etcd, nodes: Collection[str] | None, *also: Clause) -> list[Entry]:
    """Those of the nodes, the topology, and what `also` finds."""
    wanted = {topology.KEY, *(NODES + node for node in nodes or ())}
    gets = (
        [Get(STORES, prefix=True)] if nodes is None or len(nodes) > _NAMED_MAX else map(Get, sorted(wanted))
    )
    entries = (entry for found in etcd.txn(then=[*gets, *also], fast=True).reads for entry in found)
    return [e for e in entries if nodes is None or e.key in wanted or not e.key.startswith(STORES)]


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

    With `STORES` for `prefix` it shows no workers, and spares etcd the news of them.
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

    def topology(self) -> Topology:
        """The record of the cluster's hosts."""
        return Topology.of(self._mirror.entries().get(topology.KEY))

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
