"""The definition of the answer, for a few queries against any number of points."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

# Near the size of a cache, yet long enough to work on that threads seldom wait for the GIL.
_TILE_PAIRS = 1 << 19
# Bounds the coordinates that are gathered for exact distances.
_VALUES_AT_ONCE = 1 << 21
# Squares of coordinates up to this add up without overflow, in any dimension.
_COORDINATE_MAX = 1e150


class Queries(NamedTuple):
    """Sampled points, with the highest id and the last distance in the list that the result claims for each."""

    ids: np.ndarray
    vectors: np.ndarray
    highest_neighbor: np.ndarray
    last_distance: np.ndarray
    metric: str = "euclidean"
    #: False for queries from another input, whose ids mean nothing among the points.
    are_points: bool = True


class Pairs(NamedTuple):
    """Candidate neighbours. `query` is a row of `Queries`."""

    query: np.ndarray
    squared: np.ndarray
    neighbor: np.ndarray


def squared_distances(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    """Row by row, in float64 and in index order. NumPy fuses nothing across operations."""
    total = np.zeros(len(a))
    with np.errstate(over="ignore"):
        for column in ((a.astype(np.float64) - b.astype(np.float64)) ** 2).T:
            total += column
    return total


def reported(squared: np.ndarray, metric: str) -> np.ndarray:
    """The distances that a result gives for these squared ones."""
    with np.errstate(over="ignore"):
        return (squared / 2 if metric == "cosine" else np.sqrt(squared)).astype(np.float32)


def nearest(parts: list[Pairs], k: int) -> Pairs:
    """The first `k` of each query by (squared distance, id), sorted by query."""
    nothing = Pairs(np.zeros(0, np.intp), np.zeros(0), np.zeros(0, np.uint64))
    query, squared, neighbor = (np.concatenate(column) for column in zip(nothing, *parts, strict=True))
    order = np.lexsort((neighbor, squared, query))
    rank = np.arange(len(order)) - np.searchsorted(query[order], query[order])
    kept = order[rank < k]
    return Pairs(query[kept], squared[kept], neighbor[kept])


def scan(queries: Queries, ids: np.ndarray, vectors: np.ndarray, k: int) -> Pairs:
    """The `k` nearest of these points to each query, among those no worse than its claimed last.

    Trusting the claim that far hides no error. A right list lies within it and is found whole.
    A wrong one either lists a point that is not found there, or omits one that is.
    """
    # In a group of equal points every distance ties at zero, and only ids decide. A cosine distance also rounds to
    # zero between unit vectors within 2⁻⁷⁴ of each other, and among those a higher id that was left out goes unseen.
    # Between float64 points, a distance of zero may stand for any that is too small for float32.
    is_tied = (queries.last_distance == 0) & (np.result_type(queries.vectors, vectors) != np.float64)
    id_limit = np.where(is_tied, queries.highest_neighbor, np.iinfo(np.uint64).max)
    best = nearest([], k)
    for query, point in _within_claims(queries, vectors):
        wanted = ids[point] <= id_limit[query]
        if queries.are_points:
            wanted &= ids[point] != queries.ids[query]
        query, point = query[wanted], point[wanted]
        squared = squared_distances(queries.vectors[query], vectors[point])
        best = nearest([best, Pairs(query, squared, ids[point])], k)
    return best


def _within_claims(queries: Queries, vectors: np.ndarray) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """Every pair of a query and a point within its claimed distance, and a few more, some at a time."""
    # |q|² - 2 q·x + |x|² is within (dim + 3) · 2⁻⁵² · (|q|² + |x|²) of the true squared distance, and
    # the defined one is as near again. What underflows is far less than the square of the least radius.
    # Clipping averts overflow, and moves no points apart.
    shrink = 1 - (vectors.shape[1] + 8) * 2.0**-49
    with np.errstate(over="ignore"):
        radius = np.nextafter(queries.last_distance, np.float32(np.inf)).astype(np.float64)
    q, x = (
        each.astype(np.float64).clip(-_COORDINATE_MAX, _COORDINATE_MAX) for each in (queries.vectors, vectors)
    )
    limit = (2 * radius if queries.metric == "cosine" else radius**2) - shrink * (q**2).sum(axis=1)
    columns = np.column_stack([-2 * q, np.ones(len(q))]).T.copy()
    rows = np.column_stack([x, shrink * (x**2).sum(axis=1)])

    step, found, count = max(1, _TILE_PAIRS // len(q)), [], 0
    for start in range(0, len(x), step):
        found.append(np.flatnonzero(rows[start : start + step] @ columns <= limit) + start * len(q))
        count += len(found[-1])
        if count * q.shape[1] >= _VALUES_AT_ONCE or start + step >= len(x):
            pairs = np.concatenate(found)
            for part in np.array_split(pairs, count * q.shape[1] // _VALUES_AT_ONCE + 1):
                yield np.divmod(part, len(q))[::-1]
            found, count = [], 0
