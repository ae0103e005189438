"""Holds back acknowledgements, commits and deletions while another catalog may be at work. See `etcd.exclusion`.

Hosts are asked afresh each time. A lease would not do, since it outlasts the loss of its host.
"""

import contextlib
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed

from kestrel.cluster import membership, web
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd, Get, exclusion, write_offs
from kestrel.cluster.etcd.disk import EtcdDisk, ask_hosts
from kestrel.cluster.etcd.members import DESIRED_MEMBERS
from kestrel.cluster.etcd.quorum import latest_generation
from kestrel.errors import KestrelError, UnavailableError

#: Where a node serves the newest restored generation that its host has seen.
SEEN_PATH = "/generation"
_ASKED_AT_ONCE = 32
_RETRY_SECONDS = 0.5


def wait(config: Config, etcd: Etcd, seconds: float, stop: threading.Event | None = None) -> None:
    """Returns once it is sure that no other catalog had begun when it was called. Raises if the time runs out."""
    deadline, stop = time.monotonic() + seconds, stop or threading.Event()
    while write_offs.are_kept(config) and (doubt := _doubt(config, etcd)):
        if time.monotonic() > deadline or stop.wait(_RETRY_SECONDS):
            raise MayBeReplaced(doubt)


@contextlib.contextmanager
def around(config: Config, etcd: Etcd) -> Iterator[None]:
    """For a command that gives up files. Another catalog may need them, and would not know that they are gone."""
    wait(config, etcd, etcd.patience)
    yield
    wait(config, etcd, etcd.patience)


class MayBeReplaced(UnavailableError):
    """Too few hosts answer to rule out another catalog."""


def _doubt(config: Config, etcd: Etcd) -> str | None:
    gets = [Get(write_offs.LEFT_OUT, True), Get(write_offs.WRITTEN_OFF, True), Get(write_offs.AT_RESTORE)]
    (desired,), left_out, published, at_restore = etcd.txn(then=[Get(DESIRED_MEMBERS), *gets]).reads
    if hosts := ", ".join(write_offs.by_host(left_out)):
        return (
            f"too few hosts have joined the restored catalog, and the old one may still run on {hosts}: "
            "start every host, or if those are gone for good, `kestrel etcd write-off HOST...`"
        )
    silent, heard = {host.name for host in config.control_hosts}, set()
    written_off = write_offs.of_newcomers(config, at_restore) | write_offs.by_host(published)
    with contextlib.closing(
        _hosts_that_know_nothing_newer(config, etcd, desired.value["generation"])
    ) as hosts:
        for host in hosts:
            heard.add(host)
            if exclusion.may_go_on(written_off, silent - heard, len(heard), len(config.hosts)):
                return None
    return (
        f"too many hosts are out of reach, and the catalog may have been restored on {', '.join(sorted(silent - heard))}: "
        "start those, or if they are gone for good and nobody restored it there, `kestrel etcd write-off HOST...`"
    )


def _hosts_that_know_nothing_newer(config: Config, etcd: Etcd, generation: int) -> Iterator[str]:
    """The control hosts first, which are nearly always enough, and then the hosts of the nodes that have joined."""

    silent = []

    def ask_control_host(name: str) -> bool:
        if reports := ask_hosts(config, [name]):
            return latest_generation(reports) <= generation
        silent.append(name)
        return False

    def read_disk(name: str) -> bool:
        """A stopped host of a cluster on this machine is read from its disk, if it still has that."""
        with contextlib.suppress(OSError):
            write_offs.NoteFile(config, name).path.read_bytes()
            return latest_generation({name: EtcdDisk(config, name).report()}) <= generation
        return False

    def ask_node(host: str) -> bool:
        with contextlib.suppress(KestrelError):
            return (
                int(web.fetch(config, (nodes[host].address, nodes[host].metrics_port), SEEN_PATH))
                <= generation
            )
        return False

    yield from _as_they_agree(ask_control_host, [host.name for host in config.control_hosts])
    # Only if the others were not enough: a host may be silent because its disk is stuck, and a read never end.
    yield from filter(read_disk, (name for name in silent if config.hosts[name].ip.startswith("127.")))
    joined = membership.members(etcd)
    nodes = {node.host: node for node in config.nodes.values() if node.name in joined}
    yield from _as_they_agree(ask_node, nodes)


def _as_they_agree(ask: Callable[[str], bool], hosts: Iterable[str]) -> Iterator[str]:
    """Whoever stops early does not wait for the slow ones."""
    pool = ThreadPoolExecutor(_ASKED_AT_ONCE)
    try:
        asked = {pool.submit(ask, host): host for host in hosts}
        yield from (asked[answer] for answer in as_completed(asked) if answer.result())
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
