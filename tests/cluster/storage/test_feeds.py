"""Ordinary feeds do not stop the night: replayed ids, drifting types, a few bad rows, or no rows at all."""

import csv
import os
import signal
from decimal import Decimal

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import errors


def with_ids(rows: pa.Table, ids) -> pa.Table:
    return rows.set_column(0, "id", pa.array(ids))


def test_replayed_ids_are_all_named_or_each_counted_once(rig):
    ids = {"mon": range(500), "tue": [7, 499, *range(500, 998)], "wed": [7, 600]}
    days = {
        day: with_ids(rig.points(len(own), at), list(own)).append_column("day", [[day] * len(own)])
        for at, (day, own) in enumerate(ids.items())
    }
    for day, rows in days.items():
        rig.client.ingest("replayed", rows, batch=day, keep="day")
    with pytest.raises(errors.JobFailedError, match=r"--on-repeat first \(3 in all: 7, 499, 600\)"):
        rig.client.run("replayed", "strict")

    rig.kestrel("run", "replayed", "--job=lenient", "--scores", "--on-repeat=first")
    result, distinct = rig.client.result("lenient"), pa.concat_tables([days["mon"], days["tue"][2:]])
    expected = kestrel.knn(distinct, scores=True, keep="day")
    assert result.report["digest"] == expected.report["digest"]
    assert [(note["batch"], note["ids"]) for note in result.report["repeats"]] == [
        ("tue", [7, 499]),
        ("wed", [7, 600]),
    ]
    assert result.outliers(2000) == expected.outliers(2000)
    assert result.outliers(2000, batch="tue") == expected.outliers(2000, where={"day": "tue"})
    late = kestrel.knn(distinct.drop_columns("day"), queries=(replay := days["wed"].drop_columns("day")))
    assert result.score(replay)["neighbors"].to_pylist() == late.neighbors.tolist()
    rig.kestrel("verify", "lenient")
    result.export(out := rig.folder / "lenient")
    pq.write_table(distinct, path := rig.folder / "distinct.parquet")
    rig.kestrel("verify", path, out)


def test_replayed_keys_are_too(rig):
    for first in (0, 98):
        rig.client.ingest(
            "keyed", with_ids(rig.points(100, first), [f"t{first + row}" for row in range(100)])
        )
    with pytest.raises(errors.JobFailedError, match=r"2 in all: ('t9[89]'[,)] ?){2}"):
        rig.client.run("keyed", "strict-keys")
    found = rig.client.run("keyed", "lenient-keys", on_repeat="first").to_arrow()
    assert sorted(found["key"].to_pylist()) == sorted(f"t{row}" for row in range(198))


def test_a_new_coordinator_leaves_out_the_same_repeats(start_rig):
    rig = start_rig(4)
    for first in (0, 497):
        rig.client.ingest("cards", rig.points(500, first))
    rig.arm("commit.before")
    rig.kestrel("run", "cards", "--job=night", "--on-repeat=first", "--detach")
    os.kill(int(rig.caught("commit.before").suffix[1:]), signal.SIGKILL)
    expected = kestrel.knn(pa.concat_tables([rig.points(500), rig.points(500, 497)[3:]]))
    assert rig.client.run("cards", "night", on_repeat="first").report["digest"] == expected.report["digest"]


def feed(rig, first: int, value, kind) -> pa.Table:
    return rig.points(30, first).append_column("x", pa.array([value] * 30, kind))


@pytest.mark.parametrize(
    ("name", "first", "second", "joint"),
    [
        ("narrower", (Decimal("19.99"), pa.decimal128(12, 2)), (Decimal("1.5"), pa.decimal128(2, 1)), 0),
        ("wider", (Decimal("1.5"), pa.decimal128(2, 1)), (Decimal("1999.99"), pa.decimal128(12, 2)), 1),
        ("finer", (1, pa.timestamp("us")), (2000, pa.timestamp("ns")), 0),
        ("floats", (1, pa.int64()), (2.0, pa.float64()), 0),
        ("blank", ("shop", pa.string()), (None, pa.null()), 0),
        ("blank-first", (None, pa.null()), ("shop", pa.string()), 1),
    ],
)
def test_a_type_may_drift_without_loss(rig, name, first, second, joint):
    days = [feed(rig, 0, *first), feed(rig, 30, *second)]
    for rows in days * 2:
        rig.client.ingest(name, rows, keep="x")
    expected = pa.concat_tables(rows.cast(days[joint].schema) for rows in days)["x"]
    assert rig.client.run(name, name).to_arrow().sort_by("id")["x"] == expected


@pytest.mark.parametrize(
    ("name", "first", "second"),
    [
        ("nanoseconds", (1, pa.timestamp("us")), (2001, pa.timestamp("ns"))),
        ("zone", (1, pa.timestamp("us")), (1, pa.timestamp("us", "UTC"))),
        ("fraction", (Decimal("19.99"), pa.decimal128(12, 2)), (19.995, pa.float64())),
        ("digits", (7, pa.int64()), ("007", pa.string())),
    ],
)
def test_a_drift_that_would_change_a_value_is_refused(rig, name, first, second):
    rig.client.ingest(name, feed(rig, 0, *first), keep="x")
    with pytest.raises(errors.InputError, match=f"column 'x' is .* in dataset {name}, but .* in this batch"):
        rig.client.ingest(name, feed(rig, 30, *second), keep="x")
    assert len(rig.client.batches(name)) == 1


def test_a_few_bad_rows_are_set_aside_and_never_in_silence(rig, tmp_path):
    rows = rig.points(200).to_pylist()
    spoilt = {
        3: {"id": None},
        4: {"vector": [np.inf] * 8},
        5: {"vector": None},
        6: {"vector": [np.nan] * 8},
        0: {"vector": [1.0]},
    }
    spoilt |= {120: {"id": 9}, 121: {"vector": [0.0] * 8}, 122: {"vector": [None] + [1.0] * 7}}
    schema = pa.schema({"id": pa.int64(), "vector": pa.list_(pa.float32())})
    table = pa.Table.from_pylist([row | spoilt.get(row["id"], {}) for row in rows], schema)
    for hour in range(4):
        (folder := tmp_path / f"feed/hour={hour}").mkdir(parents=True)
        pq.write_table(table.slice(50 * hour, 50), folder / "part.parquet")
    command = (
        "ingest",
        "sifted",
        tmp_path / "feed",
        "--keep=hour",
        "--metric=cosine",
        "--reject-to",
        tmp_path / "bad.csv",
    )
    refused = rig.kestrel(*command, "--max-rejects=7", check=False)
    assert refused.returncode == 3 and "8 of 200 rows are bad" in refused.stderr
    for _ in range(2):
        assert "8 bad rows of 200 left out" in rig.kestrel(*command, "--max-rejects=8").stderr
    listed = list(csv.DictReader((tmp_path / "bad.csv").read_text().splitlines()))
    assert [50 * int(row["hour"]) + int(row["_row"]) for row in listed] == sorted(spoilt)
    found = rig.client.run("sifted", "sifted").to_arrow().sort_by("id").select(["id", "hour"])
    assert found.to_pylist() == [
        {"id": row, "hour": str(row // 50)} for row in range(200) if row not in spoilt
    ]


def test_an_empty_feed_is_no_error_but_an_absent_or_unreadable_one_is(rig, tmp_path):
    (tmp_path / "_SUCCESS").touch()
    assert "no rows" in rig.kestrel("ingest", "empty", tmp_path).stderr
    pq.write_table(rig.points(1)[:0], tmp_path / "part.parquet")
    with pytest.warns(UserWarning, match="no rows"):
        assert rig.client.ingest("empty", tmp_path, reject_to=rig.folder / "none.csv") is None
    assert rig.kestrel("ingest", "empty", tmp_path, tmp_path / "absent", check=False).returncode
    (tmp_path / "cut.parquet").touch()
    assert rig.kestrel("ingest", "empty", tmp_path, check=False).returncode == 3
    assert "empty" not in [dataset.name for dataset in rig.client.datasets()]


def test_hosts_ingest_and_export_their_own_slices(rig, tmp_path):
    for host in range(3):
        rows = rig.points(400, 400 * host)
        rig.client.ingest(
            "sliced", rows.append_column("card", rows["id"]), batch=f"2026-03-30.h{host}", keep="card"
        )
    result = rig.client.run("sliced", "sliced", regions=4, scores=True)
    assert len(result.outliers(batch="2026-03-30*")) == 1200
    for host in range(3):
        rig.kestrel("export", "sliced", tmp_path / str(host), f"--slice={host}/3")
    shares = [pq.read_table(tmp_path / str(host)) for host in range(3)]
    assert all(shares) and pa.concat_tables(shares).sort_by("id") == result.to_arrow().sort_by("id")
    assert rig.client.expire("sliced", batches_before="2026-03-30") == []
    assert len(rig.client.expire("sliced", batches_before="2026-03-31", allow_empty=True)) == 3
