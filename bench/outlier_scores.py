#!/usr/bin/env python3
"""How well each score ranks known outliers, and what --scores costs in one process.

    bench/outlier_scores.py planted FOLDER...   # Parquet, with outliers' ids in _planted/*.txt
    bench/outlier_scores.py merchants --seed 1  # made here, with outliers of both kinds
    bench/outlier_scores.py tills --seed 1      # made here, with faint frauds beside fixed prices
    bench/outlier_scores.py real DATA           # DATA holds the .rda files of R's mlbench; needs pyreadr
    bench/outlier_scores.py noise FOLDER        # how much of the top 1,000 last-bit noise changes
    bench/outlier_scores.py cost FOLDER --job-option=--regions=64

Every score comes from the engine. For the cost on a cluster, give main_job.py --job-option=--scores.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import kestrel
import numpy as np
import pyarrow.parquet as pq
from kestrel.core.options import SCORINGS
from kestrel.datasets.generator import popular

DIM = 24
#: For each world: the dimensions of a merchant, its noise in all others, how many groups of near-duplicates
#: there are, and the powers of ten between which their sizes lie.
WORLDS = {
    "sheets": ((3, 10), 0.02, 3000, (-7, -2)),
    "flat sheets": ((2, 4), 0.002, 3000, (-7, -2)),
    "full-rank blobs": ((23, 25), 0.02, 3000, (-7, -2)),
    "loose groups": ((3, 10), 0.02, 3000, (-2.5, -1.5)),
    "mostly groups": ((3, 10), 0.02, 20_000, (-3.5, -2.5)),
}


def print_row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def print_header(*cells: str) -> None:
    print_row(*cells)
    print("|---" * len(cells) + "|")


def run_job(folder: Path, options: list[str], top: int = 0) -> tuple[dict, np.ndarray | None]:
    """A job's report, and the ids of its `top` outliers."""
    with tempfile.TemporaryDirectory(prefix="kestrel-") as work:
        out = Path(work, "out")
        subprocess.run([sys.executable, "-m", "kestrel", "knn", folder, out, "--quiet", *options], check=True)
        report = json.loads((out / "_report.json").read_text())
        return report, kestrel.outliers(out, top)["id"].to_numpy() if top else None


def leaders(points: np.ndarray, scoring: str, top: int) -> np.ndarray:
    return np.argsort(-kestrel.knn(points, scores=scoring).scores, kind="stable")[:top]


def planted(options) -> None:
    print_header("Data", "Planted", *SCORINGS, "Largest group")
    for folder in options.folders:
        ids = np.array(
            [int(w) for path in folder.glob("_planted/*.txt") for w in path.read_text().split()], "u8"
        )
        jobs = [run_job(folder, [f"--scoring={name}", *options.job_option], options.top) for name in SCORINGS]
        largest = max((group["points"] for group in jobs[0][0]["duplicate_groups"]), default=0)
        print_row(folder.name, len(ids), *(np.isin(ids, top).sum() for _, top in jobs), f"{largest:,}")


def make_merchants(rng, rows: int, ranks, noise: float, groups: int, sizes) -> tuple[np.ndarray, np.ndarray]:
    """Merchants whose widths differ thirtyfold, and then 130 outliers. Returns the points, and the outliers' kinds."""
    count, parts = 2000, []
    centres = rng.normal(size=(100, DIM))[rng.integers(100, size=count)] + 0.5 * rng.normal(size=(count, DIM))
    weights = 1 / (np.arange(count) + 5.0)
    for centre, members in zip(centres, rng.multinomial(rows, weights / weights.sum()), strict=True):
        width, rank = 0.4 * 10 ** rng.uniform(-1.5, 0), rng.integers(*ranks)
        axes = np.linalg.qr(rng.normal(size=(DIM, rank)))[0].T * 0.9 ** np.arange(rank)[:, None]
        offsets = rng.normal(size=(members, rank)) @ axes + noise * rng.normal(size=(members, DIM))
        parts.append((centre + width * offsets).astype(np.float32))
    honest = np.vstack(parts)
    k_distances = kestrel.knn(honest).distances[:, -1]

    def moved(points: np.ndarray, by) -> np.ndarray:
        return points + rng.normal(size=points.shape) * np.reshape(by, (-1, 1)) / DIM**0.5

    members = np.minimum(10 / rng.random(groups) ** 0.7, 5000).astype(int)
    spots = honest[rng.integers(len(honest), size=groups)]
    copies = moved(spots.repeat(members, axis=0), (10 ** rng.uniform(*sizes, groups)).repeat(members))
    starts = np.vstack([honest[rng.integers(len(honest), size=40)], spots[members > 30][:20]])
    far = moved(starts, np.quantile(k_distances, 0.999) * rng.uniform(1, 2, 60))
    dense = rng.choice(np.flatnonzero(k_distances < np.median(k_distances) / 3), 50)
    local = moved(honest[dense], k_distances[dense] * 10 ** rng.uniform(0.5, 2, 50))
    trios = moved(local[40:].repeat(3, axis=0), k_distances[dense[40:]].repeat(3))
    return np.vstack([honest, copies, far, local[:40], trios]).astype(np.float32), np.repeat(
        [0, 1, 2], [60, 40, 30]
    )


def merchants(options) -> None:
    print(f"Found in the top {options.top:,}: of 60 far outliers + 40 local ones + 30 local ones in threes")
    print_header("World", "Points", *SCORINGS)
    for number, (name, world) in enumerate(WORLDS.items()):
        points, kinds = make_merchants(np.random.default_rng([options.seed, number]), options.points, *world)
        rows = np.arange(len(points) - len(kinds), len(points))
        found = (kinds[np.isin(rows, leaders(points, scoring, options.top))] for scoring in SCORINGS)
        print_row(
            name,
            f"{len(points):,}",
            *(" + ".join(map(str, np.bincount(each, minlength=3))) for each in found),
        )


def make_tills(rng, rows: int, fixed_share: float, shift: float) -> np.ndarray:
    """Embedded purchases, from shops of which `fixed_share` have only six prices. The last 100 are frauds."""
    count = 3000
    shop = popular(rng, count, rows)
    codes = rng.normal(size=(60, 8))[rng.integers(60, size=count)] + 0.4 * rng.normal(size=(count, 8))
    varies, width = (
        (rng.random(count) > fixed_share)[shop, None],
        (10 ** rng.uniform(-0.7, 0, count))[shop, None],
    )
    free = np.where(varies, width * rng.standard_t(5, (rows, 6)), 0)
    free[:, 0] += 0.5 * popular(rng, 6, rows) * ~varies[:, 0]
    countries = (0.5 * rng.normal(size=(20, 4)))[popular(rng, 20, rows) * (rng.random(rows) < 0.1)]
    inputs = np.hstack([codes[shop], free, countries])
    inputs[-100:] += shift * rng.normal(size=(100, 18))
    vectors = np.tanh(inputs @ rng.normal(size=(18, 64)) / 18**0.5) @ rng.normal(size=(64, DIM)) / 8
    return (vectors + 1e-7 * rng.normal(size=vectors.shape)).astype(np.float32)


def tills(options) -> None:
    print(f"Found in the top {options.top:,}, of 100 frauds that lie less far off than many honest purchases")
    print_header("Shops with fixed prices", "A fraud's shift", *SCORINGS)
    for number, world in enumerate([(0.3, 0.3), (0.6, 0.3), (0.3, 0.15)]):
        points = make_tills(np.random.default_rng(options.seed + number), options.points, *world)
        print_row(
            *world, *((leaders(points, name, options.top) >= len(points) - 100).sum() for name in SCORINGS)
        )


def labelled(folder: Path) -> Iterator[tuple[str, np.ndarray, np.ndarray, float]]:
    """Each dataset's name, features and rare classes, and the share to which those are thinned."""
    import pyreadr
    from sklearn import datasets

    for name, features, label, rare, share in [
        ("Shuttle", slice(9), "Class", ["Fpv.Close", "Fpv.Open", "Bpv.Close", "Bpv.Open"], 0.02),
        ("Satellite", slice(36), "classes", ["cotton crop"], 0.012),
        ("LetterRecognition", slice(1, 17), "lettr", list("WXYZ"), 0.002),
        ("Ionosphere", slice(2, 34), "Class", ["bad"], 0.1),
        ("BreastCancer", slice(1, 10), "Class", ["malignant"], 0.05),
        ("PimaIndiansDiabetes", slice(8), "diabetes", ["pos"], 0.05),
        ("Vehicle", slice(18), "Class", ["van"], 0.03),
    ]:
        frame = pyreadr.read_r(folder / f"{name}.rda")[name].dropna()
        yield (
            name,
            frame.iloc[:, features].astype(str).to_numpy(float),
            frame[label].isin(rare).to_numpy(),
            share,
        )
    features, classes = datasets.load_breast_cancer(return_X_y=True)
    yield "scikit-learn's breast cancer", features, classes == 0, 0.05
    features, classes = datasets.load_digits(return_X_y=True)
    yield "scikit-learn's digits", features, classes >= 8, 0.01


def real(options) -> None:
    from sklearn.metrics import average_precision_score, roc_auc_score

    print(
        f"Average precision (area under the ROC curve): means over {options.thinnings} thinnings, on standardised features"
    )
    print_header("Data", "Points", "Outliers", *SCORINGS)
    for name, features, is_rare, share in labelled(options.folder):
        figures = []
        for seed in range(options.seed, options.seed + options.thinnings):
            rare = np.random.default_rng(seed).permutation(np.flatnonzero(is_rare))[
                : int(share * (~is_rare).sum())
            ]
            rows = np.concatenate([np.flatnonzero(~is_rare), rare])
            points = (features[rows] - features[rows].mean(axis=0)) / features[rows].std(axis=0).clip(1e-9)
            scores = [kestrel.knn(points, scores=scoring, round_float64=True).scores for scoring in SCORINGS]
            figures.append(
                [[f(is_rare[rows], s) for f in (average_precision_score, roc_auc_score)] for s in scores]
            )
        print_row(
            name, f"{len(rows):,}", len(rare), *(f"{a:.4f} ({b:.2f})" for a, b in np.mean(figures, axis=0))
        )


def noise(options) -> None:
    vectors = pq.read_table(options.folder, columns=["vector"])["vector"].combine_chunks()
    points = vectors.flatten().to_numpy().reshape(len(vectors), -1)
    steps = np.random.default_rng(options.seed).integers(-1, 2, points.shape, np.int32) * (points != 0)
    shaken = (points.view(np.int32) + steps).view(np.float32)
    for scoring in SCORINGS:
        kept = np.isin(leaders(points, scoring, 1000), leaders(shaken, scoring, 1000)).sum()
        print(f"{scoring}: {1000 - kept} of the top 1,000 change")


def cost(options) -> None:
    """Runs with and without scores take turns, so that other load falls on both."""
    sides = options.job_option, [*options.job_option, "--scores"]
    pairs = [[run_job(options.folder, side)[0] for side in sides] for _ in range(options.repeats)]
    for name in "cpu_seconds", "seconds", "replication":
        plain, scored = (statistics.median(pair[side][name] for pair in pairs) for side in (0, 1))
        print(f"{name}: {plain:.3f} without scores, {scored:.3f} with ({scored / plain - 1:+.1%})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = {run.__name__: run for run in (planted, merchants, tills, real, noise, cost)}
    add = parser.add_argument
    add("command", choices=commands)
    add("folders", type=Path, nargs="*")
    add("--points", type=lambda text: int(float(text)), default=1_000_000, help="of honest merchants")
    add("--seed", type=int, default=0)
    add(
        "--thinnings",
        type=int,
        default=100,
        help="of each labelled set; a mean of five is too noisy to compare",
    )
    add("--top", type=int, default=5000)
    add("--repeats", type=int, default=5, help="timed pairs of jobs")
    add("--job-option", action="append", default=[], help="such as --job-option=--regions=32")
    options = parser.parse_args()
    if not options.folders and options.command not in ("merchants", "tills"):
        parser.error(f"{options.command} needs a folder")
    options.folder = next(iter(options.folders), None)
    commands[options.command](options)


if __name__ == "__main__":
    main()
