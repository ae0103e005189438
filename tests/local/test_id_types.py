"""Ids come back in the integer type that they came in."""

import json

import duckdb
import kestrel
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli

TYPES = [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]


def points(id_type: str, count: int, skipped: int = 0) -> pa.Table:
    """The highest ids that the type has."""
    ids = np.iinfo(id_type).max - np.arange(skipped, skipped + count, dtype=id_type)
    vectors = np.random.default_rng(skipped).standard_normal(count * 3, np.float32)
    return pa.table({"id": ids, "vector": pa.FixedSizeListArray.from_arrays(vectors, 3)})


def run_knn(folder, tables: list[pa.Table], *options: str):
    (folder / "in").mkdir()
    for number, table in enumerate(tables):
        pq.write_table(table, folder / "in" / f"{number}.parquet")
    assert not cli.main(["knn", str(folder / "in"), str(folder / "out"), "--quiet", *options])
    return folder / "out"


@pytest.mark.parametrize("count", [1, 70_000])
@pytest.mark.parametrize("id_type", TYPES)
def test_every_form_of_a_result_has_the_type_of_the_input(tmp_path, id_type, count):
    table = points(id_type, min(count, np.iinfo(id_type).max))
    wide = kestrel.knn(table, ids=table["id"].to_numpy().astype(np.uint64), scores=True)
    found, kind = kestrel.knn(table, scores=True), table["id"].type
    assert found.ids.dtype == found.neighbors.dtype == id_type
    assert found.neighbors.tolist() == wide.neighbors.tolist()

    out = run_knn(tmp_path, [table], "--scores")
    report = json.loads((out / "_report.json").read_text())
    assert (report["id_type"], report["digest"]) == (id_type, wide.report["digest"])
    files = out / "*.parquet"
    readings = pq.read_table(out), pl.read_parquet(files).to_arrow(), pa.table(duckdb.sql(f"from '{files}'"))
    for rows in (*readings, kestrel.outliers(out, 3), found.to_arrow()):
        assert rows["id"].type == rows["neighbors"].type.value_type == kind
    for rows in readings:
        assert rows.sort_by([("id", "descending")]).cast(found.to_arrow().schema) == found.to_arrow()


def test_outliers_merge_with_just_their_own_source_rows(tmp_path):
    table = points("int64", 3000)
    top = kestrel.outliers(run_knn(tmp_path, [table], "--scores"), 10)
    assert len(top.to_pandas().merge(table.to_pandas(), on="id")) == 10


@pytest.mark.parametrize(
    ("first", "second", "both"),
    [("int32", "int64", "int64"), ("uint32", "int16", "int64"), ("int64", "uint64", "uint64")],
)
def test_files_of_several_types_give_one_that_holds_them_all(tmp_path, first, second, both):
    out = run_knn(tmp_path, [points(first, 50), points(second, 50, 50)])
    assert str(pq.read_table(out)["id"].type) == both
