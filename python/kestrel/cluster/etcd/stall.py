"""Notices a leader of etcd that stays in office although writes do not get through it.

Heartbeats and their answers are small. So a link that drops full packets, as with a wrong MTU, starts no election.
If it drops them on the way out, no entry reaches a follower. If on the way in, small writes commit and large ones
never arrive. A leader cannot hand over to a follower that lags, so it has to stop.
"""

import time
from collections.abc import Collection

from kestrel.cluster import web
from kestrel.cluster.config import Config
from kestrel.cluster.etcd.disk import ask_hosts

#: A fault must last both so many looks and so long. A pause of the watcher adds only to the second.
_LOOKS_MIN, _SECONDS_MIN = 3, 20.0
#: More than an ordinary link takes in one packet.
_FULL_PACKET_BYTES = 1600

#: A member's id, its leader's, and the index of the log that it has applied.
Status = tuple[int, int, int]


class _Spell:
    """How long the looks have found the same thing."""

    def __init__(self) -> None:
        self._found: int | None = None
        self._since, self._looks = 0.0, 0

    def is_long(self, found: int | None) -> bool:
        """None ends the spell, and so does an answer of True."""
        if found is None or found != self._found:
            self._found, self._since, self._looks = found, time.monotonic(), 0
        self._looks += 1
        if is_long := self._looks > _LOOKS_MIN and time.monotonic() - self._since > _SECONDS_MIN:
            self._found = None
        return is_long


class Stall:
    """Each call is one look at this host's member."""

    def __init__(self, config: Config) -> None:
        self._config = config
        self._idle, self._lossy = _Spell(), _Spell()
        #: A lost packet ends its connection, so these carry nothing else.
        self._kept: web.Kept = {}

    def commits_nothing(self, status: Status | None) -> bool:
        """Whether it has led for long without applying an entry. Ask after each write that it has failed to answer."""
        return self._idle.is_long(status[2] if status and status[0] == status[1] else None)

    def loses_full_packets(self, status: Status | None, answering: Collection[str]) -> bool:
        """Whether it has led for long without exchanging a full packet with any host that is `answering` small ones.

        The hosts are asked, and not their members, so a busy etcd does not count. Nor does another host's bad link.
        """
        if not (status and answering):
            return False
        is_lost = status[0] == status[1] and not ask_hosts(
            self._config, answering, kept=self._kept, padded_to=_FULL_PACKET_BYTES
        )
        return self._lossy.is_long(True if is_lost else None)
