"""What a job is to compute, as two members of etcd have it.

A job that this release submitted has its k and its batches under checksums, so one member's word will do if no other
is to be expected. One of an earlier release has not, and runs only on the word of two, or once a client has asked for it again.
"""

import contextlib
from dataclasses import dataclass, field, replace

from kestrel.cluster.catalog import catalog
from kestrel.cluster.catalog.manifest import Batch, Snapshot
from kestrel.cluster.catalog.records import JOBS, Job
from kestrel.cluster.errors import Inconsistent, Unknown
from kestrel.cluster.etcd import Entry, Etcd, Modified, Put, majority
from kestrel.errors import AccessDeniedError, JobFailedError, NotFoundError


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

    if snapshot.is_vouched_for:
        agreed = majority.seconded(etcd, read, own, f"job {job.id}")
    elif not (agreed := majority.seconded(etcd.with_every_member(), read, None, f"job {job.id}")):
        etcd.txn()  # If etcd has been away, that is no reason to fail: this waits for it, or raises.
        agreed = majority.answer(etcd.with_every_member(), read, None)
    if agreed and not agreed.job:
        raise Inconsistent(catalog.explain_damage(f"job {job.id}"))
    if not agreed and not snapshot.is_vouched_for:
        if gone := catalog.gone_since(etcd, job.dataset, snapshot.revision):
            raise JobFailedError(
                f"no checksum covers the batches of job {job.id}, and it may have been given {gone[0]}, which is gone: "
                f"`kestrel delete {job.id}`, and run it again on the batches that there are now"
            )
        raise JobFailedError(
            f"no checksum covers the k and the batches of job {job.id}, as when an earlier release has submitted it, "
            f"and no two members of etcd agree on them: repeat its `kestrel run` with this release, "
            "and it keeps its batches"
        )
    if not agreed or not agreed.snapshot:
        raise catalog.damaged_pin(job.id)
    return agreed.job, agreed.snapshot


def vouch(etcd: Etcd, job: Job, pin: Entry) -> None:
    """Puts the k and the batches of an earlier release's job under a checksum. The caller has just been asked for
    that very k. Nothing but revisions tells the batches, so other members are asked if there are any.

    In doubt it does nothing, and leaves the job to the coordinator's vote.
    """

    def read(member: Etcd) -> str:
        try:
            batches = catalog.snapshot(member, job.dataset, job.id).batches
        except (JobFailedError, NotFoundError):
            return ""
        if catalog.gone_since(member, job.dataset, pin.created):
            return ""
        return catalog.fingerprint(batch.folder for batch in batches)

    with contextlib.suppress(Unknown, AccessDeniedError):
        now = etcd.get(pin.key)
        if not now or {"batches", "folders"} & now.value.keys():
            return
        if batches := majority.seconded(etcd.with_every_member(), read, read(etcd), f"job {job.id}"):
            notes = {"k": job.options["k"]} | now.value | {"batches": batches, "created": pin.created}
            etcd.txn([Modified(pin.key, pin.modified)], [Put(pin.key, notes)], idempotent=True)
