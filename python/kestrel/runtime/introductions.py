"""Has a large job's workers connect to each other's stores while they wait for the plan.

Otherwise the first shuffle begins with a TLS handshake between every two machines, on the cores that it needs itself.
"""

import json
from collections import Counter
from collections.abc import Collection, Mapping

from kestrel.runtime.failure_detector import LiveNode

#: Among fewer machines, the handshakes take each one under a tenth of a second.
_NODES_MIN = 64
#: A job with fewer points than this for each node is planned in a moment, and may give most nodes no region.
_POINTS_PER_NODE_MIN = 500_000


def is_worthwhile(nodes: int, points: int) -> bool:
    """Whether a job of this size gains by `introduce`."""
    return nodes >= _NODES_MIN and points >= _POINTS_PER_NODE_MIN * nodes


def is_the_plan(assignments: str) -> bool:
    """Whether this call to a worker starts the task that all other nodes must wait for."""
    return bool(json.loads(assignments.partition("\n")[0])["task"]["stage"] == "plan")


def introduce(nodes: Mapping[str, LiveNode], busy: Collection[str]) -> None:
    """Does not wait for the workers. It leaves out the `busy` nodes, and those that share a host, which need few connections."""
    sizes = Counter(live.member.host for live in nodes.values())
    idle = [
        (member.peer, actor)
        for member, actor in nodes.values()
        if actor and sizes[member.host] == 1 and member.name not in busy
    ]
    peers = [peer for peer, _ in idle]
    for at, (_, actor) in enumerate(idle):
        # Each starts with the one after itself, or all would call the same store first.
        actor.connect.remote(peers[at + 1 :] + peers[:at])
