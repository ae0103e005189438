"""`s3://` inputs and outputs, against an S3 server on loopback."""

import io
import json

import boto3
import kestrel
import pyarrow.parquet as pq
import pytest
from kestrel import errors, s3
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


def objects(bucket, prefix: str) -> dict[str, bytes]:
    found = (each for each in bucket.objects.filter(Prefix=prefix) if not each.key.endswith("/"))
    return {each.key.removeprefix(prefix): each.get()["Body"].read() for each in found}


def test_points_come_from_s3_and_results_go_to_it(rig, bucket):
    digest = kestrel.knn("s3://bank/in", 3).report["digest"]
    rig.kestrel("knn", "s3://bank/in/", "s3://bank/local", "--k", 3)
    rig.kestrel("ingest", "cards", "s3://bank/in")
    rig.kestrel("run", "cards", "--job", "nightly", "--k", 3)
    rig.kestrel("export", "nightly", "s3://bank/exported")
    for prefix in ("local/", "exported/"):
        files = objects(bucket, prefix)
        assert json.loads(files.pop("_report.json"))["digest"] == digest
        assert sum(pq.read_metadata(io.BytesIO(data)).num_rows for data in files.values()) == 3000
        rig.kestrel("verify", "s3://bank/in", f"s3://bank/{prefix}")
    with pytest.raises(errors.ConflictError):
        rig.client.result("nightly").export("s3://bank/exported")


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
    with pytest.raises(KeyboardInterrupt), s3.new_prefix("s3://bank/half") as put:
        put("a.parquet", b"a")
        raise KeyboardInterrupt
    assert not objects(bucket, "half/")
