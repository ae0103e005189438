"""`kestrel verify` passes a right result of `knn --radius`, and names what is wrong with any other."""

import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.errors import WrongResultError
from kestrel.verify.check import Effort
from kestrel.verify.folders import check_folder

RANDOM = np.random.default_rng(0)
NOISE, GRID = RANDOM.standard_normal((300, 4)), RANDOM.integers(1, 6, (300, 3)).astype(np.float32)


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def search(points, *options):
    ids = np.random.default_rng(1).permutation(len(points)).astype(np.int32) * 3
    pq.write_table(pa.table({"id": ids, "vector": list(points)}), "in.parquet")
    assert cli.main(["knn", "in.parquet", "out", "--radius", *options]) == 0


@pytest.mark.parametrize("has_queries", [False, True])
@pytest.mark.parametrize(
    ("points", "options"),
    [
        (GRID, ["0"]),
        (GRID, ["1"]),
        (GRID, ["0.9999999999"]),
        (GRID, ["1e300"]),
        (GRID, ["0", "--metric", "cosine"]),
        (GRID + 1e6, [repr(2**0.5)]),
        ((GRID - 3) * 1.5e38, ["5e38"]),
        (GRID * 1e-44, ["2e-44"]),
        (GRID[:1], ["1"]),
        (NOISE, ["1e-9", "--round-float64"]),
        (NOISE, ["0.1", "--metric", "cosine", "--round-float64"]),
    ],
)
def test_a_right_result_passes(points, options, has_queries, capsys):
    np.save("queries.npy", points[:70])
    more = ["--queries", "queries.npy"] * has_queries
    search(points, *options, *more)
    assert cli.main(["verify", "in.parquet", "out", *more]) == 0
    assert f" {len(points[:70] if has_queries else points)} rows equal brute force" in capsys.readouterr().out


def change_rows(change):
    (path,) = Path("out").glob("*.parquet")
    table = pq.read_table(path)
    rows = table.to_pylist()
    change(rows)
    pq.write_table(pa.Table.from_pylist(rows, table.schema), path)


def change_report(**fields):
    path = Path("out/_report.json")
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))


def last(column, value):
    return lambda rows: rows[0][column].__setitem__(-1, value(rows[0]))


def lose_a_pair(rows):
    del rows[0]["neighbors"][-1], rows[0]["distances"][-1]


def swap_a_tie(rows):
    rows[0]["neighbors"][-2:] = rows[0]["neighbors"][:-3:-1]


@pytest.mark.parametrize(
    ("change", "sample", "message"),
    [
        (lose_a_pair, 300, r"is given as none, but brute force finds \d+ at 1.0"),
        (swap_a_tie, 300, "but brute force finds"),
        (lose_a_pair, 0, "pairs, but the report says"),
        (list.pop, 0, "the result 299 rows"),
        (lambda rows: rows.__setitem__(0, rows[1]), 0, "has no row"),
        (lambda rows: rows[0]["distances"].pop(), 0, "a distance for each"),
        (lambda rows: rows[0].update(distances=[0] * len(rows[0]["distances"])), 0, "does not list it"),
        (last("neighbors", lambda row: 1), 0, "not in the input"),
        (last("neighbors", lambda row: 10**6), 0, "not in the input"),
        (last("neighbors", lambda row: None), 0, "null or negative"),
        (last("neighbors", lambda row: row["id"]), 0, "lists itself"),
        (last("neighbors", lambda row: row["neighbors"][0]), 0, "twice"),
        (last("distances", lambda row: None), 0, "not a number"),
        (last("distances", lambda row: 1.0000002), 0, "beyond the radius"),
        (last("distances", lambda row: 0.5), 0, "out of order"),
    ],
)
def test_a_wrong_row_is_found(change, sample, message):
    search(GRID, "1")
    change_rows(change)
    with pytest.raises(WrongResultError, match=message):
        check_folder(["in.parquet"], "out", None, Effort(sample))


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"radius": 1.5}, "is given as none"),
        ({"radius": None}, "what the radius is"),
        ({"pairs": "many"}, "what the number of pairs is"),
        ({"metric": "taxi"}, "what the metric is"),
    ],
)
def test_a_wrong_report_is_found(fields, message):
    search(GRID, "1")
    change_report(**fields)
    with pytest.raises(WrongResultError, match=message):
        check_folder(["in.parquet"], "out", None, Effort())


def test_options_that_do_not_fit_the_result_are_refused(capsys):
    search(GRID, "1")
    for option, value in ("--k", "5"), ("--queries", "in.parquet"):
        assert cli.main(["verify", "in.parquet", "out", option, value]) == 3
        assert f"leave out {option}" in capsys.readouterr().err
