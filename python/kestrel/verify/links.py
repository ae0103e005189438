"""The checks that join each row to its neighbours' rows: that those exist, and that its score and reason follow.

A neighbour may be in any file. So the files are dealt into *shares*, which are read where they lie, and what a row
needs to know of its neighbours goes through a `shuffle`. The result is read up to three times.
"""

import os
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple, Self

import numpy as np
import pyarrow as pa

from kestrel.core.parallel import in_parallel
from kestrel.errors import WrongResultError
from kestrel.verify import shuffle
from kestrel.verify.check import Spread
from kestrel.verify.progress import titled
from kestrel.verify.scans import FIRST_COMBINED, REASONS, THREADS, Piece, Rows, result_rows
from kestrel.verify.shuffle import ELSEWHERE

#: scikit-learn adds this to every mean reachability distance, so that no density is infinite.
_DISTANCE_FLOOR = 1e-10
#: Scores are rounded to float32 twice on their way, and sums may be taken in any order.
_SCORE_TOLERANCE = 1e-5
_MOVED_AT_ONCE = 1 << 20
#: Smaller shares would have more of their neighbours elsewhere.
_SHARE_ROWS = 1 << 21
#: What a share takes in memory for each row, and at worst for each entry of its list.
_ROW_BYTES, _NEIGHBOR_BYTES = 100, 16
#: What one share or bucket may take where nothing sets a limit.
STEP_BYTES = 1 << 30
_COMBINED = ("combined", FIRST_COMBINED)
_FLOAT32 = np.finfo(np.float32)


class _Places(NamedTuple):
    """Where some rows, and their neighbours, are among some ids in ascending order."""

    own: np.ndarray
    #: Of each distinct neighbour. `slots` says which of them each entry of the lists is.
    distinct: np.ndarray
    slots: np.ndarray

    def of_neighbors(self, values: np.ndarray) -> np.ndarray:
        return values[self.distinct][self.slots]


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
    measures: object = None

    @property
    def rows(self) -> int:
        return sum(piece.rows for piece in self.pieces)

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

    def offer(self, share: _Share, name: str, ids: np.ndarray, values: np.ndarray) -> list:
        return shuffle.offer(share.scratch, f"{name}-{share.number}", ids, values, self.digit)

    def receive(self, share: _Share, ids: np.ndarray) -> np.ndarray:
        return shuffle.receive(share.scratch, ids, share.replies, self.digit)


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
    does not follow from the lists. `check` must have passed: it shows that the rows' ids are those of the input.

    `memory` is about what a step may take for one share or bucket, if no piece has more than `rows_that_fit`."""
    points = sum(piece.rows for piece in results)
    job = _Job(k, scoring, 2 if metric == "cosine" else 1, points, shuffle.Digit.first(points, memory))
    rows_max = min(_SHARE_ROWS, points // THREADS + 1, rows_that_fit(memory, k))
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
            shares[done.number] = replace(shares[done.number], replies=own, **done.handles)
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
        k_distances.append(rows.distances.max(axis=1, initial=0).clip(max=_FLOAT32.max))
        named.append(pa.array(rows.neighbors.reshape(-1)).unique().to_numpy())
    shuffle.check_distinct(np.sort(np.concatenate(own)))
    ids, k_distances = np.sort(np.concatenate(own + named)), np.concatenate(k_distances)
    ids = ids[np.r_[True, ids[1:] != ids[:-1]]]
    values = np.full(len(ids), ELSEWHERE, np.float32)
    values[_search(ids, np.concatenate(own))] = k_distances
    handles = {"ids": shuffle.save(share.scratch, f"ids-{share.number}", ids)}
    return _Step(share.number, handles, job.offer(share, "k-distances", ids, values), _histogram(k_distances))


@titled("checking that each neighbour exists")
def _measure(share: _Share, job: _Job, counts: np.ndarray) -> _Step:
    """Checks that every neighbour has a row. Then offers what the lists say that other shares' scores need."""
    ids = share.known_ids()
    k_distances = job.receive(share, ids)
    if (k_distances == ELSEWHERE).any():
        for rows in job.rows(share):
            _locate(rows, ids[k_distances != ELSEWHERE])
    lists = ((rows, _locate(rows, ids)) for rows in job.rows(share))
    if job.k and job.scoring in _COMBINED:
        *measures, is_vouched = _combined_measures(k_distances, lists, counts, job)
        handles = {"measures": shuffle.save(share.scratch, f"measures-{share.number}", *measures)}
        return _Step(share.number, handles, job.offer(share, "vouched", ids, is_vouched))
    if job.k and job.scoring == "lof":
        return _Step(share.number, {}, job.offer(share, "reaches", ids, _mean_reaches(k_distances, lists)))
    scores = k_distances if job.scoring == "k-distance" else np.ones(len(ids), np.float32)
    faults = []
    for rows, places in lists if job.scoring else ():
        faults += _compare(rows, scores[places.own], np.full(len(rows.ids), job.scoring == "lof"))
    return _Step(share.number, {}, faults=faults)


@titled("ranking the measures")
def _drop_vouched(share: _Share, job: _Job) -> _Step:
    vouched_far, far, local, beside = shuffle.load(share.scratch, share.measures)
    is_vouched = job.receive(share, share.known_ids()) > 0
    far[is_vouched], local[is_vouched], beside[is_vouched] = vouched_far[is_vouched], 0, 0
    handles = {"measures": shuffle.save(share.scratch, f"final-{share.number}", far, local, beside)}
    return _Step(
        share.number, handles, histograms=np.array([_histogram(each) for each in (far, local, beside)])
    )


@titled("comparing the scores")
def _compare_combined(share: _Share, job: _Job, counts: np.ndarray) -> _Step:
    ids, (far, local, beside) = share.known_ids(), shuffle.load(share.scratch, share.measures)
    faults = []
    for rows in job.rows(share):
        own = _search(ids, rows.ids)
        as_far = np.maximum(0.75 * job.points / _ranks(far[own], counts[0]), 1)
        as_local = 0.25 * job.points / _ranks(local[own], counts[1])
        as_local = np.maximum(as_local, 0.125 * job.points / _ranks(beside[own], counts[2]))
        faults += _compare(rows, np.maximum(as_far, as_local).astype(np.float32), as_local > as_far)
    return _Step(share.number, {}, faults=faults)


@titled("comparing the scores")
def _compare_lof(share: _Share, job: _Job) -> _Step:
    """A score is the mean ratio of a point's mean reachability distance to those of its neighbours."""
    ids = share.known_ids()
    reaches = job.receive(share, ids).astype(np.float64) + _DISTANCE_FLOOR
    faults = []
    for rows in job.rows(share):
        places = _locate(rows, ids)
        ratios = reaches[places.own, None] / places.of_neighbors(reaches)
        faults += _compare(rows, ratios.mean(axis=1), np.ones(len(rows.ids), bool))
    return _Step(share.number, {}, faults=faults)


def check_neighbors_exist(results: Sequence[Piece], points: Sequence[Piece], k: int) -> None:
    """What `check_links` is to a result of queries, whose lists name `points` that have no rows."""
    _distinct_ids(results)
    ids = _distinct_ids(points)

    def read(piece: Piece) -> None:
        for rows in result_rows(piece, k, False):
            _locate(rows, ids)

    list(in_parallel(read, [piece for piece in results if piece.rows], THREADS))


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


def _compare(rows: Rows, scores: np.ndarray, is_local: np.ndarray) -> list[_Fault]:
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
        reaches = np.maximum(rows.distances, places.of_neighbors(k_distances)).clip(max=_FLOAT32.max)
        means[places.own] = reaches.mean(axis=1, dtype=np.float64).clip(max=_FLOAT32.max)
    return means


def _combined_measures(
    k_distances: np.ndarray, lists: Iterator[tuple[Rows, _Places]], counts: np.ndarray, job: _Job
) -> np.ndarray:
    """Each row's far measure if it is vouched for, its three measures if not, and whether a list here vouches for each id,
    as docs/scores.md defines them. One changed bit in a measure can change a rank, so sums are taken in order."""
    vouched_far, far, local, beside, is_vouched = measures = np.zeros((5, len(k_distances)), np.float32)
    power, is_first = job.power, job.scoring == FIRST_COMBINED
    usual = (np.flatnonzero(_above(counts) * 10 <= counts.sum())[0].astype(np.uint32) << 16).view(np.float32)
    for rows, places in lists:
        own, theirs = k_distances[places.own], _rounded(k_distances[places.distinct])[places.slots]
        stand_in, wide = np.minimum(own, usual)[:, None], own.astype(np.float64)
        is_group = 32**power * theirs.astype(np.float64) < stand_in
        mean = _mean_in_order(np.where(is_group, stand_in, theirs))
        is_witness = is_first | (wide < 4**power * mean)
        is_vouched[
            places.distinct[places.slots[(rows.distances > theirs / 2**power) & is_witness[:, None]]]
        ] = True
        around = np.maximum(mean, stand_in[:, 0])
        vouched_far[places.own] = (2 * wide - around).clip(0, _FLOAT32.max)
        far[places.own] = (2 * wide - around + (not is_first) * (wide - around).clip(0)).clip(0, _FLOAT32.max)
        is_apart = 32**power * _rounded(own).astype(np.float64) > usual
        local[places.own] = is_apart * _ratio_above_one(wide, mean)
        near = np.flatnonzero(is_apart & is_group.any(axis=1) & (not is_first))
        beside[places.own[near]] = _ratio_above_one(
            wide[near], _mean_in_order(np.maximum(theirs[near], usual / 32**power))
        )
    return measures


def _mean_in_order(rows: np.ndarray) -> np.ndarray:
    return rows.cumsum(axis=1, dtype=np.float64)[:, -1] / rows.shape[1]


def _ratio_above_one(own: np.ndarray, mean: np.ndarray) -> np.ndarray:
    with np.errstate(divide="ignore", invalid="ignore"):
        return np.where(own > mean, own / mean, 0).clip(max=_FLOAT32.max)


def _rounded(k_distances: np.ndarray) -> np.ndarray:
    """To four bits of fraction, as a neighbour's k-distance is."""
    leading = k_distances.view(np.uint32) >> 19
    return np.where(leading, leading << 19 | 1 << 18, 0).astype(np.uint32).view(np.float32)


def _histogram(values: np.ndarray) -> np.ndarray:
    """For each value of a float's leading 16 bits, how many positive values have it."""
    return np.bincount(values[values > 0].view(np.uint32) >> 16, minlength=1 << 15)


def _above(counts: np.ndarray) -> np.ndarray:
    return counts.sum() - counts.cumsum()


def _ranks(values: np.ndarray, counts: np.ndarray) -> np.ndarray:
    bins, within = np.divmod(values.view(np.uint32), 1 << 16)
    ranks = _above(counts)[bins] + 1 + (counts[bins] - 1) * (1 - within / (1 << 16))
    return np.where(values > 0, ranks, np.inf)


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
