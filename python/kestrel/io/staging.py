"""A folder of results appears whole or not at all.

It is written in a stage beside its final name. Others may clear or change the folder that holds both, so each run
has a stage of its own, which only its user can enter, reaches it through a descriptor, and counts its rows at the end.
"""

import contextlib
import errno
import fcntl
import hashlib
import json
import os
import re
import secrets
import stat
from collections.abc import Iterator
from pathlib import Path

from kestrel import _native
from kestrel.core.files import sync, sync_folders_above
from kestrel.core.parallel import in_parallel
from kestrel.core.private_folder import PrivateFolder
from kestrel.core.result_format import ANSWER_FIELDS, REPORT_NAME
from kestrel.core.scratch_folder import ScratchFolder
from kestrel.errors import ConflictError, KestrelError, StorageError, UnavailableError
from kestrel.io import kept_files
from kestrel.io.lake import integrity, manifest, store

#: Marks a stage as one, since a stranger could give a stage's name to any folder beside it.
_MARK = ".stage"


@contextlib.contextmanager
def staged_folder(out: str | os.PathLike) -> Iterator[Path]:
    """Yields a hidden folder for a result and its report, which becomes `out` if the block succeeds, or is removed.

    It is locked while in use, so what a killed process left is told apart from another's work, and cleared.
    That holds against any end of the process, and `out` is on its disk before this returns.
    """
    place = store.destination(out)
    try:
        yield from _stage_for_bucket(place) if store.is_url(place) else _stage_beside(Path(place))
    except OSError as error:
        # The engine's errors have their number only in their text.
        worded = re.search(r"\(os error (\d+)\)$", str(error))
        if (int(worded[1]) if worded else error.errno) not in (errno.ENOSPC, errno.EDQUOT):
            raise
        raise StorageError(f"{out}: the disk is full; free some space, or write elsewhere") from error


def _stage_beside(out: Path) -> Iterator[Path]:
    _refuse_existing(out)
    out.parent.mkdir(parents=True, exist_ok=True)
    _clear_leftovers(out)
    name = out.with_name(f".{out.name}.partial-{secrets.token_hex(4)}")
    name.mkdir(0o700)
    if not (stage := PrivateFolder.open(name, is_new=True)):
        raise _disturbed(out)
    with contextlib.closing(stage):
        try:
            fcntl.flock(stage.descriptor, fcntl.LOCK_EX)
            (stage.path / _MARK).touch()
            yield stage.path
            if not _has_all_rows(stage.path):
                raise _disturbed(out)
            _list_checksums(stage.path)
            _publish(stage, out)
        except BaseException as error:
            is_in_place = stage.is_at(name)
            if not stage.is_at(out):
                stage.remove()
                if isinstance(error, Exception) and not is_in_place:
                    raise _disturbed(out) from error
            if isinstance(error, KestrelError):
                error.args = (str(error).replace(str(stage.path), str(name)),)
            raise


def _clear_leftovers(out: Path) -> None:
    """Removes the stages that this user's killed runs have left. Raises `ConflictError` if one is in use."""
    try:
        names = os.listdir(out.parent)
    except PermissionError:
        return
    for name in filter(re.compile(rf"\.{re.escape(out.name)}\.partial-[0-9a-f]{{8}}").fullmatch, names):
        if not (stage := PrivateFolder.open(out.with_name(name))):
            continue
        with contextlib.closing(stage):
            if not (stage.path / _MARK).exists():
                continue
            try:
                fcntl.flock(stage.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise ConflictError(
                    f"another process is writing {out}; wait, or choose another name"
                ) from None
            # Its last holder may have made a result of it between our opening and locking it.
            if (stage.path / _MARK).exists():
                stage.remove()


def _has_all_rows(stage: Path) -> bool:
    try:
        owed = integrity.rows_owed(json.loads((stage / REPORT_NAME).read_bytes()))
        return sum(in_parallel(_native.count_rows, stage.glob("*.parquet"))) == owed
    except FileNotFoundError:
        return False


def _list_checksums(stage: Path) -> None:
    report, files = json.loads((stage / REPORT_NAME).read_bytes()), sorted(stage.glob("*.parquet"))
    checksums = dict(zip((file.name for file in files), in_parallel(integrity.checksum, files), strict=True))
    (stage / REPORT_NAME).write_bytes(integrity.encode_report(report | {"checksums": checksums}))


def _publish(stage: PrivateFolder, out: Path) -> None:
    # A new folder shows the rights that the umask, or the parent's default, would have given the result.
    (sample := stage.path / ".rights").mkdir()
    rights = stat.S_IMODE(sample.stat().st_mode)
    sample.rmdir()
    list(in_parallel(sync, stage.path.iterdir()))
    _native.failpoint("stage.before_rename")
    _refuse_existing(out)
    if not (stage.is_at(stage.name) and _has_all_rows(stage.path)):
        raise _disturbed(out)
    (stage.path / _MARK).unlink(missing_ok=True)
    if rights != stat.S_IMODE(stage.path.stat().st_mode):
        stage.path.chmod(rights)
    sync(stage.path)
    try:
        stage.name.rename(out)
    except OSError:
        _refuse_existing(out)
        raise
    if not stage.is_at(out):
        raise _disturbed(out)
    sync_folders_above(out)


def _stage_for_bucket(url: str) -> Iterator[Path]:
    """A bucket cannot rename, so the folder is made on this machine, copied, and committed by its manifest."""
    manifest.refuse_existing(url)
    with ScratchFolder() as stage:
        yield Path(stage)
        files = sorted(Path(stage).iterdir())
        if not _has_all_rows(Path(stage)):
            raise _disturbed(url)
        key = _answer_key(Path(stage))
        try:
            with manifest.new_result(url, key) as put:
                list(in_parallel(lambda path: put(path.name, path), files))
        except ConflictError:
            if not manifest.Output(store.locate(url)).committed(key):
                raise


def _answer_key(stage: Path) -> str:
    """Equal for two results with the same rows, however `--memory` has divided those among files."""
    report = json.loads((stage / REPORT_NAME).read_bytes())
    files = stage.glob("*.parquet") if report.get("kept") else ()
    kept = sum(in_parallel(lambda file: kept_files.digest_of_values(file, report["kept"]), files)) % 2**64
    answer = [report.get(name) for name in (*ANSWER_FIELDS, "radius", "points_digest", "kept")]
    return hashlib.sha256(json.dumps([answer, kept]).encode()).hexdigest()[:32]


def _refuse_existing(out: Path) -> None:
    if os.path.lexists(out):
        raise ConflictError(f"{out} already exists; remove it, or choose another name")


def _disturbed(out: Path | str) -> UnavailableError:
    return UnavailableError(
        f"files were removed or moved while {out} was being written; run the command again"
    )
