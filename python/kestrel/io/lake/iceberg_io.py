"""How PyIceberg reads a table's files: through `store`, so that it has no endpoint or credential of its own.

It takes the end of an Avro file for the end of its records, wherever that comes. So each manifest, and the list of them,
is checked here before it is handed over, and one that is cut short raises `ValueError`.

Importing this needs the extra `iceberg`.
"""

from __future__ import annotations

import contextlib
import functools
import io
from collections.abc import Callable
from typing import NoReturn

from pyiceberg.avro.decoder import StreamingBinaryDecoder
from pyiceberg.avro.file import META_SCHEMA, SYNC_SIZE, AvroFileHeader
from pyiceberg.avro.resolver import construct_reader
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io import FileIO, InputFile
from pyiceberg.manifest import ManifestContent, ManifestFile, read_manifest_list
from pyiceberg.serializers import FromInputFile
from pyiceberg.table import StaticTable
from pyiceberg.table.snapshots import Snapshot

from kestrel.io.lake import store

#: What a snapshot's summary calls the total of live files, those that it added and those that it removed, by their kind.
_FIGURES = {
    ManifestContent.DATA: ("total-data-files", "added-data-files", "deleted-data-files"),
    ManifestContent.DELETES: ("total-delete-files", "added-delete-files", "removed-delete-files"),
}


def open_table(url: str) -> StaticTable:
    """The table with this metadata file. `StaticTable.from_metadata` would let the file choose how it is reached."""
    files = _StoreIO()
    metadata = FromInputFile.table_metadata(files.new_input(url))
    if snapshot := metadata.current_snapshot():
        files.manifests = {each.manifest_path: each for each in _listed(snapshot)}
        _require_totals(_history(snapshot, metadata.snapshots), list(files.manifests.values()))
    return StaticTable(("static-table", url), metadata, url, files, NoopCatalog("static-table"))


def _listed(snapshot: Snapshot) -> list[ManifestFile]:
    path = snapshot.manifest_list
    return list(
        read_manifest_list(_StoredFile(path, functools.partial(_count_records, f"manifest list {path}")))
    )


def _history(snapshot: Snapshot, snapshots: list[Snapshot]) -> list[Snapshot]:
    """The snapshot and those of its ancestors that have not expired, newest first."""
    by_id: dict[int | None, Snapshot] = {each.snapshot_id: each for each in snapshots}
    history = [snapshot]
    while parent := by_id.pop(history[-1].parent_snapshot_id, None):
        history.append(parent)
    return history


def _require_totals(history: list[Snapshot], manifests: list[ManifestFile]) -> None:
    """Nothing records a list's length, so only the summaries show one that was cut between two blocks.

    Later lists are built on a cut one, and a writer's mistake stays in later totals too. So a list that has fewer files
    than its total is whole only if it has as many as the history gives.
    """
    for content, (total, *_) in _FIGURES.items():
        count = _live_files(manifests, content)
        if count is None or count >= _figure(history[0], total):
            continue
        if (lacking := _owed(history, content) - count) > 0:
            raise ValueError(
                f"its manifest list {history[0].manifest_list} is cut short, or was built on one that is, "
                f"and lacks {lacking} of the snapshot's {total}"
            )


def _owed(history: list[Snapshot], content: ManifestContent) -> int:
    """How many live files of this kind the first snapshot has, by an earlier list and by what has changed since."""
    total, added, removed = _FIGURES[content]

    def growth(at: int) -> int:
        own = history[at]
        return _figure(own, added) - _figure(own, removed) - _figure(own, "deleted-duplicate-files")

    def since(age: int) -> int:
        listed = _live_files(_listed(history[age]), content) if age < len(history) else 0
        return 0 if listed is None else listed + sum(map(growth, range(age)))

    # The first snapshot of all was built on an empty list.
    oldest = len(history) - (history[-1].parent_snapshot_id is not None)
    if not oldest:
        return _figure(history[0], total)
    return max(since(1), since(oldest))


def _live_files(manifests: list[ManifestFile], content: ManifestContent) -> int | None:
    own = [each for each in manifests if each.content == content]
    return _sum([count for each in own for count in (each.added_files_count, each.existing_files_count)])


def _figure(snapshot: Snapshot, name: str) -> int:
    return 0 if snapshot.summary is None else int(snapshot.summary[name] or 0)


def _sum(counts: list[int | None]) -> int | None:
    """None if any count is missing, as format 1 allows."""
    return None if None in counts else sum(filter(None, counts))


def _require_whole(manifest: ManifestFile, data: bytes) -> None:
    name = f"manifest {manifest.manifest_path}"
    counts = [manifest.added_files_count, manifest.existing_files_count, manifest.deleted_files_count]
    held, owed = _count_records(name, data), _sum(counts)
    if owed is not None and held < owed:
        raise ValueError(f"its {name} is cut short, with {held} of {owed} entries")
    # Tools that move a table have rewritten the paths in a manifest and kept its old length. The counts then decide.
    if len(data) < manifest.manifest_length and held != owed:
        raise ValueError(f"its {name} is cut short, with {len(data)} of {manifest.manifest_length} bytes")


def _count_records(name: str, data: bytes) -> int:
    """Adds up the counts of an Avro file's blocks, without decoding them. Each must end in the header's marker."""
    decoder, count = StreamingBinaryDecoder(data), 0
    with contextlib.suppress(EOFError, ValueError):
        marker = ending = construct_reader(META_SCHEMA, {-1: AvroFileHeader}).read(decoder).sync
        # A marker is random. One of zeros is what a power cut leaves of it.
        while ending == marker and any(marker):
            if decoder.tell() == len(data):
                return count
            count += decoder.read_int()
            decoder.read_bytes()
            ending = decoder.read(SYNC_SIZE)
    raise ValueError(f"its {name} is cut short or damaged")


class _StoreIO(FileIO):
    def __init__(self) -> None:
        super().__init__()
        #: What the snapshot's list says of each manifest, by its path.
        self.manifests: dict[str, ManifestFile] = {}

    def new_input(self, location: str) -> InputFile:
        manifest = self.manifests.get(location)
        return _StoredFile(location, functools.partial(_require_whole, manifest) if manifest else None)

    def new_output(self, location: str) -> NoReturn:
        raise NotImplementedError("Kestrel only reads tables")

    def delete(self, location: object) -> NoReturn:
        raise NotImplementedError("Kestrel only reads tables")


class _StoredFile(InputFile):
    """A file that is read whole, and passed to `check` before the library sees it."""

    def __init__(self, location: str, check: Callable[[bytes], object] | None):
        super().__init__(location)
        self._check = check

    def __len__(self) -> int:
        return self._object().size

    def exists(self) -> bool:
        return store.head(store.locate(self.location)) is not None

    def open(self, seekable: bool = True) -> io.BytesIO:
        data = store.read(self._object())
        if self._check:
            self._check(data)
        return io.BytesIO(data)

    def _object(self) -> store.Object:
        if not (found := store.head(store.locate(self.location))):
            raise FileNotFoundError(f"{self.location} is missing")
        return found
