"""Spreads the polls of the workers' meters over their period.

No task is sent while the driver polls, and to poll 400 workers at once took a coordinator of one core over a second.
See journal/designs/coordinator-packets.md.
"""

import math
import zlib

#: About so many workers share a turn.
_WORKERS_PER_TURN = 32


class PollTurns:
    """Each node has one turn in a period, which its name decides."""

    def __init__(self, workers: int, period_seconds: float, first_at: float) -> None:
        self._count = max(1, math.ceil(workers / _WORKERS_PER_TURN))
        self._seconds = period_seconds / self._count
        self._next, self._next_at = 0, first_at

    def take_due(self, now: float) -> set[int]:
        """The turns that have come since the last call. After a whole period or more, the next is counted from `now`."""
        if now < self._next_at:
            return set()
        due = min(self._count, 1 + int((now - self._next_at) / self._seconds))
        self._next_at = now + self._seconds if due == self._count else self._next_at + due * self._seconds
        first, self._next = self._next, (self._next + due) % self._count
        return {(first + step) % self._count for step in range(due)}

    def turn_of(self, node: str) -> int:
        """It stays the same whichever other nodes come and go."""
        return zlib.crc32(node.encode()) % self._count
