"""A member of etcd whose database was damaged on its disk."""

import mmap
import shutil

import pytest
from kestrel.cluster.etcd import connect, connect_to
from kestrel.cluster.etcd.ctl import etcdctl
from kestrel.cluster.etcd.members import members

from tests.cluster.test_etcd_members import crash, kept_aside, voters
from tests.cluster.test_replaced_catalog import until


def test_a_member_with_a_flipped_bit_is_replaced_from_the_others(start_cluster):
    cluster = start_cluster(3)
    connect(cluster.config, patience=120).put("test", "the-value-as-it-was")
    database = cluster.dir / "host1/etcd/data/member/snap/db"
    until(lambda: b"the-value-as-it-was" in database.read_bytes())
    cluster.down()
    database.write_bytes(database.read_bytes().replace(b"the-value-as-it-was", b"The-value-as-it-was"))
    cluster.up()

    until(lambda: kept_aside(cluster, "host1"))
    cluster.wait_for(lambda status: len(voters(status)) == 3)
    assert connect_to(cluster.config, ["host1"], patience=120).get("test").value == "the-value-as-it-was"
    assert not kept_aside(cluster, "host0") and not kept_aside(cluster, "host2")


@pytest.mark.xfail(raises=ValueError, reason="a member that was filled from a damaged one votes with it")
def test_a_damaged_leader_and_the_member_that_it_fills_do_not_outvote_the_good_one(start_cluster, tmp_path):
    """Not strict: an election at the wrong moment has the good member do the filling."""
    cluster, good, bad = start_cluster(3), "the-value-as-it-was", "The-value-as-it-was"
    config, etcd = cluster.config, connect(cluster.config, patience=120).across_restores()
    etcd.put("test", good)
    # The quickest way to have the value leave Raft's log, as it would after 10,000 writes.
    cluster.kestrel("backup", tmp_path / "backup")
    cluster.kestrel("restore", tmp_path / "backup", "--overwrite")
    cluster.wait_for(lambda status: len(voters(status)) == 3)
    crash(cluster, "host2")
    shutil.rmtree(cluster.dir / "host2")

    def is_damaged() -> bool:
        database = cluster.dir / "host1/etcd/data/member/snap/db"
        with open(database, "r+b") as file, mmap.mmap(file.fileno(), 0) as data:
            while (at := data.find(good.encode())) >= 0:
                data[at] = ord(bad[0])
        return connect_to(config, ["host1"], patience=120).get("test").value == bad

    def was_replaced(host: str) -> bool:
        return bool({*kept_aside(cluster, host)} - earlier[host])

    earlier = {host: {*kept_aside(cluster, host)} for host in ("host0", "host1")}
    until(is_damaged)
    lead = ["move-leader", f"{members(config, etcd)['host1'].id:x}"]
    until(lambda: not etcdctl(config, ["host0", "host1"], lead).returncode)
    cluster.up()

    until(lambda: any(map(was_replaced, earlier)))
    if was_replaced("host0"):
        raise ValueError("the only good member was replaced")
