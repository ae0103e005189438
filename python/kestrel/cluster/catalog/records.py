"""What etcd holds of jobs.

    jobs/ID         the job: queued -> running -> committed, failed or cancelled
    progress/ID     how far it has got, for people to watch; and its history, for the next coordinator
    forecasts/NAME  a request for a plan and then the answer, for as long as its client's lease lasts
    last-deletion   written whenever a job is deleted, so that a late request cannot queue it again
    coordinator     the node that runs jobs, under its lease

A job changes only in a transaction that checks the revision at which it was read. A failed or
cancelled job keeps its pin, unless it `is_unpinned`, and is queued again: in its own folder if that is still open
(see `suspension`), and otherwise with a new one. A running job goes back to the queue when one of higher priority comes.
"""

from __future__ import annotations

import contextlib
from dataclasses import asdict, dataclass, field, replace

from kestrel.cluster import schema
from kestrel.cluster.catalog.keys import JOBS, SUSPENDED, pin
from kestrel.cluster.errors import Garbled, NoSuchJob
from kestrel.cluster.etcd import Clause, Delete, Entry, Etcd, Get, Modified, Put
from kestrel.core.options import PRIORITIES, JobOptions

PROGRESS = "progress/"
FORECASTS = "forecasts/"
COORDINATOR = "coordinator"
LAST_DELETION = "last-deletion"

QUEUED, RUNNING, COMMITTED, FAILED, CANCELLED = "queued", "running", "committed", "failed", "cancelled"
_STATES = (QUEUED, RUNNING, COMMITTED, FAILED, CANCELLED)
ACTIVE = (QUEUED, RUNNING)
LAST_ROUND = 4
#: Begins the error of a job that never ran, because a value of its list only resembles a row's.
MISSPELT = "the list for --without is refused: "


@dataclass(frozen=True)
class Job:
    """A job's record in etcd, as it was read."""

    id: str
    dataset: str
    #: The fields of `JobOptions`.
    options: dict
    #: Where its files go, in every store.
    folder: str
    state: str = QUEUED
    #: By the clocks of the client and of the first coordinator. Nothing is decided by them.
    #: The start moves on by the time for which the job was suspended.
    submitted: float = 0.0
    started: float | None = None
    #: What every task is told. Its first coordinator fixes it, so that all attempts write the same bytes.
    #: Only the hosts' measured pace is added later, once.
    spec: dict | None = None
    error: str | None = None
    #: It failed because its batches might not be all, and gave up its pin. Any other pin that is missing was lost.
    is_unpinned: bool = False
    #: How many coordinators in a row were lost with no task done, and how many tasks were done before them.
    barren_turns: int = 0
    tasks_done: int = 0
    #: How many tasks the last of its lost coordinators had yet to run, or to run again.
    tasks_left: int = 0
    #: By kind of file, the replication of its runs in earlier folders.
    earlier_runs: dict = field(default_factory=dict)
    #: If this run goes on from a stopped one: the revision of that one's last record, and the tasks that it had done.
    resumed_after: int = 0
    tasks_resumed: int = 0
    #: One of `PRIORITIES`.
    priority: str = "normal"
    #: The coordinator has put it back in the queue, so it comes before the others of its priority.
    keeps_place: bool = False
    #: The first and the last day whose batches it was given, if they were named.
    days: list[str] | None = None
    #: While it is active, where the values lie whose rows it leaves out: see `jobs/stored_list.py`. Its options have
    #: their digest. A record that 0.5 wrote has the packed values themselves.
    without: dict | str | None = field(default=None, repr=False)
    #: For a replacement, the folder of the result that it is to replace, and whether it has other batches than that.
    #: See `jobs/replacement.py`.
    replaces: str | None = None
    is_afresh: bool = False
    #: The `pinned` of the last replacement that ended well. That tells its followers why its record has gone.
    settled_by: int = 0
    #: The main figures of its report, once it has committed.
    summary: dict | None = None
    #: The revisions at which the record was first and last written; 0 if never. Not themselves stored.
    pinned: int = 0
    revision: int = 0
    #: The fields that a newer release wrote and this one does not know.
    _unknown: dict = field(default_factory=dict)

    @classmethod
    def decode(cls, entry: Entry) -> Job:
        """Reads a record, keeping the fields that a newer release may have added."""
        known, unknown = schema.split(cls, entry.value)
        if schema.lacks_a_field(cls, known) or entry.key != JOBS + known["id"]:
            raise Garbled.of(repr(entry.key))
        known["state"] = _state(entry)
        if known["state"] == COMMITTED and "summary" not in known:
            raise Garbled.of(repr(entry.key))
        return cls(**known, pinned=entry.created, revision=entry.modified, _unknown=unknown)

    @property
    def is_active(self) -> bool:
        """Whether it is queued or running."""
        return self.state in ACTIVE

    @property
    def run(self) -> tuple[str, int]:
        """Tells this run of the job from those before and after it."""
        return self.folder, self.resumed_after

    @property
    def is_unchanged(self) -> Clause:
        """Holds until someone writes the record again, as a new coordinator or a cancellation does."""
        return Modified(JOBS + self.id, self.revision)

    def after_lost_turn(self, history: dict) -> Job:
        """The record as a successor writes it. A coordinator that dies cannot count its own failure.

        A turn that only made lost work good does not count, and does not clear the count either: a job that loses
        the same work again and again must still end.
        """
        done, left = history.get("tasks_done", 0), history.get("tasks_left", 0)
        if done > self.tasks_done:
            return replace(self, barren_turns=0, tasks_done=done, tasks_left=left)
        return replace(self, barren_turns=self.barren_turns + int(left >= self.tasks_left), tasks_left=left)

    def put(self, **changes: object) -> Clause:
        """The write of this record with `changes` to its fields."""
        fields = asdict(replace(self, **changes))
        del fields["pinned"], fields["revision"]
        if fields["state"] not in ACTIVE:
            fields["without"] = None
        return Put(JOBS + self.id, fields.pop("_unknown") | fields)

    def failure(self, reason: str, *, unpins: bool = False) -> list[Clause]:
        """The writes that fail this job. With `unpins`, its retry takes the batches that are live then."""
        record = self.put(state=FAILED, error=reason, is_unpinned=unpins)
        return [record, Delete(pin(self.dataset, self.id))] if unpins else [record]


def _state(entry: Entry) -> str:
    if (state := entry.value.get("state")) not in _STATES:
        raise Garbled.of(repr(entry.key))
    return state


def unknown_options(options: dict) -> dict:
    """The options that a newer client has set and this release lacks. Unlike other unknown fields they
    cannot be passed over, since they may change the answer. One that is null is not set."""
    return {name: value for name, value in schema.split(JobOptions, options)[1].items() if value is not None}


def find(etcd: Etcd, job_id: str) -> Job:
    """The job's record. Raises `NotFoundError` if there is none."""
    entry = etcd.get(JOBS + job_id)
    if entry is None:
        raise NoSuchJob.of(job_id)
    return Job.decode(entry)


def history(etcd: Etcd, job_id: str) -> dict:
    """What the job's last coordinator left for the next: see `crates/scheduler/src/history.rs`."""
    progress = etcd.get(PROGRESS + job_id)
    return progress.value.get("history", {}) if progress else {}


def next_job(entries: dict[str, Entry]) -> Job | None:
    """Among those of the highest priority: one that is running, or was, or else the one that has been queued longest."""

    def place(job: Job) -> tuple[int, bool, bool, int]:
        rank = PRIORITIES.index(job.priority if job.priority in PRIORITIES else "normal")
        return -rank, job.state != RUNNING, not job.keeps_place, job.revision

    return min(_active(entries), key=place, default=None)


def running(entries: dict[str, Entry]) -> list[Job]:
    """There is at most one."""
    return [job for job in _active(entries) if job.state == RUNNING]


def _active(entries: dict[str, Entry]) -> list[Job]:
    """A damaged record stops its own job, and no other."""
    jobs = []
    for entry in entries.values():
        with contextlib.suppress(Garbled):
            if _state(entry) in ACTIVE:
                jobs.append(Job.decode(entry))
    return jobs


def readable(etcd: Etcd) -> dict[str, Entry]:
    """The jobs' records, as `next_job` and `running` take them."""
    return {entry.key: entry for entry in etcd.readable(JOBS).reads[0]}


def overview(etcd: Etcd) -> list[dict]:
    """Every job, oldest first, as `status` and `jobs` show it."""
    reads = [Get(JOBS, prefix=True), Get(PROGRESS, prefix=True), Get(COORDINATOR)]
    reads.append(Get(SUSPENDED, prefix=True, keys_only=True))
    jobs, progress, coordinator, marks = etcd.txn(then=reads, fast=True).reads
    suspended = {mark.key.removeprefix(SUSPENDED) for mark in marks}
    progress_of = {entry.key.removeprefix(PROGRESS): entry.value for entry in progress}
    leader = coordinator[0].value if coordinator else {}
    ordered = [Job.decode(entry) for entry in sorted(jobs, key=lambda entry: entry.created)]
    return [_describe(job, progress_of.get(job.id, {}), leader, job.folder in suspended) for job in ordered]


def _describe(job: Job, progress: dict, leader: dict, is_suspended: bool) -> dict:
    summary, is_running = job.summary or {}, job.state == RUNNING
    live = progress if is_running else {}
    last_coordinator = summary.get("coordinator") or progress.get("coordinator")
    return {
        "id": job.id,
        "dataset": job.dataset,
        "options": job.options,
        "state": job.state,
        "priority": job.priority,
        "is_suspended": is_suspended,
        "submitted": job.submitted,
        "committed": (job.started or job.submitted) + summary["seconds"] if summary else None,
        "round": LAST_ROUND if summary else progress.get("round", 0),
        "coordinator": leader.get("node", last_coordinator) if job.is_active else last_coordinator,
        "coordinator_pid": leader.get("pid") if job.is_active else None,
        "progress": 1.0 if summary else progress.get("progress", 0.0),
        "rounds": live.get("rounds"),
        "seconds": summary.get("seconds", progress.get("seconds")),
        "seconds_left": live.get("seconds_left"),
        "replication": summary.get("replication", progress.get("replication")),
        "expected_replication": live.get("expected_replication"),
        "is_limit_out_of_reach": live.get("is_limit_out_of_reach", False),
        "waiting_for": live.get("waiting_for"),
        "slowest_nodes": live.get("slowest_nodes", []),
        "lost": live.get("lost", []),
        "stalled": live.get("stalled"),
        "warning": summary.get("warning")
        or (summary.get("plan") or progress.get("plan") or {}).get("warning"),
        "digest": summary.get("digest"),
        "error": job.error,
    }
