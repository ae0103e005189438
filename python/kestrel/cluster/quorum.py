"""Which members of etcd may start on their own disks when there is no quorum to ask.

Raft assumes that a disk never forgets, and nothing on a disk shows that it was restored from last week. An
old member and a lagging one could elect a leader that lacks acknowledged writes. So the hosts compare their
logs, and the first two to start always include the furthest. The third joins once they have a leader.
"""

from collections.abc import Sequence
from typing import NamedTuple

VOTERS = 3


class Report(NamedTuple):
    """What a control host says of its own member. The first three fields are kept beside its data."""

    #: Grows with each restore of the catalog. 0 means that the host has no consensus data.
    generation: int = 0
    #: Every host that was a member, or about to be one, when this member last looked.
    members: Sequence[str] = ()
    is_voter: bool = False
    #: The term and index at which its log ends. Read only on request, as that takes time.
    position: Sequence[int] = (0, 0)
    is_running: bool = False
    #: The disk cannot be an old one: its supervisor has watched it since it served, or an operator vouches.
    is_trusted: bool = False
    #: etcd has failed to start here several times, and will not be tried again just now.
    is_failing: bool = False
    #: The host has never seen a catalog.
    is_blank: bool = False
    #: Why its member has not started, for people to read.
    waiting: str = ""


def newest(reports: dict[str, Report]) -> Report:
    """The report with the furthest log, whose list of members is the latest."""
    return max(reports.values(), key=lambda report: (report.generation, *report.position))


def voters(reports: dict[str, Report]) -> list[str]:
    """The hosts that answered and have a voter's disk, furthest log first."""
    latest = newest(reports)
    current = [host for host, r in reports.items() if r.is_voter and r.generation == latest.generation]
    ranked = sorted(current, key=lambda host: (reports[host].position, host), reverse=True)
    return [host for host in ranked if host in latest.members]


def starters(reports: dict[str, Report]) -> tuple[set[str], str]:
    """The hosts that may start, given the reports of all that answered, and what the others wait for."""
    if all(report.is_blank for report in reports.values()):
        return set(), "no host that answers has seen it: if the cluster is new, run `kestrel etcd found` once"
    if not (ranked := voters(reports)):
        return set(), "no host that answers has its data: start the others, or `kestrel restore` a backup"
    fit = [host for host in ranked if not reports[host].is_failing]
    end = reports[ranked[0]].position
    first = {host for host in fit if reports[host].position == end}
    absent = [host for host in newest(reports).members if host not in reports]
    # A broken log that ends early proves nothing, since the damage may have cut it short.
    absent += [host for host in ranked if host not in fit and reports[host].position != end]
    if absent or not first:
        trusted = {host for host in fit if reports[host].is_trusted}
        reason = f"it waits for {', '.join(absent or ranked[:1])}, which may hold its newest data"
        return trusted if len(trusted) >= 2 else set(), reason
    first |= {host for host in fit if reports[host].is_running}
    if len(first) < 2:
        first |= set(fit[:2])
    if len(ranked) == 1 < len(newest(reports).members):
        return first, f"only {ranked[0]} has its data: if the other disks are gone, `kestrel restore` there"
    return first, f"it waits for {' and '.join(sorted(first))} to elect a leader"
