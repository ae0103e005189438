"""The checksum of a record, since etcd's database has none.

It follows the JSON as 32 spaces and tabs, so a record is JSON with it or without. Only a catalog that has yet to be
migrated has records without one.
"""

import json
import zlib
from typing import Any, NoReturn

from kestrel.cluster.errors import Garbled

_BITS = 32
_BLANKS = str.maketrans("01", " \t")


def appended(key: str, text: str) -> str:
    """The JSON `text` as etcd is to hold it. Only an object is a record."""
    return text + _of(key, text) if text.startswith("{") else text


class Unchecked(dict):
    """An object in a record that no checksum is known to cover. If it lacks a field that is needed, it is damaged."""

    def __missing__(self, name: str) -> NoReturn:
        raise Garbled.of(f"that should have the field {name!r}")


def holds(key: str, stored: str) -> bool:
    """False if the key or the record has changed since it was written.

    Damage to the checksum itself either makes it wrong, or leaves something that is not JSON.
    """
    text, checksum = stored[:-_BITS], stored[-_BITS:]
    return not checksum.isspace() or checksum == _of(key, text)


def parsed(stored: str) -> Any:
    """The value of a text that `holds`. Raises `ValueError` if it has no checksum, and is plainly damaged."""
    if stored[-_BITS:].isspace():
        return json.loads(stored)
    value = json.loads(stored, object_hook=Unchecked)
    if isinstance(value, dict) and value.get("version", 1) != 1:
        raise ValueError("a record of any other version would have a checksum")
    return value


def _of(key: str, text: str) -> str:
    return f"{zlib.crc32((key + text).encode()):0{_BITS}b}".translate(_BLANKS)
