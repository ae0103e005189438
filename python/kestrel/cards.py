"""Made-up card transactions, as 24-dimensional embeddings, for the demo, tests and benchmarks.

    python -m kestrel.cards 50e6 data/                        # every part
    python -m kestrel.cards 1.2e9 data/ --parts 400 --only 7  # one machine's slice

Most rows lie in the flat clouds of many merchants, a few of which are far busier than the rest.
A card-testing bot fills one tiny spot, partly with exact repeats, and rare frauds lie far from everything.
A part depends only on (rows, parts, seed, its number), so each machine can make its own.
"""

import argparse
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

DIM = 24
MERCHANTS = 20_000
TRADES = 200
HABITS = 9
BOT_SHARE = 0.03
BOT_REPEAT_SHARE = 1 / 3
FRAUD_SHARE = 1e-5
BLOCK_ROWS = 1 << 16
SCHEMA = pa.schema({"id": pa.uint64(), "vector": pa.list_(pa.float32(), DIM)})


class Cards:
    """One seed's merchants and bot."""

    def __init__(self, seed: int = 0):
        self._seed = seed
        random = np.random.default_rng([seed])
        trades = _gauss(random, 1, TRADES, DIM)
        self._centres = random.choice(trades, MERCHANTS) + _gauss(random, 0.25, MERCHANTS, DIM)
        # A merchant's customers differ in a few habits, each weaker than the last.
        strengths = 0.25 * 0.85 ** np.arange(HABITS) / DIM**0.5
        has_habit = np.arange(HABITS) < random.integers(3, HABITS + 1, (MERCHANTS, 1))
        self._habits = _gauss(random, (strengths * has_habit)[..., None], MERCHANTS, HABITS, DIM)
        self._bot_spot = self._purchases(random, 1)
        self._bot_habits = _gauss(random, 1e-3 / DIM**0.5, 4, DIM)
        self._bot_scripts = self._bot_tries(random, 100)

    def draw(self, start: int, stop: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The ids and vectors of rows `start` to `stop`, and whether each is a fraud."""
        random, rows = np.random.default_rng([self._seed, 1, start]), stop - start
        vectors, luck = self._purchases(random, rows), random.random(rows)
        is_bot, is_repeat, is_fraud = (
            luck < BOT_SHARE,
            luck < BOT_SHARE * BOT_REPEAT_SHARE,
            luck > 1 - FRAUD_SHARE,
        )
        vectors[is_bot] = self._bot_tries(random, is_bot.sum())
        vectors[is_repeat] = self._bot_scripts[_popular(random, len(self._bot_scripts), is_repeat.sum())]
        vectors[is_fraud] += _gauss(random, 0.5, is_fraud.sum(), DIM)
        return _scramble(np.arange(start, stop, dtype=np.uint64)), vectors, is_fraud

    def batches(self, start: int, stop: int) -> Iterator[pa.RecordBatch]:
        for first in range(start, stop, BLOCK_ROWS):
            ids, vectors, _ = self.draw(first, min(first + BLOCK_ROWS, stop))
            yield pa.record_batch(
                [ids, pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIM)], schema=SCHEMA
            )

    def _purchases(self, random, rows: int) -> np.ndarray:
        merchants = _popular(random, MERCHANTS, rows)
        offsets = _gauss(random, 1, rows, 1, HABITS) @ self._habits[merchants]
        return self._centres[merchants] + offsets[:, 0] + _gauss(random, 0.003, rows, DIM)

    def _bot_tries(self, random, rows: int) -> np.ndarray:
        return self._bot_spot + _gauss(random, 1, rows, len(self._bot_habits)) @ self._bot_habits


def _gauss(random, scale, *shape: int) -> np.ndarray:
    return random.standard_normal(shape, np.float32) * np.asarray(scale, np.float32)


def _popular(random, choices: int, rows: int) -> np.ndarray:
    """Choice i has odds of about 1 / (i + 5): Zipf's law, by inverting its integral."""
    return np.minimum(5 * ((choices + 5) / 5) ** random.random(rows) - 5, choices - 1).astype(np.intp)


def _scramble(rows: np.ndarray) -> np.ndarray:
    """Distinct ids that look random, as real ones may: each step can be undone."""
    rows = rows * np.uint64(0xD6E8FEB86659FD93)
    return rows ^ (rows >> np.uint64(32))


def write(
    folder: Path, rows: int, parts: int = 16, only: list[int] | None = None, seed: int = 0
) -> list[Path]:
    """Writes a Parquet file for each part, or for the parts in `only`, and returns their paths."""
    cards = Cards(seed)
    folder.mkdir(parents=True, exist_ok=True)

    def write_part(part: int) -> Path:
        path = folder / f"part-{part:05}.parquet"
        settings = {"compression": "none", "use_dictionary": False, "write_statistics": False}
        with pq.ParquetWriter(path, SCHEMA, **settings) as writer:
            for batch in cards.batches(rows * part // parts, rows * (part + 1) // parts):
                writer.write_batch(batch)
        return path

    with ThreadPoolExecutor() as pool:
        return list(pool.map(write_part, range(parts) if only is None else only))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("rows", type=float)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--parts", type=int, default=16)
    parser.add_argument("--only", type=int, nargs="+", metavar="PART")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    write(arguments.folder, int(arguments.rows), arguments.parts, arguments.only, arguments.seed)


if __name__ == "__main__":
    main()
