"""What a node does between SIGTERM and its end: it tells the cluster, and hands over what only it has.

The job's side of this is in `crates/scheduler/src/notice.rs`. A node whose time ends first is lost like any other.
"""

import contextlib
import itertools
import logging
import math
import time
from functools import partial

from kestrel import _native
from kestrel.cluster import web
from kestrel.cluster.catalog import catalog, records
from kestrel.cluster.config import Config, Node
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Created, Etcd, Put
from kestrel.cluster.membership import NODES
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.repair.last_copies import LastCopies
from kestrel.core.parallel import in_parallel
from kestrel.errors import KestrelError
from kestrel.runtime.member import RECEIPT_PREFIX, Member

log = logging.getLogger(__name__)

#: How often a node looks whether it may go. The first wait also lets it hear of others that were stopped with it.
_LOOK_SECONDS = 0.2
#: While most hosts are stopping, an etcd that is silent for longer than this is taken to have stopped with them.
_ELECTION_SECONDS_MAX = 10
#: Of the hosts that are no members, so many are asked whether they run. The first are the control hosts.
_ASKED_HOSTS = 16


def hand_over(context: Context) -> bool:
    """Returns true once the node may go, or false if its stay in the cluster ends first. It outlasts every error."""
    leaver, failing_since = _Leaver(context), math.inf
    while not context.stop.is_set():
        try:
            if leaver.may_go():
                return True
            failing_since = math.inf
        except (KestrelError, OSError, _native.StoreError) as error:
            log.warning("the hand-over is tried again: %s", error)
            failing_since = min(failing_since, time.monotonic())
            is_etcd_gone = time.monotonic() - failing_since > _ELECTION_SECONDS_MAX
            if leaver.is_alone() or (is_etcd_gone and leaver.is_cluster_stopping()):
                return True
        context.stop.wait(_LOOK_SECONDS)
    return False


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


class _Leaver:
    """One node's hand-over, which survives a failure at any step."""

    def __init__(self, context: Context) -> None:
        self._context, self._etcd, self._node = context, context.etcd, context.node.name
        self._files = LastCopies(context, self.staying)
        self._announced, self._drained = 0, set[str]()
        self._jobs: list[records.Job] | None = None
        #: The nodes that stayed when all files were last found to be safe.
        self._safe_with: set[str] = set()
        self._awaited: list[str] = []

    def may_go(self) -> bool:
        """Takes a step. True once no job needs the node and it has no last copy, or if it `is_alone`."""
        etcd, node = self._etcd, self._node
        if not self._announced:
            self._announced = _announce(self._context)
            return False
        if self._jobs is None:
            self._jobs = running_jobs(etcd)
        self._drained = catalog.draining(etcd)
        if not (staying := self.staying()):
            return self.is_alone()
        is_free = self.is_cluster_stopping() or all(
            has_released(etcd, job, node, self._announced) or _has_stopped(etcd, job) for job in self._jobs
        )
        # It looks once more at the end, since a job may have committed files here meanwhile.
        if is_free or self._safe_with != staying.keys():
            self._safe_with = {*staying} if self._files.send() else set()
        if not (is_free and self._safe_with):
            return False
        for job in self._jobs:
            _send_receipts(self._context, job.folder, staying)
        log.info("%s has handed over, and leaves", node)
        return True

    def staying(self) -> dict[str, Member]:
        """The nodes that can take over, as last heard."""
        return {
            name: member
            for name, member in self._context.membership.members().items()
            if name != self._node and name not in self._drained and not member.notice_seconds
        }

    def is_alone(self) -> bool:
        """Whether no other node stays, or is about to join. After a restore, or an outage of etcd, all join anew."""
        config, members = self._context.config, self._context.membership.members()
        if self.staying():
            return False
        config = self._context.membership.topology().complete(config)
        # Every member has notice or is drained. Such a host is not waited for, or two could wait for each other.
        leaving = {self._context.node.host, *(member.host for member in members.values())}
        nodes = (node for name, node in config.nodes.items() if name not in self._drained)
        asked = list({node.host: node for node in nodes if node.host not in leaving}.values())[:_ASKED_HOSTS]
        answers = in_parallel(partial(_is_running, config), asked, _ASKED_HOSTS)
        awaited = [node.name for node in itertools.compress(asked, answers)]
        if awaited and awaited != self._awaited:
            log.info("%s waits for %s to join", self._node, " or ".join(awaited))
        self._awaited = awaited
        return not awaited

    def is_cluster_stopping(self) -> bool:
        """Whether most hosts are off or leaving. No job is waited for then."""
        nodes = self._context.membership.topology().complete(self._context.config).nodes
        hosts = {node.host for node in nodes.values() if node.name not in self._drained}
        return 2 * len({member.host for member in self.staying().values()}) < len(hosts)


def _is_running(config: Config, node: Node) -> bool:
    """A control host serves before its nodes have loaded."""
    host = config.hosts[node.host]
    return web.is_listening((node.address, node.metrics_port)) or (
        host in config.control_hosts and web.is_listening((host.whereabouts, host.port))
    )


def _send_receipts(context: Context, folder: str, staying: dict[str, Member]) -> None:
    """A later coordinator would run again every task whose receipt it cannot find, and the other holder may leave too."""
    client, own = context.config.store_client(), (context.node.name, context.node.endpoint)
    for target in Redundancy.of(staying.values()).shortlist([], staying.values()):
        with contextlib.suppress(_native.StoreError):
            for file in client.list(own, folder):
                if file.name.startswith(f"{folder}/{RECEIPT_PREFIX}"):
                    client.copy(target.peer, file.name, file.checksum, [own], durable=False)
            return
