"""Gives the batches of earlier releases their places at an adoption. They were ingested without a `Batch.ordinal`."""

from kestrel.cluster.catalog import catalog, datasets, keys, summary
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.etcd import Etcd, Get, Modified, Put


def for_orphan(etcd: Etcd, dataset: str, orphan: Batch, now: tuple[int, int]) -> tuple[int, ...]:
    """It follows the backup's batches, and precedes those ingested since the restore. `now` is an ingest's ordinal.

    It follows the orphans of earlier releases that were adopted before it. Only the clocks place it among the others.
    """
    restore = catalog.LastRestore.read(etcd)

    def is_before(other: Batch) -> bool:
        if other.generation >= restore.generation > 0:
            return False
        is_in_backup = other.added < restore.revision
        return is_in_backup or other.is_of_earlier_release or other.ingested_at <= orphan.ingested_at

    before = filter(is_before, datasets.batches_so_far(etcd, dataset))
    return (*max([(0, 0), *(other.ordinal[:2] for other in before)]), *now)


def place_later_ingests(etcd: Etcd, dataset: str) -> None:
    """Keeps those that were ingested since the restore after every orphan. Call it before one is recorded."""
    restore = catalog.LastRestore.read(etcd)
    if not restore.generation or summary.read(etcd, dataset)[0].is_indexed:
        return
    for entry in catalog.read_many(etcd, [Get(keys.batch(dataset), prefix=True)]).reads[0]:
        if entry.created > restore.revision and not (batch := Batch.decode(entry.value)).ordinal:
            record = Put(entry.key, entry.value | {"ordinal": [restore.generation, entry.created - 1, 0, 0]})
            # A batch with an ordinal is taken to have all of these.
            index = [Put(key, batch.name) for key in catalog.content_keys(dataset, batch)]
            etcd.txn([Modified(entry.key, entry.modified)], [record, *index], idempotent=True)
