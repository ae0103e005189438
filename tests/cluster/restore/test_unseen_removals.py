"""What was removed while its holders were down does not come back with `adopt --all`."""

import itertools
from dataclasses import replace

from kestrel.cluster.catalog import keys
from kestrel.cluster.restore import twins
from kestrel.cluster.restore.removals import Removals

from tests.cluster.restore.test_across_a_restore import restore
from tests.files import find_files


def test_a_removal_that_no_holder_saw_is_not_undone_unasked(start_rig):
    def everywhere(pattern: str, count: int) -> None:
        rig.until(lambda: len(find_files(rig.cluster.dir, f"node*/{pattern}")) == count)

    rig = start_rig(3, repair_after_seconds=1000)
    rig.kestrel("drain", "node2")  # So that it holds nothing.
    rig.kestrel("backup", rig.folder / "backup")
    batch = rig.client.ingest("cards", rig.points(100), batch="b").folder
    result = rig.client.run("cards", "night", 2).record.folder
    for node, folder in itertools.product(("node0", "node1"), (batch, result)):
        rig.until((rig.config.nodes[node].dir / "labels" / f"{folder}.sealed").exists)
    rig.kill("node0"), rig.kill("node1")
    for _ in range(3):  # Each pass over the labels clears the bait, and then looks at the catalog.
        (bait := rig.config.nodes["node2"].dir / "labels" / "bait.sealed").parent.mkdir(exist_ok=True)
        bait.touch()
        everywhere("labels/bait.sealed", 0)
    rig.client.delete("night"), rig.client.drop("cards", "b")
    everywhere("removed/*", 2)

    restore(rig, nodes=0)
    rig.cluster.up()
    rig.until(lambda: not rig.etcd.list(keys.UNHEARD))
    said = rig.kestrel("orphans", "adopt", "--all").stdout
    assert "cards as dropped" in said and f"Left {result}" in said
    assert not rig.client.jobs() and not rig.client.datasets()

    rig.kestrel("orphans", "adopt", result)
    assert len(rig.client.result("night").to_arrow()) == 100
    everywhere(f"removed/{result}", 0)


def test_nor_is_the_discard_of_an_orphan_and_a_dead_twin_stands_for_none(start_rig):
    rig = start_rig(3, repair_after_seconds=1000)
    rig.kestrel("drain", "node2")
    rig.kestrel("backup", rig.folder / "backup")
    unwanted, wanted = (
        rig.client.ingest(name, rig.points(100), batch="b").folder for name in ("bad", "good")
    )
    restore(rig, nodes=0)
    rig.until(lambda: not rig.etcd.list(keys.UNHEARD))
    rig.client.ingest("good", rig.points(100), batch="b")
    rig.kill("node0"), rig.kill("node1")

    rig.client.drop("good", "b")
    assert not twins.was_dropped(rig.etcd, "good", wanted)
    rig.kestrel("orphans", "discard", unwanted, "--last-copy")
    rig.until((rig.config.nodes["node2"].dir / "removed" / unwanted).exists)
    restore(rig, nodes=0)
    rig.cluster.up()
    rig.until(lambda: not rig.etcd.list(keys.UNHEARD))
    assert f"Left {unwanted}" in rig.kestrel("orphans", "adopt", "--all").stdout
    assert [dataset.name for dataset in rig.client.datasets()] == ["good"]


def test_a_note_that_the_disk_refused_is_written_later(start_rig, tmp_path):
    rig = start_rig(1)
    removals = Removals(rig.etcd, node := replace(rig.config.nodes["node0"], dir=tmp_path))
    (obstacle := tmp_path / "removed").touch()
    removals.note("deleted", "adopted")
    removals.forget(["adopted"])
    obstacle.unlink()
    Removals(rig.etcd, node).note_drops(set(), 0)  # The node has joined again meanwhile.
    assert [path.name for path in find_files(tmp_path, "removed/*")] == ["deleted"]
