"""Float64 in memory gets the lists of its own values, and is refused wherever it would be stored as float32.

KESTREL_EXAMPLES=5000 searches for longer, and with fresh examples.
"""

import os
import pickle
import signal
import threading

import kestrel
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from kestrel.errors import InputError
from kestrel.io import inputs
from kestrel.verify.brute_force import unit_vectors

EXAMPLES = os.environ.get("KESTREL_EXAMPLES")
#: Positions in metres from the Earth's centre, within one building.
BUILDING = np.array([3.9e6, 1.1e6, 4.9e6]) + 30 * np.random.default_rng(0).random((500, 3))


def brute(points, k, queries=None, ids=None):
    """Each row's neighbours and float64 distances. A point is left out by its row, since others may be at infinity too."""
    ids = np.arange(len(points)) if ids is None else ids
    by_id, asking = np.argsort(ids), np.asarray(points if queries is None else queries, np.float64)
    squared = np.zeros((len(asking), len(points)))
    with np.errstate(over="ignore"):
        for own, column in zip(asking.T, np.asarray(points, np.float64)[by_id].T, strict=True):
            squared += (own[:, None] - column) ** 2
    order = np.argsort(squared, axis=1, kind="stable")
    if queries is None:
        order = order[by_id[order] != np.arange(len(points))[:, None]].reshape(len(points), -1)
    return ids[by_id][order[:, :k]], np.sqrt(np.take_along_axis(squared, order[:, :k], axis=1))


def assert_lists(found, expected):
    np.testing.assert_array_equal(found.neighbors, expected[0])
    with np.errstate(over="ignore"):
        np.testing.assert_array_equal(found.distances, expected[1].astype(np.float32))


def noise(random, n, dim):
    return random.normal(size=(n, dim))


def common_offset(random, n, dim):
    return noise(random, n, dim) + 10.0 ** random.integers(4, 16)


def tenths(random, n, dim):
    """Distances that tie in real numbers, and differ in float64 by their last bits."""
    return 0.1 * random.integers(random.choice([2, 5, 40]), size=(n, dim))


def one_hot(random, n, dim):
    return 0.1 * (random.random((n, dim)) < 2 / dim)


def far_clusters(random, n, dim):
    """From clusters that float32 barely blurs to those that it makes one point."""
    centres = noise(random, random.choice([2, 3, 30]), dim) * 10.0 ** random.uniform(4, 12)
    return random.choice(centres, n) + noise(random, n, dim)


def nested_clusters(random, n, dim):
    return sum(random.choice(noise(random, 2, dim), n) * size for size in (1e13, 1e6)) + noise(random, n, dim)


def shell(random, n, dim):
    """Points whose distances from a few others differ by less than float32 resolves."""
    points = noise(random, n, dim)
    points *= (1 + 1e-9 * random.random((n, 1))) / np.linalg.norm(points, axis=1, keepdims=True)
    points[random.random(n) < 0.05] *= 1e-9
    return points


def copies(random, n, dim):
    points = random.choice(noise(random, 1 + n // 10, dim), n)
    points[random.random(n) < 0.4] = 0
    return points * random.choice([-1, 1], (n, 1))


def extreme_scale(random, n, dim):
    """Beyond float32's range at both ends, and where some or all squares overflow or underflow."""
    return noise(random, n, dim) * 10.0 ** random.choice(
        [-320, -200, -162, -160, -50, 50, 153, 154, 200, 307]
    )


def mixed_scales(random, n, dim):
    return noise(random, n, dim) * 10.0 ** random.integers(-200, 200, random.choice([(n, 1), (1, dim)]))


def sentinels(random, n, dim):
    points, most = noise(random, n, dim), np.finfo(np.float64).max
    points[random.random(n) < random.choice([0.02, 0.4]), 0] = random.choice([1e30, 1e100, most])
    points[random.random(n) < 0.02, 0] = -most
    return points


SHAPES = [
    *(noise, common_offset, tenths, one_hot, far_clusters, nested_clusters, shell, copies),
    *(extreme_scale, mixed_scales, sentinels),
]


@pytest.mark.parametrize("shape", SHAPES)
@settings(
    max_examples=int(EXAMPLES or 20),
    derandomize=not EXAMPLES,
    deadline=None,
    suppress_health_check=list(HealthCheck),
)
@given(
    seed=st.integers(0, 2**32),
    n=st.sampled_from([700, 300, 23, 3, 2, 1]),
    dim=st.sampled_from([8, 1, 2, 3, 24, 70]),
    k=st.sampled_from([20, 1, 2, 5, 100, 1000]),
    threads=st.integers(1, 3),
)
def test_every_row_equals_brute_force(shape, seed, n, dim, k, threads):
    random = np.random.default_rng(seed)
    points, queries = np.split(shape(random, n + 1 + n // 2, dim), [n])
    ids = random.permutation(n).astype(np.uint64) * np.uint64(0x1234_5678_9ABC_DEF1)
    assert_lists(kestrel.knn(points, k, ids=ids, threads=threads), brute(points, k, ids=ids))
    found = kestrel.knn(points, k, ids=ids, queries=queries, threads=threads)
    assert_lists(found, brute(points, k, queries, ids))


def test_long_lists_are_found_in_batches_that_fit_the_memory():
    points = tenths(np.random.default_rng(1), 2000, 8) + 1e6
    assert_lists(kestrel.knn(points, 1000, memory="64MiB"), brute(points, 1000))
    assert_lists(kestrel.knn(points, 1000, queries=points, memory="64MiB"), brute(points, 1000, points))


@pytest.mark.parametrize("shape", [noise, tenths, far_clusters, copies])
def test_points_beyond_the_memory_are_searched_in_blocks(shape):
    random = np.random.default_rng(2)
    # At 1,024 dimensions, 128 MiB hold under 2,600 points. Most axes are zero, so that brute force can skip them.
    points, ids = shape(random, 3000, 8), random.permutation(3000)
    wide = np.pad(points, [(0, 0), (0, 1016)])
    assert_lists(kestrel.knn(wide, 7, ids=ids, memory="128MiB"), brute(points, 7, ids=ids))


@pytest.mark.parametrize("shape", [tenths, far_clusters, copies, extreme_scale])
def test_hard_shapes_do_not_compare_all_pairs(shape):
    """All the pairs of so many points would take minutes."""
    points = shape(np.random.default_rng(3), 200_000, 3)
    found = kestrel.knn(points, 5, queries=points)
    rows, _ = brute(points, 5, points[:10])
    np.testing.assert_array_equal(found.neighbors[:10], rows)


@pytest.mark.parametrize(
    "held",
    [
        np.ndarray.tolist,
        np.asfortranarray,
        lambda points: points.astype(">f8"),
        lambda points: np.frombuffer(b"." + points.tobytes(), offset=1).reshape(points.shape),
        lambda points: pd.DataFrame(points, columns=list("xyz")),
        lambda points: pa.table({"vector": list(points)}),
    ],
)
def test_every_container_keeps_its_values(held):
    assert_lists(kestrel.knn(held(BUILDING), 5), brute(BUILDING, 5))


@pytest.mark.parametrize(("dtype", "offset"), [(np.int32, 2**30), (np.uint32, 2**31), (np.int64, -(2**52))])
def test_integers_that_float32_would_change_are_exact(dtype, offset):
    points = (offset + np.random.default_rng(4).integers(50, size=(300, 2))).astype(dtype)
    assert_lists(kestrel.knn(points, 5), brute(points, 5))
    rows = kestrel.KNeighborsTransformer().fit(points).kneighbors(return_distance=False)
    np.testing.assert_array_equal(rows, brute(points, 5)[0])


@pytest.mark.parametrize(
    "held", [np.array, np.ndarray.tolist, lambda rows: pd.DataFrame({"t": rows[:, 0], "x": 0.5})]
)
def test_integers_that_float64_would_change_are_refused(held):
    nanoseconds = 2**60 + np.array([[0], [3], [1]])
    for search in kestrel.knn, kestrel.KNeighborsTransformer().fit:
        with pytest.raises(InputError, match="holds int64"):
            search(held(nanoseconds))


def test_larger_integers_are_exact_if_float64_holds_them():
    points = 2**60 + 256 * np.random.default_rng(4).integers(50, size=(300, 2))
    assert_lists(kestrel.knn(points, 5), brute(points, 5))


def test_float32_and_float64_mix(tmp_path):
    narrow = BUILDING.astype(np.float32)
    np.save(tmp_path / "narrow.npy", narrow)
    for same in narrow, tmp_path / "narrow.npy":
        assert_lists(kestrel.knn(same, 5, queries=BUILDING), brute(narrow, 5, BUILDING))
        assert_lists(kestrel.knn(BUILDING, 5, queries=same), brute(BUILDING, 5, narrow))


@pytest.mark.parametrize("fitted_type", [np.float32, np.float64])
def test_the_transformer_is_exact(fitted_type):
    fitted = BUILDING[:400].astype(fitted_type)
    transformer = pickle.loads(pickle.dumps(kestrel.KNeighborsTransformer().fit(fitted)))
    for queries in None, BUILDING[400:], BUILDING[400:].astype(np.float32):
        (distances, rows), expected = transformer.kneighbors(queries), brute(fitted, 5, queries)
        np.testing.assert_array_equal(rows, expected[0])
        np.testing.assert_array_equal(distances, expected[1].astype(distances.dtype))


def test_the_transformer_refuses_columns_in_another_order():
    frame = pd.DataFrame(BUILDING, columns=list("xyz"))
    with pytest.raises(ValueError, match="must be in the same order"):
        kestrel.KNeighborsTransformer().fit(frame).transform(frame[list("zyx")])


def test_rounding_on_request_gives_the_lists_of_the_rounded_points():
    expected = brute(BUILDING.astype(np.float32), 5)
    assert_lists(kestrel.knn(BUILDING, 5, round_float64=True), expected)
    rows = kestrel.KNeighborsTransformer(round_float64=True).fit(BUILDING).kneighbors(return_distance=False)
    np.testing.assert_array_equal(rows, expected[0])


@pytest.mark.parametrize("scale", [1, 2.0**-900, 2.0**900])
def test_cosine_rounds_only_the_unit_vectors(scale):
    rows, distances = brute(unit_vectors(BUILDING), 5)
    found = kestrel.knn(BUILDING * scale, 5, metric="cosine")
    np.testing.assert_array_equal(found.neighbors, rows)
    np.testing.assert_allclose(found.distances, distances**2 / 2, rtol=1e-7)
    transformer = kestrel.KNeighborsTransformer(metric="cosine").fit(BUILDING * scale)
    np.testing.assert_array_equal(transformer.kneighbors(return_distance=False), rows)


@pytest.mark.parametrize("scores", [False, "combined", "k-distance", "lof"])
@pytest.mark.parametrize(
    "options", [{"k": 10}, {"k": 10, "include_self": True}, {"k": 1, "include_self": True}]
)
def test_a_shift_that_keeps_every_distance_keeps_the_whole_result(scores, options):
    random = np.random.default_rng(5)
    narrow = np.round(1000 * noise(random, 3000, 4)).astype(np.float32)
    narrow[:100], narrow[100:200] = narrow[0], random.integers(3, size=(100, 4))
    options = options | {"scores": scores, "ids": random.permutation(3000), "keep": {"row": np.arange(3000)}}
    found, expected = (kestrel.knn(points, **options) for points in (narrow + np.float64(2**40), narrow))
    assert found.to_arrow() == expected.to_arrow()
    assert found.report.keys() == expected.report.keys() | {"precision"}
    for key in "digest", "points", "k", "duplicate_groups":
        assert found.report.get(key) == expected.report.get(key)
    assert not scores or found.outliers(50) == expected.outliers(50)


def test_what_is_stored_as_float32_is_still_refused(tmp_path):
    np.save(tmp_path / "a.npy", BUILDING)
    pq.write_table(pa.table({"vector": list(BUILDING)}), tmp_path / "a.parquet")
    for metric in "euclidean", "cosine":
        for path in tmp_path / "a.npy", tmp_path / "a.parquet":
            for points, queries in (path, None), (path, BUILDING), (BUILDING, path):
                with pytest.raises(InputError, match="float32 cannot hold exactly"):
                    kestrel.knn(points, 5, queries=queries, metric=metric)
        # An ingest and a job on Ray make their shards in this way.
        with inputs.opened(BUILDING, metric=metric) as source, pytest.raises(InputError, match="cannot hold"):
            source.points.shard(0, 10)


def test_ctrl_c_stops_the_search():
    points = noise(np.random.default_rng(6), 400_000, 32)
    timer = threading.Timer(1, signal.raise_signal, [signal.SIGINT])
    # A shell starts a command in the background with that signal ignored.
    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    timer.start()
    try:
        with pytest.raises(KeyboardInterrupt):
            kestrel.knn(points, threads=1)
    finally:
        timer.cancel()
        signal.signal(signal.SIGINT, handler)
