"""Which nodes a job begins with: it waits for workers that are joining, and spares the nodes that run the cluster."""

from __future__ import annotations

import time
from collections.abc import Callable, Collection, Mapping
from typing import Any

from kestrel import _native
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Entry, Get
from kestrel.cluster.etcd.members import DESIRED_MEMBERS
from kestrel.cluster.membership import HEAD_KEY, NODES
from kestrel.runtime.failure_detector import FailureDetector, LiveNode

#: In a cluster this large, the coordinator, a member of etcd or Ray's head is work enough for a core.
NODES_FOR_A_WHOLE_CORE = 200
#: Or in one of this many hosts. Among 100, a task beside etcd's leader took over twice as long.
_HOSTS_FOR_A_WHOLE_CORE = 90
#: A job that waits for workers begins once none has joined for the first of these times, and after the second in any case.
#: A large cluster stretches both.
_LULL_SECONDS, _WAIT_SECONDS_MAX = 5, 50
#: Once this share of the nodes has a worker, the last few get only a small cluster's lull.
_NEARLY_ALL = 0.9
#: How long a job that is taken over waits for most of its workers.
_REJOIN_SECONDS = 5.0
#: After a restart of the whole cluster, it waits for the disks that hold its work until none has returned for this long.
_RETURN_LULL_SECONDS = 20.0
_PING_SECONDS = 1.0


def wait_for_workers(detector: FailureDetector, period_scale: float, is_over: Callable[[], bool]) -> None:
    """Returns at once unless most live nodes lack a worker. The first few would otherwise fetch everyone's shards."""

    def count() -> tuple[int, int]:
        nodes = detector.live_nodes().values()
        return sum(live.actor is not None for live in nodes), len(nodes)

    most, nodes = count()
    if 2 * most >= nodes:
        return
    began = last_join = time.monotonic()
    while not is_over() and (now := time.monotonic()) - began < _WAIT_SECONDS_MAX * period_scale:
        workers, nodes = count()
        if workers > most:
            most, last_join = workers, now
        lull = _LULL_SECONDS * (1 if workers >= _NEARLY_ALL * nodes else period_scale)
        if workers == nodes or now - last_join > lull:
            return
        time.sleep(0.02 * period_scale)


def wait_for_rejoining(detector: FailureDetector, workers: int) -> None:
    """Returns once two thirds of so many workers are there, or after a few seconds."""
    deadline = time.monotonic() + _REJOIN_SECONDS
    while time.monotonic() < deadline:
        if 3 * sum(live.actor is not None for live in detector.live_nodes().values()) >= 2 * workers:
            return
        time.sleep(0.01)


def may_hold_work(nodes: Collection[str], progress: Mapping[str, Any]) -> set[str]:
    """Those that the job has lost are among them, since a power cut takes some hosts before the others."""
    return set(nodes).difference(progress.get("left", ()), progress.get("never_had", ()))


def wait_for_disks(
    context: Context, detector: FailureDetector, progress: Entry, is_over: Callable[[], bool]
) -> None:
    """Waits for the nodes that may hold the job's work, if this node has restarted since its last `progress`.

    Machines do not boot in step, and a coordinator reads the receipts only once. A lease can outlast its machine, so only
    a node that answers counts. It must have its worker too, or its regions would be copied to other nodes.
    """
    own = context.etcd.get(NODES + context.node.name, fast=True)
    if not own or own.created < progress.modified:
        return
    had = may_hold_work(context.config.nodes, progress.value)
    lull, last_return = min(_RETURN_LULL_SECONDS, context.config.settings.stall_seconds / 2), time.monotonic()
    while had and time.monotonic() - last_return < lull and not is_over():
        peers = [
            live.member.peer for name, live in detector.live_nodes().items() if name in had and live.actor
        ]
        answers = detector.store.ping(peers, _PING_SECONDS)
        if returned := {name for (name, _), answered in zip(peers, answers, strict=True) if answered}:
            had, last_return = had - returned, time.monotonic()
        time.sleep(0.02)


def spared(context: Context, nodes: Collection[LiveNode]) -> set[str]:
    """The nodes that get no tasks, since a region that shared its core with the cluster's own work would end last."""
    if (
        len(context.config.nodes) < NODES_FOR_A_WHOLE_CORE
        and len(context.config.hosts) < _HOSTS_FOR_A_WHOLE_CORE
    ):
        return set()
    desired, head = context.etcd.txn(then=[Get(DESIRED_MEMBERS), Get(HEAD_KEY)], fast=True).reads
    hosts = {host for entry in desired for host in entry.value["hosts"]}
    if not context.config.settings.ray_address:
        hosts |= {entry.value["host"] for entry in head}
    by_host = {
        member.host: member.name for member, _ in nodes if member.host in hosts and not member.spare_cores
    }
    busy = set((by_host | {context.node.host: context.node.name}).values())
    # Early in an upgrade, they may be all that run the coordinator's release.
    peers = {member.name for member, _ in nodes if member.task_format == _native.TASK_FORMAT}
    return busy if peers - busy else set()
