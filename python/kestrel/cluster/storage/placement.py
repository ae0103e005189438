"""Spreads a batch's shards evenly over the places that the redundancy prefers. No I/O.

Shards take consecutive *slots* on a ring of the nodes. Clients claim their slots from one counter,
so a thousand slices at once fill the ring as evenly as one client does.
"""

import random
from collections import defaultdict
from collections.abc import Collection
from itertools import zip_longest

from kestrel.cluster.redundancy import Redundancy
from kestrel.runtime.member import Member


class Ring:
    """The same for every client that sees the same nodes."""

    def __init__(self, members: Collection[Member], seed: str):
        self._redundancy, self._seed = Redundancy.of(members), seed
        by_host = defaultdict(list)
        for member in sorted(members):
            by_host[member.host].append(member)
        # Neighbours on the ring are on different hosts, so even a few shards use many disks.
        nodes = [node for row in zip_longest(*by_host.values()) for node in row if node]
        start = random.Random(seed).randrange(len(nodes))
        self._nodes = nodes[start:] + nodes[:start]
        #: By lap and copyset, the holders of the shard that each node is first for.
        self._dealt: dict[tuple[int, str], dict[Member, list[Member]]] = {}

    def holders(self, slot: int) -> tuple[str, ...]:
        """In each lap every node is first once and, if the hosts and racks allow it, takes each later copy once.

        They are all of one copyset, so they may be too few if some of its hosts are away.
        """
        lap, position = divmod(slot, len(self._nodes))
        first = self._nodes[position]
        if (key := (lap, first.copyset)) not in self._dealt:
            rng = random.Random(f"{self._seed}/{lap}/{first.copyset}")
            self._dealt[key] = {node: [node] for node in self._nodes if node.copyset == first.copyset}
            for _ in range(1, self._redundancy.copies):
                self._add_partners(list(self._dealt[key].values()), rng)
        return tuple(holder.name for holder in self._dealt[key][first])

    def _add_partners(self, shards: list[list[Member]], rng: random.Random) -> None:
        """Gives each shard one more holder. It shuffles afresh, so that a whole copyset shares the work of a lost node."""
        nodes = [holders[0] for holders in shards]
        fitting = [next(iter(self._redundancy.ranked(holders, nodes)), []) for holders in shards]
        partners = rng.sample(nodes, len(nodes))
        for at, fit in enumerate(fitting):
            if not fit or partners[at] in fit:
                continue
            swaps = [
                other for other, node in enumerate(partners) if node in fit and partners[at] in fitting[other]
            ]
            if swaps:
                other = rng.choice(swaps)
                partners[at], partners[other] = partners[other], partners[at]
            else:
                # This host or rack has most of the nodes, and the others must take more than their share.
                partners[at] = rng.choice(fit)
        for holders, partner, fit in zip(shards, partners, fitting, strict=True):
            if fit:
                holders.append(partner)
