#!/usr/bin/env python3
"""Plots undisturbed jobs with the same points on each node: scaling.py journal/measurements/scaling.csv OUT.svg

Each row of the table is one `fleet.py job`. Needs matplotlib.
"""

import csv
import statistics
import sys
from collections import defaultdict

import matplotlib.pyplot as plt


def main(table: str, out: str) -> None:
    runs = defaultdict(list)
    with open(table) as file:
        for row in csv.DictReader(file):
            runs[int(row["nodes"]), int(row["points"])].append(float(row["seconds"]))
    nodes, medians = [count for count, _ in runs], [statistics.median(each) for each in runs.values()]

    figure, axes = plt.subplots(figsize=(6, 3), layout="constrained")
    axes.plot(nodes, medians, color="C0", label="median")
    for (count, _), seconds in runs.items():
        axes.plot([count] * len(seconds), seconds, "o", color="C0", markersize=4)
    axes.axhline(medians[0], color="grey", linestyle=":", label="perfect scaling")
    axes.set(xscale="log", ylim=(0, None), xlabel="nodes, and points", ylabel="seconds to commit")
    axes.set_xticks(nodes, [f"{count}\n{points / 1e6:,.0f}M" for count, points in runs])
    axes.minorticks_off()
    axes.legend(frameon=False, loc="lower right")
    figure.savefig(out, metadata={"Date": None})


if __name__ == "__main__":
    main(*sys.argv[1:])
