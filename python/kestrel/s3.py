"""`s3://` inputs and outputs. Credentials, region and endpoint come from the usual AWS settings."""

import contextlib
import os
import secrets
import tempfile
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from kestrel import table_formats
from kestrel.errors import (
    AccessDeniedError,
    ConflictError,
    InputError,
    KestrelError,
    NotFoundError,
    UnavailableError,
)
from kestrel.local import REPORT_NAME
from kestrel.parallel import in_parallel

SCHEME = "s3://"
#: Of the files in a folder that count as input.
SUFFIXES = (".parquet", ".parq", ".pq", ".npy", ".fvecs", ".bvecs", ".fbin", ".f16bin", ".u8bin", ".i8bin")
#: Starts the name of a writer's claim on a prefix, which goes on `<contents>-<writer>`. Readers skip it.
_CLAIM = "_unfinished-"


def is_url(path: object) -> bool:
    return isinstance(path, str) and path.startswith(SCHEME)


@contextlib.contextmanager
def downloaded(paths: Sequence[str | os.PathLike]) -> Iterator[list[str | os.PathLike]]:
    """`paths`, with each URL replaced by a copy in the temporary folder.

    An input is read several times, and must not change in between. Errors name the URLs, not the copies.
    Every path to an input passes through here, so this is also where tables with a log are refused.
    """
    table_formats.refuse_local_tables(path for path in paths if not is_url(path))
    if not any(map(is_url, paths)):
        yield list(paths)
        return
    with tempfile.TemporaryDirectory(prefix="kestrel-s3-") as spool:
        try:
            yield [_download(path, Path(spool)) if is_url(path) else path for path in paths]
        except (InputError, NotFoundError) as error:
            raise type(error)(str(error).replace(f"{spool}/", SCHEME)) from None


@contextlib.contextmanager
def new_prefix(url: str, contents: str | None = None) -> Iterator[Callable[[str, bytes | Path], None]]:
    """Yields `put(name, data)`, which threads may share. Put the report last: it marks the whole.

    S3 cannot rename or lock, so a writer leaves a claim under the prefix until it is done. `contents` names
    what it will write. Writers of the same contents write the same objects, so they may share the prefix, and
    one completes what a killed one began. All others are refused. If the block fails, the objects that it wrote
    are deleted, unless another writer has a part in them.
    """
    with _errors(url):
        output = _Output(url, contents or secrets.token_hex(8))
        output.require_room()
    try:
        with _errors(url):
            output.claim()
        yield output.put
    except BaseException:
        with contextlib.suppress(OSError, KestrelError):
            output.abandon()
        raise
    # The result is whole, and a credential that may write need not be allowed to delete.
    with contextlib.suppress(OSError):
        output.finish()


def refuse_existing(url: str) -> None:
    """Raises `ConflictError` unless `url` is free, or holds an unfinished output that a repeat might complete."""
    with _errors(url):
        _Output(url, contents=None).require_room()


class _Output:
    """One writer's dealings with a prefix.

    Before it writes or deletes, a writer announces that with a claim, and then lists the prefix. S3's listings
    show every finished write, so of two writers that conflict at least one sees the other, and gives way.
    """

    def __init__(self, url: str, contents: str | None):
        self._url, (self._store, self._prefix) = url, _open(url)
        #: Starts the claims of all writers of the same contents, or of any if those are not yet known.
        self._kin = f"{_CLAIM}{contents}-" if contents else _CLAIM
        self._claim = self._kin + secrets.token_hex(8)
        self._written: list[str] = []

    def require_room(self) -> None:
        names = set(self._names()) - {self._claim}
        claims = [name for name in names if name.startswith(_CLAIM)]
        if not all(claim.startswith(self._kin) for claim in claims):
            raise ConflictError(
                f"another result is being written to {self._url}, or was left unfinished there; "
                "wait, remove it, or choose another name"
            )
        if names and (not claims or REPORT_NAME in names):
            raise ConflictError(f"{self._url} already exists; remove it, or choose another name")

    def claim(self) -> None:
        self._write(self._claim, b"")
        self.require_room()

    def put(self, name: str, data: bytes | Path) -> None:
        self._written.append(name)
        self._write(name, data)

    def finish(self) -> None:
        self._delete(name for name in self._names() if name.startswith(self._kin))

    def abandon(self) -> None:
        if not self._written:
            self._delete([self._claim])
            return
        # No writer has these contents, so none starts while objects are being deleted.
        self._write(removal := f"{_CLAIM}removal-{secrets.token_hex(8)}", b"")
        claims = {name for name in self._names() if name.startswith(_CLAIM)}
        # A writer that finishes puts its report before it deletes its claim, so this order misses neither.
        if self._store.get_file_info(f"{self._prefix}/{REPORT_NAME}").is_file:
            self._delete([self._claim])
        elif claims == {self._claim, removal}:
            self._delete([*self._written, self._claim])
        self._delete([removal])

    def _names(self) -> list[str]:
        return [key.removeprefix(f"{self._prefix}/") for key in _files(self._store, self._prefix)]

    def _write(self, name: str, data: bytes | Path) -> None:
        from pyarrow import fs

        key = f"{self._prefix}/{name}"
        with _errors(SCHEME + key):
            if isinstance(data, Path):
                fs.copy_files(str(data.absolute()), key, destination_filesystem=self._store)
                return
            with self._store.open_output_stream(key, compression=None) as stream:
                stream.write(data)

    def _delete(self, names: Iterable[str]) -> None:
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                self._store.delete_file(f"{self._prefix}/{name}")


def _download(url: str, spool: Path) -> Path:
    from pyarrow import fs

    def copy(key: str) -> None:
        if ".." in key.split("/"):
            raise InputError(f"{SCHEME}{key} has '..' in its name; rename it")
        (spool / key).parent.mkdir(parents=True, exist_ok=True)
        fs.copy_files(key, str(spool / key), source_filesystem=store, chunk_size=16 << 20)

    with _errors(url):
        store, prefix = _open(url)
        keys = _files(store, prefix)
        _refuse_tables(store, prefix, keys)
        keys = [key for key in keys if key == prefix or key.lower().endswith(SUFFIXES)]
        if not keys:
            raise NotFoundError(f"{url} holds no .parquet or .npy files; check the path")
        list(in_parallel(copy, keys))
    return spool / prefix


def _refuse_tables(store, prefix: str, keys: list[str]) -> None:
    """Looks for a table's log among `keys`, which lie under `prefix`, and beside each folder above it."""

    def look(root: str, found: list[str]) -> None:
        table_formats.refuse_logs(SCHEME + root, (key.removeprefix(f"{root}/") for key in found))

    look(prefix, keys)
    while prefix := prefix.rpartition("/")[0]:
        for folder in table_formats.LOG_FOLDERS:
            # A credential may allow nothing above its own prefix.
            with contextlib.suppress(AccessDeniedError), _errors(SCHEME + prefix):
                look(prefix, _files(store, f"{prefix}/{folder}"))


def _open(url: str):
    import pyarrow as pa
    from pyarrow import fs

    bucket, _, key = url.removeprefix(SCHEME).partition("/")
    try:
        store, _ = fs.FileSystem.from_uri(SCHEME + bucket)
    except pa.ArrowException as error:
        raise InputError(f"cannot use {url}: {error}") from None
    return store, f"{bucket}/{key}".rstrip("/")


def _files(store, prefix: str) -> list[str]:
    """The object of that name, or else those below it."""
    from pyarrow import fs

    if store.get_file_info(prefix).is_file:
        return [prefix]
    below = store.get_file_info(fs.FileSelector(prefix, allow_not_found=True, recursive=True))
    return [info.path for info in below if info.is_file]


@contextlib.contextmanager
def _errors(url: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if "AWS Error" not in str(error) and "not found" not in str(error):
            raise
        if any(word in str(error) for word in ("ACCESS_DENIED", "INVALID_ACCESS_KEY", "SIGNATURE")):
            raise AccessDeniedError(f"{url}: {error}; check the AWS credentials") from None
        if any(word in str(error) for word in ("NO_SUCH_BUCKET", "not found")):
            raise NotFoundError(f"{url}: there is no such bucket; create it, or check its name") from None
        raise UnavailableError(f"{url}: {error}; check AWS_ENDPOINT_URL and the network") from None
