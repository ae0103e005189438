"""Which cluster file the record of hosts, racks and copies follows, while the hosts' files differ."""

import random
from itertools import combinations, permutations
from pathlib import Path

from kestrel.cluster.config import Config, Host, Node, Settings
from kestrel.cluster.proposal import Proposal
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.topology import Topology
from kestrel.runtime.member import Member


def file(racks: str, copies: int = 2) -> Config:
    """A host for each letter, in that rack. A dash is no rack."""
    hosts = [Host(f"h{n}", "address", n, Path("/"), rack=rack.strip("-")) for n, rack in enumerate(racks)]
    nodes = {host.name: Node(host.name, host.name, "address", 0, Path("/"), 1, 1) for host in hosts}
    return Config(Path("/"), Settings("id", copies=copies), {host.name: host for host in hosts}, nodes)


class Hosts:
    """The record, and the file with which each host runs."""

    def __init__(self, layout: str = "", copies: int = 2):
        self.recorded, self.files, self.running = Topology(), {}, {}
        self.start(layout, *range(len(layout)), copies=copies)

    def start(self, layout: str, *numbers: int, copies: int = 2) -> str:
        for number in numbers:
            config, host = file(layout, copies), f"h{number}"
            self.running.pop(number, None)
            changed = self.recorded.with_file(config, host, self.files.get(number), self.running.values())
            self.recorded, self.files[number] = Topology.decode(changed.encode()), Proposal.of(config)
            assert self.recorded == changed
            self.running[number] = {"host": host, "file": self.files[number].digest}
        return "".join(rack or "-" for rack in self.recorded.racks.values())


def test_new_names_and_copies_count_from_the_first_restart_and_an_old_file_undoes_nothing():
    for old, new, copies in [("---", "abc", 3), ("aab", "xxb", 2), ("aaa", "aaab", 2)]:
        hosts = Hosts(old)
        assert hosts.start(new, 0, copies=copies) == hosts.start(old, 1) == new
        del hosts.files[2]  # It has lost its disk.
        assert hosts.start(old, 2) == new and hosts.recorded.copies == copies


def test_an_edit_can_take_the_racks_and_the_third_copy_away_again():
    hosts = Hosts("abc", 3)
    assert hosts.start("---", 0, 1) == "abc", "not every running host has given them up"
    assert (hosts.start("---", 2), hosts.recorded.copies, hosts.recorded.rack_count) == ("---", 2, 0)


def test_a_host_that_the_edited_file_lacks_never_passes_for_another_rack():
    assert Hosts("aabab").start("xxb", 0) == "xxbxb"
    assert Hosts("aaba").start("xyb", 0) == "yyby"
    assert Hosts("----").start("abc", 0) == "abc-"
    a, b, unknown = (
        Member(rack, f"in {rack}", "", 0, "", 1, 0, "", 1, "", 0, rack) for rack in ("a", "b", "")
    )
    assert Redundancy(2, 2).is_met([a, b]) and not Redundancy(2, 2).is_met([a, unknown])
    assert Redundancy(2, 1).is_met([a, unknown]) and Redundancy(3, 2).is_met([a, b, unknown])


def test_a_rack_counts_while_its_only_host_is_down():
    hosts = Hosts("aaa")
    hosts.start("aaab", 3)
    del hosts.running[3]
    assert hosts.start("aaa", 0) == "aaab" and hosts.recorded.rack_count == 2


def test_a_restored_record_catches_up_with_a_nodes_copy_and_an_old_disk_sets_nothing_back():
    saved = (hosts := Hosts("aab")).recorded
    hosts.start("xxbc", 0, copies=3)
    latest = hosts.recorded
    assert saved.merged(latest) == latest.merged(saved) == Topology().merged(latest) == latest
    assert latest.merged(Topology()) == latest


def test_a_host_is_in_no_rack_while_the_files_disagree():
    hosts = Hosts("abcab")
    assert hosts.start("abccb", 1) == "abc-b" and hosts.start("abcab", 1) == "abcab", "a typo is corrected"
    for order in permutations(range(5)):
        hosts = Hosts("abca")
        assert hosts.start("abcdd", order[0]) == "abc-d" and hosts.start("abcdd", *order[1:]) == "abcdd"


def test_one_rack_never_passes_for_two_while_one_running_host_has_the_right_file():
    for seed in range(500):
        draw, layouts = random.Random(seed), ["abcabc"]
        hosts = Hosts(layouts[0])
        for _ in range(4):
            names = dict(
                zip("abcde", draw.sample("abcde", 5) if draw.random() < 0.3 else "abcde", strict=True)
            )
            now = "".join(
                draw.choice("abcde") if draw.random() < 0.2 else names[rack] for rack in layouts[-1]
            )
            layouts.append(now := now + draw.choice(["", "", *"ad"]))
            right, *others = draw.sample(range(len(now)), len(now))
            hosts.start(now, right)
            for host in draw.choices(others, k=6):
                hosts.running.pop(draw.choice([*others, *[None] * 9]), None)
                wrong = ["-" * len(now), "".join(draw.choices("abc", k=len(now)))]
                seen = hosts.start(draw.choice([each for each in layouts + wrong if len(each) > host]), host)
                for one, other in combinations(range(len(now)), 2):
                    assert now[one] != now[other] or len({seen[one], seen[other]} - {"-"}) < 2, seed
                assert hosts.recorded.rack_count >= len(set(now)), seed
            if draw.random() < 0.5:
                assert hosts.start(now, *others) == now, seed
