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
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel.core.parallel import in_parallel
from kestrel.errors import AccessDeniedError, InputError, KestrelError, NotFoundError
from kestrel.io.lake import logs, store, tables
from kestrel.io.lake.tables import Column

#: The type of the numbers in each format that only its extension tells.
RAW_TYPES = {
    ".fvecs": "<f4",
    ".bvecs": "u1",
    ".fbin": "<f4",
    ".f16bin": "<f2",
    ".u8bin": "u1",
    ".i8bin": "i1",
}
#: Of the files that hold vectors and nothing else.
MATRIX_SUFFIXES = (".npy", *RAW_TYPES)
#: Of the files in a folder that count as input.
SUFFIXES = (".parquet", ".parq", ".pq", *MATRIX_SUFFIXES)
#: Small requests wait for the store's latency and nothing else, so many can be in flight.
REQUESTS_AT_ONCE = 32
#: Parquet is read in requests of this size, so that a huge row group need not fit in memory.
_BUFFER_BYTES = 8 << 20
_WILDCARD = re.compile(r"[*?\[]")


class PinnedFile(NamedTuple):
    """One version of one input file."""

    object: store.Object
    #: Where it has each column of its table. Without a table, columns go by their own names.
    columns: dict[str, Column] | None = None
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


def pin(path: str | os.PathLike) -> PinnedPath:
    """Lists the input files that `path` stands for. Raises `NotFoundError` if there are none."""
    url = store.locate(path)
    found = store.head(url)
    if (not found or url.endswith(".metadata.json")) and (table := tables.snapshot(url)):
        return _pin_table(table)
    root, objects = (url, [found]) if found else _search(url)
    _refuse_parts_of_tables(root)
    if not objects:
        raise NotFoundError(f"{url} holds no Parquet files or matrices; check the path")
    return PinnedPath(url, list(map(PinnedFile, objects)))


def _pin_table(table: tables.TableSnapshot) -> PinnedPath:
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
    """The live rows of a pinned Parquet file, under the names that its table gives the columns.

    A column that it lacks may come from a folder's name, such as `day=2026-03-01`. Opening reads the footer.
    """

    def __init__(self, pinned: PinnedFile):
        self._url = pinned.object.url
        with self._blaming_the_file():
            self._file = pq.ParquetFile(
                store.Reader(pinned.object), buffer_size=_BUFFER_BYTES, pre_buffer=False
            )
        self._stored = _fields(self._file.schema_arrow, pinned.columns)
        pairs = (part.split("=", 1) for part in Path(self._url).parent.parts if "=" in part)
        self._constants = {name: unquote(value) for name, value in pairs if name not in self._stored}
        self._deleted = np.zeros(0, np.int64) if pinned.deleted is None else pinned.deleted
        self.rows: int = self._file.metadata.num_rows - len(self._deleted)
        #: The type of each column that the file itself holds.
        self.types = {name: field.type for name, field in self._stored.items()}
        #: Those columns, and its folders'.
        self.schema = pa.schema(self.types | dict.fromkeys(self._constants, pa.string()))

    def require(self, names: Sequence[str], role: str) -> None:
        """Raises `InputError` unless the file holds these columns, which the option for `role` named."""
        if absent := [name for name in names if name not in self.types]:
            raise InputError(
                f"{self._url} has no column {absent[0]!r}, only {list(self.types)}; set --{role}-column"
            )

    def require_kept(self, names: Sequence[str]) -> None:
        """The same for columns to keep, which may also be its folders'."""
        if absent := [name for name in names if name not in self.schema.names]:
            raise InputError(
                f"{self._url} has no column {absent[0]!r} to keep, only {', '.join(self.schema.names)}"
            )

    def position(self, live_row: int) -> int:
        """Where a live row lies in the file, counting the deleted rows before it."""
        live_before = self._deleted - np.arange(len(self._deleted))
        return live_row + int(np.searchsorted(live_before, live_row, "right"))

    def batches(
        self, names: Sequence[str], start: int, stop: int, rows_max: int = 1 << 16
    ) -> Iterator[pa.RecordBatch]:
        """These columns of the live rows from `start` up to `stop`. Only their row groups are read, each from its beginning."""
        start, stop, metadata = self.position(start), self.position(stop - 1) + 1, self._file.metadata
        sizes = (metadata.row_group(group).num_rows for group in range(metadata.num_row_groups))
        edges = [0, *itertools.accumulate(sizes)]
        groups = [
            group for group in range(len(edges) - 1) if edges[group] < stop and edges[group + 1] > start
        ]
        at, stored = edges[groups[0]], [self._stored[name].name for name in names if name in self._stored]
        with self._blaming_the_file():
            for batch in self._file.iter_batches(
                rows_max, groups, list(dict.fromkeys(stored)), use_threads=False
            ):
                first, last = max(at, start), min(at + len(batch), stop)
                if first < last:
                    yield self._live(batch.slice(first - at, last - first), names, first)
                if (at := at + len(batch)) >= stop:
                    return

    def _live(self, batch: pa.RecordBatch, names: Sequence[str], position: int) -> pa.RecordBatch:
        columns = [
            batch[self._stored[name].name]
            if name in self._stored
            else pa.repeat(self._constants[name], len(batch))
            for name in names
        ]
        batch = pa.record_batch(columns, names=names)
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


def _fields(schema: pa.Schema, columns: dict[str, Column] | None) -> dict[str, pa.Field]:
    """A file's fields, by their names in its table. Those that the table has dropped are left out."""
    by_name = {field.name: field for field in schema}
    if columns is None:
        return by_name
    by_id = {(field.metadata or {}).get(b"PARQUET:field_id"): field for field in schema}
    has_ids = by_id.keys() != {None}
    found = {
        name: by_id.get(str(field_id).encode()) if has_ids and field_id is not None else by_name.get(stored)
        for name, (stored, field_id) in columns.items()
    }
    return {name: field for name, field in found.items() if field is not None}
