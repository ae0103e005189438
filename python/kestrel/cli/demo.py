"""`make demo`: make the `ledger` dataset, find every point's neighbours, and check a sample by brute force.

`make demo-cluster` does the same on a cluster, which it starts and stops.
"""

import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel.cluster.config import Config
from kestrel.cluster.processes import ProcessRegistry
from kestrel.datasets import ledger
from kestrel.verify import brute_force

ROWS = 1_000_000
K = 20
REGIONS = 16
NODES = 4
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


def _kestrel(*arguments: object) -> None:
    """In a process of its own, as a user would run it."""
    print("\n$ kestrel", *arguments, flush=True)
    if exit_code := subprocess.call([sys.executable, "-m", "kestrel", *map(str, arguments)]):
        sys.exit(exit_code)


def _on_a_cluster(folder: Path, data: Path, result: Path) -> None:
    _kestrel("up", folder, "--nodes", NODES)
    os.environ["KESTREL_CLUSTER"] = str(folder / "cluster.toml")
    try:
        _kestrel("ingest", "cards", data)
        _kestrel("run", "cards", "--job", "tonight", "--k", K)
        node = ProcessRegistry(Config.load(), "host0").find("node0")
        print(f"\n$ kill -9 -{node.pid}  # node0: a committed result must not need it")
        node.kill()
        _kestrel("export", "tonight", result)
        _kestrel("status")
    finally:
        _kestrel("down", folder)


def main() -> int:
    """Runs the demo in a temporary folder, and returns the exit code."""
    with tempfile.TemporaryDirectory(prefix="kestrel-demo-") as folder:
        data, result = Path(folder, "cards"), Path(folder, "neighbors")
        print(f"Making {ROWS:,} card transactions, {ledger.BOT_SHARE:.0%} of them from one bot.")
        ledger.write(data, ROWS)
        if "--cluster" in sys.argv:
            _on_a_cluster(Path(folder, "cluster"), data, result)
        else:
            _kestrel("knn", data, result, "--k", K, "--regions", REGIONS)
        print("\nChecking.", flush=True)
        return 0 if check_sample(data, result) else 1


if __name__ == "__main__":
    sys.exit(main())
