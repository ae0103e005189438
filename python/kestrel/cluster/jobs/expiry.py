"""A rolling window's upkeep: the batches and the jobs that are too old."""

from collections.abc import Iterator
from datetime import date

from kestrel.cluster.catalog import datasets
from kestrel.cluster.catalog.records import JOBS, Job
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.jobs import client
from kestrel.cluster.jobs.window import Window
from kestrel.cluster.storage.drop import drop_chosen
from kestrel.core.batch_order import date_of
from kestrel.errors import InputError


def expire(
    etcd: Etcd,
    dataset: str,
    batches_before: date | str | None,
    jobs_before: date | str | None,
    allow_empty: bool = False,
) -> Iterator[str]:
    """Deletes the dataset's jobs, and drops its batches, whose names begin with an earlier date. Yields what it did.

    Names decide, and no clock does, so a feed that came late goes when its day does. A date after that of every batch
    is most likely mistyped, so without `allow_empty` it raises `InputError`, and nothing goes.
    """
    if batches_before is None and jobs_before is None:
        raise InputError("say what is too old, with --batches-before DATE, --jobs-before DATE or both")
    batches_kept, jobs_kept = Window.of(batches_before, None), Window.of(jobs_before, None)
    datasets.check_name("dataset", dataset)
    dated = [batch for batch in datasets.batches_so_far(etcd, dataset) if date_of(batch.name)]
    old = [batch for batch in dated if not batches_kept.includes(batch.name)]
    if old and old == dated and not allow_empty:
        raise InputError(
            f"every dated batch of dataset {dataset} is before {batches_before}, and the newest is {dated[-1].name}: "
            "check the date, or pass --allow-empty (`allow_empty=True` in Python) to drop them all"
        )
    for job in sorted(map(Job.decode, etcd.list(JOBS)), key=lambda job: job.pinned):
        if job.dataset == dataset and not jobs_kept.includes(job.id) and client.delete_exactly(etcd, job):
            yield f"deleted job {job.id}"
    if old:
        drop_chosen(etcd, dataset, old)
        yield from (f"dropped batch {batch.name}" for batch in old)
