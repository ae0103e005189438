"""Submitting, following, cancelling and deleting jobs. All of it is done through etcd alone."""

from __future__ import annotations

import contextlib
import itertools
import threading
import time
from collections.abc import Callable
from dataclasses import asdict, replace

from kestrel import _native
from kestrel.cluster import schema
from kestrel.cluster.catalog import catalog, datasets, keys, records, suspension
from kestrel.cluster.catalog.records import COORDINATOR, FORECASTS, JOBS, PROGRESS, Job
from kestrel.cluster.errors import Restored, Unknown
from kestrel.cluster.etcd import Clause, Delete, Entry, Etcd, Exists, Get, Mirror, Session
from kestrel.cluster.jobs import remake, resumption
from kestrel.cluster.restore import completeness
from kestrel.core.options import PRIORITIES, JobOptions
from kestrel.errors import ConflictError, InputError, JobFailedError, NotFoundError, UnavailableError

#: A client that hears nothing for this long checks that etcd and a coordinator are still there.
_QUIET_SECONDS = 2.0
_FORECAST_LEASE_SECONDS = 20
#: After so many tries, a submission no longer waits for ingests to pause; and after so many, it gives up.
_STRICT_TRIES, _TRIES_MAX = 8, 200


def submit(
    etcd: Etcd,
    job_id: str,
    dataset: str,
    options: JobOptions,
    *,
    same_batches: bool = False,
    priority: str | None = None,
) -> Job:
    """Queues a new job on the batches acknowledged so far, or a failed one on those it had. If one of those has
    been dropped, that takes `same_batches`. A job that is queued, running or committed is returned as it is,
    but in place of one that has lost a file, its `remake`. After a restore, see `completeness`.

    A `priority` replaces that of a job which has not committed. Without one, a job keeps what it has."""
    datasets.check_name("job", job_id)
    check_priority(priority)
    offered, deadline = set(), time.monotonic() + etcd.patience
    reads = [Get(JOBS + job_id), Get(keys.batch(dataset), prefix=True, keys_only=True)]
    reads.append(Get(keys.pin(dataset, job_id), keys_only=True))
    found, batches, pin = etcd.txn(then=reads).reads
    for tries in itertools.count():
        old = Job.decode(found[0]) if found else None
        if old:
            _check_same(old, dataset, options)
            if old.is_active and priority not in (None, old.priority):
                etcd.txn([old.is_unchanged], [old.put(priority=priority)], idempotent=True)
                found, batches, pin = etcd.txn(then=reads).reads
                if tries < _TRIES_MAX:
                    continue
            if old.is_active or old.run in offered:
                return old
            old = replace(old, priority=priority or old.priority)
        completeness.check_job_id(etcd, job_id)
        if old and old.state == records.COMMITTED:
            if folders := remake.batches_for(etcd, old):
                return _submit_remake(etcd, old, folders)
            completeness.check_result(etcd, job_id, old.folder)
            return old
        completeness.check_dataset(etcd, dataset)
        conditions = []
        if pin:
            completeness.check_pin(etcd, dataset, job_id, pin[0].created)
            conditions += datasets.check_retry(etcd, dataset, job_id, same_batches=same_batches)
        elif old and not old.is_unpinned:
            raise catalog.damaged_pin(job_id)
        elif not batches:
            raise _empty(dataset)
        if tries >= _TRIES_MAX:
            raise UnavailableError(
                f"dataset {dataset} kept changing, or etcd is damaged, and job {job_id} was not queued; try again"
            )
        if old and pin and resumption.is_possible(etcd, old):
            job, writes = resumption.requeued(etcd, old)
        else:
            # No request is sent twice: the first may have landed, and its folder have died since.
            folder, revision = catalog.new_folder("job"), old.revision if old else 0
            job = Job(job_id, dataset, asdict(options), folder, submitted=time.time(), revision=revision)
            job = replace(job, priority=priority or (old or job).priority)
            writes = queue_writes(etcd, job, after=old)
        offered.add(job.run)
        conditions.append(job.is_unchanged)
        if not pin:
            seen, are_same = datasets.census(etcd, dataset, lets_ingests_pass=tries >= _STRICT_TRIES)
            writes += catalog.pin(dataset, job_id, options.k, seen, is_renewed=bool(old))
            # A dataset goes with its last batch, and a job that pinned nothing could never run.
            conditions += [Exists(keys.dataset(dataset)), *are_same]
        try:
            outcome = etcd.txn(conditions, writes + reads, reads)
        except Unknown:
            if time.monotonic() > deadline:
                raise
            found, batches, pin = etcd.txn(then=reads).reads
            continue
        found, batches, pin = outcome.reads
        if outcome.succeeded:
            _native.failpoint("submit.after_record")


def check_priority(priority: str | None) -> None:
    """Raises `InputError` for one that is given and unknown."""
    if priority not in (None, *PRIORITIES):
        raise InputError(f"priority is {priority!r}: choose low, normal or high")


def _submit_remake(etcd: Etcd, job: Job, folders: list[str]) -> Job:
    """Queues the remake of a committed job on the batches with these folders, unless it is under way."""
    again = remake.of(job)
    entry = etcd.get(JOBS + again.id)
    if entry and not (stopped := Job.decode(entry)).is_active:
        etcd.txn([stopped.is_unchanged], remake.forget(stopped), idempotent=True)
    seen, are_same = datasets.census(etcd, job.dataset, lets_ingests_pass=True)
    pin = catalog.pin(job.dataset, again.id, job.options["k"], seen | {"only": folders})
    read = Get(JOBS + again.id)
    writes = [*queue_writes(etcd, again, after=None), *pin, read]
    (found,) = etcd.txn([job.is_unchanged, again.is_unchanged, *are_same], writes, [read]).reads
    if not found:
        raise UnavailableError(
            f"job {job.id} or its dataset changed as its result was to be made again; try again"
        )
    return Job.decode(found[0])


def confirm_submitted(etcd: Etcd, job: Job) -> None:
    """Comes before any word of the job that `submit` returned, since one damaged member may have queued it alone."""
    if job.state == records.COMMITTED:
        return catalog.confirm_sealed(etcd, job.folder)

    def is_done(known: list[Entry], found: list[Entry]) -> bool:
        if job.resumed_after:  # Its folder was known before.
            return all(
                now.folder != job.folder or now.resumed_after >= job.resumed_after
                for now in map(Job.decode, found)
            )
        # A restore forgets the folders of the jobs that it is about to fail.
        return bool(known) or any(Job.decode(entry).folder == job.folder for entry in found)

    gets = [Get(keys.known(job.folder), keys_only=True), Get(JOBS + job.id)]
    catalog.confirm(etcd, f"job {job.id}", gets, is_done)


def queue_writes(etcd: Etcd, job: Job, after: Job | None) -> list[Clause]:
    """Records a run of the job that has yet to begin, with what its runs up to `after` have spent."""
    spent = (records.history(etcd, job.id).get("replicated_bytes") or after.earlier_runs) if after else {}
    return [job.put(earlier_runs=spent), Delete(PROGRESS + job.id), *catalog.open_folder(job.folder)]


def _empty(dataset: str) -> NotFoundError:
    return NotFoundError(f"dataset {dataset} has no points; `kestrel ingest {dataset} PATH` adds some")


def differences(job: Job, dataset: str, options: JobOptions) -> list[str]:
    """In words, how the job differs from one with this dataset and these options."""
    known, _ = schema.split(JobOptions, job.options)
    was = {"dataset": job.dataset, **asdict(JobOptions(**known))}
    now = {"dataset": dataset, **asdict(options)}
    changed = [f"{name} {was[name]}, not {now[name]}" for name in was if was[name] != now[name]]
    return changed + [f"{name} {value}" for name, value in records.unknown_options(job.options).items()]


def _check_same(job: Job, dataset: str, options: JobOptions) -> None:
    if found := differences(job, dataset, options):
        raise ConflictError(
            f"job {job.id} exists with {' and '.join(found)}: choose another id, "
            f"or `kestrel delete {job.id}` first"
        )


def follow(
    etcd: Etcd,
    job: Job,
    patience: float,
    on_progress: Callable[[dict], None],
    on_queued: Callable[[str], None],
) -> Job:
    """Returns the job once it has committed. It goes on whether or not anybody follows it.

    `on_queued` is told which job is running instead. For a remake it returns the job whose result was made again.
    """
    if not job.replaces:
        return _follow(etcd, job, patience, on_progress, on_queued)
    try:
        return _follow(etcd, job, patience, on_progress, on_queued)
    except JobFailedError as ending:  # A remake's record goes when it succeeds, too.
        original = records.find(etcd, job.id.removesuffix(remake.SUFFIX))
        if original.state != records.COMMITTED or not remake.is_whole(etcd, original.folder):
            raise UnavailableError(
                f"a part of the result of job {original.id} is still lost: {ending}"
            ) from None
    catalog.confirm_sealed(etcd, original.folder)
    return original


def _follow(
    etcd: Etcd,
    job: Job,
    patience: float,
    on_progress: Callable[[dict], None],
    on_queued: Callable[[str], None],
) -> Job:
    changed = threading.Event()
    jobs, progresses = Mirror(etcd, JOBS, changed.set), Mirror(etcd, PROGRESS + job.id, changed.set)
    vigil, shown = _Vigil(etcd, patience), None
    try:
        while job.is_active:
            if not changed.wait(_QUIET_SECONDS):
                if damage := jobs.damage:  # The coordinator cannot see the jobs either.
                    raise damage
                vigil.check(f"job {job.id} may still commit, and the same command follows it again")
                if jobs.revision < job.revision:
                    _check_not_set_back(etcd, job)
            changed.clear()
            progress = progresses.entries().get(PROGRESS + job.id)
            if progress and progress != shown:
                on_progress((shown := progress).value)
            if jobs.revision >= job.revision:
                entries = jobs.entries()
                entry = entries.get(JOBS + job.id)
                if entry is None:
                    raise JobFailedError(f"job {job.id} was deleted")
                job = _same_job(job, Job.decode(entry))
                if job.state == records.QUEUED and (ahead := records.next_job(entries)).id != job.id:
                    on_queued(ahead.id)
    finally:
        jobs.close()
        progresses.close()
    if job.state == records.CANCELLED:
        raise JobFailedError(f"job {job.id} was cancelled; the same command runs it again")
    if job.state == records.FAILED:
        raise JobFailedError(f"job {job.id} failed: {job.error}")
    catalog.confirm_sealed(etcd, job.folder)
    return job


def _check_not_set_back(etcd: Etcd, job: Job) -> None:
    """An etcd that was restored by its own tools shows that only by its revision."""
    try:
        revision = etcd.txn(then=[Get(JOBS + job.id, keys_only=True)]).revision
    except UnavailableError:
        return  # The vigil decides how long that may last.
    if revision < job.revision:
        raise Restored(f"etcd was set back to before job {job.id}: see `kestrel orphans`, and try again")


def _same_job(old: Job, new: Job) -> Job:
    """A retry by another client is still this job. One that took its id after a deletion is not."""
    if new.pinned != old.pinned:
        raise JobFailedError(f"job {old.id} was deleted, and another has taken its id")
    return new


class _Vigil:
    """Gives up once the cluster has had no etcd, or no coordinator, for `patience` seconds."""

    def __init__(self, etcd: Etcd, patience: float) -> None:
        self._etcd, self._patience = etcd, patience
        self._missed_since: float | None = None

    def check(self, consequence: str) -> None:
        asked = time.monotonic()
        try:
            trouble = None if self._etcd.get(COORDINATOR, fast=True) else "no node is coordinating"
        except Restored:
            raise
        except UnavailableError:
            trouble = "etcd does not answer"
        self._missed_since = (self._missed_since or asked) if trouble else None
        if self._missed_since and time.monotonic() - self._missed_since > self._patience:
            raise UnavailableError(f"{trouble} (see `kestrel status`); {consequence}")


def forecast(etcd: Etcd, dataset: str, options: JobOptions, patience: float) -> dict:
    """Runs round 0 alone, beside any running job. Returns the job's `spec` and its `plan`."""
    if not etcd.txn(then=[Get(keys.batch(dataset), prefix=True, keys_only=True)]).reads[0]:
        raise _empty(dataset)
    vigil = _Vigil(etcd, patience)
    with Session(etcd, _FORECAST_LEASE_SECONDS) as session:
        key = f"{FORECASTS}{session.id:x}"
        etcd.put(key, {"dataset": dataset, "options": asdict(options)}, session.id)
        while (entry := etcd.get(key)) and not {"plan", "error"} & entry.value.keys():
            if not etcd.wait(key, entry.modified, _QUIET_SECONDS):
                vigil.check("try again")
    if entry is None:
        raise UnavailableError("etcd dropped the request for a plan; try again")
    if "error" in entry.value:
        raise JobFailedError(f"cannot plan {dataset}: {entry.value['error']}")
    return entry.value


def cancel(etcd: Etcd, job_id: str) -> str:
    """Once this returns, the job cannot commit unless it is run again. Returns its state."""
    while (job := records.find(etcd, job_id)).is_active:
        leave = suspension.suspend if job.spec and not job.replaces else catalog.abandon_folder
        writes = [job.put(state=records.CANCELLED), *leave(job.folder)]
        if etcd.txn([job.is_unchanged], writes, idempotent=True).succeeded:
            _confirm_ended(etcd, job, may_stay=True)
            return records.CANCELLED
    if job.state == records.COMMITTED:
        raise ConflictError(f"job {job_id} has already committed; `kestrel delete {job_id}` removes it")
    _confirm_ended(etcd, job, may_stay=True)
    return job.state


def _confirm_ended(etcd: Etcd, job: Job, *, may_stay: bool) -> None:
    """That this run of the job has no record, or if that `may_stay`, that it has stopped without a commit."""
    stopped = (records.CANCELLED, records.FAILED) if may_stay else ()

    def is_done(found: list[Entry]) -> bool:
        return all(now.run != job.run or now.state in stopped for now in map(Job.decode, found))

    catalog.confirm(etcd, f"job {job.id}", [Get(JOBS + job.id)], is_done)


def delete(etcd: Etcd, job_id: str) -> None:
    """Forgets a job, stopping it if it runs. Its files are collected soon after."""
    job = records.find(etcd, job_id)
    if job.state == records.COMMITTED:
        with contextlib.suppress(NotFoundError):
            delete(etcd, job_id + remake.SUFFIX)
    while True:
        writes = [Delete(JOBS + job_id), Delete(PROGRESS + job_id)]
        writes += catalog.delete_result(job_id, job.dataset, job.folder, job.state == records.COMMITTED)
        outcome = etcd.txn([job.is_unchanged], writes, [Get(JOBS + job_id)], idempotent=True)
        if outcome.succeeded or not outcome.reads[0] or outcome.reads[0][0].created != job.pinned:
            return _confirm_ended(etcd, job, may_stay=False)
        job = Job.decode(outcome.reads[0][0])
