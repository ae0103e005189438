"""A job that is stopped, or makes way for another, keeps what it has finished: for a time, and while there is room."""

import contextlib
import os
import shutil
import subprocess

import numpy as np
import pytest
from kestrel import errors
from kestrel.cluster.catalog import catalog, keys, records, suspension
from kestrel.cluster.jobs import resumption
from kestrel.cluster.jobs.disk_room import DiskRoom
from kestrel.cluster.repair.eviction import KEPT_SECONDS_MAX

from tests.cluster.jobs.test_head_loss import cloud
from tests.cluster.jobs.test_setbacks import unseat, wait_for_stage
from tests.files import find_files

#: With parts, the borders' rules depend on the measured pace.
OPTIONS = {"parts": 4, "regions": 3}
#: A job that starts afresh after a whole run has copied its points twice.
pytestmark = pytest.mark.filterwarnings("ignore:replication ended.*from runs that failed")
WORDS = [f"--{name}={value}" for name, value in OPTIONS.items()]


@pytest.fixture(scope="module")
def shared_rig(start_module_rig):
    rig = start_module_rig(3, stall_seconds=8)
    # Otherwise a hold or a crowded core may rightly repeat the very tasks whose files were to be kept.
    rig.arm("job.judge_speed", "always error")
    rig.client.ingest("cloud", cloud(40_000))
    rig.client.ingest("small", rig.points(300))
    rig.calm = rig.client.run("cloud", "calm", **OPTIONS).report
    rig.client.delete("calm")  # So whichever test comes first finds no job, as the others do.
    return rig


@pytest.fixture
def rig(shared_rig):
    yield shared_rig
    release(shared_rig)
    for job in shared_rig.client.jobs():
        shared_rig.client.delete(job["id"])


def release(rig) -> None:
    for file in sorted((rig.folder / "failpoints").iterdir()):
        if file.name != "job.judge_speed":
            file.unlink(missing_ok=True)


def held_at(rig, job: str, stage: str, *words: str, dataset: str = "cloud") -> str:
    """Starts the job, and returns its folder once it stands at that stage."""
    rig.arm(f"task.{stage}.start", "always hold")
    rig.kestrel("run", dataset, f"--job={job}", "--detach", *WORDS, *words)
    rig.until(lambda: stage in records.history(rig.etcd, job).get("attempts", ()))
    return records.find(rig.etcd, job).folder


def cancelled_at(rig, job: str, stage: str, dataset: str = "cloud") -> str:
    folder = held_at(rig, job, stage, dataset=dataset)
    rig.client.cancel(job)
    release(rig)
    return folder


def finish(rig, job: str, **options) -> dict:
    report = rig.client.run("cloud", job, **OPTIONS | options).report
    assert report["digest"] == rig.calm["digest"]
    return report


def stages_after_resuming(report: dict) -> set[str]:
    resumed = max(fault["time"] for fault in report["faults"] if fault["what"] == "resumed the job")
    return {span["task"]["stage"] for span in report["timeline"] if span["start"] >= resumed}


def states(rig) -> dict[str, str]:
    return {job["id"]: job["state"] for job in rig.client.jobs()}


def test_a_job_that_is_cancelled_again_and_again_goes_on_under_one_plan_and_one_pace(rig):
    folders, paces = set(), []
    for stage in ("route", "search", "balance", "finish"):
        folders.add(cancelled_at(rig, "stuttering", stage))
        paces.append(records.find(rig.etcd, "stuttering").spec.get("pace"))
    with pytest.raises(errors.NotCommittedError):
        rig.client.result("stuttering")
    assert "its finished work is kept" in rig.kestrel("jobs").stdout
    report = finish(rig, "stuttering")
    assert folders == {records.find(rig.etcd, "stuttering").folder}
    assert paces[0] is None and paces[2] and paces[2] == paces[3]
    assert not stages_after_resuming(report) & {"plan", "route", "index", "search", "balance"}
    total = sum(span["cpu_seconds"] for span in report["timeline"])
    assert report["cpu_seconds"] + report["cpu_seconds_resumed"] == pytest.approx(total, rel=0.1)
    assert not rig.etcd.list(keys.SUSPENDED)
    rig.until(rig.is_settled)


def test_tasks_that_are_cancelled_as_they_compute_do_not_fetch_their_points_again(rig):
    rig.client.ingest("hard", np.random.default_rng(1).standard_normal((60_000, 48), np.float32))
    rig.arm("task.home.computed", "always hold")
    rig.kestrel("run", "hard", "--job=cut", "--detach", "--regions=3", "--parts=1", "--segments=1")
    folder = records.find(rig.etcd, "cut").folder
    wait_for_stage(rig.cluster, "cut", "home")

    def count(pattern: str) -> int:
        return len(
            {file.name for node in rig.config.nodes for file in find_files(rig.path(node, folder), pattern)}
        )

    rig.until(lambda: count("fetched-for-home-*") == 3)
    rig.client.cancel("cut")
    # It runs no `home`, and commits only after the coordinator has told the workers to stop the other.
    rig.client.run("small", "next", parts=2)
    release(rig)
    rig.until(lambda: not count("interim-*"))
    report = rig.client.run("hard", "cut", regions=3, parts=1, segments=1).report
    points = report["kinds"]["points"]
    assert points["read_bytes"] < 1.5 * points["written_bytes"]


def test_a_job_that_failed_goes_on_unless_its_retry_got_no_further(rig):
    def fail(job: str, stage: str) -> str:
        rig.arm(f"task.{stage}.start", "always enospc")
        with pytest.raises(errors.JobFailedError, match="cannot store"):
            rig.client.run("cloud", job, **OPTIONS)
        release(rig)
        return records.find(rig.etcd, job).folder

    fail("once", "balance")
    assert "route" not in stages_after_resuming(finish(rig, "once", afresh=True))
    # No task runs beside `plan`, so the first run leaves none that the second could finish.
    folder = fail("twice", "plan")
    assert rig.etcd.get(keys.suspended(folder)) and folder in rig.folders_on_disks()
    # A job can fail before its last progress has been published.
    progress = rig.etcd.get(records.PROGRESS + "twice")
    rig.etcd.put(progress.key, progress.value | {"history": progress.value["history"] | {"tasks_done": 1}})
    assert fail("twice", "plan") == folder
    assert not rig.etcd.get(keys.writing(folder)), records.history(rig.etcd, "twice")
    rig.until(lambda: folder not in rig.folders_on_disks())
    assert "cpu_seconds_resumed" not in finish(rig, "twice")


def test_rules_are_not_used_without_the_pace_that_they_were_chosen_by(rig):
    folder = cancelled_at(rig, "paceless", "finish")
    job = records.find(rig.etcd, "paceless")
    rig.etcd.txn(then=[job.put(spec=job.spec | {"pace": None})])
    with pytest.raises(errors.JobFailedError, match="pace"):
        finish(rig, "paceless")
    finish(rig, "paceless")
    assert records.find(rig.etcd, "paceless").folder != folder


def test_nothing_is_kept_for_other_batches_or_other_options(rig):
    rig.client.ingest("growing", rig.points(3000))
    cancelled_at(rig, "night", "finish", "growing")
    with pytest.raises(errors.ConflictError, match="k 20, not 5"):
        rig.client.run("growing", "night", k=5, **OPTIONS)
    rig.client.ingest("growing", rig.points(100, 3000))
    result = rig.client.run("growing", "night", afresh=True, **OPTIONS)
    assert len(result) == 3100 and "cpu_seconds_resumed" not in result.report
    cancelled_at(rig, "other-k", "finish", "growing")
    assert "cpu_seconds_resumed" not in rig.client.run("growing", "other-k", k=5, afresh=True).report


def test_kept_files_go_when_their_time_is_up_and_the_folder_is_never_used_again(rig):
    folder = cancelled_at(rig, "stale", "finish")
    rig.wait_for_a_collection("node0")
    assert folder in rig.folders_on_disks()
    mark = rig.etcd.get(keys.suspended(folder))
    rig.etcd.put(mark.key, {"since": mark.value["since"] - KEPT_SECONDS_MAX})
    rig.until(lambda: folder not in rig.folders_on_disks())
    assert finish(rig, "stale")["replication"] > rig.calm["replication"] + 0.5
    assert records.find(rig.etcd, "stale").folder != folder


def test_a_node_that_is_late_to_give_a_folder_up_leaves_the_resumed_job_alone(rig):
    folder = cancelled_at(rig, "raced", "search")
    mark = rig.etcd.get(keys.suspended(folder))
    held_at(rig, "raced", "finish")
    suspension.evict(rig.etcd, mark, "it is late")
    release(rig)
    finish(rig, "raced")
    assert records.find(rig.etcd, "raced").folder == folder


def test_a_job_that_was_cancelled_as_it_committed_leaves_nothing_to_adopt_and_keeps_its_work(rig):
    rig.arm("commit.before")
    rig.kestrel("run", "cloud", "--job=labelled", "--detach", *WORDS)
    held, folder = rig.caught("commit.before"), records.find(rig.etcd, "labelled").folder

    def has_a_label() -> bool:
        return any(find_files(rig.path(node), f"{folder}/label-*") for node in rig.config.nodes)

    assert has_a_label()
    rig.client.cancel("labelled")
    rig.until(lambda: not has_a_label())
    held.unlink()
    report = finish(rig, "labelled")
    assert records.find(rig.etcd, "labelled").folder == folder
    assert report["cpu_seconds"] < report["cpu_seconds_resumed"]


def test_a_change_of_priority_does_not_count_as_a_lost_coordinator(rig):
    held_at(rig, "fickle", "balance")
    for priority in ["high", "low"] * 3:
        rig.kestrel("run", "cloud", "--job=fickle", "--detach", *WORDS, f"--priority={priority}")
    assert records.find(rig.etcd, "fickle").barren_turns < 2


def test_a_drain_does_not_wait_for_a_stopped_job_which_then_goes_on_without_the_node(rig):
    cancelled_at(rig, "left-behind", "balance")
    try:
        rig.kestrel("drain", "node2")
        assert "plan" not in stages_after_resuming(finish(rig, "left-behind"))
    finally:
        rig.kestrel("drain", "node2", "--undo")


def test_higher_jobs_run_at_once_and_the_lower_resumes_before_those_that_came_after_it(rig):
    folder = held_at(rig, "analyst", "balance", "--priority=low")
    rig.kestrel("run", "small", "--job=later", "--priority=low", "--detach")
    rig.client.run("small", "plain")
    rig.until(lambda: states(rig)["analyst"] == "running")
    rig.client.run("small", "night", priority="high")
    rig.until(lambda: states(rig)["analyst"] == "running")
    assert states(rig)["later"] == "queued"
    # The same command with another priority changes that of a job which waits.
    rig.kestrel("run", "small", "--job=later", "--priority=normal")
    release(rig)
    assert not stages_after_resuming(finish(rig, "analyst")) & {"plan", "route", "index"}
    assert (job := records.find(rig.etcd, "analyst")).folder == folder and job.priority == "low"


def test_a_job_that_made_way_outlives_its_coordinator_and_the_loss_of_its_files(rig):
    folder = held_at(rig, "analyst", "balance")
    rig.arm("task.home.start", "always hold")
    rig.kestrel("run", "small", "--job=night", "--priority=high", "--detach")
    wait_for_stage(rig.cluster, "night", "home")
    unseat(rig.cluster, "night")
    assert states(rig) == {"analyst": "queued", "night": "running"}
    room = DiskRoom(free=100, suspended=[(rig.etcd.get(keys.suspended(folder)), 1000)])
    room.clear_for(rig.etcd, 10)
    assert rig.etcd.get(keys.writing(folder))
    room.clear_for(rig.etcd, 500)
    rig.until(lambda: folder not in rig.folders_on_disks())
    release(rig)
    finish(rig, "analyst")
    assert records.find(rig.etcd, "analyst").folder != folder


def test_an_unknown_priority_is_refused(rig):
    with pytest.raises(errors.InputError, match="choose low, normal or high"):
        rig.client.run("small", "never", priority="urgent")


def test_a_job_starts_afresh_on_smaller_nodes_or_if_far_more_of_them_would_end_it_sooner():
    spec = {"workers": 10, "worker_threads": 2, "worker_memory_bytes": 8}
    assert resumption.still_suits(spec, spec | {"workers": 7}, 0.1)
    assert resumption.still_suits(spec, spec | {"workers": 40}, 0.8)
    assert not resumption.still_suits(spec, spec | {"workers": 40}, 0.1)
    assert resumption.still_suits(spec, spec | {"workers": 40}, 0.1, has_room=False)
    assert not resumption.still_suits(spec, spec | {"worker_memory_bytes": 4}, 0.8)


@contextlib.contextmanager
def small_disk(rig, node: str, tmp_path):
    """Yields what stores a result's file of a stopped job there, and then fills that disk."""
    if os.geteuid() != 0:
        pytest.skip("a small disk needs root, to mount it")
    disk = rig.config.nodes[node].dir
    rig.kill(node)
    shutil.copytree(disk, tmp_path / "saved")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", disk], check=True)

    def is_filled() -> bool:
        """The node may write between the measuring and the filling."""
        size = shutil.disk_usage(disk).free - (256 << 10)
        return subprocess.call(["fallocate", "--length", str(size), disk / "filler"]) == 0

    def fill(folder: str) -> str:
        result = f"{folder}/finish-rows-09999.parquet"
        rig.config.store_client().put((node, rig.config.nodes[node].endpoint), result, bytes(32 << 20))
        rig.until(is_filled)
        return result

    try:
        shutil.copytree(tmp_path / "saved", disk, dirs_exist_ok=True)
        rig.cluster.up()
        yield fill
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)


@pytest.mark.parametrize("are_still_on", [False, True])
def test_a_job_that_resumes_does_not_wait_for_nodes_that_were_retired_before_it(start_rig, are_still_on):
    rig, retired = start_rig(4), ("node2", "node3")
    for node in retired:
        rig.kestrel("drain", node)
        if not are_still_on:
            rig.kill(node)
    rig.client.ingest("cloud", cloud(40_000))
    held_at(rig, "night", "finish", "--max-replication=1")
    rig.client.cancel("night")
    release(rig)
    for node in retired if are_still_on else ():
        rig.kill(node)
    rig.kestrel("run", "cloud", "--job=night", *WORDS, "--max-replication=1")
    logs = "".join(log.read_text() for log in find_files(rig.cluster.dir, "*/logs/*.worker.log"))
    assert "is the coordinator" in logs and "may hold the only receipts" not in logs


@pytest.mark.parametrize("hosts", [3, 4])
def test_a_stopped_job_is_given_up_if_new_files_have_nowhere_else_to_go(start_rig, tmp_path, hosts):
    """Two hosts have room, but they share a rack. A fourth is drained."""
    rig = start_rig(hosts, hosts, "--racks=2")
    alone, *mates = min(rig.config.racks.values(), key=len)
    with small_disk(rig, node := rig.config.nodes_on(alone.name)[0].name, tmp_path) as fill:
        for mate in mates:
            rig.kestrel("drain", rig.config.nodes_on(mate.name)[0].name)
        rig.client.ingest("cloud", rig.points(5000))
        rig.calm = rig.client.run("cloud", "calm", **OPTIONS).report
        folder = cancelled_at(rig, "bulky", "finish")
        rig.wait_for_a_collection(node)
        assert folder in rig.folders_on_disks()
        fill(folder)
        rig.until(lambda: folder not in rig.folders_on_disks())
        finish(rig, "bulky")


@pytest.mark.parametrize("drained", [0, 1])
def test_one_drained_node_does_not_hide_the_room_of_its_host(start_rig, tmp_path, drained):
    rig = start_rig(6, 3)
    full, _, other = ([node.name for node in rig.config.nodes_on(host)] for host in rig.config.hosts)
    with small_disk(rig, full[0], tmp_path) as fill:
        rig.kestrel("drain", other[drained])
        rig.client.ingest("cloud", rig.points(5000))
        fill(folder := cancelled_at(rig, "bulky", "finish"))
        for _ in range(3):
            rig.wait_for_a_collection(full[0])
        assert rig.etcd.get(keys.SUSPENDED + folder)


def test_a_job_that_cannot_look_for_repeats_while_hosts_are_away_keeps_its_work(start_rig):
    rig = start_rig(3, stall_seconds=8, repair_after_seconds=3600)
    for batch in range(2):  # They share an id.
        rig.client.ingest("cloud", rig.points(5000, 4999 * batch), batch=f"b{batch}")
    folder = held_at(rig, "night", "finish", "--on-repeat=first")
    rig.client.cancel("night")
    release(rig)
    holders = catalog.snapshot(rig.etcd, "cloud").shards[0].file.nodes
    for node in holders:
        rig.kill(node)
    with pytest.raises(errors.JobFailedError, match="cannot be checked for repeats"):
        rig.client.run("cloud", "night", on_repeat="first", **OPTIONS)
    assert rig.etcd.get(keys.suspended(folder)) and rig.etcd.get(keys.writing(folder))
    rig.cluster.up(*holders)
    assert rig.client.run("cloud", "night", on_repeat="first", **OPTIONS).report["cpu_seconds_resumed"] > 0


def test_so_does_one_that_finds_a_shard_lost(start_rig):
    rig = start_rig(2)
    rig.client.ingest("holed", rig.points(5000), batch="b0")
    batch = rig.client.ingest("holed", rig.points(5000, 4999), batch="b1")
    folder = held_at(rig, "night", "finish", "--on-repeat=first", dataset="holed")
    rig.client.cancel("night")
    release(rig)
    for node in rig.config.nodes:
        for name in rig.listed(batch.folder):
            rig.path(node, name).unlink(missing_ok=True)
    with pytest.raises(errors.JobFailedError):
        rig.client.run("holed", "night", on_repeat="first", **OPTIONS)
    assert rig.etcd.get(keys.suspended(folder))


def test_kept_files_give_way_when_a_disk_is_short(rig, tmp_path):
    def kept(suffix: str) -> set[str]:
        return {name for name in rig.on_disk("node2") if name.startswith(folder) and name.endswith(suffix)}

    with small_disk(rig, "node2", tmp_path) as fill:
        folder = cancelled_at(rig, "bulky", "finish")
        rig.wait_for_a_collection("node2")
        assert kept(".arrow")
        result = fill(folder)
        rig.until(lambda: not kept(".arrow"))
        rig.wait_for_a_collection("node2")
        assert result in kept(".parquet"), "a job that resumes may commit such a file"
        (rig.config.nodes["node2"].dir / "filler").unlink()
        report = finish(rig, "bulky")
        assert records.find(rig.etcd, "bulky").folder == folder
        assert "resumed the job" in [fault["what"] for fault in report["faults"]]
