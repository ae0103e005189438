"""A Kestrel cluster on simulated hosts, set up and started as on separate machines."""

import contextlib
import os
import re
import shutil
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from random import Random

from tests.files import find_files

from .failpoints import Failpoints
from .machines import RACKS, SCRATCH, Host, sh

LEASE_SECONDS = 3
RECOVERY_SECONDS = 120
#: The first hosts, which alone can be members of etcd.
CONTROL_HOSTS = 5
SETTINGS = {
    "run_dir": SCRATCH,
    "lease_seconds": LEASE_SECONDS,
    # Eager, so that repair and garbage collection take part in a run of under a minute.
    "repair_after_seconds": 3,
    "maintenance_seconds": 1,
}
#: So that a disk can be stuck for longer than its node waits.
IMPATIENT_WITH_DISKS = {"disk_stall_seconds": 4}

# Parts of the command lines by which processes are found.
NODE, ETCD, RAY_HEAD = "kestrel node", "bin/etcd ", "gcs/gcs_server --"


class Stuck(Exception):
    """With no fault left, the cluster did not become whole again."""


def _is_running(process: subprocess.Popen) -> bool:
    """One that was killed leaves its namespaces, and so its host, some time before its last thread has ended."""
    if not os.path.exists(f"/proc/{process.pid}/ns/net"):
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(30)
    return process.poll() is None


def on_own_disks(config: str) -> str:
    """Moves the folder of each host and node in this text of a cluster.toml to its host's disk."""
    return re.sub(r'dir = "[^"]*/(h\d)', rf'dir = "{SCRATCH}/\1/disk/\1', config)


class Cluster:
    """Three or four hosts, or five to seven if large. One runs two nodes, which must never count as two machines.

    A wide cluster has twice as many nodes on each host. A racked one has two hosts in each of three racks.
    """

    def __init__(
        self,
        kestrel: Path,
        logs: Path,
        rng: Random,
        wide: bool,
        large: bool,
        settings: dict,
        racked=False,
        host_count: int | None = None,
        nodes_per_host: int = 1,
    ):
        count = host_count or rng.choice([2 * RACKS] if racked else [5, 6, 7] if large else [3, 4, 4])
        self.hosts = [Host(number) for number in range(count)]
        #: The hosts that will never return. The cluster still lists their nodes.
        self.gone: list[Host] = []
        self._racked, self.copies = racked, settings.get("copies", 2)
        self.shared_host = rng.choice(self.hosts)
        self.failpoints = Failpoints(SCRATCH / "failpoints")
        self._kestrel = kestrel
        self._logs = logs
        self._supervisors: dict[Host, subprocess.Popen] = {}
        rng.choice([0, 1])  # Once chose a setting. Without it, every seed would make another run than it did.
        self.environment = {
            **os.environ,
            "KESTREL_CLUSTER": str(self._write_config(SETTINGS | settings, 2 if wide else nodes_per_host)),
            "KESTREL_FAILPOINTS": str(self.failpoints.folder),
            "XDG_STATE_HOME": str(SCRATCH / "state"),
        }

    def _write_config(self, settings: dict, nodes: int) -> Path:
        hosts = [f"{host.name}={host.address}" for host in self.hosts]
        if self._racked:
            hosts = [f"{host.name}={host.address}@{host.rack}" for host in self.hosts]
        flags = [f"--set={name}={value}" for name, value in settings.items()]
        file = SCRATCH / "config" / "cluster.toml"
        sh(self._kestrel, "init", file.parent, f"--nodes-per-host={2 * nodes}", *flags, "--host", *hosts)
        text = on_own_disks(file.read_text())
        others = [host for host in self.hosts if host is not self.shared_host]
        unwanted = [f'name = "{host.name}-{number}"' for host in others for number in range(nodes, 2 * nodes)]
        tables = (table for table in text.split("\n\n") if not any(name in table for name in unwanted))
        file.write_text("\n\n".join(tables))
        return file

    def start(self, hosts: list[Host], *options: str) -> None:
        """Runs `kestrel host` wherever it is not running."""
        for host in hosts:
            if host in self.gone or (host in self._supervisors and _is_running(self._supervisors[host])):
                continue
            (self._logs / host.name).mkdir(parents=True, exist_ok=True)
            with (self._logs / host.name / "host.log").open("a") as log:
                self._supervisors[host] = subprocess.Popen(
                    [*host.enter, self._kestrel, "host", "--name", host.name, *options],
                    env={**self.environment, **host.environment},
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )

    def give_notice(self, host: Host) -> subprocess.Popen:
        """Sends SIGTERM to the host's supervisor, and returns that."""
        self._supervisors[host].terminate()
        return self._supervisors[host]

    def take_for_good(self, host: Host) -> None:
        host.kill()
        self.keep_logs(host)
        self.gone.append(host)
        self.hosts = [other for other in self.hosts if other is not host]
        if self.shared_host is host:
            self.shared_host = self.hosts[0]

    def operate(self, *arguments: object, on: Host | None = None) -> subprocess.CompletedProcess:
        """Runs an operator's `kestrel` command, on a host or beside the clients."""
        command = [*(on.enter if on else ()), self._kestrel, *map(str, arguments)]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True, check=False)

    def found(self) -> None:
        """Starts the hosts of a new cluster, and founds its etcd once they answer."""
        self.start(self.hosts)
        for _ in range(RECOVERY_SECONDS):
            if (done := self.operate("etcd", "found", on=self.hosts[0])).returncode != 7:
                break
            time.sleep(1)
        if done.returncode:
            raise OSError(f"etcd was not founded: {done.stderr}")

    def before_reboot(self, host: Host) -> None:
        """Saves the host's logs, which its disk may not, and clears what a real machine has in memory."""
        self.keep_logs(host)
        for folder in SCRATCH.glob(f"kestrel-*-{host.name}"):
            shutil.rmtree(folder, ignore_errors=True)

    def keep_logs(self, host: Host) -> None:
        saved = self._logs / host.name
        life = saved / f"life-{len(list(saved.glob('life-*')))}"
        life.mkdir()
        for log in (host.disk.path / host.name / "logs").glob("*"):
            shutil.copyfile(log, life / log.name)
        with contextlib.suppress(OSError):  # Ray's are in the run folder, which goes if the host stops.
            for log in SCRATCH.glob(f"kestrel-*-{host.name}/*.log"):
                shutil.copyfile(log, life / log.name)

    def stored_files(self, host: Host) -> list[Path]:
        """Unlike `Path.glob`, `os.walk` carries on when a folder is collected under it."""
        walks = (step for root in find_files(host.disk.path, "*/files") for step in os.walk(root))
        return sorted(Path(folder, name) for folder, _, names in walks for name in names)

    def holders(self) -> dict[str, set[Host]]:
        """The hosts that hold each stored file, by its name."""
        holders = defaultdict(set)
        for host in self.hosts:
            for path in self.stored_files(host):
                holders[str(path).partition("/files/")[2]].add(host)
        return holders

    def writers(self, host: Host) -> list[int]:
        """The processes that sync files: nodes, their workers, and etcd."""
        return [pid for command in (NODE, "ray::", ETCD) for pid in host.pids(command)]

    def rack_of(self, host: Host) -> list[Host]:
        return [other for other in self.hosts if other.rack == host.rack]

    def named(self, name: str) -> Host:
        return next(host for host in self.hosts if host.name == name)

    def etcd_hosts(self, status: dict) -> list[Host]:
        return [self.named(member["host"]) for member in status["etcd"]]

    def etcd_leader(self, status: dict) -> Host | None:
        return next((self.named(member["host"]) for member in status["etcd"] if member["leader"]), None)

    def coordinator(self, status: dict) -> tuple[Host, int] | None:
        """The host and the pid of the node that coordinates the newest job."""
        names = [job["coordinator"] for job in status["jobs"] if job["state"] == "running"]
        names = [name for name in (*names, *(job["coordinator"] for job in status["jobs"][::-1])) if name]
        nodes = [node for node in status["nodes"] if node["name"] in names[:1] and not is_on(node, self.gone)]
        return (self.named(nodes[0]["host"]), nodes[0]["pid"]) if nodes else None


def is_on(node: dict, hosts: Iterable[Host]) -> bool:
    return any(node["host"] == host.name for host in hosts)


def ails(status: dict | None, gone: Iterable[Host] = ()) -> str | None:
    """What keeps the cluster from being whole, by its own account. It must know that the hosts in `gone` are down."""
    if status is None:
        return "status does not answer"
    if left := [node["name"] for node in status["nodes"] if is_on(node, gone) and node["state"] != "down"]:
        return f"nodes that are gone but not down: {left}"
    nodes = [node for node in status["nodes"] if not is_on(node, gone)]
    if down := [node["name"] for node in nodes if node["state"] != "up" or not node["worker_pid"]]:
        return f"nodes not up: {down}"
    if sum(member["healthy"] and member["voter"] for member in status["etcd"]) < 3:
        return "fewer than three etcd members are healthy voters"
    if not (status["ray"] or {}).get("head"):
        return "Ray has no head"
    if status["short_of_copies"]:
        return f"{status['short_of_copies']} files are short of a copy"
    return None
