"""`verify` finds the groups of near-duplicates in a committed job's report again."""

import numpy as np
import pyarrow as pa
import pytest
from kestrel.cluster.catalog import keys, manifest
from kestrel.cluster.verify import stored
from kestrel.errors import WrongResultError
from kestrel.verify.check import Effort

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
    assert "groups of near-duplicates follow" in rig.kestrel("verify", metric).stdout


@pytest.mark.parametrize("count", [1, 2])
def test_so_does_a_job_with_fewer_points_than_k(rig, count):
    rig.client.ingest(name := f"few{count}", rig.points(count))
    rig.client.run(name, name, 10, scores=True)
    rig.kestrel("verify", name, "--here")
    rig.kestrel("verify", name)


@pytest.mark.parametrize(
    "where",
    [["--here"], []],
    ids=["here", "on the nodes"],
)
def test_a_job_whose_report_lacks_a_group_fails(rig, where):
    report = scored(rig, job := f"forged{len(where)}")
    rig.etcd.put(
        keys.report(job), manifest.pack(report | {"duplicate_groups": report["duplicate_groups"][1:]})
    )
    wrong = rig.kestrel("verify", job, *where, check=False)
    assert wrong.returncode == WrongResultError.exit_code and "number of groups" in wrong.stderr


def test_groups_that_do_not_fit_the_verifiers_memory_are_said_to_be_unchecked(rig):
    members = sum(group["points"] for group in scored(rig, "large")["duplicate_groups"])
    access = stored.Access(rig.config)

    def spread(function, pieces, *arguments):
        return (function(piece.at(access), *arguments) for piece in pieces)

    before = stored.check_job(rig.config, rig.etcd, "large", Effort(quick=True), spread)
    for memory, fits in (members, False), (10**6, True):
        verdict = stored.check_job_groups(rig.config, rig.etcd, "large", before, spread, memory)
        assert (verdict.has_groups, verdict.groups_unchecked) == (fits, not fits)
