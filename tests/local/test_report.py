"""The page of `kestrel report`, as a real browser lays it out."""

import html
import json
import os
import re
import shutil
import subprocess
import sys

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import errors

DUPLICATES, POINTS = 300, 5300
HOSTILE = "</svg></title><script>alert(1)</script><img src='//x/\"&amp;"

#: Runs beside the page, which allows no script of its own, and leaves its findings in the outer document.
INSPECTOR = """
function inspect(page) {
  const all = (query) => [...page.querySelectorAll(query)], words = (query) => all(query).map((e) => e.textContent);
  const place = (e) => e.getBoundingClientRect().toJSON();
  const meet = (a, b) => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
  const within = (a, b) => a.left >= b.left - 1 && a.right <= b.right + 1 && a.top >= b.top - 1 && a.bottom <= b.bottom + 1;
  const labels = all("svg text").map((e) => [e.textContent, place(e)]);
  const rows = (query) => all(query + " > .scroll > table > tbody > tr:not(.below)").map((row) => [...row.cells].map((cell) => cell.textContent));
  document.body.textContent = JSON.stringify({
    title: words("h1")[0], figures: words(".figures dd"), labels: labels.map(([text]) => text),
    colliding: labels.filter((a) => labels.some((b) => a !== b && meet(a[1], b[1]))).map(([text]) => text),
    clipped: all("svg > :not(svg, .halo)").filter((e) => !within(place(e), place(e.ownerSVGElement))).map((e) => e.outerHTML),
    overflows: page.documentElement.scrollWidth > page.documentElement.clientWidth,
    foreign: all("script, link, [src], [href]").length, timeline: place(all("#timeline svg")[0]),
    tasks: all(".task").map(place), marks: all("svg .fault").map(place), lost: all("svg .lost").map(place),
    limit: all(".limit").map(place), rounds: all("#traffic .bar").map(place), bins: words("#scores .bar"),
    faults: rows("#timeline"), outliers: rows("#outliers"), groups: rows("#groups"), sections: all("section").map((e) => e.id),
    opened: all(".below").map((e) => place(e).height > 0), near: all(".near").map((e) => [...e.querySelectorAll("tbody code")].map((c) => c.textContent)),
    dots: all(".below:nth-child(2) .neighbour").map(place), middle: all(".below:nth-child(2) .point").map(place),
  });
}
"""


def run(*arguments, cwd=None) -> subprocess.CompletedProcess:
    command = [sys.executable, "-m", "kestrel", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, cwd=cwd, check=False)


def view(folder, scratch, width: int = 1280, options=()) -> dict:
    """Makes the folder's page and checks what must hold of any."""
    made = run("report", folder, "-o", "-", *options)
    assert made.returncode == 0, made.stderr
    frame = f'<iframe width={width} onload="inspect(contentDocument)" srcdoc="{html.escape(made.stdout)}">'
    (scratch / "frame.html").write_text(f"<meta charset=utf-8><script>{INSPECTOR}</script>{frame}</iframe>")
    flags = "headless disable-gpu disable-quic no-first-run disable-background-networking disable-sync"
    flags += " disable-component-update dump-dom" + " no-sandbox" * (os.geteuid() == 0)
    command = ["chromium", *(f"--{flag}" for flag in flags.split()), f"--user-data-dir={scratch}/profile"]
    command += ["--host-resolver-rules=MAP * ~NOTFOUND", (scratch / "frame.html").as_uri()]
    dumped = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    page = json.loads(html.unescape(re.search(r"<body>(.*)</body>", dumped, re.DOTALL)[1]))
    assert (page["colliding"], page["clipped"], page["overflows"], page["foreign"]) == ([], [], False, 0)
    assert all(task["width"] > 0 and task["height"] > 0 for task in page["tasks"])
    return page


def job(folder, points: np.ndarray, *options):
    np.save(folder / "points.npy", points.astype(np.float32))
    assert run("knn", folder / "points.npy", folder / "out", "--threads=2", *options).returncode == 0
    return folder / "out"


def with_duplicates() -> np.ndarray:
    return np.vstack(
        [np.random.default_rng(0).normal(size=(POINTS - DUPLICATES, 3)), np.zeros((DUPLICATES, 3))]
    )


@pytest.fixture(scope="module")
def scored(tmp_path_factory):
    return job(tmp_path_factory.mktemp("scored"), with_duplicates(), "--scores", "--regions=5")


def report_of(folder) -> dict:
    return json.loads((folder / "_report.json").read_text())


def altered(folder, scratch, **changes):
    copy = shutil.copytree(folder, scratch / "altered")
    (copy / "_report.json").write_text(json.dumps(report_of(folder) | changes))
    return copy


def span(node: str, index: int, start: float, end: float, ending: str = "done") -> dict:
    task = {"stage": "home", "index": index}
    return {"task": task, "node": node, "start": start, "end": end, "cpu_seconds": 0, "ending": ending}


@pytest.mark.parametrize("width", [1280, 420])
def test_the_page_shows_every_task_and_every_score(scored, tmp_path, width):
    page, top = view(scored, tmp_path, width), kestrel.outliers(scored, 20)
    assert page["figures"][0] == f"{POINTS:,}"
    assert len(page["tasks"]) == report_of(scored)["tasks_run"]
    assert sum(int(tip.split()[0].replace(",", "")) for tip in page["bins"]) == POINTS
    assert [int(row[-1]) for row in page["outliers"]] == top["id"].to_pylist()
    assert [float(row[1].replace(",", "")) for row in page["outliers"]] == pytest.approx(
        top["score"].to_pylist(), rel=1e-3
    )
    assert [(row[0], row[1], row[4]) for row in page["groups"]] == [
        ("1", str(DUPLICATES), str(POINTS - DUPLICATES))
    ]
    assert page["sections"][:3] == ["groups", "outliers", "timeline"]


def test_an_open_row_shows_its_neighbours_at_their_true_distances(scored, tmp_path):
    page, top = view(scored, tmp_path), kestrel.outliers(scored, 20)
    assert page["opened"] == [True] + [False] * 19
    assert [list(map(int, ids)) for ids in page["near"]] == top["neighbors"].to_pylist()
    middle, *dots = (
        complex(e["left"] + e["right"], e["top"] + e["bottom"]) for e in page["middle"] + page["dots"]
    )
    drawn, true = np.abs(np.array(dots) - middle), np.array(top["distances"][0].as_py())
    np.testing.assert_allclose(drawn / drawn[-1], true / true[-1], atol=0.01)


def test_cards_are_listed_with_their_kept_columns_as_text(tmp_path):
    points, cards = (
        with_duplicates().astype(np.float32),
        [f"<img src=//x/{row % 50}>" for row in range(POINTS)],
    )
    pq.write_table(
        pa.table({"id": range(POINTS), "vector": list(points), "card": cards}), tmp_path / "in.parquet"
    )
    out = tmp_path / "out"
    assert run("knn", tmp_path / "in.parquet", out, "--scores", "--keep=card").returncode == 0
    page, top = view(out, tmp_path, options=["--by=card"]), kestrel.outliers(out, 20, by="card").to_pylist()
    assert [row[1:3] for row in page["outliers"]] == [[row["card"], str(row["count"])] for row in top]
    assert page["groups"][0][-1] == cards[POINTS - DUPLICATES]


@pytest.mark.parametrize("limit", [1.0, 3.0])
def test_bytes_are_drawn_to_the_scale_of_the_limit(scored, tmp_path, limit):
    rounds = [each | {"replication": 0.4} for each in report_of(scored)["rounds"]]
    page = view(altered(scored, tmp_path, rounds=rounds, replication=2.0, max_replication=limit), tmp_path)
    (*_, last, total), (line,) = page["rounds"], page["limit"]
    assert last["right"] == pytest.approx(total["right"], abs=1)
    assert (line["left"] - total["left"]) / total["width"] == pytest.approx(limit / 2, abs=0.01)


def test_a_fault_stands_out_among_a_thousand_nodes(scored, tmp_path):
    timeline = [span(f"node{n}", 9 * n + i, 400 * i, 400 * i + 390) for n in range(1000) for i in range(9)]
    timeline[9 * 777 : 9 * 778] = [span("node777", 0, 0, 1800, "lost")]
    faults = [{"time": 1800, "node": "node777", "what": f"lost file {i}"} for i in range(500)]
    page = view(altered(scored, tmp_path, timeline=timeline, faults=faults, seconds=3600), tmp_path)
    assert len(page["tasks"]) == len(timeline)
    assert page["timeline"]["height"] < 1200
    (mark,), (lost,) = page["marks"], page["lost"]
    assert lost["height"] > 10
    assert mark["left"] < lost["right"] < mark["right"] and lost["top"] < mark["top"] < lost["bottom"]
    assert any(label.startswith("node777") for label in page["labels"])
    assert page["faults"][0][2].endswith("and 497 more")


def test_names_are_text_and_never_markup(scored, tmp_path):
    names = {"job": HOSTILE, "dataset": HOSTILE, "timeline": [span(HOSTILE, 0, 0, 1)]}
    faults = [{"time": 0.5, "node": node, "what": HOSTILE} for node in (HOSTILE, None)]
    page = view(altered(scored, tmp_path, faults=faults, **names), tmp_path)
    assert page["title"] == f"Kestrel {HOSTILE}"
    assert [row[::2] for row in page["faults"]] == [[HOSTILE, HOSTILE], ["", HOSTILE]]


@pytest.mark.parametrize(
    ("points", "options", "scores"),
    [
        (np.zeros((1, 1)), ["--scores"], 1),
        (with_duplicates(), ["--scoring=scikit-learn"], POINTS),
        (with_duplicates(), ["--max-replication=inf"], 0),
    ],
    ids=["one point", "enormous scores", "no scores and no limit"],
)
def test_odd_jobs_have_pages_too(tmp_path, points, options, scores):
    page = view(job(tmp_path, points, *options), tmp_path)
    assert sum(int(tip.split()[0].replace(",", "")) for tip in page["bins"]) == scores


def test_the_file_is_named_for_its_source(scored, tmp_path):
    assert run("report", f"{scored}/", cwd=tmp_path).stdout == "wrote out.html\n"
    assert (tmp_path / "out.html").read_text().startswith("<!doctype html>")
    assert run("report", tmp_path, cwd=tmp_path).returncode == errors.NotFoundError.exit_code


def test_a_job_that_had_scouts_gets_its_page(tmp_path, monkeypatch):
    monkeypatch.setenv("KESTREL_SCOUTS", "1")
    np.save(tmp_path / "in.npy", np.random.default_rng(0).standard_normal((5000, 8), np.float32))
    assert run("knn", tmp_path / "in.npy", tmp_path / "out", "--regions=2", "--parts=4").returncode == 0
    timeline = json.loads((tmp_path / "out/_report.json").read_text())["timeline"]
    assert "lighten" in {span["task"]["stage"] for span in timeline}
    assert len(view(tmp_path / "out", tmp_path)["tasks"]) == len(timeline)
