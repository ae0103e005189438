"""Readers see nothing before the commit and everything after it, from whichever copy is good."""

import json
import os
import signal
import subprocess
import sys
from unittest import mock

import duckdb
import kestrel
import numpy as np
import pandas as pd
import polars as pl
import pyarrow.parquet as pq
import pytest
from kestrel import errors
from kestrel.cluster import etcd, membership
from kestrel.cluster.catalog import catalog, keys, manifest
from kestrel.cluster.storage.reading import SealedFolder
from kestrel.cluster.verify.service import VERIFIER
from kestrel.core.parallel import in_parallel

COUNT, K = 9000, 4


def assert_same(found, expected):
    for column in ("ids", "neighbors", "distances"):
        np.testing.assert_array_equal(getattr(found, column), getattr(expected, column))


@pytest.fixture(scope="module")
def points(rig):
    return rig.points(COUNT, first_id=2**63)


@pytest.fixture(scope="module")
def expected(points):
    return kestrel.knn(points, K, threads=2)


@pytest.fixture(scope="module")
def result(rig, points):
    rig.client.ingest("cards", points)
    return rig.client.run("cards", "nightly", K, regions=5)


def test_numpy_arrow_and_sparse_forms_agree_with_one_process(result, expected):
    assert_same(result.to_numpy(), expected)
    assert result.report["digest"] == expected.report["digest"]
    assert pl.DataFrame(result).height == sum(len(batch) for batch in result.batches(["id"])) == COUNT
    graph = result.to_sparse()
    assert graph.shape == (COUNT, COUNT)
    columns = np.column_stack([expected.ids, expected.neighbors]) - np.uint64(2**63)
    np.testing.assert_array_equal(graph.indices.reshape(COUNT, K + 1), columns)
    np.testing.assert_array_equal(
        graph.data.reshape(COUNT, K + 1), np.pad(expected.distances, [(0, 0), (1, 0)])
    )


@pytest.mark.parametrize(
    ("first", "second", "both"), [("int32", "int64", "int64"), ("int16", "int32", "int32")]
)
def test_ids_keep_the_type_that_they_were_ingested_in(rig, tmp_path, first, second, both):
    for id_type, first_id in ((first, 0), (second, 500)):
        table = rig.points(500, first_id)
        rig.client.ingest(both, table.set_column(0, "id", table["id"].cast(id_type)))
    result = rig.client.run(both, both, K, scores=True, regions=3)
    result.export(out := tmp_path / "out")
    for rows in (result.to_arrow(), result.outliers(5), pq.read_table(out), kestrel.outliers(out, 5)):
        assert str(rows["id"].type) == str(rows["neighbors"].type.value_type) == both
    found = result.to_numpy()
    assert found.ids.dtype == found.neighbors.dtype == both
    assert result.neighbors(found.ids[7]).neighbors == found.neighbors[7].tolist()
    rig.kestrel("verify", both)


def test_one_id_can_be_looked_up(rig, result, expected):
    for row in range(0, COUNT, 500):
        found = result.neighbors(expected.ids[row])
        assert found.neighbors == expected.neighbors[row].tolist()
        assert found.distances == expected.distances[row].tolist()
    shown = json.loads(rig.kestrel("neighbors", "nightly", expected.ids[7], "--json").stdout)
    assert shown["neighbors"] == expected.neighbors[7].tolist()
    for absent in (5, -1, 2**64):
        with pytest.raises(errors.NotFoundError, match=f"no point with id {absent}"):
            result.neighbors(absent)


def test_an_export_opens_in_pandas_polars_and_duckdb(rig, result, expected, tmp_path):
    out = tmp_path / "out"
    rig.kestrel("export", "nightly", out)
    report = json.loads((out / "_report.json").read_text())
    assert report.pop("checksums").keys() == {file.name for file in out.glob("*.parquet")}
    assert report.pop("report_checksum") and report == result.report
    point, want = int(expected.ids[7]), expected.neighbors[7].tolist()
    assert pd.read_parquet(out).set_index("id").loc[point, "neighbors"].tolist() == want
    assert pl.read_parquet(out / "*.parquet").filter(pl.col("id") == point)["neighbors"].to_list() == [want]
    assert duckdb.sql(f"select neighbors from '{out}/*.parquet' where id = {point}").fetchall() == [(want,)]
    assert rig.kestrel("export", "nightly", out, check=False).returncode == errors.ConflictError.exit_code


def test_the_read_only_credential_reads_and_changes_nothing(rig, result, expected):
    file = rig.cluster.dir / "read-only" / "cluster.toml"
    reader = kestrel.connect(file)
    assert_same(reader.result("nightly").to_numpy(), expected)
    assert reader.result("nightly").neighbors(expected.ids[0]) == result.neighbors(expected.ids[0])
    assert "verified" in rig.kestrel("verify", "nightly", "--cluster", file).stdout
    (batch,) = reader.batches("cards")
    for change in (lambda: reader.ingest("cards", rig.points(5)), lambda: reader.drop("cards", batch.name)):
        with pytest.raises(errors.AccessDeniedError):
            change()


def test_nothing_is_seen_before_the_commit_and_a_drop_does_not_reach_a_pin(rig, points, expected, tmp_path):
    old = rig.client.ingest("rolling", points.slice(0, 5000), batch="old")
    rig.client.ingest("rolling", points.slice(5000), batch="new")
    rig.arm("commit.before")
    rig.kestrel("run", "rolling", "--job", "pinned", "--k", K, "--detach")
    held = rig.caught("commit.before")
    for command in (
        ["export", "pinned", tmp_path / "out"],
        ["neighbors", "pinned", 2**63],
        ["verify", "pinned"],
    ):
        assert rig.kestrel(*command, check=False).returncode == errors.NotCommittedError.exit_code
    assert not list(tmp_path.iterdir())

    # A cancelled job keeps its pin, and its retry has to read every shard again.
    rig.client.cancel("pinned")
    held.unlink()
    spare = rig.client.ingest("rolling", rig.points(100), batch="unpinned")
    rig.client.drop("rolling", "old", "unpinned")
    rig.until(lambda: spare.folder not in rig.folders_on_disks())
    assert_same(rig.client.run("rolling", "pinned", K, same_batches=True).to_numpy(), expected)
    assert len(rig.client.run("rolling", "later", K)) == COUNT - 5000

    rig.until(lambda: old.folder not in rig.folders_on_disks())
    assert "since been dropped" in rig.kestrel("verify", "pinned", check=False).stderr
    rig.client.delete("later")
    rig.until(rig.is_settled)


def test_verify_runs_on_the_workers_and_catches_a_wrong_commit(rig, result):
    assert "1,0" in rig.kestrel("verify", "nightly").stdout
    # The same ids with other vectors, whose result is committed as if it were this dataset's.
    other = rig.points(COUNT, first_id=2**63).set_column(1, "vector", rig.points(COUNT)["vector"])
    rig.client.ingest("other", other)
    forged = rig.client.run("other", "forged", K).report
    inputs = {name: result.report[name] for name in ("dataset", "batches", "batch_folders")}
    rig.etcd.put(keys.report("forged"), manifest.pack(forged | inputs))
    wrong = rig.kestrel("verify", "forged", check=False)
    assert wrong.returncode == errors.WrongResultError.exit_code and "brute force finds" in wrong.stderr


@pytest.mark.parametrize("where", [[], ["--here"]], ids=["on the workers", "here"])
def test_verify_checks_the_digest_and_the_scores_of_a_commit(rig, result, where):
    job = f"scored{len(where)}"
    rig.client.ingest("twins", np.random.default_rng(0).integers(12, size=(3000, 2)))
    report = rig.client.run("twins", job, K + 15, regions=3, scores="scikit-learn").report
    assert "every score" in rig.kestrel("verify", job, *where).stdout
    for forged, message in (({"digest": "0" * 32}, "digest"), ({"scores": "combined"}, "the score of id")):
        rig.etcd.put(keys.report(job), manifest.pack(report | forged))
        wrong = rig.kestrel("verify", job, *where, check=False)
        assert wrong.returncode == errors.WrongResultError.exit_code and message in wrong.stderr


def test_reading_loads_no_ray(rig, result, tmp_path):
    script = """import kestrel, sys
result = kestrel.connect().result("nightly")
result.export(sys.argv[1]), result.neighbors(2**63), result.to_arrow()
assert "ray" not in sys.modules"""
    subprocess.run([sys.executable, "-c", script, tmp_path / "out"], env=rig.cluster.env, check=True)


def test_verify_outlives_a_node(start_rig):
    rig = start_rig(4, maintenance_seconds=1000)
    rig.client.ingest("cards", rig.points(COUNT))
    rig.client.run("cards", "nightly", K, regions=4)
    rig.arm("store.read", "crash")
    assert "verified" in rig.kestrel("verify", "nightly").stdout
    rig.caught("store.read")


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
@pytest.mark.parametrize("victim", ["reader", "verifier", "other"])
def test_verify_outlives_a_node_in_the_middle_of_its_join(start_rig, victim, blow):
    """Every node holds some of the join's temporary files, which have one copy."""
    rig = start_rig(4)
    rig.client.ingest("cards", rig.points(COUNT))
    rig.client.run("cards", "nightly", K, regions=8, scores=True)
    rig.arm("verify.before_read")
    verifying = rig.cluster.popen("verify", "nightly")
    held = rig.caught("verify.before_read")
    groups = {node["name"]: node["pid"] for node in rig.cluster.status()["nodes"]}
    reader = next(name for name, group in groups.items() if group == os.getpgid(int(held.suffix[1:])))
    verifier = rig.etcd.get(VERIFIER).value
    name = {"reader": reader, "verifier": verifier}.get(victim) or max(groups.keys() - {reader, verifier})
    assert any(file.startswith("verify-") for file in rig.on_disk(name))

    os.killpg(groups[name], blow)
    try:
        held.unlink()
        out, err = verifying.communicate(timeout=120)
    finally:
        if blow == signal.SIGSTOP:
            os.killpg(groups[name], signal.SIGCONT)
    assert verifying.returncode == 0 and "every score" in out, err
    if blow == signal.SIGKILL:
        rig.cluster.up(name)
    rig.until(lambda: not any(folder.startswith("verify-") for folder in rig.folders_on_disks()))


def test_the_other_copy_is_read_and_a_loss_is_named(start_rig, tmp_path):
    rig = start_rig(3, maintenance_seconds=1000)
    rig.client.ingest("cards", rig.points(COUNT))
    result = rig.client.run("cards", "nightly", K, regions=3)
    before, folder = result.to_numpy(), result.record.folder
    file = max(catalog.locate(rig.etcd, folder), key=lambda file: file.rows)
    result.export(tmp_path / "first")
    point = pq.read_table(tmp_path / "first" / file.name)["id"][0].as_py()
    row = result.neighbors(point)

    rig.cluster.kill(file.nodes[0])
    assert result.neighbors(point) == row
    assert_same(result.to_numpy(), before)
    rig.cluster.up(file.nodes[0])

    rig.flip_a_bit(file.nodes[0], file.path(folder))
    assert_same(rig.client.result("nightly").to_numpy(), before)
    assert rig.client.result("nightly").neighbors(point) == row

    rig.flip_a_bit(file.nodes[1], file.path(folder))
    lost = rig.kestrel("export", "nightly", tmp_path / "second", check=False)
    assert lost.returncode == errors.DataLostError.exit_code
    assert file.name in lost.stderr and "the result of job nightly" in lost.stderr
    assert not [path for path in tmp_path.iterdir() if "second" in path.name]
    with pytest.raises(errors.DataLostError):  # Not "no such id".
        rig.client.result("nightly").neighbors(point)


def test_readers_of_one_folder_do_not_wait_out_an_outage_one_after_another(start_rig, monkeypatch):
    rig, readers = start_rig(2), 12
    batch = rig.client.ingest("cards", rig.points(100))
    catalog_client = etcd.connect(rig.config)
    folder = SealedFolder(rig.config, catalog_client, batch.folder, "the batch", "ingest it again")
    rig.cluster.down()
    catalog_client.patience = 3
    look_up = mock.Mock(wraps=membership.members_and_failing)
    monkeypatch.setattr(membership, "members_and_failing", look_up)

    def read(_) -> None:
        with pytest.raises(errors.UnavailableError):
            folder.fetch(folder.files[0])

    list(in_parallel(read, range(readers), readers))
    assert 0 < look_up.call_count < readers / 2


def test_a_lookup_does_not_wait_out_a_silent_node_once_for_each_of_its_files(start_rig, monkeypatch):
    # The lease outlasts the test, so that the catalog goes on naming the nodes, as it does without a quorum.
    rig = start_rig(2, lease_seconds=3600)
    rig.client.ingest("cards", rig.points(COUNT))
    record = rig.client.run("cards", "nightly", K, regions=12).record
    catalog_client = etcd.connect(rig.config)
    folder = SealedFolder(rig.config, catalog_client, record.folder, "the result", "run it again")
    files = [file for file in folder.files if file.rows]
    catalog_client.patience = 1
    monkeypatch.setattr(folder, "_find_on", ask := mock.Mock(wraps=folder._find_on))
    groups = [rig.cluster.signal(node, signal.SIGSTOP) for node in rig.config.nodes]
    try:
        with pytest.raises(errors.UnavailableError):  # Not "no such id".
            folder.find_row(files, 7)
    finally:
        for group in groups:
            os.killpg(group, signal.SIGCONT)
    assert 0 < ask.call_count < len(files)
