"""After a restore, a live batch with an orphan's name and points does not always stand for it."""

import shlex
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import errors
from kestrel.cluster.catalog import keys, pins
from kestrel.cluster.restore.removals import Removals, was_removed

from tests.cluster.catalog.stored import without_ids
from tests.cluster.restore.test_across_a_restore import restore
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
    result = rig.client.run("cards", "night", scores=True).record.folder
    rig.kestrel("export", "night", tmp_path / "before")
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
    rig.cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"]))
    rig.kestrel("verify", "night")
    rig.kestrel("export", "night", tmp_path / "after")
    assert pq.read_table(tmp_path / "after") == pq.read_table(tmp_path / "before")


@pytest.fixture(scope="module")
def restored(start_module_rig):
    """Returns the rig and each dataset's orphan. No node remembers a drop."""
    rig, revived = start_module_rig(2), ("forgotten", "early")
    rows = rig.points(100).append_column("card", [range(100)])
    for dataset in revived:
        rig.client.ingest(dataset, rows, batch="b", keep="card")
        rig.client.run(dataset, dataset, 3)  # Its kept columns hold the batch on the disks.
    rig.kestrel("backup", rig.folder / "backup")
    for dataset in revived:
        rig.client.drop(dataset, "b")
    orphans = {name: rig.client.ingest(name, rows, batch="b", keep="card").folder for name in revived}
    orphans["cards"] = rig.client.ingest("cards", rig.points(100), batch="b").folder
    orphans["matrix"] = rig.client.ingest("matrix", np.eye(20, dtype=np.float32)).folder
    angles = pa.table(
        dict(zip("abc", np.random.default_rng(0).standard_normal((3, 2000), np.float32), strict=True))
    )
    for name, keep in (("angles", ()), ("kept-angles", "card")):
        table = angles.append_column("card", [range(2000)])
        orphans[name] = rig.client.ingest(
            name, table, batch="b", vector_column=list("abc"), keep=keep, metric="cosine", first_id=0
        ).folder
    orphans["numbered"] = rig.client.ingest("numbered", angles, metric="cosine", first_id=5000).folder
    orphans["night"] = rig.client.run("cards", "night", 3).record.folder
    rig.until((rig.config.nodes["node0"].dir / "labels" / f"{orphans['night']}.sealed").exists)
    restore(rig)
    rig.until(lambda: not rig.etcd.list(keys.UNHEARD))
    rig.etcd.delete(keys.REMOVED, prefix=True)
    return rig, orphans


@pytest.mark.parametrize("dataset", ["forgotten", "early"])
def test_a_batch_whose_drop_no_node_remembers_does_not_stand_for_its_successor(restored, dataset):
    rig, orphans = restored
    if dataset == "early":  # 91b70f1 gave its batches no ordinal.
        label, record = rig.etcd.get(keys.label(orphans[dataset])), rig.etcd.get(keys.batch(dataset, "b"))
        del label.value["records"][record.key]["ordinal"], record.value["ordinal"]
        rig.etcd.put(label.key, label.value), rig.etcd.put(record.key, record.value)
    for action in ("adopt", "discard"):
        reply = rig.kestrel("orphans", action, orphans[dataset], check=False)
        assert reply.returncode == errors.ConflictError.exit_code, reply.stdout
    rig.client.drop(dataset, "b")
    rig.kestrel("orphans", "adopt", orphans[dataset])
    assert [batch.folder for batch in rig.client.batches(dataset)] == [orphans[dataset]]


def test_an_adopted_result_holds_its_batch_through_a_remake(restored):
    rig, orphans = restored
    rig.client.ingest("cards", rig.points(100), batch="b")
    rig.kestrel("orphans", "adopt", orphans["cards"], orphans["night"])
    no_repair = rig.arm("repair.before_copy", "always error")
    for path, nodes in rig.listed(orphans["night"]).items():
        for node in nodes:
            rig.path(node, path).unlink()
    assert rig.client.run("cards", "night", 3).record.folder != orphans["night"]
    no_repair.unlink()
    pins.purge_dropped(rig.etcd)
    rig.kestrel("verify", "night", "--here")
    rig.client.delete("night")
    rig.until(lambda: orphans["cards"] not in rig.folders_on_disks())


def test_the_ids_in_the_copy_of_a_matrix_are_still_only_the_numbers_of_its_rows(restored, tmp_path):
    rig, orphans = restored
    rig.kestrel("orphans", "copy", orphans["matrix"], tmp_path / "copy")
    rig.client.ingest("matrices", 2 * np.eye(20, dtype=np.float32))
    rig.kestrel("ingest", "matrices", tmp_path / "copy")
    with pytest.raises(errors.JobFailedError, match="only the numbers of its rows"):
        rig.client.run("matrices", "matrices", 3, on_repeat="first")


@pytest.mark.parametrize("dataset", ["angles", "kept-angles"])
def test_under_cosine_a_copy_that_was_ingested_is_not_counted_again_with_its_orphan(
    restored, tmp_path, dataset
):
    rig, orphans = restored
    advice = rig.kestrel("orphans", "copy", orphans[dataset], tmp_path / "copy").stdout
    rig.kestrel("ingest", dataset, tmp_path / "copy", "--batch=copy", *shlex.split(advice.split("`")[1]))
    assert (
        "cannot stand beside batch copy"
        in rig.kestrel("orphans", "adopt", orphans[dataset], check=False).stderr
    )
    assert [batch.name for batch in rig.client.batches(dataset)] == ["copy"]


def test_nor_is_an_orphan_whose_rows_a_batch_without_ids_has(restored):
    rig, orphans = restored
    rows = np.random.default_rng(0).standard_normal((3, 2000), np.float32)

    def adopt_beside(features: np.ndarray):
        table = pa.table(dict(zip("abc", features, strict=True)))
        without_ids.ingest_table(rig, "numbered", table, batch="b", metric="cosine")
        return rig.kestrel("orphans", "adopt", orphans["numbered"], check=False)

    assert "cannot stand beside batch b" in adopt_beside(rows[:, ::-1]).stderr
    rig.client.drop("numbered", "b")
    assert "700 rows of batch b are in" in adopt_beside(np.c_[rows[:, 100:800], rows[:, :50] + 1]).stderr
    rig.client.drop("numbered", "b")
    assert adopt_beside(rows + 1).returncode == 0 and len(rig.client.batches("numbered")) == 2


def test_a_node_that_returns_late_reports_no_drop_of_what_has_been_adopted_since(restored, tmp_path):
    rig, orphans = restored
    rig.kestrel("orphans", "adopt", orphans["matrix"])
    late = Removals(rig.etcd, replace(rig.config.nodes["node0"], name="late", dir=tmp_path))
    rig.etcd.put(keys.unheard("late"), "")  # It was written off.
    late.note(orphans["matrix"], "job-deleted")
    late.report()
    assert was_removed(rig.etcd, "job-deleted") and not was_removed(rig.etcd, orphans["matrix"])
