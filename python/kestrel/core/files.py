"""Small local files that must survive a crash whole."""

import contextlib
import errno
import os
import secrets
import stat
from pathlib import Path

from kestrel.errors import InputError

_NOT_OFFERED = (errno.ENOTSUP, errno.ENOSYS, errno.EINVAL)
#: The file is another user's or a mount point, its folder is absent or takes no new files, or a call is not offered.
_CANNOT_REPLACE = (errno.EACCES, errno.EPERM, errno.EBUSY, errno.EROFS, errno.ENOENT, *_NOT_OFFERED)
#: How much a file may grow on a full disk. See `keep_room_for`.
_GROWTH_BYTES = 64 << 10


def sync(*paths: str | Path) -> None:
    """Flushes these files or folders to their disk. For a folder, that makes the names in it durable."""
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        except OSError as error:
            # Some shared file systems have no such call for a folder, whose names their server keeps.
            if error.errno not in _NOT_OFFERED or not stat.S_ISDIR(os.fstat(descriptor).st_mode):
                raise
        finally:
            os.close(descriptor)


def sync_folders_above(path: Path) -> None:
    """Makes every name on the way to `path` durable, since any may be new: this run's, or that of one that was killed."""
    folder = path.parent.resolve()
    device = folder.stat().st_dev
    if not os.access(folder, os.R_OK):  # A folder that only takes files cannot be opened.
        return os.sync()
    sync(folder)
    for above in folder.parents:
        # Nothing that this user has made lies in a folder that is closed to them, or on another file system.
        if above.stat().st_dev != device:
            return
        if os.access(above, os.R_OK | os.W_OK):
            sync(above)


def write_durably(path: Path, text: str) -> None:
    """After a power cut, `path` holds all of the old text or all of the new."""
    draft = path.with_name(f".{path.name}.{os.getpid()}")
    with open(draft, "w", encoding="utf-8") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync(path.parent)


def keep_room_for(path: Path) -> None:
    """Sets aside the blocks for that file's next version, or as many as the disk has."""
    with contextlib.suppress(OSError), open(_kept_room(path), "ab") as room:
        room.write(bytes(max(0, path.stat().st_size + _GROWTH_BYTES - room.tell())))


def write_into_kept_room(path: Path, text: str) -> None:
    """As `write_durably`, but it works on a full disk after `keep_room_for`. The file must have only one writer."""
    with open(os.open(_kept_room(path), os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
        file.write(text.encode())
        file.truncate()
        os.fsync(file.fileno())
    _kept_room(path).replace(path)
    sync(path.parent)


def _kept_room(path: Path) -> Path:
    return path.with_name(f"{path.name}.next")


def write_private(path: Path, text: str, *, durable: bool = False) -> None:
    """Replaces a file atomically with one that only this user can read. `durable` makes it survive a power cut."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    draft = path.with_name(f".{path.name}.{os.getpid()}")
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
        file.write(text)
        if durable:
            file.flush()
            os.fsync(file.fileno())
    draft.replace(path)
    if durable:
        sync_folders_above(path)


def write_for_user(path: str | Path, data: bytes) -> None:
    """Writes a file that the user has named. Its readers see the earlier file, or all of this one.

    It is on its disk before this returns.
    What cannot be replaced by its like, such as a link or a device, is written in place, and emptied if that fails.
    """
    if _try_replacing(Path(path), data):
        return sync_folders_above(Path(path))
    if not Path(path).parent.exists():
        raise InputError(f"cannot write {path}; name a file in a local folder that exists")
    with open(path, "wb", buffering=0) as file:
        try:
            rest = memoryview(data)
            while rest:
                rest = rest[file.write(rest) :]
            if stat.S_ISREG(os.fstat(file.fileno()).st_mode):
                os.fsync(file.fileno())
                if (target := Path(path).resolve()).exists():  # An open file may have lost its name.
                    sync_folders_above(target)
        except BaseException:
            with contextlib.suppress(OSError):
                file.truncate(0)
            raise


def _copy_attributes(source: Path, target: int) -> None:
    """Access lists and labels are among them, and a new file may have inherited others from its folder."""
    if not hasattr(os, "listxattr"):
        raise OSError(errno.ENOTSUP, "Python reads a file's attributes only on Linux")
    wanted, inherited = _attributes(source), _attributes(target)
    for name in inherited.keys() - wanted.keys():
        os.removexattr(target, name)
    for name, value in wanted.items() - inherited.items():
        os.setxattr(target, name, value)


def _attributes(file: Path | int) -> dict[str, bytes]:
    try:
        names = os.listxattr(file)
    except OSError as error:
        if error.errno not in _NOT_OFFERED:
            raise
        return {}  # Its file system has none.
    return {name: os.getxattr(file, name) for name in names}


def _try_replacing(path: Path, data: bytes) -> bool:
    earlier = path.lstat() if os.path.lexists(path) else None
    if earlier and not (stat.S_ISREG(earlier.st_mode) and earlier.st_nlink == 1 and os.access(path, os.W_OK)):
        return False
    draft = path.with_name(f".kestrel-{secrets.token_hex(8)}")
    try:
        with open(
            os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600 if earlier else 0o666), "wb"
        ) as file:
            if earlier:
                os.fchown(file.fileno(), earlier.st_uid, earlier.st_gid)
                _copy_attributes(path, file.fileno())
                os.fchmod(file.fileno(), stat.S_IMODE(earlier.st_mode))
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
        return True
    except OSError as error:
        if error.errno in _CANNOT_REPLACE:
            return False
        raise
    finally:
        with contextlib.suppress(OSError):
            draft.unlink()
