"""Jobs on the user's own Ray that lose a keeper or a worker."""

import signal
import sys

import numpy as np
import pytest
from kestrel.errors import InputError

from tests.known.marks import known_but_not_run
from tests.lake.sandbox import KESTREL_PATIENT_AT_THE_START, descendants, finish, send, wait_for
from tests.lake.test_ray import two_points
from tests.lake.test_ray_resume import keepers, kill_driver_at

SANDBOX_NODES = 1
ON_RAY = "--ray=auto", "--workers=1", "--quiet"
#: Prints whether the jobs are found to need more than Ray has, within half a minute.
ARE_TOO_MANY = """import time, ray
from kestrel.ray.keeper import are_jobs_too_many

ray.init("auto")
print(any(time.sleep(1) or are_jobs_too_many(is_overdue=False) for _ in range(30)))
"""
#: The command, with less patience for a keeper.
IMPATIENT = """import sys
from kestrel import cli
from kestrel.ray import keeper

keeper._FIRST_CALL_SECONDS = 20
sys.exit(cli.main())
"""


@pytest.fixture
def points(sandbox, tmp_path):
    np.save(tmp_path / "in.npy", np.random.default_rng(0).standard_normal((2000, 4), np.float32))
    yield tmp_path / "in.npy"
    send(keepers(sandbox), signal.SIGKILL)
    sandbox.release()


@known_but_not_run("the driver keeps a new worker's refusal to itself, once the job has begun")
def test_a_changed_input_is_named_although_the_only_worker_is_lost(sandbox):
    sandbox.s3.bucket().put_object(Key="changed/a.parquet", Body=two_points([1, 2]))
    sandbox.hold("task.route.end")
    job = "knn", "s3://lake/changed", "s3://lake/out", *ON_RAY, "--wait=30s"
    driver = sandbox.popen(*job, program=KESTREL_PATIENT_AT_THE_START)
    sandbox.wait_until_held("task.route.end")
    sandbox.s3.bucket().put_object(Key="changed/a.parquet", Body=two_points([1, 3]))
    send(sandbox.workers(), signal.SIGKILL)
    sandbox.release()
    done = finish(driver, check=False)
    assert done.returncode == InputError.exit_code, done.stderr


@known_but_not_run("a driver gives up such a keeper before it has anything to close, and so never ends it")
def test_a_paused_keeper_fails_at_most_one_later_run(sandbox, points, tmp_path):
    job = "knn", points, tmp_path / "out", *ON_RAY
    kill_driver_at(sandbox, "task.route.start", *job)
    send(keepers(sandbox), signal.SIGSTOP)
    for _ in range(2):
        done = sandbox.run(*job, "--wait=20s", check=False, program=[sys.executable, "-c", IMPATIENT])
    assert done.returncode == 0, done.stderr


@known_but_not_run("jobs are counted by their keepers, and a driver makes no second one")
def test_a_job_that_has_lost_its_keeper_counts_among_those_that_must_give_way(sandbox, points, tmp_path):
    sandbox.hold_all("task.route.start")
    drivers = [sandbox.popen("knn", points, tmp_path / "first", *ON_RAY)]
    try:
        had = wait_for("a worker", sandbox.workers)
        send(killed := keepers(sandbox), signal.SIGKILL)
        wait_for("its successor", lambda: {*sandbox.workers()} - {*had})
        drivers.append(sandbox.popen("knn", points, tmp_path / "second", *ON_RAY))
        wait_for("another keeper", lambda: {*keepers(sandbox)} - {*killed})
        assert sandbox.run(program=[sys.executable, "-c", ARE_TOO_MANY]).stdout.split() == ["True"]
    finally:
        for driver in drivers:
            send(descendants(driver.pid), signal.SIGKILL)
            driver.communicate()
