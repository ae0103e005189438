"""Records that have no checksum, since an earlier release wrote them.

Each process has two members vouch for each such record, the first time that it reads it.
"""

import json
import zlib
from collections.abc import Callable
from typing import Any, NoReturn

from kestrel.cluster.errors import Garbled
from kestrel.cluster.etcd import checksum

#: A key, its text, the revisions that created it and last wrote it, and its lease.
Raw = tuple[str, str, int, int, int]

#: The only format that was ever written without a checksum.
_FORMAT_VERSION = 1
#: For each record as it was read: the text that outvoted it, or None.
_verdicts: dict[tuple[str, int, int], str | None] = {}


class Fields(dict):
    """An object in a record that may be damaged. That is the likely reason if it lacks a field that is needed."""

    def __missing__(self, name: str) -> NoReturn:
        raise Garbled.of(f"that should have the field {name!r}")


def parse(text: str) -> Any:
    """Raises `ValueError` if the JSON is plainly damaged."""
    value = json.loads(text, object_hook=Fields)
    if isinstance(value, dict) and value.get("version", _FORMAT_VERSION) != _FORMAT_VERSION:
        raise ValueError("a newer format would have a checksum")
    return value


def mended(reads: list[list[Raw]], vote: Callable[[list[Raw]], list[str]]) -> list[list[Raw]]:
    """The same entries with the texts that `vote` gives. One under a lease is written afresh too soon to matter."""
    doubtful = [raw for found in reads for raw in found if not raw[4] and checksum.is_missing(raw[1])]
    if not doubtful:
        return reads
    if new := [raw for raw in doubtful if _identity(raw) not in _verdicts]:
        for raw, text in zip(new, vote(new), strict=True):
            _verdicts[_identity(raw)] = None if text == raw[1] else text
    better = {raw[0]: text for raw in doubtful if (text := _verdicts[_identity(raw)])}
    return [
        [(key, better.get(key, text) if text else "", *rest) for key, text, *rest in found] for found in reads
    ]


def _identity(raw: Raw) -> tuple[str, int, int]:
    key, text, _, modified, _ = raw
    return key, modified, zlib.crc32(text.encode())
