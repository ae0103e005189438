"""A restore reads the database of a paused etcd, and many tests of faults rest on a process being silent."""

import os
import subprocess
import sys

from kestrel.core.system import Process, pausing

WRITERS = """import os, threading
def write():
    while True:
        os.write(1, b".")
for _ in range(3):
    threading.Thread(target=write).start()
"""


def test_no_thread_of_a_paused_process_writes_within_the_block(tmp_path):
    with (
        open(tmp_path / "dots", "wb") as dots,
        subprocess.Popen([sys.executable, "-c", WRITERS], stdout=dots) as child,
    ):
        try:
            size = 0
            for _ in range(20):
                while os.fstat(dots.fileno()).st_size == size:
                    assert child.poll() is None
                with pausing([Process.of(child.pid)]):
                    size = os.fstat(dots.fileno()).st_size
                    assert os.waitpid(child.pid, os.WUNTRACED | os.WNOHANG)[0] == child.pid
                    assert os.fstat(dots.fileno()).st_size == size
        finally:
            child.kill()
