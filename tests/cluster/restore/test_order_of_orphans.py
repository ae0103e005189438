"""An adopted batch gets back its place, whichever release ingested it, and into whichever catalog."""

import shutil

import pytest
from kestrel.cluster.catalog import keys
from kestrel.cluster.config import CATALOG_ID_FILE

from tests.cluster.restore.test_across_a_restore import restore
from tests.known.marks import known


def names(rig, dataset: str) -> str:
    return "".join(batch.name for batch in rig.client.batches(dataset))


def add(rig, dataset: str, name: str) -> str:
    return rig.client.ingest(dataset, rig.points(20, ord(name)), batch=name).folder


def at(second: int) -> str:
    return f"2020-01-01T00:00:0{second}+00:00"


def forget_ordinal(rig, dataset: str, name: str, **fields) -> None:
    """Leaves the catalog as it would be had 91b70f1 recorded the batch."""
    record = rig.etcd.get(keys.batch(dataset, name))
    rig.etcd.delete(keys.recent(dataset, record.value["folder"]))
    rig.etcd.put(record.key, record.value | {"ordinal": []} | fields)


def wait_for_labels(rig) -> None:
    rig.until(lambda: not rig.etcd.list(keys.UNHEARD))
    for node in [*rig.config.nodes] * 2:  # Its first pass reports the labels once more.
        rig.wait_for_a_collection(node)


@pytest.fixture(scope="module")
def upgraded(start_module_rig):
    """The backup has `a`. The records of the batches with capital letters are as a client of 91b70f1 left them."""
    rig = start_module_rig(2)
    seconds = {"mixed": {"B": 1, "c": 2, "D": 3}, "tied": {"b": 1, "C": 1, "D": 2}}
    seconds |= {"twice": {"B": 1, "C": 2, "D": 3}, "slow": {"B": 2, "C": 1}}
    for dataset in seconds:
        add(rig, dataset, "a")
    rig.kestrel("backup", rig.folder / "backup")
    folders = {(dataset, name): add(rig, dataset, name) for dataset in seconds for name in seconds[dataset]}
    restore(rig)
    wait_for_labels(rig)
    for (dataset, name), folder in folders.items():
        label = rig.etcd.get(keys.label(folder))
        record = label.value["records"][keys.batch(dataset, name)]
        record["ingested_at"] = at(seconds[dataset][name])
        record["ordinal"] *= name.islower()
        if (dataset, name) == ("twice", "C"):  # Its holders have saved the label again since an adoption.
            record["ordinal"] = [0, 0, 1, 1]
        rig.etcd.put(label.key, label.value)
    add(rig, "mixed", "E"), forget_ordinal(rig, "mixed", "E")
    add(rig, "mixed", "f")
    rig.kestrel("orphans", "adopt", "--all")
    return rig, folders


def test_batches_of_two_releases_keep_their_order(upgraded):
    assert names(upgraded[0], "mixed") == "aBcDEf"


def test_what_an_earlier_adoption_left_in_some_labels_changes_no_order(upgraded):
    assert names(upgraded[0], "twice") == "aBCD"


@known("their labels have no other order")
def test_a_slow_clock_of_an_earlier_release_does_not_reorder_orphans(upgraded):
    assert names(upgraded[0], "slow") in ("a", "aBC")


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


@pytest.fixture(scope="module")
def restored_twice(start_module_rig):
    """The second backup was taken beside the orphans of the first restore. Capitals are as in `upgraded`."""
    rig = start_module_rig(2)
    rig.kestrel("backup", rig.folder / "backup")
    first = {"new": "a", "old": "A", "both": "A", "unseen": "A", "adopted": "C"}
    folders = {(dataset, name): add(rig, dataset, name) for dataset, name in first.items()}
    folders["adopted", "A"] = add(rig, "adopted", "A")
    restore(rig)
    rig.until(lambda: not rig.etcd.list(keys.UNHEARD))
    for dataset in ("new", "old", "unseen"):
        add(rig, dataset, "B"), forget_ordinal(rig, dataset, "B")
    add(rig, "both", "b")
    rig.etcd.delete(keys.stray(folders["unseen", "A"]))  # As if its holders had been down all the while.
    rig.kestrel("backup", rig.folder / "backup")
    folders |= {(dataset, "C"): add(rig, dataset, "C") for dataset in ("new", "old", "both", "unseen")}
    restore(rig)
    wait_for_labels(rig)
    rig.kestrel("orphans", "adopt", folders.pop(("adopted", "A")))
    forget_ordinal(rig, "adopted", "A", ingested_at=at(0))
    for (dataset, name), folder in folders.items():
        label = rig.etcd.get(keys.label(folder))
        record = label.value["records"][keys.batch(dataset, name)]
        record["ordinal"] *= name.islower()
        record |= {} if name == "C" else {"ingested_at": at(1)}
        rig.etcd.put(label.key, label.value)
    return rig, folders, rig.kestrel("orphans", "adopt", "--all").stdout


@pytest.mark.parametrize(("dataset", "order"), [("new", "aBC"), ("old", "ABC"), ("both", "AbC")])
def test_an_orphan_precedes_a_later_batch_of_a_backup_that_was_taken_beside_it(
    restored_twice, dataset, order
):
    assert names(restored_twice[0], dataset) == order


def test_what_an_earlier_release_adopted_does_not_pass_for_a_later_ingest(restored_twice):
    assert names(restored_twice[0], "adopted") == "AC"


def test_an_order_that_nothing_proves_and_the_clocks_deny_is_left_to_the_operator(restored_twice):
    rig, folders, said = restored_twice
    assert names(rig, "unseen") == "B" and "It would follow B" in said
    rig.kestrel("orphans", "adopt", *(folders["unseen", name] for name in "AC"))
    assert names(rig, "unseen") == "BAC"
