"""Datasets and their batches: listing, recording and dropping."""

import re
from collections import defaultdict
from dataclasses import dataclass, replace

from kestrel import _native
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.manifest import Batch, oldest_first
from kestrel.cluster.catalog.pins import Pins
from kestrel.cluster.errors import Garbled, Inconsistent
from kestrel.cluster.etcd import (
    Clause,
    Count,
    Delete,
    Entry,
    Etcd,
    Get,
    Modified,
    Put,
    Unchanged,
)
from kestrel.errors import ConflictError, DataLostError, InputError, NotFoundError

_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")
#: Only a dataset's name is part of a file's, so a job or a batch may be named by one of Airflow's run ids.
_RUN_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._:+~-]{0,249}")
#: Of a transaction's 128.
_WRITES_AT_ONCE = 120


@dataclass(frozen=True)
class Dataset:
    """The sum of a dataset's live batches."""

    name: str
    dim: int
    points: int
    batches: int
    size: int
    metric: str
    #: The encoder, if any batch names one.
    model: str | None = None


def check_name(kind: str, name: str) -> None:
    """Raises `InputError` unless `name` suits a dataset, batch or job. Names become parts of etcd's keys."""
    pattern, length, marks = (_NAME, 64, "._-") if kind == "dataset" else (_RUN_NAME, 250, "._-:+~")
    if not pattern.fullmatch(name):
        raise InputError(
            f"{name!r} cannot name a {kind}; use up to {length} letters, digits and any of '{marks}', "
            "starting with a letter or a digit"
        )


def list_datasets(etcd: Etcd) -> list[Dataset]:
    """Every dataset that has a live batch."""
    grouped = defaultdict(list)
    for entry in _checked_records(etcd)[0]:
        grouped[entry.key.split("/")[1]].append(Batch.decode(entry.value))
    return [
        Dataset(
            name,
            group[0].dim,
            sum(b.points for b in group),
            len(group),
            sum(b.size for b in group),
            group[0].metric,
            max(b.model for b in group) or None,
        )
        for name, group in sorted(grouped.items())
    ]


def list_batches(etcd: Etcd, dataset: str) -> list[Batch]:
    """Oldest first. Raises rather than leave out a batch whose record is damaged."""
    return _oldest_first(dataset, _checked_records(etcd, dataset)[0])


def recorded_batches(etcd: Etcd, dataset: str) -> list[Batch]:
    """The same without the check, for drops and adoptions, which may be what mends the dataset."""
    return _oldest_first(dataset, _live_records(etcd, dataset))


def census(etcd: Etcd, dataset: str, *, lets_ingests_pass: bool) -> tuple[dict, list[Clause]]:
    """The fingerprint of the live batches, for a pin, and the conditions under which they are still the same.

    There is none if no member's records add up. The coordinator will then fail the job, and say so.
    If it `lets_ingests_pass`, only revisions will tell of a batch that lands between this and the pin.
    """
    (record,) = catalog.read(etcd, [Get(keys.dataset(dataset), keys_only=True)]).reads
    try:
        live, read_at = _checked_records(etcd, dataset)
    except (Garbled, Inconsistent):
        return {}, []
    # A damaged revision may seem to lie in the future, and the conditions would then never hold.
    revision = max([read_at, *(entry.modified for entry in (*record, *live))])
    # Every drop writes the dataset's key.
    no_drop = Unchanged(keys.dataset(dataset), revision, prefix=False)
    notes = {"batches": catalog.fingerprint(entry.value["folder"] for entry in live)}
    if lets_ingests_pass:
        return notes | {"counted_at": read_at}, [no_drop]
    return notes, [Unchanged(keys.batch(dataset), revision), no_drop]


def _checked_records(etcd: Etcd, dataset: str | None = None) -> tuple[list[Entry], int]:
    """The records of the live batches of one dataset, or of all, and the revision at which they were read.

    They come from a member on which they account for the manifests.
    """
    return etcd.from_a_sound_member(lambda member: _read_and_check(member, dataset), (Inconsistent,))


def _read_and_check(etcd: Etcd, dataset: str | None) -> tuple[list[Entry], int]:
    is_all = dataset is None
    prefixes = (keys.BATCHES, keys.DROPPED) if is_all else (keys.batch(dataset), keys.dropped(dataset))
    gets = [Get(key, prefix=True) for key in prefixes]
    gets.append(Get(keys.manifest(catalog.batch_purpose(dataset or "")), prefix=True, keys_only=True))
    outcome = catalog.read_many(etcd, gets)
    live, dropped, manifests = outcome.reads
    groups = defaultdict(lambda: {"manifests": [], "live": [], "dropped": []})
    for entry in manifests:
        groups[catalog.dataset_of(entry.key.removeprefix(keys.MANIFESTS))]["manifests"].append(entry)
    for kind, entries in (("live", live), ("dropped", dropped)):
        for entry in entries:
            groups[entry.key.split("/")[1]][kind].append(entry)
    for name, group in groups.items():
        if (is_all or name == dataset) and (subject := catalog.find_damage(name, **group)):
            raise Inconsistent(catalog.explain_damage(subject))
    return live, outcome.revision


def _oldest_first(dataset: str, records: list[Entry]) -> list[Batch]:
    entries = sorted(records, key=lambda entry: entry.created)
    if not entries:
        raise NotFoundError(f"there is no dataset {dataset}; `kestrel datasets` lists them")
    return oldest_first(replace(Batch.decode(entry.value), added=entry.created) for entry in entries)


def batches_so_far(etcd: Etcd, dataset: str) -> list[Batch]:
    """Like `recorded_batches`, but a dataset that does not exist has none."""
    return _oldest_first(dataset, live) if (live := _live_records(etcd, dataset)) else []


def _live_records(etcd: Etcd, dataset: str) -> list[Entry]:
    return catalog.read_many(etcd, [Get(keys.batch(dataset), prefix=True)]).reads[0]


def default_name(digest: str) -> str:
    """The name of a batch that was given none. It comes from the contents, so a repeated ingest gets the
    same."""
    return digest[:16]


def drop_exactly(etcd: Etcd, dataset: str, chosen: list[Batch], note: str | None = None) -> None:
    """Drops batches that `list_batches` gave, and none that has taken the name of one since.

    That may take several transactions. The key `note` exists from the first of them until the last.
    """
    writes_each = 2 + max((len(catalog.content_keys(dataset, batch)) for batch in chosen), default=0)
    for start in range(0, len(chosen), step := _WRITES_AT_ONCE // writes_each):
        notes = [] if not note else [Put(note, True)] if start + step < len(chosen) else [Delete(note)]
        while not _try_drop(etcd, dataset, chosen[start : start + step], notes):
            pass
        _native.failpoint("drop.after_step")


def _try_drop(etcd: Etcd, dataset: str, chosen: list[Batch], notes: list[Clause]) -> bool:
    gets = [Get(keys.dataset(dataset)), Count(keys.batch(dataset))]
    outcome = catalog.read(etcd, gets + [Get(keys.batch(dataset, batch.name)) for batch in chosen])
    live = {entry.key: entry for found in outcome.reads[2:] for entry in found}
    added = {key: entry.created for key, entry in live.items()}
    chosen = [batch for batch in chosen if added.get(keys.batch(dataset, batch.name)) == batch.added]
    if not chosen:
        return True
    # Every drop writes the dataset's key, so this one comparison shuts out all others.
    (record,), (count,) = outcome.reads[:2]
    when, then = [Modified(record.key, record.modified)], [catalog.REMOVAL]
    for batch in chosen:
        then += map(Delete, (keys.batch(dataset, batch.name), *catalog.content_keys(dataset, batch)))
        # Not `encode`: it would give a field whose name is damaged its default, and so hide the damage.
        value = live[keys.batch(dataset, batch.name)].value | {"added": batch.added}
        then.append(Put(keys.dropped(dataset, batch.folder), value))
    if len(chosen) == count.value:
        when.append(Unchanged(keys.batch(dataset), outcome.revision))
        then += [Delete(record.key), Delete(keys.summary(dataset))]
        then += [Delete(keys.dropping(dataset), prefix=True), Delete(keys.recent(dataset), prefix=True)]
    else:
        slots = record.value["slots_dropped"] + sum(batch.shards for batch in chosen)
        then += [Put(record.key, record.value | {"slots_dropped": slots}), *notes]
    return etcd.txn(when, then, idempotent=True).succeeded


def check_retry(etcd: Etcd, dataset: str, job: str, *, same_batches: bool) -> list[Clause]:
    """Raises if a job that has stopped holds a dropped batch, or with `same_batches`, one that has lost a file.

    Returns the conditions for queuing the job again, so that no drop can come between the check and the retry.
    """
    gets = [Get(keys.pin(dataset, job)), Get(keys.dropped(dataset), True), *catalog.LastRestore.GETS]
    pins, dropped, *restores = (outcome := catalog.read(etcd, gets)).reads
    held = [Batch.decode(entry.value) for entry in filter(Pins(pins).hold, dropped)]
    if only := {folder for pin in pins for folder in pin.value.get("only", ())}:
        held = [batch for batch in held if batch.folder in only]
    afresh = f"`kestrel delete {job}`, and run it again on the batches that there are now"
    if same_batches:
        for batch in held:
            if not all(file.nodes for file in catalog.locate(etcd, batch.folder)):
                raise DataLostError(
                    f"job {job} was given batch {batch.name}, which has since been dropped, "
                    f"and its files are gone: {afresh}"
                )
        return []
    if held:
        others = f" (with {len(held) - 1:,} more)" if len(held) > 1 else ""
        raise ConflictError(
            f"job {job} was given batch {held[0].name}, which has since been dropped{others}: {afresh}; "
            "or pass --same-batches (`same_batches=True` in Python) to answer from the dropped points"
        )
    if pins and (missed := _came_before_a_restore(etcd, dataset, pins[0], catalog.LastRestore.of(*restores))):
        raise ConflictError(
            f"job {job} came from a backup and lacks batch {missed}, with which it may have been submitted again "
            f"since: {afresh}; or pass --same-batches (`same_batches=True` in Python) to go on without it"
        )
    # A damaged revision may seem to lie in the future, and the condition would then never hold.
    revision = max([outcome.revision, *(entry.modified for entry in dropped)])
    return [Unchanged(keys.dropped(dataset), revision)]


def _came_before_a_restore(etcd: Etcd, dataset: str, pin: Entry, restore: catalog.LastRestore) -> str | None:
    """A batch that was ingested after this pin, and before the restore that brought the pin back."""
    for entry in etcd.list(keys.batch(dataset)) if pin.created < restore.revision else ():
        if (
            pin.created < entry.created
            and (batch := Batch.decode(entry.value)).generation < restore.generation
        ):
            return batch.name
    return None
