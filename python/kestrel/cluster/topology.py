"""The cluster's one record of its hosts, nodes, racks and copies.

Every machine has its own `cluster.toml`, and those differ after `add-host` or during a rolling restart. So a file only
proposes, as a node joins (see `enrolment`), and this record decides. A host never leaves it, and keeps its place in the
order. journal/designs/topology.md has the reasons.
"""

from __future__ import annotations

import hashlib
import json
import time
from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import asdict, dataclass, field, replace
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Any, NamedTuple

from kestrel.cluster import schema
from kestrel.cluster.config import Config, Host, Node
from kestrel.cluster.etcd import Entry, Etcd
from kestrel.cluster.packing import pack, unpack

#: It begins as the nodes' own keys do, so that one range or one watch gives both at the same revision.
KEY = "members/nodes-topology"
#: How many earlier files the record can recognise.
_FILES_REMEMBERED = 100


class Proposal(NamedTuple):
    """What one cluster file says of where copies go."""

    copies: int
    #: By host. They are all empty if the file names none.
    racks: dict[str, str]

    @staticmethod
    def of(config: Config) -> Proposal:
        """That of this file."""
        return Proposal(config.settings.copies, {host.name: host.rack for host in config.hosts.values()})

    @property
    def digest(self) -> str:
        """Stands for its hosts and their racks."""
        return hashlib.sha256(json.dumps(sorted(self.racks.items())).encode()).hexdigest()[:12]


@dataclass(frozen=True)
class Topology:
    """It is empty until the first node joins."""

    #: In the order in which they came. Where others have a rack, an empty one is unknown, and counts as none.
    hosts: Mapping[str, Host] = field(default_factory=dict)
    nodes: Mapping[str, Node] = field(default_factory=dict)
    copies: int = 2
    #: Rises whenever `copies` or a host's rack changes. It is no revision, since a restore sets those back.
    version: int = 0
    #: The digests of the proposals that it has taken. A file that has one of them has no news.
    taken: tuple[str, ...] = ()
    #: The hosts that last started with a file that names no racks, although the record does.
    rackless: frozenset[str] = frozenset()

    @staticmethod
    def of(entry: Entry | None) -> Topology:
        """From the entry of `KEY`."""
        return _decode(entry.value["packed"]) if entry else Topology()

    @staticmethod
    def decode(value: Mapping[str, Any]) -> Topology:
        """The reverse of `encode`."""
        return _decode(value["packed"])

    def encode(self) -> dict[str, str]:
        """As etcd and the nodes' disks hold it."""
        hosts = [asdict(host) | {"dir": str(host.dir)} for host in self.hosts.values()]
        nodes = [asdict(node) | {"dir": str(node.dir)} for node in self.nodes.values()]
        rest = {"copies": self.copies, "version": self.version, "taken": self.taken}
        return {"packed": pack({"hosts": hosts, "nodes": nodes, "rackless": sorted(self.rackless), **rest})}

    @cached_property
    def racks(self) -> dict[str, str]:
        """By host."""
        return {host.name: host.rack for host in self.hosts.values()}

    @cached_property
    def rack_count(self) -> int:
        """How many racks are named."""
        return len({*self.racks.values()} - {""})

    def with_file(
        self, config: Config, host: str, earlier: Proposal | None, running: Collection[str]
    ) -> Topology:
        """Takes in the file of `host`. `earlier` is what that host's file said when it last joined, if it knows.

        The racks are given up once all the hosts that are `running` have started with a file that names none.
        """
        now = Proposal.of(config)
        is_news = now.digest not in self.taken
        if any(now.racks.values()):
            racks, rackless = self._racks_with(now, host, earlier, is_news), self.rackless - {host}
        elif self.rack_count and not self.rackless | {host} >= {*running}:
            racks, rackless = self.racks, self.rackless | {host}
        else:
            racks, rackless = dict.fromkeys(self.racks, ""), frozenset()
        if earlier is None:
            copies = max(self.copies, now.copies)
        else:
            copies = self.copies if now.copies == earlier.copies else now.copies
        taken = (*self.taken, now.digest)[-_FILES_REMEMBERED:] if is_news else self.taken
        # Only the host itself says where it is now.
        hosts = {**_appended(self.hosts, config.hosts), host: config.hosts[host]}
        nodes = {**_appended(self.nodes, config.nodes), **{node.name: node for node in config.nodes_on(host)}}
        is_same = copies == self.copies and self.racks.items() <= racks.items()
        version = self.version if is_same else max(self.version + 1, int(time.time()))
        return Topology(_in_racks(hosts, racks), nodes, copies, version, taken, rackless)

    def _racks_with(
        self, now: Proposal, host: str, earlier: Proposal | None, is_news: bool
    ) -> dict[str, str]:
        """Nothing shows how old a file is. So it moves another host only by a fresh edit of what the record says."""
        racks, before = self.racks, earlier.racks if earlier else {}
        edits = {
            name: rack
            for name, rack in now.racks.items()
            if name in racks and racks[name] in (before.get(name), rack)
        }
        if is_news or _is_renaming(racks, edits):
            racks = _overruled(racks, edits)
        placed = [
            name for name in now.racks if not racks.get(name) or (name == host and not before.get(host))
        ]
        racks = racks | {name: _in_recorded_names(name, now.racks, racks) for name in placed}
        if before.get(host) in (None, "", own := now.racks[host]):
            return racks
        # A host that has moved is where its file says. If that has another name for a whole rack, the rack takes it.
        mates = {racks[name] for name, rack in now.racks.items() if rack == own and name != host}
        aliases = (
            mates
            - {racks[name] for name, rack in now.racks.items() if rack != own}
            - {*now.racks.values(), ""}
        )
        return {name: own if name == host or rack in aliases else rack for name, rack in racks.items()}

    def merged(self, other: Topology) -> Topology:
        """With all that `other` has and this one lacks, as it does after a restore. The later version has the last word."""
        older, newer = sorted([other, self], key=lambda each: (each.version, each.rack_count))
        hosts, racks = _appended(self.hosts, other.hosts), _overruled(older.racks, newer.racks)
        taken = tuple(dict.fromkeys(self.taken + other.taken)) if newer is other else self.taken
        nodes = _appended(self.nodes, other.nodes)
        return Topology(_in_racks(hosts, racks), nodes, newer.copies, newer.version, taken, newer.rackless)

    def complete(self, config: Config) -> Config:
        """`config`, followed by the hosts and nodes that its file lacks."""
        hosts, nodes = _appended(config.hosts, self.hosts), _appended(config.nodes, self.nodes)
        is_whole = (len(hosts), len(nodes)) == (len(config.hosts), len(config.nodes))
        return config if is_whole else _Completed(config.path, config.settings, hosts, nodes)


class _Completed(Config):
    def __post_init__(self) -> None:
        """It is no file, so its racks need not pass a file's checks."""


def read(etcd: Etcd) -> Topology:
    """The record, as it was a moment ago."""
    return Topology.of(etcd.get(KEY, fast=True))


def whole(config: Config, etcd: Etcd) -> Config:
    """`config`, with every host and node that the cluster has had."""
    return read(etcd).complete(config)


def _appended(known: Mapping[str, Any], more: Mapping[str, Any]) -> dict[str, Any]:
    return {**known, **{name: each for name, each in more.items() if name not in known}}


def _in_racks(hosts: Mapping[str, Host], racks: Mapping[str, str]) -> dict[str, Host]:
    return {name: replace(host, rack=racks.get(name, "")) for name, host in hosts.items()}


def _overruled(old: Mapping[str, str], new: Mapping[str, str]) -> dict[str, str]:
    """The racks of `new`. A host that only `old` has follows its rack's new name, or one rack would pass for two."""
    if new and not any(new.values()):
        return dict.fromkeys([*old, *new], "")
    successors: dict[str, set[str]] = defaultdict(set)
    for host in old.keys() & new.keys():
        successors[old[host]].add(new[host])

    def renamed(rack: str) -> str:
        names = successors[rack]
        # Hosts that go to a rack which keeps its own name have moved, and say nothing of those they left.
        if not rack or rack in names or all(name in successors[name] for name in names):
            return rack
        return min(names) if len(names) == 1 else ""

    return {host: renamed(rack) for host, rack in old.items()} | dict(new)


def _is_renaming(recorded: Mapping[str, str], proposed: Mapping[str, str]) -> bool:
    """Whether both put the same hosts together, of those whose racks both know."""
    pairs = {(recorded[host], rack) for host, rack in proposed.items() if recorded.get(host)}
    return len(pairs) == len({old for old, _ in pairs}) == len({new for _, new in pairs})


def _in_recorded_names(host: str, proposed: Mapping[str, str], recorded: Mapping[str, str]) -> str:
    """The record's name for the rack in which a file puts `host`. Empty if that cannot be told."""
    others = {name: rack for name, rack in proposed.items() if name != host}
    names = {recorded.get(name, "") for name, rack in others.items() if rack == proposed[host]} - {""}
    if not names or (proposed[host] in recorded.values() and not _is_renaming(recorded, others)):
        return proposed[host]
    return min(names) if len(names) == 1 else ""


@lru_cache(maxsize=4)
def _decode(packed: str) -> Topology:
    def fields(kind: type, row: dict[str, Any]) -> dict[str, Any]:
        return schema.split(kind, row)[0] | {"dir": Path(row["dir"])}

    value = unpack(packed)
    hosts = {row["name"]: Host(**fields(Host, row)) for row in value["hosts"]}
    nodes = {row["name"]: Node(**fields(Node, row)) for row in value["nodes"]}
    taken, rackless = tuple(value["taken"]), frozenset(value["rackless"])
    return Topology(hosts, nodes, value["copies"], value["version"], taken, rackless)
