"""A worker plans within its memory."""

import re
from pathlib import Path

import kestrel
import numpy as np
import pytest


def peak_mib(pid: int) -> float:
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1024


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="a worker draws the smallest sample even if it does not fit"
)
def test_a_small_worker_plans_within_its_memory(start_cluster):
    """Wide vectors stand in for data of many times the memory, which has as large a sample but takes longer to make."""
    cluster = start_cluster(2, 2, "--memory=64MiB", "--cores=1", confine=False)
    client = kestrel.connect(cluster.file)
    points = np.random.default_rng(0).standard_normal((3200, 4096), np.float32)
    # Small batches, so that reading one takes little.
    for ids in np.split(np.arange(len(points)), 8):
        client.ingest("wide", points[ids], ids=ids)
    workers = [node["worker_pid"] for node in cluster.status()["nodes"]]
    before = max(map(peak_mib, workers))
    cluster.kestrel("plan", "wide", "--k=5", "--regions=40")
    assert max(map(peak_mib, workers)) - before < 64
