"""A result that is out of date stays until one commit replaces it, and nothing is deleted by its name alone."""

from types import SimpleNamespace

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import _native, errors
from kestrel.cluster.catalog import keys, records
from kestrel.cluster.etcd import connect
from kestrel.cluster.jobs import expiry, starting
from kestrel.core.options import JobOptions


def add(rig, dataset: str, batch: str, first_id: int) -> None:
    rows = rig.points(100, first_id)
    rig.client.ingest(dataset, rows.append_column("card", rows["id"]), batch=batch, keep="card")


def out_of_date(rig, name: str, first_late_id: int = 100):
    add(rig, name, "first", 0)
    result = rig.client.run(name, name)
    add(rig, name, "late", first_late_id)
    return result


def states(rig, dataset: str) -> dict[str, str]:
    return {job["id"]: job["state"] for job in rig.client.jobs() if job["dataset"] == dataset}


def held_replacement(rig, name: str):
    rig.arm("commit.before")
    rig.kestrel("run", name, f"--job={name}", "--afresh", "--detach")
    return rig.caught("commit.before")


def test_readers_have_the_old_result_until_the_new_one_commits(rig):
    old = out_of_date(rig, "swapped")
    held = held_replacement(rig, "swapped")
    assert len(rig.client.result("swapped").to_arrow()) == 100
    held.unlink()
    assert len(rig.client.run("swapped", "swapped").to_arrow()) == 200
    assert states(rig, "swapped") == {"swapped": "committed"}
    assert [pin.key for pin in rig.etcd.list(keys.pin("swapped"))] == [keys.pin("swapped", "swapped")]
    with pytest.raises(errors.UnavailableError, match="replaced"):
        old.to_arrow()
    with pytest.raises(errors.NotFoundError, match="another result"):
        old.to_arrow()
    rig.until(lambda: old.record.folder not in rig.folders_on_disks())


def test_the_result_stays_if_the_new_job_fails_or_cannot_run(rig):
    rows = out_of_date(rig, "failing", first_late_id=99).to_arrow()
    with pytest.raises(errors.JobFailedError, match=r"id 99 appears.*keeps its earlier result"):
        rig.client.run("failing", "failing", afresh=True)
    assert rig.client.run("failing", "failing").to_arrow() == rows
    rig.client.drop("failing", "first", "late")
    with pytest.raises(errors.NotFoundError, match="no dataset"):
        rig.client.run("failing", "failing", afresh=True)
    assert rig.client.result("failing").to_arrow() == rows
    rig.client.delete("failing")
    assert not states(rig, "failing") and not rig.etcd.list(keys.pin("failing"))


def test_a_failure_that_nobody_followed_shows_in_the_jobs_and_to_the_next_afresh(rig):
    old = out_of_date(rig, "unseen", first_late_id=99)
    rig.kestrel("run", "unseen", "--job=unseen", "--afresh", "--detach")
    rig.until(lambda: states(rig, "unseen").get("unseen@again") == "failed")
    assert rig.client.run("unseen", "unseen").record == old.record
    assert states(rig, "unseen") == {"unseen": "committed", "unseen@again": "failed"}
    with pytest.raises(errors.JobFailedError, match="keeps its earlier result"):
        rig.client.run("unseen", "unseen", afresh=True)


def test_a_replacement_is_cancelled_by_its_jobs_id_and_given_up_once_the_batches_are_as_before(rig):
    old = out_of_date(rig, "undone")
    held = held_replacement(rig, "undone")
    rig.client.cancel("undone")
    held.unlink()
    assert states(rig, "undone") == {"undone": "committed", "undone@again": "cancelled"}
    held = held_replacement(rig, "undone")
    rig.client.drop("undone", "late")
    assert rig.client.run("undone", "undone", afresh=True).record == old.record
    held.unlink()
    assert states(rig, "undone") == {"undone": "committed"}


def start_afresh(rig, name: str, at_first_write):
    """Starts the job by a client that calls `at_first_write` with that request, before it sends it."""
    etcd, pending = connect(rig.config), [at_first_write]
    real = etcd.client

    def txn(when, then, otherwise):
        if pending and any(verb in ("put", "delete") for verb, *_ in then):
            pending.pop()(when, then, otherwise)
        return real.txn(when, then, otherwise)

    methods = {each: getattr(real, each) for each in dir(real) if not each.startswith("_")}
    etcd.client = SimpleNamespace(**methods | {"txn": txn})
    return starting.start(
        rig.config.store_client(), etcd, starting.Request(name, name, JobOptions(), afresh=True)
    )


def test_a_client_that_is_overtaken_keeps_what_the_other_committed(rig):
    out_of_date(rig, "raced")
    committed = []
    job = start_afresh(
        rig, "raced", lambda *_: committed.append(rig.client.run("raced", "raced", afresh=True))
    )
    assert (job.state, job.folder) == (records.COMMITTED, committed[0].record.folder)


@pytest.mark.parametrize("job", ["delayed", "held-up@again"])
def test_a_submission_that_arrives_after_its_repetition_was_deleted_queues_nothing(rig, job):
    name, delayed = job.removesuffix("@again"), []
    add(rig, name, "first", 0) if name == job else out_of_date(rig, name)

    def delay(*request):
        delayed.append(request)
        raise _native.EtcdError("unknown", "the member is stuck")

    rig.arm("commit.before")
    assert start_afresh(rig, name, delay).id == job
    held = rig.caught("commit.before")
    rig.client.delete(job)
    rig.etcd.client.txn(*delayed[0])
    found = states(rig, name)
    held.unlink()
    assert job not in found


def test_a_job_of_some_days_outlasts_later_days_and_the_expiry_of_its_oldest(rig):
    for day in (1, 2, 3, 4):
        add(rig, "days", f"2026-03-0{day}", 100 * day)
    add(rig, "days", "reference", 0)

    def run(since: str):
        return rig.client.run("days", "days", afresh=True, since=since, until="2026-03-03")

    first = run("2026-03-02")
    assert first.report["batches"] == ["2026-03-02", "2026-03-03", "reference"]
    with pytest.raises(errors.ConflictError, match="other days"):
        rig.client.run("days", "days", since="2026-03-04")
    rig.client.expire("days", batches_before="2026-03-03")
    assert run("2026-03-03").record == first.record
    rig.client.drop("days", "2026-03-03")
    add(rig, "days", "2026-03-03", 1000)
    assert run("2026-03-03").neighbors(1000)


def test_a_batch_whose_date_was_mistyped_does_not_let_expire_drop_all_others(rig):
    for number, day in enumerate(("2026-01-01", "2206-01-02", "2206-01-03")):
        add(rig, "mistyped", day, 1000 * number)
    with pytest.raises(errors.InputError, match="2206-01-02"):
        rig.client.expire("mistyped", batches_before="2026-03-01")
    assert len(rig.client.batches("mistyped")) == 3
    rig.client.expire(
        "mistyped", batches_before="2206-01-03"
    )  # Days in a row are no slip, whatever the clock says.


def test_expire_deletes_no_job_that_has_taken_an_old_ones_id_and_empties_no_dataset_unasked(rig):
    add(rig, "old", "2026-01-01", 0)
    add(rig, "other", "first", 0)
    for job in ("2026-01-01", "2026-01-02"):
        rig.client.run("old", job)
    with pytest.raises(errors.InputError, match="--allow-empty"):
        rig.client.expire("old", batches_before="2026-03-01", jobs_before="2026-03-01")
    assert len(states(rig, "old")) == 2 and rig.client.batches("old")

    steps = expiry.expire(rig.etcd, "old", None, "2026-03-01")
    assert next(steps) == "deleted job 2026-01-01"
    rig.client.delete("2026-01-02")
    rig.client.run("other", "2026-01-02")
    assert not list(steps) and rig.client.result("2026-01-02")


@pytest.mark.parametrize("ids", ["integers", "keys", "rows"])
def test_an_export_scores_late_points_only_against_the_points_of_its_job(rig, tmp_path, ids):
    def feeds(shift: float) -> list:
        paths = [tmp_path / f"{day}.{'npy' if ids == 'rows' else 'parquet'}" for day in range(2)]
        for day, path in enumerate(paths):
            vectors = np.random.default_rng(day).integers(1000, size=(100, 8)).astype(np.float32) + shift
            names = [f"t{row}" if ids == "keys" else row for row in range(100 * day, 100 * day + 100)]
            if ids == "rows":
                np.save(path, vectors)
            else:
                pq.write_table(pa.table({"id": names, "vector": list(vectors)}), path)
        return paths

    for day, path in enumerate(feeds(0)):
        rig.kestrel("ingest", ids, path, *[f"--first-id={100 * day}"] * (ids == "rows"))
    (job := rig.client.run(ids, ids, scores=True)).export(out := tmp_path / "out")
    late = np.ones((2, 8), np.float32)
    assert kestrel.score(out, late, points=feeds(0)) == job.score(late)
    with pytest.raises(errors.InputError, match="not those"):
        kestrel.score(out, late, points=feeds(1))


@pytest.mark.parametrize("has_result", [False, True])
@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_refused_afresh_leaves_the_job_and_its_replacement_as_they_were(rig, has_result, is_stopped):
    name = f"refused-{has_result:d}{is_stopped:d}"
    out_of_date(rig, name) if has_result else add(rig, name, "first", 0)
    held = held_replacement(rig, name)
    if is_stopped:
        rig.client.cancel(name)
    add(rig, name, "later", 500)

    def stored():
        return [rig.etcd.list(prefix) for prefix in (records.JOBS + name, keys.pin(name))]

    before = stored()
    try:
        for pattern, refusal in (("todya", errors.NotFoundError), ("*", errors.InputError)):
            with pytest.raises(refusal, match="--queries-batch"):
                rig.client.run(name, name, afresh=True, queries_batch=pattern)
            assert stored() == before
    finally:
        held.unlink()
    assert len(rig.client.run(name, name, afresh=True, queries_batch="later").to_arrow()) == 100


def test_a_job_of_some_days_does_not_answer_for_all(rig):
    for day in (1, 2):
        add(rig, "march", f"2026-03-0{day}", 100 * day)
    first = rig.client.run("march", "march", since="2026-03-02")
    with pytest.raises(errors.ConflictError, match=r"other days \(since 2026-03-02\)"):
        rig.client.run("march", "march")
    assert rig.client.run("march", "march", since="2026-03-02").record == first.record
    assert len(rig.client.run("march", "march", afresh=True).to_arrow()) == 200
