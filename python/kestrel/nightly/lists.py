"""Makes one day's list from its verified jobs, and publishes it with its page and its evidence."""

import io
import itertools
import json
from collections import Counter
from collections.abc import Callable, Mapping
from datetime import date
from typing import Any, NamedTuple

import pyarrow.parquet as pq

from kestrel import _native
from kestrel.cluster.storage.results import JobResult
from kestrel.core.csv_lines import csv_lines
from kestrel.nightly import coverage, drift, page, views
from kestrel.nightly.listing import Listing
from kestrel.nightly.reports import Lists, Record, Reports
from kestrel.nightly.settings import Settings
from kestrel.nightly.sizes import Sizes


class Jobs(NamedTuple):
    """What a day is listed from. It has no second job if there are no earlier rows."""

    window: JobResult
    past: JobResult | None
    #: Those of the day's own batches.
    contents: coverage.Contents


def make(
    settings: Settings,
    reports: Reports,
    day: date,
    jobs: Jobs,
    sizes: Sizes,
    frozen: Mapping[str, Any],
    known: Lists,
    warn: Callable[[str], None],
) -> str | None:
    """Returns the name of the list's file, or None if another night has added to the `known` lists meanwhile."""
    window, past, contents = jobs
    picks = views.choose(window, past, f"{day}*", settings.by, settings.top, frozen)
    listing = Listing(settings, window, past, f"{day}*", picks)
    lists = filter(None, map(reports.newest_list, (each for each in reports.days() if each < day)))
    earlier = list(itertools.islice(lists, settings.days))
    distance, warnings = None if past is None else drift.median_distance(past), list[str]()
    if distance is not None:
        usual = [each["past_distance"] for each in earlier if each.get("past_distance") is not None]
        warnings += filter(None, [drift.warning(day, distance, usual, window)])
    entry: Record = {
        "cards": len(picks),
        "views": dict(Counter(pick.view for pick in picks)),
        "rows": sizes.rows[day],
        "usual_rows": sizes.usual(day),
        "is_short": sizes.is_short(day),
        "past_distance": distance,
        "warnings": warnings,
        "release": _native.__version__,
        "model": window.report.get("model"),
        "jobs": {job.record.job: job.report["digest"] for job in (window, past) if job is not None},
        "batches": window.report["batches"],
    }
    for warning in warnings:
        warn(warning)
    before = page.earlier_list(reports.folder, earlier[0], settings.by) if earlier else None
    pq.write_table(
        listing.evidence.replace_schema_metadata({"kestrel.list": json.dumps(entry)}),
        evidence := io.BytesIO(),
    )
    beside = {
        ".html": page.render(day, listing, window, entry, before).encode(errors="replace"),
        ".evidence.parquet": evidence.getvalue(),
    }
    cards = "".join(f"{line}\n" for line in csv_lines(listing.cards)).encode(errors="surrogateescape")
    entry |= {"covered": coverage.covered_by(window), "contents": contents}
    return reports.publish(day, known, cards, beside, entry)
