"""The page that `kestrel report` writes: one file, with no scripts, that loads nothing."""

from importlib import resources

from kestrel.report import findings, timeline, traffic
from kestrel.report.markup import Markup, section, tag
from kestrel.units import format_bytes, format_count, format_seconds

_HEAD = Markup(
    '<meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">'
    """<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">"""
)


def render(result, name: str) -> str:
    """`result` is a `JobResult` or a `FolderResult`. `name` is the title of one that was no cluster's job."""
    report = result.report
    title = report.get("job", name)
    if report["scores"]:
        scores = findings.distribution(result.scores(), report["scores"])
        lists = [
            findings.outliers(result.outliers(findings.OUTLIERS_SHOWN)),
            findings.duplicate_groups(report),
        ]
    else:
        scores, lists = section("scores", "Scores", "This job was run without --scores."), []
    style = Markup(resources.files(__name__).joinpath("style.css").read_text())
    head = tag("head", _HEAD, tag("title", f"{title} · Kestrel"), tag("style", style))
    charts = timeline.render(report), tag("div", traffic.render(report), scores, class_="pair")
    body = tag("body", _header(title, report), _figures(report), charts, lists)
    return "<!doctype html>\n" + tag("html", head, body, lang="en") + "\n"


def _header(title: str, report: dict) -> Markup:
    about = ["Exact nearest neighbours", "digest " + report["digest"]]
    if "dataset" in report:
        about[0] += f" of {report['dataset']}"
    warning = (report["plan"] or {}).get("warning")
    return tag(
        "header",
        tag("h1", tag("span", "Kestrel"), " ", title),
        tag("p", " · ".join(about), class_="caption"),
        warning and tag("p", warning, class_="warning"),
    )


def _figures(report: dict) -> Markup:
    def figure(label: str, value: str, note: str, is_alarming: bool = False) -> Markup:
        shown = tag("dd", value, class_="alarm" if is_alarming else None)
        return tag("div", tag("dt", label), shown, tag("dd", note, class_="caption"))

    replication, limit = report["replication"], report["max_replication"]
    cpu, cpu_redone = format_seconds(report["cpu_seconds"]), format_seconds(report["cpu_seconds_redone"])
    forecast = f"forecast {report['forecast_replication']:.2f}×"
    figures = [
        figure(
            "Points",
            f"{report['points']:,}",
            f"{format_count(report['dim'], 'dimension')}, k = {report['k']}",
        ),
        figure("Time", format_seconds(report["seconds"]), f"{cpu} of CPU"),
        figure("Replication", f"{replication:.2f}×", forecast, bool(limit) and replication > limit),
        figure("Regions", f"{report['regions']:,}", f"busiest node {report['straggler_ratio']:.2f}× mean"),
        figure("Tasks redone", f"{report['tasks_redone']:,}", f"{cpu_redone} of CPU"),
        figure("Stored", format_bytes(report["result_bytes"]), "counting every copy"),
    ]
    return tag("dl", figures, class_="figures")
