"""Who may start etcd on their own disk when there is no quorum."""

import itertools

from kestrel.cluster.quorum import Mark, Start, decide

HOSTS = ["a", "b", "c"]


def disk(revision, running=False, voters=HOSTS, trusted=False):
    return Mark(revision, tuple(voters), has_data=True, running=running, trusted=trusted)


def starters(marks, hosts=HOSTS):
    decisions = {host: decide(host, marks, hosts) for host in marks}
    return {host: start for host, start in decisions.items() if start is not Start.WAIT}


def test_a_cluster_is_founded_only_when_every_founder_says_it_is_empty():
    assert starters(dict.fromkeys(HOSTS, Mark())) == dict.fromkeys(HOSTS, Start.FOUND)
    assert not starters({"a": Mark(), "b": Mark()})
    assert not starters({"a": Mark(), "b": Mark(), "c": disk(7)})
    assert not starters({**dict.fromkeys(HOSTS, Mark()), "d": disk(7, voters="bcd")}, [*HOSTS, "d"])


def test_any_majority_that_can_form_includes_the_newest_disk():
    for indexes in itertools.product([1, 2, 3], repeat=3):
        for running in [None, *HOSTS]:
            # The noted revisions trail the logs, and here tell nothing.
            marks = {
                h: disk(1, h == running)._replace(position=(2, r))
                for h, r in zip(HOSTS, indexes, strict=True)
            }
            voting = set(starters(marks)) | ({running} - {None})
            assert len(voting) >= 2
            for pair in itertools.combinations(voting, 2):
                assert max(marks[host].position[1] for host in pair) == max(indexes), (marks, pair)


def test_two_go_on_without_the_third_only_if_neither_disk_can_be_old():
    assert not starters({"a": disk(5), "b": disk(5)})
    # One that never stopped may have been cut off while the other two went on.
    assert not starters({"a": disk(5, running=True, trusted=True), "b": disk(5)})
    both = {"a": disk(5, trusted=True), "b": disk(4, trusted=True)}
    assert starters(both) == dict.fromkeys("ab", Start.RESUME)


def test_two_wait_for_a_further_disk_that_will_not_start():
    assert not starters({"a": disk(5), "b": disk(5), "c": disk(9)._replace(has_data=False)})


def test_a_disk_that_will_not_start_is_not_further_if_another_has_the_same_log():
    def beside_a_broken_disk_that_ends_at(position):
        broken = disk(9)._replace(has_data=False, position=position)
        whole, lagging = disk(8)._replace(position=(2, 20)), disk(5)._replace(position=(2, 12))
        return starters({"a": whole, "b": lagging, "c": broken})

    assert beside_a_broken_disk_that_ends_at((2, 20)) == dict.fromkeys("ab", Start.RESUME)
    # Further on, or cut short by the damage.
    for position in [(2, 21), (3, 20), (2, 19), (2, 12), (0, 0)]:
        assert not beside_a_broken_disk_that_ends_at(position)


def test_a_replaced_member_does_not_count():
    now = ["b", "c", "d"]
    marks = {"a": disk(5), "b": disk(9, voters=now), "c": disk(9, voters=now), "d": disk(9, voters=now)}
    assert set(starters(marks, [*HOSTS, "d"])) == set(now)


def test_one_of_two_refills_the_other_only_if_that_says_it_is_empty():
    last = disk(5, running=True, voters="ab")
    assert starters({"a": last, "b": Mark()}, ["a", "b"]) == {"a": Start.RESUME, "b": Start.REFILL}
    assert not starters({"a": last}, ["a", "b"])


def test_the_last_voter_refills_one_that_was_wiped_while_the_third_was_rejoining():
    marks = {"a": disk(5, running=True, voters="ab"), "b": Mark(), "c": disk(0)}
    assert starters(marks) == {"a": Start.RESUME, "b": Start.REFILL}
    assert not starters({**marks, "b": Mark(shown={"a": 9})})


def test_one_of_three_refills_the_others_only_when_told_to():
    marks = {"a": disk(5, running=True), "b": Mark(), "c": Mark()}
    assert not starters(marks)
    assert starters({**marks, "a": marks["a"]._replace(alone=True)}) == {"a": Start.RESUME, "b": Start.REFILL}
