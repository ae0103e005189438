"""`kestrel backup` and `kestrel restore`: the catalog, through etcd's own snapshots.

A backup holds no points and no results, only the records of where they are.
"""

from __future__ import annotations

import contextlib
import logging
import subprocess
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

from kestrel.cluster import topology
from kestrel.cluster.catalog import generations, keys, records
from kestrel.cluster.config import CONTROL_HOSTS, Config
from kestrel.cluster.etcd import (
    Clause,
    Created,
    Delete,
    Entry,
    Etcd,
    Exists,
    Get,
    Modified,
    Put,
    connect,
    connect_to,
    corruption,
)
from kestrel.cluster.etcd import members as etcd_members
from kestrel.cluster.etcd.cold_start import (
    START_EVERY_SEAT,
    Report,
    is_superseded,
    latest_generation,
    seats,
    successors,
)
from kestrel.cluster.etcd.ctl import etcdctl
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.cluster.etcd.majority import Ballot
from kestrel.cluster.etcd.members import DESIRED_MEMBERS
from kestrel.cluster.membership import every_node
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.restore import generation as etcd_generation
from kestrel.cluster.restore.enrolment import mark_unheard, remind
from kestrel.cluster.restore.witness import Witness
from kestrel.core.files import sync
from kestrel.core.system import pausing
from kestrel.errors import ConflictError, InputError, NotFoundError, UnavailableError

log = logging.getLogger(__name__)

#: Of a transaction's 128.
_READS_AT_ONCE = 100
#: How long each try at a snapshot may take. etcdctl itself would wait for a dead member for ever.
_SNAPSHOT_SECONDS = (15, 60, 900)
_INTERRUPTED = (
    "the catalog was restored from a backup made while it ran; see `kestrel orphans`, or run it again"
)


def backup(config: Config, file: Path) -> None:
    """Replaces `file` by a snapshot that holds everything acknowledged or committed before the call.

    It is taken from a member whose records pass their checksums, and whose database a second member has too.
    """
    if file.is_dir():
        raise InputError(f"{file} is a folder; name the backup's file, such as {file / 'catalog.etcd'}")
    if not file.parent.is_dir():
        raise NotFoundError(f"there is no folder {file.parent}")
    etcd = connect(config)
    config, problem = topology.whole(config, etcd), "no member of etcd answers"
    voters = [host for host, each in etcd_members.members(config, etcd).items() if not each.is_learner]
    try:
        drafts = tempfile.TemporaryDirectory(prefix=".draft-", dir=file.parent)
    except OSError as error:
        raise InputError(f"cannot write to {file.parent}: {error.strerror}") from None
    with drafts:
        for host in voters:
            try:
                _save(config, host, voters, draft := Path(drafts.name, file.name))
            except UnavailableError as error:
                problem = str(error)
            else:
                draft.replace(file)
                return sync(file.parent)
    raise UnavailableError(f"no backup was made: {problem}")


def _save(config: Config, host: str, voters: list[str], draft: Path) -> None:
    """Saves the database of the member on `host`. Raises `UnavailableError` unless that is shown to be sound."""
    member = connect_to(config, [host], 0)
    member.ballot = Ballot({})  # Every read must be answered by the member that answered the first.
    _read_every_record(member)
    command = ["snapshot", "save", str(draft)]
    for seconds in _SNAPSHOT_SECONDS:
        try:
            done = etcdctl(config, [host], command, capture_output=True, text=True, timeout=seconds)
            break
        except subprocess.TimeoutExpired:
            member.txn()  # Only a member that still answers gets longer.
    else:
        raise UnavailableError(f"the member on {host} sent no snapshot in {seconds} s")
    if done.returncode:
        raise UnavailableError(done.stderr.strip().rpartition("\n")[2])
    _read_every_record(member)
    # No checksum covers a record's revisions, or shows that a record is missing.
    revision, others = member.txn().revision, []
    for other in voters:
        with contextlib.suppress(UnavailableError):
            if other != host and connect_to(config, [other], 0).txn().succeeded:
                others.append(other)
    comparisons = (corruption.compare(config, [host, other], revision) for other in others)
    if len(voters) > 1 and not any(found and len({*found.hashes.values()}) == 1 for found in comparisons):
        member.report_disagreement()
        raise UnavailableError(
            f"no other member of etcd agrees with the one on {host}; try again in five minutes"
        )
    member.txn()  # A damaged member may have been replaced meanwhile, and its successor would agree with the others.


def _read_every_record(member: Etcd) -> None:
    """Raises `Garbled` if one fails its checksum."""
    member.txn()  # Through the log, so this member has caught up.
    (everything,) = member.txn(then=[Get("", prefix=True, keys_only=True)], fast=True).reads
    for start in range(0, len(everything), _READS_AT_ONCE):
        member.txn(then=[Get(entry.key) for entry in everything[start : start + _READS_AT_ONCE]], fast=True)


def restore(config: Config, host: str, source: Path, overwrite: bool) -> bool:
    """Begins a new catalog on `host`, which is this machine, from a backup or from a member's data folder.

    Every seat must answer. Returns True once the new members vote, or False at once if some are not running.
    """
    is_disk = source.is_dir()
    snapshot = source / "member" / "snap" / "db" if is_disk else source
    if not snapshot.is_file():
        raise NotFoundError(f"{source} is neither a backup nor the data folder of a member of etcd")
    if config.host(host) not in config.control_hosts:
        raise InputError(f"{host} cannot be a member of etcd: run this on one of the first five hosts")
    reports = etcd_generation.ask_all(config)
    with contextlib.suppress(UnavailableError):
        roster = Get(DESIRED_MEMBERS, keys_only=True)  # A garbled value would pass for no answer.
        if not overwrite and connect(config, patience=2).txn(then=[roster]).reads[0]:
            raise ConflictError("etcd is working, and may be newer: pass --overwrite to go back all the same")
    latest = latest_generation(reports)

    registry, arguments = (
        ProcessRegistry(config, host),
        [str(snapshot), f"--skip-hash-check={str(is_disk).lower()}"],
    )
    with contextlib.ExitStack() as stack:
        if is_disk and (member := registry.find("etcd")):  # Its database must not change while it is read.
            stack.enter_context(pausing([member]))
        catalog = stack.enter_context(etcd_generation.new_generation(registry, latest, *arguments))
        if not catalog.get("identity"):
            raise InputError(f"{source} is not a backup of this cluster; nothing was changed")
        remind(config, catalog, reports)
        _require_every_seat(config, catalog, host, reports)
        racks = {each.name: each.rack for each in config.control_hosts}
        hosts = successors(reports, host, racks, etcd_members.added_hosts(config, catalog))
        etcd_members.require_known(config, hosts)
        catalog.txn(then=_ending(generations.history(catalog)[-1], latest), idempotent=True)
        _end_what_was_running(catalog)
        mark_unheard(catalog, every_node(config, catalog))
        etcd_generation.want_members(catalog, hosts)
    if not {*reports} <= {*ask_hosts(config)}:
        return False
    deadline = time.monotonic() + 60
    while any(is_superseded(r, latest + 1) for r in ask_hosts(config).values()):
        if time.monotonic() > deadline:
            raise UnavailableError("some hosts have not yet set their old catalog aside: see their logs")
        time.sleep(0.1)
    etcd_members.wait_for_voters(config, hosts)
    connect(config).get(DESIRED_MEMBERS)  # So that this user's fence knows the new generation.
    return True


def _require_every_seat(config: Config, draft: Etcd, founder: str, reports: dict[str, Report]) -> None:
    """Refuses a restore that would not wait for some seat. Any one file, disk or backup may know too few hosts."""
    recorded, saved = topology.read(draft), draft.get(DESIRED_MEMBERS)
    whole = recorded.complete(config)
    members = saved.value["hosts"] if saved else []
    rosters = [members, *(report.members for report in reports.values())]
    files = [[host.name for host in config.control_hosts], *(report.hosts for report in reports.values())]
    known = {*list(recorded.hosts)[:CONTROL_HOSTS]}.union(*rosters, *files)
    if unasked := [name for name in known if name in whole.hosts and name not in config.hosts]:
        reports = ask_hosts(whole, unasked) | reports
    # The restored catalog waits only for the hosts of its own host's file. Any other must have no data.
    awaited = reports[founder].hosts or files[0]
    if needed := [
        name
        for name in seats(sorted(known), reports, members)
        if name not in reports or (name not in awaited and reports[name].generation)
    ]:
        if strangers := [name for name in needed if name not in config.hosts]:
            remedy = f"{config.path} lacks {', '.join(strangers)}: use the cluster's newest file"
        elif running := [name for name in needed if name in reports and reports[name].hosts]:
            remedy = f"{founder} has not read of {', '.join(running)}: restart it with {config.path.name}"
        else:
            remedy = f"{', '.join(needed)} may hold a catalog: {START_EVERY_SEAT}"
        raise UnavailableError(f"nothing was restored, since {remedy}")


def settle_set_back(config: Config, etcd: Etcd, witness: Witness) -> Entry | None:
    """If the user's own etcd was restored, does to it what `restore` would have. Returns the entry of `keys.SET_BACK`.

    Several nodes may be at it at once, and one finishes what another began.
    """
    while True:
        is_news, set_back = witness.confront(etcd)
        guard = [Modified(keys.SET_BACK, set_back.modified if set_back else 0)]
        if is_news:
            log.warning("etcd has been set back, so jobs wait for the nodes: see `kestrel orphans`")
            ended = generations.history(etcd)[-1]
            era = max((latest := witness.recall()[0]) + 1, ended.number + 1, int(time.time()))
            begun = Put(keys.SET_BACK, {"era": era, "is_settled": False})
            etcd.txn(guard, [*_ending(ended, latest), begun], idempotent=True)
        elif set_back and not set_back.value["is_settled"]:
            mark_unheard(etcd, every_node(config, etcd), guard)
            # Some may have been submitted since the restore, and so lack a batch that is an orphan.
            _end_what_was_running(etcd, guard, unpins=True)
            etcd.txn(guard, [Put(keys.SET_BACK, set_back.value | {"is_settled": True})], idempotent=True)
        else:
            return set_back


def _ending(ended: generations.Generation, latest: int) -> list[Clause]:
    """The writes that end a backup's generation, when the cluster has since come as far as `latest`.

    A later generation may have brought back what the backup calls dead, and committed jobs on it. Without its
    tombstone, such a folder becomes an orphan.
    """
    return [ended.note(), *[Delete(keys.DISCARDED, prefix=True)] * (latest > ended.number)]


def _end_what_was_running(catalog: Etcd, guard: Sequence[Clause] = (), unpins: bool = False) -> None:
    """What was under way at the backup may have finished since, so its folders become orphans, not garbage."""
    for entry in catalog.list(keys.WRITING):
        forget = Delete(keys.known(entry.key.removeprefix(keys.WRITING)))
        catalog.txn([*guard, Exists(entry.key)], [forget], idempotent=True)
    reads = [Get(keys.JOBS, True), Get("", True, keys_only=True)]
    closed = catalog.txn(
        guard, [Delete(keys.WRITING, True), Delete(keys.SUSPENDED, True), *reads], idempotent=True
    )
    if not closed.succeeded:
        return
    jobs, everything = closed.reads
    for entry in jobs:
        if (job := records.Job.decode(entry)).is_active:
            writes = job.failure(_INTERRUPTED, unpins=unpins)
            catalog.txn([*guard, Created(entry.key, entry.created)], writes, idempotent=True)
    # Every node, worker, coordinator and head of Ray then starts afresh, whether or not its host was restarted.
    for lease in {entry.lease for entry in everything} - {0}:
        catalog.revoke(lease)
