"""The faults themselves. Each is a generator that breaks something, yields, and mends it."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from random import Random

from .cluster import ETCD, NODE, Cluster
from .machines import CLIENTS_ADDRESS, Host, command_line, sh, signal_all
from .schedule import SPOILED_HELP

#: How long systemd waits for a service to stop.
STOP_SECONDS = 90
#: A task stays held for this long after a notice, or its job might end before it has heard.
HEARD_SECONDS = 2


@dataclass(frozen=True)
class Victim:
    hosts: list[Host]
    pid: int | None = None
    """The one process that is meant, where an action takes less than whole hosts."""


ACTIONS: dict[str, Callable[[Cluster, Victim, Random], contextlib.AbstractContextManager]] = {}


def action(name: str):
    def register(function):
        ACTIONS[name] = contextlib.contextmanager(function)
        return ACTIONS[name]

    return register


def group_of(victim: Victim) -> list[int]:
    """The victim's process group, as a negative pid; nothing, if another fault has ended it already."""
    with contextlib.suppress(ProcessLookupError):
        return [-os.getpgid(victim.pid)] if victim.pid else []
    return []


@action("kill node")
def kill_node(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    signal_all(group_of(victim), signal.SIGKILL)
    yield


@action("kill process")
def kill_process(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    signal_all([victim.pid] if victim.pid else [], signal.SIGKILL)
    yield


@action("stall")
def stall(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    """One thread stays at its failpoint, while its node looks well. It goes on as if nothing had happened."""
    time.sleep(rng.uniform(2, 8))
    yield


@action("pause node")
def pause_node(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    group = group_of(victim)
    signal_all(group, signal.SIGSTOP)
    yield
    signal_all(group, signal.SIGCONT)


@action("pause host")
def pause_host(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    for host in victim.hosts:
        host.freeze()
    yield
    for host in victim.hosts:
        host.thaw()


@action("kill host")
def kill_host(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    for host in victim.hosts:
        host.freeze()
    for host in victim.hosts:
        host.kill()
    yield


@action("power loss")
def power_loss(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    """Unsynced writes are dropped, and no connection is closed politely."""
    with contextlib.ExitStack() as silence:
        for host in victim.hosts:
            host.freeze()
        for host in victim.hosts:
            cluster.before_reboot(host)
            host.disk.lose_power()
            silence.enter_context(host.dropping(incoming="", outgoing=""))
            host.kill()
            host.disk.unmount()
            host.disk.mount()
        yield


@contextlib.contextmanager
def disk_out(cluster: Cluster, host: Host) -> Iterator[None]:
    host.kill()
    cluster.before_reboot(host)
    host.disk.unmount()
    yield
    host.disk.mount()


@action("empty disk")
def empty_disk(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    with disk_out(cluster, victim.hosts[0]):
        victim.hosts[0].disk.format()
    yield


@action("notice")
def notice(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    """The hosts are stopped as by a service manager, and must end by themselves."""
    supervisors = [cluster.give_notice(host) for host in victim.hosts]
    time.sleep(HEARD_SECONDS)
    yield
    for supervisor in supervisors:
        supervisor.wait(STOP_SECONDS)


@action("preemption")
def preemption(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    """The host has notice, which is sometimes shorter than it expects. Then it is taken with its disk."""
    supervisor = cluster.give_notice(victim.hosts[0])
    time.sleep(HEARD_SECONDS)
    yield
    with contextlib.suppress(subprocess.TimeoutExpired):
        supervisor.wait(rng.choice([0, 30, 30]))
    with empty_disk(cluster, victim, rng):
        pass


@action(SPOILED_HELP)
def spoil_help(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    """Each light copy and each file of leads is deleted, or has a bit flipped."""
    for path in (path for host in victim.hosts for path in cluster.stored_files(host)):
        if path.name.startswith("light-copy-") or "-leads-" in path.name:
            flip_a_bit(path, rng) if rng.random() < 0.5 else path.unlink(missing_ok=True)
    yield


@action("old disk")
def old_disk(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    with disk_out(cluster, victim.hosts[0]):
        victim.hosts[0].disk.restore()
    yield


@contextlib.contextmanager
def folder_out(victim: Victim, rng: Random) -> Iterator[Path | None]:
    """Empties the folder of one node, which is frozen, and killed at the end. Its host-mates go on serving."""
    host = victim.hosts[0]
    named = ((pid, re.search(r"--name (\S+)", command_line(pid))) for pid in host.pids(NODE))
    names = {pid: name[1] for pid, name in named if name}
    if not names:  # another fault has just ended them all
        yield None
        return
    pid = victim.pid if victim.pid in names else rng.choice(sorted(names))
    group, folder = group_of(Victim([host], pid)), host.disk.path / names[pid]
    signal_all(group, signal.SIGSTOP)
    for entry in folder.iterdir():
        shutil.rmtree(entry, ignore_errors=True) if entry.is_dir() else entry.unlink(missing_ok=True)
    yield folder
    sh("sync", "--file-system", folder)  # or a later loss of power would be a second loss of data
    signal_all(group, signal.SIGKILL)


@action("empty folder")
def empty_folder(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    with folder_out(victim, rng):
        yield


@action("old folder")
def old_folder(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    with folder_out(victim, rng) as folder:
        if folder:
            with victim.hosts[0].disk.as_backed_up() as backup:
                sh("cp", "--archive", backup / folder.name, folder.parent)
        yield


@action("dead disk")
def dead_disk(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    """Every call on the disk fails while the host runs on. In the end it is switched off, and gets a new one."""
    host = victim.hosts[0]
    cluster.keep_logs(host)
    host.disk.lose_power()
    try:
        yield
    finally:
        host.kill()
        host.disk.unmount()
        host.disk.format()
        host.disk.mount()
        cluster.before_reboot(host)


@action("read-only disk")
def read_only_disk(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    """The host runs on, until a reboot mends its disk."""
    victim.hosts[0].disk.turn_read_only()
    yield
    with disk_out(cluster, victim.hosts[0]):
        pass


@action("emptied disk")
def emptied_disk(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    """Everything on the disk is removed under the running host, whose nodes are never restarted."""
    host = victim.hosts[0]
    cluster.keep_logs(host)
    for folder in list(host.disk.path.iterdir()):
        shutil.rmtree(folder, ignore_errors=True)
    sh("sync", "--file-system", host.disk.path)
    yield
    # It would go on in its deleted files, and its next restart would be a second loss of data.
    signal_all(host.pids(ETCD), signal.SIGKILL)


@action("stuck disk")
def stuck_disk(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    with victim.hosts[0].disk.frozen():
        yield


@action("flip bits")
def flip_bits(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    """One bit in every file that the host's nodes store."""
    for path in cluster.stored_files(victim.hosts[0]):
        flip_a_bit(path, rng)
    yield


def flip_a_bit(path: Path, rng: Random) -> None:
    with contextlib.suppress(OSError, ValueError), path.open("r+b") as file:
        offset = rng.randrange(path.stat().st_size)
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1 << rng.randrange(8)]), offset)


@action("full disk")
def full_disk(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    with victim.hosts[0].disk.full():
        yield


@action("failed fsync")
def failed_fsync(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    with victim.hosts[0].tampering_with_syncs(cluster.writers(victim.hosts[0]), "error=EIO"):
        yield


@action("slow disk")
def slow_disk(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    with victim.hosts[0].tampering_with_syncs(cluster.writers(victim.hosts[0]), "delay_enter=700ms"):
        yield


@action("clock jump")
def clock_jump(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    victim.hosts[0].set_clock(rng.choice([-1, 1]) * rng.choice([30, 3600, 86400]))
    yield
    victim.hosts[0].set_clock(0)


@action("partition")
def partition(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    """Each victim is alone. Half of the time clients still reach it, and may be told stale news."""
    spared = rng.choice(["0.0.0.0", CLIENTS_ADDRESS])
    with contextlib.ExitStack() as cuts:
        for host in victim.hosts:
            cuts.enter_context(host.dropping(f"ip saddr != {spared}", f"ip daddr != {spared}"))
        yield


@action("dead switch")
def dead_switch(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    """The victims reach each other, and nothing else."""
    rack = f"{{ {', '.join(host.address for host in victim.hosts)} }}"
    with contextlib.ExitStack() as cuts:
        for host in victim.hosts:
            cuts.enter_context(host.dropping(f"ip saddr != {rack}", f"ip daddr != {rack}"))
        yield


@action("one-way partition")
def one_way_partition(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    """The victim is deaf or mute; or it can be called but not call, or the reverse."""
    way, match = rng.choice(["incoming", "outgoing"]), rng.choice(["", "ct direction original"])
    with victim.hosts[0].dropping(**{way: match}):
        yield


@action("silent connections")
def silent_connections(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    """The host's open connections go silent while new ones work, as when a machine is replaced at its address."""
    host = victim.hosts[0]
    listing = subprocess.check_output([*host.enter, "ss", "-Htn", "state", "established"], text=True)
    pairs = {" . ".join(re.findall(r":(\d+)(?:\s|$)", line)) for line in listing.splitlines()}
    ports = f"{{ {', '.join(pairs or ['0 . 0'])} }}"
    with host.dropping(f"tcp dport . tcp sport {ports}", f"tcp sport . tcp dport {ports}"):
        yield


@action("cut link")
def cut_link(cluster: Cluster, victim: Victim, rng: Random) -> Iterator[None]:
    """Two hosts cannot reach each other, while everyone else reaches both."""
    other = rng.choice([host for host in cluster.hosts if host is not victim.hosts[0]])
    with victim.hosts[0].dropping(f"ip saddr {other.address}", f"ip daddr {other.address}"):
        yield
