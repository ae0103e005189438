"""Opens the input that a result was made from, and refuses any other. A folder holds no vectors, so the user names it."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from kestrel import _native
from kestrel.core.parallel import in_parallel
from kestrel.errors import InputError
from kestrel.io import inputs, kept_files, keys
from kestrel.io.lake import copies
from kestrel.io.rejects import as_ingested
from kestrel.io.source import Reading, Source
from kestrel.results import first_rows
from kestrel.results.id_set import IdSet
from kestrel.results.reader import RowReader, kept_names

#: A stored distance is a rounded float32. This allows for several times that rounding.
_TOLERANCE = 1e-6
_PARTS_AT_ONCE = 3
#: Bounds the coordinates that are gathered.
_VALUES_AT_ONCE = 1 << 21


class OwnPoints(NamedTuple):
    """A result's input, as sources that each have a number to add to their ids."""

    sources: list[tuple[Source, int]]
    #: By a source's index, the ids of its rows that the job left out as repeats.
    left_out: dict[int, np.ndarray]

    @property
    def features(self) -> tuple[str, ...]:
        """The name of each coordinate, if they have names."""
        return self.sources[0][0].features

    def shards(self) -> Iterator[pa.Table]:
        """`id` and `vector` of every point."""
        for at, (source, id_offset) in enumerate(self.sources):
            unwanted = IdSet(self.left_out.get(at, np.zeros(0, np.uint64)))
            for shard in shards_of(source.points, id_offset):
                repeats, _ = unwanted.find(shard["id"].to_numpy())
                if len(repeats) < len(shard):
                    yield shard.take(np.delete(np.arange(len(shard)), repeats)) if len(repeats) else shard


@contextlib.contextmanager
def opened(result: RowReader, points: Any, reading: dict[str, Any]) -> Iterator[OwnPoints]:
    """Raises `InputError` unless `points` have the ids and the vectors that `result` was made from.

    Files may also have bad rows, which `ingest --reject-to` will have left out.
    """
    report, paths = result.report, points if isinstance(points, list | tuple) else [points]
    with contextlib.ExitStack() as stack:
        try:
            own = stack.enter_context(_opened(result, points, reading))
        except InputError:
            if "batches" not in report or not all(isinstance(path, str | os.PathLike) for path in paths):
                raise
            names = reading.get("id_column", "id"), reading.get("vector_column", "vector")
            options = Reading.of(*names, True, report.get("metric", "euclidean"))
            local = stack.enter_context(
                copies.of_inputs(
                    paths, options[:2], (), kept_names(report), batch_count=len(report["batches"])
                )
            )
            good, count = stack.enter_context(as_ingested(local, options, (), report))
            if not count:
                raise
            own = stack.enter_context(_opened(result, good, reading))
        yield own


@contextlib.contextmanager
def _opened(result: RowReader, points: Any, reading: dict[str, Any]) -> Iterator[OwnPoints]:
    report = result.report
    with contextlib.ExitStack() as stack:

        def source_of(given: Any) -> Source:
            source: Source = stack.enter_context(
                inputs.opened(
                    given,
                    metric=report.get("metric", "euclidean"),
                    leave_out=list(report.get("kept", ())),
                    **reading,
                )
            )
            return source.matched_to(report.get("features", ()), result.name, "--points")

        batches = len(report.get("batches", ()))
        is_each_given = batches > 1 and isinstance(points, list | tuple) and len(points) == batches
        # Feeds that repeat each other's keys cannot be opened as one input.
        is_apart = is_each_given and report.get("repeats")
        sources = list(map(source_of, points if is_apart else [points]))
        has_repeats = report.get("repeats") and sum(each.points.rows for each in sources) > report["points"]
        # A cluster numbers the rows of each batch by themselves, from its first id or a number that their digest chooses.
        first_ids = report.get("first_ids", [None])
        is_matrix = is_each_given and sources[0].has_default_ids and None not in first_ids
        is_numbered = sources[0].is_numbered or is_matrix
        if (is_numbered or has_repeats) and len(sources) < batches:
            if not is_each_given:
                did = "left out the repeats among" if has_repeats else "numbered the rows of"
                raise InputError(f"the job {did} {batches} batches; give --points once for each")
            sources = list(map(source_of, points))
        if len(first_ids) == len(sources):
            sources = list(map(_from_first_id, sources, first_ids))
        numbered = [(each, _first_row_number(each) if batches else 0) for each in sources]
        own = OwnPoints(numbered, _left_out(numbered, report) if has_repeats else {})
        rows = sum(each.points.rows for each in sources) - sum(map(len, own.left_out.values()))
        shape = rows, sources[0].points.dim
        if shape != (report["points"], report["dim"]) or not _are_its_points(result, own):
            raise other_points(result)
        yield own


def other_points(result: RowReader) -> InputError:
    """The error for an input that is not the result's own."""
    return InputError(f"the points are not those that {result.name} was made from; give --points its input")


def shards_of(points: _native.Input, id_offset: int = 0) -> Iterator[pa.Table]:
    """`id` and `vector`, in pieces."""
    for start in range(0, points.rows, points.shard_rows):
        shard = points.shard(start, min(start + points.shard_rows, points.rows), id_offset)
        yield pq.ParquetFile(pa.BufferReader(shard)).read(use_threads=False)


def matrix_of(table: pa.Table, column: str = "vector") -> np.ndarray:
    """A column of lists that are all as long."""
    matrix: np.ndarray = pc.list_flatten(table[column]).to_numpy().reshape(len(table), -1)
    return matrix


def _from_first_id(source: Source, first_id: int | None) -> Source:
    """Notes the first id of its batch, unless it has ids of its own."""
    if first_id is None or not (source.is_numbered or source.has_default_ids):
        return source
    return source._replace(first_id=first_id, is_numbered=False)


def _first_row_number(source: Source) -> int:
    return kept_files.first_row_number(_digest(source)) if source.is_numbered else source.first_id


def _digest(source: Source) -> str:
    return kept_files.with_keys(_points_digest(source), source.kept)


def _points_digest(source: Source) -> str:
    if source.first_id:
        return kept_files.numbered_digest(source.points, source.first_id)
    return source.points.validate()


def _left_out(sources: list[tuple[Source, int]], report: dict[str, Any]) -> dict[int, np.ndarray]:
    """See `OwnPoints`. Each source is one batch."""

    def ids(at: int) -> np.ndarray:
        return np.frombuffer(sources[at][0].points.ids(), np.uint64) + np.uint64(sources[at][1])

    def names(at: int) -> pa.Array:
        if not ((kept := sources[at][0].kept) and kept.key):
            return pa.array(ids(at))
        return pa.concat_arrays(
            [keys.plain(run) for piece in kept.pieces() for run in piece[kept.key].chunks]
        )

    order = first_rows.oldest_first([_digest(source) for source, _ in sources], report)
    found = first_rows.repeats_in(lambda: map(names, order), sum(source.points.rows for source, _ in sources))
    return {at: ids(at)[rows] for at, rows in zip(order, found, strict=True) if len(rows)}


def _are_its_points(result: RowReader, own: OwnPoints) -> bool:
    """By the digest of the points, if the report has it.

    Otherwise every point must lie as far from its first and its last neighbour as its row says. Those are anywhere
    in the input, so the vectors go to a temporary file. Points that were shifted or mirrored together keep their
    distances, so those of the report's sample must also be just where they were.
    """
    if digest := result.report.get("points_digest"):
        return int(digest, 16) == sum(int(_points_digest(source), 16) for source, _ in own.sources) % 2**128
    if own.left_out and (marks := result.report.get("batch_digests")):
        given = (_digest(source)[: len(marks[0])] for source, _ in own.sources)
        if sorted(given) != sorted(marks):
            return False
    with tempfile.TemporaryFile(prefix="kestrel-") as file:
        runs = []
        for shard in own.shards():
            runs.append(shard["id"].to_numpy().copy())
            file.write(matrix_of(shard).tobytes())
        file.flush()
        ids = np.concatenate(runs)
        runs.clear()
        order = np.argsort(ids)
        ids.sort()
        vectors = _Vectors(
            ids, order, np.memmap(file, np.float32, "r", shape=(len(ids), result.report["dim"]))
        )
        if sample := result.report.get("points_sample"):
            found = vectors.of(sampled := np.array(list(map(int, sample)), np.uint64))
            if found is None:
                return False
            if sample_of(pa.table({"id": sampled, "vector": list(found.astype(np.float32))})) != sample:
                return False
        return all(
            in_parallel(lambda part: _fits(result, part, vectors), range(result.part_count), _PARTS_AT_ONCE)
        )


class _Vectors(NamedTuple):
    ascending_ids: np.ndarray
    rows: np.ndarray
    matrix: np.ndarray

    def of(self, ids: np.ndarray) -> np.ndarray | None:
        """The vector of each id in an array of any shape. None if there is no point with one of them."""
        bits = ids.astype(np.uint64)
        places = np.searchsorted(self.ascending_ids, bits).clip(max=len(self.rows) - 1)
        if (self.ascending_ids[places] != bits).any():
            return None
        return np.asarray(self.matrix[self.rows[places]], np.float64)


def _fits(result: RowReader, part: int, vectors: _Vectors) -> bool:
    """Whether the vectors give each of the part's rows its first and its last distance."""
    report, rows = result.report, result.rows_at(part, np.arange(len(result.scores_in(part))))
    step = max(1, _VALUES_AT_ONCE // (3 * report["dim"]))
    for some in (rows.slice(start, step) for start in range(0, len(rows), step)):
        ends = [0, -1] if report["points"] > 1 else []
        found = vectors.of(np.column_stack([some["id"].to_numpy(), matrix_of(some, "neighbors")[:, ends]]))
        if found is None:
            return False
        stored = matrix_of(some, "distances")[:, ends].astype(np.float64)
        distances = np.linalg.norm(found[:, 1:] - found[:, :1], axis=2)
        if report.get("metric") == "cosine":
            distances = np.square(distances) / 2
        limits = np.finfo(np.float32)
        slack = np.full((len(some), 1), float(limits.tiny))
        if (
            report.get("precision") == "float64"
        ):  # Its distances are those of the vectors before they were rounded.
            slack += _TOLERANCE * np.linalg.norm(found[:, :1], axis=2)
        distances, stored = distances.clip(max=limits.max), stored.clip(max=limits.max)
        if (abs(distances - stored) > slack + _TOLERANCE * stored).any():
            return False
    return True


def sample_of(points: pa.Table) -> dict[str, str]:
    """A hash of each vector, by its id's bits. An export has those of some points, if the job has no digest of all."""
    return {
        str(own): f"{mark:016x}"
        for own, mark in zip(points["id"].to_pylist(), vector_hashes(points).tolist(), strict=True)
    }


def vector_hashes(table: pa.Table) -> np.ndarray:
    """A hash of 64 bits for each row's vector."""
    vectors = matrix_of(table) + np.float32(0)  # That makes 0 of -0.
    kind = pa.binary(vectors.shape[1] * vectors.itemsize)
    return keys.hashes(pa.Array.from_buffers(kind, len(vectors), [None, pa.py_buffer(vectors)]))
