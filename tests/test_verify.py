"""`kestrel verify` passes what is right, and catches each way of being wrong."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.errors import WrongResultError
from kestrel.verify import check, shuffle
from kestrel.verify.folders import check_folder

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
        return check_folder(
            [self.folder / "in.parquet"], self.folder / "out.parquet", K, check.Effort(sample)
        )


def cloud(count=1500):
    return np.random.default_rng(0).normal(size=(count, 6))


@pytest.mark.parametrize(
    "vectors",
    [cloud(), cloud().round(), np.zeros((700, 3)), cloud() * 1e-43, 1e6 + cloud(), np.sign(cloud(20)) * 3e38],
    ids=["cloud", "ties", "all equal", "subnormal", "offset", "huge"],
)
def test_a_true_answer_passes(tmp_path, vectors):
    verdict = Case(tmp_path, vectors).check()
    assert (verdict.points, verdict.k, verdict.rows_compared) == (len(vectors), K, len(vectors))
    assert verdict.share_missed == 0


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


def test_a_neighbour_that_does_not_exist_is_caught_without_scores_or_a_report(tmp_path):
    case = Case(tmp_path, cloud())
    case.neighbors[7, 2] = 2**64 - 1
    with pytest.raises(WrongResultError, match=f"id {case.ids[7]} (lists|is given)"):
        case.check(1)


def test_a_missing_row_is_caught(tmp_path):
    case = Case(tmp_path, cloud())
    case.ids, case.neighbors, case.distances = case.ids[1:], case.neighbors[1:], case.distances[1:]
    with pytest.raises(WrongResultError, match="1,500 points, and the result 1,499 rows"):
        case.check(1)


def test_points_in_the_place_of_the_result_are_refused(tmp_path):
    np.save(points := tmp_path / "points.npy", cloud().astype(np.float32))
    done = subprocess.run(
        [sys.executable, "-m", "kestrel", "verify", points, points],
        capture_output=True,
        text=True,
        check=False,
    )
    assert done.returncode == 3 and "the input first" in done.stderr, done.stderr


def test_the_command_checks_npy_input_against_what_knn_wrote(tmp_path):
    for part, vectors in enumerate(np.split(cloud().astype(np.float32), 3)):
        np.save(tmp_path / f"part-{part}.npy", vectors)
    inputs, out = sorted(map(str, tmp_path.iterdir())), str(tmp_path / "out")
    subprocess.run([sys.executable, "-m", "kestrel", "knn", *inputs, out], check=True)
    verify = [sys.executable, "-m", "kestrel", "verify"]
    assert subprocess.run([*verify, *inputs, out], check=False).returncode == 0
    assert subprocess.run([*verify, *inputs[::-1], out], check=False).returncode == WrongResultError.exit_code


@pytest.fixture(scope="module")
def scored(tmp_path_factory):
    """A real result in several files, with a duplicate group, and an outlier that is near a tight cluster."""
    folder = tmp_path_factory.mktemp("scored")
    tight = 1 + cloud(30) * 1e-4
    vectors = np.vstack([cloud(20_000), np.zeros((50, 6)), tight, [[1.01] * 6]]).astype(np.float32)
    pq.write_table(pa.table({"id": np.arange(len(vectors)) * 7, "vector": lists(vectors)}), folder / "in")
    options = ["--k", str(K), "--regions", "4", "--scores", "--quiet"]
    assert cli.main(["knn", str(folder / "in"), str(folder / "out"), *options]) == 0
    return folder


class Forgery:
    """A copy of a result, ordered by falling score, which a test may spoil before calling `verify`."""

    def __init__(self, original, folder):
        self._input, self._out = original / "in", folder / "out"
        self.report = json.loads((original / "out" / "_report.json").read_text())
        table = pq.read_table(original / "out").sort_by([("score", "descending")])
        self.columns = {name: np.array(list(table[name].to_numpy())) for name in table.column_names}

    def verify(self, *options: str, rows: int = 1, digest: bool = False) -> tuple[int, str]:
        """The digest is left out unless asked for: a job that computes a wrong row hashes that row too."""
        shutil.rmtree(self._out, ignore_errors=True)
        self._out.mkdir()
        report = {name: value for name, value in self.report.items() if digest or name != "digest"}
        (self._out / "_report.json").write_text(json.dumps(report))
        table = pa.table({name: lists(c) if c.ndim == 2 else c for name, c in self.columns.items()})
        for start in range(0, len(table), 6000):
            pq.write_table(table[start : start + 6000], self._out / f"{start}.parquet")
        command = [
            sys.executable,
            "-m",
            "kestrel",
            "verify",
            self._input,
            self._out,
            f"--rows={rows}",
            *options,
        ]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        return done.returncode, done.stdout + done.stderr

    def assert_caught(self, message: str, *options: str, digest: bool = False) -> None:
        code, said = self.verify(*options, digest=digest)
        assert code == WrongResultError.exit_code and message in said, said


@pytest.fixture
def forgery(scored, tmp_path):
    return Forgery(scored, tmp_path)


def test_a_true_result_passes_and_says_what_the_sample_could_miss(forgery):
    code, said = forgery.verify(rows=1000, digest=True)
    assert code == 0 and "digest" in said and "every score" in said and "0.46%" in said


def test_a_row_that_changed_after_the_job_is_caught_by_the_digest(forgery):
    nearest = forgery.columns["distances"][:, 0]
    row = np.flatnonzero(nearest)[-1]
    nearest[row] = np.nextafter(nearest[row], np.float32(0))
    forgery.assert_caught("digest", digest=True)


def test_a_neighbour_that_does_not_exist_is_caught(forgery):
    forgery.columns["neighbors"][9000, 2] = 3
    forgery.assert_caught(f"id {forgery.columns['id'][9000]} lists 3, which is not")


def test_scores_that_are_not_numbers_are_caught(forgery):
    forgery.columns["score"][:] = np.nan
    forgery.assert_caught("has a score that is")


@pytest.mark.parametrize(("row", "factor"), [(0, 0.001), (12_345, 1.001)])
def test_one_wrong_score_is_caught(forgery, row, factor):
    forgery.columns["score"][row] *= factor
    forgery.assert_caught(f"the score of id {forgery.columns['id'][row]} is given as")


@pytest.mark.parametrize("rows", [slice(None), slice(0, 1), slice(12_345, 12_346)])
def test_wrong_reasons_are_caught(forgery, rows):
    reasons = forgery.columns["reason"]
    reasons[rows] = np.where(reasons[rows] == "far", "local", "far")
    forgery.assert_caught("the reason of id")


def test_reasons_that_are_unknown_or_missing_are_caught(forgery):
    forgery.columns["reason"][9000] = "odd"
    forgery.assert_caught("has a reason that is neither", "--quick")
    del forgery.columns["reason"]
    forgery.assert_caught("has no reasons")


def test_missing_scores_are_caught(forgery):
    del forgery.columns["score"]
    forgery.assert_caught("has no scores")


@pytest.mark.parametrize("rank", [0, 4000])
def test_the_lists_of_the_top_outliers_are_always_compared(forgery, rank):
    forgery.columns["distances"][rank] = 0
    forgery.assert_caught(f"neighbour 1 of id {forgery.columns['id'][rank]} is given as")


@pytest.mark.parametrize(
    "points", [[[1.0]], [[1.0], [1.0]], [[3e38] * 4, [-3e38] * 4, [0.0] * 4], cloud() * 1e-36]
)
def test_the_true_scores_of_extreme_points_pass(tmp_path, points):
    np.save(source := str(tmp_path / "in.npy"), np.float32(points))
    assert (
        cli.main(["knn", source, out := str(tmp_path / "out"), "--scores"])
        == cli.main(["verify", source, out])
        == 0
    )


def test_true_scores_under_the_cosine_metric_pass(tmp_path):
    np.save(
        source := str(tmp_path / "in.npy"), np.random.default_rng(0).normal(size=(4000, 2)).astype("f4") ** 5
    )
    assert (
        cli.main(["knn", source, out := str(tmp_path / "out"), "--scores", "--metric=cosine", "--regions=3"])
        == 0
    )
    assert cli.main(["verify", source, out]) == 0


@pytest.mark.parametrize("scoring", ["combined", "lof", "k-distance"])
@pytest.mark.parametrize("fan_out", [40, 3], ids=["direct", "relayed"])
def test_scores_are_checked_across_many_files_and_buckets(tmp_path, monkeypatch, scoring, fan_out):
    monkeypatch.setattr(shuffle, "_FAN_OUT_MAX", fan_out)
    monkeypatch.setattr(shuffle, "_BUCKET_POINTS", 500)
    np.save(tmp_path / "in.npy", np.random.default_rng(8).standard_t(2, (4000, 3)).astype(np.float32))
    paths = [str(tmp_path / "in.npy"), str(tmp_path / "out")]
    assert cli.main(["knn", *paths, "--regions=6", "--scores", f"--scoring={scoring}", "--quiet"]) == 0
    assert cli.main(["verify", *paths]) == 0
    table = pq.read_table(last := max((tmp_path / "out").glob("*.parquet")))
    scores = pa.array(table["score"].to_numpy() * np.float32(1.001))
    pq.write_table(table.set_column(table.schema.get_field_index("score"), "score", scores), last)
    assert cli.main(["verify", *paths]) == WrongResultError.exit_code


def test_ids_of_another_type_are_caught(forgery):
    forgery.columns["id"] = forgery.columns["id"].astype(np.uint64)
    forgery.assert_caught("uint64")


def test_a_quick_check_says_what_it_left_out(forgery):
    forgery.columns["score"][12_345] *= 1.001
    code, said = forgery.verify("--quick")
    assert code == 0 and "not checked" in said


@pytest.mark.parametrize(("first", "second"), [(100, 12_345), (12_345, 100)])
def test_the_fault_that_is_named_does_not_depend_on_which_file_has_it(forgery, first, second):
    forgery.columns["reason"][first] = "far" if forgery.columns["reason"][first] == "local" else "local"
    forgery.columns["score"][second] *= 1.001
    forgery.assert_caught(f"the score of id {forgery.columns['id'][second]} is given as")


def test_the_join_outlasts_garbage_collections_that_switch_threads(scored):
    """Python 3.11's parser, which `np.load` calls, breaks if another thread enters it meanwhile."""
    script = """import gc, sys, time, kestrel.cli, kestrel.verify.folders, kestrel.verify.shuffle
kestrel.verify.shuffle._BUCKET_POINTS = 2000
gc.set_threshold(20)
gc.callbacks.append(lambda *_: time.sleep(0.0002))
sys.exit(kestrel.cli.main(["verify", *sys.argv[1:], "--rows=1", "--top=1"]))"""
    subprocess.run([sys.executable, "-c", script, scored / "in", scored / "out"], check=True)


@pytest.mark.parametrize(("files", "sample"), [(1, 0), (2, 0), (2, 1000)])
@pytest.mark.parametrize("repeated", ["points", "queries", "points of queries"])
def test_an_id_that_input_and_result_both_repeat_is_caught(tmp_path, monkeypatch, repeated, files, sample):
    monkeypatch.setattr(check, "LISTED_IDS_MAX", 0)  # As in a large job, where the slice misses it.
    monkeypatch.setattr(check, "_check_lists", lambda *_: None)  # Its own row is not compared either.
    source, other, out = (tmp_path / name for name in ("in.parquet", "other.parquet", "out"))
    # The first and the last are nobody's neighbours.
    vectors = np.float32([[-3], *([at / 100] for at in range(100)), [100], [110], [4]])
    ids = np.arange(len(vectors))
    pq.write_table(pa.table({"id": ids, "vector": lists(vectors)}), source)
    pq.write_table(pa.table({"id": ids[1:50], "vector": lists(vectors[1:50])}), other)
    points, queries = {"points": (source, []), "queries": (other, [source])}.get(repeated, (source, [other]))
    options = [f"--queries={path}" for path in queries]
    assert cli.main(["knn", str(points), str(tmp_path / "true"), "--k=1", *options]) == 0

    ids[-1] = 0
    pq.write_table(pa.table({"id": ids, "vector": lists(vectors)}), source)
    rows = pq.read_table(tmp_path / "true").sort_by("id")
    rows = rows if repeated == "points of queries" else rows.set_column(0, "id", pa.array(ids))
    out.mkdir()
    for number, start in enumerate(range(0, len(rows), 104 // files)):
        pq.write_table(rows.slice(start, 104 // files), out / f"{number}.parquet")
    with pytest.raises(WrongResultError, match="id 0 is in the input twice"):
        check_folder([points], out, 1, check.Effort(sample), queries=queries)


def rewritten(scored, out, spoil=lambda table: table, **fields) -> list[str]:
    """The command that verifies a copy of the result, in one file. A field that is None leaves the report."""
    out.mkdir()
    pq.write_table(spoil(pq.read_table(scored / "out")), out / "rows.parquet")
    report = json.loads((scored / "out" / "_report.json").read_text()) | fields
    report = {name: value for name, value in report.items() if value is not None}
    (out / "_report.json").write_text(json.dumps(report))
    return ["verify", str(scored / "in"), str(out), "--rows=1", "--top=0"]


def changed(name: str, kind: pa.DataType, change=lambda value: value):
    """Gives a column another type, and changes its value in one row."""

    def spoil(table: pa.Table) -> pa.Table:
        values = table[name].cast(kind).to_pylist()
        values[9000] = change(values[9000])
        return table.set_column(table.column_names.index(name), name, pa.array(values, kind))

    return spoil


MALFORMED = {
    "half a neighbour": changed("neighbors", pa.list_(pa.float64()), lambda row: [n + 0.5 for n in row]),
    "narrow neighbours": changed("neighbors", pa.list_(pa.int32())),
    "neighbours in words": changed("neighbors", pa.list_(pa.string())),
    "finer distances": changed("distances", pa.list_(pa.float64()), lambda row: [d + 1e-12 for d in row]),
    "scores in words": changed("score", pa.string()),
    "a null id": changed("id", pa.int64(), lambda _: None),
    "a negative id": changed("id", pa.int64(), lambda _: -7),
    "no lists": lambda table: table.set_column(1, "neighbors", table["id"]),
    "no distances": lambda table: table.drop_columns("distances"),
    "two scores": lambda table: table.append_column("score", table["score"]),
}


@pytest.mark.parametrize("fault", MALFORMED)
def test_a_malformed_column_is_caught(scored, tmp_path, fault):
    assert cli.main(rewritten(scored, tmp_path / "out", MALFORMED[fault])) == WrongResultError.exit_code


@pytest.mark.parametrize("k", [None, "5"])
def test_a_report_without_its_k_is_caught(scored, tmp_path, k):
    assert cli.main(rewritten(scored, tmp_path / "out", k=k)) == WrongResultError.exit_code


def test_distances_that_were_only_widened_pass(scored, tmp_path):
    assert cli.main(rewritten(scored, tmp_path / "out", changed("distances", pa.list_(pa.float64())))) == 0


def test_a_negative_neighbour_does_not_pass_for_a_high_id(tmp_path):
    case = Case(tmp_path, cloud(50))
    case.neighbors = case.neighbors.astype(np.int64)
    with pytest.raises(WrongResultError, match="lists -"):
        case.check()


@pytest.mark.parametrize("stranger", ["link to itself", "broken link", "matrix"])
def test_what_readers_pass_over_in_a_result_is_passed_over(scored, tmp_path, stranger):
    command = rewritten(scored, out := tmp_path / "out")
    if stranger == "matrix":
        np.save(out / "top.npy", np.arange(5))
    else:
        (out / "latest.parquet").symlink_to("." if stranger == "link to itself" else "gone")
    assert cli.main(command) == 0


def test_a_result_in_a_folder_whose_name_is_not_utf8_passes(scored, tmp_path):
    shutil.copytree(scored / "out", out := tmp_path / os.fsdecode(b"caf\xe9"))
    assert cli.main(["verify", str(scored / "in"), str(out), "--rows=1", "--top=0"]) == 0


def test_a_wrong_score_is_not_hidden_by_a_report_that_lacks_its_scoring(scored, tmp_path):
    spoil = changed("score", pa.float32(), lambda score: score + 5)
    assert cli.main(rewritten(scored, tmp_path / "out", spoil, scores=None)) == WrongResultError.exit_code


def test_a_report_with_an_unknown_metric_is_caught(scored, tmp_path):
    assert cli.main(rewritten(scored, tmp_path / "out", metric="cosinf")) == WrongResultError.exit_code


def with_report(command: list[str], change) -> list[str]:
    """Changes the copy's report. It loses its checksums, which would give any other change away."""
    path = Path(command[2], "_report.json")
    report = {name: value for name, value in json.loads(path.read_text()).items() if "checksum" not in name}
    change(report)
    path.write_text(json.dumps(report))
    return command


@pytest.mark.parametrize(
    "claim",
    [
        {"dim": 1000},
        {"id_type": "int8"},
        {"duplicate_groups": [{"id": 0, "points": 1000, "k_distance": 0.0}]},
    ],
)
def test_a_false_claim_of_the_report_is_caught(scored, tmp_path, claim):
    command = with_report(rewritten(scored, tmp_path / "out"), lambda report: report.update(claim))
    assert cli.main(command) == WrongResultError.exit_code


def lose_groups(report: dict) -> None:
    del report["duplicate_groups"]


def as_earlier_release(report: dict) -> None:
    lose_groups(report)
    report["scores"] = "robust"


REPORT_DAMAGE = {
    "no groups": lose_groups,
    "an earlier scoring": as_earlier_release,
    "nothing left": dict.clear,
    **{
        f"scores={value!r}": lambda report, value=value: report.update(scores=value)
        for value in ("", None, False, 0, [], "combinee")
    },
}


@pytest.mark.parametrize("damage", REPORT_DAMAGE)
def test_a_wrong_score_is_not_hidden_by_a_report_that_is_damaged_otherwise(scored, tmp_path, damage):
    spoil = changed("score", pa.float32(), lambda score: score + 5)
    command = with_report(rewritten(scored, tmp_path / "out", spoil), REPORT_DAMAGE[damage])
    assert cli.main(command) == WrongResultError.exit_code


@pytest.mark.parametrize("kept", [None, True, 3])
def test_a_report_whose_kept_columns_are_no_names_is_caught(scored, tmp_path, kept):
    command = with_report(rewritten(scored, tmp_path / "out"), lambda report: report.update(kept=kept))
    assert cli.main(command) == WrongResultError.exit_code


def test_right_scores_do_not_pass_without_their_groups(scored, tmp_path):
    command = with_report(rewritten(scored, tmp_path / "out"), lambda report: None)
    assert cli.main(command) == 0
    assert cli.main(with_report(command, lose_groups)) == WrongResultError.exit_code


@pytest.mark.parametrize("damage", ["scores=None", "an earlier scoring"])
def test_a_wrong_score_is_not_hidden_by_the_loss_of_its_reason(scored, tmp_path, damage):
    spoil = changed("score", pa.float32(), lambda score: score + 5)
    command = rewritten(scored, tmp_path / "out", lambda table: spoil(table).drop_columns("reason"))
    assert cli.main(with_report(command, REPORT_DAMAGE[damage])) == WrongResultError.exit_code


def test_a_result_with_the_scores_of_an_earlier_release_passes(scored, tmp_path):
    def as_lof(table: pa.Table) -> pa.Table:
        return table.drop_columns(["score", "reason"]).append_column("lof", table["score"])

    assert cli.main(with_report(rewritten(scored, tmp_path / "out", as_lof), as_earlier_release)) == 0
