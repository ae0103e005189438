"""What a nightly ingest asks of a feed before it reads it: whether it is empty, and whether it has changed."""

import contextlib
import hashlib
import json
import os
import re
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import NamedTuple

from kestrel.core.files import sync
from kestrel.errors import InputError, NotFoundError
from kestrel.io.lake import conversion, listing, store

#: How many bad rows a feed may have, unless the user says.
REJECTS_DEFAULT = 100
_IN_MEMORY = {b"tmpfs", b"devtmpfs", b"ramfs", b"rootfs", b"hugetlbfs"}
#: What Spark and Databricks leave of a write without rows.
_MARKER = re.compile(r"\.?_(SUCCESS|(common_)?metadata|(started|committed)_\w+)(\.crc)?")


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
            return _has_only_markers(os.listdir(url))
        names = {each.url[len(url) + 1 :] for each in store.below(url)} - {""}
        return bool(names) and _has_only_markers(names)

    def has_rows(file: pinning.PinnedFile) -> bool:
        if conversion.has_suffix(file.object.url):
            return not conversion.has_no_rows(file.object)
        return bool(listing.matrix_suffix(file.object) or pinning.ParquetRows(file).rows)

    return not any(map(has_rows, files))


def _has_only_markers(names: Collection[str]) -> bool:
    return not names or ("_SUCCESS" in names and all(map(_MARKER.fullmatch, names)))


def stamp(paths: Sequence[str | os.PathLike[str]], options: Sequence[object]) -> str:
    """A hash of `options`, and of the name, size and time of each file that is not empty, path by path.

    It is empty where those would not show a change: for a URL, a glob, and a file system in memory.
    """
    try:
        in_memory = _devices_in_memory()
        files = [sorted(_files(os.path.abspath(path), in_memory)) for path in paths]
    except OSError:
        return ""
    return hashlib.blake2b(json.dumps([options, files], default=str).encode(), digest_size=16).hexdigest()


def _files(path: str, in_memory: set[int]) -> Iterator[tuple[str, int, int, int]]:
    if os.path.isdir(path):
        for name in os.listdir(path):
            yield from _files(os.path.join(path, name), in_memory)
    elif (status := os.stat(path)).st_size:
        if status.st_dev in in_memory:
            raise OSError(f"a write through a map would not change the time of {path}")
        # A write through a map moves the time only if its page is clean. A file that cannot be opened is not read.
        with contextlib.suppress(OSError):
            sync(path)
        yield path, status.st_ino, status.st_size, status.st_ctime_ns


def _devices_in_memory() -> set[int]:
    devices = set()
    with contextlib.suppress(FileNotFoundError), open("/proc/self/mountinfo", "rb") as mounts:
        for fields in map(bytes.split, mounts):
            if fields[fields.index(b"-") + 1] in _IN_MEMORY:
                devices.add(os.makedev(*map(int, fields[2].split(b":"))))
    return devices
