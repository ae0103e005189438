"""What a nightly ingest asks of a feed before it reads it: whether it is empty, and whether it has changed."""

import hashlib
import json
import os
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from kestrel.errors import InputError, NotFoundError
from kestrel.io.lake import listing, store

#: How many bad rows a feed may have, unless the user says.
REJECTS_DEFAULT = 100
_MARKERS = {"_SUCCESS", "._SUCCESS.crc"}


class Rejects(NamedTuple):
    """Where bad rows go, and how many there may be."""

    path: str | os.PathLike[str]
    count_max: int
    #: Is given a sentence if there are any.
    warn: Callable[[str], None]


def is_empty(paths: Sequence[str | os.PathLike[str]]) -> bool:
    """Whether each path exists, and is known to hold no row. What cannot be read is not empty."""
    try:
        return bool(paths) and all(_is_empty(os.fspath(path)) for path in paths)
    except (InputError, NotFoundError, OSError):
        return False


def _is_empty(path: str) -> bool:
    from kestrel.io.lake import pinning

    try:
        files = pinning.pin(path).files
    except pinning.EmptyTable:
        return True
    except pinning.NoFiles:
        url = store.locate(path)
        if not store.is_url(url):
            return _MARKERS.issuperset(os.listdir(url))
        names = {each.url[len(url) + 1 :] for each in store.below(url)} - {""}
        return "_SUCCESS" in names and names <= _MARKERS
    return not any(listing.matrix_suffix(file.object) or pinning.ParquetRows(file).rows for file in files)


def stamp(paths: Sequence[str | os.PathLike[str]], options: Sequence[object]) -> str:
    """A hash of `options`, and of the name, size and time of each file that is not empty. A URL or a glob has none."""
    try:
        files = sorted(file for path in paths for file in _files(os.path.abspath(path)))
    except OSError:
        return ""
    return hashlib.blake2b(json.dumps([options, files]).encode(), digest_size=16).hexdigest()


def _files(path: str) -> Iterator[tuple[str, int, int, int]]:
    if os.path.isdir(path):
        for name in os.listdir(path):
            yield from _files(os.path.join(path, name))
    elif (status := os.stat(path)).st_size:
        yield path, status.st_ino, status.st_size, status.st_ctime_ns
