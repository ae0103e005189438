"""Asks the hosts whether another catalog may have begun. See `restore.exclusion`.

They are asked afresh each time. A lease would not do, since it outlasts the loss of its host.
"""

import contextlib
import random
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed

from kestrel.cluster import membership, topology, web
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.config import Config, Node
from kestrel.cluster.etcd import Etcd, Get
from kestrel.cluster.etcd.cold_start import latest_generation
from kestrel.cluster.etcd.connection import lease_for_size
from kestrel.cluster.etcd.disk import ARE_YOU_SURE, EtcdDisk, ask_host, ask_hosts
from kestrel.cluster.etcd.fence import RESTORED, Fence
from kestrel.cluster.etcd.members import DESIRED_MEMBERS, members
from kestrel.cluster.restore import exclusion, write_offs
from kestrel.errors import KestrelError, UnavailableError

#: Where a node serves the newest restored generation that its host has seen.
SEEN_PATH = "/generation"
#: Where a control host passes that question on to a node. A client need not reach the port of `SEEN_PATH`.
RELAY_PATH = "/generation-of"
_ASKED_AT_ONCE = 32


def catch_up(config: Config, etcd: Etcd, fence: Fence) -> bool:
    """Whether this process is sure, or has just become so. `etcd` has its `fence`."""
    if not fence.is_sure(fence.seen()):
        if doubt(config, etcd, is_host=True):
            return False
        fence.mark_caught_up()
    return True


def answer(fence: Fence, body: bytes) -> str:
    """What a node serves at `SEEN_PATH`."""
    if not fence.is_sure(seen := fence.seen()) and body.decode() == ARE_YOU_SURE:
        raise UnavailableError("this node has not caught up since it started")
    return str(seen)


def relay(config: Config, etcd: Etcd, body: bytes) -> str:
    """What a control host serves at `RELAY_PATH`. `body` names a node."""
    name = body.decode()
    node = config.nodes.get(name) or topology.whole(config, etcd).node(name)
    return web.fetch(config, (node.address, node.metrics_port), SEEN_PATH, ARE_YOU_SURE)


def doubt(config: Config, etcd: Etcd, *, is_host: bool = False) -> str | None:
    """Why another catalog may have begun, and the remedy. None if that is ruled out."""
    if config.settings.etcd_endpoints:
        return None
    if not (write_offs.are_kept(config) or write_offs.are_kept(topology.whole(config, etcd))):
        return _lone_voter(config, etcd)
    gets = [Get(write_offs.LEFT_OUT, True), Get(write_offs.WRITTEN_OFF, True), Get(write_offs.AT_RESTORE)]
    gets += [Get(DESIRED_MEMBERS), Get(write_offs.COUNTS_BY, True), Get(topology.KEY)]
    gets.append(Get(write_offs.PLEDGED, True))
    left_out, published, at_restore, (desired,), counts, record, pledges = etcd.txn(then=gets).reads
    recorded = topology.Topology.of(next(iter(record), None))
    config = recorded.complete(config)
    in_order = list({**recorded.hosts, **config.hosts})
    sizes = dict.fromkeys(in_order, len(recorded.hosts or in_order)) | write_offs.by_host(counts)
    if hosts := ", ".join(write_offs.still_left_out(left_out, at_restore)):
        return (
            f"too few hosts have joined the restored catalog, and the old one may still run on {hosts}: "
            "start every host, or if those are gone for good, `kestrel etcd write-off HOST...`"
        )
    if left_out and (reason := _lone_voter(config, etcd)):
        return reason
    silent, unsure, sure = {host.name for host in config.control_hosts}, set(), set()
    written_off = write_offs.of_newcomers(config, at_restore)
    if at_restore and written_off:
        # The restoring host's file may have lacked hosts that the old catalog had. Those are no newcomers.
        for host in catalog.unheard_hosts(etcd.list(keys.UNHEARD)):
            written_off.pop(host, None)
    written_off |= write_offs.by_host(published)
    pledged = write_offs.still_pledged(pledges, published)
    with contextlib.closing(
        _hosts_that_know_nothing_newer(config, etcd, desired.value["generation"], is_host)
    ) as hosts:
        for host, is_sure in hosts:
            silent.discard(host)
            (sure if is_sure else unsure).add(host)
            is_heard = [each in sure for each in in_order]
            if exclusion.may_go_on_at_every_size(
                written_off, silent, is_heard, sizes, unsure - sure, pledged
            ):
                return None
    restarted = [host for host in sorted(unsure - sure) if exclusion.has_pair([*silent, host], written_off)]
    partners = f", perhaps with {', '.join(restarted)}, which may have forgotten it" * bool(restarted)
    return (
        f"too many hosts are out of reach, and the catalog may have been restored on {', '.join(sorted(silent))}{partners}: "
        "start those that are off, or if they are gone for good and nobody restored it there, `kestrel etcd write-off HOST...`"
    )


def _lone_voter(config: Config, etcd: Etcd) -> str | None:
    """Three hosts have room for only one catalog of two voters. One that was restored on a single host may be a second."""
    if len(config.hosts) <= exclusion.VOTERS_MIN:
        return None
    if not (restored := etcd.list(RESTORED, fast=True)):
        return None
    if config.secrets.read_only:  # It cannot ask for etcd's own list.
        voters = len(etcd.txn(then=[Get(DESIRED_MEMBERS)]).reads[0][0].value["hosts"])
    else:
        voters = sum(not member.is_learner for member in members(config, etcd).values())
    if voters >= exclusion.VOTERS_MIN or _have_all_yielded(config, max(entry.value for entry in restored)):
        return None
    return (
        "the restored catalog has only one member, and the old one may still run on the other hosts: "
        "start a second host, and `kestrel etcd add HOST`"
    )


def _have_all_yielded(config: Config, generation: int) -> bool:
    """Whether every host of the cluster answers now, has recorded that restore, and holds no other catalog."""
    reports = ask_hosts(config)
    return reports.keys() == config.hosts.keys() and all(
        report.seen == generation and report.generation in (0, generation) for report in reports.values()
    )


def _hosts_that_know_nothing_newer(
    config: Config, etcd: Etcd, generation: int, is_host: bool
) -> Iterator[tuple[str, bool]]:
    """Each with whether it is sure. The control hosts first, which are nearly always enough, and then the nodes' hosts."""

    silent, is_shut_out = [], threading.Event()
    # Every host may be asking at once. Each that gave up would waste a handshake, and then ask half the nodes.
    timeout_min = lease_for_size(config) / 4

    def ask_control_host(name: str, calls: web.Calls) -> tuple[str, bool] | None:
        if not (report := ask_host(config, name, ARE_YOU_SURE, calls, timeout_min)):
            silent.append(name)
        elif latest_generation({name: report}) <= generation:
            return name, not report.is_unsure
        return None

    def read_disk(name: str) -> bool:
        """A stopped host of a cluster on this machine is read from its disk, if it still has that."""
        with contextlib.suppress(OSError):
            write_offs.NoteFile(config, name).path.read_bytes()
            return latest_generation({name: EtcdDisk(config, name).report()}) <= generation
        return False

    def seen_by(node: Node, calls: web.Calls) -> str:
        if not is_shut_out.is_set():
            try:
                return web.fetch(
                    config, (node.address, node.metrics_port), SEEN_PATH, ARE_YOU_SURE, calls=calls
                )
            except web.NoAnswer:
                if is_host or not relays:
                    raise
        seen = web.ask(config, random.choice(relays), RELAY_PATH, node.name, calls=calls)
        is_shut_out.set()  # Behind a firewall, each further try would cost a timeout.
        return seen

    def ask_node(host: str, calls: web.Calls) -> tuple[str, bool] | None:
        with contextlib.suppress(KestrelError):
            if int(seen_by(nodes[host], calls)) <= generation:
                return host, True
        return None

    yield from _as_they_agree(ask_control_host, [host.name for host in config.control_hosts])
    # Only if the others were not enough: a host may be silent because its disk is stuck, and a read never end.
    local = (name for name in silent if config.hosts[name].is_on_loopback)
    yield from ((name, False) for name in local if read_disk(name))
    relays = [host for host in config.control_hosts if host.name not in silent]
    joined = membership.stores(etcd)
    nodes = {node.host: node for node in config.nodes.values() if node.name in joined}
    yield from _as_they_agree(ask_node, nodes)


def _as_they_agree(
    ask: Callable[[str, web.Calls], tuple[str, bool] | None], hosts: Iterable[str]
) -> Iterator[tuple[str, bool]]:
    """Whoever stops early does not wait for the slow ones, now or when the process exits."""
    pool, calls = ThreadPoolExecutor(_ASKED_AT_ONCE), web.Calls()
    try:
        asked = [pool.submit(ask, host, calls) for host in hosts]
        yield from filter(None, (each.result() for each in as_completed(asked)))
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
        calls.hang_up()
