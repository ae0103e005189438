"""A join by id among workers that each hold some rows of a result.

Each worker *offers* a value for every id that it knows, and gets back the greatest that any worker offered for that
id. The offers meet in buckets, by a hash of the id. All arrays between the steps lie in a `Scratch`.

If each worker wrote to each bucket, the files would grow as the square of the machines. So where there are many
buckets, offers reach them through *relays*, one digit of the bucket's number at a time, as in a radix sort.
"""

import itertools
import os
import struct
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple, Protocol, Self

import numpy as np

from kestrel.core.parallel import in_parallel
from kestrel.errors import WrongResultError
from kestrel.verify.progress import titled
from kestrel.verify.scans import mix

#: A bucket is joined in memory, which takes about `_POINT_BYTES` for each of its points. It has a few more than one
#: node holds of a large job, so that a step takes one call for each node, and can do without the busiest.
_BUCKET_POINTS = 1 << 22
_POINT_BYTES = 100
#: The most files that one worker or relay offers. Up to this many buckets need no relays, and its square need one level.
_FAN_OUT_MAX = 40
#: A step holds all its files in memory anyway, so it asks for many together, and its waits for peers overlap.
_READS_AT_ONCE = 20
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

    def holders(self, handle: object) -> Sequence[str]:
        """The nodes on which a step that reads the file had best run."""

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

    def holders(self, _handle: Path) -> Sequence[str]:
        """None, since there are no nodes."""
        return ()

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


class Digit(NamedTuple):
    """One digit of the buckets' numbers, by which a step divides its ids. `base ** (place + 1)` buckets lie beyond it."""

    base: int
    #: How many levels of relays come before the buckets.
    place: int

    @staticmethod
    def first(points: int, memory: int) -> "Digit":
        """The workers' digit in a join of so many points, if each bucket may take `memory` bytes."""
        buckets = -(-points // min(_BUCKET_POINTS, memory // _POINT_BYTES))
        digits = next(count for count in itertools.count(1) if _FAN_OUT_MAX**count >= buckets)
        return Digit(next(base for base in itertools.count(1) if base**digits >= buckets), digits - 1)

    def of(self, ids: np.ndarray) -> np.ndarray:
        """Its value for each id."""
        buckets = (mix(ids) >> np.uint64(32)).astype(np.uint32) // np.uint32(self.base**self.place)
        return (buckets - buckets // np.uint32(self.base) * np.uint32(self.base)).astype(np.uint8)


def offer(scratch: Scratch, name: str, ids: np.ndarray, values: np.ndarray, digit: Digit) -> list:
    """One worker's first step. Returns the handle of its offer for each value of the digit."""
    return _offer_by(scratch, name, ids, values, digit.of(ids), digit.base)


def _offer_by(
    scratch: Scratch, name: str, ids: np.ndarray, values: np.ndarray, digits: np.ndarray, base: int
) -> list:
    ends = np.bincount(digits, minlength=base).cumsum()
    shares = enumerate(np.split(np.argsort(digits, kind="stable"), ends[:-1]))
    return [save(scratch, f"{name}-{number}", ids[places], values[places]) for number, places in shares]


def receive(scratch: Scratch, ids: np.ndarray, replies: Sequence, digit: Digit) -> np.ndarray:
    """Its last step: the greatest value for each of the same `ids`, given the reply to each of its offers."""
    return _receive_by(scratch, digit.of(ids), replies)


def _receive_by(scratch: Scratch, digits: np.ndarray, replies: Sequence) -> np.ndarray:
    values = np.empty(len(digits), np.float32)
    answers = in_parallel(lambda handle: load(scratch, handle)[0], replies, _READS_AT_ONCE)
    values[np.argsort(digits, kind="stable")] = np.concatenate(list(answers))
    return values


def exchange(
    scratch: Scratch,
    name: str,
    groups: Sequence[Sequence[Sequence[object]]],
    digit: Digit,
    spread: Callable[..., Iterable],
    are_rows: bool,
) -> list[list[object]]:
    """The steps between. Takes what `offer` returned to each sender, and returns what each needs to `receive`.

    The senders of one group may know the same ids, and so the workers are one group. `are_rows` says that only the
    row of an id offers a real value for it, so that two such offers show a repeated id.
    """
    # What a group offers under one value of the digit would fill this many buckets, so as many relays share it.
    width = digit.base**digit.place
    takers = list(itertools.product(range(len(groups)), range(digit.base), range(width)))
    buckets = [
        Bucket(
            f"{name}-{digit.place}-{number}",
            scratch,
            [offers[value] for offers in groups[group][part::width]],
        )
        for number, (group, value, part) in enumerate(takers)
    ]
    if digit.place:
        following = Digit(digit.base, digit.place - 1)
        passed, offers = zip(*spread(_pass_on, buckets, following), strict=True)
        relays = [offers[start : start + width] for start in range(0, len(offers), width)]
        answered = zip(
            buckets, passed, exchange(scratch, name, relays, following, spread, are_rows), strict=True
        )
        buckets = [replace(bucket, passed=digits, files=files) for bucket, digits, files in answered]
        answers = spread(_pass_back, buckets)
    else:
        answers = spread(_join, buckets, are_rows)
    replies = dict(zip(takers, answers, strict=True))
    return [
        [replies[group, value, sender % width][sender // width] for value in range(digit.base)]
        for group, senders in enumerate(groups)
        for sender in range(len(senders))
    ]


@dataclass(frozen=True)
class Bucket:
    """A bucket or a relay. It can be spread as a piece of a result can."""

    name: str
    scratch: Scratch
    #: The offers to it; or for a relay on the way back, the replies to its own.
    files: Sequence
    #: The handle of the digit of each id that a relay has passed on, and of where each sender's ids end.
    passed: object = None
    rows = _BUCKET_POINTS
    is_worth_fetching = True

    @property
    def nodes(self) -> Sequence[str]:
        """Where it had best run."""
        return self.scratch.holders(self.passed) if self.passed else ()

    def at(self, access: object) -> Self:
        """The same bucket, as read from the process that has `access`."""
        return replace(self, scratch=self.scratch.at(access))

    def gather(self) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The ids and the values of all its offers, of which a relay may have none, and where each offer ends."""
        nothing = np.zeros(0, np.uint64), np.zeros(0, np.float32)
        offers = in_parallel(lambda handle: load(self.scratch, handle), self.files, _READS_AT_ONCE)
        ids, values = zip(nothing, *offers, strict=True)
        return np.concatenate(ids), np.concatenate(values), np.cumsum([len(some) for some in ids])

    def reply(self, values: np.ndarray, ends: np.ndarray) -> list[object]:
        """Cuts `values` as the offers were cut, and returns the handle of each part."""
        parts = enumerate(itertools.pairwise(ends))
        return [save(self.scratch, f"{self.name}-{at}", values[start:end]) for at, (start, end) in parts]


@titled("passing ids on")
def _pass_on(relay: Bucket, digit: Digit) -> tuple[object, list[object]]:
    ids, values, ends = relay.gather()
    digits = digit.of(ids)
    passed = save(relay.scratch, f"{relay.name}-digits", digits, ends)
    return passed, _offer_by(relay.scratch, f"{relay.name}-on", ids, values, digits, digit.base)


@titled("passing replies back")
def _pass_back(relay: Bucket) -> list[object]:
    digits, ends = load(relay.scratch, relay.passed)
    return relay.reply(_receive_by(relay.scratch, digits, relay.files), ends)


@titled("joining rows by id")
def _join(bucket: Bucket, are_rows: bool) -> list[object]:
    ids, values, ends = bucket.gather()
    if len(ids):
        order = np.argsort(ids)
        ids = ids[order]
        if are_rows:
            check_distinct(ids[values[order] != ELSEWHERE])
        starts = np.flatnonzero(np.r_[True, ids[1:] != ids[:-1]])
        values[order] = np.maximum.reduceat(values[order], starts).repeat(np.diff(starts, append=len(ids)))
    return bucket.reply(values, ends)


def check_distinct(ids: np.ndarray) -> None:
    """Raises `WrongResultError` if these ids of the input, in ascending order, have one twice."""
    if len(repeats := np.flatnonzero(ids[1:] == ids[:-1])):
        raise WrongResultError(f"id {ids[repeats[0]]} is in the input twice")
