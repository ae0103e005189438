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

from tests.known.marks import known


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


@pytest.mark.parametrize("count", [3, 9])
def test_a_small_batch_is_found_amid_other_rows_unless_its_vectors_are_common_there(rig, count):
    rows = rig.points(100).drop_columns("id")
    rig.client.ingest(f"small-{count}", rows[40 : 40 + count])
    with pytest.raises(ConflictError, match="in part"):
        rig.client.ingest(f"small-{count}", rows)
    assert rig.client.ingest(f"small-{count}", rows.take([41, *range(100)])).points == 101


@pytest.mark.parametrize("count", [50, 1500])
def test_a_bots_batch_is_found_at_any_place_among_its_other_rows(rig, count):
    def ingest(times: range):
        rows = rig.points(1).drop_columns("id").take([0] * len(times))
        return rig.client.ingest(f"bot-{count}", rows.append_column("time", [times]), keep="time")

    ingest(range(500, 500 + count))
    with pytest.raises(ConflictError, match="in part"):
        ingest(range(3000))
    assert ingest(range(3000, 6000)).points == 3000


@pytest.mark.parametrize(
    ("narrow", "wide"),
    [
        (pa.timestamp("ms"), pa.timestamp("us")),
        (pa.timestamp("s", "UTC"), pa.timestamp("us", "UTC")),
        (pa.int64(), pa.decimal128(22, 2)),
    ],
    ids=["times", "instants", "cards"],
)
def test_a_batch_is_found_in_a_feed_whose_kept_column_has_grown_wider(rig, request, narrow, wide):
    dataset, rows = request.node.callspec.id, rig.points(51).drop_columns("id")
    values = pa.array(np.arange(50) + (10**9 if narrow != pa.int64() else 4 * 10**15)).cast(narrow)
    last = pa.array([Decimal("0.25") if narrow == pa.int64() else 1], wide)
    rig.client.ingest(dataset, rows[:50].append_column("kept", [values]), keep="kept")
    with pytest.raises(ConflictError, match="in part"):
        rig.client.ingest(
            dataset, rows.append_column("kept", pa.chunked_array([values.cast(wide), last])), keep="kept"
        )


def test_a_feed_without_ids_that_was_mended_and_sent_again_is_refused(rig):
    rows = rig.points(5001).drop_columns("id").append_column("time", [range(5001)])
    rig.client.ingest("mended", rows[:5000], keep="time")
    shuffled = np.random.default_rng(0).permutation(5001)
    for chosen in ([*range(2500), 5000, *range(2500, 5000)], range(4999), range(1, 5001), shuffled[:4950]):
        with pytest.raises(ConflictError, match="in part"):
            rig.client.ingest("mended", rows.take(list(chosen)), keep="time")
    next_day = rows[:4000].set_column(1, "time", [range(6000, 10000)])
    assert rig.client.ingest("mended", next_day, keep="time").points == 4000


@known("the sample cannot tell it from a new feed with many standing orders")
def test_so_is_one_of_which_a_third_has_changed(rig):
    rows = rig.points(4000, 7).drop_columns("id")
    rig.client.ingest("third", rows[:3000])
    with pytest.raises(ConflictError, match="in part"):
        rig.client.ingest("third", rows[1000:])


def test_of_a_feed_and_its_mended_copy_that_are_sent_at_once_one_is_refused(rig, tmp_path):
    rows = rig.points(502).drop_columns("id")
    rig.client.ingest(
        "racing", rig.points(10, 1).drop_columns("id")
    )  # So that neither is the first of its shape.
    finish = held_ingest(
        rig, "ingest.before_record", "racing", written(rows[:501], tmp_path / "first.parquet")
    )
    rig.client.ingest("racing", rows[1:])
    assert finish() == ConflictError.exit_code


@pytest.mark.parametrize("first", [0, 1])
def test_of_two_feeds_at_once_that_share_only_their_smallest_file_one_is_refused(rig, tmp_path, first):
    """Both have been admitted before either is recorded."""
    rig.client.ingest(dataset := f"shared-{first}", rig.points(10, 1).drop_columns("id"))
    finishes = []
    for feed in (1, 2):
        (folder := tmp_path / str(feed)).mkdir()
        for part in range(5):
            written(rig.points(2000, 10 * feed + part).drop_columns("id"), folder / f"{part}.parquet")
        written(rig.points(100, 99).drop_columns("id"), folder / "shared.parquet")
        finishes.append(held_ingest(rig, "ingest.before_record", dataset, folder))
    assert (finishes[first](), finishes[1 - first]()) == (0, ConflictError.exit_code)


def test_feeds_without_ids_that_share_nothing_do_not_make_each_other_try_again(rig, tmp_path, monkeypatch):
    def let_the_other_land_first(*arguments) -> bool:
        monkeypatch.undo()
        assert finish() == 0
        assert Vacancy.record(*arguments), "the vacancy should have stayed open"
        return True

    feeds = [rig.points(500, seed).drop_columns("id") for seed in range(3)]
    rig.client.ingest("apart", feeds[0])
    finish = held_ingest(rig, "ingest.before_record", "apart", written(feeds[1], tmp_path / "held.parquet"))
    monkeypatch.setattr(Vacancy, "record", let_the_other_land_first)
    rig.client.ingest("apart", feeds[2])
    assert len(rig.client.batches("apart")) == 3


def test_slices_of_which_half_are_standing_orders_are_all_taken(rig):
    for part in range(8):
        standing = rig.points(200, 100 + part).drop_columns("id")
        for day in range(2):
            new = rig.points(200, 200 + 2 * part + day).drop_columns("id")
            assert rig.client.ingest("half", pa.concat_tables([standing, new])).points == 400


def test_vectors_from_a_small_domain_may_recur_by_chance(rig):
    domain, random = rig.points(50_000).drop_columns("id"), np.random.default_rng(0)
    for count in (150, 150, 150, 150, 50_000, 70_000, 300_000):
        assert rig.client.ingest("domain", domain.take(random.integers(50_000, size=count))).points == count


def test_the_smallest_of_a_batchs_many_files_is_not_added_again(rig, tmp_path):
    files = [
        written(rig.points(300 - n, n).drop_columns("id"), tmp_path / f"{n:03}.parquet") for n in range(200)
    ]
    rig.client.ingest("files", tmp_path)
    with pytest.raises(ConflictError, match="in part"):
        rig.client.ingest("files", files[-1])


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
