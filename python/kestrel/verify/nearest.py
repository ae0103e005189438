"""The definition of the answer, for a few queries against any number of points."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from kestrel.verify.signs import flipped

# Near the size of a cache, yet long enough to work on that threads seldom wait for the GIL.
_TILE_PAIRS = 1 << 19
# Bounds the coordinates that are gathered for exact distances.
_VALUES_AT_ONCE = 1 << 21
# Squares of coordinates up to this add up without overflow, in any dimension.
_COORDINATE_MAX = {np.float32: 1e17, np.float64: 1e150}
# Far more than a sum of products can lose by underflow, in any dimension.
_UNDERFLOW_MAX = {np.float32: 1e-30, np.float64: 1e-300}


class Queries(NamedTuple):
    """Sampled points, with the highest id and the last distance in the list that the result claims for each."""

    ids: np.ndarray
    vectors: np.ndarray
    highest_neighbor: np.ndarray
    last_distance: np.ndarray
    metric: str = "euclidean"
    #: False for queries from another input, whose ids mean nothing among the points.
    are_points: bool = True
    #: If so, the ids here and in the pairs that are found are `flipped`.
    is_signed: bool = False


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
    best, ids = nearest([], k), flipped(ids, queries.is_signed)
    for query, point in _within_claims(queries, vectors):
        wanted = ids[point] <= id_limit[query]
        if queries.are_points:
            wanted &= ids[point] != queries.ids[query]
        query, point = query[wanted], point[wanted]
        squared = squared_distances(queries.vectors[query], vectors[point])
        best = nearest([best, Pairs(query, squared, ids[point])], k)
    return best


class _Sieve(NamedTuple):
    """If a point lies within a query's claimed distance, its row times the query's row is at most the query's limit."""

    points: np.ndarray
    queries: np.ndarray
    limits: np.ndarray


def sieve(queries: Queries, vectors: np.ndarray, precision: type[np.floating]) -> _Sieve:
    """The factors of a matrix product that rules out points beyond the queries' last distances."""
    # With ε the precision's epsilon, |q|² - 2 q·x + |x|² is within (dim + 3) · ε · (|q|² + |x|²) of the true squared
    # distance, and the defined one is at least as near. Rounding the coordinates adds at most 3 ε · (|q|² + |x|²).
    # Clipping averts overflow, and moves no points apart.
    shrink = 1 - 8 * (vectors.shape[1] + 8) * float(np.finfo(precision).eps)
    with np.errstate(over="ignore"):
        radius = np.nextafter(queries.last_distance, np.float32(np.inf)).astype(np.float64)
    bound = _COORDINATE_MAX[precision]
    q, x = (each.astype(np.float64).clip(-bound, bound) for each in (queries.vectors, vectors))
    reach = (2 * radius if queries.metric == "cosine" else radius**2) + _UNDERFLOW_MAX[precision]
    return _Sieve(
        np.column_stack([x, shrink * np.einsum("ij,ij->i", x, x)]).astype(precision, copy=False),
        np.column_stack([-2 * q, np.ones(len(q))]).astype(precision, copy=False),
        reach - shrink * np.einsum("ij,ij->i", q, q),
    )


def _within_claims(queries: Queries, vectors: np.ndarray) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """Every pair of a query and a point within its claimed distance, and a few more, some at a time.

    Each tile of points meets every query in float32, which is twice as fast. The few queries that come near any of
    its points meet it again in float64, which can tell the points of a tight cluster apart.
    """
    coarse, fine = (sieve(queries, vectors, precision) for precision in (np.float32, np.float64))
    columns, dim = coarse.queries.T.copy(), vectors.shape[1]
    step, found, count = max(1, _TILE_PAIRS // len(queries.ids)), [], 0
    for start in range(0, len(vectors), step):
        tile = slice(start, start + step)
        near = np.flatnonzero((coarse.points[tile] @ columns).min(axis=0) <= coarse.limits)
        within = np.flatnonzero(fine.points[tile] @ fine.queries[near].T <= fine.limits[near])
        point, place = np.divmod(within, max(len(near), 1))
        found.append(np.array([near[place], start + point]))
        count += len(within)
        if count * dim >= _VALUES_AT_ONCE or tile.stop >= len(vectors):
            for part in np.array_split(np.hstack(found), count * dim // _VALUES_AT_ONCE + 1, axis=1):
                yield part[0], part[1]
            found, count = [], 0
