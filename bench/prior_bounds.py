#!/usr/bin/env python3
"""Estimates how many copies of each point PGBJ's bound and PkNN's cell bound would make.

    .venv/bin/python bench/prior_bounds.py INPUT CELLS...

Both draw their pivots at random, and here each cell is a machine. Cells hold all the points, but copies
are counted for a sample. PkNN needs each cell's largest radius; this takes the largest of 100 random points,
as if the hundredth of the points with larger ones were set aside as outliers at no cost. That flatters it.
"""

import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

K = 20
RADII_FOR_EACH_CELL = 100
COUNTED_POINTS = 20_000


def load(folder: Path) -> np.ndarray:
    columns = (pq.read_table(file)["vector"].combine_chunks() for file in sorted(folder.glob("*.parquet")))
    return np.concatenate([column.flatten().to_numpy().reshape(len(column), -1) for column in columns])


def squares(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    return np.maximum((a * a).sum(1)[:, None] - 2 * a @ b.T + (b * b).sum(1), 0)


def copies(points: np.ndarray, count: int, random: np.random.Generator) -> tuple[float, float]:
    pivots = np.unique(points[random.choice(len(points), count)], axis=0)
    halves = (pivots * pivots).sum(1) / 2
    cells = np.concatenate([(rows @ pivots.T - halves).argmax(1) for rows in np.array_split(points, 2000)])
    members = np.split(np.argsort(cells, kind="stable"), np.cumsum(np.bincount(cells, minlength=len(pivots))))
    extents, reaches, cores = np.zeros((3, len(pivots)))
    for cell, (pivot, rows) in enumerate(zip(pivots, members, strict=False)):
        if len(rows) > K:
            offsets = points[rows] - pivot
            lengths = np.sort(np.linalg.norm(offsets, axis=1))
            extents[cell], reaches[cell] = lengths[-1], lengths[-1] + lengths[K]
            for probes in np.array_split(offsets[random.choice(len(rows), RADII_FOR_EACH_CELL)], 5):
                cores[cell] = max(cores[cell], np.partition(squares(probes, offsets), K)[:, K].max() ** 0.5)

    rows = random.choice(len(points), COUNTED_POINTS)
    to_pivots = squares(points[rows].astype(float), pivots.astype(float))
    to_own = to_pivots[np.arange(len(rows)), cells[rows]][:, None]
    apart = np.sqrt(squares(pivots.astype(float), pivots.astype(float)))[cells[rows]]
    is_own = np.arange(len(pivots)) == cells[rows][:, None]
    pgbj = np.sqrt(to_own) >= apart - extents - reaches
    pknn = to_pivots - to_own < 2 * apart * cores
    return (pgbj | is_own).sum(1).mean(), (pknn | is_own).sum(1).mean()


if __name__ == "__main__":
    data = load(Path(sys.argv[1]))
    for cells_wanted in map(int, sys.argv[2:]):
        by_pgbj, by_pknn = copies(data, cells_wanted, np.random.default_rng(0))
        print(f"{sys.argv[1]}, {cells_wanted} cells: PGBJ {by_pgbj:.1f}, PkNN {by_pknn:.2f}", flush=True)
