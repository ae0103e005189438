"""Kept columns reach the result and the outliers, and filters and groups equal a plain computation."""

import csv
import datetime
import decimal
import io
import subprocess
import sys
import uuid

import kestrel
import numpy as np
import pandas as pd
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli, errors
from kestrel.io import kept, keys
from kestrel.results import ranking
from kestrel.results.folder import FolderResult

ROWS = 6000
KEEP = ["card", "day", "amount"]


def transactions() -> pa.Table:
    random = np.random.default_rng(0)
    # Whole coordinates make many scores tie.
    vectors = np.round(3 * random.normal(size=(ROWS, 3))).astype(np.float32)
    return pa.table(
        {
            "id": random.permutation(ROWS).astype(np.int32) * 7,
            "vector": list(vectors),
            "card": [f'card "{number}",' if number else None for number in random.zipf(1.3, ROWS) % 300],
            "day": [datetime.date(2026, 3, 1 + row % 30) for row in range(ROWS)],
            "amount": random.random(ROWS),
        }
    )


def knn(folder, table: pa.Table, *options: str) -> int:
    (folder / "in").mkdir(exist_ok=True)
    for start in range(0, len(table), 2500):
        pq.write_table(table[start : start + 2500], folder / f"in/{start}.parquet", row_group_size=700)
    return cli.main(
        ["knn", str(folder / "in"), str(folder / "out"), "--quiet", "--regions=4", "--scores", *options]
    )


@pytest.fixture(scope="module")
def out(tmp_path_factory):
    folder = tmp_path_factory.mktemp("kept")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(kept, "JOIN_ROWS", 900)
        patch.setattr(kept, "PIECE_ROWS", 1100)
        assert knn(folder, transactions(), "--keep", ",".join(KEEP)) == 0
    return folder / "out"


def test_the_result_has_the_columns_of_each_row(out):
    assert (
        pq.read_table(out, columns=["id", *KEEP]).sort_by("id").to_pydict()
        == transactions().drop_columns("vector").sort_by("id").to_pydict()
    )
    assert cli.main(["verify", str(out.parent / "in"), str(out)]) == 0


def expected(out, top: int, where: dict, by: str | None) -> list[dict]:
    rows = sorted(pq.read_table(out).to_pylist(), key=lambda row: (-row["score"], row["id"]))
    rows = [row for row in rows if all(row[name] in values for name, values in where.items())]
    if not by:
        return rows[:top]
    firsts = list({row[by]: None for row in rows})[:top]
    firsts = [next(row for row in rows if row[by] == value) for value in firsts]
    return [
        first | {"count": sum(row[by] == first[by] and row["score"] >= firsts[-1]["score"] for row in rows)}
        for first in firsts
    ]


@pytest.mark.parametrize("limits", [{}, {"SELECTED_MAX": 10}, {"CONTENDERS_MAX": 10}], ids=str)
@pytest.mark.parametrize("by", [None, "card"])
@pytest.mark.parametrize(
    "where",
    [
        {},
        {"day": [datetime.date(2026, 3, 2), datetime.date(2026, 3, 9)]},
        {"card": ['card "40",']},
        {"card": ["no"]},
    ],
    ids=["all", "two days", "a rare card", "none"],
)
def test_filters_and_groups_equal_a_plain_computation(out, monkeypatch, where, by, limits):
    for name, value in limits.items():
        monkeypatch.setattr(ranking, name, value)
    for top in 1, 30, 10**6:
        found = kestrel.outliers(out, top, where=where, by=by)
        assert found.drop_columns("k_distance").to_pylist() == expected(out, top, where, by)


def test_a_result_in_memory_gives_the_same_table(out):
    found = kestrel.knn(transactions(), scores=True, keep=KEEP)
    options = {"where": {"day": "2026-03-05"}, "by": "card"}
    assert found.outliers(20, **options).to_pylist() == kestrel.outliers(out, 20, **options).to_pylist()
    assert found.kept == transactions().select(KEEP)
    matrix = kestrel.knn([[0], [1], [9]], 1, scores="k-distance", keep={"name": ["a", "b", "c"]})
    assert matrix.outliers(1)["name"].to_pylist() == ["c"]


def test_the_command_prints_cards_first(out, capsys):
    assert cli.main(["outliers", str(out), "--top=9", "--where=day=2026-03-05", "--by=card"]) == 0
    header, *rows = csv.reader(io.StringIO(capsys.readouterr().out))
    assert header[:6] == ["card", "score", "count", "id", "day", "amount"]
    cards = expected(out, 9, {"day": [datetime.date(2026, 3, 5)]}, "card")
    assert [(row[0], float(row[5])) for row in rows] == [
        (card["card"] or "", card["amount"]) for card in cards
    ]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"by": "shop"}, "no kept column 'shop'; it keeps card, day, amount"),
        ({"where": {"day": "soon"}}, "cannot be compared"),
    ],
)
def test_a_bad_question_gets_one_line(out, options, message):
    with pytest.raises(errors.InputError, match=message):
        kestrel.outliers(out, **options)


@pytest.mark.parametrize("kind", ["string", "uuid", "none"])
def test_rows_without_integer_ids_are_numbered(tmp_path, kind):
    keys = [uuid.UUID(int=row * 977) for row in range(ROWS)]
    table = transactions().select(["vector"])
    if kind != "none":
        keys = (
            pa.array([str(key) for key in keys])
            if kind == "string"
            else pa.array([key.bytes for key in keys], pa.uuid())
        )
        table = table.append_column("id", keys)
    assert knn(tmp_path, table) == cli.main(["verify", str(tmp_path / "in"), str(tmp_path / "out")]) == 0
    top = kestrel.outliers(tmp_path / "out", 50)
    assert top.to_pylist() == kestrel.knn(table, scores=True).outliers(50).to_pylist()
    if kind != "none":
        assert top["key"].to_pylist() == keys.take(top["id"].combine_chunks()).to_pylist()
        one = kestrel.outliers(tmp_path / "out", where={"key": str(keys[5].as_py())}, by="key")
        assert one["id"].to_pylist() == [5]


def test_a_column_may_come_from_a_folders_name(tmp_path):
    for number in range(2):
        (folder := tmp_path / f"in/night=n{number}").mkdir(parents=True)
        pq.write_table(transactions()[100 * number : 100 * number + 100], folder / "a.parquet")
    assert (
        kestrel.knn(tmp_path / "in", keep=["night"]).kept["night"].to_pylist() == ["n0"] * 100 + ["n1"] * 100
    )


@pytest.mark.parametrize(
    ("spoil", "keep", "message"),
    [
        (lambda table: table.drop_columns("day"), "day", "z.parquet has no column 'day' to keep"),
        (
            lambda table: table.set_column(3, "day", table["day"].cast(pa.string())),
            "day",
            "column 'day' is date32[day] in",
        ),
        (
            lambda table: table.set_column(0, "id", table["id"].cast(pa.string())),
            "day",
            "does not hold its ids as",
        ),
        (lambda table: table, "score", "cannot keep column 'score'"),
    ],
)
def test_a_bad_column_gets_one_line_and_leaves_nothing(tmp_path, capsys, spoil, keep, message):
    (tmp_path / "in").mkdir()
    pq.write_table(spoil(transactions()[:10]), tmp_path / "in/z.parquet")
    assert knn(tmp_path, transactions()[10:], "--keep", keep) == errors.InputError.exit_code
    (line,) = capsys.readouterr().err.splitlines()
    assert message in line and [path.name for path in tmp_path.iterdir()] == ["in"]


@pytest.mark.parametrize("end", ["\r", "\n", "\r\n", '"\r', "\x85", "\u2028"], ids=repr)
def test_a_kept_value_cannot_add_a_row_to_the_csv(tmp_path, end):
    name = f"a shop{end}card-123"
    table = transactions()[:100].append_column("shop", pa.repeat(name, 100))
    assert knn(tmp_path, table, "--keep=card,shop") == 0
    assert cli.main(["outliers", str(tmp_path / "out"), "--top=3", f"--output={tmp_path}/top.csv"]) == 0
    lines = (tmp_path / "top.csv").read_bytes().decode().splitlines(keepends=True)
    assert [row["shop"] for row in csv.DictReader(lines)] == [name] * 3


@pytest.mark.parametrize("kind", [pa.string(), pa.string_view(), pa.large_binary(), pa.uuid()], ids=str)
def test_a_repeated_key_is_refused(tmp_path, capsys, kind):
    column = pa.array([b"%016d" % row for row in range(ROWS - 1)] + [b"%016d" % 7], pa.binary(16))
    column = column.cast(kind) if kind == pa.uuid() else column.cast(pa.binary()).cast(kind)
    table = transactions().select(["vector"]).append_column("id", column)
    assert knn(tmp_path, table) == errors.InputError.exit_code
    (line,) = capsys.readouterr().err.splitlines()
    assert "/in/0.parquet and " in line and "/in/5000.parquet" in line and "--keep" in line
    for given in (
        {"points": table},
        {"points": table[:9], "queries": table},
        {"points": table, "queries": table[:9]},
    ):
        with pytest.raises(errors.InputError, match="appears twice in the input.*--keep"):
            kestrel.knn(**given)


def test_a_result_with_a_repeated_key_fails_verification(tmp_path, capsys):
    table = transactions().select(["vector"]).append_column("card", [list(map(str, [7, *range(1, ROWS)]))])
    assert knn(tmp_path, table, "--keep=card") == 0
    verify = ["verify", str(tmp_path / "in"), str(tmp_path / "out"), "--id-column=card"]
    assert cli.main(verify) == errors.WrongResultError.exit_code
    assert "the key '7' appears twice" in capsys.readouterr().err


def test_keys_are_compared_on_disk(monkeypatch):
    monkeypatch.setattr("kestrel.io.keys.HASHES_AT_ONCE", 500)
    names = [" ", "", *map(str, range(ROWS - 2))]
    table = transactions().select(["vector"]).append_column("id", pa.array(names).dictionary_encode())
    assert kestrel.knn(table).kept["key"].to_pylist() == names
    for row in range(1, ROWS, 499):
        with pytest.raises(errors.InputError, match=f"the key '{names[row]}' appears twice"):
            kestrel.knn(pa.concat_tables([table, table[row : row + 1]]))


def test_a_pandas_index_of_evenly_spaced_ids_is_not_renumbered(tmp_path):
    frame = pd.DataFrame({"x": [0.0, 1.0, 9.0]}, pd.RangeIndex(100, 106, 2, name="id"))
    assert kestrel.knn(frame, 1).neighbors.ravel().tolist() == [102, 100, 102]
    assert kestrel.knn(frame.rename_axis("card"), 1, id_column="card").ids.tolist() == [100, 102, 104]
    numbered = kestrel.knn(frame.rename_axis("card"), 1, keep="card")
    assert numbered.kept["card"].to_pylist() == [100, 102, 104] and numbered.distances.max() == 8
    with pytest.raises(errors.InputError, match="preserve_index=True"):
        kestrel.knn(pa.table(frame).sort_by([("x", "descending")]), 1)
    assert len(kestrel.knn(pa.table(frame.rename_axis("row"))[1:], 1).ids) == 2
    frame.assign(y=0.0).to_parquet(path := tmp_path / "a.parquet")
    with pytest.raises(errors.InputError, match="write it with index=True"):
        kestrel.knn(path, 1, vector_column="x,y")


def test_a_series_of_vectors_keeps_the_ids_of_its_index():
    vectors = [[0.0], [1.0], [9.0]]
    for ids in ([100, 102, 104], [7, 3, 50]):
        series = pd.DataFrame({"id": ids, "embedding": vectors}).set_index("id")["embedding"]
        assert kestrel.knn(series, 1).ids.tolist() == ids
        assert kestrel.knn(vectors, 1, queries=series).ids.tolist() == ids
    series = pd.Series(vectors, pd.Index(["a", "b", "c"], name="card"))
    assert kestrel.knn(series, 1, id_column="card").kept["card"].to_pylist() == ["a", "b", "c"]
    assert kestrel.knn(pd.Series(vectors, [5, 1, 3]), 1).ids.tolist() == [0, 1, 2]


def test_ids_among_the_columns_beside_a_matrix_are_not_passed_over():
    matrix, cards = np.float32([[0], [1], [9]]), pd.DataFrame({"id": [100, 102, 104], "amount": [1, 2, 3]})
    for keep in (cards, cards.set_index("id"), cards.astype(str), {"id": [100, 102, 104]}):
        with pytest.raises(errors.InputError, match="cannot keep column 'id'"):
            kestrel.knn(matrix, 1, keep=keep)
    assert kestrel.knn(matrix, 1, ids=cards["id"], keep=cards).kept.column_names == ["amount"]
    by_card = cards.rename(columns={"id": "card"}).set_index("card")
    assert kestrel.knn(matrix, 1, keep=by_card).kept["card"].to_pylist() == [100, 102, 104]


@pytest.mark.parametrize("as_table", [False, True])
def test_a_feature_counts_though_the_frames_index_has_its_name(as_table):
    frame = pd.DataFrame({"x": [0.0, 9, 1], "y": [0.0, 1, 3]})
    for points in (frame.rename_axis("x"), frame.rename_axis("row")):
        assert kestrel.knn(pa.table(points) if as_table else points, 1).neighbors.tolist() == [[2], [2], [0]]


def test_a_masked_value_is_refused_as_a_null_is():
    matrix = np.float32([[0], [1], [-999]])
    with pytest.raises(errors.InputError, match="row 2 has a masked value"):
        kestrel.knn(np.ma.masked_equal(matrix, -999), 1)
    with pytest.raises(errors.InputError, match="row 2 has a masked value"):
        kestrel.knn(list(np.ma.masked_equal(matrix, -999)), 1)
    with pytest.raises(errors.InputError, match="row 1 has a masked id"):
        kestrel.knn(matrix, 1, ids=np.ma.masked_equal([5, 0, 7], 0))
    assert kestrel.knn(np.ma.masked_equal(matrix, 5), 1).neighbors.tolist() == [[1], [0], [0]]


def test_a_feature_that_is_named_twice_counts_twice_in_a_table_as_in_its_file(tmp_path):
    pq.write_table(table := pa.table({"x": [0.0, 3, 0], "y": [0.0, 0, 4]}), path := tmp_path / "a.parquet")
    for points in (path, table):
        assert kestrel.knn(points, 1, vector_column=["x", "x", "y"]).neighbors[0] == [2]
    with pytest.raises(errors.InputError, match="several columns called 'x'"):
        kestrel.knn(table.rename_columns(["x", "x"]), 1)


NUMBERS = np.arange(100)
TYPED = {
    "bytes": pa.array([b"\xff%d" % row for row in NUMBERS]),
    "digest": pa.array([b"%04d" % row for row in NUMBERS], pa.binary(4)),
    "instant": pa.array(17 * 10**17 + NUMBERS, pa.timestamp("ns")),
    "zoned": pa.array(17 * 10**17 + NUMBERS, pa.timestamp("ns", "Asia/Tokyo")),
    "clock": pa.array(NUMBERS * 1000, pa.time64("us")),
    "wait": pa.array(NUMBERS, pa.duration("s")),
    "lag": pa.array(NUMBERS, pa.duration("ns")),
    "large": pa.array(NUMBERS.astype(np.uint64) + np.uint64(2**63)),
    "money": pa.array([decimal.Decimal(int(row)) / 100 for row in NUMBERS], pa.decimal128(9, 2)),
    "share": pa.array(NUMBERS / 100, pa.float32()),
    "flag": pa.array(NUMBERS == 7),
}


@pytest.fixture(scope="module")
def typed(tmp_path_factory):
    table = pa.table({"id": NUMBERS, "vector": transactions()["vector"][:100], **TYPED})
    folder = tmp_path_factory.mktemp("typed")
    assert knn(folder, table, f"--keep={','.join(TYPED)}") == 0
    return folder / "out"


@pytest.mark.parametrize("name", TYPED)
def test_a_value_comes_back_as_it_went_in_and_finds_its_row(typed, capsys, name):
    assert pq.read_table(typed).sort_by("id")[name].combine_chunks() == TYPED[name]
    assert cli.main(["outliers", str(typed), "--quiet"]) == 0
    (listed,) = (
        row[name] for row in csv.DictReader(io.StringIO(capsys.readouterr().out)) if row["id"] == "7"
    )
    for value in (listed, TYPED[name][7].as_py()):
        assert kestrel.outliers(typed, where={name: value})["id"].to_pylist() == [7]


def test_a_column_called_id_is_not_dropped_in_silence():
    table = transactions().append_column("number", [np.arange(ROWS)])
    with pytest.raises(errors.InputError, match="cannot keep column 'id'"):
        kestrel.knn(table, id_column="number", keep="id")


def test_rows_of_very_different_lengths_are_joined_in_small_pieces():
    random = np.random.default_rng(0)
    texts = [str(row) * (20_000 if row < 40 else 3) for row in range(3000)]
    order, table = random.permutation(3000), pa.table({"id": np.arange(3000, dtype=np.uint64), "text": texts})
    with kept.Aligned(np.array_split(order, 7), [table], 3000, memory=1 << 18) as aligned:
        assert aligned.table["text"].to_pylist() == [texts[row] for row in order]
        assert all(len(batch) == 1 or batch.nbytes <= 1 << 15 for batch in aligned.table.to_batches())


@pytest.mark.parametrize(
    "column",
    [
        pa.FixedShapeTensorArray.from_numpy_ndarray(np.arange(4 * ROWS).reshape(ROWS, 2, 2)),
        pa.array([[str(row)] for row in range(ROWS)], pa.list_(pa.string_view())),
        pa.array([[b"%d" % row] for row in range(ROWS)], pa.large_list(pa.binary_view())),
    ],
    ids=["tensor", "list of views", "large list of views"],
)
def test_tensors_and_lists_of_views_are_kept(tmp_path, column):
    table = pa.table({"id": np.arange(ROWS), "vector": transactions()["vector"], "extra": column})
    pq.write_table(table, given := str(tmp_path / "in.parquet"), write_batch_size=ROWS)
    out = str(tmp_path / "out")
    assert cli.main(["knn", given, out, "--scores", "--keep=extra"]) == 0
    assert cli.main(["verify", given, out]) == 0
    top = kestrel.outliers(out, 5)
    assert top["extra"].to_pylist() == [column[row].as_py() for row in top["id"].to_pylist()]


def test_views_within_a_polars_frame_are_kept():
    frame = polars.from_arrow(transactions()).with_columns(extra=polars.struct(polars.concat_list("card")))
    top = kestrel.knn(frame.drop("id").with_row_index("id"), scores=True, keep="extra").outliers(5)
    assert top["extra"].to_pylist() == frame["extra"][top["id"].to_pylist()].to_list()


def test_only_many_keys_need_a_disk_to_be_checked(tmp_path, monkeypatch):
    read = lambda: [("the input", pa.array(["a", "b", "a"]))]
    assert keys.find_repeat(read, 3, tmp_path / "absent").key == "a"
    monkeypatch.setattr(keys, "HASHES_AT_ONCE", 2)
    assert keys.find_repeat(read, 3, tmp_path).key == "a"
    with pytest.raises(errors.StorageError, match="cannot sort the keys' hashes in .*absent"):
        keys.find_repeat(read, 3, tmp_path / "absent")


@pytest.mark.parametrize("nest", [lambda at: at, lambda at: [{"to": at}]], ids=["flat", "nested"])
@pytest.mark.parametrize("year", [1, 2026, 9999])
def test_sparks_times_are_kept_as_they_are_or_refused(tmp_path, nest, year):
    times = [nest(datetime.datetime.fromisoformat(f"{year:04}-12-31")), None]
    table = pa.table({"id": [0, 1], "vector": transactions()["vector"][:2], "valid": times})
    pq.write_table(
        table, path := tmp_path / "a.parquet", use_deprecated_int96_timestamps=True, store_schema=False
    )
    if year == 2026:
        assert kestrel.knn(path, keep="valid").kept["valid"].to_pylist() == times
    else:
        with pytest.raises(errors.InputError, match="column 'valid' has a time outside"):
            kestrel.knn(path, keep="valid")


@pytest.mark.parametrize("kind", [polars.Categorical, polars.Enum(["food", "fuel"])], ids=["open", "fixed"])
def test_categories_of_polars_are_kept_from_a_frame_and_from_its_file(tmp_path, kind):
    shops = ["food", "fuel"] * 10
    frame = polars.DataFrame({"x": np.arange(20.0), "shop": shops}).cast({"shop": kind})
    frame.write_ipc(path := tmp_path / "feed.arrow")
    for points in (frame, path):
        assert kestrel.knn(points, 3, keep="shop").kept["shop"].to_pylist() == shops


@pytest.mark.parametrize("nesting", ["struct", "list", "map"])
def test_narrow_dictionaries_of_several_files_are_joined(tmp_path, nesting):
    (given := tmp_path / "in").mkdir()
    for start in (0, 100):
        ids, offsets = range(start, start + 100), np.arange(101, dtype="i4")
        tags = pa.DictionaryArray.from_arrays(np.arange(100, dtype="i1"), list(map(str, ids)))
        nested = {
            "struct": pa.StructArray.from_arrays([tags], ["a"]),
            "list": pa.ListArray.from_arrays(offsets, tags),
            "map": pa.MapArray.from_arrays(offsets, pa.array(ids), tags),
        }
        table = pa.table({"id": ids, "vector": [[float(at**2)] for at in ids], "tags": nested[nesting]})
        pq.write_table(table, given / f"{start}.parquet")
    out = str(tmp_path / "out")
    assert not cli.main(["knn", str(given), out, "--keep", "tags", "--scores", "--regions", "2"])
    assert not cli.main(["verify", str(given), out])
    for found in (
        kestrel.outliers(out, top=200),
        kestrel.knn(given, keep=["tags"], scores=True).outliers(200),
    ):
        assert len(found) == 200
        assert all(f"'{row['id']}'" in repr(row["tags"]) for row in found.to_pylist())


NOT_UTF8 = pa.array([b"caf\xe9"]).view(pa.string())
#: Values that Arrow holds and Python cannot, with how each is listed.
UNUSUAL = {
    "latin": (NOT_UTF8, r"caf\xe9"),
    "year_zero": (pa.array([-719528], pa.date32()), "0000-01-01"),
    "never": (pa.array([253402300799], pa.timestamp("s", "Asia/Tokyo")), "9999-12-31 23:59:59.000+00:00"),
    "wrong_unit": (pa.array([17 * 10**14], pa.timestamp("ms")), "55840-11-08 22:13:20.000"),
    "age": (pa.array([2**62], pa.duration("s")), f"{2**62} seconds"),
    "shop": (pa.StructArray.from_arrays([NOT_UTF8, pa.array([1])], ["a", "b"]), r"{'a': 'caf\\xe9', 'b': 1}"),
    "shops": (pa.ListArray.from_arrays([0, 1], NOT_UTF8), r"['caf\\xe9']"),
    "tags": (pa.MapArray.from_arrays([0, 1], NOT_UTF8, pa.array([1])), r"[('caf\\xe9', 1)]"),
}


def listed(capsys, out, *options: str) -> list[dict]:
    capsys.readouterr()
    assert cli.main(["outliers", str(out), "--quiet", *options]) == 0
    return list(csv.DictReader(io.StringIO(capsys.readouterr().out)))


@pytest.mark.parametrize("name", UNUSUAL)
def test_one_value_that_python_cannot_hold_does_not_stop_the_list(tmp_path, capsys, name):
    value, text = UNUSUAL[name]
    table = transactions()[:10].append_column(name, pa.concat_arrays([value, pa.nulls(9, value.type)]))
    assert knn(tmp_path, table, f"--keep={name}") == 0
    assert sorted(row[name] for row in listed(capsys, tmp_path / "out")) == [""] * 9 + [text]
    assert cli.main(["outliers", str(tmp_path / "out"), "--format=table"]) == 0
    assert cli.main(["report", str(tmp_path / "out"), f"--output={tmp_path}/page.html"]) == 0


def test_nanoseconds_are_listed_and_found_without_pandas(typed, tmp_path, monkeypatch):
    (tmp_path / "pandas.py").write_text("raise ImportError")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))

    def rows(*options: str) -> list[dict]:
        command = [sys.executable, "-m", "kestrel", "outliers", typed, *options]
        return list(csv.DictReader(io.StringIO(subprocess.check_output(command, text=True))))

    (row,) = (row for row in rows() if row["id"] == "7")
    assert row["instant"] == "2023-11-14 22:13:20.000000007"
    assert rows(*(f"--where={name}={row[name]}" for name in ("instant", "zoned", "lag"))) == [row]


#: Two rows each, which a user would ask for with the text beside them.
ALIKE = {
    "no_text": (pa.array([None, ""]), ""),
    "no_number": (pa.array([None, None], pa.int64()), ""),
    "zero": (pa.array([0.0, -0.0]), "0"),
    "nan": (pa.array([np.nan, -np.nan], pa.float32()), "nan"),
    "latin": (pa.concat_arrays([NOT_UTF8, NOT_UTF8]), r"caf\xe9"),
}


@pytest.mark.parametrize("name", ALIKE)
def test_where_finds_all_the_rows_that_are_listed_with_its_value(tmp_path, capsys, name):
    values, text = ALIKE[name]
    others = pa.array(range(1, 9)).cast(values.type)
    table = transactions()[:10].append_column(name, pa.concat_arrays([values, others]))
    assert knn(tmp_path, table, f"--keep={name}") == 0
    out, where = tmp_path / "out", f"--where={name}={text}"
    assert {int(row["id"]) for row in listed(capsys, out, where)} == set(table["id"][:2].to_pylist())
    assert cli.main(["report", str(out), where, f"--output={tmp_path}/page.html"]) == 0
    if name in ("zero", "nan"):
        assert len(listed(capsys, out, f"--by={name}")) == 9


@pytest.mark.parametrize("top", [np.uint8(200), np.int16(5000), 5.0], ids=repr)
def test_top_may_be_any_whole_number(out, top):
    """NumPy's integers wrap around, as an int32 of 5000 does when it is multiplied by half a million points."""
    assert kestrel.outliers(out, top) == kestrel.outliers(out, int(top))


def test_a_float_is_not_taken_for_the_id_near_it(out):
    with pytest.raises(TypeError):
        FolderResult(out).neighbors(7.5)


UNPARSED = {
    "half": pa.array(np.array([0.1, 0.0, -0.0, np.nan, 65504, 1], "f2"), mask=np.arange(6) == 5),
    "flag": pa.ExtensionArray.from_storage(pa.bool8(), pa.array([1, 0, 2, None, 0, 1], pa.int8())),
    "date": pa.array([0, 3_000_000, -800_000, 2**31 - 1, 3_000_000, None], pa.date32()),
    "time": pa.array([0, 253402300800 * 10**6 + 5, 2**63 - 1, -7 * 10**16, 1, None], pa.timestamp("us")),
    "zoned": pa.array([0, 253402300799000, 3 * 10**14, 1, 2, None], pa.timestamp("ms", "Asia/Tokyo")),
}


@pytest.mark.parametrize("name", UNPARSED)
def test_where_finds_listed_values_that_arrow_cannot_parse(tmp_path, capsys, name):
    assert knn(tmp_path, transactions()[:6].append_column(name, UNPARSED[name]), f"--keep={name}") == 0
    groups = {}
    for row in listed(capsys, out := tmp_path / "out"):
        groups.setdefault(row[name].replace("-0.0", "0.0"), []).append(row["id"])
    for text, ids in groups.items():
        assert [row["id"] for row in listed(capsys, out, f"--where={name}={text}")] == ids
    assert len(listed(capsys, out, f"--by={name}")) == len(groups)
    assert cli.main(["outliers", str(out), f"--where={name}=soon"]) == errors.InputError.exit_code
    if name == "half":
        assert len(listed(capsys, out, "--where=half=0.1")) == 1
        assert not listed(capsys, out, "--where=half=1e9")


@pytest.mark.parametrize(("unit", "ticks"), [("ms", 10**3), ("us", 10**6), ("ns", 10**9)])
@pytest.mark.parametrize("zone", ["Asia/Tokyo", "America/New_York"])
def test_where_finds_a_time_whose_offset_has_seconds(tmp_path, capsys, unit, ticks, zone):
    """Before the railways, each town kept its own mean time. The values lie as far apart as those offsets' seconds."""
    early = -3 * 10**9 * ticks
    times = pa.array(
        [early, early + 1, *(early + s * ticks for s in (-59, 59, -2, 2))], pa.timestamp(unit, zone)
    )
    assert knn(tmp_path, transactions()[:6].append_column("at", times), "--keep=at") == 0
    for row in listed(capsys, out := tmp_path / "out"):
        assert row["at"].endswith(("+09:18:59", "-04:56:02"))
        assert [found["id"] for found in listed(capsys, out, f"--where=at={row['at']}")] == [row["id"]]
