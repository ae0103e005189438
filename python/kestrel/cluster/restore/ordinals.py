"""Gives the batches of earlier releases their places at an adoption. They were ingested without a `Batch.ordinal`.

Only the catalog's revisions and the operator's word decide. See journal/designs/order-of-orphans.md.
"""

from dataclasses import replace

from kestrel.cluster.catalog import catalog, generations, keys, summary
from kestrel.cluster.catalog.generations import Generation
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.etcd import Entry, Etcd, Get, Modified, Put


class Places:
    """Where orphans belong among the batches that a dataset has now."""

    def __init__(self, etcd: Etcd, dataset: str) -> None:
        self._history = generations.history(etcd)
        self._restores = [each for each in self._history if each.revision]
        strays = Get(keys.stray(catalog.batch_purpose(dataset)), prefix=True, keys_only=True)
        records, found = catalog.read_many(etcd, [Get(keys.batch(dataset), prefix=True), strays]).reads
        #: The revision at which a node first reported each folder as an orphan.
        self._reported = {entry.key.removeprefix(keys.STRAYS): entry.created for entry in found}
        self.live: list[Batch] = []
        #: The batches that an earlier release has recorded after a restore, with the ordinals that they lack.
        self.unsaved: list[tuple[Entry, Batch]] = []
        for entry in sorted(records, key=lambda entry: entry.created):
            batch = replace(Batch.decode(entry.value), added=entry.created)
            generation = max(
                (each.number for each in self._restores if each.revision < batch.added), default=0
            )
            if generation and not batch.ordinal:
                then, was_adopted = (generation, batch.added - 1), batch.folder in self._reported
                batch = replace(batch, ordinal=self.for_orphan(batch, then) if was_adopted else (*then, 0, 0))
                self.unsaved.append((entry, batch))
            self.live.append(batch)

    def for_orphan(
        self, orphan: Batch, now: tuple[int, int], ahead_of: tuple[int, ...] = ()
    ) -> tuple[int, ...]:
        """The ordinal of an orphan that has none. `now` is an ingest's.

        It follows every batch that it is not known to precede. The operator may have put it `ahead_of` an ordinal.
        """
        before = (other.ordinal[:2] for other in self._not_after(orphan))
        return (*max([(0, 0), *(each for each in before if not ahead_of or each < ahead_of)]), *now)

    def unproved(self, orphan: Batch) -> list[Batch]:
        """The batches that the orphan would follow, though nothing proves that order."""
        if not orphan.ordinal:
            return [other for other in self._not_after(orphan) if not self.came_beside(orphan, other)]
        if orphan.generation < self._history[0].number:  # It is of a catalog of which this one knows nothing.
            return [other for other in self.live if not other.ordinal]
        # Those may have been placed while this one's holders were written off.
        adopted = (
            other for other in self.live if other.folder in self._reported and other.is_of_earlier_release
        )
        return [other for other in adopted if other.ordinal < orphan.ordinal < other.ordinal[2:]]

    def stood_together(self, orphan: Batch, other: Batch) -> bool:
        """Whether one catalog has held both, so that its ingests have compared them. `other` may be an orphan too."""
        is_same_catalog = bool(orphan.ordinal and other.ordinal) and orphan.generation == other.generation
        return is_same_catalog or (other in self.live and self.came_beside(orphan, other))

    def came_beside(self, orphan: Batch, other: Batch) -> bool:
        """Whether a live batch had been recorded by the time of the orphan's ingest, in the same catalog.

        Of an orphan whose generation is not known, that holds only for the batches from before the first restore. Any
        later one may have been ingested, or adopted, while the orphan's holders were down.
        """
        numbers, first = [each.number for each in self._history], self._history[0]
        if orphan.ordinal and orphan.generation in numbers[:-1]:
            return other.added < self._history[numbers.index(orphan.generation) + 1].revision
        return bool(self._restores) and not first.revision and other.added < self._restores[0].revision

    def _not_after(self, orphan: Batch) -> list[Batch]:
        """All but those that were ingested since the restore that made it an orphan, or into a catalog founded anew."""
        reported = self._reported.get(orphan.folder, catalog.NEVER)
        founding = self._history[0] if orphan.folder in self._reported else Generation(0, 0)
        earlier = [each for each in self._restores if each.revision < reported]
        start = max(earlier, default=min(self._restores, default=founding))
        return [
            other
            for other in self.live
            if other.added < start.revision or not other.generation >= start.number > 0
        ]


def place_later_ingests(etcd: Etcd, dataset: str) -> None:
    """Keeps those that came after a restore behind the orphans that it made. Call it before one is recorded."""
    if summary.read(etcd, dataset)[0].is_indexed:
        return
    for entry, batch in Places(etcd, dataset).unsaved:
        record = Put(entry.key, entry.value | {"ordinal": batch.ordinal})
        # A batch with an ordinal is taken to have all of these.
        index = [Put(key, batch.name) for key in catalog.content_keys(dataset, batch)]
        etcd.txn([Modified(entry.key, entry.modified)], [record, *index], idempotent=True)
