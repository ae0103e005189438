"""A list of rows whose values have names is a table."""

import collections
import contextlib
import sqlite3

import kestrel
import numpy as np
import pandas as pd
import pytest
from kestrel.errors import InputError

FRAME = pd.DataFrame(np.random.default_rng(0).normal(size=(60, 3)), columns=["amount", "hour", "age"])
TURNED = FRAME[["age", "amount", "hour"]]


def from_sqlite(frame):
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        frame.to_sql("feed", database, index=False)
        database.row_factory = sqlite3.Row
        return database.execute("select * from feed").fetchall()


ROWS = {
    "sqlite": from_sqlite,
    "deque": lambda frame: collections.deque(frame.itertuples(index=False)),
    "records": lambda frame: list(frame.to_records(index=False)),
    "series": lambda frame: [row for _, row in frame.iterrows()],
    "namedtuples": lambda frame: list(frame.itertuples(index=False)),
    "dicts": lambda frame: tuple(frame.to_dict("records")),
}


@pytest.fixture(params=ROWS)
def rows(request):
    return ROWS[request.param]


def answer(points, **options) -> str:
    return kestrel.knn(points, 3, **options).report["digest"]


def test_points_and_queries_are_matched_by_name(rows):
    expected = answer(FRAME.to_numpy(), queries=FRAME.to_numpy())
    for points, queries in (FRAME, rows(TURNED)), (rows(FRAME), TURNED), (rows(FRAME), rows(TURNED)):
        assert answer(points, queries=queries) == expected
    with pytest.raises(InputError, match="only `queries` has 'risk'"):
        answer(FRAME, queries=rows(FRAME.rename(columns={"age": "risk"})))


def test_the_rows_of_one_list_are_matched_to_each_other(rows):
    assert answer(rows(FRAME[:30]) + rows(TURNED[30:].rename(columns=str.upper))) == answer(FRAME)
    with pytest.raises(InputError, match="only row 30 has 'risk'"):
        answer(rows(FRAME[:30]) + rows(FRAME[30:].assign(risk=1.0)))


@pytest.mark.parametrize("is_first", [True, False])
def test_a_row_without_names_among_them_is_refused(rows, is_first):
    with pytest.raises(InputError, match=f"row {0 if is_first else 60} has no names"):
        answer([[1, 2, 3], *rows(FRAME)] if is_first else [*rows(FRAME), [1, 2, 3]])


def test_ids_and_kept_columns_are_a_table_s(rows):
    frame = FRAME.assign(id=np.arange(60)[::-1], shop="corner")
    found, expected = (kestrel.knn(points, 3, keep="shop") for points in (rows(frame), frame))
    assert found.to_arrow().to_pylist() == expected.to_arrow().to_pylist()


def test_what_makes_no_column_is_refused():
    with pytest.raises(InputError, match="'Index', which may be an id"):
        answer(list(FRAME.itertuples()))
    with pytest.raises(InputError, match="'x' make no column"):
        answer([{"x": 1.5}, {"x": "two"}])
    with pytest.raises(InputError, match="several columns called 'x'"):
        answer([pd.Series([1.0, 2.0], ["x", "x"])] * 2)


def test_the_transformer_sees_their_names(rows):
    fitted = kestrel.KNeighborsTransformer().fit(rows(FRAME))
    assert (fitted.transform(rows(FRAME)) != kestrel.KNeighborsTransformer().fit_transform(FRAME)).nnz == 0
    with pytest.raises(ValueError, match="feature names should match"):
        fitted.transform(rows(TURNED))
    with pytest.raises(InputError, match="'id', which may be an id"):
        fitted.fit(rows(FRAME.assign(id=range(60))))
