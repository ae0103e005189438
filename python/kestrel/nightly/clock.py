"""Times a night's steps, says how long the rest will take, and warns of a deadline that it expects to miss."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from datetime import datetime, timedelta
from typing import Any

from kestrel.core.units import format_seconds
from kestrel.nightly.reports import Record

#: Each step, and until an earlier night has timed it, its time as a share of the main job's. They are rough.
STEPS = {
    "expire": 0,
    "ingest": 0,
    "search": 1,
    "search-past": 0.3,
    "verify": 0.5,
    "list": 0.1,
    "catch-up": 0,
    "backup": 0,
}
_TICK_SECONDS = 1.0


class Clock:
    """`earlier` are the records of other nights, latest first. `show` hears the step and the time left, as a line."""

    def __init__(
        self,
        earlier: Iterable[Record],
        due: datetime | None,
        show: Callable[[str], None],
        warn: Callable[[str], None],
    ) -> None:
        self._due, self._show, self._warn = due, show, warn
        self._usual: dict[str, float] = {}
        for step in (step for record in earlier for step in record.get("steps", ())):
            # Catching up is no part of a usual night.
            if step["outcome"] == "done" and step["name"] != "catch-up":
                self._usual.setdefault(step["name"], step["seconds"])
        #: The name, outcome and seconds of each step so far.
        self.steps: list[Record] = []
        self._name, self._began, self._lock = next(iter(STEPS)), time.monotonic(), threading.RLock()

    @contextlib.contextmanager
    def ticking(self) -> Iterator[None]:
        """A step may be silent for an hour, so the clock has a thread of its own."""

        def tick() -> None:
            while not ended.wait(_TICK_SECONDS):
                self._look()

        ended = threading.Event()
        (thread := threading.Thread(target=tick, name="night's clock", daemon=True)).start()
        try:
            yield
        finally:
            ended.set()
            thread.join()

    def begin(self, name: str) -> Record:
        """Returns the step's entry, for the caller to give its outcome."""
        with self._lock:
            self._name, self._began = name, time.monotonic()
            self.steps.append({"name": name, "outcome": "running", "seconds": 0.0})
            self._look()
        return self.steps[-1]

    def end(self) -> None:
        """Notes how long the step took."""
        self.steps[-1]["seconds"] = round(time.monotonic() - self._began, 3)
        self._look()

    def hear(self, progress: dict[str, Any]) -> None:
        """Takes the running job's own word for its time."""
        with self._lock:
            if (left := progress.get("seconds_left")) is not None:
                self._usual[self._name] = time.monotonic() - self._began + left
            self._look()

    def seconds_left(self) -> float | None:
        """None until an earlier night or the main job has shown how long that takes."""
        if "search" not in self._usual:
            return None
        later = list(STEPS)[list(STEPS).index(self._name) + 1 :]
        return max(0.0, self._left_of_step()) + sum(map(self._seconds_of, later))

    def _seconds_of(self, step: str) -> float:
        return self._usual.get(step, STEPS[step] * self._usual["search"])

    def _left_of_step(self) -> float:
        return self._seconds_of(self._name) - (time.monotonic() - self._began)

    def _look(self) -> None:
        with self._lock:
            # Once a step has outlasted its usual time, what is left is only a lower bound.
            if (left := self.seconds_left()) is None or self._left_of_step() <= 0:
                self._show(self._name)
            else:
                self._show(f"{self._name}, about {format_seconds(left)} left for the night")
            end = datetime.now().astimezone() + timedelta(seconds=left or 0)
            if self._due and end > self._due:
                due, self._due = self._due, None
                when = f"at about {end:%H:%M:%S}" if left else "later"
                self._warn(f"the night will miss its deadline of {due:%H:%M:%S}, and end {when}")
