"""What a job does only when memory is short, on a real cluster that loses a node meanwhile."""

import json

import kestrel
import numpy as np
import pytest


@pytest.fixture(scope="module")
def cluster(start_module_cluster, module_failpoints):
    """Its jobs are planned for tiny nodes, which are not held to that size."""
    settings = {"confine": False, "repair_after_seconds": 1, "lease_seconds": 3600}
    return start_module_cluster(4, 4, "--memory=16MiB", env=module_failpoints.env, **settings)


def run_with_crash(cluster, failpoints, folder, points, k, regions, point) -> dict:
    """The report of a job whose node is killed at `point`. Its rows and groups must be those of one ample region."""
    cluster.up()
    name, points = folder.name[-20:].strip("_"), points.astype(np.float32)
    np.save(folder / "in.npy", points)
    cluster.kestrel("ingest", name, folder / "in.npy")
    failpoints.arm(point, "crash")
    cluster.kestrel("run", name, "--job", name, f"--k={k}", f"--regions={regions}", "--scores", "--insist")
    cluster.kestrel("export", name, folder / "out")
    report = json.loads((folder / "out/_report.json").read_text())
    expected = kestrel.knn(points, k, scores=True, regions=1).report
    assert failpoints.wait(point) and report["faults"]
    assert (report["digest"], report["duplicate_groups"]) == (
        expected["digest"],
        expected["duplicate_groups"],
    )
    return report


def test_regions_without_support_lose_no_neighbour(cluster, failpoints, tmp_path):
    first, second = np.triu_indices(70, 1)
    points = np.random.default_rng(0).permutation(np.eye(70)[first] + np.eye(70)[second])
    report = run_with_crash(cluster, failpoints, tmp_path, points, 200, 4, "task.measure.end")
    assert not report["kinds"].get("profiles", {}).get("written_bytes")


def test_groups_that_are_joined_on_disk_are_counted_whole(cluster, failpoints, tmp_path):
    points = np.random.default_rng(0).standard_normal((200_000, 8))
    points[np.arange(len(points)) % 8 > 0] *= 1e-4
    report = run_with_crash(cluster, failpoints, tmp_path, points, 1, 12, "task.score-rank.end")
    assert len(report["duplicate_groups"]) == 200
