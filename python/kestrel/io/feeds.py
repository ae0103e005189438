"""What a nightly ingest asks of a feed before it reads it: whether it is empty, and whether it has changed."""

import os
from collections.abc import Callable, Sequence
from datetime import datetime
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

    if os.path.isdir(path) and _MARKERS.issuperset(os.listdir(path)):
        return True
    try:
        files = pinning.pin(path).files
    except pinning.EmptyTable:
        return True
    except NotFoundError:
        return store.is_url(path) and bool(store.head(f"{store.locate(path)}/_SUCCESS"))
    return not any(listing.matrix_suffix(file.object) or pinning.ParquetRows(file).rows for file in files)


def may_have_changed(paths: Sequence[str], since: str) -> bool:
    """Whether anything but an empty file or folder is newer than this ISO time. A URL or a glob always may be."""
    return any(_is_newer(path, datetime.fromisoformat(since).timestamp()) for path in paths)


def _is_newer(path: str, time: float) -> bool:
    try:
        status = os.stat(path)
        if not os.path.isdir(path):
            return status.st_size > 0 and status.st_ctime > time
        return any(
            status.st_ctime > time or _is_newer(os.path.join(path, name), time) for name in os.listdir(path)
        )
    except OSError:
        return True
