"""The nearest points to some queries, gathered from searches of parts of the data."""

import numpy as np


class Nearest:
    """Each query's first `k` points by (squared distance, id), among those added so far."""

    def __init__(self, count: int, k: int, id_type: str) -> None:
        self.ids, self.squared = np.zeros((count, k), id_type), np.full((count, k), np.inf)
        #: The squared distance beyond which each query wants no point. It is replaced whole, so any thread may read it.
        self.limits = self.squared[:, -1].copy()

    def add(self, queries: np.ndarray, ids: np.ndarray, squared: np.ndarray) -> None:
        """Lets points compete, each for the list of its query. No pair may be added twice."""
        is_near, k = squared <= self.limits[queries], self.ids.shape[1]
        changed = np.unique(queries[is_near])
        queries = np.concatenate([changed.repeat(k), queries[is_near]])
        ids = np.concatenate([self.ids[changed].ravel(), ids[is_near].astype(self.ids.dtype)])
        squared = np.concatenate([self.squared[changed].ravel(), squared[is_near]])
        order = np.lexsort((ids, squared, queries))
        firsts = order[np.searchsorted(queries[order], changed)[:, None] + np.arange(k)]
        self.ids[changed], self.squared[changed] = ids[firsts], squared[firsts]
        self.limits = self.squared[:, -1].copy()

    def add_lists(self, ids: np.ndarray, squared: np.ndarray) -> None:
        """The same for a row of points for every query, which is several times as fast."""
        ids, squared = np.hstack([self.ids, ids.astype(self.ids.dtype)]), np.hstack([self.squared, squared])
        firsts = np.lexsort((ids, squared), axis=1)[:, : self.ids.shape[1]]
        self.ids, self.squared = (np.take_along_axis(each, firsts, axis=1) for each in (ids, squared))
        self.limits = self.squared[:, -1].copy()
