"""After a restore, `adopt --all` brings back what was there, in its order, and nothing that had been removed."""

import shlex
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.manifest import Batch, Manifest
from kestrel.cluster.restore import adoption_order, copied_files
from kestrel.errors import ConflictError

from tests.cluster.restore.test_across_a_restore import restore
from tests.cluster.restore.test_order_of_orphans import out_of_sight
from tests.files import find_files

DAYS = ["mon", "tue", "wed", "thu", "fri", "sat"]


def features(first_id: int, order: str) -> pa.Table:
    values = dict(zip("abc", np.random.default_rng(first_id).random((3, 20), np.float32), strict=True))
    return pa.table({"id": np.arange(20) + first_id} | {name: values[name] for name in order})


def signed(rig) -> pa.Table:
    ids = np.random.default_rng(0).permutation(5000).astype(np.int32) - 50
    return rig.points(5000).set_column(0, "id", [ids]).append_column("card", [ids % 7])


def notes(rig, name: str) -> list:
    return list(rig.cluster.dir.glob(f"node*/labels/{name}"))


@pytest.fixture(scope="module")
def story(start_module_rig):
    """Each dataset has a story of its own. One node is down for the last removals, and so keeps their files."""
    rig = start_module_rig(3, repair_after_seconds=1000)
    client, ingest = rig.client, rig.client.ingest

    def with_amounts(first_id: int, kind: type) -> pa.Table:
        return rig.points(20, first_id).append_column("amount", [np.arange(20, dtype=kind)])

    ingest("wider", with_amounts(0, np.int32), keep="amount")
    revived = [ingest(name, with_amounts(0, np.int32), batch="b", keep="amount") for name in ("gone", "held")]
    client.run("held", "held", 2)
    ingest("jobs", rig.points(20))
    hold = rig.arm("task.route.start", "always hold")
    rig.kestrel("run", "wider", "--job=stopped", "--k=2", "--detach")
    client.cancel("stopped")
    hold.unlink()
    rig.kestrel("backup", rig.folder / "backup")

    for number, day in enumerate(DAYS[:-1]):
        ingest("days", rig.points(20, 10 * number), batch=day)
    ingest("wider", with_amounts(20, np.int64), keep="amount")
    ingest("named", features(0, "abc"))
    angles = ingest("angles", features(0, "bca"), metric="cosine").folder
    copied = ingest("signs", signed(rig), keep="card").folder
    client.drop("gone", "b"), client.drop("held", "b")
    deleted = client.run("jobs", "deleted", 2, regions=1).record.folder
    rig.until(
        lambda: len(notes(rig, f"{deleted}.sealed")) >= 2 and revived[0].folder not in rig.folders_on_disks()
    )
    rig.kill(max(set(next(iter(rig.listed(deleted).values()))) - {client.jobs()[-1]["coordinator"]}))
    client.delete("deleted")
    rig.until(lambda: len(find_files(rig.cluster.dir, f"node*/files/{deleted}")) == 1)
    rig.arm("commit.before")
    rig.kestrel("run", "jobs", "--job=uncommitted", "--k=2", "--detach")
    held = rig.caught("commit.before")
    restore(rig, nodes=0)
    held.unlink(missing_ok=True)
    rig.cluster.up()
    rig.until(lambda: not rig.etcd.list(keys.UNHEARD))

    ingest = client.ingest
    ingest("days", rig.points(20, 50), batch=DAYS[-1])
    ingest("named", features(20, "cba"))
    rig.until(lambda: rig.etcd.get(keys.label(copied)))
    with out_of_sight(rig, copied):
        ingest(
            "signs", rig.points(20, 2**63).append_column("card", [np.arange(20, dtype=np.int32)]), keep="card"
        )
    rig.kestrel("orphans", "copy", copied, rig.folder / "copy")
    advice = rig.kestrel("orphans", "copy", angles, rig.folder / "angles").stdout
    said = rig.kestrel("orphans", "adopt", "--all", check=False)
    return SimpleNamespace(rig=rig, client=client, advice=advice, said=said)


def test_batches_keep_the_order_of_their_ingests(story):
    assert story.client.run("days", "days", 2, on_repeat="first").report["batches"] == DAYS


@pytest.mark.parametrize(
    ("dataset", "count"),
    {"wider": 2, "named": 2, "signs": 1}.items(),
)
def test_adoption_takes_just_what_an_ingest_would(story, dataset, count):
    assert len(story.client.batches(dataset)) == count


@pytest.mark.parametrize("job", ["deleted", "uncommitted"])
def test_a_result_that_readers_did_not_have_is_left_to_the_operator(story, job):
    assert job not in [each["id"] for each in story.client.jobs()]
    assert any(line.startswith("Left") and f"job {job}" in line for line in story.said.stdout.splitlines())


@pytest.mark.parametrize("dataset", ["gone", "held"])
def test_no_ingest_is_acknowledged_in_a_folder_that_a_later_backup_would_delete(story, dataset):
    rows = story.rig.points(20).append_column("amount", [np.arange(20, dtype=np.int32)])
    with pytest.raises(ConflictError, match=f"`kestrel drop {dataset} b`"):
        story.client.ingest(dataset, rows, batch="b", keep="amount")
    story.client.drop(dataset, "b")
    story.client.ingest(dataset, rows, batch="b", keep="amount")


def test_a_job_from_the_backup_does_not_leave_out_a_later_batch_unasked(story):
    with pytest.raises(ConflictError, match="came from a backup"):
        story.client.run("wider", "stopped", 2)
    assert len(story.client.run("wider", "stopped", 2, same_batches=True)) == 20


def test_the_copy_of_a_batch_is_what_was_sent(story):
    copy = story.rig.folder / "copy"
    assert pq.read_table(copy).sort_by("id").to_pydict() == signed(story.rig).sort_by("id").to_pydict()
    assert story.client.ingest("saved", copy, keep="card").id_type == "int32"


def test_the_copy_of_a_batch_has_its_features_by_name_and_tells_its_metric(story):
    copy, sent = story.rig.folder / "angles", features(0, "abc")
    found = pq.read_table(copy).sort_by("id")
    assert np.allclose(np.divide(found["a"], found["b"]), np.divide(sent["a"], sent["b"]))
    story.rig.kestrel("ingest", "saved-angles", copy, *shlex.split(story.advice.split("`")[1]))
    (batch,) = story.client.batches("saved-angles")
    assert (batch.features, batch.metric) == (("b", "c", "a"), "cosine")


def test_a_kept_column_is_not_offered_for_a_feature_that_differs_in_case():
    batch = Batch("b", "f", 1, 2, 1, 1, "0", "", kept={"amount": "double"}, features=("Amount", "hour"))
    assert copied_files.ingest_options(batch) == "--keep=amount"


def steps_for_early_orphans(rig, dataset: str, seconds: dict[str, int]) -> list[tuple[str, bool]]:
    """Reports orphans as 91b70f1 labelled them. Returns their names in order, and whether each is left."""
    for name, second in seconds.items():
        batch = Batch(
            name, f"batch-{dataset}-{name}", 1, 1, 1, 1, name, f"2026-03-01T00:00:{second:02}+00:00"
        )
        records = {keys.batch(dataset, name): batch.encode()}
        rig.etcd.put(keys.label(batch.folder), {"manifest": Manifest(name, []).encode(), "records": records})
        rig.etcd.put(keys.orphan(batch.folder, "node0"), {"bytes": 1, "sealed": True})
    return [
        (step.folder[-1], bool(step.doubt))
        for step in adoption_order.steps(rig.etcd)
        if dataset in step.folder
    ]


def test_the_orphans_of_an_earlier_release_wait_for_the_hosts_that_may_have_older_ones(story):
    story.rig.etcd.put(keys.unheard("node9"), "host9")
    try:
        assert steps_for_early_orphans(story.rig, "waiting", {"b": 2}) == [("b", True)]
    finally:
        story.rig.etcd.put(keys.unheard("node9"), "")  # It is written off.
    assert steps_for_early_orphans(story.rig, "waiting", {}) == [("b", False)]
    assert steps_for_early_orphans(story.rig, "waiting", {"a": 1}) == [("a", True), ("b", True)]
