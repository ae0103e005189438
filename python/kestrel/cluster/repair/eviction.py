"""When a node gives up the files that are kept for a stopped job. That costs only the job's work, if it is run again."""

import time
from collections.abc import Collection

from kestrel.cluster.catalog import suspension
from kestrel.cluster.context import Context
from kestrel.cluster.disk import Disk, Listing
from kestrel.cluster.etcd import Entry, Modified
from kestrel.cluster.restore import labels

#: From a failure in the night until someone has had a morning to see to it.
KEPT_SECONDS_MAX = 12 * 3600


def evict_expired(context: Context, marks: dict[str, Entry]) -> None:
    """One node does this for all. A mark from a clock that is far ahead must expire too."""
    for mark in marks.values():
        if abs(time.time() - mark.value["since"]) >= KEPT_SECONDS_MAX:
            suspension.evict(context.etcd, mark, "its time is up")


def evict_for_this_disk(context: Context, marks: dict[str, Entry], disk: Disk, listing: Listing) -> None:
    """Gives up the oldest folders here, until the rest take no more of the host's disk than will be free."""
    files = {folder: disk.sizes(folder) for folder in marks if folder in listing}
    if not files:
        return
    sizes = {folder: sum(each.values()) for folder, each in files.items()}
    # The nodes of one host are taken to share a disk.
    free, kept = disk.free_bytes() // len(context.config.nodes_on(context.node.host)), sum(sizes.values())
    for folder, size in sizes.items():
        if kept > free:
            suspension.evict(context.etcd, marks[folder], "this disk is short of space")
            free, kept = free + size, kept - size
        else:
            _remove_labels(context, marks[folder], disk, files[folder])


def _remove_labels(context: Context, mark: Entry, disk: Disk, paths: Collection[str]) -> None:
    """A job that was stopped as it committed has left its label. After a restore, that would pass for a result.

    The mark is read after the paths were listed, so none of them is the label of a later run.
    """
    found = [path for path in paths if labels.is_from_writer(path.rpartition("/")[2])]
    if found and context.etcd.txn([Modified(mark.key, mark.modified)]).succeeded:
        for path in found:
            disk.unlink(path)
