"""The workers of a job on the user's Ray outlive a driver that is killed, and a job grows with its cluster."""

import json
import os
import signal
import sys

import kestrel
import numpy as np
import pytest
from kestrel import errors

from tests.files import find_files

from .faults import require_nothing_held
from .sandbox import KESTREL_PATIENT_AT_THE_START, descendants, finish, send, wait_for
from .test_ray import two_points

POINTS = np.random.default_rng(0).standard_normal((20_000, 8), np.float32)
#: With parts, the borders' rules depend on the measured pace.
ON_RAY = ("--ray", "auto", "--workers", 3, "--regions", 3, "--parts", 3)


@pytest.fixture
def job(sandbox, tmp_path):
    np.save(tmp_path / "in.npy", POINTS)
    yield "knn", tmp_path / "in.npy", tmp_path / "out", *ON_RAY
    sandbox.release()
    require_nothing_held(sandbox)
    wait_for("the keepers to end", lambda: not keepers(sandbox))


def keepers(sandbox) -> list[int]:
    return sandbox.head.processes("ray::JobKeeper")


def kill_driver_at(sandbox, failpoint: str, *arguments, **options) -> set[int]:
    """Returns the job's workers."""
    sandbox.hold(failpoint)
    driver = sandbox.popen(*arguments, **options)
    sandbox.wait_until_held(failpoint)
    send(descendants(driver.pid), signal.SIGKILL)
    driver.communicate()
    sandbox.release()
    return set(sandbox.workers())


def exact_report(folder, points=POINTS, k: int = 20) -> dict:
    report = json.loads((folder / "_report.json").read_text())
    assert report["digest"] == kestrel.knn(points, k).report["digest"]
    return report


@pytest.mark.usefixtures("no_verdicts_on_speed")
def test_each_driver_goes_on_where_the_last_was_killed(sandbox, job, tmp_path):
    moments = ("task.route.end", "task.balance.start", "task.finish.start", "upload.before")
    workers = [kill_driver_at(sandbox, moment, *job) for moment in moments]
    assert workers == [workers[0]] * len(moments)
    assert len(keepers(sandbox)) == 1, "the keeper is not on the driver's node"
    assert "resuming the job" in sandbox.run(*job).stderr
    report = exact_report(tmp_path / "out")
    resumed = max(fault["time"] for fault in report["faults"] if "resumed" in fault["what"])
    assert not [span for span in report["timeline"] if span["start"] >= resumed]
    assert report["cpu_seconds"] == pytest.approx(0, abs=1e-6) and report["cpu_seconds_resumed"] > 0
    assert report["replication"] < report["forecast_replication"] + 0.5
    assert set(os.listdir(tmp_path / "out")) == {"_report.json", report["commit_marker"], *report["files"]}


def test_other_rows_under_the_same_name_get_nothing_of_the_old_job(sandbox, job, tmp_path):
    kill_driver_at(sandbox, "task.finish.start", *job)
    times = (tmp_path / "in.npy").stat()
    np.save(tmp_path / "in.npy", POINTS[::-1])
    os.utime(tmp_path / "in.npy", ns=(times.st_atime_ns, times.st_mtime_ns))
    # The old workers have every CPU, and must give way long before their own wait is over.
    assert "resuming" not in sandbox.run(*job, "--wait", "100s").stderr
    exact_report(tmp_path / "out", POINTS[::-1])


def test_a_change_that_only_a_lost_worker_and_a_lost_driver_saw_fails_the_job(sandbox, job):
    sandbox.s3.bucket().put_object(Key="unseen/a.parquet", Body=two_points([1, 2]))
    os.utime(path := sandbox.s3.folder / "lake/unseen/a.parquet", (0, 0))
    job = "knn", "s3://lake/unseen", "s3://lake/of-unseen", "--ray", "auto", "--workers", 1
    send(kill_driver_at(sandbox, "upload.before", *job), signal.SIGKILL)
    path.write_bytes(two_points([1, 3]))
    os.utime(path, (0, 0))
    done = sandbox.run(*job, check=False)
    assert done.returncode == errors.InputError.exit_code and "was changed" in done.stderr
    assert "_report.json" not in sandbox.s3.names(job[2])


def test_workers_that_no_driver_comes_for_end_and_leave_nothing(sandbox, job):
    words = *job[:5], "--workers", 1, "--regions", 3, "--wait", "15s"
    kill_driver_at(sandbox, "task.route.end", *words, program=KESTREL_PATIENT_AT_THE_START)
    require_nothing_held(sandbox)


def test_a_job_outlives_its_keeper(sandbox, job, tmp_path):
    sandbox.hold("task.balance.start")
    driver = sandbox.popen(*job)
    sandbox.wait_until_held("task.balance.start")
    (keeper,) = keepers(sandbox)
    send([keeper], signal.SIGKILL)
    sandbox.release()
    finish(driver)
    exact_report(tmp_path / "out")


#: A driver whose new keeper is found by a rival before the driver itself has spoken to it.
OVERTAKEN = """from kestrel.ray.head import connected
from kestrel.ray.keeper import Keeper

class Overtaken(Keeper):
    def _take(self, seconds):
        self.rival = Keeper(*job)
        return super()._take(seconds)

with connected("auto", 300) as head:
    job = head, "output", "job", 300, 0
    first = Overtaken(*job)
    try:
        first.remember(turn=0)
        first.rival.remember(turn=0)
    finally:
        first.close()
        first.rival.close()
"""


def test_a_rival_cannot_take_a_new_keeper_from_its_maker(sandbox, job):
    sandbox.run(program=[sys.executable, "-c", OVERTAKEN])


#: The command, for a job that seems to need six CPUs.
HUNGRY = """import sys, kestrel.cli, kestrel.ray.pool
kestrel.ray.pool._POINTS_PER_THREAD_WANTED = kestrel.ray.pool._POINTS_PER_THREAD_MIN = 3400
sys.exit(kestrel.cli.main())
"""


def test_a_job_asks_for_more_than_there_is_and_is_planned_again_when_it_comes(sandbox, job, tmp_path):
    absent = sandbox.nodes[1:]
    for node in absent:
        sandbox.remove_node(node)
    cpus = "import ray; ray.init('auto'); print(ray.cluster_resources()['CPU'])"
    wait_for("one CPU", lambda: sandbox.run(program=[sys.executable, "-c", cpus]).stdout.strip() == "1.0")
    sandbox.hold_all("task.plan.start")
    driver = sandbox.popen(*job[:5], "--regions", 4, program=[sys.executable, "-c", HUNGRY])
    lines = iter(driver.stderr)
    assert any("1 worker of 1 CPU" in line and "5 more" in line for line in lines)
    wait_for(
        "the first task",
        lambda: any(find_files(root, "*/files/job-*") for root in sandbox.nodes[0].scratch()),
    )
    sandbox.add_node()
    assert any("planning again, for the 2 workers" in line for line in lines)
    sandbox.release()
    finish(driver)
    assert len({span["node"] for span in exact_report(tmp_path / "out")["timeline"]}) == 2
