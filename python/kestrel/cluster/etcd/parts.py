"""Values that are too large for one request to etcd, such as the report of a job over 30,000 batches.

The client writes such a value ahead of its transaction, in parts, and the transaction puts only a pointer to those. So
the transaction is as atomic as ever. A reader that meets a pointer fetches the parts, and checks them against its digest.
Parts never change. Those that nothing points to are deleted by `repair/unused_parts.py`.

    parts/WRITE/NUMBER/KEY      a part of one write's value for KEY
    parts/WRITE/put/KEY         the receipt, which is written with the pointer, and so has KEY's revision while that stands
"""

import hashlib
import secrets
from typing import NamedTuple

from kestrel.cluster.errors import Rejected

PREFIX = "parts/"
#: etcd's default, which is all that can be assumed of one that the user brings.
DEFAULT_REQUEST_BYTES_MAX = 3 << 19
#: As a string of JSON, a part may be twice as long.
PART_BYTES = DEFAULT_REQUEST_BYTES_MAX // 3
#: One request reads this many parts. etcd takes up to 128 operations in each.
PARTS_AT_ONCE = 32
#: No larger value is written, since each version of it stays in etcd until a compaction. Any size can be read.
VALUE_BYTES_MAX = 256 << 20
#: How a pointer begins. It is no JSON, so a release that knows nothing of parts acts on no such record.
_MARK = "in parts "


class Pointer(NamedTuple):
    """What etcd holds in place of a value."""

    write: str
    parts: int
    digest: str

    @classmethod
    def parse(cls, text: str) -> "Pointer | None":
        """None for any other text, and for a pointer that is plainly damaged."""
        if not text.startswith(_MARK):
            return None
        match text.removeprefix(_MARK).split(" "):
            case [write, parts, digest] if parts.isdecimal():
                return cls(write, int(parts), digest)
        return None

    def __str__(self) -> str:
        return f"{_MARK}{self.write} {self.parts} {self.digest}"

    def keys(self, key: str) -> list[str]:
        """Those of the parts, given the one that has this pointer."""
        return [f"{PREFIX}{self.write}/{number}/{key}" for number in range(self.parts)]


def receipt(write: str, key: str) -> str:
    """The key of a write's receipt."""
    return f"{PREFIX}{write}/put/{key}"


def owner(part: str) -> tuple[str, str]:
    """The write and the key to which a part or a receipt belongs."""
    write, _, rest = part.removeprefix(PREFIX).partition("/")
    return write, rest.partition("/")[2]


def digest(key: str, text: str) -> str:
    """Stands for this value of this key."""
    return hashlib.sha256(f"{key} {text}".encode()).hexdigest()[:32]


def split(key: str, text: str) -> tuple[Pointer, dict[str, str]]:
    """A new pointer, and the text of each of its parts by its key."""
    if len(text) > VALUE_BYTES_MAX:
        raise Rejected(
            f"the record {key} would take {len(text):,} bytes, and the catalog holds up to {VALUE_BYTES_MAX:,}"
        )
    pieces = [text[start : start + PART_BYTES] for start in range(0, len(text), PART_BYTES)]
    pointer = Pointer(secrets.token_hex(8), len(pieces), digest(key, text))
    return pointer, dict(zip(pointer.keys(key), pieces, strict=True))
