"""Which pieces of a pass each idle worker takes."""

from types import SimpleNamespace

from kestrel.cluster.verify.dealing import deal


def pieces(*holders, rows=10, is_worth_fetching=True):
    return {
        place: SimpleNamespace(rows=rows + place, nodes=nodes, is_worth_fetching=is_worth_fetching)
        for place, nodes in enumerate(holders)
    }


def test_each_node_takes_the_file_that_it_wrote():
    assert deal(pieces("ab", "ba", "ca", "da"), "abcd", 4) == {"a": [0], "b": [1], "c": [2], "d": [3]}


def test_the_only_idle_node_takes_one_share_and_not_the_whole_pass():
    assert deal(pieces("ab", "bc", "cd", "de"), "z", 4) == {"z": [3]}
    assert deal(pieces("ab", "bc", "cd", "de"), "z", 25) == {"z": [3, 2]}


def test_a_copy_comes_before_a_fetch():
    assert deal(pieces("xa", "yz", ""), "ba", 4) == {"a": [0], "b": [2]}


def test_a_busy_holder_keeps_its_next_share_and_no_more():
    assert deal(pieces("a", "a", "a"), "xyz", 4, busy="a") == {"x": [1], "y": [0]}


def test_part_of_a_large_file_is_fetched_only_if_no_holder_is_at_work():
    parts = pieces("ab", "ab", "ab", is_worth_fetching=False)
    assert deal(parts, "xyz", 4, busy="b") == {}
    assert deal(parts, "axy", 4) == {"a": [2]}
    assert deal(parts, "xy", 4, busy="z") == {"x": [2], "y": [1]}
