"""A batch holds one version of its files, and an export's keys can be checked against them."""

import contextlib
import mmap
import tempfile

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli, errors
from kestrel.cluster.catalog import admission, datasets, keys
from kestrel.cluster.etcd import Put
from kestrel.cluster.storage.upload import Upload
from kestrel.io import kept_files

from tests.cluster.catalog.stored import without_ids


def cards(rig, first: int = 0) -> pa.Table:
    keys = [f"card-{row:05}" for row in range(first, first + 600)]
    return rig.points(600, first).set_column(0, "card", pa.array(keys))


@pytest.mark.parametrize("change", ["renamed over", "rewritten", "removed", "added"])
def test_an_input_that_changes_after_its_keys_were_read_adds_nothing(rig, tmp_path, monkeypatch, change):
    table, path, store = cards(rig), tmp_path / "cards.parquet", Upload.store
    write = lambda rows, path: pq.write_table(rows, path, compression="none", use_dictionary=False)
    write(table, path)

    def change_and_store(*arguments):
        write(table[::-1], new := path if change == "rewritten" else tmp_path / "new.parquet")
        if change == "renamed over":
            new.rename(path)
        elif change == "removed":
            path.unlink()
        return store(*arguments)

    monkeypatch.setattr(Upload, "store", change_and_store)
    with pytest.raises(errors.InputError, match="start again once nothing writes to it"):
        rig.client.ingest(name := change.replace(" ", "-"), tmp_path, id_column="card")
    assert name not in [dataset.name for dataset in datasets.list_datasets(rig.etcd)]


def test_an_export_with_keys_is_verified_against_the_files_of_its_batches(rig, tmp_path, capsys):
    paths, out = [str(tmp_path / f"{night}.parquet") for night in range(2)], tmp_path / "out"
    for night, path in enumerate(paths):
        pq.write_table(cards(rig, 1000 * night), path)
        rig.client.ingest("keyed", path, id_column="card")
    rig.kestrel("run", "keyed", "--job", "keyed", "--scores")
    rig.kestrel("verify", "keyed")
    rig.kestrel("export", "keyed", out)
    verify = ["verify", *paths, str(out), "--id-column=card"]
    assert cli.main(verify) == 0
    table = pq.read_table(file := max(out.glob("*.parquet"), key=lambda file: file.stat().st_size))
    others = table["card"].take(np.roll(np.arange(len(table)), 1))
    pq.write_table(table.drop_columns("card").append_column("card", others), file)
    assert cli.main(verify) == errors.WrongResultError.exit_code
    assert "column 'card' of id" in capsys.readouterr().err


def test_a_job_whose_kept_columns_lie_under_other_ids_fails_verification(rig, tmp_path, monkeypatch):
    spooled = kept_files.spooled
    monkeypatch.setattr(kept_files, "spooled", lambda columns, id_offset: spooled(columns, id_offset + 1))
    pq.write_table(cards(rig), path := tmp_path / "cards.parquet")
    rig.client.ingest("shifted", path, id_column="card")
    rig.kestrel("run", "shifted", "--job", "shifted")
    verified = rig.kestrel("verify", "shifted", check=False)
    assert verified.returncode == errors.WrongResultError.exit_code
    assert "the ids of the kept columns" in verified.stderr


@pytest.mark.parametrize("given", ["file", "array"])
def test_points_that_are_other_only_while_they_are_stored_add_nothing(rig, tmp_path, monkeypatch, given):
    mapped, store = np.lib.format.open_memmap(tmp_path / "a.npy", "w+", np.float32, (600, 4)), Upload.store
    mapped[:] = first = np.random.default_rng(0).random(mapped.shape, np.float32)

    def store_other_points(*arguments):
        mapped[:] = -first
        files = store(*arguments)
        mapped[:] = first
        return files

    monkeypatch.setattr(Upload, "store", store_other_points)
    with pytest.raises(errors.InputError, match="start again once nothing writes to"):
        rig.client.ingest(name := f"mapped-{given}", tmp_path if given == "file" else mapped)
    assert name not in [dataset.name for dataset in datasets.list_datasets(rig.etcd)]


def test_keyed_rows_in_another_order_are_the_same_batch(rig):
    table, reading = (
        cards(rig).append_column("amount", [np.arange(600)]),
        {"id_column": "card", "keep": "amount"},
    )
    first, backwards = rig.client.ingest("reordered", table, **reading), table[::-1]
    assert rig.client.ingest("reordered", backwards, **reading).folder == first.folder
    with pytest.raises(errors.ConflictError, match="already batch"):
        rig.client.ingest("reordered", backwards, batch="again", **reading)
    with pytest.raises(errors.ConflictError, match="has other values of amount"):
        rig.client.ingest("reordered", backwards.set_column(2, "amount", table["amount"]), **reading)
    assert len(rig.client.batches("reordered")) == 1


@pytest.mark.parametrize("first", ["id_column", "keep"])
def test_the_same_rows_are_not_added_once_with_their_key_and_once_without(rig, first):
    readings = [{"id_column": "card"}, {"keep": "card", "first_id": 0}][:: 1 if first == "id_column" else -1]
    rig.client.ingest(f"twice-{first}", cards(rig), **readings[0])
    with pytest.raises((errors.ConflictError, errors.InputError), match="--id-column"):
        rig.client.ingest(f"twice-{first}", cards(rig), **readings[1])


def test_the_order_of_a_dictionary_inside_a_kept_column_is_no_difference(rig):
    def ingest(table: pa.Table, names: list[str]):
        tags = pa.ListArray.from_arrays(range(601), pa.array(names).dictionary_encode())
        return rig.client.ingest("tagged", table.append_column("tags", tags), id_column="card", keep="tags")

    names = [f"tag-{row % 7}" for row in range(600)]
    assert ingest(cards(rig), names).folder == ingest(cards(rig)[::-1], names[::-1]).folder
    with pytest.raises(errors.ConflictError, match="has other values of tags"):
        ingest(cards(rig)[::-1], names)


def test_a_key_is_refused_twice_in_a_batch_and_fails_a_job_if_two_batches_have_it(rig):
    with pytest.raises(errors.InputError, match="the key 'card-00599' appears twice"):
        rig.client.ingest("repeats", pa.concat_tables([cards(rig), cards(rig, 599)]), id_column="card")
    for name, first in {"monday": 0, "tuesday": 599, "wednesday": 2000}.items():
        rig.client.ingest("repeats", cards(rig, first), batch=name, id_column="card")
    with pytest.raises(
        errors.JobFailedError, match="'card-00599' appears in both batch monday and batch tuesday.*--keep"
    ):
        rig.client.run("repeats", "repeats")
    rig.client.drop("repeats", "tuesday")
    assert len(rig.client.run("repeats", "mended")) == 1200


def as_an_earlier_release_recorded(rig, dataset: str) -> None:
    for entry in rig.etcd.list(keys.batch(dataset)):
        newer = ("key", "keyed_digest", "first_id", "ordinal")
        value = {name: value for name, value in entry.value.items() if name not in newer}
        rig.etcd.txn(then=[Put(entry.key, value)])


@pytest.mark.parametrize("metric", ["euclidean", "cosine"])
def test_batches_whose_records_do_not_name_their_key_are_checked_for_repeats(rig, metric):
    keyed, keyless = f"keyed-{metric}", f"keyless-{metric}"
    for name, first in {"monday": 0, "tuesday": 599}.items():
        rig.client.ingest(keyed, cards(rig, first), batch=name, id_column="card", metric=metric)
        without_ids.ingest_table(rig, keyless, cards(rig, first), batch=name, keep="card", metric=metric)
    for dataset in (keyed, keyless):
        as_an_earlier_release_recorded(rig, dataset)
    with pytest.raises(errors.JobFailedError, match="'card-00599' appears in both batch monday and batch"):
        rig.client.run(keyed, keyed)
    assert len(rig.client.run(keyless, keyless)) == 1200


def test_a_batch_that_only_keeps_the_key_is_refused_or_if_it_is_there_already_checked(rig):
    rig.client.ingest("mixed", cards(rig), batch="keyed", id_column="card")
    rows = rig.points(2, 7000).append_column("card", [["card-00001", "other"]])
    with pytest.raises(errors.InputError, match="has the key 'card', and this batch has integer ids"):
        rig.client.ingest("mixed", rows, keep="card")
    record = rig.etcd.get(keys.batch("mixed", "keyed"))
    as_an_earlier_release_recorded(rig, "mixed")
    rig.client.ingest("mixed", rows, keep="card")
    rig.etcd.put(record.key, record.value)
    with pytest.raises(errors.JobFailedError, match="'card-00001' appears in both"):
        rig.client.run("mixed", "mixed")
    assert len(rig.client.run("mixed", "mixed-first", on_repeat="first")) == 601


def test_keys_that_are_other_only_while_they_are_read_add_nothing(rig, monkeypatch):
    """tmpfs sets no times for a write through a memory map."""
    table, spooled = cards(rig), kept_files.spooled

    def encoded(rows: pa.Table) -> bytes:
        pq.write_table(rows, sink := pa.BufferOutputStream(), compression="none", use_dictionary=False)
        return sink.getvalue().to_pybytes()

    @contextlib.contextmanager
    def spool_other_keys(*arguments):
        mapped[:] = encoded(table[::-1])
        with spooled(*arguments) as files:
            mapped[:] = encoded(table)
            yield files

    monkeypatch.setattr(kept_files, "spooled", spool_other_keys)
    with (
        tempfile.NamedTemporaryFile(dir="/dev/shm", suffix=".parquet", buffering=0) as file,
        mmap.mmap(file.fileno(), file.write(encoded(table))) as mapped,
        pytest.raises(errors.InputError, match="was changed or removed"),
    ):
        mapped[:] = encoded(table)  # Its pages are now dirty.
        rig.client.ingest("mapped-keys", file.name, id_column="card")
    assert "mapped-keys" not in [dataset.name for dataset in datasets.list_datasets(rig.etcd)]


def test_dictionaries_that_are_too_many_for_one_index_are_compared_or_refused(rig, monkeypatch):
    def ingest(*starts: int, name: str = "tag"):
        def run(start: int) -> pa.Table:
            tags = pa.DictionaryArray.from_arrays(
                np.arange(100, dtype="i1"), [f"{name}{start + at}" for at in range(100)]
            )
            return cards(rig)[start : start + 100].append_column(
                "tags", pa.StructArray.from_arrays([tags], ["a"])
            )

        return rig.client.ingest("narrow", pa.concat_tables(map(run, starts)), id_column="card", keep="tags")

    with pytest.raises(errors.InputError, match="cannot be stored together"):
        ingest(0, 100)
    monkeypatch.setattr("kestrel.io.kept.PIECE_ROWS", 100)
    assert ingest(0, 100).folder == ingest(100, 0).folder
    with pytest.raises(errors.ConflictError, match="has other values of tags"):
        ingest(100, 0, name="other")


@pytest.mark.parametrize("rival", ["reordered with keys", "other rows"])
def test_the_same_rows_in_two_orders_are_not_both_added_by_ingests_at_once(rig, monkeypatch, rival):
    name, record, landed = "raced-" + rival.replace(" ", "-"), admission.Vacancy.record, []
    reading = {"id_column": "card"}
    rig.client.ingest(name, cards(rig, 5000), **reading)

    def let_the_rival_land_first(*arguments):
        monkeypatch.setattr(admission.Vacancy, "record", record)
        landed.append(rig.client.ingest(name, cards(rig, 1000 * (rival == "other rows"))[::-1], **reading))
        return record(*arguments)

    monkeypatch.setattr(admission.Vacancy, "record", let_the_rival_land_first)
    assert (rig.client.ingest(name, cards(rig), **reading).folder == landed[0].folder) == ("keys" in rival)
    assert len(rig.client.batches(name)) == 2 + (rival == "other rows")


def test_a_series_that_an_earlier_release_numbered_is_not_added_again_with_its_ids(rig):
    """That release passed over the index. A nightly script sends again what it is not sure of."""
    series = rig.points(700, 9000).to_pandas().set_index("id")["vector"]
    first = without_ids.ingest_table(rig, "series", series.reset_index(drop=True).to_frame())
    as_an_earlier_release_recorded(rig, "series")
    with pytest.raises(errors.ConflictError, match=f"already batch {first.name} .* without their ids"):
        rig.client.ingest("series", series)
    rig.client.ingest("series", rig.points(700, 20000).to_pandas().set_index("id")["vector"])
    assert len(rig.client.batches("series")) == 2


def test_a_series_may_have_the_vectors_of_a_batch_whose_own_ids_run_from_zero(rig):
    """Under other ids they are other points, as they are in a frame."""
    frame = rig.points(700).to_pandas().assign(id=np.arange(700))
    first, second = (frame.assign(id=frame["id"] + start).set_index("id")["vector"] for start in (0, 700))
    folders = [rig.client.ingest("series-twins", series).folder for series in (first, second, first, second)]
    assert folders[:2] == folders[2:] and len(rig.client.batches("series-twins")) == 2


def test_a_dataset_that_does_not_keep_a_frames_index_names_it_and_takes_the_frame_without_it(rig):
    """An earlier release dropped an evenly spaced index of `keep`, and kept any other."""
    vectors = np.stack(rig.points(700).to_pandas()["vector"])
    frame = pa.table({"amount": np.ones(700)}).to_pandas().rename_axis("card")
    first = rig.client.ingest("kept-index", vectors, keep=frame.reset_index(drop=True))
    with pytest.raises(errors.InputError, match="keeps amount, and this batch amount, card"):
        rig.client.ingest("kept-index", vectors, keep=frame)
    assert rig.client.ingest("kept-index", vectors, keep=frame.reset_index(drop=True)).folder == first.folder
