"""Orphans that are second copies of a live batch, their *twin*, and what the drop of the twin means for them.

Whoever drops a batch wants its points out of later jobs, so a second copy must neither stop those jobs nor come
back with `adopt --all`. But a twin may also be dropped for the orphan's sake: because it is damaged, or because it
was dropped once before the orphan was ingested, and a restore has revived it. So a twin stands for an orphan only if
it is the later ingest, or `adopt` has read it through, and it has not lost a file since. Nothing here deletes a file.
"""

import contextlib
from collections.abc import Iterator

from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.manifest import Batch, DurableFile, Manifest, is_shard
from kestrel.cluster.etcd import Etcd, Get, Modified, Put
from kestrel.cluster.etcd.fence import RESTORED
from kestrel.cluster.restore.labels import batch_in, of_orphaned_batches
from kestrel.cluster.restore.removals import was_removed
from kestrel.errors import NotFoundError


def is_copy(etcd: Etcd, live: Batch, batch: Batch, manifest: Manifest) -> bool:
    """Whether `live` was stored with the same name and contents.

    One of another name may be about to be dropped again. The digest leaves out kept values, so their files are compared.
    """
    # Rows that were numbered have the digest of the same rows with ids from 0.
    if None not in (live.key, batch.key) and live.lacks_ids != batch.lacks_ids:
        return False
    return (live.digest == batch.digest and live.folder != batch.folder) and (
        _contents(live, catalog.locate(etcd, live.folder)) == _contents(batch, manifest.files)
    )


def _contents(batch: Batch, files: list[DurableFile]) -> tuple[object, ...]:
    kept = sorted(file.checksum for file in files if not is_shard(file))
    return batch.name, batch.digest, batch.dim, batch.metric, batch.id_type, kept


def has_lost_its_place(etcd: Etcd, dataset: str, orphan: Batch, twin: Batch) -> bool:
    """Whether the twin only repeats the orphan's ingest, across a restore, and so belongs where the orphan stood.

    Within one catalog, a batch is stored twice only if it was dropped in between.
    """
    is_earlier = bool(orphan.ordinal) and orphan.generation < twin.generation
    return is_earlier and not is_unwanted(etcd, dataset, orphan.folder)


def earlier_places(etcd: Etcd, dataset: str, batch: Batch, manifest: Manifest) -> Iterator[tuple[int, ...]]:
    """The ordinals of the orphans that this new batch repeats."""
    for label in of_orphaned_batches(etcd, dataset):
        if (orphan := batch_in(label)[1]).digest == batch.digest:
            is_same = _contents(orphan, Manifest.decode(label["manifest"]).files) == _contents(
                batch, manifest.files
            )
            if is_same and has_lost_its_place(etcd, dataset, orphan, batch):
                yield orphan.ordinal


def is_unwanted(etcd: Etcd, dataset: str, folder: str) -> bool:
    """Whether this orphan was dropped before the restore, or the batch that stood for it has been since."""
    return was_removed(etcd, folder) or was_dropped(etcd, dataset, folder)


def note_whole(etcd: Etcd, folder: str, twin: Batch) -> None:
    """Lets a twin that has just been read through stand for the orphan `folder`."""
    # A request that went unanswered may land at any time, and must not undo a later `note_unfit`.
    noted_at = note.modified if (note := etcd.get(key := keys.twin(folder))) else 0
    etcd.txn([Modified(key, noted_at)], [Put(key, twin.folder)], idempotent=True)


def is_earlier(etcd: Etcd, twin: Batch, orphan: Batch) -> bool:
    """Whether `twin` is known to have been ingested before the orphan."""
    if twin.ordinal and orphan.ordinal:
        return twin.ordinal < orphan.ordinal
    # Otherwise it is so if it came from the backup, which lacks the orphan.
    return not etcd.get(keys.stray(twin.folder)) and not _is_later_ingest(etcd, twin, orphan.folder)


def note_unfit(etcd: Etcd, dataset: str, batches: list[Batch]) -> None:
    """Lets none of these stand for an orphan: they may be dropped to make room for one."""
    for orphan, _ in _second_copies(etcd, dataset, batches):
        etcd.put(keys.twin(orphan), "")


def note_drop(etcd: Etcd, dataset: str, batches: list[Batch]) -> None:
    """Settles which orphans these batches stand for. Call it before they are dropped."""
    for orphan, twin in _second_copies(etcd, dataset, batches):
        key = keys.twin(orphan)
        if _has_lost_a_file(etcd, twin):
            etcd.put(key, "")
            continue
        # A note that is older than the batch is about another. A newer one is what `adopt` found of this one.
        noted_at = note.modified if (note := etcd.get(key)) else 0
        if noted_at < twin.added and _is_later_ingest(etcd, twin, orphan):
            etcd.txn([Modified(key, noted_at)], [Put(key, twin.folder)], idempotent=True)


def _has_lost_a_file(etcd: Etcd, batch: Batch) -> bool:
    """A node that is down stays among a file's holders, however dead it is."""
    with contextlib.suppress(NotFoundError):  # Someone else has just dropped it.
        up = membership.members(etcd).keys()
        return any(up.isdisjoint(file.nodes) for file in catalog.locate(etcd, batch.folder))
    return False


def _is_later_ingest(etcd: Etcd, twin: Batch, orphan: str) -> bool:
    """Whether `twin` was ingested, not adopted, after the last restore or after the orphan was first reported.

    Revisions tell that. The times in the records do not, since they come from the clients' clocks.
    """
    gets = [Get(keys.stray(twin.folder)), Get(RESTORED, prefix=True), Get(keys.label(orphan), keys_only=True)]
    was_adopted, restored, reported = catalog.read(etcd, gets).reads
    return not was_adopted and any(entry.created < twin.added for entry in restored + reported)


def was_dropped(etcd: Etcd, dataset: str, folder: str) -> bool:
    """Whether the catalog shows the drop of the batch that stood for the orphan `folder`."""
    if not (twin := etcd.get(keys.twin(folder))) or not twin.value:
        return False
    gets = [Get(keys.dropped(dataset, twin.value)), Get(keys.discarded(twin.value))]
    return any(catalog.read(etcd, gets).reads)


def _second_copies(etcd: Etcd, dataset: str, batches: list[Batch]) -> Iterator[tuple[str, Batch]]:
    """The folder of each orphan that is a copy of one of `batches`, and that one."""
    by_name = {batch.name: batch for batch in batches}
    for label in of_orphaned_batches(etcd, dataset):
        orphan, manifest = batch_in(label)[1], Manifest.decode(label["manifest"])
        if batch := by_name.get(orphan.name):
            # Without its manifest it is known to be a copy of nothing.
            with contextlib.suppress(NotFoundError):
                if is_copy(etcd, batch, orphan, manifest):
                    yield orphan.folder, batch
