"""The few operations that Kestrel needs of S3, GCS, Azure or a disk, by URL or path.

Buckets are reached through `obstore`. It finds the settings of GCS and Azure by itself, and `aws` gives it those of S3.
"""

from __future__ import annotations

import contextlib
import fcntl
import functools
import io
import os
import re
import secrets
import time
import urllib.parse
from collections.abc import Callable, Iterator
from datetime import timedelta
from pathlib import Path
from typing import NamedTuple

import xxhash

from kestrel import _native
from kestrel.core import extras, forks
from kestrel.core.files import sync, sync_folders_above
from kestrel.core.parallel import in_parallel
from kestrel.errors import (
    AccessDeniedError,
    InputError,
    KestrelError,
    NotFoundError,
    StorageError,
    UnavailableError,
)
from kestrel.io.lake import aws

_URL = re.compile(r"((?:s3a?|gs|az|abfss?)://[^/]+)/?(.*)", re.DOTALL)
#: The most that one request moves. With the limit on a request's time, it allows a link of about 0.5 MB/s.
_REQUEST_BYTES_MAX = 32 << 20
_REQUEST_TIME_MAX = timedelta(seconds=60)
#: A request that fails is repeated for about a minute, which outlasts throttling and a server's restart.
_RETRIES = {
    "max_retries": 24,
    "retry_timeout": timedelta(seconds=90),
    "backoff": {"init_backoff": timedelta(seconds=0.1), "max_backoff": timedelta(seconds=5), "base": 3},
}


class Object(NamedTuple):
    """One version of a file."""

    url: str
    size: int
    #: The ETag, which may be empty, or a disk file's time of modification.
    version: str

    def changed(self) -> InputError:
        """The error for finding another version, or none."""
        return InputError(f"{self.url} was changed or removed while it was in use; start again")


def is_url(path: object) -> bool:
    """Whether `path` names something in a bucket."""
    return isinstance(path, str) and _URL.fullmatch(path) is not None


def locate(path: str | os.PathLike) -> str:
    """The form of a URL or path that means the same on every machine."""
    if is_url(path):
        # `"$BUCKET/$PREFIX"` easily doubles a slash, and a listing would give the names back without it.
        scheme, _, rest = path.partition("://")
        return f"{scheme}://{re.sub('/+', '/', rest).rstrip('/')}"
    if not (text := re.sub(r"^file:(//)?", "", os.fspath(path))):
        raise NotFoundError("a path is empty; say . for the current folder")
    # `link/..` is the folder above the link's target, and not the one that holds the link.
    above, dots, below = f"{text}/".rpartition("/../")
    if dots and (real := os.path.realpath(above + dots)) != os.path.realpath(os.path.abspath(above + dots)):
        text = f"{real.rstrip('/')}/{below}"
    return os.path.abspath(text)


def refuse_doubled_slash(path: str | os.PathLike) -> None:
    """Raises `InputError` if the bucket has names with this URL's doubled slash. `locate` would give other objects."""
    scheme, _, rest = os.fspath(path).partition("://")
    if is_url(path) and "//" in rest:
        above = f"{scheme}://{rest.partition('//')[0]}"
        if _backend(above).has_nameless_folder(above):
            raise InputError(
                f"{above}// holds objects, which cannot be read with two slashes in their names; "
                f"rename them, or if you mean {locate(path)}, write that"
            )


def one_spelling(url: str) -> str:
    """The same for all the schemes by which libraries name one store."""
    return re.sub(r"^abfss?://", "az://", re.sub(r"^s3a://", "s3://", url))


def as_uri(url: str) -> str:
    """A located path or URL, for a library that would take its `#`, `?` or `%` for a URL's own."""
    if found := _URL.fullmatch(url):
        return f"{found[1]}/{urllib.parse.quote(found[2])}"
    return Path(url).resolve().as_uri()


def on_disk(path: str, status: os.stat_result) -> Object:
    """The version of a disk file that has this status."""
    return Object(path, status.st_size, str(status.st_mtime_ns))


def destination(out: str | os.PathLike) -> str:
    """Locates a place to write to. Raises `InputError` for a URL that would be taken for a relative path."""
    text = os.fspath(out)
    if is_url(out):
        return locate(out)
    if re.match(r"[A-Za-z][\w+.:-]*:/", text) and not re.match(r"file:(///|/[^/])", text):
        raise InputError(
            f"cannot write to {text}; give a path, or a string that begins with s3://, gs://, az:// or file:///"
        )
    if re.match(r"~/|file:.*%[0-9A-Fa-f]{2}|(?!file://).*://", text, re.DOTALL):
        raise InputError(
            f"cannot write to {text!r}, which would be taken letter for letter; give its plain path or URL"
        )
    # Only the folder that holds it is resolved, so that `link/../out` means what it does to the shell.
    path = Path(re.sub(r"^file:(//)?", "", text))
    return locate(path.parent.resolve() / path.name if ".." in path.parts else path)


def head(url: str) -> Object | None:
    """The object of exactly this name, if there is one."""
    return _backend(url).head(url)


def written_at(url: str) -> float | None:
    """When an object in a bucket was last written, in seconds since 1970. None if it is gone."""
    return _backend(url).written_at(url)


def below(url: str) -> list[Object]:
    """Every object under this folder, at any depth, in the order of their paths."""
    return sorted(_backend(url).below(url), key=lambda found: found.url.split("/"))


def read(found: Object, start: int = 0, stop: int | None = None, blocks: bytes | None = None) -> bytes:
    """Some bytes of that very version. Raises `InputError` if it has changed, or its `blocks` have other hashes."""
    stop, backend = found.size if stop is None else min(stop, found.size), _backend(found.url)
    if blocks is not None and start < stop:
        size = _native.HASHED_BLOCK_BYTES
        first, last = start // size, -(-stop // size)
        data = read(found, first * size, last * size)
        if _native.hash_blocks(data) != blocks[8 * first : 8 * last]:
            raise found.changed()
        return data[start - first * size : stop - first * size]
    starts = range(start, stop, _REQUEST_BYTES_MAX)
    return b"".join(backend.read(found, at, min(stop, at + _REQUEST_BYTES_MAX)) for at in starts)


def put(url: str, data: bytes | Path) -> None:
    """Writes an object durably. It appears whole or not at all."""
    _backend(url).write(url, data, may_replace=True)


def create(url: str, data: bytes | Path) -> bool:
    """Like `put`, but only if the name is free. Of several writers that race, one succeeds.

    False may also mean that this very call succeeded, and was repeated because the answer was lost.
    """
    return _persistently(lambda: _backend(url).write(url, data, may_replace=False))


def replace(found: Object, data: bytes) -> bool:
    """Like `create`, but only if the name still holds that very version: a compare-and-swap."""
    return _persistently(lambda: _backend(found.url).replace(found, data))


def delete(url: str) -> None:
    """Removes an object, if it exists."""
    _persistently(lambda: _backend(url).delete(url))


def _persistently(request: Callable):
    """Repeats a request that times out. The library will not do that for one whose repeat may get another answer."""
    deadline = time.monotonic() + _RETRIES["retry_timeout"].total_seconds()
    while True:
        try:
            return request()
        except UnavailableError:
            if time.monotonic() > deadline:
                raise
            time.sleep(1.0)


class Reader(io.RawIOBase):
    """A seekable file over one version of an object. Each read is a request."""

    def __init__(self, found: Object, blocks: bytes | None = None, log: ReadLog | None = None):
        self._object, self._blocks, self._log, self._at = found, blocks, log, 0

    def readable(self) -> bool:
        """True, as the file protocol asks."""
        return True

    def seekable(self) -> bool:
        """True: each read is a request for a range."""
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        """Moves the position, without any request to the store."""
        self._at = offset + {os.SEEK_SET: 0, os.SEEK_CUR: self._at, os.SEEK_END: self._object.size}[whence]
        return self._at

    def read(self, size: int = -1) -> bytes:
        """Reads `size` bytes of the pinned version, or all that are left."""
        data = read(self._object, self._at, None if size < 0 else self._at + size, self._blocks)
        if self._log:
            self._log.add(self._object, self._at, data)
        self._at += len(data)
        return data

    def readinto(self, buffer) -> int:
        """The same into a buffer, as `io.BufferedReader` asks."""
        data = self.read(len(buffer))
        buffer[: len(data)] = data
        return len(data)


class ReadLog:
    """The hash of every range that was read of some files, so that all of those reads can be held to one version."""

    def __init__(self) -> None:
        self._reads: set[tuple[Object, int, int, int]] = set()

    def add(self, found: Object, start: int, data: bytes) -> None:
        """Notes what a read from `start` gave."""
        self._reads.add((found, start, start + len(data), xxhash.xxh3_64_intdigest(data)))

    def require_unchanged(self) -> None:
        """Reads each range again. Raises `InputError` if one has other bytes now."""

        def compare(entry: tuple[Object, int, int, int]) -> None:
            found, start, stop, digest = entry
            if xxhash.xxh3_64_intdigest(read(found, start, stop)) != digest:
                raise found.changed()

        list(in_parallel(compare, self._reads))


def _backend(url: str) -> _Bucket | _Disk:
    if not is_url(url):
        return _Disk()
    forks.claim("obstore", url)
    return _bucket(_URL.fullmatch(url)[1], _cloud_settings())


def _cloud_settings() -> frozenset:
    return frozenset(item for item in os.environ.items() if item[0].startswith(("AWS_", "GOOGLE_", "AZURE_")))


@functools.lru_cache(maxsize=16)
def _bucket(root: str, _settings: frozenset) -> _Bucket:
    """Keeps a bucket's connections for as long as the settings that they were made with hold."""
    extras.require("cloud", root)
    return _Bucket(root)


class _Bucket:
    def __init__(self, root: str):
        from obstore.store import from_url

        self._root, settings = root, aws.obstore_options(root) if aws.is_s3(root) else {}
        # Plain HTTP is used only if the user's endpoint asks for it.
        options = {"allow_http": True, "timeout": _REQUEST_TIME_MAX}
        with _explained(root):
            self._store = from_url(root, client_options=options, retry_config=_RETRIES, **settings)

    def _key(self, url: str) -> str:
        return url[len(self._root) + 1 :]

    def _object(self, meta: dict) -> Object:
        # Azure quotes an ETag in one kind of answer and not in another.
        return Object(f"{self._root}/{meta['path']}", meta["size"], (meta["e_tag"] or "").strip('"'))

    def head(self, url: str) -> Object | None:
        with contextlib.suppress(NotFoundError), _explained(url):
            return self._object(self._store.head(self._key(url))) if self._key(url) else None

    def written_at(self, url: str) -> float | None:
        with contextlib.suppress(NotFoundError), _explained(url):
            return self._store.head(self._key(url))["last_modified"].timestamp()

    def below(self, url: str) -> list[Object]:
        with _explained(url):
            return [self._object(meta) for meta in self._store.list(self._key(url) or None).collect()]

    def has_nameless_folder(self, url: str) -> bool:
        """The library cannot express one. It lists it as empty at the top of a bucket, and fails on it elsewhere."""
        from obstore.exceptions import InvalidPathError

        try:
            # A credential may be allowed to list only the folder below.
            with contextlib.suppress(AccessDeniedError), _explained(url, InvalidPathError):
                return "" in self._store.list_with_delimiter(self._key(url) or None)["common_prefixes"]
        except InvalidPathError as error:
            return "empty path segment" in str(error)
        return False

    def read(self, found: Object, start: int, stop: int) -> bytes:
        from obstore.exceptions import PreconditionError

        options = {"range": (start, stop), "if_match": f'"{found.version}"'}
        try:
            with _explained(found.url, PreconditionError):
                answer = self._store.get(self._key(found.url), options=options)
                # Not every server obeys the condition, but all say which version they send.
                if self._object(answer.meta).version == found.version:
                    return answer.bytes()
        except (PreconditionError, NotFoundError):
            pass
        except UnavailableError:
            # A range beyond the end of a shorter version is refused in other words.
            if self.head(found.url) == found:
                raise
        raise found.changed()

    def write(self, url: str, data: bytes | Path, may_replace: bool) -> bool:
        from obstore.exceptions import AlreadyExistsError

        size = data.stat().st_size if isinstance(data, Path) else len(data)
        with contextlib.suppress(AlreadyExistsError), _explained(url, AlreadyExistsError):
            self._store.put(
                self._key(url),
                data,
                mode="overwrite" if may_replace else "create",
                use_multipart=may_replace and size > _REQUEST_BYTES_MAX,
                chunk_size=_REQUEST_BYTES_MAX // 4,
                max_concurrency=4,
            )
            return True
        return False

    def replace(self, found: Object, data: bytes) -> bool:
        from obstore.exceptions import PreconditionError

        key = self._key(found.url)
        with contextlib.suppress(PreconditionError, NotFoundError), _explained(found.url, PreconditionError):
            # GCS compares generations and not ETags, so the condition is made from the store's own description.
            if self._object(meta := self._store.head(key)) == found:
                condition = {name: meta[name] for name in ("e_tag", "version") if meta[name]}
                self._store.put(key, data, mode=condition, use_multipart=False)
                return True
        return False

    def delete(self, url: str) -> None:
        with contextlib.suppress(NotFoundError), _explained(url):
            self._store.delete(self._key(url))


@contextlib.contextmanager
def _explained(url: str, *expected: type[Exception]) -> Iterator[None]:
    """Turns the library's errors, but for the `expected` ones, into one line with a remedy."""
    from obstore import exceptions

    try:
        yield
    except expected:
        raise
    except (exceptions.BaseError, FileNotFoundError, ValueError) as error:
        is_absent = isinstance(error, FileNotFoundError | exceptions.NotFoundError)
        is_refused = isinstance(error, exceptions.PermissionDeniedError | exceptions.UnauthenticatedError)
        is_invalid = isinstance(error, ValueError | exceptions.InvalidPathError)
        raise failure(
            url, str(error), 404 if is_absent else 403 if is_refused else None, is_invalid
        ) from None


def failure(url: str, text: str, status: int | None = None, is_invalid: bool = False) -> KestrelError:
    """The error for a failed request to a bucket, from the `text` in which a library describes it."""
    text = re.sub(r"\x1b\[\d+m|↳", "", text.partition("\n\nDebug source")[0])
    code, quoted = re.search(r"<Code>(\w+)</Code>", text), re.search(r"status code:?\s+(\d+)", text)
    reason, status = (
        code[1] if code else " ".join(text.split()),
        status or (int(quoted[1]) if quoted else None),
    )
    if status == 404:
        return NotFoundError(f"{url}: there is no such bucket or object; check its name")
    if status in (401, 403) or "token request" in text:
        return AccessDeniedError(
            f"{url}: access is denied ({reason}); check the credential and what it may do"
        )
    if is_invalid:
        return InputError(f"cannot use {url}: {reason}")
    return UnavailableError(f"{url}: {reason}; check the store's endpoint and the network")


class _Disk:
    def head(self, url: str) -> Object | None:
        with self._explained(url), contextlib.suppress(FileNotFoundError, NotADirectoryError):
            return None if os.path.isdir(url) else on_disk(url, os.stat(url))

    def below(self, url: str) -> list[Object]:
        def complain(error: OSError) -> None:
            # Passing over a folder that cannot be read would silently leave its points out.
            if not isinstance(error, FileNotFoundError | NotADirectoryError):
                raise error

        paths, seen = [], set()
        with self._explained(url):
            for folder, children, names in os.walk(url, onerror=complain, followlinks=True):
                # Links may lead in a circle.
                if (real := os.path.realpath(folder)) in seen:
                    children.clear()
                else:
                    seen.add(real)
                    paths += [f"{folder}/{name}" for name in names]
        return list(filter(None, map(self.head, paths)))

    def read(self, found: Object, start: int, stop: int) -> bytes:
        with (
            self._explained(found.url),
            contextlib.suppress(FileNotFoundError),
            open(found.url, "rb") as file,
        ):
            file.seek(start)
            data = file.read(stop - start)
            if on_disk(found.url, os.fstat(file.fileno())) == found:
                return data
        raise found.changed()

    def write(self, url: str, data: bytes | Path, may_replace: bool) -> bool:
        path = Path(url)
        draft = path.with_name(f".{path.name}.{secrets.token_hex(4)}")
        with self._explained(url):
            try:
                if not path.parent.exists():
                    path.parent.mkdir(parents=True, exist_ok=True)
                draft.write_bytes(data.read_bytes() if isinstance(data, Path) else data)
                sync(draft)
                (os.replace if may_replace else os.link)(draft, path)
                return True
            except FileExistsError:
                return False
            finally:
                with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                    draft.unlink(missing_ok=True)
                    sync_folders_above(path)

    def replace(self, found: Object, data: bytes) -> bool:
        url = found.url
        with self._explained(url), contextlib.suppress(FileNotFoundError), open(url, "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            # The lock's last holder may have given the name to a new file.
            stat = os.stat(url)
            if os.path.samestat(stat, os.fstat(file.fileno())) and on_disk(url, stat) == found:
                return self.write(url, data, may_replace=True)
        return False

    def delete(self, url: str) -> None:
        with self._explained(url):
            Path(url).unlink(missing_ok=True)

    @contextlib.contextmanager
    def _explained(self, url: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            kind = AccessDeniedError if isinstance(error, PermissionError) else StorageError
            raise kind(f"{error.filename or url}: {error.strerror}") from None
