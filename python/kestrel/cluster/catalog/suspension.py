"""The folders of jobs that have stopped, and may be resumed.

Such a folder stays open, so it is never collected and then used again. Its mark lets anybody close it, and the
coordinator that resumes the job removes the mark in the transaction that finds the folder open. So either the folder
dies and the job starts afresh, or the job goes on and nobody else can close it. See journal/designs/resumed-jobs.md.
"""

import logging
import time
from collections.abc import Iterable

from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.etcd import Clause, Delete, Entry, Etcd, Modified, Put

log = logging.getLogger(__name__)


def suspend(folder: str) -> list[Clause]:
    """Marks the folder. It must be written together with the record that stops its job."""
    return [Put(keys.suspended(folder), {"since": time.time()}), catalog.REMOVAL]


def unmark(folder: str) -> list[Clause]:
    """For a job that goes on, under the condition `catalog.is_open`, or that gives its folder up."""
    return [Delete(keys.suspended(folder))]


def by_folder(marks: Iterable[Entry]) -> dict[str, Entry]:
    """Entries under `keys.SUSPENDED`, the oldest first."""
    ordered = sorted(marks, key=lambda mark: mark.modified)
    return {mark.key.removeprefix(keys.SUSPENDED): mark for mark in ordered}


def evict(etcd: Etcd, mark: Entry, why: str) -> None:
    """Gives a folder up to garbage collection, unless its job has been resumed since the mark was read."""
    folder = mark.key.removeprefix(keys.SUSPENDED)
    writes = catalog.abandon_folder(folder) + unmark(folder)
    if etcd.txn([Modified(mark.key, mark.modified)], writes, idempotent=True).succeeded:
        log.info("gave up the suspended %s, because %s", folder, why)
