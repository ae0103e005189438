"""What was once sealed is deleted only on the catalog's word, and its labels are kept in repair."""

import json
import os
import signal

import pytest
from kestrel import errors
from kestrel.cluster import membership
from kestrel.cluster.catalog import format, keys, migration
from kestrel.cluster.catalog.admission import Vacancy
from kestrel.cluster.catalog.manifest import Copies
from kestrel.cluster.etcd import Delete, Put
from kestrel.core.system import Process, pause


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


def migrate_again(rig, etcd=None) -> None:
    """Migrates whatever the test has written in the manner of format 1."""

    def has_ended() -> bool:
        try:
            migration.migrate(etcd or rig.etcd, lease_seconds=60)
        except errors.UnavailableError as error:
            # On the user's etcd the nodes take a missing `sealed` key for a restore, and join and migrate too.
            if "etcd is damaged" in str(error):
                raise
            return False
        return True

    rig.etcd.delete(format.KEY)
    rig.until(has_ended)


def as_an_earlier_release_wrote_it(rig, folder: str) -> None:
    rig.etcd.txn(then=unsealing(folder))


def unsealing(folder: str) -> list:
    """Takes away all that an earlier release did not write at sealing."""
    return [Delete(keys.sealed(folder))]


def earlier_discarding(folder: str) -> list:
    """What an earlier release wrote to give a folder up."""
    return [Delete(f"writing/{folder}"), Delete(f"manifests/{folder}"), Delete(f"copies/{folder}/", True)]


def drop_as_an_earlier_release(rig, dataset: str, batch, also=()) -> None:
    """Its drop and its purge in one step, so that no node sees what lies between them."""
    record = rig.etcd.get(keys.dataset(dataset))
    slots = {"slots_dropped": record.value["slots_dropped"] + batch.shards}
    is_last = len(rig.client.batches(dataset)) == 1
    writes = [Delete(record.key) if is_last else Put(record.key, record.value | slots)]
    writes += [Delete(keys.batch(dataset, batch.name)), Delete(keys.content(dataset, batch.digest))]
    rig.etcd.txn(then=[*writes, *earlier_discarding(batch.folder), *also])


def delete_as_an_earlier_release(rig, result, also=()) -> None:
    records = [f"{kind}/{result.job}" for kind in ("jobs", "progress", "results", "reports")]
    records.append(keys.pin(result.dataset, result.job))
    rig.etcd.txn(then=[*map(Delete, records), *earlier_discarding(result.folder), *also])


@pytest.mark.parametrize("case", ["manifest", "earlier", "records", "earlier-records", "set-back"])
def test_a_batch_whose_keys_go_missing_becomes_an_orphan(rig, case):
    batch, files = ingest(rig, case)
    damage = [Delete(keys.manifest(batch.folder))]
    if case.startswith(
        "earlier"
    ):  # With its records, just what an earlier release purges, but no drop shows.
        damage += unsealing(batch.folder)
    if case in ("records", "earlier-records", "set-back"):
        damage += [Delete(keys.batch(case, "b")), Delete(keys.content(case, batch.digest))]
    if case == "set-back":  # To the middle of its ingest, whose lease has since ended.
        damage += [Put(keys.known(batch.folder), []), *unsealing(batch.folder)]
    rig.etcd.txn(then=damage)
    migrate_again(rig)

    assert outlasts_collection(rig, files)
    rig.until(lambda: len(rig.etcd.list(keys.orphan(batch.folder))) == 2)
    rig.kestrel("orphans", "adopt", batch.folder)
    assert len(rig.client.run(case, case, k=2)) == 100
    rig.client.drop(case, "b")
    rig.until(lambda: batch.folder not in rig.folders_on_disks())


@pytest.mark.parametrize("sealer", ["6ea3dbd", "08b52fe"])
def test_what_an_earlier_release_dropped_or_deleted_leaves_the_disks(rig, sealer):
    name = f"gone-{sealer}"
    batch, _ = ingest(rig, name)
    result = rig.client.run(name, name, k=2).record
    rig.until(lambda: labels_of(rig, result.folder))

    def sealing(folder: str) -> list:
        return unsealing(folder) if sealer == "6ea3dbd" else [Put(keys.sealed(folder), "!")]

    delete_as_an_earlier_release(rig, result, sealing(result.folder))
    drop_as_an_earlier_release(rig, name, batch, sealing(batch.folder))
    migrate_again(rig)

    rig.until(lambda: not rig.folders_on_disks() & {batch.folder, result.folder})
    rig.until(lambda: not list(rig.cluster.dir.glob(f"node*/labels/batch-{name}-*")))


def test_what_an_earlier_release_sealed_outlasts_the_loss_of_its_manifest_and_records(rig):
    batch, files = ingest(rig, "forgotten")
    result = rig.client.run("forgotten", "forgotten", k=2).record
    files |= rig.listed(result.folder)
    rig.until(lambda: labels_of(rig, result.folder))
    rig.client.ingest("forgotten", rig.points(100, 100), batch="other")
    rig.client.drop("forgotten", "other")  # So the dataset's record cannot tell.
    damage = [keys.content("forgotten", batch.digest)]
    for folder in (batch.folder, result.folder):
        as_an_earlier_release_wrote_it(rig, folder)
        damage += [keys.manifest(folder), *rig.etcd.get(keys.known(folder)).value]
    assert outlasts_collection(rig, files)
    migrate_again(rig)
    rig.etcd.txn(then=[Delete(key) for key in damage])
    migrate_again(rig)

    assert outlasts_collection(rig, files)
    for folder in (batch.folder, result.folder):
        rig.until(lambda folder=folder: rig.etcd.get(keys.label(folder)))
        rig.kestrel("orphans", "adopt", folder)
    rig.kestrel("verify", "forgotten")


@pytest.mark.parametrize("sign", ["tripwire", "no-drop"])
def test_what_08b52fe_sealed_outlasts_such_a_loss_before_the_migration(rig, sign):
    """Only one thing tells the loss from a purge by 6ea3dbd."""
    batch, files = ingest(rig, sign)
    sealing = [Put(keys.sealed(batch.folder), "!")]
    if sign == "tripwire":
        sealing.append(Put(keys.copies(batch.folder, "!"), Copies(()).encode()))
        rig.client.ingest(sign, rig.points(100, 100), batch="other")
        rig.client.drop(sign, "other")
    damage = keys.manifest(batch.folder), keys.batch(sign, "b"), keys.content(sign, batch.digest)
    rig.etcd.txn(then=[*sealing, *map(Delete, damage)])
    migrate_again(rig)

    assert outlasts_collection(rig, files)
    rig.until(lambda: len(rig.etcd.list(keys.orphan(batch.folder))) == 2)
    rig.kestrel("orphans", "adopt", batch.folder)
    assert len(rig.client.run(sign, sign, k=2)) == 100


def test_a_batch_that_an_earlier_release_purged_holds_up_no_job(rig):
    batch, files = ingest(rig, "purged")
    rig.client.ingest("purged", rig.points(100, 100), batch="stays")
    drop_as_an_earlier_release(rig, "purged", batch, unsealing(batch.folder))
    migrate_again(rig)
    outlasts_collection(rig, files)
    assert len(rig.client.run("purged", "purged", k=2)) == 100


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
        pause([Process.of(pid) for pid in pids], alone=True)
        return record(*arguments)

    monkeypatch.setattr(Vacancy, "record", record_unseen)
    try:
        with pytest.raises(errors.UnavailableError, match="is recorded, but"):
            rig.client.ingest("cards", rig.points(100))
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    assert rig.client.ingest("cards", rig.points(100)).points == 100
