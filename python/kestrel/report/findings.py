"""What the scores say: the groups of near-duplicates, the top outliers, and the distribution."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

import numpy as np
import pyarrow as pa

from kestrel.core.text import short_number, texts
from kestrel.core.units import format_count
from kestrel.report import neighbourhood
from kestrel.report.markup import Markup, Scale, box, chart, round_colour, rule, section, table, tag, text
from kestrel.results.conditions import conditions
from kestrel.results.groups import counts_by, has_members
from kestrel.results.id_arrays import as_bits
from kestrel.results.ranking import columns_of, rows_of, unused_name
from kestrel.results.reader import RowReader, kept_names

WIDTH, LEFT, RIGHT, TOP, BOTTOM = 530, 48, 510, 22, 202
OUTLIERS_SHOWN = 20
GROUPS_SHOWN = 3
#: How many of its commonest values of the column `by` each group shows.
VALUES_SHOWN = 5
NEIGHBOURS_SHOWN = 20
#: Longer values of kept columns are cut short.
CELL_CHARACTERS_MAX = 60
REASONS = {"far": "far from everything", "local": "odd among its neighbours"}
BARS_MAX = 72
#: Scores are counted in fine bins of their logarithm, from 10^-2 to beyond the largest float32.
BINS_PER_DECADE, DECADE_MIN, DECADE_MAX = 500, -2, 39


def distribution(scores: Iterable[pa.Table], scoring: str) -> Markup:
    """The section with the histogram of all scores, on a logarithmic scale."""
    counts = np.zeros((DECADE_MAX - DECADE_MIN) * BINS_PER_DECADE, np.int64)
    for rows in scores:
        decades = np.log10(np.maximum(rows["score"].to_numpy(), 10.0**DECADE_MIN), dtype=np.float64)
        bins = ((decades - DECADE_MIN) * BINS_PER_DECADE).astype(np.intp)
        counts += np.bincount(bins, minlength=len(counts))
    caption = f"Points by score ({scoring}), on log scales."
    return section("scores", "Scores", caption, _histogram(counts))


def _histogram(counts: np.ndarray) -> Markup:
    first, last = np.flatnonzero(counts)[[0, -1]].tolist()
    step = math.ceil((last + 1 - first) / BARS_MAX)
    bars = np.add.reduceat(counts[first : last + 1], np.arange(0, last + 1 - first, step)).tolist()
    edges = [DECADE_MIN + (first + i * step) / BINS_PER_DECADE for i in range(len(bars) + 1)]
    x = Scale(min(edges[0], -0.05), max(edges[-1], 0.31), LEFT, RIGHT)
    # The axis starts below one, so that a lone outlier has a bar.
    y = Scale(-0.5, max(math.log10(max(bars)), 1), BOTTOM, TOP)

    shapes = [text(x(math.log10(score)), BOTTOM + 16, _short(score)) for score in _score_ticks(x)]
    for decade in range(int(y.high) + 1):
        at = y(decade)
        shapes += [rule(LEFT, at, RIGHT, at), text(LEFT - 8, at + 4, _short(10**decade), "end")]
    for count, low, high in zip(bars, edges, edges[1:], strict=False):
        if count:
            top, tip = (
                y(math.log10(count)),
                f"{format_count(count, 'point')} from {10**low:.4g} to {10**high:.4g}",
            )
            width = max(x(high) - x(low) - 1, 1.0)
            shapes.append(box(x(low), top, width, BOTTOM - top, tip, fill=round_colour(1), class_="bar"))
    return chart("The distribution of scores", WIDTH, BOTTOM + 24, shapes)


def _score_ticks(x: Scale) -> list[float]:
    decades = range(math.floor(x.low), math.ceil(x.high) + 1)
    if x.high - x.low > 3:
        scores = [10.0**decade for decade in decades if decade % math.ceil(len(decades) / 8) == 0]
    else:
        scores = [factor * 10.0**decade for decade in decades for factor in (1, 2, 5)]
    return [score for score in scores if x.low <= math.log10(score) <= x.high]


def _short(value: float) -> str:
    thousands = max(int(math.log10(value) + 1e-9) // 3, 0)
    return f"{value / 1000**thousands:g}{['', 'k', 'M', 'G'][thousands]}" if thousands < 4 else f"{value:.0e}"


def lists(result: RowReader, found: pa.Table, ranking: dict) -> list[Markup | None]:
    """The sections about groups and about the outliers `found`, which `ranking` chose."""
    near = sorted({other for others in found["neighbors"].to_pylist() for other in others[:NEIGHBOURS_SHOWN]})
    rows = {row["id"]: row for row in rows_of(result, as_bits(near)).to_pylist()}
    top = _top(found, ranking, kept_names(result.report), _kept_cells(result, near), rows)
    return [groups_section(result, ranking["by"]), top]


def groups_section(result: RowReader, by: str | None) -> Markup | None:
    """The groups of near-duplicates, if there are any, with their commonest values of `by`."""
    if not (groups := result.report["duplicate_groups"]):
        return None
    kept = _kept_cells(result, [group["id"] for group in groups])
    whose = _commonest(result, by) if by and has_members(result) else {}
    return _groups(result.report, kept_names(result.report), kept, whose)


def _kept_cells(result: RowReader, ids: list[int]) -> Mapping[int, list[str]]:
    names, kept = kept_names(result.report), defaultdict(list)
    if names:
        columns = columns_of(result, as_bits(ids))
        kept |= zip(columns["id"].to_pylist(), cells_of(columns, names), strict=True)
    return kept


def _commonest(result: RowReader, by: str) -> dict[str, list[str]]:
    """A heading, and for each group its commonest values of `by` with their counts."""
    numbers = range(1, len(result.report["duplicate_groups"]) + 1)
    counts, cells = counts_by(result, numbers, by), []
    for start, stop in itertools.pairwise(
        [*np.searchsorted(counts["group"].to_numpy(), numbers), len(counts)]
    ):
        shown = cells_of(counts[start:stop][:VALUES_SHOWN], ["value", "count"])
        more = stop - start - len(shown)
        cells.append(
            ", ".join(f"{value} ({int(count):,})" for value, count in shown)
            + f", and {more:,} more" * bool(more)
        )
    return {f"Commonest {by}": cells}


def cells_of(rows: pa.Table, names: Sequence[str]) -> list[list[str]]:
    """For each row, the text of these columns, cut short."""

    def cut(value: str) -> str:
        return value if len(value) <= CELL_CHARACTERS_MAX else value[:CELL_CHARACTERS_MAX] + "…"

    columns = [texts(rows[name]) for name in names]
    return [[cut(column[row]) for column in columns] for row in range(len(rows))]


def _groups(
    report: dict, names: list[str], kept: Mapping[int, list[str]], whose: dict[str, list[str]]
) -> Markup | None:
    def row(number: int, group: dict) -> list[object]:
        likeness = (
            f"within {group['k_distance']:.2g} of their neighbours" if group["k_distance"] else "all equal"
        )
        share = f"{group['points'] / report['points']:.2%}"
        return [
            number,
            tag("b", f"{group['points']:,}"),
            share,
            likeness,
            *(cells[number - 1] for cells in whose.values()),
            tag("code", group["id"]),
            *kept[group["id"]],
        ]

    def listed(groups: list[tuple[int, dict]]) -> Markup:
        headings = ["Group", "Points", "Share", "Likeness", *whose, "One of them: id", *names]
        return table(headings, itertools.starmap(row, groups), numeric=[0, 1, 2])

    found = list(enumerate(report["duplicate_groups"], 1))
    body = [listed(found[:GROUPS_SHOWN])]
    if rest := found[GROUPS_SHOWN:]:
        body.append(tag("details", tag("summary", format_count(len(rest), "smaller group")), listed(rest)))
    caption = "Vectors that are equal or nearly so, as a bot leaves them. Their scores are ordinary. “kestrel groups” lists their points."
    return section("groups", "Groups of near-duplicates", caption, body)


def _top(found: pa.Table, ranking: dict, names: list[str], kept: Mapping, rows: Mapping[int, dict]) -> Markup:
    by = ranking["by"]
    leading = [by, unused_name("count", names)] if by else []
    shown = [*leading, *(name for name in names if name != by)]
    points = found.select(["id", "score", "reason", "k_distance", "neighbors", "distances"]).to_pylist()

    def row(rank: int, point: dict, cells: list[str]) -> list[object]:
        opener = tag("details", tag("summary", rank), open="" if rank == 1 else None)
        reason = tag("span", REASONS[point["reason"]], class_=f"reason {point['reason']}")
        score, k_distance = (short_number(point[name]) for name in ("score", "k_distance"))
        return [opener, *cells, tag("b", score), reason, k_distance, tag("code", point["id"])]

    listed = table(
        ["", *shown, "Score", "Reason", "k-distance", "Id"],
        map(row, itertools.count(1), points, cells_of(found, shown)),
        numeric=[len(shown) + 1, len(shown) + 3],
        details=(_neighbours(point, names, kept, rows) for point in points),
    )
    terms = [f"batch {' or '.join(ranking['batch'])}"] if ranking["batch"] else []
    terms += map(str, conditions(ranking["where"], ranking.get("exclude"), names))
    if earlier := ranking.get("new_since"):
        terms.append(f"new since {earlier.rows.name}")
    title = "Top outliers" + f" by {by}" * bool(by) + "".join(f", {each}" for each in terms)
    caption = (
        "Open a row to see its neighbours. “kestrel outliers” lists more." if points else "No point matches."
    )
    return section("outliers", title, caption, listed if points else None)


def _neighbours(point: dict, names: list[str], kept: Mapping, rows: Mapping[int, dict]) -> Markup:
    near = point["neighbors"][:NEIGHBOURS_SHOWN]

    def row(other: int, distance: float) -> list[object]:
        return [
            short_number(distance),
            short_number(neighbourhood.k_distance(rows[other])) if other in rows else "",
            *(kept[other] or [""] * len(names)),
            tag("code", other),
        ]

    listed = table(
        ["Distance", "Its k-distance", *names, "Neighbour"],
        map(row, near, point["distances"]),
        numeric=[0, 1],
    )
    caption = "Distances from the red point are to scale. Each disc is a neighbour's own k-distance."
    # The neighbours of a query have no lists to draw from.
    drawn = neighbourhood.picture(point, near, rows) if rows else None
    return tag(
        "div",
        drawn and tag("figure", drawn, tag("figcaption", caption, class_="caption")),
        listed,
        class_="near",
    )
