"""Which cluster file the record of hosts, racks and copies follows, while the hosts' files differ."""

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


def after(recorded: Topology, now: Config, earlier: Config | None = None) -> Topology:
    return Topology.decode(recorded.with_file(now, "h0", earlier and Proposal.of(earlier)).encode())


def racks(recorded: Topology) -> str:
    return "".join(rack or "-" for rack in recorded.racks.values())


def test_the_first_host_to_restart_decides_for_all_and_an_old_file_undoes_nothing():
    for old, new in [(file("---"), file("abc", 3)), (file("aab"), file("xxb")), (file("aaa"), file("aaab"))]:
        recorded = after(after(Topology(), old), new, old)
        assert (recorded.copies, recorded.racks) == Proposal.of(new)
        assert after(recorded, old, old) == recorded
        assert after(recorded, old, None) == recorded, "the host has lost its disk"


def test_an_edit_can_take_the_racks_and_the_third_copy_away_again():
    plain, strict = file("---"), file("abc", 3)
    recorded = after(after(after(Topology(), plain), strict, plain), file("abcd", 3))
    recorded = after(recorded, plain, strict)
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
