"""A node's own files, read straight from its disk."""

import contextlib
import enum
import logging
import os
from pathlib import Path

from kestrel import _native
from kestrel.cluster.catalog.manifest import DurableFile

log = logging.getLogger(__name__)

#: The checksum that each file claims, by folder and then by name.
Listing = dict[str, dict[str, str]]
#: The folder in which other nodes leave notes for this one while etcd is silent. See `repair/sender.py`.
NOTES = "notes"


class State(enum.StrEnum):
    """What a check of one file against its manifest found."""

    GOOD = "good"
    #: Or corrupt, which the store turns into missing by setting the file aside.
    MISSING = "missing"
    #: Intact, but not the file that the manifest names.
    FOREIGN = "another file"
    #: The disk gave an error, and may not next time.
    UNREADABLE = "unreadable"


class Disk:
    """The folder of one node's store, for the services that run in that node."""

    def __init__(self, path: Path):
        self._folder, self._notes = _native.StoreFolder(str(path)), path / "files" / NOTES

    def folders(self) -> list[str]:
        """The names of the folders of batches and jobs that are on this disk."""
        return [folder for folder in self._folder.folders() if folder != NOTES]

    def take_notes(self) -> list[bytes]:
        """Reads and removes the notes that other nodes have left."""
        notes = []
        if os.path.isdir(self._notes):
            for name in self.sizes(NOTES):
                with contextlib.suppress(_native.StoreError, OSError):
                    notes.append(self.read(name))
                    self.unlink(name)
            with contextlib.suppress(OSError):
                self._notes.rmdir()
        return notes

    def checksums(self, folder: str) -> dict[str, str]:
        """From the files' footers alone."""
        try:
            return {file.name.removeprefix(f"{folder}/"): file.checksum for file in self._folder.list(folder)}
        except _native.StoreError as error:
            log.warning("cannot list %s: %s", folder, error)
            return {}

    def checksum(self, file: str) -> str | None:
        """From its footer alone. None if the file is missing or corrupt."""
        return next((found.checksum for found in self._folder.list(file)), None)

    def size(self, file_or_folder: str) -> int:
        """In bytes; 0 if it is not here."""
        return sum(file.bytes for file in self._folder.list(file_or_folder))

    def free_bytes(self) -> int:
        """Of the whole disk."""
        return self._folder.space()[0]

    def oldest_file_age(self) -> float:
        """The seconds since the oldest file was written, of the folders that can be listed."""
        ages = [0.0]
        for folder in self.folders():
            with contextlib.suppress(_native.StoreError):
                ages += [file.age_seconds for file in self._folder.list(folder)]
        return max(ages)

    def read(self, file: str, checksum: str | None = None) -> bytes:
        """A whole file, checked against `checksum` or else its own."""
        return self._folder.get(file, checksum)

    def examine(self, folder: str, file: DurableFile) -> State:
        """Reads every byte from the disk itself."""
        try:
            found = self._folder.verify(file.path(folder))
        except _native.StoreError as error:
            return State.MISSING if error.kind in ("missing", "corrupt") else State.UNREADABLE
        return State.GOOD if found.checksum == file.checksum else State.FOREIGN

    def sizes(self, folder: str) -> dict[str, int]:
        """The bytes of each file of a folder, by its path. Empty if the folder cannot be listed."""
        with contextlib.suppress(_native.StoreError):
            return {file.name: file.bytes for file in self._folder.list(folder)}
        return {}

    def is_unreadable(self, file: str) -> bool:
        """Reads every byte, against the file's own checksum. The store sets a corrupt one aside, so that is missing."""
        try:
            self._folder.verify(file)
        except _native.StoreError as error:
            log.warning("the copy here is not good: %s", error)
            return error.kind not in ("missing", "corrupt")
        return False

    def delete(self, file_or_folder: str) -> None:
        """Done when it returns. A request over the network could arrive after its fence was lifted."""
        _native.failpoint("collect.before_delete")
        self.unlink(file_or_folder)

    def unlink(self, file_or_folder: str) -> None:
        """The same, without the failpoint."""
        self._folder.delete(file_or_folder)
