#!/usr/bin/env python3
"""What each treatment of duplicates does to the top outliers, and what --scores costs in one process.

    .venv/bin/python bench/outlier_scores.py --points 4e6 --seed 0

The two formulas that Kestrel offers come from the engine, and are checked against NumPy. The others are
computed here from the same lists. For the cost on a cluster, give main_job.py --job-option=--scores.
"""

import argparse
import json
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import kestrel
import numpy as np
import pyarrow.parquet as pq
from kestrel import cards

K = 20
SPREAD_FLOOR = 1e-10


def make_points(folder: Path, rows: int, seed: int) -> None:
    """Writes the parts, and the ids of the frauds where `read_points` looks for them."""
    cards.write(folder, rows, parts=1, seed=seed)
    world, frauds = cards.Cards(seed), []
    for start in range(0, rows, cards.BLOCK_ROWS):
        ids, _, is_fraud = world.draw(start, min(start + cards.BLOCK_ROWS, rows))
        frauds += ids[is_fraud].tolist()
    (folder / "_planted").mkdir()
    (folder / "_planted/ids.txt").write_text("\n".join(map(str, frauds)))


def read_points(folder: Path) -> tuple[np.ndarray, np.ndarray]:
    """The vectors in the order of their ids, so that ties fall as in a job, and the planted rows."""
    table = pq.read_table(folder).sort_by("id")
    planted = [int(word) for path in folder.glob("_planted/*.txt") for word in path.read_text().split()]
    vectors = table["vector"].combine_chunks().flatten().to_numpy().reshape(len(table), -1)
    return vectors, np.searchsorted(table["id"].to_numpy(), np.array(planted, np.uint64))


def treatments(vectors: np.ndarray) -> tuple[dict[str, np.ndarray], np.ndarray]:
    """Every point's score under each treatment, and with each vector kept only once."""
    rows = np.ascontiguousarray(vectors + np.float32(0)).view(f"V{4 * vectors.shape[1]}").ravel()
    _, firsts, copy_of = np.unique(rows, return_index=True, return_inverse=True)
    distinct = kestrel.knn(vectors[firsts], K, scores="scikit-learn")
    reference, distinct_radii = distinct.lof[copy_of], distinct.distances[copy_of, -1]
    del distinct
    found = kestrel.knn(vectors, K, scores="robust")
    neighbors = found.neighbors.view(np.int64)

    def spreads(radii: np.ndarray) -> np.ndarray:
        return np.maximum(found.distances, radii[neighbors]).mean(axis=1, dtype=np.float64)

    def ratios(spread: np.ndarray) -> np.ndarray:
        return (spread + SPREAD_FLOOR)[:, None] / (spread + SPREAD_FLOOR)[neighbors]

    spread = spreads(found.distances[:, -1])
    plain, in_pile = ratios(spread), (spread == 0)[neighbors]
    others = (~in_pile).sum(axis=1)
    sum_of_others = plain.sum(axis=1, where=~in_pile)
    scores = {"scikit-learn": kestrel.knn(vectors, K, scores="scikit-learn").lof, "robust": found.lof}
    np.testing.assert_allclose(scores["scikit-learn"], plain.mean(axis=1), rtol=1e-5)
    np.testing.assert_allclose(scores["robust"], (sum_of_others + K - others) / K, rtol=1e-5)
    scores["skip piles"] = np.where(others, sum_of_others / np.maximum(others, 1), 1)
    floors = {"least spread": spread[spread > 0].min(), "median / 100": np.median(spread) / 100}
    for name, floor in floors.items():
        scores[f"floor at {name}"] = ratios(np.maximum(spread, floor)).mean(axis=1)
    scores["k-distinct radius"] = ratios(spreads(distinct_radii)).mean(axis=1)

    piles = found.report["piles"]
    assert sum(pile["points"] for pile in piles) <= (spread == 0).sum()
    beside = in_pile.all(axis=1) & (spread > 0)
    print(
        f"{(spread == 0).sum():,} points in piles ({sum(pile['points'] for pile in piles):,} in the "
        f"{len(piles)} reported), {beside.sum():,} more with only piles for neighbours, of which the highest "
        f"would score {reference[beside].max(initial=0):.2f} without repeats"
    )
    return scores, reference


def compare(folder: Path, top: int) -> None:
    vectors, planted = read_points(folder)
    scores, reference = treatments(vectors)

    def leaders(score: np.ndarray) -> np.ndarray:
        return np.argsort(-score, kind="stable")[:top]

    # A point is there only for the duplicates if it would not be there without them.
    deserving = leaders(reference)
    print(
        f"| Treatment | Planted in top {top:,} | There only for duplicates | Above 10,000 | Cut-off | Highest |"
    )
    print("|---" * 6 + "|")
    for name, score in {**scores, "each vector once": reference}.items():
        chosen = leaders(score)
        caught, framed = np.isin(planted, chosen).sum(), (~np.isin(chosen, deserving)).sum()
        print(
            f"| {name} | {caught} of {len(planted)} | {framed:,} ({framed / top:.2%}) | "
            f"{(score > 1e4).sum():,} | {score[chosen[-1]]:.3g} | {score.max():.3g} |"
        )


def time_job(folder: Path, out: Path, options: list[str]) -> tuple[float, float, float]:
    def cpu_seconds() -> float:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime

    cpu, started = cpu_seconds(), time.monotonic()
    subprocess.run([sys.executable, "-m", "kestrel", "knn", folder, out, "--quiet", *options], check=True)
    cpu, wall = cpu_seconds() - cpu, time.monotonic() - started
    replication = json.loads((out / "_report.json").read_text())["replication"]
    shutil.rmtree(out)
    return cpu, wall, replication


def cost(folder: Path, out: Path, options: list[str], repeats: int) -> None:
    """Runs with and without scores take turns, so that other load falls on both."""
    pairs = [[time_job(folder, out, options + extra) for extra in ([], ["--scores"])] for _ in range(repeats)]
    for column, name in enumerate(["CPU seconds", "wall seconds", "replication"]):
        plain, scored = (statistics.median(pair[side][column] for pair in pairs) for side in (0, 1))
        print(f"{name}: {plain:.3f} without scores, {scored:.3f} with ({scored / plain - 1:+.1%})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--data", type=Path, help="Parquet files, with outliers' ids in _planted/*.txt (default: make some)")
    add("--points", type=float, default=4e6, help="how many to make")
    add("--seed", type=int, default=0)
    add("--top", type=int, default=5000, help="or 0, to measure only the cost")
    add("--repeats", type=int, default=5, help="timed pairs of jobs, or 0")
    add("--job-option", action="append", default=[], help="such as --job-option=--regions=32")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="kestrel-") as work:
        folder = options.data or Path(work, "data")
        if not options.data:
            make_points(folder, int(options.points), options.seed)
        if options.top:
            compare(folder, options.top)
        if options.repeats:
            cost(folder, Path(work, "out"), options.job_option, options.repeats)


if __name__ == "__main__":
    main()
