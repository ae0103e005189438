#!/usr/bin/env python3
"""Undisturbed jobs with default options on spoilt data: none may end over a replication of 2.

    .venv/bin/python bench/forecast_sweep.py WORK_DIR OUT.csv [--seeds 1000 1210] [--kestrel OTHER/.venv/bin/kestrel]

A seed fixes a job's data, its size and its count of nodes. Seeds that OUT.csv already has are skipped.
Exits 1 if a job ended over the limit.
"""

import argparse
import csv
import sys
from pathlib import Path

import kestrel
import numpy as np
from main_job import KESTREL, Cluster, fresh_cluster
from spoilt_data import spoilt_points

LIMIT = 2
NODES = [4, 8, 12, 20, 30]
#: Most jobs are small, since those have the fewest probes and the most border for each point.
#: The lengths of these lists and that of the flaws have no common factor, so seeds run through their combinations.
POINTS = [100_000] * 16 + [200_000] * 16 + [400_000] * 7 + [1_000_000] * 2 + [2_000_000, 5_000_000]
COLUMNS = "seed,nodes,points,shape,flaw,regions,exchange,forecast,replication,warned,faults,digest"


def run_job(cluster: Cluster, seed: int) -> list[object]:
    """One row of `COLUMNS`."""
    shape, flaw, points = spoilt_points(seed, POINTS[seed % len(POINTS)])
    file, name = cluster.folder.with_name("points.npy"), f"seed-{seed}"
    np.save(file, points)
    cluster.call("ingest", name, file, "--batch", "all")
    file.unlink()
    client = kestrel.connect(cluster.folder)
    cluster.call("run", name, "--job", name, "--quiet")
    report = client.result(name).report
    cluster.call("delete", name)
    cluster.call("drop", name, "--all")
    plan = report["plan"]
    return [
        *(seed, NODES[seed % len(NODES)], len(points), shape, flaw),
        *(report["regions"], plan["chosen"]["exchange"]),
        *(round(report["forecast_replication"], 3), round(report["replication"], 3)),
        *(int(bool(plan["warning"])), len(report["faults"]), report["digest"][:12]),
    ]


def read_rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))


def summarise(name: str, rows: list[dict[str, str]]) -> None:
    real, forecast, regions = (
        np.array([float(row[column]) for row in rows]) for column in ("replication", "forecast", "regions")
    )
    low, middle, high, most = np.quantile(real - forecast, [0, 0.5, 0.95, 1])
    print(
        f"{name}: {len(rows)} jobs, {(real > LIMIT).sum()} over {LIMIT}, at most {real.max():.2f}; over the forecast by "
        f"{low:+.2f} to {most:+.2f}, median {middle:+.2f}, 95% under {high:+.2f}; "
        f"{regions.mean():.1f} regions on average, {(regions == 1).sum()} jobs with one"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("work", type=Path, metavar="WORK_DIR")
    parser.add_argument("out", type=Path, metavar="OUT.csv")
    parser.add_argument("--seeds", type=int, nargs=2, default=[1000, 1210], metavar=("FIRST", "END"))
    parser.add_argument("--kestrel", type=Path, default=KESTREL, help="the command of another checkout")
    options = parser.parse_args()

    options.work.mkdir(parents=True, exist_ok=True)
    if not options.out.exists():
        options.out.write_text(COLUMNS + "\n")
    left = set(range(*options.seeds)) - {int(row["seed"]) for row in read_rows(options.out)}
    for at in sorted({seed % len(NODES) for seed in left}):
        with fresh_cluster(options.work, NODES[at], options.kestrel, ["--set=lease_seconds=30"]) as cluster:
            for seed in sorted(seed for seed in left if seed % len(NODES) == at):
                with options.out.open("a") as out:
                    print(*run_job(cluster, seed), sep=",", file=out)
    rows = read_rows(options.out)
    for flaw in sorted({row["flaw"] for row in rows}):
        summarise(flaw, [row for row in rows if row["flaw"] == flaw])
    summarise("all", rows)
    sys.exit(any(float(row["replication"]) > LIMIT for row in rows))


if __name__ == "__main__":
    main()
