#!/usr/bin/env python3
"""Many nodes, or many points, on one machine: a calm job, then one that loses a whole host in round three.

    .venv/bin/python bench/scale.py WORK_DIR INPUT --nodes 400 --hosts 40 --lean

Both are verified, and must have one digest. The cluster's folder is left behind, for its logs.
"""

import argparse
import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from main_job import KESTREL, Cluster, settle
from trial import headline, keep_report


def timed(cluster: Cluster, *arguments) -> None:
    started = time.monotonic()
    cluster.call(*arguments)
    print(f"{arguments[0]} {time.monotonic() - started:.1f} s", flush=True)


def cpu_and_megabytes(pid: int) -> tuple[float, int]:
    """CPU seconds so far, and the peak of resident memory."""
    stat, status = (Path(f"/proc/{pid}/{name}").read_text() for name in ("stat", "status"))
    ticks = sum(map(int, stat.rsplit(")")[-1].split()[11:13]))
    return ticks / os.sysconf("SC_CLK_TCK"), int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


@contextlib.contextmanager
def peaks(folder: Path) -> Iterator[dict]:
    """The most that the whole machine used meanwhile."""
    found, done = {"disk": 0, "threads": 0, "memory": 0}, threading.Event()

    def sample() -> None:
        while not done.wait(0.25):
            total, _, available = map(int, re.findall(r"\d+", Path("/proc/meminfo").read_text())[:3])
            now = {
                "disk": shutil.disk_usage(folder).used,
                "threads": int(Path("/proc/loadavg").read_text().split()[3].split("/")[1]),
                "memory": 1024 * (total - available),
            }
            found.update({name: max(found[name], value) for name, value in now.items()})

    threading.Thread(target=sample, daemon=True).start()
    yield found
    done.set()


def last_host_groups(status: dict) -> list[int]:
    host = status["hosts"][-1]
    nodes = [node["pid"] for node in status["nodes"] if node["host"] == host["name"]]
    return [os.getpgid(pid) for pid in (host["pid"], host["raylet_pid"], *nodes)]


def run(cluster: Cluster, job_id: str, doomed: list[int]) -> float:
    started = time.monotonic()
    client = cluster.start("run", "points", "--job", job_id, stderr=subprocess.PIPE)
    with open(cluster.folder.with_name(f"{job_id}.log"), "w", buffering=1) as log:
        for line in client.stderr:
            log.write(f"{time.monotonic() - started:.1f} {line}")
            while doomed and re.match(r"round [23] .* done", line):
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(doomed.pop(0), signal.SIGKILL)
    if client.wait():
        sys.exit(f"job {job_id} did not commit: see {log.name}")
    return time.monotonic() - started


def measure(cluster: Cluster, job_id: str, disk_before: int, input_bytes: int) -> str:
    """Prints the job's figures, and returns its digest."""
    settle(cluster)
    status = cluster.status()
    pids = {node["name"]: node["worker_pid"] for node in status["nodes"]}
    control = {"head": status["ray"]["pid"]} | {f"etcd@{m['host']}": m["pid"] for m in status["etcd"]}
    before = {name: cpu_and_megabytes(pid)[0] for name, pid in (pids | control).items()}
    with peaks(cluster.folder) as peak:
        seconds = run(cluster, job_id, last_host_groups(status) if job_id == "stormy" else [])
    report = keep_report(cluster, job_id)
    print(
        f"{headline(job_id, seconds, report)}; peak {peak['threads']} threads, "
        f"{peak['memory'] >> 30} GiB, disk {(peak['disk'] - disk_before) / input_bytes:.2f} x input"
    )
    for name, pid in ({report["coordinator"]: pids[report["coordinator"]]} | control).items():
        with contextlib.suppress(FileNotFoundError):  # It has been replaced.
            cpu, megabytes = cpu_and_megabytes(pid)
            print(
                f"  {name if name in control else 'coordinator'} {cpu - before[name]:.1f} CPU s {megabytes} MiB"
            )
    return report["digest"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("work", type=Path, metavar="WORK_DIR")
    parser.add_argument("input", type=Path, metavar="INPUT", help="uncompressed Parquet files")
    parser.add_argument("--nodes", type=int, default=400, help="of one core and 4 GiB each")
    parser.add_argument("--hosts", type=int, default=40, help="more than five")
    parser.add_argument("--export", type=Path, metavar="DIR", help="time the read-out too")
    parser.add_argument(
        "--lean", action="store_true", help="to save memory, verify in the client and restart between jobs"
    )
    options = parser.parse_args()
    verify = ["verify", "--here"] if options.lean else ["verify"]
    options.work.mkdir(parents=True)
    cluster = Cluster(KESTREL, options.work.absolute() / "cluster")
    sizes = (
        shutil.disk_usage(options.work).used,
        sum(f.stat().st_size for f in options.input.glob("*.parquet")),
    )
    try:
        layout = ("--nodes", options.nodes, "--hosts", options.hosts, "--cores", 1, "--memory", "4GiB")
        timed(cluster, "up", cluster.folder, *layout)
        timed(cluster, "ingest", "points", options.input)
        calm = measure(cluster, "calm", *sizes)
        timed(cluster, *verify, "calm")
        cluster.call("delete", "calm")
        while any(cluster.folder.glob("*/files/job-*")):
            time.sleep(0.5)
        if options.lean:
            cluster.call("down", cluster.folder)
        if measure(cluster, "stormy", *sizes) != calm:
            sys.exit("the digests differ")
        timed(cluster, *verify, "stormy")
        if options.export:
            timed(cluster, "export", "stormy", options.export)
        print("same digest", flush=True)
    finally:
        cluster.call("down", cluster.folder)


if __name__ == "__main__":
    main()
