"""Which members of etcd may start on their own disks when there is no quorum to ask.

Raft assumes that a disk never forgets, and nothing on a disk shows that it was restored from last week. An
old member and a lagging one could elect a leader that lacks acknowledged writes. So each host keeps a
*mark* beside its data, and the first majority to start always includes the furthest mark. The others
join once it has a leader.
"""

from __future__ import annotations

from collections.abc import Mapping
from enum import Enum
from types import MappingProxyType
from typing import NamedTuple

VOTERS = 3


class Mark(NamedTuple):
    #: A revision that this disk has reached or, without data, that this host saw the cluster reach.
    revision: int = 0
    #: The hosts that voted at that time.
    voters: tuple[str, ...] = ()
    has_data: bool = False
    running: bool = False
    #: Whether it has followed a leader since it started.
    served: bool = False
    #: The furthest revision that it has seen in the mark of each other host.
    shown: Mapping[str, int] = MappingProxyType({})


class Start(Enum):
    WAIT = "wait"
    #: Nobody has ever held a revision.
    FOUND = "found"
    RESUME = "resume"
    #: Of two voters, the other has lost its disk. Every write needed both, so this one has them all.
    ALONE = "alone"


def decide(me: str, marks: dict[str, Mark], hosts: list[str], waited_enough: bool) -> Start:
    """`marks` come from those of the control `hosts` that answered, this one included."""
    furthest = max(marks.values(), key=lambda mark: (mark.revision, mark.has_data, -len(mark.voters)))
    if furthest.revision == 0:
        founders = hosts[:VOTERS]
        return Start.FOUND if me in founders and all(host in marks for host in founders) else Start.WAIT

    voters = furthest.voters
    holders = [host for host in voters if host in marks and marks[host].has_data]
    holders.sort(key=lambda host: (-marks[host].revision, host))
    if me not in holders:
        return Start.WAIT
    best = marks[holders[0]].revision
    witnessed = max([furthest.revision, *(r for mark in marks.values() for r in mark.shown.values())])
    if any(host not in marks for host in voters) and (not waited_enough or best < witnessed):
        return Start.WAIT
    # A host that has left the voters may still have a disk, but it is no rival unless it is as far on.
    rivals = [host for host, m in marks.items() if m.has_data and (host in voters or m.revision >= best)]
    is_old = any(mark.shown.get(me, 0) > best for mark in marks.values())
    if len(voters) == 2 and len(marks) == len(hosts) and rivals == [me] and not is_old:
        return Start.ALONE

    majority = len(voters) // 2 + 1
    if len(holders) < majority:
        return Start.WAIT
    first = {host for host in holders if marks[host].running or marks[host].revision == best}
    for host in holders:
        if len(first) < majority:
            first.add(host)
    return Start.RESUME if me in first else Start.WAIT
