"""A temporary folder that does not outlive its process for long. It may hold a user's points, cards or keys."""

import contextlib
import fcntl
import os
import re
import socket
import tempfile
import weakref
import zlib
from pathlib import Path

from kestrel.core.private_folder import PrivateFolder


class ScratchFolder(tempfile.TemporaryDirectory[str]):
    """It is locked while in use. Making one removes those beside it that this user's killed processes have left."""

    def __init__(self, prefix: str = "kestrel-", parent: str | os.PathLike[str] | None = None) -> None:
        # A lock on a shared file system may hold only on its own machine.
        ending = f"_on_{zlib.crc32(socket.gethostname().encode()):08x}"
        super().__init__(ending, prefix, parent and os.fspath(parent))
        descriptor = os.open(self.name, os.O_RDONLY)
        self._unlock = weakref.finalize(self, os.close, descriptor)
        # Where nothing can be locked, nothing can be shown to be left over.
        with contextlib.suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            for name in filter(
                re.compile(rf"\.?kestrel-.*{ending}").fullmatch, os.listdir(Path(self.name).parent)
            ):
                _remove_if_left(Path(self.name).with_name(name))

    def cleanup(self) -> None:
        """Removes it."""
        super().cleanup()
        self._unlock()


def _remove_if_left(name: Path) -> None:
    if folder := PrivateFolder.open(name):
        with contextlib.closing(folder), contextlib.suppress(OSError):
            # An empty one may be new, and not yet locked.
            if os.listdir(folder.descriptor):
                fcntl.flock(folder.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                folder.remove()
