"""Each node's tasks over time, with the faults.

In a large cluster the nodes that had faults keep lanes that can be read, and the rest shrink to lines.
"""

import re
from collections import defaultdict

from kestrel.core.units import format_count, format_seconds
from kestrel.report.markup import Markup, Scale, box, chart, round_colour, rule, section, table, tag, text

WIDTH, LEFT, RIGHT, TOP = 1100, 116, 1076, 8
FULL_LANES_MAX = 48
FAULTY_LANES_MAX = 12
#: A lane has a row for each task that its node had in hand at once.
ROWS_MAX = 16
ROW_HEIGHT = 8
LANE_HEIGHT_MIN = 22
#: Thin lanes share this height, but are never less than a pixel each.
THIN_LANES_HEIGHT = 480
LABEL_GAP = 24
LABEL_LENGTH_MAX = 13
FAULT_KINDS_SHOWN = 3
_HELP_COLOUR = "#9aa0a6"


def render(report: dict) -> Markup:
    """The section with a lane of tasks for each node."""
    spans, faults = _by_node(report["timeline"], "start"), _by_node(report["faults"], "time")
    nodes = sorted((spans.keys() | faults.keys()) - {None}, key=_natural)
    faulty = [node for node in faults if node][:FAULTY_LANES_MAX]
    full = nodes if len(nodes) <= FULL_LANES_MAX else faulty
    lanes = _Lanes(report, spans, faults)
    for node in full:
        lanes.add_full(node)
    lanes.add_thin([node for node in nodes if node not in full])

    caption = f"{format_count(report['tasks_run'], 'task')} on {format_count(len(nodes), 'node')}."
    if len(report["timeline"]) < report["tasks_run"]:
        caption += f" The longest {len(report['timeline']):,} are drawn."
    if full is not nodes:
        caption += " Each thin line is a node."
    return section("timeline", "Tasks", caption, _legend(report), lanes.chart(), _fault_table(faults))


def _by_node(events: list[dict], time: str) -> dict[str | None, list[dict]]:
    grouped = defaultdict(list)
    for event in sorted(events, key=lambda event: event[time]):
        grouped[event["node"]].append(event)
    return dict(grouped)


def _natural(name: str) -> list:
    """Sorts node2 before node10."""
    return [int(part) if i % 2 else part for i, part in enumerate(re.split(r"(\d+)", name))]


def _stage_colours(report: dict) -> dict[str, str]:
    """A hue for each round, and shades of it for those of its stages that ran. A stage of no round, such as a scout's, is grey."""
    ran = {span["task"]["stage"] for span in report["timeline"]}
    colours = dict.fromkeys(ran, _HELP_COLOUR)
    for each in report["rounds"]:
        stages = [stage for stage in each["stages"] if stage in ran]
        for later, stage in enumerate(reversed(stages)):
            colours[stage] = round_colour(each["round"], 44 + 32 * later / max(len(stages) - 1, 1))
    return colours


def _repeats(timeline: list[dict]) -> set[int]:
    """The `id` of each span whose task had been started before."""
    first = {}
    for span in sorted(timeline, key=lambda span: span["start"]):
        first.setdefault((span["task"]["stage"], span["task"]["index"]), id(span))
    return set(map(id, timeline)) - set(first.values())


def _pack(spans: list[dict]) -> list[int]:
    """A row for each of `spans`, which ascend by start, so that few overlap."""
    ends, rows = [], []
    for span in spans:
        row = next((row for row, end in enumerate(ends) if end <= span["start"]), len(ends))
        if row == ROWS_MAX:
            row = ends.index(min(ends))
        ends[row : row + 1] = [span["end"]]
        rows.append(row)
    return rows


class _Lanes:
    """Draws from the top down."""

    def __init__(self, report: dict, spans: dict, faults: dict) -> None:
        self._spans, self._faults = spans, faults
        self._colours, self._repeats = _stage_colours(report), _repeats(report["timeline"])
        seconds = max([report["seconds"], 1e-3, *(span["end"] for span in report["timeline"])])
        self._x = Scale(0, seconds, LEFT, RIGHT)
        self._y, self._shapes, self._marks = float(TOP), [], []

    def add_full(self, node: str) -> None:
        spans = self._spans.get(node, [])
        rows = _pack(spans)
        row_count = max(rows, default=0) + 1
        height = max(LANE_HEIGHT_MIN, ROW_HEIGHT * row_count)
        self._shapes += [box(LEFT, self._y, RIGHT - LEFT, height, class_="lane"), self._label(node, height)]
        for span, row in zip(spans, rows, strict=True):
            step = height / row_count
            self._shapes.append(self._task(span, self._y + row * step, step - 0.5, _describe(span)))
        self._mark_faults(node, height)
        self._y += height + 4

    def add_thin(self, nodes: list[str]) -> None:
        labelled_at = self._y - LABEL_GAP / 2
        for node in nodes:
            height = min(max(THIN_LANES_HEIGHT // len(nodes), 1), ROW_HEIGHT)
            if self._y >= labelled_at + LABEL_GAP:
                self._shapes.append(self._label(node, height))
                labelled_at = self._y
            self._shapes += [self._task(span, self._y, height) for span in self._spans.get(node, [])]
            self._mark_faults(node, height)
            self._y += height

    def chart(self) -> Markup:
        x, bottom = self._x, self._y + 2
        unit, suffix = (60, "min") if x.high > 600 else (1, "s")
        ticks = [(x(tick * unit), f"{tick:g} {suffix}") for tick in x._replace(high=x.high / unit).ticks(12)]
        axis = [(rule(at, TOP, at, bottom), text(at, bottom + 16, label)) for at, label in ticks]
        return chart("Each node's tasks over time", WIDTH, bottom + 24, axis, self._shapes, self._marks)

    def _label(self, node: str, height: float) -> Markup:
        short = node if len(node) <= LABEL_LENGTH_MAX else "…" + node[1 - LABEL_LENGTH_MAX :]
        style = "alarm" if node in self._faults else None
        return text(LEFT - 8, self._y + height / 2 + 4, [short, tag("title", node)], "end", style)

    def _task(self, span: dict, y: float, height: float, tip: str | None = None) -> Markup:
        left, right = self._x(span["start"]), self._x(span["end"])
        style = (
            "task lost" if span["ending"] != "done" else "task again" if id(span) in self._repeats else "task"
        )
        colour = self._colours[span["task"]["stage"]]
        return box(left, y, max(right - left - 0.5, 1.0), height, tip, fill=colour, class_=style)

    def _mark_faults(self, node: str, height: float) -> None:
        # A lost disk is a fault for each of its files, all at one pixel.
        places = {round(self._x(fault["time"])): fault for fault in reversed(self._faults.get(node, []))}
        for x, fault in places.items():
            tip = tag("title", f"{node} at {format_seconds(fault['time'])}: {fault['what']}")
            diamond = f"M{x} {self._y + height / 2 - 7:.1f}l7 7l-7 7l-7 -7z"
            self._marks.append(tag("path", tip, d=diamond, class_="fault"))


def _describe(span: dict) -> str:
    task, seconds = span["task"], format_seconds(span["end"] - span["start"])
    return f"{task['stage']} {task['index']}: {span['ending']} after {seconds}"


def _legend(report: dict) -> Markup:
    def key(label: str, colour: str | None = None, style: str | None = None) -> Markup:
        return tag("span", tag("i", class_=style, style=colour and f"background:{colour}"), label)

    colours = _stage_colours(report)
    groups = [
        tag("div", tag("b", f"Round {each['round']}"), keys)
        for each in report["rounds"]
        if (keys := [key(stage, colours[stage]) for stage in each["stages"] if stage in colours])
    ]
    if _HELP_COLOUR in colours.values():
        groups.append(tag("div", key("help for another node's region", _HELP_COLOUR)))
    if report["faults"] or report["tasks_redone"]:
        keys = key("fault", style="fault"), key("lost or failed", style="lost"), key("redone", style="again")
        groups.append(tag("div", keys))
    return tag("div", groups, class_="legend")


def _fault_table(faults: dict[str | None, list[dict]]) -> Markup | None:
    def row(node: str | None) -> list[str]:
        kinds = list(dict.fromkeys(fault["what"] for fault in faults[node]))
        more = f"; and {len(kinds) - FAULT_KINDS_SHOWN:,} more" if len(kinds) > FAULT_KINDS_SHOWN else ""
        return [
            node or "",
            format_seconds(faults[node][0]["time"]),
            "; ".join(kinds[:FAULT_KINDS_SHOWN]) + more,
        ]

    if not faults:
        return None
    listed = table(["Node", "First at", "Faults"], map(row, faults), numeric=[1])
    if len(faults) <= FAULTY_LANES_MAX:
        return listed
    return tag("details", tag("summary", f"Faults on {len(faults):,} nodes"), listed)
