"""A table's columns are found by name, however they are ordered or spelt, and an id never passes for a feature."""

import io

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

NAMES = ["amount", "hour", "age", "risk"]
VALUES = np.random.default_rng(0).standard_normal((120, 4), np.float32)
IDS = np.random.default_rng(1).permutation(120) + 1000
FRAME = pd.DataFrame(VALUES, columns=NAMES)
CONTAINERS = {
    "pandas": lambda frame: frame,
    "polars": pl.from_pandas,
    "arrow": lambda frame: pa.Table.from_pandas(frame, preserve_index=False),
    "stream": lambda frame: pa.Table.from_pandas(frame, preserve_index=False).to_reader(),
    "structured": lambda frame: frame.to_records(index=False),
}


@pytest.fixture(params=CONTAINERS)
def contain(request):
    return CONTAINERS[request.param]


def answer(points, **options) -> str:
    return kestrel.knn(points, 3, **options).report["digest"]


def as_workers_read(path, **reading) -> pa.Table:
    source = PinnedInput([path], Reading(**reading))
    shards = [pq.read_table(pa.BufferReader(bytes(source.load(at)))) for at in range(len(source.cut(1)))]
    return pa.concat_tables(shards).sort_by("id")


@pytest.mark.parametrize("metric", ["euclidean", "cosine"])
def test_queries_are_matched_by_name(contain, metric):
    queries = FRAME[100:][["age", "amount", "risk", "hour"]].rename(columns={"age": "AGE", "hour": " Hour"})
    expected = answer(VALUES[:100], queries=VALUES[100:], metric=metric)
    assert answer(contain(FRAME[:100]), queries=contain(queries), metric=metric) == expected


def test_reordered_queries_keep_their_keys_and_columns():
    queries = FRAME[100:][NAMES[::-1]].assign(ID=[f"q{n}" for n in range(20)], city="Oslo")
    found = kestrel.knn(FRAME[:100], 3, queries=queries, keep="city")
    assert found.report["digest"] == answer(VALUES[:100], queries=VALUES[100:])
    assert found.kept.to_pydict() == {"key": list(queries["ID"]), "city": ["Oslo"] * 20}


def test_queries_with_other_features_are_refused_by_name(contain):
    with pytest.raises(InputError, match="only `points` has 'age' and only `queries` has 'years'"):
        answer(contain(FRAME), queries=contain(FRAME.rename(columns={"age": "years"})))


def test_a_matrix_goes_by_position():
    assert answer(FRAME, queries=VALUES) == answer(VALUES, queries=FRAME) == answer(VALUES, queries=VALUES)


def test_features_that_differ_only_in_case_are_told_apart():
    frame = FRAME.set_axis(["x", "X", "y", "z"], axis=1)
    assert answer(frame, queries=frame[["X", "z", "x", "y"]]) == answer(VALUES, queries=VALUES)
    with pytest.raises(InputError, match="no column 'X'"):
        answer(frame.drop(columns="X"), vector_column=["x", "X"])


@pytest.mark.parametrize("name", ["ID", "Id", " id", "\ufeffid"])
def test_ids_are_found_in_any_spelling(contain, name):
    assert answer(contain(FRAME.assign(**{name: IDS}))) == answer(VALUES, ids=IDS)


def test_ids_that_are_floats_are_refused_by_their_column():
    with pytest.raises(InputError, match="column 'ID' holds the ids, but is float"):
        answer(FRAME.assign(ID=IDS).astype(np.float32))


def test_an_index_called_id_in_capitals_gives_the_ids(tmp_path):
    assert answer(FRAME.set_axis(pd.Index(IDS, name="ID"))) == answer(VALUES, ids=IDS)
    ranged = FRAME.set_axis(pd.RangeIndex(5, 125, name="ID"))
    assert answer(ranged) == answer(VALUES, ids=np.arange(5, 125))
    ranged.to_parquet(tmp_path / "a.parquet")
    for lost in (pa.table(ranged), tmp_path):
        with pytest.raises(InputError, match="pandas index"):
            answer(lost, vector_column=NAMES)


@pytest.mark.parametrize(
    "name",
    [
        "index",
        "Index",
        "level_0",
        "row_id",
        "card_id",
        "CardID",
        "userid",
        "Card No.",
        "_id",
        "id_x",
        "SK_ID_CURR",
        "row_nr",
        "custid",
        "acct_no",
        "cc_num",
        "S.No",
        "#",
        "index_0",
    ],
)
def test_what_looks_like_an_id_is_refused_until_it_is_named(name):
    frame = FRAME.assign(**{name: IDS})
    with pytest.raises(InputError, match=f"'{name}', which may be an id"):
        answer(frame)
    assert answer(frame, id_column=name) == answer(VALUES, ids=IDS)
    assert answer(frame, keep=[name]) == answer(VALUES)
    assert answer(frame, vector_column=[*NAMES, name]) == answer(frame.to_numpy(np.float32))


@pytest.mark.parametrize("name", ["paid", "valid", "grid", "heat_index", "id_01", "atomic_number", "Vector"])
def test_an_ordinary_name_stays_a_feature(name):
    assert answer(FRAME.rename(columns={"age": name})) == answer(VALUES)


def test_a_saved_index_is_left_out(tmp_path):
    text = FRAME.set_axis(IDS).to_csv()
    FRAME.set_axis(IDS).to_parquet(tmp_path / "a.parquet")
    for frame in (pd.read_csv(io.StringIO(text)), pl.read_csv(text.encode())):
        assert answer(frame) == answer(frame[NAMES].to_numpy())
    assert answer(pl.read_parquet(tmp_path / "a.parquet")) == answer(VALUES)
    for name in "__null_dask_index__", "unnamed_0", "...1":
        assert answer(FRAME.assign(**{name: IDS})) == answer(VALUES)
    with pytest.raises(InputError, match="Unnamed: 0"):
        answer(FRAME.rename(columns={"amount": "Unnamed: 0"}))


def test_a_structured_array_may_hold_vectors():
    records = np.zeros(120, [("ID", ">i8"), ("Vector", ">f4", 4)])
    records["ID"], records["Vector"] = IDS, VALUES
    assert answer(records) == answer(VALUES, ids=IDS)
    masked = np.ma.array(records)
    masked["Vector"][7, 2] = np.ma.masked
    with pytest.raises(InputError, match="row 7 has a masked"):
        answer(masked)


def test_two_spellings_are_refused_unless_one_is_exact(tmp_path):
    table = pa.table({"ID": IDS, "Id": IDS + 1, "vector": list(VALUES)})
    pq.write_table(table, path := tmp_path / "a.parquet")
    for read in (lambda: answer(table), lambda: answer(path), lambda: as_workers_read(path)):
        with pytest.raises(InputError, match=r"may have column .id. as .ID. or .Id."):
            read()
    assert answer(table, id_column="Id") == answer(path, id_column="Id") == answer(VALUES, ids=IDS + 1)
    pq.write_table(table.rename_columns(["ID", "id", "vector"]), path)
    assert answer(path) == answer(VALUES, ids=IDS + 1)


def test_a_feature_that_is_named_is_not_taken_for_the_ids(tmp_path):
    frame, names = FRAME.rename(columns={"age": "Id"}), "amount,hour,Id,risk"
    frame.to_parquet(path := tmp_path / "a.parquet")
    assert answer(frame, vector_column=names) == answer(path, vector_column=names) == answer(VALUES)
    assert as_workers_read(path, vector_column=names)["id"].to_pylist() == list(range(120))


@pytest.mark.parametrize("ids", [IDS, [f"card-{n}" for n in IDS]], ids=["ids", "keys"])
@pytest.mark.parametrize("vector_column", ["vector", ",".join(NAMES)])
def test_files_may_differ_in_order_and_case(tmp_path, ids, vector_column):
    table = pa.table({"id": ids, "vector": list(VALUES), **FRAME, "city": [f"c{n}" for n in range(120)]})
    for folder in ("clean", "mixed"):
        (tmp_path / folder).mkdir()
        for number, spell in enumerate([str.upper, str, str.title]):
            part = table.slice(40 * number, 40)
            if folder == "mixed":
                part = part.select(np.roll(part.column_names, number + 1))
                part = part.rename_columns(list(map(spell, part.column_names)))
            pq.write_table(part, tmp_path / folder / f"{number}.parquet")
        given = [str(tmp_path / folder), str(tmp_path / f"{folder}-out"), f"--vector-column={vector_column}"]
        assert cli.main(["knn", *given, "--keep=city", "--k=3"]) == 0
        assert cli.main(["verify", *given]) == 0

    def everything(folder: str) -> list[pa.Table]:
        kept = PinnedInput([tmp_path / folder], Reading(vector_column=vector_column)).kept(["city"])
        return [
            pq.read_table(tmp_path / f"{folder}-out").sort_by("id"),
            as_workers_read(tmp_path / folder, vector_column=vector_column),
            pa.concat_tables(kept.pieces()),
        ]

    assert everything("mixed") == everything("clean")


def test_a_kept_number_that_is_called_vector_is_no_feature():
    assert answer(FRAME.assign(Vector=IDS), keep=["Vector"]) == answer(VALUES)


@pytest.mark.parametrize("name", ["card_id", "label"])
def test_a_column_that_the_queries_keep_is_no_feature_of_the_points(contain, name):
    frame = FRAME.assign(**{name: IDS})
    found = kestrel.knn(contain(frame[:100]), 3, queries=contain(frame[100:].iloc[:, ::-1]), keep=name)
    assert found.report["digest"] == answer(VALUES[:100], queries=VALUES[100:])
    assert found.kept[name].to_pylist() == list(IDS[100:])


def test_a_column_that_is_kept_beside_vectors_stays_a_feature_of_the_points():
    for queries, keep in (VALUES, {"age": IDS}), (pa.table({"vector": list(VALUES), "age": IDS}), ["age"]):
        assert answer(FRAME, queries=queries, keep=keep) == answer(VALUES, queries=VALUES)


@pytest.mark.parametrize(
    "values", [IDS % 7, IDS / 2, [f"card-{n % 7}" for n in IDS]], ids=["int", "float", "str"]
)
def test_rows_are_numbered_on_request_whatever_is_called_id(tmp_path, values, capsys):
    (frame := FRAME.assign(ID=values)).to_parquet(path := tmp_path / "a.parquet")
    reading = {"id_column": "none", "vector_column": ",".join(NAMES)}
    for found in (
        kestrel.knn(frame, 3, id_column=None, keep="ID"),
        kestrel.knn(path, 3, keep="ID", **reading),
    ):
        assert found.report["digest"] == answer(VALUES)
        assert found.kept.to_pydict() == {"ID": list(values)}
    assert as_workers_read(path, **reading)["id"].to_pylist() == list(range(120))
    given = [str(path), str(tmp_path / "out"), f"--vector-column={reading['vector_column']}"]
    assert cli.main(["knn", *given, "--keep=ID"]) == 3
    assert "--id-column none" in capsys.readouterr().err
    assert cli.main(["knn", *given, "--keep=ID", "--id-column=none"]) == 0
    assert cli.main(["verify", *given, "--id-column=none"]) == 0


def test_numbered_rows_pay_no_heed_to_a_pandas_index(tmp_path):
    FRAME.set_axis(pd.RangeIndex(5, 125, name="ID")).to_parquet(path := tmp_path / "a.parquet")
    reading = {"id_column": "none", "vector_column": ",".join(NAMES)}
    assert answer(path, **reading) == answer(VALUES)
    assert as_workers_read(path, **reading)["id"].to_pylist() == list(range(120))


@pytest.mark.parametrize("name", ["price_idx", "pK", "level_2", "id_ratio", "line_index"])
def test_a_name_of_two_meanings_is_a_feature_if_it_holds_floats(name):
    assert answer(FRAME.rename(columns={"age": name})) == answer(VALUES)
    with pytest.raises(InputError, match="may be an id"):
        answer(FRAME.assign(**{name.lower(): IDS}))


@pytest.mark.parametrize("name", ["ID", "card_id", "index", "Unnamed: 0"])
@pytest.mark.parametrize("kind", ["pandas", "polars"])
def test_the_transformer_takes_no_id_for_a_feature(kind, name):
    frame = CONTAINERS[kind](FRAME.assign(**{name: IDS}))
    with pytest.raises(InputError, match=f"'{name}', which may be an id.*to_numpy"):
        kestrel.KNeighborsTransformer().fit(frame)
    assert kestrel.KNeighborsTransformer().fit(frame.to_numpy()).n_features_in_ == 5


def test_the_transformer_takes_a_column_that_a_pipeline_has_encoded():
    assert kestrel.KNeighborsTransformer().fit(FRAME.assign(card_id=IDS / 7)).n_features_in_ == 5
    with pytest.raises(InputError, match="'id', which may be an id"):
        kestrel.KNeighborsTransformer().fit(FRAME.assign(id=IDS / 7))
