"""Deletes what can never be wanted again.

Each test here is for a state that cannot be left, so it does not matter how long ago it was made.
Spare copies of durable files are different, and are `repair`'s. See journal/garbage-collection.md.
"""

import logging

from kestrel.cluster.etcd import Etcd, Get
from kestrel.cluster.storage import keys
from kestrel.cluster.storage.disk import Disk, Listing
from kestrel.cluster.storage.holdings import Holdings

log = logging.getLogger(__name__)

# Each folder takes three of a transaction's 128 operations.
_FOLDERS_AT_ONCE = 40


def collect(etcd: Etcd, disk: Disk, listing: Listing, holdings: Holdings) -> list[str]:
    """Returns the folders that the catalog has never heard of, which it leaves alone.

    `listing` must have been taken before this call: a folder in it was opened before we ask.
    """
    unsealed = []
    for folder, found in listing.items():
        if not holdings.is_sealed(folder):
            unsealed.append(folder)
            continue
        for scratch in holdings.scratch(folder, found.keys()):
            disk.delete(f"{folder}/{scratch}")
    # Nearly all belong to a running job. A quick read clears those without touching the Raft log.
    dead, unknown = _closed(etcd, unsealed, fast=True)
    dead, unknown = _closed(etcd, dead + unknown, fast=False)
    for folder in dead:
        disk.delete(folder)
        log.info("collected %s", folder)
    return unknown


def _closed(etcd: Etcd, folders: list[str], *, fast: bool) -> tuple[list[str], list[str]]:
    """The dead folders and the unknown ones.

    All keys of a folder are read at one revision, since sealing trades one for another.
    """
    dead, unknown = [], []
    for start in range(0, len(folders), _FOLDERS_AT_ONCE):
        some, kinds = folders[start : start + _FOLDERS_AT_ONCE], (keys.writing, keys.manifest, keys.known)
        found = etcd.txn(then=[Get(key(f), keys_only=True) for f in some for key in kinds], fast=fast).reads
        for at, folder in enumerate(some):
            is_open, is_sealed, is_known = found[3 * at : 3 * at + 3]
            if not is_open and not is_sealed:
                (dead if is_known else unknown).append(folder)
    return dead, unknown
