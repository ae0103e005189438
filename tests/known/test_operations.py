"""Rotations, restores, moves of etcd's members and added hosts that go wrong."""

import shutil
import tempfile
from dataclasses import replace

from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.errors import InputError

from tests.cluster.etcd.test_etcd_members import crash, start_hosts, voters
from tests.cluster.restore.test_replaced_catalog import wait_for_nodes_on
from tests.conftest import Cluster
from tests.known.marks import known, known_but_not_run
from tests.known.waiting import comes_true


def succeeds(cluster: Cluster, *arguments) -> bool:
    return not cluster.kestrel(*arguments, check=False).returncode


@known_but_not_run("a supervisor takes the missed member's old certificate for a refusal of its own")
def test_a_member_that_runs_through_a_rotation_is_one_host_that_is_down(start_cluster, tmp_path):
    cluster, missed = start_cluster(3), Cluster(tmp_path)
    cluster.down()
    # With secrets and a run folder of its own, the host is out of the rotation's reach, as on another machine.
    shutil.copytree(cluster.dir / "secrets", tmp_path / "secrets")
    with tempfile.TemporaryDirectory() as run_dir:
        replace(
            cluster.config, path=missed.file, settings=replace(cluster.config.settings, run_dir=run_dir)
        ).save()
        start_hosts(missed, "host2")
        try:
            start_hosts(cluster, "host0", "host1")
            cluster.wait_for(lambda status: len(voters(status)) == 3)
            crash(cluster, "host0", "host1")
            cluster.kestrel("rotate", cluster.dir)
            start_hosts(cluster, "host0", "host1")
            assert comes_true(lambda: succeeds(cluster, "etcd", "vouch", "host0", "host1"))
            comes_true(lambda: succeeds(cluster, "jobs"))
            cluster.kestrel("jobs")
        finally:
            crash(missed, "host2")


@known("a folder that has any key of an authority ignores the certificate that it was issued")
def test_a_machine_uses_what_it_was_issued_although_it_has_the_revoked_key(init, tmp_path):
    office, machine = init(3), Cluster(tmp_path / "machine")
    shutil.copytree(office.dir, machine.dir)
    office.kestrel("rotate", office.dir)
    office.kestrel("issue", office.dir, tmp_path / "issued", "--host", "host0")
    shutil.copytree(tmp_path / "issued", machine.dir, dirs_exist_ok=True)
    assert machine.config.secrets.is_issued


@known_but_not_run("`etcd replace` notes the new member, and then cannot remove the last voter")
def test_a_try_to_replace_the_only_member_does_not_block_adding_one(start_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.kestrel("backup", tmp_path / "backup")
    crash(cluster, "host1", "host2")
    cluster.kestrel("restore", tmp_path / "backup", "--without=host1", "--without=host2")
    start_hosts(cluster, "host1", "host2")
    assert comes_true(lambda: len(ask_hosts(cluster.config, ["host1", "host2"])) == 2)
    cluster.kestrel("etcd", "replace", "host0", "host1", check=False)
    cluster.kestrel("etcd", "add", "host2")


@known_but_not_run("a member whose address is not in the cluster file is taken for a host's name")
def test_a_member_at_an_unknown_address_does_not_crash_the_client(start_cluster):
    """So it is for a client with the file from before `add-host`, and for all once a host has a new address."""
    cluster = start_cluster(3)
    config = cluster.config
    config.hosts["host2"] = replace(config.hosts["host2"], address="127.0.0.2")
    replace(config, path=(file := cluster.dir / "moved.toml")).save()
    client = Cluster(cluster.dir, {"KESTREL_CLUSTER": str(file)})
    done = client.kestrel("etcd", "ctl", "member", "list", check=False)
    assert done.returncode in (0, InputError.exit_code), done.stderr


@known_but_not_run("a batch that was ingested again does not stand in for its orphan")
def test_an_adopted_result_finds_its_batch_although_that_was_ingested_again(start_rig, tmp_path):
    rig = start_rig(3)
    rig.kestrel("backup", tmp_path / "backup")
    ingest = ("ingest", "cards", rig.parquet(100), "--batch=monday")
    rig.kestrel(*ingest)
    rig.kestrel("run", "cards", "--job=night", "--scores")
    rig.kestrel("restore", tmp_path / "backup", "--overwrite")
    wait_for_nodes_on(rig.cluster, list(rig.config.hosts))
    rig.kestrel(*ingest)
    rig.kestrel("orphans", "adopt", "--all")
    rig.kestrel("export", "night", tmp_path / "export")
    rig.kestrel("verify", "night")


@known("`add-host` only ever joins a copyset that exists")
def test_a_cluster_that_grows_from_five_hosts_to_twelve_forms_more_copysets(init):
    cluster = init(5)
    cluster.kestrel("add-host", cluster.dir, *(f"host{number}=127.0.0.1" for number in range(5, 12)))
    assert len(set(map(cluster.config.copyset, cluster.config.hosts))) > 1


@known_but_not_run("a node gives only what it holds above the mean of all racks")
def test_an_empty_host_in_the_larger_of_two_racks_is_given_files(start_rig):
    rig = start_rig(5, None, "--racks=2", maintenance_seconds=0.5)
    for node in ("node3", "node4"):  # That leaves two hosts in the first rack, and one in the second.
        rig.kestrel("drain", node)
    for number in range(10):
        rig.client.ingest("cards", rig.points(20_000, 20_000 * number, dim=192))
    rig.kestrel("drain", "node4", "--undo")
    assert comes_true(lambda: any(name.endswith(".parquet") for name in rig.on_disk("node4")))
