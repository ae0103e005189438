"""`kestrel host`: the process that keeps a host's shared servers running, and its nodes if asked.

etcd, the raylet and Ray's head each lead a process group outside any node's, so that killing a node costs
that node's work alone. If the supervisor itself dies, the host's nodes start another.
"""

from __future__ import annotations

import collections
import contextlib
import itertools
import json
import logging
import os
import shutil
import signal
import socket
import time

from kestrel.cluster import web
from kestrel.cluster.config import Config, Host
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.etcd import connect, corruption, gateway, vouching
from kestrel.cluster.etcd import disk as etcd_disk
from kestrel.cluster.etcd import members as etcd_members
from kestrel.cluster.etcd.compaction import Compactor
from kestrel.cluster.etcd.connection import connect_to, require_second_member
from kestrel.cluster.etcd.fence import Fence
from kestrel.cluster.host import credentials, markers, pulse
from kestrel.cluster.host.etcd_supervisor import EtcdSupervisor
from kestrel.cluster.host.ray_host import RayHost
from kestrel.cluster.names import last_address
from kestrel.cluster.processes import ProcessRegistry, log_to_stderr
from kestrel.cluster.repair.notice import Notice
from kestrel.cluster.restore import enrolment
from kestrel.core.background import keep_running
from kestrel.core.system import Process, allow_many_connections
from kestrel.errors import ConflictError

log = logging.getLogger(__name__)

RAY_PROCESSES = ("launcher", "raylet", "head")
TICK_SECONDS = 0.25
#: A server that stays frozen for this many ticks, while the supervisor does not, is killed and so replaced.
FROZEN_TICKS = 40
RESTART_PAUSE_SECONDS = 2
#: How long a new head of Ray waits for a busy etcd. The next would find it no less busy.
BUSY_SECONDS = 60


def this_host(config: Config) -> str:
    """The one host of the cluster whose address this machine can listen on."""

    def is_local(host: Host) -> bool:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind((host.address, 0))
            return True
        return False

    found = [host.name for host in config.hosts.values() if is_local(host)]
    if len(found) != 1:
        raise ConfigError(f"{len(found)} hosts of {config.path} have an address of this machine: pass --name")
    return found[0]


def request_node(registry: ProcessRegistry, node: str) -> None:
    """Asks the supervisor to start a node: only in the supervisor's session can its worker join its group."""
    (registry.folder / f"{node}.wanted").touch()


def _wait_for_all(processes: list[Process], seconds: float) -> None:
    """They share the time, since none that writes to a frozen disk can end."""
    deadline = time.monotonic() + seconds
    for process in processes:
        process.wait(max(0.0, deadline - time.monotonic()))


class HostSupervisor:
    """Starts a host's servers, and again when they die or freeze. With `linger` it outlasts the host's
    nodes."""

    def __init__(self, config: Config, host: str, with_nodes: bool, linger: bool) -> None:
        self._config, self._registry = config, ProcessRegistry(config, host).create()
        self._nodes = [node.name for node in config.nodes_on(host)]
        self._with_nodes, self._linger = with_nodes, with_nodes or linger
        self._started: dict[str, float] = {}
        self._notice = Notice(self._registry, "supervisor", config.nodes_on(host))
        self._stop = self._notice.stop
        self._frozen: collections.Counter[str] = collections.Counter()

    def run(self) -> None:
        """Stops everything on the host and returns: on SIGINT, or on SIGTERM once it has handed over.

        Raises `UnavailableError` if its notice runs out while it may have last copies.
        """
        registry = self._registry
        if registry.lock() is None:
            raise ConflictError(f"{registry.host.name} is already running here")
        require_second_member(self._config)
        if "ca.pem" in credentials.check(registry):
            # What outlived the last supervisor would go on admitting the old credential.
            for name in ("etcd", *(self._nodes if self._with_nodes else ())):
                registry.kill(name)
        registry.record("supervisor", os.getpid(), linger=self._linger)
        log_to_stderr(without_waiting=True)  # It may hold the lease of Ray's head.
        allow_many_connections()
        self._notice.listen()
        for name in RAY_PROCESSES:  # A dead supervisor's. Its etcd is adopted.
            registry.kill(name)
        try:
            # Only a control host tells the others what its nodes' disks have seen.
            nodes = self._nodes if registry.host in self._config.control_hosts else []
            if not markers.settle(
                registry, registry.host.dir, nodes, self._stop, on_doubt=lambda: registry.kill("etcd")
            ):
                return
            credentials.take_up(registry)
            self._start_services()
            for tick in itertools.count():
                self._start_nodes(first=tick == 0)
                registry.reap()
                if tick % 4 == 0:
                    self._replace_frozen()
                    # Its folder was deleted without `kestrel down`, so nothing else could stop it now.
                    if not self._config.settings.restart_nodes and not self._config.path.exists():
                        break
                if tick % 240 == 0:
                    registry.trim_logs()
                if self._stop.wait(TICK_SECONDS):
                    break
        finally:
            self._stop.set()
            self._stop_everything()
            self._notice.check()

    def _start_services(self) -> None:
        registry, settings, stop = self._registry, self._config.settings, self._stop
        addresses = [registry.host.ip, *(last_address(host.address) for host in self._config.control_hosts)]
        if len({address.startswith("127.") for address in addresses if address}) > 1:
            remedy = "correct /etc/hosts here, or give addresses as numbers"
            raise ConfigError(f"some hosts of {self._config.path} are on loopback and some are not: {remedy}")
        fence = Fence.of_host(self._config, registry.host.name)
        etcd = connect(self._config, fence=fence).across_restores()
        etcd.patience_while_busy = BUSY_SECONDS
        ray = RayHost(registry, etcd, stop)
        routes, scale = {}, self._config.period_scale
        if registry.host in self._config.control_hosts:
            catalog = connect(self._config, patience=3, fence=fence).across_restores()
            routes[gateway.PATH] = lambda body: gateway.answer(catalog, body)
            routes[gateway.ALARMS_PATH] = lambda _: json.dumps(catalog.alarms())
            member = None if settings.etcd_endpoints else EtcdSupervisor(registry, stop)
            if member:
                routes[etcd_disk.PATH] = member.answer
                routes[vouching.PATH] = member.take_word
                routes[gateway.MEMBER_PATH] = lambda body: gateway.answer_from_member(
                    self._config, lambda host: connect_to(self._config, [host], 0), body
                )
                routes[corruption.FILL_PATH] = lambda body: corruption.answer(registry, body)
                routes[etcd_members.KNOWN_HOSTS_PATH] = lambda _: etcd_members.known_hosts(registry)
                routes[enrolment.PATH] = lambda _: json.dumps(
                    enrolment.remembered(self._config, registry.host.name).encode()
                )
            address = registry.host.ip, registry.host.port
            web.serve(registry, "supervisor", address, routes, privileged=[vouching.PATH])
            if member:
                keep_running("etcd", member.step, stop)
                keep_running("etcd watch", member.watch, stop, pause=2 * scale)
                keep_running("retired hosts", member.note_retired, stop, pause=scale)
                keep_running("etcd check", corruption.CorruptionCheck(registry).step, stop, pause=2)
            else:
                compactor = Compactor(self._config, catalog)
                keep_running("compaction", compactor.step, stop, pause=2 * scale)
            keep_running(
                "pulse", pulse.Pulse(etcd, registry.host.name, settings.lease_seconds, stop).keep, stop
            )
            keep_running("head", ray.lead, stop)
        if not settings.ray_address:
            keep_running("raylet", ray.follow, stop)

    def _start_nodes(self, first: bool) -> None:
        registry, now = self._registry, time.monotonic()
        present = set(os.listdir(registry.folder))
        for node in self._nodes:
            due = first or (
                self._config.settings.restart_nodes
                and now - self._started.get(node, 0) > RESTART_PAUSE_SECONDS
            )
            asked = f"{node}.wanted" in present
            if (asked or (self._with_nodes and due)) and not registry.find(node):
                log.info("starting %s", node)
                self._started[node] = now
                registry.start_kestrel(node, "node", "--name", node)
            if asked:
                (registry.folder / f"{node}.wanted").unlink()

    def _replace_frozen(self) -> None:
        for name in ("etcd", *RAY_PROCESSES):
            process = self._registry.find(name)
            self._frozen[name] = self._frozen[name] + 4 if process and process.paused else 0
            if self._frozen[name] >= FROZEN_TICKS:
                log.warning("killing %s, which is frozen", name)
                process.signal()

    def _stop_everything(self) -> None:
        registry = self._registry
        # A node that is already leaving may be waiting for this supervisor.
        found = filter(None, map(registry.recall, self._nodes))
        nodes = [process for process, notes in found if "leaving" not in notes]
        for process in nodes:
            process.signal(signal.SIGINT, alone=True)
        _wait_for_all(nodes, 3)
        for name in RAY_PROCESSES:
            registry.kill(name)
        if etcd := registry.find("etcd"):
            etcd.signal(signal.SIGTERM)  # It hands over its leadership.
            etcd.wait(3)
        rest = [
            process
            for name, process in registry.running()
            if name != "supervisor" and (name not in self._nodes or process in nodes)
        ]
        for process in rest:
            process.signal()
        _wait_for_all(rest, 10)
        if self._linger:
            shutil.rmtree(registry.folder, ignore_errors=True)
