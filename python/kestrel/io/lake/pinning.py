"""Turns the paths that a user names into fixed versions of files, and reads their live rows.

A path is a file, a folder, a glob or a table. Whatever is written after it has been pinned is not read.
"""

from __future__ import annotations

import functools
import itertools
import os
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

from kestrel.core.parallel import in_parallel
from kestrel.errors import InputError, NotFoundError
from kestrel.io.columns import NO_IDS, find, has_index_of_ids, of_ids
from kestrel.io.kept_types import refuse_foreign_type, refuse_unit
from kestrel.io.lake import listing, logs, store, tables
from kestrel.io.lake.contents import Contents
from kestrel.io.lake.conversion import blaming_the_file, refuse_joined
from kestrel.io.lake.listing import REQUESTS_AT_ONCE
from kestrel.io.lake.tables import Column, Members

#: Parquet is read in requests of this size, so that a huge row group need not fit in memory.
_BUFFER_BYTES = 8 << 20
#: A batch has about this many bytes at most, as far as the footer tells.
_BATCH_BYTES = 8 << 20
#: A Parquet file's two magic numbers, and the length of its footer.
_FRAME_BYTES = 12
#: How far from 1970 a time may lie, if its nanoseconds are to fit 64 bits.
_MILLISECONDS_MAX = 2**63 // 10**6 - 1


class PinnedFile(NamedTuple):
    """One version of one input file."""

    object: store.Object
    #: Where it has each column of its table. Without a table, columns go by their own names.
    columns: dict[str, Column] | None = None
    #: The positions of the rows that its table has deleted, ascending.
    deleted: np.ndarray | None = None
    #: The columns whose one value its table records for it.
    partition: dict[str, pa.Scalar] | None = None
    #: The hashes of its blocks, if it is among some `Contents`.
    blocks: bytes | None = None
    #: See `TableSnapshot`.
    members: dict[str, Members] | None = None
    #: Is told of each read, where only an ETag vouches for the bytes.
    log: store.ReadLog | None = None

    def checked_by(self, contents: Contents) -> PinnedFile:
        """The same file, of which only the bytes that `contents` saw can be read."""
        return self._replace(blocks=contents.blocks.get(self.object.url))

    def reader(self) -> store.Reader:
        """Its bytes, as a seekable file."""
        return store.Reader(self.object, self.blocks, self.log)


class EmptyTable(InputError):
    """A snapshot of a table has no files."""


class NoFiles(NotFoundError):
    """A path stands for no input file."""


class PinnedPath(NamedTuple):
    """What one path stood for."""

    #: The path, with its snapshot if it is a table.
    name: str
    files: list[PinnedFile]
    is_table: bool = False
    #: The plain folder or the glob that was listed. A table stands for its snapshot, whatever is added to it.
    listed: listing.Location | None = None

    def require_unchanged(self, output: str | None = None) -> None:
        """Raises `InputError` if a file is no longer the version that was pinned, or the path has gained one.

        A glob may come to match the folder `output`, which the job itself writes.
        """
        pinned = [file.object for file in self.files]
        current = in_parallel(store.head, [each.url for each in pinned], REQUESTS_AT_ONCE)
        for before, now in zip(pinned, current, strict=True):
            if before != now:
                raise before.changed()
        if self.listed:
            now_listed = (each.url for each in listing.search(self.listed))
            others = (url for url in now_listed if not (output and url.startswith(f"{output}/")))
            listing.refuse_added((each.url for each in pinned), others)


def column_names(columns: Sequence[str]) -> list[str]:
    """The names of the ids' column and the vectors', given that commas separate the columns of features."""
    return [columns[0], *columns[1].split(",")]


def pin(path: str | os.PathLike) -> PinnedPath:
    """Lists the input files that `path` stands for. Raises `NotFoundError` if there are none."""
    location = listing.Location.parse(path)
    if not location.is_glob:
        found = store.head(url := location.root)
        # Some tools mark a bucket's folder with an empty object of its very name.
        if found and not found.size and store.below(url):
            found = None
        if (not found or url.endswith(".metadata.json")) and (table := tables.snapshot(url)):
            return _pin_table(table)
        if found:
            logs.refuse_logs_above([url])
            return PinnedPath(url, [PinnedFile(found)])
    if not (objects := listing.search(location)):
        raise NoFiles(f"{store.locate(path)} holds no Parquet files or matrices; check the path")
    return PinnedPath(store.locate(path), list(map(PinnedFile, objects)), listed=location)


def _pin_table(table: tables.TableSnapshot) -> PinnedPath:
    urls, files = sorted(table.files), []
    for url, found in zip(urls, in_parallel(store.head, urls, REQUESTS_AT_ONCE), strict=True):
        if not found:
            raise NotFoundError(f"{url}, a file of {table.name}, does not exist; name a later snapshot")
        files.append(
            PinnedFile(found, table.columns, table.files[url], table.partitions[url], members=table.members)
        )
    if not files:
        raise EmptyTable(f"{table.name} has no rows; give at least one point")
    return PinnedPath(table.name, files, is_table=True)


class ParquetRows:
    """The live rows of a pinned Parquet file, under the names that its table gives the columns.

    A column that it lacks may be a partition of its table, or without one, a folder such as `day=2026-03-01`. Opening reads the footer.
    """

    def __init__(self, pinned: PinnedFile):
        self._pinned, self._url = pinned, pinned.object.url
        with blaming_the_file(self._url, "Parquet"):
            self._file = pq.ParquetFile(
                pinned.reader(),
                buffer_size=_BUFFER_BYTES,
                pre_buffer=False,
                page_checksum_verification=True,
            )
            groups = map(self._file.metadata.row_group, range(self._file.num_row_groups))
            self._edges = [0, *itertools.accumulate(group.num_rows for group in groups)]
            if self._edges[-1] != self._file.metadata.num_rows:
                raise OSError("its row groups do not add up")
        found = _fields(self._file.schema_arrow, pinned.columns)
        self._names = list(found)
        self._stored = {name: fields[0] for name, fields in found.items() if len(fields) == 1}
        self._ambiguous = {name: fields for name, fields in found.items() if len(fields) > 1}
        partition = pinned.partition
        if partition is None:
            values = listing.partition_values(self._url)
            partition = {name: pa.scalar(value, pa.string()) for name, value in values.items()}
        self._constants = {name: value for name, value in partition.items() if not found.get(name)}
        self._deleted = np.zeros(0, np.int64) if pinned.deleted is None else pinned.deleted
        if len(self._deleted) and not 0 <= self._deleted[0] <= self._deleted[-1] < self._edges[-1]:
            raise InputError(f"the table deletes a row that {self._url} does not have; mend the table")
        self.rows: int = self._edges[-1] - len(self._deleted)
        #: The type of each column that the file itself holds.
        self.types = {name: field.type for name, field in self._stored.items()}
        #: Those columns, and its partition's.
        self.schema = pa.schema(self.types | {name: value.type for name, value in self._constants.items()})

    def spelling(self, name: str, asked: Sequence[str] = ()) -> str:
        """What the file, its table or its partition calls that column. See `columns.find`."""
        own = find(name, self._names, self._url, asked)
        return own if own in self._names else find(name, self._constants, self._url, asked)

    def require(self, names: Sequence[str], role: str, asked: Sequence[str] = ()) -> None:
        """Raises `InputError` unless the file holds these columns, which the option for `role` named."""
        names = [self.spelling(name, asked) for name in names]
        self.refuse_ambiguous(names)
        if absent := [name for name in names if name not in self.types]:
            raise InputError(
                f"{self._url} has no column {absent[0]!r}, only {list(self.types)}; set --{role}-column"
            )
        for name in names:
            refuse_unit(self._stored[name], self._url)

    def has_ids(self, name: str, asked: Sequence[str] = ()) -> bool:
        """False if its rows are to be numbered. See `columns.of_ids`."""
        if (own := of_ids(name, self._names, self._url, asked)) is None:
            return False
        self.refuse_ambiguous([own])
        if own not in self.types and name == "id":
            raise InputError(
                f"{self._url} lacks its table's column {own!r}, which is a partition or was added later; "
                "rewrite the file, or set --id-column"
            )
        self.require([name], "id", asked)
        return True

    def refuse_joined(self) -> None:
        """Raises `InputError` if it is several files end to end. The bytes that its footer leaves over then hold a seam."""
        footer = self._file.metadata
        groups = map(footer.row_group, range(footer.num_row_groups))
        pages = sum(
            group.column(at).total_compressed_size for group in groups for at in range(group.num_columns)
        )
        spare = self._pinned.object.size - pages - footer.serialized_size - _FRAME_BYTES
        refuse_joined(self._url, self._pinned.reader(), b"PAR1", spare, self._has_footer_before)

    def _has_footer_before(self, position: int) -> bool:
        """A page index is among the bytes that are left over too, so the search may come upon a row's text."""
        source = self._pinned.reader()
        source.seek(max(position - 4, 0))
        if (size := int.from_bytes(source.read(4), "little") + 4) > position:
            return False
        source.seek(position - size)
        footer = pa.BufferReader(b"PAR1" + source.read(size) + b"PAR1")
        try:
            pq.read_metadata(footer)
        except (pa.ArrowException, OSError):
            return False
        return True

    def require_kept(self, names: Sequence[str]) -> None:
        """The same for columns to keep, which may also be its partition's, and whose values must be readable."""
        names = list(map(self.spelling, names))
        self.refuse_ambiguous(names)
        if absent := [name for name in names if name not in self.schema.names]:
            raise InputError(
                f"{self._url} has no column {absent[0]!r} to keep, only {', '.join(self.schema.names)}"
            )
        for name in filter(self._stored.__contains__, names):
            refuse_foreign_type(self._stored[name], self._url)
            self._refuse_other_members(name)
            if self._has_far_times(self._stored[name].name):
                raise InputError(
                    f"{self._url}: column {name!r} has a time outside the years 1678 to 2261, which cannot be kept "
                    "from INT96; write it as TIMESTAMP_MICROS"
                )

    def _refuse_other_members(self, name: str) -> None:
        """A kept struct is read as the file has it, so the table must still mean the same by each of its names."""
        if (members := (self._pinned.members or {}).get(name)) is None:
            return
        for path, number in _members(self.types[name]):
            if path not in members or (number and members[path] and int(number) != members[path]):
                raise InputError(
                    f"{self._url} holds {'.'.join((name, *path))!r}, which its table has mapped, renamed or dropped; "
                    "keep what you need of it as columns of their own"
                )

    def _has_far_times(self, stored: str) -> bool:
        """Spark writes times as INT96. Arrow reads them as nanoseconds, and silently wraps those that do not fit."""
        leaves = map(self._file.schema.column, self._leaves[stored])
        for path in (leaf.path for leaf in leaves if leaf.physical_type == "INT96"):
            with blaming_the_file(self._url, "Parquet"):
                options = {"metadata": self._file.metadata, "buffer_size": _BUFFER_BYTES, "pre_buffer": False}
                file = pq.ParquetFile(self._pinned.reader(), coerce_int96_timestamp_unit="ms", **options)
                for batch in file.iter_batches(columns=[path], use_threads=False):
                    times = batch[0]
                    while pa.types.is_nested(times.type):
                        times = times.flatten()[0] if pa.types.is_struct(times.type) else times.flatten()
                    if (abs(times.drop_null().cast(pa.int64()).to_numpy()) > _MILLISECONDS_MAX).any():
                        return True
        return False

    def has_index_of_ids(self, name: str, first_id: int) -> bool:
        """See `columns.has_index_of_ids`. Its rows are numbered from `first_id`."""
        if name == NO_IDS:
            return False
        self.refuse_ambiguous([name])
        if (own := self.spelling(name)) in self._constants:
            raise InputError(
                f"{self._url} has {own!r} only in a folder's name; write the ids into the files, "
                "or number the rows with --id-column none"
            )
        return has_index_of_ids(
            self._file.schema_arrow, name, range(first_id, first_id + self.rows), self._url
        )

    def refuse_ambiguous(self, names: Sequence[str]) -> None:
        """Raises `InputError` if several of the file's columns answer to one of these names."""
        for name in filter(self._ambiguous.__contains__, names):
            candidates = " or ".join(repr(field.name) for field in self._ambiguous[name])
            raise InputError(f"{self._url} may have column {name!r} as {candidates}; rewrite the file")

    def has_top_bit(self, name: str, is_signed: bool) -> bool:
        """Whether a column of integers has a negative one, or if it is unsigned, one of 2^63 or more."""
        if is_signed:
            stored = [self._stored[self.spelling(name)].name]
            groups = range(self._file.num_row_groups)
            known = [chunk.statistics for group in groups for chunk in self._chunks(group, stored)]
            if all(each and each.has_min_max for each in known):
                return any(each.min < 0 for each in known)
        runs = (batch[0].cast(pa.int64(), safe=False) for batch in self.batches([name], 0, self.rows))
        return any(run.drop_null().to_numpy().min(initial=0) < 0 for run in runs)

    def position(self, live_row: int) -> int:
        """Where a live row lies in the file, counting the deleted rows before it."""
        live_before = self._deleted - np.arange(len(self._deleted))
        return live_row + int(np.searchsorted(live_before, live_row, "right"))

    def batches(
        self, names: Sequence[str], start: int, stop: int, rows_max: int = 1 << 16
    ) -> Iterator[pa.RecordBatch]:
        """These columns of the live rows from `start` up to `stop`. Only their row groups are read, each from its beginning."""
        is_to_end, start, stop = stop == self.rows, self.position(start), self.position(stop - 1) + 1
        own = list(map(self.spelling, names))
        stored = list(dict.fromkeys(self._stored[name].name for name in own if name in self._stored))
        for group, (at, end) in enumerate(itertools.pairwise(self._edges)):
            if max(at, start) >= min(end, stop):
                continue
            rows = min(rows_max, self._batch_rows(group, stored))
            with blaming_the_file(self._url, "Parquet"):
                for batch in self._file.iter_batches(rows, [group], stored, use_threads=False):
                    first, last = max(at, start), min(at + len(batch), stop)
                    if first < last:
                        yield self._live(batch.slice(first - at, last - first), own, first).rename_columns(
                            names
                        )
                    if (at := at + len(batch)) >= stop and not is_to_end:
                        return
                # The library passes over a page whose header is damaged, and every later row then moves up.
                if at != end:
                    raise OSError("a column ends early")

    def digest(self, names: Sequence[str]) -> str:
        """Of the bytes in which the file holds any of these columns."""
        digest, stored = (
            xxhash.xxh3_128(),
            [self._stored[name].name for name in map(self.spelling, names) if name in self._stored],
        )
        for group in range(self._file.num_row_groups):
            for chunk in self._chunks(group, stored):
                start = min(filter(None, [chunk.dictionary_page_offset, chunk.data_page_offset]), default=0)
                stop = start + chunk.total_compressed_size
                for at in range(start, stop, _BUFFER_BYTES):
                    digest.update(store.read(self._pinned.object, at, min(stop, at + _BUFFER_BYTES)))
        return digest.hexdigest()

    def _chunks(self, number: int, stored: Sequence[str]) -> list[pq.ColumnChunkMetaData]:
        leaves = sorted({leaf for name in stored for leaf in self._leaves[name]})
        return list(map(self._file.metadata.row_group(number).column, leaves))

    @functools.cached_property
    def _leaves(self) -> dict[str, list[int]]:
        """The numbers of each column's leaves. A leaf's dotted path cannot tell, since a name such as `id.1` has dots too."""
        leaves: dict[str, list[int]] = {}
        for number, path in enumerate(self._file.reader.column_paths):
            leaves.setdefault(path[0], []).append(number)
        return leaves

    def _batch_rows(self, number: int, stored: Sequence[str]) -> int:
        size = sum(each.total_uncompressed_size for each in self._chunks(number, stored))
        return 1 + _BATCH_BYTES * self._file.metadata.row_group(number).num_rows // max(size, 1)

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


def _members(kind: pa.DataType, above: tuple = ()) -> Iterator[tuple[tuple, bytes | None]]:
    """The path and any field id of each member of the structs inside this type."""
    parts = (
        (kind.key_field, kind.item_field)
        if pa.types.is_map(kind)
        else map(kind.field, range(kind.num_fields))
    )
    for field in parts:
        path = (*above, field.name) if pa.types.is_struct(kind) else above
        if pa.types.is_struct(kind):
            yield path, (field.metadata or {}).get(b"PARQUET:field_id")
        yield from _members(field.type, path)


def _fields(schema: pa.Schema, columns: dict[str, Column] | None) -> dict[str, list[pa.Field]]:
    """For each column of a file's table, the fields of the file that may be it. Dropped ones are left out."""
    ids = [(field.metadata or {}).get(b"PARQUET:field_id") for field in schema]

    def fields(column: Column) -> list[pa.Field]:
        if column.field_id is not None and any(ids):
            return [schema[at] for at, each in enumerate(ids) if each == b"%d" % column.field_id]
        return [schema[at] for name in column.names for at in schema.get_all_field_indices(name)]

    columns = {name: Column((name,)) for name in schema.names} if columns is None else columns
    return {name: fields(column) for name, column in columns.items()}
