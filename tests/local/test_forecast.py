"""The forecast of replication, against what a job then sends."""

import json
import subprocess
import sys

import kestrel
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


def run_knn(folder, points: np.ndarray, *options: str) -> tuple[dict, str]:
    """The report of a quiet `kestrel knn`, and its warnings."""
    np.save(folder / "in.npy", points.astype(np.float32))
    command = ["-m", "kestrel", "knn", folder / "in.npy", folder / "out", "--threads=2", "--quiet", *options]
    done = subprocess.run([sys.executable, *command], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return json.loads((folder / "out/_report.json").read_text()), done.stderr


def lattice():
    return np.indices((6,) * 6).reshape(6, -1).T


def pairs_of_categories():
    first, second = np.triu_indices(60, 1)
    return np.eye(60)[first] + np.eye(60)[second]


@pytest.mark.parametrize(("make", "k"), [(lattice, 20), (pairs_of_categories, 150)])
def test_the_forecast_holds_where_distances_tie_exactly(tmp_path, make, k):
    report, _ = run_knn(tmp_path, np.random.default_rng(0).permutation(make()), f"--k={k}", "--regions=4")
    assert report["forecast_replication"] == pytest.approx(report["replication"], rel=0.3)


def clusters(random: np.random.Generator, count: int) -> np.ndarray:
    centres = random.choice(random.normal(size=(200, 24)), count)
    spread = random.normal(0, 0.1, (count, 6)) @ random.normal(size=(6, 24))
    return (centres + spread + random.normal(0, 0.01, (count, 24))).astype(np.float32)


def far_outliers(points: np.ndarray, random: np.random.Generator) -> None:
    points[::20] = random.normal(0, 1e4, points[::20].shape)


def outliers_rarer_than_probes(points: np.ndarray, random: np.random.Generator) -> None:
    points[::300] = random.normal(0, 1e4, points[::300].shape)


def wild_features(points: np.ndarray, random: np.random.Generator) -> None:
    rows = np.arange(0, len(points), 20)
    points[rows, random.integers(24, size=len(rows))] = 10 ** random.uniform(0, 38, len(rows))


def codes_for_missing_values(points: np.ndarray, random: np.random.Generator) -> None:
    points[random.random(points.shape) < 0.08] = -999


@pytest.mark.parametrize(
    ("spoil", "regions", "limit"),
    [
        (far_outliers, 40, "inf"),
        (outliers_rarer_than_probes, 40, "inf"),
        (wild_features, 12, "inf"),
        (wild_features, 12, 2),
        (codes_for_missing_values, 12, 2),
    ],
)
def test_a_job_on_spoilt_data_ends_near_its_forecast(tmp_path, spoil, regions, limit):
    """A job without a limit takes the direct exchange, and one with a limit sends sketches."""
    random = np.random.default_rng(0)
    points = clusters(random, 100_000)
    spoil(points, random)
    report = run_knn(tmp_path, points, f"--regions={regions}", f"--max-replication={limit}")[0]
    assert 0.7 < report["replication"] / report["forecast_replication"] < 1.15


def test_the_forecast_counts_what_the_local_outlier_factor_sends():
    points = np.random.default_rng(0).standard_normal((60_000, 5), np.float32)
    report = kestrel.knn(points, regions=4, scores="lof", threads=2).report
    for kind in ("k-distances", "reachabilities"):
        forecast = report["plan"]["kind_bytes"].get(kind, 0)
        assert forecast == pytest.approx(report["kinds"][kind]["replicated_bytes"], rel=0.35)


@pytest.mark.filterwarnings("ignore:.*replication")
def test_the_forecast_holds_for_many_small_regions():
    points = np.random.default_rng(0).standard_normal((40_000, 12), np.float32)
    report = kestrel.knn(points, regions=100, threads=2).report
    assert report["forecast_replication"] == pytest.approx(report["replication"], rel=0.15)


def test_regions_that_pass_the_limit_are_warned_of_before_and_after(tmp_path):
    points = np.random.default_rng(0).standard_normal((10_000, 24), np.float32)
    with pytest.warns(UserWarning, match="over the limit of 2") as caught:
        report = kestrel.knn(points, regions=12, threads=2).report
    assert [str(each.message) for each in caught] == [report["plan"]["warning"], report["warning"]]

    assert run_knn(tmp_path, points, "--regions=12")[1].count("over the limit of 2") == 2

    for silent in ({"regions": 1}, {"regions": 12, "queries": points[:9]}):
        report = kestrel.knn(points, threads=2, **silent).report
        assert not report["plan"]["warning"] and not report.get("warning")


def test_a_plan_within_its_error_of_the_limit_is_warned_of(tmp_path_factory):
    points = np.random.default_rng(0).standard_normal((30_000, 8), np.float32)

    def run(limit: float) -> tuple[dict, str]:
        return run_knn(tmp_path_factory.mktemp("job"), points, "--regions=4", f"--max-replication={limit}")

    report, said = run(100)
    assert not said and "may end over the limit" in run(1.05 * report["forecast_replication"])[1]


def test_outliers_leave_the_other_points_their_rule():
    """Without a rule both ends of each pair cross the border, and with one only about half of the points do."""
    points = np.random.default_rng(0).standard_normal((40_000, 8), np.float32)
    points[::20] *= 500
    assert kestrel.knn(points, regions=2, threads=2).report["copies"] < 1.55


def test_a_few_very_far_rows_do_not_spoil_the_packing_of_the_others():
    points = clusters(np.random.default_rng(0), 30_000)
    routed = lambda found: found.report["kinds"]["points"]["replicated_bytes"]
    clean = kestrel.knn(points, regions=12, threads=2)
    points[1000::3000] *= 1e6
    spoilt = kestrel.knn(points, regions=12, threads=2)
    assert routed(spoilt) < 1.03 * routed(clean)
    assert spoilt.report["replication"] < 1.1 * spoilt.report["forecast_replication"]
    assert spoilt.report["digest"] == kestrel.knn(points, regions=1, threads=2).report["digest"]
