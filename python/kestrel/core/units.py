"""Sizes, counts and durations, as people write them."""

import re

from kestrel.errors import InputError

_BYTES = {"": 1, "b": 1}
for _power, _prefix in enumerate("kmgt", 1):
    _BYTES |= {_prefix: 1024**_power, f"{_prefix}ib": 1024**_power, f"{_prefix}b": 1000**_power}
_SECONDS = {"": 1, "s": 1, "m": 60, "min": 60, "h": 3600, "d": 86400}


def _parse(text: str, units: dict[str, int], expected: str) -> float:
    match = re.fullmatch(r"(\d+\.?\d*|\.\d+) *([a-z]*)", text.strip().lower())
    if not match or match[2] not in units or float(match[1]) == 0:
        raise InputError(f"{text!r} is not {expected}")
    return float(match[1]) * units[match[2]]


def parse_bytes(text: str) -> int:
    """`"4GiB"` and `"4G"` are 4 * 2**30; `"4GB"` is 4 * 10**9."""
    return int(_parse(text, _BYTES, "a size such as 512MiB or 4GiB"))


def parse_seconds(text: str) -> float:
    """`"90s"`, `"1.5m"` and `"90"` are the same."""
    return _parse(text, _SECONDS, "a duration such as 90s, 10m or 1h")


def format_bytes(count: float) -> str:
    """A size such as "1.5 GiB"."""
    for unit in ("B", "KiB", "MiB", "GiB"):
        if count < 1024:
            return f"{count:.0f} B" if unit == "B" else f"{count:.1f} {unit}"
        count /= 1024
    return f"{count:.1f} TiB"


def format_seconds(seconds: float) -> str:
    """A duration such as "3.20 s" or "1 h 5 min"."""
    if seconds < 59.95:
        return f"{seconds:.2f} s" if seconds < 10 else f"{seconds:.1f} s"
    if round(seconds) < 3600:
        return "{} min {} s".format(*divmod(round(seconds), 60))
    return "{:,} h {} min".format(*divmod(round(seconds / 60), 60))


def format_count(number: int, noun: str) -> str:
    """A number with its noun, such as "1 region" or "1,024 regions"."""
    return f"{number:,} {noun}{'' if number == 1 else 's'}"
