"""The check of an export against feeds from which `ingest --reject-to` left rows out."""

import os
from collections.abc import Callable, Sequence

from kestrel.core.units import format_count
from kestrel.errors import InputError, WrongResultError
from kestrel.io.lake import manifest, store
from kestrel.io.rejects import as_ingested
from kestrel.io.source import Reading
from kestrel.verify.check import Verdict
from kestrel.verify.folders import kept_names

Paths = Sequence[str | os.PathLike[str]]


def allowing_for_rejects(
    check: Callable[[Paths], Verdict],
    inputs: Paths,
    out: str,
    columns: Sequence[str],
    note: Callable[[str], None],
) -> Verdict:
    """Calls `check` with the inputs, and if that fails for an export, with their good rows. No report names the bad ones."""
    try:
        return check(inputs)
    except (InputError, WrongResultError):
        report = manifest.read_report(store.locate(out)) or {}
        if "batches" not in report:
            raise
        reading = Reading(columns[0], columns[1], True, report.get("metric", "euclidean"))
        with as_ingested(inputs, reading, kept_names(out), report) as (good, count):
            if not count:
                raise
            verdict = check(good)
    note(
        f"the job lacks {format_count(count, 'bad row')} of the input, as `ingest --reject-to` leaves those out"
    )
    return verdict
