"""`kestrel node`: one node's store, its place among the members, and the services that it hosts."""

from __future__ import annotations

import logging
import os
import random
import signal
import threading
import time
from collections.abc import Iterator

from kestrel import _native
from kestrel.cluster import monitoring, topology, web
from kestrel.cluster.catalog import keys, migration
from kestrel.cluster.catalog.format import CURRENT, Format
from kestrel.cluster.catalog.generations import Generation
from kestrel.cluster.config import CATALOG_ID_FILE, Config
from kestrel.cluster.context import Context
from kestrel.cluster.errors import ConfigError, Rejected
from kestrel.cluster.etcd import Absent, Delete, Get, Modified, Put, Session, connect
from kestrel.cluster.etcd import members as etcd_members
from kestrel.cluster.etcd.fence import Fence
from kestrel.cluster.host import markers
from kestrel.cluster.host.liveness import LivenessProbe
from kestrel.cluster.membership import FAILING, NODES
from kestrel.cluster.processes import ProcessRegistry, confine, log_to_stderr
from kestrel.cluster.repair import inventory, maintenance, notice
from kestrel.cluster.repair.disk_probe import DiskProbe
from kestrel.cluster.restore import backup, witness
from kestrel.cluster.restore.enrolment import Enrolment
from kestrel.core.background import keep_running
from kestrel.core.files import write_durably
from kestrel.core.system import allow_many_connections
from kestrel.errors import ConflictError, UnavailableError

log = logging.getLogger(__name__)

#: A node whose disk has failed leaves within this time, even if saying why hangs on that disk.
_FAULT_SECONDS = 3
#: How long each step of joining waits for a busy etcd. To begin again would only give it more to do.
_JOIN_BUSY_SECONDS = 20
#: The pause after a failure to join doubles, until all the nodes together would try 50 times a second.
_JOIN_PAUSE_SECONDS, _JOIN_PAUSE_SECONDS_PER_NODE = 0.25, 0.02


def join_pauses(nodes: int) -> Iterator[float]:
    """The pauses after a node's failures in a row. They are random, so that nodes which fail together part."""
    pause = _JOIN_PAUSE_SECONDS
    while True:
        yield pause * random.uniform(0.5, 1.5)
        pause = max(_JOIN_PAUSE_SECONDS, min(2 * pause, _JOIN_PAUSE_SECONDS_PER_NODE * nodes))


class NodeProcess:
    """Serves one node's store, and joins the cluster again each time that its lease is lost or its disk recovers."""

    def __init__(self, config: Config, name: str) -> None:
        self._config, self._node = config, config.node(name)
        self._registry = ProcessRegistry(config, self._node.host).create()
        self._serving = False
        given = sum(node.cores for node in config.nodes.values() if node.address == self._node.address)
        self._spare_cores = max(0, _native.usable_cores() - given)
        #: That of its latest stay among the members.
        self._context: Context | None = None
        self._probe = DiskProbe(config, self._node)
        self._enrolment = Enrolment(config, self._node)
        #: The fault of its disk that the node has made known, and the lease of that record.
        self._failing: tuple[str, Session] | None = None
        self._notice = notice.Notice(self._registry, name, [self._node])
        self._stop = self._notice.stop

    def run(self) -> None:
        """Returns on SIGINT, or on SIGTERM once it has handed over. Raises if its notice runs out first."""
        config, node, registry = self._config, self._node, self._registry
        if registry.lock(node.name) is None:
            raise ConflictError(f"{node.name} is already running here")
        if os.getpgrp() != os.getpid():
            os.setpgid(0, 0)
        log_to_stderr()
        allow_many_connections()
        registry.record(node.name, os.getpid(), control_hosts=[host.name for host in config.control_hosts])
        self._notice.listen()
        self._all_cores = os.sched_getaffinity(0)
        self._ensure_supervisor()
        if not markers.settle(registry, node.dir, [node.name], self._stop):
            self._release_supervisor()
            return self._notice.check()
        confine(config, node.name)
        fence = Fence.of_host(config, node.host, [node.name])
        self._etcd = connect(config, patience=3, fence=fence)
        self._store = self._open_store()
        self._store.set_stall_seconds(config.disk_stall_seconds)
        self._probe.start(self._stop)
        page = {
            "/metrics": lambda _: monitoring.node_metrics(
                registry, node, self._store, self._serving, self._probe.fault() is not None
            ),
            "/metrics/cluster": lambda _: monitoring.cluster_metrics(config, self._etcd.anew()),
            inventory.PATH: inventory.Inventory(node, self._probe, config.oversubscription).page,
        }
        address = node.address, node.metrics_port
        web.serve(registry, node.name, address, page, [inventory.PATH], is_healthy=lambda: self._serving)
        keep_running("supervisor", self._watch_supervisor, self._stop)
        pauses = join_pauses(len(config.nodes))
        try:
            while not self._stop.is_set():
                try:
                    if fault := self._probe.fault():
                        self._sit_out(fault)
                        self._stop.wait(0.25)
                    elif self._probe.has_verdict.wait(0.25):
                        self._stay()
                        pauses = join_pauses(len(config.nodes))
                except (UnavailableError, Rejected, OSError) as error:
                    log.warning("cannot join yet: %s", error)
                    self._stop.wait(next(pauses))
        finally:
            self._stop.set()
            self._store.stop()
            self._withdraw_fault()
            self._release_supervisor()
        self._notice.check()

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
        """One stay in the cluster: from reconciling the disk until it is in doubt, the lease is lost, or the
        catalog restored."""
        self._etcd = self._etcd.anew()
        config, node, etcd, probe = self._config, self._node, self._etcd, self._probe
        doubts, etcd.patience_while_busy = probe.doubts, _JOIN_BUSY_SECONDS
        if probe.fault():
            return
        self._check_voters()
        self._check_catalog()
        is_users_etcd = bool(config.settings.etcd_endpoints)
        set_back = backup.settle_set_back(config, etcd, witness.Witness(node)) if is_users_etcd else None
        # Only now, since the migration writes keys whose absence tells the witness of a restore.
        migration.migrate(etcd, config.settings.lease_seconds)
        if former := etcd.get(NODES + node.name):
            etcd.revoke(former.lease)
        self._enrolment.enrol(etcd)
        context = Context(config, node, etcd, Session(etcd, config.settings.lease_seconds), self._store)
        try:
            maintenance.reconcile(context)
            if probe.doubts != doubts:
                return
            self._set_serving(True)
            record = {"host": node.host, "endpoint": node.endpoint, "pid": os.getpid(), "dir": str(node.dir)}
            record |= {"cores": node.cores, "memory": node.memory, "config": str(config.path)}
            recorded, proposal = topology.read(etcd), self._enrolment.stance.proposal
            record |= {"rack": recorded.racks.get(node.host, ""), "copyset": config.copyset(node.host)}
            record |= {
                "copies": proposal.copies,
                "copy_racks": min(2, len({*proposal.racks.values()})),
            }
            record |= {
                "spare_cores": self._spare_cores,
                "format": CURRENT,
                "file": proposal.digest,
            }
            leaving, same_notice = notice.for_joining(etcd, self._registry, node.name)
            record |= leaving
            # The lease shows that this is still the catalog to which the node has reported its orphans.
            joins = [Put(NODES + node.name, record, context.session.id), Delete(keys.unheard(node.name))]
            same_era = (
                [Modified(keys.SET_BACK, set_back.modified if set_back else 0)] if is_users_etcd else []
            )
            # A request that was sent twice may land again at any time, and must not wipe out the node's notice.
            key = NODES + node.name
            joins.append(Delete(FAILING + node.name))
            (joined,) = etcd.txn(
                [Absent(key), same_notice, *same_era], [*joins, Get(key)], [Get(key)], idempotent=True
            ).reads
            if not joined or joined[0].lease != context.session.id:
                return
            self._context, etcd.patience_while_busy = context, 0
            self._withdraw_fault()
            log.info("%s has joined, at %s", node.name, node.endpoint)
            context.membership.members()  # Opened here, so that the services share one watch.
            keep_running("topology", lambda: self._enrolment.follow(context), context.stop)
            keep_running("liveness probe", LivenessProbe(context).watch, context.stop)
            keep_running("maintenance", lambda: maintenance.maintain(context), context.stop)
            if is_users_etcd:
                keep_running("witness", lambda: witness.keep_watch(context, set_back), context.stop)
            while not (context.session.lost or etcd.is_outlived or context.stop.is_set()):
                if self._stop.wait(0.25):
                    return
                if (fault := probe.fault()) or probe.doubts != doubts:
                    context.stop.set()
                    threading.Timer(_FAULT_SECONDS, context.session.close).start()
                    self._sit_out(fault or "it failed for a moment")
                    return
            log.warning("%s lost its lease, and joins again", node.name)
        finally:
            self._set_serving(False)
            if probe.fault():
                self._store.salvage()
            self._registry.kill(f"{node.name}.worker")
            context.close()

    def _sit_out(self, fault: str) -> None:
        """Out of the members, none of the node's copies count. Others may still need to read them."""
        node, etcd = self._node, self._etcd.anew()
        self._serving = False
        self._store.salvage()
        if self._failing and self._failing[1].lost:
            self._withdraw_fault()
        known, session = self._failing or ("", Session(etcd, self._config.settings.lease_seconds))
        self._failing = known, session
        if fault != known:
            etcd.put(
                FAILING + node.name,
                {"endpoint": node.endpoint, "pid": os.getpid(), "fault": fault},
                session.id,
            )
            self._failing = fault, session
            # From another thread, since the log may be on the same disk.
            words = "the copies of %s do not count until its disk proves itself: %s", node.name, fault
            threading.Thread(target=log.error, args=words, daemon=True).start()

    def _withdraw_fault(self) -> None:
        if self._failing:
            self._failing[1].close()
            self._failing = None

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
        """An etcd that was lost and founded again knows none of this node's files. Do not join one.

        A restore is an operator's choice of catalog, though. The node then joins, and reports its files as orphans.
        """
        path, read = self._node.dir / CATALOG_ID_FILE, [Get("identity")]
        founding = [Put("identity", os.urandom(16).hex()), Format(CURRENT).put(), *read]
        if self._config.settings.etcd_endpoints:  # Kestrel's own etcd is founded with a generation.
            founding.append(Generation(int(time.time()), 0).note())
        found = self._etcd.txn([Absent("identity")], founding, read, idempotent=True)
        identity = found.reads[0][0].value
        # Written twice, so that a damaged file is not mistaken for another catalog's.
        own = path.read_text(errors="replace").split() if path.exists() else []
        if own == [identity] * 2:
            return
        is_awaited = self._etcd.get(keys.unheard(self._node.name)) and self._enrolment.has_joined_before()
        if len(own) == 2 and own[0] == own[1] and not is_awaited:
            remedy = "`kestrel restore` a backup, or empty the folder to give its files up"
            raise ConfigError(f"{self._node.dir} belongs to another catalog than the one in etcd: {remedy}")
        write_durably(path, f"{identity}\n{identity}\n")

    def _ensure_supervisor(self) -> None:
        registry = self._registry
        if not registry.find("supervisor") and (free := registry.lock()) is not None:
            os.close(free)
            os.sched_setaffinity(0, self._all_cores)  # Of this thread alone, for the supervisor to inherit.
            registry.start_kestrel("supervisor", "host", "--name", registry.host.name, "--no-nodes")

    def _watch_supervisor(self) -> None:
        if (supervisor := self._registry.find("supervisor")) and supervisor.wait(60) and self._has_notice():
            os.kill(
                os.getpid(), signal.SIGTERM
            )  # It has died during its notice, so the node takes that over.
        self._registry.reap()
        if not self._stop.wait(0.5):
            self._ensure_supervisor()

    def _has_notice(self) -> bool:
        here = self._context and self._context.membership.members().get(self._node.name)
        return bool(here and here.notice_seconds) and not self._stop.is_set()

    def _release_supervisor(self) -> None:
        """The last node to leave stops a supervisor that a node started."""
        registry = self._registry
        registry.record(self._node.name, os.getpid(), leaving=True)
        nodes = filter(
            None, (registry.recall(node.name) for node in self._config.nodes_on(registry.host.name))
        )
        is_last = not any(process.alive and "leaving" not in notes for process, notes in nodes)
        if is_last and (found := registry.recall("supervisor")) and not found[1]["linger"]:
            found[0].signal(signal.SIGINT, alone=True)
            found[0].wait(10)
