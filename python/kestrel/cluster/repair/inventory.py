"""Each node says which files its disk has now. The catalog hears of a loss only when the node next looks.

An inventory reads names alone, and changes nothing, so either credential may ask for one. Damage inside a file is left
to the scrub, whose age the inventory also tells.
"""

import contextlib
import os
import threading
import time
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor

from kestrel.cluster import web
from kestrel.cluster.config import Config, Node
from kestrel.cluster.packing import pack, unpack
from kestrel.cluster.repair.disk_probe import DiskProbe
from kestrel.cluster.repair.scrub import Bookmark
from kestrel.errors import KestrelError, UnavailableError

#: Where a node serves its inventory.
PATH = "/inventory"
#: A node that takes longer does not vouch for its copies. It is stretched where nodes share a machine's cores.
_PATIENCE_SECONDS = 5.0
#: However often it is asked, a node rests for this long between two inventories.
_REST_SECONDS = 0.1
#: The entry that holds the age of the scrub. No folder has such a name, so earlier releases pass over it.
_SCRUB_AGE = ".scrub-age"
#: The names of each node's files, by folder, or None if it gives none.
Inventories = dict[str, dict[str, set[str]] | None]


class Inventory:
    """One node's. It is taken after the request for it came, and all requests that waited for it share it."""

    def __init__(self, node: Node, probe: DiskProbe, oversubscription: float = 1.0) -> None:
        self._files, self._probe = node.dir / "files", probe
        self._patience = _PATIENCE_SECONDS * oversubscription
        self._lock = threading.Lock()
        self._began = self._ended = float("-inf")
        self._answer: str | None = None

    def page(self, _: bytes) -> str:
        """The names of the files, by folder and packed. Raises `UnavailableError` if the disk cannot be read."""
        asked = time.monotonic()
        if not self._lock.acquire(timeout=self._patience):
            raise UnavailableError("its disk is stuck")
        try:
            if self._began <= asked:
                time.sleep(max(0.0, self._ended + _REST_SECONDS - time.monotonic()))
                self._began, self._answer = time.monotonic(), None
                with contextlib.suppress(OSError):
                    self._answer = self._take()
                self._ended = time.monotonic()
            if self._answer is None:
                raise UnavailableError("its disk has failed")
            return self._answer
        finally:
            self._lock.release()

    def _take(self) -> str | None:
        # Names may come from memory, long after their disk has died.
        if not self._probe.can_read():
            return None
        names = {}
        for folder in os.listdir(self._files):
            with contextlib.suppress(OSError):  # It has just been collected, or else its files do not count.
                names[folder] = os.listdir(self._files / folder)
        if bookmark := Bookmark.load(self._files.parent):
            names[_SCRUB_AGE] = [f"{bookmark.age_seconds():.3f}"]
        return pack(names)


def scrub_age_seconds(inventories: Inventories, node: str) -> float | None:
    """The longest that any copy on the node can have gone unread. None if it has not said."""
    return next(map(float, (inventories.get(node) or {}).get(_SCRUB_AGE, ())), None)


def ask(config: Config, nodes: Collection[str]) -> Inventories:
    """`config` is from `topology.whole`, since a node that it does not have is left out."""
    answers, patience = {}, _PATIENCE_SECONDS * config.oversubscription

    def ask_one(node: Node) -> None:
        try:
            text = web.fetch(config, (node.address, node.metrics_port), PATH, timeout=patience)
            answers[node.name] = {folder: set(names) for folder, names in unpack(text).items()}
        except KestrelError:
            answers[node.name] = None

    # All at once, so that many stuck disks take no longer than one.
    with ThreadPoolExecutor(max(1, len(nodes))) as pool:
        list(pool.map(ask_one, [config.nodes[name] for name in nodes if name in config.nodes]))
    return answers
