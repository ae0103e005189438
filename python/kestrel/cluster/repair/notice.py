"""What a host does between SIGTERM and its end. `kestrel node` does the same for its one disk.

The host leaves once hosts that stay have read back every sealed file on its disks (`last_copies`), and the running job has
released its nodes (`crates/scheduler/src/notice.rs`). Only the deadline or SIGINT makes it leave sooner.
The supervisor reads the disks itself, so no state of a node is a special case. See journal/designs/notice.md.
"""

import contextlib
import logging
import signal
import threading
import time
from collections.abc import Sequence
from functools import partial

from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog, records
from kestrel.cluster.config import Config, Node
from kestrel.cluster.etcd import Clause, Created, Etcd, Get, Modified, Put, connect
from kestrel.cluster.etcd.fence import Fence
from kestrel.cluster.membership import NODES, STORES, Membership
from kestrel.cluster.processes import ProcessRegistry, copy_log
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.repair.last_copies import LastCopies
from kestrel.core.background import keep_running
from kestrel.errors import KestrelError, UnavailableError
from kestrel.runtime.member import RECEIPT_PREFIX, Member

#: How often a node's hand-over takes a step. The first wait lets it hear of the hosts that got notice with it.
_LOOK_SECONDS = 0.2
#: Written with each notice of a node, and never deleted. It stops a join that began before the notice.
_LAST_NOTICE = "last-notice/"
#: The registry's name for a host's supervisor.
_SUPERVISOR = "supervisor"


class Notice:
    """Decides when a supervisor or a node ends. `name` is that process's in the registry, and it answers for `nodes`."""

    def __init__(self, registry: ProcessRegistry, name: str, nodes: Sequence[Node]) -> None:
        self._registry, self._name, self._nodes = registry, name, nodes
        self._seconds = registry.config.settings.notice_seconds
        #: Set at once by SIGINT. Set by SIGTERM when every node is handed over, or at the deadline.
        self.stop = threading.Event()
        self._is_given, self._is_overdue = threading.Lock(), False
        self._leavers: list[_Leaver] = []

    def listen(self) -> None:
        """Takes the signals, including a SIGTERM that was held back while the process loaded. Call it from the main thread."""
        for number in (signal.SIGTERM, signal.SIGINT):
            # From another thread, because the interrupted one may be holding the event's lock.
            signal.signal(
                number, lambda got, _: threading.Thread(target=self._end, args=[got], daemon=True).start()
            )
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])

    def check(self) -> None:
        """Raises `UnavailableError` if the deadline came while a disk may have had last copies."""
        if self._is_overdue and (risks := [risk for each in self._leavers if (risk := each.risk())]):
            raise UnavailableError(
                f"the notice of {self._seconds:g} s ran out, and LAST COPIES may leave with this host: {'; '.join(risks)}. "
                "Keep its disks, and start it again"
            )

    def _end(self, number: int) -> None:
        if number == signal.SIGTERM and self._seconds:
            if not self._is_given.acquire(blocking=False):
                return
            deadline = time.monotonic() + self._seconds
            self._leavers = [_Leaver(self._registry.config, node, deadline) for node in self._nodes]
            keep_running("notice", partial(self._hand_over, deadline), self.stop)
            self._is_overdue = not self.stop.wait(self._seconds)
        self.stop.set()

    def _hand_over(self, deadline: float) -> None:
        """Each disk has a thread of its own, so that one which is stuck holds up no other."""
        if found := self._registry.recall(self._name):
            with contextlib.suppress(OSError):  # A node that joins without its notice is then given it again.
                self._registry.record(self._name, found[0].pid, **found[1] | {"leaves_at": deadline})
        for leaver in self._leavers:
            if leaver.node.name != self._name:
                copy_log(leaver.log, self._registry.log_path(leaver.node.name))
            keep_running("hand-over", partial(leaver.run, self.stop), leaver.done, _LOOK_SECONDS)
        for leaver in self._leavers:
            leaver.done.wait()
        self.stop.set()


def for_joining(etcd: Etcd, registry: ProcessRegistry, node: str) -> tuple[dict[str, float], Clause]:
    """What a joining node must add to its record, and the condition that it has had no notice since."""
    last = etcd.get(_LAST_NOTICE + node)
    found = filter(None, map(registry.recall, (_SUPERVISOR, node)))
    deadlines = [notes["leaves_at"] for process, notes in found if process.alive and "leaves_at" in notes]
    fields = _notice_until(min(deadlines)) if deadlines else {}
    return fields, Modified(_LAST_NOTICE + node, last.modified if last else 0)


def _notice_until(deadline: float) -> dict[str, float]:
    """As a member's record has it, where 0 would mean no notice."""
    return {"notice_seconds": max(deadline - time.monotonic(), _LOOK_SECONDS)}


def running_jobs(etcd: Etcd) -> list[records.Job]:
    """The jobs that may have tasks and files on any node."""
    return records.running(records.readable(etcd))


def has_released(etcd: Etcd, job: records.Job, node: str, since: int) -> bool:
    """Whether the job has said, after revision `since`, that it can do without the node."""
    progress = etcd.get(records.PROGRESS + job.id, fast=True)
    return progress is not None and progress.modified > since and node in progress.value.get("released", ())


def _has_stopped(etcd: Etcd, job: records.Job) -> bool:
    record = etcd.get(records.JOBS + job.id, fast=True)
    return record is None or records.Job.decode(record).state != records.RUNNING


class _Leaver:
    """The hand-over of one node's disk and work, whether or not the node runs."""

    def __init__(self, config: Config, node: Node, deadline: float) -> None:
        self._config, self.node, self._deadline = config, node, deadline
        self.log = logging.getLogger(f"{__name__}.{node.name}")
        self.done = threading.Event()
        self._files = LastCopies(config, node, self.log)

    def risk(self) -> str:
        """What may be lost with the disk, in words. Empty if nothing."""
        return "" if self.done.is_set() else self._files.risk

    def run(self, stop: threading.Event) -> None:
        """One attempt, under one catalog. It sets `done`, unless it meets an error or `stop`."""
        if stop.is_set():
            return
        try:
            etcd = connect(self._config, patience=3, fence=Fence.of_host(self._config, self.node.host))
            announced = self._announce(etcd)
            with contextlib.closing(Membership(etcd, prefix=STORES)) as members:
                if not self._wait_until_free(etcd, members, announced, stop):
                    return
        except (KestrelError, OSError, _native.StoreError) as error:
            if not self._files.is_disk_empty():
                self.log.warning("the hand-over is tried again: %s", error)
                return
        self.log.info("%s has handed over, and leaves", self.node.name)
        self.done.set()

    def _announce(self, etcd: Etcd) -> int:
        """From the revision that this returns, nobody relies on the node. If it joins later, it says so itself."""
        key = NODES + self.node.name
        outcome = etcd.txn(then=[Put(_LAST_NOTICE + self.node.name, {}), Get(key)], idempotent=True)
        for entry in outcome.reads[0]:
            write = Put(key, entry.value | _notice_until(self._deadline), entry.lease)
            outcome = etcd.txn([Created(key, entry.created)], [write], idempotent=True)
        return outcome.revision

    def _wait_until_free(
        self, etcd: Etcd, members: Membership, announced: int, stop: threading.Event
    ) -> bool:
        name, jobs = self.node.name, running_jobs(etcd)
        drained: set[str] = set()
        #: The nodes that stayed when the files were last looked at.
        looked_with: dict[str, Member] | None = None

        def staying() -> dict[str, Member]:
            return {
                other: member
                for other, member in members.members().items()
                if member.host != self.node.host and other not in drained and not member.notice_seconds
            }

        while not stop.wait(_LOOK_SECONDS):
            drained, here = catalog.draining(etcd), membership.stores(etcd, [name]).get(name)
            if here and not here.notice_seconds:
                raise UnavailableError(f"the record of {name} has lost its notice")
            # A job can hand over only the work of a member, and only to a node that stays.
            is_needed = (here and staying()) and not all(
                has_released(etcd, job, name, announced) or _has_stopped(etcd, job) for job in jobs
            )
            if staying() != looked_with or (self._files.risk and staying()):
                looked_with = staying()
                self._files.hand_over(etcd, staying, here)
            if not (is_needed or self._files.risk):
                for job in jobs if here else ():
                    _send_receipts(self._config, self.node, job.folder, staying())
                return True
        return False


def _send_receipts(config: Config, node: Node, folder: str, staying: dict[str, Member]) -> None:
    """A later coordinator would run again every task whose receipt it cannot find, and the other holder may leave too."""
    client, own = config.store_client(), (node.name, node.endpoint)
    for target in Redundancy.of(staying.values()).shortlist([], staying.values()):
        with contextlib.suppress(_native.StoreError):
            for file in client.list(own, folder):
                if file.name.startswith(f"{folder}/{RECEIPT_PREFIX}"):
                    client.copy(target.peer, file.name, file.checksum, [own], durable=False)
            return
