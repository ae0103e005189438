"""Reads a CSV file as typed batches. Arrow splits the text, and every cell is then converted by its column's role.

Arrow's own guesses at types would round a feature twice, and would change a card's number or a key such as 007.
"""

import bisect
import contextlib
import csv
import functools
import re
from collections.abc import Generator, Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from kestrel.errors import InputError

#: In the order in which a header is searched for them. A comma is the likeliest to be part of a name.
_SEPARATORS = "\t;,|"
_BLOCK_BYTES = 16 << 20
_INTEGER = r"^(0|-?[1-9]\d*)$"
_NUMBER = r"^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$"
#: A number that is surely an amount: it has no zero in front, and no more whole digits than float64 holds.
_AMOUNT = r"^-?(0|[1-9]\d{0,14})(\.\d+)?([eE][-+]\d+)?$"
_WITH_COMMA = r"^[-+]?\d*,\d+([eE][-+]?\d+)?$"
_MAYBE_THOUSANDS = r"^[-+]?[1-9]\d{0,2},\d{3}$"
_TOTAL = re.compile(r"(grand )?(total|sum)s?:?", re.IGNORECASE)


class CsvFile:
    """A file of UTF-8 whose first line names its columns."""

    def __init__(self, path: str) -> None:
        self._path = path
        with self._blaming_the_file(), open(path, encoding="utf-8-sig", newline="") as file:
            line = file.readline()
            headers = {each: next(csv.reader([line], delimiter=each), []) for each in _SEPARATORS}
        self._separator = max(headers, key=lambda each: len(headers[each]))
        self._names = [name.strip() for name in headers[self._separator]]
        if _all_match(
            pa.array([name.replace(",", ".") for name in self._names if name], pa.string()), _NUMBER
        ):
            raise InputError(f"{path} has no names in its first line; begin it with a name for each column")
        with contextlib.closing(self._cells(range(len(self._names)))) as blocks:
            _, first = next(blocks, (None, []))
        if not first:
            raise InputError(f"{path} has no rows; give at least one point")
        self._has_decimal_commas = any(map(_proves_decimal_comma, first))
        #: The columns, with the types that their first rows suggest. Spreadsheets leave some without names or values.
        self.schema = pa.schema(
            (name, self._first_type(cells))
            for name, cells in zip(self._names, first, strict=True)
            if name or cells.null_count < len(cells)
        )

    def batches(self, vectors: Sequence[str], others: Sequence[str]) -> Iterator[pa.RecordBatch]:
        """The columns of `vectors` as float32 or lists of it, and the `others` in types that keep their values."""
        types, names = [self._lossless_type(name) for name in others], [*vectors, *others]
        for rows, block in self._cells(list(map(self._names.index, names))):
            floats = [self._floats(name, rows, cells) for name, cells in zip(vectors, block, strict=False)]
            rest = [
                (self._with_points(cells) if kind == pa.float64() else cells).cast(kind)
                for cells, kind in zip(block[len(vectors) :], types, strict=True)
            ]
            yield pa.record_batch(floats + rest, names)

    def _cells(self, columns: Sequence[int]) -> Generator[tuple[NDArray[np.intp], list[pa.Array]]]:
        """Blocks of rows that are not blank: their numbers in a spreadsheet, and their trimmed cells. An empty cell is null."""
        numbers, row = list(map(str, range(len(self._names)))), 2
        blank_before: list[int] = []
        last_label = ""

        def skip_if_blank(line: pyarrow.csv.InvalidRow) -> str:
            blank_before.append(line.number - len(blank_before))
            return "error" if line.text.strip() else "skip"

        reading = pyarrow.csv.ReadOptions(
            use_threads=False, block_size=_BLOCK_BYTES, skip_rows=1, column_names=numbers
        )
        parsing = pyarrow.csv.ParseOptions(
            delimiter=self._separator,
            newlines_in_values=True,
            ignore_empty_lines=False,
            invalid_row_handler=skip_if_blank,
        )
        as_text = pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(numbers, pa.string()))
        with self._blaming_the_file(), pyarrow.csv.open_csv(self._path, reading, parsing, as_text) as reader:
            for batch in reader:
                cells = [pc.utf8_trim_whitespace(column) for column in batch.columns]
                are_filled = [pc.not_equal(column, "") for column in cells]
                is_row = functools.reduce(pc.or_, are_filled)
                if len(rows := row + np.flatnonzero(is_row)):
                    last_label = cells[0][rows[-1] - row].as_py()
                    rows += np.searchsorted(blank_before, rows, "right")
                    yield rows, [pc.if_else(are_filled[at], cells[at], None).filter(is_row) for at in columns]
                row += len(batch)
        if _TOTAL.fullmatch(last_label):
            raise InputError(
                f"{self._path} ends with a row called {last_label!r}; remove it, or if it is a point, move it up"
            )

    def _first_type(self, cells: pa.Array) -> pa.DataType:
        if _all_match(cells, _INTEGER):
            return pa.int64()
        if _all_match(cells, r"^\["):
            return pa.list_(pa.float32())
        return pa.float64() if _all_match(self._with_points(cells), _NUMBER) else pa.string()

    def _lossless_type(self, name: str) -> pa.DataType:
        """Reads the whole column, since its last row may be the first that is no number."""
        patterns = {pa.int64(): _INTEGER, pa.uint64(): _INTEGER, pa.float64(): _AMOUNT}
        for _, (cells,) in self._cells([self._names.index(name)]):
            numbers = self._with_points(cells)
            patterns = {
                kind: pattern
                for kind, pattern in patterns.items()
                if _all_match(numbers, pattern) and _can_cast(numbers, kind)
            }
            if not patterns:
                return pa.string()
        return next(iter(patterns))

    def _floats(self, name: str, rows: NDArray[np.intp], cells: pa.Array) -> pa.Array:
        values, kind = self._with_points(cells), pa.float32()
        if pa.types.is_list(self.schema.field(name).type):
            spaced = pc.utf8_trim(pc.replace_substring(cells, ",", " "), "[] ")
            values, kind = pc.utf8_split_whitespace(spaced), pa.list_(kind)
        if not values.null_count:
            with contextlib.suppress(pa.ArrowInvalid):
                return values.cast(kind)
        is_faulty = lambda end: bool(values[: end + 1].null_count) or not _can_cast(values[: end + 1], kind)
        at = bisect.bisect_left(range(len(values)), True, key=is_faulty)
        found = repr(cells[at].as_py()[:40]) if cells[at].is_valid else "nothing"
        remedy = (
            "name the features in --vector-column"
            if len(self.schema) > 1
            else "remove any titles above the names"
        )
        raise InputError(
            f"{self._path}: line {rows[at]} has {found} under {name!r}, where a plain number is needed; "
            f"mend it, or {remedy}"
        )

    def _with_points(self, cells: pa.Array) -> pa.Array:
        """Beside decimal commas, a point may separate thousands, so it is made into something that no number has."""
        if not self._has_decimal_commas:
            return cells
        return pc.replace_substring(pc.replace_substring(cells, ".", "'"), ",", ".")

    @contextlib.contextmanager
    def _blaming_the_file(self) -> Iterator[None]:
        try:
            yield
        except UnicodeDecodeError:
            raise InputError(f"{self._path} is not UTF-8; save it as CSV in UTF-8") from None
        except (pa.ArrowInvalid, csv.Error) as error:
            raise InputError(
                f"{self._path} is not a table under one line of names ({' '.join(str(error).split())[:160]}); "
                "remove any titles and notes, and save it as CSV in UTF-8"
            ) from None


def _all_match(cells: pa.Array, pattern: str) -> bool:
    return pc.all(pc.match_substring_regex(cells, pattern), min_count=0).as_py()


def _can_cast(cells: pa.Array, kind: pa.DataType) -> bool:
    try:
        cells.cast(kind)
    except pa.ArrowInvalid:
        return False
    return True


def _proves_decimal_comma(cells: pa.Array) -> bool:
    """1,5 does, but 1,500 may as well be fifteen hundred."""
    cells = cells.filter(pc.match_substring(cells, ","))
    return not _all_match(cells.filter(pc.match_substring_regex(cells, _WITH_COMMA)), _MAYBE_THOUSANDS)
