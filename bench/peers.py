#!/usr/bin/env python3
"""Wall time from Python, beside the best exact library for each case. Run it with `make peers`.

Both sides build and search on all the cores that this process may use, in alternate runs, and the median counts.
A fresh sample of our rows must equal brute force to the bit. Peers round differently, so their distances must only be close.
Fashion-MNIST is Debian's package `dataset-fashion-mnist`; without it those cases are left out.
"""

import argparse
import gzip
import os
import statistics
import time
from pathlib import Path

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


def cases(random):
    """Each case's name, points, queries, k and peers, and the least ratio that we aim for."""
    yield "uniform, 5M × 2, k = 1", random.random((5_000_000, 2), np.float32), None, 1, TREES, 3
    yield "uniform, 5M × 3, k = 15", random.random((5_000_000, 3), np.float32), None, 15, TREES, 4
    unit = brute_force.unit_vectors(random.standard_normal((50_000, 1024), np.float32))
    yield "isotropic unit vectors, 50k × 1,024, k = 15", unit, None, 15, FLAT, 2
    if FASHION.exists():
        train, test = fashion("train"), fashion("t10k")
        yield "Fashion-MNIST, 70k × 784, k = 100", np.vstack([train, test]), None, 100, FLAT, 3
        yield "Fashion-MNIST, 70k × 784, k = 1,000", np.vstack([train, test]), None, 1000, FLAT, 1.5
        yield (
            "1,000 queries against 60k × 784, k = 100",
            train,
            random.choice(test, 1000, False),
            100,
            FLAT,
            1,
        )


def timed(search, *arguments, **options):
    start = time.perf_counter()
    return search(*arguments, **options), time.perf_counter() - start


def measure(points, queries, k, peers, repeats, random) -> dict[str, list[float]]:
    seconds = {name: [] for name in ["Kestrel", *peers]}
    asked, self_columns = (points, 1) if queries is None else (queries, 0)
    rows = random.integers(len(asked), size=CHECKED_ROWS)
    neighbors, distances = brute_force.neighbors(np.arange(len(points)), points, k, rows, queries=queries)
    for _ in range(repeats):
        found, took = timed(kestrel.knn, points, k, queries=queries)
        assert np.array_equal(found.neighbors[rows], neighbors) and np.array_equal(
            found.distances[rows], distances
        )
        seconds["Kestrel"].append(took)
        for name, search in peers.items():
            found, took = timed(search, points, asked, k + self_columns)
            np.testing.assert_allclose(
                found[rows, self_columns:], distances ** (2 if peers is FLAT else 1), rtol=1e-3
            )
            seconds[name].append(took)
    return seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", default="", metavar="TEXT", help="the cases whose names hold this")
    arguments, random = parser.parse_args(), np.random.default_rng()
    print(f"{_native.usable_cores()} cores, kernel {_native.kernels()[0]}, load {os.getloadavg()[0]:.0f}\n")
    print("| Case | Kestrel, s | Best peer | Its s | Ratio | Aim |\n|---|---|---|---|---|---|")
    for name, points, queries, k, peers, aim in cases(random):
        if arguments.only in name:
            seconds = measure(points, queries, k, peers, arguments.repeats, random)
            medians = {each: statistics.median(times) for each, times in seconds.items()}
            best = min(peers, key=medians.get)
            ours, theirs = medians["Kestrel"], medians[best]
            print(
                f"| {name} | {ours:.2f} | {best} | {theirs:.2f} | {theirs / ours:.1f} | {aim} |", flush=True
            )


if __name__ == "__main__":
    main()
