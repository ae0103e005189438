"""Which nodes a job begins with: it waits for workers that are joining, and spares the nodes that run the cluster."""

from __future__ import annotations

import logging
import time
from collections.abc import Callable, Collection, Mapping
from functools import partial
from typing import Any

from kestrel import _native
from kestrel.cluster.catalog import catalog
from kestrel.cluster.config import Config, Host
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Entry, Get
from kestrel.cluster.etcd.members import DESIRED_MEMBERS
from kestrel.cluster.membership import HEAD_KEY, NODES
from kestrel.cluster.names import is_listening
from kestrel.runtime.failure_detector import FailureDetector, LiveNode

log = logging.getLogger(__name__)

#: In a cluster this large, the coordinator, a member of etcd or Ray's head is work enough for a core.
NODES_FOR_A_WHOLE_CORE = 200
#: Or in one of this many hosts. Among 100, a task beside etcd's leader took over twice as long.
_HOSTS_FOR_A_WHOLE_CORE = 90
#: A job that waits for workers begins once none has joined for the first of these times, and after the second in any case.
#: A large cluster stretches both.
_LULL_SECONDS, _WAIT_SECONDS_MAX = 5, 50
#: The lull while most nodes have yet to join.
_BOOT_SECONDS = 20
#: Once this share of the nodes has a worker, the last few get only a small cluster's lull.
_NEARLY_ALL = 0.9
#: How long a job that is taken over waits for most of its workers.
_REJOIN_SECONDS = 5.0
#: If it waits for the disks that hold its work, it does so until none has returned for this long.
_RETURN_LULL_SECONDS = 20.0
_PING_SECONDS = 1.0
#: A head whose host is gone is replaced within a second, or once etcd has a leader again.
_HEAD_SECONDS_MAX = 10.0


def wait_for_workers(context: Context, detector: FailureDetector, is_over: Callable[[], bool]) -> None:
    """Returns at once unless most nodes lack a worker. A job would be sized for the first few, who would fetch all shards.

    After a stop the control hosts come first. So where there are others, nodes that have yet to join count too.
    """
    config, scale = context.config, context.config.period_scale
    has_others = len(config.hosts) > len(config.control_hosts)
    expected = len(config.nodes.keys() - catalog.draining(context.etcd)) if has_others else 0

    def count() -> tuple[int, int]:
        nodes = detector.live_nodes().values()
        return sum(live.actor is not None for live in nodes), len(nodes)

    most, nodes = count()
    if 2 * most >= max(nodes, expected):
        return
    _native.failpoint("job.awaits_workers")
    began = last_join = time.monotonic()
    while not is_over() and (now := time.monotonic()) - began < _WAIT_SECONDS_MAX * scale:
        workers, nodes = count()
        if workers > most:
            most, last_join = workers, now
        lull = _LULL_SECONDS * (1 if workers >= _NEARLY_ALL * max(nodes, expected) else scale)
        if workers >= max(nodes, expected) or now - last_join > max(
            lull, _BOOT_SECONDS * (2 * nodes < expected)
        ):
            return
        time.sleep(0.02 * scale)


def wait_for_rejoining(detector: FailureDetector, workers: int) -> None:
    """Returns once two thirds of so many workers are there, or after a few seconds."""
    deadline = time.monotonic() + _REJOIN_SECONDS
    while time.monotonic() < deadline:
        if 3 * sum(live.actor is not None for live in detector.live_nodes().values()) >= 2 * workers:
            return
        time.sleep(0.01)


def head_host(context: Context) -> Host | None:
    """The host of Ray's head, with which this worker and all the others will end."""
    head = context.etcd.get(HEAD_KEY, fast=True)
    return context.membership.topology().hosts.get(head.value["host"]) if head else None


def wait_for_new_head(host: Host | None, is_over: Callable[[], bool]) -> None:
    """Returns at once unless that host is provably gone. Work that began now would be cut off as it fetched its inputs."""
    if host and is_listening(host.address, host.port) is False:
        log.warning("beginning no task, since %s is gone with Ray's head", host.name)
        deadline = time.monotonic() + _HEAD_SECONDS_MAX
        while not is_over() and time.monotonic() < deadline and not is_listening(host.address, host.port):
            time.sleep(0.1)


def may_hold_work(nodes: Collection[str], progress: Mapping[str, Any]) -> set[str]:
    """Those that the job has lost are among them, since a power cut takes some hosts before the others."""
    return set(nodes).difference(progress.get("left", ()), progress.get("never_had", ()))


def may_share_receipts(config: Config, nodes: Collection[str]) -> bool:
    """Whether these nodes may hold both copies of a receipt.

    The second copy goes to another host of the copyset, in another rack if racks are named. So this is false of one
    host, of one rack, and of most losses that are scattered over a large cluster.
    """
    hosts = {config.nodes[name].host for name in nodes if name in config.nodes}
    places = {(config.copyset(host), config.hosts[host].rack or host) for host in hosts}
    return len({copyset for copyset, _ in places}) < len(places)


def wait_for_disks(
    context: Context, detector: FailureDetector, progress: Entry, is_over: Callable[[], bool]
) -> bool:
    """Waits for the nodes that may hold the job's work, if this node has restarted since its last `progress`.

    Machines do not boot in step, and a coordinator reads the receipts only once. Returns whether it has restarted.
    """
    own = context.etcd.get(NODES + context.node.name, fast=True)
    if not own or own.created < progress.modified:
        return False
    had = may_hold_work(context.config.nodes, progress.value)
    _wait_for_returns(context, detector, had, lambda away: not away or is_over())
    return True


def wait_for_receipts(
    context: Context,
    detector: FailureDetector,
    progress: Mapping[str, Any],
    is_over: Callable[[], bool],
    answered: Collection[str],
) -> bool:
    """Waits while both copies of a receipt may be on nodes that have not `answered`. Returns whether it had to.

    A missing receipt costs far more than its task. The tasks that were found idle after that one seem yet to run, and
    their inputs have been deleted, so the regions of sound hosts are rebuilt too.
    """
    shares = partial(may_share_receipts, context.config)
    silent = may_hold_work(context.config.nodes, progress).difference(answered)
    if not shares(silent):
        return False
    log.warning("waiting for %s, which may hold the only receipts of some tasks", " ".join(sorted(silent)))
    _wait_for_returns(context, detector, silent, lambda away: not shares(away) or is_over())
    return True


def _wait_for_returns(
    context: Context, detector: FailureDetector, away: set[str], is_done: Callable[[set[str]], bool]
) -> None:
    """`is_done` is given the nodes that are still away.

    A lease can outlast its machine, so only a node that answers counts as back. It must have its worker too, or its
    regions would be copied to other nodes.
    """
    lull, last_return = min(_RETURN_LULL_SECONDS, context.config.settings.stall_seconds / 2), time.monotonic()
    while time.monotonic() - last_return < lull and not is_done(away):
        peers = [
            live.member.peer for name, live in detector.live_nodes().items() if name in away and live.actor
        ]
        answers = detector.store.ping(peers, _PING_SECONDS)
        if returned := {name for (name, _), answered in zip(peers, answers, strict=True) if answered}:
            away, last_return = away - returned, time.monotonic()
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
    return busy if {member.name for member, _ in nodes} - busy else set()
