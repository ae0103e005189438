#!/usr/bin/env python3
"""A night on many small batches with keys, on a stock etcd: what each step costs as the window grows.

    .venv/bin/python bench/many_batches.py WORK_DIR --batches 1200 12000

Each day has a batch from each of 400 hosts, and each batch replays a key of the day before. For each size it fills the
window, and then measures the last day: its ingests, its job, the readers, every host's export, a restore of etcd that
makes orphans of that day, and the expiry of the oldest one. Each answer is checked.

CPU time is in seconds, of the clients, the nodes and etcd. Memory is the peak of the largest process, in MB.
The last columns are etcd's transactions, the entries in its log, and the MB that it sent.
"""

import argparse
import contextlib
import datetime
import json
import multiprocessing
import os
import re
import resource
import shutil
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from main_job import KESTREL, Cluster, fresh_cluster
from scale import cpu_and_megabytes

ROWS = 10
_COUNTERS = (
    r'grpc_server_started_total\{grpc_method="Txn".*?\}',
    "etcd_server_proposals_committed_total",
    "etcd_network_client_grpc_sent_bytes_total",
)
_COLUMNS = (
    "seconds",
    "client CPU",
    "node CPU",
    "etcd CPU",
    "client MB",
    "node MB",
    "requests",
    "log",
    "sent MB",
)


def until(condition: Callable[[], object]) -> None:
    while not condition():
        time.sleep(0.5)


def free_url() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"http://127.0.0.1:{server.getsockname()[1]}"


class StockEtcd:
    """One member, with etcd's default limits."""

    def __init__(self, work: Path) -> None:
        self.url, self._peer, self._data = free_url(), free_url(), work / "etcd"
        peers = [f"--initial-cluster=default={self._peer}", f"--initial-advertise-peer-urls={self._peer}"]
        self._member, self._snapshot = [f"--data-dir={self._data}", *peers], str(work / "snapshot")
        self._start()

    def _start(self) -> None:
        urls = [f"--listen-client-urls={self.url}", f"--advertise-client-urls={self.url}"]
        command = ["etcd", *self._member, *urls, f"--listen-peer-urls={self._peer}"]
        self.process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        until(lambda: not self._ctl("endpoint", "health", check=False))

    def _ctl(self, *words: str, check: bool = True) -> int:
        return subprocess.run(
            ["etcdctl", f"--endpoints={self.url}", *words], capture_output=True, check=check
        ).returncode

    def close(self) -> None:
        self.process.kill()
        self.process.wait()

    def save(self) -> None:
        self._ctl("snapshot", "save", self._snapshot)

    def restore(self) -> None:
        self.close()
        shutil.rmtree(self._data)
        self._ctl("snapshot", "restore", self._snapshot, *self._member)
        self._start()

    def counters(self) -> list[float]:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{self.url}/metrics") as page:
            text = page.read().decode()
        return [float(re.findall(rf"(?m)^{name} (\S+)", text)[0]) for name in _COUNTERS]


@cache
def client() -> kestrel.Client:
    return kestrel.connect()


def day(number: int) -> str:
    return str(datetime.date(2027, 1, 1) + datetime.timedelta(number))


def batch(hosts: int, number: int) -> tuple[str, pa.Table]:
    random, keys = np.random.default_rng(number), np.arange(number * ROWS, (number + 1) * ROWS)
    keys[0] = (number - hosts) * ROWS + 1
    vectors = pa.FixedSizeListArray.from_arrays(random.standard_normal(ROWS * 8, np.float32), 8)
    table = pa.table({"id": [f"txn-{key}" for key in keys], "vector": vectors, "card_id": keys % 5000})
    return f"{day(number // hosts)}.host{number % hosts}", table


def ingest(hosts: int, number: int) -> None:
    name, table = batch(hosts, number)
    client().ingest("cards", table, batch=name, keep="card_id")


def export(work: Path, job: str, hosts: int, host: int) -> None:
    client().result(job).export(work / "shares" / str(host), slice=(host, hosts))


def with_peak(function: Callable[[int], None], number: int) -> int:
    function(number)
    return cpu_and_megabytes(os.getpid())[1]


class Meter:
    """Runs the clients, and prints a line for each step."""

    def __init__(self, cluster: Cluster, etcd: StockEtcd, clients: int) -> None:
        self._cluster, self._etcd, self._clients, self._client_peak = cluster, etcd, clients, 0

    def call(self, *words: str, code: int = 0) -> str:
        with subprocess.Popen(
            [KESTREL, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as child:
            said = "".join(child.stdout or ())
            _, status, usage = os.wait4(child.pid, 0)
        assert os.waitstatus_to_exitcode(status) == code, said[-2000:]
        self._client_peak = max(self._client_peak, usage.ru_maxrss >> 10)
        return said

    def each(self, function: Callable[[int], None], numbers: Sequence[int]) -> None:
        with ProcessPoolExecutor(self._clients, multiprocessing.get_context("spawn")) as pool:
            self._client_peak = max(pool.map(partial(with_peak, function), numbers), default=0)

    def _nodes(self) -> list[int]:
        pids = (node[name] for node in self._cluster.status()["nodes"] for name in ("pid", "worker_pid"))
        return [pid for pid in pids if os.path.exists(f"/proc/{pid}/cwd")]

    def _totals(self) -> np.ndarray:
        usage, etcd = resource.getrusage(resource.RUSAGE_CHILDREN), cpu_and_megabytes(self._etcd.process.pid)
        return np.array([time.monotonic(), usage.ru_utime + usage.ru_stime, etcd[0], *self._etcd.counters()])

    @contextlib.contextmanager
    def step(self, name: str, *, starts_nodes: bool = False) -> Iterator[None]:
        earlier = {pid: cpu_and_megabytes(pid)[0] for pid in ([] if starts_nodes else self._nodes())}
        for pid in earlier:
            Path(f"/proc/{pid}/clear_refs").write_text("5")  # Its peak of memory starts again.
        before, self._client_peak = self._totals(), 0
        yield
        seconds, clients, etcd, requests, entries, sent = self._totals() - before
        nodes = {pid: cpu_and_megabytes(pid) for pid in self._nodes()}
        cpu = sum(used - earlier.get(pid, 0) for pid, (used, _) in nodes.items())
        peak = max(megabytes for _, megabytes in nodes.values())
        times = "".join(f"{each:11.1f}" for each in (seconds, clients, cpu, etcd))
        counts = "".join(
            f"{each:11,.0f}" for each in (self._client_peak, peak, requests, entries, sent / 1e6)
        )
        print(f"{name:16}{times}{counts}", flush=True)


def night(work: Path, cluster: Cluster, etcd: StockEtcd, meter: Meter, hosts: int, days: range) -> None:
    """Ingests the last of these days, and ends with the expiry of the first."""
    job, rows = day(days[-1]), hosts * (len(days) * (ROWS - 1) + 1)
    run = (
        "run",
        "cards",
        f"--job={job}",
        f"--since={day(days[0])}",
        "--scores",
        "--on-repeat=first",
        "--afresh",
    )
    etcd.save()
    with meter.step("ingests"):
        meter.each(partial(ingest, hosts), range(days[-1] * hosts, days.stop * hosts))
    commands = {
        "batches": ("batches", "cards", "--json"),
        "run": run,
        "run again": run,
        "verify": ("verify", job),
        "outliers": ("outliers", job, "--by=card_id", f"--batch={job}*", "--top=5000"),
        "report": ("report", job, "--by=card_id", f"--batch={job}*", f"--output={work / job}.html"),
        "status": ("status",),
    }
    for name, words in commands.items():
        with meter.step(name):
            meter.call(*words)
    (shares := work / "shares").mkdir()
    with meter.step("exports"):
        meter.each(partial(export, work, job, hosts), range(hosts))
    keys = pq.read_table(list(shares.glob("*/*.parquet")), columns=["key"])["key"]
    assert len(keys) == len(keys.unique()) == rows, "the shares do not have each key once"
    shutil.rmtree(shares)

    cluster.call("down", cluster.folder)
    etcd.restore()
    with meter.step("start restored", starts_nodes=True):
        meter.call("up", str(cluster.folder))
    with meter.step("list orphans"):
        assert len(json.loads(meter.call("orphans", "--json"))) == hosts + 1
    with meter.step("refused run"):
        meter.call("run", "cards", "--job=early", "--detach", code=4)
    with meter.step("adopt"):
        meter.call("orphans", "adopt", "--all")
    assert len(client().batches("cards")) == len(days) * hosts
    meter.call("verify", job, "--quick")
    with meter.step("expire"):
        meter.call("expire", "cards", f"--batches-before={day(days[1])}")
    with meter.step("delete, collect"):
        meter.call("delete", job)
        folders = [Path(node["dir"], "files") for node in cluster.status()["nodes"]]
        until(lambda: len({name for each in folders for name in os.listdir(each)}) <= (len(days) - 1) * hosts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("work", type=Path, metavar="WORK_DIR", help="a new folder, which is removed afterwards")
    add("--batches", type=int, nargs="+", default=[1200, 12_000], help="the sizes of the window, ascending")
    add("--hosts", type=int, default=400, help="that each send a batch a day, and export a share")
    add("--nodes", type=int, default=4)
    add("--clients", type=int, default=4, help="the processes that take those hosts' turns")
    options = parser.parse_args()
    (work := options.work.absolute()).mkdir(parents=True)
    os.environ.update(KESTREL_CLUSTER=str(work / "cluster/cluster.toml"), OMP_NUM_THREADS="1")
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, work)
        etcd = stack.enter_context(contextlib.closing(StockEtcd(work)))
        cluster = stack.enter_context(fresh_cluster(work, options.nodes, layout=[f"--etcd={etcd.url}"]))
        meter, filled, hosts = Meter(cluster, etcd, options.clients), 0, options.hosts
        for expired, size in enumerate(options.batches):
            days = range(expired, expired + size // hosts)
            print(f"\n{f'{size:,} batches':16}" + "".join(f"{name:>11}" for name in _COLUMNS))
            with meter.step("earlier days"):
                meter.each(partial(ingest, hosts), range(filled * hosts, days[-1] * hosts))
            night(work, cluster, etcd, meter, hosts, days)
            filled = days.stop


if __name__ == "__main__":
    main()
