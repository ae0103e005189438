"""Which of a user's values some point has, and the refusal of those that were meant for a point but miss it.

Values are compared with the points that are about to be listed, since no other miss can change the list. So the cost
does not grow with the result.
"""

from collections.abc import Iterator, Sequence
from typing import Any

import pyarrow as pa

from kestrel.core.text import texts
from kestrel.errors import InputError
from kestrel.io.value_list import quoted
from kestrel.results.conditions import Condition, Filter, as_text, comparable, spellings
from kestrel.results.reader import Rankable, with_typed_ids
from kestrel.results.resemblance import REMEDY, first_true, forms, is_regrouped, near_misses, parts_of

#: A node picks the rows of up to this many values in one scan. For more, the client would fetch whole columns.
SOUGHT_AT_ONCE = 1 << 17
#: Arrow hashes the values anew for each table that it tests, so small pieces are gathered up to this many rows.
_ROWS_AT_ONCE = 1 << 22
#: A wanted value that no point has is compared with this many of its column's, which takes about a second.
_VALUES_COMPARED = 1 << 18

#: Shorter words that differ in one letter are commonly both meant, as Iran and Iraq are.
_MISTYPED_LETTERS_MIN = 5


def held(result: Rankable, column: str, values: list[Any], batches: Sequence[str] = ()) -> pa.ChunkedArray:
    """Those of `values` that some point of `batches` has, once each. A cluster's nodes send only such points."""
    sought, names = Filter([Condition(column, "=", values)]), [column] * (column != "id")

    def pieces() -> Iterator[pa.Table]:
        among = sought.among(result.report)
        if not (among and result.has_batches):
            yield from result.kept(names, batches)
            return
        for start in range(0, len(among.numbers) or 1, SOUGHT_AT_ONCE):
            some = among.numbers[start : start + SOUGHT_AT_ONCE]
            yield from result.kept(names, batches, among._replace(numbers=some))

    def distinct(gathered: list[pa.Table]) -> list[pa.Array]:
        passing = sought.passing(with_typed_ids(result, pa.concat_tables(gathered)))
        return [pa.chunked_array([*found, comparable(passing[column]).unique()]).unique()]

    found: list[pa.Array] = []
    gathered: list[pa.Table] = []
    rows = 0
    for piece in pieces():
        if rows >= _ROWS_AT_ONCE:
            found, gathered, rows = distinct(gathered), [], 0
        gathered.append(piece)
        rows += len(piece)
    return pa.chunked_array(distinct(gathered))


def refuse_near_misses(
    result: Rankable, excluded: Condition, listed: pa.ChunkedArray, batches: Sequence[str]
) -> None:
    """Raises `InputError` for a value that no point of `batches` has, if it resembles one of the `listed` values."""
    column = excluded.column

    def among_points(values: list[Any]) -> list[str]:
        return texts(held(result.with_listed_rows(), column, values, batches))

    if miss := first_true(near_misses(column, excluded.values, listed), among_points):
        raise InputError(
            f"no point has {quoted(miss.value)} for its {column}, but {miss.twin!r} would be listed, which {REMEDY}"
        )


def refuse_misspelt(
    result: Rankable, wanted: Condition, listed: pa.ChunkedArray, batches: Sequence[str]
) -> None:
    """Raises `InputError` for a value that no point of `batches` has, if some have nearly that.

    `listed` are the values of the points that were found, which need no look.
    """
    name, shown = wanted.column, set(texts(listed))
    if listed.type not in (pa.string(), pa.large_string()):
        return
    written = (as_text(each) for each in wanted.values if each is not None)
    if not (values := [each for each in written if each and shown.isdisjoint(spellings([each]))]):
        return
    exact = set(texts(held(result, name, values, batches)))
    absent = {
        form: value for value in values if exact.isdisjoint(spellings([value])) for form in forms(value)
    }
    words = {less: value for form, value in absent.items() for less in _less_a_letter(form)}
    for twin in _some_values(result, name, batches) if absent else ():
        own = forms(twin)
        near = [*map(absent.get, own), *map(words.get, _less_a_letter(own[0]) if words else ())]
        for value in (value for value in near if value and not is_regrouped(value, twin)):
            raise InputError(
                f"no point has {value!r} for its {name}, but some have {twin!r}; write it just as it is listed, "
                f"or if you mean that very value, put it in quotes, as in \"{name} = '{value}'\""
            )


def _some_values(result: Rankable, name: str, batches: Sequence[str]) -> Iterator[str]:
    """The distinct values of each of a column's first pieces."""
    rows = count = 0
    for piece in result.kept([name], batches):
        distinct = piece[name].drop_null().unique()[: _VALUES_COMPARED - count]
        yield from texts(pa.chunked_array([distinct]))
        if (rows := rows + len(piece)) >= _ROWS_AT_ONCE or (
            count := count + len(distinct)
        ) >= _VALUES_COMPARED:
            return


def _less_a_letter(form: str) -> list[str]:
    """Two words that share one of these are a slip of the hand apart. Numbers that near are simply other numbers."""
    is_word = form.isalpha() and len(form) >= _MISTYPED_LETTERS_MIN
    return [form[:at] + form[at + 1 :] for at in range(len(form) + 1)] if is_word else []


def refuse_lists(result: Rankable, condition: Condition) -> None:
    """Raises `InputError` for a `--where` such as `card=C1,C2`, if no point has that value and some have a part of it."""
    name = condition.column
    if (result.report.get("kept") or {}).get(name) != "string":
        return
    for value in condition.bare_values():
        if parts := [part for part in parts_of(value) if part not in condition.values]:
            found = set(texts(held(result, name, [value, *parts])))
            if found and found.isdisjoint(spellings([value])):
                raise InputError(
                    f"no point has {value!r} for its {name}, but some have {min(found)!r}; give each value a --where "
                    f"of its own, or put that very value in quotes, as in \"{name} {condition.operator} 'a,b'\""
                )
