"""`make demo`: make card-like data, find every point's neighbours, and check a sample by brute force."""

import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel import brute_force, cards, cli

ROWS = 1_000_000
K = 20
REGIONS = 16
SAMPLE = 200


def check_sample(data: Path, result: Path, k: int = K) -> bool:
    """Compares random rows of a result, and its loneliest, with brute force, and says what it found."""
    points, lists = pq.read_table(data).sort_by("id"), pq.read_table(result).sort_by("id")
    ids = points["id"].to_numpy()
    if not np.array_equal(ids, lists["id"].to_numpy()):
        print("WRONG: the result does not have exactly one row for each point")
        return False
    vectors, found, distances = (
        _matrix(points["vector"]),
        _matrix(lists["neighbors"]),
        _matrix(lists["distances"]),
    )
    loneliest = np.argsort(-distances[:, -1])[:5]
    rows = np.concatenate([loneliest, np.random.default_rng().choice(len(ids), SAMPLE - len(loneliest))])

    def is_right(rows: np.ndarray) -> bool:
        true_ids, true_distances = brute_force.neighbors(ids, vectors, k, rows)
        return np.array_equal(found[rows], true_ids) and np.array_equal(distances[rows], true_distances)

    with ThreadPoolExecutor() as pool:
        if not all(pool.map(is_right, np.array_split(rows, 4))):
            print("WRONG: some lists differ from brute force")
            return False
    print(
        f"All {len(ids):,} points have a list, and {len(rows)} sampled lists equal brute force, bit for bit."
    )
    print(f"The usual distance to the {k}th neighbour is {np.median(distances[:, -1]):.2f}. The loneliest:")
    for row in loneliest:
        print(f"  id {ids[row]:>20}  {distances[row, -1]:.2f}")
    return True


def _matrix(lists: pa.ChunkedArray) -> np.ndarray:
    return lists.combine_chunks().flatten().to_numpy().reshape(len(lists), -1)


def main() -> int:
    with tempfile.TemporaryDirectory(prefix="kestrel-demo-") as folder:
        data, result = Path(folder, "cards"), Path(folder, "neighbors")
        print(f"Making {ROWS:,} card transactions, {cards.BOT_SHARE:.0%} of them from one bot.")
        cards.write(data, ROWS)
        command = ["knn", str(data), str(result), "--k", str(K), "--regions", str(REGIONS)]
        print("\n$ kestrel", *command, flush=True)
        if exit_code := cli.main(command):
            return exit_code
        print("\nChecking.", flush=True)
        return 0 if check_sample(data, result) else 1


if __name__ == "__main__":
    sys.exit(main())
