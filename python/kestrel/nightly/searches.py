"""A night's two kinds of job: its whole window against itself, and one day against the days before it."""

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


def of_past(settings: Settings, first: date, day: date) -> starting.Request:
    """The day's rows as queries."""
    main, options = (
        of_window(settings, first, day),
        JobOptions(settings.k, on_repeat="first", queries_batch=f"{day}*"),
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


def current(config: Config, etcd: Etcd, request: starting.Request) -> JobResult | None:
    """The job's result, if it has the window's batches and can be read.

    Cards that were frozen since are no reason to search again: most often they are those of the night's own list.
    """
    try:
        job = records.find(etcd, request.job_id)
    except NoSuchJob:
        return None
    options = dataclasses.replace(request.options, without=job.options.get("without"))
    if job.state != records.COMMITTED or client.differences(job, request.dataset, options):
        return None
    report, since = (result := JobResult(config, etcd, job.id)).report, Window(since=request.window.since)
    own = {
        folder
        for name, folder in zip(report["batches"], report["batch_folders"], strict=True)
        if since.includes(name)
    }
    if own != set(request.window.live_folders(etcd, request.dataset)):
        return None
    return (
        result
        if check_folder(config.store_client(), etcd, job.folder, ONE_COPY).verdict is Verdict.YES
        else None
    )


def run(
    settings: Settings,
    config: Config,
    etcd: Etcd,
    request: starting.Request,
    on_progress: Callable[[dict[str, Any]], None],
    on_queued: Callable[[str], None],
) -> JobResult:
    """Runs the job without the frozen cards' rows, so that confirmed fraud vouches for nothing."""
    request = without.added_to(request, frozen(settings, etcd), without.column_types(etcd, request.dataset))
    job = starting.start(config.store_client(), etcd, request)
    client.follow(etcd, job, config.settings.stall_seconds, on_progress, on_queued)
    return JobResult(config, etcd, request.job_id)


def verify(config: Config, etcd: Etcd, result: JobResult) -> None:
    """Does `kestrel verify`."""
    with service.on_one_result(etcd, result.record.job):
        service.request(config, etcd, result.record.job, dataclasses.asdict(Effort()), show_nothing)
