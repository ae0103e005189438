"""`kestrel verify` holds every key and kept value against the input's row."""

import decimal
import json
import shutil
import uuid

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli, errors

ROWS = range(900)
KEPT = {
    "amount": pa.array([row / 7 if row % 9 else float("nan") for row in ROWS]),
    "is_online": pa.array([[True, None, False][row % 3] for row in ROWS]),
    "shop": pa.array([["", None, "a"][row % 3] for row in ROWS]).dictionary_encode(),
    "at": pa.array(ROWS, pa.timestamp("ns", "Europe/Paris")),
    "price": pa.array([decimal.Decimal(row) / 100 for row in ROWS], pa.decimal128(9, 2)),
    # A result holds this one in 128 bits.
    "fee": pa.array([decimal.Decimal(-row) / 100 for row in ROWS], pa.decimal32(7, 2)),
    "terminal": pa.array([uuid.UUID(int=row).bytes for row in ROWS], pa.uuid()),
    "basket": pa.array([[[1, 2], [2, 1], None, [], [None]][row % 5] for row in ROWS]),
    "place": pa.array([{"x": row, "town": "a"} if row % 4 else None for row in ROWS]),
    "tags": pa.array([[("a", row)] for row in ROWS], pa.map_(pa.string(), pa.int32())),
}


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    folder = tmp_path_factory.mktemp("job")
    vectors = np.random.default_rng(0).normal(size=(len(ROWS), 3)).astype(np.float32)
    table = pa.table({"id": [f"card-{row}" for row in ROWS], "vector": list(vectors), **KEPT})
    for day in range(2):
        (part := folder / "in" / f"day={day}").mkdir(parents=True)
        pq.write_table(table.slice(450 * day, 450), part / "rows.parquet", row_group_size=200)
    options = ["--regions=3", "--keep", ",".join([*KEPT, "day"])]
    assert cli.main(["knn", str(folder / "in"), str(folder / "out"), *options]) == 0
    return folder


def verify(job, out, table) -> int:
    out.mkdir(exist_ok=True)
    pq.write_table(table, out / "rows.parquet")
    shutil.copy(job / "out" / "_report.json", out)
    return cli.main(["verify", str(job / "in"), str(out), "--rows=1", "--quick"])


def test_true_values_of_every_type_pass(job, capsys):
    assert cli.main(["verify", str(job / "in"), str(job / "out")]) == 0
    assert "every row has the input's key, amount" in capsys.readouterr().out


@pytest.mark.parametrize("name", ["key", "day", *KEPT])
def test_two_rows_that_swapped_a_value_are_caught(job, tmp_path, capsys, name):
    table, order = pq.read_table(job / "out").sort_by("id"), np.array(ROWS)
    order[[10, 501]] = 501, 10
    table = table.set_column(table.column_names.index(name), name, table[name].take(order))
    assert verify(job, tmp_path, table) == errors.WrongResultError.exit_code
    assert f"column {name!r} of id 10 " in capsys.readouterr().err


def test_a_missing_column_is_caught(job, tmp_path):
    table = pq.read_table(job / "out").drop_columns("amount")
    assert verify(job, tmp_path, table) == errors.WrongResultError.exit_code


def test_a_column_that_the_report_leaves_out_is_still_checked(job, tmp_path):
    table = pq.read_table(job / "out")
    pq.write_table(table.drop_columns("key").append_column("key", table["key"][::-1]), tmp_path / "0.parquet")
    (tmp_path / "_report.json").write_text(json.dumps({"k": 20}))
    assert cli.main(["verify", str(job / "in"), str(tmp_path)]) == errors.WrongResultError.exit_code


def test_with_queries_the_values_are_theirs(job, tmp_path):
    np.save(points := str(tmp_path / "points.npy"), np.eye(3, dtype=np.float32))
    given = [points, str(out := tmp_path / "out"), "--queries", str(job / "in")]
    assert cli.main(["knn", *given, "--keep=amount"]) == cli.main(["verify", *given]) == 0
    table = pq.read_table(file := next(out.glob("*.parquet")))
    pq.write_table(table.set_column(3, "key", table["key"][::-1]), file)
    assert cli.main(["verify", *given]) == errors.WrongResultError.exit_code


def test_a_decimal_point_that_has_moved_is_caught(job, tmp_path, capsys):
    table = pq.read_table(job / "out")
    price = table["price"].combine_chunks().view(pa.decimal128(9, 0))
    table = table.set_column(table.column_names.index("price"), "price", price)
    assert verify(job, tmp_path, table) == errors.WrongResultError.exit_code
    assert "column 'price'" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("name", "kind"),
    [("at", pa.timestamp("us", "Europe/Paris")), ("at", pa.timestamp("ns")), ("amount", pa.int64())],
)
def test_the_same_bits_in_another_type_are_caught(job, tmp_path, capsys, name, kind):
    table = pq.read_table(job / "out")
    table = table.set_column(table.column_names.index(name), name, table[name].combine_chunks().view(kind))
    assert verify(job, tmp_path, table) == errors.WrongResultError.exit_code
    assert f"column {name!r}" in capsys.readouterr().err
