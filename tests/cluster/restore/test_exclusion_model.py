"""A restored catalog never begins while the old one can go on, although the hosts in `--without` were only cut off.

Every decision is made by the functions of `kestrel.cluster.restore.exclusion`. The old catalog always has its quorum,
and hears from every host that has not seen the restored one, which is the best that any partition could give it.
"""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

import pytest
from kestrel.cluster.restore import exclusion


def subsets(names) -> list[frozenset]:
    names = sorted(names)
    return [frozenset(each) for size in range(len(names) + 1) for each in itertools.combinations(names, size)]


def both_acknowledge(hosts: int, told_old: dict, told_new: dict) -> bool:
    """The control hosts of `told_new` have seen the restore, and any number of others may have."""
    return any(
        exclusion.may_begin(told_new, joined, hosts)
        and exclusion.may_go_on(told_old, told_new.keys(), hosts - joined, hosts)
        for joined in range(len(told_new), hosts + 1)
    )


def has_split(hosts: int) -> bool:
    """Whatever the hosts of the restore have written off, and whichever part of that the old catalog was told."""
    for restorers in ("de", "cde")[: hosts - 3]:
        choices = [(told, noted) for noted in subsets(restorers) for told in subsets(noted)]
        for chosen in itertools.product(choices, repeat=len(restorers)):
            told_old, told_new = (
                dict(zip(restorers, side, strict=True)) for side in zip(*chosen, strict=True)
            )
            if both_acknowledge(hosts, told_old, told_new):
                return True
    return False


@pytest.mark.parametrize("hosts", range(4, 10))
def test_no_partition_lets_both_catalogs_acknowledge(hosts):
    assert not has_split(hosts)


def test_the_model_finds_that_one_host_fewer_is_not_enough(monkeypatch):
    rule = exclusion.hosts_to_go_on
    monkeypatch.setattr(exclusion, "hosts_to_go_on", lambda hosts: rule(hosts) - 1)
    assert all(has_split(hosts) for hosts in range(4, 10))


@pytest.mark.parametrize("hosts", [4, 5, 6, 7, 8, 400])
def test_what_stays_available(hosts):
    assert exclusion.hosts_to_begin(hosts) + exclusion.hosts_to_go_on(hosts) > hosts
    assert exclusion.may_go_on({}, "e", 0, hosts), "one control host is silent"
    assert exclusion.may_go_on({"e": "d"}, "de", 0, hosts), "two were lost one after the other"
    assert exclusion.may_go_on({}, "de", hosts - 2, hosts) == (hosts >= 6), "two were lost at once"
    assert exclusion.may_begin({"d": "", "e": ""}, max(2, hosts - 3), hosts), "all members were lost"


def has_split_by_forgetting(hosts: int, is_believed: bool) -> bool:
    """All hosts of the restore but one of its pair may lose their disks, and then answer the old catalog.

    Any other control host may have just restarted too. A host that is unsure tells the old catalog nothing, and catches
    up only if that may go on, so no later state is worse than these.
    """
    for restorers in ("de", "cde")[: hosts - 3]:
        choices = [(told, noted) for noted in subsets(restorers) for told in subsets(noted)]
        for chosen in itertools.product(choices, repeat=len(restorers)):
            told_old, told_new = (
                dict(zip(restorers, side, strict=True)) for side in zip(*chosen, strict=True)
            )
            joined = max(len(restorers), exclusion.hosts_to_begin(hosts))
            for forgetful in subsets(restorers):
                if not any(
                    exclusion.may_begin({host: told_new[host] for host in pair}, joined, hosts)
                    for pair in itertools.combinations(restorers, 2)
                    if not forgetful.issuperset(pair)
                ):
                    continue
                heard = hosts - joined + is_believed * len(forgetful)
                unsure = () if is_believed else forgetful
                if exclusion.may_go_on(told_old, {*restorers} - forgetful, heard, hosts, unsure):
                    return True
    return False


@pytest.mark.parametrize("hosts", range(4, 10))
def test_hosts_that_have_forgotten_the_restore_do_not_let_the_old_catalog_go_on(hosts):
    assert not has_split_by_forgetting(hosts, is_believed=False)
    assert has_split_by_forgetting(hosts, is_believed=True)


@pytest.mark.parametrize("hosts", [4, 5, 6, 7, 8, 400])
def test_what_stays_available_while_hosts_restart(hosts):
    assert exclusion.may_go_on({}, "", 0, hosts, unsure="abcde"), "all have restarted"
    assert exclusion.may_go_on(dict.fromkeys("abcd", "e"), "e", 0, hosts, unsure="abcd"), "after one was lost"
    assert exclusion.may_go_on({"e": "d"}, "e", 0, hosts, unsure="d"), (
        "one returns, and another was lost since"
    )
    assert exclusion.may_go_on({"e": "e"}, "e", 0, hosts, unsure="abcd"), "a person has written off the last"


def has_split_by_two_restores(hosts: int) -> bool:
    """The second restore is made, whatever it leaves out, while those that the first left out know nothing of it."""
    control = frozenset("abcde"[:hosts])

    def restores(rosters: dict) -> Iterator[frozenset]:
        for left_out in filter(exclusion.could_run_a_catalog, subsets(control)):
            taking_part = control - left_out
            known = [rosters[host] for host in taking_part & rosters.keys()]
            waits = exclusion.is_small(hosts) and exclusion.needs_a_person(left_out, known)
            if len(taking_part) >= 2 and not waits:
                yield taking_part

    for members in ("ab", "abc"):
        for first in restores(dict.fromkeys(members, members)):
            left_out = control - first
            written_off = {host: [host] for host in left_out if exclusion.is_small(hosts)}
            rosters = dict.fromkeys(left_out & {*members}, members) | dict.fromkeys(first, first)
            for second in restores(rosters):
                has_quorum = exclusion.could_run_a_catalog(first - second)
                heard = hosts - max(len(second), exclusion.hosts_to_begin(hosts))
                if has_quorum and exclusion.may_go_on(written_off, second, heard, hosts):
                    return True
    return False


@pytest.mark.parametrize("hosts", range(4, 10))
def test_two_restores_that_know_nothing_of_each_other_do_not_both_acknowledge(hosts):
    assert not has_split_by_two_restores(hosts)


def test_the_model_finds_two_restores_that_leave_out_each_others_hosts(monkeypatch):
    monkeypatch.setattr(exclusion, "needs_a_person", lambda *_: False)
    assert [hosts for hosts in range(4, 10) if has_split_by_two_restores(hosts)] == [4, 5, 6]


class Host(NamedTuple):
    """One of the two on which the catalog is restored. Each set is of written-off hosts."""

    on_disk: frozenset = frozenset()
    told_old: frozenset = frozenset()
    #: Sent to the old catalog, where it may land at any time until a later write has.
    in_flight: frozenset | None = None
    #: The old catalog has answered that it holds this.
    confirmed: frozenset | None = None
    #: None until it has seen the restored catalog, and told that what its disk says.
    told_new: frozenset | None = None
    #: Its disk was set back, and it has not told the old catalog anything since.
    is_set_back: bool = False


def moves(me: str, host: Host, disk_first: bool, trusts_disk: bool) -> Iterator[Host]:
    """The steps of `RollCall._publish`, a crash between any two, a lost or an old disk, and the restore."""
    if host.in_flight is not None:
        yield host._replace(told_old=host.in_flight, in_flight=None)
        yield host._replace(told_old=host.in_flight, in_flight=None, confirmed=host.in_flight)
    if host.confirmed is not None:
        yield host._replace(on_disk=host.confirmed, confirmed=None, is_set_back=False)
    if host.told_new is None:
        for wanted in subsets("de"):
            on_disk = host.on_disk | wanted if disk_first else host.on_disk
            yield host._replace(on_disk=on_disk, in_flight=wanted, confirmed=None)
        yield host._replace(on_disk=frozenset(me), confirmed=None)
        for earlier in subsets("de"):
            yield host._replace(on_disk=earlier, confirmed=None, in_flight=None, is_set_back=True)
        doubt = {me} if host.is_set_back and not trusts_disk else set()
        yield host._replace(told_new=host.on_disk | doubt, confirmed=None)


def has_split_in_some_order(disk_first: bool, trusts_disk: bool = False) -> bool:
    """The two hosts move independently, so every pair of their states is reached."""

    def restored(me: str) -> list[Host]:
        reached, queue = {Host()}, [Host()]
        while queue:
            queue += (found := set(moves(me, queue.pop(), disk_first, trusts_disk)) - reached)
            reached |= found
        return [host for host in reached if host.told_new is not None]

    return any(
        both_acknowledge(5, {"d": d.told_old, "e": e.told_old}, {"d": d.told_new, "e": e.told_new})
        for d, e in itertools.product(restored("d"), restored("e"))
    )


def test_no_order_of_write_offs_crashes_and_lost_disks_lets_both_acknowledge():
    assert not has_split_in_some_order(disk_first=True)


def test_the_model_finds_a_write_off_that_reaches_the_catalog_before_the_disk():
    assert has_split_in_some_order(disk_first=False)


def test_the_model_finds_a_note_that_was_set_back_and_believed():
    assert has_split_in_some_order(disk_first=True, trusts_disk=True)


def has_split_while_growing(hosts: str, is_size_told: bool) -> bool:
    """`d` and `e` restore. They count by any earlier size of the cluster, and have told the catalog that or less."""
    pair = {"d": "", "e": ""}
    for others in subsets(hosts[5:]):
        joined = {*pair, *others}
        is_heard = [host not in joined for host in hosts]
        for told, noted in itertools.combinations_with_replacement(range(5, len(hosts) + 1), 2):
            sizes = dict.fromkeys(pair, told if is_size_told else len(hosts))
            # Hosts that only the restored side knows of have joined it too.
            begins = exclusion.may_begin_by_own_counts(
                pair, {*joined, *"xyz"}, dict.fromkeys(pair, hosts[:noted])
            )
            if begins and exclusion.may_go_on_at_every_size(pair, pair, is_heard, sizes):
                return True
    return False


@pytest.mark.parametrize("count", range(6, 12))
def test_hosts_that_were_cut_off_while_the_cluster_grew_begin_no_second_catalog(count):
    assert not has_split_while_growing("abcdefghijk"[:count], is_size_told=True)
    assert has_split_while_growing("abcdefghijk"[:count], is_size_told=False)


def test_a_control_host_that_was_lost_while_the_cluster_was_small_holds_nothing_up():
    is_heard, sizes = [True, True, False, False, False, *[True] * 20], {"c": 25, "d": 25, "e": 5}
    assert exclusion.may_go_on_at_every_size({"c": "e", "d": "e"}, "cde", is_heard, sizes)


def has_split_with_pledges(hosts: str, are_kept: bool) -> bool:
    """Any hosts restore. Any of them have pledged, any of those have told the old catalog, and one may have forgotten all."""
    for joined in subsets(hosts):
        restorers = dict.fromkeys(joined & {*hosts[:5]}, "")
        is_heard = [host not in joined for host in hosts]
        sizes = itertools.combinations_with_replacement(range(4, len(hosts) + 1), 2)
        for (size_told, size), pledged in itertools.product(sizes, subsets(restorers)):
            counted_by = dict.fromkeys(restorers, hosts[:size])
            if exclusion.may_begin_by_own_counts(
                restorers, joined, counted_by, pledged if are_kept else ()
            ) and any(
                exclusion.may_go_on_at_every_size(
                    {}, restorers.keys() - {*unsure}, is_heard, dict.fromkeys(hosts, size_told), unsure, told
                )
                for told, unsure in itertools.product(subsets(pledged), ["", *restorers])
            ):
                return True
    return False


@pytest.mark.parametrize("count", range(4, 8))
def test_a_pledge_lets_no_second_catalog_begin(count):
    assert not has_split_with_pledges("abcdefg"[:count], are_kept=True)


def test_the_model_finds_a_pledge_that_is_not_kept():
    assert has_split_with_pledges("abcde", are_kept=False)


def test_what_stays_available_to_five_hosts_whose_members_have_pledged():
    assert exclusion.may_go_on({}, "ad", 3, 5, pledged="abc"), "a rack with a member and a spare is lost"
    assert exclusion.may_begin(dict.fromkeys("de", ""), 2, 5, "abc"), "all members are lost"
    assert exclusion.may_begin(dict.fromkeys("cde", ""), 3, 5, "abc"), "two are"
    assert exclusion.may_begin(dict.fromkeys("bce", ""), 3, 5, "abc"), "the other three restore"
    assert not exclusion.pledges("de", "abc", 5) and not exclusion.pledges("abc", "cde", 5)
