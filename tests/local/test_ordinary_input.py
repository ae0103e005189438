"""Vectors as spreadsheets, pandas, SciPy, Arrow and Spark hold them."""

from decimal import Decimal
from pathlib import Path

import kestrel
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.errors import InputError
from kestrel.verify import brute_force
from scipy import sparse

POINTS = np.random.default_rng(0).standard_normal((60, 3), np.float32)
FRAME = pd.DataFrame(POINTS, columns=["x", "y", "z"])
CSV = FRAME.rename_axis("id").to_csv()
SPARK = pa.struct(
    {"type": pa.int8(), "size": pa.int32(), "indices": pa.list_(pa.int32()), "values": pa.list_(pa.float64())}
)
COLUMNS = {
    "tensor": pa.FixedShapeTensorArray.from_numpy_ndarray(POINTS),
    "spark": pa.array([{"type": 1, "values": row} for row in POINTS.tolist()], SPARK),
}


@pytest.fixture(autouse=True)
def _in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def assert_exact(found, points=POINTS, k=4):
    neighbors, distances = brute_force.neighbors(np.arange(len(points)), points, k, range(len(points)))
    assert np.array_equal(found.neighbors, neighbors) and np.array_equal(found.distances, distances)


def search_and_verify(name, *options):
    assert cli.main(["knn", name, "out", "--k", "4", *options]) == 0
    assert cli.main(["verify", name, "out", *options]) == 0
    return pq.read_table("out").sort_by("id")


@pytest.mark.parametrize(
    "given", [pd.Series(list(POINTS)), pd.Series(list(POINTS)).to_numpy(), sparse.coo_array(POINTS)], ids=type
)
def test_columns_of_arrays_and_sparse_matrices(given):
    assert_exact(kestrel.knn(given, 4))


@pytest.mark.parametrize("shape", [(10, 5000), (10**9, 4000)])
def test_a_large_sparse_matrix_is_refused_before_it_is_made_dense(shape):
    for call in kestrel.knn, kestrel.KNeighborsTransformer().fit:
        with pytest.raises(InputError, match="reduce it first"):
            call(sparse.coo_array(shape))


@pytest.mark.parametrize("kind", COLUMNS)
def test_tensors_and_spark_vectors_in_memory_and_in_files(kind):
    table = pa.table({"Vector": COLUMNS[kind]})
    pq.write_table(table, "a.parquet", row_group_size=25)
    for name, new in ("a.arrow", pa.ipc.new_file), ("b.arrow", pa.ipc.new_stream):
        with new(name, table.schema) as writer:
            writer.write_table(table, 25)
    for given in table, "a.parquet", "a.arrow", "b.arrow":
        assert_exact(kestrel.knn(given, 4))
    search_and_verify("a.parquet")


def test_sparks_sparse_vectors_do_not_pass_for_short_dense_ones():
    one_hot = [{"type": 0, "size": 9, "indices": [row], "values": [1]} for row in range(9)]
    pq.write_table(table := pa.table({"vector": pa.array(one_hot, SPARK)}), "a.parquet")
    for given in table, "a.parquet":
        with pytest.raises(InputError, match="row 0 is a sparse vector of Spark ML"):
            kestrel.knn(given)


def test_one_feature():
    FRAME.to_parquet("a.parquet")
    for given in FRAME, "a.parquet":
        assert_exact(kestrel.knn(given, 4, vector_column=["y"]), POINTS[:, 1:2])
    search_and_verify("a.parquet", "--vector-column", "y")


@pytest.mark.parametrize(("digits", "as_integers"), [(38, False), (18, True)])
def test_whole_decimals_are_keys(digits, as_integers):
    keys = pa.array([Decimal(row - 10 ** (digits - 1)) for row in range(60)], pa.decimal128(digits, 0))
    table = pa.table({"id": keys, "vector": list(POINTS)})
    pq.write_table(table, "a.parquet", store_decimal_as_integer=as_integers)
    for result in kestrel.knn(table, 4).to_arrow(), search_and_verify("a.parquet"):
        assert result["key"].to_pylist() == keys.to_pylist()
    with pytest.raises(InputError, match="appears twice"):
        kestrel.knn(table.take([1, 2, 1]))


@pytest.mark.parametrize("regions", [1, 3])
def test_k_over_a_thousand(regions):
    points = np.random.default_rng(1).integers(0, 30, (1800, 3)).astype(np.uint8)
    assert_exact(kestrel.knn(points, 1500, regions=regions), points, 1500)


SAVED = {
    "plain": CSV,
    "excel": "\ufeff" + CSV.replace("\n", ",,\r\n") + ",,,,,\r\n",
    "european": CSV.replace(",", ";").replace(".", ","),
    "tabs and capitals": CSV.replace(",", "\t").upper(),
    "spaces and blank lines": CSV.replace(",", " , ").replace("\n", "\n\n"),
    "titles": "Sales, by card\n\nExported on 9 March 2027,,,\n" + CSV,
    "semicolons and points": CSV.replace(",", ";"),
    "spaces around quotes": FRAME.to_csv(index=False, quoting=1).replace(",", " , ").replace("\n", " \n"),
    "quotes": FRAME.to_csv(index=False, quoting=1),
    "saved index": FRAME.to_csv(),
    "lists": pd.DataFrame({"vector": POINTS.tolist(), "text": "a;\nb"}).to_csv(index=False),
}


@pytest.mark.parametrize("form", SAVED)
def test_csv_as_people_save_it(form):
    Path("a.CSV").write_bytes(SAVED[form].encode())
    assert_exact(kestrel.knn("a.CSV", 4))


def test_csv_is_rounded_once():
    """By way of float64 this number would become a tie, and round down."""
    Path("a.csv").write_text("x\n0\n1.00000005960464477539062500001\n")
    assert kestrel.knn("a.csv", 1).distances[0, 0] == np.nextafter(np.float32(1), np.float32(2))


def test_csv_keeps_its_text_and_its_long_numbers():
    Path("a.csv").write_text("id,x,card,amount,day\n007,1,123456789012345678901,1.5,3\n7,2,5,2,\n")
    kept = kestrel.knn("a.csv", 1, keep=["card", "amount", "day"]).kept.to_pydict()
    assert kept == {
        "key": ["007", "7"],
        "card": ["123456789012345678901", "5"],
        "amount": [1.5, 2],
        "day": [3, None],
    }


def test_the_features_of_csv_files_are_matched_by_name():
    FRAME[:30].to_csv("a.csv", index=False)
    FRAME[30:][["z", "x", "y"]].to_csv("b.csv", index=False)
    FRAME.assign(w=1).to_csv("c.csv", index=False)
    assert_exact(kestrel.knn(["a.csv", "b.csv"], 4))
    expected = kestrel.knn(POINTS[:30], 4, queries=POINTS[30:]).neighbors.tolist()
    assert search_and_verify("a.csv", "--queries", "b.csv")["neighbors"].to_pylist() == expected
    for points, queries in (["a.csv", "c.csv"], None), ("a.csv", "c.csv"):
        with pytest.raises(InputError, match="has 'w'"):
            kestrel.knn(points, queries=queries)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "no names in its first line"),
        (b"1.5,2\n3,4\n", "no names in its first line"),
        (b"x,y\n", "has no rows"),
        (b"x,y\n1,2\n\n3,\n", "line 4 has nothing under 'y'"),
        (b"x,y\n1,2\n  \n3,\n", "line 4 has nothing under 'y'"),
        (b"id,x\n1,2\nTotal,2\n", "ends with a row called 'Total'"),
        (b"x,id\n1,1\n1,Total\n", "ends with a row called 'Total'"),
        (b"Sales,,\n0,1,2\n4,5,6\n", "one name over several columns"),
        (b"x,shop\n1,Aldi\n", "line 2 has 'Aldi' under 'shop'"),
        (b"x;y\n1,500;2\n", "line 2 has '1,500'"),
        (b"x;y\n1,5;2\n1.500;2\n", "line 3 has '1.500'"),
        (b"x,x\n1,2\n", "several columns called 'x'"),
        (b"card_id,x\n1,2\n", "may be an id"),
        (b"Sales,March\nx,y\n1,2\n", "line 2 has 'x' under 'Sales'.*remove any titles"),
        (b"x,y\n1,2\nSource: the ledger\n", "line 3 has 1 cells"),
        (b'vector,shop\n[1],Aldi\n[2],"Big Al\n[3],Lidl\n', "line 3 opens a quote"),
        (b'vector,shop\n[1],"Big Al\n[2],Aldi\n[3],Pizza 12"\n', "line 2 opens a quote.*up to line 4"),
        (b'vector,shop\n[1],"Big\nAl"\n,Aldi\n', "line 4 has nothing"),
        (b"x,y\n1,2\n,\n3,4\n", "line 3 has no values"),
        (b"x\n1\n\n3\n", "line 3 has no values"),
        (b"[1.5 2]\n[3 4]\n[5 6]\n", "no names in its first line"),
        (b"nan,2\n3,4\n5,6\n", "no names in its first line"),
        (b"id;vector\n1;[1,5 2,25]\n2;[3,5 4,5]\n", "line 2 has"),
        (b'vector\n"[1,,2]"\n"[,3,4]"\n', "line 2 has"),
        (b"x;y\n990;1\n1.250;2\n", "line 3 has '1.250'.*thousands"),
        (b"x\ty\n990\t1\n1.250\t2\n", "line 3 has '1.250'.*thousands"),
        ("x,y\n1,2\n".encode("utf-16"), "not UTF-8"),
        (b"x,y\n1,nan\n", r"/a.csv: row 0 .* holds NaN"),
    ],
)
def test_doubtful_csv_is_refused_with_its_cause(content, message):
    Path("a.csv").write_bytes(content)
    with pytest.raises(InputError, match=message) as refusal:
        kestrel.knn("a.csv")
    assert "kestrel-input" not in str(refusal.value)
