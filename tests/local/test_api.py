"""`kestrel.knn`."""

import doctest

import kestrel
import numpy as np
import polars
import pyarrow as pa
import pytest
from kestrel import _knn, _transformer, brute_force, inputs, local
from kestrel.errors import InputError
from kestrel.options import JobOptions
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
    + [VECTORS.astype(dtype) for dtype in ("f2", ">f4", "f8", "u1", "i8")],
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
    ],
)
def test_a_table_keeps_its_order_and_its_ids(table):
    assert_exact(kestrel.knn(table, k=np.int64(3), regions=4, threads=2, memory="1GiB"), IDS, 3)


def test_ids_may_be_given_and_files_named(tmp_path):
    assert_exact(kestrel.knn(VECTORS, 5, ids=IDS), IDS, 5)
    polars.from_arrow(TABLE.rename_columns(["a", "b"])).write_parquet(tmp_path / "x.parquet")
    assert_exact(kestrel.knn(tmp_path, 5, id_column="a", vector_column="b"), IDS, 5)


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
    found = kestrel.knn(np.random.default_rng(2).random((500, 4), np.float32), 7, ids=IDS, scores=True)
    model = LocalOutlierFactor(7, metric="precomputed").fit(found.to_sparse())
    np.testing.assert_allclose(-model.negative_outlier_factor_, found.lof, rtol=1e-5)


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
        ([[0], [0.1]], {}, "round_float64=True"),
        ([[0], [1]], {"ids": [1]}, "give 2 integers"),
        ([[0], [1]], {"ids": [1, -1]}, "row 1 has the negative id -1"),
        ([[0], [1]], {"ids": [4, 4]}, "row 1 repeats id 4, from row 0"),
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


def test_an_observer_that_raises_stops_the_job(tmp_path):
    with pytest.raises(ZeroDivisionError):
        local.run_job(inputs.from_memory(VECTORS), tmp_path, JobOptions(), observe=lambda _: 1 / 0)
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize("module", [_knn, _transformer])
def test_the_documented_examples_run(module):
    failed, attempted = doctest.testmod(module)
    assert attempted and not failed
