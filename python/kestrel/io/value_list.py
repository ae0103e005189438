"""A user's list of one column's values, such as the cards that are already frozen."""

import csv
import io
import re
from pathlib import Path
from typing import Any

from kestrel.errors import InputError

_SEPARATORS = ",;\t|"


def read_values(path: str, column: str) -> list[Any]:
    """The file is Parquet or CSV with that column, in any letter case, or it has one value on each line."""
    try:
        data = Path(path).read_bytes()
        return (
            _from_parquet(data, path, column)
            if data.startswith(b"PAR1")
            else _from_text(data.decode("utf-8-sig"), path, column)
        )
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror or error}") from None
    except UnicodeError:
        raise InputError(f"{path} is neither UTF-8 text nor Parquet; save it as CSV in UTF-8") from None
    except csv.Error as error:
        raise InputError(f"{path} is not valid CSV: {error}") from None


def _place(column: str, header: list[str], path: str) -> int | None:
    """A spreadsheet may call `card_id` "Card ID"."""
    wanted, *names = (re.sub(r"[\s_-]", "", name).casefold() for name in [column, *header])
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
    return list(table.column(place).drop_null())


def _from_text(text: str, path: str, column: str) -> list[str]:
    if "\0" in text:
        raise UnicodeError

    def rows(separator: str, is_strict: bool = True) -> list[list[str]]:
        lines = io.StringIO(text, newline="")
        return [
            row
            for row in csv.reader(lines, delimiter=separator, skipinitialspace=True, strict=is_strict)
            if "".join(row).strip()
        ]

    # The separator is the one that shows a header. Rows above that are titles.
    for separator in _SEPARATORS:
        for number, header in enumerate(rows(separator, False)[:20], 1):
            if (place := _place(column, header, path)) is not None:
                return _cells(rows(separator)[number:], place, header, path)
    plain = rows(",")
    for row in plain:
        if len(row) > 1 or re.search(f"[{_SEPARATORS}]", row[0]):
            raise InputError(
                f"{path} has several columns, as in {','.join(row)!r}, and none is headed {column}"
            )
    return _cells(plain, 0, [column], path)


def _cells(rows: list[list[str]], place: int, header: list[str], path: str) -> list[str]:
    for row in rows:
        if len(row) <= place or "".join(row[len(header) :]).strip():
            raise InputError(f"{path} has the row {row!r}, which does not fit its header")
        if re.fullmatch(r"\d[.,]\d+E\+\d+", row[place].strip()):
            raise InputError(
                f"{path} has {row[place]}, which a spreadsheet has rounded; save that column as text"
            )
    return [cell for row in rows if row != header and (cell := row[place].strip())]
