"""What the disks remember of batches that were dropped and results that were deleted.

A restore forgets those removals. The files may still exist, on a host that was down or for a result's kept columns,
and would pass for data that is wanted. So each holder keeps an empty file, `removed/FOLDER`, and tells a
restored catalog of it under `keys.REMOVED`. That never deletes anything: it only has the operator asked.

Every holder may be down at the time, so one node of each control host notes the removals of the whole cluster.
"""

import contextlib
import os
import threading
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from pathlib import Path

from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.config import Node
from kestrel.cluster.etcd import Etcd, Get, Put
from kestrel.core.files import sync

#: A node remembers so many removals, the latest.
_REMEMBERED_MAX = 10_000
#: Each takes two of a transaction's 128 operations.
_FOLDERS_AT_ONCE = 60
#: By a node's folder of notes, those that its disk has yet to take. They outlast the node's stay among the members.
_unsaved: defaultdict[Path, set[str]] = defaultdict(set)
_lock = threading.Lock()


def was_removed(etcd: Etcd, folder: str) -> bool:
    """Whether a node saw this batch dropped, or this result deleted, in a catalog that a restore has replaced."""
    return etcd.get(keys.removed(folder)) is not None


class Removals:
    """One node's notes."""

    def __init__(self, etcd: Etcd, node: Node) -> None:
        self._etcd, self._node, self._dir = etcd, node.name, node.dir / "removed"
        #: The revision of `keys.LAST_REMOVAL` at which the dropped batches were last read.
        self._seen: int | None = None
        self._has_reported = False
        #: The sealed folders of the whole cluster, when `follow` last looked.
        self._sealed: set[str] = set()
        #: The revision of `keys.LAST_REMOVAL` at which it last looked for discarded orphans, and those that it found.
        self._strays_seen: int | None = None
        self._discarded_strays: set[str] = set()
        self._unsaved = _unsaved[self._dir]

    def note(self, *folders: str) -> None:
        """A disk that cannot take the note must still be cleared, so each later call tries again."""
        with _lock, contextlib.suppress(OSError):
            self._unsaved.update(folder for folder in folders if not os.path.exists(self._path(folder)))
            if self._unsaved:
                self._dir.mkdir(exist_ok=True)
                for folder in self._unsaved:
                    self._path(folder).touch()
                sync(self._dir)
                self._unsaved.clear()

    def follow(self, manifests: Collection[str], last_removal: int) -> None:
        """Has this node note every removal, wherever the files lie.

        Give it the keys of all manifests and the revision of `keys.LAST_REMOVAL`, as they change.
        """
        sealed = {key.removeprefix(keys.MANIFESTS) for key in manifests}
        self.note(*self._having(keys.discarded, self._sealed - sealed))
        # An adoption deletes the key that reported the removal. A restore that revives a folder has that key.
        strays = self._having(keys.stray, (f for f in sealed - self._sealed if self._path(f).exists()))
        self.forget(strays - self._having(keys.removed, strays))
        if sealed and not self._sealed:
            self._seen = None
        self._sealed = sealed
        self._note_discarded_orphans(last_removal)

    def _note_discarded_orphans(self, last_removal: int) -> None:
        """A discarded orphan needs a look of its own, since it has no manifest that could vanish."""
        if last_removal != self._strays_seen:
            (found,) = self._etcd.txn(then=[Get(keys.STRAYS, prefix=True, keys_only=True)], fast=True).reads
            strays = {entry.key.removeprefix(keys.STRAYS) for entry in found}
            self.note(*(new := self._having(keys.discarded, strays - self._sealed - self._discarded_strays)))
            self._discarded_strays |= new
            self._strays_seen = last_removal

    def _having(self, key: Callable[[str], str], folders: Iterable[str]) -> set[str]:
        gets, found = [Get(key(folder), keys_only=True) for folder in folders], set[str]()
        for start in range(0, len(gets), _FOLDERS_AT_ONCE):
            reads = catalog.read(self._etcd, gets[start : start + _FOLDERS_AT_ONCE]).reads
            found.update(entry.key.rpartition("/")[2] for entries in reads for entry in entries)
        return found

    def forget(self, folders: Iterable[str]) -> None:
        """For orphans that have been adopted."""
        for folder in folders:
            with _lock:
                self._unsaved.discard(folder)
            self._unlink(folder)
            self._seen = None  # It may have been adopted as dropped.

    def note_drops(self, here: set[str], last_removal: int) -> None:
        """Notes the dropped batches among these folders and those that it follows, and forgets the oldest notes."""
        self.note()
        if last_removal == self._seen:
            return
        here = here | self._sealed
        (dropped,) = self._etcd.txn(then=[Get(keys.DROPPED, prefix=True, keys_only=True)], fast=True).reads
        for folder in here.intersection(each.key.rpartition("/")[2] for each in dropped):
            self.note(folder)
        with contextlib.suppress(OSError):
            for path in sorted(self._notes(), key=lambda path: path.stat().st_mtime)[:-_REMEMBERED_MAX]:
                if path.name not in here:  # Or the next call would write it again.
                    self._unlink(path.name)
        self._seen = last_removal

    def report(self) -> None:
        """Tells a restored catalog, before the node joins it, of the removals that it has forgotten."""
        if not self._has_reported and (folders := [path.name for path in self._notes()]):
            is_unheard = self._etcd.get(keys.unheard(self._node))
            for start in range(0, len(folders), _FOLDERS_AT_ONCE) if is_unheard else ():
                self._report(folders[start : start + _FOLDERS_AT_ONCE])
        self._has_reported = True

    def _report(self, folders: list[str]) -> None:
        traces = [
            key for f in folders for key in (keys.discarded(f), keys.dropped(catalog.dataset_of(f) or "", f))
        ]
        found = catalog.read(self._etcd, [Get(key, keys_only=True) for key in traces]).reads
        known = {entry.key.rpartition("/")[2] for entries in found for entry in entries}
        # What was sealed after the restore has been adopted, which overrules the removal.
        restored_at = catalog.LastRestore.read(self._etcd).revision
        manifests = catalog.read(self._etcd, [Get(keys.manifest(f), keys_only=True) for f in folders]).reads
        known.update(
            f
            for f, found in zip(folders, manifests, strict=True)
            if found and found[0].created > restored_at > 0
        )
        if writes := [Put(keys.removed(folder), True) for folder in folders if folder not in known]:
            self._etcd.txn(then=writes, idempotent=True)

    def _unlink(self, folder: str) -> None:
        """A note that stays only has the operator asked."""
        with contextlib.suppress(OSError):
            self._path(folder).unlink()

    def _notes(self) -> list[Path]:
        return list(self._dir.glob("[!.]*"))

    def _path(self, folder: str) -> Path:
        return self._dir / folder
