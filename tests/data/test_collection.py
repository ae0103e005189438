"""What was once sealed is deleted only on the catalog's word, and its labels are kept in repair."""

import json
import os
import signal

import pytest
from kestrel import errors
from kestrel.cluster import membership
from kestrel.cluster.etcd import Delete, Put
from kestrel.cluster.storage import keys
from kestrel.cluster.storage.datasets import Vacancy


def ingest(rig, dataset: str, **options):
    """Returns the batch and its files, once its holders have labelled it."""
    batch = rig.client.ingest(dataset, rig.points(100), batch="b", **options)
    rig.until(lambda: len(labels_of(rig, batch.folder)) == 2)
    return batch, rig.listed(batch.folder)


def labels_of(rig, folder: str) -> list:
    return sorted(rig.cluster.dir.glob(f"node*/labels/{folder}.json"))


def outlasts_collection(rig, files: dict) -> bool:
    for node in {node for nodes in files.values() for node in nodes}:
        for _ in range(2):  # The first pass may have begun earlier.
            rig.wait_for_a_collection(node)
    return all(rig.path(node, path).exists() for path, nodes in files.items() for node in nodes)


def as_an_earlier_release_wrote_it(rig, folder: str) -> None:
    rig.etcd.delete(f"sealed/{folder}")


@pytest.mark.parametrize("case", ["manifest", "earlier", "records", "set-back"])
def test_a_batch_whose_keys_go_missing_becomes_an_orphan(rig, case):
    batch, files = ingest(rig, case)
    damage = [Delete(keys.manifest(batch.folder))]
    if case == "earlier":
        as_an_earlier_release_wrote_it(rig, batch.folder)
    if case in ("records", "set-back"):
        damage += [Delete(keys.batch(case, "b")), Delete(keys.content(case, batch.digest))]
    if case == "set-back":  # To the middle of its ingest, whose lease has since ended.
        damage += [Put(keys.known(batch.folder), []), Delete(f"sealed/{batch.folder}")]
    rig.etcd.txn(then=damage)

    assert outlasts_collection(rig, files)
    rig.until(lambda: len(rig.etcd.list(keys.orphan(batch.folder))) == 2)
    rig.kestrel("orphans", "adopt", batch.folder)
    assert len(rig.client.run(case, case, k=2)) == 100
    rig.client.drop(case, "b")
    rig.until(lambda: batch.folder not in rig.folders_on_disks())


def test_what_an_earlier_release_dropped_or_deleted_leaves_the_disks(rig):
    batch, _ = ingest(rig, "gone")
    result = rig.client.run("gone", "gone", k=2).record.folder
    rig.until(lambda: labels_of(rig, result))
    for folder in (batch.folder, result):
        as_an_earlier_release_wrote_it(rig, folder)
        records = rig.etcd.get(keys.known(folder)).value
        rig.etcd.txn(then=[Delete(key) for key in (keys.manifest(folder), *records)])
    rig.until(lambda: not rig.folders_on_disks() & {batch.folder, result})
    rig.until(lambda: not list(rig.cluster.dir.glob("node*/labels/batch-gone-*")))


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="that is how an earlier release deletes")
def test_a_batch_of_an_earlier_release_outlasts_the_loss_of_all_its_keys(rig):
    batch, files = ingest(rig, "forgotten")
    as_an_earlier_release_wrote_it(rig, batch.folder)
    assert outlasts_collection(rig, files)
    damage = (
        keys.manifest(batch.folder),
        keys.batch("forgotten", "b"),
        keys.content("forgotten", batch.digest),
    )
    rig.etcd.txn(then=[Delete(key) for key in damage])

    if not outlasts_collection(rig, files):
        raise FileNotFoundError(batch.folder)


@pytest.mark.xfail(strict=True, raises=errors.ConflictError, reason="an earlier release leaves no tombstone")
def test_a_batch_that_an_earlier_release_purges_holds_up_no_job(rig):
    batch, files = ingest(rig, "purged")
    rig.client.ingest("purged", rig.points(100, 100), batch="stays")
    purge = keys.manifest(batch.folder), keys.batch("purged", "b"), keys.content("purged", batch.digest)
    rig.etcd.txn(then=[Delete(key) for key in purge])
    is_orphan = outlasts_collection(rig, files)
    try:
        assert len(rig.client.run("purged", "purged", k=2)) == 100
    finally:
        if is_orphan:  # Or no later test could drain a node.
            rig.kestrel("orphans", "discard", batch.folder, "--last-copy")


def test_a_damaged_or_missing_label_is_written_again(rig):
    batch, _ = ingest(rig, "scratched")
    damaged, missing = labels_of(rig, batch.folder)
    good = damaged.read_text()
    damaged.write_text(good.replace('"points": 100', '"points": 101'))
    missing.unlink()
    rig.until(lambda: damaged.read_text() == good and missing.exists())


def test_a_dropped_batch_that_a_result_reads_takes_its_label_along(rig):
    table = rig.points(100)
    batch = rig.client.ingest("moved", table.append_column("card", table["id"]), batch="b", keep=["card"])
    rig.client.run("moved", "moved", k=2)
    rig.client.drop("moved", "b")
    leaving = next(iter(rig.listed(batch.folder).values()))
    for node in leaving:
        rig.kestrel("drain", node)
    rig.until(rig.is_settled)
    holders = {node for nodes in rig.listed(batch.folder).values() for node in nodes}
    for node in holders:
        rig.wait_for_a_collection(node)
    for node in leaving:
        rig.kestrel("drain", node, "--undo")

    rig.until(lambda: holders <= {path.parts[-3] for path in labels_of(rig, batch.folder)})
    for path in labels_of(rig, batch.folder):
        assert list(json.loads(path.read_text())["records"]) == [keys.batch("moved", "b")]


def test_an_ingest_does_not_answer_until_a_holder_knows_that_its_batch_is_sealed(start_rig, monkeypatch):
    rig, record = start_rig(2, lease_seconds=120), Vacancy.record
    pids = [member.pid for member in membership.members(rig.etcd).values()]

    def record_unseen(*arguments):
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        return record(*arguments)

    monkeypatch.setattr(Vacancy, "record", record_unseen)
    try:
        with pytest.raises(errors.UnavailableError, match="is recorded, but"):
            rig.client.ingest("cards", rig.points(100))
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    assert rig.client.ingest("cards", rig.points(100)).points == 100
