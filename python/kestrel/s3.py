"""`s3://` inputs and outputs. Credentials, region and endpoint come from the usual AWS settings."""

import contextlib
import os
import tempfile
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from kestrel import table_formats
from kestrel.errors import AccessDeniedError, ConflictError, InputError, NotFoundError, UnavailableError
from kestrel.parallel import in_parallel

SCHEME = "s3://"
#: Of the files in a folder that count as input.
SUFFIXES = (".parquet", ".parq", ".pq", ".npy")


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
def new_prefix(url: str) -> Iterator[Callable[[str, bytes | Path], None]]:
    """Yields `put(name, contents)`, which threads may share. If the block fails, its objects are deleted.

    S3 cannot rename, so a killed process leaves some behind: put last the one that marks the whole.
    """
    with _errors(url):
        store, prefix = _open(url)
        if _files(store, prefix):
            raise ConflictError(f"{url} already exists; remove it, or choose another name")
    written = []

    def put(name: str, contents: bytes | Path) -> None:
        from pyarrow import fs

        written.append(key := f"{prefix}/{name}")
        with _errors(SCHEME + key):
            if isinstance(contents, Path):
                fs.copy_files(str(contents.absolute()), key, destination_filesystem=store)
                return
            with store.open_output_stream(key, compression=None) as stream:
                stream.write(contents)

    try:
        yield put
    except BaseException:
        with contextlib.suppress(OSError):
            if written:
                store.delete_dir(prefix)
        raise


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
