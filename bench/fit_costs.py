#!/usr/bin/env python3
"""Fits the planner's prices of time to real jobs on some datasets, and checks them and its bytes on others.

    .venv/bin/python bench/fit_costs.py WORK --fit INPUT... --check INPUT... [--regions 4 24 128]

Each input is run by `kestrel knn` at each count of regions with the sketch exchange, and at the middle count with the
direct one, and with another k. A report holds both the quantities that the planner forecast and what they really
cost, so each group of prices is a non-negative least-squares fit of relative errors. The prices are printed for
`crates/plan/src/tuning.rs`, and then each run's error under them. Reports are kept in WORK, and are not run again.
`forecast_shapes.py` writes inputs to fit on. Needs SciPy. Times are CPU times, so use a quiet machine.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from scipy.optimize import nnls

TUNING = Path(__file__).parents[1] / "crates/plan/src/tuning.rs"
#: Doubling a price counts as much as this error in one run. Quantities rise together, so that without some pull
#: towards the present prices (ridge regression) one of them takes the whole cost, and the fit fails on other data.
PULL = 0.1
SCORING_STAGES = {f"score-{step}" for step in ("ask", "scale", "answer", "measure", "combine", "rank")} | {
    "scores"
}
HOME_STAGES = {"home", "index", "search"}
ID_STAGES = {"check-ids", "resend-ids", "recheck-ids"}
ID_KINDS = {"ids", "id-collisions", "whole-ids"}
OTHER_STAGES = {
    "sample",
    "survey",
    "probe",
    "limit",
    "draft",
    "scan",
    "plan",
    "route",
    *ID_STAGES,
} | SCORING_STAGES


def run(source: Path, regions: int, options: tuple[str, ...], arguments: argparse.Namespace) -> dict:
    kept = arguments.work / f"{source.name} {regions} {' '.join(options)}.json"
    if not kept.exists():
        with tempfile.TemporaryDirectory(dir=arguments.work) as folder:
            out = Path(folder, "out")
            shape = [f"--regions={regions}", f"--threads={arguments.threads}", "--quiet"]
            subprocess.run(
                [sys.executable, "-m", "kestrel", "knn", source, out, *shape, *options], check=True
            )
            (out / "_report.json").rename(kept)
    return json.loads(kept.read_text()) | {"name": kept.stem}


def runs(sources: list[Path], arguments: argparse.Namespace) -> list[dict]:
    middle = arguments.regions[len(arguments.regions) // 2]
    jobs = [(regions, ("--scores",)) for regions in arguments.regions]
    jobs += [(middle, ("--max-replication=inf",)), (middle, ("--k=8",))]
    return [run(source, regions, options, arguments) for source in sources for regions, options in jobs]


def amounts(report: dict) -> dict:
    """The forecast quantities, and one that needs no forecast."""
    points = report["points"]
    return report["plan"]["quantities"] | {"routed": points * (report["dim"] + 16) / 40}


def spent(report: dict, stages: set[str]) -> float:
    return sum(span["cpu_seconds"] for span in report["timeline"] if span["task"]["stage"] in stages)


def spent_later(report: dict) -> float:
    return spent(report, {span["task"]["stage"] for span in report["timeline"]} - HOME_STAGES - OTHER_STAGES)


def is_sketch(report: dict) -> bool:
    return report["plan"]["chosen"]["exchange"] == "sketch"


def always(_report: dict) -> bool:
    return True


#: Each group is: the runs that it applies to, what they measured, and each price with its quantity.
SECONDS = [
    (always, lambda report: spent(report, {"route", *ID_STAGES}), {"ROUTE_SECONDS_PER_POINT": "routed"}),
    (
        always,
        lambda report: spent(report, HOME_STAGES),
        {
            "HOME_SECONDS_PER_POINT": "points",
            "HOME_SECONDS_PER_NEIGHBOUR": "neighbours",
            "SEARCH_SECONDS_PER_DEPTH": "home_depth",
            "SEARCH_SECONDS_PER_CANDIDATE": "candidates",
        },
    ),
    (
        is_sketch,
        spent_later,
        {
            "SECONDS_PER_REMOTE_QUERY": "remote_searches",
            "SECONDS_PER_REMOTE_DEPTH": "remote_depth",
            "SECONDS_PER_OPEN_NEIGHBOUR": "open_neighbours",
        },
    ),
    (
        lambda report: report["scores"],
        lambda report: spent(report, SCORING_STAGES),
        {"SCORING_SECONDS_PER_NEIGHBOUR": "neighbours"},
    ),
]


def built_price(name: str) -> float:
    return float(re.search(rf"const {name}: f64 = (.*);", TUNING.read_text())[1])


def fit(groups: list, reports: list[dict]) -> dict[str, float]:
    """An error counts as a share of its run's whole cost, so that a part that hardly matters cannot set a price."""
    prices = {}
    for applies, measured, terms in groups:
        chosen = [report for report in reports if applies(report)]
        wholes = np.array(
            [sum(part(report) for used, part, _ in groups if used(report)) for report in chosen]
        )
        table = (
            np.array([[amounts(report)[name] for name in terms.values()] for report in chosen])
            / wholes[:, None]
        )
        costs = np.array([measured(report) for report in chosen]) / wholes
        built = np.array([built_price(name) for name in terms])
        pull = PULL * np.eye(len(terms))
        factors, _ = nnls(np.vstack([table * built, pull]), np.append(costs, pull.diagonal()))
        prices |= zip(terms, factors * built, strict=True)
    return prices


def error(groups: list, prices: dict[str, float], report: dict) -> float:
    used = [(measured, terms) for applies, measured, terms in groups if applies(report)]
    forecast = sum(
        prices[price] * amounts(report)[name] for _, terms in used for price, name in terms.items()
    )
    return forecast / sum(measured(report) for measured, _ in used) - 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("work", type=Path)
    parser.add_argument("--fit", type=Path, nargs="+", required=True)
    parser.add_argument("--check", type=Path, nargs="+", default=[])
    parser.add_argument("--regions", type=int, nargs="+", default=[4, 24, 128])
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    arguments.work.mkdir(parents=True, exist_ok=True)
    fitted, checked = runs(arguments.fit, arguments), runs(arguments.check, arguments)
    prices = fit(SECONDS, fitted)
    for name, price in prices.items():
        print(f"{name} = {price:.3g}")
    print(f"\n{'':50}replication  forecast  CPU s  refitted")
    for role, reports in ("fit", fitted), ("check", checked):
        for report in reports:
            built = report["forecast_replication"] / report["replication"] - 1
            print(
                f"{role:6}{report['name']:44}{report['replication']:11.3f}{built:+10.0%}"
                f"{report['cpu_seconds']:7.0f}{error(SECONDS, prices, report):+10.0%}"
            )


if __name__ == "__main__":
    main()
