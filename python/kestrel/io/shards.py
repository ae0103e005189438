"""Cuts a pinned input into shards, which workers read straight from the store. As a rule, the driver decodes only the first vector."""

from __future__ import annotations

import bisect
import contextlib
import hashlib
import itertools
import os
import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.lib import format as npy

from kestrel import _native
from kestrel.core.options import JobOptions
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import common_id_type, is_signed, joint_id_type, require_no_huge_ids
from kestrel.errors import InputError
from kestrel.io import file_order, inputs
from kestrel.io.kept import KeptColumns, is_key, refuse_repeated_keys
from kestrel.io.lake import listing, pinning, spark, store
from kestrel.io.lake.contents import Contents
from kestrel.io.lake.listing import RAW_TYPES, REQUESTS_AT_ONCE
from kestrel.io.lake.pinning import PinnedFile
from kestrel.io.sharding import shard_bounds
from kestrel.io.source import Reading, keeps_any, refuse_unused_option
from kestrel.io.vectors import as_lists

#: How many shards the driver holds, if it has to read them itself.
_SHARDS_AT_ONCE = 4


class _MatrixRows:
    """The rows of a pinned .npy, .fvecs or .fbin file, or one of their kin. Opening reads the header."""

    def __init__(self, pinned: PinnedFile, suffix: str):
        self._object, self._blocks, self._is_fortran = pinned.object, pinned.blocks, False
        try:
            self._read_header(pinned.reader(), suffix)
            if self._offset + self.rows * self._row.itemsize != self._object.size:
                raise ValueError(f"{self._object.size} bytes are not {self.rows} rows of {self._dim} values")
        except (ValueError, struct.error) as error:
            raise InputError(f"{self._object.url} is not a whole matrix: {error}") from None

    def _read_header(self, reader: store.Reader, suffix: str) -> None:
        if suffix.endswith("vecs"):
            # Each row starts with its own length.
            (self._dim,), self._offset = struct.unpack("<I", reader.read(4)), 0
            self._row = np.dtype([("dim", "<u4"), ("vector", RAW_TYPES[suffix], (self._dim,))])
            self.rows = self._object.size // self._row.itemsize
            return
        if suffix == ".npy":
            is_first_version = npy.read_magic(reader) == (1, 0)
            read_header = npy.read_array_header_1_0 if is_first_version else npy.read_array_header_2_0
            (self.rows, self._dim), self._is_fortran, number = read_header(reader)
        else:
            (self.rows, self._dim), number = listing.read_bin_shape(reader), RAW_TYPES[suffix]
        self._row, self._offset = np.dtype([("vector", number, (self._dim,))]), reader.tell()

    def matrix(self, start: int, stop: int) -> np.ndarray:
        if self._is_fortran:
            number, firsts = self._row["vector"].base, range(0, self.rows * self._dim, self.rows)
            return np.column_stack([self._items(number, first + start, first + stop) for first in firsts])
        rows = self._items(self._row, start, stop)
        if "dim" in self._row.names and (rows["dim"] != self._dim).any():
            raise InputError(
                f"{self._object.url} has vectors of several lengths; give all the same dimension"
            )
        return rows["vector"]

    def _items(self, kind: np.dtype, *bounds: int) -> np.ndarray:
        start, stop = (self._offset + bound * kind.itemsize for bound in bounds)
        return np.frombuffer(store.read(self._object, start, stop, self._blocks), kind)


def _open(file: PinnedFile) -> _MatrixRows | pinning.ParquetRows:
    suffix = listing.matrix_suffix(file.object)
    return _MatrixRows(file, suffix) if suffix else pinning.ParquetRows(file)


class _Ids(NamedTuple):
    """Where a file's ids come from, by the rule of the engine's reader."""

    type: str = "uint64"
    is_numbered: bool = True
    has_key: bool = False
    #: Whether the file spells their column otherwise than it was asked for.
    is_respelt: bool = False
    has_negative: bool = False

    @staticmethod
    def of(rows: pinning.ParquetRows, columns: Sequence[str], url: str) -> _Ids:
        """`columns` names that of the ids, and then those of the vectors."""
        if not rows.has_ids(columns[0], columns):
            return _Ids()
        column = rows.spelling(columns[0])
        if is_key(kind := rows.types[column]):
            return _Ids(has_key=True, is_respelt=column != columns[0])
        kind = kind.value_type if pa.types.is_dictionary(kind) else kind
        if not pa.types.is_integer(kind):
            raise InputError(
                f"{url}: column {column!r} is {kind}; cast it to an integer or a string, "
                "or number the rows with --id-column none"
            )
        has_negative = is_signed(str(kind)) and rows.has_top_bit(column, is_signed=True)
        return _Ids(str(kind), is_numbered=False, is_respelt=column != columns[0], has_negative=has_negative)


class _Slice(NamedTuple):
    """Some consecutive live rows of one file."""

    file: PinnedFile
    start: int
    stop: int
    #: The number of row `start` within the whole input, which is its id if the file has none.
    first_row: int

    def __str__(self) -> str:
        return f"{self.file.object.url} (rows {self.start} to {self.stop - 1})"


class PinnedInput:
    """Fixed versions of the input's files, as one sequence of rows. It can be sent to workers."""

    def __init__(self, paths: Sequence[str | os.PathLike], reading: Reading):
        def measure(file: PinnedFile) -> tuple[PinnedFile, int, _Ids | None]:
            if isinstance(opened := _open(file), pinning.ParquetRows):
                opened.refuse_joined()
            if isinstance(opened, _MatrixRows) or not opened.rows:
                return file, opened.rows, None
            opened.require(self._columns[1:], "vector", self._columns)
            return file, opened.rows, _Ids.of(opened, self._columns, file.object.url)

        self._columns, pinned = pinning.column_names(reading[:2]), list(map(pinning.pin, paths))
        #: The paths, each table's with its snapshot.
        self.names = [each.name for each in pinned]
        self._paths = pinned
        files = [file for each in pinned for file in each.files]
        listing.refuse_repeats(file.object.url for file in files)
        spark.refuse_named(file.object.url for file in files if not file.columns)
        self.contents = Contents(file.object for file in files)
        files = [file.checked_by(self.contents) for file in files]
        measured = in_parallel(measure, files, REQUESTS_AT_ONCE)
        if not (with_rows := [each for each in measured if each[1]]):
            raise InputError(f"{', '.join(self.names)} has no rows; give at least one point")
        self.files, counts, ids = zip(*with_rows, strict=True)
        kinds = {(each.is_numbered, each.has_key): file.object.url for file, _, each in with_rows if each}
        #: See `Source`.
        self.unused_option = "" if kinds else reading.column_option()
        if len(kinds) > 1:
            raise InputError(
                f"column {reading.id_column!r} is not of one kind in {' and '.join(kinds.values())}; "
                "give every file integer ids, or keys, or neither"
            )
        #: Whether it has tables without integer ids, and whether they have a key instead.
        self.is_numbered, self._has_key = next(iter(kinds), (False, False))
        self._has_respelt_ids = any(each and each.is_respelt for each in ids)
        if None in ids or (self.is_numbered and not self._has_key):
            urls = [file.object.url for file in self.files if not file.columns]
            if inversion := file_order.find_inversion(urls, reading.trusted_order, len(files) == len(paths)):
                raise inversion.refusal()
        self._file_edges = [0, *itertools.accumulate(counts)]
        if self._has_key:
            refuse_repeated_keys(
                [file for file, _, each in with_rows if each], reading.id_column, sum(counts)
            )
        elif self.is_numbered:
            for file, first_id, each in zip(self.files, self._file_edges, ids, strict=False):
                if each and not file.columns:
                    pinning.ParquetRows(file).has_index_of_ids(reading.id_column, first_id)
        self._options = {"round_float64": reading.round_float64, "metric": reading.metric}
        self.rows: int = self._file_edges[-1]
        self.has_negative_ids = any(each and each.has_negative for each in ids)
        self.id_type = common_id_type([(each or _Ids()).type for each in ids], self.has_negative_ids)
        self._with_uint64 = [file for file, _, each in with_rows if each and each[:2] == ("uint64", False)]
        if self.has_negative_ids:
            require_no_huge_ids(self.has_huge_ids())
        # Reading one row finds a wrong type or dimension before any worker is asked for.
        first = _Slice(self.files[0], 0, 1, 0)
        matrix, ids = self._read(first)
        with _naming([first]):
            sample = inputs.from_memory(matrix, ids, **self._options)
        self.dim, self.metric = sample.dim, sample.metric
        self._shard_rows_max, self._shard_edges = sample.shard_rows, [0, self.rows]

    def has_huge_ids(self) -> bool:
        """Whether any id is 2^63 or more. This may read them all."""

        def look(file: PinnedFile) -> bool:
            return pinning.ParquetRows(file).has_top_bit(self._columns[0], is_signed=False)

        return any(in_parallel(look, self._with_uint64, REQUESTS_AT_ONCE))

    def fingerprint(self) -> str:
        """Equal for two inputs only if they are the same rows of the same versions of the same files, read alike."""
        digest = hashlib.sha256(repr(self._options).encode())
        for found, stored, deleted, partition, *_ in self.files:
            deleted = None if deleted is None else deleted.tolist()
            digest.update(repr((found, self._columns, stored, deleted, partition)).encode())
        digest.update(repr(self.contents.digests).encode())
        # Earlier releases numbered such rows, and a result of theirs must not pass for this input's.
        digest.update(b"respelt ids" * self._has_respelt_ids)
        return digest.hexdigest()

    def kept(self, keep: Sequence[str], log: store.ReadLog | None = None) -> KeptColumns | None:
        """Its key and the columns to `keep`, which are read from the same versions as the vectors.

        `log` is told of the reads that no hash of blocks checks.
        """
        if not self._has_key and not keeps_any(keep, self._columns[0]):
            return None
        ids = self._columns[0], self.is_numbered, self._has_key
        files = [file._replace(log=log) if file.blocks is None else file for file in self.files]
        return KeptColumns.of_pinned(files, self._file_edges[:-1], *ids, keep)

    def kept_digests(self, keep: Sequence[str]) -> list[str]:
        """For each file whose bytes are not in the fingerprint, a digest of its key and its columns to `keep`."""
        names = [*self._columns[: self._has_key], *(name for name in keep if name != self._columns[0])]
        files = [file for file in self.files if names and file.blocks is None]
        return list(in_parallel(lambda file: pinning.ParquetRows(file).digest(names), files))

    def cut(self, workers: int) -> list[int]:
        """Cuts the rows as an ingest on so many nodes would, and returns the size of each shard."""
        self._shard_edges = shard_bounds(self.rows, self._shard_rows_max, self.rows, workers)
        return np.diff(self._shard_edges).tolist()

    def describe(self, shard: int) -> str:
        """The files and rows of a shard, for an error's message."""
        return " and ".join(map(str, self._slices(shard)))

    def load(self, shard: int) -> _native.Blob:
        """Reads and checks a shard, and encodes it as a cluster stores one."""
        slices = self._slices(shard)
        matrices, ids = zip(*map(self._read, slices), strict=True)
        for piece, matrix in zip(slices, matrices, strict=True):
            if matrix.shape[1] != self.dim:
                raise InputError(
                    f"{piece} has vectors of {matrix.shape[1]} values, but the input's first has {self.dim}; "
                    "give all the same dimension"
                )
        with _naming(slices):
            points = inputs.from_memory(np.concatenate(matrices), np.concatenate(ids), **self._options)
            return points.shard(0, points.rows)

    def require_unchanged(self, output: str | None = None) -> None:
        """Raises `InputError` if a file has changed since it was pinned, or a path has gained one outside `output`."""
        for path in self._paths:
            path.require_unchanged(output)
        self.contents.require_unchanged()

    def _slices(self, shard: int) -> list[_Slice]:
        (start, stop), edges, slices = self._shard_edges[shard : shard + 2], self._file_edges, []
        while start < stop:
            index = bisect.bisect_right(edges, start) - 1
            end = min(stop, edges[index + 1])
            slices.append(_Slice(self.files[index], start - edges[index], end - edges[index], start))
            start = end
        return slices

    def _read(self, piece: _Slice) -> tuple[np.ndarray, np.ndarray]:
        opened = _open(piece.file)
        ids = np.arange(piece.first_row, piece.first_row + piece.stop - piece.start)
        if isinstance(opened, _MatrixRows):
            points = opened.matrix(piece.start, piece.stop)
        else:
            names = self._columns[self.is_numbered :]
            batches = opened.batches(names, piece.start, piece.stop)
            points = pa.Table.from_batches(_as_points(batch, self.is_numbered) for batch in batches)
            ids = ids if self.is_numbered else None
        with _naming([piece]):
            matrix, (ids, id_type) = inputs.to_arrays(points, ids, may_round=self._options["round_float64"])
        if is_signed(id_type) and not self.has_negative_ids and ids.max() >= 2**63:
            raise InputError(
                f"{piece} has a negative id, though its statistics say not; write the file again"
            )
        return matrix, ids.view(np.int64) if self.has_negative_ids else ids


def _as_points(batch: pa.RecordBatch, is_numbered: bool) -> pa.RecordBatch:
    """Names the columns as `inputs` expects: any ids, and then the vectors or a column for each feature."""
    columns = list(map(as_lists, batch.columns))
    ids = [] if is_numbered else ["id"]
    features = [f"feature {at + 1}" for at in range(len(columns) - len(ids))]
    has_lists = len(features) == 1 and pa.types.is_nested(columns[-1].type)
    return pa.record_batch(columns, names=ids + (["vector"] if has_lists else features))


class JobInput:
    """A job's points and any queries, cut into one sequence of shards with the queries' last."""

    def __init__(self, points: PinnedInput, queries: PinnedInput | None, options: JobOptions):
        self.points, self.queries, self.inputs = points, queries, [points, *filter(None, [queries])]
        refuse_unused_option(points, queries)
        self.id_type: str = joint_id_type(points, queries, options) if queries else points.id_type
        #: Each shard's input, and its number there.
        self._shards: list[tuple[PinnedInput, int]] = []
        #: The size of each shard.
        self.shard_rows: list[int] = []
        #: By shard, a digest of the rows that were loaded.
        self.digests: dict[int, int] = {}

    def cut(self, workers: int) -> None:
        """Chooses the shards. Call it once, before the input is sent to the workers."""
        for each in self.inputs:
            sizes = each.cut(workers)
            self._shards += [(each, number) for number in range(len(sizes))]
            self.shard_rows += sizes

    def spec(self) -> dict:
        """Its part of the job's specification."""
        first_shard = sum(each is self.points for each, _ in self._shards)
        queries = self.queries and {"rows": self.queries.rows, "first_shard": first_shard}
        sizes = {"dim": self.points.dim, "points": self.points.rows, "shards": len(self._shards)}
        signs = {"has_negative_ids": True} if any(each.has_negative_ids for each in self.inputs) else {}
        return sizes | signs | {"metric": self.points.metric, "queries": queries}

    def load(self, shard: int) -> _native.Blob:
        """See `PinnedInput.load`."""
        owner, number = self._shards[shard]
        data = owner.load(number)
        self.record(shard, _native.shard_digest(data, 0))
        return data

    def may_change_unseen(self, shard: int) -> bool:
        """Whether only an ETag vouches for some file of its input."""
        return not self._shards[shard][0].contents.has_all

    def record(self, shard: int, digest: int) -> None:
        """Adds to `digests`. Raises `InputError` if the shard had other rows at another time."""
        if self.digests.setdefault(shard, digest) != digest:
            raise InputError(f"{self.describe(shard)} was changed while it was in use; start again")

    def digest_of(self, owner: PinnedInput) -> int:
        """The sum of the `digests` of one input, however it was cut. It loads the shards that lack theirs."""
        if not self._shards:
            self.cut(1)
        shards = {shard for shard, (each, _) in enumerate(self._shards) if each is owner}
        for _ in in_parallel(self.load, sorted(shards - self.digests.keys()), _SHARDS_AT_ONCE):
            pass
        return sum(self.digests[shard] for shard in shards) % 2**128

    def row_digests(self) -> list[int]:
        """That for each input, or 0 if its fingerprint covers its bytes."""
        return [0 if each.contents.has_all else self.digest_of(each) for each in self.inputs]

    def describe(self, shard: int) -> str:
        """See `PinnedInput.describe`."""
        return PinnedInput.describe(*self._shards[shard])


@contextlib.contextmanager
def _naming(slices: Sequence[_Slice]) -> Iterator[None]:
    """Says which rows an error about rows in memory was counting."""
    try:
        yield
    except InputError as error:
        reason = str(error).removeprefix("the input: ")
        raise InputError(f"in {' and '.join(map(str, slices))}: {reason}") from None
