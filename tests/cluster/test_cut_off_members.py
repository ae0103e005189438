"""What members still do that were only cut off, and yet were named in a restore's `--without`.

The tests share one cluster, and the last of them changes it.
"""

import pytest
from kestrel.cluster.etcd import connect_to

from tests.cluster.test_etcd_members import start_hosts
from tests.cluster.test_replaced_catalog import (
    NEW,
    OLD,
    OUT_OF_REACH,
    try_ingest,
    wait_for_nodes_on,
    wake_members_that_were_only_cut_off,
)


@pytest.fixture(scope="module")
def cut_off(start_module_cluster, tmp_path_factory):
    """Both catalogs have the batch `saved`, and the restored one has acknowledged `after` too."""
    cluster = start_module_cluster(5, lease_seconds=4)
    wake_members_that_were_only_cut_off(cluster, tmp_path_factory.mktemp("restore"))
    wait_for_nodes_on(cluster, OLD)
    return cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="reads go on while two hosts are silent")
def test_they_list_nothing_that_is_out_of_date(cut_off):
    reply = cut_off.kestrel("batches", "d", check=False)
    assert reply.returncode or "after" in reply.stdout


def test_they_give_up_no_files_that_the_restored_catalog_may_need(cut_off):
    """Only they hold the batch. The other two commands are refused before they look for what they name."""
    commands = [("drop", "d", "saved"), ("delete", "night"), ("orphans", "discard", "--all")]
    for child in [cut_off.popen(*command) for command in commands]:
        _, said = child.communicate()
        assert child.returncode == 7 and OUT_OF_REACH in said, child.args
    assert connect_to(cut_off.config, OLD, patience=120).get("batches/d/saved")


def test_they_read_of_the_restore_on_the_disks_of_hosts_that_have_stopped_on_this_machine(cut_off, tmp_path):
    for host in NEW:
        (cut_off.dir / host).symlink_to(f"{host}-away")
    try:
        assert try_ingest(cut_off, tmp_path, OUT_OF_REACH).returncode == 7
    finally:
        for host in NEW:
            (cut_off.dir / host).unlink()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one silent host must not stop them")
def test_they_acknowledge_nothing_beside_a_host_of_the_restore_whose_disk_was_emptied(cut_off, tmp_path):
    cut_off.wipe("node3")
    start_hosts(cut_off, NEW[0])
    wait_for_nodes_on(cut_off, [*OLD, NEW[0]])
    assert try_ingest(cut_off, tmp_path, OUT_OF_REACH).returncode
