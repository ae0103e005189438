"""A restore needs every seat, and a dead one is replaced."""

import shutil

import pytest
from kestrel.cluster.etcd import connect
from kestrel.cluster.etcd.disk import EtcdDisk, ask_hosts
from kestrel.cluster.etcd.members import DESIRED_MEMBERS
from kestrel.cluster.etcd.retirement import RetiredHosts

from tests.cluster.etcd.test_etcd_members import crash, kept_aside, start_hosts, wait_until_waiting
from tests.cluster.restore.test_grown_cluster import with_added_hosts
from tests.cluster.restore.test_replaced_catalog import (
    NEW,
    OLD,
    assert_that_a_restore_is_refused,
    batches,
    ingest,
    paused,
    restore_beside_stand_ins,
    stand_ins,
    start_and_back_up,
    take_away,
    until,
    wait_for_nodes_on,
)
from tests.known.marks import known_but_not_run


def test_neither_side_of_a_cut_is_restored_unasked_and_the_members_go_on(start_cluster, tmp_path):
    cluster = start_and_back_up(start_cluster, 5, tmp_path)
    with paused(cluster, OLD):
        assert_that_a_restore_is_refused(cluster, tmp_path / "backup", NEW[0], OLD)
        take_away(cluster, *NEW)
    assert_that_a_restore_is_refused(cluster, tmp_path / "backup", OLD[0], NEW)
    assert_that_a_restore_is_refused(with_added_hosts(cluster, 5, 6), tmp_path / "backup", OLD[0], NEW)
    for command in ("etcd", "write-off"), ("restore", tmp_path / "backup", "--overwrite", "--without"):
        refused = cluster.kestrel(*command, *NEW, check=False)
        assert refused.returncode == 3 and "give another machine its name" in refused.stderr
    wait_for_nodes_on(cluster, OLD)
    ingest(cluster, "after", 0)
    assert batches(cluster) == ["after"]


def test_nor_after_a_replacement_that_was_cut_short(start_cluster, tmp_path):
    """Each host then has all four as members."""
    cluster = start_and_back_up(start_cluster, 4, tmp_path)
    catalog = connect(cluster.config, patience=120)
    move = {"hosts": ["host0", "host1", "host3"], "move": ["host2", "host3"]}
    catalog.put(DESIRED_MEMBERS, catalog.get(DESIRED_MEMBERS).value | move)
    until(lambda: all(len(EtcdDisk(cluster.config, host).report().members) == 4 for host in OLD))
    for here, there in ((["host2", "host3"], OLD[:2]), (OLD[:2], ["host2", "host3"])):
        with paused(cluster, there):
            assert_that_a_restore_is_refused(cluster, tmp_path / "backup", here[0], there)


@pytest.mark.parametrize("hosts", [2, 3])
def test_one_dead_seat_needs_a_stand_in_which_leaves_its_orphans_awaited(start_cluster, tmp_path, hosts):
    cluster, dead = start_cluster(hosts, lease_seconds=4), f"host{hosts - 1}"
    ingest(cluster, "saved", 0)
    cluster.kestrel("backup", tmp_path / "backup")
    crash(cluster, dead)
    assert_that_a_restore_is_refused(cluster, tmp_path / "backup", "host0", [dead])
    with stand_ins(cluster, [dead]):
        cluster.kestrel("restore", tmp_path / "backup", "--overwrite")
        wait_for_nodes_on(cluster, OLD[: hosts - 1])
        refused = cluster.kestrel("run", "d", "--job=night", check=False)
        assert refused.returncode == 7 and f"not every node of {dead} has been up" in refused.stderr
        assert batches(cluster) == ["saved"]


def test_a_replaced_machine_starts_nothing_beside_a_disk_from_before_the_restore(start_cluster, tmp_path):
    cluster = start_and_back_up(start_cluster, 3, tmp_path)
    crash(cluster, "host0", "host1")
    for folder in ("host1", "node1"):
        shutil.copytree(cluster.dir / folder, tmp_path / folder, ignore=shutil.ignore_patterns("*.tmp"))
    start_hosts(cluster, "host1")
    restore_beside_stand_ins(cluster, tmp_path / "backup", "host2", ["host0"])
    crash(cluster, "host1", "host2")
    for folder in ("host1", "node1"):
        shutil.rmtree(cluster.dir / folder)
        shutil.move(tmp_path / folder, cluster.dir / folder)
    start_hosts(cluster, "host0", "host1")
    wait_until_waiting(cluster, OLD[:2], "waits for host2")
    assert not any(report.is_running for report in ask_hosts(cluster.config).values())
    start_hosts(cluster, "host2")
    until(lambda: kept_aside(cluster, "host0") and kept_aside(cluster, "host1"))


def test_retired_hosts_cannot_restore_by_themselves_and_are_not_needed(start_cluster, tmp_path):
    """They were down when they were drained, so their own disks know nothing of it."""
    cluster = start_and_back_up(start_cluster, 5, tmp_path)
    crash(cluster, *NEW)
    for node in ("node3", "node4"):
        cluster.kestrel("drain", node)
    until(lambda: all(RetiredHosts(cluster.config, host).read() == NEW for host in OLD))
    crash(cluster, *OLD)
    start_hosts(cluster, *NEW)
    until(lambda: len(ask_hosts(cluster.config)) == 2)
    assert_that_a_restore_is_refused(cluster, tmp_path / "backup", NEW[0], OLD)

    crash(cluster, *NEW)
    start_hosts(cluster, "host0")  # The only disk that is left to tell who was retired.
    until(lambda: ask_hosts(cluster.config, ["host0"]))
    with stand_ins(cluster, OLD[1:]):
        assert "is restored." in cluster.kestrel("restore", tmp_path / "backup", "--overwrite").stdout


def test_the_members_of_a_backup_keep_their_seats(start_cluster, tmp_path):
    cluster, staying = start_and_back_up(start_cluster, 4, tmp_path), ["host0", "host1", "host3"]
    until(lambda: not cluster.kestrel("etcd", "replace", "host2", "host3", check=False).returncode)
    cluster.kestrel("drain", "node2")
    crash(cluster, "host2")
    until(lambda: all(RetiredHosts(cluster.config, host).read() == ["host2"] for host in staying))
    until(lambda: all("host2" not in EtcdDisk(cluster.config, host).report().members for host in staying))
    refused = cluster.kestrel("restore", tmp_path / "backup", "--overwrite", check=False)
    assert refused.returncode == 7 and "host2 may hold a catalog" in refused.stderr


def test_drained_members_keep_their_seats(start_cluster, tmp_path):
    cluster = start_and_back_up(start_cluster, 5, tmp_path)
    for node in ("node0", "node1", "node3"):
        cluster.kestrel("drain", node)
    until(lambda: all("host3" in (RetiredHosts(cluster.config, host).read() or ()) for host in NEW))
    with paused(cluster, OLD):
        assert_that_a_restore_is_refused(cluster, tmp_path / "backup", NEW[1], OLD)


@known_but_not_run("any node that joins clears the mark of its name")
def test_a_node_with_an_empty_disk_leaves_its_old_disk_awaited(start_cluster, tmp_path):
    cluster = start_cluster(2, lease_seconds=4)
    cluster.kestrel("backup", tmp_path / "backup")
    ingest(cluster, "newer", 0)
    crash(cluster, *OLD[:2])
    for node in cluster.config.nodes.values():
        node.dir.rename(tmp_path / node.name)
    cluster.kestrel("restore", tmp_path / "backup", "--overwrite")
    cluster.up()
    ingest(cluster, "today", 100)
    assert cluster.kestrel("run", "d", "--job=night", check=False).returncode == 7
