"""Picks the rows that have any of a user's values out of a whole dataset, and notices values that only resemble a row's."""

from collections.abc import Callable, Collection, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.core.text import texts
from kestrel.io.keys import hashes
from kestrel.results import resemblance
from kestrel.results.conditions import Condition, Filter, comparable, value_set
from kestrel.results.resemblance import NearMiss

#: Guesses are made for this many values of each kind. Those of the rarest lengths go first, since a remark makes one.
_GUESSED_MAX = 1 << 13
#: Among a hundred million cards, a few have the first digits of an unrelated one. So at least this share of the values
#: that a spreadsheet could have made must have such a twin.
_ZEROED_SHARE_MIN = 0.01
#: Without twins, the values must have so many zeros beyond a spreadsheet's digits. Chance gives them once in 10,000.
_ZEROS_MIN = 4


class Sought:
    """One column's values, as `written_values` gives them. `kind` is the column's type, if it is a plain one."""

    def __init__(self, column: str, values: list[str | None], kind: pa.DataType | None) -> None:
        self._column, self._test, self._kind = column, Filter([Condition(column, "=", values)]), kind
        self._texts = pa.array(values, pa.large_string()).drop_null()
        self._matched: list[pa.Array] = []
        self._similar: list[pa.Array] = []
        #: Whether `numbers` are the loose `keys.hashes` of text or bytes, and not integers.
        self.is_hashed = kind in (pa.string(), pa.binary(), pa.uuid())
        #: A row that has none of these has none of the values, and resembles none. None if a node cannot tell so.
        self.numbers: np.ndarray | None = None
        self._telling = np.zeros(0, np.uint64)
        self._guessed: list[str] = []
        self._zeroed: list[str] = []
        if self.is_hashed or (kind is not None and pa.types.is_integer(kind)):
            self._test.passing(pa.table({column: pa.array([], kind)}))  # It words the error.
            wanted = self._typed(values)
            guesses = self._typed(self._guess()) if column != "id" else wanted[:0]
            self._telling = np.unique(np.concatenate([self._numbers_of(each) for each in (wanted, guesses)]))
            self.numbers = None if wanted.null_count and column != "id" else self._telling

    def _typed(self, values: Sequence[str | None]) -> pa.Array:
        return value_set(pa.chunked_array([], self._kind), list(values))

    def _numbers_of(self, values: pa.Array) -> np.ndarray:
        values = values.drop_null()
        return hashes(values, loosely=True) if self.is_hashed else values.to_numpy().astype(np.uint64)

    def _guess(self) -> list[str]:
        if self._kind == pa.string():
            lengths = pc.binary_length(self._texts).to_numpy()
            rarest = np.argsort(np.bincount(lengths)[lengths], kind="stable")[:_GUESSED_MAX]
            self._guessed = self._texts.take(rarest).to_pylist()
        if self._kind in (pa.string(), pa.int64(), pa.uint64()):
            ending = self._texts.filter(pc.ends_with(self._texts, "0")).to_pylist()
            zeroed = [text for text in ending if resemblance.is_zeroed(text)]
            self._zeroed = zeroed[:: 1 + len(zeroed) // _GUESSED_MAX]
        guesses = [guess for text in self._guessed for guess in resemblance.guesses(self._column, text)]
        # A sibling of 19 digits may not fit the column's type.
        return guesses + [
            each for text in self._zeroed if len(text) < 19 for each in resemblance.siblings(text)
        ]

    def passing(self, rows: pa.Table) -> pa.Table:
        """Those that have one of the values. Arrow hashes the values anew at each call, so give it many rows at once."""
        passing = self._test.passing(rows)
        self._matched.append(matched := comparable(passing[self._column]).unique())
        if len(passing) < len(rows) and len(self._telling):
            others = comparable(rows[self._column]).unique().drop_null()
            others = others.filter(pc.invert(pc.is_in(others, matched)))
            self._similar.append(others.filter(self._share_a_number(others, self._telling)))
        return passing

    def _share_a_number(self, values: pa.Array, numbers: np.ndarray) -> np.ndarray:
        is_among = np.isin(self._numbers_of(values), numbers)
        return is_among[::2] | is_among[1::2] if self.is_hashed else is_among

    def matched(self) -> int:
        """How many of the values the rows so far have."""
        return len(pa.chunked_array(self._matched).unique()) if self._matched else 0

    def zeroed_beyond_guessing(self) -> str | None:
        """Once it has seen all the rows: a value that a spreadsheet has plainly zeroed, where no twin was looked for.

        It does that to every long number of a file, and leaves too many digits of 0 for chance.
        """
        numbers = list(filter(resemblance.is_long_number, self._texts.to_pylist()))
        zeroed = [
            text for text in numbers if resemblance.is_zeroed(text) and (len(text) > 16 or not self._zeroed)
        ]
        if 2 * len(zeroed) <= len(numbers) or sum(len(text) - 15 for text in zeroed) < _ZEROS_MIN:
            return None
        matched = texts(pa.chunked_array(self._matched)) if self._matched else []
        return zeroed[0] if self._column != "id" and set(zeroed).isdisjoint(matched) else None

    def near_miss(self, usual: Callable[[], Collection[str]] = tuple) -> NearMiss | None:
        """Once it has seen all the rows: a value that none has, and that resembles the value of one which stays.

        `usual` gives some of the column's distinct values.
        """
        if not any(map(len, self._similar)) or self._kind == pa.uuid():
            return None
        similar = pa.chunked_array(self._similar).unique()
        values = self._guessed + self._zeroed
        if self._kind == pa.string():
            is_alike = self._share_a_number(self._texts, self._numbers_of(similar))
            values += self._texts.filter(is_alike).to_pylist()
        elif self.is_hashed:
            values = self._texts.to_pylist()
        suspects = resemblance.near_misses(
            self._column, list(dict.fromkeys(values)), pa.chunked_array([similar])
        )
        if sum(each.is_zeroed for each in suspects) < _ZEROED_SHARE_MIN * len(self._zeroed):
            suspects = [each for each in suspects if not each.is_zeroed]

        def among_rows(some: list[Any]) -> list[str]:
            seen = pa.table({self._column: pa.chunked_array([*self._matched, similar])})
            return texts(Filter([Condition(self._column, "=", some)]).passing(seen)[self._column])

        return resemblance.first_true(
            resemblance.unexplained(suspects, usual()) if suspects else [], among_rows
        )
