"""Finds nearly all of a batch without ids among other rows, in any order, by a bottom-k sample of its rows.

Vectors from a small domain recur by chance. So only those count that occur once, among rows whose vectors nearly all do.
"""

import base64
from collections.abc import Iterator
from functools import cached_property

import numpy as np

from kestrel.cluster.catalog.row_runs import ROWS_AT_ONCE, Runs, scratch_array

_SAMPLE_ROWS = 32
#: So many must be found. That takes a feed with 1% of its rows changed for new once in 60,000 times, and one of
#: which half recur, as standing orders do, for a repeat once in 100,000.
_FOUND_MIN = 28
#: So many distinct vectors, those with the lowest hashes, show how often vectors recur.
_SURVEYED = 1024
_SINGLES_MIN = 100
#: At this ratio a stranger's vector is among those that occur once with a chance of 1 in 25 (Good and Turing).
_SINGLES_PER_PAIR_MIN = 50
#: A sampled row has these bits from the hash of its kept values, and the others from that of its vector.
_KEPT_BITS = np.uint64(0xFFFF)


class HashedRows:
    """Rows whose vectors' hashes have these running sums."""

    def __init__(self, sums: np.ndarray) -> None:
        self.sums = sums

    def sample(self, rows: Runs) -> str:
        """A `Batch.sample` of them. Empty if their vectors recur too often."""
        vectors = self._lowest_singles[:_SAMPLE_ROWS] & ~_KEPT_BITS
        return base64.b64encode(self._with_kept(rows, vectors).astype("<u8").tobytes()).decode()

    def have_most_of(self, sample: str, rows: Runs) -> bool:
        """Whether nearly all rows of that sample are among them, with the same kept values."""
        if not sample or not len(self._lowest_singles):
            return False
        sampled = np.frombuffer(base64.b64decode(sample), "<u8")
        vectors = sampled & ~_KEPT_BITS
        counts = self._sorted.searchsorted(sampled | _KEPT_BITS, "right") - self._sorted.searchsorted(vectors)
        if len(found := vectors[counts == 1]) < _FOUND_MIN:
            return False
        return int(np.isin(sampled, self._with_kept(rows, found)).sum()) >= _FOUND_MIN

    def _pieces(self) -> Iterator[tuple[int, np.ndarray]]:
        for at in range(0, len(self.sums) - 1, ROWS_AT_ONCE):
            yield at, np.diff(self.sums[at : at + ROWS_AT_ONCE + 1])

    @cached_property
    def _sorted(self) -> np.ndarray:
        hashes = scratch_array(len(self.sums) - 1)
        for at, piece in self._pieces():
            hashes[at : at + len(piece)] = piece
        hashes.sort()
        return hashes

    @cached_property
    def _lowest_singles(self) -> np.ndarray:
        """The lowest hashes that occur once. None at all unless nearly every one does."""
        starts = [0]
        while starts[-1] < len(self._sorted) and len(starts) <= _SURVEYED:
            starts.append(int(self._sorted.searchsorted(self._sorted[starts[-1]], "right")))
        counts = np.diff(starts)
        singles = np.asarray(self._sorted[starts[:-1]][counts == 1])
        return (
            singles
            if len(singles) >= max(_SINGLES_MIN, _SINGLES_PER_PAIR_MIN * (counts == 2).sum())
            else singles[:0]
        )

    def _with_kept(self, rows: Runs, vectors: np.ndarray) -> np.ndarray:
        """The rows that have these vectors, as a sample holds them."""
        found = []
        for at, piece in self._pieces() if len(vectors) else ():
            low = np.flatnonzero((piece := piece & ~_KEPT_BITS) <= vectors.max())
            for row in low[np.isin(piece[low], vectors)].tolist():
                found.append(piece[row] | (rows.kept_hashes(at + row, at + row + 1).sum() & _KEPT_BITS))
        return np.array(found, np.uint64)
