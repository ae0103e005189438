"""Ray on one host: a raylet that follows whichever head is elected, and a candidate to be that head.

Ray holds nothing that matters, so a new head is simply a new Ray. Its *epoch* is the revision of its election.
"""

from __future__ import annotations

import logging
import sys
import threading
import time

from kestrel.cluster import ray_launch
from kestrel.cluster.etcd import Etcd, Leadership, Mirror, Put, Session, campaign
from kestrel.cluster.membership import HEAD_KEY, Membership
from kestrel.cluster.processes import Site, wait_for_any

log = logging.getLogger(__name__)

#: A head that leaves every other host without a worker for this long is hung or cut off, and gives way.
BARREN_SECONDS = 45


class RayHost:
    def __init__(self, site: Site, etcd: Etcd, stop: threading.Event) -> None:
        self._site, self._etcd, self._stop = site, etcd, stop
        self._settings = site.config.settings
        ray_launch.require_version(site.config)
        self._env = ray_launch.environment(site)
        self._head = Mirror(etcd, HEAD_KEY)

    def follow(self) -> None:
        """Runs one raylet, until it dies (as it does when Ray declares it dead) or its head is replaced."""
        head = self._head.wait(
            lambda keys: (key := keys.get(HEAD_KEY)) and "cluster_id" in key.value and key, 1
        )
        if not head or self._stop.is_set():
            return
        started = time.monotonic()
        raylet = ray_launch.start_raylet(self._site, head.created, head.value, self._env)

        def replaced(keys: dict) -> bool:
            return HEAD_KEY not in keys or keys[HEAD_KEY].created != head.created

        while raylet.alive and not self._head.wait(replaced, 0.5):
            pass
        if raylet.alive:
            raylet.kill()
        elif not self._stop.is_set():
            log.warning("the raylet has stopped; see %s", self._site.log_path("raylet"))
            self._stop.wait(max(0.0, started + 1 - time.monotonic()))

    def lead(self) -> None:
        """Waits to be elected, and is the head for as long as that works."""
        host = self._site.host
        if (former := self._etcd.get(HEAD_KEY, fast=True)) and former.value["host"] == host.name:
            self._etcd.revoke(former.lease)
        elif not former:
            # The last candidates go first: they hold no etcd member, so losing one costs less.
            self._stop.wait(0.1 * self._site.config.control_hosts[::-1].index(host))
        head = {"host": host.name, "address": self._settings.ray_address or f"{host.ip}:{host.head_port}"}
        with Session(self._etcd, self._settings.lease_seconds) as session:
            if not (leadership := campaign(session, HEAD_KEY, head, self._stop)):
                return
            log.info("this host is Ray's head, epoch %d", leadership.revision)
            membership = Membership(self._etcd)
            try:
                self._reign(leadership, head, membership)
            finally:
                membership.close()
                self._site.kill("placer")
                self._site.kill("head")
        self._stop.wait(1)  # Lets another host try.

    def _reign(self, leadership: Leadership, head: dict, membership: Membership) -> None:
        servers = []
        if not self._settings.ray_address:
            servers.append(ray_launch.start_head(self._site, leadership.revision, self._env))
            record = Put(HEAD_KEY, {**head, "pid": servers[0].pid}, leadership.session.id)
            self._etcd.txn([leadership.guard], [record], idempotent=True)
        placer, barren_ticks = None, 0
        while not self._stop.is_set() and not leadership.lost and all(server.alive for server in servers):
            if not (placer and placer.alive):
                arguments = [str(self._site.config.path), self._site.host.name, str(leadership.revision)]
                command = [sys.executable, "-m", "kestrel.cluster.placer", *arguments]
                placer = self._site.start("placer", command, self._env)
            wait_for_any([placer, *servers], 0.5)
            barren_ticks = barren_ticks + 1 if self._is_barren(membership) else 0
            if barren_ticks > 2 * BARREN_SECONDS:
                log.warning("no other host has a worker: giving up the head of Ray")
                return

    def _is_barren(self, membership: Membership) -> bool:
        members = membership.members().values()
        judges = [member for member in members if member.host != self._site.host.name] or members
        return bool(judges) and not any(member.worker for member in judges)
