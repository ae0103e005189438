"""Steps that are allowed, and after which two catalogs can both acknowledge. See journal/designs/seats.md."""

from kestrel.cluster.etcd.disk import ask_hosts

from tests.cluster.etcd.test_etcd_members import crash, start_hosts
from tests.cluster.restore.test_grown_cluster import with_added_hosts
from tests.cluster.restore.test_replaced_catalog import NEW, OLD, take_away, until, wait_for_nodes_on
from tests.known.marks import known_but_not_run


@known_but_not_run("a host that was retired while it was down does not know")
def test_retired_hosts_cannot_restore_by_themselves(start_cluster, tmp_path):
    cluster = start_cluster(5, lease_seconds=4)
    crash(cluster, *NEW)
    for node in ("node3", "node4"):
        cluster.kestrel("drain", node)
    cluster.kestrel("etcd", "write-off", *NEW)
    cluster.kestrel("backup", backup := tmp_path / "backup")
    take_away(cluster, *OLD)
    start_hosts(cluster, *NEW)
    until(lambda: len(ask_hosts(cluster.config)) == 2)
    cluster.kestrel("etcd", "write-off", *OLD)
    assert cluster.kestrel("restore", backup, "--name=host3", "--without", *OLD, check=False).returncode


@known_but_not_run("a restore by an older file would not know of them")
def test_added_hosts_never_make_a_majority(start_cluster):
    new = with_added_hosts(old := start_cluster(3, lease_seconds=4), 3, 4)
    crash(old, *OLD)
    start_hosts(new, *OLD, *NEW)
    try:
        wait_for_nodes_on(new, [*OLD, *NEW])
        until(lambda: not new.kestrel("etcd", "replace", "host0", "host3", check=False).returncode)
        assert new.kestrel("etcd", "replace", "host1", "host4", check=False).returncode == 3
    finally:
        crash(new, *OLD, *NEW)
