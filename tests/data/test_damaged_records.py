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


def test_no_listing_leaves_out_a_batch_for_a_damaged_record(start_rig):
    rig = start_rig(2)
    for dataset, batch, first_id in (("cards", "monday", 0), ("cards", "tuesday", 100), ("cards-2", "b", 0)):
        rig.client.ingest(dataset, rig.points(100, first_id), batch=batch)
    rig.client.drop("cards-2", "b")
    assert [dataset.points for dataset in rig.client.datasets()] == [200]

    for batch in ("tuesday", "monday"):  # Nor may the dataset seem to be gone.
        rig.etcd.delete(keys.batch("cards", batch))
        for listing in (rig.client.datasets, lambda: rig.client.batches("cards")):
            with pytest.raises(errors.UnavailableError, match="etcd is damaged"):
                listing()


def test_a_job_that_has_lost_its_pin_does_not_take_other_batches(rig):
    rig.client.ingest("unpinned", rig.points(100), batch="monday")
    rig.arm("commit.before")
    rig.kestrel("run", "unpinned", "--job", "unpinned", "--k", 2, "--detach")
    held = rig.caught("commit.before")
    rig.kestrel("cancel", "unpinned")
    held.unlink()
    rig.client.ingest("unpinned", rig.points(100, 100), batch="tuesday")
    rig.etcd.delete(keys.pin("unpinned", "unpinned"))

    with pytest.raises(errors.JobFailedError, match="etcd is damaged"):
        rig.client.run("unpinned", "unpinned", k=2)
    rig.client.delete("unpinned")
    assert len(rig.client.run("unpinned", "unpinned", k=2)) == 200


def test_a_damaged_report_keeps_its_datasets_kept_columns_and_holds_up_nothing_else(rig):
    table, files = rig.points(100), {}
    for name in ("report-a", "report-b"):
        batch = rig.client.ingest(name, table.append_column("card", table["id"]), batch="b", keep=["card"])
        files[name] = rig.listed(batch.folder)
    rig.client.run("report-a", "report-a", k=2)
    rig.etcd.txn(then=[Put(keys.report("report-a"), "garbled"), Delete(keys.pin("report-a", "report-a"))])
    for name in files:
        rig.client.drop(name, "b")
    datasets.purge_dropped(rig.etcd)

    assert not rig.listed("batch-report-b")
    assert outlasts_collection(rig, files["report-a"])
    rig.client.delete("report-a")
    rig.until(lambda: not rig.listed("batch-report-a"))
