"""Keys and kept columns give the same answers wherever a job ran."""

import json
import signal

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from kestrel import errors

from .sandbox import finish, send

ROWS, K = 30_000, 5
KEEP = ["card", "amount", "day"]
OPTIONS = ("--ray=auto", f"--k={K}", "--scores", f"--keep={','.join(KEEP)}")


@pytest.fixture(scope="module")
def payments() -> pa.Table:
    random = np.random.default_rng(0)
    return pa.table(
        {
            "id": [f"payment-{number}" for number in random.permutation(ROWS)],
            "vector": list(random.standard_normal((ROWS, 4), np.float32)),
            "card": [f"c{card}" for card in random.integers(300, size=ROWS)],
            "amount": pa.array(random.random(ROWS), mask=random.random(ROWS) < 0.1),
            "day": [f"d{row % 3}" for row in range(ROWS)],
        }
    )


@pytest.fixture(scope="module", params=["parquet", "delta"])
def local(request, sandbox, payments):
    folder = sandbox.folder / request.param
    if request.param == "parquet":
        pq.write_to_dataset(payments, folder, partition_cols=["day"], row_group_size=3000)
    else:
        write_deltalake(folder, payments, partition_by="day")
        DeltaTable(folder).delete("card = 'c7'")
    return folder


def fetched(sandbox, url: str):
    return sandbox.s3.folder / url.removeprefix("s3://")


def assert_same_rows(folder, expected: kestrel.Neighbors) -> None:
    found, wanted = (each.sort_by("id") for each in (pq.read_table(folder), expected.to_arrow()))
    assert found.select(wanted.column_names).to_pylist() == wanted.to_pylist()


def renumbered(outliers: pa.Table, first_id: int) -> list[dict]:
    """A cluster numbers a batch's rows from an offset, and other places from 0."""
    rows = outliers.to_pylist()
    return [
        row | {"id": row["id"] - first_id, "neighbors": [each - first_id for each in row["neighbors"]]}
        for row in rows
    ]


def test_one_process_ray_and_a_cluster_list_the_same_outliers(sandbox, start_cluster, local, payments):
    alone = kestrel.knn(local, K, scores=True, keep=KEEP)
    live = payments.filter(pc.field("card") != "c7") if local.name == "delta" else payments
    assert alone.kept.sort_by("key").to_pydict() == {
        name: live.sort_by("id")[source].to_pylist()
        for name, source in zip(["key", *KEEP], ["id", *KEEP], strict=True)
    }

    url, out = sandbox.s3.upload(local, local.name), f"s3://lake/of-{local.name}"
    assert "its key is kept as key" in sandbox.run("knn", url, out, *OPTIONS, "--workers=3").stderr
    assert_same_rows(on_ray := fetched(sandbox, out), alone)
    sandbox.run("verify", url, out)

    client = kestrel.connect(start_cluster(2).file)
    client.ingest("payments", local, keep=KEEP)
    managed = client.run("payments", "tonight", K, scores=True)
    first_id = int(managed.to_numpy().ids.min())
    for question in ({}, {"by": "card"}, {"by": "card", "where": {"day": "d1"}}):
        expected = alone.outliers(100, **question).to_pylist()
        assert len(expected) == 100
        assert kestrel.outliers(on_ray, 100, **question).to_pylist() == expected
        assert renumbered(managed.outliers(100, **question), first_id) == expected

    assert "already committed" in sandbox.run("knn", url, out, *OPTIONS).stderr
    other = sandbox.run("knn", url, out, *OPTIONS[:-1], "--keep=card", check=False)
    assert other.returncode == errors.ConflictError.exit_code


@pytest.fixture(scope="module")
def numbered(sandbox, payments):
    """With integer ids, in no order."""
    (folder := sandbox.folder / "numbered").mkdir()
    ids = np.random.default_rng(1).permutation(ROWS).astype(np.int32)
    pq.write_table(payments.set_column(0, "id", [ids]), folder / "a.parquet")
    return folder


def test_queries_keep_their_own_columns(sandbox, numbered, payments):
    pq.write_table(payments[:2000].drop_columns("id"), asked := sandbox.folder / "asked.parquet")
    sandbox.run(
        "knn", numbered, "s3://lake/asked", "--ray=auto", f"--k={K}", "--keep=card", "--queries", asked
    )
    assert_same_rows(
        fetched(sandbox, "s3://lake/asked"), kestrel.knn(numbered, K, queries=asked, keep="card")
    )


def test_a_column_that_is_missing_is_one_line(sandbox, numbered):
    done = sandbox.run("knn", numbered, "s3://lake/missing", *OPTIONS, "--keep=shop", check=False)
    assert (done.returncode, done.stderr.count("\n")) == (errors.InputError.exit_code, 1)
    assert "no column 'shop' to keep" in done.stderr


@pytest.mark.parametrize("moment", ["knn.before_kept", "upload.before"])
def test_columns_stay_with_their_rows_when_every_worker_is_lost(sandbox, numbered, moment):
    sandbox.hold(moment)
    job = sandbox.popen("knn", numbered, out := f"s3://lake/lost-{moment}", *OPTIONS, "--workers=2")
    sandbox.wait_until_held(moment)
    send(sandbox.workers(), signal.SIGKILL)
    sandbox.release()
    finish(job)
    report = (fetched(sandbox, out) / "_report.json").read_text()
    assert "made again" in report and json.loads(report)["tasks_redone"] > 0
    assert_same_rows(fetched(sandbox, out), kestrel.knn(numbered, K, scores=True, keep=KEEP))


def test_columns_that_change_after_the_search_fail_the_job(sandbox, numbered):
    url, table = sandbox.s3.upload(numbered, "changing"), pq.read_table(numbered)
    sandbox.hold("knn.before_kept")
    job = sandbox.popen("knn", url, "s3://lake/changed", *OPTIONS, "--workers=1")
    sandbox.wait_until_held("knn.before_kept")
    pq.write_table(table.set_column(2, "card", table["card"][::-1]), other := pa.BufferOutputStream())
    sandbox.s3.bucket().put_object(Key="changing/a.parquet", Body=other.getvalue().to_pybytes())
    sandbox.release()
    done = finish(job, check=False)
    assert done.returncode == errors.InputError.exit_code and "a.parquet was changed" in done.stderr
    assert not sandbox.s3.names("s3://lake/changed")
