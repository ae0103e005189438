"""A rolling window's upkeep: the batches and the jobs that are too old, and a job that is out of date."""

import contextlib
import re
from collections.abc import Iterator
from datetime import date

from kestrel.cluster.catalog import catalog, datasets, records
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.jobs import client, resumption
from kestrel.cluster.restore import completeness
from kestrel.cluster.storage.drop import drop
from kestrel.core.options import JobOptions
from kestrel.errors import InputError, NotFoundError


def expire(
    etcd: Etcd, dataset: str, batches_before: date | str | None, jobs_before: date | str | None
) -> Iterator[str]:
    """Deletes the dataset's jobs, and drops its batches, whose names begin with an earlier date. Yields what it did.

    Names decide, and no clock does, so a feed that came late goes when its day does.
    """
    first_batch, first_job = _date(batches_before), _date(jobs_before)
    if not first_batch and not first_job:
        raise InputError("say what is too old, with --batches-before DATE, --jobs-before DATE or both")
    datasets.check_name("dataset", dataset)
    for job in records.overview(etcd):
        if job["dataset"] == dataset and _is_before(job["id"], first_job):
            with contextlib.suppress(NotFoundError):
                client.delete(etcd, job["id"])
                yield f"deleted job {job['id']}"
    live, _ = datasets.batches_so_far(etcd, dataset)
    if old := [batch.name for batch in live if _is_before(batch.name, first_batch)]:
        yield from (f"dropped batch {batch.name}" for batch in drop(etcd, dataset, old))


def _date(given: date | str | None) -> date | None:
    try:
        return None if given is None else date.fromisoformat(str(given))
    except ValueError:
        raise InputError(f"{given!r} is no date; write it as 2026-03-30") from None


def _is_before(name: str, first: date | None) -> bool:
    with contextlib.suppress(ValueError):
        return bool(
            first and re.match(r"\d{4}-\d\d-\d\d(?!\d)", name) and date.fromisoformat(name[:10]) < first
        )
    return False


def delete_if_stale(etcd: Etcd, job_id: str, dataset: str, options: JobOptions, same_batches: bool) -> bool:
    """Deletes this job of the dataset if it has other batches than the dataset has now, or has stopped for good."""
    if same_batches:
        raise InputError("a job cannot both start afresh and keep its batches; ask for one of them")
    try:
        job = records.find(etcd, job_id)
        live = [batch.folder for batch in datasets.list_batches(etcd, dataset)]
    except NotFoundError:
        return False
    if job.dataset != dataset:
        return False
    # After a restore the live batches may not be all, and no new job could take this one's place.
    completeness.check_dataset(etcd, dataset)
    if job.state == records.COMMITTED:
        own = catalog.committed(etcd, job_id)[1]["batch_folders"]
    elif job.is_active or (
        resumption.is_possible(etcd, job) and not client.differences(job, dataset, options)
    ):
        own = [batch.folder for batch in catalog.snapshot(etcd, dataset, job_id).batches]
    else:
        own = []
    if is_stale := set(own) != set(live):
        client.delete(etcd, job_id)
    return is_stale
