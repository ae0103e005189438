"""Ray on one host: a raylet that follows whichever head is elected, and a candidate to be that head.

Ray holds nothing that matters, so a new head is simply a new Ray. Its *epoch* is the revision of its election.
"""

from __future__ import annotations

import contextlib
import logging
import sys
import threading
import time

from kestrel.cluster.etcd import Entry, Etcd, Leadership, Mirror, Put, Session, campaign
from kestrel.cluster.host import pulse, ray_launch
from kestrel.cluster.membership import HEAD_KEY, Membership
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.seats import Seating
from kestrel.core.system import wait_for_any
from kestrel.errors import UnavailableError

log = logging.getLogger(__name__)

#: A head that leaves every other host without a worker for this long is hung or cut off, and gives way.
#: A large cluster adds its nodes' lease, since all its raylets must join first, and would again under the next head.
NO_WORKERS_SECONDS = 45
#: How many heads in a row have given way so. The machines may just be slow, so each has twice as long as the last.
BARREN_HEADS = "ray/barren-heads"
_DOUBLINGS_MAX = 3


def barren_heads(etcd: Etcd) -> int:
    """The count under `BARREN_HEADS`."""
    entry = etcd.get(BARREN_HEADS, fast=True)
    return min(entry.value, _DOUBLINGS_MAX) if entry else 0


class RayHost:
    """Ray's servers on one host. The supervisor calls `follow` and `lead` again whenever they return."""

    def __init__(self, registry: ProcessRegistry, etcd: Etcd, stop: threading.Event) -> None:
        self._registry, self._etcd, self._stop = registry, etcd, stop
        self._settings = registry.config.settings
        ray_launch.require_version(registry.config)
        self._env = ray_launch.environment(registry)
        self._head = Mirror(etcd, HEAD_KEY)

    def follow(self) -> None:
        """Runs one raylet, until it dies (as it does when Ray declares it dead) or its head is replaced."""
        head = self._head.wait(
            lambda keys: (key := keys.get(HEAD_KEY)) and "cluster_id" in key.value and key, 1
        )
        if not head or self._stop.is_set():
            return
        started = time.monotonic()
        raylet = ray_launch.start_raylet(self._registry, head.created, head.value, self._env)

        def replaced(keys: dict) -> bool:
            """A restore sets the revisions back, so the next head may have the same epoch, but not the same lease."""
            now = keys.get(HEAD_KEY)
            return not now or (now.created, now.lease) != (head.created, head.lease)

        while raylet.alive and not self._head.wait(replaced, 0.5):
            pass
        if raylet.alive:
            raylet.kill()
        elif not self._stop.is_set():
            log.warning("the raylet has stopped; see %s", self._registry.log_path("raylet"))
            self._stop.wait(max(0.0, started + 1 - time.monotonic()))

    def lead(self) -> None:
        """Waits to be elected, and is the head for as long as that works."""
        host, config = self._registry.host, self._registry.config
        seating = Seating(config, self._etcd)
        if (former := self._etcd.get(HEAD_KEY, fast=True)) and former.value["host"] == host.name:
            self._etcd.revoke(former.lease)
            self._stop.wait(seating.handicap(host.name))
        elif not former:
            # Of equals the last go first, since they usually hold no etcd member. A large cluster's hosts start far apart.
            turn = config.control_hosts[::-1].index(host)
            self._stop.wait(seating.handicap(host.name) * config.period_scale + 0.1 * turn)

        def hold_back(holder: dict) -> float:
            return seating.handicap(host.name, holder["host"])

        head = {"host": host.name, "address": self._settings.ray_address or f"{host.ip}:{host.head_port}"}
        head["has_pulse"] = True  # That of an earlier release has none, and a short lease.
        with Session(self._etcd, max(self._settings.lease_seconds, pulse.HEAD_LEASE_SECONDS)) as session:
            if not (leadership := campaign(session, HEAD_KEY, head, self._stop, hold_back)):
                return
            log.info("this host is Ray's head, epoch %d", leadership.revision)
            membership = Membership(self._etcd)
            try:
                self._run_head(leadership, head, membership)
            finally:
                membership.close()
                self._registry.kill("launcher")
                self._registry.kill("head")
        self._stop.wait(1)  # Lets another host try.

    def _run_head(self, leadership: Leadership, head: dict, membership: Membership) -> None:
        servers, barren = [], barren_heads(self._etcd)
        if not self._settings.ray_address:
            servers.append(ray_launch.start_head(self._registry, leadership.revision, self._env))
            record = Put(HEAD_KEY, {**head, "pid": servers[0].pid}, leadership.session.id)
            self._etcd.txn([leadership.guard], [record], idempotent=True)
        launcher, ticks_without_workers = None, 0
        while not self._stop.is_set() and not leadership.lost and all(server.alive for server in servers):
            if not (launcher and launcher.alive):
                arguments = [
                    str(self._registry.config.path),
                    self._registry.host.name,
                    str(leadership.revision),
                ]
                command = [sys.executable, "-m", "kestrel.cluster.launcher", *arguments]
                launcher = self._registry.start("launcher", command, self._env)
            wait_for_any([launcher, *servers], 0.5)
            if self._is_deposed(leadership):
                log.warning("this host no longer holds the key of Ray's head")
                return
            ticks_without_workers = ticks_without_workers + 1 if self._lacks_workers(membership) else 0
            if ticks_without_workers > 2 * (NO_WORKERS_SECONDS * 2**barren + self._etcd.lease_seconds_min):
                log.warning("no other host has a worker: giving up the head of Ray")
                self._etcd.txn([leadership.guard], [Put(BARREN_HEADS, barren + 1)], idempotent=True)
                return
            if barren and not ticks_without_workers and membership.members():
                with contextlib.suppress(UnavailableError):
                    self._etcd.delete(BARREN_HEADS)
                    barren = 0

    def _is_deposed(self, leadership: Leadership) -> bool:
        """A lease can outlast its key. The mirror may lag, so only an answer through etcd's log counts."""

        def is_ours(head: Entry | None) -> bool:
            return head is not None and head.lease == leadership.session.id

        try:
            return not is_ours(self._head.entries().get(HEAD_KEY)) and not is_ours(self._etcd.get(HEAD_KEY))
        except UnavailableError:
            return False

    def _lacks_workers(self, membership: Membership) -> bool:
        members = membership.members().values()
        judges = [member for member in members if member.host != self._registry.host.name] or members
        return bool(judges) and not any(member.worker for member in judges)
