"""A node's worker: the Ray actor that runs its tasks. It lives and dies with the node."""

from __future__ import annotations

import contextlib
import importlib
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
from kestrel.cluster.fence import Fence
from kestrel.cluster.membership import HEAD_KEY, NODES, WORKERS
from kestrel.cluster.processes import Process, Site, confine, log_to_stderr, wait_for_any
from kestrel.cluster.services import keep_running
from kestrel.errors import ConflictError, UnavailableError

log = logging.getLogger(__name__)

#: Its `serve_in_worker(context)` starts the services above this package. By name, as imports run one way.
SERVICES_MODULE = "kestrel.node"
#: The scheduler sends about two tasks at a time. The rest is room for cancelled ones to wind down.
CALLS_MAX = 4
#: Giving up on a busy etcd would only add the start of another process to the load.
JOIN_PATIENCE_SECONDS = 60
TRIM_SECONDS = 1.0


class TaskRunner:
    """What a schedule's driver calls on a worker of any kind. Its actor needs the concurrency group `control`."""

    _worker: _native.Worker

    def _trim(self, memory: int) -> None:
        """Tasks keep freed memory and decoded files for each other, but not once half of the node's is in use."""
        self._worker.trim(at_once=_is_short_of_memory(memory))
        if _is_short_of_memory(memory):
            self._worker.release(None)

    def run(self, assignment: str) -> str:
        """Runs one task, from its assignment to its receipt, both in JSON."""
        return self._worker.run(assignment)

    @ray.method(concurrency_group="control")
    def cancel(self, folder: str, attempt: int | None = None) -> None:
        self._worker.cancel(folder, attempt)

    @ray.method(concurrency_group="control")
    def lend(self, folder: str, threads: int, time: float) -> None:
        """Lets tasks use this many threads beyond the node's own, because other nodes of its host are idle."""
        self._worker.lend(folder, threads, time)

    @ray.method(concurrency_group="control")
    def release(self, folder: str) -> None:
        """Frees the memory that was kept for the job in `folder`."""
        self._worker.release(folder)

    @ray.method(concurrency_group="control")
    def give_up_on(self, peers: list[tuple[str, str, bool]]) -> None:
        """Frees the tasks that wait for these nodes: (name, address, whether down or only slow)."""
        for peer in peers:
            self._worker.give_up_on(*peer)

    @ray.method(concurrency_group="control")
    def meters(self) -> dict[str, float]:
        """The CPU time that it has had so far, the time for which its tasks have wanted it, and whether one
        of them is waiting for another node."""
        return {
            "cpu_seconds": time.process_time(),
            "computing_seconds": self._worker.computing_seconds(),
            "is_waiting": self._worker.is_waiting(),
        }


def _is_short_of_memory(memory: int) -> bool:
    return Process.of(os.getpid()).private_bytes > memory / 2


@ray.remote(
    num_cpus=0,
    max_concurrency=CALLS_MAX,
    concurrency_groups={"control": 1, "visits": 1},
    enable_task_events=False,
)
class NodeWorker(TaskRunner):
    def join(self, config_path: str, node_name: str, incarnation: int, epoch: int, actor_name: str) -> int:
        """Becomes the worker of that stay of the node. Returns the revision at which all can see it."""
        config = Config.load(config_path)
        node = config.node(node_name)
        site = Site(config, node.host)
        try:
            return self._join(site, node, incarnation, epoch, actor_name)
        except Exception as error:
            if not isinstance(error, ConflictError | UnavailableError | Rejected):  # Then no retry will help.
                site.record(f"{node.name}.worker", os.getpid(), failure=repr(error))
            raise

    def _join(self, site: Site, node: Node, incarnation: int, epoch: int, actor_name: str) -> int:
        config = site.config
        etcd = connect(config, JOIN_PATIENCE_SECONDS, Fence.of_host(config, node.host, [node.name]))
        key = WORKERS + node.name
        leader, rival = site.find(node.name), etcd.get(key, fast=True)
        if not leader or (rival and rival.value["incarnation"] == incarnation):
            raise ConflictError(f"{node.name} has stopped, or has a worker")

        # Only a raylet in the node's own session can do this. In any other, the tether alone ties them.
        with contextlib.suppress(PermissionError):
            os.setpgid(0, leader.pid)
        host_cores = confine(config, node.name)
        with site.open_log(f"{node.name}.worker") as file:
            os.dup2(file.fileno(), 2)
        log_to_stderr()
        self._config, self._node, client = config, node.name, config.store_client()
        self._worker = _native.Worker(
            str(node.dir), node=node.name, client=client, threads=node.cores, host_cores=host_cores
        )
        services = importlib.import_module(SERVICES_MODULE)

        session = Session(etcd, config.settings.lease_seconds)
        site.kill(f"{node.name}.worker")
        site.record(f"{node.name}.worker", os.getpid(), lease=session.id)
        threading.Thread(target=_tether, args=(leader, session), name="tether", daemon=True).start()
        current = [Created(NODES + node.name, incarnation), Created(HEAD_KEY, epoch)]
        record = {"actor": actor_name, "pid": os.getpid(), "incarnation": incarnation, "epoch": epoch}
        vacant = Modified(key, rival.modified if rival else 0)
        joined = etcd.txn([*current, vacant], [Put(key, record, session.id)], [Get(key)], idempotent=True)
        if not joined.succeeded and [entry.lease for entry in joined.reads[0]] != [session.id]:
            raise ConflictError(f"{node.name} or the head of Ray has changed meanwhile")
        etcd.patience = PATIENCE_SECONDS
        context = Context(config, node, etcd, session)
        keep_running("trim", lambda: self._trim(node.memory), context.stop, pause=TRIM_SECONDS)
        services.serve_in_worker(context)
        return joined.revision

    @ray.method(concurrency_group="visits")
    def visit(self, function, *arguments):
        """Calls `function(config, node, *arguments)` here, beside this node's files."""
        return function(self._config, self._node, *arguments)


def _tether(node: Process, session: Session) -> None:
    """Ends the worker when its node, its raylet or its lease goes. The placer will start a fresh one."""
    raylet = Process.of(os.getppid())
    while not wait_for_any([node, raylet], 0.25) and not session.lost:
        pass
    log.warning(
        "ending, because %s", "the lease has expired" if session.lost else "the node or raylet has ended"
    )
    os._exit(1)
