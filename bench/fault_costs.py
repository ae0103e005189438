#!/usr/bin/env python3
"""What each fault costs the main job: fault_costs.py WORK_DIR --data DIR [--nodes 32] [--repeats 3]

Runs the job undisturbed and under each fault, in turn. The first run is verified, and all others must
have its digest. Takes the options of main_job.py.
"""

import os
import re
import signal
import subprocess
import threading
import time

from main_job import Cluster, fresh_cluster, parse_options, settle
from trial import keep_report

#: Each fault, and the round in which it strikes. In round one it waits until the search is under way.
FAULTS = {"none": None, "kill": 3, "silence": 3, "slow": 1, "coordinator": 1, "head": 1}


def throttle(group: int, client: subprocess.Popen) -> None:
    """Lets the node run for a tenth of the time."""
    while client.poll() is None:
        os.killpg(group, signal.SIGSTOP)
        time.sleep(0.09)
        os.killpg(group, signal.SIGCONT)
        time.sleep(0.01)


def silence(group: int, client: subprocess.Popen) -> None:
    """As a destroyed machine, it closes no connection."""
    os.killpg(group, signal.SIGSTOP)
    client.wait()
    os.killpg(group, signal.SIGKILL)


def strike(fault: str, status: dict, client: subprocess.Popen) -> None:
    leader = status["jobs"][-1]["coordinator"]
    groups = {node["name"]: node["pid"] for node in status["nodes"]}
    victim = [pid for name, pid in groups.items() if name != leader][-1]
    if fault == "head":
        os.kill(status["ray"]["pid"], signal.SIGKILL)
    elif fault in ("kill", "coordinator"):
        os.killpg(groups[leader] if fault == "coordinator" else victim, signal.SIGKILL)
    else:
        (throttle if fault == "slow" else silence)(victim, client)


def time_job(cluster: Cluster, job_id: str, fault: str, calm_seconds: float, options: list[str]) -> float:
    started = time.monotonic()
    client = cluster.start("run", "points", "--job", job_id, *options, stderr=subprocess.PIPE)
    status, striker = None, None
    for line in client.stderr:
        status = status or cluster.status()
        ended = re.match(r"round (\d) .* done", line)
        if FAULTS[fault] and not striker and ended and int(ended[1]) + 1 >= FAULTS[fault]:
            delay = 0.4 * calm_seconds if FAULTS[fault] == 1 else 0
            (striker := threading.Timer(delay, strike, [fault, status, client])).start()
    if client.wait():
        raise SystemExit(f"job {job_id} did not commit")
    seconds = time.monotonic() - started
    if striker:
        striker.join()
    return seconds


def main() -> None:
    options = parse_options()
    digest, calm_seconds = None, 0.0
    if not options.data:
        raise SystemExit("name the input with --data; `python -m kestrel.datasets.cards 50e6 DIR` makes some")
    options.work.mkdir(parents=True)
    with fresh_cluster(options.work, options.nodes, options.kestrel) as cluster:
        cluster.call("ingest", "points", options.data)
        for job_id, fault in ((f"{fault}-{n}", fault) for n in range(options.repeats) for fault in FAULTS):
            settle(cluster)
            seconds = time_job(cluster, job_id, fault, calm_seconds, options.job_option)
            report = keep_report(cluster, job_id)
            if digest is None:
                cluster.call("verify", job_id)
            digest, calm_seconds = digest or report["digest"], seconds if fault == "none" else calm_seconds
            if report["digest"] != digest:
                raise SystemExit(f"job {job_id} has digest {report['digest']}, not {digest}")
            print(
                f"{job_id:14} {seconds:6.2f} s {seconds / calm_seconds - 1:+4.0%}, "
                f"{report['cpu_seconds_redone'] / report['cpu_seconds']:.1%} of {report['cpu_seconds']:.0f} CPU s "
                f"redone, replication {report['replication']:.2f}, straggler {report['straggler_ratio']:.2f}",
                flush=True,
            )
            cluster.call("delete", job_id)


if __name__ == "__main__":
    main()
