"""A user's list of one column's values, such as the cards that are already frozen.

A list has one value on each line, or is a CSV whose first line is its only header, or is Parquet. Anything else is
refused. Values are taken to the letter: `results/exclusions.py` refuses one that only resembles a point's.
"""

import csv
import io
import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from kestrel.core.text import is_rounded, texts
from kestrel.errors import InputError

_SEPARATORS = ",;\t|"
_OTHER_SEPARATOR = re.compile(r"[;\t|]")
_EMPTY_ROW = re.compile(r'[\s,;|"]*')
_DIGIT = re.compile(r"\d")
_WORD = re.compile(r"[^\W\d]{2}")
#: It has a digit, but is no phrase, as the name `Unnamed: 0` is, and no word with a small number, as `last4` is.
_LIKE_A_CARD = re.compile(r"(?!.*[a-z]:? |[^\W\d]{3,}\d\d?[^\d]*\Z).*\d")
#: How the header of a list that Kestrel wrote ends. Its cells are whatever the points had.
_OWN_HEADER = re.compile(r"[^\n]*,reason,k_distance,neighbors\r?\n")


class Cell(str):
    """A value from a file, which knows its place there."""

    __slots__ = ("line", "path")
    path: str
    #: 0 in Parquet.
    line: int


def quoted(value: object) -> str:
    """The value for a message, with its place if it came from a file."""
    if not isinstance(value, Cell):
        return repr(value)
    return f"{value!r} ({value.path}{f', line {value.line}' if value.line else ''})"


def values_of(given: str, column: str, kind: str = "") -> list[Any]:
    """What `--exclude COLUMN=GIVEN` leaves out. `kind` is the column's type, as a report words it."""
    if given.startswith("@"):
        return read_values(given[1:], column, kind)
    if is_like_a_file(given):
        raise InputError(
            f"--exclude would take {given!r} for one value; name a file as {column}=@FILE, "
            f"or that very value with --where \"{column} != 'VALUE'\""
        )
    # A null is listed as an empty text is.
    return [given] if given else ["", None]


def is_like_a_file(text: str) -> bool:
    """Whether a value may have been meant for the name of a file of values."""
    has_suffix = re.fullmatch(r".+\.(csv|tsv|txt|parquet)", text, re.IGNORECASE)
    return bool(has_suffix) or (os.path.exists(text) and not os.path.isdir(text))


def read_values(path: str, column: str, kind: str = "") -> list[Any]:
    """The file's values, less the empty ones."""
    try:
        data = Path(path).read_bytes()
        if data.startswith(b"PAR1"):
            return _from_parquet(data, path, column)
        is_own = bool(_OWN_HEADER.match(text := data.decode("utf-8-sig")))
        if "\0" in text and not is_own:
            raise UnicodeError
        cells = list(_from_text(text, path, column, is_own))
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror or error}") from None
    except UnicodeError:
        raise InputError(f"{path} is neither UTF-8 text nor Parquet; save it as CSV in UTF-8") from None
    has_own_names = is_own and any(map(_WORD.search, cells))
    for cell in filter(is_rounded, cells):
        # No program shortens a number to 3e48, but a code may look so. Kestrel itself writes a float of 1e+16 or more so.
        is_own_float = (
            kind in ("float", "double") and "e" in cell and abs(float(cell.replace(",", "."))) >= 1e16
        )
        is_own_name = has_own_names and not re.search("[.,]", cell)
        if not (is_own_float or (kind == "string" and (cell.isalnum() or is_own_name))):
            raise InputError(f"a spreadsheet has rounded {quoted(cell)}; save that column as text")
    return cells


def _cell(text: str, path: str, line: int = 0) -> Cell:
    cell = Cell(text)
    cell.path, cell.line = path, line
    return cell


def _place(column: str, header: list[str], path: str) -> int | None:
    """Where the header has the column. A spreadsheet may call `card_id` "Card ID"."""
    wanted, *names = (re.sub(r"[\s_'\ufeff-]", "", name).casefold() for name in (column, *header))
    if names.count(wanted) > 1:
        raise InputError(f"{path} has several columns called {column}; keep one")
    return names.index(wanted) if wanted in names else None


def _from_parquet(data: bytes, path: str, column: str) -> list[Any]:
    import pyarrow as pa
    import pyarrow.parquet as pq

    from kestrel.io.keys import plain

    try:
        table = pq.ParquetFile(pa.BufferReader(data)).read()
    except pa.ArrowException as error:
        raise InputError(f"cannot read {path}: {error}") from None
    if (place := _place(column, table.column_names, path)) is None:
        raise InputError(f"{path} has no column {column}, only {', '.join(table.column_names)}")
    values = plain(table.column(place).combine_chunks()).drop_null()
    if pa.types.is_integer(values.type):
        return list(values.to_pylist())
    is_text = values.type in (pa.string(), pa.large_string())
    return [_cell(text, path) for text in texts(pa.chunked_array([values]))] if is_text else list(values)


def _header(line: str, path: str, column: str) -> tuple[str, int, int] | None:
    """If the line names the column: the separator that shows it, the column's place, and the number of columns."""
    for separator in _SEPARATORS:
        names = next(csv.reader([line], delimiter=separator, skipinitialspace=True), [])
        if (place := _place(column, names, path)) is not None:
            return separator, place, len(names)
    return None


def _from_text(text: str, path: str, column: str, is_own: bool) -> Iterator[Cell]:
    def refusal(fault: str) -> InputError:
        return InputError(
            f"{path}, line {start + 1}: {lines[start].strip()[:80]!r} {fault}; give one value on each line, "
            f"or a CSV whose first line is its only header and names {column}, or Parquet"
        )

    lines = io.StringIO(text, newline="").readlines()
    first = start = next((at for at, line in enumerate(lines) if not _EMPTY_ROW.fullmatch(line)), len(lines))
    try:
        header = _header(lines[first], path, column) if first < len(lines) else None
        separator, place, width = header or (",", 0, 1)
        first = start = first + bool(header)
        for row in (rows := csv.reader(lines[first:], delimiter=separator, strict=True)):
            own = lines[start : first + rows.line_num]
            if len(own) > 1 or not _EMPTY_ROW.fullmatch(own[0]):
                value = row[place] if place < len(row) else ""
                is_split = width == 1 and not own[0].startswith('"') and _OTHER_SEPARATOR.search(value)
                is_unfit = is_split or len(row) < width or any(row[width:])
                # A row with a card is no header, though its country may be called ID.
                is_row = row[-1] != "neighbors" if is_own else _LIKE_A_CARD.match(value)
                if (is_unfit or not is_row) and _header(own[0], path, column):
                    raise refusal("is a header, but not the first line")
                if is_unfit:
                    raise refusal("does not fit the header" if header else "is more than one value")
                if len(own) > 1 and _hides_a_row(own, value, separator, place, width):
                    raise refusal("opens a quote that takes in another row")
                if value.strip():
                    yield _cell(value, path, start + 1)
            start += len(own)
    except csv.Error as error:
        raise refusal(f"is not valid CSV ({error})") from None


def _hides_a_row(lines: list[str], value: str, separator: str, place: int, width: int) -> bool:
    """Two stray quotes make one valid record of the rows between them, whose values would be lost."""
    rows, own = (line.split(separator) for line in lines), {"", *map(str.strip, value.splitlines())}
    others = {row[place].strip(' "\r\n') for row in rows if len(row) == width} - own
    # A remark may have lines and commas too, but is unlike a card that has digits.
    return any(_DIGIT.search(other) or not _DIGIT.search(value) for other in others)
