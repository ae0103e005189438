"""What the catalog expects of one node, beside what its disk has."""

from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

from kestrel.cluster.etcd import Entry
from kestrel.data import catalog, keys
from kestrel.data.disk import Disk, Listing
from kestrel.data.manifest import Copies, DurableFile, Manifest


class Holding(NamedTuple):
    """A durable file that is on this disk, or is meant to be. It may be out of date: a hint, never a proof."""

    folder: str
    file: DurableFile
    copies: Copies
    #: Whether the disk has a file of that name whose footer claims the right checksum.
    is_present: bool


class _Sealed(NamedTuple):
    files: dict[str, DurableFile]
    #: Those that the manifest puts on this node.
    first_here: set[str]


class Holdings:
    """Decodes each manifest once, however often it is asked."""

    def __init__(self, node: str):
        self._node = node
        self._sealed: dict[str, _Sealed] = {}
        self._moved: dict[str, dict[str, Copies]] = {}

    def load_manifests(self, entries: Iterable[Entry]) -> None:
        known, self._sealed = self._sealed, {}
        for entry in entries:
            folder = entry.key.removeprefix(keys.MANIFESTS)
            self._sealed[folder] = known.get(folder) or self._decode(entry)

    def load_copies(self, entries: Iterable[Entry]) -> None:
        self._moved = catalog.moved_copies(entries)

    def manifest_names(self, folder: str) -> Collection[str] | None:
        """None unless the folder is known to be sealed."""
        return self._sealed[folder].files.keys() if folder in self._sealed else None

    def listing(self, disk: Disk) -> Listing:
        """Every folder on the disk, and the files of those that are sealed."""
        return {folder: disk.checksums(folder) if folder in self._sealed else {} for folder in disk.folders()}

    def survey(self, listing: Listing) -> Iterator[Holding]:
        for folder, sealed in self._sealed.items():
            found, moved = listing.get(folder, {}), self._moved.get(folder, {})
            moved_here = {
                name for name, copies in moved.items() if self._node in copies.nodes + copies.leaving
            }
            for name in (
                (sealed.first_here - moved.keys()) | moved_here | (found.keys() & sealed.files.keys())
            ):
                file = sealed.files[name]
                yield Holding(
                    folder, file, moved.get(name) or Copies(file.nodes), found.get(name) == file.checksum
                )

    def _decode(self, entry: Entry) -> _Sealed:
        files = Manifest.decode(entry.value).files
        return _Sealed({f.name: f for f in files}, {f.name for f in files if self._node in f.nodes})
