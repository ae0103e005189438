"""Which members of etcd may start on their own disks when there is no quorum to ask.

Raft assumes that a disk never forgets, and nothing on a disk shows that it was restored from last week. An
old member and a lagging one could elect a leader that lacks acknowledged writes. So the hosts compare their
logs, and the first two to start always include the furthest. The third joins once they have a leader.

Nor does a disk show that the catalog was restored elsewhere while its host was off. So a restore and a cold start
wait for the same hosts, the `seats`, and for every one of them: a restored catalog starts once each has given up the old,
and members that have been off start once none tells of a restore. Any one seat that remembers is then enough.
A dead seat is never excused: another machine takes its name. journal/designs/seats.md has the reasons.

These functions are pure, and the two models in `tests/cluster/restore/` run them through every order of events.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

VOTERS = 3
START_EVERY_SEAT = (
    "start every control host; for one that is dead, give another machine its name and address, "
    "and run `kestrel host --no-nodes --linger` there"
)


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
    #: The newest restored generation that the host has ever heard of. See `fence`.
    seen: int = 0
    #: It holds a restored catalog that has not started yet.
    is_unstarted: bool = False
    #: Why etcd last failed to start here, in its own words if it had any. Empty once it serves.
    failure: str = ""
    #: Its disk is too full for a new member.
    lacks_room: bool = False
    #: The hosts that its disk has as retired, or None if it has no note of that. See `retirement`.
    retired: Sequence[str] | None = None
    #: The control hosts of the cluster file that its supervisor read.
    hosts: Sequence[str] = ()


def latest_generation(reports: dict[str, Report]) -> int:
    """The newest generation that any of these hosts holds or has heard of."""
    return max(max(report.generation, report.seen) for report in reports.values())


def is_superseded(report: Report, latest: int) -> bool:
    """Whether that host holds data of a generation before `latest`, which it must stop and set aside."""
    return 0 < report.generation < latest


def retired(drained: Iterable[str], members: Collection[str]) -> list[str]:
    """What a host notes. A present or wanted member keeps its seat, since a spare knows of no list of members."""
    return sorted(host for host in drained if host not in members)


def seats(hosts: Iterable[str], reports: Mapping[str, Report], members: Iterable[str] = ()) -> list[str]:
    """Those of the control `hosts` that may hold the catalog: all, but for silent ones that every note has as retired.

    One host that knows better is enough to keep a seat, and so is a list of members that names it. `members`
    are those of a backup, which may be newer than the only note that is left.
    """
    notes = [report.retired for report in reports.values() if report.retired is not None]
    kept = {*reports, *members}.union(*(report.members for report in reports.values()))
    return [host for host in hosts if host in kept or not notes or any(host not in note for note in notes)]


def may_be_members(members: Iterable[str], added: Collection[str]) -> bool:
    """Hosts that were `added` after the founding never make a majority, since an older file or backup lacks them."""
    return sum(host in added for host in {*members}) <= 1


def successors(
    reports: dict[str, Report], host: str, racks: Mapping[str, str], added: Collection[str] = ()
) -> list[str]:
    """The members of a catalog that is restored on `host`: former members before the other hosts of `racks`.

    If they must change, a host in a rack that has fewer members comes first.
    A host that lacks room, or is retired, is taken only if there is no other.
    """
    former = newest(reports).members
    unwanted = {name for report in reports.values() for name in report.retired or ()}
    able = [name for name in dict.fromkeys([host, *former, *racks]) if name in reports]
    fit = [name for name in able if name == host or not (reports[name].lacks_room or name in unwanted)]
    if {*fit[:VOTERS]} != {*former}:
        places = [racks[name] for name in fit]
        earlier_in_rack = {name: places[:index].count(places[index]) for index, name in enumerate(fit)}
        fit.sort(key=earlier_in_rack.__getitem__)
    chosen: list[str] = []
    for name in dict.fromkeys([*fit, *able]):
        if len(chosen) < VOTERS and may_be_members([*chosen, name], added):
            chosen.append(name)
    return chosen


def newest(reports: dict[str, Report]) -> Report:
    """The report with the furthest log, whose list of members is the latest."""
    return max(reports.values(), key=lambda report: (report.generation, *report.position))


def voters(reports: dict[str, Report]) -> list[str]:
    """The hosts that answered and have a voter's disk, furthest log first."""
    latest, generation = newest(reports), latest_generation(reports)
    current = [host for host, r in reports.items() if r.is_voter and r.generation == generation]
    ranked = sorted(current, key=lambda host: (reports[host].position, host), reverse=True)
    return [host for host in ranked if host in latest.members]


def last_voter(reports: dict[str, Report], hosts: Sequence[str]) -> str | None:
    """The host that runs the only voter's disk which is left, if all `hosts` answer.

    While a restored catalog has not started, what runs on its host is the old one.
    """
    if len(reports) == len(hosts) and len(found := voters(reports)) == 1:
        return found[0] if reports[found[0]].is_running and not reports[found[0]].is_unstarted else None
    return None


def starters(reports: dict[str, Report], hosts: Sequence[str]) -> tuple[set[str], str]:
    """Who may start, given the reports of those control `hosts` that answered, and what the others wait for."""
    if all(report.is_blank for report in reports.values()):
        return set(), "no host that answers has seen it: if the cluster is new, run `kestrel etcd found` once"
    if not (ranked := voters(reports)):
        return set(), "no host that answers has its data: start the others, or `kestrel restore` a backup"
    if reports[ranked[0]].is_unstarted:
        return _first_start(ranked[0], reports, seats(hosts, reports))
    allowed, reason = _furthest(ranked, reports)
    silent = [host for host in seats(hosts, reports) if host not in reports]
    if allowed and silent and not _cannot_be_replaced(ranked, reports):
        reason = f"it waits for {', '.join(silent)}, where a restore may have replaced this catalog"
        return set(), f"{reason}: start them, or if you are sure that none did, {_vouch(ranked)}"
    return allowed, reason


def _vouch(hosts: Iterable[str]) -> str:
    return f"`kestrel etcd vouch {' '.join(sorted(hosts))}`"


def _cannot_be_replaced(ranked: list[str], reports: dict[str, Report]) -> bool:
    """Whether every majority includes a trusted voter. It has not been off, so a restore must wait for it."""
    members = newest(reports).members
    trusted = [host for host in ranked if reports[host].is_trusted]
    return trusted == ranked or 2 * len(trusted) >= len(members)


def _first_start(founder: str, reports: dict[str, Report], hosts: Sequence[str]) -> tuple[set[str], str]:
    """A restored catalog starts once each of the other `hosts` has durably given up all older ones."""
    new = reports[founder]

    def has_yielded(host: str) -> bool:
        if not (report := reports.get(host)):
            return False
        return report.seen == new.generation and not report.generation and not report.is_running

    if late := [host for host in hosts if host != founder and not has_yielded(host)]:
        return (
            set(),
            f"the restored catalog waits for {', '.join(late)} to give up the old one: {START_EVERY_SEAT}",
        )
    return {founder}, f"it waits for {founder} to start the restored catalog"


def _furthest(ranked: list[str], reports: dict[str, Report]) -> tuple[set[str], str]:
    """Those of the `ranked` voters that cannot elect a leader who lacks an acknowledged write."""
    fit = [host for host in ranked if not reports[host].is_failing]
    end = reports[ranked[0]].position
    first = {host for host in fit if reports[host].position == end}
    absent = [host for host in newest(reports).members if host not in reports]
    # A broken log that ends early proves nothing, since the damage may have cut it short.
    absent += [host for host in ranked if host not in fit and reports[host].position != end]
    if absent or not first:
        trusted = {host for host in fit if reports[host].is_trusted}
        reason = f"it waits for {', '.join(absent or ranked[:1])}, which may hold its newest data"
        if len(fit) == 1:
            reason += f"; if no other member can be started with its disk, `kestrel restore` on {fit[0]}"
        elif fit:
            reason += f"; if it stays away, and you are sure that the others' disks are no old copies, {_vouch(fit)}"
        return trusted if len(trusted) >= 2 else set(), reason
    first |= {host for host in fit if reports[host].is_running}
    if len(first) < 2:
        first |= set(fit[:2])
    if len(ranked) == 1 < len(newest(reports).members):
        return first, f"only {ranked[0]} has its data: if the other disks are gone, `kestrel restore` there"
    return first, f"it waits for {' and '.join(sorted(first))} to elect a leader"
