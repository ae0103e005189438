"""In which order `orphans adopt --all` takes the orphans, and which it leaves for the operator to name."""

from collections import Counter
from collections.abc import Iterator

from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.etcd import Etcd, Get
from kestrel.cluster.restore import orphans
from kestrel.cluster.restore.labels import batch_in, job_in
from kestrel.core.batch_order import date_of

#: A folder, and what the labels and marks cannot prove of it, if anything.
Step = tuple[str, str | None]


def steps(etcd: Etcd) -> list[Step]:
    """Every orphan that has a label. Batches come before the jobs that read them."""
    gets = [Get(keys.ORPHANS, True), Get(keys.LABELS, True, keys_only=True), Get(keys.REMOVED, True)]
    shares, labelled, notes = catalog.read(etcd, gets).reads
    sealed, removed = orphans.once_sealed(shares), {note.key.removeprefix(keys.REMOVED) for note in notes}
    batches, jobs = [], {}
    for label in filter(None, (etcd.get(entry.key, fast=True) for entry in labelled)):
        if job := job_in(label.value):
            jobs[job[0].folder] = job[0].job
        else:
            batches.append(batch_in(label.value))
    return [*_of_batches(batches, sealed - removed), *_of_results(jobs, sealed, removed)]


def _of_batches(batches: list[tuple[str, Batch]], wanted: set[str]) -> Iterator[Step]:
    """Of two that cannot stand together, the first is adopted: the acknowledged one, or else the later ingest.

    The batches of earlier releases have no ordinal, and take their places in the order of their adoption. Only their
    clients' clocks tell what that should be.
    """

    def place(batch: Batch) -> tuple[bool, bool, list[int], str]:
        return batch.folder not in wanted, not batch.ordinal, [-n for n in batch.ordinal], batch.ingested_at

    def claims(dataset: str, batch: Batch) -> list[tuple[object, ...]]:
        if batch.ordinal or batch.folder not in wanted:
            return []
        return [(dataset, batch.name), (dataset, date_of(batch.name), batch.ingested_at)]

    rivals = Counter(claim for each in batches for claim in claims(*each))
    for dataset, batch in sorted(batches, key=lambda each: place(each[1])):
        doubt = (
            f"an earlier release ingested batch {batch.name} at {batch.ingested_at}, and another orphan of dataset "
            f"{dataset} has that name or that time, so name the older first"
        )
        yield batch.folder, doubt if any(rivals[claim] > 1 for claim in claims(dataset, batch)) else None


def _of_results(jobs: dict[str, str], sealed: set[str], removed: set[str]) -> Iterator[Step]:
    """A label is stored before the commit, so only a mark proves one."""
    committed = Counter(jobs[folder] for folder in (sealed - removed) & jobs.keys())
    for folder, job in jobs.items():
        if folder in removed:
            yield folder, f"this result of job {job} was deleted or replaced"
        elif folder not in sealed:
            yield folder, f"no disk shows that job {job} committed it"
        elif committed[job] > 1:
            yield folder, f"another orphan is a result of job {job} too, and one of them was replaced"
        else:
            yield folder, None
