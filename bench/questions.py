#!/usr/bin/env python3
"""The time and the client's memory of each question that an analyst asks of a cluster's job, beside the job's own time.

    bench/questions.py FOLDER --points 12e6

FOLDER gets the data and a cluster. A second run finds the job there, and only asks the questions again.
"""

import argparse
import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from kestrel.cluster import web
from kestrel.cluster.config import Config
from kestrel.datasets.ledger import Ledger

DAYS, POINTS_PER_CARD = 30, 40


def timed(*arguments: object) -> tuple[float, float, float]:
    """A command's seconds, its CPU seconds and its peak MiB."""
    start = time.monotonic()
    process = subprocess.Popen(
        [sys.executable, "-m", "kestrel", *map(str, arguments)], stdout=subprocess.DEVNULL
    )
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, arguments
    return time.monotonic() - start, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024


def spent_by_nodes() -> np.ndarray:
    """The CPU seconds that all nodes have used so far, and the bytes that their stores have sent."""
    config = Config.load()
    pages = [
        web.fetch(config, (node.address, node.metrics_port), "/metrics") for node in config.nodes.values()
    ]
    lines, names = (
        "".join(pages).splitlines(),
        ["kestrel_cpu_seconds_total", "kestrel_store_bytes_sent_total"],
    )
    return np.array(
        [sum(float(line.split()[-1]) for line in lines if line.startswith(name)) for name in names]
    )


def ingest(ledger: Ledger, points: int) -> None:
    client = kestrel.connect()
    for day in range(DAYS):
        rows = pa.Table.from_batches(ledger.batches(points * day // DAYS, points * (day + 1) // DAYS))
        random = np.random.default_rng(day)
        cards = 4 * 10**15 + random.integers(points // POINTS_PER_CARD, size=len(rows))
        rows = rows.append_column("card_id", [cards]).append_column(
            "amount", [random.lognormal(3, 1, len(rows)).round(2)]
        )
        client.ingest("cards", rows, batch=f"day-{day}", keep=["card_id", "amount"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--points", type=lambda text: int(float(text)), default=12_000_000)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    cluster, late, ledger = options.folder / "cluster", options.folder / "late.parquet", Ledger(options.seed)
    timed("up", cluster, "--nodes", options.nodes)
    os.environ["KESTREL_CLUSTER"] = str(cluster / "cluster.toml")
    try:
        if not (client := kestrel.connect()).jobs():
            # A command would inherit this process's peak of memory.
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                pool.apply(ingest, (ledger, options.points))
        result = client.run("cards", "night", scores=True)
        pq.write_table(pa.Table.from_batches(ledger.batches(options.points, options.points + 1000)), late)
        card, job = 4 * 10**15, result.report["seconds"]
        print(
            f"The job took {job:.0f} s.\n\n| Command | Seconds | Of the job | Client's CPU seconds | MiB | Nodes' CPU seconds | MB sent |\n|---|---|---|---|---|---|---|"
        )
        for question in [
            "outliers --quiet",
            "outliers --quiet --by card_id",
            "outliers --quiet --by card_id --batch day-29 --where amount>100 --new-since night",
            "groups --members 1 --by card_id",
            f"explain --where card_id={card}",
            f"score {late}",
            "report --by card_id -o -",
        ]:
            command, *more = question.split()
            before = spent_by_nodes()
            seconds, cpu, memory = timed(command, "night", *more)
            nodes_cpu, sent = spent_by_nodes() - before
            print(
                f"| `{question}` | {seconds:.1f} | {seconds / job:.1%} | {cpu:.1f} | {memory:.0f} | {nodes_cpu:.1f} | {sent / 1e6:.1f} |",
                flush=True,
            )
    finally:
        timed("down", cluster)


if __name__ == "__main__":
    main()
