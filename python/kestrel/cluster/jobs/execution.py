"""One coordinator's turn at one job, or at one forecast: from the record in etcd to the commit."""

from __future__ import annotations

import contextlib
import json
import logging
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import TYPE_CHECKING

from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog, keys, records, suspension
from kestrel.cluster.catalog.copies import meet_the_rule
from kestrel.cluster.catalog.manifest import DurableFile, Result, Snapshot, sign_conflict
from kestrel.cluster.catalog.records import Job
from kestrel.cluster.context import Context
from kestrel.cluster.errors import Garbled, Outage
from kestrel.cluster.etcd import Clause, Entry, Get, Leadership, Modified, Put, request_bytes_max
from kestrel.cluster.jobs import disk_room, lost_input, question, replacement, resumption, sizing, staffing
from kestrel.cluster.jobs.client import queue_writes
from kestrel.cluster.jobs.commit import commit_writes, have_vanished, wait_for_hosts_that_stay
from kestrel.cluster.jobs.early_check import EarlyCheck
from kestrel.cluster.jobs.input_report import describe_input
from kestrel.cluster.jobs.kept_copies import secure_kept_columns
from kestrel.cluster.jobs.progress import Publisher
from kestrel.cluster.jobs.query_batches import divided, sizes_of
from kestrel.cluster.jobs.repeated_keys import RepeatedKey, TurnEnded, refuse_repeated_keys
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.restore import completeness, labels
from kestrel.core.result_format import id_of, with_id_type
from kestrel.errors import JobFailedError, KestrelError, StorageError
from kestrel.runtime.driver import (
    ATTEMPTS_PER_TURN,
    Driver,
    Excluded,
    explain,
)
from kestrel.runtime.failure_detector import FailureDetector
from kestrel.runtime.member import Member

if TYPE_CHECKING:
    from kestrel.cluster.jobs.job_input import JobInput
    from kestrel.cluster.jobs.repeats import Repeats

log = logging.getLogger(__name__)

#: As many as the failures that the schedule allows one task.
_BARREN_TURNS_MAX = 16
#: How often a job that stands still asks whether repair has moved its shards.
_RELOCATE_SECONDS = 2.0
_LABEL_TRIES = 4
#: The options that only the coordinator reads.
_CHOICES_OF_ROWS = "queries_batch", "without"


class Execution:
    """Runs jobs and forecasts for the elected coordinator, whose leadership guards every write to a job."""

    def __init__(self, context: Context, leadership: Leadership, detector: FailureDetector) -> None:
        self._context, self._etcd = context, context.etcd
        self._leadership, self._detector = leadership, detector
        #: The job of the latest turn, as that began.
        self._last: Job | None = None

    def run_job(self, job: Job, is_over: Callable[[Job], bool]) -> None:
        """Returns once the job has failed, its commit has been tried, or `is_over` says it is not ours."""
        with contextlib.suppress(TurnEnded):
            self._run_job(job, is_over)

    def _run_job(self, job: Job, is_over: Callable[[Job], bool]) -> None:
        is_takeover = job.state == records.RUNNING
        is_resumed = not is_takeover and job.spec is not None
        if is_takeover and not self._etcd.txn(self._guards(job)).succeeded:
            return  # Old news: most often this very coordinator has just ended it.
        if not is_takeover:
            staffing.wait_for_workers(self._context, self._detector, lambda: is_over(job))
        _check_options(job.options)
        job, snapshot = question.borne_out(self._etcd, job, self._snapshot(job.dataset, job.id))
        _check_question(job, snapshot)
        if is_resumed and not (job := self._resumed(job, snapshot)):
            return
        # Only now, since a drain does not wait for a job that is suspended.
        excluded = self._excluded()
        is_new = not (is_takeover or is_resumed)
        repeats = partial(self._repeats, snapshot, lambda: is_over(job))
        left_out = None
        if any(map(job.options.get, ("on_repeat", *_CHOICES_OF_ROWS))):
            from kestrel.cluster.jobs.job_input import JobInput  # It loads Arrow.

            left_out = JobInput(self._context, snapshot, job, lambda: is_over(job))
            snapshot = divided(left_out.snapshot, job.options.get("queries_batch"))
        elif is_new:
            try:
                refuse_repeated_keys(self._context, snapshot, lambda: is_over(job))
            except RepeatedKey as error:
                raise JobFailedError(f"{error}{repeats().listed()}") from None
        if is_new:
            spec = self._spec(snapshot, job.options, excluded)
            spec["earlier_bytes"] = sum(job.earlier_runs.values())
            spec = replacement.spec_for(self._etcd, job, spec)
            job = replace(job, state=records.RUNNING, started=time.time(), spec=spec)
        elif is_takeover and not self._has_new_priority(job):
            job = job.after_lost_turn(records.history(self._etcd, job.id))
        head_host = staffing.head_host(self._context)
        # Writing the record, even unchanged, shuts out every earlier turn.
        taken = self._etcd.txn(self._guards(job), [job.put(), Get(records.PROGRESS + job.id)])
        if not taken.succeeded:
            return
        job = self._last = replace(job, revision=taken.revision)
        earlier = taken.reads[0][0].value if taken.reads[0] else {}
        wait = None
        if not resumption.has_room_to_start_again(job.spec, earlier) and not staffing.wait_for_disks(
            self._context, self._detector, taken.reads[0][0], lambda: is_over(job)
        ):
            wait = partial(
                staffing.wait_for_receipts, self._context, self._detector, earlier, lambda: is_over(job)
            )
        seconds = max(time.time() - job.started, earlier.get("seconds", 0.0))
        if job.barren_turns >= _BARREN_TURNS_MAX:
            self.fail(job, _explain_barren_turns(earlier))
            return
        setup = self._setup(job.folder, job.spec, snapshot, job.revision) | {
            "history": earlier.get("history", {}),
            "barren_turns": job.barren_turns,
            "earlier_runs": job.earlier_runs,
        }

        def record(spec: dict) -> bool:
            nonlocal job
            _native.failpoint("pace.before")
            outcome = self._etcd.txn(self._guards(job), [job.put(spec=spec)])
            _native.failpoint("pace.after")
            if outcome.succeeded:
                job = replace(job, spec=spec, revision=outcome.revision)
            return outcome.succeeded

        driver = Driver(self._detector, setup, seconds, self._and_too_small(excluded, job.spec), record)
        driver.before_recovery = partial(staffing.wait_for_new_head, head_host, lambda: is_over(job))
        if not is_new and not self._take_over(driver, job, earlier, is_resumed, wait):
            driver.close()
            # This release's tasks might misread those files.
            self._start_again(job, "was begun by another release")
            return
        publisher = Publisher(self._context, job.id, lambda: self._guards(job), earlier, snapshot)
        relocated_at, departures, plan = 0.0, 0, None
        early_check = EarlyCheck()
        if is_new and not left_out:
            early_check.start(self._context, snapshot)
        with (
            contextlib.closing(driver.steps()) as steps,
            contextlib.closing(publisher),
            contextlib.closing(early_check),
        ):
            for _ in steps:
                driver.ending = driver.ending or early_check.ending
                awaits_undrained = publisher.is_stalled and self._is_any_undrained(excluded)
                if is_over(job) or awaits_undrained:
                    driver.has_successor = self._goes_on(job)
                    return
                publisher.offer(driver)
                early_check.note_progress(publisher.tasks_done(1))
                if not plan and (plan := driver.schedule.plan()):
                    to_write = json.loads(plan)["chosen"]["disk_bytes"] * (1 - earlier.get("progress", 0.0))
                    driver.in_background(partial(self._clear_disks, job.spec, to_write))
                self._detector.adapt_timeout(driver.schedule.round(), driver.now())
                may_have_moved = publisher.is_stalled or driver.departures > departures
                if may_have_moved and driver.now() > relocated_at + _RELOCATE_SECONDS:
                    relocated_at, departures = driver.now(), driver.departures
                    driver.in_background(lambda: self._relocate(job, snapshot, driver))
                    if (index := publisher.lost_shard) is not None:
                        driver.in_background(partial(self._end_if_gone, snapshot, index, driver))
        if driver.ending["do"] == "commit":
            return self._commit(job, snapshot, driver, left_out, lambda: is_over(job))
        reason = _explain(failure := driver.ending["failure"], snapshot)
        match failure:
            case {"task": {"RepeatedId": _}}:
                # The tasks stop at the first. If the others cannot be found, that one is still worth naming.
                with contextlib.suppress(KestrelError):
                    reason += repeats().listed()
        tasks_done = json.loads(driver.schedule.progress())["history"]["tasks_done"]
        suspends = resumption.survives(job, failure, tasks_done)
        # The progress that was last published may be behind.
        self.fail(replace(job, tasks_resumed=tasks_done), reason, suspends=suspends)

    def _has_new_priority(self, job: Job) -> bool:
        """Whether that is what ended the last turn, so that no coordinator was lost."""
        return bool(self._last and self._last.folder == job.folder and self._last.priority != job.priority)

    def _resumed(self, job: Job, snapshot: Snapshot) -> Job | None:
        """The job once it runs in its suspended folder again. None if its turn is over, or it must start afresh."""
        progress, opened = catalog.read(
            self._etcd, [Get(records.PROGRESS + job.id), Get(keys.writing(job.folder))]
        ).reads
        earlier = progress[0].value if progress else {}
        if not opened:
            return self._start_again(job, "has lost its files")
        spec_now = self._spec(snapshot, job.options, self._excluded())
        has_room = resumption.has_room_to_start_again(job.spec, earlier)
        if not resumption.still_suits(job.spec, spec_now, earlier.get("progress", 0.0), has_room):
            return self._start_again(job, "was planned for other nodes")
        job = replace(job, state=records.RUNNING, started=time.time() - earlier.get("seconds", 0.0))
        writes = [job.put(), *suspension.unmark(job.folder)]
        outcome = self._etcd.txn(self._guards(job) + catalog.is_open(job.folder), writes)
        return replace(job, revision=outcome.revision) if outcome.succeeded else None

    def preempt(self, job: Job) -> bool:
        """Puts a running job back in the queue, and returns whether it did. Call it between turns."""
        writes = [job.put(state=records.QUEUED, keeps_place=True), *suspension.suspend(job.folder)]
        if not self._etcd.txn(self._guards(job), writes).succeeded:
            return False
        log.info("job %s makes way for one of higher priority", job.id)
        # These attempts may be those of a coordinator that was lost.
        for actor in filter(None, (live.actor for live in self._detector.live_nodes().values())):
            actor.cancel.remote(job.folder, None)
            actor.release.remote(job.folder)
        return True

    def _repeats(self, snapshot: Snapshot, is_over: Callable[[], bool]) -> Repeats:
        """It is imported late, since it loads Arrow."""
        from kestrel.cluster.jobs.repeats import Repeats

        return Repeats(self._context, snapshot, is_over)

    def _snapshot(self, dataset: str, job: str | None = None) -> Snapshot:
        """From the first member of etcd whose records add up. A damaged one answers until it is replaced."""
        read = partial(catalog.snapshot, dataset=dataset, job=job)
        return self._etcd.from_a_sound_member(read, (JobFailedError, Garbled))

    def _goes_on(self, job: Job) -> bool:
        """Whether the job is to go on running, though this turn at it is over."""
        first = records.next_job(records.readable(self._etcd))
        return first is not None and first.state == records.RUNNING and first.folder == job.folder

    def _guards(self, job: Job) -> list[Clause]:
        return [self._leadership.guard, job.is_unchanged]

    def _excluded(self) -> Excluded:
        spared = staffing.spared(self._context, self._detector.live_nodes().values())
        draining = catalog.draining(self._etcd)
        return Excluded(tasks=draining | spared, files=draining)

    def _is_any_undrained(self, excluded: Excluded) -> bool:
        """Whether a node that was drained as this turn began is back. Only another turn can use it."""
        live = self._detector.live_nodes()
        return any(name in live and not live[name].member.notice_seconds for name in excluded.files)

    def _spec(self, snapshot: Snapshot, options: dict, excluded: Excluded) -> dict:
        """Raises `JobFailedError` if a worker is too small to plan the job, or no type holds all the ids."""
        signs = ((f"batch {each.name}", each.id_type, each.has_negative_ids) for each in snapshot.batches)
        if conflict := sign_conflict(signs):
            raise JobFailedError(conflict)
        members = self._members(excluded)
        room = disk_room.measure(self._context, self._detector.store, members)
        spec = {
            **{name: value for name, value in options.items() if name not in _CHOICES_OF_ROWS},
            "dim": snapshot.dim,
            "metric": snapshot.metric,
            **sizes_of(snapshot),
            "worker_disk_bytes": room.available if room else None,
        } | ({"has_negative_ids": True} if snapshot.has_negative_ids else {})
        return sizing.sized_for(spec, members or list(self._context.membership.members().values()))

    def _members(self, excluded: Excluded) -> list[Member]:
        return [
            live.member for name, live in self._detector.live_nodes().items() if name not in excluded.tasks
        ]

    def _and_too_small(self, excluded: Excluded, spec: dict) -> Excluded:
        return excluded._replace(tasks=excluded.tasks | sizing.too_small(spec, self._members(excluded)))

    def _clear_disks(self, spec: dict, bytes_to_write: float) -> None:
        """Has suspended jobs make room, if they must."""
        if self._etcd.list(keys.SUSPENDED, fast=True):
            members = self._members(self._excluded())
            if room := disk_room.measure(self._context, self._detector.store, members):
                room.clear_for(self._etcd, bytes_to_write / spec["workers"])

    def _setup(self, folder: str, spec: dict, snapshot: Snapshot, revision: int) -> dict:
        shards = [
            {
                "path": f"{shard.folder}/{shard.file.name}",
                "bytes": shard.file.size,
                "checksum": shard.file.checksum,
                "rows": shard.file.rows,
                "nodes": shard.file.nodes,
            }
            for shard in snapshot.shards
        ]
        return {
            "folder": folder,
            "spec": spec,
            "shards": shards,
            "left_out": snapshot.left_out,
            "first_attempt": revision * ATTEMPTS_PER_TURN,
            "stall_seconds": self._context.config.settings.stall_seconds,
            "plan_only": False,
            "redundancy": Redundancy.of(membership.members(self._etcd).values())._asdict(),
        }

    def _take_over(
        self,
        driver: Driver,
        job: Job,
        earlier: dict,
        is_resumed: bool,
        wait: Callable[[set[str]], bool] | None,
    ) -> bool:
        staffing.wait_for_rejoining(self._detector, job.spec["workers"])
        here, former = self._context.node.name, earlier.get("coordinator", "another node")
        what = "took the job up again" if former == here else f"took over as coordinator from {former}"
        what = "resumed the job" if is_resumed else what
        driver.tell("fault", {"time": driver.now(), "node": here, "what": what})
        return driver.inherit(wait)

    def _start_again(self, job: Job, why: str) -> None:
        """Queues the job with an empty folder."""
        log.warning("job %s %s, and starts again", job.id, why)
        fresh = Job(
            job.id,
            job.dataset,
            job.options,
            catalog.new_folder("job"),
            submitted=job.submitted,
            replaces=job.replaces,
            is_afresh=job.is_afresh,
            days=job.days,
            without=job.without,
            priority=job.priority,
            keeps_place=True,
        )
        writes = catalog.abandon_folder(job.folder) + suspension.unmark(job.folder)
        writes += queue_writes(self._etcd, fresh, after=job)
        self._etcd.txn(self._guards(job), writes)

    def _relocate(self, job: Job, snapshot: Snapshot, driver: Driver) -> None:
        """Repair may have copied a shard that the schedule cannot read to a node where it can."""
        shards = [*snapshot.shards, *self._snapshot(job.dataset, job.id).shards]
        nodes = {shard.file.path(shard.folder): shard.file.nodes for shard in shards}
        driver.tell("shards-located", [nodes[shard.file.path(shard.folder)] for shard in snapshot.shards])

    def _end_if_gone(self, snapshot: Snapshot, index: int, driver: Driver) -> None:
        if lost_input.is_gone(self._etcd, self._detector.store, snapshot.shards[index]):
            failure = {"shard-lost": {"index": index, "is_gone": True}}
            driver.ending = driver.ending or {"do": "fail", "failure": failure}

    def _commit(
        self,
        job: Job,
        snapshot: Snapshot,
        driver: Driver,
        left_out: JobInput | None,
        is_over: Callable[[], bool],
    ) -> None:
        """The one step that makes a result exist. The schedule has confirmed each file on enough live hosts and racks.

        If a holder has left, restarted or given notice since, or the rule has changed, etcd refuses. If one has lost a file,
        it is not asked. The job is then still running, so the coordinator takes it up again, and makes the missing copies.
        """
        owner = replacement.original(self._etcd, job) if job.replaces else job
        store = self._detector.store
        if not owner or (job.replaces and not replacement.is_needed(store, self._etcd, owner, job)):
            conditions, writes = replacement.withdrawal(owner, job)
            self._etcd.txn(self._guards(job) + conditions, writes, idempotent=True)
            return None
        if reason := completeness.against_commit(self._context, owner.id, job.dataset, job.folder):
            # Its snapshot may lack a batch, so a retry takes a new one.
            return self.fail(job, reason, unpins=True)
        files = [
            DurableFile(f["path"].split("/")[-1], f["bytes"], f["checksum"], f["rows"], tuple(f["nodes"]))
            for f in driver.ending["files"]
        ]
        holders = {driver.member(node) for file in files for node in file.nodes}
        repeats, own_files = left_out.record() if left_out else ({}, {})
        files, holders = [*files, *own_files], holders.union(*own_files.values())
        if not (rule_stays := meet_the_rule(self._etcd, files)):
            return log.info("job %s: its files do not meet the cluster's rule as it is now", job.id)
        report = with_id_type(driver.report(first_turn=job.resumed_after), snapshot.id_type)
        report |= {"job": owner.id, "coordinator": self._context.node.name} | describe_input(
            snapshot, repeats
        )
        owner, given_up = replacement.succession(owner, job, report["digest"]) if job.replaces else (job, [])
        rows = snapshot.query_rows or snapshot.points
        result = Result(owner.id, job.dataset, job.folder, rows, job.spec["k"], snapshot.revision)
        writes = given_up + commit_writes(
            owner, result, files, report, request_bytes_max(self._context.config)
        )
        writes = replacement.keeping_the_pin(owner, job, writes)
        self._store_label(job, writes)
        _native.failpoint("commit.before")
        keepers = secure_kept_columns(self._context, store, snapshot, is_over)
        if keepers is None:
            return None
        holders_stay = membership.can_be_relied_on(self._etcd, holders := holders | keepers)
        conditions = self._guards(job) + catalog.is_open(job.folder) + holders_stay + rule_stays
        is_whole = not have_vanished(self._context, self._detector.store, job.folder, files, holders)
        _native.failpoint("commit.after_last_look")
        conditions += [owner.is_unchanged] if job.replaces else []
        is_committed = is_whole and self._etcd.txn(conditions, writes).succeeded
        _native.failpoint("commit.after")
        log.info("job %s: %s", job.id, "committed" if is_committed else "the commit was refused")
        if not is_committed:
            wait_for_hosts_that_stay(self._context, self._detector, is_over)

    def _store_label(self, job: Job, writes: list[Clause]) -> None:
        """The rule may need every host. A disk that refuses for good fails the job, whose work is then kept."""
        _native.failpoint("commit.before_label")
        for tries_left in reversed(range(_LABEL_TRIES)):
            try:
                return labels.store_label(self._detector.store, self._etcd, job.folder, writes)
            except StorageError as error:
                if not tries_left:
                    raise Outage(str(error)) from None
                self._context.stop.wait(1)

    def fail(self, job: Job, reason: str, *, unpins: bool = False, suspends: bool = False) -> None:
        """Records why the job failed, and gives its folder up to garbage collection, or `suspends` it."""
        log.warning("job %s failed: %s", job.id, reason)
        leave = suspension.suspend if suspends else catalog.abandon_folder
        writes = job.failure(reason, unpins=unpins) + leave(job.folder)
        self._etcd.txn(self._guards(job), writes, idempotent=True)

    def forecast(self, request: Entry, is_over: Callable[[], bool]) -> dict | None:
        """The job's spec and plan, or None if `is_over` first."""
        _check_options(request.value["options"])
        snapshot, excluded = self._snapshot(request.value["dataset"]), self._excluded()
        snapshot = divided(snapshot, request.value["options"].get("queries_batch"))
        spec = self._spec(snapshot, request.value["options"], excluded) | {"explain": True}
        # A folder for this turn alone, since an earlier one may have seen other batches.
        folder = catalog.new_folder("plan")
        self._etcd.txn(then=catalog.open_folder(folder, lease=request.lease), idempotent=True)
        setup = self._setup(folder, spec, snapshot, 0) | {"plan_only": True}
        driver = Driver(
            self._detector, setup, 0.0, self._and_too_small(excluded, spec), record=lambda _: False
        )
        with contextlib.closing(driver.steps()) as steps:
            for _ in steps:
                if plan := driver.schedule.plan():
                    return {"spec": spec, "plan": json.loads(plan)}
                if is_over():
                    return None
        raise JobFailedError(_explain(driver.ending["failure"], snapshot))

    def answer(self, request: Entry, answer: dict) -> None:
        """Adds `answer` to a request for a forecast, unless the request has changed or gone."""
        put = Put(request.key, request.value | answer, request.lease)
        self._etcd.txn([Modified(request.key, request.modified)], [put], idempotent=True)


def _check_question(job: Job, snapshot: Snapshot) -> None:
    """Damage to the job's record could have it answer for another k or another metric, and nothing would object."""
    k, spec = job.options["k"], job.spec
    is_other_spec = spec and (spec.get("k"), spec.get("metric", "euclidean")) != (k, snapshot.metric)
    if is_other_spec or snapshot.k not in (None, k) or bool(job.without) != bool(job.options.get("without")):
        raise catalog.damaged_pin(job.id)


def _check_options(options: dict) -> None:
    if unknown := records.unknown_options(options):
        raise JobFailedError(
            f"the coordinator runs an older Kestrel, which does not know the option {', '.join(unknown)}: "
            "upgrade every host, and run it again"
        )


def _explain_barren_turns(progress: dict) -> str:
    wait, history = progress.get("waiting_for"), progress.get("history", {})
    trouble = history.get("last_trouble")
    if history.get("tasks_left") == 0:
        return (
            f"every task was done, but {_BARREN_TURNS_MAX} turns in a row ended with no commit, as the coordinator "
            "or a holder of the result was lost; see `kestrel status`"
        )
    return (
        f"{_BARREN_TURNS_MAX} coordinators in a row were lost with no task done"
        + (f" in stage {wait['stage']}" if wait else "")
        + (f" (last, {trouble})" if trouble else "")
        + "; a task may be running out of memory: see the workers' logs"
    )


def _explain(failure: dict, snapshot: Snapshot) -> str:
    """The schedule knows shards by number, and the user knows batches."""
    dataset = snapshot.dataset
    match failure:
        case {"task": {"RepeatedId": {"id": repeated, "shards": shards}}}:
            first, second = (snapshot.shards[index].batch for index in shards)
            where = (
                f"twice in batch {first}" if first == second else f"in both batch {first} and batch {second}"
            )
            return (
                f"id {id_of(repeated, snapshot.id_type)} appears {where} of dataset {dataset}: remove one batch with "
                f"`kestrel drop {dataset} {second}`, ingest it again without that id, and run under a new job id"
            )
        case {"shard-lost": {"index": index, "is_gone": True}}:
            return lost_input.describe(snapshot, index, is_gone=True)
        case {"shard-lost": {"index": index}}:
            return f"{lost_input.describe(snapshot, index)}, and run the job again"
    return explain(failure)
