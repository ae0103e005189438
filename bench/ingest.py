#!/usr/bin/env python3
"""Ingest against the disk's own limit, and many slices at once against etcd.

    .venv/bin/python bench/ingest.py WORK_DIR INPUT --nodes 8     # one client
    .venv/bin/python bench/ingest.py WORK_DIR --slices 1000       # a small batch from each of many

The limit is the time to write and fsync as many bytes as both copies take, in plain files.
"""

import argparse
import os
import shutil
import statistics
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import kestrel
import numpy as np
from kestrel.cluster import etcd
from kestrel.cluster.catalog import catalog
from kestrel.cluster.config import Config

SLICE_ROWS = 1000
SLICES_PER_PROCESS = 50


def command(*arguments) -> None:
    subprocess.run(
        [sys.executable, "-m", "kestrel", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL
    )


def timed(work, *arguments) -> float:
    started = time.perf_counter()
    work(*arguments)
    return time.perf_counter() - started


def write_plainly(folder: Path, files: int, contents: bytes) -> None:
    def write(index: int) -> None:
        with open(folder / str(index), "wb") as file:
            file.write(contents)
            file.flush()
            os.fsync(file.fileno())

    folder.mkdir()
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(write, range(files)))


def one_client(folder: Path, source: Path, repeats: int) -> None:
    client, shares = kestrel.connect(folder), []
    for _ in range(repeats):
        seconds = timed(command, "ingest", "bench", source, "--cluster", folder)
        (batch,) = client.batches("bench")
        client.drop("bench", batch.name)
        while any(folder.glob("*/files/batch-*")):
            time.sleep(0.2)
        limit = timed(
            write_plainly, folder / "plain", 2 * batch.shards, os.urandom(batch.size // batch.shards)
        )
        shutil.rmtree(folder / "plain")
        shares.append(limit / seconds)
        print(f"{batch.points:,} points: ingest {seconds:.2f} s, plain files {limit:.2f} s")
    print(f"share of the disk's speed: {statistics.median(shares):.2f}")


def send_slices(folder: Path, parts: range, start_at: float) -> None:
    client = kestrel.connect(folder)

    def send(part: int) -> None:
        vectors = np.random.default_rng(part).standard_normal((SLICE_ROWS, 24), np.float32)
        time.sleep(max(0.0, start_at - time.time()))
        client.ingest("slices", vectors, ids=np.arange(SLICE_ROWS) + part * SLICE_ROWS)

    with ThreadPoolExecutor(len(parts)) as pool:
        list(pool.map(send, parts))


def many_slices(folder: Path, slices: int) -> None:
    groups = [range(slices)[at : at + SLICES_PER_PROCESS] for at in range(0, slices, SLICES_PER_PROCESS)]
    start_at = time.time() + 5
    with ProcessPoolExecutor(len(groups), get_context("spawn")) as pool:
        for sent in [pool.submit(send_slices, folder, group, start_at) for group in groups]:
            sent.result()
    print(f"{slices} slices at once: {time.time() - start_at:.1f} s")
    client = etcd.connect(Config.load(folder))
    print(f"snapshot: {timed(catalog.snapshot, client, 'slices'):.3f} s")
    shards = catalog.snapshot(client, "slices").shards
    for copy in (0, 1):
        load = Counter(shard.file.nodes[copy] for shard in shards).values()
        print(
            f"copy {copy + 1} of {len(shards)} shards: {min(load)} to {max(load)} on each of {len(load)} nodes"
        )
    entries = client.list("")
    print(f"etcd: {len(entries):,} keys, {sum(len(e.key) + len(str(e.value)) for e in entries):,} bytes")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("work", type=Path)
    parser.add_argument("input", type=Path, nargs="?")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--slices", type=int, default=1000)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    folder = arguments.work / f"ingest-{os.getpid()}"
    command("up", folder, "--nodes", arguments.nodes)
    try:
        if arguments.input:
            one_client(folder, arguments.input, arguments.repeats)
        else:
            many_slices(folder, arguments.slices)
    finally:
        command("down", folder)
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
