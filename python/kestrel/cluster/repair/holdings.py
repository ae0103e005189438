"""What the catalog expects of one node, beside what its disk has."""

from collections.abc import Iterator, Mapping
from collections.abc import Set as AbstractSet
from functools import cached_property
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
    #: That of the record of `copies`, or 0 if they are the manifest's.
    revision: int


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
    """The catalog's view of one node's files, from the entries under `keys.MANIFESTS` and `keys.COPIES`."""

    def __init__(
        self,
        node: str,
        manifests: Mapping[str, Entry],
        copies: Mapping[str, Entry],
        earlier: "Holdings | None" = None,
    ):
        """The manifests that `earlier` has seen are not decoded again."""
        self._node, self.manifests, self.copies = node, manifests, copies
        self._moved = catalog.moved_copies(copies.values())
        self._sealed: dict[str, _Sealed] = {}
        known: dict[str, _Sealed] = earlier._sealed if earlier else {}
        for key, entry in manifests.items():
            folder = key.removeprefix(keys.MANIFESTS)
            # An etcd that was set back to the middle of a job has it seal its folder a second time.
            is_same = folder in known and known[folder].packed == entry.value
            self._sealed[folder] = known[folder] if is_same else _Sealed(entry.value, node)

    @cached_property
    def listed(self) -> list[Holding]:
        """The files that the catalog places on this node, whatever its disk has."""
        return list(self.compare({}))

    @cached_property
    def partners(self) -> set[str]:
        """The nodes that hold any of those."""
        return {node for holding in self.listed for node in holding.copies.nodes}

    def unknown_folders(self) -> list[str]:
        """Those of which repair has moved a file here, and whose manifests are not among these."""
        return [
            folder
            for folder in self._moved.keys() - self._sealed.keys()
            if any(self._node in at.nodes + at.leaving for at in self._moved[folder].values())
        ]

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
                copies = moved.get(name) or Copies(file.nodes)
                revision = self.copies[keys.copies(folder, name)].modified if name in moved else 0
                yield Holding(folder, file, copies, found.get(name) == file.checksum, revision)
