"""Deletes what can never be wanted again.

Each test here is for a state that cannot be left, so it does not matter how long ago it was made.
Spare copies of durable files are different, and are `repair`'s. See journal/collection.md.
"""

import logging

from kestrel.cluster.etcd import Etcd, Get
from kestrel.data import keys
from kestrel.data.disk import Disk, Listing
from kestrel.data.holdings import Holdings

log = logging.getLogger(__name__)

# Each folder takes two of a transaction's 128 operations.
_FOLDERS_AT_ONCE = 60


def collect(etcd: Etcd, disk: Disk, listing: Listing, holdings: Holdings) -> None:
    """`listing` must have been taken before this call: a folder in it was opened before we ask."""
    unsealed = []
    for folder, found in listing.items():
        if not holdings.is_sealed(folder):
            unsealed.append(folder)
            continue
        for scratch in holdings.scratch(folder, found.keys()):
            disk.delete(f"{folder}/{scratch}")
    # Nearly all belong to a running job. A quick read clears those without touching the Raft log.
    for folder in _dead(etcd, _dead(etcd, unsealed, fast=True), fast=False):
        disk.delete(folder)
        log.info("collected %s", folder)


def _dead(etcd: Etcd, folders: list[str], *, fast: bool) -> list[str]:
    """Both keys of a folder are read at one revision, since sealing trades one for the other."""
    dead = []
    for start in range(0, len(folders), _FOLDERS_AT_ONCE):
        some = folders[start : start + _FOLDERS_AT_ONCE]
        gets = [Get(key(folder), keys_only=True) for folder in some for key in (keys.writing, keys.manifest)]
        found = etcd.txn(then=gets, fast=fast).reads
        dead += [folder for at, folder in enumerate(some) if not found[2 * at] and not found[2 * at + 1]]
    return dead
