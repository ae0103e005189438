"""`s3://` inputs and outputs, against an S3 server on loopback."""

import contextlib
import io
import json
import subprocess
import sys

import boto3
import kestrel
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import errors
from kestrel.io.lake import manifest
from moto.server import ThreadedMotoServer


@pytest.fixture(scope="module")
def bucket(rig):
    server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
    server.start()
    env = {
        "AWS_ENDPOINT_URL": "http://{}:{}".format(*server.get_host_and_port()),
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "NO_PROXY": "127.0.0.1",
    }
    rig.cluster.env |= env
    with pytest.MonkeyPatch.context() as patch:
        for name, value in env.items():
            patch.setenv(name, value)
        bucket = boto3.resource("s3").create_bucket(Bucket="bank")
        for part in range(3):
            bucket.upload_file(rig.parquet(1000, 1000 * part), f"in/day={part}/points.parquet")
        bucket.put_object(Key="in/_SUCCESS", Body=b"")
        bucket.put_object(Key="inner/broken.parquet", Body=b"not Parquet")
        yield bucket
    server.stop()


def objects(bucket, folder: str) -> dict[str, bytes]:
    found = (each for each in bucket.objects.filter(Prefix=folder) if not each.key.endswith("/"))
    return {each.key.removeprefix(folder): each.get()["Body"].read() for each in found}


def committed(bucket, folder: str) -> list[bytes]:
    """The files in a folder, which must be just those that its report lists."""
    found = objects(bucket, folder)
    report = json.loads(found.pop("_report.json"))
    assert found.pop(report["commit_marker"]) == b"" and report["files"].keys() == found.keys()
    return list(found.values())


@pytest.mark.parametrize("key", ["twice//day", "/twice/day"])
def test_objects_with_a_doubled_slash_are_not_taken_for_those_with_one(rig, bucket, key):
    bucket.upload_file(rig.parquet(10), "twice/day/a.parquet")
    url = f"s3://bank/{key}"
    assert len(kestrel.knn(url).ids) == 10
    bucket.upload_file(rig.parquet(20), f"{key}/a.parquet")
    try:
        for path in url, f"{url}/a.parquet", f"{url}/*":
            with pytest.raises(kestrel.errors.InputError, match="two slashes"):
                kestrel.knn(path)
    finally:
        bucket.Object(f"{key}/a.parquet").delete()


def test_points_come_from_s3_and_results_go_to_it(rig, bucket):
    digest = kestrel.knn("s3://bank/in", 3).report["digest"]
    rig.kestrel("knn", "s3://bank/in/", "s3://bank/local", "--k", 3)
    rig.kestrel("ingest", "cards", "s3://bank/in")
    rig.kestrel("run", "cards", "--job", "nightly", "--k", 3)
    rig.kestrel("export", "nightly", "s3://bank/exported")
    for folder in ("local/", "exported/"):
        files = objects(bucket, folder)
        assert (report := json.loads(files.pop("_report.json")))["digest"] == digest
        assert files.pop(report["commit_marker"]) == b""
        assert sum(pq.read_metadata(io.BytesIO(data)).num_rows for data in files.values()) == 3000
        rig.kestrel("verify", "s3://bank/in", f"s3://bank/{folder}")
    with pytest.raises(errors.ConflictError):
        rig.client.result("nightly").export("s3://bank/exported")


def test_a_bucket_answers_as_its_job_does(rig, bucket):
    rows = rig.points(900)
    rows = pa.table(
        {
            "id": rows["id"],
            "vector": rows["vector"].take([*range(600), *[0] * 300]),
            "card": [*range(9)] * 100,
        }
    )
    rig.client.ingest("asked", rows, keep="card")
    job, late = rig.client.run("asked", "asked", scores=True, regions=3), rig.points(5, 2000)
    job.export(url := "s3://bank/asked")
    assert kestrel.groups(url, 1) == job.groups(1) and len(job.groups(1)) == 301
    assert kestrel.explain(url, "card=3") == job.explain("card=3")
    assert kestrel.score(url, late, points=rows) == job.score(late)
    assert kestrel.outliers(url, 3, by="card", new_since=url) == job.outliers(3, by="card", new_since=job)


def test_errors_name_the_url(bucket):
    with pytest.raises(errors.InputError, match=r"^s3://bank/inner/broken\.parquet"):
        kestrel.knn("s3://bank/inner/broken.parquet")
    for url in ("s3://bank/nothing", "s3://no-such-bucket/in"):
        with pytest.raises(errors.NotFoundError, match=url):
            kestrel.knn(url)


@pytest.mark.parametrize("named", ["delta", "delta/day=1", "delta/day=1/points.parquet"])
def test_a_table_with_a_log_is_refused(rig, bucket, named):
    bucket.upload_file(rig.parquet(10), "delta/day=1/points.parquet")
    bucket.put_object(Key="delta/_delta_log/00000000000000000000.json", Body=b"{}")
    refused = rig.kestrel("ingest", "lake", f"s3://bank/{named}", check=False)
    assert refused.returncode == errors.InputError.exit_code
    assert "s3://bank/delta is a table of Delta Lake" in refused.stderr


def test_a_failed_output_leaves_no_objects(bucket):
    with pytest.raises(KeyboardInterrupt), manifest.new_result("s3://bank/half", "job") as put:
        put("a.parquet", b"a")
        raise KeyboardInterrupt
    assert not objects(bucket, "half/")


#: Runs a command, and kills it just before it writes its report.
KILLED = """import contextlib, os, sys
from kestrel import cli
from kestrel.io.lake import manifest

def dying(new_result):
    @contextlib.contextmanager
    def wrapped(*arguments):
        with new_result(*arguments) as put:
            yield put
            os.kill(os.getpid(), 9)

    return wrapped

manifest.new_result = dying(manifest.new_result)
cli.main(sys.argv[1:])
"""


@pytest.mark.parametrize("next_k", [3, 4])
@pytest.mark.parametrize("command", ["export", "knn"])
def test_a_killed_output_can_be_repeated_but_not_mixed_with_another(rig, bucket, command, next_k):
    rig.kestrel("ingest", "cards", "s3://bank/in")
    for k in (3, 4):
        rig.client.run("cards", f"k{k}", k)
    url = f"s3://bank/killed-{command}-{next_k}"

    def arguments(k: int) -> list[str]:
        return ["export", f"k{k}", url] if command == "export" else ["knn", "s3://bank/in", url, f"--k={k}"]

    killed = subprocess.run([sys.executable, "-c", KILLED, *arguments(3)], env=rig.cluster.env, check=False)
    assert killed.returncode == -9 and objects(bucket, f"killed-{command}-{next_k}/")
    assert rig.kestrel("outliers", url, check=False).returncode == errors.NotFoundError.exit_code
    rig.kestrel(*arguments(next_k))
    assert rig.kestrel(*arguments(7 - next_k), check=False).returncode == errors.ConflictError.exit_code
    rig.kestrel("verify", "s3://bank/in", url)
    left = objects(bucket, f"killed-{command}-{next_k}/")
    report = json.loads(left.pop("_report.json"))
    assert left.pop(report["commit_marker"]) == b""
    assert report["k"] == next_k and left.keys() == report["files"].keys()


def test_a_failed_output_spares_objects_that_it_did_not_write(bucket):
    with pytest.raises(KeyboardInterrupt), manifest.new_result("s3://bank/shared", "job") as put:
        put("a.parquet", b"a")
        bucket.put_object(Key="shared/theirs.parquet", Body=b"theirs")
        raise KeyboardInterrupt
    assert objects(bucket, "shared/") == {"theirs.parquet": b"theirs"}


def test_two_different_outputs_cannot_share_a_prefix(bucket):
    url = "s3://bank/contested"
    with pytest.raises(errors.ConflictError), manifest.new_result(url, "ours") as put:
        put("a.parquet", b"ours")
        with manifest.new_result(url, "theirs") as put_other:
            put_other("a.parquet", b"theirs")
        put("b.parquet", b"ours")
    assert committed(bucket, "contested/") == [b"theirs"]


@pytest.mark.parametrize("other_ends_first", [True, False])
def test_a_failed_output_spares_another_writer_of_the_same_result(bucket, other_ends_first):
    name = f"twins-{other_ends_first}"
    url, other = f"s3://bank/{name}", contextlib.ExitStack()
    with other, pytest.raises(KeyboardInterrupt), manifest.new_result(url, "result") as put:
        put("a.parquet", b"a")
        put_other = other.enter_context(manifest.new_result(url, "result"))
        put_other("a.parquet", b"a")
        other.callback(put_other, "_report.json", b"{}")
        if other_ends_first:
            other.close()
        raise KeyboardInterrupt
    assert committed(bucket, f"{name}/") == [b"a"]


def test_an_empty_object_does_not_hide_the_folder_of_its_name(rig, bucket):
    bucket.upload_file(rig.parquet(100), "marked/points.parquet")
    bucket.put_object(Key="marked", Body=b"")
    for url in ("s3://bank/marked", "s3://bank/marked/"):
        assert len(kestrel.knn(url, 3).ids) == 100
