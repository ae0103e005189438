"""A night's two kinds of job: its whole window against itself, and one day against the days before it."""

import contextlib
import dataclasses
from collections.abc import Callable
from datetime import date
from typing import Any

from kestrel.cluster.catalog import records
from kestrel.cluster.config import Config
from kestrel.cluster.copy_check import ONE_COPY, Verdict, check_folder
from kestrel.cluster.errors import NoSuchJob
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.jobs import client, starting, without
from kestrel.cluster.jobs.window import Window
from kestrel.cluster.storage.results import JobResult
from kestrel.cluster.verify import service
from kestrel.core.options import JobOptions
from kestrel.core.units import format_count
from kestrel.errors import JobFailedError
from kestrel.io.value_list import read_values
from kestrel.nightly.settings import Settings
from kestrel.verify.check import Effort
from kestrel.verify.progress import show_nothing


def of_window(settings: Settings, first: date, day: date) -> starting.Request:
    """The main job."""
    options, window = JobOptions(settings.k, scores=True, on_repeat="first"), Window(first, day)
    return starting.Request(
        settings.job_of(day), settings.dataset, options, afresh=True, priority="high", window=window
    )


def of_past(main: starting.Request) -> starting.Request:
    """The rows of the main job's last day as queries, without the same frozen cards."""
    options = JobOptions(
        main.options.k, on_repeat="first", queries_batch=f"{main.window.until}*", without=main.options.without
    )
    return dataclasses.replace(main, job_id=f"{main.job_id}.past", options=options)


def frozen(settings: Settings, etcd: Etcd) -> dict[str, list[Any]]:
    """The cards that are frozen now, as `exclude` and `without` take them."""
    if not settings.frozen:
        return {}
    kind = without.column_types(etcd, settings.dataset).get(settings.by, "")
    values = read_values(str(settings.frozen), settings.by, kind)
    return {settings.by: values} if values else {}


def frozen_counts(result: JobResult) -> list[str]:
    """A misspelt card is refused only if it would be listed. Otherwise these counts alone show that its rows stayed."""
    listed = result.report.get("without") or {"columns": {}}
    return [
        f"frozen: {count['matched']:,} of {count['values']:,} values matched, "
        f"and left out {format_count(listed['rows'], 'row')}"
        for count in listed["columns"].values()
    ]


def without_frozen(settings: Settings, etcd: Etcd, request: starting.Request) -> starting.Request:
    """The job without the rows of the cards that are frozen now, so that confirmed fraud vouches for nothing."""
    return without.added_to(request, frozen(settings, etcd), without.column_types(etcd, request.dataset))


def kept(config: Config, etcd: Etcd, request: starting.Request, is_exact: bool) -> JobResult | None:
    """The job's result, if it can be read and is what the request would give.

    A job that makes no list need not be `is_exact`. It may have other frozen cards, which most often are those of its
    own list, another `k`, and days that have expired since.
    """
    job = _find(etcd, request)
    if not job or job.state != records.COMMITTED:
        return None
    free: dict[str, Any] = {} if is_exact else {name: job.options.get(name) for name in ("without", "k")}
    if client.differences(job, request.dataset, dataclasses.replace(request.options, **free)):
        return None
    report = (result := JobResult(config, etcd, job.id)).report
    since = Window() if is_exact else Window(since=request.window.since)
    batches = zip(report["batches"], report["batch_folders"], strict=True)
    own = {folder for name, folder in batches if since.includes(name)}
    if own != set(request.window.live_folders(etcd, request.dataset)):
        return None
    finding = check_folder(config.store_client(), etcd, job.folder, ONE_COPY)
    return result if finding.verdict is Verdict.YES else None


def run(
    config: Config,
    etcd: Etcd,
    request: starting.Request,
    on_progress: Callable[[dict[str, Any]], None],
    on_queued: Callable[[str], None],
) -> JobResult:
    """Runs the job, in the place of any of its id that has other options or other batches."""

    def follow(job: records.Job) -> None:
        client.follow(etcd, job, config.settings.stall_seconds, on_progress, on_queued)

    def start_afresh() -> JobResult:
        follow(starting.start(config.store_client(), etcd, request))
        return JobResult(config, etcd, request.job_id)

    if job := _find(etcd, request):
        # Starting afresh replaces a job of other frozen cards or batches, but refuses any other difference.
        options = dataclasses.replace(request.options, without=job.options.get("without"))
        is_refused = client.differences(job, request.dataset, options)
        if job.is_active and (
            is_refused or options != request.options
        ):  # Another night may be waiting for it.
            with contextlib.suppress(JobFailedError):
                follow(job)
        if is_refused:
            client.delete_exactly(etcd, job)
    result = start_afresh()
    if all(map(request.window.includes, result.report["batches"])):
        return result
    # Nor does it mind the days that have expired since the job began.
    if (job := _find(etcd, request)) and job.folder == result.record.folder:
        client.delete_exactly(etcd, job)
    return start_afresh()


def delete(etcd: Etcd, main: starting.Request) -> None:
    """Deletes a day's two jobs."""
    for job in filter(None, (_find(etcd, main), _find(etcd, of_past(main)))):
        client.delete_exactly(etcd, job)


def _find(etcd: Etcd, request: starting.Request) -> records.Job | None:
    """A job of another dataset is none of this night's, and `starting` refuses its id."""
    try:
        job = records.find(etcd, request.job_id)
    except NoSuchJob:
        return None
    return job if job.dataset == request.dataset else None


def verify(config: Config, etcd: Etcd, result: JobResult) -> None:
    """Does `kestrel verify`."""
    with service.on_one_result(etcd, result.record.job):
        service.request(config, etcd, result.record.job, dataclasses.asdict(Effort()), show_nothing)
