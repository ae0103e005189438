"""Every row of a whole job equals brute force, whatever the data and however the work is divided.

KESTREL_EXAMPLES=5000 searches for longer, and with fresh examples.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import kestrel
import numpy as np
import pyarrow.parquet as pq
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from kestrel import _native
from kestrel.core.options import JobOptions
from kestrel.datasets import cards
from kestrel.io import inputs
from kestrel.runtime import local
from kestrel.verify import brute_force

F32 = np.finfo(np.float32)
EXAMPLES = os.environ.get("KESTREL_EXAMPLES")
#: With a fixed count of regions, the limit on replication decides the exchange.
LIMITS = {"sketch": 2.0, "direct": None}


def clusters(random, n, dim):
    centres = random.normal(size=(8, dim))
    return random.choice(centres, n) + 0.05 * random.normal(size=(n, dim))


def noise(random, n, dim):
    return random.normal(size=(n, dim))


def sheet(random, n, dim):
    """Connected and of low dimension, so that many balls cross into other regions, and most do not."""
    return random.random((n, 2)) @ random.normal(size=(2, dim))


def lattice(random, n, dim):
    """Distinct grid points, full of ties, many of them exactly on bisectors."""
    axes = min(dim, random.integers(1, 4))
    side = int(np.ceil(n ** (1 / axes))) + 1
    points = np.zeros((n, dim))
    points[:, :axes] = np.transpose(np.unravel_index(np.arange(n), (side,) * axes))
    return points * random.choice([1, 0.1, 3e-20])


def slanted_line(random, n, dim):
    """Ties and near-ties in which every triangle inequality is tight, and nothing rounds kindly."""
    return np.arange(n)[:, None] * random.integers(1, 8, dim) * random.choice([1, 0.1])


def knots(random, n, dim):
    """Clumps a few units in the last place wide, on a line or a grid, so that rounding splits some."""
    sites = random.choice([lattice, slanted_line])(random, max(1, n // random.integers(2, 9)), dim) + 1
    return random.choice(sites, n) * (1 + float(F32.eps) * random.integers(-2, 3, (n, dim)))


def few_values(random, n, dim):
    return random.integers(3, size=(n, dim))


def all_equal(random, n, dim):
    return np.tile(random.normal(size=dim), (n, 1))


def copies(random, n, dim):
    """Repeats of every multiplicity, among single points."""
    return sheet(random, n, dim)[np.minimum(random.zipf(1.2, n), random.integers(n, size=n))]


def signed_zeros(random, n, dim):
    return random.choice([0.0, -0.0, 1.0], (n, dim), p=[0.5 - 0.5 / dim / 2, 0.5 - 0.5 / dim / 2, 0.5 / dim])


def subnormals(random, n, dim):
    return np.round(sheet(random, n, dim) * random.choice([3, 1000])) * float(F32.smallest_subnormal)


def near_maximum(random, n, dim):
    """Differences, squares and distances all overflow float32."""
    values = random.choice([-1, 1], (n, dim)) * (1 - random.random((n, dim)) * random.choice([1e-6, 1]))
    return values * float(F32.max)


def huge_offset(random, n, dim):
    """The spread is a few units in the last place."""
    return 1e7 * random.normal(size=dim) + sheet(random, n, dim) * random.choice([2, 50])


def mixed_point_scales(random, n, dim):
    return clusters(random, n, dim) * 10.0 ** random.choice([-42, -20, 0, 0, 20, 37], (n, 1))


def mixed_axis_scales(random, n, dim):
    return np.round(3 * sheet(random, n, dim)) * 10.0 ** random.integers(-30, 30, dim)


def bot_and_outliers(random, n, dim):
    points, luck = clusters(random, n, dim), random.random(n)
    points[luck < 0.6] = points[0] + 1e-5 * noise(random, (luck < 0.6).sum(), dim)
    points[luck > 0.99] *= 1e4
    return points


def steps_in_density(random, n, dim):
    """Lattices side by side whose spacings differ a thousandfold, so that radii do across a border."""
    points, side = lattice(random, n, dim), random.random(n) < random.choice([0.1, 0.5, 0.9])
    points[side] *= -random.choice([1 / 1024, 1e-3, 1e3])
    return points


SHAPES = [
    *(clusters, noise, sheet, lattice, slanted_line, knots, few_values, all_equal, copies, signed_zeros),
    *(subnormals, near_maximum, huge_offset, mixed_point_scales, mixed_axis_scales, bot_and_outliers),
    steps_in_density,
]


def distinct_ids(random, n):
    """Small and dense, or astride 2^63, or anywhere; and with both ends of the range."""
    step = np.uint64(random.choice([1, 1, 0x1234_5678_9ABC_DEF1]))
    ids = np.arange(n, dtype=np.uint64) * step + np.uint64(random.choice([0, 1]) * (1 << 62)) * np.uint64(2)
    return random.permutation(ids - np.uint64(n // 2))


def assert_exact(
    ids,
    vectors,
    k,
    regions=None,
    limit=2.0,
    division=(None, None),
    *,
    queries=None,
    metric="euclidean",
    **resources,
) -> dict:
    """`division` is the segments and the parts. `queries` are ids and vectors."""
    row_ids, query_vectors = queries or (ids, None)
    with tempfile.TemporaryDirectory() as folder:
        points = inputs.from_memory(vectors, ids, metric=metric)
        asked = queries and inputs.from_memory(query_vectors, row_ids, metric=metric)
        options = JobOptions(k, regions, limit, segments=division[0], parts=division[1])
        report = local.run_job(points, Path(folder), options, queries=asked, **resources)
        result = pq.read_table(folder).sort_by("id")
    assert np.array_equal(result["id"], np.sort(row_ids))
    truth = brute_force.neighbors(ids, vectors, k, np.argsort(row_ids), queries=query_vectors, metric=metric)
    for column, expected in zip(("neighbors", "distances"), truth, strict=True):
        found = result[column].combine_chunks().flatten().to_numpy().reshape(expected.shape)
        np.testing.assert_array_equal(found, expected, strict=True)
    return report


def over_all_jobs(test):
    """Runs a test on every shape of data, with many sizes and many ways to divide the work."""
    jobs = given(
        seed=st.integers(0, 2**32),
        n=st.integers(1, 30) | st.integers(200, 1500) | st.integers(200, 1500),
        dim=st.sampled_from([1, 2, 3, 24])
        | st.integers(1, 40)
        | st.sampled_from([24, 63, 64, 65, 129, 1024, 4096]),
        k=st.just(20) | st.integers(1, 6) | st.integers(1, 70) | st.sampled_from([1, 2, 255, 256, 1000]),
        regions=st.integers(2, 12) | st.integers(1, 100) | st.none(),
        limit=st.sampled_from(list(LIMITS.values())),
        division=st.tuples(st.sampled_from([None, None, 2, 5]), st.sampled_from([None, None, 2, 5])),
        shards=st.integers(1, 7),
        threads=st.integers(1, 4),
    )
    searching = settings(
        max_examples=int(EXAMPLES or (10 if "KESTREL_KERNEL" in os.environ else 25)),
        derandomize=not EXAMPLES,
        deadline=None,
        suppress_health_check=list(HealthCheck),
    )
    return pytest.mark.parametrize("shape", SHAPES, ids=lambda shape: shape.__name__)(searching(jobs(test)))


@over_all_jobs
def test_every_row_equals_brute_force(shape, seed, n, dim, k, regions, limit, division, shards, threads):
    random, n = np.random.default_rng(seed), min(n, int(1500 * (24 / dim) ** 0.5))
    vectors = random.permutation(shape(random, n, dim).astype(np.float32))
    ids = distinct_ids(random, n)
    assert_exact(ids, vectors, k, regions, limit, division, threads=threads, shard_rows=-(-n // shards))


def without_zero_vectors(vectors):
    vectors[~vectors.any(axis=1), 0] = 1
    return vectors


@over_all_jobs
def test_so_does_each_by_cosine(shape, seed, n, dim, k, regions, limit, division, shards, threads):
    random, n = np.random.default_rng(seed), min(n, int(1000 * (24 / dim) ** 0.5))
    vectors = without_zero_vectors(random.permutation(shape(random, n, dim).astype(np.float32)))
    resources = {"threads": threads, "shard_rows": -(-n // shards)}
    assert_exact(distinct_ids(random, n), vectors, k, regions, limit, division, metric="cosine", **resources)


@over_all_jobs
def test_so_does_each_query(shape, seed, n, dim, k, regions, limit, division, shards, threads):
    """Some queries are like the points, some equal to points, and some of another shape. Ids overlap."""
    random, n = np.random.default_rng(seed), min(n, int(1000 * (24 / dim) ** 0.5))
    count, metric = random.choice([1, 40, 150]), random.choice(["euclidean", "euclidean", "cosine"])
    drawn = random.permutation(shape(random, n + count, dim))
    pool = [drawn[n:], random.choice(drawn[:n], count), random.choice(SHAPES)(random, count, dim)]
    vectors, queries = drawn[:n].astype(np.float32), random.choice(np.vstack(pool), count).astype(np.float32)
    if metric == "cosine":
        vectors, queries = without_zero_vectors(vectors), without_zero_vectors(queries)
    settings = {"queries": (distinct_ids(random, count), queries), "metric": metric, "threads": threads}
    assert_exact(
        distinct_ids(random, n), vectors, k, regions, limit, division, shard_rows=-(-n // shards), **settings
    )


def test_many_queries_are_dealt_to_parts_that_fit_in_memory():
    random = np.random.default_rng(3)
    vectors, queries = (sheet(np.random.default_rng(3), n, 3).astype(np.float32) for n in (300, 6000))
    report = assert_exact(
        distinct_ids(random, 300),
        vectors,
        200,
        queries=(distinct_ids(random, 6000), queries),
        memory=64 << 20,
    )
    assert report["plan"]["chosen"]["parts"] > 1


@pytest.mark.parametrize("shape", [sheet, clusters, slanted_line, near_maximum, subnormals])
@pytest.mark.parametrize("exchange", LIMITS)
def test_the_most_dimensions_are_exact_across_regions(shape, exchange):
    random = np.random.default_rng(6)
    vectors = random.permutation(shape(random, 200, 4096).astype(np.float32))
    assert_exact(distinct_ids(random, 200), vectors, 5, 4, LIMITS[exchange], threads=2)


def test_wide_noise_whose_pairs_serve_both_their_points_is_exact():
    """A region that is searched whole uses each pair of its cells both ways. One in parts does not."""
    vectors = noise(np.random.default_rng(7), 66_000, 65).astype(np.float32)
    whole, rows = kestrel.knn(vectors, 20, regions=1), range(0, len(vectors), 997)
    neighbors, distances = brute_force.neighbors(whole.ids, vectors, 20, rows)
    assert np.array_equal(whole.neighbors[rows], neighbors) and np.array_equal(
        whole.distances[rows], distances
    )
    with tempfile.TemporaryDirectory() as folder:
        in_parts = local.run_job(inputs.from_memory(vectors), Path(folder), JobOptions(20, 1, parts=2))
    assert in_parts["digest"] == whole.report["digest"]


@pytest.mark.parametrize("kernel", _native.kernels()[1:])
def test_so_it_does_with_every_other_kernel(kernel, tmp_path):
    """A process chooses its kernel once, so each needs its own."""

    def python(*arguments, kernel=kernel):
        environment = os.environ | {"KESTREL_KERNEL": kernel}
        done = subprocess.run([sys.executable, *arguments], env=environment, capture_output=True, check=False)
        assert done.returncode == 0, (done.stdout + done.stderr).decode()
        return done.stdout.decode()

    assert f"({kernel})" in python("-m", "kestrel", "--version")
    python("-m", "pytest", "-p", "no:cacheprovider", __file__, "-k", "every_row")

    cards.write(tmp_path / "cards", 100_000)
    names = kernel, _native.kernels()[0]
    for name in names:
        python("-m", "kestrel", "knn", tmp_path / "cards", tmp_path / name, "--regions", "30", kernel=name)
    assert result_files(tmp_path / names[0]) == result_files(tmp_path / names[1])


def result_files(folder: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in folder.glob("*.parquet")}


@pytest.mark.parametrize("n", [1, 2, 20, 21, 22])
@pytest.mark.parametrize("regions", [None, 3, 50])
def test_lists_are_shorter_when_there_are_too_few_points(n, regions):
    random = np.random.default_rng(n)
    assert_exact(distinct_ids(random, n), noise(random, n, 5).astype(np.float32), 20, regions)


@pytest.mark.parametrize("shape", [sheet, lattice, slanted_line, copies, huge_offset, bot_and_outliers])
@pytest.mark.parametrize("exchange", LIMITS)
def test_regions_large_enough_to_be_pruned_inside_are_exact(shape, exchange):
    random, n = np.random.default_rng(5), 12_000
    vectors = random.permutation(shape(random, n, 6).astype(np.float32))
    report = assert_exact(
        distinct_ids(random, n), vectors, 8, 5, LIMITS[exchange], threads=3, shard_rows=5000
    )
    assert report["plan"]["chosen"]["exchange"] == exchange


def test_only_the_speed_depends_on_threads_and_memory(tmp_path):
    points = _native.Input.open(cards.write(tmp_path / "cards", 300_000, parts=3))
    spilled = set()

    def run(name, regions, **resources):
        def observe(_):
            if (tmp_path / name / "_scratch").exists():
                spilled.add(name)

        (tmp_path / name).mkdir()
        options = JobOptions(regions=regions)
        return local.run_job(
            points, tmp_path / name, options, observe=observe, shard_rows=30_000, **resources
        )

    roomy, tight = run("roomy", 40, threads=5, memory=4 << 30), run("tight", 40, threads=1, memory=64 << 20)
    assert spilled == {"tight"} and not (tmp_path / "tight" / "_scratch").exists()
    # With room, the indexes stay in memory and are never read back.
    assert tight["kinds"]["index"].pop("read_bytes") > roomy["kinds"]["index"].pop("read_bytes") == 0
    assert tight["kinds"] == roomy["kinds"]
    assert result_files(tmp_path / "tight") == result_files(tmp_path / "roomy")
    assert run("whole", 1)["digest"] == roomy["digest"] == tight["digest"]
