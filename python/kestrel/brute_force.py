"""The definition of the right answer. It shares no code with the engine, and is meant to be read."""

import numpy as np


def neighbors(ids: np.ndarray, vectors: np.ndarray, k: int, rows) -> tuple[np.ndarray, np.ndarray]:
    """The neighbours' ids and distances for each of `rows`."""
    k = min(k, len(ids) - 1)
    columns = np.ascontiguousarray(vectors.T, np.float64)
    found, distances = np.empty((len(rows), k), np.uint64), np.empty((len(rows), k), np.float32)
    for place, row in enumerate(rows):
        squared = np.zeros(len(ids))
        for column in columns:  # In index order, and NumPy never fuses the multiply with the add.
            squared += (column - column[row]) ** 2
        near = np.flatnonzero((squared <= np.partition(squared, k)[k]) & (ids != ids[row]))
        near = near[np.lexsort((ids[near], squared[near]))][:k]
        with np.errstate(over="ignore"):
            found[place], distances[place] = ids[near], np.sqrt(squared[near])
    return found, distances
