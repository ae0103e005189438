"""Which workers leave the coordinator's calls unanswered. Those go to other ports than pings do, and may fail alone."""

from __future__ import annotations

import time
from concurrent.futures import Future
from typing import Any

from ray.actor import ActorHandle


def knock(actor: ActorHandle[Any]) -> Future[Any]:
    """A call that does nothing."""
    return actor.cancel.remote("warm-up", None).future()


class Calls:
    """Workers are known by their actors' names, so a new one starts with a clean record."""

    def __init__(self) -> None:
        #: When the oldest call since the last answer was made, and the newest call.
        self._open: dict[str, tuple[float, Future[Any]]] = {}

    def note(self, worker: str, call: Future[Any]) -> None:
        """Of a call that a sound worker answers at once."""
        self._open[worker] = self._open.get(worker, (time.monotonic(),))[0], call
        call.add_done_callback(lambda _: call.exception() or self._open.pop(worker, None))

    def is_unanswered(self, worker: str, actor: ActorHandle[Any], seconds: float) -> bool:
        """Whether it has answered none for so long. It is called again if the last call has failed."""
        if not (found := self._open.get(worker)):
            return False
        if found[1].done():
            self.note(worker, knock(actor))
        return time.monotonic() - found[0] > seconds
