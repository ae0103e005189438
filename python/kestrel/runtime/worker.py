"""The calls that every worker answers, on a managed cluster and on the user's Ray."""

from __future__ import annotations

import os
import threading
import time

import ray

from kestrel import _native
from kestrel.core.system import Process

#: The scheduler sends about two tasks at a time. The rest is room for cancelled ones to wind down.
CALLS_MAX = 4
TRIM_SECONDS = 1.0
#: A worker with less keeps no freed memory, since that could fill it between two trims.
_AMPLE_BYTES = 640 << 20
#: How many connections are opened at once ahead of their use, and how long each may take. Both are as in a shuffle.
_CONNECTIONS_AT_ONCE, _CONNECTION_SECONDS = 16, 4.0


class TaskRunner:
    """What a schedule's driver calls on a worker of any kind. Its actor needs the concurrency group `control`."""

    _worker: _native.Worker
    #: The one that the worker was given.
    _client: _native.StoreClient

    def _trim(self, memory: int) -> None:
        """Tasks keep freed memory and decoded files for each other, but not once half of the node's is in use."""
        self._worker.trim(at_once=memory < _AMPLE_BYTES or _is_short_of_memory(memory))
        if _is_short_of_memory(memory):
            self._worker.release(None)

    def run(self, assignment: str) -> str:
        """Runs a task, or a chain of them. Each assignment and each receipt is a line of JSON.

        A line with the driver's format of tasks comes first. Those of two formats could misread each other's files.
        """
        task_format, _, tasks = assignment.partition("\n")
        if task_format != str(_native.TASK_FORMAT):
            raise ValueError("its worker runs another release than the coordinator: upgrade every host")
        return self._worker.run(tasks)

    @ray.method(concurrency_group="control")
    def cancel(self, folder: str, attempt: int | None = None) -> None:
        """Stops one attempt of the job in `folder`, or all of them."""
        self._worker.cancel(folder, attempt)

    @ray.method(concurrency_group="control")
    def hand_over(self, folder: str) -> str:
        """For a new coordinator: the attempts that are running in `folder`, in JSON."""
        return self._worker.hand_over(folder)

    @ray.method(concurrency_group="control")
    def collect(self, folder: str, attempt: int) -> str | None:
        """The receipt of one of those, or None while it runs."""
        return self._worker.collect(folder, attempt)

    @ray.method(concurrency_group="control")
    def connect(self, peers: list[tuple[str, str]]) -> None:
        """Opens in the background the connections over which tasks will read from these stores."""

        def ping_all() -> None:
            for first in range(0, len(peers), _CONNECTIONS_AT_ONCE):
                self._client.ping(peers[first : first + _CONNECTIONS_AT_ONCE], _CONNECTION_SECONDS)

        threading.Thread(target=ping_all, name="connect", daemon=True).start()

    @ray.method(concurrency_group="control")
    def lend(self, folder: str, threads: int, time: float) -> None:
        """Lets tasks use this many threads beyond the node's own, because other nodes of its host are idle."""
        self._worker.lend(folder, threads, time)

    @ray.method(concurrency_group="control")
    def release(self, folder: str) -> None:
        """Frees the memory that was kept for the job in `folder`."""
        self._worker.release(folder)

    @ray.method(concurrency_group="control")
    def give_up_on(self, peers: list[tuple[str, str, bool]]) -> None:
        """Frees the tasks that wait for these nodes: (name, address, whether down or only slow)."""
        for peer in peers:
            self._worker.give_up_on(*peer)

    @ray.method(concurrency_group="control")
    def meters(self) -> dict[str, float]:
        """The CPU time that it has had so far, the time for which its tasks have wanted it, and whether one
        of them is waiting for another node, or has got on since the last call."""
        return {
            "cpu_seconds": time.process_time(),
            "computing_seconds": self._worker.computing_seconds(),
            "is_waiting": self._worker.is_waiting(),
            "has_advanced": self._worker.has_advanced(),
        }


def _is_short_of_memory(memory: int) -> bool:
    return Process.of(os.getpid()).private_bytes > memory / 2
