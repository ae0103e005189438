"""The values of a table's columns, as text."""

import pyarrow as pa


def texts(column: pa.ChunkedArray) -> list[str]:
    """A null is empty, bytes are in hexadecimal, and a float has just the digits that it needs."""
    # Python's times of day end at microseconds.
    values = (column.cast(pa.string()) if column.type == pa.time64("ns") else column).to_pylist()
    if column.type == pa.float32():
        values = [value and number for value, number in zip(values, column.to_numpy(), strict=True)]
    return [
        "" if value is None else value.hex() if isinstance(value, bytes) else str(value) for value in values
    ]


def short_number(value: float) -> str:
    """Four digits, or for a large number, all that come before the point."""
    return f"{value:,.0f}" if 1000 <= value < 1e12 else f"{value:.4g}"


def printable(text: str) -> str:
    """Kept values come from outside, and must not steer a terminal."""
    return text if text.isprintable() else repr(text)[1:-1]
