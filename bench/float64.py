#!/usr/bin/env python3
"""`kestrel.knn` on float64, against the same points as float32.

    .venv/bin/python bench/float64.py 1000x3 100000x24 [--shapes sheet two_sites] [--repeats 3]

The two take turns. Times are CPU seconds, the least and the most. Ten rows of each float64 result are checked.
"""

import argparse
import time
from itertools import product

import kestrel
import numpy as np
from kestrel.verify import brute_force
from numpy.typing import NDArray

K = 20


def make(shape: str, rows: int, dim: int) -> tuple[NDArray[np.float64], NDArray[np.float32]]:
    """The points, and float32 ones that are as hard to search: the same without any offset."""
    random = np.random.default_rng()
    flat = dim if shape == "noise" else min(dim, 6)
    points = random.normal(size=(rows, flat)) @ np.linalg.qr(random.normal(size=(dim, flat)))[0].T
    if shape == "tenths":
        points = np.round(points, 1)
    if shape == "half_zeros":
        points[::2] = 0
    narrow = points.astype(np.float32)
    if shape == "offset":
        points += 1e9
    if shape == "overflow":
        points *= 1e200
    if sites := {"two_sites": 2, "many_sites": 100}.get(shape):
        centres = random.choice(random.normal(size=(sites, dim)), rows)
        points, narrow = points + 1e9 * centres, (points + 100 * centres).astype(np.float32)
    return points, narrow


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="+", metavar="ROWSxDIM")
    shapes = ["sheet", "noise", "offset", "tenths", "half_zeros", "two_sites", "many_sites", "overflow"]
    parser.add_argument("--shapes", nargs="+", default=shapes[:1], choices=shapes)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for size, shape in product(options.sizes, options.shapes):
        rows, dim = map(int, size.split("x"))
        wide, narrow = make(shape, rows, dim)
        seconds: dict[str, list[float]] = {"float32": [], "float64": []}
        for _, name in product(range(options.repeats), seconds):
            start = time.process_time()
            found = kestrel.knn(wide if name == "float64" else narrow, K)
            seconds[name].append(time.process_time() - start)
        # As queries, since that brute force marks a point itself with infinity.
        with np.errstate(over="ignore"):
            expected, _ = brute_force.neighbors(found.ids, wide, K + 1, range(10), queries=wide[:10])
        assert all((near[near != row][:K] == found.neighbors[row]).all() for row, near in enumerate(expected))
        spans = (f"{name} {min(times):.3f} to {max(times):.3f}" for name, times in seconds.items())
        print(
            size, shape, *spans, f"ratio {min(seconds['float64']) / min(seconds['float32']):.2f}", flush=True
        )


if __name__ == "__main__":
    main()
