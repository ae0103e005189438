"""A batch joins a dataset only if its rows can be told from those that are there, and read beside them."""

import tempfile
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.admission import Vacancy
from kestrel.errors import ConflictError, InputError


def held_ingest(rig, failpoint: str, *arguments):
    """Returns what lets the ingest go on, and gives its exit code."""
    rig.arm(failpoint)
    client, held = rig.cluster.popen("ingest", *arguments), rig.caught(failpoint)

    def finish() -> int:
        held.unlink()
        client.communicate()
        return client.returncode

    return finish


def written(table: pa.Table, path):
    pq.write_table(table, path)
    return path


@pytest.mark.parametrize("has_ids_first", [False, True])
def test_rows_with_ids_and_rows_without_share_no_dataset(rig, has_ids_first):
    def ingest(first_id: int, has_ids: bool):
        rows = rig.points(100, first_id)
        return rig.client.ingest(f"ids-{has_ids_first}", rows if has_ids else rows.drop_columns("id"))

    first = ingest(0, has_ids_first)
    with pytest.raises(ConflictError, match="with other ids" if has_ids_first else "without their ids"):
        ingest(0, not has_ids_first)
    with pytest.raises(InputError, match="would count twice"):
        ingest(50, not has_ids_first)
    assert ingest(0, has_ids_first).folder == first.folder


def test_integers_do_not_join_a_dataset_whose_key_is_a_decimal(rig):
    def ingest(first_id: int, kind: pa.DataType):
        rows = rig.points(100, first_id)
        rig.client.ingest(
            "decimal", rows.set_column(0, "txn", rows["id"].cast(kind)), id_column="txn", keep="txn"
        )

    ingest(0, pa.decimal128(20, 0))
    with pytest.raises(InputError, match="has the key 'txn', and this batch has integer ids"):
        ingest(80, pa.int64())


def test_rows_without_ids_are_not_added_again_with_more_or_fewer_files_or_rows(rig, tmp_path):
    tables = [rig.points(100 + number, number).drop_columns("id") for number in range(4)]
    a, b, c, d = (written(table, tmp_path / f"{number}.parquet") for number, table in enumerate(tables))
    rig.client.ingest("parts", [a, c])
    grown = [pa.concat_tables(tables[at] for at in order) for order in ((0, 2, 3), (3, 0, 2))]
    for again in ([a, b, c], [c], [b, c], *grown):
        with pytest.raises(ConflictError, match="in part"):
            rig.client.ingest("parts", again)
    (record,) = rig.etcd.list(keys.batch("parts"))
    rig.etcd.put(
        record.key, record.value | {"parts": [], "first_row": "", "last_row": ""}
    )  # As 91b70f1 had it.
    with pytest.raises(ConflictError, match="in part"):
        rig.client.ingest("parts", [a, b, c, d])
    assert rig.client.ingest("parts", [b, d]).points == 204


def test_a_small_file_may_have_an_earlier_ones_vectors_if_its_kept_values_differ(rig, tmp_path):
    def part(rows: int, seed: int, time: int):
        table = rig.points(rows, seed).drop_columns("id").append_column("time", [[time] * rows])
        return written(table, tmp_path / f"{seed}-{time}.parquet")

    for day in (1, 2):
        rig.client.ingest("standing", [part(50, day, day), part(1, 0, day)], keep="time")
    with pytest.raises(ConflictError, match="in part"):
        rig.client.ingest("standing", [part(50, 3, 3), part(1, 0, 2)], keep="time")


@pytest.mark.parametrize("is_of_91b70f1", [False, True])
def test_rows_without_ids_are_not_added_again_amid_new_ones(rig, is_of_91b70f1):
    tables = [rig.points(100, number).drop_columns("id") for number in range(3)]
    rig.client.ingest(dataset := f"amid-{is_of_91b70f1}", tables[1])
    if is_of_91b70f1:
        (record,) = rig.etcd.list(keys.batch(dataset))
        rig.etcd.put(record.key, record.value | {"parts": [], "first_row": "", "last_row": ""})
    with pytest.raises(ConflictError, match="in part"):
        rig.client.ingest(dataset, pa.concat_tables(tables))
    assert rig.client.ingest(dataset, pa.concat_tables(tables[::2])).points == 200


@pytest.mark.parametrize("count", [50, 2000])
def test_nor_in_a_grown_feed_whose_first_row_was_corrected(rig, count):
    rows = rig.points(count + 20).drop_columns("id")
    rig.client.ingest(f"corrected-{count}", rows[:count].append_column("time", [range(count)]), keep="time")
    with pytest.raises(ConflictError, match="in part"):
        rig.client.ingest(
            f"corrected-{count}", rows.append_column("time", [[7, *range(1, len(rows))]]), keep="time"
        )


def test_kept_values_tell_a_bots_new_rows_from_those_that_are_sent_again(rig):
    def ingest(times: range):
        rows = rig.points(1).drop_columns("id").take([0] * len(times))
        return rig.client.ingest("bot", rows.append_column("time", [times]), keep="time")

    ingest(range(100, 1600))
    with pytest.raises(ConflictError, match="in part"):
        ingest(range(1600))
    assert ingest(range(2000, 4000)).points == 2000


def test_many_distinct_vectors_are_known_again_in_any_order_and_with_any_kept_values(rig):
    rows = rig.points(1550).drop_columns("id")
    rig.client.ingest("distinct", rows[:1500].append_column("time", [[1] * 1500]), keep="time")
    for again, time in ((rows[::-1], 1), (rows, 2)):
        with pytest.raises(ConflictError, match="in part"):
            rig.client.ingest("distinct", again.append_column("time", [[time] * 1550]), keep="time")


def test_the_vectors_of_a_tiny_batch_may_recur_amid_other_rows(rig):
    rows = rig.points(100).drop_columns("id")
    rig.client.ingest("tiny", rows[40:42])
    assert rig.client.ingest("tiny", rows).points == 100


def test_of_two_slices_whose_types_no_one_type_holds_the_later_is_refused(rig, tmp_path):
    def arguments(first_id: int, amount: str) -> tuple:
        rows = rig.points(10, first_id).append_column("amount", [[Decimal(amount)] * 10])
        return "types", written(rows, tmp_path / f"{first_id}.parquet"), "--keep=amount"

    rig.kestrel("ingest", *arguments(0, "1.25"))
    finish = held_ingest(rig, "ingest.before_record", *arguments(10, "1.125"))
    rig.kestrel("ingest", *arguments(20, "1000.25"))
    assert finish() == InputError.exit_code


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
