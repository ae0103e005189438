"""Which nodes a job is sized for, where they differ.

Every region must suit the smallest node that works. So the smallest few get no tasks, if the job is faster without them.
They still hold and serve files.
"""

import json
from typing import Any

from kestrel import _native
from kestrel.runtime.driver import describe_hosts, memory_for_tasks, require_memory_to_plan
from kestrel.runtime.member import Member

#: The share of the nodes, and of the hosts, that must still work, so that the job can lose some of them.
_WORKING_SHARE_MIN = 0.75


def sized_for(spec: dict[str, Any], nodes: list[Member]) -> dict[str, Any]:
    """The spec with the fields of the fastest set of these nodes. Raises `JobFailedError` if they cannot plan the job."""

    def describe(team: list[Member]) -> dict[str, Any]:
        return {
            **spec,
            "workers": len(team),
            **describe_hosts(team),
            "worker_threads": min(node.cores for node in team),
            "worker_memory_bytes": memory_for_tasks(min(node.memory for node in team)),
        }

    def is_enough(team: list[Member]) -> bool:
        hosts, all_hosts = (len({node.host for node in some}) for some in (team, nodes))
        return min(len(team) / len(nodes), hosts / all_hosts) >= _WORKING_SHARE_MIN

    teams = (
        [node for node in nodes if node.cores >= cores and node.memory >= memory]
        for cores in sorted({node.cores for node in nodes})
        for memory in sorted({node.memory for node in nodes})
    )
    best = max(
        filter(is_enough, teams),
        key=lambda team: (_native.effective_cores(json.dumps(describe(team))), len(team)),
    )
    require_memory_to_plan(describe(best), min(node.memory for node in best))
    return describe(best)


def too_small(spec: dict[str, Any], nodes: list[Member]) -> set[str]:
    """The nodes that are smaller than the job was sized for, unless it has lost so many others that it needs them."""
    small = {
        node.name
        for node in nodes
        if node.cores < spec["worker_threads"] or memory_for_tasks(node.memory) < spec["worker_memory_bytes"]
    }
    return small if 2 * (len(nodes) - len(small)) >= spec["workers"] else set()
