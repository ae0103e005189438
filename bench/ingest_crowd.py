"""Hundreds of machines ingest at once, while the three hosts of etcd share one core with their own ingests.

    python bench/ingest_crowd.py /tmp/crowd 400 --thieves 1

The three hosts are real, and each ingests 300 MB on the first core. The other machines are the stand-ins of
`etcd_load.py`, on the other cores. Each is also a member with a real store, and ingests a few rows by the real code.
"""

import argparse
import contextlib
import multiprocessing
import os
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from multiprocessing.queues import SimpleQueue
from multiprocessing.synchronize import Barrier
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from etcd_load import SETTLING_SECONDS, counters, for_stand_ins, stand_in
from kestrel import _native
from kestrel.cluster import config as cluster_file
from kestrel.cluster import topology
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Session, connect, server
from kestrel.cluster.etcd.members import DESIRED_MEMBERS
from kestrel.cluster.membership import NODES, WORKERS
from kestrel.cluster.processes import as_flags
from kestrel.cluster.schema import FORMAT
from kestrel.cluster.storage import upload
from kestrel.cluster.storage.ingest import ingest
from kestrel.core.background import keep_running
from kestrel.core.system import allow_many_connections
from kestrel.errors import KestrelError
from kestrel.io import inputs

DIM = 24
HOST_ROWS, STAND_IN_ROWS = 3_000_000, 2_000
#: What a real machine's rows would be cut into.
SHARDS = 6
ADDRESS = "127.0.0.1"
#: Their consecutive pids make them ask different members first.
PROCESSES = 12
JOINING_SECONDS, REPORT_SECONDS = 90, 20


def write_slice(folder: Path, number: int, rows: int, has_keys: bool = False) -> Path:
    """One machine's input."""
    ids = pa.array(np.arange(rows) + number * rows)
    values = np.random.default_rng(number).random(rows * DIM, np.float32)
    vectors = pa.FixedSizeListArray.from_arrays(values, DIM)
    table = pa.table({"id": ids.cast(pa.string()) if has_keys else ids, "vector": vectors})
    pq.write_table(table, path := folder / f"{rows}-{number}.parquet", use_dictionary=False)
    return path


def join(config: Config, number: int, machines: int) -> tuple[_native.StoreServer, list[Session]]:
    """Starts a stand-in, and makes it a member."""
    name, secrets = f"machine{number}", config.secrets
    (folder := config.path.parent / name).mkdir()
    certificate, key = secrets.identity(ADDRESS)
    store = _native.StoreServer(
        str(folder),
        listen=f"{ADDRESS}:0",
        node=name,
        cluster=config.settings.id,
        write_token=secrets.token,
        read_token=secrets.read_token,
        ca_pem=secrets.authority,
        cert_pem=certificate,
        key_pem=key,
        threads=1,
    )
    store.set_serving(True)
    endpoint = f"{ADDRESS}:{store.port}"
    node, worker = sessions = stand_in(config, number, machines, threading.Event())
    record = {"host": name, "endpoint": endpoint, "pid": 0, "dir": str(folder), "cores": 1, "memory": 3 << 30}
    record |= {"config": str(config.path), "copyset": str(number // 8), "rack": "", "file": ""}
    record |= {"copies": 2, "copy_racks": 1, "spare_cores": 0, "format": FORMAT}
    incarnation = node.etcd.put(NODES + name, record, node.id)
    worker.etcd.put(WORKERS + name, {"actor": name, "pid": 0, "incarnation": incarnation}, worker.id)
    return store, sessions


def topology_of(real: Config, machines: int) -> topology.Topology:
    """A record of the size that so many machines would have."""
    host, node, hosts, nodes = real.hosts["host0"], real.nodes["node0"], {}, {}
    for number in range(machines):
        name, address = f"machine{number}", f"127.0.{number // 250}.{number % 250 + 1}"
        hosts[name] = replace(host, name=name, address=address, dir=host.dir.with_name(name))
        nodes[name] = replace(node, name=name, host=name, address=address, dir=node.dir.with_name(name))
    return topology.Topology(hosts, nodes)


def crowd(arguments: argparse.Namespace, first: int, start: Barrier, news: "SimpleQueue[list[str]]") -> None:
    """Runs one process's share of the stand-ins, and reports what became of their ingests and leases."""
    sys.setswitchinterval(1)  # Or hundreds of threads that wait for the GIL each wake 200 times a second.
    real = Config.load(arguments.folder)
    cluster_file.CONTROL_HOSTS = len(real.hosts)  # No stand-in is to be asked as if it were a member.
    config = for_stand_ins(real, arguments.machines)
    connect(config).put(DESIRED_MEMBERS, connect(real).list(DESIRED_MEMBERS)[0].value)
    connect(config).put(topology.KEY, topology_of(real, arguments.machines).encode())
    upload.shard_bounds = lambda rows, *_: [rows * index // SHARDS for index in range(SHARDS + 1)]
    numbers = range(first, arguments.machines, PROCESSES)
    paths = [write_slice(arguments.folder, number, STAND_IN_ROWS, arguments.keys) for number in numbers]
    machines = [join(config, number, arguments.machines) for number in numbers]

    def add(path: Path) -> str:
        try:
            with inputs.opened(path, None) as source:
                ingest(config, connect(config), "slices", source)
        except KestrelError as error:
            return str(error).partition(": ")[0]
        return "acknowledged"

    start.wait()
    start.wait()
    with ThreadPoolExecutor(len(paths)) as pool:
        endings = list(pool.map(add, paths))
    news.put(endings)
    start.wait()
    news.put(["lease lost" for _, sessions in machines for session in sessions if session.lost])
    os._exit(0)  # Hundreds of threads are waiting for etcd.


def measure(arguments: argparse.Namespace, pinned: list[str], stack: contextlib.ExitStack) -> None:
    """Prints the time of all the ingests, their endings, and what they cost etcd's members together."""
    config, spawning = Config.load(arguments.folder), multiprocessing.get_context("spawn")
    start, news = spawning.Barrier(PROCESSES + 1), spawning.SimpleQueue()
    for first in range(PROCESSES):
        spawning.Process(target=crowd, args=(arguments, first, start, news), daemon=True).start()
    paths = [
        write_slice(arguments.folder, number, arguments.host_rows) for number in range(len(config.hosts))
    ]
    start.wait(JOINING_SECONDS)
    print("all have joined", flush=True)
    time.sleep(SETTLING_SECONDS)
    before = sum((counters(config, host) for host in config.hosts), Counter[str]())
    for _ in range(arguments.thieves):
        stack.callback(subprocess.Popen([*pinned, "-c", "while True: pass"], start_new_session=True).kill)
    began, command = time.monotonic(), [*pinned, "-m", "kestrel", "ingest", f"--cluster={config.path}", "own"]
    own = [subprocess.Popen([*command, path], stdout=subprocess.DEVNULL) for path in paths]
    start.wait()

    def report() -> None:
        spent = sum((counters(config, host) for host in config.hosts), Counter[str]()) - before
        print(f"after {time.monotonic() - began:.0f} s:", dict(spent), flush=True)

    keep_running("report", report, has_ended := threading.Event(), REPORT_SECONDS)
    endings = Counter(ending for _ in range(PROCESSES) for ending in news.get())
    print(f"the stand-ins took {time.monotonic() - began:.0f} s:", dict(endings))
    has_ended.set()
    report()
    endings.update(f"a host's exit code {process.wait()}" for process in own)
    start.wait()
    endings.update(ending for _ in range(PROCESSES) for ending in news.get())
    print(f"all took {time.monotonic() - began:.0f} s:", dict(endings))


def main() -> None:
    """Starts the cluster, measures once, and stops it."""
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("machines", type=int)
    parser.add_argument("--thieves", type=int, default=0, help="busy loops on etcd's core")
    parser.add_argument("--host-rows", type=int, default=HOST_ROWS, help="what each host of etcd ingests")
    parser.add_argument("--keys", action="store_true", help="give the stand-ins' rows ids of text")
    arguments = parser.parse_args()
    core, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    allow_many_connections()
    pinned = ["taskset", "-c", str(core), sys.executable]
    with contextlib.ExitStack() as stack:
        kestrel = [sys.executable, "-m", "kestrel"]
        stack.callback(subprocess.run, [*kestrel, "down", arguments.folder], capture_output=True)
        subprocess.run([*kestrel, "up", arguments.folder, "--nodes=3"], check=True, capture_output=True)
        # The members start again, with the options that they would have among so many hosts.
        subprocess.run([*kestrel, "down", arguments.folder], check=True, capture_output=True)
        flags = " ".join(as_flags(server.election_options(arguments.machines)))
        (wrapper := arguments.folder / "etcd").write_text(
            f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" {flags}\n'
        )
        wrapper.chmod(0o755)
        os.environ.update(server.member_env(arguments.machines))
        os.environ["PATH"] = f"{arguments.folder}{os.pathsep}{os.environ['PATH']}"
        subprocess.run([*pinned, "-m", "kestrel", "up", arguments.folder], check=True, capture_output=True)
        measure(arguments, pinned, stack)


if __name__ == "__main__":
    main()
