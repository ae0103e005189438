"""What the catalog expects of one node, beside what its disk has."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from collections.abc import Set as AbstractSet
from functools import cached_property
from itertools import chain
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
        """It decodes only the records that have changed since `earlier`: during a repair, some change all the time."""
        self._node, self.manifests, self.copies = node, manifests, copies
        before = earlier.copies if earlier else {}
        self._moved: dict[str, dict[str, Copies]] = dict(earlier._moved) if earlier else {}
        changed = catalog.moved_copies(entry for key, entry in copies.items() if before.get(key) is not entry)
        for folder, lists in changed.items():
            self._moved[folder] = self._moved.get(folder, {}) | lists
        removed: dict[str, set[str]] = defaultdict(set)
        for key in before.keys() - copies.keys():
            folder, name = key.removeprefix(keys.COPIES).split("/", 1)
            removed[folder].add(name)
        for folder, names in removed.items():
            if rest := {name: at for name, at in self._moved.pop(folder).items() if name not in names}:
                self._moved[folder] = rest

        self._sealed: dict[str, _Sealed] = {}
        #: By folder and name, the files that the catalog places on this node.
        self._listed: dict[str, dict[str, Holding]] = {}
        for key, entry in manifests.items():
            folder = key.removeprefix(keys.MANIFESTS)
            # An etcd that was set back to the middle of a job has it seal its folder a second time.
            if earlier and folder in earlier._sealed and earlier._sealed[folder].packed == entry.value:
                self._sealed[folder], self._listed[folder] = earlier._sealed[folder], earlier._listed[folder]
                if folder in changed or folder in removed:
                    self._relist(folder, {*changed.get(folder, ()), *removed.get(folder, ())})
            else:
                self._sealed[folder], self._listed[folder] = _Sealed(entry.value, node), {}
                self._relist(folder, {*self._sealed[folder].first_here, *self._moved.get(folder, ())})

    def _relist(self, folder: str, names: set[str]) -> None:
        listed, moved = dict(self._listed[folder]), self._moved.get(folder, {})
        here = set()
        for name in names:
            listed.pop(name, None)
            at = moved.get(name)
            if self._node in at.nodes + at.leaving if at else name in self._sealed[folder].first_here:
                here.add(name)
        self._listed[folder] = listed | {each.file.name: each for each in self._holdings(folder, here, {})}

    @cached_property
    def listed(self) -> list[Holding]:
        """The files that the catalog places on this node, whatever its disk has."""
        return list(chain.from_iterable(map(dict.values, self._listed.values())))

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
        for folder, listed in self._listed.items():
            found = listing.get(folder, {})
            yield from self._holdings(folder, listed.keys() | found.keys(), found)

    def _holdings(self, folder: str, names: AbstractSet[str], found: Mapping[str, str]) -> Iterator[Holding]:
        moved = self._moved.get(folder, {})
        for name, file in self._sealed[folder].files(names).items():
            copies = moved.get(name) or Copies(file.nodes)
            revision = self.copies[keys.copies(folder, name)].modified if name in moved else 0
            yield Holding(folder, file, copies, found.get(name) == file.checksum, revision)
