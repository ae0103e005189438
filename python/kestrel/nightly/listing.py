"""The tables of one list: its cards, and the evidence that outlasts its jobs."""

from collections import Counter
from collections.abc import Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.cluster.storage.results import JobResult
from kestrel.core.batch_order import matching
from kestrel.core.result_format import wide_id_type
from kestrel.nightly.lookups import aligned, kept_of, last_of, lists_of, matrix
from kestrel.nightly.settings import Settings
from kestrel.nightly.views import PAST, WINDOW, Pick, cards_in
from kestrel.results.conditions import Condition, Filter
from kestrel.results.ranking import unused_name
from kestrel.results.reader import kept_names

#: The evidence has so many of each card's worst rows.
WORST_ROWS = 3
#: They are chosen among so many times as many of the listed cards' worst rows, so a bot's card may leave another fewer.
_ROWS_READ_PER_WORST = 8
#: Amounts with more decimal places are added as floats.
_PLACES_MAX = 8


class Listing:
    """The chosen cards of the day whose batches match `pattern`."""

    def __init__(
        self,
        settings: Settings,
        window: JobResult,
        past: JobResult | None,
        pattern: str,
        picks: Sequence[Pick],
    ) -> None:
        self._window, self._past, self._pattern, self.picks = window, past, pattern, picks
        self.by, self.kept_names = settings.by, kept_names(window.report)
        self._batches = matching(window.report["batches"], [pattern])
        self._ids = np.array([pick.id for pick in picks], wide_id_type(window.report))
        self._kept = aligned(kept_of(window.rows, self._ids, self._batches), self._ids)
        amount = settings.amount or "amount"
        kind = self._kept.schema.field(amount).type if amount in self.kept_names else pa.null()
        #: The kept column that is added up, if there is one.
        self.amount = amount if any(test(kind) for test in _IS_NUMBER) else None
        #: The columns of `DAY.csv`. Any that a kept column has the name of is under its `name`.
        self.cards = self._cards()
        self.evidence = self._evidence()

    def name(self, column: str) -> str:
        """What one of the night's own columns is called."""
        return unused_name(column, self.kept_names)

    def _cards(self) -> pa.Table:
        def column(field: str, kind: pa.DataType) -> pa.Array:
            return pa.array([getattr(pick, field) for pick in self.picks], kind)

        lists, kept = lists_of(self._window.rows, self._ids), self._kept
        past = (
            last_of(lists_of(self._past.rows, self._ids)["distances"])
            if self._past
            else pa.nulls(len(kept), pa.float32())
        )
        columns = {self.by: kept[self.by], "score": column("score", pa.float32())}
        columns |= {self.name("count"): column("high_rows", pa.int64()), "id": lists["id"]}
        columns |= {name: kept[name] for name in self.kept_names}
        columns |= {"reason": column("reason", pa.string()), "k_distance": last_of(lists["distances"])}
        columns |= {"neighbors": lists["neighbors"], self.name("view"): column("view", pa.string())}
        return pa.table(columns | {self.name("past_distance"): past} | self._totals())

    def _totals(self) -> dict[str, pa.ChunkedArray]:
        """How many rows each card has that day, and the sum of their amounts."""
        rows, names = self._window.rows, list(dict.fromkeys(filter(None, (self.by, self.amount))))
        listed = Filter([Condition(self.by, "=", list(self._kept[self.by]))])
        pieces = rows.kept(names, self._batches, listed.among(rows.report)) if self.picks else ()
        found = pa.concat_tables(map(listed.passing, pieces)) if self.picks else self._kept
        place_of = {pick.card: place for place, pick in enumerate(self.picks)}
        values = {"place": pa.array(map(place_of.get, cards_in(found[self.by])), pa.int64())}
        sums: dict[str, tuple[Any, ...]] = {"day_rows": ([], "count_all")}
        scale = None
        if self.amount:
            values["amount"], scale = _addable(found[self.amount])
            sums["day_amount"] = "amount", "sum"
        # The order of a sum of floats must not depend on which node answers first.
        table = pa.table(values).take(pc.sort_indices(found["id"]))
        totals = table.group_by("place", use_threads=False).aggregate(list(sums.values())).sort_by("place")
        columns = [_without_noise(column, scale) for column in totals.drop_columns("place").columns]
        return dict(zip(map(self.name, sums), columns, strict=True))

    def _worst_rows(self) -> tuple[np.ndarray, np.ndarray]:
        """The ids of each card's listed row and of its next worst, and for each the card's place in the list."""
        places = {pick.id: place for place, pick in enumerate(self.picks)}
        if self.picks:
            top, cards = (
                _ROWS_READ_PER_WORST * WORST_ROWS * len(self.picks),
                {self.by: list(self._kept[self.by])},
            )
            found = self._window.outliers(top, where=cards, batch=self._pattern)
            place_of, counts = (
                {pick.card: place for place, pick in enumerate(self.picks)},
                Counter(places.values()),
            )
            for point, card in zip(found["id"].to_pylist(), cards_in(found[self.by]), strict=True):
                if point not in places and counts[place := place_of[card]] < WORST_ROWS:
                    places[point] = place
                    counts[place] += 1
        ids = sorted(places, key=places.__getitem__)
        return np.array(ids, self._ids.dtype), np.array([places[point] for point in ids], np.int64)

    def _evidence(self) -> pa.Table:
        """As `explain` gives it, for each card's `place` and each `view`: a row for the point, and one for each neighbour."""
        ids, places = self._worst_rows()
        tables = []
        for view, result in (WINDOW, self._window), (PAST, self._past):
            if result is None:
                continue
            lists = lists_of(result.rows, ids)
            has_row = np.asarray(lists["id"].is_valid())
            lists = lists.filter(has_row)
            near = np.column_stack([ids[has_row], matrix(lists["neighbors"]).astype(ids.dtype)])
            distances = np.column_stack([np.zeros(len(near), np.float32), matrix(lists["distances"])])
            own = {
                "place": places[has_row].repeat(near.shape[1]) + 1,
                "view": pa.array([view] * near.size, pa.string()),
                "point": near[:, 0].repeat(near.shape[1]),
                "rank": np.tile(np.arange(near.shape[1]), len(near)),
                "distance": distances.ravel(),
            }
            tables.append(
                pa.table({self.name(name): values for name, values in own.items()} | {"id": near.ravel()})
            )
        table = pa.concat_tables(tables)
        table = table.take(pc.sort_indices(table[self.name("place")]))
        named = table["id"].to_numpy()
        kept = aligned(kept_of(self._window.rows, named), named)
        for name in self.kept_names:
            table = table.append_column(name, kept[name])
        return table


def _addable(amounts: pa.ChunkedArray) -> tuple[pa.ChunkedArray, int | None]:
    """Floats as they are written, and if they have few decimal places, times the power of ten that makes them whole.

    Whole numbers add up exactly, where 19.99 and -19.98 would give 0.00999999999999801.
    """
    if not pa.types.is_floating(amounts.type):
        return amounts, None
    if amounts.type != pa.float64():
        amounts = amounts.cast(pa.float32()).cast(pa.string()).cast(pa.float64())
    finite = amounts.filter(pc.is_finite(amounts)).to_numpy()
    for scale in (10**places for places in range(_PLACES_MAX + 1)):
        if (
            np.abs(finite).max(initial=0) < 2**53 / scale
            and (np.rint(finite * scale) / scale == finite).all()
        ):
            return pc.round(pc.multiply(amounts, scale)), scale
    return amounts, None


def _without_noise(sums: pa.ChunkedArray, scale: int | None) -> pa.ChunkedArray:
    """Undoes the `scale` of `_addable`. Without one, adding has spoilt the last digits of floats."""
    if not pa.types.is_floating(sums.type):
        return sums
    if scale:
        return pc.divide(sums, scale)
    return pa.chunked_array([[each and float(f"{each:.13g}") for each in sums.to_pylist()]], sums.type)


_IS_NUMBER = pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal
