"""Publishes a running job's progress, on a thread of its own so that no task waits for etcd's disk."""

from __future__ import annotations

import contextlib
import json
import threading
from collections.abc import Callable

from kestrel.cluster.catalog.records import PROGRESS
from kestrel.cluster.etcd import Clause, Etcd, Get, Modified, Put
from kestrel.errors import KestrelError
from kestrel.runtime.driver import Driver

_INTERVAL_SECONDS = 0.5


def outline(plan: dict) -> dict:
    """What a client shows of a plan."""
    return {"chosen": plan["chosen"], "warning": plan["warning"]}


class Publisher:
    """`earlier` is what an earlier coordinator published. The round and the share done never go back."""

    def __init__(
        self, etcd: Etcd, job_id: str, guards: Callable[[], list[Clause]], coordinator: str, earlier: dict
    ) -> None:
        self._etcd, self._key, self._guards = etcd, PROGRESS + job_id, guards
        self._latest = {"round": 0, "progress": 0.0, "plan": None, **earlier, "coordinator": coordinator}
        self._next_at, self._crashes = 0.0, 0
        self._changed = threading.Event()
        self._closed = False
        threading.Thread(target=self._publish, name="progress", daemon=True).start()

    @property
    def is_stalled(self) -> bool:
        """Whether the latest progress says that no task can run."""
        return bool(self._latest.get("stalled"))

    def offer(self, driver: Driver) -> None:
        """Called after every step. A new round goes out at once. So does a crash, since its task may come here next."""
        now, old = driver.now(), self._latest
        if (
            now < self._next_at
            and driver.schedule.round() <= old["round"]
            and driver.crashes == self._crashes
        ):
            return
        self._next_at, self._crashes = now + _INTERVAL_SECONDS, driver.crashes
        new = json.loads(driver.schedule.progress())
        if not old["plan"] and (plan := driver.schedule.plan()):
            new["plan"] = outline(json.loads(plan))
        done = 0.0 if new["seconds_left"] is None else min(0.99, now / (now + new["seconds_left"]))
        monotonic = {"round": max(old["round"], new["round"]), "progress": max(old["progress"], done)}
        self._latest = old | new | monotonic | {"seconds": now}
        self._changed.set()

    def close(self) -> None:
        """Ends the thread that publishes."""
        self._closed = True
        self._changed.set()

    def _publish(self) -> None:
        revision = 0
        while self._changed.wait() and not self._closed:
            self._changed.clear()
            # A write that timed out may still land, so each names the revision that it replaces.
            when = [*self._guards(), Modified(self._key, revision)]
            with contextlib.suppress(KestrelError):
                outcome = self._etcd.txn(when, [Put(self._key, self._latest)], [Get(self._key)])
                if outcome.succeeded:
                    revision = outcome.revision
                elif outcome.reads[0] and outcome.reads[0][0].modified != revision:
                    revision = outcome.reads[0][0].modified
                    self._changed.set()
