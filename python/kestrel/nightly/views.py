"""One list of cards from two views of a day. See journal/designs/two-views.md.

The *window* view is the main job's ranking. It fails only where a day's rows are each other's neighbours, and so vouch
for each other. The *past* view ranks just those rows, by their distance from the earlier days. The views take turns, so
neither can take over half of the list from the other, and an ordinary day costs the first next to nothing.
"""

import itertools
import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from kestrel.cluster.storage.results import JobResult
from kestrel.core.text import texts
from kestrel.nightly.lookups import aligned, kept_of, lists_of, matrix
from kestrel.results.ranking import unused_name
from kestrel.results.reader import kept_names

#: A value of the column `by`, as text.
Card = str | None
WINDOW, PAST, BOTH = "window", "past", "both"
#: These bound the work on a large day: so many of the rows that lie farthest from the past are looked at, and for each
#: place in the list, the farthest row of so many cards, in case a few cards have all of those.
_ROWS_LOOKED_AT_MAX, _CARDS_PER_PLACE = 1 << 18, 10
#: Of one card, so many rows that may hide have their neighbours looked up.
_ROWS_PER_CARD = 3
#: A ring is one finding. All rings' further cards together get this share of the list, so a bot costs the rest little.
_FURTHER_CARDS_SHARE = 1 / 10


class Pick(NamedTuple):
    """A card, and the row that it is listed for."""

    card: Card
    id: int
    score: float
    #: How many of its rows score as high as the window view's last card, or in the past view, seem to hide.
    high_rows: int
    reason: str
    view: str


def choose(
    window: JobResult, past: JobResult | None, pattern: str, by: str, top: int, exclude: Mapping[str, Any]
) -> list[Pick]:
    """The first `top` cards of the day whose batches match `pattern`."""
    found = window.outliers(top, batch=pattern, by=by, exclude=exclude)
    names = "id", "score", unused_name("count", kept_names(window.report)), "reason"
    columns = cards_in(found[by]), *(found[name].to_pylist() for name in names), [WINDOW] * len(found)
    first = list(map(Pick._make, zip(*columns, strict=True)))
    if past is None:
        return first
    hidden, vouchers = _hidden(window, past, _farthest(past, by, top, exclude), by)
    return in_turns(
        first, one_of_each_ring_first(hidden, vouchers, math.ceil(_FURTHER_CARDS_SHARE * top)), top
    )


def in_turns(first: Sequence[Pick], second: Sequence[Pick], top: int) -> list[Pick]:
    """Each card at its better place. A card of the second view gets the score that the first has at that place."""
    chosen: dict[Card, Pick] = {}
    rescored = (pick._replace(score=peer.score) for pick, peer in zip(second, first, strict=False))
    for pick in filter(None, itertools.chain.from_iterable(itertools.zip_longest(first, rescored))):
        if pick.card in chosen:
            chosen[pick.card] = chosen[pick.card]._replace(view=BOTH)
        elif len(chosen) == top:
            break
        else:
            chosen[pick.card] = pick
    return list(chosen.values())


def one_of_each_ring_first(
    picks: Sequence[Pick], vouchers: Mapping[Card, Iterable[Card]], further_max: int
) -> list[Pick]:
    """Cards that vouch for each other are a ring, and every ring has one card listed before any has two.

    So a bot with a thousand cards cannot push out a burst. At most `further_max` cards follow the first of each.
    """
    leaders: dict[Card, Card] = {}

    def leader(card: Card) -> Card:
        while (above := leaders.setdefault(card, card)) != card:
            leaders[card] = leaders[above]
            card = leaders[card]
        return card

    def turn(pick: Pick) -> int:
        sizes[ring := leader(pick.card)] += 1
        return sizes[ring]

    for card, others in vouchers.items():
        for other in others:
            leaders[leader(other)] = leader(card)
    sizes = Counter[Card]()
    return sorted(picks, key=turn)[: len(sizes) + further_max]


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


def _farthest(past: JobResult, by: str, top: int, exclude: Mapping[str, Any]) -> pa.Table:
    """The rows that may hide something, farthest first. One that lies as near to the past as most do hides nothing."""
    names, half = ["id", "score", "neighbors", by], (len(past) + 1) // 2
    rows = past.outliers(min(half, _ROWS_LOOKED_AT_MAX), exclude=exclude).select(names)
    if half <= _ROWS_LOOKED_AT_MAX:
        return rows
    more = past.outliers(_CARDS_PER_PLACE * top, by=by, exclude=exclude).select(names)
    return pa.concat_tables(
        [rows, more.filter(~np.isin(more["id"], rows["id"]))], promote_options="permissive"
    )


def _hidden(
    window: JobResult, past: JobResult, far: pa.Table, by: str
) -> tuple[list[Pick], dict[Card, set[Card]]]:
    """Each card that has a row of `far` which hides, with its first; and unless it mostly vouches for itself, who else does."""
    lists = lists_of(window.rows, far["id"].to_numpy())
    far, near = far.filter(lists["id"].is_valid()), matrix(lists["neighbors"].drop_null())
    least = neighbours_that_hide(near.shape[1], len(past), len(window))
    # Only a neighbour that is not in the row's list from the past can be of its day, which spares most look-ups.
    joined = np.sort(np.hstack([near.astype(np.uint64), matrix(far["neighbors"]).astype(np.uint64)]), axis=1)
    may_hide = np.flatnonzero(near.shape[1] - (joined[:, 1:] == joined[:, :-1]).sum(axis=1) >= least)
    counts, suspects = Counter[Card](), []
    for row, card in zip(may_hide, cards_in(far[by].take(may_hide)), strict=True):
        counts[card] += 1
        suspects += [(row, card)] * (counts[card] <= _ROWS_PER_CARD)
    near = near[[row for row, _ in suspects]]
    own_day = aligned(kept_of(past.rows, near, past.report["query_batches"]), near.ravel())
    is_own, owners = np.asarray(own_day["id"].is_valid()).reshape(near.shape), cards_in(own_day[by])
    picks, vouchers = [], dict[Card, set[Card]]()
    for at, (row, card) in enumerate(suspects):
        if card not in vouchers and is_own[at].sum() >= least:
            cards = [owners[at * near.shape[1] + rank] for rank in np.flatnonzero(is_own[at])]
            vouchers[card] = set() if 2 * cards.count(card) >= len(cards) else set(cards)
            picks.append(
                Pick(card, far["id"][row].as_py(), far["score"][row].as_py(), counts[card], "new", PAST)
            )
    return picks, vouchers


def cards_in(column: pa.ChunkedArray) -> list[Card]:
    """Each value as text, which two jobs agree on though their types of integer differ."""
    return [
        text if is_valid else None
        for text, is_valid in zip(texts(column), column.is_valid().to_pylist(), strict=True)
    ]
