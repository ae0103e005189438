"""`kestrel up` and `kestrel down`: a whole cluster on this machine."""

from __future__ import annotations

import contextlib
import multiprocessing
import os
import shutil
import time
from collections.abc import Sequence

from kestrel.cluster import credentials, ray_launch
from kestrel.cluster.config import HOST_PORTS, NODE_PORTS, Config
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.etcd import Delete, Etcd, Get, connect
from kestrel.cluster.etcd_disk import EtcdDisk
from kestrel.cluster.etcd_server import find_binary
from kestrel.cluster.keeper import request_node
from kestrel.cluster.layout import is_free
from kestrel.cluster.membership import Member, members
from kestrel.cluster.processes import Site
from kestrel.cluster.status import etcd_members, why_no_quorum
from kestrel.errors import KestrelError, UnavailableError

_NO_QUORUM = "etcd has no quorum"


def _sites(config: Config) -> dict[str, Site]:
    if any(not host.address.startswith("127.") for host in config.hosts.values()):
        raise ConfigError(
            f"{config.path} names other machines: start and stop `kestrel host` on each of them"
        )
    return {name: Site(config, name) for name in config.hosts}


def up(config: Config, only: Sequence[str] = ()) -> None:
    """Starts whatever is not running (of the nodes, `only` those), and returns once a job could start."""
    sites = _sites(config)
    nodes = [config.node(name) for name in only or config.nodes]
    nodes = [node for node in nodes if not ((found := sites[node.host].find(node.name)) and found.paused)]
    ray_launch.require_version(config)
    if not config.settings.etcd_endpoints:
        find_binary(config)
        if not any(EtcdDisk(config, host.name).report().generation for host in config.control_hosts):
            remedy = "`kestrel restore` a backup, or if the cluster never ran, `kestrel etcd found`"
            raise ConfigError(f"no host of {config.path} has etcd's data: {remedy}")
    for site in sites.values():
        credentials.check(site)
    was_down = not any(any(site.running()) for site in sites.values())
    if was_down:
        _check_ports(config)
    try:
        for name, site in sites.items():
            site.create()
            for node in nodes:
                if node.host == name and not site.find(node.name):
                    (site.folder / f"{node.name}.pid").unlink(missing_ok=True)
                    request_node(site, node.name)
        _start_keepers([site for site in sites.values() if not site.find("keeper")])
        _wait_until_ready(config, sites, [node.name for node in nodes])
    except BaseException:
        if was_down:
            down(config)
        raise


def _start_keepers(sites: list[Site]) -> None:
    """All in one new session. With one each, a hundred hosts would leave etcd a hundredth of the machine."""

    def launch() -> None:
        os.setsid()
        for site in sites:
            site.start_kestrel("keeper", "host", "--name", site.host.name, "--no-nodes", "--linger")

    launcher = multiprocessing.get_context("fork").Process(target=launch)
    launcher.start()
    launcher.join()
    if launcher.exitcode:
        raise KestrelError("cannot start the hosts: check the limits on processes and memory")


def _check_ports(config: Config) -> None:
    for records, count in ((config.hosts, HOST_PORTS), (config.nodes, NODE_PORTS)):
        for record in records.values():
            for port in range(record.port, record.port + count):
                if not is_free(port):
                    raise ConfigError(
                        f"port {port}, which {record.name} needs, is in use: stop what holds it"
                    )


def _wait_until_ready(config: Config, sites: dict[str, Site], nodes: list[str]) -> None:
    etcd = connect(config, patience=0)
    deadline = time.monotonic() + 120 + len(config.nodes)
    while True:
        try:
            problem = _what_is_missing(config, etcd, sites, nodes)
        except UnavailableError:
            problem = _NO_QUORUM
        if not problem:
            return
        for name in nodes:
            _raise_if_failed(sites[config.nodes[name].host], name)
        if time.monotonic() > deadline:
            problem = (problem == _NO_QUORUM and why_no_quorum(config)) or problem
            raise UnavailableError(
                f"the cluster did not start, as {problem}: see {config.path.parent}/*/logs"
            )
        time.sleep(0.05 + len(nodes) / 1000)


def _raise_if_failed(site: Site, node: str) -> None:
    if (found := site.recall(node)) and not found[0].alive:
        last = site.log_path(node).read_text(errors="replace").strip().rpartition("\n")[2]
        raise KestrelError(f"{node} stopped as it started: {last.removeprefix('kestrel: error: ')}")
    if (found := site.recall(f"{node}.worker")) and "failure" in found[1]:
        raise KestrelError(f"the worker of {node} cannot start: {found[1]['failure']}")


def _what_is_missing(config: Config, etcd: Etcd, sites: dict[str, Site], nodes: list[str]) -> str | None:
    def ready(member: Member | None) -> bool:
        # After a crash, a member's key outlives it by a few seconds.
        worker = member and sites[member.host].find(f"{member.name}.worker")
        return bool(worker) and worker.pid == member.worker_pid

    alive = members(etcd)
    if late := next((name for name in nodes if not ready(alive.get(name))), None):
        return f"{late} has no worker" if late in alive else f"{late} has not joined"
    if not all(member["healthy"] for member in etcd_members(config, etcd)):
        return "etcd is short of a member"
    return None


def down(config: Config) -> None:
    """Kills every process that the hosts have on record. Whatever was acknowledged is already on disk."""
    sites = _sites(config)
    _kill(sites, spare="etcd")
    if config.settings.etcd_endpoints or any(site.find("etcd") for site in sites.values()):
        with contextlib.suppress(KestrelError, OSError):
            _drop_leased_keys(config)
    _kill(sites)
    for site in sites.values():
        shutil.rmtree(site.folder, ignore_errors=True)


def _kill(sites: dict[str, Site], spare: str = "") -> None:
    """Twice finds nothing before it returns, because keepers and nodes start each other."""
    quiet = 0
    while quiet < 2:
        found = [process for site in sites.values() for name, process in site.running() if name != spare]
        for process in found:
            process.signal()
        for process in found:
            if not process.wait(30):
                raise KestrelError(f"process {process.pid} will not die: check its disk")
        quiet = 0 if found else quiet + 1
        time.sleep(0.02)


def _drop_leased_keys(config: Config) -> None:
    """Spares the next `up` from waiting for dead leases to expire."""
    etcd = connect(config, patience=0)
    found = etcd.txn(then=[Get("", prefix=True, keys_only=True)])
    leased = [Delete(entry.key) for entry in found.reads[0] if entry.lease]
    for start in range(0, len(leased), 100):
        etcd.txn(then=leased[start : start + 100])
