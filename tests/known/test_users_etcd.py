"""A cluster on the user's own etcd, which has etcd's default settings."""

import random

from kestrel.cluster.catalog.manifest import Result
from kestrel.cluster.catalog.records import Job
from kestrel.cluster.etcd.connection import OUTSIDE_REQUEST_BYTES_MAX
from kestrel.cluster.jobs.commit import commit_writes

from tests.known.marks import known


@known("a commit is one request, and its report names every batch")
def test_the_commit_of_a_job_over_12_000_batches_fits_in_a_request():
    dice = random.Random(0)
    names = [dice.randbytes(125).hex() for _ in range(12_000)]
    plan = {"chosen": {}, "warning": None, "region_seconds": []}
    report = {"timeline": [], "faults": [], "plan": plan, "batches": names}
    job, result = Job("j", "d", {}, "f", spec={"k": 20}), Result("j", "d", "f", 120_000, 20, 1)
    size = sum(len(write.text) for write in commit_writes(job, result, [], report, OUTSIDE_REQUEST_BYTES_MAX))
    assert size < OUTSIDE_REQUEST_BYTES_MAX
