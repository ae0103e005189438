"""What the scores say: their distribution, the top outliers, and the groups of near-duplicates."""

import math
from collections.abc import Iterable

import numpy as np
import pyarrow as pa

from kestrel.report.markup import Markup, Scale, box, chart, round_colour, rule, section, table, tag, text
from kestrel.units import format_count

WIDTH, LEFT, RIGHT, TOP, BOTTOM = 530, 48, 510, 22, 202
OUTLIERS_SHOWN = 15
GROUPS_SHOWN = 15
NEIGHBOURS_SHOWN = 3
BARS_MAX = 72
#: Scores are counted in fine bins of their logarithm, from 10^-2 to beyond the largest float32.
BINS_PER_DECADE, DECADE_MIN, DECADE_MAX = 500, -2, 39


def distribution(scores: Iterable[pa.Table], scoring: str) -> Markup:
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


def outliers(found: pa.Table) -> Markup:
    points = found.to_pylist()
    digits = max((len(str(other)) for point in points for other in point["neighbors"]), default=1)

    def row(rank: int, point: dict) -> list[object]:
        ids = "  ".join(f"{other:<{digits}}" for other in point["neighbors"][:NEIGHBOURS_SHOWN])
        nearest = tag("code", ids, class_="faint")
        score = tag("b", f"{point['score']:.4g}")
        return [rank, tag("code", point["id"]), score, point["reason"], f"{point['k_distance']:.4g}", nearest]

    rows = (row(rank, point) for rank, point in enumerate(points, 1))
    listed = table(["", "Id", "Score", "Reason", "k-distance", "Nearest neighbours"], rows, numeric=[0, 2, 4])
    caption = "“kestrel outliers” lists more."
    return section("outliers", "Top outliers", caption, listed)


def duplicate_groups(report: dict) -> Markup | None:
    def listed(groups: list[dict]) -> Markup:
        rows = (
            [tag("code", each["id"]), f"{each['points']:,}", f"{each['k_distance']:.2g}"] for each in groups
        )
        return table(["Lowest id", "Points", "Largest k-distance"], rows, numeric=[1, 2])

    if not (found := report["duplicate_groups"]):
        return None
    body = [listed(found[:GROUPS_SHOWN])]
    if rest := found[GROUPS_SHOWN:]:
        body.append(tag("details", tag("summary", format_count(len(rest), "smaller group")), listed(rest)))
    caption = "Vectors that are equal or nearly so, as a bot leaves them. Their scores are ordinary."
    return section("groups", "Groups of near-duplicates", caption, body)
