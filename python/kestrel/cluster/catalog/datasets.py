"""Datasets and their batches: listing, recording and dropping."""

import logging
import re
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, replace
from functools import cache

from kestrel.cluster.catalog import catalog, keys, records
from kestrel.cluster.catalog.manifest import Batch, Result, oldest_first
from kestrel.cluster.errors import Garbled, Inconsistent
from kestrel.cluster.etcd import (
    Clause,
    Delete,
    Entry,
    Etcd,
    Get,
    Modified,
    Put,
    Unchanged,
    majority,
)
from kestrel.cluster.packing import unpack
from kestrel.errors import ConflictError, DataLostError, InputError, NotFoundError

log = logging.getLogger(__name__)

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
        )
        for name, group in sorted(grouped.items())
    ]


def list_batches(etcd: Etcd, dataset: str) -> list[Batch]:
    """Oldest first. Raises rather than leave out a batch whose record is damaged."""
    return _oldest_first(dataset, _checked_records(etcd, dataset)[0])


def recorded_batches(etcd: Etcd, dataset: str) -> list[Batch]:
    """The same without the check, for drops and adoptions, which may be what mends the dataset."""
    return _oldest_first(dataset, etcd.list(keys.batch(dataset)))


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
    outcome = catalog.read(etcd, gets)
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


def batches_so_far(etcd: Etcd, dataset: str) -> tuple[list[Batch], Clause]:
    """The live batches, if there are any, and the condition that none has been added since."""
    outcome = catalog.read(etcd, [Get(keys.batch(dataset), prefix=True)])
    (live,) = outcome.reads
    # A damaged revision may seem to lie in the future, and the condition would then never hold.
    revision = max([outcome.revision, *(entry.modified for entry in live)])
    return [Batch.decode(entry.value) for entry in live], Unchanged(keys.batch(dataset), revision)


def default_name(digest: str) -> str:
    """The name of a batch that was given none. It comes from the contents, so a repeated ingest gets the
    same."""
    return digest[:16]


def drop_exactly(etcd: Etcd, dataset: str, chosen: list[Batch]) -> list[Batch]:
    """Drops batches that `list_batches` gave, and none that has taken the name of one since."""
    writes_each = 2 + max((len(catalog.content_keys(dataset, batch)) for batch in chosen), default=0)
    for start in range(0, len(chosen), step := _WRITES_AT_ONCE // writes_each):
        while not _try_drop(etcd, dataset, chosen[start : start + step]):
            pass
    return chosen


def _try_drop(etcd: Etcd, dataset: str, chosen: list[Batch]) -> bool:
    outcome = catalog.read(etcd, [Get(keys.dataset(dataset)), Get(keys.batch(dataset), True)])
    live = {entry.key: entry.created for entry in outcome.reads[1]}
    stored = {entry.key: entry.value for entry in outcome.reads[1]}
    chosen = [batch for batch in chosen if live.get(keys.batch(dataset, batch.name)) == batch.added]
    if not chosen:
        return True
    # Every drop writes the dataset's key, so this one comparison shuts out all others.
    (record,) = outcome.reads[0]
    when, then = [Modified(record.key, record.modified)], [catalog.REMOVAL]
    for batch in chosen:
        then += map(Delete, (keys.batch(dataset, batch.name), *catalog.content_keys(dataset, batch)))
        # Not `encode`: it would give a field whose name is damaged its default, and so hide the damage.
        value = stored[keys.batch(dataset, batch.name)] | {"added": batch.added}
        then.append(Put(keys.dropped(dataset, batch.folder), value))
    if len(chosen) == len(live):
        when.append(Unchanged(keys.batch(dataset), outcome.revision))
        then.append(Delete(record.key))
    else:
        slots = record.value["slots_dropped"] + sum(batch.shards for batch in chosen)
        then.append(Put(record.key, record.value | {"slots_dropped": slots}))
    return etcd.txn(when, then, idempotent=True).succeeded


def purge_dropped(etcd: Etcd) -> None:
    """Gives up the folders of dropped batches that no job pins.

    Anyone may do this at any time. A job's later pin is later than the drop, and cannot want the batch.
    An orphan's can, so a new pin puts the purge off until the next call. And after a restore, kept columns
    stay until the nodes have reported the orphans that may read them.
    """
    if not etcd.list(keys.DROPPED, fast=True):
        return
    gets = [Get(key, prefix=True) for key in (keys.DROPPED, keys.PINS, keys.UNHEARD)]
    outcome = catalog.read(etcd, gets)
    dropped, pins, unheard = outcome.reads
    reported = cache(lambda dataset: _pin_again(etcd, dataset, pins))
    jobs = cache(lambda: etcd.list(keys.JOBS))
    for entry in dropped:
        batch, dataset = Batch.decode(entry.value), entry.key.split("/")[1]
        is_damaged = entry.key != keys.dropped(dataset, batch.folder)
        if is_damaged or (batch.kept and catalog.unheard_hosts(unheard)):
            continue
        if not _is_held(entry, pins) and not _was_given_to_a_job(etcd, entry, pins, jobs()):
            if batch.kept and ((folders := reported(dataset)) is None or batch.folder in folders):
                continue
            if _do_other_members_object(etcd, entry, jobs()):
                continue
            writes = [Delete(entry.key), *catalog.discard_folder(batch.folder)]
            unchanged = [Modified(entry.key, entry.modified), Unchanged(keys.pin(dataset), outcome.revision)]
            etcd.txn(unchanged, writes, idempotent=True)


def _do_other_members_object(etcd: Etcd, dropped: Entry, jobs: list[Entry]) -> bool:
    """Two damaged revisions in one member could pass both checks, and a purge would leave no trace of the batch."""
    dataset = dropped.key.split("/")[1]
    waiting = (job for job in jobs if job.value.get("state") != "committed")
    if not any(job.value.get("dataset") == dataset for job in waiting):
        return False

    def is_given(member: Etcd) -> bool:
        gets = [Get(dropped.key), Get(keys.pin(dataset), prefix=True), Get(keys.JOBS, prefix=True)]
        found, pins, jobs = catalog.read(member, gets).reads
        return any(_was_given_to_a_job(member, entry, pins, jobs) for entry in found)

    return majority.answer(etcd, is_given, own=False) is not False


def _was_given_to_a_job(etcd: Etcd, dropped: Entry, pins: list[Entry], jobs: list[Entry]) -> bool:
    """Whether a job that has yet to commit may have been pinned while this batch was live.

    This trusts none of the revisions that `_holds` compares. A purge outlasts the damaged member that misled it,
    and the job would then leave the batch out.
    """
    batch, dataset = Batch.decode(dropped.value), dropped.key.split("/")[1]
    if batch.added == catalog.NEVER or not (manifest := etcd.get(keys.manifest(batch.folder))):
        return False
    pin_at = {pin.key: pin for pin in pins}

    def may_hold(job: Entry) -> bool:
        pin = pin_at.get(keys.pin(dataset, job.key.removeprefix(keys.JOBS)))
        if pin and catalog.is_pin_of(pin, job):
            return manifest.created < pin.created < dropped.modified
        # Any write of the job's record may have renewed the pin.
        return manifest.created < job.modified and job.created < dropped.modified

    return any(
        job.value.get("dataset") == dataset
        and job.value.get("state") != "committed"
        and not job.value.get("is_unpinned")
        and may_hold(job)
        for job in jobs
    )


def _pin_again(etcd: Etcd, dataset: str, pins: list[Entry]) -> set[str] | None:
    """Mends each pin that differs from its result's report. One damaged pin must not cost a result its kept columns.

    Returns the folders that the reports name, or None if one cannot be read, and so may name any.
    """
    folders, values = set(), {pin.key: pin.value for pin in pins}
    for result in (Result.decode(entry.value) for entry in etcd.list(keys.RESULTS)):
        if result.dataset != dataset or not (stored := etcd.get(keys.report(result.job))):
            continue
        try:
            report = unpack(stored.value)
        except Garbled:
            log.warning("the report of job %s is damaged, so dropped batches stay for it", result.job)
            return None
        for pin in catalog.pin_kept_columns(keys.pin(dataset, result.job), report):
            folders.update(report["batch_folders"])
            if pin != Put(pin.key, values.get(pin.key)):
                etcd.txn([Modified(stored.key, stored.modified)], [pin], idempotent=True)
    return folders


def check_retry(etcd: Etcd, dataset: str, job: str, *, same_batches: bool) -> list[Clause]:
    """Raises if a job that has stopped holds a dropped batch, or with `same_batches`, one that has lost a file.

    Returns the conditions for queuing the job again, so that no drop can come between the check and the retry.
    """
    gets = [Get(keys.pin(dataset, job)), Get(keys.dropped(dataset), True), *catalog.LastRestore.GETS]
    pins, dropped, *restores = (outcome := catalog.read(etcd, gets)).reads
    held = [Batch.decode(entry.value) for entry in dropped if _is_held(entry, pins)]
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


def dropped_and_unread(etcd: Etcd) -> set[str]:
    """The folders of dropped batches that no result reads, nor any job that is queued or running.

    They stay only in case a job that has stopped is run again. A restore can bring that job back without them.
    """
    gets = [Get(key, prefix=True) for key in (keys.DROPPED, keys.PINS, keys.JOBS)]
    dropped, pins, jobs = etcd.txn(then=gets, fast=True).reads
    stopped = {
        keys.pin(job.value["dataset"], job.key.removeprefix(keys.JOBS))
        for job in jobs
        if job.value["state"] not in records.ACTIVE
    }
    readers = [pin for pin in pins if "folders" in pin.value or pin.key not in stopped]
    return {entry.value["folder"] for entry in dropped if not _is_held(entry, readers)}


def _is_held(dropped: Entry, pins: Iterable[Entry]) -> bool:
    batch, of_dataset = Batch.decode(dropped.value), keys.pin(dropped.key.split("/")[1])
    return any(pin.key.startswith(of_dataset) and _holds(pin, batch, dropped.created) for pin in pins)


def _holds(pin: Entry, batch: Batch, dropped_at: int) -> bool:
    if "folders" in pin.value:
        return batch.folder in pin.value["folders"]
    return batch.added < pin.created < dropped_at
