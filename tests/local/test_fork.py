"""A child that is forked while another thread of its parent runs a job."""

import contextlib
import os
import select
import signal
import subprocess
import sys

import pytest

#: Prints a dot for each child that got the right answer. It forks for ten seconds, and 300 times at least.
FORKS = """
import os, threading, time
import kestrel, numpy as np

def run():
    return kestrel.knn(np.eye(30, dtype=np.float32), 2, memory=400 << 20).neighbors

def run_for_ever():
    while True:
        run()

expected = run()
for _ in range(2):
    threading.Thread(target=run_for_ever, daemon=True).start()
end, forks = time.monotonic() + 10, 0
while (forks := forks + 1) <= 300 or time.monotonic() < end:
    if not os.fork():
        os._exit(not np.array_equal(run(), expected))
    if os.wait()[1]:
        os._exit(1)
    os.write(1, b".")
os._exit(0)
"""
#: Forks while a job is held just where it has counted itself as short of memory.
WHILE_COUNTING = """
import os, pathlib, threading, time
import kestrel, numpy as np

def run():
    kestrel.knn(np.eye(30, dtype=np.float32), 2, memory=400 << 20)

run()
(point := pathlib.Path(os.environ["KESTREL_FAILPOINTS"], "allocator.after_count")).touch()
threading.Thread(target=run, daemon=True).start()
while point.exists():
    time.sleep(0.01)
if not os.fork():
    run()
    os._exit(0)
os._exit(bool(os.wait()[1]))
"""
#: Each generation uses and drops what the ones before it made, and ends as Python usually does.
GENERATIONS = """
import os, sys
import kestrel, numpy as np
from kestrel.io import inputs

points = np.random.default_rng(0).random((3000, 8), np.float32)
expected = kestrel.knn(points, 5).neighbors
made = []
for _ in range(3):
    made.append([inputs.from_memory(points, np.arange(3000)) for _ in range(3)])
    digest = made[0][0].validate()
    if os.fork():
        sys.exit(os.wait()[1] != 0)
    assert all(each.pop().validate() == digest for each in made)
    assert np.array_equal(kestrel.knn(points, 5).neighbors, expected)
"""
#: Keeps forks between jobs with a lock. Hooks run last to first, so this one waits after the engine's has run.
BETWEEN_JOBS = """
import os, threading

jobs, forking = threading.Lock(), threading.Event()
os.register_at_fork(before=jobs.acquire, after_in_parent=jobs.release, after_in_child=jobs.release)
os.register_at_fork(before=forking.set)
import kestrel, numpy as np

def run():
    kestrel.knn(np.eye(30, dtype=np.float32), 2)

def run_and_release():
    forking.wait()
    run()
    jobs.release()

run()
jobs.acquire()
threading.Thread(target=run_and_release).start()
if not os.fork():
    run()
    os._exit(0)
os._exit(bool(os.wait()[1]))
"""
#: Forks while the first job is importing the package. The child is ended if it has not got past that in five seconds.
WHILE_IMPORTING = """
import os, signal, sys, threading
import kestrel, numpy as np

importing, forked = threading.Event(), threading.Event()

def hold(event, arguments):
    if event == "import" and arguments[0] == "kestrel._native" and not importing.is_set():
        importing.set()
        forked.wait()

sys.addaudithook(hold)
threading.Thread(target=lambda: kestrel.knn).start()
importing.wait()
if not os.fork():
    signal.alarm(5)
    kestrel.knn
    os._exit(0)
forked.set()
os._exit(abs(os.waitstatus_to_exitcode(os.wait()[1])))
"""
#: Forks halfway through an import of the first job. NumPy cannot be loaded twice, and other modules log as they load.
IN_A_LIBRARY = """
import os, signal, sys, threading, time
import kestrel

importing, forking = threading.Event(), threading.Event()

def hold(event, arguments):
    if event == "import" and arguments[0] == "MODULE" and not importing.is_set():
        importing.set()
        forking.wait()
        time.sleep(0.1)
        __import__("logging").getLogger("library")

def run():
    assert kestrel.knn([[0], [1], [3]], 1).neighbors.tolist() == [[1], [0], [1]]

sys.addaudithook(hold)
threading.Thread(target=run).start()
importing.wait()
forking.set()
if not os.fork():
    signal.alarm(30)
    run()
    os._exit(0)
os._exit(bool(os.wait()[1]))
"""
#: Only imports the package. A collection is due at each step of a fork in turn, and has a thread's local data to free.
WITH_GARBAGE = """
import gc, os, signal, threading
import kestrel

signal.alarm(40)
for allocations in range(1, 40):
    threading.Thread(target=threading.Event().wait, daemon=True).start()
    gc.collect()
    garbage = [threading.local()]
    garbage.append(garbage)
    del garbage
    gc.set_threshold(gc.get_count()[0] + allocations)
    if not os.fork():
        os._exit(not gc.isenabled())
    assert not os.wait()[1] and gc.isenabled()
"""


def run_until_silent(script: str) -> int:
    """The limit is kept from outside, since a child can hang before `fork` has returned to it. A parent that hangs counts too."""
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE, process_group=0) as parent:
        try:
            while select.select([parent.stdout], [], [], 45)[0]:
                if not os.read(parent.stdout.fileno(), 4096):
                    return parent.wait(45)
            raise AssertionError("it hangs")
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(parent.pid, signal.SIGKILL)


def test_a_child_that_is_forked_beside_a_running_job_can_run_its_own():
    assert run_until_silent(FORKS) == 0


def test_a_child_can_use_and_drop_what_it_inherited():
    assert run_until_silent(GENERATIONS) == 0


def test_a_child_does_not_wait_for_a_job_that_was_counting_itself(tmp_path, monkeypatch):
    monkeypatch.setenv("KESTREL_FAILPOINTS", str(tmp_path))
    assert run_until_silent(WHILE_COUNTING) == 0


def test_a_fork_may_wait_for_a_job_in_a_hook_of_the_callers_own():
    assert run_until_silent(BETWEEN_JOBS) == 0


def test_a_child_that_is_forked_while_a_job_imports_can_run_its_own():
    assert run_until_silent(WHILE_IMPORTING) == 0


@pytest.mark.parametrize("module", ["numpy._core.numeric", "pyarrow.compute", "kestrel.runtime.local"])
def test_a_fork_waits_until_the_first_job_has_imported_a_library_whole(module):
    assert run_until_silent(IN_A_LIBRARY.replace("MODULE", module)) == 0


def test_a_collection_of_garbage_during_a_fork_does_not_hang_the_parent():
    assert run_until_silent(WITH_GARBAGE) == 0
