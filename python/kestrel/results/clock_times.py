"""Times of day and durations as `outliers` lists them. Arrow cannot parse either."""

import re

import pyarrow as pa

_CLOCK = re.compile(r"(?:(-?\d+) days?,? \+?)?(\d+):([0-5]\d)(?::([0-5]\d)(?:\.(\d{1,9}))?)?")
#: NumPy words the durations that Python has no room for.
_COUNT = re.compile(r"(-?\d+) (|milli|micro|nano)seconds")
_UNITS = {"": "s", "milli": "ms", "micro": "us", "nano": "ns"}
_NANOSECONDS = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}


def is_clock_time(kind: pa.DataType) -> bool:
    """Whether it is a type of times of day, or of durations."""
    return bool(pa.types.is_duration(kind) or pa.types.is_time(kind))


def parse_clock_time(text: str, kind: pa.DataType) -> pa.Scalar:
    """Raises `ValueError` or `OverflowError` unless the text is exactly a value of that type."""
    if found := _COUNT.fullmatch(text):
        nanoseconds = int(found[1]) * _NANOSECONDS[_UNITS[found[2]]]
    elif found := _CLOCK.fullmatch(text):
        days, hours, minutes, seconds = map(int, found.groups("0")[:4])
        seconds += 60 * (minutes + 60 * (hours + 24 * days))
        nanoseconds = seconds * 10**9 + int((found[5] or "").ljust(9, "0"))
    else:
        raise ValueError(text)
    count, rest = divmod(nanoseconds, _NANOSECONDS[kind.unit])
    if rest:
        raise ValueError(text)
    return pa.scalar(count, kind)
