"""Fencing by generation: whoever has seen a restored catalog never again reads or writes an older one.

A restore leaves one key in its catalog, `RESTORED` + its generation. Every transaction is conditional on the key
of the newest generation that its sender has seen, so an older catalog applies nothing. A catalog that was never
restored has no such key, and counts as 0 here.
"""

from __future__ import annotations

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

from kestrel.cluster.config import Config
from kestrel.core.files import sync

RESTORED = "etcd/restored/"
_MARKER = "restored-"


def admits(seen: int, generation: int) -> bool:
    """Whether someone who has seen generation `seen` may use the catalog of `generation`."""
    return generation >= seen


class Fence:
    """The newest restored generation that a host or a client has seen, which only ever rises.

    Each is the name of an empty file, so processes share a fence without a lock, and a crash cannot tear it.
    """

    def __init__(self, folders: Sequence[Path], must_persist: bool = True) -> None:
        self.folders, self._must_persist, self._seen = folders, must_persist, 0

    @staticmethod
    def of_host(config: Config, host: str, nodes: Sequence[str] = ()) -> Fence:
        """Kept in the host's folder, and if possible in those of `nodes`, which may be on other disks."""
        return Fence([config.host(host).dir, *(config.node(name).dir for name in nodes)])

    @staticmethod
    def of_user(config: Config) -> Fence:
        """Kept in the user's state folder. A client that cannot write there remembers only while it runs."""
        state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
        return Fence([Path(state, "kestrel", config.settings.id)], must_persist=False)

    def seen(self) -> int:
        """Read from disk each time, since another process may have raised it. 0 if no restore was seen."""
        numbers = [self._seen]
        for folder in self.folders:
            with contextlib.suppress(OSError):
                names = (
                    name.removeprefix(_MARKER) for name in os.listdir(folder) if name.startswith(_MARKER)
                )
                numbers += [int(name) for name in names if name.isdecimal()]
        return max(numbers)

    def advance(self, generation: int) -> None:
        """Durably records that `generation` exists. Call it before acting on that catalog."""
        for folder in self.folders if generation else ():
            try:
                if not (marker := folder / f"{_MARKER}{generation}").exists():
                    folder.mkdir(parents=True, exist_ok=True)
                    marker.touch()
                    sync(folder)
                    sync(folder.parent)
            except OSError:
                if self._must_persist and folder == self.folders[0]:
                    raise
                self._seen = max(self._seen, generation)
