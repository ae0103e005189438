"""Three passes: survey the result, survey the input, then search the input for a sample."""

import os
import secrets
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from kestrel.audit import brute_force, scans
from kestrel.audit.scans import Census, Draw, Piece, Rows
from kestrel.errors import WrongResultError
from kestrel.parallel import in_parallel

#: Up to this many ids are compared one by one. Beyond, a random slice is, and salted sums cover all.
LISTED_IDS_MAX = 2_000_000

#: Calls `function(piece, *arguments)` for each piece, anywhere and in any order.
Spread = Callable[..., Iterable]


@dataclass(frozen=True)
class Verdict:
    """What a verification that passed has looked at."""

    points: int
    k: int
    rows_compared: int


def spread_on_threads(function: Callable, pieces: Sequence[Piece], *arguments) -> Iterable:
    # The Python between NumPy's calls keeps more threads than this from helping.
    return in_parallel(lambda piece: function(piece, *arguments), pieces, min(16, os.cpu_count() or 1))


def check(inputs: Sequence[Piece], results: Sequence[Piece], k: int, sample: int, spread: Spread) -> Verdict:
    """Raises `WrongResultError` unless every input id has one well-formed row, and at least `sample`
    rows, or all, equal brute force to the bit."""
    inputs, results = ([piece for piece in pieces if piece.rows] for pieces in (inputs, results))
    points, rows = (sum(piece.rows for piece in pieces) for pieces in (inputs, results))
    if rows != points or not points:
        raise WrongResultError(f"the input has {points:,} points, and the result {rows:,} rows")
    k = min(k, points - 1)
    # Draws enough beyond `sample` that falling short of it is all but impossible.
    share = (sample + 8 * sample**0.5 + 30) / points
    draw = Draw(secrets.randbits(128), share, LISTED_IDS_MAX / points, farthest_count=max(1, sample // 10))

    censuses, drawn, far = zip(*spread(scans.survey_result, results, k, draw), strict=True)
    claimed = _choose(Rows.join(drawn), Rows.join(far), sample, draw)
    found = spread(scans.survey_input, inputs, claimed.ids, draw)
    input_censuses, ids, vectors = zip(*found, strict=True)
    _check_ids(Census.join(input_censuses), Census.join(censuses))
    if k:
        vectors = np.concatenate(vectors)[np.argsort(np.concatenate(ids))]
        queries = brute_force.Queries(
            claimed.ids, vectors, claimed.neighbors[:, -1], claimed.distances[:, -1]
        )
        _check_lists(claimed, brute_force.nearest(list(spread(scans.search_input, inputs, queries, k)), k))
    return Verdict(points, k, len(claimed.ids))


def _choose(drawn: Rows, far: Rows, sample: int, draw: Draw) -> Rows:
    """The rows to compare, by ascending id."""
    random = drawn.take(np.argsort(draw.hashes(drawn.ids))[:sample])
    both = Rows.join([random, scans.farthest(far, draw.farthest_count)])
    return both.take(np.unique(both.ids, return_index=True)[1])


def _check_ids(given: Census, answered: Census) -> None:
    given_ids, answered_ids = np.sort(given.listed), np.sort(answered.listed)
    for ids, fault in ((given_ids, "is in the input twice"), (answered_ids, "has two rows")):
        if len(repeats := ids[1:][ids[1:] == ids[:-1]]):
            raise WrongResultError(f"id {repeats[0]} {fault}")
    if not np.array_equal(given_ids, answered_ids):
        odd = np.setxor1d(given_ids, answered_ids, assume_unique=True)[0]
        raise WrongResultError(f"id {odd} " + ("has no row" if odd in given_ids else "is not in the input"))
    if given.count != answered.count or not np.array_equal(given.sums, answered.sums):
        raise WrongResultError("the ids of the result are not those of the input")


def _check_lists(claimed: Rows, true: brute_force.Pairs) -> None:
    bounds = np.searchsorted(true.query, np.arange(len(claimed.ids) + 1))
    with np.errstate(over="ignore"):
        distances = np.sqrt(true.squared).astype(np.float32)
    for row, point in enumerate(claimed.ids):
        mine = slice(bounds[row], bounds[row + 1])
        want = list(zip(true.neighbor[mine].tolist(), distances[mine].tolist(), strict=True))
        got = list(zip(claimed.neighbors[row].tolist(), claimed.distances[row].tolist(), strict=True))
        if got != want:
            rank = next(at for at in range(len(got)) if want[at : at + 1] != [got[at]])
            truth = "{} at {!r}".format(*want[rank]) if rank < len(want) else "no point so near"
            raise WrongResultError(
                f"neighbour {rank + 1} of id {point} is given as {got[rank][0]} at {got[rank][1]!r}, "
                f"but brute force finds {truth}"
            )
