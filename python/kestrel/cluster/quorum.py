"""Which members of etcd may start on their own disks when there is no quorum to ask.

Raft assumes that a disk never forgets, and nothing on a disk shows that it was restored from last week. An
old member and a lagging one could elect a leader that lacks acknowledged writes. So the hosts compare
*marks*, and the first majority to start always includes the furthest log. The others join once it has a
leader. While a voter does not answer, nobody knows whose log is furthest, and only a majority of trusted
disks may go on.
"""

from __future__ import annotations

from collections.abc import Mapping
from enum import Enum
from types import MappingProxyType
from typing import NamedTuple

VOTERS = 3


class Mark(NamedTuple):
    #: A revision that this disk had reached a moment ago, and the hosts that voted at that time.
    revision: int = 0
    voters: tuple[str, ...] = ()
    has_data: bool = False
    running: bool = False
    #: Whether it has caught up with a leader since it started.
    served: bool = False
    #: The disk cannot be an old one: its keeper has watched it since it served, or an operator vouches.
    trusted: bool = False
    #: An operator says that the other voters' disks are gone for good.
    alone: bool = False
    #: The furthest revision that it has seen in the mark of each other host.
    shown: Mapping[str, int] = MappingProxyType({})
    #: The term and index at which its log ends, exactly. Read only on request, as that takes time.
    position: tuple[int, int] = (0, 0)


class Start(Enum):
    WAIT = "wait"
    #: Nobody has ever held a revision.
    FOUND = "found"
    RESUME = "resume"
    #: Takes its old seat with an empty log, to elect the one disk that is left and be filled from it.
    REFILL = "refill"


def is_old(host: str, marks: dict[str, Mark]) -> bool:
    """Whether its disk shows less than it once did. False proves nothing."""
    return any(mark.shown.get(host, 0) > marks[host].revision for mark in marks.values())


def _is_last_disk(host: str, marks: dict[str, Mark], hosts: list[str], furthest: Mark) -> bool:
    """With two voters every write needed both, so either has them all. With three, only a person can say."""
    own = marks[host]
    if own.alone:
        return True
    # A host that has left the voters may still have a disk, but it is no rival unless it is as far on.
    has_rival = any(name != host and m.has_data and m.revision >= own.revision for name, m in marks.items())
    return len(furthest.voters) == 2 and len(marks) == len(hosts) and not (has_rival or is_old(host, marks))


def _may_lack_writes(holders: list[str], marks: dict[str, Mark]) -> bool:
    """Whether a disk that cannot start has noted a later revision than any that can, furthest log first.

    Each host takes its notes at its own moments, so that means nothing if the two logs end at the same entry:
    they are then the same log. To end earlier is not enough, since a damaged log may have been cut short.
    """
    best, end = max(marks[host].revision for host in holders), marks[holders[0]].position
    return any(mark.revision > best and (mark.position != end or end == (0, 0)) for mark in marks.values())


def decide(me: str, marks: dict[str, Mark], hosts: list[str]) -> Start:
    """`marks` come from those of the control `hosts` that answered, this one included."""
    furthest = max(marks.values(), key=lambda mark: (mark.revision, mark.has_data, -len(mark.voters)))
    if furthest.revision == 0:
        founders = hosts[:VOTERS]
        return Start.FOUND if me in founders and all(host in marks for host in founders) else Start.WAIT

    voters, majority = furthest.voters, len(furthest.voters) // 2 + 1
    holders = [host for host in voters if host in marks and marks[host].has_data]
    holders.sort(key=lambda host: (marks[host].position, host), reverse=True)
    if me not in voters or not holders:
        return Start.WAIT
    if len(holders) == 1 < majority and _is_last_disk(holders[0], marks, hosts, furthest):
        if me == holders[0]:
            return Start.RESUME
        # One at a time: two that start empty together each wait for the other to answer, for ever.
        first_empty = min(host for host in voters if host in marks and host != holders[0])
        return Start.REFILL if marks[holders[0]].running and me == first_empty else Start.WAIT

    if _may_lack_writes(holders, marks) or any(host not in marks for host in voters):
        trusted = [host for host in holders if marks[host].trusted]
        return Start.RESUME if me in trusted and len(trusted) >= majority else Start.WAIT
    if len(holders) < majority:
        return Start.WAIT
    end = marks[holders[0]].position
    first = {host for host in holders if marks[host].running or marks[host].position == end}
    for host in holders:
        if len(first) < majority:
            first.add(host)
    return Start.RESUME if me in first else Start.WAIT
