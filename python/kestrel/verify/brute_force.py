"""The definition of the right answer. It shares no code with the engine, and is meant to be read."""

import numpy as np


def neighbors(
    ids: np.ndarray,
    vectors: np.ndarray,
    k: int,
    rows,
    *,
    queries: np.ndarray | None = None,
    metric: str = "euclidean",
) -> tuple[np.ndarray, np.ndarray]:
    """The neighbours' ids and distances for each of `rows`, which are rows of `queries` if there are any."""
    is_self_join, prepare = queries is None, unit_vectors if metric == "cosine" else np.asarray
    k, vectors = min(k, len(ids) - is_self_join), prepare(vectors)
    queries = vectors if is_self_join else prepare(queries)
    columns = np.ascontiguousarray(vectors.T, np.float64)
    found, distances = (
        np.empty((len(rows), k), np.int64 if ids.min() < 0 else np.uint64),
        np.empty((len(rows), k), np.float32),
    )
    for place, row in enumerate(rows):
        squared = np.zeros(len(ids))
        # In index order, and NumPy never fuses the multiply with the add.
        for column, value in zip(columns, queries[row].astype(np.float64), strict=True):
            squared += (column - value) ** 2
        if is_self_join:
            squared[row] = np.inf
        near = np.flatnonzero(squared <= np.partition(squared, k - 1)[k - 1])
        near = near[np.lexsort((ids[near], squared[near]))][:k]
        with np.errstate(over="ignore"):
            found[place] = ids[near]
            distances[place] = squared[near] / 2 if metric == "cosine" else np.sqrt(squared[near])
    return found, distances


def unit_vectors(vectors: np.ndarray) -> np.ndarray:
    """Each row divided by its norm in float64, and rounded to float32. The squares are summed in index order."""
    wide = vectors.astype(np.float64)
    # A power of two changes no direction, and keeps the squares of any float64 within its range.
    wide = np.ldexp(wide, -np.frexp(np.abs(wide).max(axis=1, keepdims=True))[1])
    return (wide / np.sqrt(np.cumsum(wide**2, axis=1)[:, -1:])).astype(np.float32)
