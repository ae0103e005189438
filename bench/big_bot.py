#!/usr/bin/env python3
"""Copies a dataset, with most of its points replaced by one bot's. Time it with hard_data.py.

    .venv/bin/python bench/big_bot.py INPUT OUT                # the bot repeats one vector
    .venv/bin/python bench/big_bot.py INPUT OUT --jitter 1e-3  # it varies, in a few dimensions

The bot sits on the dataset's first point, and its rows are scattered among the others.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq


def vectors_of(batch: pa.RecordBatch) -> np.ndarray:
    return batch["vector"].flatten().to_numpy().reshape(len(batch), -1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("input", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--share", type=float, default=0.72, help="of the rows (default: 36M of 50M)")
    parser.add_argument("--jitter", type=float, default=0.0, help="the standard deviation along each axis")
    parser.add_argument("--axes", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()

    parts = sorted(options.input.glob("*.parquet"))
    spot = vectors_of(next(pq.ParquetFile(parts[0]).iter_batches(1)))[0]
    directions = np.random.default_rng([options.seed]).standard_normal((len(spot), options.axes))
    axes = options.jitter * np.linalg.qr(directions)[0].T

    def copy(number: int, part: Path) -> None:
        random, source = np.random.default_rng([options.seed, 1, number]), pq.ParquetFile(part)
        schema, settings = source.schema_arrow, {"compression": "none", "use_dictionary": False}
        with pq.ParquetWriter(options.out / part.name, schema, **settings) as writer:
            for batch in source.iter_batches():
                vectors, is_bot = vectors_of(batch).copy(), random.random(len(batch)) < options.share
                offsets = np.einsum("na,ad->nd", random.standard_normal((is_bot.sum(), options.axes)), axes)
                vectors[is_bot] = spot + offsets
                column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), len(spot))
                writer.write_batch(pa.record_batch([batch["id"], column], schema=schema))

    options.out.mkdir(parents=True)
    with ThreadPoolExecutor() as pool:
        list(pool.map(copy, range(len(parts)), parts))


if __name__ == "__main__":
    main()
