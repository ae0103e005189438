"""Whether the coordinator is cut off from nodes that another control host can reach.

Alone, it cannot tell its own broken links from broken nodes. So it says whom it misses, and the others try those.
"""

from __future__ import annotations

import contextlib
import threading
from concurrent.futures import wait

import ray

from kestrel.cluster import membership
from kestrel.cluster.catalog.records import COORDINATOR
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Entry, Leadership, Put
from kestrel.runtime.calls import knock
from kestrel.runtime.failure_detector import FailureDetector

#: Whoever watches the seat sees this too.
MISSED = COORDINATOR + "-misses"
#: A shorter silence is a pause or a burst of load.
_MISSED_SECONDS = 6.0
_PING_SECONDS = 1.0
#: A node that wakes from a pause may answer another host a moment before it answers the coordinator.
_LOOKS_MIN = 8
#: It names the silent workers of so many hosts. Those of one host are that host's fault, for which a plan has room.
_WORKERS_MIN, _WORKERS_MAX = 2, 4


class Missing:
    """The coordinator's side."""

    def __init__(self, context: Context, leadership: Leadership, detector: FailureDetector) -> None:
        self._context, self._leadership, self._detector = context, leadership, detector
        self._told: dict[str, list[str]] = {"nodes": [], "workers": []}

    @property
    def misses_some(self) -> bool:
        """By what it last published."""
        return any(self._told.values())

    def tell(self) -> None:
        """Publishes whom it misses, if that has changed."""
        by_host = {each.host: each.worker for each in self._detector.not_answering_calls(_MISSED_SECONDS)}
        workers = sorted(by_host.values())[:_WORKERS_MAX] if len(by_host) >= _WORKERS_MIN else []
        if (
            missed := {"nodes": self._detector.missed_for(_MISSED_SECONDS), "workers": workers}
        ) != self._told:
            record = {"seat": self._leadership.revision, **missed}
            self._context.etcd.txn([self._leadership.guard], [Put(MISSED, record, self._context.session.id)])
            self._told = missed


class Reach:
    """The side of a node that could succeed it."""

    def __init__(self, context: Context) -> None:
        self._etcd, self._store = context.etcd, context.config.store_client()
        #: That a host reaches its own nodes says nothing of its links.
        self._own = {node.name for node in context.config.nodes_on(context.node.host)}
        self._record: Entry | None = None
        self._peers: dict[str, tuple[str, str]] = {}
        self._better_looks, self._trial = 0, _Trial()
        #: Whether this node misses one of those that the coordinator misses.
        self.is_cut_off_too = False

    def is_better(self, seat: Entry, record: Entry | None) -> bool:
        """Looks once more, and returns whether this node has steadily missed fewer nodes than the coordinator."""
        told = record.value if record and record.value["seat"] == seat.created else {}
        calls_better = self._trial.has_passed(told.get("workers", []))
        if not told.get("nodes"):
            self.is_cut_off_too = False
            return calls_better
        if record != self._record:
            self._peers = {name: member.peer for name, member in membership.stores(self._etcd).items()}
            self._record, self._better_looks = record, 0
        missed = [name for name in told["nodes"] if name in self._peers]
        missed_too = self._count_silent(missed)
        self.is_cut_off_too = missed_too > 0
        elsewhere = len({*missed} - self._own)
        is_better = missed_too < elsewhere and self._count_silent(list(self._peers)) < elsewhere
        self._better_looks = self._better_looks + 1 if is_better else 0
        return calls_better or self._better_looks >= _LOOKS_MIN

    def _count_silent(self, names: list[str]) -> int:
        return len(names) - sum(self._store.ping([self._peers[name] for name in names], _PING_SECONDS))


class _Trial:
    """Calls the workers that the coordinator cannot. It has a thread, since Ray blocks while its head is away."""

    def __init__(self) -> None:
        self._thread: threading.Thread | None = None
        #: The workers that were last called, and how many times in a row all of them have answered.
        self._outcome: tuple[list[str], int] = ([], 0)

    def has_passed(self, workers: list[str]) -> bool:
        """Calls them once more, and returns whether they have steadily answered."""
        called, answers = self._outcome
        answers = answers if called == workers else 0
        if not workers:
            self._outcome = [], 0
        elif not (self._thread and self._thread.is_alive()):
            self._thread = threading.Thread(
                target=self._call, args=(workers, answers), name="trial", daemon=True
            )
            self._thread.start()
        return answers >= _LOOKS_MIN

    def _call(self, workers: list[str], answers: int) -> None:
        have_answered = False
        with contextlib.suppress(ValueError):  # One has died.
            done, late = wait([knock(ray.get_actor(worker)) for worker in workers], _PING_SECONDS)
            have_answered = not late and not any(call.exception() for call in done)
        self._outcome = workers, answers + 1 if have_answered else 0
