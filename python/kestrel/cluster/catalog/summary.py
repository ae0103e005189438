"""What an ingest needs to know of a dataset's batches, in a read whose size does not grow with them.

A stored summary covers the batches up to some revision, and each later batch has left a copy of its record under
`keys.recent`. Whoever finds many of those adds them to the summary. It is only a cache, and is believed only if:

- the dataset's record has not been written since, as it is by every drop; and
- etcd counts as many batches as it does. An earlier release's ingest leaves no copy, and shows up so.

Otherwise every record is read. See journal/designs/many-batches.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.etcd import Clause, Count, Delete, Entry, Etcd, Get, Modified, Outcome, Put

#: A summary is stored once it would save reading so many records.
RECENT_MAX = 32
#: Of a transaction's 128 operations.
_DELETES_AT_ONCE = 120


class Shape(NamedTuple):
    """All that decides whether batches of different rows can share a dataset."""

    dim: int
    metric: str
    kept: tuple[tuple[str, str], ...]
    features: tuple[str, ...]
    key: str | None
    lacks_ids: bool
    id_type: str
    has_negative_ids: bool
    model: str

    @classmethod
    def of(cls, batch: Batch) -> "Shape":
        """That of one batch."""
        columns = batch.dim, batch.metric, tuple(sorted(batch.kept.items())), batch.features
        return cls(*columns, batch.key, batch.lacks_ids, batch.id_type, batch.has_negative_ids, batch.model)


def one_of_each_shape(batches: Sequence[Batch]) -> list[Batch]:
    """The few batches that stand for all of these, as far as `admission.misfits` goes."""
    return list({Shape.of(batch): batch for batch in batches}.values())


class Summary(NamedTuple):
    """The sum of some live batches."""

    batches: int = 0
    points: int = 0
    shards: int = 0
    #: Whether each has all its `content_keys`. Those of earlier releases, which have no ordinal, do not.
    is_indexed: bool = True
    #: One of each shape.
    samples: Sequence[Batch] = ()

    def plus(self, records: Sequence[Entry]) -> "Summary":
        """With the batches that have these records."""
        more = decoded(records)
        return Summary(
            self.batches + len(more),
            self.points + sum(batch.points for batch in more),
            self.shards + sum(batch.shards for batch in more),
            self.is_indexed and all(batch.ordinal for batch in more),
            one_of_each_shape([*self.samples, *more]),
        )


def decoded(records: Sequence[Entry]) -> list[Batch]:
    """The batches that have these records."""
    return [Batch.decode(entry.value) for entry in records]


def gets(dataset: str) -> list[Clause]:
    """The reads for `cached`. The first is of the dataset's record."""
    own = [Get(keys.summary(dataset)), Get(keys.recent(dataset), prefix=True), Count(keys.batch(dataset))]
    return [Get(keys.dataset(dataset)), *own]


def cached(
    record: list[Entry], stored: list[Entry], recent: list[Entry], count: list[Entry]
) -> Summary | None:
    """The summary of all live batches, from what `gets` found. None if that does not account for them."""
    if not count[0].value:
        return Summary()
    if not (record and stored and (value := stored[0].value)["record"] == record[0].modified):
        return None
    summary = Summary(*value["sums"])._replace(samples=list(map(Batch.decode, value["samples"])))
    summary = summary.plus([entry for entry in recent if entry.modified > value["revision"]])
    return summary if summary.batches == count[0].value else None


def read(etcd: Etcd, dataset: str, also: Sequence[Clause] = ()) -> tuple[Summary, Outcome]:
    """The summary of all live batches. The outcome has, at the same revision, the dataset's record and what `also` found."""
    own = gets(dataset)
    outcome = catalog.read(etcd, [*own, *also])
    records = outcome.reads[2]
    if not (summary := cached(*outcome.reads[: len(own)])):
        outcome = catalog.read_many(etcd, [*own, *also, Get(keys.batch(dataset), prefix=True)])
        summary = Summary().plus(records := outcome.reads.pop())
    record, stored, recent = outcome.reads[:3]
    if record and max(len(records), len(recent)) >= RECENT_MAX:
        value = {"record": record[0].modified, "revision": outcome.revision, "sums": summary[:-1]}
        writes = [
            Put(keys.summary(dataset), value | {"samples": [each.encode() for each in summary.samples]})
        ]
        writes += [Delete(entry.key) for entry in recent[:_DELETES_AT_ONCE]]
        unchanged = [Modified(writes[0].key, stored[0].modified if stored else 0)]
        etcd.txn([*unchanged, Modified(record[0].key, record[0].modified)], writes, idempotent=True)
    return summary, outcome._replace(reads=[record, *outcome.reads[len(own) :]])
