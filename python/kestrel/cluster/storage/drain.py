"""Emptying a node, so that it can be switched off without leaving any file short."""

import time
from collections.abc import Callable

from kestrel.cluster import membership
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd, Get, Put
from kestrel.cluster.storage import catalog, health, keys
from kestrel.cluster.storage.manifest import COPY_COUNT
from kestrel.errors import UnavailableError


def drain(config: Config, etcd: Etcd, node: str, progress: Callable[[int], None] = lambda _: None) -> None:
    """Returns when nothing depends on `node`. It gets no new files until `undrain`.

    The nodes do the work, so it goes on if this call is interrupted. `progress` hears how many files,
    ingests and jobs are still in the way.
    """
    config.node(node)
    _staying(etcd, node)
    opened = Get(keys.WRITING, prefix=True, keys_only=True)
    # Those that began before the mark may yet put files on the node.
    under_way = {
        e.key for e in etcd.txn(then=[Put(keys.draining(node), {}), opened], idempotent=True).reads[0]
    }
    while True:
        under_way &= {entry.key for entry in etcd.txn(then=[opened]).reads[0]}
        staying = _staying(etcd, node)
        held = [file for _, _, file in health.all_files(etcd) if node in file.nodes]
        left = len(under_way) + sum(len(health.hosts_of(file.nodes, staying)) < COPY_COUNT for file in held)
        if not left:
            return
        progress(left)
        time.sleep(config.settings.maintenance_seconds / 2)


def undrain(config: Config, etcd: Etcd, node: str) -> None:
    """Lets a drained node take files and tasks again."""
    etcd.delete(keys.draining(config.node(node).name))


def _staying(etcd: Etcd, node: str) -> dict[str, membership.Member]:
    leaving = catalog.draining(etcd) | {node}
    staying = {name: member for name, member in membership.members(etcd).items() if name not in leaving}
    if (hosts := len(health.hosts_of(staying, staying))) < COPY_COUNT:
        raise UnavailableError(
            f"without {node}, {hosts} hosts are up, and two copies need two; add a host first"
        )
    return staying
