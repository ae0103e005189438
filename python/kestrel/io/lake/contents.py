"""Knows files by their bytes, where their versions cannot be trusted.

A disk file's time can be set back, and a write through a memory map need not change it. Some stores give no ETag,
and a gateway keeps the old one when its file is overwritten behind its back.
A change may also be undone before the end, so each read in between is checked against the hashes of its blocks.
"""

import contextlib
from collections.abc import Iterable
from pathlib import Path

import xxhash

from kestrel import _native
from kestrel.core.files import sync
from kestrel.core.parallel import in_parallel
from kestrel.errors import InputError
from kestrel.io.lake import store
from kestrel.io.lake.listing import REQUESTS_AT_ONCE

#: Threads share a file in spans of this size.
_SPAN_BYTES = 64 << 20
#: The C library keeps about this much for each thread afterwards, which counts against a job's memory.
_DISK_READ_BYTES = 512 << 10
_BUCKET_READ_BYTES = 16 << 20


class Contents:
    """A digest of each of these files that is on a disk, or has no ETag. Making or checking it reads them whole.

    Of the others it has the times, unless it is told to read all.
    """

    def __init__(self, files: Iterable[store.Object], reads_all: bool = False):
        self._tagged, self._files = [], []
        for file in files:
            is_tagged = store.is_url(file.url) and file.version and not reads_all
            (self._tagged if is_tagged else self._files).append(file)
        #: When each file that has an ETag was written.
        self.times = self._times_now()
        # Times still catch a change that is undone. A write through a memory map sets them only if its page was clean.
        for file in self._files:
            if not store.is_url(file.url):
                with contextlib.suppress(OSError):
                    sync(Path(file.url))
        self.digests, blocks = _hashed(self._files)
        #: By URL, the hashes of each file's blocks, for `store.read` and for the engine.
        self.blocks = {file.url: hashes for file, hashes in zip(self._files, blocks, strict=True)}

    @property
    def has_all(self) -> bool:
        """Whether it knows every file by its bytes."""
        return not self._tagged

    def require_unchanged(self) -> None:
        """Raises `InputError` if any file has other bytes now, or has been written under its ETag."""
        for file, before, now in zip(self._tagged, self.times, self._times_now(), strict=True):
            if before != now:
                raise file.changed()
        for file, before, now in zip(self._files, self.digests, _hashed(self._files)[0], strict=True):
            if before != now:
                raise InputError(
                    f"{file.url} was changed or removed while it was in use; start again once nothing writes to it"
                )

    def _times_now(self) -> list[float | None]:
        return list(in_parallel(store.written_at, [file.url for file in self._tagged], REQUESTS_AT_ONCE))


def _hashed(files: list[store.Object]) -> tuple[list[int], list[bytes]]:
    """Each file's digest, and the hashes of its blocks, from one reading."""

    def of_span(span: tuple[int, int]) -> tuple[int, list[bytes]]:
        file, start, hashes = files[span[0]], span[1], []
        digest, step = (
            xxhash.xxh3_128(seed=start),
            _BUCKET_READ_BYTES if store.is_url(file.url) else _DISK_READ_BYTES,
        )
        for at in range(start, min(start + _SPAN_BYTES, file.size), step):
            digest.update(data := store.read(file, at, at + step))
            hashes.append(_native.hash_blocks(data))
            del data  # Or each thread holds two reads.
        return digest.intdigest(), hashes

    spans = [
        (number, start) for number, file in enumerate(files) for start in range(0, file.size, _SPAN_BYTES)
    ]
    digests, blocks = [0] * len(files), [[] for _ in files]
    for (number, _), (digest, hashes) in zip(spans, in_parallel(of_span, spans), strict=True):
        digests[number] ^= digest
        blocks[number] += hashes
    return digests, list(map(b"".join, blocks))
