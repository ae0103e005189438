"""Computes a committed result again, if a file of it is lost and its batches are still there.

The committed job stays as it is meanwhile, and what is left of its result can be read. A second job, its *remake*, runs
on the same batches like any other. Another plan makes other files, so the remake's commit replaces the whole result,
and only if the digest is the same. That one transaction also removes the remake's own record.
"""

from __future__ import annotations

import time
from dataclasses import replace

from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.records import JOBS, PROGRESS, Job
from kestrel.cluster.etcd import Clause, Delete, Etcd
from kestrel.core.options import has_first_scores
from kestrel.errors import JobFailedError, NotFoundError

#: It ends the id of a remake. No id that a user may choose has such a character.
SUFFIX = "@again"


def is_whole(etcd: Etcd, folder: str) -> bool:
    """Whether every file of a sealed folder is on some node that is up."""
    members = membership.members(etcd).keys()
    return not any(members.isdisjoint(file.nodes) for file in catalog.locate(etcd, folder))


def batches_for(etcd: Etcd, job: Job) -> list[str] | None:
    """The folders of a committed job's batches, if its result is not whole, and they are all live and can be read."""
    try:
        if is_whole(etcd, job.folder):
            return None
        report = catalog.committed(etcd, job.id)[1]
        if has_first_scores(report):
            return None  # A remake would have other scores than those that were committed.
        folders: list[str] = report.get("batch_folders", [])
        live = {batch.folder for batch in catalog.snapshot(etcd, job.dataset).batches}
        return folders if all(folder in live and is_whole(etcd, folder) for folder in folders) else None
    except NotFoundError:
        return None


def of(job: Job) -> Job:
    """A new run of the job's remake."""
    folder = catalog.new_folder("job")
    return Job(
        job.id + SUFFIX,
        job.dataset,
        job.options,
        folder,
        submitted=time.time(),
        replaces=job.folder,
        priority=job.priority,
    )


def original(etcd: Etcd, remake: Job) -> Job | None:
    """The committed job, unless it has been deleted or has another result by now."""
    entry = etcd.get(JOBS + remake.id.removesuffix(SUFFIX))
    return job if entry and (job := Job.decode(entry)).folder == remake.replaces else None


def forget(remake: Job) -> list[Clause]:
    """Removes the remake's records, but leaves its folder as it is."""
    return [
        Delete(key) for key in (JOBS + remake.id, PROGRESS + remake.id, keys.pin(remake.dataset, remake.id))
    ]


def succession(job: Job, remake: Job, digest: str) -> tuple[Job, list[Clause]]:
    """The record under which the remake commits, and the writes that give up the old result and the remake."""
    if digest != (committed := (job.summary or {}).get("digest")):
        raise JobFailedError(f"its rows have the digest {digest}, but job {job.id} committed {committed}")
    return replace(job, folder=remake.folder, spec=remake.spec), catalog.discard_folder(job.folder) + forget(
        remake
    )
