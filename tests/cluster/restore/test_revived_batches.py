"""A backup's word that a batch is dead does not outlast a later catalog in which it lived."""

from kestrel.cluster.catalog import keys, pins

from tests.cluster.restore.test_across_a_restore import wait_for_workers


def test_the_latest_backup_deletes_no_batch_that_an_older_one_brought_back(start_rig):
    def restore(name):
        rig.kestrel("restore", rig.folder / name, "--overwrite")
        rig.cluster.up()
        wait_for_workers(rig, 2)
        rig.until(lambda: not rig.etcd.list(keys.UNHEARD))

    rig = start_rig(2, repair_after_seconds=1000)
    folder = rig.client.ingest("cards", rig.points(100), batch="b").folder
    rig.until(rig.is_settled)
    rig.kestrel("backup", rig.folder / "older")
    rig.kill("node0"), rig.kill("node1")
    rig.client.drop("cards", "b")
    pins.purge_dropped(rig.etcd)
    assert rig.etcd.get(keys.discarded(folder))
    rig.kestrel("backup", rig.folder / "latest")

    restore("older")
    assert [batch.folder for batch in rig.client.batches("cards")] == [folder]
    restore("latest")
    assert all(rig.on_disk(node) for node in rig.config.nodes)
    rig.kestrel("orphans", "adopt", folder)
    assert len(rig.client.run("cards", "night", 2)) == 100
