"""The manifests that concern one node of a large cluster, where an event for every node and batch would fill etcd.

The transaction that seals a folder also writes `keys.news`, for each holder or for all nodes. An earlier release writes
none, and repair brings files of other folders, so the node can also ask for a folder. See journal/designs/ingests-at-once.md.
"""

import contextlib
import queue
import threading
import time
from collections.abc import Callable, Iterator

from kestrel.cluster.catalog import keys
from kestrel.cluster.errors import Garbled
from kestrel.cluster.etcd import Entry, Etcd, Mirror
from kestrel.errors import KestrelError

Change = tuple[bool, Entry]
#: It gets the changes of manifests, the folders to ask for, and None once a watch has ended.
Inbox = queue.SimpleQueue[Change | str | None]
#: It loads everything again rather than remember more deletions.
_DELETIONS_MAX = 10_000


class OwnManifests(Mirror):
    """Has every manifest that there was at its last load, and of the later ones at least this node's."""

    def __init__(self, etcd: Etcd, node: str, on_change: Callable[[], None] | None = None) -> None:
        self._node = node
        self._inbox, self._asking = Inbox(), threading.Lock()
        #: The folders that `ask_for` has put there. While etcd is away, each would be added again and again.
        self._wanted: set[str] = set()
        super().__init__(etcd, keys.MANIFESTS, on_change)

    def ask_for(self, folder: str) -> None:
        """Its manifest will be here shortly, if it has one. A load may forget the wish, so repeat it until then."""
        with self._asking:
            if folder not in self._wanted:
                self._wanted.add(folder)
                self._inbox.put(folder)

    def _changes(self, after_revision: int) -> Iterator[list[Change]]:
        """Three watches and the reads come in no order, so only a later revision of a key replaces an earlier one."""
        has_ended, deleted_at = threading.Event(), dict[str, int]()
        # What the last watches left may be from before a restore, whose revisions would pass for later ones.
        with self._asking:
            self._inbox, self._wanted = Inbox(), set()
        for prefix in (keys.news(self._node), keys.news(), keys.MANIFESTS):
            watch = prefix, after_revision, self._inbox, has_ended
            threading.Thread(target=self._watch, args=watch, name=f"watch {prefix}", daemon=True).start()
        with contextlib.suppress(Garbled):
            while not (self._closed or has_ended.is_set()) and len(deleted_at) < _DELETIONS_MAX:
                if not (change := self._next()):
                    continue
                is_deleted, entry = change
                known = self.entries().get(entry.key)
                if entry.modified > max(
                    after_revision, known.modified if known else deleted_at.get(entry.key, 0)
                ):
                    if is_deleted:
                        deleted_at[entry.key] = entry.modified
                    if known or not is_deleted:
                        yield [change]
        has_ended.set()

    def _next(self) -> Change | None:
        try:
            item = self._inbox.get(timeout=1)
        except queue.Empty:
            return None
        if not isinstance(item, str):
            return item
        self._wanted.discard(item)
        try:
            entry = self._etcd.get(keys.manifest(item), fast=True)
        except Garbled:
            raise
        except KestrelError:  # To load everything again would cost a busy etcd far more.
            time.sleep(1)
            self.ask_for(item)
            return None
        return (False, entry) if entry else None

    def _watch(self, prefix: str, after_revision: int, inbox: Inbox, has_ended: threading.Event) -> None:
        try:
            for changes in self._etcd.changes(
                prefix, after_revision, deletions_only=prefix == keys.MANIFESTS
            ):
                if has_ended.is_set() or self._closed:
                    return
                for is_deleted, entry in changes:
                    if prefix == keys.MANIFESTS:
                        inbox.put((True, entry))
                    elif not is_deleted:
                        inbox.put(_told(entry))
        finally:
            has_ended.set()
            inbox.put(None)


def _told(news: Entry) -> Change | str:
    """The manifest that was written with this news, or else its folder."""
    folder = str(news.value["folder"])
    if "manifest" not in news.value:
        return folder
    return False, Entry(keys.manifest(folder), news.value["manifest"], news.modified, news.modified, 0)
