"""The scrub's way round a node's files: in the order of their names, and after a restart from where it had got to."""

import contextlib
import json
import logging
import os
import time
import zlib
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Generic, NamedTuple, TypeVar

from kestrel.cluster.disk import Disk, State
from kestrel.cluster.repair.holdings import Holding

log = logging.getLogger(__name__)

_BOOKMARK_FILE = "scrub"
#: The bookmark is rewritten in place at this length, which needs no room on a full disk.
_BOOKMARK_BYTES = 4096
#: A round lasts at least so many passes, or a small store would be read from its disk in every one.
_ROUND_PASSES_MIN = 8
#: What the smallest file costs of the budget, since it too takes several reads of the disk.
_FILE_COST_BYTES_MIN = 128 << 10

_Item = TypeVar("_Item")


class Bookmark(NamedTuple):
    """How far a node's scrub has got. The times are by that node's clock, and only `age_seconds` depends on them."""

    #: Every copy on the disk has been read through, or written, since this time.
    covered_since: float
    round_began: float
    #: The last file that this round has read. Empty between rounds.
    last_path: str = ""

    def age_seconds(self) -> float:
        """The longest that any copy can have gone unread. It stays under the length of two rounds."""
        return max(0.0, time.time() - self.covered_since)

    @classmethod
    def load(cls, node_dir: Path) -> "Bookmark | None":
        """None if there is none or it is damaged, which only makes the scrub begin its round again."""
        with contextlib.suppress(OSError, ValueError, TypeError):
            checksum, _, fields = (node_dir / _BOOKMARK_FILE).read_bytes().rstrip().partition(b" ")
            if int(checksum) == zlib.crc32(fields):
                return cls(*json.loads(fields))
        return None

    def save(self, node_dir: Path) -> None:
        """It is not synced, so a power cut may have the last few files read again."""
        fields = json.dumps(self).encode()
        try:
            with open(os.open(node_dir / _BOOKMARK_FILE, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write((b"%d %s" % (zlib.crc32(fields), fields)).ljust(_BOOKMARK_BYTES))
        except OSError as error:
            log.warning("cannot note how far the scrub has got: %s", error)


class Scrub(Generic[_Item]):
    """Says which files to read next. `oldest_file_age` stands in for a bookmark on a disk that has none."""

    def __init__(self, node_dir: Path, oldest_file_age: Callable[[], float]) -> None:
        self._dir, self._oldest_file_age = node_dir, oldest_file_age
        self._bookmark = Bookmark.load(node_dir)
        #: The path, size and item of each file that this round has yet to read, the next one last.
        self._unread: list[tuple[str, int, _Item]] = []
        self._credit_bytes = 0.0
        self._passes_to_next_round = 0

    def due(
        self, files: Callable[[], Mapping[str, tuple[int, _Item]]], budget_bytes: float
    ) -> Iterator[_Item]:
        """Yields the next files, each of which the caller reads before it asks for another.

        `files` gives the size and the item of every file, by its path. A round keeps to those that there were when it
        began or resumed, so that new ones cannot keep it from ending.
        """
        now = time.time()
        bookmark = self._bookmark or Bookmark(now - self._oldest_file_age(), now)
        self._passes_to_next_round -= 1
        if budget_bytes and (self._unread or self._passes_to_next_round <= 0):
            if not self._unread:
                self._passes_to_next_round = _ROUND_PASSES_MIN
                bookmark = bookmark if bookmark.last_path else bookmark._replace(round_began=now)
                ahead = ((path, *file) for path, file in files().items() if path > bookmark.last_path)
                self._unread = sorted(ahead, key=lambda file: file[0], reverse=True)
            # A file is paid for after it is read, or a node that restarts often would never afford a large one.
            self._credit_bytes = min(self._credit_bytes, 0.0) + budget_bytes
            while self._unread and self._credit_bytes > 0:
                path, size, item = self._unread[-1]
                yield item
                self._unread.pop()
                self._credit_bytes -= max(size, _FILE_COST_BYTES_MIN)
                bookmark = bookmark._replace(last_path=path)
            if not self._unread:
                bookmark = Bookmark(covered_since=bookmark.round_began, round_began=bookmark.round_began)
        if bookmark != self._bookmark:
            self._bookmark = bookmark
            bookmark.save(self._dir)


class Scrubber:
    """Reads a node's files in that order. `note_orphan` hears whether each file of an orphan is unreadable."""

    def __init__(self, node_dir: Path, note_orphan: Callable[[str, bool], None]) -> None:
        self._disk, self._note_orphan = Disk(node_dir), note_orphan
        #: Its items are durable files, and the paths of orphans' files.
        self._round: Scrub[Holding | str] = Scrub(node_dir, self._disk.oldest_file_age)
        #: The paths that were found bad. The caller removes each once it has tended it, which may be in a later pass.
        self.bad: set[str] = set()

    def run(self, held: list[Holding], orphans: list[str], budget_bytes: float) -> list[Holding]:
        """Reads the next few files through, and returns those of `held` that are `bad`.

        A bad file of an orphan is `OrphanRepair`'s, which finds it missing, or named in this node's report.
        """

        def files() -> dict[str, tuple[int, Holding | str]]:
            sizes = (each for folder in orphans for each in self._disk.sizes(folder).items())
            found: dict[str, tuple[int, Holding | str]] = {path: (size, path) for path, size in sizes}
            return found | {each.file.path(each.folder): (each.file.size, each) for each in held}

        for item in self._round.due(files, budget_bytes):
            if isinstance(item, str):
                self._note_orphan(item, self._disk.is_unreadable(item))
            elif self._disk.examine(item.folder, item.file) != State.GOOD:
                self.bad.add(item.file.path(item.folder))
        bad = [each for each in held if each.file.path(each.folder) in self.bad] if self.bad else []
        self.bad = {each.file.path(each.folder) for each in bad}
        return bad
