"""The one way in which a committed result gives way to another.

The committed job stays as it is, and can be read, while a second job, its *replacement*, runs like any other. The
replacement's commit swaps the whole result, and removes the replacement's own record. It is of one of two kinds:

- A *remake* computes a result again that has lost a file. It has the same batches, and must find the same digest.
- One that `is_afresh` has other batches, because the result is out of date.

`starting` decides when one is needed. See journal/designs/replacing-a-result.md.
"""

from __future__ import annotations

from dataclasses import replace
from typing import Any

from kestrel._native import StoreClient
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.records import JOBS, PROGRESS, Job
from kestrel.cluster.copy_check import ONE_COPY, Verdict, check_folder
from kestrel.cluster.etcd import Clause, Delete, Etcd, Get, Modified
from kestrel.cluster.jobs import resumption
from kestrel.errors import JobFailedError

#: It ends the id of a replacement. No id that a user may choose has such a character.
SUFFIX = "@again"
#: With less than this share of the nodes that a result was planned for, its remake is planned anew.
_WORKERS_SHARE_MIN = 0.5


def read_both(etcd: Etcd, job_id: str) -> tuple[Job | None, Job | None, list[Clause]]:
    """The job and its replacement, at one revision, and the conditions that neither has been written since."""
    names = [JOBS + job_id, JOBS + job_id + SUFFIX]
    found = [
        Job.decode(each[0]) if each else None for each in catalog.read(etcd, list(map(Get, names))).reads
    ]
    unchanged = [Modified(name, job.revision if job else 0) for name, job in zip(names, found, strict=True)]
    return found[0], found[1], unchanged


def original(etcd: Etcd, again: Job) -> Job | None:
    """The committed job, unless it has been deleted or has another result by now."""
    entry = etcd.get(JOBS + again.id.removesuffix(SUFFIX))
    return job if entry and (job := Job.decode(entry)).folder == again.replaces else None


def spec_for(etcd: Etcd, job: Job, spec_now: dict[str, Any]) -> dict[str, Any]:
    """The spec of a new run. A remake takes its result's, if the nodes can bear that, and so gets the same plan.

    Each file then has the rows that it had, and the shares of an export from before and after belong together.
    """
    if job.replaces and not job.is_afresh and (owner := original(etcd, job)) and (spec := owner.spec):
        has_room = spec_now["workers"] >= _WORKERS_SHARE_MIN * spec["workers"]
        if has_room and spec.keys() >= spec_now.keys() and resumption.still_suits(spec, spec_now, 0.0):
            return spec
    return spec_now


def is_needed(store: StoreClient, etcd: Etcd, job: Job, again: Job) -> bool:
    """False for a remake whose result can be read once more, since somebody may be reading it."""
    return again.is_afresh or check_folder(store, etcd, job.folder, ONE_COPY).verdict is not Verdict.YES


def withdrawal(job: Job | None, again: Job) -> tuple[list[Clause], list[Clause]]:
    """The conditions and the writes that end a replacement which is not needed, or whose `job` is gone."""
    writes = _forget(again) + catalog.abandon_folder(again.folder)
    return ([job.is_unchanged], [job.put(settled_by=again.pinned), *writes]) if job else ([], writes)


def _forget(again: Job) -> list[Clause]:
    """Removes the replacement's records, but leaves its folder as it is."""
    return [Delete(key) for key in (JOBS + again.id, PROGRESS + again.id, keys.pin(again.dataset, again.id))]


def succession(job: Job, again: Job, digest: str) -> tuple[Job, list[Clause]]:
    """The record under which the replacement commits, and the writes that give up the old result and the replacement."""
    if again.is_afresh:
        successor = replace(again, id=job.id, replaces=None, is_afresh=False)
    elif digest == (committed := (job.summary or {}).get("digest")):
        successor = replace(job, folder=again.folder, spec=again.spec)
    else:
        raise JobFailedError(f"its rows have the digest {digest}, but job {job.id} committed {committed}")
    successor = replace(successor, revision=job.revision, settled_by=again.pinned)
    return successor, catalog.discard_folder(job.folder) + _forget(again)


def keeping_the_pin(job: Job, run: Job, commit: list[Clause]) -> list[Clause]:
    """The writes of a commit. A remake has the batches of the result, which goes on holding whichever it held."""
    is_remake, pin = run.replaces and not run.is_afresh, Delete(keys.pin(job.dataset, job.id))
    return [write for write in commit if not (is_remake and write == pin)]
