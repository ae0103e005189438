"""A worker's scratch, in a folder where any user of its node may write.

A job's workers on one node share a root that only their user can enter, so that each can relay the others' files.
Each holds a lock in its own folder for as long as it lives, which shows later workers what they may clear away.
"""

import contextlib
import fcntl
import os
import re
import secrets
import subprocess
from pathlib import Path

from kestrel.core.private_folder import PrivateFolder
from kestrel.errors import StorageError

_ROOT = re.compile(r"kestrel-ray-[0-9a-f]{16}")
_LOCK = "lock"
#: A try fails if the root is a stranger's, or if its last worker has just removed it.
_TRIES_MAX = 8


def claim(parent: Path, job: str, worker: str) -> PrivateFolder:
    """Makes the folder `worker`, for the life of this process, and returns the root that it is in."""
    parent.mkdir(parents=True, exist_ok=True)
    _sweep(parent)
    for tries in range(_TRIES_MAX):
        # A worker with a root of its own merely cannot relay.
        name = parent.absolute() / f"kestrel-ray-{job if tries < 2 else secrets.token_hex(8)}"
        with contextlib.suppress(FileExistsError):
            name.mkdir(0o700)
        if not (root := _open_root(name)):
            continue
        with contextlib.suppress(FileNotFoundError):
            (root.path / worker).mkdir(0o700)
            _remove_at_exit(root, worker)
            _lock_for_life(root.path / worker)
            return root
        root.close()
    raise StorageError(f"no private folder can be made in {parent}; choose another --scratch")


def _open_root(name: Path) -> PrivateFolder | None:
    root = PrivateFolder.open(name)
    if root and os.fstat(root.descriptor).st_mode & 0o077:
        root.close()
        return None
    return root


def _lock_for_life(folder: Path) -> None:
    """The lock gets its name only once it is held, so a new worker is never taken for a dead one."""
    draft = folder / f".{_LOCK}"
    fcntl.flock(os.open(draft, os.O_RDWR | os.O_CREAT, 0o600), fcntl.LOCK_EX)
    draft.rename(folder / _LOCK)


def _sweep(parent: Path) -> None:
    """Removes the scratch of this user's workers that went down together with their node."""
    for name in parent.glob("kestrel-ray-*"):
        if not (_ROOT.fullmatch(name.name) and (root := _open_root(name))):
            continue
        with contextlib.closing(root), contextlib.suppress(OSError):
            for lock in list(root.path.glob(f"worker*/{_LOCK}")):
                with contextlib.suppress(OSError), open(lock, "r+b") as file:
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    if folder := PrivateFolder.open(lock.parent):
                        with contextlib.closing(folder):
                            folder.remove()
            name.rmdir()


def _remove_at_exit(root: PrivateFolder, worker: str) -> None:
    """Has the worker's folder removed when this process ends, however it ends, and the root too if that is then empty.

    Ray ends an actor without running any of its code, and kills its children. So a detached shell waits for the
    end of a pipe that only this process holds. It stands in the root, so no link can lead it elsewhere.
    """
    reading, _held_open = os.pipe()
    script = 'exec 3<&0; (read -r _ <&3; rm -rf -- "${1##*/}"; rmdir -- "${1%/*}") &'
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    command = ["sh", "-c", script, "kestrel-scratch", root.name / worker]
    subprocess.run(command, stdin=reading, cwd=root.path, start_new_session=True, check=True, **quiet)
    os.close(reading)
