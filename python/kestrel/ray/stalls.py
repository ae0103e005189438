"""Notices a job whose workers answer, and yet get nothing done, as on a hung disk or mount."""

import time
from concurrent.futures import Future
from functools import partial
from operator import sub

from kestrel.core.system import ThreadTime
from kestrel.errors import UnavailableError
from kestrel.ray.pool import Pool

#: A worker that uses this share of a CPU is computing. Answering the driver takes far less.
_BUSY_SHARE_MIN = 0.15
#: A thread that runs this long between two sleeps is not merely polling or answering.
_BURST_SECONDS_MIN = 0.002
#: How often the workers are asked for their CPU time within one wait.
_READINGS_PER_WAIT = 4
#: A longer gap between two looks is a pause of the driver, and counts only as this long.
_GAP_SECONDS_MAX = 1.0


def is_starved(before: dict[str, ThreadTime], after: dict[str, ThreadTime], seconds: float) -> bool:
    """Whether some thread would have been computing in these `seconds`, had other processes left it a CPU."""
    changes = (
        ThreadTime(*map(sub, after[thread], before[thread])) for thread in before.keys() & after.keys()
    )
    return any(
        each.seconds_run > _BURST_SECONDS_MIN * (each.sleeps + 1)
        and each.seconds_run + each.seconds_queued > _BUSY_SHARE_MIN * seconds
        for each in changes
    )


class Stalls:
    """Counts the time in which the job has workers, but no task finishes and none of them computes."""

    def __init__(self, pool: Pool, wait_seconds: float):
        self._pool, self._wait_seconds = pool, wait_seconds
        self._idle_seconds, self._state = 0.0, None
        self._looked_at = self._asked_at = time.monotonic()
        #: By worker, when it last told its CPU time, and that time.
        self._readings: dict[str, tuple[float, float]] = {}
        #: The same for the times of its threads.
        self._threads: dict[str, tuple[float, dict[str, ThreadTime]]] = {}

    def look(self, progress: dict) -> None:
        """Takes in the schedule's progress. Raises `UnavailableError` if it is time to give up."""
        now, workers = time.monotonic(), self._pool.current()
        self._idle_seconds += min(now - self._looked_at, _GAP_SECONDS_MAX)
        self._looked_at, state = now, (progress["rounds"], progress["replication"], set(workers))
        # The schedule has its own limit for a job in which nothing runs.
        if state != self._state or progress["stalled"]:
            self._idle_seconds, self._state = 0.0, state
        if now > self._asked_at + self._wait_seconds / _READINGS_PER_WAIT:
            self._asked_at = now
            for name, (_, actor) in workers.items():
                actor.meters.remote().future().add_done_callback(partial(self._on_reading, name))
                actor.thread_times.remote().future().add_done_callback(partial(self._on_threads, name))
        if self._idle_seconds > self._wait_seconds:
            nodes = ", ".join((progress["waiting_for"] or {}).get("nodes", ())) or "the workers"
            raise UnavailableError(
                f"no task has finished or computed for {self._wait_seconds:.0f} s, and the job waits for {nodes}; "
                "check the scratch disks and the input's store, or raise --wait"
            )

    def _on_reading(self, name: str, reply: Future) -> None:
        if reply.exception():
            return
        now, cpu_seconds = time.monotonic(), reply.result()["cpu_seconds"]
        then, cpu_seconds_then = self._readings.get(name, (now, cpu_seconds))
        self._readings[name] = now, cpu_seconds
        if cpu_seconds - cpu_seconds_then > _BUSY_SHARE_MIN * (now - then):
            self._idle_seconds = 0.0

    def _on_threads(self, name: str, reply: Future) -> None:
        if reply.exception():
            return
        now, threads = time.monotonic(), reply.result()
        then, threads_then = self._threads.get(name, (now, {}))
        self._threads[name] = now, threads
        if is_starved(threads_then, threads, now - then):
            self._idle_seconds = 0.0
