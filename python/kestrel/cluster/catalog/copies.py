"""The list of one file's copies, changed only by compare-and-swap."""

from collections.abc import Collection
from dataclasses import dataclass, replace

from kestrel.cluster import topology
from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.manifest import Copies, DurableFile
from kestrel.cluster.etcd import Absent, Clause, Etcd, Exists, Modified, Put
from kestrel.cluster.membership import can_be_relied_on, is_unchanged, present, stores
from kestrel.cluster.redundancy import Redundancy
from kestrel.runtime.member import Member


class Overtaken(Exception):
    """The list, its folder or a new holder changed since it was read. What was concluded is void."""


@dataclass
class CopyList:
    """Read it *before* looking at any disk: a change then vouches for all that was seen in between."""

    etcd: Etcd
    folder: str
    file: DurableFile
    copies: Copies
    revision: int

    @classmethod
    def read(cls, etcd: Etcd, folder: str, file: DurableFile) -> "CopyList":
        """`file` is as its manifest has it. A stale answer does no harm: no change can follow from it."""
        entry = etcd.get(keys.copies(folder, file.name), fast=True)
        if entry is None:
            return cls(etcd, folder, file, Copies(file.nodes), 0)
        return cls(etcd, folder, file, Copies.decode(entry.value), entry.modified)

    def __str__(self) -> str:
        return self.file.path(self.folder)

    @property
    def checksum(self) -> str:
        """What every copy must match."""
        return self.file.checksum

    def prepare(self, target: Member) -> bool:
        """Whether the node may take a copy. It may have been drained since the caller last looked."""
        return not self.etcd.get(keys.draining(target.name), fast=True)

    def add(self, holder: Member) -> None:
        """Lists a new copy. `holder` is the node as it was before it confirmed that copy.

        It is refused if the node has since given notice or been drained, as it may have listed its files already.
        """
        self._append(holder.name, *relying_on(self.etcd, [holder]))

    def take_back(self, holder: Member) -> None:
        """Lists a copy that the node has found on its own disk. One that is leaving may, since it hands those over too."""
        self._append(holder.name, is_unchanged(holder))

    def put_last(self, node: str) -> None:
        """Makes a holder the first to give its copy up, if there are more than enough."""
        self._swap((*_without(self.copies.nodes, node), node), self.copies.leaving)

    def strike(self, node: str) -> None:
        """The node has no good copy, and is unlinking nothing."""
        self._swap(_without(self.copies.nodes, node), _without(self.copies.leaving, node))

    def fence(self, node: str, staying: Collection[Member] = ()) -> None:
        """From now until the node itself says otherwise, nobody counts on it or sends it the file.

        It relies on the holders in `staying`. One that has given notice or been drained, however recently, may rely on
        this copy in turn.
        """
        leaving = (*_without(self.copies.leaving, node), node)
        self._swap(_without(self.copies.nodes, node), leaving, *relying_on(self.etcd, staying))

    def _append(self, node: str, *conditions: Clause) -> None:
        nodes = self.copies.nodes if node in self.copies.nodes else (*self.copies.nodes, node)
        self._swap(nodes, _without(self.copies.leaving, node), *conditions)

    def _swap(self, nodes: tuple[str, ...], leaving: tuple[str, ...], *conditions: Clause) -> None:
        key = keys.copies(self.folder, self.file.name)
        copies = replace(self.copies, nodes=nodes, leaving=leaving)
        unchanged = [Exists(keys.manifest(self.folder)), Modified(key, self.revision), *conditions]
        outcome = self.etcd.txn(unchanged, [Put(key, copies.encode())])
        if not outcome.succeeded:
            raise Overtaken
        self.copies, self.revision = copies, outcome.revision


def relying_on(etcd: Etcd, holders: Collection[Member]) -> list[Clause]:
    """The condition that they `can_be_relied_on`, and that none of them is being drained."""
    return can_be_relied_on(etcd, holders) + [Absent(keys.draining(holder.name)) for holder in holders]


def meet_the_rule(etcd: Etcd, files: Collection[DurableFile]) -> list[Clause]:
    """The condition that the cluster's racks and copies stay as they are now. Empty if the files' holders fall short of them."""
    recorded, members = etcd.get(topology.KEY), stores(etcd)
    rule = Redundancy.of(members.values())
    if all(rule.is_met(present(file.nodes, members)) for file in files):
        return [Modified(topology.KEY, recorded.modified if recorded else 0)]
    return []


def _without(nodes: tuple[str, ...], node: str) -> tuple[str, ...]:
    return tuple(other for other in nodes if other != node)
