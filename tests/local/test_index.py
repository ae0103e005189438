"""`kestrel.Index`, the search within a radius, scores for queries, and progress."""

import json
import math
import multiprocessing
import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import kestrel
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xxhash
from kestrel import cli
from kestrel.api import index_file
from kestrel.api import radius as radius_module
from kestrel.errors import InputError, NotFoundError, StorageError
from kestrel.verify import brute_force
from sklearn.cluster import DBSCAN
from sklearn.neighbors import LocalOutlierFactor, NearestNeighbors

RANDOM = np.random.default_rng(0)
SHAPES = {
    "noise": RANDOM.standard_normal((700, 5), np.float32),
    "ties and copies": RANDOM.integers(1, 4, (700, 3)).astype(np.float32),
    "float64": 1 + RANDOM.integers(0, 6, (700, 3)) * 1e-11,
    "wide": RANDOM.standard_normal((700, 100), np.float32),
}
NOISE = SHAPES["noise"]
IDS = RANDOM.permutation(5000)[:600].astype(np.int32)


def all_distances(points, queries, metric):
    """Squared and as reported, by the contract's sum."""
    prepare = brute_force.unit_vectors if metric == "cosine" else np.asarray
    points, queries = (prepare(each).astype(np.float64) for each in (points, queries))
    squared = sum((a[:, None] - b) ** 2 for a, b in zip(queries.T, points.T, strict=True))
    return squared, squared / 2 if metric == "cosine" else np.sqrt(squared)


@pytest.fixture(params=[(shape, metric) for shape in SHAPES for metric in ("euclidean", "cosine")], ids=str)
def case(request):
    shape, metric = request.param
    points, queries = SHAPES[shape][:600], SHAPES[shape][550:]
    return kestrel.Index(points, ids=IDS, metric=metric), points, queries, metric


def test_searches_equal_brute_force_before_and_after_saving(case, tmp_path):
    index, points, new, metric = case
    index.save(tmp_path / "index")
    copies = [index, kestrel.Index.load(tmp_path / "index"), pickle.loads(pickle.dumps(index))]
    for queries, k in [(None, 9), (new, 9), (new.astype(np.float64) + 1e-9, 3), (new[:1], 2000)]:
        rows = range(len(points if queries is None else queries))
        neighbors, distances = brute_force.neighbors(IDS, points, k, rows, queries=queries, metric=metric)
        for each in copies:
            found = each.search(queries, k)
            assert np.array_equal(found.neighbors, neighbors) and np.array_equal(found.distances, distances)


@pytest.mark.parametrize("has_queries", [False, True])
def test_within_equals_brute_force_at_the_very_edge(case, has_queries):
    index, points, queries, metric = case
    squared, apart = all_distances(points, queries if has_queries else points, metric)
    edge = np.sort(apart[0])[40]
    for radius in 0, edge, math.nextafter(edge, 0), math.inf:
        found = index.within(queries if has_queries else None, radius)
        assert len(found) == len(apart)
        for row, (neighbors, distances) in enumerate(found):
            near = np.lexsort((IDS, squared[row]))
            near = near[(apart[row, near] <= radius) & (has_queries | (near != row))]
            assert np.array_equal(neighbors, IDS[near])
            assert np.array_equal(distances, apart[row, near].astype(np.float32))


@pytest.mark.parametrize("shape", ["noise", "float64"])
def test_the_index_has_its_own_copy(shape):
    points = SHAPES[shape].copy()
    index = kestrel.Index(points)
    points[:] = 0
    assert np.array_equal(index.search(k=4).neighbors, kestrel.knn(SHAPES[shape], 4).neighbors)


def test_a_single_point_has_no_others():
    index = kestrel.Index([[1, 2]])
    assert index.search().neighbors.shape == (1, 0) and index.within(radius=9).offsets.tolist() == [0, 0]


def test_threads_and_forked_children_can_share_an_index():
    index = kestrel.Index(NOISE)
    expected = index.search(NOISE, 3).neighbors

    def check(_=None):
        assert np.array_equal(index.search(NOISE, 3).neighbors, expected)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(check, range(20)))
    child = multiprocessing.get_context("fork").Process(target=check, daemon=True)
    child.start()
    child.join(60)
    assert child.exitcode == 0


def test_the_stored_file_of_format_1_keeps_its_keys_features_and_metric():
    """It was saved from {"id": ["a", "b", "c"], "x": [1, 0, 3], "y": [0, 2, 4], "shop": [7, 8, 9]}."""
    index = kestrel.Index.load(Path(__file__).with_name("format-1.index"))
    found = index.search(pd.DataFrame({"Y": [5], "shop": [1], "x": [0]}), k=3)
    assert index.kept.take(found.neighbors[0]).to_pydict() == {"key": ["b", "c", "a"], "shop": [8, 9, 7]}
    np.testing.assert_allclose(found.distances, [[0, 0.2, 1]], atol=1e-6)
    with pytest.raises(InputError, match="matched by name"):
        index.search(pd.DataFrame({"x": [0], "z": [5]}))


def test_a_kept_column_called_vector_is_saved_beside_the_points(tmp_path):
    table = pa.table({"embedding": list(NOISE), "vector": list(NOISE[::-1] * 2)})
    (index := kestrel.Index(table, vector_column="embedding", keep=["vector"])).save(
        path := tmp_path / "index"
    )
    for again in kestrel.Index.load(path), pickle.loads(pickle.dumps(index)):
        assert np.array_equal(again.search(k=3).distances, index.search(k=3).distances)
        assert again.kept == index.kept
    settings, saved = index_file.read(path)
    index_file.write(path, settings, iter([saved.select([0, 2])]))
    with pytest.raises(InputError, match="in place of its points"):
        kestrel.Index.load(path)


def test_every_flipped_byte_and_every_cut_is_refused(tmp_path):
    kestrel.Index(NOISE[:5]).save(path := tmp_path / "index")
    whole = path.read_bytes()
    for at in range(len(whole)):
        for damaged in whole[:at], whole[:at] + bytes([whole[at] ^ 4]) + whole[at + 1 :]:
            path.write_bytes(damaged)
            with pytest.raises(InputError, match="damaged"):
                kestrel.Index.load(path)
    later = whole[:8] + b"\2" + whole[9:-16]
    path.write_bytes(later + xxhash.xxh3_128_digest(later))
    with pytest.raises(InputError, match="has format 2, and this Kestrel reads 1"):
        kestrel.Index.load(path)
    with pytest.raises(NotFoundError):
        kestrel.Index.load(tmp_path / "absent")
    with pytest.raises(StorageError):
        kestrel.Index(NOISE).save(tmp_path / "absent" / "index")


@pytest.mark.parametrize(
    ("call", "message"),
    [
        (lambda _: kestrel.Index(NOISE[:3], ids=[4, 2, 4]), "row 2 repeats id 4, from row 0"),
        (lambda _: kestrel.Index([[0], [np.nan]]), "row 1 .* holds NaN"),
        (lambda index: index.search([[1, 2]]), "the queries have 2 dimensions, and the points 5"),
        (lambda index: index.search(NOISE[:2], query_ids=[1, 1]), "repeats id 1"),
        (lambda index: index.search(NOISE, 0), "k is 0"),
        (lambda index: index.search(NOISE, scores=True), 'choose scores="k-distance" or "lof"'),
        (lambda index: index.search(scores="lof"), "use kestrel.knn"),
        (lambda index: index.search(NOISE.astype(float) * 1e60, scores="k-distance"), "float32 cannot hold"),
        (lambda index: index.within(NOISE * np.inf, 1), "row 0 .* holds -?inf"),
        (lambda index: index.within(NOISE), "radius is None"),
        (lambda index: index.within(NOISE, -1), "radius is -1"),
        (lambda index: index.within(NOISE, math.nan), "radius is nan"),
    ],
)
def test_bad_calls_are_explained(call, message):
    with pytest.raises(InputError, match=message):
        call(kestrel.Index(NOISE))


def test_pairs_that_cannot_fit_are_refused_with_their_number(monkeypatch):
    index = kestrel.Index(np.random.default_rng(1).random((30_000, 2), np.float32))
    with pytest.raises(InputError, match="about 899,970,000 pairs lie within the radius"):
        index.within(radius=2, memory="64MiB")
    # Where the sample misses them, the search itself stops.
    monkeypatch.setattr(radius_module, "_ESTIMATE_SLACK", 10**6)
    with pytest.raises(InputError, match="more than 2,396,745 pairs"):
        index.within(radius=2, memory="64MiB")


def test_dbscan_finds_the_same_clusters_in_the_pairs():
    graph = kestrel.Index(NOISE).within(radius=0.9).to_sparse()
    labels = DBSCAN(0.9).fit_predict(NOISE)
    assert labels.max() > 0 and np.array_equal(DBSCAN(0.9, metric="precomputed").fit_predict(graph), labels)


@pytest.mark.parametrize("queries", [None, NOISE[:50] + 0.1])
def test_the_transformer_has_scikit_learns_radius_search(queries):
    ours, theirs = kestrel.KNeighborsTransformer().fit(NOISE), NearestNeighbors().fit(NOISE)
    rows = [each.radius_neighbors(queries, 1.2, sort_results=True)[1] for each in (ours, theirs)]
    assert all(map(np.array_equal, *rows))
    graphs = [each.radius_neighbors_graph(queries, 1.2, "distance").toarray() for each in (ours, theirs)]
    np.testing.assert_allclose(*graphs, rtol=1e-6)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize(("mode", "count"), [("distance", 7), ("connectivity", 1), ("connectivity", 700)])
def test_fit_transform_equals_fit_and_then_transform(shape, mode, count):
    transformer = kestrel.KNeighborsTransformer(mode=mode, n_neighbors=count)
    once, twice = transformer.fit_transform(SHAPES[shape]), transformer.transform(SHAPES[shape])
    assert np.array_equal(once.indices, twice.indices) and np.array_equal(once.data, twice.data)


def test_queries_are_scored_as_by_scikit_learn():
    points, queries = NOISE[:600], NOISE[600:] * 2
    found = kestrel.knn(points, 8, ids=IDS, queries=queries, scores="lof")
    expected = -LocalOutlierFactor(8, novelty=True).fit(points).score_samples(queries)
    np.testing.assert_allclose(found.scores, expected, rtol=1e-5)
    assert found.outliers(1)["id"].to_pylist() == [expected.argmax()]
    found = kestrel.Index(points).search(queries, 8, scores="k-distance")
    assert np.array_equal(found.scores, found.distances[:, -1])


def test_progress_is_shown_only_if_it_is_asked_for(capsys):
    index = kestrel.Index(NOISE)
    for call in kestrel.knn, index.search, lambda *given, **more: index.within(*given, 1, **more):
        call(NOISE)
        assert not capsys.readouterr().err
        call(NOISE, progress=True)
        assert "100%" in capsys.readouterr().err


@pytest.mark.parametrize("has_queries", [False, True])
def test_the_command_writes_the_same_pairs_in_pieces(has_queries, tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(radius_module, "_PIECE_PAIRS_MAX", 3000)
    points = np.vstack([NOISE[:500], NOISE[:100] / 100])
    pd.DataFrame({"id": IDS, "vector": list(points), "card": IDS % 7}).to_parquet("in.parquet")
    more = ["--queries", "in.parquet"] * has_queries
    assert cli.main(["knn", "in.parquet", "out", "--radius", "0.8", "--keep", "card", *more]) == 0
    expected = kestrel.Index("in.parquet").within("in.parquet" if has_queries else None, 0.8)
    written = pq.read_table("out")
    assert written.drop_columns("card") == expected.to_arrow() and written["card"].to_pylist() == list(
        IDS % 7
    )
    sizes = [
        len(pq.read_table(file)["neighbors"].combine_chunks().flatten()) for file in Path("out").glob("p*")
    ]
    assert max(sizes) <= 3000 < sum(sizes) == json.loads(Path("out/_report.json").read_text())["pairs"]
    assert cli.main(["verify", "in.parquet", "out", *more]) == 0
    assert "every row has the input's card" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--radius", "1", "--k", "5"], "leave out --ray, --k"),
        (["--radius", "nan"], "give a finite number"),
        (["--radius", "1", "--memory", "64MiB"], "raise --memory"),
        (["--radius", "1"], "about 3,999,998,000,000 pairs"),
    ],
)
def test_the_command_refuses_what_it_cannot_do(options, message, tmp_path, capsys, monkeypatch):
    monkeypatch.setattr(radius_module, "_SAMPLE_ROWS_MAX", 4)
    np.save(tmp_path / "in.npy", np.zeros((2_000_000, 1), np.uint8))
    assert cli.main(["knn", str(tmp_path / "in.npy"), str(tmp_path / "out"), *options]) == 3
    assert message in capsys.readouterr().err and not (tmp_path / "out").exists()


@pytest.mark.parametrize("k", [1, 15, 200])
def test_a_few_queries_among_many_points_with_ties(k):
    random = np.random.default_rng(k)
    points, queries = (
        random.integers(0, top, (rows, 3)).astype(np.float32) for top, rows in [(60, 150_000), (80, 40)]
    )
    found = kestrel.Index(points).search(queries, k)
    neighbors, distances = brute_force.neighbors(
        np.arange(len(points)), points, k, range(40), queries=queries
    )
    assert np.array_equal(found.neighbors, neighbors) and np.array_equal(found.distances, distances)


@pytest.mark.parametrize("shape", ["ties and copies", "wide"])
@pytest.mark.parametrize("has_queries", [False, True])
def test_a_small_call_needs_no_plan_and_has_the_same_digest(shape, has_queries):
    asked = {"ids": IDS, "queries": SHAPES[shape] if has_queries else None}
    direct, planned = (
        kestrel.knn(SHAPES[shape][:600], 9, regions=count, **asked).report for count in (None, 2)
    )
    assert direct["tasks_run"] == 1 < planned["tasks_run"] and direct["digest"] == planned["digest"]


def test_queries_of_bytes_are_never_all_widened():
    script = """if True:
        import re, kestrel, numpy as np
        peak = lambda: int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) << 10
        queries = np.random.default_rng(0).integers(0, 256, (300_000, 1000), np.uint8)
        before = peak()
        found = kestrel.knn(queries[::10_000], 1, queries=queries, threads=2, memory="8GiB")
        assert found.neighbors[::10_000, 0].tolist() == list(range(30))
        assert peak() - before < 3 * queries.nbytes, (peak() - before) / queries.nbytes
    """
    subprocess.run([sys.executable, "-c", script], check=True)


def test_a_number_in_place_of_the_queries_is_explained():
    index = kestrel.Index([[0], [1]])
    for call in index.search, index.within:
        with pytest.raises(kestrel.errors.InputError, match="give k or radius by name"):
            call(5)
