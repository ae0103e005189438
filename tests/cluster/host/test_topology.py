"""Which cluster file the record of hosts, racks and copies follows, while the hosts' files differ."""

import random
from itertools import permutations
from pathlib import Path

from kestrel.cluster.config import Config, Host, Node, Settings
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.topology import Proposal, Topology
from kestrel.runtime.member import Member


def file(racks: str, copies: int = 2) -> Config:
    """A host for each letter, in that rack. A dash is no rack."""
    hosts = [Host(f"h{n}", "address", n, Path("/"), rack=rack.strip("-")) for n, rack in enumerate(racks)]
    nodes = {host.name: Node(host.name, host.name, "address", 0, Path("/"), 1, 1) for host in hosts}
    return Config(Path("/"), Settings("id", copies=copies), {host.name: host for host in hosts}, nodes)


def after(recorded: Topology, now: Config, earlier: Config | None = None, host: str = "h0") -> Topology:
    """The first three hosts are running."""
    changed = recorded.with_file(now, host, earlier and Proposal.of(earlier), ["h0", "h1", "h2"])
    return Topology.decode(changed.encode())


def racks(recorded: Topology) -> str:
    return "".join(rack or "-" for rack in recorded.racks.values())


def test_the_first_host_to_restart_decides_for_all_and_an_old_file_undoes_nothing():
    for old, new in [(file("---"), file("abc", 3)), (file("aab"), file("xxb")), (file("aaa"), file("aaab"))]:
        recorded = after(after(Topology(), old), new, old)
        assert (recorded.copies, recorded.racks) == Proposal.of(new)
        for earlier in (old, None):  # The host may have lost its disk.
            later = after(recorded, old, earlier)
            assert (later.copies, later.racks, later.nodes) == (
                recorded.copies,
                recorded.racks,
                recorded.nodes,
            )


def test_an_edit_can_take_the_racks_and_the_third_copy_away_again():
    plain, strict = file("---"), file("abc", 3)
    recorded = after(after(after(Topology(), plain), strict, plain), file("abcd", 3))
    for host in ("h0", "h1", "h2"):
        assert racks(recorded) == "abcd", "not every running host has given them up"
        recorded = after(recorded, plain, strict, host)
    assert (racks(recorded), recorded.copies) == ("----", 2)


def test_a_host_that_the_edited_file_lacks_never_passes_for_another_rack():
    assert racks(after(after(Topology(), file("aabab")), file("xxb"), file("aab"))) == "xxbxb"
    assert racks(after(after(Topology(), file("aaba")), file("xyb"), file("aab"))) == "xyb-"
    assert racks(after(after(Topology(), file("----")), file("abc"), file("---"))) == "abc-"
    a, b, unknown = (
        Member(rack, f"in {rack}", "", 0, "", 1, 0, "", 1, "", 0, rack) for rack in ("a", "b", "")
    )
    assert Redundancy(2, 2).is_met([a, b]) and not Redundancy(2, 2).is_met([a, unknown])
    assert Redundancy(2, 1).is_met([a, unknown]) and Redundancy(3, 2).is_met([a, b, unknown])


def test_a_restored_record_catches_up_with_a_nodes_copy_and_an_old_disk_sets_nothing_back():
    saved = after(Topology(), file("aab"))
    latest = after(saved, file("xxbc", 3), file("aab"))
    assert saved.merged(latest) == latest.merged(saved) == Topology().merged(latest) == latest
    assert latest.merged(Topology()) == latest


def test_no_old_file_of_another_host_undoes_a_move():
    old, moved = file("abcab"), file("abcbb")
    for first, second in permutations([(old, None, "h4"), (moved, None, "h3")]):
        assert racks(after(after(Topology(), *first), *second)) == "abcbb", "as in an upgrade"
    recorded = after(after(Topology(), old), moved, old)
    assert racks(after(recorded, file("abcabc"), None, "h5")) == "abcbbc", "it was issued before the move"
    assert racks(after(recorded, old, moved, "h2")) == "abcbb", "it was rolled back"
    assert racks(after(recorded, file("xbcxb"), old, "h4")) == "xbcbb", "it was edited for another reason"
    renamed = after(after(Topology(), file("abcaba")), file("xbcxbx"), file("abcaba"))
    assert racks(after(renamed, file("abcaa"), old, "h4")) == "abcaaa", "it has the rack's old name"


def test_the_record_equals_the_files_once_the_hosts_that_moved_have_restarted():
    for seed in range(300):
        draw, layouts = random.Random(seed), ["abcabc"]
        recorded, last = after(Topology(), file(layouts[0])), [layouts[0]] * 6
        for _ in range(5):
            moved = "".join(draw.choice("abcd") if draw.random() < 0.4 else rack for rack in layouts[-1])
            layouts.append(now := draw.choice([moved, moved, draw.choice(layouts)]))
            for host in draw.sample(range(6), 6):
                if now[host] != last[host][host] or draw.random() < 0.3:
                    recorded, last[host] = after(recorded, file(now), file(last[host]), f"h{host}"), now
            assert racks(recorded) == now, (seed, layouts)
