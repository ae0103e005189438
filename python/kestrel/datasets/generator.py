"""What the made-up datasets share: ids, Parquet files and a command line."""

import argparse
from abc import ABC, abstractmethod
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel.core.command_line import Parser

DIM = 24
BOT_SHARE = 0.03
FRAUD_SHARE = 1e-5
BLOCK_ROWS = 1 << 16
SCHEMA = pa.schema({"id": pa.uint64(), "vector": pa.list_(pa.float32(), DIM)})


class Generator(ABC):
    """One seed's dataset. A range of rows needs only the seed, so each machine can make its own.

    The vectors' last bits depend on the processor and its threads, so compare digests only of jobs on the same files.
    """

    def __init__(self, seed: int = 0):
        self._seed = seed

    @abstractmethod
    def _transactions(self, random: np.random.Generator, rows: int) -> tuple[np.ndarray, np.ndarray]:
        """So many vectors, and whether each is a fraud."""

    def draw(self, start: int, stop: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The ids and vectors of rows `start` to `stop`, and whether each is a fraud."""
        vectors, is_fraud = self._transactions(np.random.default_rng([self._seed, 1, start]), stop - start)
        return _scramble(np.arange(start, stop, dtype=np.uint64)), vectors, is_fraud

    def batches(self, start: int, stop: int) -> Iterator[pa.RecordBatch]:
        """The rows from `start` to `stop`, a block at a time, so that memory stays small."""
        for first in range(start, stop, BLOCK_ROWS):
            ids, vectors, _ = self.draw(first, min(first + BLOCK_ROWS, stop))
            yield pa.record_batch(
                [ids, pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIM)], schema=SCHEMA
            )

    @classmethod
    def write(
        cls, folder: Path, rows: int, parts: int = 16, only: list[int] | None = None, seed: int = 0
    ) -> list[Path]:
        """Writes a Parquet file for each part, or for the parts in `only`, and returns their paths."""
        generator = cls(seed)
        folder.mkdir(parents=True, exist_ok=True)

        def write_part(part: int) -> Path:
            path = folder / f"part-{part:05}.parquet"
            settings = {"compression": "none", "use_dictionary": False, "write_statistics": False}
            with pq.ParquetWriter(path, SCHEMA, **settings) as writer:
                for batch in generator.batches(rows * part // parts, rows * (part + 1) // parts):
                    writer.write_batch(batch)
            return path

        with ThreadPoolExecutor() as pool:
            return list(pool.map(write_part, range(parts) if only is None else only))

    @classmethod
    def main(cls, description: str) -> None:
        """Writes the files that the command line asks for."""
        parser = Parser(description=description, formatter_class=argparse.RawTextHelpFormatter)
        parser.add_argument("rows", type=float)
        parser.add_argument("folder", type=Path)
        parser.add_argument("--parts", type=int, default=16)
        parser.add_argument("--only", type=int, nargs="+", metavar="PART")
        parser.add_argument("--seed", type=int, default=0)
        arguments = parser.parse_args()
        cls.write(arguments.folder, int(arguments.rows), arguments.parts, arguments.only, arguments.seed)


def gauss(random, scale, *shape: int) -> np.ndarray:
    """Normal float32 values of this shape, times `scale`."""
    return random.standard_normal(shape, np.float32) * np.asarray(scale, np.float32)


def popular(random, choices: int, rows: int) -> np.ndarray:
    """Choice i has odds of about 1 / (i + 5): Zipf's law, by inverting its integral."""
    return np.minimum(5 * ((choices + 5) / 5) ** random.random(rows) - 5, choices - 1).astype(np.intp)


def _scramble(rows: np.ndarray) -> np.ndarray:
    """Distinct ids that look random, as real ones may: each step can be undone."""
    rows = rows * np.uint64(0xD6E8FEB86659FD93)
    return rows ^ (rows >> np.uint64(32))
