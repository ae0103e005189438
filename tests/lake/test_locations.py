"""A path stands for its own files, all of them, and for as long as a command reads it."""

import json
import os
import shutil
from pathlib import Path

import kestrel
import pandas as pd
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, convert_to_deltalake, write_deltalake
from kestrel import cli, errors
from kestrel.io import feeds, inputs
from kestrel.io.lake import manifest, store
from kestrel.io.shards import PinnedInput
from kestrel.io.source import Reading

from .test_lakes import VECTORS, assert_reads, iceberg_table, publish, rows  # noqa: F401 - A fixture.
from .test_listing import assert_refused, write


def test_only_what_the_user_wrote_is_a_pattern(tmp_path, monkeypatch, publish):  # noqa: F811
    for number, name in enumerate(["run[1]", "run1", "run*", "run2"]):
        write(tmp_path / f"in/{name}/part-0.parquet", 100 * number)
    root = publish(tmp_path / "in")
    assert_reads(f"{root}/run[1]/part-*.parquet", range(100))
    assert_reads(f"{root}/run[12]/part-*.parquet", [*range(100, 200), *range(300, 400)])
    assert_reads(f"{root}/run*/part-*.parquet", range(400))
    for name, first in (("run[1]", 0), ("run*", 200)):
        monkeypatch.chdir(tmp_path / "in" / name)
        assert_reads("part-*.parquet", range(first, first + 100))


@pytest.mark.parametrize("name", ["cards#2", "cards 5%", "cards?2", "cards 2"])
def test_a_delta_table_is_read_by_its_own_log(tmp_path, publish, name):  # noqa: F811
    write_deltalake(new := tmp_path / "new", rows(0, 300))
    for other in ("cards", "cards2"):
        shutil.copytree(new, tmp_path / "in" / other)
    DeltaTable(new).delete("id < 100")
    shutil.copytree(new, tmp_path / "in" / name)
    assert_reads(f"{publish(tmp_path / 'in')}/{name}", range(100, 300))
    assert_refused([shutil.copytree(new, tmp_path / "in/cards%32")], "misreads the %32 in its path")


def test_a_delta_log_that_has_lost_its_beginning_is_refused(tmp_path):
    write_deltalake(tmp_path, rows(0, 100))
    DeltaTable(tmp_path).alter.set_table_properties({"delta.enableChangeDataFeed": "true"})
    write_deltalake(tmp_path, rows(100, 200), mode="append")
    (tmp_path / f"_delta_log/{0:020}.json").unlink()
    assert_refused([tmp_path], "its log lacks a commit")


def test_a_table_below_an_underscore_is_not_read_as_files(tmp_path, publish):  # noqa: F811
    for name in ("days/_day=1", "zones/_staging/cards"):
        write_deltalake(tmp_path / "in" / name, rows(0, 100))
    write(tmp_path / "in/zones/plain.parquet", 100)
    root = publish(tmp_path / "in")
    for path in ("days", "zones/_stag*/cards"):
        assert_refused([f"{root}/{path}"], "is a table of Delta Lake")
    assert_reads(f"{root}/zones", range(100, 200))


def test_a_hint_that_may_lag_behind_a_catalog_is_refused(tmp_path):
    (table := iceberg_table(tmp_path, rows(0, 1).schema)).append(rows(0, 100))
    folder = Path(store.locate(table.location()))
    (folder / "metadata/version-hint.text").write_text(Path(table.metadata_location).name.split(".")[0])
    assert_reads(folder, range(100))
    table.delete("id < 10")
    assert_refused([folder], "its version hint may lag behind")
    next(folder.glob("metadata/00001-*.json")).rename(folder / "metadata/v7.metadata.json")
    (folder / "metadata/version-hint.text").write_text("7")
    assert_refused([folder], "its version hint may lag behind")


CHANGES = {
    "added": lambda: store.put("s3://lake/in/c.parquet", store.read(store.head("s3://lake/in/a.parquet"))),
    "replaced": lambda: store.put("s3://lake/in/b.parquet", store.read(store.head("s3://lake/in/a.parquet"))),
    "removed": lambda: store.delete("s3://lake/in/b.parquet"),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_to_a_folder_in_a_bucket_is_seen(tmp_path, s3, change):
    write(tmp_path / "in/a.parquet", 0)
    write(tmp_path / "in/b.parquet", 100)
    pinned = PinnedInput([url := s3.upload(tmp_path / "in", "in")], Reading())
    with inputs.opened(url, None) as source:
        checks = source.points.check_unchanged, pinned.require_unchanged
        store.put(f"{url}/_SUCCESS", b"")
        for check in checks:
            check()
        CHANGES[change]()
        for check in checks:
            with pytest.raises(errors.InputError, match=r"in/[bc]\.parquet:? was (added|changed)"):
                check()


def test_a_feed_is_empty_only_if_it_holds_nothing_but_markers(tmp_path, publish):  # noqa: F811
    write(tmp_path / "in/table/a.parquet", 0)
    convert_to_deltalake(tmp_path / "in/table")
    (tmp_path / "in/table/a.parquet").unlink()
    write(tmp_path / "in/drafts/_temporary/0/a.parquet", 0)
    (tmp_path / "in/empty").mkdir()
    (tmp_path / "in/empty/_committed_1").write_text('{"added": [], "removed": []}')
    for name in (names := ["table", "drafts", "empty"]):
        (tmp_path / "in" / name / "_SUCCESS").touch()
    root = publish(tmp_path / "in")
    assert [name for name in [*names, "absent"] if feeds.is_empty([f"{root}/{name}"])] == ["empty"]


def test_a_folder_that_spark_is_still_committing_is_refused(tmp_path, publish):  # noqa: F811
    for name, draft in (
        ("first", "_temporary/attempt_1"),
        ("later", "task_1"),
        ("done", "_temporary/attempt_1"),
    ):
        write(tmp_path / f"in/{name}/day=1/a.parquet", 0)
        write(tmp_path / f"in/{name}/_temporary/0/{draft}/day=1/b.parquet", 100)
        if name != "first":
            (tmp_path / f"in/{name}/_SUCCESS").touch()
    write(tmp_path / "in/later/day=0/a.parquet", 200)
    root = publish(tmp_path / "in")
    for path in ("first", "first/day=1", "later"):
        assert_refused([f"{root}/{path}"], "Spark has not finished")
    assert_reads(f"{root}/done", range(100))
    assert_reads(f"{root}/later/day=0", range(200, 300))


def test_json_is_passed_over_only_if_it_holds_no_rows(tmp_path):
    frame = pd.DataFrame(VECTORS[:100], columns=list("xyz")).assign(id=range(100))
    frame[:60].to_parquet(tmp_path / "day.parquet")
    for late in (frame[60:], frame[99:]):
        texts = [late.to_json(orient=orient) for orient in ("columns", "index", "table")]
        for text in [
            *texts,
            json.dumps({"corrects": "day.parquet", "rows": late.to_dict("records")}),
            late.iloc[0].to_json(),
            '{"a": {"0": 0.5}, "b": {"0": 1}}',
        ]:
            (tmp_path / "other.json").write_text(text)
            assert_refused([tmp_path], "other.json may hold rows")
    for notes in (
        {"id": 7, "model": {"dim": 3, "rate": 0.01}},
        {name: {"mean": 0.5, "std": 2} for name in "xyz"},
        {"fields": [{"id": 1, "name": "x"}, {"id": 2, "name": "y"}], "counts": {"0": 49, "1": 1}},
        {"metrics": [{"name": "auc", "value": 0.93}], "percentiles": {"50": 1.2, "99": 8.1}},
        {"files": [{"path": "day.parquet", "size": 1, "at": "01:02:03.456"}, {"path": "README", "size": 2}]},
    ):
        (tmp_path / "other.json").write_text(json.dumps(notes))
        assert_reads(tmp_path, range(60), vector_column="x,y,z")


def test_ids_in_the_names_of_folders_are_not_replaced_by_numbers(tmp_path):
    pq.write_to_dataset(rows(5, 9), tmp_path, partition_cols=["id"])
    assert_refused([tmp_path], "has 'id' only in a folder's name")
    assert kestrel.knn(tmp_path, id_column=None).ids.tolist() == [0, 1, 2, 3]


def test_a_csv_is_not_read_under_two_names(tmp_path):
    (first := tmp_path / "a.csv").write_text("x,y\n1,2\n3,4\n")
    os.link(first, second := tmp_path / "b.csv")
    with pytest.raises(errors.InputError, match="are one and the same"):
        kestrel.knn([first, second])


def test_a_result_is_mended_beside_an_empty_marker(tmp_path, s3):
    write(tmp_path / "a.parquet", 0)
    job = ["knn", str(tmp_path / "a.parquet"), "s3://lake/out"]
    assert cli.main(job) == 0
    store.put("s3://lake/out/_SUCCESS", b"")
    store.delete(f"s3://lake/out/{min(manifest.read_report(job[2])['files'])}")
    assert cli.main(job) == cli.main(["verify", *job[1:]]) == 0
    assert store.head("s3://lake/out/_SUCCESS")


def test_another_job_leaves_a_result_whose_files_were_written_again(tmp_path, s3):
    write(tmp_path / "a.parquet", 0)
    out = "s3://lake/out"
    assert cli.main(["knn", str(tmp_path / "a.parquet"), out]) == 0
    for file in manifest.result_files(out, manifest.read_report(out)):
        pq.write_table(pq.read_table(store.Reader(file)), copy := tmp_path / "copy", compression="gzip")
        store.put(file.url, copy)
    before = store.below(out)
    assert cli.main(["knn", str(tmp_path / "a.parquet"), out, "--k=3"]) == errors.ConflictError.exit_code
    assert store.below(out) == before
