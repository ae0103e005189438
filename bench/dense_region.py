#!/usr/bin/env python3
"""Writes what one region holds when a job cuts up a busy merchant, for the search's `speed` example.

    .venv/bin/python bench/dense_region.py 9 region.f32
    RAYON_NUM_THREADS=1 cargo run --release -p kestrel-search --example speed -- region.f32

The merchant is a flat cloud of the given dimension, with faint noise in all 24. It is halved three times.
"""

import argparse
from pathlib import Path

import numpy as np

DIM = 24
MERCHANT_ROWS = 6_000_000
HALVINGS = 3


def region(flat_dim: int, rng: np.random.Generator) -> np.ndarray:
    spread = 0.25 * 0.85 ** np.arange(flat_dim, dtype=np.float32)
    cloud = rng.standard_normal((MERCHANT_ROWS, flat_dim), np.float32) * spread
    for _ in range(HALVINGS):
        widest = cloud[:, cloud.var(axis=0).argmax()]
        cloud = cloud[(widest < np.median(widest)) ^ (rng.random() < 0.5)]
    axes = np.linalg.qr(rng.standard_normal((DIM, flat_dim)))[0].T
    noise = 0.003 * rng.standard_normal((len(cloud), DIM))
    return (rng.standard_normal(DIM) + cloud @ axes + noise).astype(np.float32)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("flat_dim", type=int)
    parser.add_argument("out", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    region(arguments.flat_dim, np.random.default_rng(arguments.seed)).tofile(arguments.out)


if __name__ == "__main__":
    main()
