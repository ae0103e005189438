"""Deletes what can never be wanted again.

Each test here is for a state that cannot be left, so it does not matter how long ago it was made. A key that is
missing is no leave to delete what was once sealed: etcd may have been damaged, or set back. Spare copies of durable
files are different, and are `repair`'s. See journal/garbage-collection.md.
"""

import logging
from collections.abc import Callable, Iterator, Sequence

from kestrel import _native
from kestrel.cluster.etcd import Entry, Etcd, Get
from kestrel.cluster.storage import catalog, keys
from kestrel.cluster.storage.disk import Disk, Listing
from kestrel.cluster.storage.holdings import Holdings
from kestrel.cluster.storage.labels import Labels

log = logging.getLogger(__name__)

#: Of a transaction's 128.
_READS_AT_ONCE = 120
#: A folder that has either of these keys is in use.
_IN_USE = (keys.writing, keys.manifest)


def collect(etcd: Etcd, disk: Disk, listing: Listing, holdings: Holdings, labels: Labels) -> list[str]:
    """Returns the orphans: the folders that the catalog neither uses nor has given up, which it leaves alone.

    `listing` must have been taken before this call: a folder in it was opened before we ask.
    """
    unsealed = []
    for folder, found in listing.items():
        if not holdings.is_sealed(folder):
            unsealed.append(folder)
            continue
        for scratch in labels.sift(folder, holdings.scratch(folder, found.keys())):
            disk.delete(f"{folder}/{scratch}")
    # Nearly all belong to a running job. A quick read clears those without touching the Raft log.
    closed = [folder for folder, *in_use in _read(etcd, unsealed, _IN_USE, fast=True) if not any(in_use)]
    orphans, kinds = [], (keys.discarded, keys.sealed, keys.known, *_IN_USE)
    for folder, discarded, sealed, known, *in_use in _read(etcd, closed, kinds, fast=False):
        if any(in_use):
            continue
        if discarded or (known and not sealed and _was_given_up(etcd, folder, known.value, labels)):
            _delete(etcd, disk, folder)
        else:
            orphans.append(folder)
    return orphans


def _delete(etcd: Etcd, disk: Disk, folder: str) -> None:
    """Asks once more at the last moment. Deleting the folders before it took time, in which a restore may have come."""
    _native.failpoint("collect.before_delete")
    if not any(etcd.txn(then=[Get(key(folder), keys_only=True) for key in _IN_USE], fast=True).reads):
        disk.unlink(folder)
        log.info("collected %s", folder)


def _was_given_up(etcd: Etcd, folder: str, records: list[str], labels: Labels) -> bool:
    """For a closed folder of which the catalog says neither that it is sealed, nor that it is discarded."""
    if records:
        # Earlier releases wrote neither. They deleted a folder's records along with its manifest, or before it.
        return not catalog.is_recorded(etcd, folder, records)
    # It was never sealed, unless etcd has since been set back to a time when it was open.
    return (
        not labels.was_sealed(folder)
        and not etcd.txn(then=[Get(keys.label(folder), keys_only=True)]).reads[0]
    )


def _read(
    etcd: Etcd, folders: list[str], kinds: Sequence[Callable[[str], str]], *, fast: bool
) -> Iterator[tuple[str, *tuple[Entry | None, ...]]]:
    """Each folder with its keys of those kinds, all at one revision, since sealing trades one for another."""
    step = _READS_AT_ONCE // len(kinds)
    for start in range(0, len(folders), step):
        some = folders[start : start + step]
        gets = [Get(key(folder), keys_only=key is not keys.known) for folder in some for key in kinds]
        found = (entries[0] if entries else None for entries in etcd.txn(then=gets, fast=fast).reads)
        for folder in some:
            yield folder, *(next(found) for _ in kinds)
