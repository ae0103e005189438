"""A rolling window's upkeep: the batches and the jobs that are too old."""

from collections.abc import Iterator
from datetime import UTC, date, datetime, timedelta

from kestrel.cluster.catalog import datasets
from kestrel.cluster.catalog.records import JOBS, Job
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.jobs import client
from kestrel.cluster.jobs.window import Window
from kestrel.cluster.storage.drop import drop_chosen
from kestrel.core.batch_order import date_of
from kestrel.errors import InputError

#: A date in the future that follows the one before it by more than this is taken for a slip.
_GAP_MAX = timedelta(7)


def expire(
    etcd: Etcd,
    dataset: str,
    batches_before: date | str | None,
    jobs_before: date | str | None,
    allow_empty: bool = False,
) -> Iterator[str]:
    """Deletes the dataset's jobs, and drops its batches, whose names begin with an earlier date. Yields what it did.

    Names decide, and no clock does, so a feed that came late goes when its day does. A date after that of every batch
    is most likely mistyped, so without `allow_empty` it raises `InputError`, and nothing goes. That also holds
    if the only batches to stay have dates that seem mistyped themselves.
    """
    if batches_before is None and jobs_before is None:
        raise InputError("say what is too old, with --batches-before DATE, --jobs-before DATE or both")
    batches_kept, jobs_kept = Window.of(batches_before, None), Window.of(jobs_before, None)
    datasets.check_name("dataset", dataset)
    dated = [batch for batch in datasets.batches_so_far(etcd, dataset) if date_of(batch.name)]
    old = [batch for batch in dated if not batches_kept.includes(batch.name)]
    staying = [batch.name for batch in dated if batches_kept.includes(batch.name)]
    if old and not allow_empty and (not staying or _is_far_ahead(staying[0], old[-1].name)):
        others = f", but for those from {staying[0]} on, which is yet to come" if staying else ""
        raise InputError(
            f"every dated batch of dataset {dataset} is before {batches_before}, and the newest is {old[-1].name}{others}: "
            "check the date, or pass --allow-empty (`allow_empty=True` in Python) to drop them all"
        )
    for job in sorted(map(Job.decode, etcd.list(JOBS)), key=lambda job: job.pinned):
        if job.dataset == dataset and not jobs_kept.includes(job.id) and client.delete_exactly(etcd, job):
            yield f"deleted job {job.id}"
    if old:
        drop_chosen(etcd, dataset, old)
        yield from (f"dropped batch {batch.name}" for batch in old)


def _is_far_ahead(name: str, previous: str) -> bool:
    day, day_before = date_of(name), date_of(previous)
    assert day and day_before
    return day > max(day_before + _GAP_MAX, datetime.now(UTC).date() + timedelta(1))
