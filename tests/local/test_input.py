"""Every common way of writing points is read alike, and every mistake gets one clear line."""

import os
import subprocess
import sys

import duckdb
import kestrel
import numpy as np
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli, errors
from kestrel._native import Input
from kestrel.io import inputs
from kestrel.io.lake.listing import local_files

ROWS, DIM = 3000, 7
IDS = np.arange(ROWS, dtype=np.uint64) * 3
VECTORS = np.random.default_rng(0).normal(size=(ROWS, DIM)).astype(np.float32)
LISTS = pa.list_(pa.float32())


def table(ids=IDS, vectors=VECTORS, id_type=None, vector_type=LISTS):
    return pa.table({"id": pa.array(ids, id_type), "vector": pa.array(list(vectors), vector_type)})


def changed(values, row, value):
    return [*values[:row], value, *values[row + 1 :]]


def assert_reads(points: Input, ids=IDS):
    """Through the stored form of a shard, which pyarrow must be able to read."""
    assert (points.rows, points.dim) == (ROWS, DIM)
    for start, stop in [(0, ROWS), (1, 2), (777, 2011), (ROWS - 1, ROWS)]:
        shard = pq.read_table(pa.BufferReader(bytes(points.shard(start, stop))))
        stored = zip(shard["id"].to_pylist(), shard["vector"].to_pylist(), strict=True)
        assert sorted(stored) == sorted(
            zip(ids[start:stop].tolist(), VECTORS[start:stop].tolist(), strict=True)
        )


@pytest.mark.parametrize("vector_type", [LISTS, pa.large_list(pa.float32()), pa.list_(pa.float64(), DIM)])
@pytest.mark.parametrize("compression", ["none", "snappy", "gzip", "brotli", "lz4", "zstd"])
@pytest.mark.parametrize(
    "layout",
    [
        {},
        {"use_dictionary": False, "row_group_size": 500, "write_page_checksum": True},
        {"dictionary_pagesize_limit": 4000, "data_page_size": 1000, "write_batch_size": 50},
        {"use_dictionary": False, "use_byte_stream_split": True, "data_page_version": "2.0"},
        {"use_dictionary": False, "column_encoding": {"id": "DELTA_BINARY_PACKED"}},
        {"use_compliant_nested_type": False},
    ],
)
def test_pyarrow_layouts(tmp_path, vector_type, compression, layout):
    points = table(vectors=VECTORS.tolist(), vector_type=vector_type)
    pq.write_table(points, tmp_path / "a.parquet", compression=compression, **layout)
    assert_reads(Input.open(local_files([tmp_path])))


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize(
    ("rows", "dim", "page_bytes", "group_rows"),
    [(2, 4096, 1, 1), (300, 1536, 1024, 101)],
)
def test_the_empty_pages_that_arrow_writes_between_long_vectors(
    tmp_path, version, rows, dim, page_bytes, group_rows
):
    vectors = np.random.default_rng(0).random((rows, dim), np.float32)
    layout = {"data_page_size": page_bytes, "row_group_size": group_rows, "data_page_version": version}
    pq.write_table(table(IDS[:rows], vectors), path := tmp_path / "a.parquet", **layout)
    points, expected = Input.open([path]), inputs.from_memory(vectors, IDS[:rows])
    for row in range(min(rows, 40)):
        for stop in (row + 1, rows):
            assert bytes(points.shard(row, stop)) == bytes(expected.shard(row, stop))


@pytest.mark.parametrize("id_type", [pa.int64(), pa.int32(), pa.uint32(), pa.uint16()])
def test_narrower_ids(tmp_path, id_type):
    pq.write_table(table(id_type=id_type), tmp_path / "a.parquet")
    assert_reads(Input.open(local_files([tmp_path])))


def test_other_writers(tmp_path):
    polars.from_arrow(table()).write_parquet(tmp_path / "polars.parquet")
    duckdb.from_arrow(table()).write_parquet(str(tmp_path / "duckdb.parquet"))
    table().to_pandas().to_parquet(tmp_path / "pandas.parquet")
    for path in tmp_path.iterdir():
        assert_reads(Input.open([path]))


def test_a_folder_is_read_in_order_without_hidden_empty_or_foreign_files(tmp_path):
    points = table().rename_columns(["card", "embedding"]).add_column(0, "note", [[{"a": 1, "b": 2}] * ROWS])
    for name, start, stop in [
        ("a.parquet", 0, 1000),
        ("b.parquet", 0, 0),
        ("day=2/c.parquet", 1000, ROWS),
        ("_temporary/d.parquet", 0, 5),
        (".e.parquet", 0, 5),
    ]:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        pq.write_table(points[start:stop], tmp_path / name)
    (tmp_path / "notes.txt").write_text("Embeddings of cards.")
    assert_reads(Input.open(local_files([tmp_path]), "card", "embedding"))


@pytest.mark.parametrize("dtype", ["<f4", ">f4", "<f8", ">f8"])
@pytest.mark.parametrize("order", "CF")
def test_npy_rows_are_numbered_across_files(tmp_path, dtype, order):
    np.save(tmp_path / "a.npy", VECTORS[:1000].astype(dtype, order))
    np.save(tmp_path / "b.npy", VECTORS[1000:].astype(dtype, order))
    assert_reads(Input.open(local_files([tmp_path]), first_id=50), np.arange(ROWS) + 50)


def test_the_digest_depends_on_the_rows_alone(tmp_path):
    pq.write_table(table(IDS[::-1], VECTORS[::-1]), tmp_path / "a.parquet")
    digest = inputs.from_memory(VECTORS, IDS).validate()
    assert Input.open(local_files([tmp_path])).validate() == digest
    assert inputs.from_memory(VECTORS, IDS[::-1]).validate() != digest


def with_vector(row, vector, vector_type=LISTS):
    return table(vectors=changed(VECTORS.tolist(), row, vector), vector_type=vector_type)


def with_id(row, value):
    return table(changed(IDS.tolist(), row, value), id_type=pa.int64())


DOUBLES = pa.list_(pa.float64())
ONE_SHORT_ONE_LONG = changed(changed(VECTORS.tolist(), 1500, [1] * 6), 1502, [1] * 8)
ONE_LONG_ONE_SHORT = changed(changed(VECTORS.tolist(), 1500, [1] * 8), 1502, [1] * 6)
BAD_TABLES = {
    "row 1500 (id 4500) holds NaN; drop": with_vector(1500, [0] * 6 + [np.nan]),
    "row 0 (id 0) holds -inf; drop": with_vector(0, [-np.inf] * 7),
    "row 2999 (id 8997) holds inf; drop": with_vector(2999, [np.inf] * 7, DOUBLES),
    "row 9 (id 27) holds the float64 0.1, which": with_vector(9, [0.1] * 7, DOUBLES),
    "row 9 (id 27) holds 1e300, too large": with_vector(9, [1e300] * 7, DOUBLES),
    "row 0 has a vector that is null": with_vector(0, None),
    "row 1501 has a vector that is null": with_vector(1501, None),
    "row 1502 has a vector that is null, is empty": with_vector(1502, []),
    "row 1503 has a vector that is null, is empty or holds a null": with_vector(1503, [1] * 6 + [None]),
    "row 1504 has 3 values, but the first vector has 7": with_vector(1504, [1] * 3),
    "row 2999 has 6 values": with_vector(2999, [1] * 6),
    "row 2999 has 14 values": with_vector(2999, [1] * 14),
    "row 1500 has 6 values": table(vectors=ONE_SHORT_ONE_LONG),
    "row 1500 has 8 values": table(vectors=ONE_LONG_ONE_SHORT),
    "row 1500 has a null id": with_id(1500, None),
    "row 1500 repeats id 6, from row 2 of": with_id(1500, 6),
    'has no column "vector", only "id", "x"; name the right one with --vector-column': (
        table().rename_columns(["id", "x"])
    ),
    'column "id" does not hold integers': table(IDS.astype(float)),
    'column "id" does not hold integers; ids': table(IDS.tolist(), id_type=pa.timestamp("us")),
    'column "vector" is not a list of float32': table(vectors=[[1]] * ROWS, vector_type=pa.list_(pa.int32())),
    "has vectors of 4097 dimensions": table([1], np.zeros((1, 4097))),
    "has no rows": table()[:0],
}
BAD_ARRAYS = {
    "holds an array of <i8": np.zeros((3, 2), np.int64),
    "holds an array of shape [3]": np.zeros(3, np.float32),
    "has vectors of 0 dimensions": np.zeros((3, 0), np.float32),
    "has no rows": np.zeros((0, 2), np.float32),
    "row 1 (id 1) holds NaN": np.array([[0], [np.nan]], np.float32),
    "allow rounding with --round-float64": np.array([[0], [0.1]]),
}


@pytest.fixture
def refusal(tmp_path, capfd):
    """Runs `kestrel knn`, checks that it fails cleanly with `code`, and returns its one line."""

    def run(*arguments, code=3):
        before = set(tmp_path.iterdir())
        assert cli.main(["knn", "--quiet", *map(str, arguments), str(tmp_path / "out")]) == code
        out, error = capfd.readouterr()
        assert out == "" and error.startswith("kestrel: error: ") and error.count("\n") == 1
        assert set(tmp_path.iterdir()) == before
        return error

    return run


@pytest.mark.parametrize("message", BAD_TABLES)
@pytest.mark.parametrize(
    "layout", [{}, {"row_group_size": 700, "data_page_size": 500, "write_batch_size": 9}]
)
def test_a_bad_table_is_named_with_its_row(tmp_path, refusal, message, layout):
    pq.write_table(BAD_TABLES[message], tmp_path / "bad.parquet", **layout)
    assert f"bad.parquet: {message}" in refusal(tmp_path / "bad.parquet")


@pytest.mark.parametrize("message", BAD_ARRAYS)
def test_a_bad_array_is_named(tmp_path, refusal, message):
    np.save(tmp_path / "bad.npy", BAD_ARRAYS[message])
    error = refusal(tmp_path / "bad.npy")
    assert "bad.npy: " in error and message in error


def test_files_that_disagree_are_both_at_hand(tmp_path, refusal):
    first, second = tmp_path / "a.parquet", tmp_path / "b.parquet"
    pq.write_table(table(np.arange(70_000), np.ones((70_000, 1))), first)
    pq.write_table(table([70_000, 5], [[2], [3]]), second)
    message = f"{second}: row 1 repeats id 5, from row 5 of {first}"
    assert message in refusal(tmp_path)
    with pytest.raises(ValueError, match=message):
        Input.open(local_files([tmp_path])).validate()
    pq.write_table(table([70_000], [[2, 3]]), second)
    assert f"{second}: row 0 has 2 values, but the first vector has 1" in refusal(tmp_path)


def test_missing_and_broken_files(tmp_path, refusal):
    assert "holds no .parquet or .npy files" in refusal(tmp_path)
    assert "nowhere: no such file" in refusal(tmp_path / "nowhere", code=5)
    path = tmp_path / "a.parquet"
    pq.write_table(table(), path, write_page_checksum=True)
    whole = path.read_bytes()
    for broken in whole[:-100], b"", b"id,vector\n", whole[:50_000] + b"flip" + whole[50_004:]:
        path.write_bytes(broken)
        assert "a.parquet: is truncated, damaged" in refusal(path)


def test_bad_options(tmp_path, refusal):
    np.save(tmp_path / "a.npy", VECTORS)
    assert "k is 0: choose a k from 1 to 8000" in refusal("--k", 0, tmp_path)
    assert "k is 8001" in refusal("--k", 8001, tmp_path)
    assert "regions is 0" in refusal("--regions", 0, tmp_path)
    assert "threads is 0" in refusal("--threads", 0, tmp_path)
    assert "memory is 1.0 MiB" in refusal("--memory", "1MiB", tmp_path)
    assert "max replication is nan" in refusal("--max-replication", "nan", tmp_path)
    (tmp_path / "out").mkdir()
    assert "out already exists" in refusal(tmp_path, code=4)


def test_float64_is_rounded_on_request(tmp_path):
    np.save(tmp_path / "a.npy", VECTORS.astype(np.float64) * (1 + 1e-12))
    assert_reads(Input.open(local_files([tmp_path]), round_float64=True), np.arange(ROWS))


def test_a_large_integer_is_rounded_once(tmp_path):
    # Just beyond the middle between two float32, which float64 would round it to.
    large = 2**60 + 2**36 + 1 + np.arange(ROWS) * 2**38
    pq.write_table(pa.table({"x": large, "y": VECTORS[:, 0]}), path := tmp_path / "a.parquet")
    expected = inputs.from_memory(np.column_stack([large.astype(np.float32), VECTORS[:, 0]]))
    assert Input.open([path], "id", "x,y", round_float64=True).validate() == expected.validate()


@pytest.mark.parametrize("name", [b"caf\xe9.parquet", b"town=caf\xe9/a.parquet"])
@pytest.mark.parametrize("keep", [[], ["--keep=card"]])
def test_a_file_whose_name_is_not_utf8_can_be_verified(tmp_path, name, keep):
    (path := tmp_path / "in" / os.fsdecode(name)).parent.mkdir(parents=True)
    with open(path, "wb") as file:
        pq.write_table(table().append_column("card", table()["id"]), file)
    given = f"{tmp_path}/in", f"{tmp_path}/out"
    assert cli.main(["knn", *given, *keep]) == cli.main(["verify", *given]) == 0


def test_the_pandas_index_of_a_file_whose_name_is_not_utf8_is_not_passed_over(tmp_path):
    frame = table().drop_columns("id").to_pandas().rename_axis("id")
    frame.index += 100
    with open(path := tmp_path / os.fsdecode(b"caf\xe9.parquet"), "wb") as file:
        pq.write_table(pa.table(frame), file)
    with pytest.raises(errors.InputError, match="pandas index that was not stored"):
        kestrel.knn(path, 3)


def test_a_file_added_to_a_folder_that_is_named_like_a_version_is_noticed(tmp_path):
    (folder := tmp_path / "cards@v2").mkdir()
    pq.write_table(table(), folder / "a.parquet")
    with inputs.opened(folder) as source:
        pq.write_table(table(), folder / "b.parquet")
        with pytest.raises(errors.InputError, match="was added to the input"):
            source.points.check_unchanged()


@pytest.mark.parametrize("keep", [[], ["--keep=card"]])
def test_a_result_in_a_folder_whose_name_is_not_utf8_is_not_called_damaged(tmp_path, keep):
    pq.write_table(table().append_column("card", table()["id"]), given := f"{tmp_path}/a.parquet")
    out = os.fsdecode(bytes(tmp_path) + b"/caf\xe9/out")
    assert cli.main(["knn", given, out, "--scores", "--quiet", *keep]) == 0
    assert cli.main(["verify", given, out]) == cli.main(["outliers", out]) == 0


def test_a_name_that_is_not_utf8_is_printed_as_its_bytes_whatever_the_locale(tmp_path):
    """The setting is what Python chooses under a locale such as `en_US.UTF-8`."""
    pq.write_table(table(), given := tmp_path / "a.parquet")
    out, strict = bytes(tmp_path) + b"/caf\xe9", os.environ | {"PYTHONIOENCODING": "utf-8:strict"}
    for command in (["knn", given, out], ["report", out, "--output", out + b".html"]):
        assert out in subprocess.check_output([sys.executable, "-m", "kestrel", *command], env=strict)
