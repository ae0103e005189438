"""What the machinery costs: start-up, idle CPU, memory, threads, and the time to notice and mend a failure.

python bench/supervision.py DIR --nodes 32 [--hosts 8]
"""

import argparse
import collections
import os
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path

from kestrel.cluster.config import Config
from kestrel.cluster.etcd import connect, connect_to
from kestrel.cluster.host import status
from kestrel.cluster.membership import Membership
from kestrel.cluster.processes import ProcessRegistry
from kestrel.core.system import Process

IDLE_SECONDS = 10


def seconds(action) -> float:
    started = time.monotonic()
    action()
    return time.monotonic() - started


def kestrel(*arguments) -> None:
    subprocess.run(
        [sys.executable, "-m", "kestrel", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL
    )


def show_idle_cost(config: Config) -> None:
    roles = collections.defaultdict(list)
    for host in config.hosts:
        for name, process in ProcessRegistry(config, host).running():
            roles["store" if name in config.nodes else name.rpartition(".")[2]].append(process)
    before = {role: sum(process.cpu_seconds for process in roles[role]) for role in roles}
    time.sleep(IDLE_SECONDS)
    print("each      count  threads  private MiB  idle % of a core")
    for role, processes in sorted(roles.items()):
        threads = statistics.mean(len(os.listdir(f"/proc/{process.pid}/task")) for process in processes)
        memory = statistics.mean(process.private_bytes for process in processes) / 2**20
        cpu = (
            (sum(process.cpu_seconds for process in processes) - before[role]) / len(processes) / IDLE_SECONDS
        )
        print(f"{role:8} {len(processes):6} {threads:8.0f} {memory:12.0f} {100 * cpu:17.1f}")


class Failures:
    """Each method causes one, and returns the seconds until it was noticed or mended."""

    def __init__(self, config: Config) -> None:
        self._config, self._etcd = config, connect(config, patience=60)
        self._membership = Membership(self._etcd)
        self._victim = list(config.nodes)[-1]

    def _until(self, pid: int, number: int, mended) -> float:
        process = Process.of(pid)
        process.signal(number)
        taken = seconds(mended)
        process.signal(signal.SIGCONT)
        kestrel("up", self._config.path.parent)
        return taken

    def _gone(self) -> None:
        self._membership.wait(lambda members: self._victim not in members)

    def _replaced(self, names):
        old = {self._membership.members()[name].worker for name in names} | {""}
        return lambda: self._membership.wait(
            lambda now: all(n in now and now[n].worker not in old for n in names)
        )

    def _state(self) -> dict:
        return status.describe(self._config, self._etcd, {}, {})

    def _etcd_member(self, leader: bool, number: int) -> float:
        victim, *others = sorted(self._state()["etcd"], key=lambda member: member["leader"] != leader)
        client = connect_to(self._config, [member["host"] for member in (victim, *others)], patience=60)
        client.put("bench", 0)
        return self._until(victim["pid"], number, lambda: client.put("bench", 1))

    def node_killed_until_noticed(self) -> float:
        return self._until(self._membership.members()[self._victim].pid, signal.SIGKILL, self._gone)

    def node_paused_until_noticed(self) -> float:
        return self._until(self._membership.members()[self._victim].pid, signal.SIGSTOP, self._gone)

    def worker_killed_until_replaced(self) -> float:
        worker = self._membership.members()[self._victim].worker_pid
        return self._until(worker, signal.SIGKILL, self._replaced([self._victim]))

    def raylet_killed_until_its_workers_are_back(self) -> float:
        host = self._config.nodes[self._victim].host
        names = [node.name for node in self._config.nodes_on(host)]
        return self._until(
            ProcessRegistry(self._config, host).find("raylet").pid, signal.SIGKILL, self._replaced(names)
        )

    def head_killed_until_every_worker_is_back(self) -> float:
        return self._until(self._state()["ray"]["pid"], signal.SIGKILL, self._replaced(self._config.nodes))

    def etcd_follower_paused_until_a_write(self) -> float:
        return self._etcd_member(False, signal.SIGSTOP)

    def etcd_leader_paused_until_a_write(self) -> float:
        return self._etcd_member(True, signal.SIGSTOP)

    def etcd_leader_killed_until_a_write(self) -> float:
        return self._etcd_member(True, signal.SIGKILL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--hosts", type=int)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    size = "--nodes", arguments.nodes, "--hosts", arguments.hosts or arguments.nodes
    try:
        print(f"up: {seconds(lambda: kestrel('up', arguments.dir, *size)):.1f} s")
        config = Config.load(arguments.dir)
        show_idle_cost(config)
        failures = Failures(config)
        for name in (name for name in vars(Failures) if not name.startswith("_")):
            times = " ".join(f"{getattr(failures, name)():.2f}" for _ in range(arguments.repeats))
            print(f"{name.replace('_', ' ')}: {times} s", flush=True)
    finally:
        print(f"down: {seconds(lambda: kestrel('down', arguments.dir)):.1f} s")


if __name__ == "__main__":
    main()
