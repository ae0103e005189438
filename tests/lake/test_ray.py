"""`kestrel knn --ray`, as a user meets it. `test_faults.py` breaks things under it."""

import io
import json
import os
import signal
import sys
from pathlib import Path

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from kestrel import errors
from kestrel.datasets import cards
from kestrel.io import inputs

from tests import signed

from .faults import require_nothing_held
from .sandbox import S3Server, finish, send, wait_for

ROWS = 60_000
ON_RAY = ("--ray", "auto", "--k", 5)


@pytest.fixture(scope="module")
def local(sandbox) -> Path:
    cards.write(sandbox.folder / "cards", ROWS, parts=4)
    return sandbox.folder / "cards"


@pytest.fixture(scope="module")
def points(sandbox, local) -> str:
    return sandbox.s3.upload(local, "cards")


def report_at(sandbox, url: str) -> dict:
    key = f"{url.removeprefix('s3://lake/')}/_report.json"
    return json.load(sandbox.s3.bucket().Object(key).get()["Body"])


def refusal(sandbox, kind: type[errors.KestrelError], *arguments, **options) -> str:
    """The one line with which a job is refused before any work."""
    done = sandbox.run("knn", *arguments, *ON_RAY, "--quiet", check=False, **options)
    assert (done.returncode, done.stdout, done.stderr.count("\n")) == (kind.exit_code, "", 1), done.stderr
    return done.stderr


def test_a_result_equals_that_of_one_process_and_every_reader_takes_it(sandbox, local, points):
    out, alone = "s3://lake/whole", kestrel.knn(local, 5, scores=True)
    sandbox.run("knn", points, out, *ON_RAY, "--scores", "--workers", 3)
    report = report_at(sandbox, out)
    assert report["digest"] == alone.report["digest"]
    assert sandbox.s3.names(out) == {"_report.json", report["commit_marker"], *report["files"]}
    stored = sandbox.s3.bucket().objects.filter(Prefix="whole/run-")
    assert report["result_bytes"] == sum(each.size for each in stored)
    require_nothing_held(sandbox)
    assert report["points_digest"]
    sandbox.run("score", out, points, "--points", points)

    # What a rival that was killed may leave is no part of the result, and the next run removes it.
    bucket, stray = sandbox.s3.bucket(), f"run-{'0' * 16}-home-rows-0.parquet"
    bucket.put_object(
        Key=f"whole/{stray}", Body=bucket.Object(f"whole/{min(report['files'])}").get()["Body"].read()
    )
    assert "the rows have the report's digest" in sandbox.run("verify", points, out).stdout
    listed = sandbox.run("outliers", out, "--top", ROWS * 2).stdout.splitlines()[1:]
    assert sorted(int(line.partition(",")[0]) for line in listed) == sorted(alone.ids.tolist())
    assert "<html" in sandbox.run("report", out, "-o", "-").stdout
    assert "already committed" in sandbox.run("knn", points, out, *ON_RAY, "--scores").stderr
    assert report_at(sandbox, out) == report and stray not in sandbox.s3.names(out)
    assert "other input or options" in refusal(sandbox, errors.ConflictError, points, out)


FROM_PYTHON = """import sys, kestrel, ray
ray.init("auto")
result = kestrel.knn_on_ray(sys.argv[1:-1], sys.argv[-1], 5, workers=2)
assert ray.is_initialized()
print(result.report["digest"], len(result.to_arrow()))
"""


def test_python_runs_a_job_on_a_shared_disk(sandbox, tmp_path):
    matrix = np.random.default_rng(0).standard_normal((9000, 6), np.float32)
    np.save(tmp_path / "a.npy", matrix[:4000])
    np.save(tmp_path / "b.npy", np.asfortranarray(matrix[4000:], ">f8"))
    paths = tmp_path / "a.npy", tmp_path / "b.npy"
    done = sandbox.run(*paths, tmp_path / "out", program=[sys.executable, "-c", FROM_PYTHON])
    assert done.stdout.split() == [kestrel.knn(matrix, 5).report["digest"], "9000"]
    assert len(pq.read_table(tmp_path / "out")) == 9000
    sandbox.run("verify", *paths, tmp_path / "out")
    assert (
        json.loads((tmp_path / "out/_report.json").read_text())["points_digest"]
        == inputs.from_memory(matrix).validate()
    )


def test_one_worker_reads_a_table_and_keeps_the_type_of_its_ids(sandbox, tmp_path):
    vectors = np.random.default_rng(1).standard_normal((5000, 4), np.float32)
    write_deltalake(tmp_path / "t", pa.table({"key": np.arange(5000, dtype=np.int32), "v": list(vectors)}))
    DeltaTable(tmp_path / "t").delete("key < 1000")
    table, out = sandbox.s3.upload(tmp_path / "t", "table"), "s3://lake/of-table"
    columns = "--id-column", "key", "--vector-column", "v"
    sandbox.run("knn", table, out, *ON_RAY, *columns, "--workers", 1)
    report = report_at(sandbox, out)
    assert report["digest"] == kestrel.knn(vectors[1000:], 5, ids=np.arange(1000, 5000)).report["digest"]
    assert (report["inputs"], report["id_type"]) == ([f"{table}@v1"], "int32")
    sandbox.run("verify", table, out, *columns)


def test_negative_ids_tie_in_signed_order(sandbox, tmp_path):
    table, path, out = signed.points("int64", 3000), tmp_path / "in.parquet", tmp_path / "out"
    pq.write_table(table, path, write_statistics=False)
    sandbox.run("knn", path, out, *ON_RAY, "--workers=2", "--regions=3", "--scores", "--keep=card")
    twin = kestrel.knn(signed.shifted(table), 5, scores=True, keep="card")
    signed.assert_twins(pq.read_table(out).sort_by("id"), twin.to_arrow().sort_by("id"))
    assert kestrel.groups(out)["id"][0].as_py() + 2**63 == twin.report["duplicate_groups"][0]["id"]


def test_queries_by_cosine_equal_those_of_one_process(sandbox, local, points):
    asking = "--queries", f"{points}/part-00001.parquet"
    sandbox.run(
        "knn", points, "s3://lake/asked", *ON_RAY, *asking, "--metric=cosine", "--workers=2", "--regions=4"
    )
    alone = kestrel.knn(local, 5, queries=local / "part-00001.parquet", metric="cosine")
    assert report_at(sandbox, "s3://lake/asked")["digest"] == alone.report["digest"]
    sandbox.run("verify", points, "s3://lake/asked", *asking)


@pytest.mark.parametrize("failpoint", ["task.sample.start", "upload.before"])
def test_an_input_that_changes_fails_the_job_and_leaves_nothing(sandbox, local, failpoint):
    url, out = sandbox.s3.upload(local, f"changing-{failpoint}"), f"s3://lake/changed-{failpoint}"
    sandbox.hold(failpoint)
    job = sandbox.popen("knn", url, out, *ON_RAY, "--workers", 1)
    wait_for(failpoint, lambda: sandbox.is_held(failpoint))
    other = (local / "part-00000.parquet").read_bytes()
    sandbox.s3.bucket().put_object(Key=f"changing-{failpoint}/part-00002.parquet", Body=other)
    sandbox.release()
    done = finish(job, check=False)
    assert done.returncode == errors.InputError.exit_code
    assert f"{url}/part-00002.parquet was changed" in done.stderr and not sandbox.s3.names(out)


@pytest.mark.parametrize(
    ("ids", "last", "words"),
    [([7, 1], 1.0, "id 1 appears twice"), ([7, 8], np.nan, "b.parquet (rows 0 to 1)")],
)
def test_bad_rows_are_named_by_their_files(sandbox, ids, last, words):
    for name, table in (
        ("a", {"id": [1, 2], "vector": [[0.0], [1.0]]}),
        ("b", {"id": ids, "vector": [[2.0], [last]]}),
    ):
        pq.write_table(pa.table(table), data := io.BytesIO())
        sandbox.s3.bucket().put_object(Key=f"bad/{name}.parquet", Body=data.getvalue())
    assert words in refusal(sandbox, errors.InputError, "s3://lake/bad", "s3://lake/of-bad")


def test_a_missing_or_wrong_credential_is_one_line(sandbox, points, tmp_path):
    none = {"AWS_ACCESS_KEY_ID": None, "AWS_SECRET_ACCESS_KEY": None, "HOME": str(tmp_path)}
    denied = errors.AccessDeniedError
    assert "no AWS credential" in refusal(sandbox, denied, points, "s3://lake/no", env=none)
    assert "access is denied" in refusal(
        sandbox, denied, points, "s3://lake/no", env={"AWS_SECRET_ACCESS_KEY": "x"}
    )
    node = sandbox.add_node(none)
    try:
        line = refusal(sandbox, denied, points, "s3://lake/no", "--workers", 4)
    finally:
        sandbox.remove_node(node)
    assert "a worker cannot start" in line and "no AWS credential" in line
    assert not sandbox.s3.names("s3://lake/no")


def test_a_bucket_that_cannot_be_written_is_one_line(sandbox, points):
    server = S3Server(sandbox.s3.folder, sandbox.own_address, "--readonly")
    try:
        line = refusal(sandbox, errors.AccessDeniedError, points, "s3://lake/no", env=server.env)
    finally:
        server.stop()
    assert "s3://lake/no" in line and "access is denied" in line
    assert "no such bucket" in refusal(sandbox, errors.NotFoundError, points, "s3://pond/no")
    assert "already exists" in refusal(sandbox, errors.ConflictError, points, points)


def test_too_few_cpus_is_one_line(sandbox, points):
    line = refusal(sandbox, errors.UnavailableError, points, "s3://lake/no", "--threads", 64, "--wait", "2s")
    assert "too few CPUs" in line and "64 CPUs" in line


def test_workers_that_are_too_small_to_plan_are_one_line(sandbox, points):
    line = refusal(sandbox, errors.JobFailedError, points, "s3://lake/small", "--memory", "64MiB")
    assert "MiB of memory or more, but one has 64 MiB" in line


def test_a_worker_without_kestrel_is_one_line(sandbox, points, tmp_path):
    # This Python finds every other package, wherever Kestrel is installed.
    (tmp_path / "kestrel.py").write_text("raise ModuleNotFoundError(\"No module named 'kestrel'\")")
    node = sandbox.add_node({"PYTHONPATH": str(tmp_path)})
    try:
        line = refusal(sandbox, errors.UnavailableError, points, "s3://lake/no", "--workers", 4)
    finally:
        sandbox.remove_node(node)
    assert "a worker cannot import Kestrel" in line


def test_a_job_waits_for_a_node_that_is_still_to_come(sandbox, local, points):
    job = sandbox.popen("knn", points, "s3://lake/grown", *ON_RAY, "--workers", 4, "--threads", 1)
    wait_for("three workers", lambda: len(sandbox.workers()) == 3)
    node = sandbox.add_node()
    finish(job)
    sandbox.remove_node(node)
    assert report_at(sandbox, "s3://lake/grown")["digest"] == kestrel.knn(local, 5).report["digest"]


def overwrite_behind_the_gateway(sandbox, url: str) -> None:
    """Swaps two ids in the gateway's own file, which keeps its size and the ETag of its upload."""
    path = sandbox.s3.folder / url.removeprefix("s3://")
    later = path.stat().st_mtime + 2
    path.write_bytes(two_points([2, 1]))
    os.utime(path, (later, later))


def two_points(ids: list[int]) -> bytes:
    pq.write_table(pa.table({"id": ids, "vector": [[0.0], [1.0]]}), data := io.BytesIO(), compression="none")
    return data.getvalue()


def test_an_input_that_changes_under_its_etag_fails_the_job(sandbox):
    sandbox.s3.bucket().put_object(Key="stale/a.parquet", Body=two_points([1, 2]))
    sandbox.hold("upload.before")
    job = sandbox.popen("knn", "s3://lake/stale", out := "s3://lake/of-stale", *ON_RAY, "--workers", 1)
    sandbox.wait_until_held("upload.before")
    overwrite_behind_the_gateway(sandbox, "s3://lake/stale/a.parquet")
    sandbox.release()
    assert finish(job, check=False).returncode == errors.InputError.exit_code and not sandbox.s3.names(out)


def test_an_input_that_has_changed_under_its_etag_does_not_get_the_old_result(sandbox):
    url, out = "s3://lake/rewritten/a.parquet", "s3://lake/of-rewritten"
    sandbox.s3.bucket().put_object(Key="rewritten/a.parquet", Body=two_points([1, 2]))
    sandbox.run("knn", url, out, *ON_RAY, "--workers", 1)
    # The same bytes at another time are the same input.
    os.utime(sandbox.s3.folder / url.removeprefix("s3://"), (0, 0))
    assert "already committed" in sandbox.run("knn", url, out, *ON_RAY).stderr
    overwrite_behind_the_gateway(sandbox, url)
    assert "written since" in refusal(sandbox, errors.ConflictError, url, out)


def two_payments(ids: list[int], amounts: list[int]) -> bytes:
    table = pa.table({"id": ids, "vector": [[0.0], [1.0]], "amount": amounts})
    pq.write_table(table, data := io.BytesIO(), compression="none")
    return data.getvalue()


def test_a_rerun_goes_by_what_the_input_holds_whatever_its_etags_and_times_say(sandbox):
    def upload_in_parts(data: bytes) -> None:
        upload = sandbox.s3.bucket().Object("parts/a.parquet").initiate_multipart_upload()
        part = {"PartNumber": 1, "ETag": upload.Part(1).upload(Body=data)["ETag"]}
        upload.complete(MultipartUpload={"Parts": [part]})

    job = "s3://lake/parts", "s3://lake/of-parts", "--keep", "amount"
    upload_in_parts(first := two_payments([1, 2], [5, 6]))
    os.utime(path := sandbox.s3.folder / "lake/parts/a.parquet", (0, 0))
    sandbox.run("knn", *job, *ON_RAY, "--workers", 2)
    upload_in_parts(first)
    assert "already committed" in sandbox.run("knn", *job, *ON_RAY).stderr
    for other in (two_payments([2, 1], [5, 6]), two_payments([1, 2], [6, 5])):
        path.write_bytes(other)
        os.utime(path, (0, 0))
        assert "written since" in refusal(sandbox, errors.ConflictError, *job)


def test_an_input_that_was_restored_does_not_get_the_result_of_what_had_overwritten_it(sandbox):
    url, out = "s3://lake/restored/a.parquet", "s3://lake/of-restored"
    sandbox.s3.bucket().put_object(Key="restored/a.parquet", Body=two_points([1, 2]))
    overwrite_behind_the_gateway(sandbox, url)
    sandbox.hold("commit.before")
    first = sandbox.popen("knn", url, out, *ON_RAY, "--workers", 1)
    held = sandbox.wait_until_held("commit.before")
    sandbox.s3.bucket().put_object(Key="restored/a.parquet", Body=two_points([1, 2]))
    sandbox.hold("commit.before")
    loser = sandbox.popen("knn", url, out, *ON_RAY, "--workers", 1)
    sandbox.wait_until_held("commit.before", others=(held,))
    held.unlink()
    finish(first)
    sandbox.release()
    assert finish(loser, check=False).returncode == errors.ConflictError.exit_code
    assert "written since" in refusal(sandbox, errors.ConflictError, url, out)


@pytest.mark.parametrize("other", [([2, 1], [5, 6]), ([1, 2], [6, 5])], ids=["points", "kept"])
def test_an_input_that_changes_under_its_size_etag_and_time_fails_the_job(sandbox, other):
    sandbox.s3.bucket().put_object(Key="silent/a.parquet", Body=two_payments([1, 2], [5, 6]))
    os.utime(path := sandbox.s3.folder / "lake/silent/a.parquet", (0, 0))
    sandbox.hold("upload.before")
    out = f"s3://lake/of-silent-{other[0][0]}"
    job = sandbox.popen("knn", "s3://lake/silent", out, *ON_RAY, "--workers", 1, "--keep", "amount")
    sandbox.wait_until_held("upload.before")
    path.write_bytes(two_payments(*other))
    os.utime(path, (0, 0))
    sandbox.release()
    assert finish(job, check=False).returncode == errors.InputError.exit_code and not sandbox.s3.names(out)


def test_kept_values_that_were_changed_only_while_they_were_read_fail_the_job(sandbox):
    def put(amounts: list[int]) -> None:
        path.write_bytes(two_payments([1, 2], amounts))
        os.utime(path, (0, 0))

    sandbox.s3.bucket().put_object(Key="undone/a.parquet", Body=two_payments([1, 2], [5, 6]))
    os.utime(path := sandbox.s3.folder / "lake/undone/a.parquet", (0, 0))
    sandbox.hold("knn.before_kept")
    sandbox.hold("upload.before")
    out = "s3://lake/of-undone"
    job = sandbox.popen("knn", "s3://lake/undone", out, *ON_RAY, "--workers", 1, "--keep", "amount")
    held = sandbox.wait_until_held("knn.before_kept")
    put([6, 5])
    held.unlink()
    sandbox.wait_until_held("upload.before")
    put([5, 6])
    sandbox.release()
    assert finish(job, check=False).returncode == errors.InputError.exit_code and not sandbox.s3.names(out)


def test_a_rerun_takes_the_result_of_an_earlier_release_only_if_it_finds_the_same_answer(sandbox):
    bucket, job = sandbox.s3.bucket(), ("s3://lake/upgraded", out := "s3://lake/of-upgraded")
    bucket.put_object(Key="upgraded/a.parquet", Body=two_payments([1, 2], [5, 6]))
    sandbox.run("knn", *job, *ON_RAY, "--workers", 1)
    earlier = report_at(sandbox, out) | {"job_key": "0" * 32}
    del earlier["checksums"], earlier["input_digest"], earlier["report_checksum"]
    sandbox.s3.remove(out, {earlier.pop("commit_marker")})
    bucket.put_object(Key="of-upgraded/_report.json", Body=json.dumps(earlier))

    assert "already committed" in sandbox.run("knn", *job, *ON_RAY, "--workers", 2).stderr
    assert "earlier release" in refusal(sandbox, errors.ConflictError, *job, "--keep", "amount")
    assert "earlier release" in refusal(sandbox, errors.ConflictError, *job, "--scores")
    bucket.put_object(Key="upgraded/a.parquet", Body=two_payments([1, 3], [5, 6]))
    assert "earlier release" in refusal(sandbox, errors.ConflictError, *job)
    assert report_at(sandbox, out) == earlier
    assert sandbox.s3.names(out) == {"_report.json", *earlier["files"]}


def test_a_change_that_only_a_lost_worker_could_have_noticed_fails_the_job(sandbox):
    sandbox.s3.bucket().put_object(Key="unseen/a.parquet", Body=two_payments([1, 2], [5, 6]))
    os.utime(path := sandbox.s3.folder / "lake/unseen/a.parquet", (0, 0))
    sandbox.hold("knn.before_reread")
    job = sandbox.popen("knn", "s3://lake/unseen", out := "s3://lake/of-unseen", *ON_RAY, "--workers", 1)
    sandbox.wait_until_held("knn.before_reread")
    path.write_bytes(two_payments([1, 3], [5, 6]))
    os.utime(path, (0, 0))
    send(sandbox.workers(), signal.SIGKILL)
    sandbox.release()
    assert finish(job, check=False).returncode == errors.InputError.exit_code and not sandbox.s3.names(out)
