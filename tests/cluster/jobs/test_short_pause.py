"""A pause of a few seconds costs a job no more than the loss of that host."""

import os
import time

import numpy as np
import pytest

from tests.cluster.restore.test_replaced_catalog import paused


@pytest.mark.skipif(
    "KESTREL_BY_CHANCE" not in os.environ,
    reason="only some runs pause the coordinator and end its lease at the takeover: set KESTREL_BY_CHANCE, and repeat it",
)
def test_a_short_pause_of_the_only_owner_leaves_a_job_under_its_limit(start_rig):
    rig = start_rig(4)
    rig.client.ingest("cards", np.random.default_rng(0).standard_normal((170_000, 24), np.float32))
    rig.arm("task.finish.computed")
    rig.kestrel("run", "cards", "--job=night", "--detach")
    held = rig.caught("task.finish.computed")
    (host,) = (
        node["host"] for node in rig.cluster.status()["nodes"] if f".{node['worker_pid']}" == held.suffix
    )
    rebuild = rig.arm("task.search.start", "sleep 1")
    with paused(rig.cluster, [host]):
        held.unlink()
        deadline = time.monotonic() + 8
        rig.until(lambda: not rebuild.exists() or time.monotonic() > deadline)
    assert rig.client.run("cards", "night").report["replication"] <= 2
