"""Gives the cells of CSV files their types, by each column's role.

A library's guesses at types would round a feature twice, and would change a card's number or a key such as 007.
"""

import bisect
import contextlib
import re
from collections.abc import Iterator, Sequence
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from kestrel.core.text import is_rounded
from kestrel.errors import InputError
from kestrel.io import csv_text

_INTEGER = r"^(0|-?[1-9]\d*)$"
_NUMBER = r"^[-+]?(\d+[.,]?\d*|[.,]\d+)([eE][-+]?\d+)?$"
#: A number that is surely an amount: it has no zero in front, and no more whole digits than float64 holds.
_AMOUNT = r"^-?(0|[1-9]\d{0,14})(\.\d+)?([eE][-+]\d{1,3})?$"
#: How pandas writes a card once its column has a blank. Below 2^53 it has lost no digit.
_CARD_AS_FLOAT = r"^[1-8]\d{15}\.0$"
#: Its mark may be a decimal one, or may separate thousands.
_AMBIGUOUS = r"^[-+]?[1-9]\d{0,2}[.,]\d{3}$"
#: What programs write for a boolean. As a feature it is 1 or 0.
_FLAGS = {"(?i)^true$": "1", "(?i)^false$": "0"}
#: What stands for an amount that is absent, and for such an id.
_NO_AMOUNT = f"{csv_text.MISSING}|^nan$"
_NO_ID = f"{_NO_AMOUNT}|^(none|nil|<na>|undefined|unknown|missing|[-.?]+)$"
#: How a spreadsheet shortens a whole number of 12 to 19 digits, R one of 16, and pandas a longer one.
_SHORTENED_CARD = r"^\d([.,]\d+)?(E\+1[1-8]|e\+15)$|^[2-9]\.\d{12,}e\+1[6-8]$"
_TOTAL = re.compile(r"(grand |sub[- ]?)?(total|sum)s?:?", re.IGNORECASE)


class CsvFile:
    """The cells of one file."""

    def __init__(self, path: str, lines: Iterator[str]) -> None:
        self._path = path
        self._separator, self._cells, self._lines, self._hidden = csv_text.split(path, lines)
        #: The columns, with types that serve only to choose their roles. Spreadsheets leave some without names or values.
        self.schema = pa.schema(
            (name, _rough_type(cells))
            for name, cells in zip(self._cells.column_names, self._cells.columns, strict=True)
            if name or cells.null_count < len(cells)
        )
        self._is_row = np.zeros(len(self._cells), bool)
        for cells in self._cells.columns:
            self._is_row |= np.asarray(cells.is_valid(), bool)
        #: Words the first feature that `batches` found missing, and gave as null.
        self.fault = ""
        #: Words the first one whose whole digits it changed.
        self.rounding = ""

    def is_empty(self) -> bool:
        """Whether no row has a value."""
        return not (self._is_row.any() or self._hidden)

    def choose(self, vectors: Sequence[str], ids: str | None, is_last: bool) -> None:
        """Settles how the features are written. Raises `InputError` for a row that may or may not be a point."""
        features = set(map(self._cells.schema.get_field_index, vectors))
        for places, (first, last) in self._hidden.items():
            if features <= places:
                raise csv_text.stray_quote(self._path, first, f"it takes in the rows up to line {last}")
        self._proven = self._proven_mark(vectors)
        self._mark = self._proven or self._usual_mark(vectors)
        is_row, count = self._is_row, int(self._is_row.sum())
        if ids is None and not is_row[: count if is_last else None].all():
            raise InputError(
                f"{self._path}: line {self._lines[is_row.argmin()]} has no values, and leaving it out would "
                "renumber the rows after it; remove it and any titles, fill it in, or add a column of ids"
            )
        if count and _TOTAL.fullmatch(label := self._cells[0][np.flatnonzero(is_row)[-1]].as_py() or ""):
            raise InputError(
                f"{self._path} ends with a row called {label!r}; remove it, or if it is a point, move it up"
            )
        if ids is not None:
            self._refuse_totals_among(self._cells[ids])

    def blank_missing_ids(self, ids: str) -> None:
        """For an input that `has_numbered_ids`."""
        place = self._cells.schema.get_field_index(ids)
        self._cells = self._cells.set_column(place, ids, _without_gaps(self._cells[ids], _NO_ID))

    def _refuse_totals_among(self, ids: pa.ChunkedArray) -> None:
        """Among words, `total` is a key like any other. Among ids that all have digits, it is a spreadsheet's sum."""
        is_total = pc.match_substring_regex(ids, f"(?i)^{_TOTAL.pattern}$")
        if (row := pc.index(is_total, True).as_py()) >= 0 and _all_match(
            ids.filter(pc.invert(is_total)), r"\d"
        ):
            place = f": line {self._lines[row]} is" if self._is_row[row + 1 :].any() else " ends with"
            raise InputError(
                f"{self._path}{place} a row called {ids[row].as_py()!r}; "
                "remove it, or if it is a point, give it another id"
            )

    def refuse_rounded(self, name: str) -> None:
        """Raises `InputError` if a column that should hold integers, such as cards, has lost their last digits."""
        cells = self._cells[name]
        for row in np.flatnonzero(pc.match_substring(cells, "e", ignore_case=True).fill_null(False)):
            if is_rounded(cell := cells[row].as_py()):
                raise InputError(
                    f"{self._path}: line {self._lines[row]} has {cell} under {name!r}, "
                    "which a program has rounded; export it again, with that column as text"
                )

    def may_hold_cards(self, name: str) -> bool:
        """Whether most of a column's cells, and all its numbers, are whole, and some are shortened as a card would be."""
        cells = _without_gaps(self._cells[name], _NO_ID).drop_null()
        if not pc.any(pc.match_substring_regex(cells, _SHORTENED_CARD)).as_py():
            return False
        cards = rf"^\d+$|{_SHORTENED_CARD}|e\+14$"  # R shortens some cards of 15 digits, and exactly.
        others = cells.filter(pc.invert(pc.match_substring_regex(cells, cards)))
        return 2 * len(others) < len(cells) and not pc.any(pc.match_substring_regex(others, _NUMBER)).as_py()

    def batches(self, vectors: Sequence[str], others: pa.Schema) -> Iterator[list[pa.Array]]:
        """The columns of `vectors` as float32 or lists of it, and then the `others` in their types."""
        marks, start = (
            {field.name: self._own_mark(field.name) for field in others if field.type == pa.float64()},
            0,
        )
        for block in self._cells.to_batches():
            rows = start + np.flatnonzero(self._is_row[start : start + len(block)])
            cells, start = block.take(rows - start), start + len(block)
            yield [self._floats(name, rows, cells[name]) for name in vectors] + [
                _as_kept(_with_points(cells[field.name], marks.get(field.name, ".")), field.type)
                for field in others
            ]

    def numbers(self, name: str) -> list[pa.Array]:
        """The cells of a column of ids or kept values, with decimal points."""
        return list(_with_points(self._cells[name], self._own_mark(name)).chunks)

    def _own_mark(self, name: str) -> str:
        own = "." if self._separator == "," else self._proven_mark([name])
        return self._proven or own or self._usual_mark([name])

    def _proven_mark(self, names: Sequence[str]) -> str:
        """The decimal mark of the first of these columns' values that can mean only one thing, as 1,5 can and 1,500 cannot."""
        for cells in (chunk for name in names for chunk in self._cells[name].chunks):
            marked = cells.filter(pc.match_substring_regex(cells, r"^[-+]?\d*[.,]\d*([eE][-+]?\d+)?$"))
            if len(proofs := marked.filter(pc.invert(pc.match_substring_regex(marked, _AMBIGUOUS)))):
                return "," if "," in proofs[0].as_py() else "."
        return ""

    def _usual_mark(self, names: Sequence[str]) -> str:
        """A point, unless 1.250 may be over a thousand: among semicolons, or without commas between cells, beside 990."""
        has_whole = (
            pc.any(pc.match_substring_regex(self._cells[name], _INTEGER)).as_py()
            and not _all_match(self._cells[name], _INTEGER)
            for name in names
        )
        return "." if self._separator == "," or (self._separator != ";" and not any(has_whole)) else ""

    def _floats(self, name: str, rows: NDArray[np.intp], cells: pa.Array) -> pa.Array:
        def fault(at: int) -> str:
            found = repr(cells[at].as_py()[:40]) if cells[at].is_valid else "nothing"
            remedy = "mend it, remove any titles and notes, or name the features in --vector-column"
            if " ..." in (cells[at].as_py() or "") and found.startswith("'["):
                remedy = "it was printed with ... in place of most values, so write the vectors to Parquet"
            elif re.search(r"\d,\d" if found.startswith("'[") else r"\d[.,]\d{3}\b|\d,\d", found):
                remedy = "write it with no separator of thousands, and with the decimal mark that other values show"
            return (
                f"{self._path}: line {self._lines[rows[at]]} has {found} under {name!r}, "
                f"where a plain number is needed; {remedy}"
            )

        values, kind = _with_points(cells, self._mark), pa.float32()
        if pa.types.is_list(self.schema.field(name).type):
            values, kind = _items(cells), pa.list_(kind)
        elif _cast(values, kind) is None:
            values = pc.if_else(pc.match_substring_regex(cells, csv_text.MISSING), None, values)
            for flag, number in _FLAGS.items():
                values = pc.replace_substring_regex(values, flag, number)
        if (floats := _cast(values, kind)) is None:
            is_faulty = lambda end: _cast(values[: end + 1], kind) is None
            raise InputError(fault(bisect.bisect_left(range(len(values)), True, key=is_faulty)))
        if floats.null_count:
            self.fault = self.fault or fault(floats.is_null().index(True).as_py())
        texts, rounded = (values, floats) if kind == pa.float32() else (values.flatten(), floats.flatten())
        owners = np.arange(len(values)) if texts is values else pc.list_parent_indices(values).to_numpy()
        if not self.rounding and (at := _first_changed(texts, rounded, owners)) is not None:
            row = rows[owners[at]]
            self.rounding = (
                f"{self._path}: line {self._lines[row]} has {texts[at]} under {name!r}, which float32 cannot hold "
                "exactly; subtract a common offset, or allow rounding with --round-float64 (in Python, round_float64=True)"
            )
        return floats


def _first_changed(texts: pa.Array, floats: pa.Array, owners: NDArray[np.intp]) -> int | None:
    """The place of the first whole number that float32 changes. `owners` has each value's row, in order.

    Where most of a coordinate's values are that large, as times are, any decimal up to 2^63 counts too. Elsewhere one
    with a fraction does not, nor does one so large that even float64 has no digit for its units.
    """
    narrow = floats.to_numpy(zero_copy_only=False)
    is_large = (np.abs(narrow) >= 2**24) & np.isfinite(narrow)
    if not len(places := np.flatnonzero(is_large)):
        return None
    axes = np.arange(len(owners)) - np.searchsorted(owners, owners)
    is_like_time = (2 * np.bincount(axes, is_large) > np.bincount(axes))[axes]
    wide = texts.take(places).cast(pa.float64()).to_numpy()
    is_suspect = (wide != narrow[places]) & ((wide % 1 == 0) | is_like_time[places])
    for at in places[is_suspect | (np.abs(wide) >= 2**53)].tolist():
        value = Decimal(text := texts[at].as_py())
        if text.lstrip("+-").isdigit():
            is_changed = value != float(narrow[at])
        else:
            is_changed = abs(value) <= 2 ** (63 if is_like_time[at] else 53) and not _prints_as(
                narrow[at], value
            )
        if is_changed:
            return int(at)
    return None


def _prints_as(number: np.float32, value: Decimal) -> bool:
    """Whether `value` is that float32 in its shortest form, or to as many digits as `value` has."""
    places = len(value.as_tuple().digits) - 1
    return value in (Decimal(str(number)), Decimal(f"{float(number):.{places}e}"))


def lossless_type(numbers: list[pa.Array], holds_ids: bool, holds_amounts: bool) -> pa.DataType:
    """The type that changes none of these cells, which are one column's in all files of an input.

    If the column is known to hold amounts, it does not matter how each is spelt.
    """
    cells = pa.chunked_array(numbers, pa.string())
    if holds_amounts:
        # Java writes 1.0E7, which elsewhere may be a code.
        cells = pc.replace_substring_regex(_without_gaps(cells, _NO_AMOUNT), r"(\.\d+[eE])(\d)", r"\1+\2")
    if holds_ids and has_numbered_ids(numbers):
        cells = _without_gaps(cells, _NO_ID)
    if cells.null_count == len(cells):
        return pa.int64() if holds_ids else pa.null()
    if _all_match(cells, _INTEGER):
        return next(
            (kind for kind in (pa.int64(), pa.uint64()) if _cast(cells, kind) is not None), pa.string()
        )
    if not _all_match(cells, f"{_AMOUNT}|{_CARD_AS_FLOAT}" if holds_amounts else _AMOUNT):
        return pa.string()
    if holds_ids:  # The engine then refuses ids such as 4.1E+15, which a spreadsheet has rounded.
        return pa.float64()
    texts = cells.cast(pa.large_string()).unique().drop_null()
    # Codes such as 1.1 and 1.10 must stay apart. Any number of up to 15 digits survives float64.
    are_apart = holds_amounts or len(texts.cast(pa.float64()).unique()) == len(texts)
    long = map(str, texts.filter(pc.match_substring_regex(texts, r".{17}|[eE]")))
    is_exact = are_apart and all(_is_float(Decimal(text), holds_amounts) for text in long)
    return pa.float64() if is_exact else pa.string()


def has_numbered_ids(numbers: list[pa.Array]) -> bool:
    """Whether most ids have a digit, gaps aside. Among words, NA is a key like any other."""
    ids = _without_gaps(pa.chunked_array(numbers, pa.string()), _NO_ID).drop_null()
    return 2 * len(ids.filter(pc.match_substring_regex(ids, r"\d"))) > len(ids)


def _without_gaps(cells: pa.Array | pa.ChunkedArray, gap: str) -> pa.Array | pa.ChunkedArray:
    return pc.if_else(pc.match_substring_regex(cells, gap), None, cells)


def _as_kept(cells: pa.Array, kind: pa.DataType) -> pa.Array:
    if kind == pa.null():
        return pa.nulls(len(cells))
    return cells if kind == pa.string() else _without_gaps(cells, _NO_ID).cast(kind)


def _is_float(value: Decimal, may_be_padded: bool) -> bool:
    """Whether a float64 prints as this: in its fewest digits, or if it `may_be_padded`, in as many as it has."""
    if value == Decimal(repr(float(value))):
        return True
    return may_be_padded and value == Decimal(f"{float(value):.{len(value.as_tuple().digits)}g}")


def _rough_type(cells: pa.ChunkedArray) -> pa.DataType:
    kinds = {_INTEGER: pa.int64(), r"^\[": pa.list_(pa.float32()), _NUMBER: pa.float64()}
    return next((kind for pattern, kind in kinds.items() if _all_match(cells, pattern)), pa.string())


def _with_points(cells: pa.Array, mark: str) -> pa.Array:
    """Numbers with the decimal `mark` as Arrow reads them. What may separate thousands becomes a sign that no number has."""
    if mark == ".":
        return cells
    return pc.replace_substring(pc.replace_substring(cells, ".", "'"), ",", "." if mark else "'")


def _items(cells: pa.Array) -> pa.Array:
    """The items of vectors such as `[1.5, 2]` or `[1.5 2]`. Other cells keep their bracket, and so are no numbers."""
    # In `[1,5 2]` the space separates the items, so the comma is part of one.
    has_inner_comma = pc.and_(
        *(pc.match_substring_regex(cells, each) for each in (r"\d,\d", r"[\d.,]\s+[-+.\d]"))
    )
    is_whole = pc.and_not(pc.ends_with(cells, "]"), pc.match_substring_regex(cells, r"[\[,]\s*,"))
    items = pc.utf8_split_whitespace(pc.utf8_trim(pc.replace_substring(cells, ",", " "), "[] \r\n"))
    # Not so if cutting at both gives the length of other vectors, as with `[1,2, 3]` beside `[4, 5, 6]`.
    lengths = pc.list_value_length(items)
    is_usual = pc.is_in(lengths, lengths.filter(pc.invert(has_inner_comma)).unique())
    is_plain = pc.and_(is_whole, is_usual)
    return pc.if_else(is_plain, items, pc.utf8_split_whitespace(cells)) if is_plain.false_count else items


def _all_match(cells: pa.ChunkedArray, pattern: str) -> bool:
    return not any(pc.match_substring_regex(chunk, pattern).false_count for chunk in cells.chunks)


def _cast(cells: pa.Array, kind: pa.DataType) -> pa.Array | None:
    with contextlib.suppress(pa.ArrowInvalid):
        return cells.cast(kind)
    return None
