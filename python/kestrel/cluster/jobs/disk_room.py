"""How much disk a job can count on. What suspended jobs keep counts as free, and is given up if the plan needs it."""

import statistics
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster.catalog import keys, suspension
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Entry, Etcd
from kestrel.runtime.member import Member

#: How many hosts are asked at once for their free space, and how long each has to answer.
_SPACE_CALLS_MAX, _SPACE_SECONDS = 128, 2.0
#: Suspended jobs keep their files if this many times the forecast is free, since disks fill unevenly. Chosen.
_FREE_PER_FORECAST_MIN = 1.5


class DiskRoom(NamedTuple):
    """The bytes of one node on the median host: the schedule goes round a disk that fills."""

    #: Its share of its host's free space.
    free: int
    #: The mark of each suspended folder, the oldest first, and what the node holds of it.
    suspended: list[tuple[Entry, int]]

    @property
    def available(self) -> int:
        """What a plan may use."""
        return self.free + sum(size for _, size in self.suspended)

    def clear_for(self, etcd: Etcd, forecast: float) -> None:
        """Gives up as many suspended folders as it takes for each node to write `forecast` bytes."""
        free = self.free
        for mark, size in self.suspended:
            if free < _FREE_PER_FORECAST_MIN * forecast:
                suspension.evict(etcd, mark, "a running job needs its space")
                free += size


def measure(context: Context, store: _native.StoreClient, members: list[Member]) -> DiskRoom | None:
    """None if most hosts do not answer. One disk must not speak for all because the others were slow."""
    store = store.impatient(timeout=_SPACE_SECONDS)
    marks = suspension.by_folder(context.etcd.list(keys.SUSPENDED, fast=True))

    def ask(member: Member) -> list[int]:
        free = store.space(member.peer)[0] // max(1, len(context.config.nodes_on(member.host)))
        return [free, *(sum(file.bytes for file in store.list(member.peer, folder)) for folder in marks)]

    with ThreadPoolExecutor(_SPACE_CALLS_MAX, "free space") as pool:
        calls = [pool.submit(ask, member) for member in {member.host: member for member in members}.values()]
    answers = [call.result() for call in calls if not call.exception()]
    if 2 * len(answers) <= len(calls):
        return None
    free, *sizes = map(statistics.median_high, zip(*answers, strict=True))
    return DiskRoom(free, list(zip(marks.values(), sizes, strict=True)))
