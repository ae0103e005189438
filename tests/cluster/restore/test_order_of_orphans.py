"""An adopted batch gets back its place, whichever release ingested it, and into whichever catalog."""

import contextlib
import shutil

import pytest
from kestrel.cluster.catalog import keys
from kestrel.cluster.config import CATALOG_ID_FILE

from tests.cluster.catalog.stored import without_ids
from tests.cluster.restore.test_across_a_restore import restore


def names(rig, dataset: str) -> str:
    return "".join(batch.name for batch in rig.client.batches(dataset))


def add(rig, dataset: str, name: str) -> str:
    return rig.client.ingest(dataset, rig.points(20, sum(map(ord, name))), batch=name).folder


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


@contextlib.contextmanager
def out_of_sight(rig, *folders: str):
    """An ingest meanwhile sees no more of these orphans than if their holders were down."""
    labels = [label for folder in folders if (label := rig.etcd.get(keys.label(folder)))]
    for label in labels:
        rig.etcd.delete(label.key)
    yield
    for label in labels:
        rig.etcd.put(label.key, label.value)


def adopt(rig, folders: dict, dataset: str, order: str, **options):
    return rig.kestrel("orphans", "adopt", *(folders[dataset, name] for name in order), **options)


@pytest.fixture(scope="module")
def upgraded(start_module_rig):
    """The backup has `a`. The records of the batches without small letters are as a client of 91b70f1 left them.

    Its clock ran backwards. In the datasets that end in a batch's name, that batch was taken without ids.
    """
    rig = start_module_rig(2)
    later = {"mixed": "BcD", "slow": "BC", "twice": "BCD", "lone": "B", "ahead": "bCd", "taken": "BC"}
    later |= {"days": ["2026-03-02", "2026-03-01"], "beside-a": "bc", "resent-b": "b", "revived-a": "b"}
    first = {dataset: add(rig, dataset, "a") for dataset in later}
    for dataset in ("beside-a", "revived-a"):
        without_ids.rewrite(rig, dataset, "a", keyed_digest="a" * 32)
    rig.kestrel("backup", rig.folder / "backup")
    folders = {(dataset, name): add(rig, dataset, name) for dataset in later for name in later[dataset]}
    restore(rig)
    wait_for_labels(rig)
    for (dataset, name), folder in folders.items():
        label = rig.etcd.get(keys.label(folder))
        record = label.value["records"][keys.batch(dataset, name)]
        record["ingested_at"] = at(9 - later[dataset].index(name))
        record["ordinal"] *= name.islower()
        record["keyed_digest"] = "b" * 32 * dataset.endswith(f"-{name}")
        if (dataset, name) == ("twice", "C"):  # Its holders have saved the label again since an adoption.
            record["ordinal"] = [0, 0, 1, 1]
        rig.etcd.put(label.key, label.value)
    add(rig, "mixed", "E"), forget_ordinal(rig, "mixed", "E")
    add(rig, "mixed", "f"), add(rig, "resent-b", "c")
    rig.client.ingest("taken", rig.points(20, 1000), batch="B")
    rig.etcd.put(keys.removed(first["revived-a"]), True)  # As if it had been dropped to make way for `b`.
    return rig, folders, rig.kestrel("orphans", "adopt", "--all").stdout


@pytest.mark.parametrize(
    ("dataset", "given", "order"),
    [("mixed", "BcD", "aBcDEf"), ("slow", "BC", "aBC"), ("twice", "CBD", "aCBD")],
)
def test_orphans_whose_labels_lack_an_order_are_left_and_take_the_one_that_is_given(
    upgraded, dataset, given, order
):
    rig, folders, said = upgraded
    assert set(given).isdisjoint(names(rig, dataset)) and f"name the orphans of dataset {dataset}" in said
    adopt(rig, folders, dataset, given)
    assert names(rig, dataset) == order


@pytest.mark.parametrize(("dataset", "order"), [("lone", "aB"), ("days", "a2026-03-012026-03-02")])
def test_those_whose_places_are_proved_or_follow_from_their_names_are_adopted(upgraded, dataset, order):
    assert names(upgraded[0], dataset) == order


def test_the_order_that_is_given_holds_beside_a_later_batch_that_was_adopted_first(upgraded):
    rig, folders, _ = upgraded
    adopt(rig, folders, "ahead", "d"), adopt(rig, folders, "ahead", "Cb")
    assert names(rig, "ahead") == "aCbd"


def test_one_that_cannot_be_adopted_is_not_overtaken(upgraded):
    rig, folders, _ = upgraded
    assert "waits for it" in adopt(rig, folders, "taken", "BC", check=False).stderr
    rig.client.drop("taken", "B")
    adopt(rig, folders, "taken", "BC")
    assert names(rig, "taken") == "aBC"


def test_a_batch_without_ids_is_joined_unasked_only_by_those_that_stood_beside_it(upgraded):
    rig, _, said = upgraded
    assert [names(rig, dataset) for dataset in ("beside-a", "resent-b", "revived-a")] == ["abc", "ac", "a"]
    assert said.count("batch b may repeat rows of batch") == 2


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
    rig, folders, _ = restored_twice
    assert names(rig, dataset) == order[1]
    adopt(rig, folders, dataset, order[::2])
    assert names(rig, dataset) == order


def test_what_an_earlier_release_adopted_does_not_pass_for_a_later_ingest(restored_twice):
    """Nothing proves the order, though the clocks agree with it."""
    rig, folders, said = restored_twice
    assert names(rig, "adopted") == "A" and "It would follow A" in said
    adopt(rig, folders, "adopted", "C")
    assert names(rig, "adopted") == "AC"


def test_an_orphan_that_no_node_had_reported_follows_the_backups_batches(restored_twice):
    rig, folders, _ = restored_twice
    assert names(rig, "unseen") == "B"
    adopt(rig, folders, "unseen", "AC")
    assert names(rig, "unseen") == "BAC"
