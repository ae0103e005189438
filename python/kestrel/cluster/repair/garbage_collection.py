"""Deletes what can never be wanted again.

Each test here is for a state that cannot be left, so it does not matter how long ago it was made. A missing manifest
or record is no leave to delete what was once sealed: etcd may have been damaged, or set back. That takes a tombstone.
Spare copies of durable files are different, and are `repair`'s. See journal/designs/garbage-collection.md.
"""

import contextlib
import logging
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache

from kestrel import _native
from kestrel.cluster.catalog import keys
from kestrel.cluster.disk import Disk, Listing
from kestrel.cluster.etcd import Entry, Etcd, Get
from kestrel.cluster.repair.holdings import Holdings
from kestrel.cluster.restore.labels import Labels

log = logging.getLogger(__name__)

#: Of a transaction's 128.
_READS_AT_ONCE = 120
#: A folder that has either of these keys is in use.
_IN_USE = (keys.writing, keys.manifest)


def collect(
    etcd: Etcd,
    disk: Disk,
    listing: Listing,
    holdings: Holdings,
    labels: Labels,
    on_sealed: Callable[[str], None] = lambda _: None,
) -> list[str]:
    """Returns the orphans: the folders that the catalog neither uses nor has given up, which it leaves alone.

    `listing` must have been taken before this call: a folder in it was opened before we ask.
    `on_sealed` hears of each folder that has a manifest which `holdings` lack.
    """
    unsealed = []
    for folder, found in listing.items():
        if not holdings.is_sealed(folder):
            unsealed.append(folder)
            continue
        for scratch in labels.sift(folder, holdings.scratch(folder, found.keys())):
            with _passing_over(folder):
                disk.delete(f"{folder}/{scratch}")
    # Nearly all belong to a running job. A quick read clears those without touching the Raft log.
    closed = []
    for folder, writing, manifest in _read(etcd, unsealed, _IN_USE, fast=True):
        if manifest:
            on_sealed(folder)
        elif not writing:
            closed.append(folder)
    orphans, kinds = [], (keys.discarded, keys.sealed, keys.known, *_IN_USE)
    for folder, discarded, sealed, known, *in_use in _read(etcd, closed, kinds, fast=False):
        if any(in_use):
            continue
        if discarded:
            labels.removals.note(folder)
        if discarded or (known and not known.value and not sealed and _was_abandoned(etcd, folder, labels)):
            _delete(etcd, disk, folder)
        else:
            orphans.append(folder)
    return orphans


def _delete(etcd: Etcd, disk: Disk, folder: str) -> None:
    """Asks once more at the last moment. Deleting the folders before it took time, in which a restore may have come."""
    _native.failpoint("collect.before_delete")
    if not any(etcd.txn(then=[Get(key(folder), keys_only=True) for key in _IN_USE], fast=True).reads):
        with _passing_over(folder):
            disk.unlink(folder)
            log.info("collected %s", folder)


@contextlib.contextmanager
def _passing_over(folder: str) -> Iterator[None]:
    """A file that the disk will not delete keeps no other here, nor the node from joining. The next pass tries again."""
    try:
        yield
    except OSError as error:
        _warn_once(f"some garbage stays in {folder}, and may need removing by hand: {error}")


@lru_cache(maxsize=1024)
def _warn_once(message: str) -> None:
    log.warning("%s", message)


def _was_abandoned(etcd: Etcd, folder: str, labels: Labels) -> bool:
    """For a folder that the catalog closed without sealing it. etcd may have been set back to a time when it was open."""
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
        gets = [Get(key(folder), keys_only=key in _IN_USE) for folder in some for key in kinds]
        found = (entries[0] if entries else None for entries in etcd.txn(then=gets, fast=fast).reads)
        for folder in some:
            yield folder, *(next(found) for _ in kinds)
