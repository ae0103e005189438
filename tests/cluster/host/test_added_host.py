"""Those whose cluster file lacks a host still see what happens to it."""

import copy
from dataclasses import replace

from kestrel.cluster import web

from tests.cluster.etcd.test_etcd_members import crash, start_hosts
from tests.cluster.restore.test_grown_cluster import with_added_hosts
from tests.cluster.restore.test_replaced_catalog import OLD, until, wait_for_nodes_on


def without_its_last_host(cluster):
    """The same cluster, by the file of a client that was issued its folder before that host came."""
    client, config = copy.copy(cluster), cluster.config
    client.file = cluster.dir / "earlier.toml"
    client.env = cluster.env | {"KESTREL_CLUSTER": str(client.file)}
    config.hosts.popitem()
    config.nodes.popitem()
    replace(config, path=client.file).save()
    return client


def test_a_client_sees_a_member_of_etcd_on_a_host_that_its_file_lacks(start_cluster, tmp_path):
    cluster = start_cluster(4)
    client = without_its_last_host(cluster)
    until(lambda: not cluster.kestrel("etcd", "replace", "host0", "host3", check=False).returncode)
    until(lambda: "host3" in client.kestrel("etcd", "ctl", "member", "list", check=False).stdout)
    until(lambda: not client.kestrel("backup", tmp_path / "backup", check=False).returncode)
    crash(cluster, "host3")
    members = client.wait_for(lambda status: status["etcd"])
    assert [member["healthy"] for member in members if member["host"] == "host3"] == [False]


def test_the_first_hosts_raise_the_alert_for_the_failing_disk_of_an_added_one(start_cluster, tmp_path):
    old = start_cluster(3)
    new, node = with_added_hosts(old, 3), old.config.nodes["node0"]
    (failpoints := tmp_path / "failpoints").mkdir()
    new.env |= {"KESTREL_FAILPOINTS": str(failpoints)}
    start_hosts(new, "host3")

    def metrics() -> list[str]:
        page = web.fetch(old.config, (node.address, node.metrics_port), "/metrics/cluster", timeout=60)
        return page.splitlines()

    try:
        wait_for_nodes_on(new, [*OLD, "host3"])
        (draft := tmp_path / "draft").write_text("always error")
        draft.rename(failpoints / "disk.proof")
        new.wait_for(lambda status: status["nodes"][-1]["state"] == "failing")
        until(lambda: "kestrel_nodes_failing 1.0" in metrics())
    finally:
        crash(new, "host3")
