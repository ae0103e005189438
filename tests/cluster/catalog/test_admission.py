"""A batch joins a dataset only if its rows can be told from those that are there, and read beside them."""

import tempfile
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel.cluster.catalog.admission import Vacancy
from kestrel.errors import ConflictError, InputError


def held_ingest(rig, failpoint: str, *arguments):
    """Returns what lets the ingest go on, and gives its exit code."""
    armed, client = rig.arm(failpoint), rig.cluster.popen("ingest", *arguments)
    rig.until((held := armed.with_name(f"{failpoint}.{client.pid}")).exists)

    def finish() -> int:
        held.unlink()
        client.communicate()
        return client.returncode

    return finish


def written(table: pa.Table, path):
    pq.write_table(table, path)
    return path


def test_integers_do_not_join_a_dataset_whose_key_is_a_decimal(rig):
    def ingest(first_id: int, kind: pa.DataType):
        rows = rig.points(100, first_id)
        rig.client.ingest(
            "decimal", rows.set_column(0, "txn", rows["id"].cast(kind)), id_column="txn", keep="txn"
        )

    ingest(0, pa.decimal128(20, 0))
    with pytest.raises(InputError, match="has the key 'txn', and this batch has integer ids"):
        ingest(80, pa.int64())


def test_of_two_slices_whose_types_no_one_type_holds_the_later_is_refused(rig, tmp_path):
    def arguments(first_id: int, amount: str) -> tuple:
        rows = rig.points(10, first_id).append_column("amount", [[Decimal(amount)] * 10])
        return "types", written(rows, tmp_path / f"{first_id}.parquet"), "--keep=amount"

    rig.kestrel("ingest", *arguments(0, "1.25"))
    finish = held_ingest(rig, "ingest.before_record", *arguments(10, "1." + "5" * 30))
    rig.kestrel("ingest", *arguments(20, "1" * 20 + ".25"))
    assert finish() == InputError.exit_code


def test_a_slow_ingest_without_a_model_does_not_join_a_dataset_that_has_gained_one(rig):
    finish = held_ingest(rig, "ingest.before_record", "gained", rig.parquet(10))
    rig.client.ingest("gained", rig.points(10, 10), model="v2")
    assert finish() == InputError.exit_code


@pytest.mark.parametrize("flags", [[], ["--if-changed"]], ids=str)
def test_a_repeated_ingest_may_be_the_first_to_name_the_model(rig, flags):
    dataset = f"named-late-{len(flags)}"
    rig.kestrel(*(command := ("ingest", dataset, rig.parquet(10), "--batch=a", *flags)))
    rig.kestrel(*command, "--model=v1")
    assert [batch.model for batch in rig.client.batches(dataset)] == ["v1"]
    with pytest.raises(InputError, match="has the model v1"):
        rig.client.ingest(dataset, rig.points(10, 10), model="v2")


def test_a_model_that_a_repeat_named_outlasts_the_drop_of_the_other_batches(rig):
    rig.client.ingest("outlasts", rig.points(10), batch="a")
    rig.client.ingest("outlasts", rig.points(10, 10), batch="b", model="v1")
    rig.client.ingest("outlasts", rig.points(10), batch="a", model="v1")
    rig.kestrel("drop", "outlasts", "b")
    with pytest.raises(InputError, match="has the model v1"):
        rig.client.ingest("outlasts", rig.points(10, 20), model="v2")


def test_a_slice_with_keys_does_not_try_again_because_another_has_landed(rig, monkeypatch):
    def keyed(first_id: int) -> pa.Table:
        return rig.points(10, first_id).set_column(0, "id", [[f"t{first_id + row}" for row in range(10)]])

    def let_another_land_first(*arguments) -> bool:
        monkeypatch.undo()
        rig.client.ingest("slices", keyed(20))
        assert Vacancy.record(*arguments), "the vacancy should have stayed open"
        return True

    rig.client.ingest("slices", keyed(0))
    monkeypatch.setattr(Vacancy, "record", let_another_land_first)
    rig.client.ingest("slices", keyed(10))
    assert len(rig.client.batches("slices")) == 3


def test_a_feed_without_rows_is_no_success_if_it_had_some(rig, tmp_path):
    path = written(rig.points(10), tmp_path / "a.parquet")
    rig.client.ingest("emptied", tmp_path, batch="monday")
    finish = held_ingest(rig, "ingest.before_upload", "cleared", tmp_path)
    path.unlink()
    assert finish() == InputError.exit_code
    written(rig.points(0), path)
    with pytest.raises(ConflictError, match="has no rows, but batch monday"):
        rig.client.ingest("emptied", tmp_path, batch="monday")


def test_a_feed_has_changed_if_it_is_numbered_otherwise(rig, tmp_path):
    files = [tmp_path / "east.npy", tmp_path / "west.npy"]
    for seed, file in enumerate(files):
        np.save(file, np.random.default_rng(seed).random((10, 4), np.float32))

    def ingest(*words) -> int:
        return rig.kestrel("ingest", "matrices", *words, "--batch=b", "--if-changed", check=False).returncode

    assert ingest(*files, f"--first-id={2**64 - 19}") == InputError.exit_code
    assert ingest(*files) == 0
    assert ingest(*files, "--first-id=50") == ingest(*files[::-1]) == ConflictError.exit_code


def test_a_feed_has_changed_if_it_was_written_through_a_map(rig):
    with tempfile.NamedTemporaryFile(dir="/dev/shm", suffix=".npy") as file:
        command = "ingest", "mapped", file.name, "--batch=b", "--if-changed"
        matrix = np.lib.format.open_memmap(file.name, "w+", np.float32, (10, 4))
        matrix[0] = 1
        rig.kestrel(*command)
        matrix[1] = 2
        assert rig.kestrel(*command, check=False).returncode == ConflictError.exit_code


def test_an_unchanged_feed_is_not_vouched_for_until_its_copies_are_good(start_rig):
    rig = start_rig(2, scrub_mib_per_second=0)
    rig.kestrel(*(command := ("ingest", "cards", rig.parquet(500), "--batch=b", "--if-changed")))
    name, nodes = min(rig.listed().items())
    whole = rig.path(nodes[0], name).read_bytes()
    for node in nodes:
        rig.flip_a_bit(node, name)
    rig.kestrel(*command)
    assert [rig.path(node, name).read_bytes() for node in nodes] == [whole] * 2
