"""`kestrel verify` checks a result against the values that it was made from, rounded or not."""

import json

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.errors import WrongResultError

NOISE = np.random.default_rng(0).normal(size=(200, 3))
OFFSET = 4e6 + 10 * NOISE
SHAPES = {
    "offset": OFFSET,
    "tiny": NOISE * 1e-50,
    "huge": NOISE * 1e45,
    "squares underflow": NOISE * 1e-162,
    "squares overflow": NOISE * 1e154,
    "norms overflow": 1.3e154 / 3**0.5 + NOISE * 1e152,
    "sentinels": np.vstack([NOISE, np.full((8, 3), 1.7e308), np.full((2, 3), -1.7e308)]),
}


@pytest.fixture
def verify(tmp_path, capsys):
    """Saves a result beside its input, and gives the exit code and the output of `kestrel verify`."""

    def run(points, found, *options, has_report=True):
        (out := tmp_path / "out").mkdir(exist_ok=True)
        pq.write_table(found.to_arrow(), out / "rows.parquet")
        if has_report:
            (out / "_report.json").write_text(json.dumps(found.report))
        if isinstance(points, pa.Table):
            pq.write_table(points, path := tmp_path / "in.parquet")
        else:
            np.save(path := tmp_path / "in.npy", points)
        return cli.main(["verify", str(path), str(out), *map(str, options)]), "".join(capsys.readouterr())

    return run


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize(
    ("metric", "has_report"), [("euclidean", True), ("euclidean", False), ("cosine", True)]
)
def test_an_unrounded_result_passes(verify, shape, metric, has_report):
    code, said = verify(SHAPES[shape], kestrel.knn(SHAPES[shape], 5, metric=metric), has_report=has_report)
    assert (code, "rounded" in said) == (0, False), said


@pytest.mark.parametrize("shape", ["offset", "tiny", "huge"])
def test_its_scores_are_checked_even_if_the_lists_cannot_give_them(verify, shape):
    code, said = verify(SHAPES[shape], kestrel.knn(SHAPES[shape], 5, scores=True))
    assert (code, "every score follows" in said) == (0, True), said


def test_tables_and_queries_pass(verify, tmp_path):
    lists = pa.table({"vector": list(OFFSET)})
    assert verify(lists, kestrel.knn(lists, 5))[0] == 0
    features = pa.table({"x": OFFSET[:, 0], "time": 2**40 + 7 * np.arange(200)})
    assert verify(features, kestrel.knn(features, 5), "--vector-column", "x,time")[0] == 0
    np.save(queries := tmp_path / "queries.npy", OFFSET[:50])
    points = OFFSET.astype(np.float32)
    assert verify(points, kestrel.knn(points, 5, queries=OFFSET[:50]), "--queries", queries)[0] == 0


@pytest.mark.parametrize("has_report", [True, False])
def test_a_rounded_result_passes(verify, has_report):
    code, said = verify(OFFSET, kestrel.knn(OFFSET, 5, round_float64=True), has_report=has_report)
    assert (code, "rounded to float32" in said) == (0, not has_report), said


def test_a_rounded_result_that_claims_not_to_be_fails(verify):
    found = kestrel.knn(OFFSET, 5, round_float64=True)
    found.report["precision"] = "float64"
    assert verify(OFFSET, found)[0] == WrongResultError.exit_code


@pytest.mark.parametrize("shape", ["offset", "tiny", "huge"])
def test_a_list_that_lacks_its_nearest_fails(verify, shape):
    """At the small scale every distance is stored as zero, and the one that is left out has the highest id."""
    found, longer = (kestrel.knn(SHAPES[shape], k) for k in (5, 6))
    row = np.flatnonzero(longer.neighbors.argmax(axis=1) == 0)[0]
    found.neighbors[row], found.distances[row] = longer.neighbors[row, 1:], longer.distances[row, 1:]
    code, said = verify(SHAPES[shape], found, has_report=False)
    assert (code, f"neighbour 1 of id {row} " in said) == (WrongResultError.exit_code, True), said
