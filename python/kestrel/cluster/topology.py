"""The cluster's one record of its hosts, nodes, racks and copies.

Every machine has its own `cluster.toml`, and those differ after `add-host` or during a rolling restart. So a file only
proposes, as a node joins (see `enrolment`), and this record decides. A host never leaves it, and keeps its place in the
order.

Nothing shows which of two files is the newer. So a host has a rack only if the files of all running nodes agree on it.
While one of those files is right, two hosts of one rack therefore never count as being in two.
journal/designs/topology.md has the reasons.
"""

from __future__ import annotations

import time
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import asdict, dataclass, field, replace
from functools import cached_property, lru_cache
from itertools import combinations
from pathlib import Path
from typing import Any

from kestrel.cluster import schema
from kestrel.cluster.config import Config, Host, Node
from kestrel.cluster.etcd import Entry, Etcd
from kestrel.cluster.packing import pack, unpack
from kestrel.cluster.proposal import Proposal, overruled

#: It begins as the nodes' own keys do, so that one range or one watch gives both at the same revision.
KEY = "members/nodes-topology"

#: By host.
Racks = Mapping[str, str]


@dataclass(frozen=True)
class Topology:
    """It is empty until the first node joins."""

    #: In the order in which they came. Where others have a rack, an empty one is unknown, and counts as none.
    hosts: Mapping[str, Host] = field(default_factory=dict)
    nodes: Mapping[str, Node] = field(default_factory=dict)
    copies: int = 2
    #: Rises whenever `copies` or `files` change. It is no revision, since a restore sets those back.
    version: int = 0
    #: By digest, the racks of each file that a running node uses.
    files: Mapping[str, Racks] = field(default_factory=dict)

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
        rest = {"copies": self.copies, "version": self.version, "files": self.files}
        return {"packed": pack({"hosts": hosts, "nodes": nodes, **rest})}

    @cached_property
    def racks(self) -> dict[str, str]:
        """By host."""
        return {host.name: host.rack for host in self.hosts.values()}

    @cached_property
    def rack_count(self) -> int:
        """How many racks are named, here or in any one file."""
        return max(len({*racks.values()} - {""}) for racks in (self.racks, *self.files.values()))

    def with_file(
        self,
        config: Config,
        host: str,
        earlier: Proposal | None,
        running: Collection[Mapping[str, Any]],
        proposal: Proposal | None = None,
    ) -> Topology:
        """Takes in the file of `host`, and forgets those that are no longer in use.

        `earlier` is what it proposed when it last joined, if it knows. `running` are the other nodes' records.
        `proposal` overrules the file's racks and copies.
        """
        now, in_use = proposal or Proposal.of(config), {node.get("file") for node in running}
        files = {digest: racks for digest, racks in self.files.items() if digest in in_use | {now.digest}}
        if now.digest:
            files[now.digest] = now.racks
        if earlier is None:
            copies = max(self.copies, now.copies)
        else:
            copies = self.copies if now.copies == earlier.copies else now.copies
        # Only the host itself says at which address it is now.
        hosts = {**_appended(self.hosts, config.hosts), host: config.hosts[host]}
        # A file that brings a new host may have split a copyset for it. No other undoes that.
        knowing = config.hosts if len(hosts) > len(self.hosts) else self.hosts
        hosts |= {name: replace(hosts[name], copyset=each.copyset) for name, each in knowing.items()}
        nodes = {**_appended(self.nodes, config.nodes), **{node.name: node for node in config.nodes_on(host)}}
        is_same = (copies, files) == (self.copies, self.files)
        version = self.version if is_same else max(self.version + 1, int(time.time()))
        racks = overruled(self.racks, _agreed(list(files.values()))) if files else {}
        return Topology(_in_racks(hosts, racks), nodes, copies, version, files)

    def has_heard(self, digest: str) -> bool:
        """Whether the racks allow for the file with this digest."""
        return not digest or digest in self.files

    def merged(self, other: Topology) -> Topology:
        """With all that `other` has and this one lacks, as it does after a restore. The later version has the last word."""
        older, newer = sorted([other, self], key=lambda each: each.version)
        hosts, nodes = _appended(self.hosts, other.hosts), _appended(self.nodes, other.nodes)
        racks = overruled(older.racks, newer.racks) if newer.files else {}
        return Topology(_in_racks(hosts, racks), nodes, newer.copies, newer.version, newer.files)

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


def _agreed(files: Sequence[Racks]) -> dict[str, str]:
    """Each host's rack, by its name in the last file, or an empty one where the files put it in different racks."""
    names = {rack: rack for racks in files for rack in racks.values()}
    for first, second in combinations(files, 2):
        pairs = {(first[host], second[host]) for host in first.keys() & second.keys()}
        lasting = {old for old, new in pairs if old == new}
        # Two names are taken for one rack's if neither keeps any host. A mistake joins two racks, and parts none.
        for old, new in sorted(pair for pair in pairs if lasting.isdisjoint(pair)):
            names = {rack: names[new] if name == names[old] else name for rack, name in names.items()}
    found: dict[str, set[str]] = defaultdict(set)
    for racks in files:
        for host, rack in racks.items():
            found[host].add(names[rack])
    return {host: min(racks) if len(racks) == 1 else "" for host, racks in found.items()}


@lru_cache(maxsize=4)
def _decode(packed: str) -> Topology:
    def fields(kind: type, row: dict[str, Any]) -> dict[str, Any]:
        return schema.split(kind, row)[0] | {"dir": Path(row["dir"])}

    value = unpack(packed)
    hosts = {row["name"]: Host(**fields(Host, row)) for row in value["hosts"]}
    nodes = {row["name"]: Node(**fields(Node, row)) for row in value["nodes"]}
    return Topology(hosts, nodes, value["copies"], value["version"], value["files"])
