"""Jobs on a real cluster that loses something. Each ends with the digest that `kestrel knn` gives."""

import json
import os
import signal

import pyarrow.parquet as pq
import pytest
from kestrel.cluster import etcd
from kestrel.cluster.catalog import records

NODES = 5


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster, module_failpoints, points):
    cluster = start_module_cluster(
        NODES, env=module_failpoints.env, repair_after_seconds=1, lease_seconds=3600
    )
    for file in points.files:
        cluster.kestrel("ingest", "cards", file)
    return cluster


@pytest.fixture
def cluster(shared_cluster):
    """Whole again, whatever the last test did to it."""
    shared_cluster.up()
    shared_cluster.wait_for(lambda status: status["short_of_copies"] == 0)
    return shared_cluster


def start_job(cluster, points, job, *options):
    return cluster.popen("run", "cards", "--job", job, *points.options, *options)


def finish(cluster, client, points, job, folder) -> dict:
    """Waits for the commit, checks the exported result, and returns its report."""
    _, errors = client.communicate(timeout=240)
    assert client.returncode == 0, errors
    cluster.kestrel("export", job, folder / job)
    report = json.loads((folder / job / "_report.json").read_text())
    assert report["digest"] == points.digest
    assert len(pq.read_table(folder / job)["id"].unique()) == report["points"]
    return report


def node_of(cluster, pid: int) -> str:
    return next(node["name"] for node in cluster.status()["nodes"] if node["pid"] == os.getpgid(pid))


def job_status(cluster, job: str) -> dict:
    return next(each for each in cluster.status()["jobs"] if each["id"] == job)


def hold(failpoints, stage: str) -> None:
    """Holds every task of a stage, so that no second attempt can finish the job meanwhile."""
    failpoints.arm(f"task.{stage}.start", "always hold")


@pytest.mark.parametrize(
    "stage",
    [
        "sample",
        "home",
        "sketch",
        "match",
        "refine",
        "measure",
        "shrink",
        "complete",
        "answer",
        "merge",
        "finish",
    ],
)
def test_a_node_killed_in_any_round_costs_only_time(cluster, failpoints, points, tmp_path, stage):
    point = f"task.{stage}.end"
    failpoints.arm(point, "crash")
    report = finish(cluster, start_job(cluster, points, stage), points, stage, tmp_path)
    assert failpoints.wait(point)
    assert report["faults"]


@pytest.mark.parametrize("stage", ["send", "join", "finish"])
def test_so_it_does_in_a_direct_exchange(cluster, failpoints, points, tmp_path, stage):
    point, job = f"task.{stage}.end", f"direct-{stage}"
    failpoints.arm(point, "crash")
    client = start_job(cluster, points, job, "--max-replication=inf")
    report = finish(cluster, client, points, job, tmp_path)
    assert failpoints.wait(point)
    assert report["faults"]
    assert report["plan"]["chosen"]["exchange"] == "direct"


@pytest.mark.parametrize("stage", ["index", "search", "match", "complete"])
def test_so_it_does_when_regions_are_searched_in_parts(cluster, failpoints, points, tmp_path, stage):
    point, job = f"task.{stage}.end", f"parts-{stage}"
    failpoints.arm(point, "crash")
    report = finish(cluster, start_job(cluster, points, job, "--parts=3"), points, job, tmp_path)
    assert failpoints.wait(point)
    assert report["faults"]


def test_a_paused_node_is_not_waited_for(cluster, failpoints, points, tmp_path):
    failpoints.arm("task.refine.start")
    client = start_job(cluster, points, "paused")
    group = os.getpgid(failpoints.wait("task.refine.start"))
    os.killpg(group, signal.SIGSTOP)
    try:
        finish(cluster, client, points, "paused", tmp_path)
    finally:
        os.killpg(group, signal.SIGCONT)


def test_a_task_that_hangs_is_raced_by_another_node(cluster, failpoints, points, tmp_path):
    failpoints.arm("task.home.start")
    report = finish(cluster, start_job(cluster, points, "hung"), points, "hung", tmp_path)
    assert failpoints.wait("task.home.start")
    assert report["tasks_redone"] >= 1


def test_a_new_coordinator_goes_on_from_the_files_that_exist(cluster, failpoints, points, tmp_path):
    failpoints.arm("commit.before")
    client = start_job(cluster, points, "takeover")
    old = node_of(cluster, failpoints.wait("commit.before"))
    assert job_status(cluster, "takeover")["coordinator"] == old
    assert cluster.kestrel("export", "takeover", tmp_path / "early", check=False).returncode == 6
    cluster.kill(old)
    report = finish(cluster, client, points, "takeover", tmp_path)
    assert report["coordinator"] != old
    took_over_at = next(fault["time"] for fault in report["faults"] if "took over" in fault["what"])
    assert [span for span in report["timeline"] if span["start"] > took_over_at] == []


def test_a_coordinator_killed_in_round_three_is_replaced(cluster, failpoints, points, tmp_path):
    hold(failpoints, "refine")
    client = start_job(cluster, points, "midway")
    cluster.wait_for(lambda status: any(j["id"] == "midway" and j["round"] == 3 for j in status["jobs"]))
    old = job_status(cluster, "midway")["coordinator"]
    cluster.kill(old)
    cluster.wait_for(lambda status: status["jobs"][-1]["coordinator"] != old)
    assert job_status(cluster, "midway")["round"] == 3
    failpoints.release()
    assert finish(cluster, client, points, "midway", tmp_path)["coordinator"] != old


def test_a_silent_coordinator_is_replaced_before_its_lease_ends(cluster, failpoints, points, tmp_path):
    failpoints.arm("commit.before")
    client = start_job(cluster, points, "silent")
    pid = failpoints.wait("commit.before")
    old, group = node_of(cluster, pid), os.getpgid(pid)
    os.killpg(group, signal.SIGSTOP)
    try:
        assert finish(cluster, client, points, "silent", tmp_path)["coordinator"] != old
    finally:
        os.killpg(group, signal.SIGCONT)


def test_a_stale_coordinator_cannot_commit(cluster, failpoints, points, tmp_path):
    failpoints.arm("commit.before")
    client = start_job(cluster, points, "stale")
    old = node_of(cluster, failpoints.wait("commit.before"))
    # Its successor is held too, so that the job is still open when the old one tries.
    (held,) = failpoints.folder.glob("commit.before.*")
    failpoints.arm("commit.before")
    etcd.connect(cluster.config).delete(records.COORDINATOR)
    cluster.wait_for(lambda _: len(list(failpoints.folder.glob("commit.before.*"))) == 2)
    failpoints.arm("commit.after", "sleep 0")
    held.unlink()
    failpoints.wait("commit.after")
    assert job_status(cluster, "stale")["state"] == "running"
    failpoints.release()
    assert finish(cluster, client, points, "stale", tmp_path)["coordinator"] != old


def test_a_coordinator_killed_just_after_the_commit_changes_nothing(cluster, failpoints, points, tmp_path):
    failpoints.arm("commit.after", "crash")
    report = finish(cluster, start_job(cluster, points, "after"), points, "after", tmp_path)
    assert failpoints.wait("commit.after")
    assert not any("took over" in fault["what"] for fault in report["faults"])


def recorded_pace(cluster, job: str) -> dict | None:
    return records.find(etcd.connect(cluster.config), job).spec.get("pace")


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
@pytest.mark.parametrize("point", ["pace.before", "pace.after"])
def test_the_pace_is_recorded_once_whenever_its_coordinator_is_lost(
    cluster, failpoints, points, tmp_path, point, how
):
    """Two paces could give two sets of rules, and regions that disagree on a rule miss neighbours."""
    job = f"{point.replace('.', '-')}-{how.name.lower()}"
    hold(failpoints, "refine")
    failpoints.arm(point)
    client = start_job(cluster, points, job, "--parts=3")
    pid = failpoints.wait(point)
    old, group, first = node_of(cluster, pid), os.getpgid(pid), recorded_pace(cluster, job)
    assert (first is None) == (point == "pace.before")
    os.killpg(group, how)
    try:
        cluster.wait_for(lambda status: any(j["id"] == job and j["round"] == 3 for j in status["jobs"]))
        assert job_status(cluster, job)["coordinator"] != old
        used = recorded_pace(cluster, job)
        assert used and first in (None, used)
    finally:
        if how == signal.SIGSTOP:
            os.killpg(group, signal.SIGCONT)
    if (point, how) == ("pace.before", signal.SIGSTOP):
        # The old coordinator goes on to offer a pace of its own.
        failpoints.arm("pace.after", "sleep 0")
        (failpoints.folder / f"{point}.{pid}").unlink()
        assert failpoints.wait("pace.after") == pid
        assert recorded_pace(cluster, job) == used
    failpoints.release()
    assert finish(cluster, client, points, job, tmp_path)["coordinator"] != old


def test_a_job_outlives_the_ray_head(cluster, failpoints, points, tmp_path):
    hold(failpoints, "sketch")
    client = start_job(cluster, points, "head")
    cluster.wait_for(lambda status: any(j["id"] == "head" and j["round"] == 2 for j in status["jobs"]))
    head = cluster.status()["ray"]["pid"]
    os.kill(head, signal.SIGKILL)
    cluster.wait_for(lambda status: (status["ray"] or {}).get("pid") not in (None, head))
    failpoints.release()
    report = finish(cluster, client, points, "head", tmp_path)
    homes = [span for span in report["timeline"] if span["task"]["stage"] == "home"]
    assert len(homes) < 2 * report["regions"]


def test_a_result_outlives_a_wiped_disk_and_a_restart_of_everything(cluster, points, tmp_path):
    finish(cluster, start_job(cluster, points, "kept"), points, "kept", tmp_path)
    first = pq.read_table(tmp_path / "kept").sort_by("id")
    cluster.down()
    cluster.wipe(next(iter(cluster.config.nodes)))
    cluster.up()
    finish(cluster, start_job(cluster, points, "kept"), points, "kept", tmp_path / "again")
    assert pq.read_table(tmp_path / "again/kept").sort_by("id") == first
    finish(cluster, start_job(cluster, points, "next"), points, "next", tmp_path)
