"""Scores reach every reader, and the top of them is the same from a job and from a folder."""

import csv
import io
import json

import kestrel
import numpy as np
import pyarrow.parquet as pq
import pytest
from kestrel import cli, errors

K, DUPLICATES = 5, 6000


@pytest.fixture(scope="module")
def vectors():
    random = np.random.default_rng(0)
    return random.permutation(np.vstack([random.normal(size=(6000, 4)), np.ones((DUPLICATES, 4))])).astype(
        np.float32
    )


@pytest.fixture(scope="module")
def expected(vectors):
    return kestrel.knn(vectors, K, scores=True, threads=2)


@pytest.fixture(scope="module")
def result(rig, vectors):
    rig.client.ingest("cards", vectors)
    return rig.client.run("cards", "scored", K, scores=True, regions=3)


def ranking(expected, top: int) -> np.ndarray:
    return np.lexsort((expected.ids, -expected.scores))[:top]


def test_every_reader_has_the_scores_of_one_process(rig, result, expected, tmp_path):
    np.testing.assert_array_equal(result.to_numpy().scores, expected.scores)
    assert [result.neighbors(point).score for point in range(0, 12_000, 999)] == expected.scores[
        ::999
    ].tolist()
    result.export(tmp_path / "out")
    np.testing.assert_array_equal(pq.read_table(tmp_path / "out").sort_by("id")["score"], expected.scores)
    rig.kestrel("verify", "scored")


# The duplicate group ties at one score, and 7,000 cuts through it.
@pytest.mark.parametrize("top", [1, 2500, 7000, 10**9])
def test_the_top_is_by_score_and_then_by_id(result, expected, tmp_path, top):
    result.export(tmp_path / "out")
    found, rows = result.outliers(top), ranking(expected, top)
    assert found == kestrel.outliers(tmp_path / "out", top)
    assert found["id"].to_pylist() == rows.tolist()
    assert found["score"].to_pylist() == expected.scores[rows].tolist()
    assert found["k_distance"].to_pylist() == expected.distances[rows, -1].tolist()
    assert found["neighbors"].to_pylist() == expected.neighbors[rows].tolist()


def test_the_command_pipes_csv_and_reports_duplicates_apart(rig, result, expected, vectors, tmp_path):
    piped = rig.kestrel("outliers", "scored", "--top", 50)
    header, *rows = csv.reader(io.StringIO(piped.stdout))
    assert header == ["id", "score", "reason", "k_distance", "neighbors"]
    assert [int(row[0]) for row in rows] == ranking(expected, 50).tolist()
    assert [np.float32(row[1]) for row in rows] == list(expected.scores[ranking(expected, 50)])
    assert f"{DUPLICATES:,} points equal id {np.flatnonzero((vectors == 1).all(axis=1))[0]}" in piped.stderr

    np.save(tmp_path / "points.npy", vectors)
    rig.kestrel("knn", tmp_path / "points.npy", tmp_path / "out", "--k", K, "--scores")
    assert rig.kestrel("outliers", tmp_path / "out", "--top", 50).stdout == piped.stdout
    rig.kestrel("outliers", "scored", "--top", 50, "--output", tmp_path / "top.parquet")
    assert pq.read_table(tmp_path / "top.parquet").to_pylist() == result.outliers(50).to_pylist()
    assert "k-distance" in rig.kestrel("outliers", "scored", "--top", 3, "--format", "table").stdout
    assert json.loads(rig.kestrel("neighbors", "scored", 3, "--json").stdout)["score"] == expected.scores[3]


def test_a_job_without_scores_says_so(rig, result):
    with pytest.raises(errors.InputError, match="again with --scores"):
        rig.client.run("cards", "plain", K).outliers()


def test_a_lone_point_has_no_neighbours_in_any_reader(rig):
    rig.client.ingest("lone", np.zeros((1, 2), np.float32))
    result = rig.client.run("lone", "lone", scores=True)
    assert result.neighbors(0)[:3] == (0, [], [])
    assert result.outliers()["neighbors"].to_pylist() == [[]]
    assert result.to_sparse().data.tolist() == [0]
    rig.kestrel("verify", "lone")


def test_an_old_export_does_not_answer_for_the_job_of_its_name(rig, tmp_path, monkeypatch, capsys):
    def run(fraud: int) -> None:
        points = np.random.default_rng(0).random((500, 2), np.float32)
        points[fraud] = 100
        rig.client.ingest(f"fraud-{fraud}", points)
        rig.client.run(f"fraud-{fraud}", "night", K, scores=True)

    def top(*source: str) -> tuple[str, str]:
        code, printed = cli.main(["outliers", *source, "--top=1"]), capsys.readouterr()
        return code or printed.out.splitlines()[1].partition(",")[0], printed.err

    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("KESTREL_CLUSTER", str(rig.cluster.file))
    run(11)
    rig.kestrel("export", "night", tmp_path / "night")
    assert top("night") == ("11", "")
    rig.kestrel("delete", "night")
    assert top("night") == ("11", "note: there is no job night, so this is from the folder ./night\n")
    run(22)
    code, message = top("night")
    assert code == errors.InputError.exit_code and "both a job and a folder" in message
    assert (top("./night")[0], top("night", f"--cluster={rig.cluster.file}")[0]) == ("11", "22")
