"""`cluster.toml`: the one file that every machine and client of a cluster shares."""

from __future__ import annotations

import json
import math
import os
import re
import socket
import tomllib
from collections.abc import Iterable
from dataclasses import dataclass, field, fields
from functools import cached_property
from pathlib import Path

from kestrel import _native
from kestrel.cluster import names
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.secrets import Secrets
from kestrel.core.files import write_durably
from kestrel.core.system import allow_many_connections

FORMAT = 1
#: A host listens on this many ports, from `Host.port` up; a node on `NODE_PORTS`, from `Node.port`.
HOST_PORTS = 6
NODE_PORTS = 2
#: The first hosts of the file may hold an etcd member or the Ray head. Three are members, and the rest spares.
CONTROL_HOSTS = 5
#: The hosts that share files. Fewer would make fewer pairs of hosts fatal, and leave fewer to repair a lost one.
#: journal/designs/racks.md has the figures.
COPYSET_HOSTS = 4
#: In a node's folder, the name of the catalog that its files belong to.
CATALOG_ID_FILE = "catalog-id"
#: What some settings were called in earlier releases, and are called now.
FORMER_NAMES = {"upkeep_seconds": "maintenance_seconds"}
#: Preemptible machines commonly get 30 s, and a host needs a few of those to stop.
NOTICE_SECONDS = 25
#: Periods and timeouts were chosen for up to this many hosts. They grow with more, by up to `_PERIOD_SCALE_MAX` times.
_HOSTS_AT_FULL_PACE, _PERIOD_SCALE_MAX = 33, 6.0
#: These are left out of the file while they have these values, so that earlier releases can still read it.
_UNWRITTEN = (("rack", ""), ("copyset", ""), ("copies", 2), ("notice_seconds", NOTICE_SECONDS))


def check_name(name: object, of: str) -> None:
    """Raises `ConfigError` unless `name` may name a host or a rack."""
    if not isinstance(name, str):
        raise ConfigError(f"{name!r} cannot name a {of}: write it in quotes")
    if not re.fullmatch(r"[A-Za-z0-9][\w.-]{0,59}", name):
        raise ConfigError(f"{name!r} cannot name a {of}: use up to 60 letters, digits, dots and dashes")


@dataclass(frozen=True)
class Host:
    """A machine: the unit that fails. Two copies of a file never share one."""

    name: str
    address: str
    port: int
    dir: Path
    #: The lowest and highest port of its Ray workers. (0, 0) lets the system choose.
    worker_ports: tuple[int, int] = (0, 0)
    #: The rack or zone whose hosts may all be lost together. Either every host names one, or none does.
    rack: str = ""
    #: `add-host` names a copyset where the file's order would give another, or would move other hosts.
    copyset: str = ""

    def __post_init__(self) -> None:
        object.__setattr__(self, "worker_ports", tuple(self.worker_ports))  # TOML and JSON give a list.

    etcd_port = property(lambda self: self.port + 1)
    etcd_peer_port = property(lambda self: self.port + 2)
    etcd_url = property(lambda self: f"https://{self.ip}:{self.etcd_port}")
    etcd_peer_url = property(lambda self: f"https://{self.ip}:{self.etcd_peer_port}")
    head_port = property(lambda self: self.port + 3)
    raylet_port = property(lambda self: self.port + 4)
    object_port = property(lambda self: self.port + 5)

    @cached_property
    def ip(self) -> str:
        """Where the host's own servers listen, which must be a number. Other machines use `whereabouts`."""
        try:
            return socket.gethostbyname(self.address)
        except OSError as error:
            raise ConfigError(f"cannot resolve {self.address}, the address of {self.name}: {error}") from None

    @property
    def whereabouts(self) -> str:
        """Where to connect now. It never raises: with a name that is unknown, the connection fails instead."""
        return names.last_address(self.address) or self.address

    @property
    def is_on_loopback(self) -> bool:
        """Whether it is known to share this machine."""
        return (names.last_address(self.address) or "").startswith("127.")

    def url(self, port: int) -> str:
        """Of that port at its `whereabouts`."""
        return f"https://{self.whereabouts}:{port}"


@dataclass(frozen=True)
class Node:
    """A store and a worker, with a folder of their own."""

    name: str
    host: str
    address: str
    port: int
    dir: Path
    cores: int
    memory: int

    metrics_port = property(lambda self: self.port + 1)

    @property
    def endpoint(self) -> str:
        """Where its Flight service listens."""
        return f"{self.address}:{self.port}"


@dataclass(frozen=True)
class Settings:
    """The top of the file."""

    id: str
    #: The folder of credentials. Like every path, it may be relative to the file.
    secrets: str = "secrets"
    #: Where each host keeps its pids and sockets. Its path must be short.
    run_dir: str = "/tmp"
    #: Encrypts Ray, which only a cluster on loopback should go without. Flight and etcd always do.
    ray_tls: bool = True
    #: Pins each node to its cores, and kills a worker that outgrows its node's memory.
    confine: bool = False
    #: Whether a host starts a node again when it dies.
    restart_nodes: bool = True
    #: How many hosts keep each durable file: 2, or 3 to survive the loss of any two.
    copies: int = 2
    #: A node that is silent for this long counts as dead.
    #: It must outlast the seconds for which a disk that is writing results can stall etcd.
    lease_seconds: int = 10
    #: Once etcd's database is this large, it raises an alarm and refuses every write.
    etcd_quota_mib: int = 8192
    #: A job in which nothing can run for this long fails.
    stall_seconds: float = 60
    #: A disk on which one read, write or sync takes this long counts as failed, until it answers again.
    disk_stall_seconds: float = 30
    #: The files of a node that has been silent or away for this long are copied again, whatever its lease.
    repair_after_seconds: float = 3
    #: After SIGTERM, a host stays for up to this long to hand over its work. With 0 it leaves at once.
    notice_seconds: float = NOTICE_SECONDS
    #: How often files are repaired and collected, and how fast each node rereads its disk.
    maintenance_seconds: float = 2
    scrub_mib_per_second: float = 8
    etcd_binary: str = "etcd"
    #: The user's own etcd. Its credentials are etcd-ca.pem, etcd-cert.pem and etcd-key.pem among the secrets.
    etcd_endpoints: list[str] = field(default_factory=list)
    #: The user's own Ray. Its token is ray-token among the secrets.
    ray_address: str = ""

    def __post_init__(self) -> None:
        kinds = {"str": str, "bool": bool, "int": int, "float": int | float, "list[str]": list}
        for each in fields(self):
            if not isinstance(value := getattr(self, each.name), kinds[each.type]):
                raise ConfigError(f"the setting {each.name} is {value!r}, and must be of type {each.type}")
        if self.copies not in (2, 3):
            raise ConfigError(f"copies is {self.copies}, and must be 2 or 3")
        if self.lease_seconds < 2:
            raise ConfigError("lease_seconds must be at least 2, the shortest that etcd grants")
        if not 0 <= self.notice_seconds <= 3600:
            raise ConfigError(f"notice_seconds is {self.notice_seconds}, and must be from 0 to 3600")
        if not self.disk_stall_seconds >= 1:
            raise ConfigError("disk_stall_seconds must be at least 1")


@dataclass(frozen=True)
class Config:
    """A cluster file, read: the settings, and the hosts and nodes by name in the file's order."""

    path: Path
    settings: Settings
    hosts: dict[str, Host]
    nodes: dict[str, Node]

    def __post_init__(self) -> None:
        _check_racks(self.racks)
        if self.settings.copies > max(2, len(self.hosts)):
            raise ConfigError(
                f"3 copies need 3 hosts, and the cluster has {len(self.hosts)}: add hosts, or keep 2 copies"
            )

    @staticmethod
    def load(path: str | os.PathLike[str] | None = None) -> Config:
        """Reads `path` (the file or its folder), or else the file that KESTREL_CLUSTER names."""
        path = path or os.environ.get("KESTREL_CLUSTER")
        if not path:
            raise ConfigError("no cluster is named: pass --cluster FILE, or set KESTREL_CLUSTER=FILE")
        path = Path(path).absolute()
        if path.is_dir():
            path /= "cluster.toml"
        try:
            return _parse(path, tomllib.loads(path.read_text(encoding="utf-8-sig")))
        except OSError as error:
            remedy = "`kestrel up` or `kestrel init` writes one"
            raise ConfigError(f"cannot read {path}: {error.strerror}; {remedy}") from None
        except UnicodeDecodeError:
            raise ConfigError(f"{path} is not in UTF-8, as TOML must be: save it in that encoding") from None
        except KeyError as error:
            raise ConfigError(f"{path} is not a cluster file: {error} is missing") from None
        except (TypeError, ValueError) as error:
            raise ConfigError(f"{path} is not a cluster file: {error}") from None

    def save(self) -> None:
        """Writes the file whole and durably, with paths inside its folder relative, so that the folder can
        move."""
        lines = [f"format = {FORMAT}", *self._lines(self.settings)]
        for table, records in (("hosts", self.hosts), ("nodes", self.nodes)):
            for record in records.values():
                lines += ["", f"[[{table}]]", *self._lines(record)]
        write_durably(self.path, "\n".join(lines) + "\n")

    def _lines(self, record: Settings | Host | Node) -> list[str]:
        def plain(value: object) -> object:
            if not isinstance(value, Path):
                return value
            inside = value.is_relative_to(self.path.parent)
            return str(value.relative_to(self.path.parent) if inside else value)

        values = {each.name: plain(getattr(record, each.name)) for each in fields(record)}
        written = (item for item in values.items() if item not in _UNWRITTEN)
        return [f"{name} = {json.dumps(value, ensure_ascii=False)}" for name, value in written]

    @cached_property
    def secrets(self) -> Secrets:
        """The credentials in the folder that the settings name."""
        return Secrets(self.path.parent / self.settings.secrets)

    def store_client(self) -> _native.StoreClient:
        """A client for the nodes' stores, with the strongest token that the secrets hold."""
        allow_many_connections()
        secrets = self.secrets
        return _native.StoreClient(
            cluster=self.settings.id,
            token=secrets.token,
            ca_pem=secrets.authority,
            slack=math.ceil(self.oversubscription),
        )

    @property
    def control_hosts(self) -> list[Host]:
        """The hosts that may run an etcd member, Ray's head or the coordinator."""
        return list(self.hosts.values())[:CONTROL_HOSTS]

    @property
    def racks(self) -> dict[str, list[Host]]:
        """The hosts of each rack, in the file's order. A cluster that names none has one, whose name is empty."""
        return by_rack(self.hosts.values())

    def copyset(self, host: str) -> str:
        """The name of the host's copyset. Each rack's hosts are dealt out in turn, so a copyset spans many racks."""
        in_turn = [each.name for hosts in self.racks.values() for each in hosts if not each.copyset]
        return str(self.hosts[host].copyset or in_turn.index(host) % max(1, len(in_turn) // COPYSET_HOSTS))

    @cached_property
    def oversubscription(self) -> float:
        """How many nodes' cores share a real one, at least 1. Only a cluster on one machine has more."""
        if len({node.address for node in self.nodes.values()}) > 1:
            return 1.0
        return max(1.0, sum(node.cores for node in self.nodes.values()) / os.cpu_count())

    @property
    def period_scale(self) -> float:
        """How much less often a large cluster polls, and how much longer it waits for a host that all are asking.

        See journal/designs/one-core-control-hosts.md.
        """
        return min(max(1.0, len(self.hosts) / _HOSTS_AT_FULL_PACE), _PERIOD_SCALE_MAX)

    @property
    def disk_stall_seconds(self) -> float:
        """The setting, stretched where nodes share a machine's cores, and so its disk."""
        return self.settings.disk_stall_seconds * self.oversubscription

    def nodes_on(self, host: str) -> list[Node]:
        """The nodes of one host, in the file's order."""
        return [node for node in self.nodes.values() if node.host == host]

    def addresses_of(self, host: str) -> list[str]:
        """All that the host's certificate must name."""
        return [self.host(host).address, self.host(host).ip, *(node.address for node in self.nodes_on(host))]

    def host(self, name: str) -> Host:
        """The host of that name. Raises `ConfigError` if there is none."""
        if name not in self.hosts:
            raise ConfigError(f"{self.path} has no host {name!r}; its first is {next(iter(self.hosts))!r}")
        return self.hosts[name]

    def node(self, name: str) -> Node:
        """The node of that name. Raises `ConfigError` if there is none."""
        if name not in self.nodes:
            raise ConfigError(f"{self.path} has no node {name!r}; its first is {next(iter(self.nodes))!r}")
        return self.nodes[name]


def by_rack(hosts: Iterable[Host]) -> dict[str, list[Host]]:
    """Groups the hosts, and keeps their order."""
    racks: dict[str, list[Host]] = {}
    for host in hosts:
        racks.setdefault(host.rack, []).append(host)
    return racks


def _check_racks(racks: dict[str, list[Host]]) -> None:
    """A rack that goes by two names, or by none on some hosts, could be given every copy of a file."""
    spellings: dict[str, str] = {}
    for rack in (rack for rack in racks if rack != ""):
        check_name(rack, "rack")
        if (other := spellings.setdefault(rack.casefold(), rack)) != rack:
            raise ConfigError(
                f"the racks {other!r} and {rack!r} differ only in case: spell each rack one way"
            )
    if spellings and "" in racks:
        raise ConfigError(
            f"{racks[''][0].name} has no rack, though other hosts do: name every host's, or none"
        )


def _parse(path: Path, top: dict) -> Config:
    if isinstance(found := top.pop("format"), str):
        raise ConfigError(f'{path} has format = "{found}", which is text: write the number without quotes')
    if found != FORMAT:
        raise ConfigError(
            f"{path} has format {found}, and this Kestrel reads {FORMAT}: install one that matches"
        )
    top.pop("etcd_replace_seconds", None)  # Earlier releases wrote it.
    for former in FORMER_NAMES.keys() & top.keys():
        top.setdefault(FORMER_NAMES[former], top.pop(former))
    hosts, nodes = {}, {}
    for kind, records, rows in ((Host, hosts, top.pop("hosts")), (Node, nodes, top.pop("nodes"))):
        for row in rows:
            if kind is Node:
                row.setdefault("address", hosts[row["host"]].address)
            if row["name"] in records:
                raise ValueError(f"the name {row['name']!r} is used twice")
            records[row["name"]] = kind(**{**row, "dir": path.parent / row["dir"]})
    _check_folders(path, nodes.values())
    return Config(path, Settings(**top), hosts, nodes)


def _check_folders(path: Path, nodes: Iterable[Node]) -> None:
    """Each of two nodes in one folder would take the other's files for spare copies of its own."""
    owners: dict[tuple[str, str], Node] = {}
    for node in nodes:
        for machine in (node.host, node.address):
            if (owner := owners.setdefault((machine, os.path.normpath(node.dir)), node)) != node:
                raise ConfigError(
                    f"{path} gives {node.dir} to both {owner.name} and {node.name}: give each a dir of its own"
                )
