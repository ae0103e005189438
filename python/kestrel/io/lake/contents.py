"""Knows files by their bytes, where their versions cannot be trusted.

A disk file's time can be set back, and a write through a memory map need not change it. Some stores give no ETag.
"""

import contextlib
from collections.abc import Iterable
from pathlib import Path

import xxhash

from kestrel.core.files import sync
from kestrel.core.parallel import in_parallel
from kestrel.errors import InputError
from kestrel.io.lake import store

#: Threads share a file in spans of this size.
_SPAN_BYTES = 64 << 20
_DISK_READ_BYTES = 1 << 20
_BUCKET_READ_BYTES = 16 << 20


class Contents:
    """A digest of each of these files that is on a disk, or has no ETag. Making or checking it reads them whole."""

    def __init__(self, files: Iterable[store.Object]):
        self._files = [file for file in files if not (store.is_url(file.url) and file.version)]
        # Times still catch a change that is undone. A write through a memory map sets them only if its page was clean.
        for file in self._files:
            if not store.is_url(file.url):
                with contextlib.suppress(OSError):
                    sync(Path(file.url))
        self.digests = _digests(self._files)

    def require_unchanged(self) -> None:
        """Raises `InputError` if any file has other bytes now."""
        for file, before, now in zip(self._files, self.digests, _digests(self._files), strict=True):
            if before != now:
                raise InputError(
                    f"{file.url} was changed or removed while it was in use; start again once nothing writes to it"
                )


def _digests(files: list[store.Object]) -> list[int]:
    def of_span(span: tuple[int, int]) -> int:
        file, start = files[span[0]], span[1]
        digest, step = (
            xxhash.xxh3_128(seed=start),
            _BUCKET_READ_BYTES if store.is_url(file.url) else _DISK_READ_BYTES,
        )
        for at in range(start, min(start + _SPAN_BYTES, file.size), step):
            digest.update(store.read(file, at, at + step))
        return digest.intdigest()

    spans = [
        (number, start) for number, file in enumerate(files) for start in range(0, file.size, _SPAN_BYTES)
    ]
    digests = [0] * len(files)
    for (number, _), digest in zip(spans, in_parallel(of_span, spans), strict=True):
        digests[number] ^= digest
    return digests
