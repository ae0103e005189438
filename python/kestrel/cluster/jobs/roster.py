"""The members, as a job sees them."""

import math
from collections.abc import Callable

from kestrel.cluster.etcd import Etcd, Mirror
from kestrel.cluster.membership import DRAINING, Membership, present
from kestrel.runtime.member import Member


class Roster(Membership):
    """A node that is being drained shows as one that has given notice, without a deadline."""

    def __init__(self, etcd: Etcd, on_change: Callable[[], None]) -> None:
        self._marks = Mirror(etcd, DRAINING, on_change)
        super().__init__(etcd, on_change)

    def members(self) -> dict[str, Member]:
        """By name."""
        members = super().members()
        drained = present((key.removeprefix(DRAINING) for key in self._marks.entries()), members)
        return members | {m.name: m._replace(notice_seconds=m.notice_seconds or math.inf) for m in drained}

    def close(self) -> None:
        """Ends both watches."""
        self._marks.close()
        super().close()
