"""`kestrel up` and `kestrel down`: a whole cluster on this machine."""

from __future__ import annotations

import contextlib
import multiprocessing
import os
import time
from collections.abc import Sequence

from kestrel.cluster.config import HOST_PORTS, NODE_PORTS, Config
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.etcd import Delete, Etcd, Get, connect
from kestrel.cluster.etcd.connection import require_second_member
from kestrel.cluster.etcd.diagnosis import last_slow_sync
from kestrel.cluster.etcd.disk import EtcdDisk
from kestrel.cluster.etcd.server import server_flags
from kestrel.cluster.host import credentials, ray_launch
from kestrel.cluster.host.layout import is_free
from kestrel.cluster.host.ray_host import NO_WORKERS_SECONDS, barren_heads
from kestrel.cluster.host.status import etcd_members, why_no_quorum
from kestrel.cluster.host.supervisor import request_node
from kestrel.cluster.membership import members_and_failing
from kestrel.cluster.processes import ProcessRegistry
from kestrel.errors import KestrelError, UnavailableError
from kestrel.runtime.member import Member

_NO_QUORUM = "etcd has no quorum"
#: How long the children of a process that was just killed may still hold its ports.
_PORT_SECONDS = 10
#: `up` waits for as long as the start gets on, or is seen to be slow. It allows this long for each step, and in all.
_STEP_SECONDS, _START_SECONDS_MAX = 120, 900
#: Its looks grow rarer by this share of the time so far, since on a crowded machine they hold up the start.
_PAUSE_SHARE, _PAUSE_SECONDS_MAX = 0.04, 2.0


def _registries(config: Config) -> dict[str, ProcessRegistry]:
    if any(not host.address.startswith("127.") for host in config.hosts.values()):
        raise ConfigError(
            f"{config.path} names other machines: start and stop `kestrel host` on each of them"
        )
    return {name: ProcessRegistry(config, name) for name in config.hosts}


def up(config: Config, only: Sequence[str] = ()) -> None:
    """Starts whatever is not running (of the nodes, `only` those), and returns once a job could start."""
    registries = _registries(config)
    nodes = [config.node(name) for name in only or config.nodes]
    nodes = [
        node for node in nodes if not ((found := registries[node.host].find(node.name)) and found.paused)
    ]
    ray_launch.require_version(config)
    if not config.settings.etcd_endpoints:
        server_flags(config)
        if not any(EtcdDisk(config, host.name).report().generation for host in config.control_hosts):
            remedy = "`kestrel restore` a backup, or if the cluster never ran, `kestrel etcd found`"
            raise ConfigError(f"no host of {config.path} has etcd's data: {remedy}")
    for registry in registries.values():
        credentials.check(registry)
    require_second_member(config)
    was_down = not any(any(registry.running()) for registry in registries.values())
    if was_down:
        _check_ports(config)
    try:
        for name, registry in registries.items():
            registry.create()
            for node in nodes:
                if node.host == name and not registry.find(node.name):
                    (registry.folder / f"{node.name}.pid").unlink(missing_ok=True)
                    request_node(registry, node.name)
        _start_supervisors([registry for registry in registries.values() if not registry.find("supervisor")])
        _wait_until_ready(config, registries, [node.name for node in nodes])
    except BaseException:
        if was_down:
            down(config)
        raise


def _start_supervisors(registries: list[ProcessRegistry]) -> None:
    """All in one new session. With one each, a hundred hosts would leave etcd a hundredth of the machine."""

    def launch() -> None:
        os.setsid()
        for registry in registries:
            registry.start_kestrel(
                "supervisor", "host", "--name", registry.host.name, "--no-nodes", "--linger"
            )

    launcher = multiprocessing.get_context("fork").Process(target=launch)
    launcher.start()
    launcher.join()
    if launcher.exitcode:
        raise KestrelError("cannot start the hosts: check the limits on processes and memory")


def _check_ports(config: Config) -> None:
    deadline = time.monotonic() + _PORT_SECONDS
    for records, count in ((config.hosts, HOST_PORTS), (config.nodes, NODE_PORTS)):
        for record in records.values():
            for port in range(record.port, record.port + count):
                while not is_free(port):
                    if time.monotonic() > deadline:
                        raise ConfigError(
                            f"port {port}, which {record.name} needs, is in use: stop what holds it"
                        )
                    time.sleep(0.05)


def _wait_until_ready(config: Config, registries: dict[str, ProcessRegistry], nodes: list[str]) -> None:
    etcd = connect(config, patience=0).across_restores()
    began = last_step = time.monotonic()
    steps, barren = set(), 0
    while True:
        try:
            problem = _what_is_missing(config, etcd, registries, nodes)
            barren = barren_heads(etcd) if problem else 0
        except UnavailableError:
            problem = _NO_QUORUM
        if not problem:
            return
        # An etcd that had no leader yet passed this check, and the supervisors have since failed it.
        if not any(registry.find("supervisor") for registry in registries.values()):
            require_second_member(config)
        for name in nodes:
            _raise_if_failed(registries[config.nodes[name].host], name)
        now, step = time.monotonic(), (problem, barren, _slow_syncs(config))
        if step not in steps:
            steps.add(step)
            last_step = now
        patience = max(_STEP_SECONDS, 2 * NO_WORKERS_SECONDS * 2**barren)
        if now > min(last_step + patience, began + _START_SECONDS_MAX) + len(config.nodes):
            problem = (problem == _NO_QUORUM and why_no_quorum(config)) or problem
            raise UnavailableError(
                f"the cluster did not start, as {problem}: see {config.path.parent}/*/logs"
            )
        time.sleep(0.05 + len(nodes) / 1000 + min(_PAUSE_SHARE * (now - began), _PAUSE_SECONDS_MAX))


def _slow_syncs(config: Config) -> tuple[bytes, ...]:
    """Changes whenever a member of etcd complains of its disk. It keeps no leader while syncs take seconds."""
    logs = (ProcessRegistry(config, host.name).log_path("etcd") for host in config.control_hosts)
    return tuple(map(last_slow_sync, logs))


def _raise_if_failed(registry: ProcessRegistry, node: str) -> None:
    if (found := registry.recall(node)) and not found[0].alive:
        last = registry.log_path(node).read_text(errors="replace").strip().rpartition("\n")[2]
        raise KestrelError(f"{node} stopped as it started: {last.removeprefix('kestrel: error: ')}")
    if (found := registry.recall(f"{node}.worker")) and "failure" in found[1]:
        raise KestrelError(f"the worker of {node} cannot start: {found[1]['failure']}")


def _what_is_missing(
    config: Config, etcd: Etcd, registries: dict[str, ProcessRegistry], nodes: list[str]
) -> str | None:
    def ready(member: Member | None) -> bool:
        # After a crash, a member's key outlives it by a few seconds.
        worker = member and registries[member.host].find(f"{member.name}.worker")
        return bool(worker) and worker.pid == member.worker_pid

    alive, failing = members_and_failing(etcd)
    if late := next((name for name in nodes if not ready(alive.get(name))), None):
        if late in failing:
            return f"the disk of {late} has failed ({failing[late].fault})"
        return f"{late} has no worker" if late in alive else f"{late} has not joined"
    if unwell := [member for member in etcd_members(config, etcd) if not member["healthy"]]:
        return "etcd is short of a member" + "".join(f" ({m['failure']})" for m in unwell if m["failure"])
    return None


def down(config: Config) -> None:
    """Kills every process that the hosts have on record. Whatever was acknowledged is already on disk."""
    registries = _registries(config)
    _kill(registries, spare="etcd")
    if config.settings.etcd_endpoints or any(registry.find("etcd") for registry in registries.values()):
        with contextlib.suppress(KestrelError, OSError):
            _drop_leased_keys(config)
    _kill(registries)
    for registry in registries.values():
        registry.remove()


def _kill(registries: dict[str, ProcessRegistry], spare: str = "") -> None:
    """Twice finds nothing before it returns, because supervisors and nodes start each other."""
    quiet = 0
    while quiet < 2:
        found = [
            process
            for registry in registries.values()
            for name, process in registry.running()
            if name != spare
        ]
        for process in found:
            process.signal()
        for process in found:
            if not process.wait(30):
                raise KestrelError(f"process {process.pid} will not die: check its disk")
        quiet = 0 if found else quiet + 1
        time.sleep(0.02)


def _drop_leased_keys(config: Config) -> None:
    """Spares the next `up` from waiting for dead leases to expire."""
    etcd = connect(config, patience=0).across_restores()
    found = etcd.txn(then=[Get("", prefix=True, keys_only=True)])
    leased = [Delete(entry.key) for entry in found.reads[0] if entry.lease]
    for start in range(0, len(leased), 100):
        etcd.txn(then=leased[start : start + 100])
