"""Emptying a node, so that it can be switched off without leaving any file short."""

import contextlib
import time
from collections.abc import Callable, Sequence

from kestrel.cluster import membership, topology
from kestrel.cluster.catalog import catalog, keys, suspension
from kestrel.cluster.catalog.copies import CopyList, Overtaken
from kestrel.cluster.catalog.manifest import DurableFile
from kestrel.cluster.config import Config
from kestrel.cluster.copy_check import CopyCheck
from kestrel.cluster.errors import Unknown
from kestrel.cluster.etcd import Absent, Delete, Entry, Etcd, Get, Modified, Put, Unchanged, retirement
from kestrel.cluster.membership import NODES_ASKED_AT_ONCE, present
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.repair import health, inventory, notice
from kestrel.cluster.restore import labels, orphans
from kestrel.core.parallel import in_parallel
from kestrel.errors import ConflictError, UnavailableError
from kestrel.runtime.member import Member

_Members = dict[str, Member]
_OPEN_FOLDERS = Get(keys.WRITING, prefix=True, keys_only=True)
_OF_JOBS = keys.writing("job-"), keys.writing(f"{keys.LIST}-")
#: Written with every mark, and never deleted. So a request that lands late cannot bring back a mark that was undone.
_LAST_DRAIN = "last-drain"
#: The nodes may have other files to repair first, so the wait for one to move is this many times `stall_seconds`.
_STALLS_MAX = 10
#: In one pass, how often a file's list may change while it is being copied.
_ATTEMPTS = 3
_UNREADABLE = (
    "too few of them answer and can read it. Start, mend or reach those nodes, and drain it again; "
    "if the file is gone for good, first drop its batch or delete its job"
)
_NOT_TAKEN = (
    "no other node has taken it. They keep trying: see `kestrel status`, free some disks, and drain it again"
)


def drain(config: Config, etcd: Etcd, node: str, progress: Callable[[int], None] = lambda _: None) -> None:
    """Returns when nothing depends on `node`. It gets no new files until `undrain`.

    The nodes and the running job move the files, so that goes on if this call is interrupted. `progress` hears how many files,
    ingests and jobs are still in the way. Raises `UnavailableError` if some files stay out of their reach.
    """
    config = topology.whole(config, etcd)
    config.node(node)
    _check_no_orphans(etcd, node)
    mark, under_way = _mark(etcd, node)
    jobs = notice.running_jobs(etcd)
    # A job that begins later does so without the node.
    under_way = {key for key in under_way if not key.startswith(_OF_JOBS)} | {
        keys.writing(job.folder) for job in jobs
    }
    check, stall_seconds = CopyCheck(config.store_client()), config.settings.stall_seconds
    for_holders = _Patience(node, stall_seconds, _UNREADABLE)
    for_takers = _Patience(node, _STALLS_MAX * stall_seconds * config.oversubscription, _NOT_TAKEN)
    while True:
        _check_not_undone(etcd, node, mark)
        members = membership.members(etcd)
        opened, marks = etcd.txn(then=[_OPEN_FOLDERS, Get(keys.SUSPENDED, prefix=True)]).reads
        under_way &= {entry.key for entry in opened} - set(map(keys.writing, suspension.by_folder(marks)))
        # A node that is down has nothing of a job's to hand over.
        done_with = [
            job for job in jobs if node not in members or notice.has_released(etcd, job, node, mark.created)
        ]
        under_way -= {keys.writing(job.folder) for job in done_with}
        try:
            staying, redundancy = _staying(etcd, node)
        except _TooFewHosts:
            if mark.created == mark.modified:  # No other drain of this node has been promised anything.
                etcd.txn([Modified(mark.key, mark.modified)], [Delete(mark.key)], idempotent=True)
            raise
        held = _held(config, etcd, node)
        short = [each for each in held if not redundancy.is_met(present(each[2].nodes, staying))]
        unproven = [] if short or under_way else _unproven(check, etcd, held, staying, redundancy)
        for_holders.check(unproven + [each for each in short if members.keys().isdisjoint(each[2].nodes)])
        for_takers.check(short)
        if not (left := len(under_way) + len(short) + len(unproven)):
            _check_no_orphans(etcd, node, _unreported_orphans(config, etcd, node))
            _wait_until_noted(config, etcd, config.node(node).host)
            return _check_not_undone(etcd, node, mark)
        progress(left)
        time.sleep(config.settings.maintenance_seconds / 2)


def undrain(config: Config, etcd: Etcd, node: str) -> None:
    """Lets a drained node take files and tasks again."""
    config = topology.whole(config, etcd)
    while mark := etcd.get(keys.draining(config.node(node).name)):
        # A request that went unanswered may land at any time, and must not undo a later drain.
        etcd.txn([Modified(mark.key, mark.modified)], [Delete(mark.key)], idempotent=True)
    _wait_until_noted(config, etcd, config.node(node).host)


class _TooFewHosts(UnavailableError):
    """Without the node, some copy would have nowhere to go."""


def _unproven(
    check: CopyCheck, etcd: Etcd, files: health.Files, staying: _Members, rule: Redundancy
) -> health.Files:
    """Those that are not read back from enough of the hosts that stay.

    It makes the copies that are lacking itself, since repair still counts a holder that is silent but has its lease.
    """

    def holders(each: tuple[str, str, DurableFile]) -> list[Member]:
        folder, _, file = each
        good = check.good_holders(present(file.nodes, staying), folder, file, rule)
        for _ in range(0 if rule.is_met(good) else _ATTEMPTS):
            with contextlib.suppress(Overtaken, Unknown):
                return check.make_safe(CopyList.read(etcd, folder, file), rule, staying)
        return good

    check.forget_failures()
    found = list(in_parallel(holders, files, NODES_ASKED_AT_ONCE))
    # A holder may have given notice during the reads, and have counted on the drained node's copy.
    if not etcd.txn(membership.can_be_relied_on(etcd, set().union(*found))).succeeded:
        return files
    return [each for each, good in zip(files, found, strict=True) if not rule.is_met(good)]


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
            where = f"{file.name} of {owner} is on {' and '.join(file.nodes) or 'no node that is known'}"
            raise UnavailableError(f"{self._node} is not drained: {where}, and {self._reason}")


def _held(config: Config, etcd: Etcd, node: str) -> health.Files:
    """The files that the node may have. A copy that it gave up, as after one failed read, may yet be the last good one.

    So it is asked what its disk has. If it does not say, that may be any file: the catalog forgets who gave one up.
    """
    members = membership.members(etcd)
    names = inventory.ask(config, {node} & members.keys()).get(node)
    files = list(health.all_files(etcd))
    if names is None:
        return health.without_the_spent(etcd, members, files)
    return [
        (folder, owner, f) for folder, owner, f in files if node in f.nodes or f.name in names.get(folder, ())
    ]


def _mark(etcd: Etcd, node: str) -> tuple[Entry, set[str]]:
    """Marks the node, unless too few hosts would stay. Also returns the open folders, which may yet put files there."""
    key = keys.draining(node)
    while True:
        # Two drains that each counted on the other's node must not both go ahead.
        revision = etcd.txn(then=[Get(key)]).revision
        no_new_marks = [Unchanged(keys.DRAINING, revision), Unchanged(_LAST_DRAIN, revision, prefix=False)]
        _staying(etcd, node)
        outcome = etcd.txn(
            no_new_marks, [Put(key, {}), Put(_LAST_DRAIN, node), Get(key), _OPEN_FOLDERS], idempotent=True
        )
        if outcome.succeeded:
            (mark,), opened = outcome.reads
            return mark, {entry.key for entry in opened}


def _wait_until_noted(config: Config, etcd: Etcd, host: str) -> None:
    """Whether a control host is drained decides whether a cold start waits for it."""
    if config.host(host) in config.control_hosts:
        nodes = {node.name for node in config.nodes_on(host)}
        retirement.wait_until_noted(config, host, is_drained=lambda: nodes <= catalog.draining(etcd))


def _check_not_undone(etcd: Etcd, node: str, mark: Entry) -> None:
    """The node may have taken new files since, even if it has been marked again."""
    if not (now := etcd.get(mark.key)) or now.created != mark.created:
        raise ConflictError(f"the drain of {node} was undone meanwhile; the same command begins it again")


def _unreported_orphans(config: Config, etcd: Etcd, node: str) -> list[str]:
    """A host with notice may just have left an orphan's last copy on the node, which reports it only at its next pass."""
    deadline = time.monotonic() + config.settings.stall_seconds
    # A member that is silent may have one, so it is asked until it answers or has left.
    while (names := inventory.ask(config, {node} & membership.members(etcd).keys()).get(node, {})) is None:
        if time.monotonic() > deadline:
            raise UnavailableError(f"{node} does not say whether it holds an orphan; drain it again later")
        time.sleep(0.2)
    handed = [folder for folder in names if any(map(labels.is_from_writer, names[folder]))]
    return [
        each for each in handed if etcd.txn([*catalog.is_unclaimed(each), Absent(keys.known(each))]).succeeded
    ]


def _check_no_orphans(etcd: Etcd, node: str, unreported: Sequence[str] = ()) -> None:
    """Nothing moves an orphan, and only a node that is up says which it holds."""
    gets = [Get(keys.ORPHANS, True, keys_only=True), Get(membership.NODES + node), Get(keys.unheard(node))]
    shares, is_up, unheard = catalog.read(etcd, gets).reads
    if unheard and unheard[0].value:
        raise UnavailableError(
            f"{node} has not been up since the catalog was restored, and may hold newer files: start it, "
            f"or `kestrel orphans write-off {unheard[0].value}`"
        )
    held = [share.key.split("/")[1] for share in shares if share.key.endswith(f"/{node}")]
    if folders := [*(held if is_up else orphans.folders(etcd)), *unreported]:
        raise ConflictError(
            f"{node} {'holds' if is_up else 'is down, and may hold'} the orphan {folders[0]}, which a drain "
            "cannot move: adopt or discard what `kestrel orphans` lists, and drain it again"
        )


def _staying(etcd: Etcd, node: str) -> tuple[_Members, Redundancy]:
    leaving, members = catalog.draining(etcd) | {node}, membership.members(etcd)
    staying = {name: m for name, m in members.items() if name not in leaving and not m.notice_seconds}
    if not (redundancy := Redundancy.of(members.values())).is_met(staying.values()):
        lacking, copies = (
            redundancy.next_holder(staying.values()),
            "two" if redundancy.copies == 2 else "three",
        )
        raise _TooFewHosts(
            f"without {node}, no {lacking} is up, and {copies} copies need {redundancy}; add a host first"
        )
    return staying, redundancy
