#!/usr/bin/env python3
"""Writes the plain shapes on which the planner's shares and prices are measured, so that no benchmark dataset sets them.

    .venv/bin/python bench/forecast_shapes.py FOLDER [ROWS]

Each is a cloud of a few dimensions, bent and turned into 24, with hashes for ids.
"""

import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

DIM = 24


def shapes(rng: np.random.Generator, rows: int) -> dict[str, np.ndarray]:
    """From even radii to very uneven ones."""

    def normal(*shape: int) -> np.ndarray:
        return rng.standard_normal(shape, np.float32)

    def mixture(count: int, dim: int, width: float, unevenness: float) -> np.ndarray:
        member = rng.integers(count, size=rows)
        widths = width * np.exp(unevenness * normal(count, 1))
        return normal(count, dim)[member] + widths[member] * normal(rows, dim)

    return {
        "cube": 2 * rng.random((rows, 7), np.float32),
        "bell": normal(rows, 11),
        "tails": normal(rows, 8) / np.sqrt(rng.chisquare(4, (rows, 1)) / 4),
        "lumps": mixture(300, 9, 0.5, 0.4),
        "grains": mixture(rows // 100, 8, 0.15, 0.8),
    }


def main() -> None:
    folder, rows = Path(sys.argv[1]), int(float(sys.argv[2])) if len(sys.argv) > 2 else 1_000_000
    rng = np.random.default_rng(0)
    for name, cloud in shapes(rng, rows).items():
        turned = cloud @ rng.standard_normal((cloud.shape[1], DIM)) / np.sqrt(cloud.shape[1])
        vectors = (turned + 0.2 * np.sin(2 * turned)).astype(np.float32)
        ids = np.arange(rows, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
        (folder / name).mkdir(parents=True, exist_ok=True)
        columns = {"id": ids, "vector": pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIM)}
        pq.write_table(pa.table(columns), folder / name / "part.parquet")


if __name__ == "__main__":
    main()
