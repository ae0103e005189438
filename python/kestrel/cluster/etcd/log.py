"""Reads how far an etcd member's Raft log goes, from its write-ahead files.

A member without a quorum answers no request, and a note kept beside it always trails its last write.
"""

import contextlib
import itertools
from collections.abc import Iterator
from pathlib import Path

from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

_METADATA, _ENTRY, _SNAPSHOT = 1, 2, 5


def last_position(wal: Path) -> tuple[int, int]:
    """The term and index of the last entry, by which Raft compares logs. (0, 0) if there is none."""
    position = (0, 0)
    for kind, term, index in _backwards(wal):
        position = max(position, (term, index))  # A snapshot sent by a leader may be ahead of every entry.
        if kind == _ENTRY:
            break
    return position


def last_fill(wal: Path, after: int) -> int | None:
    """The index at which a leader's snapshot last replaced this member's database, if that is past `after`.

    0 if none did, and None if the files no longer go back so far. A member's own snapshots are of entries that it has.
    """
    snapshots = []
    for kind, term, index in _backwards(wal):
        if kind == _SNAPSHOT:
            snapshots.append((term, index))
            continue
        snapshots = [(its_term, at) for its_term, at in snapshots if its_term > term or at > index]
        if snapshots or index <= after:
            break
    else:
        if not any(wal.glob(f"{0:016x}-*.wal")):
            return None
    return max((at for _, at in snapshots if at > after), default=0)


def member_id(wal: Path) -> int | None:
    """The id of the member that wrote this log, if that can be read."""
    with contextlib.suppress(OSError, ValueError, LookupError, TypeError, DecodeError):
        _, second = itertools.islice(_records(max(wal.glob("*.wal"))), 2)
        fields = _fields(second)
        if fields[1] == _METADATA:
            return _fields(fields[3])[1]
    return None


def _backwards(wal: Path) -> Iterator[tuple[int, int, int]]:
    """The kind, the term and the index of each entry and snapshot, the last written first."""
    for path in sorted(wal.glob("*.wal"), reverse=True):
        for record in reversed(list(_records(path))):
            try:
                fields = _fields(record)
                if fields[1] == _ENTRY:
                    entry = _fields(fields[3])
                    yield _ENTRY, entry[2], entry[3]
                elif fields[1] == _SNAPSHOT:
                    snapshot = _fields(fields[3])
                    yield _SNAPSHOT, snapshot[2], snapshot[1]
            except (LookupError, TypeError, DecodeError):
                continue  # Torn by a power cut, and so never acknowledged.


def _records(path: Path) -> Iterator[bytes]:
    """Each follows seven bytes of length and one of padding. The rest of the file's 64 MB is zeros, and is not read."""
    with path.open("rb") as file:
        left = path.stat().st_size
        while (
            len(head := file.read(8)) == 8 and 0 < (length := int.from_bytes(head[:7], "little")) <= left - 8
        ):
            padded = length + (head[7] & 7)
            left -= 8 + padded
            yield file.read(padded)[:length]


def _fields(message: bytes) -> dict[int, int | bytes]:
    """The fields of a protocol buffer, by number."""
    return {field.field_number: field.data for field in UnknownFieldSet(Empty.FromString(message))}
