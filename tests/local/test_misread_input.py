"""Inputs that a library would read as something else. Each gives its own values, or is refused with the cause."""

import datetime
import uuid
from pathlib import Path

import kestrel
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.errors import InputError
from kestrel.io.shards import PinnedInput
from kestrel.io.source import Reading

POINTS = np.random.default_rng(0).standard_normal((20, 6), np.float32)
TABLE = pa.table({"id": range(20), "vector": list(POINTS)})


@pytest.fixture(autouse=True)
def _in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def written(text: str, name: str = "a.csv") -> str:
    Path(name).write_text(text)
    return name


def assert_refused_here_and_on_ray(path: str, message: str):
    for read in kestrel.knn, lambda path: PinnedInput([path], Reading()):
        with pytest.raises(InputError, match=message):
            read(path)


@pytest.mark.parametrize("keep", [[], ["rules"]])
def test_only_features_decide_how_features_are_written(keep):
    feed = written('amount,rules\n"1,250","3,4"\n990,3\n')
    with pytest.raises(InputError, match="line 2 has '1,250'"):
        kestrel.knn(feed, vector_column="amount", keep=keep)


@pytest.mark.parametrize(
    ("cells", "kept"),
    [
        (["987654321098765.11", "2"], None),
        (["1.000000000000000011", "2"], None),
        (["1e-400", "2"], None),
        (["1.1", "1.10"], None),
        (["94103", "02134"], None),
        (['"3,4"', "3"], ["3,4", "3"]),
        (["20", "19.90"], [20, 19.9]),
        (["", "late"], [None, "late"]),
        (["0.30000000000000004", "1e-07"], [0.1 + 0.2, 1e-7]),
    ],
)
def test_a_kept_column_has_one_exact_type_in_all_csv_files(cells, kept):
    files = [written(f"x,own\n{at},{cell}\n", f"{at}.csv") for at, cell in enumerate(cells)]
    assert kestrel.knn(files, keep="own").kept["own"].to_pylist() == (kept or cells)


def test_a_kept_feature_of_a_csv_is_not_rounded():
    given = [written("x,amount\n1,1234567.89\n2,19.99\n"), "out", "--vector-column=x,amount"]
    assert cli.main(["knn", *given, "--keep=Amount"]) == cli.main(["verify", *given]) == 0
    assert pq.read_table("out").sort_by("id")["Amount"].to_pylist() == [1234567.89, 19.99]


def test_verify_leaves_out_of_the_points_what_the_queries_keep():
    given = [written("x,y,amount\n1,2,3\n4,5,6\n"), "out", "--queries", "a.csv"]
    assert cli.main(["knn", *given, "--keep=amount"]) == cli.main(["verify", *given]) == 0


@pytest.mark.parametrize(
    ("new", "spoil", "message"),
    [
        (pa.ipc.new_stream, lambda data: data * 2, "goes on after its stream ends"),
        (pa.ipc.new_stream, lambda data: data[:-8], "lacks the end of its stream"),
        (pa.ipc.new_stream, lambda data: data[:-50], "a.arrow is not an Arrow file, or is damaged"),
        (pa.ipc.new_file, lambda data: data * 2, "joined end to end"),
    ],
)
def test_arrow_files_that_were_joined_or_cut(new, spoil, message):
    with new(sink := pa.BufferOutputStream(), TABLE.schema) as writer:
        writer.write_table(TABLE, 10)
    Path("a.arrow").write_bytes(spoil(sink.getvalue().to_pybytes()))
    with pytest.raises(InputError, match=message):
        kestrel.knn("a.arrow")


@pytest.mark.parametrize(
    "write", [pq.write_table, lambda table, path: pl.from_arrow(table).write_parquet(path)]
)
def test_parquet_files_that_were_joined(write):
    write(TABLE, "a.parquet")
    Path("b.parquet").write_bytes(Path("a.parquet").read_bytes() * 2)
    assert_refused_here_and_on_ray("b.parquet", "joined end to end")


def test_text_that_looks_like_a_seam_joins_no_parquet_files():
    table = pa.table({"note": ["PAR1PAR1"] * 20, "vector": list(POINTS)})
    pq.write_table(table, "a.parquet", row_group_size=1, compression="none", write_page_index=True)
    assert (
        cli.main(["knn", "a.parquet", "out", "--keep=note"]) == cli.main(["verify", "a.parquet", "out"]) == 0
    )
    Path("b.parquet").write_bytes(Path("a.parquet").read_bytes() * 2)
    assert_refused_here_and_on_ray("b.parquet", "joined end to end")


def test_tensors_that_are_stored_in_another_order():
    tensors = pa.FixedShapeTensorArray.from_numpy_ndarray(POINTS.reshape(20, 2, 3).transpose(0, 2, 1))
    pq.write_table(table := pa.table({"vector": tensors}), "a.parquet")
    assert_refused_here_and_on_ray("a.parquet", "permuted axes")
    with pytest.raises(InputError, match="permuted axes"):
        kestrel.knn(table)
    pq.write_table(TABLE.append_column("image", tensors), "b.parquet")
    assert kestrel.knn("b.parquet").report["digest"] == kestrel.knn(TABLE).report["digest"]
    PinnedInput(["b.parquet"], Reading())
    with pytest.raises(InputError, match="permuted axes"):
        kestrel.knn("b.parquet", vector_column="Image")


@pytest.mark.parametrize("name", ["none", "None"])
def test_a_column_called_none_is_not_the_ids(name):
    frame = pd.DataFrame({"x": [0, 1, 2], name: [10, 90, 11]})
    frame.to_parquet("a.parquet")
    for given in frame, written(frame.to_csv(index=False)):
        assert kestrel.knn(given, 1, id_column=None).neighbors.tolist() == [[2], [2], [0]]
    given = ["a.parquet", "out", "--id-column=none", "--vector-column=x"]
    assert cli.main(["knn", *given]) == cli.main(["verify", *given]) == 0
    assert sorted(pq.read_table("out")["id"].to_pylist()) == [0, 1, 2]
    assert PinnedInput(["a.parquet"], Reading("none", "x")).is_numbered


def test_a_lone_feature_is_matched_by_name():
    with pytest.raises(InputError, match="only `queries` has 'hour'"):
        kestrel.knn(written("amount\n1\n2\n"), queries=written("hour\n3\n", "b.csv"))


@pytest.mark.parametrize("option", [{"id_column": "card"}, {"vector_column": [0, 1]}])
def test_names_of_columns_are_not_ignored_beside_a_matrix(option):
    np.save("a.npy", POINTS)
    for given in POINTS, "a.npy":
        with pytest.raises(InputError, match="a matrix has no names"):
            kestrel.knn(given, **option)


def test_values_to_keep_are_not_taken_for_their_names():
    frame = pd.DataFrame(POINTS[:, :2], columns=["amount", "hour"])
    for keep in 100 * frame[["amount"]], {"amount": range(20)}, pl.DataFrame({"amount": range(20)}):
        with pytest.raises(InputError, match="`keep` holds values"):
            kestrel.knn(frame, keep=keep)


def test_names_to_keep_are_not_used_up():
    with pytest.raises(InputError, match="not an iterator"):
        kestrel.knn(pd.DataFrame(POINTS), keep=iter(["0"]))


def test_quotes_inside_a_cell_a_mask_and_bins_are_kept():
    assert kestrel.knn(written('x\tshop\n1\t"Big" Al\n'), keep="shop").kept["shop"].to_pylist() == [
        '"Big" Al'
    ]
    kept = kestrel.knn(
        POINTS[:2], keep={"age": np.ma.array([1, 2], mask=[0, 1]), "bin": pd.cut([1, 5], [0, 2, 9])}
    ).kept
    assert kept["age"].to_pylist() == [1, None]
    assert kept["bin"].to_pandas().tolist() == [pd.Interval(0, 2), pd.Interval(2, 9)]


@pytest.mark.parametrize(
    "text",
    [
        'x,y,zip,shop\n1,2,10001,"Big Al\n3,4,10001,Aldi\n5,6,,Pizza 12"\n',
        'x,y,zip,shop\n1,2,10001,"Big Al\n5,6,SW1,Pizza 12"\n',
        'shop,x,y\n"Al, Big,1,2\nPizza 12",5,6\n',
        'x,shop,y\r1,"Big Al,\r5,Pizza 12" ,6\r',
        'shop,x,y\n"Big Al\nAldi,3,4\nPizza 12",5,6\n',
        'x,y,shop\n1,2,"\n3,4,"\n',
        'shop,x,y\n"Big Al,1,True\nAldi,3,FALSE\nPizza 12",5,true\n',
    ],
)
def test_two_stray_quotes_hide_no_rows(text):
    with pytest.raises(InputError, match="line 2 opens a quote"):
        kestrel.knn(written(text), vector_column="x,y")


@pytest.mark.parametrize("place", range(3))
def test_text_of_several_lines_may_be_in_any_column(place):
    texts = ["Flat 2\nHigh St", "Flat 2, 14, High St\nLeeds", "a,b,c\n1,d,e\nf,g,h", 'a\n"b" ,"c" d']
    frame = pd.DataFrame(POINTS[:4, :2], columns=["x", "y"])
    frame.insert(place, "text", texts)
    assert kestrel.knn(written(frame.to_csv(index=False)), keep="text").kept["text"].to_pylist() == texts


@pytest.mark.parametrize(("gap", "cell"), [(",", r'"\"Roma\", the cafe"'), ("\t", '"Roma", the cafe')])
def test_quotes_that_are_not_doubled(gap, cell):
    feed = written(f"x{gap}shop\n1{gap}{cell}\n2{gap}Aldi\n")
    assert kestrel.knn(feed, keep="shop").kept["shop"].to_pylist() == ['"Roma", the cafe', "Aldi"]


def test_text_is_kept_from_any_container():
    for keep, expected in [
        (pd.DataFrame({"name": ["a", "b"]}), ["a", "b"]),
        ({"name": np.array(["a", "b"], "T")}, ["a", "b"]),
        ({"name": pd.Index(["a", np.nan], dtype=object)}, ["a", None]),
        (pd.Series(["a", "b"], ["columns", "sparse"], name="name"), ["a", "b"]),
    ]:
        assert kestrel.knn(POINTS[:2], keep=keep).kept["name"].to_pylist() == expected


def test_objects_of_polars_matter_only_where_they_are_used():
    frame = pl.DataFrame([{"x": 1.0 * row, "card": uuid.UUID(int=row)} for row in range(20)])
    for points, keep in (frame, "card"), (POINTS, frame), (POINTS, {"card": frame["card"]}):
        with pytest.raises(InputError, match="'card' holds Python objects"):
            kestrel.knn(points, keep=keep)
    assert len(kestrel.knn(frame, vector_column="x,x").ids) == 20


def test_bytes_of_numpy_keep_their_zeros():
    records = np.array([(1, b"\0a"), (2, b"b\0c")], [("x", "f4"), ("card", "S4")])
    for points, keep in (records, "card"), (POINTS[:2], {"card": records["card"]}):
        assert kestrel.knn(points, keep=keep).kept["card"].to_pylist() == [b"\0a", b"b\0c"]


def test_months_of_pandas_do_not_become_numbers():
    frame = pd.DataFrame({"vector": [[1.0], [2.0]], "month": pd.period_range("2027-01", periods=2, freq="M")})
    assert kestrel.knn(frame, keep="month").kept["month"].to_pylist() == ["2027-01", "2027-02"]
    frame.to_parquet("a.parquet")
    with pytest.raises(InputError, match=r"'month' as pandas\.period"):
        kestrel.knn("a.parquet", keep="month")


def test_a_time_among_dates_does_not_lose_its_hour():
    days = [datetime.date(2027, 1, 1), datetime.datetime.fromisoformat("2027-01-02 09:30")]
    with pytest.raises(InputError, match="'day' make no column"):
        kestrel.knn(POINTS[:2], keep={"day": days})


@pytest.mark.parametrize("search", [kestrel.knn, kestrel.Index, kestrel.KNeighborsTransformer().fit])
def test_numpy_neither_rounds_an_integer_nor_bares_a_masked_value(search):
    for wide in 2**60 + 1, np.int64(2**60 + 1):
        with pytest.raises(InputError, match=r"beyond 2\^53"):
            search([(wide, 0.5), (0, 1.5)])
    masked = np.ma.masked_greater(POINTS, 1)
    for given in masked, list(masked):
        with pytest.raises(InputError, match="has a masked"):
            search(given)


def test_a_series_of_records_has_the_ids_of_its_index():
    series = pd.Series([{"x": 0, "y": 1}, {"x": 2, "y": 3}], pd.Index([70, 30], name="id"))
    assert kestrel.knn(series).ids.tolist() == [70, 30]


@pytest.mark.parametrize(
    ("labels", "kind"),
    [
        (range(6), pd.DataFrame),
        (pd.MultiIndex.from_product([["ab"], range(6)]), pd.DataFrame),
        (list("uvwxyz"), pa.record_batch),
    ],
)
def test_the_transformer_matches_labels_that_scikit_learn_passes_over(labels, kind):
    frame = pd.DataFrame(POINTS, columns=labels)
    fitted = kestrel.KNeighborsTransformer().fit(kind(frame))
    assert fitted.kneighbors(kind(frame.iloc[:, ::-1]), 1)[1].ravel().tolist() == list(range(20))


@pytest.mark.filterwarnings("ignore:X .* feature names")
def test_the_transformer_takes_a_frame_without_names_by_position():
    bare, named = pd.DataFrame(POINTS), pd.DataFrame(POINTS, columns=list("uvwxyz"))
    for points, queries in (named, bare), (bare, named):
        fitted = kestrel.KNeighborsTransformer().fit(points)
        assert fitted.kneighbors(queries, 1)[1].ravel().tolist() == list(range(20))
    with pytest.raises(InputError, match="matched by name"):
        fitted.kneighbors(pd.DataFrame(POINTS, columns=range(1, 7)))


def test_what_pandas_users_pass_without_thinking():
    frame, expected = pd.DataFrame(POINTS), kestrel.knn(POINTS).report["digest"]
    for points, options in [
        (frame.assign(terminal=["A7", 12] * 10), {"vector_column": frame.columns}),
        (frame.astype(pd.SparseDtype("float32", 0)), {}),
        (frame.join(pd.Series(range(20), name=6)), {"id_column": 6}),
        (POINTS, {"keep": pd.Series(range(20), name="amount")}),
    ]:
        assert kestrel.knn(points, **options).report["digest"] == expected


def test_an_empty_list_of_queries_is_not_a_search_of_the_points():
    with pytest.raises(InputError, match="list of paths is empty"):
        kestrel.knn_on_ray("a.parquet", "out", queries=[])


def test_what_a_result_keeps_is_no_feature_when_new_points_are_scored():
    frame = pd.DataFrame(POINTS, columns=list("uvwxyz")).assign(amount=2.5)
    assert (
        cli.main(["knn", written(frame.to_csv(index=False)), "out", "--k=3", "--scores", "--keep=amount"])
        == 0
    )
    assert cli.main(["score", "./out", "a.csv", "--points=a.csv"]) == 0


def test_a_last_row_is_passed_over_only_if_it_has_no_value_at_all():
    """Spreadsheets leave such rows. They hold no point, and no row's number depends on them."""
    assert kestrel.knn(written("x,y\n1,2\n3,4\n,\n")).ids.tolist() == [0, 1]
    for last in (",5,", ",,a"):
        with pytest.raises(InputError, match="line 4"):
            kestrel.knn(written(f"x,y,shop\n1,2,a\n3,4,b\n{last}\n"), keep="shop")


def test_a_last_row_without_values_renumbers_no_later_file():
    first, second = written("x,y\n1,2\n3,4\n,\n"), written("x,y\n5,6\n", "b.csv")
    with pytest.raises(InputError, match=r"a\.csv: line 4 has no values"):
        kestrel.knn([first, second])
    assert kestrel.knn([second, first]).ids.tolist() == [0, 1, 2]
    first, second = written("id,x\n1,2\n3,4\n,\n"), written("id,x\n5,6\n", "b.csv")
    assert kestrel.knn([first, second]).ids.tolist() == [1, 3, 5]


@pytest.mark.parametrize("cell", [r'"Pizza 12\""', r'"TV 55\", black"', '""  ', '"Via Roma, 12\n00184 Roma"'])
@pytest.mark.parametrize("every", [7, 100])
def test_no_row_is_lost_below_a_cell_with_odd_quotes(tmp_path, cell, every):
    lines = [f"{row},{cell if row % every == 3 else 'Shop'},{row}.5" for row in range(50)]
    (path := tmp_path / "feed.csv").write_text("\n".join(["id,shop,x", *lines]))
    assert kestrel.knn(path, vector_column=["x"]).ids.tolist() == list(range(50))


def test_an_index_of_a_matrix_ignores_no_name_of_a_column():
    matrix = np.random.default_rng(0).random((30, 3), np.float32)
    for queries in (None, matrix):
        with pytest.raises(InputError, match="a matrix has no names"):
            kestrel.Index(matrix, id_column=0).search(queries)
    queries = pa.table({"txn": [77], "vector": [matrix[0]]})
    assert kestrel.Index(matrix, id_column="txn").search(queries).ids.tolist() == [77]


def test_an_index_with_keys_takes_queries_with_a_feature_called_key():
    rows = pa.table({"id": ["a", "b"], "key": [0.0, 5.0], "y": [1.0, 1.0]})
    assert kestrel.Index(rows).search(rows, k=1).neighbors.tolist() == [[0], [1]]


@pytest.mark.parametrize("column", ["id", "x"])
@pytest.mark.parametrize("form", ["parquet", "feather"])
def test_a_period_is_not_read_as_its_count_from_1970(column, form):
    months = pd.period_range("2027-01", periods=3, freq="M")
    frame = pd.DataFrame({"id": [1, 2, 3], "x": [0.0, 1, 3], "y": 0.0} | {column: months})
    getattr(frame, f"to_{form}")(path := f"a.{form}")
    with pytest.raises(InputError, match="Period"):
        kestrel.knn(path, vector_column="x,y")
    if form == "parquet":
        with pytest.raises(InputError, match="Period"):
            PinnedInput([path], Reading(vector_column="x,y"))


@pytest.mark.parametrize("form", ["parquet", "feather", "csv"])
def test_a_boolean_is_a_feature_in_a_file_as_in_memory(form):
    frame = pd.DataFrame({"x": POINTS[:, 0], "abroad": POINTS[:, 1] > 0})
    getattr(frame, f"to_{form}")(path := f"a.{form}")
    assert np.array_equal(kestrel.knn(path, vector_column="x,abroad").distances, kestrel.knn(frame).distances)
    for command in ("knn", "verify"):
        assert cli.main([command, path, "out", "--vector-column=x,abroad"]) == 0


def test_a_subtotal_is_no_point_but_the_word_total_is_a_key():
    with pytest.raises(InputError, match="line 4 is a row called 'Subtotal'"):
        kestrel.knn(written("id,x\n1,1\n2,2\nSubtotal,3\n3,4\n"))
    assert len(kestrel.knn(written("x,id\n1,whole\n2,part\n5,total\n")).ids) == 3


def test_a_vector_may_be_spaced_unevenly_if_others_show_its_length():
    assert kestrel.knn(written('vector\n"[1,2, 3]"\n"[1, 2, 5]"\n')).distances.tolist() == [[2], [2]]
    with pytest.raises(InputError, match="line 2"):
        kestrel.knn(written('vector\n"[1,2, 3]"\n"[1, 5]"\n'))


@pytest.mark.parametrize(
    "keep", [{}, pd.Series(["shop"]), pl.Series(["shop"])], ids=["dict", "pandas", "polars"]
)
def test_names_to_keep_come_in_any_collection(keep):
    found = kestrel.knn(TABLE.append_column("shop", [list(range(20))]), keep=keep)
    assert found.to_arrow().column_names[3:] == list(keep)


@pytest.mark.parametrize("form", ['{"files": [%s]}', "[%s]", '{"0": %s}'])
def test_a_manifest_of_the_feeds_files_is_not_taken_for_rows(form):
    Path("feed").mkdir()
    pq.write_table(TABLE, "feed/a.parquet")
    entry = '{"name": "s3://lake/day/a.parquet", "rows": 20, "total_amount": 5000.25}'
    written(form % entry, "feed/manifest.json")
    assert len(kestrel.knn("feed").ids) == 20
    tables = '{"id": 21, "vector": [1], "from": "a.parquet"}', '{"after": "a.parquet", "data": [[0.5, 0.25]]}'
    for rows in entry.replace("a.parquet", "data.parquet"), *tables:
        written(form % rows, "feed/manifest.json")
        with pytest.raises(InputError, match="may hold rows"):
            kestrel.knn("feed")


def test_a_report_on_classes_is_not_taken_for_rows():
    Path("feed").mkdir()
    pq.write_table(TABLE, "feed/a.parquet")
    measures = '{"precision": 0.9, "recall": 0.8}'
    written(f'{{"0": {measures}, "accuracy": 0.9, "macro avg": {measures}}}', "feed/report.json")
    assert len(kestrel.knn("feed").ids) == 20
