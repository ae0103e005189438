"""The values of a table's columns, as text."""

import contextlib
import re

import numpy as np
import pyarrow as pa

#: Arrow raises these for text that is not UTF-8, years outside 1 to 9999, unknown zones, and nanoseconds without pandas.
_UNFIT = ValueError, OverflowError

#: What a spreadsheet may pass over at the start of a cell, and the marks that `as_cell` adds.
_LEAD = r"""(?:['"]|[^\S\r\n])*+"""
#: What it begins a formula with, in both widths.
_FORMULA = re.compile(_LEAD + r"[-=+@\uff0d\uff1d\uff0b\uff20]")
#: A number, or one word such as a key in base64. Neither can call anything.
_TOKEN = re.compile(_LEAD + r"[-+@]([\d.,]*|(?=[^a-zA-Z_]*[a-zA-Z_])[\w.+/-]+=*)\s*")
#: Where a spreadsheet may begin a cell. In many countries it splits any CSV at semicolons, and then no quote
#: keeps a line break in.
_CELL_START = re.compile(r"(?<![^;\r\n])")
_MARK = re.compile(r"'(?<![^;\r\n]')")


def texts(column: pa.ChunkedArray) -> list[str]:
    """A null is empty, bytes are in hexadecimal, and a float has just the digits that it needs."""
    # Python's times of day end at microseconds.
    column = column.cast(pa.string()) if column.type == pa.time64("ns") else column
    try:
        values = column.to_pylist()
    except _UNFIT:
        values = list(map(_plain, column))
    if column.type == pa.float32():
        values = [value and number for value, number in zip(values, column.to_numpy(), strict=True)]
    return [
        "" if value is None else value.hex() if isinstance(value, bytes) else str(value) for value in values
    ]


def _plain(value: pa.Scalar) -> object:
    """The value as Python holds it, with text in the place of any part that Python has no room for."""
    with contextlib.suppress(*_UNFIT):
        return value.as_py()
    kind = value.type
    if isinstance(value, pa.ExtensionScalar | pa.DictionaryScalar):
        return _plain(value.value)
    if isinstance(value, pa.StructScalar):
        return {field.name: _plain(value[at]) for at, field in enumerate(kind)}
    if isinstance(value, pa.MapScalar):
        return [(_plain(pair[0]), _plain(pair[1])) for pair in value.values]
    if isinstance(value, pa.ListScalar):
        return list(map(_plain, value.values))
    if isinstance(value, pa.StringScalar):
        return value.as_buffer().to_pybytes().decode(errors="backslashreplace")
    if pa.types.is_duration(kind):
        return str(np.timedelta64(value.value, kind.unit))
    if pa.types.is_timestamp(kind):
        return str(np.datetime64(value.value, kind.unit)).replace("T", " ") + ("+00:00" if kind.tz else "")
    if pa.types.is_date(kind):
        return str(np.datetime64(value.value, "D" if kind == pa.date32() else "ms"))
    return pa.repeat(value, 1).cast(pa.string())[0].as_py()


def with_stray_bytes(text: str) -> bytes:
    """The bytes that are listed as `text` for not being UTF-8, if any are, and otherwise its own."""
    raw = re.sub(rb"\\x([89a-f][0-9a-f])", lambda found: bytes([int(found[1], 16)]), text.encode())
    return raw if raw.decode(errors="backslashreplace") == text else text.encode()


def as_cell(text: str) -> str:
    """The text for a cell of a CSV. An apostrophe keeps a spreadsheet from running it as a formula."""
    return _CELL_START.sub(lambda start: "'" * _is_formula(text, start.end()), text)


def from_cell(cell: str) -> str:
    """The text that `as_cell` writes so."""
    return _MARK.sub(lambda mark: "" if _is_formula(cell, mark.end()) else "'", cell)


def _is_formula(text: str, start: int) -> bool:
    return bool(_FORMULA.match(text, start) and not _TOKEN.fullmatch(text, start))


def short_number(value: float) -> str:
    """Four digits, or for a large number, all that come before the point."""
    return f"{value:,.0f}" if 1000 <= value < 1e12 else f"{value:.4g}"


def printable(text: str) -> str:
    """Kept values come from outside, and must not steer a terminal."""
    return text if text.isprintable() else repr(text)[1:-1]


def is_rounded(cell: str) -> bool:
    """Whether this is how programs shorten a long integer, as in 4.11111E+15. R's 1.5e+07 and Java's 1.0E7 are exact."""
    if not (found := re.fullmatch(r"-?\d(?:[.,](\d+))?([eE]\+?)(\d{1,3})", cell)):
        return False
    decimals, exponent = len(found[1] or ""), int(found[3])
    return exponent > decimals and (exponent > 10 or (decimals > 0 and found[2] == "E+"))
