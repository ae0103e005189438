"""Scores for float64 points whose distances lie outside the range of float32, in which the engine scores them."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from kestrel.errors import InputError
from kestrel.results.neighbors import Neighbors

#: A k-distance between these keeps all its bits as float32, also when a score doubles it or takes a 32nd of it.
_REACH_MIN, _REACH_MAX = 2.0**-120, 2.0**126
#: A distance is at most this many times the largest difference of a coordinate, in 4,096 dimensions.
_REACH_PER_DIFFERENCE_MAX = 64
#: Bounds the coordinates that are gathered.
_VALUES_AT_ONCE = 1 << 21


def rescored(
    found: Neighbors,
    points: Callable[[], NDArray[np.float64]],
    search: Callable[[NDArray[np.float64]], Neighbors],
) -> Neighbors:
    """Returns `found` if its distances were fit to be scored, and otherwise the same lists with right scores.

    The combined score is a rank that no power of two changes, so `search` computes it on scaled points.
    Raises `InputError` if no scale suits all the distances, or if the score depends on the scale.
    """
    scoring = found.report["scores"]
    # LOF adds 1e-10 to its distances, beside which one that float32 loses counts for nothing.
    least = 0 if scoring == "lof" else _REACH_MIN
    reaches = found.distances.max(axis=1, initial=0).astype(np.float64)
    doubtful = np.flatnonzero((reaches < least) | (reaches > _REACH_MAX))
    if not len(doubtful) or not found.distances.size:
        return found
    matrix = points()
    reaches[doubtful] = _largest_differences(found, matrix, doubtful)
    if not reaches[doubtful].any():  # These points equal their neighbours, so zero is their distance.
        return found
    low, high = float(reaches[reaches > 0].min()), float(reaches.max())
    if scoring == "combined" and high / low * _REACH_PER_DIFFERENCE_MAX * 2 <= _REACH_MAX / _REACH_MIN:
        # This centres them in the range, which also leaves room below for the nearer neighbours.
        exponent = round(
            np.log2(_REACH_MIN * _REACH_MAX / _REACH_PER_DIFFERENCE_MAX) / 2 - np.log2([low, high]).mean()
        )
        with np.errstate(over="ignore"):
            scaled = np.ldexp(matrix, exponent)
        # The lists differ if even float64 could not hold the squared distances.
        if np.isfinite(scaled).all() and np.array_equal((again := search(scaled)).neighbors, found.neighbors):
            groups = [
                group | {"k_distance": float(np.ldexp(group["k_distance"], -exponent))}
                for group in again.report["duplicate_groups"]
            ]
            report = found.report | {"duplicate_groups": groups, "scores_scaled_by_power_of_two": exponent}
            return replace(found, scores=again.scores, is_local=again.is_local, report=report)
    raise InputError(
        f"the points' last neighbours lie from about {low:.0e} to {high:.0e} away, which float32 cannot hold for the "
        f"{scoring} score; scale the points, or drop or clip the extreme values"
    )


def _largest_differences(
    found: Neighbors, matrix: NDArray[np.float64], rows: NDArray[np.intp]
) -> NDArray[np.float64]:
    """How far each of `rows` is from its last neighbour along any one axis. Unlike a square, that never underflows."""
    by_id = np.argsort(found.ids)
    differences = []
    for some in np.array_split(rows, 1 + len(rows) * matrix.shape[1] // _VALUES_AT_ONCE):
        last = by_id[np.searchsorted(found.ids, found.neighbors[some, -1], sorter=by_id)]
        with np.errstate(over="ignore"):
            differences.append(np.abs(matrix[some] - matrix[last]).max(axis=1))
    return np.concatenate(differences)
