"""The checksum of a record, since etcd's database has none.

It follows the JSON as 32 spaces and tabs. So an earlier release reads the record as ever, and leaves the checksum off
when it writes the record again. It would keep a field, and that would then be wrong. For a record without one, see `unchecked`.
"""

import zlib

_BITS = 32
_BLANKS = str.maketrans("01", " \t")


def appended(key: str, text: str) -> str:
    """The JSON `text` as etcd is to hold it. Only an object is a record."""
    return text + _of(key, text) if text.startswith("{") else text


def is_missing(stored: str) -> bool:
    """Whether this is a record that has no checksum."""
    return stored.startswith("{") and not stored[-_BITS:].isspace()


def holds(key: str, stored: str) -> bool:
    """False if the key or the record has changed since it was written.

    Damage to the checksum itself either makes it wrong, or leaves something that is not JSON.
    """
    text, checksum = stored[:-_BITS], stored[-_BITS:]
    return not checksum.isspace() or checksum == _of(key, text)


def _of(key: str, text: str) -> str:
    return f"{zlib.crc32((key + text).encode()):0{_BITS}b}".translate(_BLANKS)
