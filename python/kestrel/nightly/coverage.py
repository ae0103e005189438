"""Whether a day has rows that none of its lists has covered."""

from collections.abc import Sequence
from datetime import date

from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.storage.results import JobResult
from kestrel.core.batch_order import date_of
from kestrel.nightly.reports import Reports

#: For each batch that a job read: its name, its folder, and a digest of the rows that were repeats, joined by spaces.
Covered = list[str]
_NO_REPEATS = "none"


def covered_by(result: JobResult) -> Covered:
    """What a list that is made from this job covers."""
    digests, report = result.rows.batches.left_out.digests(), result.report
    batches = zip(report["batches"], report["batch_folders"], strict=True)
    return [f"{name} {folder} {digests.get(name, _NO_REPEATS)}" for name, folder in batches]


def adopt_foreign_lists(reports: Reports, day: date, live: Sequence[Batch]) -> None:
    """Records lists that the day's record lacks, as those of a script do.

    They cover what the script's note says, and without one, the batches that there are before the night takes in any.
    """
    if (files := reports.files_of(day)) and not reports.newest_list(day):
        note = reports.folder / f".{day}.listed"
        covered = note.read_text().splitlines() if note.exists() else [f"{b.name} {b.folder} " for b in live]
        reports.update(day, lists=[{"file": path.name, "covered": covered} for path in files])


def needs_list(reports: Reports, day: date, first: date, now: Covered) -> bool:
    """A day gains rows by a new batch, or when one whose rows it repeated goes before its time."""
    if not (newest := reports.newest_list(day)):
        return True
    before, after = _by_folder(newest["covered"]), _by_folder(now)
    gone = (date_of(name) or first for folder, (name, _) in before.items() if folder not in after)
    may_be_uncovered = any(first <= each <= day for each in gone)
    return any(
        folder not in before or (may_be_uncovered and before[folder][1] not in (_NO_REPEATS, repeats))
        for folder, (name, repeats) in after.items()
        if date_of(name) == day
    )


def _by_folder(covered: Covered) -> dict[str, tuple[str, str]]:
    fields = (f"{line}  ".split(" ") for line in covered)
    return {folder: (name, repeats) for name, folder, repeats, *_ in fields}
