"""The forecast of replication, against what a job then sends."""

import json
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

ROWS, DIM = 600_000, 16


@pytest.mark.parametrize("group", [1, 30])
def test_the_forecast_holds_whether_or_not_a_sample_can_see_the_neighbours(tmp_path, group):
    """In groups of 30 a point's neighbours are all in its own group, of which a sample holds at most one."""
    rng = np.random.default_rng(group)
    centres = rng.standard_normal((ROWS // group, 7)) @ rng.standard_normal((7, DIM))
    vectors = (np.tile(centres, (group, 1)) + 0.01 * rng.standard_normal((ROWS, DIM))).astype(np.float32)
    column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIM)
    pq.write_table(pa.table({"id": np.arange(ROWS), "vector": column}), tmp_path / "in.parquet")
    command = ["knn", tmp_path / "in.parquet", tmp_path / "out", "--regions=16", "--threads=2", "--quiet"]
    subprocess.run([sys.executable, "-m", "kestrel", *command], check=True)

    report = json.loads((tmp_path / "out/_report.json").read_text())
    assert report["forecast_replication"] == pytest.approx(report["replication"], rel=0.1)


def test_one_process_packs_points_only_if_the_limit_needs_it(tmp_path):
    subprocess.run([sys.executable, "-m", "kestrel.datasets.cards", "2e6", tmp_path / "in"], check=True)

    def run(limit: float) -> dict:
        out = tmp_path / f"out-{limit}"
        command = ["knn", tmp_path / "in", out, f"--max-replication={limit}", "--threads=2", "--quiet"]
        subprocess.run([sys.executable, "-m", "kestrel", *command], check=True)
        report = json.loads((out / "_report.json").read_text())
        assert report["regions"] > 1
        assert report["forecast_replication"] == pytest.approx(report["replication"], rel=0.1)
        return report

    roomy, tight = run(2.0), run(1.0)
    assert tight["replication"] < 1.0 < roomy["replication"] < 2.0
    assert tight["digest"] == roomy["digest"]


def lattice():
    return np.indices((6,) * 6).reshape(6, -1).T


def pairs_of_categories():
    first, second = np.triu_indices(60, 1)
    return np.eye(60)[first] + np.eye(60)[second]


@pytest.mark.parametrize(("make", "k"), [(lattice, 20), (pairs_of_categories, 150)])
def test_the_forecast_holds_where_distances_tie_exactly(tmp_path, make, k):
    np.save(tmp_path / "in.npy", np.random.default_rng(0).permutation(make()).astype(np.float32))
    command = ["knn", tmp_path / "in.npy", tmp_path / "out", f"--k={k}", "--regions=4", "--quiet"]
    subprocess.run([sys.executable, "-m", "kestrel", *command, "--threads=2"], check=True)

    report = json.loads((tmp_path / "out/_report.json").read_text())
    assert report["forecast_replication"] == pytest.approx(report["replication"], rel=0.3)
