"""A job on disks that the planner accepts, with a fifth to spare."""

import contextlib
import os
import subprocess
import sys

import pytest

from tests.cluster.host.test_full_disks import on_a_small_disk
from tests.known.marks import known_but_not_run

HOSTS, POINTS, DISK_BYTES_PER_POINT = 6, 1_000_000, 975


@known_but_not_run(
    "a plan keeps no room on disk for a loss, and a region moves to a disk that cannot hold it"
)
@pytest.mark.skipif(os.geteuid() != 0, reason="a small disk needs root, to mount it")
def test_one_lost_host_does_not_fill_the_other_disks(start_rig, tmp_path):
    subprocess.run(
        [sys.executable, "-m", "kestrel.datasets.ledger", str(POINTS), tmp_path / "in"], check=True
    )
    rig, mib = (
        start_rig(HOSTS, HOSTS, "--cores=1", "--memory=512MiB"),
        DISK_BYTES_PER_POINT * POINTS // HOSTS >> 20,
    )
    with contextlib.ExitStack() as disks:
        for node in rig.config.nodes.values():
            disks.enter_context(on_a_small_disk(rig, node.host, node.dir, mib))
        rig.cluster.up()
        rig.kestrel("ingest", "cards", tmp_path / "in")
        rig.arm("task.refine.start", "sleep 1")
        rig.kestrel("run", "cards", "--job=night", "--scores", "--detach")
        rig.caught("task.refine.start")
        rig.cluster.kill("node5")
        assert rig.client.run("cards", "night", scores=True).report["replication"] <= 2
