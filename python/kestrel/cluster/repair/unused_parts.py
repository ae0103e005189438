"""Deletes the parts of large values (see `etcd/parts.py`) that were overwritten, deleted, or never put."""

import time

from kestrel.cluster.etcd import Delete, Etcd, Get, Modified, parts

#: They stay for this long, for a writer that is about to point to them, or a reader that has just met their pointer.
#: One that takes longer is told to try again.
GRACE_SECONDS = 120.0
_PASSES_PER_GRACE = 12


class UnusedParts:
    """Any node may do this at any time."""

    def __init__(self, etcd: Etcd, grace_seconds: float = GRACE_SECONDS) -> None:
        self._etcd, self._grace_seconds = etcd, grace_seconds
        #: When each write was first found unused.
        self._since: dict[str, float] = {}
        self._due = 0.0

    def collect(self) -> None:
        """Makes one pass, if one is due."""
        if time.monotonic() < self._due:
            return
        self._due = time.monotonic() + self._grace_seconds / _PASSES_PER_GRACE
        (found,) = self._etcd.txn(then=[Get(parts.PREFIX, prefix=True, keys_only=True)], fast=True).reads
        earlier, self._since = self._since, {}
        for write, key in {parts.owner(entry.key) for entry in found}:
            pair = parts.receipt(write, key), key
            reads = self._etcd.txn(then=[Get(each, keys_only=True) for each in pair], fast=True).reads
            revisions = [entries[0].modified if entries else 0 for entries in reads]
            if 0 < revisions[0] == revisions[1]:
                continue
            self._since[write] = earlier.get(write, time.monotonic())
            if time.monotonic() - self._since[write] >= self._grace_seconds:
                unused = list(map(Modified, pair, revisions))
                self._etcd.txn(unused, [Delete(f"{parts.PREFIX}{write}/", prefix=True)], idempotent=True)
