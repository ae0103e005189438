"""The checks that join each row to its neighbours' rows: that those exist, and that its score follows.

A neighbour may be in any file, so these run in one process, which reads the whole result two or three times.
Its table of all points is in the temporary folder, and takes up to 24 bytes for each.
"""

import os
import tempfile
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from kestrel.audit.scans import THREADS, Piece, Rows, result_rows
from kestrel.errors import WrongResultError
from kestrel.parallel import in_parallel

#: scikit-learn adds this to every mean reachability distance, so that no density is infinite.
_DISTANCE_FLOOR = 1e-10
#: Scores are rounded to float32 twice on their way, and sums may be taken in any order.
_SCORE_TOLERANCE = 1e-5
_MOVED_AT_ONCE = 1 << 20
_FLOAT32 = np.finfo(np.float32)


class _Places(NamedTuple):
    """Where some rows, and their neighbours, are among all ids in ascending order."""

    own: np.ndarray
    #: Of each distinct neighbour. `slots` says which of them each entry of the lists is.
    distinct: np.ndarray
    slots: np.ndarray

    def of_neighbors(self, values: np.ndarray) -> np.ndarray:
        return values[self.distinct][self.slots]


def check_links(results: Sequence[Piece], k: int, scoring: str | None) -> None:
    """Raises `WrongResultError` if a list names an id that has no row, or a score is not the Local Outlier
    Factor of the lists. `check` must have passed: it shows that the rows' ids are those of the input."""
    results = [piece for piece in results if piece.rows]
    ids = _scratch(sum(piece.rows for piece in results), np.uint64)
    k_distances = _scratch(len(ids), np.float32) if scoring else None

    def each_batch(visit: Callable[[Rows], object]) -> Iterator:
        def read(piece: Piece) -> list:
            return [visit(rows) for rows in result_rows(piece, k, bool(scoring))]

        return (answer for answers in in_parallel(read, results, THREADS) for answer in answers)

    start = 0
    for own, last in each_batch(lambda rows: (rows.ids.copy(), rows.distances.max(axis=1, initial=0))):
        ids[start : start + len(own)] = own
        if scoring:
            k_distances[start : start + len(own)] = last
        start += len(own)
    if not scoring:
        ids.sort()
        list(each_batch(lambda rows: len(_locate(rows, ids).own)))
        return
    ids, k_distances = _sort_by_id(ids, k_distances)

    mean_reaches = _scratch(len(ids), np.float32)

    def measure(rows: Rows) -> None:
        places = _locate(rows, ids)
        reaches = np.maximum(rows.distances, places.of_neighbors(k_distances))
        mean_reaches[places.own] = np.minimum(reaches.sum(axis=1, dtype=np.float64) / max(k, 1), _FLOAT32.max)

    list(each_batch(measure))
    list(each_batch(lambda rows: _check_scores(rows, _locate(rows, ids), mean_reaches, scoring)))


def check_neighbors_exist(results: Sequence[Piece], points: Sequence[Piece], k: int) -> None:
    """What `check_links` is to a result of queries, whose lists name `points` that have no rows."""
    ids, start = _scratch(sum(piece.rows for piece in points), np.uint64), 0
    for batch in (batch for piece in points for batch in piece.batches()):
        ids[start : start + len(batch)] = batch.column(0).cast(pa.uint64()).to_numpy()
        start += len(batch)
    ids.sort()

    def read(piece: Piece) -> None:
        for rows in result_rows(piece, k, False):
            _locate(rows, ids)

    list(in_parallel(read, [piece for piece in results if piece.rows], THREADS))


def _check_scores(rows: Rows, places: _Places, mean_reaches: np.ndarray, scoring: str) -> None:
    """A score is the mean ratio of a point's mean reachability distance to those of its neighbours."""
    own, others = mean_reaches[places.own].astype(np.float64), places.of_neighbors(mean_reaches)
    ratios = (own[:, None] + _DISTANCE_FLOOR) / (others.astype(np.float64) + _DISTANCE_FLOOR)
    if scoring == "robust":
        ratios[others == 0] = 1  # A neighbour in a duplicate group counts as exactly as dense as the point.
    true = np.minimum(ratios.mean(axis=1), _FLOAT32.max) if ratios.size else np.ones(len(own))
    wrong = np.flatnonzero(~np.isclose(rows.scores, true, rtol=_SCORE_TOLERANCE, atol=_FLOAT32.tiny))
    if len(wrong):
        raise WrongResultError(
            f"the score of id {rows.ids[wrong[0]]} is given as {rows.scores[wrong[0]]:.7g}, "
            f"but the lists make it {true[wrong[0]]:.7g}"
        )


def _locate(rows: Rows, ids: np.ndarray) -> _Places:
    # Adjacent rows share most of their neighbours, so each distinct one is looked up once.
    encoded = pa.array(rows.neighbors.reshape(-1)).dictionary_encode()
    wanted, slots = encoded.dictionary.to_numpy(), encoded.indices.to_numpy().reshape(rows.neighbors.shape)
    distinct = _search(ids, wanted)
    if (is_absent := ids[distinct] != wanted).any():
        row, rank = np.argwhere(is_absent[slots])[0]
        raise WrongResultError(
            f"id {rows.ids[row]} lists {rows.neighbors[row, rank]}, which is not in the input"
        )
    return _Places(_search(ids, rows.ids), distinct, slots)


def _search(ids: np.ndarray, wanted: np.ndarray) -> np.ndarray:
    """Where each wanted id is in the ascending `ids`, if it is there. Searching in order spares the cache."""
    order, places = np.argsort(wanted), np.empty(len(wanted), np.intp)
    places[order] = np.searchsorted(ids, wanted[order]).clip(max=len(ids) - 1)
    return places


def _sort_by_id(ids: np.ndarray, values: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Needs no permutation of all points in memory, as `argsort` would."""
    sorted_ids, sorted_values = _scratch(len(ids), ids.dtype), _scratch(len(ids), values.dtype)
    sorted_ids[:] = ids
    sorted_ids.sort()

    def move(start: int) -> None:
        some = slice(start, start + _MOVED_AT_ONCE)
        sorted_values[_search(sorted_ids, ids[some])] = values[some]

    list(in_parallel(move, range(0, len(ids), _MOVED_AT_ONCE), THREADS))
    return sorted_ids, sorted_values


def _scratch(count: int, dtype) -> np.ndarray:
    """An array in a nameless temporary file. Its space is taken now, so that a full disk is a plain error."""
    with tempfile.TemporaryFile(prefix="kestrel-") as file:
        os.posix_fallocate(file.fileno(), 0, count * np.dtype(dtype).itemsize)
        return np.asarray(np.memmap(file, dtype, "r+", shape=count))
