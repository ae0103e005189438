"""What a node does between SIGTERM and its end: it tells the cluster, and hands over what only it has.

The job's side of this is in `crates/scheduler/src/notice.rs`. No promise rests on either: a node that goes sooner is
lost like any other.
"""

import contextlib
import logging

from kestrel import _native
from kestrel.cluster.catalog import catalog, records
from kestrel.cluster.catalog.copies import CopyList, Overtaken
from kestrel.cluster.context import Context
from kestrel.cluster.disk import Disk
from kestrel.cluster.etcd import Created, Etcd, Put
from kestrel.cluster.membership import NODES, present
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.repair import health
from kestrel.cluster.repair.repair import Absences, Repair
from kestrel.runtime.member import RECEIPT_PREFIX, Member

log = logging.getLogger(__name__)

#: How often a node looks whether it may go. The first wait also lets it hear of others that were stopped with it.
_LOOK_SECONDS = 0.2


def hand_over(context: Context) -> None:
    """Returns once no job needs this node and no file has its last copy here, or it is plain that all hosts are stopping."""
    etcd, node = context.etcd, context.node.name
    if not (revision := _announce(context)):
        return
    jobs, served = running_jobs(etcd), None
    while not context.stop.wait(_LOOK_SECONDS) and (staying := _staying(context)):
        is_free = all(has_released(etcd, job, node, revision) or _has_stopped(etcd, job) for job in jobs)
        # It looks once more at the end, since a job may have committed files here meanwhile.
        if is_free or served != staying.keys():
            served = staying.keys() if _send_last_copies(context, staying) else None
        if is_free and served:
            for job in jobs:
                _send_receipts(context, job.folder, staying)
            log.info("%s has handed over, and leaves", node)
            return


def running_jobs(etcd: Etcd) -> list[records.Job]:
    """The jobs that may have tasks and files on any node."""
    jobs = map(records.Job.decode, etcd.list(records.JOBS, fast=True))
    return [job for job in jobs if job.state == records.RUNNING]


def has_released(etcd: Etcd, job: records.Job, node: str, since: int) -> bool:
    """Whether the job has said, after revision `since`, that it can do without the node."""
    progress = etcd.get(records.PROGRESS + job.id, fast=True)
    return progress is not None and progress.modified > since and node in progress.value.get("released", ())


def _has_stopped(etcd: Etcd, job: records.Job) -> bool:
    record = etcd.get(records.JOBS + job.id, fast=True)
    return record is None or records.Job.decode(record).state != records.RUNNING


def _announce(context: Context) -> int:
    """Adds the notice to the node's record. Returns the revision of that, or 0 if the node is no member."""
    if not (entry := context.etcd.get(NODES + context.node.name, fast=True)):
        return 0
    notice = {"notice_seconds": context.config.settings.notice_seconds}
    write = Put(entry.key, entry.value | notice, entry.lease)
    outcome = context.etcd.txn([Created(entry.key, entry.created)], [write], idempotent=True)
    return outcome.revision if outcome.succeeded else 0


def _staying(context: Context) -> dict[str, Member]:
    """The nodes that can take over. There are none if most hosts are off or leaving, as when the cluster is stopped."""
    drained, members = catalog.draining(context.etcd), context.membership.members()
    staying = {
        name: member
        for name, member in members.items()
        if name != context.node.name and name not in drained and not member.notice_seconds
    }
    hosts = {node.host for node in context.config.nodes.values() if node.name not in drained}
    return staying if 2 * len({member.host for member in staying.values()}) >= len(hosts) else {}


def _send_last_copies(context: Context, staying: dict[str, Member]) -> bool:
    """Copies each durable file that no node that stays can serve. Returns false if that is worth trying again.

    Its other files are left to repair, so that a restart copies nothing.
    """
    etcd, node, client = context.etcd, context.node.name, context.config.store_client()
    held = [(folder, file) for folder, _, file in health.all_files(etcd) if node in file.nodes]
    partners = {member.name: member for _, file in held for member in present(file.nodes, staying)}
    answering = staying.keys() - health.silent_members(client, partners)
    members = context.membership.members()
    repair = Repair(node, members, (), Absences(0), Disk(context.node.dir), client)
    is_done = True
    for folder, file in held:
        if node in members and answering.isdisjoint(file.nodes):
            listed = CopyList.read(etcd, folder, file)
            targets = repair.redundancy.shortlist([members[node]], present(answering, staying))
            with contextlib.suppress(Overtaken):
                for target in targets:
                    if answering.isdisjoint(listed.copies.nodes):
                        repair.hand_over(listed, target)
            is_done &= not targets or not answering.isdisjoint(listed.copies.nodes)
    return is_done


def _send_receipts(context: Context, folder: str, staying: dict[str, Member]) -> None:
    """A later coordinator would run again every task whose receipt it cannot find, and the other holder may leave too."""
    client, own = context.config.store_client(), (context.node.name, context.node.endpoint)
    for target in Redundancy.of(staying.values()).shortlist([], staying.values()):
        with contextlib.suppress(_native.StoreError):
            for file in client.list(own, folder):
                if file.name.startswith(f"{folder}/{RECEIPT_PREFIX}"):
                    client.copy(target.peer, file.name, file.checksum, [own], durable=False)
            return
