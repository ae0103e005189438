"""Notices deaths sooner than a lease can. Each node looks after its own worker, and the next node in a ring.

A refused connection proves that a process is gone, however busy the machines are. Silence proves nothing,
so it ends no lease, and only starts repair (`repair/watch.py`).
"""

from __future__ import annotations

import logging

from kestrel.cluster.config import Host, Node
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Entry, Get
from kestrel.cluster.membership import FAILING, HEAD_KEY, NODES, WORKERS
from kestrel.cluster.names import is_listening
from kestrel.cluster.processes import ProcessRegistry

log = logging.getLogger(__name__)

PERIOD_SECONDS = 0.2
#: Dead nodes that the watch steps over to reach a live one: more than most hosts run.
REACH = 16


class LivenessProbe:
    """Revokes the leases of processes that are provably gone, so that recovery need not wait for expiry."""

    def __init__(self, context: Context) -> None:
        self._context, self._etcd = context, context.etcd
        self._registry = ProcessRegistry(context.config, context.node.host)
        self._revoked_nodes: set[str] = set()
        self._revoked_worker = None

    def watch(self) -> None:
        """Checks this node's worker and the next nodes of the ring, until the node leaves."""
        while not self._context.stop.wait(PERIOD_SECONDS * self._context.config.period_scale):
            self._check_worker()
            self._check_ring()

    def _check_ring(self) -> None:
        """The ring is that of the cluster's record. This host's file may lack nodes, or have their old addresses."""
        recorded, me = self._context.membership.topology(), self._context.node.name
        if me not in recorded.nodes:
            return
        nodes, place = list(recorded.nodes.values()), list(recorded.nodes).index(me)
        for node in (nodes[place + 1 :] + nodes[:place])[:REACH]:
            if is_listening(node.address, node.port) is not False:
                self._revoked_nodes.discard(node.name)
                return
            if node.name not in self._revoked_nodes:
                self._revoke_leases(node, recorded.hosts[node.host])
                self._revoked_nodes.add(node.name)

    def _check_worker(self) -> None:
        node = self._context.node
        if not (found := self._registry.recall(f"{node.name}.worker")):
            return
        worker, notes = found
        if not worker.alive:
            if worker != self._revoked_worker and "lease" in notes:
                self._etcd.revoke(notes["lease"])
                self._revoked_worker = worker
        elif self._context.config.settings.confine and worker.private_bytes > node.memory:
            log.error("killing the worker, which has outgrown the node's %d MiB", node.memory >> 20)
            worker.kill()

    def _revoke_leases(self, node: Node, host: Host) -> None:
        """Revokes the leases that were granted before a refusal, and so cannot be a successor's."""
        keys = [Get(NODES + node.name), Get(WORKERS + node.name), Get(FAILING + node.name), Get(HEAD_KEY)]
        member, worker, failing, head = self._etcd.txn(then=keys, fast=True).reads
        dead: list[Entry] = []
        if is_listening(node.address, node.port) is False:
            dead += member + worker + failing
        if head and head[0].value["host"] == host.name and is_listening(host.address, host.port) is False:
            dead += head
        for entry in dead:
            log.info("%s is gone", entry.key)
            self._etcd.revoke(entry.lease)
