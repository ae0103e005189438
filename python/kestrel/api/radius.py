"""A search for every point within a radius, whose pairs may be far too many to hold."""

import math
import numbers
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel import _native
from kestrel.core import units
from kestrel.errors import InputError
from kestrel.results.pairs import Pairs

#: A pair's row and distance in the engine, and then its row, its id and its distance in arrays.
_PAIR_BYTES = 8 + 8 + 8 + 4
#: The piece before it and Arrow's writer of Parquet each hold about as much again.
_PIECE_PAIR_BYTES = 3 * _PAIR_BYTES
#: A piece becomes a row group, which its readers hold whole.
_PIECE_PAIRS_MAX = 1 << 24
#: The pairs are estimated from one row in this many, and from at most `_SAMPLE_ROWS_MAX`.
_SAMPLE_STRIDE, _SAMPLE_ROWS_MAX = 64, 256
#: A sample may be unlucky, so only an estimate of this many times the room is refused without a search.
_ESTIMATE_SLACK = 2


def squared_limit(radius: Any, metric: str) -> float:
    """The greatest squared distance whose distance, in float64, is at most `radius`."""
    if not isinstance(radius, numbers.Real) or not float(radius) >= 0:
        raise InputError(f"radius is {radius!r}: give a number, 0 or more")
    radius = float(radius)
    if metric == "cosine" or radius == math.inf:
        return 2 * radius
    limit = radius * radius
    while math.sqrt(limit) <= radius:
        limit = math.nextafter(limit, math.inf)
    while math.sqrt(limit) > radius:
        limit = math.nextafter(limit, 0)
    return limit


@dataclass(frozen=True)
class RadiusSearch:
    """`ids` and `kept` are the queries', or if there are none, the points'."""

    engine: _native.Index
    point_ids: NDArray[Any]
    queries: _native.Input | None
    ids: NDArray[Any]
    kept: pa.Table | None
    limit_squared: float
    threads: int

    def estimate(self) -> int:
        """About how many pairs there are, by a count of some rows'."""
        count = min(_SAMPLE_ROWS_MAX, len(self.ids) // _SAMPLE_STRIDE + 1)
        rows = np.sort(np.random.default_rng(0).choice(len(self.ids), count, replace=False)).tolist()
        pairs = self.engine.count_within(
            self.queries, [(row, row + 1) for row in rows], self.limit_squared, self.threads
        )
        return pairs * len(self.ids) // count

    def whole(self, memory: int, observe: Callable[[int], None] | None) -> Pairs:
        """All the pairs. Raises `InputError`, with their number, if they need more than `memory`."""
        room = memory // _PAIR_BYTES
        estimate = self.estimate() if len(self.ids) * len(self.point_ids) > _ESTIMATE_SLACK * room else 0
        if estimate <= _ESTIMATE_SLACK * room and (found := self._rows(0, len(self.ids), room, observe)):
            return found
        count = f"about {estimate:,}" if estimate > room else f"more than {room:,}"
        raise InputError(
            f"{count} pairs lie within the radius, and {units.format_bytes(memory)} of memory holds {room:,}; "
            "lower the radius, allow more memory, or write them to files with `kestrel knn --radius`"
        )

    def pieces(self, memory: int, estimate: int, observe: Callable[[float], None]) -> Iterator[Pairs]:
        """The pairs of consecutive runs of rows, each within `memory`. `observe` is given the share that is done."""
        room, count, start = min(memory // _PIECE_PAIR_BYTES, _PIECE_PAIRS_MAX), len(self.ids), 0
        step = usual = max(1, count * room // 2 // (estimate + count))

        def advance(percent: int) -> None:
            observe((start + (stop - start) * percent / 100) / count)

        while start < count:
            stop = min(start + step, count)
            if found := self._rows(start, stop, room if stop - start > 1 else len(self.point_ids), advance):
                yield found
                start, step = stop, min(usual, 2 * step) if len(found.distances) < room // 2 else step
            else:
                step = max(1, (stop - start) // 4)

    def _rows(self, start: int, stop: int, room: int, observe: Callable[[int], None] | None) -> Pairs | None:
        found = self.engine.within(
            self.queries, [(start, stop)], self.limit_squared, room, self.threads, observe
        )
        if found is None:
            return None
        offsets = np.concatenate([[0], np.cumsum(np.frombuffer(found[0], np.int64))])
        rows, distances = np.frombuffer(found[1], np.int64), np.frombuffer(found[2], np.float32)
        kept = None if self.kept is None else self.kept[start:stop]
        lists = offsets, self.point_ids[rows], rows, distances
        return Pairs(self.ids[start:stop], *lists, self.point_ids, kept, self.queries is None)
