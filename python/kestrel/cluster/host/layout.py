"""Lays out a new cluster: its names, ports and folders, and its secrets."""

from __future__ import annotations

import fcntl
import json
import os
import random
import socket
from dataclasses import dataclass, fields, replace
from itertools import zip_longest
from pathlib import Path

from kestrel.cluster.config import (
    CONTROL_HOSTS,
    FORMER_NAMES,
    HOST_PORTS,
    NODE_PORTS,
    Config,
    Host,
    Node,
    Settings,
    by_rack,
    check_name,
)
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.host import copysets, credentials
from kestrel.cluster.processes import private_folder
from kestrel.errors import ConflictError, InputError

#: Clusters on one machine take whole blocks of ports, above Ray's usual ones and below the system's.
BLOCK = 64
BLOCKS = range(20_032 // BLOCK, 32_768 // BLOCK)


@dataclass(frozen=True)
class NodeSize:
    """The cores and the bytes of memory that each node gets."""

    cores: int
    memory: int


@dataclass(frozen=True)
class Machine:
    """One value of `--host`."""

    name: str
    address: str
    rack: str

    @staticmethod
    def parse(text: str) -> Machine:
        """From [NAME=]ADDRESS[@RACK]."""
        host, has_rack, rack = text.partition("@")
        machine = Machine(host.partition("=")[0], host.rpartition("=")[2], rack)
        check_name(machine.name, "host")
        if has_rack:
            check_name(rack, "rack")
        if not machine.address:
            raise ConfigError(f"{text!r} has no address: write [NAME=]ADDRESS[@RACK]")
        return machine


@dataclass(frozen=True)
class Machines:
    """The hosts that `kestrel init` is told of, and where their nodes listen and keep data."""

    #: Those that share an address get ports of their own.
    hosts: list[Machine]
    nodes_each: int
    first_port: int
    data: Path


def parse_settings(assignments: list[str]) -> dict:
    """From NAME=VALUE, where VALUE is written as in the file, or is bare text."""
    known = [field.name for field in fields(Settings) if field.name != "id"]
    settings = {}
    for name, _, text in (assignment.partition("=") for assignment in assignments):
        name = FORMER_NAMES.get(name, name)
        if name not in known:
            raise ConfigError(f"{name!r} is not a setting: choose from {', '.join(known)}")
        try:
            value = json.loads(text)
        except ValueError:
            value = text
        if name in settings and settings[name] != value:
            raise ConfigError(f"{name} is set twice, to {settings[name]!r} and to {value!r}; leave one out")
        settings[name] = value
    return settings


def _settings(given: dict) -> Settings:
    return Settings(id=os.urandom(16).hex(), **given)


def _write(config: Config) -> Config:
    config.path.parent.mkdir(parents=True, exist_ok=True)
    config.secrets.generate()
    config.save()
    credentials.write_read_only(config)
    return config


def for_machines(folder: Path, machines: Machines, size: NodeSize, settings: dict) -> Config:
    """Writes the settings and secrets of a new cluster on separate machines into `folder`."""
    path = folder.absolute() / "cluster.toml"
    hosts, nodes = _lay_out(machines, size, {}, {})
    if path.exists():
        raise ConflictError(f"{path} exists: edit it, or choose another folder")
    # The first hosts of the file hold etcd, so they are taken from each rack in turn.
    in_turn = [host for row in zip_longest(*by_rack(hosts.values()).values()) for host in row if host]
    control_hosts = {host.name: host for host in in_turn[:CONTROL_HOSTS]}
    return _write(Config(path, _settings(settings), control_hosts | hosts, nodes))


def add_hosts(config: Config, new: list[Machine]) -> Config:
    """Appends hosts to the cluster file. Each is laid out like its last host, and joins the smallest copyset."""
    last = list(config.hosts.values())[-1]
    if not (nodes := config.nodes_on(last.name)) or not last.worker_ports[1]:
        raise ConfigError(
            f"`kestrel init` did not lay out {last.name}, the last host of {config.path}: edit the file"
        )
    machines = Machines(new, len(nodes), min(host.port for host in config.hosts.values()), last.dir.parent)
    hosts, all_nodes = _lay_out(
        machines, NodeSize(nodes[0].cores, nodes[0].memory), config.hosts, config.nodes
    )
    hosts = copysets.joined(config, hosts)
    grown = replace(config, hosts=hosts, nodes=all_nodes)
    grown.save()
    credentials.write_read_only(grown)
    return grown


def _lay_out(
    machines: Machines, size: NodeSize, hosts: dict[str, Host], nodes: dict[str, Node]
) -> tuple[dict[str, Host], dict[str, Node]]:
    """The given hosts and nodes, followed by those of `machines`."""
    hosts, nodes = dict(hosts), dict(nodes)
    by_port = sorted(hosts.values(), key=lambda host: host.worker_ports[1])
    next_port = {_port_space(host.address): host.worker_ports[1] + 1 for host in by_port}
    for machine in machines.hosts:
        name, address, data = machine.name, machine.address, machines.data
        if name in hosts:
            raise InputError(f"the host {name} is named twice: give each a name of its own")
        first = next_port.get(_port_space(address), machines.first_port)
        workers = first + HOST_PORTS + NODE_PORTS * machines.nodes_each
        end = next_port[_port_space(address)] = workers + 4 * machines.nodes_each + 16
        hosts[name] = Host(name, address, first, data / name, (workers, end - 1), machine.rack)
        for index in range(machines.nodes_each):
            node, node_port = f"{name}-{index}", first + HOST_PORTS + NODE_PORTS * index
            if node in nodes:
                raise InputError(f"there is a node {node} already: give the host {name} another name")
            nodes[node] = Node(node, name, address, node_port, data / node, size.cores, size.memory)
    return hosts, nodes


def _port_space(address: str) -> str:
    """Ray listens on all of a machine's addresses, so two on loopback cannot share a port."""
    return "loopback" if address.startswith("127.") else address


def for_this_machine(
    folder: Path, node_count: int, host_count: int, size: NodeSize, settings: dict, rack_count: int = 1
) -> Config:
    """Writes the settings and secrets of a new cluster whose hosts are all this machine, on free ports."""
    if not 1 <= host_count <= node_count:
        raise ConfigError(f"{node_count} nodes cannot fill {host_count} hosts: each needs at least one")
    if rack_count > host_count:
        raise ConfigError(f"{host_count} hosts cannot fill {rack_count} racks: each needs at least one")
    folder = folder.absolute()
    path = folder / "cluster.toml"
    port = reserve_ports(HOST_PORTS * host_count + NODE_PORTS * node_count, folder)
    hosts, nodes = {}, {}
    for index in range(host_count):
        name, rack = f"host{index}", f"rack{index % rack_count}" if rack_count > 1 else ""
        hosts[name] = Host(name, "127.0.0.1", port + HOST_PORTS * index, folder / name, rack=rack)
    for index in range(node_count):
        name, node_port = f"node{index}", port + HOST_PORTS * host_count + NODE_PORTS * index
        host = f"host{index % host_count}"
        nodes[name] = Node(name, host, "127.0.0.1", node_port, folder / name, size.cores, size.memory)
    local = _settings({"ray_tls": False, "restart_nodes": False} | settings)
    return _write(Config(path, local, hosts, nodes))


def is_free(port: int) -> bool:
    """Whether a server could listen on that port of loopback now."""
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def reserve_ports(count: int, folder: Path) -> int:
    """The first of `count` free ports. They stay the folder's while it has secrets: etcd cannot move."""
    owner = folder / Settings.secrets
    owner.mkdir(mode=0o700, parents=True, exist_ok=True)
    registry = private_folder(Path(Settings.run_dir, f"kestrel-ports-{os.getuid()}"))
    length = -(-count // BLOCK)
    runs = [range(first, first + length) for first in range(BLOCKS.start, BLOCKS.stop - length + 1)]
    random.shuffle(runs)
    with open(registry / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        owned = {int(claim.name) for claim in registry.glob("[0-9]*") if os.path.exists(claim.read_text())}
        # As a last resort, the ports of a cluster that is down.
        for run in sorted(runs, key=lambda run: len(owned.intersection(run))):
            if all(is_free(port) for port in range(run.start * BLOCK, run.start * BLOCK + count)):
                for block in run:
                    (registry / str(block)).write_text(str(owner))
                return run.start * BLOCK
    raise ConfigError(f"this machine has no {count} free ports in a row: use fewer nodes or hosts")
