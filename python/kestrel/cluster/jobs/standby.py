"""Unseats a coordinator that has fallen silent or is cut off from some nodes, without waiting for its lease.

Leases are long, because a busy disk can stall etcd for seconds, and a lease that expires meanwhile
costs its node's worker. A mistake here is cheap and safe: all that a coordinator writes is fenced by
its key, and its successor goes on from the same files.
"""

from __future__ import annotations

import contextlib
import logging
import threading

from kestrel.cluster.catalog.records import COORDINATOR
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Created, Delete, Mirror
from kestrel.cluster.jobs.reach import MISSED, Reach
from kestrel.cluster.processes import ProcessRegistry
from kestrel.errors import UnavailableError
from kestrel.runtime.crowding import Crowding

log = logging.getLogger(__name__)

_SILENCE_SECONDS = 1.0
_INTERVAL_SECONDS = 0.25
#: If the fault is in this node's own links, it must not unseat every successor too.
_REST_SECONDS = 30.0


def stand_by(context: Context, reach: Reach, done: threading.Event) -> None:
    """Watches over the coordinator until `done`."""
    config, store = context.config, context.config.store_client()
    crowding = Crowding(store)
    control_nodes = [config.nodes_on(host.name)[:1] for host in config.control_hosts]
    others = [node for nodes in control_nodes for node in nodes if node.host != context.node.host]

    # Each node must know whether to hold back in the next election, but one of each host is enough to unseat.
    may_unseat = context.node == config.nodes_on(context.node.host)[0]

    def answers(nodes: list) -> list[bool]:
        return store.ping([(node.name, node.endpoint) for node in nodes], _SILENCE_SECONDS)

    def is_silent(name: str) -> bool:
        if not (leader := config.nodes.get(name)):
            return False
        peer = leader.name, leader.endpoint
        process = (
            None
            if (has_answered := answers([leader])[0])
            else ProcessRegistry(config, leader.host).find(name)
        )
        if crowding.excused({peer: process.pid} if process else {}) or has_answered:
            return False
        leader_answers, *others_answer = answers([leader, *(n for n in others if n.host != leader.host)])
        return not leader_answers and 2 * sum(others_answer) >= len(others_answer)

    with contextlib.closing(Mirror(context.etcd, COORDINATOR)) as seat:
        while not done.wait(_INTERVAL_SECONDS):
            entries = seat.entries()
            if (
                not (holder := entries.get(COORDINATOR))
                or (name := holder.value["node"]) == context.node.name
            ):
                continue
            with contextlib.suppress(UnavailableError):
                if may_unseat and is_silent(name):
                    log.warning("unseating %s, which does not answer", name)
                elif reach.is_better(holder, entries.get(MISSED)) and may_unseat:
                    log.warning("unseating %s, which is cut off from nodes that answer here", name)
                else:
                    continue
                if context.etcd.txn([Created(COORDINATOR, holder.created)], [Delete(COORDINATOR)]).succeeded:
                    done.wait(_REST_SECONDS)
