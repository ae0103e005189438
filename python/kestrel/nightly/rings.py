"""Sorts the rows that hide into findings, so that a large one cannot push a small one off the list.

A *burst* is a card that mostly vouches for itself. A *ring* is a cluster of rows that vouch for each other, whatever their
cards. See journal/designs/rows-that-hide.md.
"""

import math
from typing import NamedTuple

import numpy as np

#: Rows are of one cluster only if their k-distances are within this factor. So a stray row cannot join two clusters.
_ALIKE_RATIO = 1.3
#: A ring is one finding. All rings' further cards together get this share of the list, so a bot costs the rest little.
_FURTHER_CARDS_SHARE = 1 / 10
#: The shares of the list that a flood of the other kind leaves. That of rings is small, since any new shop is a ring.
_LEFT_TO_RINGS, _LEFT_TO_BURSTS = 1 / 10, 1 / 4


class Rows(NamedTuple):
    """Some rows of a day, with their lists in its two jobs."""

    ids: np.ndarray
    #: Their neighbours in the window, and the distance to the last of those.
    near: np.ndarray
    k_distance: np.ndarray
    #: Their neighbours on the earlier days, and the distance to each.
    earlier: np.ndarray
    distances: np.ndarray

    def take(self, chosen: np.ndarray) -> "Rows":
        """By a mask, or by their places."""
        return Rows(*(column[chosen] for column in self))


def in_order(rows: Rows, cards: np.ndarray, top: int) -> np.ndarray:
    """The row to list for each card, best first. `rows` are farthest first, and `cards` has a number for each one's card.

    Bursts and the first card of each ring come before any ring's second, and the farthest of them first. A kind that
    would fill the view's half of the list alone leaves some of that to the other.
    """
    places, near, labels = np.arange(len(cards)), _places_of_near(rows), clusters(rows)
    same = ((near >= 0) & (cards[near] == cards[:, None])).sum(axis=1)
    # A sample takes one card's tries together, so a neighbour that it lacks counts as another card's.
    is_burst = (2 * same >= near.shape[1]) & (same >= min(2, near.shape[1]))
    bursts = _first_of_each(places[is_burst], cards)
    others = places[~np.isin(cards, cards[bursts])]
    is_own_finding = ~(_hangs_on(rows, near, labels) | _has_known_cards(cards, labels))
    firsts = _first_of_each(_first_of_each(others[is_own_finding[others]], labels), cards)
    # One bot may fall into many rings. Those have the same nearest earlier row, and so give way first.
    firsts = firsts[np.argsort(_turns(rows.earlier[firsts, 0]), kind="stable")]
    further = _first_of_each(others[~np.isin(cards[others], cards[firsts])], cards)
    further = further[np.argsort(_turns(labels[further]), kind="stable")]
    leaders = np.concatenate([bursts, firsts])
    room = math.ceil(top / 2) - 1
    gives_way = np.concatenate(
        [
            (len(kind) > room) & (np.arange(len(kind)) >= max(1, room - math.ceil(share * top)))
            for kind, share in ((bursts, _LEFT_TO_RINGS), (firsts, _LEFT_TO_BURSTS))
        ]
    )
    chosen = leaders[np.lexsort((leaders, gives_way))]
    return np.concatenate(
        [np.sort(chosen[:room]), chosen[room:top], further[: math.ceil(_FURTHER_CARDS_SHARE * top)]]
    )


def clusters(rows: Rows, across_gaps: bool = True) -> np.ndarray:
    """For each row, the place of the first row of its cluster. Without `across_gaps`, only neighbours are linked."""
    near, own = _places_of_near(rows), rows.k_distance[:, None]
    theirs = rows.k_distance[near]
    one, rank = np.nonzero((near >= 0) & (theirs / _ALIKE_RATIO <= own) & (own / _ALIKE_RATIO <= theirs))
    links = [(one, near[one, rank]), *(_links_across_gaps(rows, shift) for shift in (0, 0.5) if across_gaps)]
    return _components(len(near), *map(np.concatenate, zip(*links, strict=True)))


def _is_among_unseen(rows: Rows) -> np.ndarray:
    """Whether most of each row's neighbours are not among the rows, as in a sample of a large bot."""
    counts: np.ndarray = (_places_of_near(rows) < 0).sum(axis=1)
    return 2 * counts > rows.near.shape[1]


def _links_across_gaps(rows: Rows, shift: float) -> tuple[np.ndarray, np.ndarray]:
    """Links rows whose neighbours are unseen, if they are about as dense and lie as far from the same earlier row.

    Densities are compared by their powers of two, whose bounds `shift` moves.
    """
    places = np.flatnonzero(_is_among_unseen(rows))
    earlier, distances = rows.earlier[places].ravel(), rows.distances[places].ravel()
    places = places.repeat(rows.earlier.shape[1])
    with np.errstate(divide="ignore", invalid="ignore"):
        density = np.floor(np.log2(rows.k_distance) + shift)
        order = np.lexsort((distances, density[places], earlier))
        gaps, earlier, places = np.diff(distances[order]), earlier[order], places[order]
    one, other = places[:-1], places[1:]
    is_link = (
        (earlier[:-1] == earlier[1:]) & (density[one] == density[other]) & (gaps <= rows.k_distance[one])
    )
    return one[is_link], other[is_link]


def _hangs_on(rows: Rows, near: np.ndarray, labels: np.ndarray) -> np.ndarray:
    """Whether each row's cluster is a mere fringe: it is small, and even its densest row lies by a denser one."""
    densest = _first_of_each(np.argsort(rows.k_distance, kind="stable"), labels)
    is_denser = rows.k_distance[near[densest]] < rows.k_distance[densest, None] / _ALIKE_RATIO
    is_small = 2 * np.bincount(labels)[labels[densest]] <= near.shape[1]
    return np.isin(labels, labels[densest[is_small & (is_denser & (near[densest] >= 0)).any(axis=1)]])


def _has_known_cards(cards: np.ndarray, labels: np.ndarray) -> np.ndarray:
    """Whether most rows of each row's cluster have the cards of farther clusters, as when one bot tries many things."""
    first_labels = np.full(cards.max(initial=0) + 1, len(labels))
    np.minimum.at(first_labels, cards, labels)
    known = np.bincount(labels, first_labels[cards] < labels)
    return np.asarray(2 * known[labels] > np.bincount(labels)[labels])


def _places_of_near(rows: Rows) -> np.ndarray:
    """Where each neighbour is among the rows, or -1."""
    order = np.argsort(rows.ids)
    found = order[np.searchsorted(rows.ids[order], rows.near).clip(max=len(order) - 1)]
    return np.where(rows.ids[found] == rows.near, found, -1)


def _first_of_each(places: np.ndarray, keys: np.ndarray) -> np.ndarray:
    """Those of `places` that are the first with their key, in their order."""
    firsts: np.ndarray = places[np.sort(np.unique(keys[places], return_index=True)[1])]
    return firsts


def _turns(keys: np.ndarray) -> np.ndarray:
    """How many equal keys come before each."""
    order, turns = np.argsort(keys, kind="stable"), np.empty(len(keys), np.intp)
    turns[order] = np.arange(len(keys)) - np.searchsorted(keys[order], keys[order])
    return turns


def _components(count: int, ones: np.ndarray, others: np.ndarray) -> np.ndarray:
    """For each of `count` places, the lowest that these links connect it to."""
    labels = np.arange(count)
    while len(ones):
        np.minimum.at(labels, np.maximum(ones, others), np.minimum(ones, others))
        while ((above := labels[labels]) != labels).any():
            labels = above
        is_apart = labels[ones] != labels[others]
        ones, others = labels[ones[is_apart]], labels[others[is_apart]]
    return labels
