"""The folder of reports. See journal/designs/a-days-own-list.md.

A list is committed by one rename, of a private folder to `.lists/DAY/NUMBER`, which fails if another night was first.
That folder holds the entries of all the day's lists, and until they are moved to their usual names, the new list's files.
Only such commits say which lists exist, so the files may be taken away. `DAY.json` is a log, and the lock only saves work.
"""

import contextlib
import fcntl
import hashlib
import itertools
import json
import os
import secrets
import shutil
import time
from collections.abc import Callable, Iterator, Mapping
from datetime import date
from pathlib import Path
from typing import Any, NamedTuple

from kestrel import _native
from kestrel.core.batch_order import date_of
from kestrel.core.files import sync, sync_folders_above, write_for_user
from kestrel.errors import InputError

#: After so long, the night that holds the lock is taken to hang.
LOCK_WAIT_SECONDS = 2 * 3600
_ENTRIES = "entries"
#: What `DAY.json` holds, or one of its `lists`.
Record = dict[str, Any]


class Lists(NamedTuple):
    """The entries of a day's lists, oldest first, as of one commit. Its number is 0 if only `DAY.json` has them."""

    number: int
    entries: list[Record]


class Reports:
    """The reports of one dataset."""

    def __init__(self, folder: Path, dataset: str) -> None:
        self.folder, self._dataset, self._memory = folder, dataset, folder / ".lists"

    @contextlib.contextmanager
    def locked(self, note: Callable[[str], None], warn: Callable[[str], None]) -> Iterator[None]:
        """Waits for any other night, if locks work here. The lock goes with its process, however that ends."""
        self.folder.mkdir(parents=True, exist_ok=True)
        lock = self.folder / ".lock"
        with contextlib.ExitStack() as stack:
            try:
                descriptor = os.open(lock, os.O_RDWR | os.O_CREAT, 0o666)
                stack.callback(os.close, descriptor)
                if not _acquire(descriptor, lambda: note(f"waiting for the night that holds {lock}")):
                    warn(f"another night has held {lock} for two hours, and may hang; going on beside it")
            except OSError as error:
                warn(
                    f"cannot lock {lock} ({error.strerror}), so two nights at once would do their work twice"
                )
            yield

    def days(self) -> list[date]:
        """Those that have a log or a commit, latest first."""
        names = {path.stem for path in (*self.folder.glob("*.json"), *self._memory.glob("*"))}
        return sorted((day for name in names if (day := date_of(name)) and str(day) == name), reverse=True)

    def log(self, day: date) -> Record:
        """What `DAY.json` holds. A kill can cut it short on a file system that cannot replace a file."""
        empty = {"day": str(day), "dataset": self._dataset, "lists": []}
        return self._load(self.folder / f"{day}.json") or empty

    def update(self, day: date, **fields: object) -> Record:
        """Replaces some fields of the day's log, durably, and brings its `lists` up to date."""
        record = self.log(day) | fields
        del record["lists"]  # The longest comes last.
        record["lists"] = self.lists(day).entries
        write_for_user(self.folder / f"{day}.json", json.dumps(record, indent=1).encode() + b"\n")
        return record

    def lists(self, day: date) -> Lists:
        """Release 0.5 made no commits, so until the day has one, the entries in its log count."""
        if not (number := self._last_commit(day)):
            return Lists(0, [each for each in self.log(day)["lists"] if not self._never_appeared(each)])
        if not (commit := self._load(path := self._memory / f"{day}/{number}/{_ENTRIES}")):
            raise InputError(
                f"{path} is not as a night wrote it; move {path.parents[1]} away, and run the night again"
            )
        return Lists(number, commit["lists"])

    def newest_list(self, day: date) -> Record | None:
        """The entry of the list that was made last."""
        return next(reversed(self.lists(day).entries), None)

    def files_of(self, day: date) -> list[Path]:
        """The day's lists that lie in the folder, oldest first, whether or not they have entries."""
        return list(itertools.takewhile(Path.exists, self._names(day)))

    def publish(
        self, day: date, before: Lists, cards: bytes, beside: Mapping[str, bytes], entry: Record
    ) -> str | None:
        """Commits a list under the first free name, and returns that; or None if `before` is out of date by now.

        `beside` has the files that belong to it, by their endings. No list repeats the one before it.
        """
        entries, digest = list(before.entries), hashlib.sha256(cards).hexdigest()
        if entries and self._digest_of(entries[-1]) == digest:
            entries[-1] = entries[-1] | {name: entry[name] for name in ("covered", "contents")}
            files = {}
        else:
            taken = {each["file"] for each in entries}
            path = next(
                each for each in self._names(day) if not (each.name in taken or os.path.lexists(each))
            )
            files = {path.with_suffix(ending).name: data for ending, data in beside.items()}
            entries.append({"file": path.name, "files_beside": list(files), "sha256": digest} | entry)
            files[path.name] = cards
        return str(entries[-1]["file"]) if self.commit(day, before, entries, files) else None

    def commit(self, day: date, before: Lists, entries: list[Record], files: Mapping[str, bytes]) -> bool:
        """Makes these the day's entries, and publishes the files. False if another night has committed since `before`."""
        self._finish(day)
        target = self._memory / f"{day}/{before.number + 1}"
        (draft := target.with_suffix(f".draft-{secrets.token_hex(8)}")).mkdir(parents=True)
        commit = json.dumps({"dataset": self._dataset, "lists": entries}).encode()
        try:
            for name, data in {**files, _ENTRIES: commit}.items():
                (draft / name).write_bytes(data)
                sync(draft / name)
            sync(draft)
            _native.failpoint("night.before_entry")
            draft.rename(target)
        except OSError:
            shutil.rmtree(draft, ignore_errors=True)
            if self._last_commit(day) == before.number:
                raise
            self._finish(day)
            return False
        sync_folders_above(target)
        if files:
            _native.failpoint("night.before_list")
        self._finish(day)
        self.update(day)
        return True

    def recover(self) -> None:
        """Finishes what nights that were killed have begun to publish."""
        for day in self.days():
            if self._finish(day):
                self.update(day)

    def forget_unpublished(self, day: date) -> None:
        """Takes out of a log of 0.5 the entry of a list that never appeared. In case it did, its evidence is set aside."""
        if not self._last_commit(day):
            for entry in list(filter(self._never_appeared, self.log(day)["lists"])):
                for path in (self.folder / name for name in entry.get("files_beside", ())):
                    with contextlib.suppress(FileNotFoundError):
                        path.rename(path.with_name(f"unlisted-{path.name}"))
                self.update(day)

    def remember(self, fact: str, text: str = "") -> None:
        """Records something that is true of the dataset, where it outlasts the logs."""
        if self.recall(fact) != text:
            self._memory.mkdir(exist_ok=True)
            write_for_user(self.path_of(fact), text.encode())

    def recall(self, fact: str) -> str | None:
        """The text with which a night has recorded it."""
        with contextlib.suppress(FileNotFoundError):
            return self.path_of(fact).read_text()
        return None

    def path_of(self, fact: str) -> Path:
        """The file to remove, to have it forgotten."""
        return self._memory / fact

    def _finish(self, day: date) -> bool:
        """Moves the files of the last commit to their names, the list last. Returns whether there were any.

        Several nights may do so at once, since only one can take a file away from the commit.
        """
        if not (number := self._last_commit(day)):
            return False
        commit = self._memory / f"{day}/{number}"
        files = [path for path in commit.iterdir() if path.name.startswith(str(day))]
        for path in sorted(files, key=lambda path: path.suffix == ".csv"):
            with contextlib.suppress(FileNotFoundError):
                path.rename(self.folder / path.name)
            sync(self.folder, commit)
        for draft in commit.parent.glob("*.draft-*"):
            if int(draft.stem) <= number:  # It has lost its race.
                shutil.rmtree(draft, ignore_errors=True)
        return bool(files)

    def _last_commit(self, day: date) -> int:
        commits = (path.parent.name for path in (self._memory / str(day)).glob(f"*/{_ENTRIES}"))
        return max(map(int, filter(str.isdecimal, commits)), default=0)

    def _never_appeared(self, entry: Record) -> bool:
        """0.5 wrote an entry before its list. A missing list was moved away, unless its night ended in that very step."""
        night = date_of(next(iter(entry.get("jobs", ())), ""))
        if not night or "sha256" in entry or (self.folder / entry["file"]).exists():
            return False
        last = (self.log(night).get("steps") or [{}])[-1]
        own_step = "list" if night == date_of(entry["file"]) else "catch-up"
        return bool(last.get("name") == own_step and last["outcome"] != "done")

    def _digest_of(self, entry: Record) -> str | None:
        if "sha256" not in entry and (path := self.folder / entry["file"]).exists():
            return hashlib.sha256(path.read_bytes()).hexdigest()
        return entry.get("sha256")

    def _load(self, path: Path) -> Record | None:
        try:
            record: Record = json.loads(path.read_bytes())
            dataset, _ = record["dataset"], record["lists"]
        except (FileNotFoundError, ValueError, KeyError, TypeError):
            return None
        if dataset != self._dataset:
            raise InputError(f"{path} is of dataset {dataset}; give each dataset its own folder of reports")
        return record

    def _names(self, day: date) -> Iterator[Path]:
        marks = itertools.chain(["", ".late"], (f".late-{number}" for number in itertools.count(2)))
        return (self.folder / f"{day}{mark}.csv" for mark in marks)


def _acquire(lock: int, on_wait: Callable[[], None]) -> bool:
    deadline = time.monotonic() + LOCK_WAIT_SECONDS
    for tries in itertools.count():
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        if not tries:
            on_wait()
        if time.monotonic() > deadline:
            break
        time.sleep(0.1)
    return False
