"""Outlier scores of queries, which compare each with the points that it was searched among."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from kestrel.core.options import JobOptions
from kestrel.errors import InputError

#: scikit-learn adds this to every mean reachability distance, so that none is zero.
_REACHABILITY_FLOOR = 1e-10
#: Lists of neighbours: the points' rows, and the distances to them.
Lists = tuple[NDArray[np.int64], NDArray[np.floating]]


def scoring(scores: bool | str) -> str | None:
    """The name of the score that `scores` asks for, if queries can have it."""
    name = JobOptions(scores=scores).scores
    if name == "combined":
        raise InputError(
            'the combined score ranks points among each other; for queries, choose scores="k-distance" or "lof"'
        )
    return str(name) if name else None


class Densities:
    """What the Local Outlier Factor of a query needs to know of the points, from their own lists."""

    def __init__(self, own: Lists) -> None:
        self._k_distances = own[1][:, -1].copy()
        self._reachabilities = self._reachability(own)

    def factors(self, queries: Lists) -> NDArray[np.floating]:
        """As scikit-learn's `LocalOutlierFactor(novelty=True)` gives them, with the sign turned."""
        return self._reachability(queries) * (1 / self._reachabilities[queries[0]]).mean(axis=1)

    def _reachability(self, lists: Lists) -> NDArray[np.float64]:
        rows, distances = lists
        return (
            np.maximum(distances, self._k_distances[rows]).mean(axis=1, dtype=np.float64)
            + _REACHABILITY_FLOOR
        )


def score(name: str, queries: Lists, densities: Callable[[], Densities]) -> NDArray[np.float32]:
    """Each query's score, given its list with float64 distances. Raises `InputError` if float32 cannot hold one."""
    with np.errstate(all="ignore"):
        exact = queries[1][:, -1] if name == "k-distance" else densities().factors(queries)
        scores = exact.astype(np.float32)
    if not np.isfinite(scores).all() or ((exact > 0) & (scores < np.finfo(np.float32).tiny)).any():
        raise InputError(
            f"float32 cannot hold the {name} score of some queries; scale the points and the queries"
        )
    return scores
