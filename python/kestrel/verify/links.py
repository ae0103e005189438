"""The checks that join each row to its neighbours' rows: that those exist, and that its score and reason follow.

A neighbour may be in any file. So the files are dealt into *shares*, which are read where they lie, and what a row
needs to know of its neighbours goes through a `shuffle`. The result is read twice, and for the Local Outlier Factor three times.
"""

import os
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple, Self

import numpy as np
import pyarrow as pa

from kestrel.core.measures import BIN_COUNT, measure_bits
from kestrel.core.parallel import in_parallel
from kestrel.errors import WrongResultError
from kestrel.verify import shuffle
from kestrel.verify.check import Spread
from kestrel.verify.progress import titled
from kestrel.verify.scans import (
    FIRST_COMBINED,
    REASONS,
    SECOND_COMBINED,
    THREADS,
    Piece,
    Rows,
    k_distances_of,
    result_rows,
)
from kestrel.verify.shuffle import ELSEWHERE

#: scikit-learn adds this to every mean reachability distance, so that no density is infinite.
_DISTANCE_FLOOR = 1e-10
#: Scores are rounded to float32 twice on their way, and sums may be taken in any order.
_SCORE_TOLERANCE = 1e-5
_MOVED_AT_ONCE, _COMPARED_AT_ONCE = 1 << 20, 1 << 16
#: Smaller shares would have more of their neighbours elsewhere, and larger ones would leave a slow node further behind.
SHARE_ROWS = 1 << 20
#: What a share takes in memory for each row, and at worst for each entry of its list.
_ROW_BYTES, _NEIGHBOR_BYTES = 100, 16
#: A `_Finder` has at most this many slots for each row, and over half as many.
_SLOTS_PER_ROW = 16
#: 2⁶⁴ over the golden ratio, for Knuth's multiplicative hash.
_HASH_FACTOR = np.uint64(0x9E3779B97F4A7C15)
#: What one share or bucket may take where nothing sets a limit.
STEP_BYTES = 1 << 30
_COMBINED = ("combined", SECOND_COMBINED, FIRST_COMBINED)
_FLOAT32 = np.finfo(np.float32)


class _Places(NamedTuple):
    """Where some rows, and each entry of their lists, are among some ids in ascending order."""

    own: np.ndarray
    neighbors: np.ndarray


class _Finder:
    """Finds ids that are known to be among the ascending `ids`.

    A table has the place of one id for each value of a hash. The few ids that lost their slot to another are searched for."""

    def __init__(self, ids: np.ndarray, rows: int):
        bits = (_SLOTS_PER_ROW * rows).bit_length() - 1
        self._ids, self._shift, self._table = ids, np.uint64(64 - bits), np.zeros(1 << bits, np.uint32)
        for some in _slices(len(ids)):
            self._table[self._slots(ids[some])] = np.arange(*some.indices(len(ids)))

    def _slots(self, ids: np.ndarray) -> np.ndarray:
        return (ids * _HASH_FACTOR >> self._shift).view(np.int64)

    def find(self, wanted: np.ndarray) -> np.ndarray:
        """The place of each of the `wanted`, in the same shape."""
        flat = wanted.reshape(-1)
        places = self._table.take(self._slots(flat)).astype(np.intp)
        missed = np.flatnonzero(self._ids.take(places) != flat)
        places[missed] = _search(self._ids, flat[missed])
        return places.reshape(wanted.shape)


@dataclass(frozen=True)
class _Share:
    """Some pieces of the result, and the handles of what earlier steps left for them."""

    number: int
    pieces: Sequence[Piece]
    nodes: Sequence[str]
    scratch: shuffle.Scratch
    #: The ids of its rows and of their neighbours, ascending. Its other arrays have a value for each of these.
    ids: object = None
    #: From each bucket of the last join.
    replies: Sequence = ()
    #: Once it has these, it reads its pieces no more.
    measures: object = None

    @property
    def rows(self) -> int:
        return sum(piece.rows for piece in self.pieces)

    @property
    def is_worth_fetching(self) -> bool:
        return self.measures is not None or all(piece.is_worth_fetching for piece in self.pieces)

    def after(self, replies: Sequence, handles: dict) -> Self:
        """The share with what a step has left for it, and with the nodes that hold what the next will read."""
        share = replace(self, replies=replies, **handles)
        if share.measures is not None:
            return replace(share, nodes=self.scratch.holders(share.measures))
        nearest = self.scratch.holders(share.ids)
        return replace(share, nodes=sorted(self.nodes, key=lambda node: node not in nearest))

    def at(self, access: object) -> Self:
        return replace(
            self, pieces=[piece.at(access) for piece in self.pieces], scratch=self.scratch.at(access)
        )

    def known_ids(self) -> np.ndarray:
        return shuffle.load(self.scratch, self.ids, is_last_use=False)[0]


class _Job(NamedTuple):
    """What every step is told."""

    k: int
    scoring: str | None
    #: Distances go as this power of a length.
    power: int
    points: int
    digit: shuffle.Digit

    def rows(self, share: _Share) -> Iterator[Rows]:
        return (rows for piece in share.pieces for rows in result_rows(piece, self.k, bool(self.scoring)))

    def lists(self, share: _Share, ids: np.ndarray) -> Iterator[tuple[Rows, _Places]]:
        finder = _Finder(ids, share.rows)
        for rows in (block for batch in self.rows(share) for block in batch.in_blocks()):
            yield rows, _Places(finder.find(rows.ids), finder.find(rows.neighbors))

    def offer(self, share: _Share, name: str, ids: np.ndarray, values: np.ndarray) -> list:
        return shuffle.offer(share.scratch, f"{name}-{share.number}", ids, values, self.digit)

    def receive(self, share: _Share, ids: np.ndarray) -> np.ndarray:
        return shuffle.receive(share.scratch, ids, share.replies, self.digit)


class _Scored(NamedTuple):
    """Some rows without their lists."""

    ids: np.ndarray
    scores: np.ndarray
    reasons: np.ndarray


class _Fault(NamedTuple):
    """A wrong score or reason. The least is reported, so the verdict does not depend on how rows lie in files."""

    #: Scores come first, since a wrong score often makes for a wrong reason.
    is_reason: bool
    id: int
    message: str


class _Step(NamedTuple):
    """What one step returns for one share."""

    number: int
    #: The fields of the share that have changed.
    handles: dict
    offers: Sequence = ()
    histograms: np.ndarray | int = 0
    faults: Sequence[_Fault] = ()


def check_links(
    results: Sequence[Piece],
    k: int,
    scoring: str | None,
    metric: str,
    spread: Spread,
    scratch: shuffle.Scratch,
    memory: int = STEP_BYTES,
) -> None:
    """Raises `WrongResultError` if an id has two rows, a list names an id that has none, or a score or a reason
    does not follow from the lists. `check` must pass too: it shows that the rows' ids are those of the input.

    `memory` is about what a step may take for one share or bucket, if no piece has more than `rows_that_fit`."""
    points = sum(piece.rows for piece in results)
    job = _Job(k, scoring, 2 if metric == "cosine" else 1, points, shuffle.Digit.first(points, memory))
    rows_max = min(SHARE_ROWS, points // THREADS + 1, rows_that_fit(memory, k))
    shares = _deal([piece for piece in results if piece.rows], rows_max, scratch)

    def run(step: Callable[..., _Step], *arguments) -> np.ndarray:
        """Runs a step on every share, joins what it offers, and returns the sum of its histograms."""
        steps, histograms = [], 0
        for done in spread(step, shares, job, *arguments):
            histograms = histograms + done.histograms
            steps.append(
                done._replace(histograms=0)
            )  # Those of a thousand shares would fill half a gigabyte.
        if faults := [fault for done in steps for fault in done.faults]:
            raise WrongResultError(min(faults).message)
        replies = offers = [done.offers for done in steps]
        if any(offers):
            name, are_rows = f"reply{step.__name__}", step is _offer_k_distances
            replies = shuffle.exchange(scratch, name, [offers], job.digit, spread, are_rows)
        for done, own in zip(steps, replies, strict=True):
            shares[done.number] = shares[done.number].after(own, done.handles)
        return histograms

    run(_measure, run(_offer_k_distances))
    if k and scoring in _COMBINED:
        run(_compare_combined, run(_drop_vouched))
    elif k and scoring == "lof":
        run(_compare_lof)


def rows_that_fit(memory: int, k: int) -> int:
    """The most rows that a share may have, if it is to take no more than `memory` bytes."""
    return max(1, memory // (_ROW_BYTES + k * _NEIGHBOR_BYTES))


def _deal(pieces: Sequence[Piece], rows_max: int, scratch: shuffle.Scratch) -> list[_Share]:
    """Shares whose pieces have a holder in common, and at most `rows_max` rows unless there is only one."""
    by_holder = defaultdict(lambda: [[]])
    for piece in pieces:
        groups = by_holder[tuple(getattr(piece, "nodes", ())[:1])]
        if groups[-1] and piece.rows + sum(other.rows for other in groups[-1]) > rows_max:
            groups.append([])
        groups[-1].append(piece)
    shares = []
    for writer, groups in by_holder.items():
        for group in groups:
            copies = group[0].nodes[1:] if writer else ()
            others = [node for node in copies if all(node in piece.nodes for piece in group)]
            shares.append(_Share(len(shares), group, [*writer, *others], scratch))
    return shares


@titled("listing the neighbours")
def _offer_k_distances(share: _Share, job: _Job) -> _Step:
    own, k_distances, named = [], [], []
    for rows in job.rows(share):
        own.append(rows.ids.copy())
        k_distances.append(k_distances_of(rows).clip(0, _FLOAT32.max))
        named.append(_distinct(rows.neighbors))
    shuffle.check_distinct(np.sort(np.concatenate(own)))
    ids, k_distances = _distinct(np.concatenate(own + named)), np.concatenate(k_distances)
    values = np.full(len(ids), ELSEWHERE, np.float32)
    values[_search(ids, np.concatenate(own))] = k_distances
    handles = {"ids": shuffle.save(share.scratch, f"ids-{share.number}", ids)}
    return _Step(share.number, handles, job.offer(share, "k-distances", ids, values), histogram(k_distances))


@titled("checking that each neighbour exists")
def _measure(share: _Share, job: _Job, counts: np.ndarray) -> _Step:
    """Checks that every neighbour has a row. Then offers what the lists say that other shares' scores need."""
    ids = share.known_ids()
    k_distances = job.receive(share, ids)
    if (k_distances == ELSEWHERE).any():
        for rows in job.rows(share):
            _check_listed(rows, ids[k_distances != ELSEWHERE])
    lists = job.lists(share, ids)
    if job.k and job.scoring in _COMBINED:
        return _offer_vouched(share, job, ids, *_combined_measures(k_distances, lists, counts, job))
    if job.k and job.scoring == "lof":
        return _Step(share.number, {}, job.offer(share, "reaches", ids, _mean_reaches(k_distances, lists)))
    scores = k_distances if job.scoring == "k-distance" else np.ones(len(ids), np.float32)
    faults = []
    for rows, places in lists if job.scoring else ():
        faults += _compare(rows, scores[places.own], np.full(len(rows.ids), job.scoring == "lof"))
    return _Step(share.number, {}, faults=faults)


def _offer_vouched(
    share: _Share, job: _Job, ids: np.ndarray, is_vouched: np.ndarray, columns: list[np.ndarray]
) -> _Step:
    """Tells of the other shares' rows that a list here vouches for, and asks about its own that none here does."""
    own, *columns = columns
    is_offered = is_vouched.copy()
    is_offered[own] ^= True
    offered, asking = ids[is_offered], np.flatnonzero(is_offered[own])
    measures = shuffle.save(share.scratch, f"measures-{share.number}", offered, asking, ids[own], *columns)
    offers = job.offer(share, "vouched", offered, is_vouched[is_offered].astype(np.float32))
    return _Step(share.number, {"measures": measures}, offers)


@titled("ranking the measures", is_light=True)
def _drop_vouched(share: _Share, job: _Job) -> _Step:
    offered, asking, ids, scores, reasons, vouched_far, *unvouched = shuffle.load(
        share.scratch, share.measures
    )
    alone = asking[job.receive(share, offered)[_search(offered, ids[asking])] == 0]
    measures = vouched_far, np.zeros_like(vouched_far), np.zeros_like(vouched_far)
    for final, values in zip(measures, unvouched, strict=True):
        final[alone] = values[alone]
    handles = {
        "measures": shuffle.save(share.scratch, f"final-{share.number}", ids, scores, reasons, *measures)
    }
    return _Step(share.number, handles, histograms=np.array([histogram(each) for each in measures]))


@titled("comparing the scores", is_light=True)
def _compare_combined(share: _Share, job: _Job, counts: np.ndarray) -> _Step:
    columns, faults = shuffle.load(share.scratch, share.measures), []
    for some in _slices(len(columns[0]), _COMPARED_AT_ONCE):
        ids, scores, reasons, far, local, beside = (column[some] for column in columns)
        as_far = np.maximum(0.75 * job.points / _ranks(far, counts[0]), 1)
        as_local = 0.25 * job.points / _ranks(local, counts[1])
        as_local = np.maximum(as_local, 0.125 * job.points / _ranks(beside, counts[2]))
        made = np.maximum(as_far, as_local).astype(np.float32)
        faults += _compare(_Scored(ids, scores, reasons), made, as_local > as_far)
    return _Step(share.number, {}, faults=faults)


@titled("comparing the scores")
def _compare_lof(share: _Share, job: _Job) -> _Step:
    """A score is the mean ratio of a point's mean reachability distance to those of its neighbours."""
    ids = share.known_ids()
    reaches = job.receive(share, ids).astype(np.float64) + _DISTANCE_FLOOR
    faults = []
    for rows, places in job.lists(share, ids):
        ratios = reaches[places.own, None] / reaches[places.neighbors]
        faults += _compare(rows, ratios.mean(axis=1), np.ones(len(rows.ids), bool))
    return _Step(share.number, {}, faults=faults)


def check_neighbors_exist(results: Sequence[Piece], points: Sequence[Piece], k: int) -> None:
    """What `check_links` is to a result of queries, whose lists name `points` that have no rows."""
    _distinct_ids(results)
    ids = _distinct_ids(points)

    def read(piece: Piece) -> None:
        for rows in result_rows(piece, k, False):
            _check_listed(rows, ids)

    list(in_parallel(read, [piece for piece in results if piece.rows], THREADS))


def join_neighbors_to_points(
    results: Sequence[Piece],
    points: Sequence[Piece],
    k: int,
    spread: Spread,
    scratch: shuffle.Scratch,
    memory: int,
) -> None:
    """Does `check_neighbors_exist` where the files lie, if the ids of the queries are known to be distinct."""
    count, rows_max = sum(piece.rows for piece in points), min(SHARE_ROWS, rows_that_fit(memory, k))
    job = _Job(k, None, 1, count, shuffle.Digit.first(count, memory))
    asking, telling = (
        _deal([each for each in side if each.rows], rows_max, scratch) for side in (results, points)
    )
    steps = [*spread(_offer_neighbors, asking, job), *spread(_offer_points, telling, job)]
    replies = shuffle.exchange(scratch, "reply", [[done.offers for done in steps]], job.digit, spread, True)
    answered = [
        asking[done.number].after(own, done.handles)
        for done, own in zip(steps[: len(asking)], replies, strict=False)
    ]
    list(spread(_measure, answered, job, np.zeros(0)))


@titled("listing the neighbours")
def _offer_neighbors(share: _Share, job: _Job) -> _Step:
    ids = _distinct(np.concatenate([_distinct(rows.neighbors) for rows in job.rows(share)]))
    handles = {"ids": shuffle.save(share.scratch, f"ids-{share.number}", ids)}
    return _Step(
        share.number, handles, job.offer(share, "asked", ids, np.full(len(ids), ELSEWHERE, np.float32))
    )


@titled("listing the points")
def _offer_points(share: _Share, job: _Job) -> _Step:
    ids = _distinct_ids(share.pieces)
    return _Step(share.number, {}, job.offer(share, "points", ids, np.zeros(len(ids), np.float32)))


def _distinct_ids(pieces: Sequence[Piece]) -> np.ndarray:
    """Their ids in ascending order. Raises `WrongResultError` if one is repeated."""
    ids, start = scratch(sum(piece.rows for piece in pieces), np.uint64), 0
    for batch in (batch for piece in pieces if piece.rows for batch in piece.batches()):
        ids[start : start + len(batch)] = batch.column(0).cast(pa.uint64()).to_numpy()
        start += len(batch)
    ids.sort()
    for some in _slices(len(ids)):
        shuffle.check_distinct(ids[some.start : some.stop + 1])
    return ids


def _compare(rows: Rows | _Scored, scores: np.ndarray, is_local: np.ndarray) -> list[_Fault]:
    """The least fault of these rows, if they have any."""
    true, reasons = np.minimum(scores, _FLOAT32.max), is_local.astype(int)
    wrong = np.flatnonzero(~np.isclose(rows.scores, true, rtol=_SCORE_TOLERANCE, atol=_FLOAT32.tiny))
    if is_reason := not len(wrong):
        wrong = np.flatnonzero(rows.reasons != reasons)
    if not len(wrong):
        return []
    row = wrong[rows.ids[wrong].argmin()]
    if is_reason:
        what, given, made = "reason", REASONS[rows.reasons[row]], REASONS[reasons[row]]
    else:
        what, given, made = "score", f"{rows.scores[row]:.7g}", f"{true[row]:.7g}"
    message = f"the {what} of id {rows.ids[row]} is given as {given}, but the lists make it {made}"
    return [_Fault(is_reason, int(rows.ids[row]), message)]


def _mean_reaches(k_distances: np.ndarray, lists: Iterator[tuple[Rows, _Places]]) -> np.ndarray:
    means = np.full(len(k_distances), ELSEWHERE, np.float32)
    for rows, places in lists:
        reaches = np.maximum(rows.distances, k_distances[places.neighbors]).clip(max=_FLOAT32.max)
        means[places.own] = reaches.mean(axis=1, dtype=np.float64).clip(max=_FLOAT32.max)
    return means


def _combined_measures(
    k_distances: np.ndarray, lists: Iterator[tuple[Rows, _Places]], counts: np.ndarray, job: _Job
) -> tuple[np.ndarray, list[np.ndarray]]:
    """Whether a list here vouches for each id. And for each row: its place, the score and reason that it is given, its far
    measure if it is vouched for, and its three measures if not, as docs/scores.md defines them.

    One changed bit in a measure can change a rank, so sums are taken in order."""
    is_vouched, rounded, blocks = np.zeros(len(k_distances), bool), rounded_k_distances(k_distances), []
    power, is_first = job.power, job.scoring == FIRST_COMBINED
    usual = usual_k_distance(counts)
    for rows, places in lists:
        own, theirs = k_distances[places.own], rounded.take(places.neighbors)
        stand_in, wide = np.minimum(own, usual)[:, None], own.astype(np.float64)
        with np.errstate(over="ignore"):  # Times a power of two, a float32 is exact or infinite.
            is_group = 32**power * theirs < stand_in
        grouped = _distinct(np.flatnonzero(is_group) // job.k)
        mean = _mean_in_order(np.where(is_group, stand_in, theirs) if len(grouped) else theirs)
        is_witness = is_first | (wide < 4**power * mean)
        is_vouched[places.neighbors[(rows.distances > theirs / 2**power) & is_witness[:, None]]] = True
        around = np.maximum(mean, stand_in[:, 0])
        vouched_far, far, local, beside = measures = np.zeros((4, len(own)))
        vouched_far[:] = 2 * wide - around
        far[:] = vouched_far + (not is_first) * (wide - around).clip(0)
        is_apart = 32**power * rounded[places.own].astype(np.float64) > usual
        local[is_apart] = _ratio_above_one(wide, mean)[is_apart]
        near = grouped[is_apart[grouped] & (not is_first)]
        beside[near] = _ratio_above_one(
            wide[near], _mean_in_order(np.maximum(theirs[near], usual / 32**power))
        )
        measures = measure_bits(measures if job.scoring == "combined" else measures.clip(max=_FLOAT32.max))
        blocks.append((places.own, rows.scores.copy(), rows.reasons.astype(np.int8), *measures))
    return is_vouched, [np.concatenate(column) for column in zip(*blocks, strict=True)]


def usual_k_distance(counts: np.ndarray) -> np.float32:
    """The 90th percentile of those that are not zero, given their `histogram`."""
    return (np.flatnonzero(_above(counts) * 10 <= counts.sum())[0].astype(np.uint32) << 16).view(np.float32)


def _mean_in_order(rows: np.ndarray) -> np.ndarray:
    return rows.cumsum(axis=1, dtype=np.float64)[:, -1] / rows.shape[1]


def _ratio_above_one(own: np.ndarray, mean: np.ndarray) -> np.ndarray:
    with np.errstate(divide="ignore", invalid="ignore"):
        return np.where(own > mean, own / mean, 0)


def rounded_k_distances(k_distances: np.ndarray) -> np.ndarray:
    """To four bits of fraction, as a neighbour's k-distance is."""
    leading = k_distances.view(np.uint32) >> 19
    return np.where(leading, leading << 19 | 1 << 18, 0).astype(np.uint32).view(np.float32)


def histogram(values: np.ndarray) -> np.ndarray:
    """For each value of a float's leading 16 bits, how many positive values have it. They may be `measure_bits`."""
    return np.bincount(values[values > 0].view(np.uint32) >> 16, minlength=BIN_COUNT)


def _above(counts: np.ndarray) -> np.ndarray:
    return counts.sum() - counts.cumsum()


def _ranks(values: np.ndarray, counts: np.ndarray) -> np.ndarray:
    bins, within = np.divmod(values.view(np.uint32), 1 << 16)
    ranks = _above(counts)[bins] + 1 + (counts[bins] - 1) * (1 - within / (1 << 16))
    return np.where(values > 0, ranks, np.inf)


def _slices(count: int, step: int = _MOVED_AT_ONCE) -> Iterator[slice]:
    return (slice(start, start + step) for start in range(0, count, step))


def _distinct(ids: np.ndarray) -> np.ndarray:
    """Each of them once, ascending. Sorting is three times as fast as Arrow's hashing."""
    ids = np.sort(ids, axis=None)
    return np.concatenate([ids[:1], ids[1:].compress(ids[1:] != ids[:-1])])


def _check_listed(rows: Rows, ids: np.ndarray) -> None:
    """Raises `WrongResultError` unless each neighbour is among the ascending `ids`."""
    named = _distinct(rows.neighbors)
    if len(absent := named[ids[_search(ids, named)] != named]):
        row, rank = np.argwhere(np.isin(rows.neighbors, absent))[0]
        raise WrongResultError(
            f"id {rows.ids[row]} lists {rows.neighbors[row, rank]}, which is not in the input"
        )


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
