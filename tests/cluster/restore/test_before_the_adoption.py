"""No batch that comes between a restore and its adoption gets ahead of the dataset's orphans."""

import shlex

import numpy as np
import pyarrow as pa
import pytest
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.restore import orphans
from kestrel.errors import ConflictError, InputError
from kestrel.io import kept_files

from tests.cluster.restore.test_across_a_restore import restore
from tests.cluster.restore.test_order_of_orphans import names, out_of_sight, wait_for_labels

VALUES = np.random.default_rng(0).standard_normal((100, 2), np.float32)
KEYS = [f"t{row}" for row in range(20)]


def named(first_id: int, order: str) -> pa.Table:
    rows = VALUES[first_id:][:20]
    return pa.table({"id": first_id + np.arange(20)} | {name: rows[:, "xy".index(name)] for name in order})


@pytest.fixture(scope="module")
def restored(start_module_rig):
    """Returns the rig, and the folder of each dataset's batch `a`. Most of those are orphans."""
    rig, folders = start_module_rig(2), {}

    def add(dataset: str, points, **options) -> None:
        folders[dataset] = rig.client.ingest(dataset, points, batch="a", **options).folder

    for dataset in ("dropped", "kept"):
        add(dataset, rig.points(20).append_column("card", [range(20)]), keep="card")
        rig.client.ingest(
            dataset, rig.points(20, 20).append_column("card", [range(20)]), batch="b", keep="card"
        )
        rig.client.run(dataset, dataset, 2)  # Its kept columns hold the batch on the disks.
    rig.kestrel("backup", rig.folder / "backup")
    for dataset in ("dropped", "kept"):
        rig.client.drop(dataset, "a")
        rig.until((rig.config.nodes["node0"].dir / "removed" / folders[dataset]).exists)
    for dataset in ("seen", "unseen", "rival"):
        add(dataset, rig.points(20))
    for dataset in ("seen", "unseen"):
        rig.client.ingest(dataset, rig.points(20, 10), batch="b")
    for dataset in ("model", "unseen-model"):
        add(dataset, rig.points(20), model="v1")
    for dataset in ("matrix", "confirmed", "range"):
        add(dataset, VALUES[:20], first_id=5)
    with pytest.MonkeyPatch.context() as patch:  # As release 0.5 stored it with `--first-id 5000`.
        patch.setattr(kept_files, "first_row_number", lambda _: 5000)
        add("keys", rig.points(20).set_column(0, "id", [KEYS]))
    restore(rig)
    wait_for_labels(rig)
    return rig, folders


def orphans_of(rig, dataset: str) -> list[str]:
    return [folder for folder in orphans.folders(rig.etcd) if catalog.dataset_of(folder) == dataset]


def test_a_repeated_ingest_takes_its_orphans_place(restored):
    rig, _ = restored
    rig.client.ingest("seen", rig.points(20, 10), batch="b")
    rig.client.ingest("seen", rig.points(20), batch="a")
    assert rig.client.run("seen", "seen", 2, on_repeat="first").report["batches"] == ["a", "b"]


def test_or_gives_way_to_an_orphan_that_was_out_of_sight(restored):
    rig, folders = restored
    with out_of_sight(rig, folders["unseen"]):
        rig.client.ingest("unseen", rig.points(20), batch="a")
    rig.kestrel("orphans", "adopt", *set(orphans_of(rig, "unseen")) - {folders["unseen"]})
    with pytest.raises(ConflictError, match=folders["unseen"]):
        rig.client.run("unseen", "unseen", 2, on_repeat="first")
    assert "the place of batch a" in rig.kestrel("orphans", "discard", folders["unseen"], check=False).stderr
    rig.kestrel("orphans", "adopt", folders["unseen"])
    assert names(rig, "unseen") == "ab"


@pytest.mark.parametrize("options", [{"model": "v2"}, {"model": "v1", "metric": "cosine"}], ids=str)
def test_an_input_that_an_orphan_could_not_join_is_refused(restored, options):
    rig, folders = restored
    with pytest.raises(
        InputError, match=f"dataset model has the m.* orphans count too, such as {folders['model']}"
    ):
        rig.client.ingest("model", rig.points(20, 20), **options)


def test_an_orphan_does_not_lend_its_model_to_a_batch_that_named_none(restored):
    rig, folders = restored
    with out_of_sight(rig, folder := folders["unseen-model"]):
        rig.client.ingest("unseen-model", rig.points(20, 20), batch="b")
    assert "repeat its ingest with --model" in rig.kestrel("orphans", "adopt", folder, check=False).stderr
    rig.client.ingest("unseen-model", rig.points(20, 20), batch="b", model="v1")
    rig.kestrel("orphans", "adopt", folder)


def test_a_matrix_takes_the_names_of_a_later_batch_only_on_someones_word(restored):
    rig, folders = restored
    with out_of_sight(rig, folder := folders["matrix"]):
        rig.client.ingest("matrix", named(50, "yx"), batch="b")
    assert "given y, x: " in rig.kestrel("orphans", "adopt", folder, check=False).stderr
    rig.kestrel("orphans", "adopt", folder, "--by-position")
    rig.client.ingest("confirmed", named(50, "xy"), batch="b", by_position=True)
    rig.kestrel("orphans", "adopt", folders["confirmed"])
    assert names(rig, "matrix") == names(rig, "confirmed") == "ab"


def test_a_copy_keeps_its_keys_and_its_numbers_stay_numbers(restored, tmp_path):
    rig, folders = restored
    for dataset in ("keys", "range"):
        said = rig.kestrel("orphans", "copy", folders[dataset], tmp_path / dataset).stdout
        rig.kestrel(
            "ingest", f"{dataset}-copy", tmp_path / dataset, *shlex.split("".join(said.split("`")[1:2]))
        )
    assert sorted(rig.client.run("keys-copy", "keys", 2).to_arrow()["key"].to_pylist()) == sorted(KEYS)
    assert rig.client.batches("range-copy")[0].has_row_numbers


def test_an_adoption_that_another_overtakes_gives_no_advice(restored, monkeypatch):
    rig, folders = restored

    def let_the_other_finish(*arguments) -> bool:
        monkeypatch.undo()
        is_recorded = catalog.is_recorded(*arguments)
        rig.kestrel("orphans", "adopt", folders["rival"])
        return is_recorded

    monkeypatch.setattr(catalog, "is_recorded", let_the_other_finish)
    said = orphans.adopt(rig.config, rig.etcd, folders["rival"], orphans.Choices())
    assert said == rig.kestrel("orphans", "adopt", folders["rival"]).stdout.strip()
    assert said == "The catalog already has batch a of dataset rival."


@pytest.mark.parametrize(("dataset", "rows"), [("dropped", 20), ("kept", 40)])
def test_no_job_reads_a_batch_whose_drop_was_undone_until_someone_decides(restored, dataset, rows):
    rig, folders = restored
    with pytest.raises(ConflictError, match=f"`kestrel drop {dataset} a` once more, or keep it"):
        rig.client.run(dataset, f"{dataset}-2", 2)
    rig.kestrel(*(("drop", dataset, "a") if dataset == "dropped" else ("orphans", "adopt", folders[dataset])))
    assert len(rig.client.run(dataset, f"{dataset}-2", 2)) == rows


def test_files_are_not_called_lost_while_their_holders_are_down_or_yet_to_report(start_rig, tmp_path):
    rig = start_rig(3, repair_after_seconds=1000)
    rig.kestrel("drain", "node2")  # So that it holds nothing.
    rig.kestrel("backup", rig.folder / "backup")
    folder = rig.client.ingest("cards", rig.points(20)).folder
    restore(rig, nodes=0)
    rig.until(lambda: len(rig.etcd.list(keys.orphan(folder))) == 2)
    rig.kill("node0"), rig.kill("node1")
    copy = "orphans", "copy", folder, tmp_path / "copy"
    assert rig.kestrel(*copy, check=False).returncode == 7
    rig.kestrel("orphans", "write-off", "host0", "host1")
    assert rig.kestrel(*copy[:-1], tmp_path / "rest", check=False).returncode == 10
    rig.cluster.up()
    rig.until(lambda: len(rig.etcd.list(keys.orphan(folder))) == 2)
    rig.etcd.delete(keys.orphan(folder), prefix=True)
    rig.kestrel(*copy)

    label = rig.etcd.get(keys.label(folder))
    rig.etcd.put(keys.orphan("batch-cards-unfinished", "node0"), {"bytes": 1})
    said = rig.kestrel("orphans", "adopt", "--all").stdout
    assert f"Adopted {label.value['manifest']['owner']}" in said
    assert "Left batch-cards-unfinished: it has no label" in said
