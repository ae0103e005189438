"""The checks that join each row to its neighbours' rows: that those exist, and that its score and reason follow.

A neighbour may be in any file, so these run in one process, which reads the whole result two to four times.
Its table of all points is in the temporary folder, and takes up to 25 bytes for each.
"""

import os
import tempfile
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from kestrel.audit.scans import REASONS, THREADS, Piece, Rows, result_rows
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


def check_links(results: Sequence[Piece], k: int, scoring: str | None, metric: str = "euclidean") -> None:
    """Raises `WrongResultError` if a list names an id that has no row, or a score or a reason does not
    follow from the lists. `check` must have passed: it shows that the rows' ids are those of the input."""
    results = [piece for piece in results if piece.rows]
    ids = scratch(sum(piece.rows for piece in results), np.uint64)
    k_distances = scratch(len(ids), np.float32) if scoring else None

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
    ids, k_distances = sort_by_id(ids, k_distances)

    true = scratch(len(ids), np.float32) if scoring != "k-distance" else k_distances
    is_local = scratch(len(ids), bool)
    is_local[:] = scoring == "lof"

    def each_list(visit: Callable[[np.ndarray, _Places], None]) -> None:
        list(each_batch(lambda rows: visit(rows.distances, _locate(rows, ids))))

    if not k:
        true[:] = scoring != "k-distance"
    elif scoring == "lof":
        _local_outlier_factors(k_distances, each_list, true)
    elif scoring == "combined":
        _combined_scores(k_distances, each_list, true, is_local, power=2 if metric == "cosine" else 1)
    list(each_batch(lambda rows: _compare(rows, _locate(rows, ids).own, true, is_local)))


def check_neighbors_exist(results: Sequence[Piece], points: Sequence[Piece], k: int) -> None:
    """What `check_links` is to a result of queries, whose lists name `points` that have no rows."""
    ids, start = scratch(sum(piece.rows for piece in points), np.uint64), 0
    for batch in (batch for piece in points for batch in piece.batches()):
        ids[start : start + len(batch)] = batch.column(0).cast(pa.uint64()).to_numpy()
        start += len(batch)
    ids.sort()

    def read(piece: Piece) -> None:
        for rows in result_rows(piece, k, False):
            _locate(rows, ids)

    list(in_parallel(read, [piece for piece in results if piece.rows], THREADS))


def _compare(rows: Rows, places: np.ndarray, scores: np.ndarray, is_local: np.ndarray) -> None:
    true, reasons = np.minimum(scores[places], _FLOAT32.max), is_local[places].astype(int)
    wrong = np.flatnonzero(~np.isclose(rows.scores, true, rtol=_SCORE_TOLERANCE, atol=_FLOAT32.tiny))
    if len(wrong):
        raise WrongResultError(
            f"the score of id {rows.ids[wrong[0]]} is given as {rows.scores[wrong[0]]:.7g}, "
            f"but the lists make it {true[wrong[0]]:.7g}"
        )
    if len(wrong := np.flatnonzero(rows.reasons != reasons)):
        raise WrongResultError(
            f"the reason of id {rows.ids[wrong[0]]} is given as {REASONS[rows.reasons[wrong[0]]]}, "
            f"but the lists make it {REASONS[reasons[wrong[0]]]}"
        )


def _local_outlier_factors(k_distances: np.ndarray, each_list: Callable, scores: np.ndarray) -> None:
    """A score is the mean ratio of a point's mean reachability distance to those of its neighbours."""
    mean_reaches = scratch(len(scores), np.float32)

    def measure(distances: np.ndarray, places: _Places) -> None:
        reaches = np.maximum(distances, places.of_neighbors(k_distances)).clip(max=_FLOAT32.max)
        mean_reaches[places.own] = reaches.mean(axis=1, dtype=np.float64).clip(max=_FLOAT32.max)

    def divide(_: np.ndarray, places: _Places) -> None:
        own, others = mean_reaches[places.own].astype(np.float64), places.of_neighbors(mean_reaches)
        ratios = (own[:, None] + _DISTANCE_FLOOR) / (others.astype(np.float64) + _DISTANCE_FLOOR)
        scores[places.own] = ratios.mean(axis=1).clip(max=_FLOAT32.max)

    each_list(measure)
    each_list(divide)


def _combined_scores(
    k_distances: np.ndarray, each_list: Callable, scores: np.ndarray, is_local: np.ndarray, power: int
) -> None:
    """Follows docs/scores.md. One changed bit in a measure can change a rank, so sums are taken in order.
    Distances go as this `power` of a length."""
    far, local, is_vouched = scores, scratch(len(scores), np.float32), scratch(len(scores), bool)
    for some in _slices(len(scores)):
        k_distances[some] = k_distances[some].clip(max=_FLOAT32.max)
    counts, above = _histogram(k_distances)
    usual = (np.flatnonzero(above * 10 <= counts.sum())[0].astype(np.uint32) << 16).view(np.float32)

    def measure(distances: np.ndarray, places: _Places) -> None:
        own, theirs = k_distances[places.own], _rounded(k_distances[places.distinct])[places.slots]
        is_vouched[places.distinct[places.slots[distances > theirs / 2**power]]] = True
        stand_in = np.minimum(own, usual)[:, None]
        counted = np.where(32**power * theirs.astype(np.float64) < stand_in, stand_in, theirs)
        mean = counted.cumsum(axis=1, dtype=np.float64)[:, -1] / counted.shape[1]
        far[places.own] = (2 * own.astype(np.float64) - np.maximum(mean, stand_in[:, 0])).clip(
            0, _FLOAT32.max
        )
        may_be_odd = (32**power * _rounded(own).astype(np.float64) > usual) & (own > mean)
        with np.errstate(divide="ignore", invalid="ignore"):
            local[places.own] = np.where(may_be_odd, own / mean, 0).clip(max=_FLOAT32.max)

    each_list(measure)
    for some in _slices(len(scores)):
        local[some][is_vouched[some]] = 0
    by_far, by_local = _histogram(far), _histogram(local)
    for some in _slices(len(scores)):
        as_far = np.maximum(0.75 * len(scores) / _ranks(far[some], *by_far), 1)
        as_local = 0.25 * len(scores) / _ranks(local[some], *by_local)
        scores[some], is_local[some] = np.maximum(as_far, as_local), as_local > as_far


def _rounded(k_distances: np.ndarray) -> np.ndarray:
    """To four bits of fraction, as a neighbour's k-distance is."""
    leading = k_distances.view(np.uint32) >> 19
    return np.where(leading, leading << 19 | 1 << 18, 0).astype(np.uint32).view(np.float32)


def _histogram(values: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """For each value of a float's leading 16 bits: how many positive values have it, and how many a higher one."""
    parts = (values[some][values[some] > 0] for some in _slices(len(values)))
    counts = sum(np.bincount(part.view(np.uint32) >> 16, minlength=1 << 15) for part in parts)
    return counts, counts.sum() - counts.cumsum()


def _ranks(values: np.ndarray, counts: np.ndarray, above: np.ndarray) -> np.ndarray:
    bins, within = np.divmod(values.view(np.uint32), 1 << 16)
    return np.where(values > 0, above[bins] + 1 + (counts[bins] - 1) * (1 - within / (1 << 16)), np.inf)


def _slices(count: int) -> Iterator[slice]:
    return (slice(start, start + _MOVED_AT_ONCE) for start in range(0, count, _MOVED_AT_ONCE))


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


def sort_by_id(ids: np.ndarray, values: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Needs no permutation of all points in memory, as `argsort` would."""
    sorted_ids, sorted_values = scratch(len(ids), ids.dtype), scratch(len(ids), values.dtype)
    sorted_ids[:] = ids
    sorted_ids.sort()

    def move(some: slice) -> None:
        sorted_values[_search(sorted_ids, ids[some])] = values[some]

    list(in_parallel(move, _slices(len(ids)), THREADS))
    return sorted_ids, sorted_values


def scratch(count: int, dtype) -> np.ndarray:
    """An array in a nameless temporary file. Its space is taken now, so that a full disk is a plain error."""
    with tempfile.TemporaryFile(prefix="kestrel-") as file:
        if hasattr(os, "posix_fallocate"):  # macOS has none, and there `memmap` only lengthens the file.
            os.posix_fallocate(file.fileno(), 0, count * np.dtype(dtype).itemsize)
        return np.asarray(np.memmap(file, dtype, "r+", shape=count))
