"""Small local files that must survive a crash whole."""

import contextlib
import errno
import itertools
import os
import secrets
import stat
from pathlib import Path

_ACCESS_LIST = "system.posix_acl_access"
#: The file is another user's or a mount point, or its folder is absent or takes no new files.
_CANNOT_REPLACE = (
    errno.EACCES,
    errno.EPERM,
    errno.EBUSY,
    errno.EROFS,
    errno.ENOENT,
    errno.ENOTSUP,
    errno.EINVAL,
)


def sync(*paths: str | Path) -> None:
    """Flushes these files or folders to their disk. For a folder, that makes the names in it durable."""
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def sync_parents(path: Path) -> None:
    """Makes the way to `path` durable, since any folder on it may be new. One that this user cannot read is left out."""
    parents = (path.parent.resolve() / path.name).parents
    for folder in itertools.takewhile(lambda each: each.stat().st_dev == parents[0].stat().st_dev, parents):
        with contextlib.suppress(PermissionError):
            sync(folder)


def write_durably(path: Path, text: str) -> None:
    """After a power cut, `path` holds all of the old text or all of the new."""
    draft = path.with_name(f".{path.name}.{os.getpid()}")
    with open(draft, "w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync(path.parent)


def write_private(path: Path, text: str, *, durable: bool = False) -> None:
    """Replaces a file atomically with one that only this user can read. `durable` syncs its text first."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    draft = path.with_name(f".{path.name}.{os.getpid()}")
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
        file.write(text)
        if durable:
            file.flush()
            os.fsync(file.fileno())
    draft.replace(path)


def write_for_user(path: str | Path, data: bytes) -> None:
    """Writes a file that the user has named. Its readers see the earlier file, or all of this one.

    What cannot be replaced by its like, such as a link or a device, is written in place, and emptied if that fails.
    """
    if _try_replacing(Path(path), data):
        return
    with open(path, "wb", buffering=0) as file:
        try:
            rest = memoryview(data)
            while rest:
                rest = rest[file.write(rest) :]
        except BaseException:
            with contextlib.suppress(OSError):
                file.truncate(0)
            raise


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
                os.fchmod(file.fileno(), stat.S_IMODE(earlier.st_mode))
                if _ACCESS_LIST in os.listxattr(path):
                    os.setxattr(file.fileno(), _ACCESS_LIST, os.getxattr(path, _ACCESS_LIST))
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
