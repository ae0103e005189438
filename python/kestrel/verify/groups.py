"""Finds a result's groups of near-duplicates again, from its lists and its input, as docs/scores.md defines them.

Its passes may run anywhere, but the caller holds about `BYTES_PER_NEAR_DUPLICATE` for each of those.
"""

import itertools
import math
import threading
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from kestrel.errors import WrongResultError
from kestrel.verify import links, nearest
from kestrel.verify.check import Spread
from kestrel.verify.folding import folded, joined_by
from kestrel.verify.progress import titled
from kestrel.verify.scans import Claims, Piece, is_in, k_distances_of, points_of, result_rows
from kestrel.verify.signs import flipped

#: Earlier definitions of the scores chose other anchors.
DEFINITION_MIN = 3
BYTES_PER_NEAR_DUPLICATE = 50
_REPORTED_MAX = 200
_WIDTH_TOLERANCE = 1e-5
_FLOAT32 = np.finfo(np.float32)


class _Group(NamedTuple):
    """A linked set or a group. Its id is `flipped`."""

    id: int
    points: int
    k_distance: float


class _Components:
    """A union-find over the numbers below `count`, which threads can share. A set's root is its lowest number."""

    def __init__(self, count: int) -> None:
        self._parents, self._lock = np.arange(count), threading.Lock()

    def roots(self, numbers: np.ndarray) -> np.ndarray:
        """Also shortens their paths, by doubling where a path's other numbers are among them."""
        while not np.array_equal(above := self._parents[parents := self._parents[numbers]], parents):
            self._parents[numbers] = above
        return np.asarray(parents)

    def forest(self) -> tuple[np.ndarray, np.ndarray]:
        """The numbers that are no roots, and their roots."""
        joined = np.flatnonzero(self._parents != np.arange(len(self._parents)))
        return joined, self.roots(joined)

    def join(self, ones: np.ndarray, others: np.ndarray) -> None:
        """Joins each of `ones` to its counterpart."""
        with self._lock:
            while (differ := (ones := self.roots(ones)) != (others := self.roots(others))).any():
                ones, others = np.maximum(ones, others)[differ], np.minimum(ones, others)[differ]
                np.minimum.at(self._parents, ones, others)


def check_groups(
    inputs: Sequence[Piece],
    results: Sequence[Piece],
    claims: Claims,
    reported: Any,
    spread: Spread,
    memory: int | None = None,
) -> bool:
    """Raises `WrongResultError` unless the `reported` groups are the true ones. The other checks must have passed.

    Give `memory` if `spread` runs in other processes. It returns False, without a verdict, if that is too little.
    `claims.k` must be the length of the lists."""
    inputs, results = ([piece for piece in pieces if piece.rows] for pieces in (inputs, results))
    power = 2 if claims.metric == "cosine" else 1
    counts = folded(spread, _count_k_distances, results, claims)
    usual, points = links.usual_k_distance(counts), sum(piece.rows for piece in results)
    # The histogram leaves out zeros, and each of its bins is wholly near or not.
    bins = (np.flatnonzero(counts).astype(np.uint32) << 16).view(np.float32)
    near = points - counts[counts > 0][~_is_near(bins, 32**power, usual)].sum()
    if memory and near * BYTES_PER_NEAR_DUPLICATE > memory:
        return False
    found = spread(_near_duplicates, results, claims, 32**power, usual)
    ids, k_distances = map(np.concatenate, zip(*found, strict=True))
    ids, k_distances = ids[order := np.argsort(ids)], k_distances[order]
    components = _Components(len(ids))
    for forest in spread(_link, results, claims, ids, None if memory else components) if len(ids) else ():
        if forest:
            components.join(*forest)

    (dim,) = spread(_dim, inputs[:1])
    merged_above = max(claims.k, points >> 18)
    sets, anchor_ids = [], {}
    for members in _contenders(components.roots(np.arange(len(ids))), claims.k, merged_above, dim):
        own = k_distances[members]
        sets.append(_Group(int(ids[members[0]]), len(members), float(own.max())))
        if claims.k >= 5 and len(members) > merged_above:
            place = _densest_apart(own, 3**power)
            if _is_near(3**power * own[place : place + 1], 32**power, usual)[0]:
                anchor_ids[sets[-1].id] = ids[members[place]]
    wanted = flipped(np.array(list(anchor_ids.values()), np.uint64), claims.is_signed)
    vectors = dict(itertools.chain(*spread(_vectors_of, inputs, wanted))) if anchor_ids else {}
    anchors = {own: vectors[anchor] for own, anchor in zip(anchor_ids, wanted.tolist(), strict=True)}
    groups = _merged(sets, anchors, usual / np.float32(32**power), claims.metric)
    _compare(reported, sorted(groups, key=lambda group: (-group.points, group.id))[:_REPORTED_MAX], claims)
    return True


def _is_near(k_distances: np.ndarray, ratio: int, usual: np.float32) -> np.ndarray:
    return np.asarray(ratio * links.rounded_k_distances(k_distances).astype(np.float64) <= usual)


@titled("counting the k-distances")
@joined_by(lambda counts, _claims: sum(counts))
def _count_k_distances(piece: Piece, claims: Claims) -> np.ndarray:
    batches = result_rows(piece, claims.k, False)
    return np.sum([links.histogram(k_distances_of(rows).clip(0, _FLOAT32.max)) for rows in batches], axis=0)


@titled("finding the near-duplicates")
def _near_duplicates(piece: Piece, claims: Claims, ratio: int, usual: np.float32) -> list[np.ndarray]:
    found = []
    for rows in result_rows(piece, claims.k, False):
        is_near = _is_near(k_distances := k_distances_of(rows).clip(0, _FLOAT32.max), ratio, usual)
        found.append((flipped(rows.ids[is_near], claims.is_signed), k_distances[is_near]))
    return [np.concatenate(column) for column in zip(*found, strict=True)]


@titled("linking the near-duplicates")
def _link(
    piece: Piece, claims: Claims, ids: np.ndarray, shared: _Components | None
) -> tuple[np.ndarray, ...]:
    """Joins the sets in `shared`, or without that, returns the pairs that do."""
    components = shared or _Components(len(ids))

    def find(wanted: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        places = np.searchsorted(ids, wanted := flipped(wanted, claims.is_signed)).clip(max=len(ids) - 1)
        return places, ids[places] == wanted

    for rows in (block for batch in result_rows(piece, claims.k, False) for block in batch.in_blocks()):
        own, is_near = find(rows.ids)
        listed, is_link = find(rows.neighbors[is_near])
        components.join(own[is_near].repeat(is_link.sum(axis=1)), listed[is_link])
    return () if shared else components.forest()


@titled("reading the dimension")
def _dim(piece: Piece) -> int:
    return int(next(points_of(piece))[1].shape[1])


@titled("reading the anchors")
def _vectors_of(piece: Piece, wanted: np.ndarray) -> list[tuple[int, np.ndarray]]:
    found: list[tuple[int, np.ndarray]] = []
    for ids, vectors in points_of(piece):
        found += zip(ids[is_wanted := is_in(ids, wanted)].tolist(), vectors[is_wanted], strict=True)
    return found


def _contenders(roots: np.ndarray, k: int, merged_above: int, dim: int) -> list[np.ndarray]:
    """The ascending numbers of the members of each linked set that may be reported or merged."""
    sizes, by_set = np.bincount(roots), np.argsort(roots, kind="stable")
    ends, sets = sizes.cumsum(), np.flatnonzero(sizes > k)
    largest = sets[np.argsort(-sizes[sets], kind="stable")][: min(max(2**17 // dim, _REPORTED_MAX), 4096)]
    return [
        by_set[ends[root] - sizes[root] : ends[root]]
        for place, root in enumerate(largest)
        if place < _REPORTED_MAX or sizes[root] > merged_above
    ]


def _densest_apart(k_distances: np.ndarray, margin: int) -> int:
    """The last place before which every k-distance is over `margin` times its own."""
    least_before = np.minimum.accumulate(links.rounded_k_distances(k_distances))[:-1]
    is_apart = least_before > links.rounded_k_distances(margin * k_distances[1:])
    return int(np.flatnonzero(np.r_[True, is_apart])[-1])


def _merged(
    sets: list[_Group], anchors: dict[int, np.ndarray], reach: np.float32, metric: str
) -> list[_Group]:
    """The groups that the sets make, given the anchors that some have, by their ids."""
    placed = sorted(each for each in sets if each.id in anchors)
    vectors, components = np.array([anchors[each.id] for each in placed]), _Components(len(placed))
    distances = np.zeros((len(placed), len(placed)), np.float32)
    for at in range(1, len(placed)):
        squared = nearest.squared_distances(vectors[:at], vectors[at : at + 1])
        distances[at, :at] = nearest.reported(squared, metric)
        near = np.flatnonzero(distances[at, :at] <= reach)
        components.join(np.full(len(near), at), near)
    groups, roots = (
        [each for each in sets if each.id not in anchors],
        components.roots(np.arange(len(placed))),
    )
    for root in np.unique(roots):
        places = np.flatnonzero(roots == root)
        own = [placed[at] for at in places]
        width = max(float(distances[np.ix_(places, places)].max()), *(each.k_distance for each in own))
        groups.append(_Group(own[0].id, sum(each.points for each in own), width))
    return groups


def _compare(reported: Any, true: list[_Group], claims: Claims) -> None:
    if not isinstance(reported, list) or len(reported) != len(true):
        count = len(reported) if isinstance(reported, list) else repr(reported)
        raise WrongResultError(
            f"the report has {count} for its number of groups, but the lists make {len(true)}"
        )
    for number, (given, group) in enumerate(zip(reported, true, strict=True), 1):
        width = math.ldexp(group.k_distance, -claims.scale_exponent)
        made = group._replace(id=group.id - 2**63 * claims.is_signed, k_distance=width)
        slack = _WIDTH_TOLERANCE * width + math.ldexp(_FLOAT32.smallest_subnormal, -claims.scale_exponent)
        for name, value in made._asdict().items():
            stated = given.get(name) if isinstance(given, dict) else None
            if not isinstance(stated, int | float) or not abs(stated - value) <= slack * (
                name == "k_distance"
            ):
                raise WrongResultError(
                    f"the report gives {stated} for the {name} of group {number}, but the lists make it {value}"
                )
