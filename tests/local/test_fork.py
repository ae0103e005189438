"""A child that is forked while another thread of its parent runs a job."""

import signal
import subprocess
import sys

import pytest

FORKS = """
import os, signal, threading, time
import kestrel, numpy as np

def run():
    kestrel.knn(np.eye(30, dtype=np.float32), 2, memory=400 << 20)

def run_for_ever():
    while True:
        run()

run()
for _ in range(2):
    threading.Thread(target=run_for_ever, daemon=True).start()
end, status = time.monotonic() + 10, 0
while not status and time.monotonic() < end:
    if not os.fork():
        signal.alarm(30)
        run()
        os._exit(0)
    status = os.wait()[1]
print(os.waitstatus_to_exitcode(status), flush=True)
os._exit(0)
"""


@pytest.mark.xfail(
    strict=False, raises=TimeoutError, reason="the allocator may wait for a thread that the child lacks"
)
def test_a_child_that_is_forked_beside_a_running_job_can_run_its_own():
    code = int(subprocess.check_output([sys.executable, "-c", FORKS]))
    if code == -signal.SIGALRM:
        raise TimeoutError("the child hung")
    assert code == 0
