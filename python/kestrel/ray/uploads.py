"""Has the workers write a finished job's files to the store. No row passes through the driver."""

from __future__ import annotations

import bisect
import collections
import contextlib
import logging
import queue
import time
from concurrent.futures import Future
from typing import NamedTuple

from kestrel.errors import KestrelError, UnavailableError
from kestrel.jobs.roster import Roster
from kestrel.lake.manifest import Output
from kestrel.ray.actor import UPLOADS_MAX, ScratchFile

log = logging.getLogger(__name__)

#: How often the store may refuse one file, each time after the library's own retries, before the job fails.
_REFUSALS_MAX = 3
#: How many attempts at one file may run at once. More would only share the bandwidth of a slow store.
_ATTEMPTS_MAX = 3
#: An attempt is a straggler once its worker has finished no upload for this long...
_STRAGGLER_SECONDS_MIN = 5.0
#: ...and for this many times as long as the median upload took.
_STRAGGLER_RATIO = 3
_TICK_SECONDS = 0.1


def upload_results(
    roster: Roster, output: Output, files: list[dict], sizes: dict[str, int], wait_seconds: float
) -> dict | None:
    """Uploads those of the schedule's `files` that are not yet in `sizes`, and adds them to it.

    Returns the size of each file by its name in the store, or None if a file's holders were all lost first.
    Raises `UnavailableError` if no file is stored for `wait_seconds`.
    """
    uploads = _Uploads(output, files, sizes, wait_seconds)
    # Listening keeps the failure detector at a job's pace.
    with roster.listening(lambda: None):
        while waiting := sorted(uploads.rows.keys() - sizes.keys()):
            if not uploads.launch(
                waiting, {node: post for node, post in roster.posts().items() if post.actor}
            ):
                return None
            uploads.collect(waiting)
    return {name: sizes[name] for name in uploads.rows}


class _Attempt(NamedTuple):
    """One worker's try at storing one file."""

    name: str
    node: str
    started: float


class _Uploads:
    """The attempts at a result's files. A straggler gets a speculative attempt, from the other copy if it can.

    Every attempt at a file writes the same bytes to the same name, so one that loses does no harm.
    """

    def __init__(self, output: Output, files: list[dict], sizes: dict[str, int], wait_seconds: float):
        self._output, self._sizes, self._wait_seconds = output, sizes, wait_seconds
        self._by_path = {file["path"]: file for file in files}
        #: The files of rows, by their names in the store.
        self.rows = {
            output.file_name(path.split("/")[-1]): file
            for path, file in self._by_path.items()
            if "-rows-" in path
        }
        self._replies: queue.SimpleQueue[tuple[_Attempt, Future]] = queue.SimpleQueue()
        #: By file, the attempts that have not answered, and the workers that could not read it.
        self._running: dict[str, list[_Attempt]] = collections.defaultdict(list)
        self._unable: dict[str, set[str]] = collections.defaultdict(set)
        #: Refusals by file, and by file and worker.
        self._refusals = collections.Counter()
        #: By worker, the bytes that it has been given, its unanswered attempts, and when it last answered one.
        self._loads, self._pending = collections.Counter(), collections.Counter()
        self._answered_at: dict[str, float] = collections.defaultdict(float)
        #: How long each stored file took, in ascending order.
        self._durations: list[float] = []
        self._stored_at = time.monotonic()

    def launch(self, waiting: list[str], posts: dict) -> bool:
        """Starts an attempt at each file that has none, or only stragglers. False if no file has one even so."""
        is_alive, late = False, time.monotonic() - self._straggler_seconds()
        for name in waiting:
            live = [attempt for attempt in self._running[name] if attempt.node in posts]
            if node := self._next_worker(name, live, late, posts):
                self._start(name, node, posts)
            is_alive |= bool(node or live)
        return is_alive

    def collect(self, waiting: list[str]) -> None:
        """Takes in a reply, if one comes soon. Raises `UnavailableError` if it is time to give up."""
        with contextlib.suppress(queue.Empty):
            self._finish(*self._replies.get(timeout=_TICK_SECONDS))
        if time.monotonic() > self._stored_at + self._wait_seconds:
            raise UnavailableError(
                f"no upload to {self._output.url} has finished for {self._wait_seconds:.0f} s, with {len(waiting)} "
                f"of {len(self.rows)} files to go; check the store and the network, or raise --wait"
            )

    def _straggler_seconds(self) -> float:
        median = self._durations[len(self._durations) // 2] if self._durations else 0.0
        # Every attempt that a file may have gets its turn before the job gives up.
        return min(
            max(_STRAGGLER_SECONDS_MIN, _STRAGGLER_RATIO * median), self._wait_seconds / (_ATTEMPTS_MAX + 1)
        )

    def _running_since(self, attempt: _Attempt) -> float:
        """An attempt may have queued behind others on its worker, so it is timed from the worker's last answer."""
        return max(attempt.started, self._answered_at[attempt.node])

    def _next_worker(self, name: str, live: list[_Attempt], late: float, posts: dict) -> str | None:
        if len(live) >= _ATTEMPTS_MAX or any(self._running_since(attempt) > late for attempt in live):
            return None
        holders, tried = self.rows[name]["nodes"], [attempt.node for attempt in live]
        # Any worker can fetch the file for a speculative attempt, but that must not queue behind a straggler.
        able = [node for node in posts if self._pending[node] < UPLOADS_MAX] if live else holders
        return min(
            (node for node in able if node in posts and node not in self._unable[name]),
            key=lambda node: (
                node in tried,
                self._refusals[name, node],
                node not in holders,
                self._loads[node],
            ),
            default=None,
        )

    def _start(self, name: str, node: str, posts: dict) -> None:
        file, attempt = self.rows[name], _Attempt(name, node, time.monotonic())
        self._running[name].append(attempt)
        self._loads[node] += file["bytes"]
        self._pending[node] += 1
        sources = [
            each
            and ScratchFile(
                each["path"], each["checksum"], [posts[n].member.peer for n in each["nodes"] if n in posts]
            )
            for each in (file, self._by_path.get(file["path"].replace("-rows-", "-scores-")))
        ]
        call = posts[node].actor.upload.remote(name, *sources)
        call.future().add_done_callback(lambda reply: self._replies.put((attempt, reply)))

    def _finish(self, attempt: _Attempt, reply: Future) -> None:
        name, node, now = attempt.name, attempt.node, time.monotonic()
        seconds, self._answered_at[node] = now - self._running_since(attempt), now
        self._running[name].remove(attempt)
        self._pending[node] -= 1
        if name in self._sizes:
            return
        if not (error := reply.exception()):
            self._sizes[name], self._stored_at = reply.result(), now
            bisect.insort(self._durations, seconds)
            return
        log.warning("%s did not store %s: %s", node, name, error)
        if not isinstance(cause := getattr(error, "cause", None), KestrelError):
            self._unable[name].add(node)
            return
        self._refusals.update([name, (name, node)])
        if self._refusals[name] >= _REFUSALS_MAX:
            raise cause
