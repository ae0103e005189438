"""The definition of the answer, for a few queries against any number of points."""

from typing import NamedTuple

import numpy as np

# A tile of float64 products that stays in the second-level cache.
_TILE_POINTS = 512
_TILE_QUERIES = 128


class Queries(NamedTuple):
    """Sampled points, and the last neighbour that the result claims for each."""

    ids: np.ndarray
    vectors: np.ndarray
    last_neighbor: np.ndarray
    last_distance: np.ndarray


class Pairs(NamedTuple):
    """Candidate neighbours. `query` is a row of `Queries`."""

    query: np.ndarray
    squared: np.ndarray
    neighbor: np.ndarray


def squared_distances(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    """Row by row, in float64 and in index order. NumPy fuses nothing across operations."""
    total = np.zeros(len(a))
    for column in ((a.astype(np.float64) - b.astype(np.float64)) ** 2).T:
        total += column
    return total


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
    # |q|² - 2 q·x + |x|² is within (dim + 3) · 2⁻⁵² · (|q|² + |x|²) of the true squared distance, and
    # the defined one is as near again. No float32 overflows or underflows when squared in float64.
    shrink = 1 - (vectors.shape[1] + 8) * 2.0**-49
    with np.errstate(over="ignore"):
        radius = np.nextafter(queries.last_distance, np.float32(np.inf)).astype(np.float64)
    q = queries.vectors.astype(np.float64)
    rows = np.column_stack([q, np.ones(len(q))])
    limit = (radius**2 - shrink * (q**2).sum(axis=1))[:, None]
    # In a pile of equal points every distance ties at zero, and only ids decide.
    id_limit = np.where(queries.last_distance == 0, queries.last_neighbor, np.iinfo(np.uint64).max)

    found, pending = [], 0
    for start in range(0, len(ids), _TILE_POINTS):
        x = vectors[start : start + _TILE_POINTS].astype(np.float64)
        columns = np.column_stack([-2 * x, shrink * (x**2).sum(axis=1)]).T
        for first in range(0, len(q), _TILE_QUERIES):
            tile = slice(first, first + _TILE_QUERIES)
            near = np.flatnonzero(rows[tile] @ columns <= limit[tile])
            if not len(near):
                continue
            query, point = near // len(x) + first, near % len(x) + start
            wanted = (ids[point] != queries.ids[query]) & (ids[point] <= id_limit[query])
            query, point = query[wanted], point[wanted]
            found.append(Pairs(query, squared_distances(q[query], vectors[point]), ids[point]))
            pending += len(query)
            if pending > 1 << 20:
                found, pending = [nearest(found, k)], 0
    return nearest(found, k)
