"""Nothing decided before a restore is done after it, and no job runs until the catalog is whole again."""

import contextlib
import shutil
from types import SimpleNamespace

import pytest
from kestrel import errors
from kestrel.cluster import etcd, membership
from kestrel.cluster.catalog import datasets, keys
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.repair import drain
from kestrel.core.system import Process, pausing

from tests.cluster.conftest import Rig
from tests.cluster.repair.test_collection import labels_of, outlasts_collection
from tests.conftest import PATIENCE_SECONDS

REFUSED, TRY_AGAIN = errors.ConflictError.exit_code, errors.UnavailableError.exit_code


def restore(rig, nodes: int | None = None) -> None:
    rig.kestrel("restore", rig.folder / "backup", "--overwrite")
    wait_for_workers(rig, len(rig.config.nodes) if nodes is None else nodes)


def wait_for_workers(rig, count: int) -> None:
    rig.cluster.wait_for(lambda status: sum(bool(node["worker_pid"]) for node in status["nodes"]) >= count)


def run(rig, dataset: str, job: str):
    return rig.kestrel("run", dataset, "--job", job, "--k", 2, "--quiet", check=False)


def paused(pids):
    return pausing(map(Process.of, pids), alone=True)


def test_operations_that_began_before_a_restore_end_with_it(start_rig):
    rig = start_rig(3)
    batch = rig.client.ingest("cards", rig.points(100), batch="b")
    rig.kestrel("backup", rig.folder / "backup")
    for number in range(1000):  # So that the restored catalog does not soon reach these revisions again.
        rig.etcd.put("test", number)
    earlier = etcd.connect(rig.config)
    chosen = datasets.list_batches(earlier, "cards")
    rig.arm("task.route.start"), rig.arm("repair.before_copy", "always error")
    with contextlib.ExitStack() as stack:
        follower = stack.enter_context(rig.cluster.popen("run", "cards", "--job", "night"))
        stack.callback(follower.kill)
        held = rig.caught("task.route.start")
        drainer = stack.enter_context(rig.cluster.popen("drain", next(iter(rig.listed().values()))[0]))
        stack.callback(drainer.kill)
        rig.until(lambda: rig.etcd.list(keys.DRAINING))
        with paused([follower.pid, drainer.pid]):
            restore(rig)
        held.unlink()

        with pytest.raises(errors.UnavailableError, match="restored"):
            datasets.drop_exactly(earlier, "cards", chosen)
        assert follower.wait(PATIENCE_SECONDS) == drainer.wait(PATIENCE_SECONDS) == TRY_AGAIN
    assert [each.folder for each in rig.client.batches("cards")] == [batch.folder]


def test_a_node_whose_collector_is_stalled_stays_out_of_a_restored_catalog_and_then_deletes_nothing(
    start_rig,
):
    rig = start_rig(3)
    rig.client.ingest("cards", rig.points(100), batch="b")
    rig.kestrel("backup", rig.folder / "backup")
    (path,) = rig.listed()
    rig.arm("collect.before_delete")
    rig.client.drop("cards", "b")
    held = rig.caught("collect.before_delete")
    (node,) = (m for m in membership.members(rig.etcd).values() if m.pid == int(held.suffix[1:]))
    log = ProcessRegistry(rig.config, node.host).log_path(node.name)

    restore(rig, nodes=2)
    rig.until(lambda: node.name in membership.members(rig.etcd) or "last stay" in log.read_text())
    assert node.name not in membership.members(rig.etcd)
    held.unlink()
    wait_for_workers(rig, 3)
    assert rig.path(node.name, path).exists()


@pytest.fixture(scope="module")
def restored(start_module_cluster, tmp_path_factory):
    """Each dataset has a story of its own, between a backup and its restore."""
    rig = Rig(start_module_cluster, tmp_path_factory.mktemp("rig"), 3, 3, {"lease_seconds": 60})
    story = SimpleNamespace(rig=rig, folders={}, digests={})

    def commit(dataset: str):
        result = rig.client.run(dataset, dataset, k=2)
        story.folders[dataset], story.digests[dataset] = result.record.folder, result.report["digest"]
        rig.until(lambda: len(labels_of(rig, result.record.folder)) >= 2)

    for dataset in ("grown", "deleted", "rerun", "scratched", "lost", "last"):
        rig.client.ingest(dataset, rig.points(100), batch="old")
    commit("deleted"), commit("rerun")
    gone = set(story.folders.values())
    rig.arm("commit.before")
    rig.kestrel("run", "grown", "--job", "interrupted", "--k", 2, "--detach")
    held = rig.caught("commit.before")
    rig.kestrel("backup", rig.folder / "backup")
    held.unlink()
    story.folders["interrupted"] = rig.client.run("grown", "interrupted", k=2).record.folder

    rig.client.delete("deleted"), rig.client.delete("rerun")
    rig.until(lambda: not gone & rig.folders_on_disks())
    for dataset in ("grown", "rerun", "stranded"):
        story.folders[f"{dataset} new"] = rig.client.ingest(dataset, rig.points(100, 100), batch="new").folder
    commit("rerun"), commit("scratched"), commit("lost")

    rig.arm("commit.before")
    rig.kestrel("run", "last", "--job", "last", "--k", 2, "--detach")
    held = rig.caught("commit.before")
    with paused(member.pid for member in membership.members(rig.etcd).values()):
        held.unlink()
        story.digests["last"] = rig.client.run("last", "last", k=2).report["digest"]
        story.folders["last"], story.files = rig.client.result("last").record.folder, rig.listed()
        label = labels_of(rig, story.folders["scratched"])[0]
        text = label.read_text()
        at = next(at for at in range(text.index("reports/") + 200, len(text)) if text[at].isalpha())
        label.write_text(text[:at] + text[at].swapcase() + text[at + 1 :])
        restore(rig, nodes=0)
        story.too_early = run(rig, "rerun", "early")
    wait_for_workers(rig, 3)
    return story


def test_no_job_is_taken_while_the_nodes_are_unheard(restored):
    assert restored.too_early.returncode == TRY_AGAIN and "write-off" in restored.too_early.stderr


def test_no_job_leaves_out_a_batch_that_is_an_orphan(restored):
    reply = run(restored.rig, "grown", "grown")
    assert reply.returncode == REFUSED and restored.folders["grown new"] in reply.stderr
    restored.rig.kestrel("orphans", "adopt", restored.folders["grown new"])
    assert len(restored.rig.client.run("grown", "grown", k=2)) == 200


def test_a_repeated_run_does_not_vouch_for_a_result_that_is_gone(restored):
    with pytest.raises(errors.DataLostError):
        restored.rig.client.result("deleted").to_arrow()
    assert run(restored.rig, "deleted", "deleted").returncode == 0
    assert len(restored.rig.client.result("deleted").to_arrow()) == 100
    reply = run(restored.rig, "rerun", "rerun")
    assert reply.returncode == REFUSED and restored.folders["rerun"] in reply.stderr


@pytest.mark.parametrize("job", ["last", "scratched"])
def test_a_result_is_adopted_though_no_node_saw_its_commit_or_a_label_is_damaged(restored, job):
    restored.rig.kestrel("orphans", "adopt", restored.folders[job])
    assert restored.rig.client.run(job, job, k=2).report["digest"] == restored.digests[job]
    restored.rig.kestrel("verify", job)


def test_deleting_the_record_of_an_interrupted_job_spares_its_orphan(restored):
    restored.rig.client.delete("interrupted")
    files = {path: at for path, at in restored.files.items() if restored.folders["interrupted"] in path}
    assert files and outlasts_collection(restored.rig, files)


def test_a_node_that_holds_an_orphan_is_not_drained(restored):
    rig, folder = restored.rig, restored.folders["stranded new"]
    node = next(nodes[0] for path, nodes in restored.files.items() if folder in path)
    reply = rig.kestrel("drain", node, check=False)
    is_marked = bool(rig.etcd.list(keys.DRAINING))
    rig.kestrel("drain", node, "--undo")
    assert reply.returncode == REFUSED and "orphan" in reply.stderr and not is_marked


def test_an_orphan_that_no_disk_holds_any_longer_can_be_discarded(restored):
    rig, folder = restored.rig, restored.folders["lost"]
    for node in rig.config.nodes:
        shutil.rmtree(rig.path(node, folder), ignore_errors=True)
    rig.etcd.delete(keys.orphan(folder), prefix=True)  # As when its holders next join.
    assert run(rig, "lost", "lost").returncode == REFUSED and folder in rig.kestrel("orphans").stdout
    rig.kestrel("orphans", "discard", folder, "--last-copy")
    assert run(rig, "lost", "lost").returncode == 0


def test_of_two_drains_that_cannot_both_be_only_one_marks_its_node(rig):
    """The hosts are three. The first drain is held between its check and its mark, while the second is done."""
    first, second = ([node.name for node in rig.config.nodes_on(host)] for host in list(rig.config.hosts)[:2])
    for node in first[1:] + second[1:]:
        rig.kestrel("drain", node)
    slow = etcd.connect(rig.config)
    connection = slow.client

    def txn(when, then, otherwise):
        if any(clause[0] == "put" for clause in then):
            slow.client = connection
            rig.kestrel("drain", second[0])
        return connection.txn(when, then, otherwise)

    slow.client = SimpleNamespace(txn=txn)
    with pytest.raises(errors.UnavailableError, match="add a host"):
        drain.drain(rig.config, slow, first[0])
    assert not rig.etcd.get(keys.draining(first[0]))
    rig.client.ingest("cards", rig.points(10))


@pytest.mark.parametrize("is_adopted_at_once", [False, True])
def test_hosts_that_were_written_off_and_return_stop_a_job_that_lacks_their_batch(
    start_rig, is_adopted_at_once
):
    rig = start_rig(4, repair_after_seconds=1000)
    rig.kestrel("backup", rig.folder / "backup")
    folder = rig.client.ingest("cards", rig.points(100), batch="hidden").folder
    (holders,) = rig.listed().values()
    for node in holders:
        rig.kill(node)
    restore(rig, nodes=2)
    rig.client.ingest("cards", rig.points(100, 100), batch="seen")
    assert run(rig, "cards", "night").returncode == TRY_AGAIN
    assert rig.kestrel("drain", holders[0], check=False).returncode == TRY_AGAIN
    rig.kestrel("orphans", "write-off", *(rig.config.nodes[node].host for node in holders))

    hold = rig.arm("task.route.start", "always hold")
    rig.kestrel("run", "cards", "--job", "night", "--k", 2, "--detach")
    rig.cluster.up()
    if is_adopted_at_once:
        rig.kestrel("orphans", "adopt", folder)
    hold.unlink()
    rig.until(lambda: rig.client.jobs()[0]["state"] not in ("queued", "running"))
    assert rig.client.jobs()[0]["state"] == "failed"
    rig.kestrel("orphans", "adopt", "--all")
    assert len(rig.client.run("cards", "night", k=2)) == 200


@pytest.mark.parametrize("loss", ["emptied", "emptied-earlier", "rolled-back"])
def test_one_silent_host_is_waited_for_since_the_other_holder_may_have_lost_its_copy(start_rig, loss):
    rig = start_rig(4, repair_after_seconds=1000)
    rig.kestrel("backup", rig.folder / "backup")
    for node in rig.config.nodes:
        rig.copy_disk(node, rig.folder / node)
    rig.client.ingest("cards", rig.points(100), batch="hidden")
    ((forgetful, silent),) = rig.listed().values()
    rig.kill(forgetful), rig.kill(silent)
    rig.cluster.wipe(forgetful)
    if loss == "rolled-back":
        shutil.copytree(rig.folder / forgetful, rig.config.nodes[forgetful].dir)
    if loss == "emptied-earlier":
        rig.cluster.up(forgetful)
    restore(rig, nodes=2)
    rig.cluster.up(forgetful)
    wait_for_workers(rig, 3)
    rig.client.ingest("cards", rig.points(100, 100), batch="seen")
    assert run(rig, "cards", "night").returncode == TRY_AGAIN
    rig.cluster.up()
    rig.kestrel("orphans", "adopt", "--all")
    assert len(rig.client.run("cards", "night", k=2)) == 200


def test_hosts_that_have_been_taken_out_of_the_configuration_can_be_written_off(rig):
    for number in (8, 9):  # As a restore left them, while they were still in it.
        rig.etcd.put(keys.unheard(f"node{number}"), f"host{number}")
    assert run(rig, "none", "none").returncode == TRY_AGAIN
    assert rig.kestrel("orphans", "write-off", "host7", check=False).returncode
    rig.kestrel("orphans", "write-off", "host8", "host9")
    assert run(rig, "none", "none").returncode == errors.NotFoundError.exit_code


def test_an_acknowledged_batch_is_adopted_before_a_namesake_that_was_cut_short(start_rig):
    rig, names = start_rig(3), ("a", "b", "c", "d")  # Several, since the names of folders are random.
    rig.kestrel("backup", rig.folder / "backup")
    with contextlib.ExitStack() as stack:
        for name in names:
            rig.arm("ingest.before_record")
            ingest = stack.enter_context(rig.cluster.popen("ingest", name, rig.parquet(50), "--batch", "b"))
            stack.callback(ingest.kill)
            rig.until(lambda pid=ingest.pid: list(rig.folder.glob(f"failpoints/*.{pid}")))
        acknowledged = [rig.client.ingest(name, rig.points(100), batch="b").folder for name in names]
        restore(rig)

    rig.kestrel("orphans", "adopt", "--all", check=False)  # It refuses the namesakes.
    assert [rig.client.batches(name)[0].folder for name in names] == acknowledged
    rig.kestrel("orphans", "discard", "--all", "--last-copy")
    assert len(rig.client.run("a", "night", k=2)) == 100


def test_a_restore_leaves_no_dropped_batch_short_of_copies(start_rig):
    """One batch is dropped before the backup and one after it, and a result is deleted with its kept columns."""
    rig = start_rig(3)
    table = rig.points(100)
    kept = rig.client.ingest("kept", table.append_column("card", table["id"]), batch="b", keep=["card"])
    result = rig.client.run("kept", "done", k=2).record
    rig.client.drop("kept", "b")
    early, late, live = (
        rig.client.ingest("cards", rig.points(100, 100 * number), batch=name)
        for number, name in enumerate(("early", "late", "live"))
    )
    held = rig.arm("task.route.start", "always hold")  # Or a second attempt at the task would finish the job.
    rig.kestrel("run", "cards", "--job", "night", "--k", 2, "--detach")
    rig.until(lambda: any(job["state"] == "running" for job in rig.client.jobs()))
    rig.client.drop("cards", "early")
    rig.kestrel("backup", rig.folder / "backup")
    rig.client.cancel("night")
    held.unlink()
    rig.client.drop("cards", "late")
    rig.client.delete("night"), rig.client.delete("done")
    rig.until(lambda: not rig.folders_on_disks() & {each.folder for each in (kept, result, early, late)})
    restore(rig)

    # What can still be asked for is missed, until it is dropped or deleted again.
    missed = ["batch b of dataset kept", "batch late of dataset cards", "the result of job done"]
    assert rig.cluster.status()["without_a_live_copy"] == missed
    rig.client.drop("cards", "late"), rig.client.delete("done")
    rig.cluster.wait_for(lambda status: not status["short_of_copies"])

    retry = rig.kestrel("run", "cards", "--job", "night", "--k", 2, "--same-batches", check=False)
    assert retry.returncode == errors.DataLostError.exit_code and "`kestrel delete night`" in retry.stderr
    rig.client.delete("night")
    assert len(rig.client.run("cards", "night", k=2)) == live.points


def test_a_dropped_batch_that_a_restore_brought_back_without_its_files_stops_no_drain(start_rig):
    """The node is down, so it might have any file. But `status` misses none, and the batch cannot be dropped again."""
    rig = start_rig(3)
    dropped, _ = (rig.client.ingest("cards", rig.points(100, 100 * n), batch=f"b{n}") for n in range(2))
    held = rig.arm("task.route.start", "always hold")
    rig.kestrel("run", "cards", "--job", "night", "--k", 2, "--detach")
    rig.until(lambda: any(job["state"] == "running" for job in rig.client.jobs()))
    rig.client.drop("cards", "b0")
    rig.kestrel("backup", rig.folder / "backup")
    rig.client.cancel("night")
    held.unlink()
    rig.client.delete("night")
    rig.until(lambda: dropped.folder not in rig.folders_on_disks())
    restore(rig)
    rig.until(lambda: set(rig.listed(dropped.folder).values()) == {()})
    rig.cluster.wait_for(lambda status: not status["short_of_copies"])

    rig.kill("node2")
    rig.kestrel("drain", "node2")
