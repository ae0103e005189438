#!/usr/bin/env python3
"""Time against replication, and the forecast against what was measured, over counts of regions.

    .venv/bin/python bench/replication.py measure RESULTS.csv WORK_DIR INPUT... [--regions 1 4 16 64 256]
    .venv/bin/python bench/replication.py plot RESULTS.csv PICTURE.svg       # needs matplotlib

Each run is `kestrel knn --regions R`, which counts the bytes that R machines would exchange. All runs on one
input must give one digest. The time that is plotted is CPU time over R: what R cores would take if none waited.
"""

import argparse
import csv
import json
import subprocess
import sys
import tempfile
from itertools import groupby
from pathlib import Path

FIELDS = ["data", "regions", "replication", "forecast_replication", "cpu_seconds", "digest"]


def run(source: Path, regions: int, work: Path, threads: int) -> dict:
    with tempfile.TemporaryDirectory(dir=work) as folder:
        out = Path(folder) / "out"
        options = ["--regions", str(regions), "--threads", str(threads)]
        subprocess.run([sys.executable, "-m", "kestrel", "knn", source, out, *options], check=True)
        report = json.loads((out / "_report.json").read_text()) | {"data": source.name}
    return {key: round(report[key], 3) if isinstance(report[key], float) else report[key] for key in FIELDS}


def measure(options: argparse.Namespace) -> None:
    for source in options.inputs:
        rows = [run(source, regions, options.work, options.threads) for regions in options.regions]
        if len({row["digest"] for row in rows}) > 1:
            sys.exit(f"{source}: the answer depends on the regions: {rows}")
        with options.results.open("a", newline="") as file:
            writer = csv.DictWriter(file, FIELDS, lineterminator="\n")
            if file.tell() == 0:
                writer.writeheader()
            writer.writerows(rows)


def plot(options: argparse.Namespace) -> None:
    from matplotlib import pyplot

    with options.results.open() as file:
        datasets = [
            (name, list(rows)) for name, rows in groupby(csv.DictReader(file), lambda row: row["data"])
        ]
    pyplot.rcParams.update({"svg.fonttype": "none", "axes.spines.top": False, "axes.spines.right": False})
    figure, panels = pyplot.subplots(
        1, len(datasets), figsize=(2.7 * len(datasets), 3.4), sharey=True, squeeze=False, layout="constrained"
    )
    for panel, (name, rows) in zip(panels[0], datasets, strict=True):
        seconds = [float(row["cpu_seconds"]) / int(row["regions"]) for row in rows]
        measured, forecast = ([float(row[key]) for row in rows] for key in FIELDS[2:4])
        panel.plot(measured, seconds, "o-", label="measured")
        panel.plot(forecast, seconds, "x", label="forecast")
        panel.axvline(2, color="grey", linestyle=":", label="the limit")
        for row, *place in zip(rows, measured, seconds, strict=True):
            panel.annotate(row["regions"], place, xytext=(7, 3), textcoords="offset points")
        panel.set(title=name, xlabel="replication", yscale="log", xlim=(0, 1.25 * max(2, *measured)))
    panels[0][0].set_ylabel("CPU seconds ÷ regions (labelled)")
    panels[0][0].legend(frameon=False, loc="upper left")
    figure.savefig(options.picture, metadata={"Date": None} if options.picture.suffix == ".svg" else None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    measuring, plotting = commands.add_parser("measure"), commands.add_parser("plot")
    for command, action in (measuring, measure), (plotting, plot):
        command.add_argument("results", type=Path)
        command.set_defaults(action=action)
    measuring.add_argument("work", type=Path)
    measuring.add_argument("inputs", type=Path, nargs="+")
    measuring.add_argument("--regions", type=int, nargs="+", default=[1, 4, 16, 64, 256])
    measuring.add_argument("--threads", type=int, default=8)
    plotting.add_argument("picture", type=Path)
    options = parser.parse_args()
    options.action(options)


if __name__ == "__main__":
    main()
