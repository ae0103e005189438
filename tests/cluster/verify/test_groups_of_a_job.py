"""`verify` finds the groups of near-duplicates in a committed job's report again."""

import numpy as np
import pyarrow as pa
import pytest
from kestrel.cluster.catalog import keys, manifest
from kestrel.errors import WrongResultError

from tests.known.marks import known
from tests.local.test_verified_groups import with_bots


def scored(rig, name: str, metric: str = "euclidean") -> dict:
    """The report of a job on two batches with signed ids, of which the second repeats some of the first."""
    points = with_bots(0).astype(np.float32)
    rows = pa.table({"id": np.arange(len(points)) - 2000, "vector": list(points)})
    for batch in (rows[:3000], rows[2900:]):
        rig.client.ingest(name, batch, metric=metric)
    return rig.client.run(name, name, 10, scores=True, regions=3, on_repeat="first").report


@pytest.mark.parametrize("metric", ["euclidean", "cosine"])
def test_true_groups_pass(rig, metric):
    assert len(scored(rig, metric, metric)["duplicate_groups"]) > 5
    assert "groups of near-duplicates follow" in rig.kestrel("verify", metric, "--here").stdout
    assert "not checked: the report's groups" in rig.kestrel("verify", metric).stdout


@pytest.mark.parametrize("count", [1, 2])
def test_so_does_a_job_with_fewer_points_than_k(rig, count):
    rig.client.ingest(name := f"few{count}", rig.points(count))
    rig.client.run(name, name, 10, scores=True)
    rig.kestrel("verify", name, "--here")


@pytest.mark.parametrize(
    "where",
    [["--here"], pytest.param([], marks=known("the groups are linked in one process"))],
    ids=["here", "on the nodes"],
)
def test_a_job_whose_report_lacks_a_group_fails(rig, where):
    report = scored(rig, job := f"forged{len(where)}")
    rig.etcd.put(
        keys.report(job), manifest.pack(report | {"duplicate_groups": report["duplicate_groups"][1:]})
    )
    wrong = rig.kestrel("verify", job, *where, check=False)
    assert wrong.returncode == WrongResultError.exit_code and "number of groups" in wrong.stderr
