"""`kestrel node`: one node's store, its place among the members, and the services that it hosts."""

from __future__ import annotations

import logging
import os
import signal

from kestrel import _native, monitoring
from kestrel.cluster import etcd_members, web
from kestrel.cluster.config import CATALOG_ID_FILE, Config, allow_many_connections, write_durably
from kestrel.cluster.context import Context
from kestrel.cluster.errors import ConfigError, Rejected
from kestrel.cluster.etcd import Absent, Delete, Get, Put, Session, connect
from kestrel.cluster.fence import Fence
from kestrel.cluster.membership import NODES
from kestrel.cluster.processes import Site, confine, log_to_stderr
from kestrel.cluster.services import keep_running, stop_on_signals
from kestrel.cluster.watchman import Watchman
from kestrel.data import keys
from kestrel.data import services as data
from kestrel.errors import ConflictError, UnavailableError

log = logging.getLogger(__name__)


def serve_in_worker(context: Context) -> None:
    """Every worker stands for coordinator: it is already connected to Ray, so a takeover starts nothing."""
    from kestrel.audit import service as auditor
    from kestrel.jobs import coordinator

    keep_running("coordinator", lambda: coordinator.serve(context), context.stop)
    keep_running("auditor", lambda: auditor.serve(context), context.stop)


class NodeProcess:
    def __init__(self, config: Config, name: str) -> None:
        self._config, self._node = config, config.node(name)
        self._site = Site(config, self._node.host).create()
        self._serving = False

    def run(self) -> None:
        """Returns on SIGTERM or SIGINT."""
        config, node, site = self._config, self._node, self._site
        if site.lock(node.name) is None:
            raise ConflictError(f"{node.name} is already running here")
        if os.getpgrp() != os.getpid():
            os.setpgid(0, 0)
        site.record(node.name, os.getpid())
        log_to_stderr()
        allow_many_connections()
        self._stop = stop_on_signals()
        self._all_cores = os.sched_getaffinity(0)
        self._ensure_keeper()
        confine(config, node.name)
        self._etcd = connect(config, patience=3, fence=Fence.of_host(config, node.host, [node.name]))
        self._store = self._open_store()
        page = {
            "/metrics": lambda _: monitoring.node_metrics(site, node, self._store, self._serving),
            "/metrics/cluster": lambda _: monitoring.cluster_metrics(config, self._etcd),
        }
        web.serve(site, node.name, (node.address, node.metrics_port), page)
        keep_running("keeper", self._watch_keeper, self._stop)
        try:
            while not self._stop.is_set():
                try:
                    self._stay()
                except (UnavailableError, Rejected, OSError) as error:
                    log.warning("cannot join yet: %s", error)
                    self._stop.wait(0.25)
        finally:
            self._stop.set()
            self._store.stop()
            self._release_keeper()

    def _open_store(self) -> _native.StoreServer:
        node, secrets = self._node, self._config.secrets
        certificate, key = secrets.identity(node.address)
        node.dir.mkdir(parents=True, exist_ok=True)
        return _native.StoreServer(
            str(node.dir),
            listen=node.endpoint,
            node=node.name,
            cluster=self._config.settings.id,
            write_token=secrets.token,
            read_token=secrets.read_token,
            ca_pem=secrets.authority,
            cert_pem=certificate,
            key_pem=key,
            threads=min(node.cores + 1, 4),
            neighbours={other.name: str(other.dir) for other in self._config.nodes_on(node.host)},
        )

    def _stay(self) -> None:
        """One stay in the cluster: from reconciling the disk until the lease is lost."""
        config, node, etcd = self._config, self._node, self._etcd
        self._check_voters()
        self._check_catalog()
        if former := etcd.get(NODES + node.name):
            etcd.revoke(former.lease)
        context = Context(config, node, etcd, Session(etcd, config.settings.lease_seconds), self._store)
        try:
            data.reconcile(context)
            self._set_serving(True)
            record = {"host": node.host, "endpoint": node.endpoint, "pid": os.getpid(), "dir": str(node.dir)}
            record |= {"cores": node.cores, "memory": node.memory, "config": str(config.path)}
            # The lease shows that this is still the catalog to which the node has reported its orphans.
            joins = [Put(NODES + node.name, record, context.session.id), Delete(keys.unheard(node.name))]
            etcd.txn(then=joins, idempotent=True)
            log.info("%s has joined, at %s", node.name, node.endpoint)
            keep_running("watchman", Watchman(context).watch, context.stop)
            keep_running("upkeep", lambda: data.maintain(context), context.stop)
            while not context.session.lost:
                if self._stop.wait(0.25):
                    return
            log.warning("%s lost its lease, and joins again", node.name)
        finally:
            self._set_serving(False)
            self._site.kill(f"{node.name}.worker")
            context.close()

    def _set_serving(self, serving: bool) -> None:
        self._serving = serving
        self._store.set_serving(serving)

    def _check_voters(self) -> None:
        """A catalog begins on one host. Nothing may be acknowledged until a second holds it too."""
        if len(self._config.hosts) > 1 and not self._config.settings.etcd_endpoints:
            members = etcd_members.members(self._config, self._etcd).values()
            if sum(not member.is_learner for member in members) < 2:
                raise UnavailableError("etcd has only one voter so far")

    def _check_catalog(self) -> None:
        """An etcd that was lost and founded again knows none of this node's files. Do not join one."""
        path, read = self._node.dir / CATALOG_ID_FILE, [Get("identity")]
        found = self._etcd.txn(
            [Absent("identity")], [Put("identity", os.urandom(16).hex()), *read], read, idempotent=True
        )
        identity = found.reads[0][0].value
        # Written twice, so that a damaged file is not mistaken for another catalog's.
        own = path.read_text(errors="replace").split() if path.exists() else []
        if len(own) != 2 or own[0] != own[1]:
            write_durably(path, f"{identity}\n{identity}\n")
        elif own[0] != identity:
            remedy = "`kestrel restore` a backup, or empty the folder to give its files up"
            raise ConfigError(f"{self._node.dir} belongs to another catalog than the one in etcd: {remedy}")

    def _ensure_keeper(self) -> None:
        site = self._site
        if not site.find("keeper") and (free := site.lock()) is not None:
            os.close(free)
            os.sched_setaffinity(0, self._all_cores)  # Of this thread alone, for the keeper to inherit.
            site.start_kestrel("keeper", "host", "--name", site.host.name, "--no-nodes")

    def _watch_keeper(self) -> None:
        if keeper := self._site.find("keeper"):
            keeper.wait(60)
        self._site.reap()
        if not self._stop.wait(0.5):
            self._ensure_keeper()

    def _release_keeper(self) -> None:
        """The last node to leave stops a keeper that a node started."""
        site = self._site
        site.record(self._node.name, os.getpid(), leaving=True)
        nodes = filter(None, (site.recall(node.name) for node in self._config.nodes_on(site.host.name)))
        is_last = not any(process.alive and "leaving" not in notes for process, notes in nodes)
        if is_last and (found := site.recall("keeper")) and not found[1]["linger"]:
            found[0].signal(signal.SIGTERM)
            found[0].wait(10)
