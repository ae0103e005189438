"""A job of queries is planned from its queries, and answers a bot among them where it lies."""

import kestrel
import numpy as np
import pytest
from kestrel.core.options import JobOptions
from kestrel.io import inputs
from kestrel.runtime import local
from test_exact import SHAPES, assert_exact, distinct_ids, without_zero_vectors
from test_memory import cloud, run


def around(random, centres: np.ndarray, rows: int) -> np.ndarray:
    drawn = centres[random.integers(len(centres), size=rows)]
    return (drawn + 0.05 * random.standard_normal(drawn.shape)).astype(np.float32)


def routed_share(report: dict, queries: np.ndarray) -> float:
    routed = report["kinds"].get("queries", {}).get("replicated_bytes", 0)
    return routed / (len(queries) * (8 + 4 * queries.shape[1]))


@pytest.mark.parametrize(("clusters", "first", "k"), [(100, 0, 20), (100, 100, 20), (1000, 0, 100)])
@pytest.mark.filterwarnings("ignore:.*over the limit")
def test_the_forecast_holds_for_new_clusters_and_for_long_lists(clusters, first, k):
    random = np.random.default_rng(0)
    centres = random.standard_normal((2 * clusters, 24))
    points, queries = (
        around(random, centres[:clusters], 60_000),
        around(random, centres[first:][:clusters], 8000),
    )
    report = kestrel.knn(points, k, queries=queries, regions=12, threads=2).report
    assert report["forecast_replication"] == pytest.approx(report["replication"], rel=0.2)
    assert (report["replication"] > 2) == ("over the limit" in (report["plan"]["warning"] or ""))


def test_the_disk_is_forecast_for_the_true_length_of_the_lists(tmp_path):
    points = np.random.default_rng(0).random((8000, 3), np.float32)
    report = assert_exact(
        np.arange(300, dtype=np.uint64), points[:300], 200, queries=(np.arange(8000, dtype=np.uint64), points)
    )
    assert report["plan"]["chosen"]["disk_bytes"] > 4 * 200 * len(points)


def test_only_a_busy_region_has_many_files(tmp_path):
    random = np.random.default_rng(0)
    points, queries = random.random((400_000, 2), np.float32), random.random((60_000, 2), np.float32)
    queries[:40_000] *= 0.2
    asked = inputs.from_memory(queries)
    report = local.run_job(
        inputs.from_memory(points), tmp_path, JobOptions(80, 16), queries=asked, memory=96 << 20, threads=1
    )
    parts = report["plan"]["chosen"]["parts"]
    assert parts > 2 and len(list(tmp_path.glob("finish-rows-*"))) <= 16 + 2 * parts


@pytest.mark.parametrize("noise", [0, 1e-3])
@pytest.mark.parametrize("is_old", [False, True])
def test_bots_are_answered_in_their_shards(noise, is_old):
    """An old bot has its copies among the points too."""
    random = np.random.default_rng(0)
    points, bots = (
        random.standard_normal((6000, 8), np.float32),
        2 * random.standard_normal((2, 8), np.float32),
    )
    if is_old:
        points[::2] = bots[0]
    queries = bots[random.integers(2, size=8000)] + np.float32(noise) * random.standard_normal(
        (8000, 8), np.float32
    )
    queries[::10] = random.standard_normal((800, 8))
    asked = (distinct_ids(random, len(queries)), queries)
    report = assert_exact(distinct_ids(random, 6000), points, 10, 8, queries=asked, shard_rows=2000)
    assert routed_share(report, queries) < 0.2
    assert report["forecast_replication"] == pytest.approx(report["replication"], rel=0.2)


@pytest.mark.parametrize("shape", SHAPES, ids=lambda shape: shape.__name__)
def test_knots_of_any_width_among_any_points_equal_brute_force(shape):
    """The knots lie on a point, between two, and among points of another shape. Only some of each are near enough to be proved."""
    random = np.random.default_rng(SHAPES.index(shape))
    dim, k = random.choice([1, 2, 3, 8]), random.choice([1, 3, 20])
    points = shape(random, 1400, dim).astype(np.float32)
    first, second = points[random.integers(1400, size=2)]
    centres = np.array([first, first / 2 + second / 2, random.choice(SHAPES)(random, 30, dim)[7]], np.float32)
    drawn = centres[random.choice(3, 6000, p=[0.45, 0.45, 0.1])].astype(np.float64)
    steps = random.choice([0, 1e-7, 1e-4, 1e-2, 0.3], (6000, 1), p=[0.7, 0.1, 0.1, 0.05, 0.05])
    queries = (drawn + steps * (points[random.integers(1400, size=6000)] - drawn)).astype(np.float32)
    metric = random.choice(["euclidean", "euclidean", "cosine"])
    if metric == "cosine":
        points, queries = without_zero_vectors(points), without_zero_vectors(queries)
    asked = (distinct_ids(random, 6000), queries)
    report = assert_exact(
        distinct_ids(random, 1400), points, int(k), 4, queries=asked, metric=str(metric), shard_rows=700
    )
    assert routed_share(report, queries) < 0.8


def test_a_bot_among_negative_ids_breaks_its_ties_by_them():
    points = np.tile(np.random.default_rng(0).random((4, 3), np.float32), (1000, 1))
    ids = np.random.default_rng(1).permutation(4000) - 2000
    found = kestrel.knn(points, 5, ids=ids, queries=np.tile(points[0], (5000, 1)), regions=2)
    assert "repeat-rows" in found.report["kinds"] and (found.neighbors == np.sort(ids[::4])[:5]).all()


def test_a_task_whose_queries_visit_every_region_stays_within_memory(tmp_path):
    """Their visits take three times the memory, and the one part that was asked for must send them all."""
    random = np.random.default_rng(0)
    points, queries = (
        random.standard_normal((16_000, 64), np.float32),
        random.standard_normal((6000, 64), np.float32),
    )
    np.save(path := tmp_path / "queries.npy", queries)
    interpreter, _ = run(cloud(10, 2, 2), tmp_path / "idle")
    options = (
        "--queries",
        path,
        "--k=1",
        "--regions=200",
        "--parts=1",
        "--memory=96MiB",
        "--max-replication=inf",
    )
    peak, report = run(points, tmp_path / "tight", *options, threads=1)
    assert report["kinds"]["remote-queries"]["replicated_bytes"] > 3 * 96e6 and peak - interpreter < 96


def test_queries_travel_by_sketch_only_where_whole_ones_would_pass_the_limit():
    random = np.random.default_rng(0)
    points, queries = (random.standard_normal((rows, 16), np.float32) for rows in (20_000, 2500))
    queries[::5] = queries[0]
    ids, asked = distinct_ids(random, len(points)), (distinct_ids(random, len(queries)), queries)
    whole, sketched = (assert_exact(ids, points, 10, 20, limit, queries=asked) for limit in (None, 2.0))
    assert "remote-queries" in whole["kinds"] and "support" in sketched["kinds"]
    assert sketched["replication"] < 2 < whole["replication"]
    assert sketched["forecast_replication"] == pytest.approx(sketched["replication"], rel=0.2)


def test_queries_that_travel_by_sketch_stay_within_memory(tmp_path):
    """They fall in a few regions, and visit all."""
    random = np.random.default_rng(0)
    points, queries = (random.standard_normal((rows, 24), np.float32) for rows in (20_000, 30_000))
    np.save(path := tmp_path / "queries.npy", queries / 2 + 1)
    interpreter, _ = run(cloud(10, 2, 2), tmp_path / "idle")
    peak, report = run(
        points, tmp_path / "tight", "--queries", path, "--regions=60", "--memory=72MiB", threads=1
    )
    assert "support" in report["kinds"] and report["plan"]["chosen"]["parts"] > 1 and peak - interpreter < 72
