"""After a restore, a live batch with an orphan's name and points does not always stand for it."""

from kestrel import errors

from tests.cluster.restore.test_replaced_catalog import wait_for_nodes_on


def test_an_orphan_stays_for_its_result_and_outlasts_its_revived_predecessor(start_rig, tmp_path):
    rig = start_rig(2)
    loans = rig.points(100).append_column("card", [range(100)])
    dropped = rig.client.ingest("loans", loans, batch="monday", keep="card").folder
    rig.client.run("loans", "before", 3)
    rig.kestrel("backup", tmp_path / "backup")
    rig.client.drop("loans", "monday")
    successor = rig.client.ingest("loans", loans, batch="monday", keep="card").folder
    rig.until(lambda: (rig.config.nodes["node0"].dir / "removed" / dropped).exists())
    ingest = ("ingest", "cards", rig.parquet(100), "--batch=monday")
    rig.kestrel(*ingest)
    result = rig.client.run("cards", "night", 3).record.folder
    rig.until(lambda: (rig.config.nodes["node0"].dir / "labels" / f"{result}.sealed").exists())

    rig.kestrel("restore", tmp_path / "backup", "--overwrite")
    wait_for_nodes_on(rig.cluster, list(rig.config.hosts))
    rig.kestrel(*ingest)
    for command in (("adopt", "--all"), ("discard", successor)):
        assert rig.kestrel("orphans", *command, check=False).returncode == errors.ConflictError.exit_code
    rig.client.drop("loans", "monday")
    rig.kestrel("orphans", "adopt", "--all")
    assert [batch.folder for batch in rig.client.batches("loans")] == [successor]
    rig.wait_for_a_collection("node0")
    rig.kestrel("verify", "night", "--here")
