#!/usr/bin/env python3
"""Faiss's flat search, sharded over the workers of a Kestrel cluster, against a Kestrel job on that cluster.

    .venv/bin/pip install faiss-cpu
    .venv/bin/python bench/faiss_flat.py WORK_DIR INPUT

Faiss gets every advantage. Each worker holds the whole index and takes a share of the queries, so nothing is
merged. The fastest of several block sizes is used. Reading the input and building the index are not timed, and
its lists stay in memory. Kestrel is timed from submit to commit, with two copies of the result stored.
"""

import os
import statistics
import time
from pathlib import Path

import kestrel
import numpy as np
import pyarrow.parquet as pq
from kestrel.cluster import etcd
from kestrel.cluster.config import Config
from kestrel.cluster.host import ray_launch
from kestrel.cluster.membership import HEAD_KEY, members
from kestrel.cluster.processes import ProcessRegistry
from main_job import Cluster, fresh_cluster
from trial import parser_for, trial

K = 20
#: Queries and indexed points in each matrix product. The first pair is Faiss's default.
BLOCKS = [(4096, 1024), (1024, 256), (256, 1024), (256, 4096), (64, 4096)]
TUNING_QUERIES = 1024
COMPARED_ROWS = 1000


def load_on_worker(_config, _node, points: Path) -> None:
    import faiss

    faiss.omp_set_num_threads(1)
    faiss.cvar.distance_compute_blas_threshold = 1  # Or the few queries of the tuning take a far slower path.
    vectors = np.load(points, mmap_mode="r")
    # On the module, since nothing else lasts from one call to the next.
    faiss.held_index = faiss.IndexFlatL2(vectors.shape[1])
    faiss.held_index.add(vectors)


def search_on_worker(_config, _node, rows: range, blocks: tuple[int, int]) -> tuple[float, np.ndarray]:
    """The CPU seconds that these rows took, and the first few of their lists."""
    import faiss

    faiss.cvar.distance_compute_blas_query_bs, faiss.cvar.distance_compute_blas_database_bs = blocks
    queries, started = faiss.held_index.reconstruct_n(rows.start, len(rows)), time.process_time()
    _, lists = faiss.held_index.search(queries, K + 1)  # Faiss counts the point itself.
    return time.process_time() - started, lists[:COMPARED_ROWS]


class FlatSearch:
    """Drives the cluster's own Ray, as the launcher does."""

    def __init__(self, cluster: Cluster, points: Path) -> None:
        config = Config.load(cluster.folder)
        client = etcd.connect(config)
        head = client.get(HEAD_KEY).value
        registry = ProcessRegistry(config, head["host"])
        os.environ.update(ray_launch.environment(registry))
        import ray  # It reads the environment as it is imported.

        namespace = ray_launch.NAMESPACE_PREFIX + config.settings.id
        raylet = {"_temp_dir": str(registry.folder / "ray"), "_node_ip_address": registry.host.ip}
        ray.init(head["address"], namespace=namespace, log_to_driver=False, **raylet)
        self.ray, self._workers = ray, [ray.get_actor(member.worker) for member in members(client).values()]
        ray.get([worker.call.remote(load_on_worker, points) for worker in self._workers])

    def search(self, queries: int, blocks: tuple[int, int]) -> tuple[float, np.ndarray]:
        edges = np.linspace(0, queries, len(self._workers) + 1, dtype=int).tolist()
        shares = zip(self._workers, map(range, edges, edges[1:]), strict=True)
        found = self.ray.get([worker.call.remote(search_on_worker, rows, blocks) for worker, rows in shares])
        return sum(seconds for seconds, _ in found), found[0][1]


def main() -> None:
    parser = parser_for(__doc__, repeats=3)
    parser.add_argument("input", type=Path, metavar="INPUT", help="a folder of Parquet files")
    options = parser.parse_args()
    table = pq.read_table(options.input)
    ids = table["id"].to_numpy()

    theirs, ours = [], []
    with fresh_cluster(options.work, options.nodes) as cluster:
        points = cluster.folder / "points.npy"
        np.save(points, table["vector"].combine_chunks().flatten().to_numpy().reshape(len(ids), -1))
        cluster.call("ingest", "points", options.input)
        flat = FlatSearch(cluster, points)
        costs = {blocks: flat.search(TUNING_QUERIES * options.nodes, blocks)[0] for blocks in BLOCKS}
        print("CPU s by blocks:", {blocks: round(cost) for blocks, cost in costs.items()}, flush=True)
        for repeat in range(options.repeats):
            ours.append(trial(cluster, "points", f"kestrel-{repeat}"))
            started = time.monotonic()
            cpu_seconds, lists = flat.search(len(ids), min(costs, key=costs.get))
            theirs.append(time.monotonic() - started)
            print(f"faiss-{repeat}: {theirs[-1]:.2f} s, {cpu_seconds:.0f} CPU s", flush=True)
        flat.ray.shutdown()
        exact = kestrel.connect(cluster.folder).result("kestrel-0")
        right = sum(
            set(exact.neighbors(own).neighbors) <= set(ids[found].tolist())
            for own, found in zip(ids, lists, strict=False)
        )
    print(f"Faiss found the right neighbours for {right} of the first {len(lists)} points")
    print(f"Faiss {statistics.median(theirs):.2f} s, Kestrel {statistics.median(ours):.2f} s")


if __name__ == "__main__":
    main()
