"""A folder of results appears whole or not at all."""

import contextlib
import errno
import fcntl
import hashlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from kestrel.core.files import sync
from kestrel.core.parallel import in_parallel
from kestrel.errors import ConflictError, StorageError
from kestrel.io.lake import manifest, store


@contextlib.contextmanager
def staged_folder(out: str | os.PathLike, fsync: bool = False) -> Iterator[Path]:
    """Yields a hidden folder beside `out`, which becomes `out` if the block succeeds and is removed if not.

    It is locked while in use, so what a killed process left is told apart from another's work, and cleared.
    That holds against any end of the process; with `fsync`, against a power cut too.
    """
    if store.is_url(out):
        yield from _stage_for_bucket(out)
        return
    out = Path(out)
    _refuse_existing(out)
    stage = out.with_name(f".{out.name}.partial")
    try:
        stage.mkdir(parents=True, exist_ok=True)
        with _locked(stage, out):
            try:
                for leftover in stage.iterdir():
                    (shutil.rmtree if leftover.is_dir() else os.remove)(leftover)
                yield stage
                if fsync:
                    sync(*stage.iterdir(), stage)
                _refuse_existing(out)
                stage.rename(out)
                if fsync:
                    sync(out.parent)
            except BaseException:
                shutil.rmtree(stage, ignore_errors=True)
                raise
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        raise StorageError(f"{out}: the disk is full; free some space, or write elsewhere") from error


def _stage_for_bucket(url: str) -> Iterator[Path]:
    """A bucket cannot rename, so the folder is made on this machine, copied, and committed by its manifest."""
    manifest.refuse_existing(url)
    with tempfile.TemporaryDirectory(prefix="kestrel-") as stage:
        yield Path(stage)
        rows = sorted(Path(stage).glob("[!_]*"))
        contents = hashlib.sha256("".join(in_parallel(_describe, rows)).encode()).hexdigest()[:32]
        with manifest.new_result(url, contents) as put:
            list(in_parallel(lambda path: put(path.name, path), sorted(Path(stage).iterdir())))


def _describe(path: Path) -> str:
    with open(path, "rb") as file:
        return f"{path.name} {hashlib.file_digest(file, 'sha256').hexdigest()}\n"


def _refuse_existing(out: Path) -> None:
    if os.path.lexists(out):
        raise ConflictError(f"{out} already exists; remove it, or choose another name")


@contextlib.contextmanager
def _locked(stage: Path, out: Path) -> Iterator[None]:
    descriptor = os.open(stage, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConflictError(f"another process is writing {out}; wait, or choose another name") from None
        # Its last holder may have renamed the folder between our opening and locking it.
        _refuse_existing(out)
        yield
    finally:
        os.close(descriptor)
