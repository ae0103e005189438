"""Folders, snapshots and committed results: what a job needs of the catalog.

Functions that change something return a few operations for the caller's own transaction, so that a
submission or a commit stays one step however many files it covers. `keys` has the layout.
"""

import hashlib
import math
import secrets
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from typing import ClassVar, Self

from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.manifest import (
    Batch,
    Copies,
    DurableFile,
    Manifest,
    Result,
    Shard,
    Snapshot,
    is_shard,
    oldest_first,
    short_digest,
    with_current_copies,
)
from kestrel.cluster.errors import Garbled, Inconsistent, NoSuchJob
from kestrel.cluster.etcd import Absent, Clause, Delete, Entry, Etcd, Exists, Get, Outcome, Put, majority
from kestrel.cluster.etcd.fence import RESTORED
from kestrel.cluster.packing import pack, unpack
from kestrel.errors import JobFailedError, NotCommittedError, NotFoundError

#: The revision of a batch that is adopted as dropped. It is later than every snapshot, so none includes it.
NEVER = 2**63 - 1
#: Goes with each write that takes something away. Nodes watch its revision: see `witness` and `removals`.
REMOVAL = Put(keys.LAST_REMOVAL, True)
#: Each takes two of a transaction's 128 operations.
_FOLDERS_AT_ONCE = 60
#: The most holders that are each told of a manifest, in one of those operations, and the most bytes that takes in all.
_TOLD_MAX, _NEWS_BYTES_MAX = 96, 256 << 10


@dataclass(frozen=True)
class LastRestore:
    """When the catalog was last restored, by Kestrel or by the tools of the user's own etcd. Zeros if it never was."""

    GETS: ClassVar = (Get(RESTORED, prefix=True), Get(keys.SET_BACK))

    #: It grows with each restore.
    generation: int
    #: The keys that came from the backup were created before this.
    revision: int

    @classmethod
    def of(cls, restored: list[Entry], set_back: list[Entry]) -> Self:
        """From what `GETS` found."""
        found = [(entry.value, entry.modified) for entry in restored]
        return cls(*max([(0, 0), *found, *((entry.value["era"], entry.modified) for entry in set_back)]))

    @classmethod
    def read(cls, etcd: Etcd) -> Self:
        """Asks etcd."""
        return cls.of(*read(etcd, list(cls.GETS)).reads)


def new_folder(purpose: str) -> str:
    """A name that no folder has had, or will have again."""
    return f"{purpose}-{secrets.token_hex(8)}"


def batch_purpose(dataset: str) -> str:
    """Starts the name of each folder of a dataset, so that one range holds all its manifests."""
    return f"batch-{dataset}"


def dataset_of(folder: str) -> str | None:
    """The dataset of a batch's folder. None for any other folder."""
    purpose, prefix = folder.rpartition("-")[0], batch_purpose("")
    return purpose.removeprefix(prefix) if purpose.startswith(prefix) else None


def content_keys(dataset: str, batch: Batch) -> list[str]:
    """The keys by which ingests of the same rows shut each other out. The first is that of the batch's digest."""
    digests = batch.digest, short_digest(batch.keyed_digest)
    return [keys.content(dataset, digest) for digest in digests if digest]


def open_folder(folder: str, note: dict | None = None, lease: int = 0) -> list[Clause]:
    """Keeps the collector away from `folder`. Must take effect before a byte is stored there."""
    return [Put(keys.writing(folder), note or {}, lease), Put(keys.known(folder), [])]


def is_open(folder: str) -> list[Clause]:
    """The condition of any transaction that seals `folder`."""
    return [Exists(keys.writing(folder))]


def seal_folder(
    folder: str, manifest: Manifest, records: list[str], *, quietly: bool = False
) -> list[Clause]:
    """Keeps the manifest's files for good, and gives up all others in `folder`.

    `records` are the keys that say what the folder is. Its holders save them, in case the catalog is lost.
    `quietly` spares the other nodes the news, if the holders are few enough to be told one by one.
    """
    encoded = manifest.encode()
    holders = sorted({node for file in manifest.files for node in file.nodes})
    room = min(_TOLD_MAX, _NEWS_BYTES_MAX // len(encoded["files"])) if quietly else 0
    told = map(keys.news, holders) if len(holders) <= room else [keys.news()]
    # News without the manifest has each node that hears it send a request, which costs etcd far more than an event.
    news = [Put(key, {"folder": folder} | ({"manifest": encoded} if room else {})) for key in told]
    notes = [Put(keys.known(folder), records), Put(keys.sealed(folder), True), *news]
    return [Put(keys.manifest(folder), encoded), *notes, Delete(keys.writing(folder))]


def abandon_folder(folder: str) -> list[Clause]:
    """Gives up a folder that was never sealed. It must not be opened again."""
    return [Delete(keys.writing(folder)), REMOVAL]


def discard_folder(folder: str) -> list[Clause]:
    """Has every node delete a folder, whatever it holds."""
    manifest = [Delete(keys.manifest(folder)), Delete(keys.copies(folder), prefix=True)]
    tombstone = [Put(keys.discarded(folder), True), Delete(keys.sealed(folder))]
    return abandon_folder(folder) + manifest + tombstone + forget_orphan(folder)


def is_unclaimed(folder: str) -> list[Clause]:
    """The condition of any transaction that takes `folder` for an orphan."""
    return [Absent(key(folder)) for key in (keys.writing, keys.manifest, keys.discarded)]


def forget_orphan(folder: str) -> list[Clause]:
    """Removes what the nodes have reported of a folder."""
    return [
        Delete(keys.orphan(folder), prefix=True),
        Delete(keys.label(folder)),
        Delete(keys.removed(folder)),
    ]


def is_recorded(etcd: Etcd, folder: str, records: Iterable[str]) -> bool:
    """Whether one of these keys, or the record of a dropped batch, names `folder`."""
    gets = [Get(key) for key in (keys.dropped(dataset_of(folder) or "", folder), *records)]
    values = (entry.value for found in read(etcd, gets).reads for entry in found)
    return any(isinstance(value, dict) and value.get("folder") == folder for value in values)


def pin(dataset: str, job: str, k: int, census: dict, *, is_renewed: bool = False) -> list[Clause]:
    """Fixes the job's input: the batches that are live when this takes effect.

    It is written together with the job's first record, unless it `is_renewed` for a job that gave up its pin.
    It repeats the job's `k`, which would otherwise rest on one record.
    And it has the notes of a `census` of the batches, which would otherwise rest on revisions that have no checksum.
    A note `only` makes the input the batches with those folders, in that order.
    """
    notes = census | ({"is_renewed": True} if is_renewed else {})
    return [Put(keys.pin(dataset, job), {"k": k} | notes)]


def fingerprint(folders: Iterable[str]) -> str:
    """Stands for a set of batches, in the same few bytes however many they are."""
    return hashlib.sha256(" ".join(sorted(folders)).encode()).hexdigest()[:32]


def commit_result(result: Result, files: list[DurableFile], report: dict) -> list[Clause]:
    """Shows a job's files to readers, and lets go of its input and its scratch. Needs `is_open`."""
    records = [keys.result(result.job), keys.report(result.job), keys.JOBS + result.job]
    return [
        *seal_folder(result.folder, Manifest(f"the result of job {result.job}", files), records),
        Put(keys.result(result.job), result.encode()),
        Put(keys.report(result.job), pack_report(report)),
        *settle_pin(result, report),
    ]


def pack_report(report: dict) -> str:
    """A report as etcd holds it.

    A list of only some of the repeats goes under another name. An earlier release would take it for all of them, and
    answer from rows that were left out. It fails on the null instead.
    """
    if "repeats_file" in report:
        report = report | {"repeats": None, "first_repeats": report["repeats"]}
    return pack(report)


def unpack_report(text: str) -> dict:
    """Undoes `pack_report`."""
    report = unpack(text)
    if "first_repeats" in report:
        report["repeats"] = report.pop("first_repeats")
    return report


def settle_pin(result: Result, report: dict) -> list[Clause]:
    """A committed job lets go of its batches, unless its kept columns lie in them. Then it holds them until it is deleted."""
    key = keys.pin(result.dataset, result.job)
    return pin_kept_columns(key, report) or [Delete(key)]


def pin_kept_columns(key: str, report: dict) -> list[Clause]:
    """Holds the folders that a result's kept columns lie in, if it has any.

    It names them, since after a restore the order of revisions no longer tells which batches a job read.
    """
    return pin_folders(key, report["batch_folders"] if report.get("kept") else [])


def pin_folders(key: str, folders: list[str]) -> list[Clause]:
    """Holds these folders of batches, if there are any, even once they are dropped."""
    return [Put(key, {"folders": folders})] if folders else []


def delete_result(job: str, dataset: str, folder: str, is_committed: bool) -> list[Clause]:
    """Forgets all that the catalog holds of a job, in whatever state it is.

    The folder of one that seems not to have committed gets no tombstone: after a restore it may be an orphan.
    """
    records = [keys.result(job), keys.report(job), keys.pin(dataset, job), keys.suspended(folder)]
    return (discard_folder if is_committed else abandon_folder)(folder) + [Delete(key) for key in records]


def snapshot(etcd: Etcd, dataset: str, job: str | None = None) -> Snapshot:
    """The batches that `job` pinned, or else those live now, with their current copies."""
    folders = batch_purpose(dataset) + "-"
    ranges = [keys.batch(dataset), keys.dropped(dataset), keys.MANIFESTS + folders, keys.COPIES + folders]
    gets = [Get(keys.pin(dataset, job or "")), Get(keys.JOBS + (job or ""), keys_only=True)]
    outcome = read_many(etcd, gets + [Get(key, prefix=True) for key in ranges])
    pins, jobs, live, dropped, manifests, copies = outcome.reads
    if job is not None and not pins:
        raise NotFoundError(f"job {job} no longer pins dataset {dataset}")
    revision = pins[0].created if pins else outcome.revision
    if jobs and not is_pin_of(pins[0], jobs[0]):
        raise damaged_pin(job)
    if subject := find_damage(dataset, manifests, live, dropped):
        raise JobFailedError(explain_damage(subject))
    notes = pins[0].value if pins else {}
    counted_at = notes.get("counted_at", revision)
    if pins and _is_misplaced(revision, counted_at, manifests, live, dropped):
        raise damaged_pin(job)

    added = [(entry.created, Batch.decode(entry.value)) for entry in live]
    for entry in dropped:
        if revision < entry.created:
            batch = Batch.decode(entry.value)
            added.append((batch.added, batch))
    batches = [batch for at, batch in sorted(added, key=lambda pair: pair[0]) if at <= revision]
    counted = (batch.folder for at, batch in added if at <= counted_at)
    if (seen := notes.get("batches")) and seen != fingerprint(counted):
        raise damaged_pin(job)
    if only := {folder: place for place, folder in enumerate(notes.get("only", ()))}:
        # A remake may be given batches that were dropped earlier, and that its result holds.
        batches += [Batch.decode(entry.value) for entry in dropped if entry.created <= revision]
        order = {batch.folder: at for at, batch in added}
        batches = sorted((b for b in batches if b.folder in only), key=lambda b: order.get(b.folder, b.added))
    if not batches:
        raise NotFoundError(f"dataset {dataset} has no points; `kestrel ingest {dataset} PATH` adds some")

    encoded, moved = {entry.key: entry.value for entry in manifests}, moved_copies(copies)
    shards = []
    for batch in batches:
        files = filter(is_shard, Manifest.decode(encoded[keys.manifest(batch.folder)]).files)
        shards += [
            Shard(batch.name, batch.folder, f) for f in with_current_copies(files, moved[batch.folder])
        ]
    batches = sorted(batches, key=lambda batch: only[batch.folder]) if only else oldest_first(batches)
    return Snapshot(dataset, revision, batches, shards, notes.get("k"), is_vouched_for=bool(seen))


def is_pin_of(pin: Entry, job: Entry) -> bool:
    """Whether a second revision bears out the pin's, which decides what the job reads."""
    if pin.modified < pin.created:
        return False
    if pin.value.get("is_renewed"):
        # Whoever writes it again notes when it was created.
        return job.created < pin.created == pin.value.get("created", pin.modified)
    # A job that has just committed may have written its kept columns over a renewed pin.
    return pin.created == job.created or ("folders" in pin.value and job.created < pin.created)


def _is_misplaced(
    pinned: int, counted_at: int, manifests: list[Entry], live: list[Entry], dropped: list[Entry]
) -> bool:
    """Whether a batch's revisions disagree on which side of a pin it lies, or a dropped one after it is garbled."""
    later = {entry.key.removeprefix(keys.MANIFESTS) for entry in manifests if pinned < entry.created}
    if any(entry.modified <= pinned < entry.created for entry in live):
        return True
    # An adoption may write a manifest afresh, and the migration a live record, but nothing does both.
    if any(entry.created <= pinned < entry.modified and entry.value["folder"] in later for entry in live):
        return True
    for entry in dropped:
        if entry.modified <= pinned < entry.created:
            return True
        # The migration writes a dropped record again. So the pin's fingerprint judges the batches that it counted.
        if entry.created <= pinned < entry.modified and counted_at < entry.value["added"] <= pinned:
            return True
        if entry.created <= pinned or (batch := Batch.decode(entry.value)).added == NEVER:
            continue
        if Batch.is_garbled(entry.value) or (pinned < batch.added) != (batch.folder in later):
            return True
    return False


def find_damage(dataset: str, manifests: list[Entry], live: list[Entry], dropped: list[Entry]) -> str | None:
    """The key or the folder of a batch whose records contradict each other, if there is one.

    A damaged record could hide its batch, or make it seem to be later than a job. Its manifest shows that up.
    A batch has a manifest only while it is live or dropped, and is never recorded later than its manifest.
    """
    if garbled := [entry.key for entry in live if Batch.is_garbled(entry.value)]:
        return garbled[0]
    recorded = {entry.value["folder"]: entry.created for entry in live}
    recorded |= {entry.value["folder"]: 0 for entry in dropped}
    for manifest in manifests:
        folder = manifest.key.removeprefix(keys.MANIFESTS)
        if dataset_of(folder) == dataset and recorded.get(folder, math.inf) > manifest.created:
            return folder
    return None


def explain_damage(subject: str, remedy: str = "restore etcd from a backup") -> str:
    """What to tell a user whose answer might have been wrong."""
    return (
        f"etcd is damaged: what it holds of {subject} does not add up. Try again in five minutes, "
        f"by when a damaged member has been replaced; if this stays, {remedy}"
    )


def confirm(etcd: Etcd, subject: str, gets: list[Clause], is_done: Callable[..., bool]) -> None:
    """Raises unless a second member has made the change too. `is_done` is given what each of `gets` finds.

    Each member judges a transaction's comparisons by its own database. So one with a damaged revision can make a
    change that no other makes, and say that it succeeded. `is_done` must hold whatever has been done since.
    """
    if not majority.seconded(etcd, lambda member: is_done(*read(member, gets).reads), True, subject):
        raise Inconsistent(explain_damage(subject))


def confirm_sealed(etcd: Etcd, folder: str) -> None:
    """Comes before any word that a batch is acknowledged or a job has committed."""
    gets = [Get(key(folder), keys_only=True) for key in (keys.manifest, keys.discarded)]
    confirm(etcd, folder, gets, lambda manifest, tombstone: bool(manifest or tombstone))


def damaged_pin(job: str) -> JobFailedError:
    """The error for a job whose batches, or whose question, can no longer be told."""
    remedy = f"`kestrel delete {job}`, and run it again on the batches that there are now"
    return JobFailedError(explain_damage(f"job {job}", remedy))


def locate(etcd: Etcd, folder: str) -> list[DurableFile]:
    """The files of a sealed folder, each with the nodes that hold it now."""
    manifest, copies = read(etcd, [Get(keys.manifest(folder)), Get(keys.copies(folder), prefix=True)]).reads
    if not manifest:
        raise NotFoundError(f"the files of {folder} have been deleted")
    return with_current_copies(Manifest.decode(manifest[0].value).files, moved_copies(copies)[folder])


def locate_batches(etcd: Etcd, dataset: str, folders: Collection[str]) -> dict[str, list[DurableFile]]:
    """Does `locate` for any number of a dataset's folders, in one read. It leaves out those that have no manifest."""
    if len(folders) > _FOLDERS_AT_ONCE:
        gets = [
            Get(f"{kind}{batch_purpose(dataset)}-", prefix=True) for kind in (keys.MANIFESTS, keys.COPIES)
        ]
    else:
        gets = [get for each in folders for get in (Get(keys.manifest(each)), Get(keys.copies(each), True))]
    found = read_many(etcd, gets).reads
    manifests = {entry.key: entry.value for entries in found[::2] for entry in entries}
    moved = moved_copies(entry for entries in found[1::2] for entry in entries)
    return {
        folder: with_current_copies(Manifest.decode(manifest).files, moved[folder])
        for folder in folders
        if (manifest := manifests.get(keys.manifest(folder)))
    }


def committed(etcd: Etcd, job: str) -> tuple[Result, dict]:
    """The job's record and its report. Raises `NotCommittedError` until it commits."""
    return etcd.from_a_sound_member(lambda member: _committed(member, job))


def _committed(etcd: Etcd, job: str) -> tuple[Result, dict]:
    gets = [Get(keys.result(job)), Get(keys.report(job)), Get(keys.JOBS + job, keys_only=True)]
    record, report, submitted = read(etcd, gets).reads
    if not record and not submitted:
        raise NoSuchJob.of(job)
    if not record:
        raise NotCommittedError(f"job {job} is not committed; `kestrel jobs` shows its state")
    if not report:
        raise Garbled.of(repr(keys.report(job)))
    return Result.decode(record[0].value), unpack_report(report[0].value)


def draining(etcd: Etcd) -> set[str]:
    """The nodes that are handing over their files, and are to be given no new ones."""
    return {entry.key.removeprefix(keys.DRAINING) for entry in etcd.list(keys.DRAINING, fast=True)}


def unheard_hosts(entries: list[Entry]) -> list[str]:
    """The hosts that may have orphans of which nothing is known, from `keys.UNHEARD`, but for those written off.

    Even one counts: the other holder's disk may have been emptied or set back, which nothing need show.
    """
    return sorted({entry.value for entry in entries} - {""})


def moved_copies(entries: Iterable[Entry]) -> dict[str, dict[str, Copies]]:
    """Entries under `keys.COPIES`, by folder and then by file."""
    moved: dict[str, dict[str, Copies]] = defaultdict(dict)
    for entry in entries:
        folder, name = entry.key.removeprefix(keys.COPIES).split("/", 1)
        moved[folder][name] = Copies.decode(entry.value)
    return moved


def read(etcd: Etcd, gets: list[Clause]) -> Outcome:
    """Several ranges, all at one revision."""
    return etcd.txn(then=gets)


def read_many(etcd: Etcd, gets: list[Clause]) -> Outcome:
    """Like `read`, for ranges that grow with a dataset.

    Every member runs what goes through the log, and applies no write meanwhile. So only an empty transaction goes that
    way, and one member answers the rest, provided that it has come as far.
    """
    current = etcd.txn().revision
    outcome = etcd.txn(then=gets, fast=True)
    return outcome if outcome.revision >= current else read(etcd, gets)
