"""A user's list of one column's values, such as the cards that are already frozen."""

import csv
import io
import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from kestrel.core.text import from_cell, is_rounded, texts
from kestrel.errors import InputError

_SEPARATORS = ",;\t|"

_LIKE_JSON = re.compile(r"""[\[{]+\s*(["']|\Z)""")
#: A card as pandas writes it once its column has a blank, or as a spreadsheet is told that it is text.
_DRESSED_NUMBER = re.compile(r"""(\d{4,})\.0|'(\d+)|="(\d+)\"""")
_LIKE_A_CARD = re.compile(r"(?!\d{4}-\d\d-\d\d)(?=\D*\d)[\w-]+")
_LIKE_MANY = re.compile(r"[\w-]+([,\n][\w-]+)+|[\w-]*\d(, [\w-]*\d)+")
_LIKE_A_FILE = re.compile(r".+\.(csv|tsv|txt|parquet)", re.IGNORECASE)


class Cell(str):
    """A value from a text file, which says nothing of the spaces around it."""

    __slots__ = ()


class Title(Cell):
    """Text above a header. It is a value only if the column can hold it."""

    __slots__ = ()


class Remarked(Cell):
    """A line that may be one value, as `7 Eleven` is, or a card and a remark, as `C7 stolen` is. The column must tell."""

    __slots__ = ()


class _RemarkedTitle(Title, Remarked):
    """Text above a header that may be a card and a remark."""

    __slots__ = ()


class _Header(NamedTuple):
    separator: str
    #: As `_folded` gives them.
    names: list[str]
    #: Which of them is wanted.
    place: int


def values_of(given: str, column: str, kind: str = "") -> list[Any]:
    """What `--exclude COLUMN=GIVEN` leaves out. `kind` is the column's type, as a report words it."""
    if given.startswith("@"):
        return read_values(given[1:], column, kind)
    if _LIKE_MANY.fullmatch(given) or is_like_a_file(given):
        raise InputError(
            f"--exclude would take {given!r} for one value; name a file as {column}=@FILE, "
            f"or that very value with --where \"{column} != 'VALUE'\""
        )
    # A null is listed as an empty text is.
    return [Remarked(given)] if given else ["", None]


def is_like_a_file(text: str) -> bool:
    """Whether a value may have been meant for the name of a file of values."""
    return bool(_LIKE_A_FILE.fullmatch(text)) or (os.path.exists(text) and not os.path.isdir(text))


def parts_of(text: str) -> list[str]:
    """The values that a text would name if it were a list, or cards with a remark."""
    if text.isalnum():
        return []
    items = [item.strip(" '\"()[]{}") for item in re.split(f"[{_SEPARATORS}\n]", text)]
    words = (word.strip(".") for word in re.findall(r"[\w.-]+", text))
    parts = [*(items if len(items) > 1 else ()), *filter(_LIKE_A_CARD.fullmatch, words)]
    return [part for part in parts if part not in ("", text.strip())]


def numbers_in(title: str) -> list[str]:
    """The values that a title would name in a column of numbers. The parts of a date are none."""
    found = re.findall(r"(?<![\w.])-?\d+(?:\.\d+)?(?!\w)", re.sub(r"\b\d+([-/.])\d+\1\d+", " ", title))
    return [number for number in found if number != title]


def read_values(path: str, column: str, kind: str = "") -> list[Any]:
    """The file is Parquet or CSV with that column, in any letter case, or it has one value on each line."""
    try:
        data = Path(path).read_bytes()
        if data.startswith(b"PAR1"):
            return _from_parquet(data, path, column)
        cells = _from_text(data.decode(), path, column)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror or error}") from None
    except UnicodeError:
        raise InputError(f"{path} is neither UTF-8 text nor Parquet; save it as CSV in UTF-8") from None
    except csv.Error as error:
        raise InputError(f"{path} is not valid CSV: {error}") from None
    for cell in filter(is_rounded, cells):
        # No program shortens a number to 3e48, but a code may look so. Kestrel itself writes a float of 1e+16 or more so.
        is_own_float = (
            kind in ("float", "double") and "e" in cell and abs(float(cell.replace(",", "."))) >= 1e16
        )
        if not (is_own_float or (kind == "string" and cell.isalnum())):
            raise InputError(f"{path} has {cell}, which a spreadsheet has rounded; save that column as text")
    return [each for cell in cells for each in _readings(cell)]


def _folded(name: str) -> str:
    """A spreadsheet may call `card_id` "Card ID"."""
    return re.sub(r"[\s_-]", "", from_cell(name)).casefold()


def _place(column: str, header: list[str], path: str) -> int | None:
    wanted, *names = map(_folded, [column, *header])
    if names.count(wanted) > 1:
        raise InputError(f"{path} has several columns called {column}; keep one")
    return names.index(wanted) if wanted in names else None


def _from_parquet(data: bytes, path: str, column: str) -> list[Any]:
    import pyarrow as pa
    import pyarrow.parquet as pq

    try:
        table = pq.ParquetFile(pa.BufferReader(data)).read()
    except pa.ArrowException as error:
        raise InputError(f"cannot read {path}: {error}") from None
    if (place := _place(column, table.column_names, path)) is None:
        raise InputError(f"{path} has no column {column}, only {', '.join(table.column_names)}")
    values = table.column(place).drop_null()
    is_text = re.match(r"(dictionary<values=)?(large_)?string", str(values.type))
    return [Cell(text.strip()) for text in texts(values)] if is_text else list(values)


def _readings(cell: Cell) -> list[Cell]:
    found = _DRESSED_NUMBER.fullmatch(cell)
    return [Title(cell), Cell("".join(found.groups("")))] if found else [cell]


def _from_text(text: str, path: str, column: str) -> list[Cell]:
    if "\0" in text:
        raise UnicodeError
    # Files that were joined may each begin with a byte order mark, and need not end their last lines.
    lines = io.StringIO(text.replace("\ufeff", "\n"), newline="").readlines()
    quoted = {line.strip()[1:-1].strip() for line in lines if line.startswith('"')}
    quoted |= {cell.replace('""', '"').strip() for cell in re.findall(r'"((?:[^"]|"")*+)"', text)}
    records = list(_records(lines, path, column))
    headed = [_cell(row, header, path, column, quoted) for header, row in records if header and row]
    unheaded = [row for header, row in records if not header]
    if first := next((header for header, _ in records if header), None):
        above = [title for (line,) in unheaded for title in _titles(line, first, path)]
        above = [
            _RemarkedTitle(each) if type(each) is Title and each not in quoted else each for each in above
        ]
        return list(filter(None, [*above, *headed]))
    rows = [row for row in _rows(lines, 0, ",") if "".join(row).strip()]
    words = [list(map(_folded, row[0].split())) for row in rows[:2]]
    is_headed = [_folded(column) in each for each in words] == [True, False]
    for row in rows:
        if is_headed or any(row[1:]) or re.search(f"[{_SEPARATORS}]", row[0]):
            raise InputError(
                f"{path} has several columns, as in {','.join(row)!r}, and none is headed {column}; save it as CSV with that header"
            )
    return list(filter(None, (_cell(row, _Header(",", [column], 0), path, column, quoted) for row in rows)))


def _rows(lines: list[str], start: int, separator: str) -> Any:
    """A reader of CSV from that line on. Its `line_num` counts the lines that it has read."""
    rest = map(lines.__getitem__, range(start, len(lines)))
    return csv.reader(rest, delimiter=separator, skipinitialspace=True, strict=True)


def _split(line: str, separator: str) -> list[str]:
    return next(csv.reader([line], delimiter=separator, skipinitialspace=True), [])


def _records(lines: list[str], path: str, column: str) -> Iterator[tuple[_Header | None, list[str]]]:
    """Each row after the last header before it. A header has no cells, and a line above the first is one cell."""
    header, at = None, 0
    while at < len(lines):
        found = _header(lines[at], path, column)
        if found and (not header or _follows(header, found, lines[at], path)):
            yield (header := found), []
        elif header:
            rows = _rows(lines, at, header.separator)
            if "".join(row := next(rows)).strip():
                _refuse_hidden_rows(lines[at : at + rows.line_num], row, header, path, at + 1)
                yield header, row
            at += rows.line_num - 1
        elif lines[at].strip():
            yield None, [lines[at]]
        at += 1


def _refuse_hidden_rows(lines: list[str], row: list[str], header: _Header, path: str, number: int) -> None:
    """Two stray quotes make one valid record of the rows between them, and their cards would not be left out."""
    own = "".join(row[header.place : header.place + 1]).strip()
    for line in lines if len(lines) > 1 and len(header.names) > 1 else ():
        cells = [cell.strip(' "\r\n') for cell in line.split(header.separator)]
        card = cells[header.place] if len(cells) == len(header.names) else own
        if card != own and _LIKE_A_CARD.fullmatch(card):
            raise InputError(
                f"{path}: line {number} opens a quote that takes in {line.strip()!r}, which may be a row; "
                "remove the quote, or save the list as Parquet"
            )


def _header(line: str, path: str, column: str) -> _Header | None:
    """The separator is the one that shows the column's name."""
    for separator in _SEPARATORS if _folded(column).replace('"', '""') in _folded(line) else "":
        if (place := _place(column, names := _split(line, separator), path)) is not None:
            return _Header(separator, list(map(_folded, names)), place)
    return None


def _follows(header: _Header, other: _Header, line: str, path: str) -> bool:
    """Whether `line`, which names the column, is the `other` header and no row. A country may be called ID."""
    cells = _split(line, header.separator)
    if (
        len(cells) == 1
        or not header.place < len(cells) <= len(header.names)
        or set(other.names) == set(header.names)
    ):
        return True
    if _folded(cell := cells[header.place].strip()) == header.names[header.place]:
        return True
    if _LIKE_A_CARD.fullmatch(cell):
        return False
    raise InputError(
        f"{path} has the line {line.strip()!r}, which may be a row or another header; save the list as Parquet"
    )


def _titles(line: str, header: _Header, path: str) -> list[Cell]:
    """What a line above the first header may stand for. It may be of another file, to which this one was added."""
    cells = [cell.strip() for cell in max((_split(line, each) for each in _SEPARATORS), key=len)]
    if len(filled := list(filter(None, cells))) < 2:
        return [(Cell if re.fullmatch(r"\d+([.,]\d+)?(E\+\d+)?", cell) else Title)(cell) for cell in filled]
    possible = [cells[0], *([cells[header.place]] if len(cells) == len(header.names) else [])]
    if any(map(_LIKE_A_CARD.fullmatch, possible)):
        raise InputError(
            f"{path} has the line {line.strip()!r} above its header, which may be a row; move or remove it"
        )
    return list(map(Title, possible + [line.strip()] * (len(header.names) == 1)))


def _cell(row: list[str], header: _Header, path: str, column: str, quoted: set[str]) -> Cell:
    """A row's value. One that is alone on its line must not look like several, unless it is among the `quoted`."""
    cell = "".join(row[header.place : header.place + 1]).strip()
    # A file that does not end its last line runs into the next one's header.
    is_run_on = re.search(rf"\d{re.escape(column)}\Z", cell, re.IGNORECASE)
    fields = re.split(rf"[{_SEPARATORS[1:]}]|  +", cell)
    has_columns = _LIKE_JSON.match(cell) or (len(fields) > 1 and any(map(_LIKE_A_CARD.fullmatch, fields)))
    is_whole_row = len(header.names) > 1 and re.search(f"[{_SEPARATORS}]", cell)
    is_misread = len(row) == 1 and (is_whole_row or (cell not in quoted and (is_run_on or has_columns)))
    if is_misread or len(row) <= header.place or "".join(row[len(header.names) :]).strip():
        raise InputError(
            f"{path} has the row {row!r}, which does not fit its header, or is not one value; save it as CSV, with such a value in quotes"
        )
    is_remarked = cell not in quoted and parts_of(cell)
    return Remarked(cell) if is_remarked else Cell(cell)
