"""A worker plans within its memory, or the job is refused with what it would need."""

import re
import subprocess
import sys
from pathlib import Path

import kestrel
import numpy as np
from kestrel import errors

JOB = "wide", "--k=5", "--regions=40"
#: Prints a worker's private MiB after it has looked at its memory, while it holds an index, and once that is freed.
#: A cluster's worker looks again every second, which would hide what it kept in between.
FREES_AN_INDEX = """
import os, sys
import numpy as np
from kestrel import _native
from kestrel.core.system import Process
from kestrel.io import inputs
from kestrel.runtime.worker import TaskRunner

def show():
    print(Process.of(os.getpid()).private_bytes >> 20)

client = _native.StoreClient(cluster="c", token="t", ca_pem=_native.new_authority()[0])
runner = TaskRunner()
runner._worker = _native.Worker(sys.argv[1], node="n", client=client, threads=1)
np.save(path := sys.argv[1] + "/points.npy", np.random.default_rng(0).random((120_000, 256), np.float32))
with inputs.opened(path) as source:
    runner._trim(int(sys.argv[2]) << 20)
    show()
    index = _native.Index(source.points, 1)
    show()
    del index
    show()
"""


def peak_mib(pid: int) -> float:
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1024


def with_wide_points(start_cluster, mib: int):
    """Wide vectors stand in for data of many times the memory, which has as large a sample but takes longer to make."""
    cluster = start_cluster(2, 2, f"--memory={mib}MiB", "--cores=1", confine=False)
    client = kestrel.connect(cluster.file)
    points = np.random.default_rng(0).standard_normal((3200, 4096), np.float32)
    # Small batches, so that reading one takes little.
    for ids in np.split(np.arange(len(points)), 8):
        client.ingest("wide", points[ids], ids=ids)
    return cluster


def test_a_small_worker_is_refused_with_a_memory_that_it_plans_within(start_cluster):
    cluster = with_wide_points(start_cluster, 160)
    for command in (["plan"], ["run", "--job=night", "--quiet"]):
        done = cluster.kestrel(*command, *JOB, check=False)
        assert (done.returncode, done.stderr.count("\n")) == (errors.JobFailedError.exit_code, 1), done.stderr
        needed = int(re.search(r"needs (\d+) MiB of memory or more, but one has 160 MiB", done.stderr)[1])
    cluster.kestrel("plan", *JOB, "--insist")
    cluster.down()

    cluster = with_wide_points(start_cluster, needed)
    workers = [node["worker_pid"] for node in cluster.status()["nodes"]]
    before = max(map(peak_mib, workers))
    cluster.kestrel("plan", *JOB)
    assert max(map(peak_mib, workers)) - before < needed < 256


def test_a_small_worker_keeps_no_freed_memory(tmp_path):
    """It uses far less than half of its memory when it looks, and could fill the rest before it looks again."""
    command = [sys.executable, "-c", FREES_AN_INDEX, tmp_path, "600"]
    before, held, after = map(int, subprocess.check_output(command, text=True).split())
    assert before < 300 and held - before > 100
    assert after - before < (held - before) / 4
