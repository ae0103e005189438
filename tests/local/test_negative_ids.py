"""Negative ids tie in signed order, so every answer is that of the same points with their ids shifted above zero."""

import json
import struct

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.core.options import JobOptions
from kestrel.errors import InputError, NotFoundError, WrongResultError
from kestrel.io import inputs
from kestrel.io.shards import PinnedInput
from kestrel.io.source import Reading
from kestrel.results.folder import FolderResult
from kestrel.runtime import local
from kestrel.verify import brute_force

from tests.signed import assert_same_answers, assert_twins, points, shifted


def run(*arguments) -> int:
    return cli.main(list(map(str, arguments)))


def write(path, table: pa.Table, **options):
    pq.write_table(table, path, **options)
    return path


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"regions": 5},
        {"metric": "cosine"},
        {"include_self": True},
        {"scores": True},
        {"scores": "lof", "regions": 3},
    ],
    ids=str,
)
def test_lists_in_memory_are_those_of_shifted_ids(options, dtype):
    table = points("int64", 3000, dtype=dtype)
    found, twin = (kestrel.knn(each, 6, keep="card", **options) for each in (table, shifted(table)))
    assert_twins(found.to_arrow(), twin.to_arrow())
    assert np.array_equal(found.to_sparse().indices, twin.to_sparse().indices)
    if "scores" in options:
        assert_twins(found.outliers(), twin.outliers())
        assert_twins(
            *(
                pa.Table.from_pylist(each.report["duplicate_groups"], pa.schema({"id": each.ids.dtype.name}))
                for each in (found, twin)
            )
        )


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("numbered", ["points", "queries", None])
def test_queries_equal_brute_force_even_beside_row_numbers(tmp_path, numbered, dtype):
    tables = points("int32", 2000, dtype=dtype), points("int64", 300, 1, dtype)
    base, queries = (np.array(table["vector"].to_pylist(), dtype) for table in tables)
    ids, query_ids = (
        None if numbered == name else table["id"].to_numpy()
        for name, table in zip(["points", "queries"], tables, strict=True)
    )
    true, _ = brute_force.neighbors(
        np.arange(2000) if ids is None else ids, base, 6, range(300), queries=queries
    )
    kestrel.Index(base, ids=ids).save(tmp_path / "index")
    for found in (
        kestrel.Index.load(tmp_path / "index").search(queries, 6, query_ids=query_ids),
        *(
            kestrel.knn(base, 6, ids=ids, queries=queries, query_ids=query_ids, regions=regions)
            for regions in (None, 4)
        ),
    ):
        assert found.neighbors.tolist() == true.tolist()
        assert found.ids.tolist() == list(range(300) if query_ids is None else query_ids)


@pytest.mark.parametrize(("id_type", "count"), [("int8", 250), ("int32", 2000), ("int64", 3000)])
def test_a_folder_answers_as_that_of_shifted_ids(tmp_path, id_type, count):
    table = points(id_type, count).sort_by([("id", "descending")])
    for name, each in ("signed", table), ("twin", shifted(table)):
        path = write(
            tmp_path / f"{name}.parquet", each, row_group_size=100, write_statistics=id_type != "int32"
        )
        assert not run("knn", path, tmp_path / name, "--k=6", "--regions=3", "--scores", "--keep=card")
        assert not run("verify", path, tmp_path / name)
    result = FolderResult(tmp_path / "signed")
    assert result.to_arrow()["id"].type == table["id"].type
    assert_same_answers(result, FolderResult(tmp_path / "twin"), table, points=table)
    with pytest.raises(NotFoundError):
        result.neighbors(2**64 - 1)
    assert not run("report", tmp_path / "signed", "--out", tmp_path / "page.html")
    assert f"<code>{result.groups()['id'][0]}</code>" in (tmp_path / "page.html").read_text()


@pytest.mark.parametrize("layout", [{"parts": 3}, {"segments": 2}, {"max_replication": None}], ids=str)
def test_shards_scouts_segments_and_either_exchange_keep_the_digest(tmp_path, monkeypatch, layout):
    monkeypatch.setenv("KESTREL_SCOUTS", "1")
    table, options = points("int64", 3000), JobOptions(6, 4, scores=True, **{"max_replication": 1} | layout)
    report = local.run_job(inputs.from_memory(table), tmp_path, options, shard_rows=400)
    whole = kestrel.knn(table, 6, scores=True).report
    assert (report["digest"], report["duplicate_groups"]) == (whole["digest"], whole["duplicate_groups"])


def test_a_radius_and_queries_of_a_csv_file_verify(tmp_path):
    table = points("int64", 500)
    axes = dict(zip("xyz", np.array(table["vector"].to_pylist(), np.float32).T, strict=True))
    pyarrow.csv.write_csv(pa.table({"id": table["id"]} | axes), path := tmp_path / "in.csv")
    np.save(tmp_path / "queries.npy", np.ones((9, 3), np.float32))
    asking = "--queries", tmp_path / "queries.npy"
    for number, (radius, queries) in enumerate(
        [(["--radius=1"], ()), (["--radius=1"], asking), ((), asking)]
    ):
        assert not run("knn", path, tmp_path / str(number), *radius, *queries)
        assert not run("verify", path, tmp_path / str(number), *queries)
    assert_twins(pq.read_table(tmp_path / "0"), kestrel.Index(shifted(table)).within(radius=1).to_arrow())


@pytest.mark.parametrize("option", ["--k=6", "--radius=1"])
def test_verify_catches_ties_in_unsigned_order_and_names_signed_ids(tmp_path, capsys, option):
    table = pa.table({"id": [-5, -1, 3], "vector": [[0.0], [1.0], [-1.0]]})
    unsigned = table.set_column(0, "id", table["id"].cast(pa.uint64(), safe=False))
    path, out = write(tmp_path / "in.parquet", table), tmp_path / "out"
    assert not run("knn", write(tmp_path / "unsigned.parquet", unsigned), out, option)
    (file,) = out.glob("*.parquet")
    rows = pq.read_table(file)
    for listed, fault in (
        (pa.uint64(), "the ids are int64"),
        (pa.int64(), "of id -5 is given as 3 at 1.0, but brute force finds -1 at"),
    ):
        schema = pa.schema(
            {"id": pa.int64(), "neighbors": pa.list_(listed), "distances": pa.list_(pa.float32())}
        )
        write(file, rows.cast(schema, safe=False))
        assert run("verify", path, out) == WrongResultError.exit_code
        assert fault in capsys.readouterr().err


def test_files_of_both_signs_share_int64_if_it_holds_them(tmp_path):
    def file(name: str, ids: np.ndarray):
        return write(tmp_path / f"{name}.parquet", pa.table({"id": ids, "vector": [[1.0]] * len(ids)}))

    negative, small, huge = (
        file("a", np.int8([-3, 4])),
        file("b", np.uint64([2])),
        file("c", np.uint64([2**63])),
    )
    assert not run("knn", negative, small, tmp_path / "out")
    assert not run("verify", negative, small, tmp_path / "out")
    assert FolderResult(tmp_path / "out").neighbors(4).neighbors == [-3, 2]
    assert json.loads((tmp_path / "out/_report.json").read_text())["id_type"] == "int64"
    assert PinnedInput([negative, small], Reading()).id_type == "int64"
    for call in (
        lambda: kestrel.knn([negative, huge]),
        lambda: kestrel.knn(huge, queries=negative),
        lambda: kestrel.Index(negative).search(huge),
        lambda: kestrel.Index(negative).within(huge, 1),
        lambda: PinnedInput([negative, huge], Reading()),
    ):
        with pytest.raises(InputError, match="no type holds both"):
            call()


def test_statistics_that_hide_a_negative_id_are_not_believed(tmp_path):
    path = write(tmp_path / "in.parquet", pa.table({"id": [5, -77777], "vector": [[0.0], [1.0]]}))
    data = path.read_bytes()
    footer = len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
    path.write_bytes(data[:footer] + data[footer:].replace(struct.pack("<q", -77777), bytes(8)))
    for call in lambda: kestrel.knn(path), lambda: PinnedInput([path], Reading()).load(0):
        with pytest.raises(InputError, match="its statistics say not"):
            call()


@pytest.mark.parametrize(("value", "metric"), [(np.nan, "euclidean"), (0, "cosine")])
@pytest.mark.parametrize("first", [1, 0.1])
def test_an_error_names_the_signed_id(first, value, metric):
    with pytest.raises(InputError, match=r"row 1 \(id -7\)"):
        kestrel.knn([[first], [value]], ids=[3, -7], metric=metric)
