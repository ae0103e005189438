"""How a node brings its cluster file to the topology, and keeps a copy of the topology on its disk.

A backup may predate `add-host`. After its restore no job runs until every node of the backup has joined, and the first
of them that remembers an added node has jobs wait for that one too. Some commands need no node, so the restore itself
takes in what the control hosts' disks remember.
"""

import contextlib
import json
import logging
import threading
from collections.abc import Iterable, Mapping, Sequence
from functools import reduce

from kestrel.cluster import membership, topology, web
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.config import Config, Node
from kestrel.cluster.context import Context
from kestrel.cluster.errors import Garbled
from kestrel.cluster.etcd import Clause, Etcd, Modified, Put
from kestrel.cluster.proposal import Stance
from kestrel.cluster.topology import Topology
from kestrel.core.files import keep_room_for, write_into_kept_room
from kestrel.errors import KestrelError

log = logging.getLogger(__name__)

#: Where a control host serves what its nodes remember.
PATH = "/topology"
_FILE = "topology"
#: Of a transaction's 128.
_WRITES_AT_ONCE = 100


def mark_unheard(etcd: Etcd, hosts: Mapping[str, str], guard: Sequence[Clause] = ()) -> None:
    """Has jobs wait until each of these nodes has reported its orphans. `hosts` is by node."""
    marks = [Put(keys.unheard(node), host) for node, host in hosts.items()]
    for start in range(0, len(marks), _WRITES_AT_ONCE):
        etcd.txn(guard, marks[start : start + _WRITES_AT_ONCE], idempotent=True)


def remembered(config: Config, host: str) -> Topology:
    """What the disks of this machine's nodes have of the topology."""
    return reduce(Topology.merged, (_recall(config, node)[0] for node in config.nodes_on(host)), Topology())


def remind(config: Config, restored: Etcd, hosts: Iterable[str]) -> None:
    """Gives a catalog that is being restored whatever these control hosts remember, and its backup lacks."""
    new = old = Topology.of(entry := restored.get(topology.KEY))
    for host in map(config.host, hosts):
        try:
            new = new.merged(Topology.decode(json.loads(web.ask(config, host, PATH))))
        except KestrelError:  # It runs an earlier release, or is a stopped host of this machine.
            new = new.merged(remembered(config, host.name)) if host.is_on_loopback else new
    if new != old:
        restored.put(topology.KEY, (entry.value if entry else {}) | new.encode())


def _recall(config: Config, node: Node) -> tuple[Topology, Stance | None]:
    with contextlib.suppress(OSError, ValueError, TypeError, Garbled):
        # Written twice, so that damage is not taken for an edit of the cluster file.
        first, second = json.loads((node.dir / _FILE).read_text())
        if first == second and first[0] == config.settings.id:
            return Topology.decode(first[1]), Stance.decode(*first[2:])
    return Topology(), None


class Enrolment:
    """One node's part in the topology."""

    def __init__(self, config: Config, node: Node) -> None:
        self._config, self._node, self._path = config, node, node.dir / _FILE
        self._lock = threading.Lock()
        #: The topology as the node last saw it, and what it last proposed.
        self._known = Topology()
        self._proposed: Stance | None = None
        #: What it proposes, once it has enrolled.
        self.stance = Stance.of(config)
        #: Whether the disk has refused those.
        self._is_unsaved = False

    def enrol(self, etcd: Etcd, offers_file: bool = True) -> None:
        """Gives the record whatever it lacks of this node's memory and its file. Call it before the node joins."""
        with self._lock:
            known, earlier = (self._known, self._proposed) if self._proposed else self._recall()
            self.stance = stance = self.stance.after(earlier)
            if stance.proposal != stance.file and stance != self._proposed:
                log.warning(
                    "%s was issued without the racks or copies that were set on this host, which go on counting: "
                    "set them in the administrator's file too, and issue it again",
                    self._config.path,
                )
            while True:
                entry = etcd.get(topology.KEY)
                old, unchanged = Topology.of(entry), [Modified(topology.KEY, entry.modified if entry else 0)]
                new = old.merged(known)
                if offers_file:
                    others = {each.key: each.value for each in etcd.list(membership.NODES, fast=True)}
                    others.pop(membership.NODES + self._node.name, None)
                    running = list(others.values())
                    before = earlier.proposal if earlier else None
                    new = new.with_file(self._config, self._node.host, before, running, stance.proposal)
                if new == old:
                    break
                _await_the_forgotten(etcd, old, new, known, unchanged)
                write = Put(topology.KEY, (entry.value if entry else {}) | new.encode())
                if etcd.txn(unchanged, [write], idempotent=True).succeeded:
                    break
            self._known, self._proposed = new, stance
            self._remember()

    def follow(self, context: Context) -> None:
        """Keeps the disk's copy up to date, and the node's file in the record, until the node's stay ends."""
        mirror, digest = context.membership, self.stance.proposal.digest
        if self._known.files.keys() - {digest}:
            self.enrol(context.etcd)  # The last nodes with another file may have restarted together.
        seen, members = self._known, None
        is_on_a_control_host = self._config.hosts[self._node.host] in self._config.control_hosts

        def has_news(_: object) -> bool:
            return mirror.topology() is not seen

        while not context.stop.is_set():
            if self._is_unsaved:
                with self._lock:
                    self._remember()
            if mirror.wait(has_news, timeout=1):
                seen = mirror.topology()
                if seen != self._known or not seen.has_heard(digest):
                    self.enrol(context.etcd, offers_file=not seen.has_heard(digest))
            elif len(seen.files) > 1 and is_on_a_control_host and mirror.members() is not members:
                members = mirror.members()  # The last node with some file may have left.
                self.enrol(context.etcd)

    def has_joined_before(self) -> bool:
        """Whether the node's folder shows that it is this cluster's, and no disk that another has used."""
        return self._recall()[1] is not None

    def _recall(self) -> tuple[Topology, Stance | None]:
        return _recall(self._config, self._node)

    def _remember(self) -> None:
        if self._is_unsaved or self._recall() != (self._known, self._proposed):
            memory = self._config.settings.id, self._known.encode(), *(self._proposed or ())
            try:
                write_into_kept_room(self._path, json.dumps([memory] * 2))
            except OSError as error:  # A node whose disk is full must still join, and serve what it has.
                if not self._is_unsaved:
                    log.warning("cannot save the list of hosts yet: %s", error)
                self._is_unsaved = True
                return
        self._is_unsaved = False
        keep_room_for(self._path)  # Hosts are often added because the disks are full.


def _await_the_forgotten(
    etcd: Etcd, old: Topology, new: Topology, known: Topology, unchanged: Sequence[Clause]
) -> None:
    """Marks the nodes that are new to the record as unheard, if a restore may be why it lacks them."""
    added = {name: node.host for name, node in new.nodes.items() if name not in old.nodes}
    marks = etcd.list(keys.UNHEARD) if added else []
    if not catalog.unheard_hosts(marks):
        added = {name: host for name, host in added.items() if name in known.nodes}
    if added:
        settled = {mark.key.removeprefix(keys.UNHEARD) for mark in marks} | membership.stores(etcd).keys()
        mark_unheard(etcd, {name: host for name, host in added.items() if name not in settled}, unchanged)
