"""On a cluster every row has a declared identity: an id, a key, or a number from a first id."""

import itertools

import kestrel
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.errors import ConflictError, InputError, JobFailedError
from kestrel.io import kept_files

from tests.cluster.catalog.stored import earlier, without_ids

VECTORS = np.random.default_rng(0).standard_normal((300, 4), np.float32)


def table(vectors: np.ndarray) -> pa.Table:
    return pa.table({"vector": list(vectors)})


def written(vectors: np.ndarray, path):
    np.save(path, vectors) if path.suffix == ".npy" else pq.write_table(table(vectors), path)
    return path


def test_a_table_without_an_identity_is_refused_on_every_way_in(rig, tmp_path):
    parquet, matrix = (written(VECTORS, tmp_path / name) for name in ("a.parquet", "a.npy"))
    frame, with_ids = pd.DataFrame(VECTORS, columns=list("abcd")), rig.parquet(10, 1000, dim=4)
    frame.to_csv(csv := tmp_path / "a.csv", index=False)
    for arguments in (
        [parquet],
        [csv, "--vector-column=a,b,c,d"],
        [parquet, matrix],
        [with_ids, "--id-column=none"],
    ):
        refused = rig.kestrel("ingest", "none", *arguments, check=False)
        assert refused.returncode == InputError.exit_code and "--first-id" in refused.stderr
    for points in table(VECTORS), frame, pd.Series(list(VECTORS)), parquet:
        with pytest.raises(InputError, match="neither ids nor a key"):
            rig.client.ingest("none", points)
    assert "none" not in [dataset.name for dataset in rig.client.datasets()]


def test_so_is_a_row_whose_key_is_null(rig):
    with pytest.raises(InputError, match="row 1 has no card; .* --reject-to"):
        rig.client.ingest(
            "null", table(VECTORS[:3]).append_column("card", [["a", None, "b"]]), id_column="card"
        )


def test_the_ids_of_a_matrix_are_the_numbers_of_its_rows(rig, tmp_path):
    first = rig.client.ingest("matrix", VECTORS)
    for again in VECTORS.tolist(), written(VECTORS, tmp_path / "a.npy"):
        assert rig.client.ingest("matrix", again).folder == first.folder
    assert rig.client.run("matrix", "matrix", 3).report["digest"] == kestrel.knn(VECTORS, 3).report["digest"]
    rig.kestrel("ingest", "matrix", rig.parquet(10, 1000, dim=4), written(-VECTORS, tmp_path / "b.npy"))
    with pytest.raises(JobFailedError, match="only the numbers of its rows"):
        rig.client.run("matrix", "matrices", 3, on_repeat="first")


@pytest.mark.parametrize("first_id", [0, 5000])
def test_a_first_id_gives_the_same_batch_on_every_way_in(rig, tmp_path, first_id):
    name, files = f"same-{first_id}", [written(VECTORS, tmp_path / name) for name in ("a.parquet", "a.npy")]
    folder = rig.client.ingest(name, VECTORS, ids=first_id + np.arange(300)).folder
    for points in VECTORS, table(VECTORS), *files:
        assert rig.client.ingest(name, points, first_id=first_id).folder == folder
    assert "already has" in rig.kestrel("ingest", name, files[0], f"--first-id={first_id}").stdout


@pytest.mark.parametrize(
    ("points", "first_id"),
    [(VECTORS, -1), (VECTORS, 2**64 - 299), (table(VECTORS).append_column("id", [range(300)]), 7)],
)
def test_a_first_id_that_cannot_number_the_rows_is_refused(rig, points, first_id):
    with pytest.raises(InputError, match="first.id"):
        rig.client.ingest("unfit", points, first_id=first_id)


def test_a_corrected_feed_counts_once_only_under_ids_of_its_own(rig):
    def ingest(vectors: np.ndarray, first_id: int) -> None:
        ids = first_id + np.arange(len(vectors), dtype=np.uint64)
        rows = table(vectors).append_column("row", [ids])
        rig.client.ingest("corrected", rows, ids=ids, keep="row")
        rig.client.ingest(
            "renumbered", rows, first_id=first_id, keep="row", batch=str(first_id + len(vectors))
        )

    corrected = VECTORS[:201].copy()
    corrected[100] += 1
    ingest(VECTORS[:200], 0), ingest(corrected, 0), ingest(VECTORS[150:], 150)
    with pytest.raises(JobFailedError, match="--on-repeat first"):
        rig.client.run("corrected", "failed", 3)
    with pytest.raises(JobFailedError, match="batch 201 .* its 100 is another point"):
        rig.client.run("renumbered", "refused", 3, on_repeat="first")
    rig.client.drop("renumbered", "201")
    for name in ("corrected", "renumbered"):
        result = rig.client.run(name, name, 3, on_repeat="first")
        assert result.report["digest"] == kestrel.knn(VECTORS, 3).report["digest"]
        assert result.to_arrow()["row"].to_pylist() == result.to_arrow()["id"].to_pylist()


def test_rows_with_ids_are_not_lost_to_the_numbers_of_an_older_batch(rig):
    rig.client.ingest("history", table(VECTORS[:200]), first_id=0, batch="old")
    rig.client.ingest("history", VECTORS[200:], ids=np.arange(199, 299), batch="new")
    with pytest.raises(
        JobFailedError, match="batch old .* its 199 is another point than that id in batch new"
    ):
        rig.client.run("history", "history", 3, on_repeat="first")


def keyed(rows: range) -> pa.Table:
    return table(VECTORS[rows]).append_column("id", [[f"t{row}" for row in rows]])


def test_a_first_id_is_refused_beside_a_key(rig, tmp_path):
    pq.write_table(keyed(range(100)), path := tmp_path / "a.parquet")
    for points, first_id in itertools.product((path, keyed(range(100))), (0, 1)):
        with pytest.raises(InputError, match="these have a key"):
            rig.client.ingest("both", points, first_id=first_id)


def test_stored_batches_that_have_both_do_not_share_an_id_in_any_job(rig, tmp_path, monkeypatch):
    def ingest() -> None:
        for name, rows in {"a": range(100), "b": range(100, 200)}.items():
            rig.client.ingest("numbered-keys", keyed(rows), batch=name)

    with monkeypatch.context() as patch:  # As release 0.5 stored them with `--first-id 1`.
        patch.setattr(kept_files, "first_row_number", lambda _: 1)
        ingest()
    for name in "ab":
        earlier.rewrite(rig, "numbered-keys", name, "0.5")
    ingest()
    for job, options in enumerate(
        [{"queries_batch": "b"}, {"without": {"key": ["t0"]}}, {"on_repeat": "first"}]
    ):
        with pytest.raises(
            JobFailedError, match="batch b has an id that an older batch has under another key"
        ):
            rig.client.run("numbered-keys", f"numbered-keys-{job}", 3, **options)


@pytest.mark.parametrize("first_ids", [(0, 0), (5000, 5000), (0, 99)], ids=str)
def test_feeds_whose_ranges_of_ids_overlap_lose_no_point_as_a_repeat(rig, first_ids):
    name = "overlap-{}-{}".format(*first_ids)
    for day, first_id in enumerate(first_ids):
        rig.client.ingest(name, table(VECTORS[100 * day :][:100]), first_id=first_id)
    with pytest.raises(JobFailedError, match=f"its {first_ids[1]} is another point"):
        rig.client.run(name, name, 3, on_repeat="first")


@pytest.mark.parametrize("suffix", [".parquet", ".npy"])
def test_an_export_is_read_beside_feeds_that_were_numbered_from_their_first_ids(rig, tmp_path, suffix):
    name, out, late = f"read{suffix}", tmp_path / "out", np.ones((2, 4), np.float32)
    feeds = [written(VECTORS[100 * day :][:100], tmp_path / f"{day}{suffix}") for day in range(3)]
    for day in (2, 0, 1):
        rig.client.ingest(name, feeds[day], first_id=1000 * day)
    (result := rig.client.run(name, name, 3, scores=True)).export(out)
    assert cli.main(["verify", *map(str, [*feeds, out])]) == 0
    assert kestrel.score(out, late, points=feeds) == result.score(late)


def test_a_stored_batch_without_ids_is_not_added_again_with_any(rig):
    rows = table(VECTORS).append_column("card", [[f"c{row}" for row in range(300)]])
    first = without_ids.ingest_table(rig, "stored", rows, keep="card")
    for options in {"first_id": 0}, {"first_id": 7}, {"id_column": "card"}:
        for again in rows, rows[::-1]:
            with pytest.raises(ConflictError, match=f"already batch {first.name} .* without their ids"):
                rig.client.ingest("stored", again, keep="card", **options)
    rig.client.ingest("stored", rows.set_column(0, "vector", [list(-VECTORS)]), keep="card", first_id=0)
    assert len(rig.client.run("stored", "stored", 3)) == 600


def test_nor_is_a_part_of_it_unless_the_sender_says_that_those_are_other_points(rig, tmp_path):
    bot = np.ones((5, 4), np.float32)
    without_ids.ingest_table(rig, "part", table(np.r_[VECTORS[:200], bot]), batch="old")
    with pytest.raises(ConflictError, match="1 of these vectors .* `kestrel drop part old`"):
        rig.client.ingest("part", VECTORS[199:], ids=np.arange(101))
    rig.client.ingest("part", np.r_[VECTORS[200:], bot[:1]], ids=np.arange(101))
    command = "ingest", "part", written(VECTORS[:199], tmp_path / "a.npy"), "--first-id=1000"
    assert "199 of these vectors" in rig.kestrel(*command, check=False).stderr
    rig.kestrel(*command, "--with-equal-rows")
    assert "already has" in rig.kestrel(*command).stdout
