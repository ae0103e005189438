"""The list of one file's copies, changed only by compare-and-swap."""

from dataclasses import dataclass

from kestrel.cluster.etcd import Etcd, Exists, Modified, Put
from kestrel.data import keys
from kestrel.data.manifest import Copies, DurableFile


class Overtaken(Exception):
    """The list changed, or the folder died, since it was read. What was concluded from it is void."""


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

    def add(self, node: str) -> None:
        self._swap(Copies((*self.copies.nodes, node), _without(self.copies.leaving, node)))

    def strike(self, node: str) -> None:
        """The node has no good copy, and is unlinking nothing."""
        self._swap(Copies(_without(self.copies.nodes, node), _without(self.copies.leaving, node)))

    def fence(self, node: str) -> None:
        """From now until the node itself says otherwise, nobody counts on it or sends it the file."""
        self._swap(Copies(_without(self.copies.nodes, node), (*_without(self.copies.leaving, node), node)))

    def _swap(self, copies: Copies) -> None:
        key = keys.copies(self.folder, self.file.name)
        unchanged = [Exists(keys.manifest(self.folder)), Modified(key, self.revision)]
        outcome = self.etcd.txn(unchanged, [Put(key, copies.encode())])
        if not outcome.succeeded:
            raise Overtaken
        self.copies, self.revision = copies, outcome.revision


def _without(nodes: tuple[str, ...], node: str) -> tuple[str, ...]:
    return tuple(other for other in nodes if other != node)
