"""Every row in a folder is read once, or the input is refused with a file's name: in one process and on Ray alike."""

import json
import os
import re
import shutil
from pathlib import Path

import kestrel
import numpy as np
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from kestrel import cli, errors
from kestrel.io.lake import copies, manifest, store
from kestrel.io.shards import PinnedInput
from kestrel.io.source import Reading

from .test_lakes import assert_reads, publish, rows  # noqa: F401 - `publish` is a fixture.


def write(path, start: int):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(rows(start, start + 100), path)


@pytest.fixture
def given(tmp_path):
    write(tmp_path / "in/day=1/a.parquet", 0)
    return tmp_path / "in"


def assert_refused(paths: list, words: str) -> None:
    for read in (kestrel.knn, lambda paths: PinnedInput(paths, Reading())):
        with pytest.raises(errors.InputError, match=re.escape(words)):
            read(list(map(str, paths)))


def test_parquet_is_read_under_the_names_that_writers_give_it(given, publish):  # noqa: F811
    for number, name in enumerate(["day=2/000000_0", "day=2/b.parquet.gzip", "_shift=1/c.parquet"], 1):
        write(given / name, 100 * number)
    (given / "day=2/000001_0").touch()
    for name in ("README.md", "notes.txt", "LICENSE", "manifest.json"):
        (given / name).write_text('{"rows": 400, "model": 2.1}')
    assert_reads(url := publish(given), range(400))
    assert_reads(f"{url}/day=*/*", range(300))
    assert cli.main(["knn", url, out := str(given.with_name("out"))]) == cli.main(["verify", url, out]) == 0


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.parquet.bak", b"PAR1"),
        ("b.log", b"PAR1"),
        ("b", b"\x93NUMPY"),
        ("b.orc", b"ORC"),
        ("b.csv", b"id,x\n"),
        ("000000_0", b"7\x010.5\x020.25\n"),
        ("b.txt", b"0.5 -0.25\n"),
        ("c.txt", b"card,x,y\na,1,2\n"),
        ("c.json", b'{"x": 1, "y": 2}\n{"x": 3, "y": 4}\n'),
        ("b.json", b'{"id": 7, "vector": [0.5, 0.25]}\n'),
    ],
)
def test_any_other_file_that_may_hold_rows_is_refused(given, publish, name, content):  # noqa: F811
    (given / name).write_bytes(content)
    assert_refused([url := publish(given)], f"in/{name} may hold rows")
    assert_reads(f"{url}/**/*.parquet", range(100))


@pytest.mark.parametrize("glob", ["", "/day=*", "/*/*.parquet"])
@pytest.mark.parametrize("name", ["day=2", "day=1/b.parquet"])
def test_a_broken_link_is_refused(given, name, glob):
    (given / name).symlink_to(given.with_name("unmounted"))
    assert_refused([f"{given}{glob}"], f"{name} is a link that leads nowhere")


def test_links_to_what_is_listed_anyway_add_nothing(given):
    write(given / "day=2/a.parquet", 100)
    write(given.with_name("elsewhere") / "a.parquet", 200)
    write(given / "_versions/4/a.parquet", 300)
    links = {
        "current": "day=2",
        "best.parquet": "day=1/a.parquet",
        "day=3": "../elsewhere",
        "day=4": "_versions/4",
    }
    for name, target in links.items():
        (given / name).symlink_to(target)
    assert_reads(f"{given}/current", range(100, 200))
    assert_reads(f"{given}/[cd]*", range(400))
    assert kestrel.knn(f"{given}/[cd]*", keep="day").kept["day"].unique().to_pylist() == list("1234")
    for day in (1, 2):
        (given / f"day={day}/all").symlink_to("..")
    assert_reads(given, range(400))
    assert_reads(f"{given}/**/*.parquet", range(400))
    assert len(store.below(str(given))) == 5


def test_one_file_under_two_names_is_refused(given, publish):  # noqa: F811
    url = publish(given)
    assert_refused([url, f"{url}/day=*"], "a.parquet is named twice")
    os.link(given / "day=1/a.parquet", given / "b.parquet")
    assert_refused([given], "are one and the same")


def test_a_link_out_of_the_input_and_back_a_pipe_and_a_link_into_a_table_are_refused(given):
    (odd := given / "odd").symlink_to("..")
    assert_refused([given], "odd is a link to a folder above itself")
    odd.unlink()
    os.mkfifo(odd)
    assert_refused([given], "odd is neither a file nor a folder")
    odd.unlink()
    write_deltalake(table := given.with_name("table"), rows(100, 200))
    (given / "b.parquet").symlink_to(next(table.glob("*.parquet")))
    assert_refused([given], "is a table of Delta Lake")


def test_a_doubled_slash_changes_nothing(tmp_path, s3):
    for number, name in enumerate(["0.parquet", "10.parquet", "_temporary/12.parquet"]):
        write(tmp_path / "in/cards" / name, 100 * number)
    write_deltalake(tmp_path / "in/table", rows(0, 100))
    s3.upload(tmp_path / "in", "in")
    for url in ("s3://lake//in/cards", "s3://lake/in//cards//*"):
        assert_reads(url, range(200))
    assert_refused(["s3://lake//in/table/*.parquet"], "is a table of Delta Lake")
    assert cli.main(["knn", "s3://lake/in/cards", "s3://lake//out", "--scores"]) == 0
    assert len(kestrel.outliers("s3://lake//out")) == 200
    assert manifest.result_files("s3://lake//out", manifest.read_report("s3://lake/out"))


def test_the_markers_of_folders_in_a_bucket_are_not_files(tmp_path, s3):
    for number, day in enumerate(["monday", "tuesday"]):
        write(tmp_path / f"in/{day}.parquet/part-0.parquet", 100 * number)
    for folder in ("", "monday.parquet/", "tuesday.parquet/", "empty.parquet/"):
        s3.bucket().put_object(Key=f"in/{folder}", Body=b"")
    assert_reads(url := s3.upload(tmp_path / "in", "in"), range(200))
    assert_reads(f"{url}/*.parquet", range(200))
    s3.bucket().put_object(Key="in/cut.parquet", Body=b"")
    assert_refused([url], "cut.parquet")


def part(write_id: int, task: int = 0) -> str:
    return f"part-{task:05}-tid-{write_id}-5f1c-7-1-c000.snappy.parquet"


def commit(folder, write_id: int, added: list[str], removed: tuple[str, ...] = ()) -> None:
    (folder / f"_started_{write_id}").touch()
    (folder / f"_committed_{write_id}").write_text(json.dumps({"added": added, "removed": removed}))


@pytest.fixture
def databricks(tmp_path):
    """Write 1 has had its markers cleared away, 3 has replaced 2, and 4 failed before it wrote a file."""
    write((day := tmp_path / "in/day=1") / part(1), 0)
    write(day / part(3), 100)
    commit(day, 2, [part(2)])
    commit(day, 3, [part(3)], (part(2),))
    (day / "_started_4").touch()
    return day


@pytest.fixture
def sink(tmp_path):
    """Spark wrote it somewhere else, and has compacted its first two batches."""
    (log := tmp_path / "in/_spark_metadata").mkdir(parents=True)
    for number, name in enumerate(["day=1/a.parquet", "day=2 b/a.parquet"]):
        write(log.parent / name, 100 * number)
    for batch, day in {"0": "0", "1.compact": "1", "2": "2%20b"}.items():
        entry = {"path": f"s3a://old/cards/day={day}/a.parquet", "action": "add"}
        (log / batch).write_text(f"v1\n{json.dumps(entry)}")
    return log.parent / "day=1"


@pytest.mark.parametrize("writer", ["databricks", "sink"])
def test_a_folder_of_just_the_committed_files_is_read(request, publish, writer):  # noqa: F811
    assert_reads(publish(request.getfixturevalue(writer).parent), range(200))


@pytest.mark.parametrize(
    ("writer", "name"),
    [("databricks", part(2)), ("databricks", part(3, 1)), ("databricks", part(4)), ("sink", "b.parquet")],
)
def test_an_uncommitted_or_replaced_file_is_refused(request, publish, writer, name):  # noqa: F811
    write((day := request.getfixturevalue(writer)) / name, 200)
    url = publish(day.parent)
    for path in (url, f"{url}/day=1", f"{url}/*/*.parquet"):
        assert_refused([path], f"{name} is uncommitted or replaced")


@pytest.mark.parametrize(("added", "words"), [([part(5)], "is gone"), (None, "does not say which files")])
def test_a_commit_that_cannot_be_honoured_is_refused(databricks, publish, added, words):  # noqa: F811
    commit(databricks, 5, added)
    assert_refused([publish(databricks.parent)], words)


@pytest.mark.parametrize(("writer", "name"), [("databricks", part(2)), ("sink", "b.parquet")])
def test_an_uncommitted_file_is_refused_through_a_link_or_a_shells_glob(request, tmp_path, writer, name):
    committed = sorted((day := request.getfixturevalue(writer)).glob("*.parquet"))
    write(day / name, 200)
    (tmp_path / "latest").symlink_to(day)
    for paths in ([tmp_path / "latest"], sorted(day.glob("*.parquet"))):
        assert_refused(paths, f"{name} is uncommitted or replaced")
    assert len(kestrel.knn(committed).ids) == PinnedInput(committed, Reading()).rows == 100 * len(committed)


def test_committed_files_can_be_named_where_the_log_cannot_be_honoured(databricks):
    commit(databricks, 5, None)
    assert_reads(databricks / part(1), range(100))


def test_another_writers_file_counts_beside_those_of_databricks(databricks, publish):  # noqa: F811
    write(databricks / "from-pandas.parquet", 200)
    assert_reads(publish(databricks.parent), range(300))


def test_a_partition_that_has_no_file_left_counts_as_dropped(sink, publish):  # noqa: F811
    """That is how old days are cleared away, and Spark's log never learns of it."""
    (sink / "a.parquet").unlink()
    assert_reads(publish(sink.parent), range(100, 200))


def test_a_copy_never_mixes_two_versions_that_share_their_size_etag_and_time(tmp_path, s3, monkeypatch):
    def put(value: float) -> None:
        np.save(path, np.full((1 << 16, 1), value, np.float32))
        os.utime(path, (0, 0))

    def read_and_change(self, size, read=store.Reader.read):
        data = read(self, size)
        put(2)
        return data

    np.save(tmp_path / "a.npy", np.ones((1 << 16, 1), np.float32))
    s3.bucket().put_object(Key="a.npy", Body=(tmp_path / "a.npy").read_bytes())
    os.utime(path := s3.folder / "lake/a.npy", (0, 0))
    monkeypatch.setattr(copies, "_COPY_BYTES", 1 << 16)
    monkeypatch.setattr(store.Reader, "read", read_and_change)
    with pytest.raises(errors.InputError, match="was changed"):
        kestrel.knn("s3://lake/a.npy", 1)


def test_two_dots_after_a_link_lead_where_they_do_for_the_shell(tmp_path):
    (tmp_path / "releases/new").mkdir(parents=True)
    (tmp_path / "current").symlink_to("releases/new")
    above = f"{tmp_path}/current/.."
    for folder, start in ((tmp_path, 0), (above, 100)):
        write(Path(folder, "in/a.parquet"), start)
        write_deltalake(os.path.realpath(f"{folder}/table"), rows(start, start + 100))
        assert cli.main(["knn", f"{folder}/in", f"{folder}/out", "--scores"]) == 0
    for name in ("in", "in/*.parquet", "table"):
        assert_reads(f"{above}/{name}", range(100, 200))
    assert sorted(kestrel.outliers(f"{above}/out")["id"].to_pylist()) == list(range(100, 200))
    shutil.rmtree(tmp_path / "in")
    assert cli.main(["verify", f"{above}/in", f"{above}/out"]) == 0


def test_a_folder_named_like_a_version_of_the_table_beside_it_is_refused(tmp_path, publish):  # noqa: F811
    write_deltalake(tmp_path / "in/cards", rows(0, 100))
    write(tmp_path / "in/cards@v0/a.parquet", 100)
    write_deltalake(tmp_path / "in/copy@v7", rows(200, 300))
    url = publish(tmp_path / "in")
    assert_refused([f"{url}/cards@v0"], "is both a folder and a version of the table")
    assert_reads(f"{url}/cards@v0/*", range(100, 200))
    assert_reads(f"{url}/copy@v7", range(200, 300))


def test_an_empty_path_is_not_the_current_folder(given, monkeypatch):
    """A shell makes one of a variable that is not set."""
    monkeypatch.chdir(given)
    for read in (kestrel.knn, lambda paths: PinnedInput(paths, Reading())):
        with pytest.raises(errors.NotFoundError):
            read([""])
