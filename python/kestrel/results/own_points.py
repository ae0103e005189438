"""Opens the input that a result was made from, and refuses any other. A folder holds no vectors, so the user names it."""

import contextlib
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
from kestrel.io import inputs, kept_files
from kestrel.io.source import Source
from kestrel.results.reader import RowReader

#: A stored distance is a rounded float32. This allows for several times that rounding.
_TOLERANCE = 1e-6
_PARTS_AT_ONCE = 3
#: Bounds the coordinates that are gathered.
_VALUES_AT_ONCE = 1 << 21


class OwnPoints(NamedTuple):
    """A result's input, as sources that each have a number to add to their ids."""

    sources: list[tuple[Source, int]]

    @property
    def features(self) -> tuple[str, ...]:
        """The name of each coordinate, if they have names."""
        return self.sources[0][0].features

    def shards(self) -> Iterator[pa.Table]:
        """`id` and `vector` of every point."""
        for source, id_offset in self.sources:
            yield from shards_of(source.points, id_offset)


@contextlib.contextmanager
def opened(result: RowReader, points: Any, reading: dict[str, Any]) -> Iterator[OwnPoints]:
    """Raises `InputError` unless `points` have the ids and the vectors that `result` was made from."""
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

        sources, batches = [source_of(points)], len(report.get("batches", ()))
        # A cluster numbers the rows of each batch by themselves, from a number that their digest chooses.
        if sources[0].is_numbered and batches > 1:
            if not isinstance(points, list | tuple) or len(points) != batches:
                raise InputError(
                    f"the job numbered the rows of {batches} batches; give --points once for each"
                )
            sources = list(map(source_of, points))
        own = OwnPoints([(each, _first_row_number(each) if batches else 0) for each in sources])
        shape = sum(each.points.rows for each in sources), sources[0].points.dim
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


def _first_row_number(source: Source) -> int:
    if not source.is_numbered:
        return 0
    return kept_files.first_row_number(kept_files.with_keys(source.points.validate(), source.kept))


def _are_its_points(result: RowReader, own: OwnPoints) -> bool:
    """By the digest of the points, if the report has it.

    Otherwise every point must lie as far from its first and its last neighbour as its row says. Those are anywhere
    in the input, so the vectors go to a temporary file.
    """
    if digest := result.report.get("points_digest"):
        return int(digest, 16) == sum(int(source.points.validate(), 16) for source, _ in own.sources) % 2**128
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
