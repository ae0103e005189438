"""Emptying a node, so that it can be switched off without leaving any file short."""

import time
from collections.abc import Callable

from kestrel.cluster import membership
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Delete, Entry, Etcd, Get, Modified, Put, Unchanged, write_offs
from kestrel.cluster.storage import catalog, health, keys, orphans
from kestrel.cluster.storage.manifest import COPY_COUNT
from kestrel.errors import ConflictError, UnavailableError

_OPEN_FOLDERS = Get(keys.WRITING, prefix=True, keys_only=True)


def drain(config: Config, etcd: Etcd, node: str, progress: Callable[[int], None] = lambda _: None) -> None:
    """Returns when nothing depends on `node`. It gets no new files until `undrain`.

    The nodes do the work, so it goes on if this call is interrupted. `progress` hears how many files,
    ingests and jobs are still in the way.
    """
    config.node(node)
    _check_no_orphans(etcd, node)
    mark, under_way = _mark(etcd, node)
    while True:
        _check_not_undone(etcd, node, mark)
        (opened,) = etcd.txn(then=[_OPEN_FOLDERS]).reads
        under_way &= {entry.key for entry in opened}
        try:
            staying = _staying(etcd, node)
        except _TooFewHosts:
            if mark.created == mark.modified:  # No other drain of this node has been promised anything.
                etcd.txn([Modified(mark.key, mark.modified)], [Delete(mark.key)], idempotent=True)
            raise
        held = [file for _, _, file in health.all_files(etcd) if node in file.nodes]
        left = len(under_way) + sum(len(health.hosts_of(file.nodes, staying)) < COPY_COUNT for file in held)
        if not left:
            _check_no_orphans(etcd, node)
            _wait_until_noted(config, etcd, config.node(node).host)
            return _check_not_undone(etcd, node, mark)
        progress(left)
        time.sleep(config.settings.maintenance_seconds / 2)


def undrain(config: Config, etcd: Etcd, node: str) -> None:
    """Lets a drained node take files and tasks again."""
    etcd.delete(keys.draining(config.node(node).name))
    _wait_until_noted(config, etcd, config.node(node).host)


class _TooFewHosts(UnavailableError):
    """Without the node, two copies would have nowhere to go."""


def _mark(etcd: Etcd, node: str) -> tuple[Entry, set[str]]:
    """Marks the node, unless too few hosts would stay. Also returns the open folders, which may yet put files there."""
    key = keys.draining(node)
    while True:
        # Two drains that each counted on the other's node must not both go ahead.
        no_new_marks = Unchanged(keys.DRAINING, etcd.txn(then=[Get(key)]).revision)
        _staying(etcd, node)
        outcome = etcd.txn([no_new_marks], [Put(key, {}), Get(key), _OPEN_FOLDERS], idempotent=True)
        if outcome.succeeded:
            (mark,), opened = outcome.reads
            return mark, {entry.key for entry in opened}


def _wait_until_noted(config: Config, etcd: Etcd, host: str) -> None:
    """Whether a control host is drained decides whether a cold start waits for it, and a restore counts on it."""
    if config.host(host) in config.control_hosts:
        nodes = {node.name for node in config.nodes_on(host)}
        write_offs.wait_until_noted(config, host, is_drained=lambda: nodes <= catalog.draining(etcd))


def _check_not_undone(etcd: Etcd, node: str, mark: Entry) -> None:
    """The node may have taken new files since, even if it has been marked again."""
    if not (now := etcd.get(mark.key)) or now.created != mark.created:
        raise ConflictError(f"the drain of {node} was undone meanwhile; the same command begins it again")


def _check_no_orphans(etcd: Etcd, node: str) -> None:
    """Nothing moves an orphan, and only a node that is up says which it holds."""
    gets = [Get(keys.ORPHANS, True, keys_only=True), Get(membership.NODES + node), Get(keys.unheard(node))]
    shares, is_up, unheard = catalog.read(etcd, gets).reads
    if unheard and unheard[0].value:
        raise UnavailableError(
            f"{node} has not been up since the catalog was restored, and may hold newer files: start it, "
            f"or `kestrel orphans write-off {unheard[0].value}`"
        )
    held = [share.key.split("/")[1] for share in shares if share.key.endswith(f"/{node}")]
    if folders := held if is_up else orphans.folders(etcd):
        raise ConflictError(
            f"{node} {'holds' if is_up else 'is down, and may hold'} the orphan {folders[0]}, which a drain "
            "cannot move: adopt or discard what `kestrel orphans` lists, and drain it again"
        )


def _staying(etcd: Etcd, node: str) -> dict[str, membership.Member]:
    leaving = catalog.draining(etcd) | {node}
    staying = {name: member for name, member in membership.members(etcd).items() if name not in leaving}
    if (hosts := len(health.hosts_of(staying, staying))) < COPY_COUNT:
        raise _TooFewHosts(f"without {node}, {hosts} hosts are up, and two copies need two; add a host first")
    return staying
