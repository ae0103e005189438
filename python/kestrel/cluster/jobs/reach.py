"""Whether the coordinator is cut off from nodes that another control host can reach.

Alone, it cannot tell its own broken links from broken nodes. So it says whom it misses, and the others try those.
"""

from __future__ import annotations

from kestrel.cluster import membership
from kestrel.cluster.catalog.records import COORDINATOR
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Entry, Leadership, Put
from kestrel.runtime.failure_detector import FailureDetector

#: Whoever watches the seat sees this too.
MISSED = COORDINATOR + "-misses"
#: A shorter silence is a pause or a burst of load.
_MISSED_SECONDS = 6.0
_PING_SECONDS = 1.0
#: A node that wakes from a pause may answer another host a moment before it answers the coordinator.
_LOOKS_MIN = 8


class Missing:
    """The coordinator's side."""

    def __init__(self, context: Context, leadership: Leadership, detector: FailureDetector) -> None:
        self._context, self._leadership, self._detector = context, leadership, detector
        self.told: list[str] = []

    def tell(self) -> None:
        """Publishes whom it misses, if that has changed."""
        if (nodes := self._detector.missed_for(_MISSED_SECONDS)) != self.told:
            record = {"seat": self._leadership.revision, "nodes": nodes}
            self._context.etcd.txn([self._leadership.guard], [Put(MISSED, record, self._context.session.id)])
            self.told = nodes


class Reach:
    """The side of a node that could succeed it."""

    def __init__(self, context: Context) -> None:
        self._etcd, self._store = context.etcd, context.config.store_client()
        self._record: Entry | None = None
        self._peers: dict[str, tuple[str, str]] = {}
        self._better_looks = 0
        #: Whether this node misses one of those that the coordinator misses.
        self.is_cut_off_too = False

    def is_better(self, seat: Entry, record: Entry | None) -> bool:
        """Looks once more, and returns whether this node has steadily missed fewer nodes than the coordinator."""
        if not record or record.value["seat"] != seat.created or not record.value["nodes"]:
            self.is_cut_off_too = False
            return False
        if record != self._record:
            self._peers = {name: member.peer for name, member in membership.stores(self._etcd).items()}
            self._record, self._better_looks = record, 0
        missed = [name for name in record.value["nodes"] if name in self._peers]
        missed_too = self._count_silent(missed)
        self.is_cut_off_too = missed_too > 0
        is_better = missed_too < len(missed) and self._count_silent(list(self._peers)) < len(missed)
        self._better_looks = self._better_looks + 1 if is_better else 0
        return self._better_looks >= _LOOKS_MIN

    def _count_silent(self, names: list[str]) -> int:
        return len(names) - sum(self._store.ping([self._peers[name] for name in names], _PING_SECONDS))
