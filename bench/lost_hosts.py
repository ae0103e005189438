#!/usr/bin/env python3
"""Replication when a whole host is lost, in each stage of a job in turn.

    .venv/bin/python bench/lost_hosts.py WORK_DIR INPUT --nodes 48 --hosts 24

The host of the first task to begin a stage is killed, with its supervisor, its nodes, and any member of etcd or
head of Ray. It stays down until the job has committed. Every job must have the digest of the calm one.
"""

import argparse
import contextlib
import os
import signal
import sys
import time
from pathlib import Path

from main_job import KESTREL, Cluster
from trial import headline, keep_report


def groups_of(status: dict, host: dict) -> set[int]:
    """The process groups of everything that runs on a host, its supervisor's among them."""
    pids = [host["pid"], host["raylet_pid"], host["etcd_pid"]]
    for server in [*status["nodes"], status["ray"]]:
        if host["name"] in (server.get("host"), server.get("head")):
            pids += [server["pid"], server.get("worker_pid")]
    return {os.getpgid(pid) for pid in pids if pid}


def whole_status(cluster: Cluster, nodes: int) -> dict:
    """Starts what is down, and waits for every worker."""
    cluster.call("up", cluster.folder)
    while True:
        status = cluster.status()
        if sum(bool(node["worker_pid"]) for node in status["nodes"]) == nodes:
            return status
        time.sleep(1)


def lose_host(cluster: Cluster, status: dict, point: Path, job_id: str) -> str:
    """Runs the job, and returns the name of the host that came to the failpoint first."""
    groups = {host["name"]: groups_of(status, host) for host in status["hosts"]}
    point.touch()
    client = cluster.start("run", "points", "--job", job_id, "--quiet")
    while not (claims := list(point.parent.glob(f"{point.name}.*"))):
        if client.poll() is not None:
            sys.exit(f"job {job_id} ended before {point.name}")
        time.sleep(0.005)
    held = os.getpgid(int(claims[0].suffix[1:]))
    victim = next(host for host in groups if held in groups[host])
    for sent in (signal.SIGSTOP, signal.SIGKILL):
        for group in groups[victim]:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group, sent)
    claims[0].unlink()
    if client.wait():
        sys.exit(f"job {job_id} did not commit")
    return victim


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("work", type=Path, metavar="WORK_DIR", help="the jobs' reports are left in it")
    parser.add_argument("input", type=Path, metavar="INPUT")
    parser.add_argument("--nodes", type=int, default=48, help="of one core and 4 GiB each")
    parser.add_argument("--hosts", type=int, default=24)
    parser.add_argument("--stages", nargs="+", help="by default, all that the calm job had")
    options = parser.parse_args()
    (failpoints := options.work.absolute() / "failpoints").mkdir(parents=True)
    os.environ["KESTREL_FAILPOINTS"] = str(failpoints)
    cluster = Cluster(KESTREL, options.work.absolute() / "cluster")
    try:
        layout = ("--nodes", options.nodes, "--hosts", options.hosts, "--cores", 1, "--memory", "4GiB")
        cluster.call("up", cluster.folder, *layout)
        cluster.call("ingest", "points", options.input)
        cluster.call("run", "points", "--job", "calm", "--quiet")
        calm = keep_report(cluster, "calm")
        print(headline("calm", calm["seconds"], calm), flush=True)
        cluster.call("verify", "calm", "--here")
        for stage in options.stages or dict.fromkeys(span["task"]["stage"] for span in calm["timeline"]):
            status = whole_status(cluster, options.nodes)
            victim = lose_host(cluster, status, failpoints / f"task.{stage}.start", stage)
            report = keep_report(cluster, stage)
            print(f"{headline(stage, report['seconds'], report)}; lost {victim}", flush=True)
            if report["digest"] != calm["digest"]:
                sys.exit("the digests differ")
            cluster.call("delete", stage)
    finally:
        cluster.call("down", cluster.folder)


if __name__ == "__main__":
    main()
