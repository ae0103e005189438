"""The one rule by which a batch joins a dataset, whether it is ingested or adopted.

A dataset's live batches decide its columns, its features and its kind of id. `admit` compares a candidate with them,
and its `Vacancy` holds only until something happens that could change the verdict:

- The dataset's record is written. Every drop does that, and so does a batch of a `Shape` that is new to the dataset.
- A batch is recorded that has the same name, or one of the same `catalog.content_keys`.

So slices that are alike, and have different rows, never make each other try again.

The vacancy of a candidate that brings a finer unit of time is *exclusive*: any new batch ends it, and filling it ends all others.
See journal/designs/one-admission.md.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

from kestrel.cluster.catalog import catalog, generations, keys, summary
from kestrel.cluster.catalog.manifest import Batch, Manifest, sign_conflict
from kestrel.cluster.catalog.summary import Shape
from kestrel.cluster.etcd import Absent, Clause, Created, Etcd, Get, Modified, Outcome, Put, Unchanged
from kestrel.core.result_format import ENGINE_ID_TYPE
from kestrel.errors import ConflictError, InputError, KestrelError
from kestrel.io.columns import line_up

#: Says whether a live batch has all of a candidate's rows and no others, where its record alone does not show that.
HasRowsOf = Callable[[Batch], bool]
_SAME_IDS = "give every batch the same --id-column, of one type, or `--id-column none` and a --first-id"


class Unmatched(InputError):
    """The candidate's features are in another order than the dataset's, or its kept columns have other types."""


class Candidate(NamedTuple):
    """A batch that asks to join a dataset."""

    batch: Batch
    #: Whether the user chose its name. If not, a batch of any name may stand for it.
    is_named: bool = True
    #: An orphan may be older than the dataset's model and names, or of a release that let it mix its kinds of id.
    is_orphan: bool = False
    has_rows_of: HasRowsOf = lambda _: False
    #: Says whether these types can hold the kept times of a live batch, or of this one.
    times_fit: Callable[[Batch, Mapping[str, str]], bool] = lambda *_: True


@dataclass(frozen=True)
class Vacancy:
    """The dataset could take the candidate when it was looked at."""

    dataset: str
    #: The comparisons that it still can.
    conditions: list[Clause]
    #: The write of the dataset's record, if the candidate's shape is new to it, or the vacancy is exclusive.
    writes: list[Clause]
    #: The dataset's features, or the candidate's if it has none.
    features: tuple[str, ...]
    #: The `Batch.ordinal` of a batch that is ingested now.
    ordinal: tuple[int, int]

    def record(self, etcd: Etcd, batch: Batch, manifest: Manifest, conditions: list[Clause]) -> bool:
        """The acknowledgement. False if the vacancy or the batch's folder has closed, or a condition fails."""
        when = [*self.conditions, *catalog.is_open(batch.folder), *conditions]
        return etcd.txn(when, self.filling(batch, manifest)).succeeded

    def filling(self, batch: Batch, manifest: Manifest) -> list[Clause]:
        """The writes that add the batch."""
        batch_key = keys.batch(self.dataset, batch.name)
        return [
            *self.writes,
            Put(batch_key, batch.encode()),
            Put(keys.recent(self.dataset, batch.folder), batch.encode()),
            *(Put(key, batch.name) for key in catalog.content_keys(self.dataset, batch)),
            *catalog.seal_folder(batch.folder, manifest, [batch_key], quietly=True),
        ]


def admit(etcd: Etcd, dataset: str, candidate: Candidate) -> Batch | Vacancy:
    """The batch that already holds these points, or else room for them. Raises the first of the `objections`."""
    batch = candidate.batch
    by_digest, *by_rows = catalog.content_keys(dataset, batch)
    record_key, own_keys = keys.dataset(dataset), (keys.batch(dataset, batch.name), by_digest)
    also = [*map(Get, own_keys), *generations.GETS]
    live, outcome = bearing_on(etcd, dataset, candidate, also)
    record, namesake, twin, *history = outcome.reads
    for other, error in objections(dataset, live, candidate):
        if error:
            raise error
        return other
    for entry in (*namesake, *twin):
        raise ConflictError(catalog.explain_damage(entry.key))

    # A damaged revision may seem to lie in the future, and the conditions would then never hold.
    revision = max([outcome.revision, *(entry.modified for entry in record)])
    conditions = [Created(record_key, record[0].created if record else 0), *map(Absent, own_keys)]
    conditions += [Unchanged(key, revision, prefix=False) for key in (record_key, *by_rows)]
    is_exclusive = bool(_finer_times(batch, live))
    conditions += [Unchanged(keys.batch(dataset), revision)] if is_exclusive else []
    first = {"dim": batch.dim, "metric": batch.metric, "kept": batch.kept, "slots_dropped": 0}
    is_new_shape = Shape.of(batch) not in map(Shape.of, live)
    writes = [Put(record_key, record[0].value if record else first)] if is_new_shape or is_exclusive else []
    ordinal = generations.history_of(*history)[-1].number, outcome.revision
    return Vacancy(dataset, conditions, writes, features_of(live) or batch.features, ordinal)


def bearing_on(
    etcd: Etcd, dataset: str, candidate: Candidate, also: Sequence[Clause] = ()
) -> tuple[list[Batch], Outcome]:
    """Enough of the live batches to raise one of the `objections`, if any would. The outcome is as `summary.read` gives it.

    Where all have the candidate's kind of id, and it brings no finer unit of time, those are one of each shape, and any
    with its name or its contents.
    """
    batch = candidate.batch
    named = [Get(key) for key in catalog.content_keys(dataset, batch)]
    known, outcome = summary.read(etcd, dataset, [*also, *named])
    has_same_ids = all(each.key == batch.key and not each.lacks_ids for each in known.samples)
    if known.is_indexed and has_same_ids and not _finer_times(batch, known.samples):
        names = {batch.name, *(str(entry.value) for found in outcome.reads[-len(named) :] for entry in found)}
        gets = [Get(keys.dataset(dataset)), *(Get(keys.batch(dataset, name)) for name in names)]
        record, *rivals = catalog.read(etcd, gets).reads
        if record == outcome.reads[0]:  # Otherwise one of them may just have been dropped.
            found = [*known.samples, *summary.decoded([entry for each in rivals for entry in each])]
            live = sorted({each.name: each for each in found}.values(), key=lambda each: each.name)
            return live, outcome._replace(reads=outcome.reads[: -len(named)])
    outcome = catalog.read_many(
        etcd, [Get(keys.dataset(dataset)), *also, Get(keys.batch(dataset), prefix=True)]
    )
    return summary.decoded(outcome.reads.pop()), outcome


def features_of(batches: Sequence[Batch]) -> tuple[str, ...]:
    """The names that these batches of one dataset give their coordinates. Empty if none has any."""
    return next((batch.features for batch in batches if batch.features), ())


def objections(
    dataset: str, live: Sequence[Batch], candidate: Candidate
) -> Iterator[tuple[Batch, KestrelError | None]]:
    """Each batch beside which the candidate cannot stand, and why. There is no error if it is that batch, sent again."""
    batch = candidate.batch
    yield from misfits(dataset, live, batch)
    # Rows with keys are the same points in any order.
    twins = [other for other in live if other.digest == batch.digest] or [
        other
        for other in live
        if batch.key
        and batch.keyed_digest
        and (other.key, other.keyed_digest) == (batch.key, batch.keyed_digest)
    ]
    renumbered = _renumbered(dataset, live, candidate)
    # That says more than that the name is taken, but must not refuse a batch that is sent again.
    yield from () if twins else renumbered
    for other in (other for other in live if other.name == batch.name):
        taken = f"batch {batch.name} of dataset {dataset} holds other points; choose another name, or drop it first"
        yield other, None if other in twins else ConflictError(taken)
    for other in twins:
        repeat = ConflictError(f"these very points are already batch {other.name} of dataset {dataset}")
        yield other, repeat if candidate.is_named else None
    yield from renumbered
    if not (candidate.is_orphan and batch.is_of_earlier_release):
        yield from other_ids(dataset, live, batch)
    if not candidate.is_orphan:
        yield from unnamed_model(dataset, live, batch)
        yield from unconfirmed_order(dataset, live, batch)
    yield from _far_times(dataset, live, candidate)


def misfits(dataset: str, live: Sequence[Batch], batch: Batch) -> Iterator[tuple[Batch, InputError]]:
    """The objections that the columns alone raise, and that are therefore known before a row is read."""
    verdicts: dict[Shape, InputError | None] = {}
    for other in live:
        if (shape := Shape.of(other)) not in verdicts:
            verdicts[shape] = _misfit(dataset, other, batch)
        if error := verdicts[shape]:
            yield other, error


def check_model(model: str | None) -> None:
    """Raises `InputError` unless it can name a model."""
    if model is not None and not (
        isinstance(model, str) and 0 < len(model.strip()) == len(model) <= 250 and model.isprintable()
    ):
        raise InputError(
            f"{model!r} cannot name a model; use up to 250 printable characters, with no space at either end"
        )


def unnamed_model(dataset: str, live: Sequence[Batch], batch: Batch) -> Iterator[tuple[Batch, InputError]]:
    """A new batch must name the dataset's model."""
    for other in (other for other in live if other.model and not batch.model):
        found = f"dataset {dataset} has the model {other.model}"
        yield other, InputError(f"{found}; if that made these vectors, say so with --model")


def name_model(etcd: Etcd, dataset: str, batch: Batch, model: str) -> Batch:
    """Gives a live batch the model. Raises `InputError` if its dataset has another."""
    check_model(model)
    while True:
        known, outcome = summary.read(etcd, dataset, [Get(keys.batch(dataset, batch.name))])
        record, found = outcome.reads
        if not found or (stored := Batch.decode(found[0].value)).folder != batch.folder:
            return batch  # It has just been dropped.
        named = replace(stored, model=model)
        for _, error in misfits(
            dataset, [each for each in known.samples if each.model not in ("", model)], named
        ):
            raise error
        # Writing the dataset's record ends every vacancy, and outdates the summary.
        writes = [Put(found[0].key, named.encode()), Put(record[0].key, record[0].value)]
        if etcd.txn(
            [Modified(each.key, each.modified) for each in (*record, *found)], writes, idempotent=True
        ).succeeded:
            return named


def _misfit(dataset: str, known: Batch, batch: Batch) -> InputError | None:
    if known.dim != batch.dim:
        return InputError(
            f"dataset {dataset} has {known.dim} dimensions and this input has {batch.dim}; ingest it as another dataset"
        )
    if known.metric != batch.metric:
        return InputError(
            f"dataset {dataset} has the metric {known.metric}, not {batch.metric}; "
            f"give --metric {known.metric}, or ingest another dataset"
        )
    if known.model and batch.model and known.model != batch.model:
        return InputError(
            f"dataset {dataset} has the model {known.model}, not {batch.model}, and the distances between two models' "
            "vectors mean nothing; ingest it as another dataset"
        )
    sides = (f"batch {known.name}", known), ("this batch", batch)
    if conflict := sign_conflict((name, each.id_type, each.has_negative_ids) for name, each in sides):
        return InputError(conflict)
    if known.kept.keys() != batch.kept.keys():
        listed = [", ".join(each.kept) or "no columns" for each in (known, batch)]
        remedy = _SAME_IDS if batch.key and batch.key not in known.kept else "--keep the same in each"
        return InputError(f"dataset {dataset} keeps {listed[0]}, and this batch {listed[1]}; {remedy}")
    for name in (name for name in known.kept if known.kept[name] != batch.kept[name]):
        from kestrel.io.drift import holds  # It loads Arrow.

        # Readers cast every batch to the widest type, so either may be the wider.
        if not holds(one := known.kept[name], other := batch.kept[name]) and not holds(other, one):
            return Unmatched(
                f"column {name!r} is {one} in dataset {dataset}, but {other} in this batch; cast it"
            )
    if not line_up(known.features, batch.features):
        return Unmatched(
            f"dataset {dataset} has other features than this batch, or has them in another order"
        )
    return None


def _finer_times(batch: Batch, others: Sequence[Batch]) -> dict[str, str]:
    """The types of the batch's kept times that have a finer unit than any of the `others` has."""
    if all(other.kept == batch.kept for other in others):
        return {}
    from kestrel.io import drift  # It loads Arrow.

    return drift.finer_times(batch.kept, drift.widest(other.kept for other in others))


def _far_times(
    dataset: str, live: Sequence[Batch], candidate: Candidate
) -> Iterator[tuple[Batch, InputError]]:
    """Readers cast every batch's times to the finest unit, which may not reach a sentinel in a coarser one."""
    batch = candidate.batch
    brought = _finer_times(batch, live)
    for other in live:
        if (finer := brought and _finer_times(batch, [other])) and not candidate.times_fit(other, finer):
            found = f"batch {other.name} of dataset {dataset} has a time under {' or '.join(finer)}"
            remedy = "cast the input to that batch's unit, or drop the batch"
            yield other, InputError(f"{found} that the finer unit of this input cannot hold; {remedy}")
        elif (finer := _finer_times(other, [batch])) and not candidate.times_fit(batch, finer):
            found = (
                f"this input has a time under {' or '.join(finer)} that the finer unit of batch {other.name}"
            )
            yield (
                other,
                InputError(f"{found} of dataset {dataset} cannot hold; change it, or drop that batch"),
            )


def _renumbered(
    dataset: str, live: Sequence[Batch], candidate: Candidate
) -> Iterator[tuple[Batch, ConflictError]]:
    """Finds a batch that is the candidate under another identity, where no job would notice that its rows repeat."""
    digest = candidate.batch.keyed_digest
    for other in live:
        if (digest and digest == other.keyed_digest) or candidate.has_rows_of(other):
            how = "with another --id-column" if other.key else "without their ids"
            found = f"these vectors are already batch {other.name} of dataset {dataset}, {how}"
            yield other, ConflictError(f"{found}; to number them anew, drop it first")


def other_ids(dataset: str, live: Sequence[Batch], batch: Batch) -> Iterator[tuple[Batch, InputError]]:
    """Nothing can show that a row with one kind of id repeats a row with another.

    Where an earlier release has let a dataset mix them, it goes on taking each kind that it has. Batches that such a
    release took without any identity, or whose kind it did not record, stand beside every kind.
    """

    def kind(each: Batch) -> str:
        is_unknown = each.lacks_ids or (each.key is None and each.id_type == ENGINE_ID_TYPE)
        return f"the key {each.key!r}" if each.key else "" if is_unknown else "integer ids"

    if (own := kind(batch)) and own not in map(kind, live):
        for other in filter(kind, live):
            found = f"dataset {dataset} has {kind(other)}, and this batch has {own}"
            yield other, InputError(f"{found}, so a row that both have would count twice; {_SAME_IDS}")


def unconfirmed_order(
    dataset: str, live: Sequence[Batch], batch: Batch
) -> Iterator[tuple[Batch, InputError]]:
    """Objects to the first features with names, since nothing shows which coordinate of earlier batches each is."""
    if batch.features and not batch.is_by_position and not features_of(live):
        error = InputError(
            f"the batches of dataset {dataset} have no names for their features; list this batch's in their order "
            "with --vector-column, and confirm that with --by-position (`by_position=True` in Python)"
        )
        yield from ((other, error) for other in live)
