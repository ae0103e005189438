"""A folder of this user's, in a place where others may rename things and plant links."""

from __future__ import annotations

import contextlib
import os
import secrets
import shutil
from pathlib import Path


class PrivateFolder:
    """An open folder. Its `path` leads to that very folder until `close`, whatever becomes of its `name`."""

    def __init__(self, name: Path, descriptor: int):
        self.name, self.descriptor = name, descriptor
        pinned = Path(f"/proc/self/fd/{descriptor}")
        self.path = pinned if pinned.is_dir() else name

    @staticmethod
    def open(name: Path, *, is_new: bool = False) -> PrivateFolder | None:
        """None if `name` is absent, a link, a file or another user's, or if it should be new and is not empty."""
        try:
            descriptor = os.open(name, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
        except (FileNotFoundError, NotADirectoryError, PermissionError):
            return None
        folder = PrivateFolder(name, descriptor)
        with contextlib.suppress(OSError):
            if not (is_new and os.listdir(descriptor)) and folder._is_ours():
                return folder
        folder.close()
        return None

    def _is_ours(self) -> bool:
        if (owner := os.fstat(self.descriptor).st_uid) == os.geteuid():
            return True
        # A network's file system may record what this user makes under another id.
        sample = self.path / f".owner-{secrets.token_hex(8)}"
        with open(sample, "x") as file:
            made_by = os.fstat(file.fileno()).st_uid
        sample.unlink()
        return made_by == owner

    def is_at(self, name: Path) -> bool:
        """Whether `name` is this folder, and not a link to it."""
        try:
            return os.path.samestat(os.lstat(name), os.fstat(self.descriptor))
        except OSError:
            return False

    def remove(self) -> None:
        """Deletes as much of it as can be, and follows no link."""
        with contextlib.suppress(OSError):
            for entry in list(os.scandir(self.path)):
                if entry.is_dir(follow_symlinks=False):
                    shutil.rmtree(entry.path, ignore_errors=True)
                else:
                    Path(entry.path).unlink(missing_ok=True)
            if self.is_at(self.name):
                self.name.rmdir()

    def close(self) -> None:
        """Also gives up any lock on it."""
        os.close(self.descriptor)
