"""What `run` does, for the command and for Python: it finds or queues the job that gives the result asked for.

Nothing here deletes a result. One that is out of date, or has lost a file, stays until its `replacement` commits.
Each step is one transaction that compares the records on which it was decided, and is decided anew if that fails.
A refusal changes nothing: a job is given up only after every check of what is to take its place has passed.
"""

import contextlib
import time
from collections.abc import Iterable
from dataclasses import asdict, dataclass, field, replace
from datetime import date
from typing import Any

from kestrel._native import StoreClient
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog, datasets, keys, records
from kestrel.cluster.catalog.manifest import is_shard
from kestrel.cluster.catalog.records import JOBS, Job
from kestrel.cluster.copy_check import ONE_COPY, Finding, Verdict, check_folder
from kestrel.cluster.errors import Garbled, Unknown
from kestrel.cluster.etcd import Clause, Etcd, Get
from kestrel.cluster.jobs import client, replacement, resumption
from kestrel.cluster.jobs.kept_check import require_kept_columns
from kestrel.cluster.jobs.stored_list import StoredList
from kestrel.cluster.jobs.window import EVERY_DAY, Window
from kestrel.cluster.restore import completeness
from kestrel.core.options import JobOptions, has_first_scores
from kestrel.errors import (
    ConflictError,
    DataLostError,
    InputError,
    JobFailedError,
    NotCommittedError,
    NotFoundError,
    UnavailableError,
)


@dataclass(frozen=True)
class Request:
    """The arguments of one `run`."""

    job_id: str
    dataset: str
    options: JobOptions
    same_batches: bool = False
    afresh: bool = False
    priority: str | None = None
    window: Window = EVERY_DAY
    #: The values for which `options.without` stands. See `jobs/without.py`.
    without: bytes | None = field(default=None, repr=False)

    def __post_init__(self) -> None:
        datasets.check_name("job", self.job_id)
        client.check_priority(self.priority)
        if self.afresh and self.same_batches:
            raise InputError("a job cannot both start afresh and keep its batches; ask for one of them")


def start(store: StoreClient, etcd: Etcd, request: Request) -> Job:
    """Returns the job to follow, which may be a replacement. If it has committed, its result can be read."""
    with contextlib.closing(StoredList(store, etcd, request.without)) as listed:
        return _start(store, etcd, request, listed)


def _start(store: StoreClient, etcd: Etcd, request: Request, listed: StoredList) -> Job:
    deadline = None
    for tries in range(client.TRIES_MAX):
        attempt = _Attempt(store, etcd, request, listed, tries)
        try:
            job = attempt.step()
        except Unknown as error:
            deadline = deadline or time.monotonic() + etcd.patience
            if not attempt.has_written or isinstance(error, Garbled) or time.monotonic() > deadline:
                raise
            continue
        if job:
            client.confirm_submitted(etcd, job)
            return job
    raise UnavailableError(
        f"job {request.job_id} or its dataset kept changing, or etcd is damaged; try again"
    )


class _Attempt:
    """One reading of a job and its replacement. A method that returns None asks for another."""

    def __init__(
        self, store: StoreClient, etcd: Etcd, request: Request, listed: StoredList, tries: int
    ) -> None:
        self._list = listed
        self._store, self._etcd, self._request, self._tries = store, etcd, request, tries
        self._job, self._again, self._unchanged = replacement.read_both(etcd, request.job_id)
        self.has_written = False

    def step(self) -> Job | None:
        job, request = self._job, self._request
        self._check_same_days()
        try:
            if job and job.state == records.COMMITTED:
                return self._see_to_result(job)
            if job and (live := self._batches_wanted(job)) and not self._can_go_on(job, live):
                successor = replace(job, options=asdict(request.options))
                conditions, _ = client.pinning(self._etcd, successor, request.window, self._tries)
                return self._give_up(job, [*conditions, *self._list.offer().conditions])
        except (NotFoundError, NotCommittedError, JobFailedError, DataLostError):
            # A commit or a deletion in between takes away the pin, the report or the files that were being read.
            if self._etcd.txn(self._unchanged).succeeded:
                raise
            return None
        submitted = client.submit(
            self._etcd,
            request.job_id,
            request.dataset,
            request.options,
            # A job that may go on afresh lacks only batches from before its window.
            same_batches=request.same_batches or request.afresh,
            priority=request.priority,
            window=request.window,
            without=self._list.offer,
        )
        # Another client may have taken the id since it was read, for other days.
        is_checked = submitted.days == request.window.days or (job and job.pinned == submitted.pinned)
        return submitted if is_checked else None

    def _check_same_days(self) -> None:
        request, again = self._request, self._again
        job = again if again and again.is_active else self._job
        if job and not request.afresh and request.window.days != job.days:
            ends = zip(("since", "until"), job.days or (), strict=False)
            days = " ".join(f"{end} {day}" for end, day in ends if day not in (str(date.min), str(date.max)))
            raise ConflictError(
                f"job {job.id} exists with other days ({days or 'all'}): ask for the same days, "
                f"choose another id, or `kestrel delete {job.id}` first"
            )

    def _see_to_result(self, job: Job) -> Job | None:
        etcd, request = self._etcd, self._request
        again = self._again if self._again and self._again.replaces == job.folder else None
        if live := self._batches_wanted(job):
            report = catalog.committed(etcd, job.id)[1]
            own = self._in_window(zip(report["batches"], report["batch_folders"], strict=True))
            if (own, job.options.get("without")) != (live, request.options.without):
                if again and again.is_afresh and self._can_go_on(again, live):
                    return self._go_on_with(again)
                return self._queue(job)
        elif again and again.is_afresh and again.is_active:
            return self._go_on_with(again)
        client.check_same(job, request.dataset, request.options)
        return self._see_to_files(job, again)

    def _see_to_files(self, job: Job, again: Job | None) -> Job | None:
        """The job itself if the nodes read its result back, and otherwise its remake."""
        completeness.check_job_id(self._etcd, job.id)
        finding = check_folder(self._store, self._etcd, job.folder, ONE_COPY)
        report = catalog.committed(self._etcd, job.id)[1]
        folders = None if finding.verdict is Verdict.YES else self._batches_to_remake(job, report, finding)
        require_kept_columns(self._store, self._etcd, report)
        if folders is None:
            # `afresh` has found the result up to date. A remake that has stopped would go on showing as failed.
            stays = again and (not self._request.afresh if again.is_afresh else again.is_active)
            return self._give_up(self._again) if self._again and not stays else job
        if again and not again.is_afresh and (again.is_active or resumption.is_possible(self._etcd, again)):
            return self._go_on_with(again)
        return self._queue(job, remakes_from=folders)

    def _batches_wanted(self, job: Job) -> set[str]:
        """The folders that the job must have in its window. Empty if it is to keep those that it has."""
        request = self._request
        if not request.afresh or job.dataset != request.dataset:
            return set()
        completeness.check_job_id(self._etcd, job.id)
        completeness.check_dataset(self._etcd, job.dataset)
        return set(request.window.live_folders(self._etcd, job.dataset))

    def _in_window(self, batches: Iterable[tuple[str, str]]) -> set[str]:
        """The folders of a job's batches, less those before the window, which may have expired since it began."""
        compared = Window(since=self._request.window.since)
        return {folder for name, folder in batches if compared.includes(name)}

    def _can_go_on(self, job: Job, live: set[str]) -> bool:
        """Whether a job that has not committed has these batches, and is running or can be resumed."""
        is_same = not client.differences(job, self._request.dataset, self._request.options)
        if job.options.get("without") != self._request.options.without:
            return False
        if not job.is_active and not (is_same and resumption.is_possible(self._etcd, job)):
            return False
        own = catalog.snapshot(self._etcd, job.dataset, job.id).batches
        return self._in_window((batch.name, batch.folder) for batch in own) == live

    def _batches_to_remake(self, job: Job, report: dict[str, Any], finding: Finding) -> list[str]:
        """The folders of a result's batches. If it cannot be made from them, this says what has become of it."""
        folders: list[str] = report.get("batch_folders", [])
        if has_first_scores(report):
            obstacle = "its scores are of an earlier release's definition"
        elif not folders or not self._are_within_reach(job.dataset, job.id, folders):
            obstacle = "a batch of it was dropped or cannot be read"
        else:
            return folders
        if finding.verdict is Verdict.LOST:
            raise DataLostError(
                f"job {job.id} has committed, but every copy of a part of its result is gone, and {obstacle}; "
                f"`kestrel delete {job.id}` and run it again"
            )
        nodes = " or ".join(finding.silent[:5]) or "the nodes that may have it"
        raise UnavailableError(
            f"job {job.id} has committed, but a part of its result cannot be read from {nodes}, and {obstacle}: "
            "start them and try again, or run a job under another id"
        )

    def _are_within_reach(self, dataset: str, job: str, folders: list[str]) -> bool:
        """Whether each shard of these batches has a holder that is up. The remake is what reads them.

        Dropped batches will do only if the result holds them, as it does for its kept columns.
        """
        pin, live = self._etcd.get(keys.pin(dataset, job)), datasets.batches_so_far(self._etcd, dataset)
        if {*folders}.difference(
            (batch.folder for batch in live), pin.value.get("folders", ()) if pin else ()
        ):
            return False
        located, members = (
            catalog.locate_batches(self._etcd, dataset, folders),
            membership.members(self._etcd).keys(),
        )
        shards = (file for files in located.values() for file in filter(is_shard, files))
        return len(located) == len(folders) and not any(members.isdisjoint(shard.nodes) for shard in shards)

    def _queue(self, job: Job, remakes_from: list[str] | None = None) -> Job | None:
        request = self._request
        again = Job(
            job.id + replacement.SUFFIX,
            job.dataset,
            asdict(request.options),
            catalog.new_folder("job"),
            submitted=time.time(),
            priority=request.priority or job.priority,
            replaces=job.folder,
            is_afresh=not remakes_from,
            days=job.days if remakes_from else request.window.days,
        )
        conditions, pin = client.pinning(self._etcd, again, remakes_from or request.window, self._tries)
        listed = self._list.offer()
        conditions += listed.conditions
        if self._again:
            return self._give_up(self._again, conditions)
        writes = client.queue_writes(self._etcd, replace(again, without=listed.place), after=None)
        return self._write([*writes, *pin, *listed.writes], conditions)

    def _go_on_with(self, again: Job) -> Job | None:
        client.check_same(again, self._request.dataset, self._request.options)
        wanted = replace(again, priority=self._request.priority or again.priority)
        if not again.is_active:
            listed = self._list.offer()
            _, writes = resumption.requeued(self._etcd, replace(wanted, without=listed.place))
            return self._write([*writes, *listed.writes], listed.conditions)
        return again if wanted == again else self._write([wanted.put()])

    def _give_up(self, uncommitted: Job, conditions: Iterable[Clause] = ()) -> Job | None:
        """`conditions` are those of its successor, which needs a transaction of its own: a pin counts from its creation."""
        self._write(client.deletion(uncommitted), conditions)
        return None

    def _write(self, writes: list[Clause], conditions: Iterable[Clause] = ()) -> Job | None:
        """Returns the replacement as the writes leave it, unless they were refused."""
        self.has_written = True
        read = Get(JOBS + self._request.job_id + replacement.SUFFIX)
        outcome = self._etcd.txn([*self._unchanged, *conditions], [*writes, read])
        return Job.decode(outcome.reads[0][0]) if outcome.succeeded and outcome.reads[0] else None
