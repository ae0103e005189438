"""Has the workers write a finished job's files to the store. No list of neighbours passes through the driver."""

from __future__ import annotations

import bisect
import collections
import contextlib
import logging
import queue
import time
from concurrent.futures import Future
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import ray

from kestrel import _native
from kestrel.core.parallel import in_parallel
from kestrel.errors import KestrelError, UnavailableError
from kestrel.io.kept import Aligned, KeptColumns
from kestrel.io.lake.manifest import Output
from kestrel.ray.actor import UPLOADS_MAX, ScratchFile, Stored
from kestrel.ray.head import Head
from kestrel.runtime.failure_detector import FailureDetector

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


def join_kept(
    detector: FailureDetector, client: _native.StoreClient, files: list[dict], kept: KeptColumns
) -> dict[str, ray.ObjectRef] | None:
    """The kept columns of each file of rows, by its path, or None if a file's holders were all lost first.

    The driver joins them to the files' ids on its disk, as `export` does. They then wait for their uploads in
    Ray's object store, which spills what it cannot hold.
    """

    def ids_of(file: dict) -> np.ndarray:
        positions, step = np.arange(file["rows"], dtype=np.uint32), client.IDS_READ_MAX
        runs, named = np.split(positions, range(step, len(positions), step)), (file["path"], file["checksum"])
        for node in file["nodes"]:
            if live := detector.live_nodes().get(node):
                with contextlib.suppress(_native.StoreError):
                    ids = b"".join(client.read_ids(live.member.peer, named, run) for run in runs if len(run))
                    return np.frombuffer(ids, np.uint64)
        raise _LostError

    files, joined, start = [file for file in files if "-rows-" in file["path"]], {}, 0
    count, options = sum(file["rows"] for file in files), pa.ipc.IpcWriteOptions(compression="zstd")
    _native.failpoint("knn.before_kept")
    with (
        contextlib.suppress(_LostError),
        detector.listening(lambda: None),
        Aligned(in_parallel(ids_of, files), kept.pieces(), count) as aligned,
    ):
        for file in files:
            with pa.ipc.new_stream(
                sink := pa.BufferOutputStream(), aligned.table.schema, options=options
            ) as stream:
                stream.write_table(aligned.table.slice(start, file["rows"]))
            joined[file["path"]], start = ray.put(sink.getvalue().to_pybytes()), start + file["rows"]
        return joined
    return None


class _LostError(Exception):
    """No holder of a file answers."""


def upload_results(
    detector: FailureDetector,
    head: Head,
    output: Output,
    files: list[dict],
    stored: dict[str, Stored],
    wait_seconds: float,
    kept: dict[str, ray.ObjectRef],
) -> dict | None:
    """Uploads those of the schedule's `files` that are not yet in `stored`, with any `kept` columns, and adds them to it.

    Returns the size and checksum of each file by its name in the store, or None if a file's holders were all lost first.
    Raises `UnavailableError` if no file is stored for `wait_seconds`.
    """
    uploads = _Uploads(output, files, stored, wait_seconds, kept)
    # Listening keeps the failure detector at a job's pace.
    with detector.listening(lambda: None):
        while waiting := sorted(uploads.rows.keys() - stored.keys()):
            if not uploads.launch(
                waiting, {node: live for node, live in detector.live_nodes().items() if live.actor}
            ):
                return None
            uploads.collect(waiting)
            head.require()
    return {name: stored[name] for name in uploads.rows}


class _Attempt(NamedTuple):
    """One worker's try at storing one file."""

    name: str
    node: str
    started: float


class _Uploads:
    """The attempts at a result's files. A straggler gets a speculative attempt, from the other copy if it can.

    Every attempt at a file writes the same bytes to the same name, so one that loses does no harm.
    """

    def __init__(
        self, output: Output, files: list[dict], stored: dict[str, Stored], wait_seconds: float, kept: dict
    ):
        self._output, self._stored, self._wait_seconds, self._kept = output, stored, wait_seconds, kept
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

    def launch(self, waiting: list[str], live_nodes: dict) -> bool:
        """Starts an attempt at each file that has none, or only stragglers. False if no file has one even so."""
        is_alive, late = False, time.monotonic() - self._straggler_seconds()
        for name in waiting:
            live = [attempt for attempt in self._running[name] if attempt.node in live_nodes]
            if node := self._next_worker(name, live, late, live_nodes):
                self._start(name, node, live_nodes)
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

    def _next_worker(self, name: str, live: list[_Attempt], late: float, live_nodes: dict) -> str | None:
        if len(live) >= _ATTEMPTS_MAX or any(self._running_since(attempt) > late for attempt in live):
            return None
        holders, tried = self.rows[name]["nodes"], [attempt.node for attempt in live]
        # Any worker can fetch the file for a speculative attempt, but that must not queue behind a straggler.
        able = [node for node in live_nodes if self._pending[node] < UPLOADS_MAX] if live else holders
        return min(
            (node for node in able if node in live_nodes and node not in self._unable[name]),
            key=lambda node: (
                node in tried,
                self._refusals[name, node],
                node not in holders,
                self._loads[node],
            ),
            default=None,
        )

    def _start(self, name: str, node: str, live_nodes: dict) -> None:
        file, attempt = self.rows[name], _Attempt(name, node, time.monotonic())
        self._running[name].append(attempt)
        self._loads[node] += file["bytes"]
        self._pending[node] += 1
        sources = [
            each
            and ScratchFile(
                each["path"],
                each["checksum"],
                [live_nodes[n].member.peer for n in each["nodes"] if n in live_nodes],
            )
            for each in (file, self._by_path.get(file["path"].replace("-rows-", "-scores-")))
        ]
        call = live_nodes[node].actor.upload.remote(name, *sources, self._kept.get(file["path"]))
        call.future().add_done_callback(lambda reply: self._replies.put((attempt, reply)))

    def _finish(self, attempt: _Attempt, reply: Future) -> None:
        name, node, now = attempt.name, attempt.node, time.monotonic()
        seconds, self._answered_at[node] = now - self._running_since(attempt), now
        self._running[name].remove(attempt)
        self._pending[node] -= 1
        if name in self._stored:
            return
        if not (error := reply.exception()):
            self._stored[name], self._stored_at = reply.result(), now
            bisect.insort(self._durations, seconds)
            return
        log.warning("%s did not store %s: %s", node, name, error)
        if not isinstance(cause := getattr(error, "cause", None), KestrelError):
            self._unable[name].add(node)
            return
        self._refusals.update([name, (name, node)])
        if self._refusals[name] >= _REFUSALS_MAX:
            raise cause
