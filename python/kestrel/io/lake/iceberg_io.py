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

#: The totals of live files in a snapshot's summary, by the kind of manifest that holds those files.
_TOTALS = {ManifestContent.DATA: "total-data-files", ManifestContent.DELETES: "total-delete-files"}


def open_table(url: str) -> StaticTable:
    """The table with this metadata file. `StaticTable.from_metadata` would let the file choose how it is reached."""
    files = _StoreIO()
    metadata = FromInputFile.table_metadata(files.new_input(url))
    if snapshot := metadata.current_snapshot():
        files.manifests = {each.manifest_path: each for each in _listed(snapshot)}
        parent = metadata.snapshot_by_id(snapshot.parent_snapshot_id) if snapshot.parent_snapshot_id else None
        _require_totals(snapshot, list(files.manifests.values()), parent)
    return StaticTable(("static-table", url), metadata, url, files, NoopCatalog("static-table"))


def _listed(snapshot: Snapshot) -> list[ManifestFile]:
    path = snapshot.manifest_list
    return list(
        read_manifest_list(_StoredFile(path, functools.partial(_count_records, f"manifest list {path}")))
    )


def _require_totals(snapshot: Snapshot, manifests: list[ManifestFile], parent: Snapshot | None) -> None:
    """Nothing records a list's length, so only the summary shows one that was cut between two blocks.

    A writer adds to its parent's totals, so a mistake stays in them for good. Only a shortfall that is new is a cut,
    and not even that if it comes from deleting a file that was listed twice.
    """
    for content, name in _TOTALS.items():
        if lacking := _shortfall(snapshot, manifests, content):
            inherited = _shortfall(parent, _listed(parent), content) if parent else 0
            if not inherited <= lacking <= inherited + _figure(snapshot, "deleted-duplicate-files"):
                raise ValueError(
                    f"its manifest list {snapshot.manifest_list} is cut short, "
                    f"or the snapshot's {name} is {lacking} too high"
                )


def _shortfall(snapshot: Snapshot, manifests: list[ManifestFile], content: ManifestContent) -> int:
    """How many more live files of this kind the summary has than the list. Zero if either does not say."""
    own = [each for each in manifests if each.content == content]
    listed = _sum([count for each in own for count in (each.added_files_count, each.existing_files_count)])
    return 0 if listed is None else max(0, _figure(snapshot, _TOTALS[content]) - listed)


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
