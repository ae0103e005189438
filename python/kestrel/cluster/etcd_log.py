"""Reads how far an etcd member's Raft log goes, from its write-ahead files.

A member without a quorum answers no request, and a note kept beside it always trails its last write.
"""

from __future__ import annotations

from pathlib import Path

_ENTRY, _SNAPSHOT = 2, 5


def last_position(wal: Path) -> tuple[int, int]:
    """The term and index of the last entry, by which Raft compares logs. (0, 0) if there is none."""
    position = (0, 0)
    for path in sorted(wal.glob("*.wal"), reverse=True):
        for record in reversed(_records(path.read_bytes())):
            try:
                fields = _fields(record)
                if fields[1] == _ENTRY:
                    entry = _fields(fields[3])
                    return max(position, (entry[2], entry[3]))
                if fields[1] == _SNAPSHOT:  # One sent by a leader may be ahead of every entry.
                    snapshot = _fields(fields[3])
                    position = max(position, (snapshot[2], snapshot[1]))
            except (LookupError, TypeError):
                continue  # Torn by a power cut, and so never acknowledged.
    return position


def _records(data: bytes) -> list[memoryview]:
    """Each follows seven bytes of length and one of padding. The unwritten rest of the file is zeros."""
    records, view, at = [], memoryview(data), 0
    while (length := int.from_bytes(view[at : at + 7], "little")) and at + 8 + length <= len(data):
        records.append(view[at + 8 : at + 8 + length])
        at += 8 + length + (view[at + 7] & 7)
    return records


def _fields(message: memoryview) -> dict[int, int | memoryview]:
    """The numbers and byte strings of a protocol buffer."""
    fields, at = {}, 0
    while at < len(message):
        tag, at = _varint(message, at)
        value, at = _varint(message, at)
        if tag & 7 == 2:
            value, at = message[at : at + value], at + value
        fields[tag >> 3] = value
    return fields


def _varint(data: memoryview, at: int) -> tuple[int, int]:
    value = 0
    for count in range(10):
        value |= (data[at + count] & 0x7F) << (7 * count)
        if data[at + count] < 0x80:
            return value, at + count + 1
    raise IndexError("a number of more than 64 bits")
