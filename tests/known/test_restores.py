"""What a restore loses of an ingest that was repeated."""

import pytest
from kestrel.cluster.catalog import keys

from tests.cluster.restore.test_across_a_restore import restore
from tests.cluster.restore.test_order_of_orphans import add, names, wait_for_labels
from tests.known.marks import known_but_not_run


@pytest.fixture(scope="module")
def restored(start_module_rig):
    """The backup predates every batch. The labels of the dataset `old` are as 0.3 wrote them."""
    rig = start_module_rig(2)
    rig.kestrel("backup", rig.folder / "backup")
    folders = {name: add(rig, "old", name) for name in "ab"}
    for model in (None, "v1"):
        rig.client.ingest("named", rig.points(20), batch="a", model=model)
    restore(rig)
    wait_for_labels(rig)
    for name, folder in folders.items():
        label = rig.etcd.get(keys.label(folder))
        label.value["records"][keys.batch("old", name)]["ordinal"] = []
        rig.etcd.put(label.key, label.value)
    add(rig, "old", "a")
    rig.kestrel("orphans", "adopt", folders["b"])
    rig.kestrel("orphans", "adopt", "--all")
    return rig


@known_but_not_run("such an orphan has no ordinal to give")
def test_a_repeated_ingest_takes_the_place_of_an_orphan_of_0_3(restored):
    assert names(restored, "old") == "ab"


@known_but_not_run("the labels on the disks keep the batch's first record")
def test_a_model_that_a_repeated_ingest_named_outlives_a_restore(restored):
    assert [batch.model for batch in restored.client.batches("named")] == ["v1"]


@known_but_not_run("only the catalog learns that the batch was kept, and the disks report its drop again")
def test_a_batch_that_was_kept_after_a_restore_is_not_called_dropped_after_the_next(start_rig):
    rig = start_rig(2)
    folder = add(rig, "cards", "a")
    rig.client.run("cards", "holds-the-files", 3)
    rig.kestrel("backup", rig.folder / "backup")
    rig.client.drop("cards", "a")
    rig.until(lambda: all((node.dir / "removed" / folder).exists() for node in rig.config.nodes.values()))
    restore(rig)
    rig.until(lambda: not rig.etcd.list(keys.UNHEARD))
    assert "Kept" in rig.kestrel("orphans", "adopt", folder).stdout
    rig.kestrel("backup", rig.folder / "backup")
    restore(rig)
    rig.kestrel("run", "cards", "--job=later", "--k=3")
