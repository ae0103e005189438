"""What the catalog expects of one node, beside what its disk has."""

from collections.abc import Iterable, Iterator
from collections.abc import Set as AbstractSet
from typing import NamedTuple

from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.manifest import Copies, DurableFile, Manifest
from kestrel.cluster.disk import Disk, Listing
from kestrel.cluster.etcd import Entry


class Holding(NamedTuple):
    """A durable file that is on this disk, or is meant to be. It may be stale: a hint, never a proof."""

    folder: str
    file: DurableFile
    copies: Copies
    #: Whether the disk has a file of that name whose footer claims the right checksum.
    is_present: bool


class _Sealed:
    """A manifest, kept packed but for the few of its thousands of files that concern this node."""

    def __init__(self, packed: dict, node: str):
        self.packed = packed
        self._known = {file.name: file for file in Manifest.decode(packed).files if node in file.nodes}
        #: The files that the manifest itself puts on this node.
        self.first_here = set(self._known)

    def files(self, names: AbstractSet[str]) -> dict[str, DurableFile]:
        """Those of `names` that the manifest has."""
        if unknown := names - self._known.keys():
            self._known |= {f.name: f for f in Manifest.decode(self.packed).files if f.name in unknown}
        return {name: self._known[name] for name in names if name in self._known}


class Holdings:
    """The catalog's view of one node's files. Load the manifests and the copies, then `compare`."""

    def __init__(self, node: str):
        self._node = node
        self._sealed: dict[str, _Sealed] = {}
        self._moved: dict[str, dict[str, Copies]] = {}

    def load_manifests(self, entries: Iterable[Entry]) -> None:
        """Takes the current manifests. Those already seen are not decoded again."""
        known, self._sealed = self._sealed, {}
        for entry in entries:
            folder = entry.key.removeprefix(keys.MANIFESTS)
            # An etcd that was set back to the middle of a job has it seal its folder a second time.
            is_same = folder in known and known[folder].packed == entry.value
            self._sealed[folder] = known[folder] if is_same else _Sealed(entry.value, self._node)

    def load_copies(self, entries: Iterable[Entry]) -> None:
        """Takes the current records of the files that repair has moved."""
        self._moved = catalog.moved_copies(entries)

    def is_sealed(self, folder: str) -> bool:
        """False may be out of date."""
        return folder in self._sealed

    def scratch(self, folder: str, names: AbstractSet[str]) -> set[str]:
        """Those of `names` that the manifest of a sealed folder lacks."""
        return names - self._sealed[folder].files(names).keys()

    def listing(self, disk: Disk) -> Listing:
        """Every folder on the disk, and the files of those that are sealed."""
        return {folder: disk.checksums(folder) if folder in self._sealed else {} for folder in disk.folders()}

    def compare(self, listing: Listing) -> Iterator[Holding]:
        """Each file of a sealed folder that the catalog places on this node, or that `listing` shows
        there."""
        for folder, sealed in self._sealed.items():
            found, moved = listing.get(folder, {}), self._moved.get(folder, {})
            moved_here = {name for name, at in moved.items() if self._node in at.nodes + at.leaving}
            names = (sealed.first_here - moved.keys()) | moved_here | found.keys()
            for name, file in sealed.files(names).items():
                yield Holding(
                    folder, file, moved.get(name) or Copies(file.nodes), found.get(name) == file.checksum
                )
