"""Tending or sending a file reads all of it, so one that is not helped by that is tried less and less often."""

import time
from collections.abc import Iterable

from kestrel.cluster.repair.holdings import Holding

_PERIODS_MAX = 15


def _key(holding: Holding) -> object:
    """A list that has changed and changed back is the same case as before."""
    return holding._replace(revision=0)


class Backoff:
    """The waits are in multiples of `period_seconds`. They all end when the cluster changes."""

    def __init__(self, period_seconds: float) -> None:
        self._period_seconds = period_seconds
        self._circumstances: object = None
        #: The periods to wait after the last try, and when they are over.
        self._waits: dict[object, tuple[int, float]] = {}

    def due(self, wanted: Iterable[Holding], circumstances: object) -> list[Holding]:
        """Those that may be tried now."""
        now = time.monotonic()
        if circumstances != self._circumstances:
            self._circumstances, self._waits = circumstances, {}
        return [each for each in wanted if self._waits.get(_key(each), (0, now))[1] <= now]

    def wake(self) -> None:
        """Ends every wait."""
        self._waits = {}

    def put_off(self, holding: Holding) -> None:
        """Doubles the wait of a file that has just been tried."""
        periods = min(2 * self._waits.get(_key(holding), (0, 0))[0] + 1, _PERIODS_MAX)
        self._waits[_key(holding)] = periods, time.monotonic() + periods * self._period_seconds
