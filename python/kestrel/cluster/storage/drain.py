"""Emptying a node, so that it can be switched off without leaving any file short."""

import time
from collections.abc import Callable

from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Delete, Entry, Etcd, Get, Modified, Put, Unchanged, write_offs
from kestrel.cluster.storage import catalog, health, keys, orphans
from kestrel.cluster.storage.failures import is_loss
from kestrel.cluster.storage.manifest import COPY_COUNT, DurableFile
from kestrel.cluster.storage.reading import NODES_ASKED_AT_ONCE
from kestrel.core.parallel import in_parallel
from kestrel.errors import ConflictError, UnavailableError

_OPEN_FOLDERS = Get(keys.WRITING, prefix=True, keys_only=True)
#: The nodes may have other files to repair first, so the wait for one to move is this many times `stall_seconds`.
_STALLS_MAX = 10
_UNREADABLE = (
    "too few of them answer and can read it. Start, mend or reach those nodes, and drain it again; "
    "if the file is gone for good, first drop its batch or delete its job"
)
_NOT_TAKEN = (
    "no other node has taken it. They keep trying: see `kestrel status`, free some disks, and drain it again"
)


def drain(config: Config, etcd: Etcd, node: str, progress: Callable[[int], None] = lambda _: None) -> None:
    """Returns when nothing depends on `node`. It gets no new files until `undrain`.

    The nodes do the work, so it goes on if this call is interrupted. `progress` hears how many files,
    ingests and jobs are still in the way. Raises `UnavailableError` if some files stay out of their reach.
    """
    config.node(node)
    _check_no_orphans(etcd, node)
    mark, under_way = _mark(etcd, node)
    others, stall_seconds = _OtherCopies(config.store_client()), config.settings.stall_seconds
    for_holders = _Patience(node, stall_seconds, _UNREADABLE)
    for_takers = _Patience(node, _STALLS_MAX * stall_seconds * config.oversubscription, _NOT_TAKEN)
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
        held = [(folder, owner, file) for folder, owner, file in health.all_files(etcd) if node in file.nodes]
        short = [each for each in held if len(health.hosts_of(each[2].nodes, staying)) < COPY_COUNT]
        spoilt = [] if short or under_way else others.spoilt(held, staying)
        members = membership.members(etcd)
        for_holders.check(spoilt + [each for each in short if members.keys().isdisjoint(each[2].nodes)])
        for_takers.check(short)
        if not (left := len(under_way) + len(short) + len(spoilt)):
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


class _OtherCopies:
    """Has the copies that are to stay read through. They may be older than the drain, and have been damaged since."""

    def __init__(self, client: _native.StoreClient) -> None:
        self._client = client
        #: Each a node and a path.
        self._good: set[tuple[str, str]] = set()
        #: The same, for copies that were found bad. Only a good reading clears one, and silence does not.
        self._bad: set[tuple[str, str]] = set()
        #: These are taken at the catalog's word, since one cut link must not stop a drain, but never alone.
        self._silent: set[str] = set()

    def spoilt(self, files: health.Files, staying: dict[str, membership.Member]) -> health.Files:
        """Those that too few hosts can read. The store sets a corrupt copy aside, so its node then has it rebuilt."""
        self._silent.clear()

        def is_whole(each: tuple[str, str, DurableFile]) -> bool:
            folder, _, file = each
            holders = [staying[node] for node in file.nodes if node in staying]
            hosts = {m.host for m in holders if self._may_hold(m, folder, file)}
            was_read = any((m.name, file.path(folder)) in self._good for m in holders)
            return was_read and len(hosts) >= COPY_COUNT

        verdicts = in_parallel(is_whole, files, NODES_ASKED_AT_ONCE)
        return [each for each, verdict in zip(files, verdicts, strict=True) if not verdict]

    def _may_hold(self, member: membership.Member, folder: str, file: DurableFile) -> bool:
        copy = member.name, file.path(folder)
        if copy not in self._good and member.name not in self._silent:
            try:
                is_good = self._client.verify(member.peer, file.path(folder)).checksum == file.checksum
                (self._good if is_good else self._bad).add(copy)
            except _native.StoreError as error:
                if is_loss(error) or error.kind == "disk":
                    self._bad.add(copy)
                else:
                    self._silent.add(member.name)
        return copy in self._good or copy not in self._bad


class _Patience:
    """Ends the wait for files that the nodes may never mend, once their number has not fallen for `seconds`."""

    def __init__(self, node: str, seconds: float, reason: str) -> None:
        self._node, self._seconds, self._reason = node, seconds, reason
        self._count, self._since = 0, 0.0

    def check(self, files: health.Files) -> None:
        if not self._count or len(files) < self._count:
            self._since = time.monotonic()
        self._count = len(files)
        if files and time.monotonic() - self._since > self._seconds:
            _, owner, file = files[0]
            where = f"{file.name} of {owner} is on {' and '.join(file.nodes)}"
            raise UnavailableError(f"{self._node} is not drained: {where}, and {self._reason}")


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
