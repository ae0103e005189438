#!/usr/bin/env python3
"""Wall time from Python, beside the best exact library for each case. Run it with `make peers`.

Both sides build and search on all the cores that this process may use, in alternate runs, and the median counts.
A fresh sample of our rows must equal brute force to the bit. Peers round differently, so every one of their distances must only be close to ours.
Fashion-MNIST is Debian's package `dataset-fashion-mnist`; without it those cases are left out.
So are those of sentences, unless `make peers EMBEDDINGS=FOLDER` names what bench/embeddings.py wrote.
"""

import argparse
import gzip
import itertools
import os
import statistics
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

# The OpenBLAS inside Faiss may not know the processor, and then picks a kernel that is several times slower.
_FLAGS = Path("/proc/cpuinfo").read_text() if os.path.exists("/proc/cpuinfo") else ""
if _CORE := "SkylakeX" if "avx512vl" in _FLAGS else "Haswell" if "avx2" in _FLAGS else None:
    os.environ.setdefault("OPENBLAS_CORETYPE", _CORE)

import faiss
import kestrel
import numpy as np
from kestrel import _native
from kestrel.verify import brute_force
from pykdtree.kdtree import KDTree
from scipy.spatial import cKDTree

FASHION = Path("/usr/share/datasets/fashion-mnist")
CHECKED_ROWS = 20
SECONDS_MIN = 0.3


def with_pykdtree(points, queries, k):
    return KDTree(points).query(queries, k)[0].reshape(len(queries), k)


def with_scipy(points, queries, k):
    tree = cKDTree(points, balanced_tree=False, compact_nodes=False)
    return tree.query(queries, k, workers=_native.usable_cores())[0].reshape(len(queries), k)


def with_faiss(points, queries, k):
    """Its distances are squared. `faiss.knn` spares it the copy that an index would make."""
    return faiss.knn(queries, points, k)[0]


TREES, FLAT = {"pykdtree": with_pykdtree, "SciPy": with_scipy}, {"Faiss": with_faiss}


def fashion(split: str) -> np.ndarray:
    data = gzip.decompress((FASHION / f"{split}-images-idx3-ubyte.gz").read_bytes())
    return np.frombuffer(data, np.uint8, offset=16).reshape(-1, 784).astype(np.float32)


class Case(NamedTuple):
    name: str
    points: np.ndarray
    k: int
    peers: dict
    #: The least ratio that we aim for.
    aim: float
    queries: np.ndarray | None = None
    metric: str = "euclidean"
    #: Our side, if it is not `kestrel.knn`.
    search: Callable | None = None


def cases(random, embeddings: Path | None):
    uniform = lambda *shape: random.random(shape, np.float32)
    noise = lambda *shape: random.standard_normal(shape, np.float32)
    yield Case("uniform, 5M × 2, k = 1", uniform(5_000_000, 2), 1, TREES, 3)
    yield Case("uniform, 5M × 3, k = 15", uniform(5_000_000, 3), 15, TREES, 4)
    if embeddings:
        small, large = (np.load(embeddings / f"all-{name}-v2.npy") for name in ("MiniLM-L6", "mpnet-base"))
        yield Case("sentences, 100k × 384, cosine, k = 15", small, 15, FLAT, 10, metric="cosine")
        yield Case("sentences, 40k × 768, cosine, k = 15", large, 15, FLAT, 10, metric="cosine")
        yield Case("sentences, 100k × 384, cosine, k = 500", small, 500, FLAT, 3, metric="cosine")
    yield Case("noise, 50k × 768, k = 15", noise(50_000, 768), 15, FLAT, 3)
    yield Case("noise, 30k × 1,536, k = 15", noise(30_000, 1536), 15, FLAT, 3)
    if FASHION.exists():
        train, test = fashion("train"), fashion("t10k")
        for k, aim in (15, 12), (100, 3), (1000, 1.5):
            yield Case(f"Fashion-MNIST, 70k × 784, k = {k:,}", np.vstack([train, test]), k, FLAT, aim)
        yield Case(
            "1,000 queries against 60k × 784, k = 100", train, 100, FLAT, 1, random.choice(test, 1000, False)
        )
    yield Case("1,000 points × 384, k = 15", noise(1000, 384), 15, FLAT, 1)
    yield Case("1,000 points × 3, k = 15", uniform(1000, 3), 15, TREES, 0.5)
    points, queries = uniform(1_000_000, 3), uniform(1000, 3)
    index, tree = kestrel.Index(points), KDTree(points)
    built = {"pykdtree": lambda _, queries, k: tree.query(queries, k)[0]}
    name = "1,000 queries on a built index of 1M × 3, k = 15"
    yield Case(name, points, 15, built, 1, queries, search=lambda: index.search(queries, 15))


def other_cases(random):
    """Shapes for which nothing was tuned. The aim is only not to lose."""
    noise = lambda *shape: random.standard_normal(shape, np.float32)
    for rows, dim, k in (300, 768, 5), (2500, 128, 30), (5000, 384, 15), (20_000, 64, 10), (10_000, 3072, 50):
        yield Case(f"other: noise, {rows:,} × {dim:,}, k = {k}", noise(rows, dim), k, FLAT, 1)
    for count in 10, 5000:
        name = f"other: {count:,} queries against noise, 200k × 256, k = 10"
        yield Case(name, noise(200_000, 256), 10, FLAT, 1, noise(count, 256))
    yield Case(
        "other: 100 queries against noise, 500k × 96, k = 10", noise(500_000, 96), 10, FLAT, 1, noise(100, 96)
    )
    clusters = 3 * noise(50, 200)[random.zipf(1.5, 40_000) % 50] + noise(40_000, 200)
    yield Case("other: uneven clusters, 40k × 200, k = 25", clusters, 25, FLAT, 1)
    yield Case("other: noise, 200k × 8, k = 10", noise(200_000, 8), 10, TREES, 1)
    yield Case("other: float64, 10k × 2, k = 5", random.random((10_000, 2)), 5, TREES, 1)


def timed(search, *arguments, **options):
    """The answer, and the seconds of wall time and of CPU.

    A short call is repeated, and its median counts. Otherwise the other side's threads would still be spinning beside it.
    """
    seconds, cpu_before = [], time.process_time()
    while sum(seconds) < SECONDS_MIN:
        start = time.perf_counter()
        found = search(*arguments, **options)
        seconds.append(time.perf_counter() - start)
    return found, (statistics.median(seconds), (time.process_time() - cpu_before) / len(seconds))


def measure(case: Case, repeats: int, random) -> dict[str, list[tuple[float, float]]]:
    points, queries, k = case.points, case.queries, case.k
    seconds = {name: [] for name in ["Kestrel", *case.peers]}
    # A peer is given unit vectors, and so is spared making them.
    given = brute_force.unit_vectors(points) if case.metric == "cosine" else points
    asked, self_columns = (given, 1) if queries is None else (queries, 0)
    rows = random.integers(len(asked), size=CHECKED_ROWS)
    neighbors, distances = brute_force.neighbors(
        np.arange(len(points)), points, k, rows, queries=queries, metric=case.metric
    )
    ours = case.search or (lambda: kestrel.knn(points, k, queries=queries, metric=case.metric))
    for _ in range(repeats):
        found, took = timed(ours)
        assert np.array_equal(found.neighbors[rows], neighbors) and np.array_equal(
            found.distances[rows], distances
        )
        seconds["Kestrel"].append(took)
        squared = 2 * found.distances if case.metric == "cosine" else found.distances**2
        expected = squared if case.peers is FLAT else found.distances
        for name, search in case.peers.items():
            found, took = timed(search, given, asked, k + self_columns)
            np.testing.assert_allclose(found[:, self_columns:], expected, 1e-3, 1e-5 * expected.max())
            seconds[name].append(took)
    return seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", default="", metavar="TEXT", help="the cases whose names hold this")
    parser.add_argument("--embeddings", type=Path, default=os.environ.get("EMBEDDINGS"), metavar="FOLDER")
    arguments, random = parser.parse_args(), np.random.default_rng()
    print(f"{_native.usable_cores()} cores, kernel {_native.kernels()[0]}, load {os.getloadavg()[0]:.0f}\n")
    print(
        "| Case | Kestrel, s | CPU s | Best peer | Its s | Its CPU s | Ratio | Aim |\n|---|---|---|---|---|---|---|---|"
    )
    for case in itertools.chain(cases(random, arguments.embeddings), other_cases(random)):
        if arguments.only in case.name:
            seconds = measure(case, arguments.repeats, random)
            medians = {each: tuple(np.median(times, axis=0)) for each, times in seconds.items()}
            best = min(case.peers, key=medians.get)
            (ours, our_cpu), (theirs, their_cpu) = medians["Kestrel"], medians[best]
            print(
                f"| {case.name} | {ours:.3g} | {our_cpu:.3g} | {best} | {theirs:.3g} | {their_cpu:.3g} | {theirs / ours:.2f} | {case.aim} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
