"""Gives a node that holds far less than its share, as a new one does, files from the others of its copyset.

Each node gives only what it holds above the copyset's mean, so all can do that at once without overfilling anyone.
The same is then done within each rack, since with two racks no copy may leave its own.
"""

import random
from collections.abc import Iterable, Iterator

from kestrel.cluster.catalog.manifest import DurableFile
from kestrel.cluster.membership import present
from kestrel.cluster.repair.repair import Repair
from kestrel.runtime.member import Member

#: A node is given files if it holds less than this share of the mean. Ingests and jobs leave smaller differences.
_LIGHT_SHARE = 0.5
#: A node that lacks less than this is left to fill up with new files.
_DEFICIT_BYTES_MIN = 32 << 20


def copyset_of(repair: Repair) -> list[Member]:
    """The nodes of this node's copyset that may be given files."""
    own = repair.members[repair.node].copyset
    return [m for m in repair.members.values() if m.copyset == own and m.name not in repair.draining]


def moves(
    repair: Repair, files: Iterable[tuple[str, str, DurableFile]]
) -> Iterator[tuple[str, DurableFile, Member]]:
    """The files that this node should hand over, each with its folder and its taker. `files` are the whole cluster's."""
    loads = dict.fromkeys(copyset_of(repair), 0)
    giver, held = repair.members[repair.node], []
    for folder, _, file in files:
        for holder in loads.keys() & present(file.nodes, repair.members):
            loads[holder] += file.size
            if holder == giver:
                held.append((folder, file))
    for rack in (None, giver.rack) if held else ():
        peers = [node for node in loads if rack in (None, node.rack)]
        mean = sum(loads[node] for node in peers) / len(peers)
        light = [node for node in peers if loads[node] < min(_LIGHT_SHARE * mean, mean - _DEFICIT_BYTES_MIN)]
        offered, held = random.sample(held, len(held)), []
        for folder, file in offered:
            others = [holder for holder in present(file.nodes, repair.members) if holder != giver]
            # A taker must be as good a place for the file as this node is.
            best = next(iter(repair.redundancy.ranked(others, [giver, *light])), [])
            takers = [node for node in best if node != giver and loads[node] < mean]
            if takers and loads[giver] - file.size / 2 > mean:
                taker = random.choice(takers)
                loads[giver] -= file.size
                loads[taker] += file.size
                yield folder, file, taker
            else:
                held.append((folder, file))
