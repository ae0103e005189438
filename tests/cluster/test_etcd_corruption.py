"""A member of etcd whose database was damaged on its disk."""

from kestrel.cluster.etcd import connect, connect_to

from tests.cluster.test_etcd_members import kept_aside, voters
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
