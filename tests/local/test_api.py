"""`kestrel.knn`."""

import doctest
import json
import subprocess
import sys
from dataclasses import asdict

import kestrel
import ml_dtypes
import numpy as np
import pandas
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import scipy.sparse
from kestrel.api import knn, transformer
from kestrel.core.options import JobOptions
from kestrel.errors import InputError
from kestrel.io import inputs
from kestrel.runtime import local
from kestrel.verify import brute_force
from sklearn.neighbors import LocalOutlierFactor, NearestNeighbors

VECTORS = np.random.default_rng(0).integers(50, size=(500, 4)).astype(np.float32)
IDS = np.random.default_rng(1).permutation(500).astype(np.uint64) + 2**63
TABLE = pa.table({"id": IDS, "vector": pa.array(list(VECTORS), pa.list_(pa.float32(), 4))})


def assert_exact(found, ids, k):
    neighbors, distances = brute_force.neighbors(ids, VECTORS, k, range(len(ids)))
    np.testing.assert_array_equal(found.ids, ids, strict=True)
    np.testing.assert_array_equal(found.neighbors, neighbors, strict=True)
    np.testing.assert_array_equal(found.distances, distances, strict=True)


@pytest.mark.parametrize(
    "matrix",
    [VECTORS, np.asfortranarray(VECTORS), VECTORS.repeat(2, 1)[:, ::2], VECTORS.tolist()]
    + [VECTORS.astype(dtype) for dtype in ("f2", ">f4", "f8", "u1", "i1", "i8", ml_dtypes.bfloat16)]
    + [TABLE.select(["vector"]), TABLE["vector"], TABLE["vector"].chunk(0), polars.Series(VECTORS)]
    + [polars.DataFrame(VECTORS), pandas.DataFrame(VECTORS, IDS, list("abcd")), pandas.DataFrame(VECTORS)],
)
def test_a_matrix_has_row_numbers_for_ids(matrix):
    assert_exact(kestrel.knn(matrix), np.arange(500, dtype=np.uint64), 20)


@pytest.mark.parametrize(
    "table",
    [
        TABLE,
        TABLE.to_batches()[0],
        pa.concat_tables([TABLE[:7], TABLE[7:]]),
        TABLE.to_pandas(),
        polars.from_arrow(TABLE),
        TABLE.to_reader(100),
        polars.DataFrame(VECTORS).with_columns(id=IDS),
    ],
)
def test_a_table_keeps_its_order_and_its_ids(table):
    assert_exact(kestrel.knn(table, k=np.int64(3), regions=4, threads=2, memory="1GiB"), IDS, 3)


def test_ids_may_be_given_and_files_named(tmp_path):
    assert_exact(kestrel.knn(VECTORS, 5, ids=IDS), IDS, 5)
    polars.from_arrow(TABLE.rename_columns(["a", "b"])).write_parquet(tmp_path / "x.parquet")
    assert_exact(kestrel.knn(tmp_path, 5, id_column="a", vector_column="b"), IDS, 5)


@pytest.mark.parametrize("k", [1, 2, 9, 600])
@pytest.mark.parametrize("scores", [False, True])
def test_a_point_comes_before_its_own_duplicates_when_it_is_included(k, scores):
    vectors = VECTORS // 25
    found = kestrel.knn(vectors, k, ids=IDS, include_self=True, scores=scores)
    neighbors, distances = brute_force.neighbors(IDS, vectors, k, range(500))
    np.testing.assert_array_equal(found.neighbors, np.column_stack([IDS, neighbors])[:, :k], strict=True)
    np.testing.assert_array_equal(found.distances, np.pad(distances, [(0, 0), (1, 0)])[:, :k], strict=True)
    assert found.to_sparse().nnz == found.neighbors.size


@pytest.mark.parametrize("regions", [1, 7])
def test_arrays_and_files_hold_the_same_rows(regions, tmp_path):
    vectors = np.random.default_rng(4).integers(1, 9, (40_000, 3)).astype(np.float32) ** 3
    ids = np.random.default_rng(5).permutation(10**5)[:40_000].astype(np.int32)
    found = kestrel.knn(vectors, 30, ids=ids, regions=regions, metric="cosine")
    report = local.run_job(inputs.from_memory(vectors, ids, metric="cosine"), tmp_path, JobOptions(30))
    assert found.report["digest"] == report["digest"]
    assert found.to_arrow().sort_by("id").to_pydict() == pq.read_table(tmp_path).sort_by("id").to_pydict()


def test_queries_are_answered_in_their_order_as_scikit_learn_answers_them():
    points, queries = np.random.default_rng(3).normal(size=(2, 500, 6)).astype(np.float32)
    found = kestrel.knn(
        points, 4, queries=queries[:90], ids=IDS, query_ids=IDS[::-1][:90], metric="cosine", regions=3
    )
    graph = (
        NearestNeighbors(n_neighbors=4, metric="cosine")
        .fit(points)
        .kneighbors_graph(queries[:90], mode="distance")
    )
    assert np.array_equal(found.ids, IDS[::-1][:90]) and np.array_equal(
        found.neighbors.ravel(), IDS[graph.indices]
    )
    np.testing.assert_allclose(found.to_sparse().toarray(), graph.toarray(), atol=1e-6)


def test_the_errors_come_with_the_package():
    subprocess.run([sys.executable, "-c", "import kestrel; kestrel.errors.InputError"], check=True)


def test_results_convert_to_arrow():
    assert kestrel.knn([[0], [2]], ids=[7, 9]).to_arrow().to_pylist() == [
        {"id": 7, "neighbors": [9], "distances": [2]},
        {"id": 9, "neighbors": [7], "distances": [2]},
    ]
    assert kestrel.knn([[0]]).to_arrow().to_pylist() == [{"id": 0, "neighbors": [], "distances": []}]


@pytest.mark.parametrize("ids", [None, [3, 1, 4, 0, 2], [2**62, 5, 9, 2**40, 7]])
def test_scikit_learn_finds_the_same_neighbours_in_the_sparse_graph(ids):
    graph = kestrel.knn([[0], [1], [3], [7], [15]], k=2, ids=ids).to_sparse()
    distances, rows = NearestNeighbors(n_neighbors=1, metric="precomputed").fit(graph).kneighbors()
    assert (rows.ravel().tolist(), distances.ravel().tolist()) == ([1, 0, 1, 2, 3], [1, 1, 2, 4, 8])


def test_the_sparse_graph_gives_scikit_learn_the_same_scores():
    found = kestrel.knn(np.random.default_rng(2).random((500, 4), np.float32), 7, ids=IDS, scores="lof")
    model = LocalOutlierFactor(7, metric="precomputed").fit(found.to_sparse())
    np.testing.assert_allclose(-model.negative_outlier_factor_, found.scores, rtol=1e-5)


def lists(vectors, ids=(1, 2)):
    return pa.table({"id": list(ids), "vector": vectors})


@pytest.mark.parametrize(
    ("points", "settings", "message"),
    [
        ([1, 2], {}, r"shape \(2,\)"),
        ([[1], [1, 2]], {}, "different lengths"),
        (np.zeros((0, 3)), {}, "no rows"),
        (np.zeros((3, 0)), {}, "0 dimensions"),
        ([["a"]], {}, "cast it to float32"),
        ([[2**60 + 1]], {}, "cast it to float32"),
        ([[0], [np.nan]], {}, r"row 1 \(id 1\) holds NaN"),
        ([[0.1], [np.inf]], {}, r"row 1 \(id 1\) holds inf"),
        ([[0], [0.1]], {"ids": [4, 4]}, "row 1 repeats id 4, from row 0"),
        ([[0]], {"queries": [[0.1], [2]], "query_ids": [5, 5]}, "row 1 repeats id 5"),
        ([[0.1], [0]], {"metric": "cosine"}, r"row 1 \(id 1\) is a zero vector"),
        ([[0.1], [np.nan]], {"metric": "cosine"}, r"row 1 \(id 1\) holds NaN"),
        ([[0], [1]], {"ids": [1]}, "give 2 integers"),
        ([[0], [1]], {"ids": [-1, -1]}, "row 1 repeats id -1,"),
        ([[0], [1]], {"ids": [4, 4]}, "row 1 repeats id 4, from row 0"),
        ([[1], [0]], {"metric": "cosine"}, r"row 1 \(id 1\) is a zero vector"),
        ([[0], [1]], {"metric": "manhattan"}, "metric is 'manhattan': choose euclidean or cosine"),
        ([[0], [1]], {"queries": [[1, 2]]}, "the queries have 2 dimensions, and the points 1"),
        ([[0], [1]], {"queries": [[1], [2]], "query_ids": [5, 5]}, "row 1 repeats id 5"),
        ([[0], [1]], {"queries": [[1]], "scores": True}, "for queries, choose scores="),
        ([[0], [1]], {"queries": [[1]], "include_self": True}, "leave out include_self"),
        ({"a": [1]}, {}, "the input is a dict; give a matrix"),
        (scipy.sparse.eye_array(5000, format="csr"), {}, "is a sparse matrix of shape"),
        (pa.table({"x": [1.0], "shop": ["a"]}), {}, "'shop' is string, not a number"),
        (pa.table({"x": [1.0, None], "y": [1, 2]}), {}, "row 1 has a null 'x'"),
        (TABLE, {"id_column": "x"}, "no column 'x'"),
        ([[0], [1]], {"k": 0}, "k is 0"),
        (TABLE, {"vector_column": "x"}, "no column 'x'"),
        (TABLE[:0], {}, "no rows"),
        (lists([1.0, 2.0]), {}, "cast it to list<float32>"),
        (lists([[1.0], None]), {}, "row 1 has a vector that is null"),
        (lists([[1.0, 2.0], [1.0, None]]), {}, "row 1 has a vector that is null or holds a null"),
        (lists([[1.0], [1.0, 2.0]]), {}, "row 1 has 2 values"),
        (lists([[1.0], [2.0]], [1, None]), {}, "row 1 has a null id"),
    ],
)
def test_bad_points_are_explained(points, settings, message):
    with pytest.raises(InputError, match=message):
        kestrel.knn(points, **settings)


def test_progress_moves_within_the_one_task_of_a_small_job(tmp_path):
    points, events = np.random.default_rng(0).random((100_000, 4), np.float32), []
    local.run_job(
        inputs.from_memory(points), tmp_path, JobOptions(regions=1), threads=1, observe=events.append
    )
    percents = [event["searched"]["percent"] for event in events if "searched" in event]
    assert len(percents) > 10 and percents == sorted(set(percents)) and percents[-1] > 90


def test_an_observer_that_raises_stops_the_job(tmp_path):
    with pytest.raises(ZeroDivisionError):
        local.run_job(inputs.from_memory(VECTORS), tmp_path, JobOptions(), observe=lambda _: 1 / 0)
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize("module", [knn, transformer])
def test_the_documented_examples_run(module):
    failed, attempted = doctest.testmod(module)
    assert attempted and not failed


def test_numbers_may_be_numpys_or_whole_floats():
    numbers = {"threads": np.int64(2), "memory": np.uint32(1 << 30), "regions": 2.0, "scores": np.True_}
    for k in np.int8(5), 5.0:
        assert_exact(kestrel.knn(VECTORS, k, ids=IDS, **numbers), IDS, 5)
    given = JobOptions(5.0, np.int64(2), np.float32(1.5), np.inf, parts=np.uint8(2), insist=np.True_)
    assert json.dumps(asdict(given)) == json.dumps(asdict(JobOptions(5, 2, 1.5, parts=2, insist=True)))


@pytest.mark.parametrize("name", ["k", "regions", "threads", "memory"])
@pytest.mark.parametrize("value", [2.5, np.nan, np.inf, np.arange(2), np.array(2.5)], ids=repr)
def test_a_count_that_is_not_whole_is_refused(name, value):
    with pytest.raises(InputError, match=f"^{name} is .*: give a whole number$"):
        kestrel.knn(VECTORS, **{name: value})


def test_arrays_need_not_be_aligned():
    def unaligned(array):
        return np.frombuffer(b"-" + array.tobytes(), array.dtype, offset=1).reshape(array.shape)

    assert not unaligned(IDS).flags.aligned
    assert_exact(kestrel.knn(unaligned(VECTORS), 5, ids=unaligned(IDS)), IDS, 5)


def test_lists_of_only_the_point_itself_have_outliers():
    alone, with_one = (kestrel.knn(VECTORS, k, include_self=True, scores=True) for k in (1, 2))
    assert alone.neighbors.shape == (500, 1) and alone.outliers(5) == with_one.outliers(5)


def test_scores_are_not_gathered_from_a_temporary_folder_that_has_lost_rows(monkeypatch):
    run_job = knn.local.run_job

    def run_and_lose_a_file(points, folder, *arguments, **options):
        report = run_job(points, folder, *arguments, **options)
        max(folder.glob("*.parquet")).unlink()
        return report

    monkeypatch.setattr(knn.local, "run_job", run_and_lose_a_file)
    with pytest.raises(kestrel.errors.UnavailableError, match="files were removed"):
        kestrel.knn(np.random.default_rng(0).random((2000, 4), np.float32), scores=True, regions=4)
