"""What a job is to compute, as two members of etcd have it.

Revisions decide which batches a job reads, and they have no checksum. Nor has a record of an earlier release.
"""

from dataclasses import dataclass, field, replace

from kestrel.cluster.etcd import Etcd, majority
from kestrel.cluster.jobs.records import JOBS, Job
from kestrel.cluster.storage import catalog
from kestrel.cluster.storage.manifest import Batch, Snapshot
from kestrel.errors import JobFailedError, NotFoundError


@dataclass(frozen=True)
class _Reading:
    """It compares only what cannot change while the job's record stands, since each member is read at another time."""

    job: Job
    #: None if the member's records do not add up.
    batches: list[Batch] | None
    snapshot: Snapshot | None = field(compare=False)

    @classmethod
    def of(cls, job: Job, snapshot: Snapshot | None) -> "_Reading":
        return cls(job, snapshot and [replace(batch, added=0) for batch in snapshot.batches], snapshot)


def borne_out(etcd: Etcd, job: Job, snapshot: Snapshot) -> tuple[Job, Snapshot]:
    """The same two, unless other members outvote them. Raises `JobFailedError` if nothing decides between members."""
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
            return own  # It has been written since, so this turn's first write will be refused.
        return _Reading.of(Job.decode(entry), found)

    agreed = majority.answer(etcd, read, own)
    if not agreed or not agreed.snapshot:
        raise catalog.damaged_pin(job.id)
    return agreed.job, agreed.snapshot
