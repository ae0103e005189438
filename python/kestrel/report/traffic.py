"""The bytes that each round exchanged, against the job's limit."""

from kestrel.core.units import format_bytes
from kestrel.report.markup import Markup, Scale, box, chart, round_colour, rule, section, table, tag, text

WIDTH, LEFT, RIGHT, TOP = 530, 62, 410, 22
ROW_HEIGHT, BAR_HEIGHT = 30, 18


def render(report: dict) -> Markup:
    """The section with the bytes of each round, and of each kind of file."""
    caption = f"Exchanged between tasks, as a multiple of the {format_bytes(report['input_bytes'])} of input."
    return section("traffic", "Bytes by round", caption, _waterfall(report), _kinds(report))


def _waterfall(report: dict) -> Markup:
    """Each round's bar starts where the last one ended."""
    total, limit = report["replication"], report["max_replication"]
    x = Scale(0, 1.04 * max(total, limit or 0, 1), LEFT, RIGHT)
    bottom = TOP + ROW_HEIGHT * (len(report["rounds"]) + 1)

    def bar(row: int, name: str, start: float, share: float, colour: str) -> list[Markup]:
        y = TOP + ROW_HEIGHT * row + (ROW_HEIGHT - BAR_HEIGHT) / 2
        width = max(x(start + share) - x(start), 1.5 * (share > 0))
        return [
            text(LEFT - 8, y + 13, name, "end"),
            box(x(start), y, width, BAR_HEIGHT, fill=colour, class_="bar"),
            text(RIGHT + 48, y + 13, f"{share:.2f}×", "end", "strong"),
            text(WIDTH - 2, y + 13, format_bytes(share * report["input_bytes"]), "end"),
        ]

    shapes = [(rule(x(at), TOP, x(at), bottom), text(x(at), bottom + 16, f"{at:g}×")) for at in x.ticks(6)]
    reached = 0.0
    for row, each in enumerate(report["rounds"]):
        number, share = each["round"], each["replication"]
        shapes += bar(row, f"Round {number}", reached, share, round_colour(number))
        reached += share
    shapes += bar(len(report["rounds"]), "Total", 0, total, "#1f2937")
    if limit:
        shapes += [
            rule(x(limit), TOP - 4, x(limit), bottom, "limit"),
            text(x(limit), TOP - 9, f"limit {limit:g}×", style="alarm"),
        ]
    return chart("Bytes exchanged in each round", WIDTH, bottom + 24, shapes)


def _kinds(report: dict) -> Markup:
    columns = {
        "Written": "written_bytes",
        "Read": "read_bytes",
        "Network": "network_bytes",
        "Counted": "replicated_bytes",
    }
    rows = (
        [kind, *(format_bytes(traffic[field]) for field in columns.values())]
        for kind, traffic in report["kinds"].items()
    )
    listed = table(["File", *columns], rows, numeric=range(1, 5))
    return tag("details", tag("summary", "By kind of file"), listed)
