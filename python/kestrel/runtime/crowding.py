"""Tells a node that only waits for a core from one that has failed, where this machine's kernel can say.

On a crowded machine a sound node is often silent for a second. To do without it repeats its work, which adds to the
crowd, and may take a job past its limit on replication. See journal/bugs/starved-node-taken-for-lost.md.
"""

import math
import time
from collections.abc import Mapping

from kestrel import _native
from kestrel.core.system import Process

#: A process that runs and has not answered for this long hangs.
_EXCUSED_SECONDS_MAX = 16.0

Peer = tuple[str, str]


class Crowding:
    """Call `excused` after each round of pings, from one thread."""

    def __init__(self, store: _native.StoreClient) -> None:
        self._store = store
        self._silent_since: dict[Peer, float] = {}
        #: Also excuses nodes on other machines. Only the failpoint `job.judge_speed` sets it.
        self.is_everywhere = False

    def excused(self, missed: Mapping[Peer, int]) -> set[Peer]:
        """Of the stores that have missed their ping, each with its pid, those that are to be asked again."""
        now = time.monotonic()
        self._silent_since = {peer: self._silent_since.get(peer, now) for peer in missed}
        return {
            peer
            for peer, since in self._silent_since.items()
            if now - since < _EXCUSED_SECONDS_MAX and self._may_be_starved(peer, missed[peer])
        }

    def _may_be_starved(self, peer: Peer, pid: int) -> bool:
        if math.isinf(self._store.seconds_since_failure(peer)):
            return False  # It has answered, that it does not serve.
        if not peer[1].startswith("127."):
            return self.is_everywhere
        process = Process.of(pid)
        return process.alive and not process.paused
