"""`kestrel host`: the process that keeps a host's shared servers running, and its nodes if asked.

etcd, the raylet and Ray's head each lead a process group outside any node's, so that killing a node costs
that node's work alone. If the keeper itself dies, the host's nodes start another.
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

from kestrel.cluster import credentials, etcd_disk, gateway, web
from kestrel.cluster.config import Config, Host, allow_many_connections
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.etcd import connect
from kestrel.cluster.etcd_supervisor import EtcdSupervisor
from kestrel.cluster.fence import Fence
from kestrel.cluster.processes import Site, log_to_stderr
from kestrel.cluster.ray_host import RayHost
from kestrel.cluster.services import keep_running, stop_on_signals
from kestrel.errors import ConflictError

log = logging.getLogger(__name__)

RAY_PROCESSES = ("placer", "raylet", "head")
TICK_SECONDS = 0.25
#: A server that stays frozen for this many ticks, while the keeper does not, is killed and so replaced.
FROZEN_TICKS = 40
RESTART_PAUSE_SECONDS = 2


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


def request_node(site: Site, node: str) -> None:
    """Asks the keeper to start a node: only in the keeper's session can its worker join its group."""
    (site.folder / f"{node}.wanted").touch()


class Keeper:
    def __init__(self, config: Config, host: str, with_nodes: bool, linger: bool) -> None:
        self._config, self._site = config, Site(config, host).create()
        self._nodes = [node.name for node in config.nodes_on(host)]
        self._with_nodes, self._linger = with_nodes, with_nodes or linger
        self._started: dict[str, float] = {}
        self._frozen: collections.Counter[str] = collections.Counter()

    def run(self) -> None:
        """Returns on SIGTERM or SIGINT, having stopped everything on the host."""
        site = self._site
        if site.lock() is None:
            raise ConflictError(f"{site.host.name} is already running here")
        if credentials.take_up(site):
            # What outlived the last keeper would go on admitting the old credential.
            for name in ("etcd", *(self._nodes if self._with_nodes else ())):
                site.kill(name)
        site.record("keeper", os.getpid(), linger=self._linger)
        log_to_stderr()
        allow_many_connections()
        self._stop = stop_on_signals()
        for name in RAY_PROCESSES:  # A dead keeper's. Its etcd is adopted.
            site.kill(name)
        try:
            self._start_services()
            for tick in itertools.count():
                self._start_nodes(first=tick == 0)
                site.reap()
                if tick % 4 == 0:
                    self._replace_frozen()
                    # Its folder was deleted without `kestrel down`, so nothing else could stop it now.
                    if not self._config.settings.restart_nodes and not self._config.path.exists():
                        break
                if tick % 240 == 0:
                    site.trim_logs()
                if self._stop.wait(TICK_SECONDS):
                    break
        finally:
            self._stop.set()
            self._stop_everything()

    def _start_services(self) -> None:
        site, settings, stop = self._site, self._config.settings, self._stop
        if len({host.ip.startswith("127.") for host in (site.host, *self._config.control_hosts)}) > 1:
            remedy = "correct /etc/hosts here, or give addresses as numbers"
            raise ConfigError(f"some hosts of {self._config.path} are on loopback and some are not: {remedy}")
        fence = Fence.of_host(self._config, site.host.name)
        ray = RayHost(site, connect(self._config, fence=fence), stop)
        routes = {}
        if site.host in self._config.control_hosts:
            catalog = connect(self._config, patience=3, fence=fence)
            routes[gateway.PATH] = lambda body: gateway.answer(catalog, body)
            routes[gateway.ALARMS_PATH] = lambda _: json.dumps(catalog.alarms())
            member = None if settings.etcd_endpoints else EtcdSupervisor(site, stop)
            if member:
                routes[etcd_disk.PATH] = member.answer
            web.serve(site, "keeper", (site.host.ip, site.host.port), routes)
            if member:
                keep_running("etcd", member.step, stop)
                keep_running("etcd watch", member.watch, stop, pause=2)
            keep_running("head", ray.lead, stop)
        if not settings.ray_address:
            keep_running("raylet", ray.follow, stop)

    def _start_nodes(self, first: bool) -> None:
        site, now = self._site, time.monotonic()
        present = set(os.listdir(site.folder))
        for node in self._nodes:
            due = first or (
                self._config.settings.restart_nodes
                and now - self._started.get(node, 0) > RESTART_PAUSE_SECONDS
            )
            asked = f"{node}.wanted" in present
            if (asked or (self._with_nodes and due)) and not site.find(node):
                log.info("starting %s", node)
                self._started[node] = now
                site.start_kestrel(node, "node", "--name", node)
            if asked:
                (site.folder / f"{node}.wanted").unlink()

    def _replace_frozen(self) -> None:
        for name in ("etcd", *RAY_PROCESSES):
            process = self._site.find(name)
            self._frozen[name] = self._frozen[name] + 4 if process and process.paused else 0
            if self._frozen[name] >= FROZEN_TICKS:
                log.warning("killing %s, which is frozen", name)
                process.signal()

    def _stop_everything(self) -> None:
        site = self._site
        # A node that is leaving may be waiting for this keeper.
        found = filter(None, map(site.recall, self._nodes))
        nodes = [process for process, notes in found if "leaving" not in notes]
        for process in nodes:
            process.signal(signal.SIGTERM)
        for process in nodes:
            process.wait(3)
        for name in RAY_PROCESSES:
            site.kill(name)
        if etcd := site.find("etcd"):
            etcd.signal(signal.SIGTERM)  # It hands over its leadership.
            etcd.wait(3)
        for name, process in site.running():
            if name != "keeper" and (name not in self._nodes or process in nodes):
                process.kill()
        if self._linger:
            shutil.rmtree(site.folder, ignore_errors=True)
