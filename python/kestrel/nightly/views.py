"""One list of cards from two views of a day. See journal/designs/two-views.md.

The *window* view is the main job's ranking. It fails only where a day's rows are each other's neighbours, and so vouch
for each other. The *past* view ranks just those rows, by their distance from the earlier days. The views take turns, so
neither can take over half of the list from the other, and an ordinary day costs the first next to nothing.
"""

import itertools
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.cluster.storage.results import JobResult
from kestrel.core.result_format import wide_id_type
from kestrel.core.text import texts
from kestrel.errors import InputError
from kestrel.nightly import hiding, rings
from kestrel.nightly.lookups import aligned, kept_of
from kestrel.results.conditions import comparable
from kestrel.results.ranking import unused_name
from kestrel.results.reader import kept_names

#: A value of the column `by`, as text.
Card = str | None
WINDOW, PAST, BOTH = "window", "past", "both"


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
    hidden = None if past is None else _Hidden(window, past, by, top)
    # The jobs are without the cards that were frozen when they began, so at first none is left out here.
    frozen: list[Any] = []
    while True:
        found = window.outliers(top, batch=pattern, by=by, exclude={by: frozen} if frozen else None)
        names = "id", "score", unused_name("count", kept_names(window.report)), "reason"
        columns = cards_in(found[by]), *(found[name].to_pylist() for name in names), [WINDOW] * len(found)
        first = list(map(Pick._make, zip(*columns, strict=True)))
        picks = in_turns(first, hidden.picks(frozen) if hidden else [], top)
        if not (exclude and picks and (more := _frozen_among(window, pattern, by, picks, exclude))):
            return picks
        frozen += more


def _frozen_among(
    window: JobResult, pattern: str, by: str, picks: Sequence[Pick], exclude: Mapping[str, Any]
) -> list[Any]:
    """The values of those cards. Raises `InputError` if a frozen card has no rows, and resembles one of these."""
    ids = [pick.id for pick in picks]
    ask = partial(window.outliers, len(ids), where={"id": ids}, exclude=exclude)
    try:
        staying = ask(batch=pattern)
    except InputError:  # It may have rows on another day, which takes longer to see.
        staying = ask()
    if not (gone := set(ids).difference(staying["id"].to_pylist())):
        return []
    return list(kept_of(window.rows, np.array(list(gone), wide_id_type(window.report)))[by])


class _Hidden:
    """The second view."""

    def __init__(self, window: JobResult, past: JobResult, by: str, top: int) -> None:
        self._top, self._rows = top, hiding.find(window, past, top)
        ids = self._rows.ids
        self._cards = aligned(kept_of(window.rows, ids, past.report["query_batches"]), ids)[by]

    def picks(self, frozen: Sequence[pa.Scalar]) -> list[Pick]:
        """Its cards in their order, but for the frozen ones."""
        rows, cards = self._rows, self._cards
        if frozen:
            gone = set(cards_in(pa.chunked_array([pa.array(frozen, cards.type)])))
            stays = np.array([card not in gone for card in cards_in(cards)], bool)
            rows, cards = rows.take(stays), cards.filter(stays)
        if not len(cards):
            return []
        numbered = pc.dictionary_encode(comparable(cards).combine_chunks(), null_encoding="encode")
        counts = np.bincount(numbers := numbered.indices.to_numpy())
        chosen = rings.in_order(rows, numbers, self._top)
        return [
            Pick(
                card, int(rows.ids[at]), float(rows.distances[at, -1]), int(counts[numbers[at]]), "new", PAST
            )
            for at, card in zip(chosen, cards_in(cards.take(chosen)), strict=True)
        ]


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


def cards_in(column: pa.ChunkedArray) -> list[Card]:
    """Each value as text, which two jobs agree on though their types of integer differ."""
    return [
        text if is_valid else None
        for text, is_valid in zip(texts(column), column.is_valid().to_pylist(), strict=True)
    ]
