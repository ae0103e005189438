"""Keys: ids that are strings, bytes or UUIDs. Rows are numbered in their place, so no job would notice a repeat."""

import contextlib
import io
import tempfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from kestrel import _native
from kestrel.core.text import texts
from kestrel.errors import StorageError

#: About this many hashes are in memory at once, and the rest in the temporary folder.
HASHES_AT_ONCE = 1 << 21
_FILES_MAX = 256
_SUSPECTS_AT_ONCE = 1 << 10


class ScratchError(StorageError):
    """The hashes could not be written to their folder, or read back."""


class Repeat(NamedTuple):
    """A key, as `outliers` would list it, and the owners of two rows that have it."""

    key: str
    first: str
    second: str

    def __str__(self) -> str:
        where = (
            f"twice in {self.first}"
            if self.first == self.second
            else f"in both {self.first} and {self.second}"
        )
        return f"the key {self.key!r} appears {where}"


#: Follows a `Repeat` in an error.
REMEDY = (
    "give each point its own key, and carry a column that may repeat, such as a card's, with --keep; "
    "--id-column none numbers the rows without a key"
)


def plain(keys: pa.Array) -> pa.Array:
    """The same keys, in no dictionary and no view, which not every function takes."""
    keys = keys.dictionary_decode() if pa.types.is_dictionary(keys.type) else keys
    types = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}
    return keys.cast(types[keys.type]) if keys.type in list(types) else keys


def as_bytes(keys: pa.Array) -> pa.Array:
    """The keys as large binaries. A decimal is its digits, and a null is empty."""
    keys = keys.cast(pa.large_string()) if pa.types.is_decimal(keys.type) else getattr(keys, "storage", keys)
    return keys.cast(pa.large_binary()).fill_null(b"")


def hashes(keys: pa.Array, *, loosely: bool = False) -> np.ndarray:
    """A uint64 for each key. A null counts as empty. `loosely` gives two for each, which its other spellings may share."""
    keys = as_bytes(keys)
    _, offsets, data = keys.buffers()
    offsets = np.frombuffer(offsets, np.int64, len(keys) + 1, 8 * keys.offset)
    each_of = _native.hash_loosely if loosely else _native.hash_keys
    return np.frombuffer(each_of(np.frombuffer(data or b"", np.uint8), offsets), np.uint64)


def find_repeat(
    read: Callable[[], Iterable[tuple[str, pa.Array]]], count: int, scratch: Path | None = None
) -> Repeat | None:
    """Looks among `count` keys, which `read` gives in runs, each after its owner's name. A null is no key.

    Many keys need 8 bytes each in the folder `scratch`, or else in the temporary one.
    """

    def runs() -> Iterator[tuple[str, pa.Array, np.ndarray]]:
        for owner, keys in read():
            if len(keys := plain(keys).drop_null()):
                yield owner, keys, hashes(keys)

    # Different keys may share a hash, so the keys of those that repeat are read again.
    for suspects in repeated_numbers((hashed for *_, hashed in runs()), count, scratch):
        owners = {}
        for owner, keys, hashed in runs():
            for key in texts(keys.take(np.flatnonzero(np.isin(hashed, suspects)))):
                if key in owners:
                    return Repeat(key, owners[key], owner)
                owners[key] = owner
    return None


def repeated_numbers(runs: Iterable[np.ndarray], count: int, scratch: Path | None) -> Iterator[np.ndarray]:
    """The numbers that appear more than once, some at a time."""
    parts = min(_FILES_MAX, 1 + count // HASHES_AT_ONCE)
    edges = np.arange(1, parts, dtype=np.uint64) * np.uint64((2**64 - 1) // parts)

    @contextlib.contextmanager
    def blaming_scratch() -> Iterator[None]:
        try:
            yield
        except OSError as error:
            folder = scratch or tempfile.gettempdir()
            raise ScratchError(f"cannot sort the keys' hashes in {folder} ({error.strerror})") from None

    def close(file: io.BufferedIOBase) -> None:
        # On a full disk it fails again to write what it holds.
        with contextlib.suppress(OSError):
            file.close()

    with contextlib.ExitStack() as stack:
        files = []
        with blaming_scratch():
            for _ in range(parts):
                files.append(tempfile.TemporaryFile(dir=scratch) if parts > 1 else io.BytesIO())  # noqa: SIM115
                stack.callback(close, files[-1])
        for run in map(np.sort, runs):
            with blaming_scratch():
                for file, some in zip(files, np.split(run, np.searchsorted(run, edges)), strict=True):
                    file.write(some)
        for file in files:
            with blaming_scratch():
                file.seek(0)
                numbers = np.sort(np.frombuffer(file.read(), np.uint64))
            repeats = np.unique(numbers[1:][numbers[1:] == numbers[:-1]])
            yield from (
                repeats[at : at + _SUSPECTS_AT_ONCE] for at in range(0, len(repeats), _SUSPECTS_AT_ONCE)
            )
