"""A join by id among workers that each hold some rows of a result.

Each worker *offers* a value for every id that it knows, and gets back the greatest that any worker offered for that
id. The offers meet in buckets, by a hash of the id. All arrays between the steps lie in a `Scratch`.
"""

import os
import struct
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Protocol, Self

import numpy as np

from kestrel.core.parallel import in_parallel
from kestrel.errors import WrongResultError
from kestrel.verify.scans import mix

#: A bucket is joined in memory, which takes about `_POINT_BYTES` for each of its points.
_BUCKET_POINTS = 1 << 23
_POINT_BYTES = 100
#: What a worker offers for an id of which it knows nothing. Every real value is greater.
ELSEWHERE = -1
#: Before each array in a file, its type and its length. `np.load` is not safe for threads in Python 3.11.
_HEADER = struct.Struct("<3sQ")


class Scratch(Protocol):
    """Temporary files that any worker can read."""

    def put(self, name: str, data: bytes) -> object:
        """Returns what `get` needs to find the file."""

    def get(self, handle: object) -> bytes:
        """What `put` stored under that handle."""

    def release(self, handle: object) -> None:
        """Says that the file will not be read again, unless a step is repeated after a worker's death."""

    def at(self, access: object) -> Self:
        """The same files, as a worker with this access to the stores reaches them."""


@dataclass(frozen=True)
class LocalScratch:
    """A `Scratch` in a folder, for threads of one process."""

    folder: str

    def put(self, name: str, data: bytes) -> Path:
        """Writes a file, whose path is its handle."""
        (path := Path(self.folder, name)).write_bytes(data)
        return path

    def get(self, handle: Path) -> bytes:
        """Reads the file."""
        return handle.read_bytes()

    def release(self, handle: Path) -> None:
        """Deletes the file, to free the disk early."""
        os.unlink(handle)

    def at(self, _access: object) -> Self:
        """Itself, since only this process uses it."""
        return self


def save(scratch: Scratch, name: str, *arrays: np.ndarray) -> object:
    """Stores some flat arrays in one file, and returns its handle."""
    parts = []
    for array in arrays:
        parts += _HEADER.pack(array.dtype.str.encode(), len(array)), np.ascontiguousarray(array).data
    return scratch.put(name, b"".join(parts))


def load(scratch: Scratch, handle: object, *, is_last_use: bool = True) -> list[np.ndarray]:
    """Undoes `save`."""
    data, arrays, start = scratch.get(handle), [], 0
    while start < len(data):
        kind, count = _HEADER.unpack_from(data, start)
        arrays.append(np.frombuffer(data, kind.decode(), count, start + _HEADER.size).copy())
        start += _HEADER.size + arrays[-1].nbytes
    if is_last_use:
        scratch.release(handle)
    return arrays


def bucket_count(points: int, memory: int) -> int:
    """How many buckets a join of so many points has, if each may take `memory` bytes."""
    return -(-points // min(_BUCKET_POINTS, memory // _POINT_BYTES))


def _by_bucket(ids: np.ndarray, buckets: int) -> list[np.ndarray]:
    """For each bucket, the places of its ids."""
    numbers = (mix(ids) % np.uint64(buckets)).astype(np.uint16)
    return np.split(np.argsort(numbers, kind="stable"), np.bincount(numbers, minlength=buckets).cumsum()[:-1])


def offer(scratch: Scratch, name: str, ids: np.ndarray, values: np.ndarray, buckets: int) -> list:
    """One worker's first step. Returns the handle of its offer to each bucket."""
    shares = enumerate(_by_bucket(ids, buckets))
    return [save(scratch, f"{name}-{bucket}", ids[places], values[places]) for bucket, places in shares]


def receive(scratch: Scratch, ids: np.ndarray, replies: Sequence) -> np.ndarray:
    """Its last step: the greatest value for each of the same `ids`, given its reply from each bucket."""
    values = np.empty(len(ids), np.float32)
    answers = in_parallel(lambda handle: load(scratch, handle)[0], replies)
    for places, answer in zip(_by_bucket(ids, len(replies)), answers, strict=True):
        values[places] = answer
    return values


@dataclass(frozen=True)
class Bucket:
    """Every worker's offer to one bucket. It can be spread as a piece of a result can."""

    name: str
    scratch: Scratch
    offers: Sequence
    #: Whether only the row of an id offers a real value for it, so that two such offers show a repeated id.
    are_rows: bool
    rows = _BUCKET_POINTS
    nodes = ()

    def at(self, access: object) -> Self:
        """The same bucket, as read from the process that has `access`."""
        return replace(self, scratch=self.scratch.at(access))


def join(bucket: Bucket) -> tuple[str, list]:
    """The step between. Returns the bucket's name, and the handle of its reply to each offer."""
    ids, values = zip(*in_parallel(lambda handle: load(bucket.scratch, handle), bucket.offers), strict=True)
    ends, ids, values = np.cumsum([len(some) for some in ids]), np.concatenate(ids), np.concatenate(values)
    if len(ids):
        order = np.argsort(ids)
        ids = ids[order]
        if bucket.are_rows:
            check_distinct(ids[values[order] != ELSEWHERE])
        starts = np.flatnonzero(np.r_[True, ids[1:] != ids[:-1]])
        values[order] = np.maximum.reduceat(values[order], starts).repeat(np.diff(starts, append=len(ids)))
    replies = enumerate(np.split(values, ends[:-1]))
    return bucket.name, [save(bucket.scratch, f"{bucket.name}-{number}", reply) for number, reply in replies]


def check_distinct(ids: np.ndarray) -> None:
    """Raises `WrongResultError` if these ids of the input, in ascending order, have one twice."""
    if len(repeats := np.flatnonzero(ids[1:] == ids[:-1])):
        raise WrongResultError(f"id {ids[repeats[0]]} is in the input twice")
