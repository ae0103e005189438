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
