"""`DAY.html`: the cards, their amounts, the groups, and what has changed since the day before."""

import contextlib
import csv
import itertools
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from kestrel.cluster.storage.results import JobResult
from kestrel.core.text import from_cell, short_number
from kestrel.nightly.listing import Listing
from kestrel.nightly.reports import Record
from kestrel.nightly.views import PAST, WINDOW, cards_in
from kestrel.report import findings, page_of
from kestrel.report.markup import Markup, section, table, tag

CARDS_SHOWN, NEIGHBOURS_SHOWN, CHANGES_SHOWN = 100, 5, 20
_REASONS = findings.REASONS | {"new": "repeats something new"}
_NEIGHBOURS = {WINDOW: "in the window", PAST: "on earlier days"}


class EarlierList(NamedTuple):
    """The latest list of an earlier day."""

    name: str
    cards: list[str]


def earlier_list(folder: Path, entry: Record, by: str) -> EarlierList | None:
    """Its cards come from its file, or if that was taken away or spoilt, from its evidence. None if neither can be read."""
    path = folder / entry["file"]
    with (
        contextlib.suppress(OSError, csv.Error),
        open(path, newline="", encoding="utf-8-sig", errors="replace") as file,
    ):
        rows = itertools.islice(csv.reader(file), 1, None)
        return EarlierList(path.name, [from_cell(row[0]) for row in rows if row])
    with contextlib.suppress(OSError, KeyError, pa.ArrowException):
        evidence = pq.read_table(path.with_suffix(".evidence.parquet"))
        # The fourth column is the rank, whatever it is called beside the kept ones.
        cards = cards_in(evidence[by].filter(pc.equal(evidence.column(3), 0)))
        return EarlierList(path.name, list(dict.fromkeys(card or "" for card in cards)))
    return None


def render(
    day: object, listing: Listing, window: JobResult, entry: Record, before: EarlierList | None
) -> str:
    """`entry` is the list's in its record."""
    earlier = before.cards if before else []
    known, cards = set(earlier), [pick.card or "" for pick in listing.picks]
    is_new = [card not in known for card in cards]
    batches = entry["batches"]
    header = tag(
        "header",
        tag("h1", tag("span", "Kestrel"), f" {window.record.dataset}, {day}"),
        tag(
            "p",
            f"{entry['rows']:,} rows, against {len(window):,} in batches {batches[0]} to {batches[-1]}",
            class_="window",
        ),
        tag(
            "p", f"Job {' and '.join(entry['jobs'])}, verified · release {entry['release']}", class_="caption"
        ),
        (tag("p", tag("b", warning), class_="warning") for warning in entry["warnings"]),
    )
    changes = _changes(cards, earlier, before)
    groups = findings.groups_section(window.rows, listing.by)
    body = (
        header,
        _figures(listing, window, entry, sum(is_new) if before else None),
        _cards(listing, is_new if before else None),
        groups,
        changes,
    )
    return page_of(f"{window.record.dataset} {day}", body)


def _figures(listing: Listing, window: JobResult, entry: Record, new: int | None) -> Markup:
    views, groups = Counter(pick.view for pick in listing.picks), window.report["duplicate_groups"]
    figures = [
        ("Cards", f"{len(listing.picks):,}", f"{views[PAST]:,} only for hiding among their own day's rows")
    ]
    if listing.amount:
        total = pc.sum(listing.cards[listing.name("day_amount")]).as_py() or 0
        figures.append((f"Their {listing.amount}", f"{total:,.2f}", "in all their rows of the day"))
    if new is not None:
        figures.append(("New", f"{new:,}", "cards that the last list did not have"))
    figures.append(
        ("Groups", f"{len(groups):,}", f"with {sum(group['points'] for group in groups):,} near-duplicates")
    )
    figures.append(
        ("Rows", f"{entry['rows']:,}", f"a usual day has {entry['usual_rows']:,}" * bool(entry["usual_rows"]))
    )
    boxes = (
        tag("div", tag("dt", label), tag("dd", value), tag("dd", note, class_="caption"))
        for label, value, note in figures
    )
    return tag("dl", boxes, class_="figures")


def _cards(listing: Listing, is_new: Sequence[bool] | None) -> Markup:
    totals = {"day_rows": "Rows that day"} | (
        {"day_amount": f"Their {listing.amount}"} if listing.amount else {}
    )
    others = [name for name in listing.kept_names if name != listing.by]
    cells = findings.cells_of(listing.cards[:CARDS_SHOWN], [listing.by, *map(listing.name, totals), *others])
    evidence = listing.evidence.filter(pc.less_equal(listing.evidence[listing.name("place")], CARDS_SHOWN))
    evidence = evidence.filter(pc.less_equal(evidence[listing.name("rank")], NEIGHBOURS_SHOWN))

    def row(at: int) -> list[object]:
        pick, new = listing.picks[at], "new" if is_new and is_new[at] else ""
        reason = tag("span", _REASONS[pick.reason], class_=f"reason {pick.reason}")
        return [
            tag("details", tag("summary", at + 1)),
            *cells[at],
            short_number(pick.score),
            reason,
            pick.view,
            new,
        ]

    listed = table(
        ["", listing.by, *totals.values(), *others, "Score", "Reason", "View", ""],
        map(row, range(len(cells))),
        numeric=[*range(2, 2 + len(totals)), 2 + len(totals) + len(others)],
        details=(_neighbours(listing, evidence, at) for at in range(len(cells))),
    )
    caption = f"The first {len(cells):,} of {len(listing.picks):,}. Open a row to see the nearest neighbours of its worst point."
    return section("outliers", "Cards", caption if cells else "The day has none.", listed if cells else None)


def _neighbours(listing: Listing, evidence: pa.Table, at: int) -> Markup:
    point = evidence[listing.name("point")]
    own = evidence.filter(pc.equal(point, pa.scalar(listing.picks[at].id, point.type)))
    own = own.filter(pc.greater(own[listing.name("rank")], 0))
    columns = own[listing.name("view")].to_pylist(), own[listing.name("distance")].to_pylist()
    cells = findings.cells_of(own, [*listing.kept_names, "id"])
    rows = (
        [_NEIGHBOURS[view], short_number(far), *rest] for view, far, rest in zip(*columns, cells, strict=True)
    )
    return table(["Neighbour", "Distance", *listing.kept_names, "Id"], rows, numeric=[1])


def _changes(cards: list[str], earlier: list[str], before: EarlierList | None) -> Markup:
    if not before:
        return section("changes", "Since yesterday", "No earlier day's list is at hand.")
    known, now = set(earlier), set(cards)
    kinds = {
        "New": [card for card in cards if card not in known],
        "Listed again": [card for card in cards if card in known],
        "No longer listed": [card for card in earlier if card not in now],
    }
    rows = (
        [
            kind,
            f"{len(own):,}",
            ", ".join(card[: findings.CELL_CHARACTERS_MAX] for card in own[:CHANGES_SHOWN]),
        ]
        for kind, own in kinds.items()
    )
    return section(
        "changes",
        "Since yesterday",
        f"Against {before.name}.",
        table(["", "Cards", "The first of them"], rows, [1]),
    )
