"""Jobs that end over their limit on replication, or do not say that they will."""

import os
import signal

import numpy as np
import pytest

from tests.cluster.etcd.test_etcd_members import crash
from tests.known.marks import known_but_not_run
from tests.known.waiting import comes_true

DIM, LIMIT = 24, 2
#: No repair, and no lease that lapses on a busy machine.
CALM = {"lease_seconds": 30, "maintenance_seconds": 2, "repair_after_seconds": 600}


def flat_cloud(count: int, dim: int) -> np.ndarray:
    """A normal cloud that fills only `dim` of the dimensions."""
    random = np.random.default_rng(0)
    axes, _ = np.linalg.qr(random.normal(size=(DIM, DIM)))
    return (random.normal(size=(count, dim)) @ axes[:dim]).astype(np.float32)


def with_far_outliers(points: np.ndarray, random: np.random.Generator) -> None:
    points[::20] = random.normal(0, 1e4, points[::20].shape)


def with_codes_for_missing_values(points: np.ndarray, random: np.random.Generator) -> None:
    points[random.random(points.shape) < 0.08] = -999


def submit(rig, failpoint: str):
    """Starts the job, and returns once one of its processes is held there."""
    rig.arm(failpoint)
    rig.kestrel("run", "cards", "--job=night", "--detach")
    return rig.caught(failpoint)


def release_all(held) -> None:
    for file in sorted(held.parent.iterdir()):
        file.unlink(missing_ok=True)


def node_of(status: dict, held) -> dict:
    return next(node for node in status["nodes"] if f".{node['worker_pid']}" == held.suffix)


def final_report(rig) -> dict:
    return rig.client.run("cards", "night").report


@known_but_not_run("the forecast counts too few bytes for points whose neighbours are all far away")
@pytest.mark.parametrize("spoil", [with_far_outliers, with_codes_for_missing_values])
def test_an_undisturbed_job_ends_near_its_forecast(spoil, start_rig):
    rig, random = start_rig(12, None, "--cores=1", **CALM), np.random.default_rng(2)
    points = flat_cloud(200_000, 6) / 2 + random.choice(random.normal(size=(200, DIM)), 200_000)
    points += random.normal(0, 0.01, points.shape)
    spoil(points, random)
    rig.client.ingest("cards", points.astype(np.float32))
    report = final_report(rig)
    assert report["replication"] <= min(LIMIT, report["forecast_replication"] + 0.35)


@known_but_not_run("`--regions` turns off the limit, and its warnings too")
def test_regions_that_pass_the_limit_are_warned_of(start_rig):
    rig = start_rig(2)
    rig.client.ingest("cards", rig.points(10_000, dim=DIM))
    said = rig.kestrel("run", "cards", "--job=night", "--regions=24", "--quiet").stderr
    assert rig.client.result("night").report["replication"] <= LIMIT or "replication" in said


@known_but_not_run("a node gives up a stopped job's folder once it has a label")
def test_a_job_that_is_cancelled_at_its_commit_keeps_its_work(start_rig):
    rig = start_rig(2)
    rig.client.ingest("cards", flat_cloud(20_000, 6))
    calm = rig.client.run("cards", "calm").report
    held = submit(rig, "commit.before")
    rig.kestrel("cancel", "night")
    held.unlink()
    for node in [*rig.config.nodes] * 2:
        rig.wait_for_a_collection(node)
    assert final_report(rig)["replication"] < 1.5 * calm["replication"]


@known_but_not_run("the lists of a host that returns are copied to its stand-in, whatever the limit")
def test_a_short_pause_leaves_a_job_under_its_limit(start_rig):
    rig = start_rig(4, None, "--cores=1", **CALM)
    rig.client.ingest("cards", rig.points(170_000, dim=DIM))
    held = submit(rig, "task.finish.computed")
    owner = node_of(rig.cluster.status(), held)
    rebuilding = rig.arm("task.search.start", "sleep 1")
    os.killpg(owner["pid"], signal.SIGSTOP)
    held.unlink()
    comes_true(lambda: not rebuilding.exists())
    os.killpg(owner["pid"], signal.SIGCONT)
    assert final_report(rig)["replication"] <= LIMIT


@known_but_not_run("a plan keeps room for one host, and knows nothing of racks")
def test_a_lost_rack_leaves_a_job_under_its_limit_unless_its_plan_warned(start_rig):
    rig = start_rig(9, None, "--racks=3", "--cores=1", **CALM | {"lease_seconds": 10})
    rig.client.ingest("cards", flat_cloud(200_000, 8))
    rig.arm("task.finish.computed", "always hold")
    held = submit(rig, "task.finish.start")
    hosts = rig.config.hosts
    rack = hosts[node_of(rig.cluster.status(), held)["host"]].rack
    crash(rig.cluster, *(name for name, host in hosts.items() if host.rack == rack))
    release_all(held)
    report = final_report(rig)
    assert report["replication"] <= LIMIT or report["plan"]["warning"]
