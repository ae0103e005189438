"""Which of a user's values some point has, and the refusal of those that were meant for a point but miss it.

A value matches only as it is written. `canonical` serves to refuse, and never to match. It is applied to the points
that are about to be listed, since no other miss can change the list, so its cost does not grow with the result.
"""

import itertools
import re
import unicodedata
from collections.abc import Iterator, Sequence
from decimal import Decimal
from typing import Any

import pyarrow as pa

from kestrel.core.text import texts
from kestrel.errors import InputError
from kestrel.io.value_list import quoted
from kestrel.results.conditions import Condition, Filter, as_text, comparable, spellings
from kestrel.results.reader import Rankable, with_typed_ids

#: A node picks the rows of up to this many values in one scan. For more, the client would fetch whole columns.
SOUGHT_AT_ONCE = 1 << 17
#: Arrow hashes the values anew for each table that it tests, so small pieces are gathered up to this many rows.
_ROWS_AT_ONCE = 1 << 22
#: A wanted value that no point has is compared with this many of its column's, which takes about a second.
_VALUES_COMPARED = 1 << 18

#: A number with a fraction or an exponent, perhaps in quotes. In `1.000` the point may mark thousands.
_NUMBER = re.compile(r"\W*(?!\d{1,3}[.,]\d{3}\W*\Z)(\d+(?:[.,]\d+|(?=e))(?:e[-+]?\d{1,2})?)\W*")
_MARKS = re.compile(r"[\W_]+")
_LEADING_ZEROS = re.compile(r"(?<!\d)0+(?=\d)")
_DIGITS = re.compile(r"(\d+)")
_WORD = re.compile(r"[\w.+-]+")
_GROUPED_DIGITS = re.compile(r"(?<!\w)\d+(?: \d+)+(?!\w)")
_ITEM = re.compile(r"[^,;|\t\r\n]+")
#: Where a remark may meet a value: at a mark, or between a digit and a word.
_PIECE = re.compile(r"[^\W\d_]{4,}|(?:\d|[^\W\d_]{1,3}(?![^\W\d_]))+")
#: A longer text is no value with a remark, and its runs would be many.
_PIECES_MAX = 24
#: Shorter words that differ in one letter are commonly both meant, as Iran and Iraq are.
_MISTYPED_LETTERS_MIN = 5


def canonical(text: str) -> str:
    """What is left of a value without spaces, quotes, marks, accents, letter case, leading zeros and number formats."""
    folded = unicodedata.normalize("NFKD", text).casefold()
    if number := _NUMBER.fullmatch(folded):
        folded = f"{Decimal(number[1].replace(',', '.')).normalize():f}"
    return _LEADING_ZEROS.sub("", _MARKS.sub("", folded).removeprefix("0x")) or folded.strip()


def _forms(text: str) -> tuple[str, str]:
    """Two values that share one resemble each other. The second finds the zeros of a later group, as in `12-0045`."""
    return canonical(text), _LEADING_ZEROS.sub("", text)


def _is_regrouped(one: str, other: str) -> bool:
    """Whether they have one format and the same digits, in other groups. `10.1.11.1` is no spelling of `10.11.1.1`."""
    ones, others = _DIGITS.split(one), _DIGITS.split(other)
    return one != other and ones[::2] == others[::2] and "".join(ones[1::2]) == "".join(others[1::2])


def parts_of(text: str, *, every_word: bool = False) -> list[str]:
    """The values that a text would name if it were a list, or cards with a remark."""
    if text.isalnum():
        return []
    items = [item.strip(" '\"()[]{}") for item in _ITEM.findall(text)]
    words = [word.strip(".") for word in _WORD.findall(text) if every_word or re.search(r"\d", word)]
    words += _GROUPED_DIGITS.findall(text)
    return [part for part in (*(items if len(items) > 1 else ()), *words) if part not in ("", text.strip())]


def _runs_in(text: str) -> Iterator[str]:
    """Each stretch of the text, but the whole, that begins and ends with a word or a number."""
    spans = [piece.span() for piece in itertools.islice(_PIECE.finditer(text), _PIECES_MAX)]
    runs = (text[first[0] : last[1]] for first, last in itertools.combinations_with_replacement(spans, 2))
    return (run for run in runs if run != text)


def _format(text: str) -> str:
    """Its marks, with `w` for each word and `9` for each number or code."""
    return _PIECE.sub(lambda piece: "w" if piece[0].isalpha() else "9", text)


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
    """Raises `InputError` for a value that no point of `batches` has, if it resembles one of the `listed` values.

    Only text and bytes need this. A column of any other type refuses what it cannot parse.
    """
    column, distinct = excluded.column, pa.chunked_array([comparable(listed).unique()])
    shown = texts(distinct)
    readings = [(text, text) for text in shown]
    if listed.type in (pa.binary(), pa.large_binary()) or pa.types.is_fixed_size_binary(listed.type):
        readings += [(bytes.fromhex(text).decode(errors="replace"), text) for text in shown]
    elif listed.type not in (pa.string(), pa.large_string()):
        return
    twins: dict[str, list[str]] = {}
    for reading, text in readings:
        for form in set(_forms(reading)):
            twins.setdefault(form, []).append(text)
    twins.pop("", None)
    # Among names such as `Shell Station`, one word is no sign of a remark.
    every_word, header = not any(" " in text.strip() for text in shown), canonical(column)
    # Nor is a value in the column's own format, unless it has a word beside a number.
    formats = {each for each in map(_format, shown) if not {"w", "9"} <= {*each}}
    folded = {text.casefold(): text for text in shown}

    def twin_of(value: Any) -> str | None:
        whole, unpadded = _forms(text := as_text(value))
        parts = map(canonical, parts_of(text, every_word=every_word))
        # A file that does not end its last line runs into the header of one that is joined to it.
        forms = whole, unpadded, whole.removesuffix(header), *parts
        found = (twin for form in forms for twin in twins.get(form, ()))
        runs = () if _format(text) in formats else _runs_in(text.casefold())
        every = itertools.chain(found, filter(None, map(folded.get, runs)))
        return next((twin for twin in every if not _is_regrouped(text, twin)), None)

    suspects = [(value, twin) for value in excluded.values if (twin := twin_of(value))] if twins else []
    if not suspects:
        return
    exact = set(texts(held(result.with_listed_rows(), column, [value for value, _ in suspects], batches)))
    for value, twin in suspects:
        if exact.isdisjoint(spellings([as_text(value)])):
            raise InputError(
                f"no point has {quoted(value)} for its {column}, but {twin!r} would be listed, which differs only in "
                "spaces, marks, accents, letter case, zeros or a remark; write each value alone and just as it is "
                "listed, or remove it if it means something else"
            )


def refuse_misspelt(
    result: Rankable, wanted: Condition, listed: pa.ChunkedArray, batches: Sequence[str]
) -> None:
    """Raises `InputError` for a value that no point of `batches` has, if some have nearly that.

    `listed` are the values of the points that were found, which need no look.
    """
    name, shown = wanted.column, set(texts(listed))
    values = [each for each in wanted.values if isinstance(each, str) and shown.isdisjoint(spellings([each]))]
    if listed.type not in (pa.string(), pa.large_string()) or not (values := list(filter(None, values))):
        return
    exact = set(texts(held(result, name, values, batches)))
    absent = {
        form: value for value in values if exact.isdisjoint(spellings([value])) for form in _forms(value)
    }
    words = {less: value for form, value in absent.items() for less in _less_a_letter(form)}
    for twin in _some_values(result, name, batches) if absent else ():
        forms = _forms(twin)
        near = [*map(absent.get, forms), *map(words.get, _less_a_letter(forms[0]) if words else ())]
        for value in (value for value in near if value and not _is_regrouped(value, twin)):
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
