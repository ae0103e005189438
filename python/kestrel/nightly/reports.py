"""The folder of reports. `DAY.json` is all that a night remembers, and only the holder of the folder's lock writes there."""

import contextlib
import fcntl
import itertools
import json
import os
import time
from collections.abc import Callable, Iterator, Mapping
from datetime import date
from pathlib import Path
from typing import Any

from kestrel import _native
from kestrel.core.batch_order import date_of
from kestrel.core.files import sync, sync_folders_above, write_for_user
from kestrel.errors import InputError, UnavailableError

#: A night that hangs must not make later ones hang in silence.
_LOCK_WAIT_SECONDS = 2 * 3600
#: What `DAY.json` holds, or one of its `lists`.
Record = dict[str, Any]


class Reports:
    """The reports of one dataset."""

    def __init__(self, folder: Path, dataset: str) -> None:
        self.folder, self._dataset = folder, dataset

    @contextlib.contextmanager
    def locked(self, on_wait: Callable[[str], None]) -> Iterator[None]:
        """Waits for any other night. The lock goes with its process, however that ends."""
        self.folder.mkdir(parents=True, exist_ok=True)
        with open(lock := self.folder / ".lock", "a") as file:
            sync_folders_above(lock)
            deadline = time.monotonic() + _LOCK_WAIT_SECONDS
            for tries in itertools.count():
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                if not tries:
                    on_wait(f"waiting for the night that holds {lock}")
                if time.monotonic() > deadline:
                    raise UnavailableError(
                        f"another night has held {lock} for two hours; end it, or try again"
                    )
                time.sleep(0.1)
            yield

    def days(self) -> list[date]:
        """Those that have a record, latest first."""
        found = ((date_of(path.name), path.stem) for path in self.folder.glob("*.json"))
        return sorted((day for day, stem in found if day and str(day) == stem), reverse=True)

    def read(self, day: date) -> Record:
        """The day's record. A list counts only while its file exists, since its entry is written first."""
        path = self.folder / f"{day}.json"
        try:
            record: Record = json.loads(path.read_bytes())
            record["lists"] = [each for each in record["lists"] if (self.folder / each["file"]).exists()]
            dataset = record["dataset"]
        except FileNotFoundError:
            return {"day": str(day), "dataset": self._dataset, "lists": []}
        except (ValueError, KeyError, TypeError):
            raise InputError(
                f"{path} is not as a night wrote it; move it away, and run the night again"
            ) from None
        if dataset != self._dataset:
            raise InputError(f"{path} is of dataset {dataset}; give each dataset its own folder of reports")
        return record

    def update(self, day: date, **fields: object) -> Record:
        """Replaces some fields of the day's record, durably."""
        record = self.read(day) | fields
        record["lists"] = record.pop("lists")  # The longest comes last.
        write_for_user(self.folder / f"{day}.json", json.dumps(record, indent=1).encode() + b"\n")
        return record

    def newest_list(self, day: date) -> Record | None:
        """The entry of the list that was made last."""
        return next(reversed(self.read(day)["lists"]), None)

    def files_of(self, day: date) -> list[Path]:
        """The day's lists, oldest first, whether or not its record has them."""
        return list(itertools.takewhile(Path.exists, self._names(day)))

    def _names(self, day: date) -> Iterator[Path]:
        marks = itertools.chain(["", ".late"], (f".late-{number}" for number in itertools.count(2)))
        return (self.folder / f"{day}{mark}.csv" for mark in marks)

    def publish(self, day: date, cards: bytes, beside: Mapping[str, bytes], entry: Record) -> str:
        """Gives a list the first free name, and returns that. No list is overwritten, and none repeats the one before it.

        `beside` has the files that belong to it, by their endings. They and its `entry` are stored before it appears.
        """
        lists = self.read(day)["lists"]
        if lists and (self.folder / lists[-1]["file"]).read_bytes() == cards:
            lists[-1]["covered"] = entry["covered"]
            return str(self.update(day, lists=lists)["lists"][-1]["file"])
        path = next(name for name in self._names(day) if not os.path.lexists(name))
        for ending, data in beside.items():
            write_for_user(path.with_suffix(ending), data)
        _native.failpoint("night.before_entry")
        files = {"file": path.name, "files_beside": [path.with_suffix(ending).name for ending in beside]}
        self.update(day, lists=[*lists, files | entry])
        _native.failpoint("night.before_list")
        write_for_user(draft := self.folder / ".draft", cards)
        draft.rename(path)
        sync(self.folder)
        return path.name
