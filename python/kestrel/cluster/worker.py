"""A node's worker: the Ray actor that runs its tasks. It lives and dies with the node."""

from __future__ import annotations

import contextlib
import logging
import os
import threading
import time

import ray

from kestrel import _native
from kestrel.cluster.config import Config, Node
from kestrel.cluster.context import Context
from kestrel.cluster.errors import Rejected
from kestrel.cluster.etcd import PATIENCE_SECONDS, Created, Get, Modified, Put, Session, connect
from kestrel.cluster.etcd.fence import Fence
from kestrel.cluster.jobs import coordinator
from kestrel.cluster.membership import HEAD_KEY, NODES, WORKERS
from kestrel.cluster.processes import ProcessRegistry, confine, log_to_stderr
from kestrel.cluster.verify import reads
from kestrel.cluster.verify import service as verifier
from kestrel.core.background import keep_running
from kestrel.core.floats import with_default_floats
from kestrel.core.system import Process, wait_for_any
from kestrel.errors import ConflictError, UnavailableError
from kestrel.runtime.worker import CALLS_MAX, TRIM_SECONDS, TaskRunner

log = logging.getLogger(__name__)

#: Giving up on a busy etcd would only add the start of another process to the load.
JOIN_PATIENCE_SECONDS = 60
#: The next verifier waits for the lease of one that is lost, and must begin before its client gives up.
LEADERS_LEASE_SECONDS_MAX = 30
#: The tasks of a job that has ended get `stall_seconds` to stop, or this long if that is more.
_WIND_DOWN_SECONDS_MIN = 30
#: A task gives up on a store that is silent for the first of these, which a large cluster stretches towards the second.
#: In a shuffle hundreds call each store at once. The coordinator frees the tasks that already wait for a lost one.
_SILENCE_SECONDS, _SILENCE_SECONDS_MAX = 4.0, 8.0


@ray.remote(
    num_cpus=0,
    max_concurrency=CALLS_MAX,
    concurrency_groups={"control": 1, "calls": 1},
    enable_task_events=False,
)
class NodeWorker(TaskRunner):
    """The actor of one node of a managed cluster. It takes tasks once `join` has returned."""

    #: The CPU clock of the one thread that runs `call`, once it has.
    _call_clock: int | None = None

    @with_default_floats
    def join(self, config_path: str, node_name: str, incarnation: int, epoch: int, actor_name: str) -> int:
        """Becomes the worker of that stay of the node. Returns the revision at which all can see it."""
        config = Config.load(config_path)
        node = config.node(node_name)
        registry = ProcessRegistry(config, node.host)
        try:
            return self._join(registry, node, incarnation, epoch, actor_name)
        except Exception as error:
            if not isinstance(error, ConflictError | UnavailableError | Rejected):  # Then no retry will help.
                registry.record(f"{node.name}.worker", os.getpid(), failure=repr(error))
            raise

    def _join(
        self, registry: ProcessRegistry, node: Node, incarnation: int, epoch: int, actor_name: str
    ) -> int:
        config = registry.config
        etcd = connect(config, JOIN_PATIENCE_SECONDS, Fence.of_host(config, node.host, [node.name]))
        key = WORKERS + node.name
        leader, incumbent = registry.find(node.name), etcd.get(key, fast=True)
        if not leader or (incumbent and incumbent.value["incarnation"] == incarnation):
            raise ConflictError(f"{node.name} has stopped, or has a worker")
        # Before it ends the node's last worker, which may be one that a newer head is starting.
        if not etcd.txn([Created(HEAD_KEY, epoch)], fast=True).succeeded:
            raise ConflictError("the head of Ray has changed meanwhile")

        # Only a raylet in the node's own session can do this. In any other, `_exit_with_node` alone ties them.
        with contextlib.suppress(PermissionError):
            os.setpgid(0, leader.pid)
        host_cores = confine(config, node.name)
        with registry.open_log(f"{node.name}.worker") as file:
            os.dup2(file.fileno(), 2)
        log_to_stderr()
        self._config, self._node, self._client = config, node.name, config.store_client()
        #: Those of the calls to `run` that have not returned.
        self._assignments: list[str] = []
        reader = self._client.impatient(
            silence=min(_SILENCE_SECONDS * config.period_scale, _SILENCE_SECONDS_MAX)
        )
        self._worker = _native.Worker(
            str(node.dir), node=node.name, client=reader, threads=node.cores, host_cores=host_cores
        )

        stretch_max = LEADERS_LEASE_SECONDS_MAX if config.hosts[node.host] in config.control_hosts else None
        session = Session(etcd, config.settings.lease_seconds, stretch_max=stretch_max)
        registry.kill(f"{node.name}.worker")
        registry.record(f"{node.name}.worker", os.getpid(), lease=session.id)
        threading.Thread(
            target=_exit_with_node, args=(leader, session), name="exit with node", daemon=True
        ).start()
        current = [Created(NODES + node.name, incarnation), Created(HEAD_KEY, epoch)]
        record = {"actor": actor_name, "pid": os.getpid(), "incarnation": incarnation, "epoch": epoch}
        vacant = Modified(key, incumbent.modified if incumbent else 0)
        joined = etcd.txn([*current, vacant], [Put(key, record, session.id)], [Get(key)], idempotent=True)
        if not joined.succeeded and [entry.lease for entry in joined.reads[0]] != [session.id]:
            raise ConflictError(f"{node.name} or the head of Ray has changed meanwhile")
        etcd.patience = PATIENCE_SECONDS
        context = Context(config, node, etcd, session)
        keep_running("trim", lambda: self._trim(node.memory), context.stop, pause=TRIM_SECONDS)
        # Every worker stands for coordinator: it is already connected to Ray, so a takeover starts nothing.
        keep_running("coordinator", lambda: coordinator.serve(context), context.stop)
        keep_running("verifier", lambda: verifier.serve(context), context.stop)
        return joined.revision

    def run(self, assignment: str) -> str:
        """See `TaskRunner.run`."""
        self._assignments.append(assignment)
        try:
            return super().run(assignment)
        finally:
            self._assignments.remove(assignment)

    @ray.method(concurrency_group="control")
    def release(self, folder: str) -> None:
        """Also ends this worker if a task of that job never stops, since it would keep the core from every later job."""
        super().release(folder)

        def exit_if_hung() -> None:
            if any(assignment in self._assignments for assignment in left):
                log.warning("ending, because a task of %s hangs", folder)
                os._exit(1)

        if left := [assignment for assignment in self._assignments if f'"{folder}"' in assignment]:
            threading.Timer(
                max(self._config.settings.stall_seconds, _WIND_DOWN_SECONDS_MIN), exit_if_hung
            ).start()

    @ray.method(concurrency_group="calls")
    @with_default_floats
    def call(self, function, *arguments):
        """Calls `function(config, node, *arguments)` here, beside this node's files."""
        self._call_clock = time.pthread_getcpuclockid(threading.get_ident())
        return function(self._config, self._node, *arguments)

    @ray.method(concurrency_group="control")
    def call_meters(self) -> tuple[float, int]:
        """The CPU time that `call` has had, and the files read for it. The process's time also grows with tasks."""
        return 0.0 if self._call_clock is None else time.clock_gettime(self._call_clock), reads.ended


def _exit_with_node(node: Process, session: Session) -> None:
    """Ends the worker when its node, its raylet or its lease goes. The launcher will start a fresh one."""
    raylet = Process.of(os.getppid())
    while not wait_for_any([node, raylet], 0.25) and not session.lost:
        pass
    log.warning(
        "ending, because %s", "the lease has expired" if session.lost else "the node or raylet has ended"
    )
    os._exit(1)
