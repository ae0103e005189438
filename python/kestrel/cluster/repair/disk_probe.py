"""A node's copies count only while its disk keeps proving itself.

About once a second the node reads back the note that it last wrote, writes a new one over it, and syncs it. A disk
that is dead or read-only fails that, one that is stuck never ends it, and one that was emptied, swapped or set back
has another note. A slow disk only takes longer, and a full one has room for a note that is written in place.
"""

import errno
import os
import secrets
import threading
from functools import partial

from kestrel import _native
from kestrel.cluster.config import Config, Node
from kestrel.core.background import keep_running

#: In a node's folder.
NOTE_FILE = "proof"
_NOTE_BYTES = 512
_PERIOD_SECONDS = 1.0
#: After a fault, the disk must pass this many times in a row.
_PASSES_TO_RETURN = 3
#: Another node's note that has stood for this many looks was left behind, as on a disk that has been moved.
_LOOKS_TO_TAKE_OVER = 5
#: These say nothing against the disk or what it holds.
_LACK_OF_ROOM = (errno.ENOSPC, errno.EDQUOT, errno.EMFILE, errno.ENFILE, errno.ENOMEM)


class DiskProbe:
    """Tests one node's disk on a thread of its own. Only `can_read` touches the disk besides, and can hang."""

    def __init__(self, config: Config, node: Node) -> None:
        self._dir, self._author = node.dir, f"{node.name} of cluster {config.settings.id}"
        self._watch, self._stall_seconds = _native.DiskWatch(node.dir), config.disk_stall_seconds
        self._period = _PERIOD_SECONDS * config.oversubscription
        #: What the disk must show next time, where that is known.
        self._note: str | None = None
        self._files_identity: int | None = None
        self._foreign_note, self._foreign_looks = "", 0
        self._lock = threading.Lock()
        self._fault: str | None = None
        self._passes = 0
        #: How many faults have been seen. A stay in the cluster ends when this changes.
        self.doubts = 0
        self.has_verdict = threading.Event()

    def start(self, stop: threading.Event) -> None:
        """Begins the tests, which go on until `stop`."""
        keep_running("disk proof", self._prove, stop, pause=self._period)

    def fault(self) -> str | None:
        """Why the disk is not to be trusted now, if it is not. Ask often: only that lets a stall be timed."""
        if self._watch.stalled_seconds() >= self._stall_seconds:
            self._record(f"it has been stuck for over {self._stall_seconds:g} s")
        return self._fault

    def can_read(self) -> bool:
        """Whether the disk has no fault, and gives its note now. It writes nothing, but hangs if the disk is stuck."""
        if self.fault():
            return False
        try:
            with open(self._dir / NOTE_FILE, "rb", buffering=0) as note:
                os.posix_fadvise(note.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                note.read(_NOTE_BYTES)
        except OSError as error:
            # A disk that was full from the start has no note.
            return error.errno in (errno.ENOENT, *_LACK_OF_ROOM)
        return True

    def _record(self, fault: str | None) -> None:
        with self._lock:
            self._passes = 0 if fault else self._passes + 1
            if fault or self._passes >= _PASSES_TO_RETURN:
                self._fault = fault
            self.doubts += bool(fault)
        self.has_verdict.set()

    def _prove(self) -> None:
        try:
            fault = self._watch.step(self._check) or self._write_note()
        except OSError as error:
            fault = None if error.errno in _LACK_OF_ROOM else error.strerror or str(error)
        self._record(fault)

    def _check(self) -> str | None:
        """What is wrong with the contents of the folder, if anything."""
        _native.failpoint("disk.proof")
        try:
            note = (self._dir / NOTE_FILE).read_text(errors="replace").strip()
        except FileNotFoundError:
            note = ""
        if (author := note.partition(" by ")[2]) and author != self._author:
            self._foreign_looks = self._foreign_looks + 1 if note == self._foreign_note else 1
            self._foreign_note, self._note = note, None
            if self._foreign_looks <= _LOOKS_TO_TAKE_OVER:
                return f"{self._dir} is in use by {author}; give each node a folder of its own"
        identity = self._identify_files()
        if self._note not in (None, note) or self._files_identity not in (None, identity):
            self._note = self._files_identity = None
            return "it has been emptied or replaced"
        if identity is None:
            (self._dir / "files").mkdir(parents=True, exist_ok=True)
        self._files_identity = self._identify_files()
        return None

    def _identify_files(self) -> int | None:
        try:
            os.listdir(self._dir / "files")
            return _native.inode_identity(self._dir / "files")
        except FileNotFoundError:
            return None

    def _write_note(self) -> None:
        """Each call is a step of its own, so that a slow disk has the whole limit for each."""
        step, note = self._watch.step, f"{secrets.token_hex(8)} by {self._author}"
        descriptor = step(partial(os.open, self._dir / NOTE_FILE, os.O_WRONLY | os.O_CREAT, 0o600))
        try:
            step(partial(os.pwrite, descriptor, note.encode().ljust(_NOTE_BYTES), 0))
            self._note = note
            step(partial(os.fdatasync, descriptor))
            # So that the next read comes from the disk, and not from memory.
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        except OSError:
            self._note = None
            raise
        finally:
            os.close(descriptor)
