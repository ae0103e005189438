"""An adopted batch gets back its place, whichever release ingested it, and into whichever catalog."""

import shutil

import pytest
from kestrel.cluster.catalog import keys
from kestrel.cluster.config import CATALOG_ID_FILE

from tests.cluster.restore.test_across_a_restore import restore
from tests.known.marks import known_but_not_run


def names(rig, dataset: str) -> str:
    return "".join(batch.name for batch in rig.client.batches(dataset))


def add(rig, dataset: str, name: str) -> str:
    return rig.client.ingest(dataset, rig.points(20, ord(name)), batch=name).folder


@pytest.fixture(scope="module")
def upgraded(start_module_rig):
    """The backup has `a`. The records of the batches with capital letters are as a client of 91b70f1 left them."""
    rig = start_module_rig(2)
    seconds = {"mixed": {"B": 1, "c": 2, "D": 3}, "tied": {"b": 1, "C": 1, "D": 2}}
    seconds["twice"] = {"B": 1, "C": 2, "D": 3}
    for dataset in seconds:
        add(rig, dataset, "a")
    rig.kestrel("backup", rig.folder / "backup")
    folders = {(dataset, name): add(rig, dataset, name) for dataset in seconds for name in seconds[dataset]}
    restore(rig)
    rig.until(lambda: not rig.etcd.list(keys.UNHEARD))
    for node in [*rig.config.nodes] * 2:  # Its first pass reports the labels once more.
        rig.wait_for_a_collection(node)
    for (dataset, name), folder in folders.items():
        label = rig.etcd.get(keys.label(folder))
        record = label.value["records"][keys.batch(dataset, name)]
        record["ingested_at"] = f"2020-01-01T00:00:0{seconds[dataset][name]}+00:00"
        record["ordinal"] *= name.islower()
        if (dataset, name) == ("twice", "C"):  # Its holders have saved the label again since an adoption.
            record["ordinal"] = [0, 0, 1, 1]
        rig.etcd.put(label.key, label.value)
    rig.etcd.delete(keys.recent("mixed", add(rig, "mixed", "E")))
    record = rig.etcd.get(keys.batch("mixed", "E"))
    rig.etcd.put(record.key, record.value | {"ordinal": []})
    add(rig, "mixed", "f")
    rig.kestrel("orphans", "adopt", "--all")
    return rig, folders


def test_batches_of_two_releases_keep_their_order(upgraded):
    assert names(upgraded[0], "mixed") == "aBcDEf"


def test_what_an_earlier_adoption_left_in_some_labels_changes_no_order(upgraded):
    assert names(upgraded[0], "twice") == "aBCD"


def test_those_that_tie_are_left_to_be_named_and_so_are_the_later_ones(upgraded):
    rig, folders = upgraded
    assert names(rig, "tied") == "a"
    rig.kestrel("orphans", "adopt", *(folders["tied", name] for name in "CbD"))
    assert names(rig, "tied") == "aCbD"


def test_a_batch_of_a_catalog_that_was_founded_anew_follows_the_backups(start_rig):
    rig = start_rig(2)
    for number in range(500):  # So that the new catalog does not soon reach these revisions.
        rig.etcd.put("test", number)
    add(rig, "cards", "a")
    rig.kestrel("backup", rig.folder / "backup")
    rig.cluster.down()
    for node in rig.config.nodes.values():
        shutil.rmtree(rig.config.hosts[node.host].dir / "etcd")
        (node.dir / CATALOG_ID_FILE).unlink()
    rig.kestrel("etcd", "found")
    rig.cluster.up()
    rig.kestrel("ingest", "cards", rig.parquet(20), "--batch=b")
    restore(rig)
    rig.kestrel("orphans", "adopt", "--all")
    assert names(rig, "cards") == "ab"


@known_but_not_run("only the last restore is known when a batch without an ordinal is placed")
def test_an_orphan_precedes_a_later_batch_of_a_backup_that_was_taken_beside_it(start_rig):
    rig = start_rig(2)
    rig.kestrel("backup", rig.folder / "backup")
    add(rig, "cards", "a")
    restore(rig)
    rig.etcd.delete(keys.recent("cards", add(rig, "cards", "B")))
    record = rig.etcd.get(keys.batch("cards", "B"))
    rig.etcd.put(record.key, record.value | {"ordinal": []})
    rig.kestrel("backup", rig.folder / "backup")
    restore(rig)
    rig.kestrel("orphans", "adopt", "--all")
    assert names(rig, "cards") == "aB"
