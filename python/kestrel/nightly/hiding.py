"""Finds the rows of a day whose neighbours are mostly of that day. See journal/designs/rows-that-hide.md.

A row's neighbours in the window that are not in its list from the past are of its own day. The two lists lie in two jobs,
so they are compared here, and only for a sample. The nodes draw it so that it has rows of every tight cluster.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from kestrel.cluster.storage.results import JobResult
from kestrel.nightly import rings
from kestrel.nightly.drift import DRIFT_RATIO
from kestrel.nightly.lookups import even_sample, lists_of, matrix, rows_in
from kestrel.nightly.rings import Rows

#: A smaller sample misses the loose bursts at the edge of a day's honest rows.
SAMPLE_ROWS = 1 << 18


class Bar(NamedTuple):
    """What it takes for a row to hide."""

    #: How many of its neighbours must be of its day.
    neighbours: int
    #: One that lies as near to the past as most do hides nothing.
    distance: float


def neighbours_that_hide(k: int, day_rows: int, all_rows: int) -> int:
    """A row hides if so many of its `k` neighbours are of its own day.

    That is most of them, and so many that chance would give them to some row on under one night in twenty; or else all.
    """
    share, rows_by_chance = min(day_rows / all_rows, 1 - 1e-9), 0.0
    for count in range(k, k // 2, -1):
        ways = math.lgamma(k + 1) - math.lgamma(count + 1) - math.lgamma(k - count + 1)
        rows_by_chance += day_rows * math.exp(
            ways + count * math.log(share) + (k - count) * math.log1p(-share)
        )
        if rows_by_chance >= 1 / 20:
            return min(k, count + 1)
    return k // 2 + 1


def find(window: JobResult, past: JobResult, top: int) -> Rows:
    """Rows that hide, farthest from the past first. They are all of them, unless the day is large."""
    bar = _bar(window, past)
    sample = _spread(past, SAMPLE_ROWS, bar.distance)
    return _with_neighbours(window, past, _hiding(window, sample, bar), bar, top)


def _spread(past: JobResult, count: int, least: float) -> pa.Table:
    """A file gives its share by its rows, but at least an equal one, since a bot's files may have nearly all rows."""
    shares = [max(size / len(past), 1 / past.rows.part_count) for size in past.rows.part_sizes]
    return rows_in(past.rows, lambda part: past.rows.spread(part, math.ceil(count * shares[part]), least))


def _bar(window: JobResult, past: JobResult) -> Bar:
    """Only the rows that do not hide say what is usual, since a bot may have most of the day."""
    rows = _paired(window, even_sample(past.rows))
    k, distances = rows.near.shape[1], rows.distances[:, -1].astype(np.float64)
    is_usual = _own_counts(rows) < neighbours_that_hide(k, len(past), len(window))
    usual = math.ceil(is_usual.mean() * len(past))
    neighbours = neighbours_that_hide(k, usual, usual + max(1, len(window) - len(past))) if usual else k
    # A bot that is spread around the others does not hide, so the earlier days bound the distance too.
    sample = even_sample(window.rows)
    earlier = sample.filter(lists_of(past.rows, sample["id"].to_numpy())["id"].is_null())
    spacing = matrix(earlier["distances"], k)[:, -1].astype(np.float64)
    bound = max(
        DRIFT_RATIO * _quantile(spacing, 0.5), _quantile(spacing, 0.9)
    )  # An old bot may be most of them.
    least = min(_quantile(distances, 0.5), _quantile(distances[is_usual], 0.5), bound)
    return Bar(neighbours, min(least, float(np.finfo(np.float32).max)))


def _quantile(values: np.ndarray, share: float) -> float:
    return float(np.sort(values)[int(share * len(values))]) if len(values) else 0.0


def _with_neighbours(window: JobResult, past: JobResult, rows: Rows, bar: Bar, top: int) -> Rows:
    """Adds the neighbours of each cluster's farthest row, since the sample may lack some of a ring's cards."""
    # Links across gaps may join two small clusters until their neighbours are seen, but a loose bot needs them.
    firsts = np.union1d(*(np.unique(rings.clusters(rows, across))[:top] for across in (True, False)))
    if not len(ids := np.setdiff1d(rows.near[firsts], rows.ids)):
        return rows
    return _farthest_first([rows, _hiding(window, lists_of(past.rows, ids).drop_null(), bar)])


def _hiding(window: JobResult, from_past: pa.Table, bar: Bar) -> Rows:
    rows = _paired(window, from_past)
    hides = (_own_counts(rows) >= bar.neighbours) & (rows.distances[:, -1] >= bar.distance)
    return _farthest_first([rows.take(hides)])


def _paired(window: JobResult, from_past: pa.Table) -> Rows:
    """A slice that came between the two jobs has rows only in the second, and those are left out."""
    ids = from_past["id"].to_numpy()
    has_row = np.asarray((lists := lists_of(window.rows, ids))["id"].is_valid())
    lists, from_past = lists.filter(has_row), from_past.filter(has_row)
    return Rows(
        ids[has_row],
        matrix(lists["neighbors"], window.record.k).astype(ids.dtype),
        matrix(lists["distances"], window.record.k)[:, -1],
        matrix(from_past["neighbors"], window.record.k),
        matrix(from_past["distances"], window.record.k),
    )


def _own_counts(rows: Rows) -> np.ndarray:
    joined = np.sort(np.hstack([rows.near, rows.earlier]), axis=1)
    counts: np.ndarray = rows.near.shape[1] - (joined[:, 1:] == joined[:, :-1]).sum(axis=1)
    return counts


def _farthest_first(pieces: Iterable[Rows]) -> Rows:
    first, *others = pieces
    rows = Rows(*map(np.concatenate, zip(first, *(each for each in others if len(each.ids)), strict=True)))
    return rows.take(np.lexsort((rows.ids, -rows.distances[:, -1])))
