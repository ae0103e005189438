"""Which members of etcd may start on their own disks when there is no quorum to ask.

Raft assumes that a disk never forgets, and nothing on a disk shows that it was restored from last week. An
old member and a lagging one could elect a leader that lacks acknowledged writes. So the hosts compare their
logs, and the first two to start always include the furthest. The third joins once they have a leader.

Nor does a disk show that the catalog was restored elsewhere while its host was off. So a host that has been off
first hears from every control host that is not retired, and a restored catalog starts only once those
that are on have given up the old.

These functions are pure, and `tests/cluster/restore/test_restore_model.py` runs them through every order of events.
"""

from collections.abc import Collection, Mapping, Sequence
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
    #: The newest restored generation that the host has ever heard of. See `fence`.
    seen: int = 0
    #: Set only on a restored catalog that has not started yet: the hosts that the operator said were off.
    without: Sequence[str] | None = None
    #: The hosts that an operator has written off, and that have not answered since. See `write_offs`.
    written_off: Sequence[str] = ()
    #: Why etcd last failed to start here, in its own words if it had any. Empty once it serves.
    failure: str = ""
    #: Its disk is too full for a new member.
    lacks_room: bool = False
    #: The hosts that its disk has as retired. See `retirement`.
    retired: Sequence[str] = ()
    #: The control hosts of the cluster file that its supervisor read.
    hosts: Sequence[str] = ()


def latest_generation(reports: dict[str, Report]) -> int:
    """The newest generation that any of these hosts holds or has heard of."""
    return max(max(report.generation, report.seen) for report in reports.values())


def is_superseded(report: Report, latest: int) -> bool:
    """Whether that host holds data of a generation before `latest`, which it must stop and set aside."""
    return 0 < report.generation < latest


def as_reported(report: Report, generation_at_start: int) -> Report:
    """A host's report, given what its disk held when it came up.

    A restore's `without` lapses if its own host goes off, since those hosts may then be on, and restore again.
    """
    has_lapsed = report.without and report.generation == generation_at_start and not report.is_trusted
    return report._replace(without=()) if has_lapsed else report


def successors(
    reports: dict[str, Report],
    host: str,
    hosts: Sequence[str],
    without: Sequence[str],
    racks: Mapping[str, str],
    retired: Collection[str] = (),
) -> list[str]:
    """The members of a catalog that is restored on `host`: former members before the other control `hosts`.

    If they must change, a host in a rack that has fewer members comes first. One that `racks` lacks gains nothing by that.
    A host that lacks room, or is `retired`, is taken only if there is no other.
    """
    candidates = dict.fromkeys([host, *newest(reports).members, *hosts])
    able = [name for name in candidates if name in reports and name not in without]
    fit = [name for name in able if name == host or not (reports[name].lacks_room or name in retired)]
    able = fit + [name for name in able if name not in fit][: max(0, VOTERS - len(fit))]
    if {*able[:VOTERS]} == {*newest(reports).members}:
        return able[:VOTERS]
    places = [racks.get(name, racks.get(host, "")) for name in able]
    earlier_in_rack = {name: places[:index].count(places[index]) for index, name in enumerate(able)}
    return sorted(able, key=earlier_in_rack.__getitem__)[:VOTERS]


def founders(able: Mapping[str, Report], retired: Collection[str]) -> list[str]:
    """Those of the `able` hosts from which members that return would hear of a restore before they start.

    They wait for a retired host only if it is a member too. One other host is too few, since a retired one could be
    its second voter, and its own disk could forget.
    """
    awaited = [name for name in able if name not in retired or able[name].is_voter]
    if retired and len(awaited) < 2:
        return []
    return [name for name in awaited if name not in retired] or awaited


def newest(reports: dict[str, Report]) -> Report:
    """The report with the furthest log, whose list of members is the latest."""
    return max(reports.values(), key=lambda report: (report.generation, *report.position))


def voters(reports: dict[str, Report]) -> list[str]:
    """The hosts that answered and have a voter's disk, furthest log first."""
    latest, generation = newest(reports), latest_generation(reports)
    current = [host for host, r in reports.items() if r.is_voter and r.generation == generation]
    ranked = sorted(current, key=lambda host: (reports[host].position, host), reverse=True)
    return [host for host in ranked if host in latest.members]


def starters(reports: dict[str, Report], hosts: Sequence[str]) -> tuple[set[str], str]:
    """Who may start, given the reports of those control `hosts` that answered, and what the others wait for.

    A host that all of them have as retired is not waited for.
    """
    if all(report.is_blank for report in reports.values()):
        return set(), "no host that answers has seen it: if the cluster is new, run `kestrel etcd found` once"
    if not (ranked := voters(reports)):
        return set(), "no host that answers has its data: start the others, or `kestrel restore` a backup"
    if reports[ranked[0]].without is not None:
        return _first_start(ranked[0], reports, hosts)
    allowed, reason = _furthest(ranked, reports)
    retired = {*hosts}.intersection(*(report.retired for report in reports.values()))
    silent = [host for host in hosts if host not in reports and host not in retired]
    if allowed and silent and not _cannot_be_replaced(ranked, reports):
        return set(), (
            f"it waits for {', '.join(silent)}, where a restore may have replaced this catalog: start them, or if "
            f"you are sure that none did, `kestrel etcd vouch {' '.join(sorted(ranked))}`"
        )
    return allowed, reason


def _cannot_be_replaced(ranked: list[str], reports: dict[str, Report]) -> bool:
    """Whether every majority includes a trusted voter. It has not been off, so a restore must wait for it."""
    members = newest(reports).members
    trusted = [host for host in ranked if reports[host].is_trusted]
    return trusted == ranked or 2 * len(trusted) >= len(members)


def _first_start(founder: str, reports: dict[str, Report], hosts: Sequence[str]) -> tuple[set[str], str]:
    """A restored catalog starts once every other host is off, or has durably given up all older ones."""
    new = reports[founder]

    def has_yielded(host: str) -> bool:
        if not (report := reports.get(host)):
            return host in new.without
        return report.seen == new.generation and not report.generation and not report.is_running

    if late := [host for host in hosts if host != founder and not has_yielded(host)]:
        remedy = "start them, or switch them off and restore again with --without"
        return set(), f"the restored catalog waits for {', '.join(late)} to give up the old one: {remedy}"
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
        return trusted if len(trusted) >= 2 else set(), reason
    first |= {host for host in fit if reports[host].is_running}
    if len(first) < 2:
        first |= set(fit[:2])
    if len(ranked) == 1 < len(newest(reports).members):
        return first, f"only {ranked[0]} has its data: if the other disks are gone, `kestrel restore` there"
    return first, f"it waits for {' and '.join(sorted(first))} to elect a leader"
