"""A host is added, and the others and the clients go on with the cluster file that they had."""

import copy
from dataclasses import replace

import pytest
from kestrel.cluster.config import HOST_PORTS, NODE_PORTS
from kestrel.cluster.host.layout import reserve_ports
from kestrel.cluster.restore.enrolment import remembered

from tests.cluster.etcd.test_etcd_members import crash, start_hosts
from tests.cluster.restore.test_replaced_catalog import (
    NEW,
    OLD,
    assert_that_a_restore_is_refused,
    ingest,
    restore_beside_stand_ins,
    start_and_back_up,
    take_away,
    until,
    wait_for_nodes_on,
)


def with_added_hosts(old, *numbers: int):
    """The same cluster, by a second file that has those hosts too."""
    new, config = copy.copy(old), old.config
    new.file = old.dir / "grown.toml"
    new.env = old.env | {"KESTREL_CLUSTER": str(new.file)}
    for host, node in ((f"host{number}", f"node{number}") for number in numbers):
        port = reserve_ports(HOST_PORTS + NODE_PORTS, old.dir)
        config.hosts[host] = replace(config.hosts["host0"], name=host, port=port, dir=old.dir / host)
        place = {"host": host, "port": port + HOST_PORTS, "dir": old.dir / node}
        config.nodes[node] = replace(config.nodes["node0"], name=node, **place)
    replace(config, path=new.file).save()
    return new


@pytest.fixture
def clusters(start_cluster):
    """The same cluster by its file of five hosts, and by the one that has `host5` too."""
    old = start_cluster(5, lease_seconds=4)
    old.kestrel("backup", old.dir / "before")
    new = with_added_hosts(old, 5)
    start_hosts(new, "host5")
    try:
        wait_for_nodes_on(new, [*OLD, *NEW, "host5"])
        yield old, new
    finally:
        crash(new, "host5")


def test_the_old_file_hides_the_added_host_neither_from_status_nor_from_a_restore(clusters):
    old, new = clusters
    ingest(old, "first", 0)
    old.wait_for(lambda status: status["nodes"][-1]["scrub_age_seconds"] is not None)
    crash(new, "host5")
    assert [node["name"] for node in old.status()["nodes"]] == list(new.config.nodes)

    old.kestrel("restore", old.dir / "before", "--overwrite")
    wait_for_nodes_on(old, [*OLD, *NEW])
    refused = old.kestrel("run", "d", "--job=night", check=False)
    assert refused.returncode == 7 and "not every node of host5 has been up" in refused.stderr
    start_hosts(new, "host5")
    wait_for_nodes_on(old, [*OLD, *NEW, "host5"])
    old.kestrel("orphans", "adopt", "--all")
    old.kestrel("run", "d", "--job=night")


def test_a_restore_by_a_file_of_three_does_not_overlook_added_control_hosts(start_cluster, tmp_path):
    """Neither the backup nor the first three hosts' files have them."""
    old = start_and_back_up(start_cluster, 3, tmp_path)
    start_hosts(new := with_added_hosts(old, 3, 4), *NEW)
    try:
        wait_for_nodes_on(new, [*OLD, *NEW])
        until(lambda: len(remembered(old.config, "host0").hosts) == 5)
    finally:
        take_away(new, *NEW)
    refused = old.kestrel("restore", tmp_path / "backup", "--overwrite", check=False)
    assert refused.returncode == 7 and "lacks host3, host4" in refused.stderr
    assert_that_a_restore_is_refused(new, tmp_path / "backup", OLD[0], NEW)
    restore_beside_stand_ins(new, tmp_path / "backup", OLD[0], NEW)
    wait_for_nodes_on(old, OLD)
    ingest(old, "restored", 0)


def test_added_hosts_never_make_a_majority_of_the_members(start_cluster, tmp_path):
    """The first three could be rebuilt, and restored by their old file, while those two went on."""
    old = start_and_back_up(start_cluster, 3, tmp_path)
    new = with_added_hosts(old, 3, 4)
    crash(old, *OLD)
    start_hosts(new, *OLD, *NEW)
    try:
        wait_for_nodes_on(new, [*OLD, *NEW])
        until(lambda: not new.kestrel("etcd", "replace", "host0", "host3", check=False).returncode)
        refused = new.kestrel("etcd", "replace", "host1", "host4", check=False)
        assert refused.returncode == 3 and "only one of host3, host4" in refused.stderr
        new.kestrel("restore", tmp_path / "backup", "--overwrite", "--name", "host4")
        assert [member["host"] for member in new.status()["etcd"]] == ["host1", "host2", "host4"]
    finally:
        crash(new, *OLD, *NEW)


def test_a_cluster_that_has_grown_from_two_hosts_asks_for_a_third_member(start_cluster):
    old = start_cluster(2)
    assert "etcd add" not in old.kestrel("status").stdout
    assert "kestrel etcd add HOST" in with_added_hosts(old, 2).kestrel("status").stdout
