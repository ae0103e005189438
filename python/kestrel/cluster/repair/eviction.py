"""When a node gives up the files that are kept for a stopped job. That costs only the job's work, if it is run again."""

import time
from collections.abc import Collection

from kestrel.cluster.catalog import suspension
from kestrel.cluster.context import Context
from kestrel.cluster.disk import Disk, Listing
from kestrel.cluster.etcd import Entry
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
        elif _has_a_label(files[folder]):
            suspension.evict(context.etcd, marks[folder], "its job was stopped as it committed")


def _has_a_label(paths: Collection[str]) -> bool:
    """After a restore such a folder could be adopted, and a cancelled job would then have committed."""
    return any(labels.is_from_writer(path.rpartition("/")[2]) for path in paths)
