"""Who may start etcd on their own disk when there is no quorum."""

import itertools

from kestrel.cluster.etcd import cold_start
from kestrel.cluster.etcd.cold_start import Report, successors

EMPTY = Report()


def disk(index, members="abc", **fields):
    return Report(1, list(members), True, (2, index))._replace(**fields)


def starters(**reports):
    return "".join(sorted(cold_start.starters(reports, list(reports))[0]))


def test_empty_disks_never_start_and_one_disk_starts_alone_where_it_has_no_majority():
    assert not starters(a=EMPTY, b=EMPTY, c=EMPTY, d=EMPTY, e=EMPTY)
    assert starters(a=disk(5), b=EMPTY, c=EMPTY) == "a"
    assert not starters(a=disk(5, "ab"))


def test_any_majority_that_can_form_includes_the_newest_disk():
    for indexes in itertools.product([1, 2, 3], repeat=3):
        for running in ["", *"abc"]:
            reports = {h: disk(i, is_running=h == running) for h, i in zip("abc", indexes, strict=True)}
            voting = set(starters(**reports) + running)
            assert len(voting) >= 2
            for pair in itertools.combinations(voting, 2):
                assert max(reports[host].position[1] for host in pair) == max(indexes), (reports, pair)


def test_two_go_on_without_the_third_only_if_neither_disk_can_be_old():
    assert not starters(a=disk(5), b=disk(5))
    # One that never stopped may have been cut off while the other two went on.
    assert not starters(a=disk(5, is_running=True, is_trusted=True), b=disk(5))
    assert starters(a=disk(5, is_trusted=True), b=disk(4, is_trusted=True)) == "ab"


def test_two_wait_for_a_disk_that_will_not_start_unless_one_has_the_same_log():
    def beside_a_broken_disk_that_ends_at(position, **fields):
        broken = disk(0, position=position, is_failing=True)
        return starters(a=disk(20, **fields), b=disk(12, **fields), c=broken)

    assert beside_a_broken_disk_that_ends_at((2, 20)) == "ab"
    # Further on, or cut short by the damage.
    for position in [(2, 21), (3, 20), (2, 19), (2, 12), (0, 0)]:
        assert not beside_a_broken_disk_that_ends_at(position)
        assert beside_a_broken_disk_that_ends_at(position, is_trusted=True) == "ab"


def test_replaced_members_do_not_count_and_lead_to_their_successors():
    a, b, now = disk(5), disk(7, "bcd"), disk(9, "cde")
    assert not starters(a=a, b=b, c=EMPTY)
    assert not starters(a=a, b=b, c=EMPTY, d=now)
    assert starters(a=a, b=b, c=EMPTY, d=now, e=now) == "de"


def test_a_learner_does_not_take_the_place_of_a_voter():
    assert starters(a=disk(9), b=disk(8), c=disk(9, is_voter=False)) == "ab"


def test_members_from_before_a_restore_never_start():
    assert starters(a=disk(3, generation=2), b=disk(900), c=disk(900)) == "a"


def test_the_last_member_that_answers_names_the_way_out():
    allowed, reason = cold_start.starters({"a": disk(5), "d": EMPTY}, "abcd")
    assert not allowed and "waits for b, c" in reason and "`kestrel restore` on a" in reason


def test_a_restore_makes_a_retired_host_a_member_only_if_there_is_no_other():
    reports, racks = {name: disk(1, retired="d") for name in "abde"}, dict.fromkeys("abcde", "")
    assert successors(reports, "a", racks) == list("abe")
    del reports["e"]
    assert successors(reports, "a", racks) == list("abd")


def test_a_host_gives_up_its_seat_only_by_every_note_and_only_if_it_is_no_member():
    def seats(**reports):
        return "".join(cold_start.seats("abcde", reports))

    assert seats(a=disk(1, retired="de"), b=EMPTY) == "abc"
    assert seats(a=disk(1, retired="de"), b=disk(1, retired="e")) == "abcd"
    assert seats(a=disk(1, "abd", retired="de")) == "abcd"
    assert seats(a=EMPTY, b=EMPTY, c=EMPTY) == "abcde"


def test_two_members_that_wait_for_the_third_name_the_vouch_that_lets_them_go_on():
    allowed, reason = cold_start.starters({"a": disk(5), "c": disk(5, is_trusted=True)}, "abc")
    assert not allowed and "`kestrel etcd vouch a c`" in reason


def test_an_empty_disk_is_not_filled_from_a_member_that_a_restore_is_about_to_stop():
    old = disk(5, "ab", is_running=True)
    assert cold_start.last_voter({"a": old, "b": EMPTY}, "ab") == "a"
    assert not cold_start.last_voter({"a": old._replace(generation=2, is_unstarted=True), "b": EMPTY}, "ab")
