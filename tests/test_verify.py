"""`kestrel verify` passes what is right, and catches each way of being wrong."""

import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel.audit import check
from kestrel.audit.folders import check_folder
from kestrel.errors import WrongResultError

K = 5


def lists(matrix):
    return pa.FixedSizeListArray.from_arrays(matrix.reshape(-1), matrix.shape[1])


class Case:
    """An input and its true answer, which a test may spoil before calling `check`."""

    def __init__(self, folder, vectors):
        self.folder, vectors = folder, np.asarray(vectors, np.float32)
        ids = np.random.default_rng(1).permutation(len(vectors)).astype(np.uint64) + np.uint64(2**63)
        pq.write_table(pa.table({"id": ids, "vector": lists(vectors)}), folder / "in.parquet")
        wide = vectors.astype(np.float64)
        squared = sum((wide[:, None, axis] - wide[None, :, axis]) ** 2 for axis in range(wide.shape[1]))
        np.fill_diagonal(squared, np.inf)
        order = np.lexsort((np.broadcast_to(ids, squared.shape), squared))[:, : K + 1]
        with np.errstate(over="ignore"):
            distances = np.sqrt(np.take_along_axis(squared, order, 1)).astype(np.float32)
        self.ids, self.neighbors, self.distances = ids, ids[order[:, :K]], distances[:, :K].copy()
        self.runner_up = ids[order[:, K]], distances[:, K]

    def check(self, sample=10_000):
        columns = {"id": self.ids, "neighbors": lists(self.neighbors), "distances": lists(self.distances)}
        pq.write_table(pa.table(columns), self.folder / "out.parquet")
        return check_folder([self.folder / "in.parquet"], self.folder / "out.parquet", K, sample)


def cloud(count=1500):
    return np.random.default_rng(0).normal(size=(count, 6))


@pytest.mark.parametrize(
    "vectors",
    [cloud(), cloud().round(), np.zeros((700, 3)), cloud() * 1e-43, 1e6 + cloud(), np.sign(cloud(20)) * 3e38],
    ids=["cloud", "ties", "all equal", "subnormal", "offset", "huge"],
)
def test_a_true_answer_passes(tmp_path, vectors):
    assert Case(tmp_path, vectors).check() == check.Verdict(len(vectors), K, len(vectors))


def test_the_sample_is_at_least_as_large_as_asked(tmp_path):
    assert 200 <= Case(tmp_path, cloud()).check(200).rows_compared <= 220


@pytest.mark.parametrize("vectors", [cloud(), np.zeros((700, 3))], ids=["farther", "tied"])
def test_a_missed_neighbour_is_caught(tmp_path, vectors):
    case = Case(tmp_path, vectors)
    case.neighbors[7, -1], case.distances[7, -1] = (column[7] for column in case.runner_up)
    with pytest.raises(WrongResultError, match=f"neighbour {K} of id {case.ids[7]}"):
        case.check()


@pytest.mark.parametrize(
    "claim", [lambda d: np.nextafter(d, 0), lambda d: np.nextafter(d, 9), lambda d: 0 * d]
)
def test_wrong_distances_are_caught(tmp_path, claim):
    case = Case(tmp_path, cloud())
    case.distances[7] = claim(case.distances[7])
    with pytest.raises(WrongResultError, match=f"of id {case.ids[7]}"):
        case.check()


def test_a_malformed_row_is_caught_though_it_is_not_sampled(tmp_path):
    case = Case(tmp_path, cloud())
    case.neighbors[7, 2] = case.ids[7]
    with pytest.raises(WrongResultError, match="lists itself"):
        case.check(1)


@pytest.mark.parametrize(("listed", "message"), [(10_000, "has two rows"), (0, "not those of the input")])
def test_a_row_in_place_of_another_is_caught(tmp_path, monkeypatch, listed, message):
    monkeypatch.setattr(check, "LISTED_IDS_MAX", listed)
    case = Case(tmp_path, cloud())
    for column in (case.ids, case.neighbors, case.distances):
        column[7] = column[8]
    with pytest.raises(WrongResultError, match=message):
        case.check(1)


def test_a_missing_row_is_caught(tmp_path):
    case = Case(tmp_path, cloud())
    case.ids, case.neighbors, case.distances = case.ids[1:], case.neighbors[1:], case.distances[1:]
    with pytest.raises(WrongResultError, match="1,500 points, and the result 1,499 rows"):
        case.check(1)


def test_the_command_checks_npy_input_against_what_knn_wrote(tmp_path):
    for part, vectors in enumerate(np.split(cloud().astype(np.float32), 3)):
        np.save(tmp_path / f"part-{part}.npy", vectors)
    inputs, out = sorted(map(str, tmp_path.iterdir())), str(tmp_path / "out")
    subprocess.run([sys.executable, "-m", "kestrel", "knn", *inputs, out], check=True)
    verify = [sys.executable, "-m", "kestrel", "verify"]
    assert subprocess.run([*verify, *inputs, out], check=False).returncode == 0
    assert subprocess.run([*verify, *inputs[::-1], out], check=False).returncode == WrongResultError.exit_code
