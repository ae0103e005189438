"""The page that `kestrel report` writes: one file, with no scripts, that loads nothing."""

from importlib import resources

from kestrel.core.parallel import in_parallel
from kestrel.core.units import format_bytes, format_count, format_seconds
from kestrel.report import findings, timeline, traffic
from kestrel.report.markup import Markup, section, tag

_HEAD = Markup(
    '<meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">'
    """<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">"""
)


def render(result, name: str, ranking: dict) -> str:
    """`result` is a `JobResult` or a `FolderResult`. `name` is the title of one that was no cluster's job.
    `ranking` holds the keywords of its `outliers`."""
    report = result.report
    title = report.get("job", name)
    if report["scores"] or any(ranking.values()):
        # What is new is judged by the earlier list at its default length, and not by the few rows of this page.
        length = {} if ranking.get("new_since") else {"top": findings.OUTLIERS_SHOWN}
        lists = findings.lists(
            result.rows, result.outliers(**length, **ranking)[: findings.OUTLIERS_SHOWN], ranking
        )
        every_score = in_parallel(result.rows.scores_in, range(result.rows.part_count))
        scores = findings.distribution(every_score, report["scores"])
    else:
        scores, lists = section("scores", "Scores", "This job was run without --scores."), []
    charts = timeline.render(report), tag("div", traffic.render(report), scores, class_="pair")
    return page_of(title, (_header(title, report), lists, _figures(report), charts))


def page_of(title: str, body: object) -> str:
    """A whole page, with its styles, around the children of its `body`."""
    style = Markup(resources.files(__name__).joinpath("style.css").read_text())
    head = tag("head", _HEAD, tag("title", f"{title} · Kestrel"), tag("style", style))
    return "<!doctype html>\n" + tag("html", head, tag("body", body), lang="en") + "\n"


def _header(title: str, report: dict) -> Markup:
    window = format_count(report["points"], "point")
    if batches := report.get("batches"):
        span = batches[0] if len(batches) == 1 else f"{batches[0]} to {batches[-1]}"
        window += f" of {report['dataset']}, in {len(batches):,} batch{'es' * (len(batches) > 1)}: {span}"
    if "queries" in report:
        window = f"{report['queries']:,} queries, against the other {window}"
    about = [f"Exact {report['k']} nearest neighbours", "digest " + report["digest"]]
    warning = (report["plan"] or {}).get("warning")
    return tag(
        "header",
        tag("h1", tag("span", "Kestrel"), " ", title),
        tag("p", window, class_="window"),
        tag("p", " · ".join(about), class_="caption"),
        warning and tag("p", warning, class_="warning"),
    )


def _figures(report: dict) -> Markup:
    def figure(label: str, value: str, note: str, is_alarming: bool = False) -> Markup:
        shown = tag("dd", value, class_="alarm" if is_alarming else None)
        return tag("div", tag("dt", label), shown, tag("dd", note, class_="caption"))

    replication, limit = report["replication"], report["max_replication"]
    cpu = format_seconds(report["cpu_seconds"] + report.get("cpu_seconds_resumed", 0))
    cpu_redone = format_seconds(report["cpu_seconds_redone"])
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
