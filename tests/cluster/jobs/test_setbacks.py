"""What counts towards a job's failure and towards its replication, across coordinators and runs."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import kestrel
import pytest
from kestrel import _native
from kestrel.cluster import etcd
from kestrel.cluster.catalog import keys, records, suspension

from tests.files import find_files

#: Each region is then searched by one `home` task, and the limit on replication still applies.
UNDIVIDED = "--parts=1", "--segments=1"


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster, module_failpoints, points):
    cluster = start_module_cluster(4, env=module_failpoints.env)
    cluster.kestrel("ingest", "cards", *points.files)
    return cluster


@pytest.fixture
def cluster(shared_cluster):
    shared_cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"]))
    return shared_cluster


def status_of(status: dict, job: str) -> dict:
    return next(each for each in status["jobs"] if each["id"] == job)


def wait_for_stage(cluster, job: str, stage: str) -> dict:
    """The job's status, once what it publishes shows that it waits for running tasks of `stage`."""

    def found(status: dict) -> dict | None:
        wait = (now := status_of(status, job))["waiting_for"]
        return now if wait and wait["stage"] == stage and wait["nodes"] else None

    return cluster.wait_for(found)


def unseat(cluster, job: str) -> None:
    """Returns once another turn at the job has begun, or the job has ended."""
    client = etcd.connect(cluster.config)
    before = records.find(client, job).revision
    client.delete(records.COORDINATOR)
    cluster.wait_for(lambda _: (now := records.find(client, job)).revision > before or not now.is_active)


def files_of(cluster, job: str, pattern: str) -> Iterator[Path]:
    folder = records.find(etcd.connect(cluster.config), job).folder
    for node in cluster.config.nodes.values():
        yield from find_files(Path(node.dir), f"files/{folder}/{pattern}")


@contextlib.contextmanager
def ended_afterwards(workers: list[int]) -> Iterator[None]:
    """Stops these processes for the block, and then kills them."""
    for pid in workers:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in workers:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


def remove_interim_receipts(cluster, job: str) -> None:
    """The attempts then leave no receipt of any kind, as if they had still been fetching."""
    for file in files_of(cluster, job, "interim-*"):
        file.unlink()


def test_a_task_that_kills_every_worker_fails_its_job_and_the_next_job_runs(cluster, failpoints):
    failpoints.arm("task.home.start", "always hold")
    cluster.kestrel("run", "cards", "--job=deadly", "--regions=1", *UNDIVIDED, "--detach")
    client, turns = etcd.connect(cluster.config), set()

    def kill_until_it_fails(_status: dict) -> bool:
        """The worst case: the task is always beside the coordinator, which so never sees it fail."""
        job, seat = records.find(client, "deadly"), client.get(records.COORDINATOR)
        if job.is_active and seat and seat.created < job.revision and job.revision not in turns:
            turns.add(job.revision)
            with contextlib.suppress(ProcessLookupError):
                os.kill(seat.value["pid"], signal.SIGKILL)
        assert len(turns) <= 5 * 16
        return not job.is_active

    wait_for_stage(cluster, "deadly", "home")
    cluster.wait_for(kill_until_it_fails)
    assert records.find(client, "deadly").state == "failed"
    failpoints.release()
    cluster.kestrel("run", "cards", "--job=next")


def test_a_job_that_gets_on_between_twenty_coordinators_commits(cluster, failpoints, points):
    stages = ["route", "home", "sketch", "refine", "finish"]
    for stage in stages:
        failpoints.arm(f"task.{stage}.start", "always hold")
    cluster.kestrel("run", "cards", "--job=relay", *points.options, *UNDIVIDED, "--detach")
    for stage in stages:
        wait_for_stage(cluster, "relay", stage)
        for _ in range(4):
            unseat(cluster, "relay")
        for file in failpoints.folder.glob(f"task.{stage}.start*"):
            file.unlink(missing_ok=True)
    cluster.kestrel("run", "cards", "--job=relay", *points.options, *UNDIVIDED)
    report = kestrel.connect(cluster.file).result("relay").report
    assert report["digest"] == points.digest
    # Attempts went on from one coordinator to the next, where they might have been cancelled.
    takeovers = [fault["time"] for fault in report["faults"] if "took" in fault["what"]]
    done = [span for span in report["timeline"] if span["ending"] == "done"]
    assert any(span["start"] < time < span["end"] for span in done for time in takeovers)


def test_attempts_that_die_with_the_coordinator_are_counted(cluster, failpoints, points):
    run = "run", "cards", *points.options, *UNDIVIDED
    failpoints.arm("task.home.end", "always hold")
    cluster.kestrel(*run, "--job=handed-over", "--detach")
    wait_for_stage(cluster, "handed-over", "home")
    with ended_afterwards([node["worker_pid"] for node in cluster.status()["nodes"]]):
        remove_interim_receipts(cluster, "handed-over")
    failpoints.release()
    cluster.kestrel(*run, "--job=handed-over")
    report = kestrel.connect(cluster.file).result("handed-over").report
    # Only attempts that left a receipt, or that the last coordinator lost, are on the timeline.
    assert report["tasks_run"] > len(report["timeline"])
    assert report["digest"] == points.digest


def test_attempts_count_that_the_coordinator_had_no_time_to_publish(cluster, failpoints, points):
    run = "run", "cards", "--job=unpublished", *points.options, *UNDIVIDED
    failpoints.arm("task.home.end", "always hold")
    cluster.kestrel(*run, "--detach")
    wait_for_stage(cluster, "unpublished", "home")
    cluster.wait_for(lambda _: list(files_of(cluster, "unpublished", "index-*")))
    client, workers = etcd.connect(cluster.config), [node["worker_pid"] for node in cluster.status()["nodes"]]
    with ended_afterwards(workers):
        remove_interim_receipts(cluster, "unpublished")
        progress = client.get(records.PROGRESS + "unpublished")
        progress.value["history"]["attempts"] = {}
        client.put(progress.key, progress.value)
    failpoints.release()
    cluster.kestrel(*run)
    report = kestrel.connect(cluster.file).result("unpublished").report
    assert report["kinds"]["points"]["read_bytes"] > report["kinds"]["points"]["written_bytes"]


def test_turns_that_only_make_lost_work_good_do_not_count_against_a_job():
    def barren_turns(tasks_left: list[int]) -> int:
        job = records.Job("night", "cards", {}, "job-0")
        for left in tasks_left:
            job = job.after_lost_turn({"tasks_done": 500, "tasks_left": left})
        return job.barren_turns

    assert barren_turns(list(range(400, 0, -10))) == 0
    # A job that loses the same work again and again must still end.
    assert barren_turns([20, 10] * 17) == 16


def test_a_job_that_another_release_began_starts_again_in_a_new_folder(cluster, failpoints, points):
    run = "run", "cards", "--job=upgraded", *points.options, *UNDIVIDED
    failpoints.arm("task.sketch.start", "always hold")
    cluster.kestrel(*run, "--detach")
    wait_for_stage(cluster, "upgraded", "sketch")
    client = etcd.connect(cluster.config)
    folder = records.find(client, "upgraded").folder
    file = next(files_of(cluster, "upgraded", "receipt-*"))
    receipt = json.loads(_native.StoreFolder(file.parents[2]).get(f"{folder}/{file.name}"))
    receipt.pop("format", None)
    for node in cluster.config.nodes.values():
        _native.StoreFolder(node.dir).put(f"{folder}/receipt-0.json", json.dumps(receipt).encode())
    unseat(cluster, "upgraded")
    failpoints.release()
    cluster.kestrel(*run)
    assert records.find(client, "upgraded").folder != folder
    assert kestrel.connect(cluster.file).result("upgraded").report["digest"] == points.digest


def test_cancelled_runs_count_and_an_overrun_is_told_even_when_quiet(cluster, failpoints):
    run = "run", "cards", "--job=retried", *UNDIVIDED
    spent = 0.0
    for moment in ("start", "end"):
        failpoints.arm(f"task.home.{moment}", "always hold")
        cluster.kestrel(*run, "--detach")
        before, spent = spent, wait_for_stage(cluster, "retried", "home")["replication"]
        assert spent > before + 0.5
        cluster.kestrel("cancel", "retried")
        client = etcd.connect(cluster.config)
        mark = client.get(keys.suspended(records.find(client, "retried").folder))
        suspension.evict(client, mark, "the next run is to start afresh")
        failpoints.release()
    assert "warning: replication ended at" in cluster.kestrel(*run, "--quiet").stderr
    with pytest.warns(UserWarning, match="over the limit of 2"):
        report = kestrel.connect(cluster.file).run("cards", job="retried", parts=1, segments=1).report
    assert report["replication"] > spent and report["limit_out_of_reach_at"] is not None


@pytest.mark.skipif(os.geteuid() != 0, reason="a small disk needs root, to mount it")
def test_a_small_disk_under_the_coordinator_gets_no_job_refused(start_cluster, points, tmp_path):
    cluster = start_cluster(3)
    cluster.kestrel("ingest", "cards", *points.files)
    folder = cluster.config.nodes["node0"].dir
    cluster.kill("node0")
    shutil.copytree(folder, tmp_path / "saved")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", folder], check=True)
    try:
        shutil.copytree(tmp_path / "saved", folder, dirs_exist_ok=True)
        (folder / "filler").write_bytes(bytes(shutil.disk_usage(folder).free - (3 << 20)))
        cluster.up()
        client = etcd.connect(cluster.config)

        def make_it_coordinate(status: dict) -> bool:
            seat = client.get(records.COORDINATOR)
            if seat and seat.value["node"] != "node0":
                for node in status["nodes"]:
                    if node["name"] != "node0" and node["worker_pid"]:
                        with contextlib.suppress(ProcessLookupError):
                            os.kill(node["worker_pid"], signal.SIGKILL)
                return False
            return bool(seat) and all(node["worker_pid"] for node in status["nodes"])

        cluster.wait_for(make_it_coordinate)
        plan = json.loads(cluster.kestrel("plan", "cards", "--json").stdout)
        assert plan["worker_disk_bytes"] > 64 << 20
        cluster.kestrel("run", "cards", "--job=night", *points.options)
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)
