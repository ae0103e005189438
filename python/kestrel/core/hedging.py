"""Asks further peers while an earlier one is late, since nothing tells a stuck one from a slow one."""

import itertools
import queue
import threading
from collections import Counter
from collections.abc import Callable, Hashable, Iterable
from typing import Generic, TypeVar

Peer = TypeVar("Peer", bound=Hashable)


class Hedging(Generic[Peer]):
    """Knows which peers have a call that is overdue. Threads may share it."""

    def __init__(self) -> None:
        self._overdue: Counter[Peer] = Counter()
        self._lock = threading.Lock()

    def is_late(self, peer: Peer) -> bool:
        """Whether a call to it has outlasted its pause, and has still not ended."""
        return self._overdue[peer] > 0

    def first(self, calls: Iterable[tuple[Peer, Callable[[], bool]]], pause: float) -> Peer | None:
        """The peer of the first call that returns True. A call's error is raised here.

        A call that returns False makes way for the next. After each `pause` in which none has ended, twice as many
        begin as before, so n stuck peers cost log2(n + 1) pauses. Those that lose are left to end by themselves.
        """
        ended: queue.SimpleQueue[tuple[Peer, bool | Exception]] = queue.SimpleQueue()
        #: By its place and peer, whether each call that is under way is overdue.
        running: dict[tuple[int, Peer], bool] = {}

        def run(place: int, peer: Peer, call: Callable[[], bool]) -> None:
            try:
                outcome: bool | Exception = call()
            except Exception as error:  # noqa: BLE001
                outcome = error
            with self._lock:
                self._overdue[peer] -= running.pop((place, peer))
            ended.put((peer, outcome))

        waiting, width, awaited = enumerate(calls), 1, 0
        while True:
            for place, (peer, call) in itertools.islice(waiting, width):
                running[place, peer], awaited = False, awaited + 1
                threading.Thread(target=run, args=[place, peer, call], daemon=True).start()
            if not awaited:
                return None
            try:
                peer, outcome = ended.get(timeout=pause)
            except queue.Empty:
                with self._lock:
                    self._overdue.update(key[1] for key, is_overdue in running.items() if not is_overdue)
                    running.update(dict.fromkeys(running, True))
                width = awaited + 1
                continue
            if isinstance(outcome, Exception):
                raise outcome
            if outcome:
                return peer
            width, awaited = 1, awaited - 1
