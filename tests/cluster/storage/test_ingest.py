"""An acknowledgement means two copies and one record, whatever is retried or dies on the way."""

import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest
from kestrel import errors
from kestrel.cluster.catalog import catalog, keys
from kestrel.verify import brute_force


def shards(rig, dataset):
    return catalog.snapshot(rig.etcd, dataset).shards


def load(rig, dataset, copy):
    return Counter(shard.file.nodes[copy] for shard in shards(rig, dataset))


def test_a_small_batch_from_one_client_is_on_every_node_and_two_hosts(rig):
    rig.kestrel("ingest", "small", rig.parquet(12_000))
    assert load(rig, "small", 0) == load(rig, "small", 1) == dict.fromkeys(rig.config.nodes, 1)
    for shard in shards(rig, "small"):
        assert shard.file.rows == 2000
        assert len({rig.config.nodes[node].host for node in shard.file.nodes}) == 2
        assert all(rig.path(node, shard.file.path(shard.folder)).exists() for node in shard.file.nodes)


def test_slices_sent_at_once_fill_the_nodes_evenly(rig):
    with ThreadPoolExecutor(36) as pool:
        list(pool.map(lambda part: rig.client.ingest("slices", rig.points(1500, 1500 * part)), range(36)))
    assert load(rig, "slices", 0) == load(rig, "slices", 1) == dict.fromkeys(rig.config.nodes, 6)


def test_a_rolling_window_stays_spread(rig):
    for night in range(10):
        rig.client.ingest("window", rig.points(100, 100 * night), batch=f"night-{night}")
        if night >= 6:
            rig.client.drop("window", f"night-{night - 6}")
    assert [batch.name for batch in rig.client.batches("window")] == [f"night-{n}" for n in range(4, 10)]
    assert load(rig, "window", 0) == dict.fromkeys(rig.config.nodes, 1)


def test_the_same_points_are_one_batch_in_any_order_and_from_racing_clients(rig):
    earlier = rig.client.ingest("twins", rig.points(10, 5000))
    rig.arm("ingest.before_record")
    with rig.cluster.popen("ingest", "twins", rig.parquet(5000), "--json") as loser:
        held = rig.caught("ingest.before_record")
        winner = rig.client.ingest("twins", rig.points(5000).take(np.arange(5000)[::-1]), batch="named")
        held.unlink()
        told = json.loads(loser.communicate()[0])
    assert (told["name"], told["new"]) == ("named", False)
    assert [batch.folder for batch in rig.client.batches("twins")] == [earlier.folder, winner.folder]
    rig.until(
        lambda: (
            {name for name in rig.folders_on_disks() if "twins" in name} == {earlier.folder, winner.folder}
        )
    )


def test_what_does_not_fit_is_refused_and_changes_nothing(rig):
    first = rig.client.ingest("strict", rig.points(10), batch="monday")
    assert rig.client.ingest("strict", rig.points(10)) == first
    with pytest.raises(errors.ConflictError, match=r"monday .* holds other points"):
        rig.client.ingest("strict", rig.points(10, 10), batch="monday")
    with pytest.raises(errors.ConflictError, match="already batch monday"):
        rig.client.ingest("strict", rig.points(10), batch="tuesday")
    with pytest.raises(errors.InputError, match="has 8 dimensions and this input has 3"):
        rig.client.ingest("strict", rig.points(10, 10, dim=3))
    with pytest.raises(errors.InputError, match="NaN"):
        rig.client.ingest("strict", np.full((2, 8), np.nan, np.float32), ids=[20, 21])
    with pytest.raises(errors.InputError, match="cannot name a dataset"):
        rig.client.ingest("../strict", rig.points(10))
    with pytest.raises(errors.NotFoundError, match="no batch friday"):
        rig.client.drop("strict", "monday", "friday")
    assert [batch.name for batch in rig.client.batches("strict")] == ["monday"]


def test_a_dataset_goes_with_its_last_batch(rig):
    for part in range(45):  # More than one transaction can drop.
        rig.client.ingest("brief", rig.points(1, part))
    listed = json.loads(rig.kestrel("datasets", "--json").stdout)
    assert next(dataset for dataset in listed if dataset["name"] == "brief")["points"] == 45
    rig.kestrel("drop", "brief", "--all")
    assert rig.kestrel("batches", "brief", check=False).returncode == errors.NotFoundError.exit_code
    rig.until(lambda: not any("brief" in name for name in rig.folders_on_disks()))
    assert rig.client.ingest("brief", rig.points(5, dim=2)).dim == 2


@pytest.mark.parametrize(
    ("failpoint", "is_new"), [("ingest.before_record", True), ("ingest.after_record", False)]
)
def test_a_retry_after_the_client_died_adds_the_batch_once(rig, failpoint, is_new):
    dataset, path = f"retry-{is_new}", rig.parquet(7000)
    rig.arm(failpoint)
    with rig.cluster.popen("ingest", dataset, path) as client:
        held = rig.caught(failpoint)
        client.kill()
    held.unlink()
    assert json.loads(rig.kestrel("ingest", dataset, path, "--json").stdout)["new"] == is_new
    assert [batch.points for batch in rig.client.batches(dataset)] == [7000]


def test_an_ingest_in_flight_keeps_its_files_and_one_that_overslept_starts_again(rig):
    def folders():
        return {name for name in rig.folders_on_disks() if "sleepy" in name}

    rig.arm("ingest.before_record")
    with rig.cluster.popen("ingest", "sleepy", rig.parquet(7000)) as client:
        held, (folder,) = rig.caught("ingest.before_record"), folders()
        for node in rig.config.nodes:
            rig.wait_for_a_collection(node)
        assert folders() == {folder}
        rig.etcd.revoke(rig.etcd.get(keys.writing(folder)).lease)
        rig.until(lambda: not folders())
        held.unlink()
        assert client.wait() == 0
    assert len(rig.client.run("sleepy", "sleepy", k=2).to_arrow()) == 7000


def test_ingest_outlives_a_node_and_refuses_with_one_host(start_rig):
    rig = start_rig(3, repair_after_seconds=1000)
    # The node dies with a copy that it has not acknowledged, and perhaps others that it has.
    rig.arm("store.durable", "crash")
    rig.kestrel("ingest", "cards", rig.parquet(9000))
    up = rig.cluster.wait_for(
        lambda s: len(up := [n["name"] for n in s["nodes"] if n["state"] == "up"]) == 2 and up
    )
    assert all(sorted(nodes) == up for nodes in rig.listed().values())

    rig.kill(up[0])
    refused = rig.kestrel("ingest", "cards", rig.parquet(10, 9000), check=False)
    assert refused.returncode == errors.UnavailableError.exit_code and "two hosts" in refused.stderr
    assert len(rig.client.batches("cards")) == 1


def test_copies_lost_before_the_record_are_sent_again_and_a_lost_batch_is_not_acknowledged(start_rig):
    rig = start_rig(2, maintenance_seconds=1000)
    path = rig.parquet(10)

    def replace_every_disk():
        for node in rig.config.nodes:
            rig.kill(node)
            rig.cluster.wipe(node)
            rig.cluster.up(node)

    rig.arm("ingest.before_record")
    with rig.cluster.popen("ingest", "cards", path) as client:
        held = rig.caught("ingest.before_record")
        replace_every_disk()
        held.unlink()
        assert client.wait() == 0
    assert rig.is_settled()
    replace_every_disk()
    with pytest.raises(errors.DataLostError, match="kestrel drop cards"):
        rig.client.ingest("cards", rig.points(10).take(list(range(10))[::-1]))  # These make other files.
    rig.client.ingest("cards", path)
    ((name, nodes),) = rig.listed().items()
    assert sorted(node for node in nodes if rig.path(node, name).exists()) == ["node0", "node1"]


def test_a_full_disk_is_passed_over_and_all_full_is_an_error(rig):
    rig.arm("store.write", "enospc")
    rig.client.ingest("tight", rig.points(9000))
    rig.caught("store.write").unlink()
    armed = rig.arm("store.write", "always enospc")
    try:
        with pytest.raises(errors.StorageError, match="disk is full"):
            rig.client.ingest("tight", rig.points(9000, 9000))
    finally:
        armed.unlink()
    assert [batch.points for batch in rig.client.batches("tight")] == [9000]


def test_a_dataset_keeps_its_metric_for_its_jobs_and_refuses_another(rig):
    rig.kestrel("ingest", "angles", rig.parquet(2000), "--metric", "cosine")
    rig.client.ingest("angles", rig.points(1000, 2000), metric="cosine")
    with pytest.raises(errors.InputError, match="has the metric cosine, not euclidean"):
        rig.client.ingest("angles", rig.points(10, 3000))
    found = rig.client.run("angles", "angles", k=5, regions=4).to_numpy()
    vectors = np.vstack(
        [np.vstack(rig.points(*rows)["vector"].to_numpy()) for rows in ((2000, 0), (1000, 2000))]
    )
    neighbors, distances = brute_force.neighbors(found.ids, vectors, 5, range(3000), metric="cosine")
    assert np.array_equal(found.neighbors, neighbors) and np.array_equal(found.distances, distances)
    rig.kestrel("verify", "angles")
    rig.client.delete("angles")


def test_a_pandas_index_from_zero_gives_the_same_ids_in_a_frame_and_in_its_table(rig):
    frame = rig.points(100).to_pandas().drop(columns="id").rename_axis("id")
    rig.client.ingest("indexed", pa.table(frame))
    assert rig.client.run("indexed", "indexed", k=2).to_numpy().ids.tolist() == list(range(100))
