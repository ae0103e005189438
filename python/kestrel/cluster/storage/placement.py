"""Where the two copies of a batch's shards go. No I/O.

Shards take consecutive *slots* on a ring of the nodes. Clients claim their slots from one counter,
so a thousand slices at once fill the ring as evenly as one client does.
"""

import random
from collections import defaultdict
from collections.abc import Mapping
from itertools import zip_longest


class Ring:
    """The same for every client that sees the same nodes. They must be on two hosts or more."""

    def __init__(self, host_of: Mapping[str, str], seed: str):
        self._host_of = host_of
        self._seed = seed
        by_host = defaultdict(list)
        for node in sorted(host_of):
            by_host[host_of[node]].append(node)
        # Neighbours on the ring are on different hosts, so even a few shards use many disks.
        nodes = [node for row in zip_longest(*by_host.values()) for node in row if node]
        start = random.Random(seed).randrange(len(nodes))
        self._nodes = nodes[start:] + nodes[:start]
        self._seconds: dict[int, list[str]] = {}

    def holders(self, slot: int) -> tuple[str, str]:
        """In each lap every node is first once and, if the hosts allow it, second once."""
        lap, position = divmod(slot, len(self._nodes))
        if lap not in self._seconds:
            self._seconds[lap] = self._partners(random.Random(f"{self._seed}/{lap}"))
        return self._nodes[position], self._seconds[lap][position]

    def _partners(self, rng: random.Random) -> list[str]:
        """A fresh shuffle in each lap, so that many nodes share the work of a lost one."""
        host_of, firsts = self._host_of, self._nodes
        seconds = rng.sample(firsts, len(firsts))
        for at, first in enumerate(firsts):
            host = host_of[first]
            if host_of[seconds[at]] != host:
                continue
            elsewhere = [other for other, node in enumerate(firsts) if host_of[node] != host]
            swaps = [other for other in elsewhere if host_of[seconds[other]] != host]
            if swaps:
                other = rng.choice(swaps)
                seconds[at], seconds[other] = seconds[other], seconds[at]
            else:
                # This host has most of the nodes, and the others must take more than their share.
                seconds[at] = firsts[rng.choice(elsewhere)]
        return seconds
