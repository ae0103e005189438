"""A host is added, and the others and the clients go on with the cluster file that they had."""

import copy
from dataclasses import replace

import pytest
from kestrel.cluster.config import HOST_PORTS, NODE_PORTS
from kestrel.cluster.etcd import connect
from kestrel.cluster.host.layout import reserve_ports
from kestrel.cluster.restore.write_offs import COUNTS_BY, LEFT_OUT, NoteFile

from tests.cluster.etcd.test_etcd_members import crash, start_hosts, wait_until_waiting
from tests.cluster.restore.test_replaced_catalog import (
    NEW,
    OLD,
    OUT_OF_REACH,
    TOO_FEW,
    assert_that_a_restore_does_not_begin,
    ingest,
    paused,
    start_and_back_up,
    take_away,
    try_ingest,
    until,
    wait_for_nodes_on,
    wait_until_none_is_written_off,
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


def test_hosts_with_the_old_file_begin_no_catalog_beside_one_that_can_go_on(clusters, tmp_path):
    """Four hosts of six let the old catalog go on. The other two would be enough for a restore in a cluster of five."""
    old, new = clusters
    wait_until_none_is_written_off(old)
    with paused(old, NEW):
        ingest(new, "without-them", 0)
    wait_for_nodes_on(new, [*OLD, *NEW, "host5"])
    wait_until_none_is_written_off(old)
    crash(new, *OLD)
    take_away(new, "host5")
    assert_that_a_restore_does_not_begin(old, old.dir / "before", tmp_path)

    start_hosts(new, "host5")
    old.wait_for(lambda status: not status["may_be_replaced"])
    ingest(old, "restored", 100)


def test_a_restore_by_a_file_of_three_does_not_overlook_added_control_hosts(start_cluster, tmp_path):
    old = start_cluster(3, lease_seconds=4)
    old.kestrel("backup", tmp_path / "backup")
    start_hosts(new := with_added_hosts(old, 3, 4), *NEW)
    try:
        wait_for_nodes_on(new, [*OLD, *NEW])
    finally:
        take_away(new, *NEW)
    old.kestrel("restore", tmp_path / "backup", "--overwrite")
    wait_for_nodes_on(old, OLD)
    assert try_ingest(old, tmp_path, OUT_OF_REACH).returncode == 7
    new.kestrel("etcd", "write-off", *NEW)
    ingest(old, "restored", 0)


def test_a_fourth_host_wakes_no_doubt_about_hosts_that_an_earlier_restore_left_out(start_cluster, tmp_path):
    old = start_cluster(3, lease_seconds=4)
    old.kestrel("backup", tmp_path / "backup")
    crash(old, *OLD[1:])
    old.kestrel("restore", tmp_path / "backup", "--without", *OLD[1:])
    start_hosts(old, *OLD[1:])
    until(lambda: not old.kestrel("etcd", "add", OLD[1], check=False).returncode)
    wait_for_nodes_on(old, OLD)
    ingest(with_added_hosts(old, 3), "grown", 0)


def test_a_backup_from_before_the_cluster_grew_needs_no_more_hosts_than_a_later_one(clusters):
    old, new = clusters
    wait_until_none_is_written_off(old)
    files = [NoteFile(old.config, host) for host in ("host2", *NEW)]
    until(lambda: {(len(note.hosts), len(note.up_to_date)) for note in map(NoteFile.read, files)} == {(6, 5)})
    take_away(old, *OLD[:2])
    new.kestrel("restore", old.dir / "before", "--name", "host2", "--without", *OLD[:2])
    wait_for_nodes_on(new, ["host2", *NEW, "host5"])
    new.wait_for(lambda status: not status["may_be_replaced"])
    assert [connect(new.config).get(COUNTS_BY + host).value for host in OLD[:2]] == [6, 6]


def test_a_restore_by_a_file_of_three_answers_nothing_before_a_node_has_joined(start_cluster, tmp_path):
    old = start_cluster(3, lease_seconds=4)
    old.kestrel("backup", tmp_path / "backup")
    start_hosts(new := with_added_hosts(old, 3, 4), *NEW)
    try:
        wait_for_nodes_on(new, [*OLD, *NEW])
        for node in old.config.nodes:
            old.kill(node)
    finally:
        take_away(new, *NEW)
    old.kestrel("restore", tmp_path / "backup", "--overwrite")
    assert old.kestrel("datasets", check=False).returncode == 7


def test_a_longer_file_does_not_spare_a_restore_its_persons_word(start_cluster, tmp_path):
    """The hosts that are left out may have been restored on, and three of six do not rule that out."""
    old = start_and_back_up(start_cluster, 6, tmp_path)
    take_away(old, *NEW, "host5")
    with_added_hosts(old, 6).kestrel("restore", tmp_path / "backup", "--overwrite", "--without", *NEW)
    wait_for_nodes_on(old, OLD)
    catalog = connect(old.config, patience=120)
    assert catalog.get(LEFT_OUT + NEW[0]).value["needs_a_person"]
    assert try_ingest(old, tmp_path, TOO_FEW).returncode == 7
    old.kestrel("etcd", "write-off", *NEW)
    ingest(old, "restored", 0)


def test_a_restore_among_three_hosts_does_not_speak_for_its_repeat_among_five(start_cluster, tmp_path):
    """The two that were left out may still run the old catalog, which has never heard of the added hosts."""
    old = start_cluster(3, lease_seconds=4)
    old.kestrel("backup", tmp_path / "backup")
    take_away(old, *OLD[1:])
    old.kestrel("restore", tmp_path / "backup", "--without", *OLD[1:])
    new, present = with_added_hosts(old, 3, 4), [OLD[0], *NEW]
    crash(old, OLD[0])
    start_hosts(new, *present)
    try:
        wait_until_waiting(new, OLD[:1], "kestrel etcd vouch")
        until(lambda: not new.kestrel("etcd", "vouch", OLD[0], check=False).returncode)
        until(lambda: not new.kestrel("etcd", "add", NEW[0], check=False).returncode)
        new.kestrel("restore", tmp_path / "backup", "--overwrite", "--without", *OLD[1:])
        wait_for_nodes_on(new, present)
        assert connect(new.config, patience=120).get(LEFT_OUT + OLD[1]).value["needs_a_person"]
        assert try_ingest(new, tmp_path, TOO_FEW).returncode == 7
    finally:
        crash(new, *present)
