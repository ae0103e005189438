"""Submitting, following, cancelling and deleting jobs. All of it is done through etcd alone."""

from __future__ import annotations

import itertools
import threading
import time
from collections.abc import Callable
from dataclasses import asdict, replace

from kestrel import _native
from kestrel.cluster import schema
from kestrel.cluster.catalog import catalog, datasets, keys, records, suspension
from kestrel.cluster.catalog.manifest import Result
from kestrel.cluster.catalog.records import COORDINATOR, FORECASTS, JOBS, LAST_DELETION, PROGRESS, Job
from kestrel.cluster.errors import Garbled, NoSuchJob, Restored, Unknown
from kestrel.cluster.etcd import Clause, Delete, Entry, Etcd, Exists, Get, Mirror, Modified, Put, Session
from kestrel.cluster.jobs import replacement, resumption
from kestrel.cluster.jobs.query_batches import query_batches
from kestrel.cluster.jobs.stored_list import Offer
from kestrel.cluster.jobs.window import EVERY_DAY, Window
from kestrel.cluster.restore import completeness
from kestrel.core.options import PRIORITIES, JobOptions
from kestrel.errors import ConflictError, InputError, JobFailedError, NotFoundError, UnavailableError

#: A client that hears nothing for this long checks that etcd and a coordinator are still there.
_QUIET_SECONDS = 2.0
_FORECAST_LEASE_SECONDS = 20
#: After so many tries, a submission no longer waits for ingests to pause; and after so many, it gives up.
_STRICT_TRIES, TRIES_MAX = 8, 200


def submit(
    etcd: Etcd,
    job_id: str,
    dataset: str,
    options: JobOptions,
    *,
    same_batches: bool = False,
    priority: str | None = None,
    window: Window = EVERY_DAY,
    without: Callable[[], Offer] = Offer,
) -> Job:
    """Queues a new job on the batches acknowledged so far, or a failed one on those it had. If one of those has
    been dropped, that takes `same_batches`. A job that is queued, running or committed is returned as it is.
    `starting` sees to a result that is lost or out of date. After a restore, see `completeness`.

    A `priority` replaces that of a job which has not committed. Without one, a job keeps what it has."""
    offered, deadline = set(), time.monotonic() + etcd.patience
    reads = [Get(JOBS + job_id), Get(keys.batch(dataset), prefix=True, keys_only=True)]
    reads.append(Get(keys.pin(dataset, job_id), keys_only=True))
    found, batches, pin = etcd.txn(then=reads).reads
    for tries in itertools.count():
        old = Job.decode(found[0]) if found else None
        if old:
            check_same(old, dataset, options)
            if old.is_active and priority not in (None, old.priority):
                etcd.txn([old.is_unchanged], [old.put(priority=priority)], idempotent=True)
                found, batches, pin = etcd.txn(then=reads).reads
                if tries < TRIES_MAX:
                    continue
            if old.is_active or old.run in offered:
                return old
            old = replace(old, priority=priority or old.priority)
        completeness.check_job_id(etcd, job_id)
        if old and old.state == records.COMMITTED:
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
        if tries >= TRIES_MAX:
            raise UnavailableError(
                f"dataset {dataset} kept changing, or etcd is damaged, and job {job_id} was not queued; try again"
            )
        listed = without()
        if old and pin and resumption.is_possible(etcd, old):
            job, writes = resumption.requeued(etcd, replace(old, without=listed.place))
        else:
            # No request is sent twice: the first may have landed, and its folder have died since.
            folder, revision = catalog.new_folder("job"), old.revision if old else 0
            job = Job(job_id, dataset, asdict(options), folder, submitted=time.time(), revision=revision)
            days = old.days if old and pin else window.days
            job = replace(job, priority=priority or (old or job).priority, days=days, without=listed.place)
            writes = queue_writes(etcd, job, after=old)
        offered.add(job.run)
        conditions.append(job.is_unchanged)
        if not pin:
            are_same, pin_writes = pinning(etcd, job, window, tries, is_renewed=bool(old))
            conditions, writes = conditions + are_same, writes + pin_writes
        try:
            outcome = etcd.txn([*conditions, *listed.conditions], [*writes, *listed.writes, *reads], reads)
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


def pinning(
    etcd: Etcd, job: Job, batches: Window | list[str], tries: int, *, is_renewed: bool = False
) -> tuple[list[Clause], list[Clause]]:
    """The conditions and the writes that give a job the live batches of a window, or those with these folders."""
    if isinstance(batches, Window) and (patterns := job.options.get("queries_batch")):
        names = [batch.name for batch in datasets.list_batches(etcd, job.dataset)]
        query_batches(job.dataset, list(filter(batches.includes, names)), patterns)
    seen, are_same = datasets.census(etcd, job.dataset, lets_ingests_pass=tries >= _STRICT_TRIES)
    if not isinstance(batches, Window):
        seen["only"] = batches
    elif batches != EVERY_DAY:
        # They are listed after the census, whose conditions then fail if one of them is dropped.
        folders = batches.live_folders(etcd, job.dataset)
        if "counted_at" in seen or catalog.fingerprint(folders) != seen.get("batches"):
            seen["only"] = folders
    writes = catalog.pin(job.dataset, job.id, job.options["k"], seen, is_renewed=is_renewed)
    # An unanswered request may land at any later time, when its repetition has been deleted and the id is free again.
    (deleted,) = catalog.read(etcd, [Get(LAST_DELETION, keys_only=True)]).reads
    no_deletion = Modified(LAST_DELETION, deleted[0].modified if deleted else 0)
    # A dataset goes with its last batch, and a job that pinned nothing could never run. A remake names its own.
    has_batches = [Exists(keys.dataset(job.dataset))] if isinstance(batches, Window) else []
    return [*has_batches, no_deletion, *are_same], writes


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


def check_same(job: Job, dataset: str, options: JobOptions) -> None:
    """Raises `ConflictError` if the job has another dataset or other options."""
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

    `on_queued` is told which job is running instead. For a replacement it returns the job whose result that made.
    """
    try:
        return _follow(etcd, job, patience, on_progress, on_queued)
    except JobFailedError as ending:
        if not job.replaces:
            raise
        # A replacement's record goes when it succeeds, too.
        owner_id = job.id.removesuffix(replacement.SUFFIX)
        owner, _, _ = replacement.read_both(etcd, owner_id)
        if not owner or owner.pinned > job.pinned:
            raise JobFailedError(f"job {owner_id} was deleted") from None
        if job.is_afresh and owner.settled_by != job.pinned:
            stays = f"; job {owner_id} keeps its earlier result" * (owner.folder == job.replaces)
            raise JobFailedError(f"{ending}{stays}") from None
        if owner.settled_by != job.pinned:
            raise UnavailableError(
                f"a part of the result of job {owner_id} is still lost: {ending}"
            ) from None
    catalog.confirm_sealed(etcd, owner.folder)
    return owner


def _follow(
    etcd: Etcd,
    job: Job,
    patience: float,
    on_progress: Callable[[dict], None],
    on_queued: Callable[[str], None],
) -> Job:
    changed = threading.Event()
    jobs = Mirror(etcd, JOBS, changed.set, skips_damage=True)
    progresses = Mirror(etcd, PROGRESS + job.id, changed.set)
    vigil, shown = _Vigil(etcd, patience), None
    try:
        while job.is_active:
            # While a record is damaged the mirror loads the others again and again, which is no news.
            if not changed.wait(_QUIET_SECONDS) or jobs.damage:
                vigil.check(f"job {job.id} may still commit, and the same command follows it again")
                if jobs.revision < job.revision:
                    _check_not_set_back(etcd, job)
            changed.clear()
            progress = progresses.entries().get(PROGRESS + job.id)
            if progress and progress != shown:
                on_progress((shown := progress).value)
            if jobs.revision >= job.revision:
                entries = jobs.entries()
                # Its own record may be the damaged one.
                entry = entries.get(JOBS + job.id) or etcd.get(JOBS + job.id)
                if entry is None:
                    raise JobFailedError(f"job {job.id} was deleted")
                job = _same_job(job, Job.decode(entry))
                if job.state == records.QUEUED and (ahead := records.next_job(entries) or job).id != job.id:
                    on_queued(ahead.id)
    finally:
        jobs.close()
        progresses.close()
    if job.state == records.CANCELLED:
        raise JobFailedError(f"job {job.id} was cancelled; the same command runs it again")
    if job.state == records.FAILED and job.error.startswith(records.MISSPELT):
        delete_exactly(etcd, job)  # It never ran, and a mended list makes another job.
        raise InputError(job.error)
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


def cancel(etcd: Etcd, job_id: str) -> Job:
    """Once this returns, the job cannot commit unless it is run again. Returns it as it has stopped.

    For a committed job that is being run afresh, it stops the replacement, so the result stays.
    """
    while True:
        job, again, unchanged = replacement.read_both(etcd, job_id)
        if not job:
            raise NoSuchJob.of(job_id)
        if again and again.is_afresh and again.replaces == job.folder:
            job = again
        if job.state == records.COMMITTED:
            raise ConflictError(f"job {job_id} has already committed; `kestrel delete {job_id}` removes it")
        if job.is_active:
            leave = suspension.suspend if job.spec else catalog.abandon_folder
            job = replace(job, state=records.CANCELLED)
            if not etcd.txn(unchanged, [job.put(), *leave(job.folder)], idempotent=True).succeeded:
                continue
        _confirm_ended(etcd, job, may_stay=True)
        return job


def _confirm_ended(etcd: Etcd, job: Job, *, may_stay: bool) -> None:
    """That this run of the job has no record, or if that `may_stay`, that it has stopped without a commit."""
    stopped = (records.CANCELLED, records.FAILED) if may_stay else ()

    def is_done(found: list[Entry]) -> bool:
        return all(now.run != job.run or now.state in stopped for now in map(Job.decode, found))

    catalog.confirm(etcd, f"job {job.id}", [Get(JOBS + job.id)], is_done)


def delete(etcd: Etcd, job_id: str) -> None:
    """Forgets a job, stopping it if it runs. Its files are collected soon after."""
    try:
        job = records.find(etcd, job_id)
    except Garbled:
        return _delete_unreadable(etcd, job_id)
    delete_exactly(etcd, job)


def _delete_unreadable(etcd: Etcd, job_id: str) -> None:
    """No member of etcd can read the job's record, so its result, its pin and its folder are found by their own keys."""
    gets = [
        Get(JOBS + job_id, keys_only=True),
        Get(keys.PINS, True, keys_only=True),
        Get(keys.result(job_id)),
    ]
    outcome = catalog.read(etcd, [*gets, Get(keys.writing("job-"), True, keys_only=True)])
    found, pins, results, opened = outcome.reads
    writes = [*deletion(), catalog.REMOVAL, Delete(JOBS + job_id), Delete(PROGRESS + job_id)]
    writes += [Delete(pin.key) for pin in pins if pin.key.split("/", 2)[2] == job_id]
    for result in (Result.decode(entry.value) for entry in results):
        writes += catalog.delete_result(job_id, result.dataset, result.folder, is_committed=True)
    others = etcd.readable(JOBS)
    named = {keys.writing(entry.value.get("folder", "")) for entry in others.reads[0]}
    for entry in opened if others.revision >= outcome.revision else ():
        if entry.key not in named:
            folder = entry.key.removeprefix(keys.WRITING)
            writes += catalog.abandon_folder(folder) + suspension.unmark(folder)
    if found and not etcd.txn([Modified(found[0].key, found[0].modified)], writes).succeeded:
        raise UnavailableError(f"job {job_id} has just changed; try again")


def delete_exactly(etcd: Etcd, job: Job) -> bool:
    """Deletes this job with its replacement, and none that has taken its id since. False if it had gone already."""
    was_there = False
    while True:
        now, again, unchanged = replacement.read_both(etcd, job.id)
        if not now or now.pinned != job.pinned:
            break
        job, was_there = now, True
        if etcd.txn(unchanged, deletion(job, again), idempotent=True).succeeded:
            break
    _confirm_ended(etcd, job, may_stay=False)
    return was_there


def deletion(*jobs: Job | None) -> list[Clause]:
    """The writes that forget these jobs and give up their files. They need the condition that each `is_unchanged`."""
    writes = [Put(LAST_DELETION, True)]
    for job in filter(None, jobs):
        writes += [Delete(JOBS + job.id), Delete(PROGRESS + job.id)]
        writes += catalog.delete_result(job.id, job.dataset, job.folder, job.state == records.COMMITTED)
    return writes
