"""The nearest points to many queries, by indexing the shards in this process, a few at a time."""

from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa

from kestrel import _native
from kestrel.core.parallel import in_parallel
from kestrel.io import inputs
from kestrel.results.nearest import Nearest
from kestrel.results.own_points import matrix_of

#: Each holds some shards and their index.
_THREADS = 3
#: Every index is searched for every query, which costs about as much as indexing so many points. So small shards are
#: indexed together, up to so many coordinates.
_POINTS_PER_QUERY, _COORDS_MAX = 32, 1 << 24
_COORDS_COMPARED_AT_ONCE = 1 << 17


def nearest_in(shards: Iterable[pa.Table], queries: np.ndarray, k: int, id_type: str) -> Nearest:
    """Each query's first `k` points in all the shards."""

    def search(shard: pa.Table) -> tuple[np.ndarray, np.ndarray]:
        ids, vectors = shard["id"].to_numpy().view(id_type), matrix_of(shard)
        found = _search(ids, vectors, queries, min(k, len(ids)))
        # The engine gives roots, which may be equal where the squares are not.
        squared = np.zeros(found.shape)
        step = max(1, _COORDS_COMPARED_AT_ONCE // (found.shape[1] * queries.shape[1]))
        for some in (slice(start, start + step) for start in range(0, len(queries), step)):
            squares = np.square(vectors[found[some]] - queries[some, None].astype(np.float64))
            # Unlike `sum`, this adds in the order of the contract.
            squared[some] = squares.cumsum(axis=2)[:, :, -1]
        return ids[found], squared

    best = Nearest(len(queries), k, id_type)
    rows = min(_POINTS_PER_QUERY * len(queries), _COORDS_MAX // queries.shape[1])
    for ids, squared in in_parallel(search, _gathered(shards, rows), _THREADS):
        best.add_lists(ids, squared)
    return best


def _search(ids: np.ndarray, vectors: np.ndarray, queries: np.ndarray, k: int) -> np.ndarray:
    """The rows of each query's first `k` vectors."""
    ranks = np.empty(len(ids), np.uint32)
    ranks[np.argsort(ids)] = np.arange(len(ids))
    rows, distances = np.empty((len(queries), k), np.int64), np.empty((len(queries), k), np.float32)
    index = _native.Index(inputs.from_memory(vectors), 1, ranks=ranks)
    index.nearest(inputs.from_memory(queries), k, rows, distances, 1)
    return rows


def _gathered(shards: Iterable[pa.Table], rows: int) -> Iterator[pa.Table]:
    """The same points, in tables of at least so many rows, but for the last."""
    waiting, count = [], 0
    for shard in filter(len, shards):
        waiting.append(shard)
        if (count := count + len(shard)) >= rows:
            yield pa.concat_tables(waiting)
            waiting, count = [], 0
    if waiting:
        yield pa.concat_tables(waiting)
