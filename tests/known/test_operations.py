"""Rotations, restores, moves of etcd's members and added hosts that go wrong."""

from tests.cluster.restore.test_replaced_catalog import wait_for_nodes_on
from tests.known.marks import known_but_not_run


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
