"""A restore goes without hosts that could run a catalog only once an operator has written them off."""

import json
import shutil
from functools import partial

import pytest
from kestrel.cluster import web
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import connect, write_offs
from kestrel.cluster.etcd.disk import EtcdDisk, ask_hosts
from kestrel.cluster.etcd.members import DESIRED_MEMBERS, members
from kestrel.cluster.etcd.retirement import RetiredHosts
from kestrel.errors import AccessDeniedError

from tests.cluster.etcd.test_etcd_members import crash, kept_aside, start_hosts, wait_until_waiting
from tests.cluster.restore.test_grown_cluster import with_added_hosts
from tests.cluster.restore.test_replaced_catalog import (
    NEW,
    OLD,
    assert_that_a_restore_is_refused,
    batches,
    bring_back,
    ingest,
    paused,
    restore_without,
    start_and_back_up,
    take_away,
    until,
    wait_for_nodes_on,
)


def test_neither_side_of_a_cut_is_restored_unasked_and_the_members_go_on(start_cluster, tmp_path):
    cluster = start_and_back_up(start_cluster, 5, tmp_path)
    with paused(cluster, OLD):
        assert_that_a_restore_is_refused(cluster, tmp_path / "backup", NEW[0], OLD)
        cluster.kestrel("etcd", "write-off", *OLD[:2])
        assert_that_a_restore_is_refused(cluster, tmp_path / "backup", NEW[0], OLD, named=OLD[2:])
        take_away(cluster, *NEW)
    for file in (cluster, with_added_hosts(cluster, 5, 6)):
        assert_that_a_restore_is_refused(file, tmp_path / "backup", OLD[0], NEW)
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


def test_a_write_off_is_for_silent_hosts_and_ends_when_they_answer_or_its_holders_restart(
    start_cluster, tmp_path
):
    cluster = start_and_back_up(start_cluster, 3, tmp_path)
    first, gone = cluster.config.hosts["host0"], OLD[1:]
    take_away(cluster, *gone)
    for refused, code in ((["host0"], 4), (["nobody"], 3), (["--cluster", cluster.dir / "read-only"], 11)):
        assert cluster.kestrel("etcd", "write-off", *gone, *refused, check=False).returncode == code
    reader = Config.load(cluster.dir / "read-only")
    with pytest.raises(AccessDeniedError):
        web.fetch(reader, (first.ip, first.port), write_offs.PATH, json.dumps(gone))
    assert_that_a_restore_is_refused(cluster, tmp_path / "backup", "host0", gone)

    cluster.kestrel("etcd", "write-off", *gone)
    bring_back(cluster, "host1")
    until(lambda: write_offs.written_off(ask_hosts(cluster.config, ["host0"])) == {"host2"})
    take_away(cluster, "host1")
    assert_that_a_restore_is_refused(cluster, tmp_path / "backup", "host0", gone, named=["host1"])

    crash(cluster, "host0")
    assert cluster.kestrel("etcd", "write-off", *gone, check=False).returncode == 7
    start_hosts(cluster, "host0")
    until(lambda: ask_hosts(cluster.config, ["host0"]))
    assert_that_a_restore_is_refused(cluster, tmp_path / "backup", "host0", gone)


def test_one_of_two_members_is_enough_to_need_a_write_off(start_cluster, tmp_path):
    """Each could be restored on, and gain a second member as the cluster grows."""
    cluster = start_and_back_up(start_cluster, 2, tmp_path)
    take_away(cluster, "host1")
    assert_that_a_restore_is_refused(cluster, tmp_path / "backup", "host0", ["host1"])
    restore_without(cluster, tmp_path / "backup", "host0", ["host1"])
    cluster.kestrel("datasets")


def test_one_host_needs_none_and_its_member_starts_nothing_beside_a_disk_from_before_the_restore(
    start_cluster, tmp_path
):
    """host0 was only cut off, and all the others had restarted."""
    cluster, others = start_and_back_up(start_cluster, 4, tmp_path), ["host1", "host2", "host3"]
    with paused(cluster, ["host0"]):
        crash(cluster, *others)
        for folder in ("host1", "node1"):
            shutil.copytree(cluster.dir / folder, tmp_path / folder, ignore=shutil.ignore_patterns("*.tmp"))
        start_hosts(cluster, *others)
        until(lambda: len(ask_hosts(cluster.config, others)) == 3)
        cluster.kestrel("restore", tmp_path / "backup", "--overwrite", "--name=host2", "--without=host0")
        wait_for_nodes_on(cluster, others)
        ingest(cluster, "after", 0)
        take_away(cluster, *others)
    shutil.rmtree(cluster.dir / "node1")
    for folder in ("host1", "node1"):
        shutil.move(tmp_path / folder, cluster.dir / folder)
    start_hosts(cluster, "host1")
    wait_until_waiting(cluster, ["host1"], "waits for host2")
    assert not ask_hosts(cluster.config, ["host1"])["host1"].is_running
    bring_back(cluster, "host2", "host3")
    until(lambda: kept_aside(cluster, "host0"))
    wait_for_nodes_on(cluster, list(cluster.config.hosts))
    assert batches(cluster) == ["after"]


def test_a_lone_member_that_a_later_restore_may_have_left_out_gains_no_second(start_cluster, tmp_path):
    """That restore may be running on host2 and host3, and the disk of host1 may have forgotten it."""
    cluster, away = start_and_back_up(start_cluster, 4, tmp_path), ["host2", "host3"]
    take_away(cluster, "host1", *away)
    restore_without(cluster, tmp_path / "backup", "host0", ["host1", *away])
    config = cluster.config
    bring_back(cluster, "host1", *away)
    until(lambda: len(reports := ask_hosts(config)) == 4 and not write_offs.written_off(reports))
    take_away(cluster, *away)
    refused = cluster.kestrel("etcd", "add", "host1", check=False)
    assert refused.returncode == 7 and "`kestrel etcd write-off host2 host3`" in refused.stderr

    catalog = connect(config, patience=120)  # As if host1 had been asked to join before the others went.
    catalog.put(DESIRED_MEMBERS, catalog.get(DESIRED_MEMBERS).value | {"hosts": OLD[:2]})
    wait_until_waiting(cluster, ["host1"], "`kestrel etcd write-off host2 host3`")
    assert members(config, catalog)["host1"].is_learner
    cluster.kestrel("etcd", "write-off", *away)
    wait_for_nodes_on(cluster, OLD[:2])
    ingest(cluster, "after", 0)


def test_no_word_allows_a_restore_on_retired_hosts_alone(start_cluster, tmp_path):
    """Members that come back wait for neither, and would start the old catalog."""
    cluster = start_and_back_up(start_cluster, 5, tmp_path)
    for node in ("node3", "node4"):
        cluster.kestrel("drain", node)
    until(lambda: all(RetiredHosts(cluster.config, host).read() == NEW for host in NEW))
    take_away(cluster, *OLD)
    cluster.kestrel("etcd", "write-off", *OLD)
    for founder, off, fresh in ("host3", OLD, "host0"), ("host0", OLD[1:], "host1"):
        command = "restore", tmp_path / "backup", f"--name={founder}", "--without", *off
        refused = cluster.kestrel(*command, check=False)
        assert refused.returncode == 3 and "two control hosts that are not drained" in refused.stderr
        start_hosts(cluster, fresh)  # With an empty disk.
        until(partial(ask_hosts, cluster.config, [fresh]))
    restore_without(cluster, tmp_path / "backup", "host0", OLD[2:])
    cluster.kestrel("datasets")
