"""Which value a user's misspelt one may have been meant for.

A value matches only as it is written. All of this serves to refuse, and never to match.
"""

import itertools
import re
import unicodedata
from collections.abc import Callable, Collection, Iterator, Sequence
from decimal import Decimal
from typing import Any, NamedTuple

import pyarrow as pa

from kestrel.core.text import texts
from kestrel.results.conditions import as_text, comparable, spellings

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
#: A spreadsheet keeps this many digits of a number, and makes the others 0.
_DIGITS_KEPT = 15
_ZEROED = re.compile(rf"[1-9]\d{{{_DIGITS_KEPT - 1}}}0+")


class NearMiss(NamedTuple):
    """A user's value, and the text of a point's that it resembles."""

    value: Any
    twin: str
    #: Whether they differ only in the last digits, which a spreadsheet may have made 0.
    is_zeroed: bool = False


#: How a near miss differs from its twin, and what to do.
REMEDY = (
    "differs only in spaces, marks, accents, letter case, zeros or a remark; write each value alone and just as "
    "it is listed, or remove it if it means something else"
)


def canonical(text: str) -> str:
    """What is left of a value without spaces, quotes, marks, accents, letter case, leading zeros and number formats."""
    folded = unicodedata.normalize("NFKD", text).casefold()
    if number := _NUMBER.fullmatch(folded):
        folded = f"{Decimal(number[1].replace(',', '.')).normalize():f}"
    return _LEADING_ZEROS.sub("", _MARKS.sub("", folded).removeprefix("0x")) or folded.strip()


def forms(text: str) -> tuple[str, str]:
    """Two values that share one resemble each other. The second finds the zeros of a later group, as in `12-0045`."""
    return canonical(text), _LEADING_ZEROS.sub("", text)


def is_regrouped(one: str, other: str) -> bool:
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


def is_zeroed(text: str) -> bool:
    """Whether a spreadsheet could have made it of a longer number than it keeps."""
    return bool(_ZEROED.fullmatch(text))


def is_long_number(text: str) -> bool:
    """Whether it has more digits than a spreadsheet keeps."""
    return len(text) > _DIGITS_KEPT and text.isdecimal()


def unexplained(misses: Sequence[NearMiss], usual: Collection[str]) -> list[NearMiss]:
    """Leaves out those that could well be cards of their own, to judge by a sample of the column.

    Where cards are dense, nearly any absent one resembles another. Its format then tells it from a slip, and no digit does.
    """
    formats, letters = set(map(_outline, usual)), "".join(usual)
    has_upper, has_lower = letters != letters.lower(), letters != letters.upper()
    starts = [text[:-1] for text in usual if is_long_number(text)]
    is_dense = len(set(starts)) < len(starts)

    def could_be_a_card(miss: NearMiss) -> bool:
        text = as_text(miss.value)
        has_usual_case = (has_upper or text == text.lower()) and (has_lower or text == text.upper())
        return is_dense if miss.is_zeroed else has_usual_case and _outline(text) in formats

    return [miss for miss in misses if not could_be_a_card(miss)]


def _outline(text: str) -> str:
    """Its marks and spaces, with `x` for each letter or digit."""
    return re.sub(r"[^\W_]", "x", text)


def siblings(number: str) -> list[str]:
    """The numbers that differ from it in the last digit, and itself."""
    return [f"{number[:-1]}{digit}" for digit in range(10)]


def guesses(column: str, text: str) -> set[str]:
    """The codes that a text may stand for, beside its own `forms`: another format of its number, or a card beside a remark.

    A run counts only beside a word, since `A1011-2` is as likely a card of its own as a remark on `A1011`.
    """
    runs = (run for run in _runs_in(text) if "w" in _format(text.replace(run, " ", 1)))
    found = canonical(text), canonical(text).removesuffix(canonical(column)), *parts_of(text), *runs
    padded = [f"{text}0"] if re.fullmatch(r"\d+\.\d+", text) else []
    return {guess for guess in (*found, *padded) if _DIGITS.search(guess)}


def near_misses(column: str, values: Sequence[Any], others: pa.ChunkedArray) -> list[NearMiss]:
    """Those of a column's `values` that resemble one of `others`. Some point may have such a value too: see `first_true`."""
    kind, shown = others.type, texts(pa.chunked_array([comparable(others).unique()]))
    found = []
    numbers = (text for text in shown if is_long_number(text))
    if by_start := {text[:_DIGITS_KEPT].ljust(len(text), "0"): text for text in numbers}:
        twins = ((value, by_start.get(as_text(value).strip())) for value in values)
        found = [NearMiss(value, twin, is_zeroed=True) for value, twin in twins if twin]
    # A column of any other type than text or bytes refuses what it cannot parse.
    readings = [(text, text) for text in shown]
    if kind in (pa.binary(), pa.large_binary()) or pa.types.is_fixed_size_binary(kind):
        readings += [(bytes.fromhex(text).decode(errors="replace"), text) for text in shown]
    elif kind not in (pa.string(), pa.large_string()):
        return found
    return found + _misspelt(column, values, shown, readings)


def _misspelt(
    column: str, values: Sequence[Any], shown: list[str], readings: list[tuple[str, str]]
) -> list[NearMiss]:
    twins: dict[str, list[str]] = {}
    for reading, text in readings:
        for form in set(forms(reading)):
            twins.setdefault(form, []).append(text)
    twins.pop("", None)
    # Among names such as `Shell Station`, one word is no sign of a remark.
    every_word, header = not any(" " in text.strip() for text in shown), canonical(column)
    # Nor is a value in the column's own format, unless it has a word beside a number.
    formats = {each for each in map(_format, shown) if not {"w", "9"} <= {*each}}
    folded = {text.casefold(): text for text in shown}

    def twin_of(value: Any) -> str | None:
        whole, unpadded = forms(text := as_text(value))
        parts = map(canonical, parts_of(text, every_word=every_word))
        # A file that does not end its last line runs into the header of one that is joined to it.
        own = whole, unpadded, whole.removesuffix(header), *parts
        found = (twin for form in own for twin in twins.get(form, ()))
        runs = () if _format(text) in formats else _runs_in(text.casefold())
        every = itertools.chain(found, filter(None, map(folded.get, runs)))
        return next((twin for twin in every if not is_regrouped(text, twin)), None)

    return [NearMiss(value, twin) for value in values if (twin := twin_of(value))] if twins else []


def first_true(suspects: Sequence[NearMiss], held: Callable[[list[Any]], Collection[str]]) -> NearMiss | None:
    """The first whose value no point has. `held` gives the texts of those of some values that some point has.

    Where cards are numbered one after another, any two have the same first digits, and that is no sign.
    """
    beside = [number for each in suspects if each.is_zeroed for number in siblings(each.twin)]
    exact = set(held([*(each.value for each in suspects), *beside])) if suspects else set()
    for each in suspects:
        text = as_text(each.value)
        if each.is_zeroed and (text.strip() == each.twin or len(exact.intersection(siblings(each.twin))) > 1):
            continue
        if exact.isdisjoint(spellings([text])):
            return each
    return None
