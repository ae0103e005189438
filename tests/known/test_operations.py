"""Rotations, restores, moves of etcd's members and added hosts that go wrong."""

from tests.cluster.restore.test_replaced_catalog import wait_for_nodes_on
from tests.known.marks import known, known_but_not_run
from tests.known.waiting import comes_true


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
