"""Notices a leader of etcd that commits nothing.

Its heartbeats are small, and have a connection of their own. So a link that drops full packets, as with a wrong MTU,
keeps it in office while no entry reaches a follower. It cannot hand over to one that lags, so it has to stop.
"""

import time

#: A stall must last both so many looks and so long. A pause of the watcher adds only to the second.
_LOOKS_MIN, _SECONDS_MIN = 3, 20.0


class Stall:
    """Call `is_long` after each write that a member has failed to answer."""

    def __init__(self) -> None:
        self._applied: int | None = None
        self._since, self._looks = 0.0, 0

    def is_long(self, status: tuple[int, int, int] | None) -> bool:
        """Whether the member with this status has led for long without applying an entry."""
        applied = status[2] if status and status[0] == status[1] else None
        if applied is None or applied != self._applied:
            self._applied, self._since, self._looks = applied, time.monotonic(), 0
        self._looks += 1
        if is_long := self._looks > _LOOKS_MIN and time.monotonic() - self._since > _SECONDS_MIN:
            self._applied = None
        return is_long
