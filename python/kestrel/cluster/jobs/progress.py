"""Publishes a running job's progress, on a thread of its own so that no task waits for etcd's disk."""

from __future__ import annotations

import contextlib
import json
import threading
from collections.abc import Callable

from kestrel.cluster.catalog.manifest import Snapshot
from kestrel.cluster.catalog.records import PROGRESS
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Clause, Get, Modified, Put
from kestrel.cluster.jobs import lost_input
from kestrel.errors import KestrelError
from kestrel.runtime.driver import Driver

#: A large cluster stretches the first towards the second, since each record costs a forecast and a write to etcd.
_INTERVAL_SECONDS, _INTERVAL_SECONDS_MAX = 0.5, 2.0


def outline(plan: dict) -> dict:
    """What a client shows of a plan."""
    return {"chosen": plan["chosen"], "warning": plan["warning"], "advice": plan.get("advice")}


class Publisher:
    """`earlier` is what an earlier coordinator published. The round and the share done never go back."""

    def __init__(
        self,
        context: Context,
        job_id: str,
        guards: Callable[[], list[Clause]],
        earlier: dict,
        snapshot: Snapshot,
    ) -> None:
        self._etcd, self._key, self._guards = context.etcd, PROGRESS + job_id, guards
        self._snapshot = snapshot
        #: It also learns of the nodes that were added since this one read the cluster file.
        self._host_of = {node.name: node.host for node in context.config.nodes.values()}
        self._live_count = -1
        self._latest = {
            "round": 0,
            "progress": 0.0,
            "plan": None,
            **earlier,
            "coordinator": context.node.name,
        }
        self._interval = min(_INTERVAL_SECONDS * context.config.period_scale, _INTERVAL_SECONDS_MAX)
        self._next_at, self._crashes = 0.0, 0
        self._changed = threading.Event()
        self._closed = False
        threading.Thread(target=self._publish, name="progress", daemon=True).start()

    @property
    def is_stalled(self) -> bool:
        """Whether the latest progress says that no task can run, or that a shard is missed."""
        return bool(self._latest.get("stalled"))

    @property
    def lost_shard(self) -> int | None:
        """The number of a shard that the job needs and cannot read, by the latest progress."""
        return self._latest.get("lost_shard")

    def tasks_done(self, round_number: int) -> int:
        """How many of a round's tasks have run, by the latest progress."""
        return int(self._latest.get("rounds", {}).get(str(round_number), [0])[0])

    def offer(self, driver: Driver) -> None:
        """Called after every step. A new round goes out at once. So does a crash, since its task may come here next."""
        now, old = driver.now(), self._latest
        if (
            now < self._next_at
            and driver.schedule.round() <= old["round"]
            and driver.crashes == self._crashes
            and len(driver.live_nodes) == self._live_count
        ):
            return
        self._next_at, self._crashes = now + self._interval, driver.crashes
        new = json.loads(driver.schedule.progress())
        if (index := new.get("lost_shard")) is not None:
            new |= {"stalled": lost_input.describe(self._snapshot, index), "seconds_left": None}
        if not old["plan"] and (plan := driver.schedule.plan()):
            new["plan"] = outline(json.loads(plan))
        done = 0.0 if new["seconds_left"] is None else min(0.99, now / (now + new["seconds_left"]))
        monotonic = {"round": max(old["round"], new["round"]), "progress": max(old["progress"], done)}
        self._latest = old | new | monotonic | self._losses(driver, new["released"]) | {"seconds": now}
        self._changed.set()

    def _losses(self, driver: Driver, released: dict[str, bool]) -> dict[str, list[str]]:
        """What the job has `lost`: a host, or a node whose host has others left. It cannot lose what it `never_had`.

        Those that handed over their work first have `left`.
        """
        live = {name: each.member.host for name, each in driver.live_nodes.items()}
        self._live_count, self._host_of = len(live), self._host_of | live
        away, hosts = self._host_of.keys() - live.keys(), set(live.values())
        unused = away | driver.excluded.files
        never_had = unused.intersection(self._latest.get("never_had", unused))
        left = {name for name in away if released.get(name) or name in self._latest.get("left", ())}
        gone = away - never_had - left
        lost = {name if self._host_of[name] in hosts else self._host_of[name] for name in gone}
        return {"lost": sorted(lost), "left": sorted(left), "never_had": sorted(never_had)}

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
