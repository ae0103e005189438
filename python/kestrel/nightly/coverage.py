"""Whether a day has rows that none of its lists has covered."""

from collections.abc import Callable, Sequence
from datetime import date
from typing import NamedTuple

from kestrel.cluster.catalog import catalog
from kestrel.cluster.catalog.manifest import Batch, is_shard
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.storage.results import JobResult
from kestrel.core.batch_order import date_of
from kestrel.nightly.reports import Lists, Record, Reports

#: For each batch that a job read: its name, its folder, and a digest of the rows that were repeats, joined by spaces.
Covered = list[str]
_NO_REPEATS = "none"


class Content(NamedTuple):
    """What a batch holds. The same feed gets another folder each time that it is ingested, but the same content."""

    #: Of the ids and vectors.
    digest: str
    kept: list[str]
    #: Stands for the checksums of its files of kept columns, which the digest leaves out.
    values: str
    feed_stamp: str

    def is_like(self, other: "Content") -> bool:
        """Kept columns that were stored in wider types, or are others now, do not make new rows. Corrected ones do."""
        is_same_feed = bool(self.feed_stamp) and self.feed_stamp == other.feed_stamp
        return self.digest == other.digest and (
            self.values == other.values or is_same_feed or self.kept != other.kept
        )


#: By folder.
Contents = dict[str, Content]
ContentsOf = Callable[[Sequence[Batch]], Contents]


def contents_of(etcd: Etcd, dataset: str, batches: Sequence[Batch]) -> Contents:
    """Batches that have gone meanwhile are left out."""
    located = catalog.locate_batches(etcd, dataset, [batch.folder for batch in batches]) if batches else {}
    return {
        batch.folder: Content(
            batch.digest,
            sorted(batch.kept),
            catalog.fingerprint([file.checksum for file in located[batch.folder] if not is_shard(file)]),
            batch.feed_stamp,
        )
        for batch in batches
        if batch.folder in located
    }


def covered_by(result: JobResult) -> Covered:
    """What a list that is made from this job covers."""
    digests, report = result.rows.batches.left_out.digests(), result.report
    batches = zip(report["batches"], report["batch_folders"], strict=True)
    return [f"{name} {folder} {digests.get(name, _NO_REPEATS)}" for name, folder in batches]


def adopt(
    reports: Reports, day: date, live: Sequence[Batch], had_expired: bool, contents: ContentsOf
) -> None:
    """Commits the day's lists that a script or release 0.5 left, with the contents of the batches that they cover.

    A script's cover what its note says, and without one, the batches that there are now. Those of a day that
    `had_expired` wait until a longer window has brought its batches back.
    """
    reports.forget_unpublished(day)
    if (before := reports.lists(day)).number:
        return
    own, entries = [batch for batch in live if date_of(batch.name) == day], before.entries
    if not entries:
        note = reports.folder / f".{day}.listed"
        covered = note.read_text().splitlines() if note.exists() else list(map(_line, own))
        entries = [{"file": path.name, "covered": covered} for path in reports.files_of(day)]
    if not entries or (had_expired and not own):
        return
    newest = entries[-1]
    if had_expired and _may_have_had(newest, day, own):
        newest = newest | {"covered": [*newest["covered"], *map(_line, own)]}
    folders = _by_folder(newest["covered"])
    known = contents([batch for batch in own if batch.folder in folders])
    reports.commit(day, before, [*entries[:-1], newest | {"contents": known}], {})


def is_due(
    day: date,
    lists: Lists,
    first: date,
    job: JobResult,
    live: Callable[[], Sequence[Batch]],
    contents: ContentsOf,
) -> bool:
    """Whether the job has rows of the day that its lists lack. The days before `first` have expired.

    A day gains rows by a new batch, or when one whose rows it repeated goes before its time.
    """
    if not lists.entries:
        return True
    before, after = _by_folder(lists.entries[-1]["covered"]), _by_folder(covered_by(job))
    own = {folder: repeats for folder, (name, repeats) in after.items() if date_of(name) == day}
    if anew := own.keys() - before.keys():
        known = {folder: Content(*each) for folder, each in lists.entries[-1].get("contents", {}).items()}
        for folder, content in contents([batch for batch in live() if batch.folder in anew]).items():
            for twin in (twin for twin, was in known.items() if content.is_like(was)):
                before[folder] = before[twin]
    gone = (date_of(name) or day for folder, (name, _) in before.items() if folder not in after)
    may_be_uncovered = any(first <= each <= day for each in gone)
    return any(
        folder not in before or (may_be_uncovered and before[folder][1] not in (_NO_REPEATS, repeats))
        for folder, repeats in own.items()
    )


def _may_have_had(entry: Record, day: date, own: Sequence[Batch]) -> bool:
    """Only the count of its rows can show that a day which has come back is not the one that an old entry covered."""
    lines = [each for each in _by_folder(entry["covered"]).values() if date_of(each[0]) == day]
    if "rows" not in entry or any(repeats != _NO_REPEATS for _, repeats in lines):
        return True
    return bool(sum(batch.points for batch in own) == entry["rows"])


def _line(batch: Batch) -> str:
    return f"{batch.name} {batch.folder} "


def _by_folder(covered: Covered) -> dict[str, tuple[str, str]]:
    fields = (f"{line}  ".split(" ") for line in covered)
    return {folder: (name, repeats) for name, folder, repeats, *_ in fields}
