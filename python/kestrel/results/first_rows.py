"""Which rows repeat the id or the key of an earlier one. A job leaves those out, and so must whoever checks it."""

import secrets
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.io import keys
from kestrel.results.id_set import IdSet


def numbers_of(names: pa.Array) -> np.ndarray:
    """A uint64 for each: an id's bits, or a key's hash."""
    if pa.types.is_integer(names.type):
        return np.asarray(names.to_numpy()).astype(np.uint64, copy=False)
    return keys.hashes(names)


class FirstRows:
    """Is shown the rows in order. It needs 18 bytes for each suspect, and nothing for other rows."""

    def __init__(self, suspects: np.ndarray) -> None:
        """`suspects` are distinct, and are the `numbers_of` all the ids or keys whose repeats are to be found."""
        self._suspects = IdSet(suspects)
        self._is_seen, self._has_repeated = np.zeros(len(suspects), bool), np.zeros(len(suspects), bool)
        # Different keys may share a hash, so a second one, which nobody can foresee, tells them apart.
        self._salt = pa.scalar(secrets.token_bytes(13), pa.large_binary())
        self._second_hashes = np.zeros(len(suspects), np.uint64)
        #: Both hashes of each key whose first hash another key had before it, and how many rows have had that key.
        self._collided: dict[tuple[int, int], int] = {}

    def repeats(self, names: pa.Array) -> tuple[np.ndarray, np.ndarray]:
        """The positions of the repeats among the next rows, and of those that are the first repeat of their id or key.

        A null repeats nothing.
        """
        rows, places = self._suspects.find(numbers_of(names))
        order = np.lexsort([rows, places])
        order = order[names.is_valid().to_numpy(zero_copy_only=False)[rows[order]]]
        rows, places = rows[order], places[order]
        hashes = self._second_hashes_of(names.take(rows))
        is_first = _claim(self._is_seen, places)
        self._second_hashes[places[is_first]] = hashes[is_first]
        is_same = self._second_hashes[places] == hashes
        is_repeat, is_second = is_same & ~is_first, np.zeros(len(rows), bool)
        is_second[is_repeat] = _claim(self._has_repeated, places[is_repeat])
        for at in np.flatnonzero(~is_same):
            earlier = self._collided.get(key := (int(places[at]), int(hashes[at])), 0)
            self._collided[key], is_repeat[at], is_second[at] = earlier + 1, earlier > 0, earlier == 1
        return np.sort(rows[is_repeat]), rows[is_second]

    def _second_hashes_of(self, names: pa.Array) -> np.ndarray:
        if pa.types.is_integer(names.type) or not len(names):
            return np.zeros(len(names), np.uint64)
        return keys.hashes(pc.binary_join_element_wise(self._salt, keys.as_bytes(names), self._salt))


def _claim(is_taken: np.ndarray, ascending: np.ndarray) -> np.ndarray:
    """Takes these places, and returns which of them are the first to take theirs."""
    is_first: np.ndarray = (np.diff(ascending, prepend=-1) > 0) & ~is_taken[ascending]
    is_taken[ascending] = True
    return is_first


def repeats_in(runs: Callable[[], Iterable[pa.Array]], count: int) -> Iterator[np.ndarray]:
    """The positions of the repeats in each run of ids or keys. `runs` gives all `count` of them, and is called twice."""
    numbers = (numbers_of(run.drop_null()) for run in runs())
    first_rows = FirstRows(
        np.concatenate([np.zeros(0, np.uint64), *keys.repeated_numbers(numbers, count, None)])
    )
    return (first_rows.repeats(run)[0] for run in runs())


def oldest_first(digests: Sequence[str], report: dict[str, Any]) -> list[int]:
    """The order in which a job counted the parts of its input that have these digests.

    A batch is one part, or several in a row, whose digests add up to its own. If they do not, the given order stands.
    """
    ages = {digest: age for age, digest in enumerate(report.get("batch_digests", ()))}
    length, total = len(next(iter(ages), "")), 0
    of_parts: list[int] = []
    for count, digest in enumerate(digests, 1):
        total = (total + int(digest, 16)) % 2**128
        if (age := ages.get(f"{total:032x}"[:length])) is not None:
            of_parts += [age] * (count - len(of_parts))
            total = 0
    return sorted(range(len(digests)), key=of_parts.__getitem__ if len(of_parts) == len(digests) else int)
