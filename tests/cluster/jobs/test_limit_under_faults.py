"""Finished work outlives a fault that leaves its disk alone, so that the job stays under its limit on replication."""

import os
import signal
from pathlib import Path

import numpy as np
from kestrel.cluster.jobs.staffing import may_hold_work

from tests.cluster.conftest import Rig
from tests.faults.cluster import ails
from tests.faults.staging import on_machines
from tests.files import find_files


def flat_cloud(count: int) -> np.ndarray:
    """A normal cloud that fills 8 of 24 dimensions. A job over it has no room to exchange everything twice."""
    random = np.random.default_rng(0)
    axes, _ = np.linalg.qr(random.normal(size=(24, 24)))
    return (random.normal(size=(count, 8)) @ axes[:8]).astype(np.float32)


@on_machines(large=False)
def test_a_power_cut_leaves_a_job_under_its_limit_and_what_it_destroyed_still_counts(machines):
    def files() -> dict[Path, int]:
        found = (find_files(host.disk.path, "**/job-*/*") for host in machines.hosts)
        return {path: path.stat().st_size for paths in found for path in paths}

    machines.client.ingest("cards", flat_cloud(150_000))
    machines.run_until_the_last_round()
    for host in machines.hosts:
        host.freeze()
    before = files()
    for host in machines.hosts:
        host.disk.lose_power()
        host.kill()
        host.disk.unmount()
        host.disk.mount()
        machines.cluster.before_reboot(host)
    survivors = {path.name for path, size in files().items() if before.get(path) == size}
    machines.failpoints.release_all("task.finish.computed")
    machines.cluster.start(machines.hosts)
    machines.commands.wait_for(lambda status: not ails(status))
    report = machines.finish()
    assert report["replication"] <= 2, f"the job ended at {report['replication']:.2f}"
    written = {path.name: size * (1 if path.name in survivors else 2) for path, size in before.items()}
    for kind, counted in report["kinds"].items():
        size = sum(size for name, size in written.items() if name.rpartition("-")[0] == kind)
        is_exchanged = counted["replicated_bytes"] >= counted["written_bytes"] > 1e6
        assert not is_exchanged or counted["replicated_bytes"] > 0.75 * size, kind


def test_a_worker_that_is_killed_as_it_indexes_does_not_fetch_its_points_again(start_rig):
    rig: Rig = start_rig(2, lease_seconds=30, repair_after_seconds=600)
    rig.client.ingest("cards", flat_cloud(30_000))
    options = {"regions": 1, "parts": 2, "max_replication": 1.0}
    # The first victim may be the coordinator too, and its successor finds the points in another way.
    for job in ("first", "second"):
        rig.arm("task.index.computed")
        rig.kestrel(
            "run", "cards", f"--job={job}", "--detach", "--regions=1", "--parts=2", "--max-replication=1"
        )
        held = rig.caught("task.index.computed")
        os.kill(int(held.suffix[1:]), signal.SIGKILL)
        held.unlink()
        points = rig.client.run("cards", job, **options).report["kinds"]["points"]
        assert 0.95 * points["written_bytes"] < points["read_bytes"] <= points["written_bytes"]


def test_after_a_power_cut_a_job_awaits_the_hosts_that_it_lost_first():
    progress = {"lost": ["first"], "left": ["preempted"], "never_had": ["retired"]}
    assert may_hold_work(["first", "last", "preempted", "retired"], progress) == {"first", "last"}
