"""The formats, types and metrics of input files, from `kestrel knn` through `verify` and `neighbors`."""

import json
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.verify import brute_force

ROWS = 700
VECTORS = np.random.default_rng(0).integers(1, 100, (ROWS, 5)).astype(np.float32)
FEATURE_TYPES = {"a": "f4", "b": "f8", "c": "i8", "d": "u1", "e": "f2"}


def vecs(matrix: np.ndarray) -> bytes:
    return b"".join(np.uint32(len(row)).tobytes() + row.tobytes() for row in matrix)


def counted(matrix: np.ndarray) -> bytes:
    return np.array(matrix.shape, "<u4").tobytes() + matrix.tobytes()


def write(path, matrix: np.ndarray, **layout):
    if path.suffix == ".npy":
        np.save(path, matrix)
    elif path.suffix == ".parquet":
        vectors = pa.FixedSizeListArray.from_arrays(matrix.ravel(), matrix.shape[1])
        pq.write_table(pa.table({"id": np.arange(len(matrix)), "vector": vectors}), path, **layout)
    else:
        path.write_bytes(vecs(matrix) if path.suffix.endswith("vecs") else counted(matrix))
    return path


def kestrel(*arguments) -> int:
    return cli.main(list(map(str, arguments)))


def assert_holds(out, vectors, **question):
    result = pq.read_table(out).sort_by("id")
    truth = brute_force.neighbors(np.arange(len(vectors)), vectors, 6, range(len(result)), **question)
    assert [result[name].to_pylist() for name in ("neighbors", "distances")] == [
        each.tolist() for each in truth
    ]


@pytest.mark.parametrize(
    "kind",
    ["f4.fvecs", "u1.bvecs", "f4.fbin", "f2.f16bin", "u1.u8bin", "i1.i8bin", "f2.npy", "u1.npy", "i1.npy"]
    + ["f2.parquet", "u1.parquet", "i1.parquet", "f2.plain.parquet"],
)
def test_every_format_is_searched_and_verified(kind, tmp_path):
    matrix = {"f": VECTORS / 8 - 5, "u": VECTORS + 150, "i": VECTORS - 50}[kind[0]].astype(kind[:2])
    (folder := tmp_path / "in").mkdir()
    write(folder / kind, matrix, use_dictionary="plain" not in kind, row_group_size=300)
    assert kestrel("knn", folder, tmp_path / "out", "--k", 6) == 0
    assert_holds(tmp_path / "out", matrix.astype(np.float32))
    assert kestrel("verify", folder, tmp_path / "out") == 0


def test_a_table_may_have_a_column_for_each_feature(tmp_path, capsys):
    features = {name: VECTORS[:, at].astype(dtype) for at, (name, dtype) in enumerate(FEATURE_TYPES.items())}
    others = {"id": np.arange(ROWS), "shop": ["x"] * ROWS, "gaps": [1.0] * (ROWS - 1) + [None]}
    pq.write_table(pa.table(others | features), path := tmp_path / "in.parquet", row_group_size=300)
    assert kestrel("knn", path, tmp_path / "out", "--k", 6, "--vector-column", "a,b,c,d,e") == 0
    assert_holds(tmp_path / "out", VECTORS)
    assert kestrel("verify", path, tmp_path / "out", "--vector-column", "a,b,c,d,e") == 0
    for columns, message in {
        "a,shop": '"shop" does not hold floats',
        "a,gaps": "row 699 has a vector that is null",
    }.items():
        assert kestrel("knn", path, tmp_path / "other", "--vector-column", columns) == 3
        assert message in capsys.readouterr().err


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.hdf5", b"\x89HDF\r\n\x1a\n", "is an HDF5 file"),
        ("a.npz", b"PK\x03\x04....", "is a zip archive"),
        ("a.txt", b"id,x\n1,2\n", "is a text file"),
        ("a.ivecs", vecs(np.ones((2, 2), "i4")), "neighbours' numbers"),
        ("a.fbin", counted(VECTORS)[:-4], "should have 700 rows, and has 699"),
        ("a.fvecs", vecs(VECTORS)[:-4], "should have 700 rows, and has 699"),
        ("a.fvecs", vecs(VECTORS[:2]) + vecs(VECTORS[:2, :2]), "row 2 has 2 values"),
        ("a.fvecs", b"", "is truncated"),
    ],
    ids=range(8),
)
def test_other_files_are_refused_by_name(name, content, message, tmp_path, capsys):
    (tmp_path / name).write_bytes(content)
    assert kestrel("knn", tmp_path / name, tmp_path / "out") == 3
    assert message in capsys.readouterr().err


@pytest.mark.parametrize("metric", ["euclidean", "cosine"])
@pytest.mark.parametrize("has_queries", [False, True])
def test_verify_follows_the_metric_and_the_queries(metric, has_queries, tmp_path, capsys):
    queries, out = VECTORS[::3, ::-1].copy() if has_queries else None, tmp_path / "out"
    points = write(tmp_path / "points.parquet", VECTORS)
    asked = ["--queries", write(tmp_path / "queries.fvecs", queries)] if has_queries else []
    assert kestrel("knn", points, out, "--k", 6, "--metric", metric, "--regions", 4, *asked) == 0
    assert_holds(out, VECTORS, queries=queries, metric=metric)
    assert kestrel("verify", points, out, *asked) == 0
    assert kestrel("verify", points, out, *([] if asked else ["--queries", points])) == 3

    row = pq.read_table(out).sort_by("id").to_pylist()[9]
    capsys.readouterr()
    assert kestrel("neighbors", out, 9, "--json") == 0
    assert json.loads(capsys.readouterr().out) == row
    assert kestrel("neighbors", out, ROWS) == 5

    # A point that is in nobody's list moves onto the one whose row was looked up.
    moved = VECTORS.copy()
    moved[next(id for id in range(10, ROWS) if id not in row["neighbors"])] = (queries if asked else VECTORS)[
        9
    ]
    assert kestrel("verify", write(points, moved), out, *asked) == 12


def test_an_input_may_have_more_files_than_a_process_may_hold_open(tmp_path):
    (given := tmp_path / "in").mkdir()
    for number, matrix in enumerate(np.split(VECTORS, ROWS // 2)):
        write(given / f"{number:03}.npy", matrix)
    for command in ("knn", "verify"):
        limited = ["bash", "-c", 'ulimit -n 256 && exec "$@"', "-", sys.executable, "-m", "kestrel"]
        subprocess.run([*limited, command, given, tmp_path / "out"], check=True)
