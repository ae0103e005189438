"""Checks a result of `knn --radius`. Like that search, it holds the input in memory, and the pairs a batch at a time."""

import secrets
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from kestrel.errors import WrongResultError
from kestrel.verify import nearest
from kestrel.verify.check import Spread, Verdict
from kestrel.verify.progress import titled
from kestrel.verify.scans import Piece, check_types, mix, vectors_of
from kestrel.verify.shuffle import check_distinct
from kestrel.verify.signs import flipped

#: Brute force holds about this many products, or coordinates of candidates, on each thread.
_VALUES_AT_ONCE = 1 << 23


@dataclass(frozen=True, kw_only=True)
class PairsVerdict(Verdict):
    """Its `k` is the length of the longest list."""

    radius: float
    pairs: int
    is_self_join: bool


class _Points(NamedTuple):
    """A whole input, in ascending order of id."""

    ids: NDArray[np.uint64]
    vectors: NDArray[Any]


class _Lists(NamedTuple):
    """A batch of the result. Row `i` has the entries from `offsets[i]` up to `offsets[i + 1]`."""

    ids: NDArray[np.uint64]
    offsets: NDArray[np.int64]
    neighbors: NDArray[np.uint64]
    distances: NDArray[np.float64]


class _Tally(NamedTuple):
    """What is left of a batch once it has been checked."""

    ids: NDArray[np.uint64]
    lengths: NDArray[np.int64]
    #: A sum of hashes, in which a pair that both its points list at one distance cancels, modulo 2⁶⁴.
    imbalance: int


class _BruteForce:
    """The true lists of a sample of the rows."""

    def __init__(
        self,
        points: _Points,
        sample: _Points,
        radius: float,
        metric: str,
        is_self_join: bool,
        is_signed: bool,
    ) -> None:
        self.points, self.sample, self.radius = points, sample, radius
        self.metric, self.is_self_join, self._is_signed = metric, is_self_join, is_signed
        with np.errstate(over="ignore"):
            #: Rounding keeps order, so no stored distance is greater.
            self.stored_radius = np.float32(radius)
        reaches = np.full(len(sample.ids), self.stored_radius)
        queries = nearest.Queries(*sample, np.full_like(sample.ids, points.ids[-1]), reaches, metric)
        self._sieve = nearest.sieve(queries, points.vectors, np.float64)

    def lists(self, ids: NDArray[np.uint64]) -> Iterator[tuple[NDArray[np.uint64], NDArray[np.float32]]]:
        """The neighbours and the distances of each of these ids of the sample."""
        places, step = np.searchsorted(self.sample.ids, ids), max(1, _VALUES_AT_ONCE // len(self.points.ids))
        for some in (places[start : start + step] for start in range(0, len(places), step)):
            are_near = self._sieve.queries[some] @ self._sieve.points.T <= self._sieve.limits[some, None]
            yield from map(self._list_among, some, map(np.flatnonzero, are_near))

    def _list_among(
        self, place: int, near: NDArray[np.intp]
    ) -> tuple[NDArray[np.uint64], NDArray[np.float32]]:
        (ids, vectors), query = self.points, self.sample.vectors[place]
        if self.is_self_join:
            near = near[ids[near] != self.sample.ids[place]]
        parts = np.array_split(near, len(near) * len(query) // _VALUES_AT_ONCE + 1)
        squared = np.concatenate([nearest.squared_distances(vectors[part], query) for part in parts])
        is_within = (squared / 2 if self.metric == "cosine" else np.sqrt(squared)) <= self.radius
        near, squared = near[is_within], squared[is_within]
        order = np.lexsort((flipped(ids[near], self._is_signed), squared))
        return ids[near[order]], nearest.reported(squared[order], self.metric)


def check_pairs(
    inputs: Sequence[Piece],
    results: Sequence[Piece],
    report: dict[str, Any],
    sample_rows: int,
    spread: Spread,
    queries: Sequence[Piece],
    is_signed: bool,
) -> PairsVerdict:
    """Raises `WrongResultError` unless every id has one well-formed row, and a random sample of them equals brute force.

    The pairs must be as many as the report says, and without `queries`, each must be in the lists of both its points.
    For cosine, all pieces must hold unit vectors.
    """
    points = _load(inputs)
    asked = _load(queries) if queries else points
    count, rows = len(asked.ids), sum(piece.rows for piece in results)
    if rows != count:
        raise WrongResultError(f"the input has {count:,} points, and the result {rows:,} rows")
    if len(dims := {points.vectors.shape[1], asked.vectors.shape[1]}) > 1:
        raise WrongResultError(f"the points and the queries have {min(dims)} and {max(dims)} dimensions")
    drawn = np.sort(np.random.default_rng().choice(count, min(sample_rows, count), replace=False))
    sample = _Points(asked.ids[drawn], asked.vectors[drawn])
    truth = _BruteForce(points, sample, report["radius"], report["metric"], not queries, is_signed)

    found = spread(_check_piece, [piece for piece in results if piece.rows], truth, secrets.randbits(64))
    tallies = [tally for piece in found for tally in piece]
    # The rows are as many as the ids, so a repeated or a foreign one leaves some id without.
    if len(absent := np.setdiff1d(asked.ids, np.concatenate([tally.ids for tally in tallies]))):
        raise WrongResultError(f"id {absent[0]} has no row")
    lengths = np.concatenate([tally.lengths for tally in tallies])
    if (pairs := int(lengths.sum())) != report["pairs"]:
        raise WrongResultError(f"the rows have {pairs:,} pairs, but the report says {report['pairs']:,}")
    if not queries and sum(tally.imbalance for tally in tallies) % 2**64:
        raise WrongResultError("some point lists another, which does not list it at the same distance")
    return PairsVerdict(
        points=count,
        k=int(lengths.max()),
        rows_compared=len(drawn),
        rows_drawn=len(drawn),
        rows_top=0,
        has_digest=False,
        scoring=None,
        radius=truth.radius,
        pairs=pairs,
        is_self_join=not queries,
    )


def check_report(name: str, report: dict[str, Any]) -> None:
    """Raises `WrongResultError` unless the report of the result `name` has all that `check_pairs` reads."""
    are_sound = {
        "radius": isinstance(report["radius"], int | float) and report["radius"] >= 0,
        "number of pairs": isinstance(report.get("pairs"), int),
        "metric": report.get("metric") in ("euclidean", "cosine"),
    }
    for what in (what for what, is_sound in are_sound.items() if not is_sound):
        raise WrongResultError(f"the report of {name} does not say what the {what} is")


def _load(pieces: Sequence[Piece]) -> _Points:
    if not (batches := [batch for piece in pieces if piece.rows for batch in piece.batches()]):
        raise WrongResultError("the input has no points")
    ids = np.concatenate([_as_ids(batch.column(0), "the input") for batch in batches])
    order = np.argsort(ids)
    check_distinct(ids[order])
    return _Points(ids[order], np.concatenate([vectors_of(batch) for batch in batches])[order])


def _as_ids(values: pa.Array, holder: str) -> NDArray[np.uint64]:
    if values.null_count or (ids := values.to_numpy(zero_copy_only=False)).min(initial=0) < 0:
        raise WrongResultError(f"{holder} has an id that is null or negative")
    return np.asarray(ids, np.uint64)


@titled("checking the pairs")
def _check_piece(piece: Piece, truth: _BruteForce, salt: int) -> list[_Tally]:
    tallies = []
    for lists in map(_lists_of, piece.batches()):
        _check_form(lists, truth)
        _compare_sample(lists, truth)
        imbalance = _imbalance(lists, salt) if truth.is_self_join else 0
        tallies.append(_Tally(lists.ids, np.diff(lists.offsets), imbalance))
    return tallies


def _lists_of(batch: pa.RecordBatch) -> _Lists:
    check_types(batch, False)
    ids, neighbors, distances = _as_ids(batch["id"], "the result"), batch["neighbors"], batch["distances"]
    lengths, others = (pc.list_value_length(each).fill_null(-1).to_numpy() for each in (neighbors, distances))
    if len(odd := ids[(lengths != others) | (lengths < 0)]):
        raise WrongResultError(f"id {odd[0]} does not have a list of neighbours with a distance for each")
    return _Lists(
        ids,
        np.concatenate([[0], np.cumsum(lengths)]),
        _as_ids(neighbors.flatten(), "a list"),
        distances.flatten().to_numpy(zero_copy_only=False).astype(np.float64),
    )


def _check_form(lists: _Lists, truth: _BruteForce) -> None:
    (ids, offsets, neighbors, distances), known = lists, truth.points.ids
    rows = np.repeat(np.arange(len(ids)), np.diff(offsets))
    places = np.searchsorted(known[:-1], neighbors)
    # Sorting these leaves each within its own row.
    entries = np.sort(rows * len(known) + places)
    faults = {
        "lists an id that is not in the input": known[places] != neighbors,
        "lists itself": (ids[rows] == neighbors) & truth.is_self_join,
        "lists a neighbour twice": entries[1:] == entries[:-1],
        "has a distance that is negative or not a number": ~(distances >= 0),
        "has a distance beyond the radius": distances > truth.stored_radius,
        "has distances out of order": (distances[1:] < distances[:-1]) & (rows[1:] == rows[:-1]),
    }
    for fault, is_faulty in faults.items():
        if is_faulty.any():
            raise WrongResultError(f"the row of id {ids[rows[is_faulty.argmax()]]} {fault}")


def _compare_sample(lists: _Lists, truth: _BruteForce) -> None:
    rows = np.flatnonzero(np.isin(lists.ids, truth.sample.ids))
    for row, true in zip(rows, truth.lists(lists.ids[rows]), strict=True):
        entries = slice(lists.offsets[row], lists.offsets[row + 1])
        given = lists.neighbors[entries], lists.distances[entries]
        if np.array_equal(given[0], true[0]) and np.array_equal(given[1], true[1]):
            continue
        got, want = (
            [*map("{} at {!r}".format, neighbors.tolist(), distances.tolist()), "none"]
            for neighbors, distances in (given, true)
        )
        rank = next(rank for rank in range(len(got)) if got[rank] != want[rank])
        raise WrongResultError(
            f"neighbour {rank + 1} of id {lists.ids[row]} is given as {got[rank]}, but brute force finds {want[rank]}"
        )


def _imbalance(lists: _Lists, salt: int) -> int:
    own, other = np.repeat(lists.ids, np.diff(lists.offsets)), lists.neighbors
    pair = mix(mix(np.minimum(own, other) ^ np.uint64(salt)) ^ np.maximum(own, other))
    hashes = mix(pair ^ lists.distances.view(np.uint64))
    return int(np.where(own < other, hashes, -hashes).sum())
