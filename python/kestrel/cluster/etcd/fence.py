"""Fencing by generation: whoever has seen a restored catalog never again reads or writes an older one.

A restore leaves one key in its catalog, `RESTORED` + its generation. Every transaction is conditional on the key
of the newest generation that its sender has seen, so an older catalog applies nothing. A catalog that was never
restored has no such key, and counts as 0 here.
"""

from __future__ import annotations

import contextlib
import os
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path

from kestrel.cluster.config import Config
from kestrel.core.files import sync, write_durably

RESTORED = "etcd/restored/"
_MARKER = "restored-"


def admits(seen: int, generation: int) -> bool:
    """Whether someone who has seen generation `seen` may use the catalog of `generation`."""
    return generation >= seen


def _signature(cluster_id: str) -> str:
    """Twice, so that damage does not make it another's."""
    return f"{cluster_id}\n{cluster_id}\n"


def _is_empty(marker: Path) -> bool:
    with contextlib.suppress(OSError):
        return marker.is_file() and not marker.stat().st_size
    return False


class Fence:
    """The newest restored generation that a host or a client has seen, which only ever rises.

    Each is the name of a file, so processes share a fence without a lock, and a crash cannot tear it. The file
    holds the cluster's id, and is passed over only if it holds another's whole, as on a disk that was reused.
    """

    def __init__(self, cluster_id: str, folders: Sequence[Path], must_persist: bool = True) -> None:
        self._signature = _signature(cluster_id)
        self.folders, self._must_persist, self._seen = folders, must_persist, 0

    @staticmethod
    def of_host(config: Config, host: str, nodes: Sequence[str] = ()) -> Fence:
        """Kept in the host's folder, and if possible in those of `nodes`, which may be on other disks."""
        return Fence(config.settings.id, [config.host(host).dir, *(config.node(name).dir for name in nodes)])

    @staticmethod
    def of_user(config: Config) -> Fence:
        """Kept in the user's state folder. A client that cannot write there remembers only while it runs."""
        state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
        return Fence(config.settings.id, [Path(state, "kestrel", config.settings.id)], must_persist=False)

    def seen(self, empty_in: Collection[Path] | None = None) -> int:
        """Read from disk each time, since another process may have raised it. 0 if no restore was seen.

        If `empty_in` is given, an empty marker counts only in those folders.
        """
        numbers = [
            generation
            for marker, generation in self._markers()
            if not self._is_foreign(marker)
            and (empty_in is None or marker.parent in empty_in or not _is_empty(marker))
        ]
        return max([self._seen, *numbers])

    def _markers(self) -> Iterator[tuple[Path, int]]:
        for folder in self.folders:
            with contextlib.suppress(OSError):
                for name in os.listdir(folder):
                    if name.startswith(_MARKER) and (number := name.removeprefix(_MARKER)).isdecimal():
                        yield folder / name, int(number)

    def empty_markers(self) -> dict[Path, int]:
        """The markers that do not say whose they are, with their generations."""
        return {marker: generation for marker, generation in self._markers() if _is_empty(marker)}

    def sign(self, folder: Path, up_to: int) -> None:
        """Signs as this cluster's that folder's empty markers up to that generation, if the disk allows."""
        for marker, generation in self.empty_markers().items():
            if marker.parent == folder and generation <= up_to:
                with contextlib.suppress(OSError):
                    write_durably(marker, self._signature)

    def _is_foreign(self, marker: Path) -> bool:
        with contextlib.suppress(OSError):
            lines = (text := marker.read_text(errors="replace")).split()
            return len(lines) == 2 and lines[0] == lines[1] and text != self._signature
        return False

    def disown(self, generation: int, cluster_id: str) -> None:
        """Signs as that other cluster's the markers that an earlier release left empty, in folders that saw its restore."""
        for folder in self.folders:
            if (folder / f"{_MARKER}{generation}").exists():
                for marker in folder.glob(f"{_MARKER}*"):
                    number = marker.name.removeprefix(_MARKER)
                    if number.isdecimal() and int(number) <= generation and not marker.stat().st_size:
                        write_durably(marker, _signature(cluster_id))

    def advance(self, generation: int) -> None:
        """Durably records that `generation` exists. Call it before acting on that catalog."""
        for folder in self.folders if generation else ():
            try:
                if not (marker := folder / f"{_MARKER}{generation}").exists() or self._is_foreign(marker):
                    folder.mkdir(parents=True, exist_ok=True)
                    marker.touch()
                    with contextlib.suppress(OSError):  # On a full disk, the name is enough.
                        marker.write_text(self._signature)
                        sync(marker)
                    sync(folder)
                    sync(folder.parent)
            except OSError:
                if self._must_persist and folder == self.folders[0]:
                    raise
                self._seen = max(self._seen, generation)
