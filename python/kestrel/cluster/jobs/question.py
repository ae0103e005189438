"""What a job is to compute, as two members of etcd have it.

A job's k and its batches are under checksums, so one member's word will do if no other is to be expected.
"""

from dataclasses import dataclass, field, replace

from kestrel.cluster.catalog import catalog
from kestrel.cluster.catalog.manifest import Batch, Snapshot
from kestrel.cluster.catalog.records import JOBS, Job
from kestrel.cluster.errors import Inconsistent
from kestrel.cluster.etcd import Etcd, majority
from kestrel.errors import JobFailedError, NotFoundError


@dataclass(frozen=True)
class _Reading:
    """It compares only what cannot change while the job's record stands, since each member is read at another time."""

    #: None if the member has another history of the job.
    job: Job | None
    #: None if the member's records do not add up.
    batches: list[Batch] | None
    snapshot: Snapshot | None = field(compare=False)

    @classmethod
    def of(cls, job: Job, snapshot: Snapshot | None) -> "_Reading":
        return cls(job, snapshot and [replace(batch, added=0) for batch in snapshot.batches], snapshot)


def borne_out(etcd: Etcd, job: Job, snapshot: Snapshot) -> tuple[Job, Snapshot]:
    """The same two, unless other members outvote them. Raises `JobFailedError` if nothing decides between members.

    Raises `Inconsistent` if the others do not have this record of the job, which must then wait for a sound member.
    It waits too, for `Unknown`, while no second member answers.
    """
    own = _Reading.of(job, snapshot)

    def read(member: Etcd) -> _Reading:
        try:
            found = catalog.snapshot(member, job.dataset, job.id)
        except (JobFailedError, NotFoundError):
            # This counts, since a drop copies a damaged revision to all, and then it adds up only where it came from.
            found = None
        # Last, so that the batches were read while this record stood.
        entry = member.get(JOBS + job.id)
        if entry is None or entry.modified != job.revision:
            # If it has been written since, this turn's first write will be refused.
            return _Reading(None, None, None) if etcd.txn([job.is_unchanged]).succeeded else own
        return _Reading.of(Job.decode(entry), found)

    agreed = majority.seconded(etcd, read, own, f"job {job.id}")
    if agreed and not agreed.job:
        raise Inconsistent(catalog.explain_damage(f"job {job.id}"))
    if not agreed or not agreed.snapshot or not agreed.snapshot.is_vouched_for:
        raise catalog.damaged_pin(job.id)
    return agreed.job, agreed.snapshot
