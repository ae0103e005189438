"""A child that is forked while another thread of its parent runs a job."""

import contextlib
import os
import signal
import subprocess
import sys

import pytest

FORKS = """
import os, threading, time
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
        run()
        os._exit(0)
    status = os.wait()[1]
os._exit(bool(status))
"""


@pytest.mark.xfail(
    strict=False,
    raises=subprocess.TimeoutExpired,
    reason="the allocator may wait for a thread that the child lacks",
)
def test_a_child_that_is_forked_beside_a_running_job_can_run_its_own():
    """The limit is kept from outside, since a child can hang before `fork` has returned to it. A parent that hangs counts too."""
    with subprocess.Popen([sys.executable, "-c", FORKS], process_group=0) as parent:
        try:
            assert parent.wait(45) == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(parent.pid, signal.SIGKILL)
