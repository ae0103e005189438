"""In which order `orphans adopt --all` takes the orphans, and which it leaves for the operator to name."""

from collections import Counter
from collections.abc import Callable, Iterator
from functools import cache, partial

from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.etcd import Etcd, Get
from kestrel.cluster.restore import orphans
from kestrel.cluster.restore.labels import batch_in, job_in
from kestrel.cluster.restore.ordinals import Places
from kestrel.core.batch_order import date_of

#: A folder, and what the labels and marks cannot prove of it, if anything.
Step = tuple[str, str | None]


def steps(etcd: Etcd) -> list[Step]:
    """Every orphan that has a label. Batches come before the jobs that read them."""
    gets = [Get(keys.ORPHANS, True), Get(keys.LABELS, True, keys_only=True), Get(keys.REMOVED, True)]
    shares, labelled, notes, unheard_nodes = catalog.read(etcd, [*gets, Get(keys.UNHEARD, True)]).reads
    sealed, removed = orphans.once_sealed(shares), {note.key.removeprefix(keys.REMOVED) for note in notes}
    batches, jobs = [], {}
    for label in filter(None, (etcd.get(entry.key, fast=True) for entry in labelled)):
        if job := job_in(label.value):
            jobs[job[0].folder] = job[0].job
        else:
            batches.append(batch_in(label.value))
    places = cache(partial(Places, etcd))
    unheard = catalog.unheard_hosts(unheard_nodes)
    return [*_of_batches(batches, sealed - removed, places, unheard), *_of_results(jobs, sealed, removed)]


def _of_batches(
    batches: list[tuple[str, Batch]], wanted: set[str], places: Callable[[str], Places], unheard: list[str]
) -> Iterator[Step]:
    """Of two that cannot stand together, the first is adopted: the acknowledged one, or else the later ingest.

    The batches of earlier releases have no ordinal, and take their places in the order of their adoption. Only their
    clients' clocks tell what that should be.
    """

    def place(batch: Batch) -> tuple[bool, bool, list[int], str]:
        return batch.folder not in wanted, not batch.ordinal, [-n for n in batch.ordinal], batch.ingested_at

    def claims(dataset: str, batch: Batch) -> list[tuple[object, ...]]:
        name = [] if batch.ordinal else [(dataset, batch.name)]
        return [*name, (dataset, date_of(batch.name), batch.ingested_at)] if batch.folder in wanted else []

    rivals = Counter(claim for each in batches for claim in claims(*each))
    ties = {claim for each in batches if not each[1].ordinal for claim in claims(*each) if rivals[claim] > 1}
    #: By dataset and day, a batch that was left. Any that is adopted before it would come before it.
    left: dict[tuple[object, ...], str] = {}
    for dataset, batch in sorted(batches, key=lambda each: place(each[1])):
        day, doubt = (dataset, date_of(batch.name)), None
        if unheard and not batch.ordinal:
            doubt = (
                f"an earlier release ingested batch {batch.name}, and an older one may lie on {', '.join(unheard[:5])}: "
                "start them or write them off, and adopt again"
            )
        elif not ties.isdisjoint(claims(dataset, batch)):
            doubt = (
                f"batch {batch.name} was ingested at {batch.ingested_at}, another orphan of dataset {dataset} has that "
                "name or that time, and an earlier release ingested one of them, so name the older first"
            )
            left |= {} if batch.ordinal else {day: batch.name}
        elif batch.folder in wanted and (other := places(dataset).in_doubt(batch)):
            doubt = (
                f"batch {batch.name} was ingested at {batch.ingested_at} and batch {other.name} at {other.ingested_at}, "
                f"by their clients' clocks, and an earlier release left no proof of their order. It would follow "
                f"{other.name}: to have it first, drop the batches that came after it, and ingest them again once it "
                "is adopted"
            )
            left |= {} if batch.ordinal else {day: batch.name}
        elif day in left and batch.folder in wanted:
            doubt = (
                f"batch {batch.name} was ingested at {batch.ingested_at}, so adopt it after batch {left[day]}"
            )
        yield batch.folder, doubt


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
