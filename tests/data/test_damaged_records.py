"""A member of etcd with a flipped bit answers until it is found, so no one key may decide what a job reads or loses."""

import pytest
from kestrel import errors
from kestrel.cluster.etcd import Delete, Put
from kestrel.cluster.storage import datasets, keys

from tests.data.test_collection import outlasts_collection


@pytest.mark.parametrize("damaged", ["key", "revision", "pin"])
def test_no_job_leaves_out_a_batch_for_a_damaged_record(rig, damaged):
    rig.client.ingest(damaged, rig.points(100), batch="monday")
    rig.client.ingest(damaged, rig.points(100, 100), batch="tuesday")
    rig.arm("commit.before")  # The next job has to wait, with its batches pinned.
    rig.kestrel("run", damaged, "--job", f"{damaged}-ahead", "--k", 2, "--detach")
    held = rig.caught("commit.before")
    rig.kestrel("run", damaged, "--job", damaged, "--k", 2, "--detach")
    record = rig.etcd.get(keys.JOBS + damaged if damaged == "pin" else keys.batch(damaged, "tuesday"))
    rig.etcd.delete(record.key)
    if damaged != "key":  # The batch now seems to be later than the pin, or the pin earlier than its job.
        rig.etcd.put(record.key, record.value)
    held.unlink()

    with pytest.raises(errors.JobFailedError, match="etcd is damaged"):
        rig.client.run(damaged, damaged, k=2)


def test_a_damaged_name_of_a_field_does_not_change_a_jobs_metric(rig):
    rig.client.ingest("angles", rig.points(100), batch="b", metric="cosine")
    record = rig.etcd.get(keys.batch("angles", "b"))
    rig.etcd.put(record.key, {name.replace("metric", "Metric"): each for name, each in record.value.items()})
    with pytest.raises(errors.JobFailedError, match="etcd is damaged"):
        rig.client.run("angles", "angles", k=2)


def test_a_dataset_is_not_held_up_by_one_whose_name_begins_alike(rig):
    rig.client.ingest("cards", rig.points(100))
    rig.client.ingest("cards-2", rig.points(50))
    assert len(rig.client.run("cards", "cards", k=2)) == 100


@pytest.mark.parametrize("damaged", ["key", "value"])
def test_a_result_keeps_its_kept_columns_though_its_pin_is_damaged(rig, damaged):
    name, table = f"pin-{damaged}", rig.points(100)
    batch = rig.client.ingest(name, table.append_column("card", table["id"]), batch="b", keep=["card"])
    files, pin = rig.listed(batch.folder), keys.pin(name, name)
    rig.client.run(name, name, k=2)
    rig.client.drop(name, "b")
    rig.etcd.txn(then=[Delete(pin) if damaged == "key" else Put(pin, {"folders": [batch.folder.title()]})])
    datasets.purge_dropped(rig.etcd)

    assert outlasts_collection(rig, files)
    rig.kestrel("export", name, rig.folder / name)
    rig.client.delete(name)
    rig.until(lambda: batch.folder not in rig.folders_on_disks())
