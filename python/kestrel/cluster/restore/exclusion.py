"""Why two catalogs never both acknowledge, even if the hosts in a restore's `--without` were only cut off.

Every host that takes part in a restore durably knows of it before its catalog starts. So the two sides need
only ask for sets of hosts that must meet:

- A restored catalog that left out enough hosts to run the old one *begins* to acknowledge once it has a *pair* of
  control hosts, and `hosts_to_begin` hosts in all.
- A catalog *goes on* while the control hosts that are silent hold no pair, or `hosts_to_go_on` hosts are heard.

Two control hosts are a pair unless one of them has *written off* either. A host notes that on its own disk before
the catalog may count on it, and so hosts can be lost or retired one after another.

A disk may be emptied or set back, and nothing on it shows that. So a process that starts is *unsure* until it has
caught up, which is when it first finds that the catalog may go on. Meanwhile it is not counted as heard, clears
no pair whose other host is silent, and writes off nobody. To a restored catalog it brings itself as written off.
An operator who vouches for the members' disks says that there was no restore, and that catches up those who were on.

A cluster grows, and a host that is cut off does not hear of that. So each control host notes the hosts that it *counts by*,
which are the first so many of the topology, and tells the catalog how many. It is part of a pair only once enough of
those very hosts have joined, and a catalog goes on only if it may at every size that a suspect could be counting by.

Of five hosts, a restore must work on the two that are no members of etcd, so three are too few to go on without those.
But a rack of two has a member. So a member of three *pledges* to be part of a pair only once three hosts have joined,
and the other three may go on without that pair. So do the two spares, if they are that rack. Each notes and publishes its pledge as it does a write-off.

These functions are pure, and `tests/cluster/restore/test_exclusion_model.py` checks them in every case.
"""

import itertools
from collections.abc import Collection, Iterable, Mapping, Sequence

from kestrel.cluster.etcd.cold_start import Report

#: A catalog acknowledges nothing until it has this many voters, each on a control host.
VOTERS_MIN = 2
#: As many as etcd has members: a restore must work with all of those gone.
_LEFT_OUT_MAX = 3
#: The only size at which a pledge helps, and most of that.
_PLEDGING_HOSTS, _PLEDGED_MIN = 5, 3

#: For each control host, the hosts that it has written off. It may be among them itself.
WriteOffs = Mapping[str, Collection[str]]


def has_room_for_two(control_hosts: int) -> bool:
    """Whether two catalogs could run side by side at all."""
    return control_hosts >= 2 * VOTERS_MIN


def could_run_a_catalog(hosts: Collection[str]) -> bool:
    """Whether those control hosts are enough."""
    return len(hosts) >= VOTERS_MIN


def hosts_to_begin(hosts: int) -> int:
    """Most of a cluster's `hosts`, or in one of six or fewer, all that the loss of the members leaves."""
    return max(VOTERS_MIN, min(hosts - _LEFT_OUT_MAX, hosts // 2 + 1))


def hosts_to_go_on(hosts: int) -> int:
    """So many that one of them is among any `hosts_to_begin`."""
    return hosts - hosts_to_begin(hosts) + 1


def pledges(members: Collection[str], written_off: Collection[str], hosts: int) -> bool:
    """Whether a host with this note pledges. It does not if it may have to be restored with only one other."""
    return hosts == _PLEDGING_HOSTS and min(len(members), hosts - len(written_off)) >= _PLEDGED_MIN


def must_spares_pledge(racks: Sequence[str]) -> bool:
    """Whether the control hosts that are no members, which are in these racks, can be lost with one."""
    return len(racks) > 1 and len({*racks}) == 1 and all(racks)


def _without(pledged: Iterable[str], write_offs: WriteOffs) -> WriteOffs:
    """Where too few can have joined, a host that has pledged is as if it had written itself off."""
    return {**write_offs, **{host: [host] for host in pledged}}


def is_small(hosts: int) -> bool:
    """Whether a restored catalog may have too few hosts to go on. It then writes off those that it left out."""
    return hosts_to_begin(hosts) < hosts_to_go_on(hosts)


def needs_a_person(left_out: Iterable[str], rosters: Iterable[Collection[str]]) -> bool:
    """Whether a restore may be the second of two that leave out each other's hosts. It matters if the cluster `is_small`.

    `rosters` are the members as each disk that takes part has them. Two restores that leave out only members
    have the spare hosts in common.
    """
    return not all({*left_out} <= {*members} for members in rosters)


def has_pair(hosts: Iterable[str], write_offs: WriteOffs) -> bool:
    """Whether a restored catalog could begin on those control hosts."""
    return any(
        {one, other}.isdisjoint([*write_offs.get(one, ()), *write_offs.get(other, ())])
        for one, other in itertools.combinations(hosts, 2)
    )


def may_begin(write_offs: WriteOffs, joined: int, hosts: int, pledged: Collection[str] = ()) -> bool:
    """`write_offs` are those that control hosts have brought to the restored catalog, and so knew before it."""
    if joined < _PLEDGED_MIN:
        write_offs = _without(pledged, write_offs)
    return joined >= hosts_to_begin(hosts) and has_pair(write_offs, write_offs)


def may_go_on(
    write_offs: WriteOffs,
    silent: Collection[str],
    heard: int,
    hosts: int,
    unsure: Collection[str] = (),
    pledged: Collection[str] = (),
) -> bool:
    """`heard` hosts are sure that they know of no newer catalog, and the `silent` control hosts have not said so.

    The `unsure` control hosts know of none, but may have forgotten. If both of a pair have, their catalog is gone.
    """
    if hosts - heard < _PLEDGED_MIN:
        write_offs = _without(pledged, write_offs)
    suspects = [silent, *([one, other] for one in silent for other in unsure)]
    return heard >= hosts_to_go_on(hosts) or not any(has_pair(each, write_offs) for each in suspects)


def may_begin_by_own_counts(
    write_offs: WriteOffs,
    joined: Collection[str],
    counted_by: Mapping[str, Collection[str]],
    pledged: Collection[str] = (),
) -> bool:
    """`may_begin`, where each control host of `write_offs` counts only the hosts that it has noted."""
    return any(
        all(
            may_begin(
                {host: write_offs[host] for host in pair}, len({*hosts} & {*joined}), len(hosts), pledged
            )
            for hosts in (counted_by[host] for host in pair)
        )
        for pair in itertools.combinations(write_offs, 2)
    )


def may_go_on_at_every_size(
    write_offs: WriteOffs,
    silent: Collection[str],
    is_heard: Sequence[bool],
    sizes: Mapping[str, int],
    unsure: Collection[str] = (),
    pledged: Collection[str] = (),
) -> bool:
    """`is_heard` is for every host, in the topology's order. Each control host counts by at least its `sizes` of them."""
    pairs = (pair for pair in itertools.combinations([*silent, *unsure], 2) if has_pair(pair, write_offs))
    smallest = min([len(is_heard), *(sizes[host] for pair in pairs for host in pair)])
    return all(
        may_go_on(write_offs, silent, heard, size, unsure, pledged)
        for size, heard in enumerate(itertools.accumulate(map(int, is_heard)), 1)
        if size >= smallest
    )


def better_founder(
    host: str, reports: dict[str, Report], without: Sequence[str], retired: Collection[str]
) -> str | None:
    """Where to restore instead, if `host` is retired: the hosts in `without` could start again without asking it."""
    if host in retired and could_run_a_catalog(without):
        return next((name for name in reports if name not in (*retired, *without)), None)
    return None
