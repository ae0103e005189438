#!/usr/bin/env python3
"""The main job: seconds from submit to commit, on a cluster that may lose a node or a rack in round three.

    .venv/bin/python bench/main_job.py WORK_DIR --points 50e6 --nodes 32 --kill
    .venv/bin/python bench/main_job.py WORK_DIR --data INPUT --nodes 40 --racks 8 --kill --calm-too
    .venv/bin/python bench/main_job.py WORK_DIR --data INPUT --nodes 40 --kill --preempt 9 19 29 39 --every 20

It uses only the public commands, so the same file can time any commit: see --kestrel. Every run is
verified. The last line of the output is the median time, in seconds.
"""

import argparse
import contextlib
import glob
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

KESTREL = Path(sys.executable).with_name("kestrel")
NOTICE_SECONDS = 30


class Cluster:
    def __init__(self, kestrel: Path, folder: Path) -> None:
        self._kestrel = kestrel
        self._env = {**os.environ, "KESTREL_CLUSTER": str(folder / "cluster.toml")}
        self.folder = folder

    def start(self, *arguments, stderr=None) -> subprocess.Popen:
        command = [self._kestrel, *map(str, arguments)]
        return subprocess.Popen(command, env=self._env, stdout=subprocess.PIPE, stderr=stderr, text=True)

    def call(self, *arguments) -> str:
        process = self.start(*arguments)
        output, _ = process.communicate()
        if process.returncode:
            sys.exit(f"kestrel {arguments[0]} failed with exit code {process.returncode}\n{output}")
        return output

    def status(self) -> dict:
        return json.loads(self.call("status", "--json"))


@contextlib.contextmanager
def fresh_cluster(
    work: Path, nodes: int, kestrel: Path = KESTREL, layout: Sequence[str] = ()
) -> Iterator[Cluster]:
    cluster = Cluster(kestrel, work.absolute() / "cluster")
    try:
        cluster.call("up", cluster.folder, "--nodes", nodes, "--cores", 1, "--memory", "4GiB", *layout)
        yield cluster
    finally:
        cluster.call("down", cluster.folder)
        shutil.rmtree(cluster.folder, ignore_errors=True)


def kill_in_round_three(cluster: Cluster, job_id: str, client: subprocess.Popen) -> str | None:
    """Kills the node that has sent most across borders, unless it is the coordinator, and returns its name.

    The cue is that round's first file, or else the line with which `run` ends round two. The line comes by
    way of etcd, and if a busy disk stalls that, only after the job.
    """
    due, nodes = threading.Event(), []

    def follow() -> None:
        for line in client.stderr:
            if re.match(r"round [23] .* done", line):
                due.set()
            if line.startswith("kestrel:"):
                print(line, end="", file=sys.stderr)

    threading.Thread(target=follow, daemon=True).start()
    while not nodes and client.poll() is None:
        status = cluster.status()
        if coordinator := next(
            (job.get("coordinator") for job in status["jobs"] if job["id"] == job_id), None
        ):
            nodes = [node for node in status["nodes"] if node["name"] != coordinator]

    def files(node: dict, kind: str) -> list[Path]:
        found = glob.glob(f"files/job-*/{kind}-*.arrow", root_dir=node["dir"])
        return [Path(node["dir"], name) for name in found]

    while client.poll() is None:
        if due.wait(0.05) or any(
            files(node, kind) for node in nodes[-4:] for kind in ("refinements", "answers")
        ):
            victim = max(nodes, key=lambda node: sum(path.stat().st_size for path in files(node, "support")))
            os.killpg(victim["pid"], signal.SIGKILL)
            return victim["name"]
    return None


def destroy_in_round(hosts: list[dict], at_round: int, client: subprocess.Popen, status: dict) -> str | None:
    """Kills the hosts and removes their disks, etcd's data included, once `run` has ended the round before."""
    ends = (re.match(r"round (\d) .* done", line) for line in client.stderr)
    if not hosts or not any(end and int(end[1]) >= at_round - 1 for end in ends):
        return None
    destroy(hosts, status)
    sys.stderr.writelines(line for line in client.stderr if line.startswith("kestrel:"))
    roles = {host["name"]: " (etcd)" * bool(host["etcd_pid"]) for host in hosts}
    return " ".join(name + role + " (head)" * (name == status["ray"]["head"]) for name, role in roles.items())


def preempt(numbers: list[int], every: float, client: subprocess.Popen, status: dict) -> str:
    """Gives these hosts notice in turn, and destroys each once it has ended or its notice has."""
    started, taken = time.monotonic(), []
    for turn, host in enumerate((status["hosts"][number] for number in numbers), 1):
        time.sleep(max(0.0, started + turn * every - time.monotonic()))
        told = time.monotonic()
        os.kill(host["pid"], signal.SIGTERM)
        while os.path.exists(f"/proc/{host['pid']}/cwd") and time.monotonic() < told + NOTICE_SECONDS:
            time.sleep(0.05)
        taken.append(f"{host['name']} after {time.monotonic() - told:.1f} s")
        destroy([host], status)
    sys.stderr.writelines(line for line in client.stderr if line.startswith("kestrel:"))
    return " and ".join(taken)


def destroy(hosts: list[dict], status: dict) -> None:
    """Kills the hosts' processes, and removes their disks."""
    nodes = [node for node in status["nodes"] if node["host"] in {host["name"] for host in hosts}]
    pids = [each.get(name) for each in hosts + nodes for name in ("pid", "raylet_pid", "etcd_pid")]
    pids += [status["ray"]["pid"] for host in hosts if host["name"] == status["ray"]["head"]]
    # All are stopped first, or one would start another again.
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in filter(None, pids):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, number)
    for each in hosts + nodes:
        shutil.rmtree(each["dir"], ignore_errors=True)


def time_job(
    cluster: Cluster, job_id: str, options: argparse.Namespace, kill: bool, repeat: int = 0
) -> float:
    command = ["run", "points", "--job", job_id, *options.job_option]
    status = cluster.status() if kill and (options.racks or options.preempt or options.destroy) else None
    started = time.monotonic()
    client = cluster.start(*command, stderr=subprocess.PIPE) if kill else cluster.start(*command, "--quiet")
    if status and options.preempt:
        killed = preempt(options.preempt, options.every, client, status)
    elif status:
        rack, at_round = (each[repeat % len(each)] for each in (options.rack, options.round))
        if options.destroy:
            numbers = options.destroy[repeat % len(options.destroy)].split(",")
            hosts = [status["hosts"][int(number)] for number in numbers]
        else:
            hosts = [host for host in status["hosts"] if host["rack"] == f"rack{rack}"]
        killed = destroy_in_round(hosts, at_round, client, status)
    else:
        killed = kill_in_round_three(cluster, job_id, client) if kill else None
    if client.wait():
        sys.exit(f"job {job_id} did not commit")
    seconds = time.monotonic() - started

    cluster.call("verify", job_id, *["--quick", "--top=200"] * options.quick)
    if kill and options.calm_first:
        cluster.call("verify", "calm", "--quick", "--top=10", "--rows=10")
    out = cluster.folder.with_name("out")
    cluster.call("export", job_id, out)
    report = json.loads((out / "_report.json").read_text())
    shutil.move(out / "_report.json", out.with_name(f"{job_id}.json"))
    if options.verifier:
        subprocess.run([*options.verifier.split(), options.data, out], check=True)
    shutil.rmtree(out)
    if kill and not (killed and report["faults"]):
        sys.exit(f"job {job_id} committed before it could miss a node: use more points")
    print(
        f"{job_id}: {seconds:.2f} s, {report['cpu_seconds']:.1f} CPU s, {report['regions']} regions, "
        f"busy {report['cpu_seconds'] / options.nodes / report['seconds']:.0%}, "
        f"replication {report['replication']:.3f}, straggler ratio {report['straggler_ratio']:.2f}, "
        f"{report['tasks_redone']} of {report['tasks_run']} tasks redone, killed {killed or 'nothing'}, "
        f"digest {report['digest']}, verified",
        flush=True,
    )
    return seconds


def settle(cluster: Cluster) -> None:
    """Brings back any killed node, and waits until no repair or write-back is left to disturb a run."""
    cluster.call("up", cluster.folder)
    time.sleep(5)
    while cluster.status()["short_of_copies"]:
        time.sleep(0.5)
    subprocess.run(["sync", "--file-system", cluster.folder], check=True)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("work", type=Path, metavar="WORK_DIR", help="a new folder; only the jobs' reports are left in it")
    add("--data", type=Path, help="a folder of Parquet files (default: make card-like data)")
    add("--points", type=float, default=50e6, help="how many to make")
    add("--seed", type=int, default=0)
    add("--nodes", type=int, default=32, help="of one core and 4 GiB each")
    add("--kill", action="store_true", help="SIGKILL one node's process group when round three begins")
    add(
        "--racks",
        type=int,
        help="deal the hosts to this many racks; --kill then destroys one, with its disks",
    )
    add(
        "--rack",
        type=int,
        nargs="+",
        default=[0],
        help="which one, for each repeat in turn; 0 to 2 hold etcd's members, and 4 most often Ray's head",
    )
    add(
        "--round",
        type=int,
        nargs="+",
        default=[3],
        choices=range(1, 5),
        help="the round at whose start it is destroyed",
    )
    add(
        "--destroy",
        nargs="+",
        metavar="HOST,...",
        help="the hosts to destroy in place of a rack, for each repeat",
    )
    add("--preempt", type=int, nargs="+", metavar="HOST", help="--kill then takes these, with 30 s of notice")
    add("--every", type=float, default=20, help="the seconds between two notices")
    add("--copies", type=int, help="of each durable file")
    add("--calm-too", action="store_true", help="run an undisturbed job before each one with a kill")
    add(
        "--calm-first",
        action="store_true",
        help="run one such job, and read its result again after each kill",
    )
    add("--quick", action="store_true", help="verify with --quick --top 200")
    add("--repeats", type=int, default=3)
    add("--job-option", action="append", default=[], help="such as --job-option=--regions=64")
    add("--verifier", help="another checker, run as: VERIFIER DATA_DIR RESULT_DIR")
    add("--kestrel", type=Path, default=KESTREL, help="the build to time")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    options.work.mkdir(parents=True)
    made = options.work / "data"
    if not options.data:
        make = ["-m", "kestrel.datasets.cards", str(options.points), made, f"--seed={options.seed}"]
        subprocess.run([sys.executable, *make], check=True)
        options.data = made
    times = []
    layout = [f"--{name}={value}" for name in ("racks", "copies") if (value := getattr(options, name))]
    try:
        with fresh_cluster(options.work, options.nodes, options.kestrel, layout) as cluster:
            started = time.monotonic()
            cluster.call("ingest", "points", options.data)
            print(f"ingest: {time.monotonic() - started:.2f} s", flush=True)
            if options.calm_first:
                settle(cluster)
                time_job(cluster, "calm", options, kill=False)
            for repeat in range(options.repeats):
                for name, kill in [("calm", False)] * options.calm_too + [("run", options.kill)]:
                    settle(cluster)
                    seconds = time_job(cluster, f"{name}-{repeat}", options, kill, repeat)
                    cluster.call("delete", f"{name}-{repeat}")
                times.append(seconds)
    finally:
        shutil.rmtree(made, ignore_errors=True)
    print(f"{statistics.median(times):.2f}")


if __name__ == "__main__":
    main()
