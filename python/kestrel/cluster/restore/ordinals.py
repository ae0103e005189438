"""Gives the batches of earlier releases their places at an adoption. They were ingested without a `Batch.ordinal`."""

from dataclasses import replace

from kestrel.cluster.catalog import catalog, generations, keys, summary
from kestrel.cluster.catalog.generations import Generation
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.etcd import Entry, Etcd, Get, Modified, Put
from kestrel.core.batch_order import date_of


class Places:
    """Where orphans belong among the batches that a dataset has now."""

    def __init__(self, etcd: Etcd, dataset: str) -> None:
        self._history = generations.history(etcd)
        self._restores = [each for each in self._history if each.revision]
        strays = Get(keys.stray(catalog.batch_purpose(dataset)), prefix=True, keys_only=True)
        records, found = catalog.read_many(etcd, [Get(keys.batch(dataset), prefix=True), strays]).reads
        #: The revision at which a node first reported each folder as an orphan.
        self._reported = {entry.key.removeprefix(keys.STRAYS): entry.created for entry in found}
        self._live: list[Batch] = []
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
            self._live.append(batch)

    def for_orphan(self, orphan: Batch, now: tuple[int, int]) -> tuple[int, ...]:
        """The ordinal of an orphan that has none. `now` is an ingest's."""
        return (*max([(0, 0), *(other.ordinal[:2] for other in self._before(orphan))]), *now)

    def in_doubt(self, orphan: Batch) -> Batch | None:
        """A batch that the orphan would follow, though nothing proves that order, and their clients' clocks deny it.

        A backup's batch is older than every orphan only if it came before the first restore. Any later one may have
        been ingested, or adopted, while the orphan's holders were down.
        """
        first = self._history[0]
        proved_until = self._restores[0].revision if self._restores and not first.revision else 0
        if not orphan.ordinal:
            unproved = [other for other in self._before(orphan) if other.added > proved_until]
        elif orphan.generation < first.number:  # It is of a catalog of which this one knows nothing.
            unproved = [other for other in self._live if not other.ordinal]
        else:  # Those were placed by their clocks, perhaps while this one's holders were written off.
            adopted = (
                other
                for other in self._live
                if other.folder in self._reported and other.is_of_earlier_release
            )
            unproved = [other for other in adopted if other.ordinal < orphan.ordinal < other.ordinal[2:]]
        later = (other for other in unproved if other.ingested_at > orphan.ingested_at)
        day = date_of(orphan.name)
        return next((other for other in later if not day or date_of(other.name) in (None, day)), None)

    def _before(self, orphan: Batch) -> list[Batch]:
        """It follows the batches of the backup that forgot it, and precedes those ingested since that was restored.

        It follows the orphans of earlier releases that were adopted before it. Only the clocks place it among the others.
        """
        reported = self._reported.get(orphan.folder, catalog.NEVER)
        earlier = [each for each in self._restores if each.revision < reported]
        restore = max(earlier, default=min(self._restores, default=Generation(0, 0)))

        def is_before(other: Batch) -> bool:
            if other.added < restore.revision:
                return True
            if other.generation >= restore.number > 0:
                return False
            return other.is_of_earlier_release or other.ingested_at <= orphan.ingested_at

        return list(filter(is_before, self._live))


def place_later_ingests(etcd: Etcd, dataset: str) -> None:
    """Keeps those that came after a restore behind the orphans that it made. Call it before one is recorded."""
    if summary.read(etcd, dataset)[0].is_indexed:
        return
    for entry, batch in Places(etcd, dataset).unsaved:
        record = Put(entry.key, entry.value | {"ordinal": batch.ordinal})
        # A batch with an ordinal is taken to have all of these.
        index = [Put(key, batch.name) for key in catalog.content_keys(dataset, batch)]
        etcd.txn([Modified(entry.key, entry.modified)], [record, *index], idempotent=True)
