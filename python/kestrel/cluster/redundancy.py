"""How far apart the copies of a durable file must lie, and where the next one goes.

The rule itself is the scheduler's, in `crates/scheduler/src/redundancy.rs`. This applies it to the cluster's members.
"""

from __future__ import annotations

import random
from collections.abc import Callable, Collection, Iterable
from typing import NamedTuple

from kestrel import _native
from kestrel.runtime.member import Member

#: How many of the best places for a copy are tried before any other.
_BEST_TARGETS_TRIED = 2


class Redundancy(NamedTuple):
    """A durable file needs a copy on each of `copies` hosts, which must span `racks` racks."""

    copies: int
    racks: int

    @staticmethod
    def of(members: Collection[Member]) -> Redundancy:
        """The strictest that any member's cluster file asks for. So a client or a host with an old file weakens nothing."""
        return Redundancy(
            max((member.copies for member in members), default=2),
            max((member.copy_racks for member in members), default=1),
        )

    def is_met(self, holders: Iterable[Member]) -> bool:
        """Whether copies on these nodes are enough."""
        return _native.Redundancy(*self).is_met([holder.location for holder in holders])

    def ranked(self, holders: Iterable[Member], candidates: Collection[Member]) -> list[list[Member]]:
        """The candidates on which another copy would add safety, in groups of equals. The best group is first."""
        ranks = _native.Redundancy(*self).ranks(
            [holder.location for holder in holders], [candidate.location for candidate in candidates]
        )
        return [
            [candidate for candidate, own in zip(candidates, ranks, strict=True) if own == rank]
            for rank in sorted({rank for rank in ranks if rank is not None})
        ]

    def targets(self, holders: Iterable[Member], candidates: Collection[Member]) -> list[Member]:
        """The same as one list. Equals keep their order."""
        return [target for equals in self.ranked(holders, candidates) for target in equals]

    def shortlist(
        self, holders: Iterable[Member], candidates: Collection[Member], seed: str | None = None
    ) -> list[Member]:
        """A few targets to try in turn. Calls with one `seed` begin with the same targets.

        The last is drawn from all the rest, or a copyset whose disks are full could keep a file short for good.
        """
        targets = self.targets(holders, random.Random(seed).sample(sorted(candidates), len(candidates)))
        best, rest = targets[:_BEST_TARGETS_TRIED], targets[_BEST_TARGETS_TRIED:]
        return best + random.sample(rest, min(len(rest), 1))

    def fill(self, candidates: Iterable[Member], give: Callable[[Member], bool]) -> list[Member]:
        """Offers a copy to the best of the candidates in turn, until enough have taken it. Returns those that have."""
        holders: list[Member] = []
        untried = list(candidates)
        while not self.is_met(holders) and (targets := self.targets(holders, untried)):
            untried.remove(targets[0])
            if give(targets[0]):
                holders.append(targets[0])
        return holders

    def next_holder(self, holders: Iterable[Member]) -> str:
        """What a file on these nodes lacks, for a message: "second host", "third host" or "host of a second rack"."""
        hosts = len({holder.host for holder in holders})
        return (
            "host of a second rack" if hosts >= self.copies else "third host" if hosts == 2 else "second host"
        )

    def __str__(self) -> str:
        return str(_native.Redundancy(*self))
