"""Hundreds of hosts join Ray at once, while its head has a share of one core.

    python bench/ray_crowd.py /tmp/crowd 400 --workers 20 --thieves 3

The head, the launcher and every raylet are real, and use TLS. The workers are empty actors, and a folder stands in
for etcd. The head's host has the first core, and the other hosts share the rest.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from kestrel.cluster.config import HOST_PORTS, Config, Host, Node, Settings
from kestrel.cluster.etcd import connect
from kestrel.cluster.host import ray_launch
from kestrel.cluster.host.layout import reserve_ports
from kestrel.cluster.processes import ProcessRegistry, log_to_stderr
from kestrel.core.system import Process, allow_many_connections
from kestrel.runtime.member import Member

ADDRESS = "127.0.0.1"
JOINING_SECONDS_MAX = 150
SETTLING_SECONDS, RESTING_SECONDS = 10, 20


class AnyPorts(Host):
    """A host whose raylet lets the system choose its ports."""

    raylet_port = object_port = property(lambda _: 0)


class Roll:
    """Stands in for `Membership`. A node has a worker once a file in `folder` bears its name."""

    revision = 0

    def __init__(self, folder: Path, nodes: list[Node]) -> None:
        self._folder, self._nodes = folder, nodes
        self._joined: set[str] | None = None

    def members(self) -> dict[str, Member]:
        """By name. The dictionary is replaced at each change."""
        if (joined := set(os.listdir(self._folder))) != self._joined:
            self._joined = joined
            self._members = {
                node.name: Member(
                    node.name, node.host, "", 0, "", 1, 0, "", 1, "w" * (node.name in joined), 0
                )
                for node in self._nodes
            }
        return self._members


def lay_out(folder: Path, count: int) -> Config:
    """A cluster of hosts on this machine, each with an address of its own for its node, as separate machines have."""
    folder.mkdir()
    port, names = reserve_ports(HOST_PORTS, folder), [f"h{index}" for index in range(count)]
    hosts: dict[str, Host] = {name: AnyPorts(name, ADDRESS, port, folder / name) for name in names}
    nodes = {name: Node(name, name, name, 0, folder / name, 1, 0) for name in names}
    config = Config(
        folder / "cluster.toml", Settings(os.urandom(16).hex(), run_dir=str(folder)), hosts, nodes
    )
    config.secrets.generate()
    return config


def meter(pids: dict[str, int]) -> Callable[[str], None]:
    """Returns what prints the CPU time of each process, and the head's packets, since it was last called."""

    def read() -> dict[str, float]:
        sockets = subprocess.check_output(["ss", "-tnpiHO"], text=True).splitlines()
        words = (word for line in sockets if f"pid={pids['head']}," in line for word in line.split())
        packets = sum(int(word.partition(":")[2]) for word in words if word.startswith("segs_"))
        used = {name: Process.of(pid).cpu_seconds for name, pid in pids.items()}
        return {"seconds": time.monotonic(), **used, "packets": packets}

    last = read()

    def report(phase: str) -> None:
        now = read()
        print(f"{phase}:", ", ".join(f"{name} {now[name] - last[name]:.2f}" for name in now), flush=True)
        last.update(now)

    return report


def measure(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    """Prints what the joining, and then a rest, cost the head's host."""
    core, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [core])
    config = lay_out(arguments.folder, arguments.hosts)
    own, *registries = [ProcessRegistry(config, host).create() for host in config.hosts]
    os.environ.update(env := ray_launch.environment(own))
    import ray  # It reads the environment.
    from kestrel.cluster import launcher

    stack.callback((server := ray_launch.start_head(own, 1, env)).kill)
    client = launcher.GcsClient(address=(address := f"{ADDRESS}:{own.host.head_port}"))
    launcher.put_cluster_metadata(client, ray_init_cluster=False)
    client.internal_kv_put(b"session_name", b"session_1", True, launcher.KV_NAMESPACE_SESSION)
    head = {"address": address, "cluster_id": client.cluster_id.hex()}
    stack.callback((raylet := ray_launch.start_raylet(own, 1, head, env)).kill)
    ray.init(
        address,
        namespace="crowd",
        log_to_driver=False,
        _temp_dir=str(own.folder / "ray"),
        _node_ip_address=ADDRESS,
    )
    (joined := arguments.folder / "joined").mkdir()

    @ray.remote(num_cpus=0)
    class Worker:
        def join(self, _: str, name: str, *__: object) -> int:
            (joined / name).touch()
            return 0

    def start_raylets() -> None:
        os.sched_setaffinity(0, others)
        for registry in registries:
            stack.callback(ray_launch.start_raylet(registry, 1, head, env).signal)

    for _ in range(arguments.thieves):
        stack.callback(subprocess.Popen([sys.executable, "-c", "while 1: pass"], start_new_session=True).kill)
    nodes = list(config.nodes.values())[:: -max(1, arguments.hosts // arguments.workers)]
    vars(launcher).update(NodeWorker=Worker, Membership=lambda *_: Roll(joined, nodes))
    report = meter({"head": server.pid, "its raylet": raylet.pid, "launcher": os.getpid()})
    threading.Thread(target=launcher.ActorLauncher(config, connect(config), 1).run, daemon=True).start()
    (starter := threading.Thread(target=start_raylets)).start()
    deadline = time.monotonic() + JOINING_SECONDS_MAX
    while len(os.listdir(joined)) < len(nodes) and time.monotonic() < deadline:
        time.sleep(0.2)
    starter.join()
    report(f"{len(os.listdir(joined))} of {len(nodes)} workers joined")
    time.sleep(SETTLING_SECONDS)
    report("settling")
    time.sleep(RESTING_SECONDS)
    report("at rest")
    print(sum(node["Alive"] for node in ray.nodes()), "raylets are alive", flush=True)


def main() -> None:
    """Starts Ray, measures once, and stops it."""
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("hosts", type=int)
    parser.add_argument("--workers", type=int, default=20, help="about how many of the hosts get a worker")
    parser.add_argument("--thieves", type=int, default=0, help="busy loops on the head's core")
    log_to_stderr()
    allow_many_connections()
    with contextlib.ExitStack() as stack:
        measure(parser.parse_args(), stack)
    os._exit(0)  # Ray's driver would wait for its head.


if __name__ == "__main__":
    main()
