"""Turns the paths that a user names into fixed versions of files, and reads their live rows.

A path is a file, a folder, a glob or a table. Whatever is written after it has been pinned is not read.
"""

from __future__ import annotations

import contextlib
import fnmatch
import itertools
import os
import re
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel.errors import AccessDeniedError, InputError, KestrelError, NotFoundError
from kestrel.lake import logs, store, tables
from kestrel.lake.tables import Column
from kestrel.parallel import in_parallel

#: The type of the numbers in each format that only its extension tells.
RAW_TYPES = {
    ".fvecs": "<f4",
    ".bvecs": "u1",
    ".fbin": "<f4",
    ".f16bin": "<f2",
    ".u8bin": "u1",
    ".i8bin": "i1",
}
#: Of the files in a folder that count as input.
SUFFIXES = (".parquet", ".parq", ".pq", ".npy", *RAW_TYPES)
#: Small requests wait for the store's latency and nothing else, so many can be in flight.
REQUESTS_AT_ONCE = 32
#: Parquet is read in requests of this size, so that a huge row group need not fit in memory.
_BUFFER_BYTES = 8 << 20
_WILDCARD = re.compile(r"[*?\[]")


class PinnedFile(NamedTuple):
    """One version of one input file."""

    object: store.Object
    #: The column of ids, and then the column of vectors or a column for each feature.
    columns: tuple[Column, ...]
    #: The positions of the rows that its table has deleted, ascending.
    deleted: np.ndarray | None = None


class PinnedPath(NamedTuple):
    """What one path stood for."""

    #: The path, with its snapshot if it is a table.
    name: str
    files: list[PinnedFile]
    is_table: bool = False


def column_names(columns: Sequence[str]) -> list[str]:
    """The names of the ids' column and the vectors', given that commas separate the columns of features."""
    return [columns[0], *columns[1].split(",")]


def pin(path: str | os.PathLike, columns: Sequence[str]) -> PinnedPath:
    """Lists the input files that `path` stands for. Raises `NotFoundError` if there are none."""
    columns = column_names(columns)
    url, plain = store.locate(path), tuple(map(Column, columns))
    found = store.head(url)
    if (not found or url.endswith(".metadata.json")) and (table := tables.snapshot(url, columns)):
        return _pin_table(table)
    root, objects = (url, [found]) if found else _search(url)
    _refuse_parts_of_tables(root)
    if not objects:
        raise NotFoundError(f"{url} holds no Parquet files or matrices; check the path")
    return PinnedPath(url, [PinnedFile(each, plain) for each in objects])


def _pin_table(table: tables.Snapshot) -> PinnedPath:
    urls, files = sorted(table.files), []
    for url, found in zip(urls, in_parallel(store.head, urls, REQUESTS_AT_ONCE), strict=True):
        if not found:
            raise NotFoundError(f"{url}, a file of {table.name}, does not exist; name a later snapshot")
        files.append(PinnedFile(found, table.columns, table.files[url]))
    if not files:
        raise InputError(f"{table.name} has no rows; give at least one point")
    return PinnedPath(table.name, files, is_table=True)


def _search(url: str) -> tuple[str, list[store.Object]]:
    """The folder that was listed, and the input files in it that a folder's name or a glob selects."""
    root, pattern, objects = url, [], store.below(url)
    if not objects and (wildcard := _WILDCARD.search(url)):
        root = url[: wildcard.start()].rpartition("/")[0]
        pattern, objects = url[len(root) + 1 :].split("/"), store.below(root)
    names = {each.url[len(root) + 1 :]: each for each in objects}
    chosen = {
        name: each
        for name, each in names.items()
        if name.lower().endswith(SUFFIXES)
        and not re.search(r"(^|/)[_.]", name)
        and _matches(name.split("/"), pattern)
    }
    # A glob may pass beside a table, but not through one.
    for table, log in logs.find(names):
        if not pattern or any(name.startswith(table) for name in chosen):
            logs.refuse_logs(root, [log])
    return root, list(chosen.values())


def _matches(segments: list[str], pattern: list[str]) -> bool:
    """Whether the pattern selects this path, or a folder above it. `**` stands for any number of folders."""
    if not pattern or not segments:
        return not pattern
    if pattern[0] == "**":
        return _matches(segments, pattern[1:]) or _matches(segments[1:], pattern)
    return fnmatch.fnmatchcase(segments[0], pattern[0]) and _matches(segments[1:], pattern[1:])


def _refuse_parts_of_tables(url: str) -> None:
    """Looks for a table's log beside each folder above `url`."""
    if not store.is_url(url):
        return logs.refuse_logs_above([url])
    while store.is_url(url := url.rpartition("/")[0]):
        for folder in logs.LOG_FOLDERS:
            # A credential may allow nothing above its own prefix.
            with contextlib.suppress(AccessDeniedError):
                logs.refuse_logs(url, (each.url[len(url) + 1 :] for each in store.below(f"{url}/{folder}")))


class ParquetRows:
    """The live rows of a pinned Parquet file, as `id` and then `vector` or the features. Opening reads the footer."""

    def __init__(self, pinned: PinnedFile):
        self._url = pinned.object.url
        with self._blaming_the_file():
            self._file = pq.ParquetFile(
                store.Reader(pinned.object), buffer_size=_BUFFER_BYTES, pre_buffer=False
            )
        fields = [self._find(column, "vector" if at else "id") for at, column in enumerate(pinned.columns)]
        self._names = [field.name for field in fields]
        self._deleted = np.zeros(0, np.int64) if pinned.deleted is None else pinned.deleted
        self.rows: int = self._file.metadata.num_rows - len(self._deleted)
        id_type = fields[0].type.value_type if pa.types.is_dictionary(fields[0].type) else fields[0].type
        if not pa.types.is_integer(id_type):
            raise InputError(f"{self._url}: column {fields[0].name!r} is {id_type}; cast it to an integer")
        self.id_type = str(id_type)

    def _find(self, column: Column, role: str) -> pa.Field:
        schema = self._file.schema_arrow
        by_id = {(field.metadata or {}).get(b"PARQUET:field_id"): field for field in schema}
        if column.field_id is not None and by_id.keys() != {None}:
            field = by_id.get(str(column.field_id).encode())
        else:
            field = schema.field(column.name) if column.name in schema.names else None
        if field is None:
            raise InputError(
                f"{self._url} has no column {column.name!r}, only {schema.names}; set --{role}-column"
            )
        return field

    def position(self, live_row: int) -> int:
        """Where a live row lies in the file, counting the deleted rows before it."""
        live_before = self._deleted - np.arange(len(self._deleted))
        return live_row + int(np.searchsorted(live_before, live_row, "right"))

    def batches(self, start: int, stop: int) -> Iterator[pa.RecordBatch]:
        """The live rows from `start` up to `stop`. Only their row groups are read, each from its beginning."""
        start, stop, metadata = self.position(start), self.position(stop - 1) + 1, self._file.metadata
        sizes = (metadata.row_group(group).num_rows for group in range(metadata.num_row_groups))
        edges = [0, *itertools.accumulate(sizes)]
        groups = [
            group for group in range(len(edges) - 1) if edges[group] < stop and edges[group + 1] > start
        ]
        at = edges[groups[0]]
        with self._blaming_the_file():
            for batch in self._file.iter_batches(row_groups=groups, columns=self._names, use_threads=False):
                first, last = max(at, start), min(at + len(batch), stop)
                if first < last:
                    yield self._live(batch.slice(first - at, last - first), first)
                if (at := at + len(batch)) >= stop:
                    return

    def _live(self, batch: pa.RecordBatch, position: int) -> pa.RecordBatch:
        columns = [getattr(batch[name], "storage", batch[name]) for name in self._names]
        has_lists = len(columns) == 2 and pa.types.is_nested(columns[1].type)
        batch = pa.record_batch(
            columns,
            names=["id", *(["vector"] if has_lists else [f"feature {at}" for at in range(1, len(columns))])],
        )
        first, last = np.searchsorted(self._deleted, [position, position + len(batch)])
        if first == last:
            return batch
        return batch.take(np.delete(np.arange(len(batch)), self._deleted[first:last] - position))

    @contextlib.contextmanager
    def _blaming_the_file(self) -> Iterator[None]:
        try:
            yield
        except (KestrelError, MemoryError):
            raise
        except (pa.ArrowException, OSError) as error:
            raise InputError(f"{self._url} is not Parquet, or is damaged: {error}") from None
