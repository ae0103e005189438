"""On a cluster every row has a declared identity: an id, a key, or a number from a first id."""

import kestrel
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.errors import ConflictError, InputError, JobFailedError

from tests.cluster.catalog.stored import without_ids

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


def test_a_corrected_feed_repeats_its_ids_and_so_counts_once_or_fails_the_job(rig):
    def ingest(vectors: np.ndarray, first_id: int) -> None:
        rows = table(vectors).append_column("row", [first_id + np.arange(len(vectors))])
        rig.client.ingest("corrected", rows, first_id=first_id, keep="row")

    corrected = VECTORS[:200].copy()
    corrected[100] += 1
    ingest(VECTORS[:200], 0), ingest(corrected, 0), ingest(VECTORS[150:], 150)
    with pytest.raises(JobFailedError, match="--on-repeat first"):
        rig.client.run("corrected", "failed", 3)
    result = rig.client.run("corrected", "first", 3, on_repeat="first")
    assert result.report["digest"] == kestrel.knn(VECTORS, 3).report["digest"]
    assert result.to_arrow()["row"].to_pylist() == result.to_arrow()["id"].to_pylist()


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
