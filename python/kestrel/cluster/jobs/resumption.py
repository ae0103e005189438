"""Running a stopped job again in its own folder, as a new coordinator would go on with it.

The record keeps the folder and the spec together, with the pace, beside the same pin and options. Nothing is ever
carried from one folder to another, so no file can meet other batches, another plan or other rules.
"""

import math
import time
from dataclasses import replace
from typing import Any

from kestrel.cluster.catalog import keys, records
from kestrel.cluster.catalog.records import PROGRESS, Job
from kestrel.cluster.etcd import Clause, Etcd, Put

#: What counted towards the last run's failure, and what was only true while it ran.
_GRUDGES = ("idle_seconds", "last_trouble", "crashes")
_CALM: dict[str, Any] = {"stalled": None, "waiting_for": None, "slowest_nodes": [], "lost": []}
#: A job starts afresh on a cluster that has grown if that is this many times faster, since it copies the points again.
_SPEEDUP_MIN = 2.0
#: A job that exchanges no more than this is mostly headers, and is not held to its limit. As in the scheduler.
_TINY_BYTES_MAX = 1e6


def is_possible(etcd: Etcd, job: Job) -> bool:
    """Whether a job that has stopped had begun, and still has its folder."""
    return bool(job.spec and not job.is_unpinned and etcd.get(keys.writing(job.folder)))


def requeued(etcd: Etcd, stopped: Job) -> tuple[Job, list[Clause]]:
    """The job's next run, and the writes that queue it. Its folder stays suspended until a coordinator takes it."""
    entry = etcd.get(PROGRESS + stopped.id)
    progress = entry.value if entry else {}
    history = {name: value for name, value in progress.get("history", {}).items() if name not in _GRUDGES}
    job = replace(
        stopped,
        state=records.QUEUED,
        submitted=time.time(),
        error=None,
        barren_turns=0,
        keeps_place=False,
        resumed_after=stopped.revision,
        tasks_resumed=max(stopped.tasks_resumed, history.get("tasks_done", 0)),
    )
    writes: list[Clause] = [Put(PROGRESS + job.id, progress | _CALM | {"history": history})] if entry else []
    return job, [job.put(), *writes]


def still_suits(spec: dict[str, Any], now: dict[str, Any], share_done: float, has_room: bool = True) -> bool:
    """Whether to go on under `spec`, on a cluster for which a new job would be given the spec `now`.

    Only a job that `has_room` under its limit on replication starts again to save time.
    """
    cores, cores_now = (each["workers"] * each["worker_threads"] for each in (spec, now))
    is_outgrown = (1 - share_done) * cores_now >= _SPEEDUP_MIN * cores
    fits = now["worker_memory_bytes"] >= spec["worker_memory_bytes"]
    return bool(fits and not (is_outgrown and has_room))


def has_room_to_start_again(spec: dict[str, Any], progress: dict[str, Any]) -> bool:
    """Whether the job would stay under its limit on replication if all its work so far were lost."""
    total = progress.get("replication", 0.0) + (progress.get("expected_replication") or 0.0)
    is_tiny = spec["points"] * (8 + 4 * spec["dim"]) * total <= _TINY_BYTES_MAX
    return bool(is_tiny or total <= (spec.get("max_replication") or math.inf))


def survives(job: Job, failure: dict[str, Any], tasks_done: int) -> bool:
    """Whether the job's files are worth keeping after this failure of its schedule.

    They are not if the input or the files themselves are at fault. Nor if a run that went on from them got no further,
    so that nothing in a folder can fail a job for good.
    """
    return "shard-lost" in failure or ("stuck" in failure and tasks_done > job.tasks_resumed)
