"""A member of etcd with a flipped bit answers until it is found, so no one key may decide what a job reads or loses."""

from types import SimpleNamespace

import pytest
from kestrel import errors
from kestrel.cluster.catalog import catalog, keys, pins, records
from kestrel.cluster.etcd import Delete, Modified, Put, connect
from kestrel.cluster.jobs import client
from kestrel.core.options import JobOptions

from tests.cluster.repair.test_collection import migrate_again, outlasts_collection
from tests.cluster.restore.test_own_etcd_restore import OwnEtcd, start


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


def cancelled_job(rig, dataset: str, job: str = "") -> None:
    """Leaves a job, by default named like its dataset, that reads the batches of now when it is run again."""
    rig.arm("commit.before")
    rig.kestrel("run", dataset, "--job", job or dataset, "--k", 2, "--detach")
    held = rig.caught("commit.before")
    rig.kestrel("cancel", job or dataset)
    held.unlink()


@pytest.mark.parametrize("damaged", ["metric", "added-up", "added-down", "pin-up"])
def test_a_job_reads_a_dropped_batch_as_it_pinned_it_or_fails(rig, damaged):
    monday = rig.client.ingest(damaged, rig.points(100), batch="monday", metric="cosine")
    rig.client.ingest(damaged, rig.points(50, 200), batch="monday-night", metric="cosine")
    cancelled_job(rig, damaged)
    tuesday = rig.client.ingest(damaged, rig.points(50, 100), batch="tuesday", metric="cosine")
    pin = rig.etcd.get(keys.pin(damaged, damaged))
    if damaged == "pin-up":
        rig.etcd.delete(pin.key)
        rig.etcd.put(pin.key, pin.value)
    elif (
        damaged == "added-down"
    ):  # Written as a drop would write it, in one step, since nothing holds this batch.
        record = rig.etcd.get(keys.batch(damaged, "tuesday"))
        dropped = Put(keys.dropped(damaged, tuesday.folder), record.value | {"added": 1})
        rig.etcd.txn(then=[Delete(record.key), dropped])
    else:
        rig.client.drop(damaged, "monday")
        record = rig.etcd.get(keys.dropped(damaged, monday.folder))
        garbled = {name.replace("metric", "Metric"): each for name, each in record.value.items()}
        rig.etcd.put(record.key, garbled if damaged == "metric" else record.value | {"added": 2**40})

    with pytest.raises(errors.JobFailedError, match="etcd is damaged"):
        rig.client.run(damaged, damaged, k=2, same_batches=True)


def test_no_job_leaves_out_a_batch_whose_drop_seems_earlier_than_its_pin(rig):
    monday = rig.client.ingest("early-drop", rig.points(100), batch="monday")
    rig.client.ingest("early-drop", rig.points(50, 100), batch="tuesday")
    cancelled_job(rig, "early-drop", "holds-monday")
    # A key that is there already keeps the revision that created it when the drop writes it.
    rig.etcd.put(keys.dropped("early-drop", monday.folder), rig.client.batches("early-drop")[0].encode())
    cancelled_job(rig, "early-drop")
    rig.client.drop("early-drop", "monday")

    with pytest.raises(errors.JobFailedError, match="etcd is damaged"):
        rig.client.run("early-drop", "early-drop", k=2, same_batches=True)


def test_no_job_takes_a_later_batch_that_seems_earlier_than_its_pin(rig):
    rig.client.ingest("early-add", rig.points(100), batch="monday")
    rig.client.ingest("early-add", rig.points(50, 100), batch="tuesday")
    cancelled_job(rig, "early-add")
    rig.client.ingest("early-add", rig.points(50, 200), batch="wednesday")
    # Wednesday's record moves to a key that was created before the pin. Tuesday's batch is dropped to make room.
    tuesday, later = rig.client.batches("early-add")[1], rig.etcd.get(keys.batch("early-add", "wednesday"))
    moved = [Delete(later.key), Put(keys.batch("early-add", "tuesday"), later.value)]
    rig.etcd.txn(then=[*moved, Put(keys.dropped("early-add", tuesday.folder), tuesday.encode())])

    with pytest.raises(errors.JobFailedError, match="etcd is damaged"):
        rig.client.run("early-add", "early-add", k=2, same_batches=True)


def test_a_purge_that_meets_a_damaged_record_spares_a_batch_that_a_job_has_pinned(rig):
    """The damaged member is replaced, but a purge has gone through the log, and nothing would show it."""
    monday = rig.client.ingest("spared", rig.points(100), batch="monday")
    rig.client.ingest("spared", rig.points(50, 100), batch="tuesday")
    cancelled_job(rig, "spared")
    rig.client.drop("spared", "monday")
    record = rig.etcd.get(keys.dropped("spared", monday.folder))
    damage = rig.etcd.txn(then=[Put(record.key, record.value | {"added": 2**40})])
    pins.purge_dropped(rig.etcd)
    rig.etcd.txn([Modified(record.key, damage.revision)], [Put(record.key, record.value)])

    assert len(rig.client.run("spared", "spared", k=2, same_batches=True)) == 150
    rig.until(lambda: monday.folder not in rig.folders_on_disks())


def purge_with_damage(rig, key: str, changes: dict) -> None:
    """The damage is then gone, as when its member is replaced, unless the purge has deleted the record."""
    record = rig.etcd.get(key)
    damage = rig.etcd.txn(then=[Put(key, record.value | changes)])
    pins.purge_dropped(rig.etcd)
    rig.etcd.txn([Modified(key, damage.revision)], [Put(key, record.value)])


def test_a_purge_spares_the_batches_of_a_renewed_pin_and_no_others(rig):
    monday = rig.client.ingest("renewed", rig.points(100), batch="monday")
    cancelled_job(rig, "renewed")
    rig.etcd.txn(then=records.find(rig.etcd, "renewed").failure("as after a restore", unpins=True))
    tuesday = rig.client.ingest("renewed", rig.points(50, 100), batch="tuesday")
    rig.client.ingest("renewed", rig.points(20, 200), batch="wednesday")
    cancelled_job(rig, "renewed", "holds-on")  # So that Monday's batch is still there at the renewal.
    rig.client.drop("renewed", "monday")
    cancelled_job(rig, "renewed")
    rig.client.delete("holds-on")
    rig.client.drop("renewed", "tuesday")
    purge_with_damage(rig, keys.dropped("renewed", tuesday.folder), {"added": 2**40})
    is_monday_kept = bool(rig.listed(monday.folder))

    assert len(rig.client.run("renewed", "renewed", k=2, same_batches=True)) == 70
    assert not is_monday_kept


def test_a_purge_that_reads_a_damaged_name_of_a_folder_stops_no_later_job(rig):
    table = rig.points(100)
    table = table.append_column("card", table["id"])
    monday = rig.client.ingest("misnamed", table[:50], batch="monday", keep=["card"])
    rig.client.ingest("misnamed", table[50:], batch="tuesday", keep=["card"])
    rig.client.run("misnamed", "misnamed", k=2)
    rig.client.drop("misnamed", "monday")
    purge_with_damage(rig, keys.dropped("misnamed", monday.folder), {"folder": monday.folder[:-1] + "g"})

    assert len(rig.client.run("misnamed", "misnamed-later", k=2)) == 50


def test_a_drop_does_not_hide_the_damaged_name_of_a_field(rig):
    rig.client.ingest("hidden", rig.points(100), batch="b", metric="cosine")
    cancelled_job(rig, "hidden")
    record = rig.etcd.get(keys.batch("hidden", "b"))
    rig.etcd.put(record.key, {name.replace("metric", "Metric"): each for name, each in record.value.items()})
    rig.client.drop("hidden", "b")
    with pytest.raises(errors.JobFailedError, match="etcd is damaged"):
        rig.client.run("hidden", "hidden", k=2, same_batches=True)


def test_a_job_whose_k_is_damaged_does_not_commit(rig):
    rig.client.ingest("other-k", rig.points(100))
    rig.arm("commit.before")  # The next job has to wait.
    rig.kestrel("run", "other-k", "--job", "other-k-ahead", "--k", 2, "--detach")
    held = rig.caught("commit.before")
    rig.kestrel("run", "other-k", "--job", "other-k", "--k", 3, "--detach")
    record = rig.etcd.get(keys.JOBS + "other-k")
    rig.etcd.put(record.key, record.value | {"options": record.value["options"] | {"k": 2}})
    held.unlink()
    rig.until(lambda: not records.find(rig.etcd, "other-k").is_active)
    assert "etcd is damaged" in (records.find(rig.etcd, "other-k").error or "")


@pytest.mark.parametrize("damaged", ["k", "metric"])
def test_a_job_is_not_taken_up_again_with_a_damaged_specification(rig, damaged):
    name = f"spec-{damaged}"
    rig.client.ingest(name, rig.points(100), metric="cosine")
    held = rig.arm("task.route.start", "always hold")
    rig.kestrel("run", name, "--job", name, "--k", 3, "--detach")
    rig.until(lambda: records.find(rig.etcd, name).spec)
    job = records.find(rig.etcd, name)
    spec = {each.replace("metric", "Metric"): value for each, value in job.spec.items()}
    # Any write of its record has the coordinator take a job up again.
    rig.etcd.txn(then=[job.put(spec=spec if damaged == "metric" else job.spec | {"k": 2})])
    held.unlink()
    rig.until(lambda: not records.find(rig.etcd, name).is_active)
    assert "etcd is damaged" in (records.find(rig.etcd, name).error or "")

    report = rig.client.run(name, name, k=3).report
    assert (report["k"], report["metric"]) == (3, "cosine")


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
    pins.purge_dropped(rig.etcd)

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
    cancelled_job(rig, "unpinned")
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
    pins.purge_dropped(rig.etcd)

    assert not rig.listed("batch-report-b")
    assert outlasts_collection(rig, files["report-a"])
    rig.client.delete("report-a")
    rig.until(lambda: not rig.listed("batch-report-a"))


def is_refused_or_gives(rig, job: str, points: int, k: int) -> bool:
    """Waits for a job that is queued, and looks at its result if it has one."""
    rig.until(lambda: not records.find(rig.etcd, job).is_active)
    summary = records.find(rig.etcd, job).summary
    return not summary or (summary["points"], summary["k"]) == (points, k)


def queue_behind_another(rig, dataset: str, k: int):
    """Leaves a job named like its dataset, which starts once the path that is returned is unlinked."""
    rig.arm("commit.before")
    rig.kestrel("run", dataset, "--job", f"{dataset}-ahead", "--k", 2, "--detach")
    held = rig.caught("commit.before")
    rig.kestrel("run", dataset, "--job", dataset, "--k", k, "--detach")
    return held


def test_no_job_leaves_out_a_batch_for_two_damaged_revisions(rig):
    rig.client.ingest("two-revisions", rig.points(100), batch="monday")
    tuesday = rig.client.ingest("two-revisions", rig.points(50, 100), batch="tuesday")
    held = queue_behind_another(rig, "two-revisions", k=2)
    both = [
        rig.etcd.get(key) for key in (keys.batch("two-revisions", "tuesday"), keys.manifest(tuesday.folder))
    ]
    rig.etcd.txn(then=[Delete(entry.key) for entry in both])
    rig.etcd.txn(then=[Put(entry.key, entry.value) for entry in both])
    held.unlink()
    assert is_refused_or_gives(rig, "two-revisions", points=150, k=2)


def test_no_job_leaves_out_a_batch_of_which_nothing_is_left(rig):
    """As after a purge that believed two damaged revisions."""
    rig.client.ingest("traceless", rig.points(100), batch="monday")
    tuesday = rig.client.ingest("traceless", rig.points(50, 100), batch="tuesday")
    cancelled_job(rig, "traceless")
    rig.etcd.txn(then=[Delete(keys.batch("traceless", "tuesday")), *catalog.discard_folder(tuesday.folder)])
    with pytest.raises(errors.JobFailedError, match="etcd is damaged"):
        rig.client.run("traceless", "traceless", k=2)


def test_no_job_takes_a_later_batch_whose_revisions_all_seem_earlier(rig):
    rig.client.ingest("all-early", rig.points(100), batch="monday")
    cancelled_job(rig, "all-early")
    pin, job = (rig.etcd.get(key) for key in (keys.pin("all-early", "all-early"), keys.JOBS + "all-early"))
    rig.client.ingest("all-early", rig.points(50, 100), batch="tuesday")
    # No revision can be set back by a write, so those of the job and its pin move forward.
    rig.etcd.txn(then=[Delete(pin.key), Delete(job.key)])
    rig.etcd.txn(then=[Put(pin.key, pin.value), Put(job.key, job.value)])
    with pytest.raises(errors.JobFailedError, match="etcd is damaged"):
        rig.client.run("all-early", "all-early", k=2)


def interrupted(rig, by, times: int = 1):
    """A client whose first write, or so many, is sent just after `by` has run."""
    etcd, pending = connect(rig.config, patience=120), [by] * times
    send = etcd.client.txn

    def txn(when, then, otherwise):
        if pending and any(verb == "put" for verb, *_ in then):
            pending.pop()()
        return send(when, then, otherwise)

    etcd.client = SimpleNamespace(txn=txn)
    return etcd


@pytest.mark.parametrize(("change", "points"), [("ingest", 170), ("drop", 100)])
def test_a_change_during_a_submission_is_not_taken_for_damage(rig, change, points):
    name = f"during-{change}"
    rig.client.ingest(name, rig.points(100), batch="monday")
    rig.client.ingest(name, rig.points(50, 100), batch="tuesday")

    def change_it() -> None:
        if change == "ingest":
            rig.client.ingest(name, rig.points(20, 200), batch="wednesday")
        else:
            rig.client.drop(name, "tuesday")
            pins.purge_dropped(rig.etcd)

    client.submit(interrupted(rig, change_it), name, name, JobOptions(k=2))
    rig.until(lambda: not records.find(rig.etcd, name).is_active)
    job = records.find(rig.etcd, name)
    assert (job.error or job.summary["points"]) == points


def test_ingests_that_never_pause_do_not_starve_a_submission(rig):
    added = [rig.client.ingest("storm", rig.points(10))]

    def ingest_one_more() -> None:
        added.append(rig.client.ingest("storm", rig.points(10, 10 * len(added))))

    client.submit(interrupted(rig, ingest_one_more, times=20), "storm", "storm", JobOptions(k=2))
    assert len(added) <= 20, "it had to wait for the last of them"
    rig.client.ingest("storm", rig.points(10, 1000))
    assert len(rig.client.run("storm", "storm", k=2)) == 10 * len(added)


def test_a_submission_whose_conditions_never_hold_ends(rig):
    rig.client.ingest("headless", rig.points(100))
    rig.etcd.delete(keys.dataset("headless"))
    tries = []

    def count() -> None:
        tries.append(None)
        assert len(tries) < 500

    with pytest.raises(errors.UnavailableError, match="try again"):
        client.submit(interrupted(rig, count, times=500), "headless", "headless", JobOptions(k=2))


@pytest.fixture
def one_member(tmp_path):
    yield (server := OwnEtcd(tmp_path))
    server.stop()


def test_a_job_that_an_earlier_release_queued_does_not_commit_with_a_damaged_k(
    one_member, start_cluster, tmp_path
):
    rig = start(one_member, start_cluster, tmp_path, 2)
    rig.client.ingest("earlier-k", rig.points(100))
    held = queue_behind_another(rig, "earlier-k", k=3)
    record = rig.etcd.get(keys.JOBS + "earlier-k")
    damaged = record.value | {"options": record.value["options"] | {"k": 2}}
    rig.etcd.txn(then=[Put(keys.pin("earlier-k", "earlier-k"), {}), Put(record.key, damaged)])
    migrate_again(rig)
    held.unlink()
    assert is_refused_or_gives(rig, "earlier-k", points=100, k=3)

    assert "the same command runs it" in records.find(rig.etcd, "earlier-k").error
    with pytest.raises(errors.ConflictError, match="k 2, not 3.*`kestrel delete earlier-k`"):
        rig.client.run("earlier-k", "earlier-k", k=3)
    rig.client.delete("earlier-k")
    assert rig.client.run("earlier-k", "earlier-k", k=3).report["k"] == 3
