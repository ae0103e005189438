"""When a node gives up the files that are kept for a stopped job. That costs only the job's work, if it is run again."""

import contextlib
import itertools
import logging
import math
import random
import time
from collections.abc import Collection

from kestrel import _native
from kestrel.cluster.catalog import catalog, suspension
from kestrel.cluster.context import Context
from kestrel.cluster.disk import Disk, Listing
from kestrel.cluster.etcd import Entry, Modified
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.restore import labels
from kestrel.core.parallel import in_parallel
from kestrel.runtime.member import Member

log = logging.getLogger(__name__)

#: From a failure in the night until someone has had a morning to see to it.
KEPT_SECONDS_MAX = 12 * 3600
#: So that a job which resumes meanwhile loses little.
_MARK_FRESH_SECONDS = 0.02
#: No such file is ever part of a result.
_SCRATCH_SUFFIX = ".arrow"
_ASKED_HOSTS, _SPACE_SECONDS = 8, 10.0


def evict_expired(context: Context, marks: dict[str, Entry]) -> None:
    """One node does this for all. A mark from a clock that is far ahead must expire too."""
    for mark in marks.values():
        if abs(time.time() - mark.value["since"]) >= KEPT_SECONDS_MAX:
            suspension.evict(context.etcd, mark, "its time is up")


def evict_for_this_disk(context: Context, marks: dict[str, Entry], disk: Disk, listing: Listing) -> None:
    """Deletes scratch here, oldest first, until the kept files take no more of the host's disk than will be free.

    Other hosts keep theirs, so such a job goes on as if this node had been lost. A job that resumes may commit its
    result files at any moment, so those go only with the whole folder, by the catalog, and only if the other
    hosts are short too.
    """
    files = {folder: disk.sizes(folder) for folder in marks if folder in listing}
    if not files:
        return
    sizes = {folder: sum(each.values()) for folder, each in files.items()}
    # The nodes of one host are taken to share a disk.
    free, kept = disk.free_bytes() // len(context.config.nodes_on(context.node.host)), sum(sizes.values())
    for folder, own in files.items():
        if kept > free:
            log.info("giving up the scratch here of the suspended %s, because this disk is short", folder)
            scratch = [path for path in own if path.endswith(_SCRATCH_SUFFIX)]
            _remove(context, marks[folder], disk, scratch)
            size = sum(map(own.__getitem__, scratch))
            free, kept, sizes[folder] = free + size, kept - size, sizes[folder] - size
    for folder, size in sizes.items():
        if kept > free and not _have_others_room(context, kept):
            suspension.evict(context.etcd, marks[folder], "this disk is short of space")
            free, kept = free + size, kept - size
        else:
            # A job that was stopped as it committed has left its label. After a restore, that would pass for a result.
            found = [path for path in files[folder] if labels.is_from_writer(path.rpartition("/")[2])]
            _remove(context, marks[folder], disk, found)


def _have_others_room(context: Context, size: int) -> bool:
    """Whether new files can go elsewhere, by a few other hosts' word."""
    members, draining = context.membership.members().values(), catalog.draining(context.etcd)
    client = context.config.store_client().impatient(timeout=_SPACE_SECONDS)

    def has_room(member: Member) -> bool:
        with contextlib.suppress(_native.StoreError):
            return client.space(member.peer)[0] > size
        return False

    staying = (each for each in members if each.name not in draining and not each.notice_seconds)
    takers = list({each.host: each for each in staying if each.host != context.node.host}.values())
    random.shuffle(takers)
    # One host of each rack comes first, or the sample might lack a small rack that has room.
    firsts = {each.rack: each for each in takers}.values()
    asked = list(dict.fromkeys([*firsts, *takers]))[:_ASKED_HOSTS]
    roomy = list(itertools.compress(asked, in_parallel(has_room, asked)))
    return 2 * len(roomy) >= len(asked) and Redundancy.of(members).is_met(roomy)


def _remove(context: Context, mark: Entry, disk: Disk, paths: Collection[str]) -> None:
    """Stops once the job has been resumed. The mark is read after the paths were listed, so none is of a later run.

    A job that resumes in the moment between a read and a deletion has lost that file, as it may lose any.
    """
    read_at = -math.inf
    for path in paths:
        if time.monotonic() - read_at > _MARK_FRESH_SECONDS:
            read_at = time.monotonic()
            if not context.etcd.txn([Modified(mark.key, mark.modified)]).succeeded:
                return
        disk.unlink(path)
