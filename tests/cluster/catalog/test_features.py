"""A dataset knows its features' names, and puts every batch in their order."""

import json

import kestrel
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from kestrel.cluster.catalog import admission, keys
from kestrel.errors import ConflictError, InputError

from tests.cluster.catalog.stored import without_ids

NAMES, OTHER_ORDER = ("amount", "hour", "age"), ("age", "amount", "hour")
VALUES = np.random.default_rng(0).standard_normal((400, 3), np.float32)
FRAME = pd.DataFrame(VALUES, columns=NAMES).assign(id=np.arange(400))


def night(number: int, order=NAMES) -> pd.DataFrame:
    return FRAME[100 * number : 100 * number + 100][["id", *order]]


def assert_holds(rig, dataset: str, nights: int) -> None:
    found = rig.client.run(dataset, dataset, 3).report["digest"]
    assert found == kestrel.knn(VALUES[: 100 * nights], 3).report["digest"]


def features(rig, dataset: str) -> list[tuple]:
    return [batch.features for batch in rig.client.batches(dataset)]


def ingest_without_names(rig, dataset: str, points, **options):
    """Leaves the record that a release without names would."""
    batch = rig.client.ingest(dataset, points, by_position=True, **options)
    record = rig.etcd.get(keys.batch(dataset, batch.name))
    rig.etcd.put(record.key, {name: value for name, value in record.value.items() if name != "features"})
    return batch


def test_every_batch_is_put_in_the_datasets_order(rig, tmp_path):
    first = rig.client.ingest("cards", night(0))
    rig.client.ingest("cards", night(1, OTHER_ORDER).rename(columns=str.upper))
    night(2, OTHER_ORDER).to_parquet(path := tmp_path / "a.parquet")
    for order in (OTHER_ORDER, NAMES):
        rig.kestrel("ingest", "cards", path, "--vector-column", ",".join(order))
    rig.client.ingest("cards", VALUES[300:], ids=np.arange(300, 400))
    assert rig.client.ingest("cards", night(0, OTHER_ORDER)).folder == first.folder
    listed = json.loads(rig.kestrel("batches", "cards", "--json").stdout)
    assert [tuple(batch["features"]) for batch in listed] == [NAMES] * 4
    assert_holds(rig, "cards", 4)
    with pytest.raises(InputError, match="only dataset cards has 'age' and only this batch has 'years'"):
        rig.client.ingest("cards", night(0).rename(columns={"age": "years"}))


def test_an_export_is_verified_against_files_in_any_order(rig, tmp_path):
    paths = [tmp_path / f"{number}.parquet" for number in range(2)]
    for number, (path, order) in enumerate(zip(paths, (NAMES, OTHER_ORDER), strict=True)):
        night(number, order).drop(columns="id").to_parquet(path)
        rig.kestrel(
            "ingest", "numbered", path, f"--first-id={500 * number}", "--vector-column", ",".join(order)
        )
    rig.client.run("numbered", "numbered", 3)
    rig.kestrel("export", "numbered", tmp_path / "out")
    rig.kestrel("verify", *paths, tmp_path / "out", "--vector-column", ",".join(OTHER_ORDER))


@pytest.mark.parametrize("dataset", ["new", "unnamed"])
def test_of_two_batches_that_race_to_give_the_names_the_later_is_reordered(rig, monkeypatch, dataset):
    record = admission.Vacancy.record

    def let_the_rival_land_first(*arguments):
        monkeypatch.undo()
        rig.client.ingest(dataset, night(1), by_position=True)
        return record(*arguments)

    if dataset == "unnamed":
        ingest_without_names(rig, dataset, night(2))
    monkeypatch.setattr(admission.Vacancy, "record", let_the_rival_land_first)
    rig.client.ingest(dataset, night(0, OTHER_ORDER), by_position=True)
    assert_holds(rig, dataset, 2 + (dataset == "unnamed"))


def test_a_dataset_without_names_learns_them_and_still_knows_its_repeats(rig):
    right = ingest_without_names(rig, "old", night(0))
    ingest_without_names(rig, "old", night(1, OTHER_ORDER), batch="mixed")
    assert rig.client.ingest("old", night(0)).folder == right.folder
    with pytest.raises(InputError, match="--by-position"):
        rig.client.ingest("old", night(2, OTHER_ORDER))
    rig.client.ingest("old", night(2, OTHER_ORDER), batch="mistaken", by_position=True)
    rig.client.drop("old", "mistaken")
    rig.client.ingest("old", night(2), by_position=True)
    assert features(rig, "old") == [(), (), NAMES]
    assert rig.client.ingest("old", night(0, OTHER_ORDER)).folder == right.folder
    with pytest.raises(ConflictError, match=r"already batch mixed .* in another order"):
        rig.client.ingest("old", night(1, OTHER_ORDER))
    rig.client.drop("old", "mixed")
    rig.client.ingest("old", night(1, OTHER_ORDER))
    assert_holds(rig, "old", 3)


@pytest.mark.parametrize("first_id", [0, 5000])
def test_rows_whose_ids_were_overlooked_are_not_added_again(rig, tmp_path, first_id):
    frame = pd.DataFrame({"ID": np.arange(100) + 700, "vector": list(VALUES[:100])})
    command = "ingest", f"overlooked-{first_id}", tmp_path / "a.parquet", "--first-id", first_id
    if first_id:
        rig.client.ingest(command[1], frame.drop(columns="ID"), first_id=first_id)
    else:
        without_ids.ingest_table(rig, command[1], frame.drop(columns="ID"))
    frame.to_parquet(command[2])
    assert "without their ids" in rig.kestrel(*command, check=False).stderr
    if not first_id:
        with pytest.raises(ConflictError, match="without their ids"):
            rig.client.ingest(command[1], frame[::-1])


def test_a_dataset_whose_key_was_overlooked_goes_on_without_it_only_if_asked(rig, tmp_path):
    table = pa.table({"ID": [f"p{row}" for row in range(200)], "vector": list(VALUES[:200])})
    without_ids.ingest_table(rig, "keyless", table[:100].drop_columns("ID"))
    with pytest.raises(InputError, match="--id-column none"):
        rig.client.ingest("keyless", table[100:])
    with pytest.raises(ConflictError, match="without their ids"):
        rig.client.ingest("keyless", table[:100], id_column=None, first_id=0)
    assert rig.client.ingest("keyless", table[100:], id_column=None, first_id=0).kept == {}
    assert rig.client.ingest("keyed", table).kept == {"key": "string"}
    paths = [tmp_path / f"{number}.parquet" for number in range(2)]
    for number, path in enumerate(paths):
        table.slice(100 * number, 100).to_pandas().to_parquet(path)
    rig.client.run("keyless", "keyless", 3)
    rig.kestrel("export", "keyless", tmp_path / "out")
    rig.kestrel("verify", *paths, tmp_path / "out")


def test_the_names_come_back_with_a_backup_and_with_an_orphan(rig):
    rig.client.ingest("saved", night(0))
    rig.kestrel("backup", backup := rig.folder / "backup")
    folders = [rig.client.ingest(name, night(0)).folder for name in ("adopted", "contested")]
    for folder in folders:
        rig.until(lambda folder=folder: list(rig.cluster.dir.glob(f"node*/labels/{folder}.json")))
    rig.kestrel("restore", backup, "--overwrite")
    rig.cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"]))
    rig.until(lambda: not rig.kestrel("orphans", "adopt", folders[0], check=False).returncode)
    for dataset in ("saved", "adopted"):
        rig.client.ingest(dataset, night(1, OTHER_ORDER))
        assert features(rig, dataset) == [NAMES] * 2
    assert_holds(rig, "adopted", 2)

    rig.client.ingest("contested", night(1, OTHER_ORDER))
    rig.kestrel("orphans", "adopt", folders[1])
    assert_holds(rig, "contested", 2)


def test_a_feed_whose_ids_were_overlooked_can_go_on_numbering_its_rows(rig, tmp_path):
    frame = pd.DataFrame({"ID": np.arange(100) % 7, "vector": list(VALUES[:100])})
    command = "ingest", "still-numbered", tmp_path / "a.parquet", "--first-id=0"
    frame.drop(columns="ID").to_parquet(command[2])
    rig.kestrel(*command)
    frame.to_parquet(command[2])
    assert "already has" in rig.kestrel(*command, "--id-column", "none").stdout
    rig.client.ingest(command[1], frame.assign(vector=list(VALUES[100:200])), id_column=None, first_id=100)
    assert rig.client.run(command[1], command[1], 3).report["points"] == 200
