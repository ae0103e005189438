"""A folder that is issued again takes back no edit of the racks or copies that was made on its host."""

import json
import shutil
from dataclasses import replace

import pytest
from kestrel.cluster import membership, topology
from kestrel.cluster.config import Config
from kestrel.cluster.proposal import ISSUE_FILE, Proposal, Stance
from kestrel.cluster.redundancy import Redundancy

from tests.cluster.host.test_topology import file
from tests.known.marks import known


class Host:
    """Its stance goes through JSON at each start, as it does through the node's disk."""

    def __init__(self, racks: str, copies: int = 2):
        self.stance, self.issues = None, 0
        self.issue(racks, copies)

    def issue(self, racks: str, copies: int = 2, *, starts: bool = True):
        self.issues, self.issued = self.issues + 1, Proposal.of(file(racks, copies))
        return self.edit(racks, copies) if starts else None

    def edit(self, racks: str, copies: int = 2) -> tuple[str, int]:
        now = Proposal.of(file(racks, copies))
        stance = Stance(now, now, str(self.issues), self.issued).after(self.stance)
        self.stance = Stance.decode(*json.loads(json.dumps(stance)))
        assert stance.after(self.stance) == stance, "a restart changes nothing"
        proposal = stance.proposal
        return "".join(proposal.racks.get(host) or "-" for host in now.racks), proposal.copies


@pytest.mark.parametrize("issued", ["----", "aaaa", "abab", "xyzx"])
def test_an_edit_on_the_host_outlasts_every_later_issue(issued):
    host = Host(issued)
    assert host.edit("abca", 3) == host.issue(issued) == host.issue(issued) == ("abca", 3)
    assert host.edit("abcc") == ("abcc", 3), "an edit of the racks takes no copies from the issued file"


def test_an_edit_of_the_administrators_file_counts_and_so_does_one_that_is_taken_back():
    host = Host("abc", 3)
    assert host.issue("abb") == ("abb", 2) and host.issue("abc") == ("abc", 2)
    assert host.edit("xyz", 3) == ("xyz", 3) and host.edit("abc") == ("abc", 2)
    assert host.edit("---") == ("---", 2) and host.issue("abc") == ("abc", 2)
    assert host.issue("abc", 3) == ("abc", 3) and host.edit("abc") == ("abc", 2)
    assert host.issue("abc", 3) == ("abc", 3) and host.issue("abc") == ("abc", 2)
    host.issue("abc", starts=False)
    assert host.edit("aab", 3) == host.issue("abc") == ("aab", 3)


@pytest.mark.parametrize(
    "moved", ["abcd", pytest.param("abcb", marks=known("it looks like an old file over the host's edit"))]
)
def test_a_host_that_is_moved_back_and_issued_again_counts_in_its_first_rack(moved):
    host = Host("abca")
    assert host.edit(moved) == (moved, 2) and host.issue("abca") == ("abca", 2)


@pytest.mark.parametrize("arrives", [Host.issue, Host.edit])
def test_an_added_host_takes_nothing_back_and_follows_its_racks_new_name(arrives):
    for before, grown, expected in [
        ("abc", "abca", "xyzx"),
        ("abc", "abcd", "xyzd"),
        ("---", "----", "xyz-"),
    ]:
        host = Host(before)
        host.edit("xyz", 3)
        assert arrives(host, grown) == (expected, 3)


def test_the_first_issue_after_release_0_5_only_adds():
    for had, issued, expected in [(("abc", 3), ("aab", 2), ("abc", 3)), (("---", 2), ("abc", 3), ("abc", 3))]:
        host = Host(*had)
        host.stance = Stance.decode(list(host.stance.proposal))
        assert host.issue(*issued) == expected


def test_a_cluster_keeps_its_rule_when_every_host_is_issued_an_older_file(start_rig, tmp_path):
    rig = start_rig(3, 3, "--racks=3", copies=3)
    office = shutil.copytree(rig.config.secrets.folder, tmp_path / "office" / "secrets").parent
    hosts = {name: replace(host, rack="") for name, host in rig.config.hosts.items()}
    older = replace(rig.config, settings=replace(rig.config.settings, copies=2), hosts=hosts)
    replace(older, path=office / "cluster.toml").save()
    racks = topology.read(rig.etcd).racks

    rig.kestrel("issue", office, issued := tmp_path / "issued")
    shutil.copy(issued / "cluster.toml", rig.config.path)
    shutil.copy(issued / "secrets" / ISSUE_FILE, rig.config.secrets.folder)
    assert Config.load(rig.config.path).settings.copies == 2
    for node in rig.config.nodes:
        rig.kill(node)
        rig.cluster.children.append(rig.cluster.popen("node", "--name", node, stdout=None, stderr=None))
        rig.until(lambda node=node: node in membership.members(rig.etcd))
    members = membership.members(rig.etcd).values()
    assert Redundancy.of(members) == (3, 2) and {member.host: member.rack for member in members} == racks
