"""In which order orphans are adopted, and which of them `orphans adopt --all` leaves for the operator to name."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from functools import cache
from typing import Any, NamedTuple

from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.etcd import Etcd, Get
from kestrel.cluster.restore import orphans
from kestrel.cluster.restore.labels import batch_in, job_in
from kestrel.cluster.restore.ordinals import Places
from kestrel.core.batch_order import date_of


class Step(NamedTuple):
    """What to do about one orphan."""

    folder: str
    #: What the labels and marks cannot prove of it, if anything. It is then left.
    doubt: str | None = None
    #: See `Places.for_orphan`.
    ahead_of: tuple[int, ...] = ()
    #: The orphans that it would overtake if they could not be adopted.
    after: Sequence[str] = ()
    has_label: bool = True


def as_named(etcd: Etcd, folders: Sequence[str]) -> Iterator[Step]:
    """Keeps the order given, wherever a batch has no ordinal to say otherwise."""
    labels = {folder: etcd.get(keys.label(folder), fast=True) for folder in folders}
    batches = {f: batch_in(label.value) for f, label in labels.items() if label and not job_in(label.value)}
    for folder in labels:
        if folder not in batches:
            yield Step(folder)
            continue
        dataset, batch = batches[folder]
        named = [other for within, other in batches.values() if within == dataset]
        at = [other.folder for other in named].index(folder)
        ahead_of = min((other.ordinal for other in named[at:] if other.ordinal), default=())
        yield Step(
            folder, None, ahead_of, [other.folder for other in named[:at] if _lack_order(batch, other)]
        )


def steps(etcd: Etcd) -> list[Step]:
    """Every orphan. Batches come before the jobs that read them."""
    gets = [Get(keys.ORPHANS, True), Get(keys.LABELS, True, keys_only=True), Get(keys.REMOVED, True)]
    shares, labelled, notes, unheard_nodes = catalog.read(etcd, [*gets, Get(keys.UNHEARD, True)]).reads
    sealed, removed = orphans.once_sealed(shares), {note.key.removeprefix(keys.REMOVED) for note in notes}
    labels, jobs = defaultdict(list), {}
    for label in filter(None, (etcd.get(entry.key, fast=True) for entry in labelled)):
        if job := job_in(label.value):
            jobs[job[0].folder] = job[0].job
        else:
            labels[batch_in(label.value)[0]].append(label.value)
    unheard = catalog.unheard_hosts(unheard_nodes)
    batches = (_of_dataset(etcd, dataset, labels[dataset], sealed, removed, unheard) for dataset in labels)
    nameless = {share.key.split("/")[1] for share in shares} - {
        e.key.removeprefix(keys.LABELS) for e in labelled
    }
    return [
        *(step for each in batches for step in each),
        *_of_results(jobs, sealed, removed),
        *(Step(folder, has_label=False) for folder in sorted(nameless)),
    ]


def _of_dataset(
    etcd: Etcd,
    dataset: str,
    labels: list[dict[str, Any]],
    sealed: set[str],
    removed: set[str],
    unheard: list[str],
) -> Iterator[Step]:
    """Of two that cannot stand together, the first is adopted: the acknowledged one, or else the later ingest."""

    @cache
    def would_join(folder: str) -> bool:
        label = by_folder[folder]
        return not (orphans.was_dropped(etcd, folder, label) or orphans.twin_of(etcd, label))

    def doubt_about(batch: Batch) -> str | None:
        if unheard and not batch.ordinal:
            return (
                f"an earlier release ingested batch {batch.name}, and an older one may lie on {', '.join(unheard[:5])}: "
                "start them or write them off, and adopt again"
            )
        others = [other for other in batches if other is not batch]
        for other in (other for other in others if _lack_order(batch, other) and would_join(other.folder)):
            return (
                f"no label shows whether batch {batch.name} came before or after batch {other.name}, since an earlier "
                f"release ingested one of them: name the orphans of dataset {dataset} to `orphans adopt`, oldest first"
            )
        for other in (other for other in places.unproved(batch) if _may_share_a_day(batch, other)):
            return (
                f"an earlier release left no proof of the order of batches {batch.name} and {other.name}. It would follow "
                f"{other.name}: to have it first, drop the batches that came after it, and ingest them again once it "
                "is adopted"
            )
        for other in (other for other in (*places.live, *others) if batch.lacks_ids or other.lacks_ids):
            if (other.folder in removed or not places.stood_together(batch, other)) and (
                other.folder not in by_folder or would_join(other.folder)
            ):
                return (
                    f"batch {batch.name} may repeat rows of batch {other.name}, and no job would notice, since an earlier "
                    "release took one of them without ids: if it does, discard or drop one"
                )
        return None

    batches, places = [batch_in(label)[1] for label in labels], Places(etcd, dataset)
    by_folder = {batch.folder: label for batch, label in zip(batches, labels, strict=True)}
    adopted = {batch.folder for batch in places.live}  # By another command, since the labels were read.
    wanted = sealed - removed
    batches.sort(
        key=lambda batch: (batch.folder not in wanted, not batch.ordinal, [-n for n in batch.ordinal])
    )
    for batch in batches:
        doubt = None if batch.folder in adopted else doubt_about(batch)
        yield Step(batch.folder, doubt if doubt and would_join(batch.folder) else None)


def _lack_order(one: Batch, other: Batch) -> bool:
    """Whether neither the labels nor the names of two orphans say which is the older."""
    return not (one.ordinal and other.ordinal) and _may_share_a_day(one, other)


def _may_share_a_day(one: Batch, other: Batch) -> bool:
    days = date_of(one.name), date_of(other.name)
    return None in days or days[0] == days[1]


def _of_results(jobs: dict[str, str], sealed: set[str], removed: set[str]) -> Iterator[Step]:
    """A label is stored before the commit, so only a mark proves one."""
    committed = Counter(jobs[folder] for folder in (sealed - removed) & jobs.keys())
    for folder, job in jobs.items():
        if folder in removed:
            yield Step(folder, f"this result of job {job} was deleted or replaced")
        elif folder not in sealed:
            yield Step(folder, f"no disk shows that job {job} committed it")
        elif committed[job] > 1:
            yield Step(folder, f"another orphan is a result of job {job} too, and one of them was replaced")
        else:
            yield Step(folder)
