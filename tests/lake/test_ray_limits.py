"""A job on the user's Ray ends in good order when its head, a task or its driver is stopped, and guards its scratch."""

import contextlib
import json
import os
import signal
import stat
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from kestrel import errors
from kestrel.core.system import thread_times
from kestrel.ray.stalls import is_starved

from tests.known.marks import known_but_not_run
from tests.ports import free_port

from .faults import require_nothing_held
from .sandbox import (
    KESTREL_PATIENT_AT_THE_START,
    PATIENT_AT_THE_START,
    Sandbox,
    descendants,
    finish,
    send,
    wait_for,
)
from .test_ray_resume import keepers

ON_RAY = ("--ray", "auto", "--workers", 1, "--regions", 4, "--scores", "--quiet")
#: So that a worker's successor finds what it left.
SANDBOX_NODES = 1


@pytest.fixture
def job(sandbox, tmp_path):
    """The arguments of a small job, which writes `out` in `tmp_path`."""
    np.save(tmp_path / "in.npy", np.random.default_rng(0).standard_normal((5000, 4), np.float32))
    yield "knn", tmp_path / "in.npy", tmp_path / "out", *ON_RAY
    sandbox.release()


def report(folder: Path) -> dict:
    return json.loads((folder / "out/_report.json").read_text())


def require_one_line(done: subprocess.CompletedProcess, exit_code: int, words: str) -> None:
    assert (done.returncode, done.stderr.count("\n")) == (exit_code, 1) and words in done.stderr, done.stderr


def test_a_rerun_mends_a_flipped_bit(sandbox, job, tmp_path):
    sandbox.run(*job)
    data = bytearray((file := min(tmp_path.glob("out/*.parquet"))).read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)
    sandbox.run(*job)
    assert not file.exists()
    sandbox.run("verify", *job[1:3])


def test_an_absent_head_is_given_up_after_the_wait(sandbox, job, tmp_path):
    job = [f"{sandbox.head.address}:{free_port()}" if word == "auto" else word for word in job]
    done = sandbox.run(*job, "--wait", "1s", check=False)
    require_one_line(done, errors.UnavailableError.exit_code, "no head has answered")
    assert not (tmp_path / "out").exists()


def test_a_stuck_task_is_given_up_after_the_wait(sandbox, job, tmp_path):
    sandbox.hold("task.home.start")
    # On a busy machine the wait may run out before the task has begun.
    for _ in range(10):
        done = sandbox.run(*job, "--wait", "8s", check=False, program=KESTREL_PATIENT_AT_THE_START)
        if sandbox.is_held("task.home.start"):
            break
    assert done.returncode == errors.UnavailableError.exit_code and "no task has finished" in done.stderr
    assert not (tmp_path / "out").exists()


@pytest.mark.skipif(not thread_times(), reason="the kernel does not count the time that threads wait")
@pytest.mark.parametrize(("step", "is_computing"), [("pass", True), ("time.sleep(0.01)", False)])
def test_a_task_that_gets_little_of_a_crowded_cpu_is_told_from_one_that_polls(step, is_computing):
    def start(niceness: int, step: str) -> subprocess.Popen:
        script = f"import os, time\nos.nice({niceness})\nprint(flush=True)\nwhile True: {step}"
        process = subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE)
        stack.callback(lambda: (process.kill(), process.communicate()))
        process.stdout.readline()
        os.sched_setaffinity(process.pid, {min(os.sched_getaffinity(0))})
        return process

    def has_had_turns() -> dict | None:
        now = thread_times(task.pid)
        (first,), (last,) = before.values(), now.values()
        return now if last.seconds_run > first.seconds_run + 0.05 or last.sleeps > first.sleeps + 50 else None

    with contextlib.ExitStack() as stack:
        task, _ = start(10, step), start(0, "pass")
        started, before = time.monotonic(), thread_times(task.pid)
        after = wait_for("the task to run", has_had_turns)
        assert is_starved(before, after, time.monotonic() - started) == is_computing


@pytest.mark.parametrize("moment", ["task.home.start", "commit.before"])
def test_a_driver_that_is_told_to_stop_says_so_and_leaves_nothing(sandbox, job, tmp_path, moment):
    sandbox.hold(moment)
    driver = sandbox.popen(*job)
    hold = sandbox.wait_until_held(moment)
    send(descendants(driver.pid)[:1], signal.SIGTERM)
    if moment == "commit.before":
        hold.unlink()
    require_one_line(finish(driver, check=False), 130, "interrupted")
    assert not (tmp_path / "out").exists()


def test_the_scratch_of_a_node_that_went_down_is_swept(sandbox, job, tmp_path):
    sandbox.hold("upload.before")
    driver = sandbox.popen(*job, "--scratch", scratch := tmp_path / "scratch")
    sandbox.wait_until_held("upload.before")
    cleaners = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"kestrel-scratch\0{scratch}/".encode() in (process / "cmdline").read_bytes():
                cleaners.append(int(process.name))
    assert cleaners
    send([*cleaners, *sandbox.workers()], signal.SIGKILL)
    finish(driver)
    require_nothing_held(sandbox)
    wait_for("the scratch to go", lambda: not any(scratch.iterdir()))


@pytest.mark.parametrize("is_link", [False, True])
def test_a_strangers_folder_is_not_taken_for_scratch(sandbox, job, tmp_path, is_link):
    scratch, home, planted = tmp_path / "scratch", tmp_path / "home", tmp_path / "planted"
    for folder in (home, planted / "worker1"):
        folder.mkdir(0o700, parents=True)
    (home / "notes").write_text("the only copy")
    os.utime(home / "notes", (0, 0))
    (planted / "worker1/tmp").symlink_to(home)
    sandbox.hold("task.home.start")
    driver = sandbox.popen(*job, "--scratch", scratch)
    sandbox.wait_until_held("task.home.start")
    (root,) = scratch.iterdir()
    mode = stat.S_IMODE(root.stat().st_mode)
    root.rename(tmp_path / "aside")
    if is_link:
        root.symlink_to(planted)
    else:
        os.chown(planted.rename(root), 65534, 65534)
    send(sandbox.workers(), signal.SIGKILL)
    finish(driver)
    assert os.listdir(home) == ["notes"] and mode == 0o700


#: The command, with less patience for a silent head, and for its keeper once the job runs.
IMPATIENT = "from kestrel.ray import head; head._SILENCE_SECONDS_MAX = 10\n" + PATIENT_AT_THE_START


def called(sandbox, name: str) -> list[int]:
    return [pid for pid in sandbox.head.processes() if Path(f"/proc/{pid}/comm").read_text() == f"{name}\n"]


def kill_the_head(sandbox):
    send(called(sandbox, "gcs_server"), signal.SIGKILL)


def test_a_head_that_is_lost_while_the_job_waits_for_workers_ends_it(job, tmp_path):
    with Sandbox(tmp_path / "doomed", nodes=1) as sandbox:
        job = [2 if word == 1 else word for word in job]
        driver = sandbox.popen(*job, "--wait", "30s", program=[sys.executable, "-c", IMPATIENT])
        wait_for("the worker", sandbox.workers)
        time.sleep(8)  # Until the driver will ask Ray for its free room before it misses the head.
        kill_the_head(sandbox)
        done = finish(driver, check=False)
    assert done.returncode == errors.UnavailableError.exit_code and "Ray's head" in done.stderr, done.stderr


def test_a_paused_keeper_is_given_up(sandbox, job, tmp_path):
    sandbox.hold("task.route.start")
    driver = sandbox.popen(*job, "--wait", "30s", program=[sys.executable, "-c", IMPATIENT])
    sandbox.wait_until_held("task.route.start")
    send(paused := keepers(sandbox), signal.SIGSTOP)
    sandbox.release()
    try:
        require_one_line(finish(driver, check=False), errors.UnavailableError.exit_code, "does not answer")
    finally:
        send(paused, signal.SIGKILL)
    assert not (tmp_path / "out").exists()


def test_the_only_worker_is_replaced_if_it_stays_paused(sandbox, job, tmp_path):
    sandbox.hold("task.route.start")
    driver = sandbox.popen(*job, "--workers", 1, "--wait", "45s", program=KESTREL_PATIENT_AT_THE_START)
    sandbox.wait_until_held("task.route.start")
    send(paused := sandbox.workers(), signal.SIGSTOP)
    sandbox.release()
    sandbox.nodes[0].set_niceness(-10)  # Ray must start the successor in what is left of the wait.
    try:
        finish(driver)
    finally:
        sandbox.nodes[0].set_niceness(0)
        send(paused, signal.SIGKILL)
    assert paused and (tmp_path / "out/_report.json").exists()


def test_a_lost_head_ends_the_job_and_leaves_nothing(job, tmp_path):
    with Sandbox(tmp_path / "doomed", nodes=1) as sandbox:
        sandbox.hold_all("upload.before")
        driver = sandbox.popen(*job, program=[sys.executable, "-c", IMPATIENT])
        wait_for("the worker", lambda: list(tmp_path.glob("out/_run-*-worker*")))
        kill_the_head(sandbox)
        done = finish(driver, check=False)
    assert done.returncode == errors.UnavailableError.exit_code and "Ray's head" in done.stderr, done.stderr
    assert not (tmp_path / "out").exists()


IN_TWO_THREADS = """import sys, kestrel
from concurrent.futures import ThreadPoolExecutor

with ThreadPoolExecutor() as pool:
    list(pool.map(lambda out: kestrel.knn_on_ray(sys.argv[1], out, workers=1), sys.argv[2:]))
"""


def test_two_threads_each_run_their_job_without_a_connection_of_the_callers(sandbox, job, tmp_path):
    outputs = [tmp_path / "one", tmp_path / "other"]
    sandbox.run(job[1], *outputs, program=[sys.executable, "-c", IN_TWO_THREADS])
    assert all((output / "_report.json").exists() for output in outputs)


@known_but_not_run("Ray ends the process from within ray.init")
def test_a_driver_whose_own_node_is_paused_says_that_it_cannot_connect(job, tmp_path):
    with Sandbox(tmp_path / "doomed", nodes=0) as sandbox:
        send(called(sandbox, "raylet"), signal.SIGSTOP)
        done = sandbox.run(*job, "--wait", "1s", check=False)
    require_one_line(done, errors.UnavailableError.exit_code, "cannot connect to Ray")


BESIDE_A_JOB_THAT_WAITS = """import sys, time, kestrel, ray
from concurrent.futures import ThreadPoolExecutor

ray.init("auto")
stranger = ray.remote(num_cpus=1)(type("Stranger", (), {"ready": lambda _: True})).remote()
ray.get(stranger.ready.remote())
with ThreadPoolExecutor() as pool:
    waiting = pool.submit(kestrel.knn_on_ray, sys.argv[1], sys.argv[2], workers=2, wait_seconds=240)
    while ray.available_resources().get("CPU"):
        time.sleep(0.1)
    kestrel.knn_on_ray(sys.argv[1], sys.argv[3], workers=1, wait_seconds=120)
    ray.kill(stranger)
    waiting.result()
"""


def test_a_job_that_waits_for_more_workers_does_not_hold_up_another(job, tmp_path):
    outputs = [tmp_path / "wide", tmp_path / "narrow"]
    with Sandbox(tmp_path / "two", nodes=2) as sandbox:
        sandbox.run(job[1], *outputs, program=[sys.executable, "-c", BESIDE_A_JOB_THAT_WAITS])
    assert all((output / "_report.json").exists() for output in outputs)


BESIDE_A_JOB_THAT_RUNS = """import os, sys, time, kestrel, ray
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from kestrel.ray.keeper import are_jobs_too_many

def until(condition):
    while not condition():
        time.sleep(0.1)

def submit(output, workers):
    pool.submit(kestrel.knn_on_ray, points, output, workers=workers, threads=1, regions=4, wait_seconds=600)

points, failpoints, *outputs = sys.argv[1:]
ray.init("auto")
stranger = ray.remote(num_cpus=2)(type("Stranger", (), {"ready": lambda _: True})).remote()
ray.get(stranger.ready.remote())
with ThreadPoolExecutor() as pool:
    submit(outputs[0], 1)
    until(lambda: list(Path(failpoints).glob("task.plan.start.*")))
    submit(outputs[1], 2)
    until(lambda: not ray.available_resources().get("CPU"))
    print(are_jobs_too_many(is_overdue=True))
    submit(outputs[2], 1)
    until(lambda: are_jobs_too_many(is_overdue=True))
    print(are_jobs_too_many(is_overdue=False), flush=True)
    os._exit(0)
"""


def test_an_overdue_job_gives_way_to_one_that_waits_and_not_to_one_that_runs(job, tmp_path):
    """Ray has four CPUs, which the jobs would fit in but for other work."""
    outputs = [tmp_path / name for name in ("runs", "overdue", "waits")]
    with Sandbox(tmp_path / "four", nodes=1, cpus=4) as sandbox:
        sandbox.hold("task.plan.start")
        done = sandbox.run(
            job[1], sandbox.failpoints, *outputs, program=[sys.executable, "-c", BESIDE_A_JOB_THAT_RUNS]
        )
    assert done.stdout.split() == ["False", "False"]
