"""A dataset that changes between a backup and its restore, and an operator who adopts its orphans in any order.

The operator does whatever a message advises. In the end the dataset and every job must be as they were
before the restore. Each comparison goes into the history, for the checker.
"""

import hashlib
import json
import re
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from random import Random

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from .history import History

ROWS = 60
#: Several passes of maintenance, in which folders are labelled, and those that nothing holds are collected.
MAINTENANCE_SECONDS = 4


class Story:
    """Has a dataset and a random stream of its own, so it changes nothing that the other clients do."""

    def __init__(
        self,
        kestrel: Callable[..., subprocess.CompletedProcess],
        until: Callable,
        history: History,
        seed: int,
    ):
        self._kestrel, self._until, self._history = kestrel, until, history
        self._rng, self._dataset = Random(f"{seed} adoption"), f"adopted{seed}"
        self._keeps = self._rng.random() < 0.7
        #: The number of each live batch's points, and the mark of its cards.
        self._live: dict[str, tuple[int, str]] = {}
        self._numbers = iter(range(1000))
        #: Each committed job's rows, as a hash, and the folders of the batches that it read.
        self._jobs: dict[str, tuple[str, list[str]]] = {}
        self._newer_jobs: set[str] = set()
        self._folders: set[str] = set()
        self._older_folders: set[str] = set()

    def before_backup(self) -> None:
        self._ingest("x", next(self._numbers), "c")
        if self._rng.random() < 0.5:
            self._run("old")
        self._ingest("y", next(self._numbers), "c")
        self._older_folders = set(self._listed().values())

    def after_backup(self) -> None:
        rng = self._rng
        steps = rng.sample(["ingest again", "ingest again", "ingest again", "first", "old"], 5)
        # Most often a result has its kept columns in the very batches that will be adopted.
        for step in steps + ["last"] * (rng.random() < 0.7):
            if step != "ingest again":
                self._run(step)
                continue
            name = rng.choice(sorted(self._live))
            number, mark = self._live.pop(name)
            self._insist("drop", self._dataset, name)
            same, others = (name, number, mark), (name, next(self._numbers), mark)
            self._ingest(
                *rng.choice([same, same, others, (name, number, mark + "c"), (name + "z", number, mark)])
            )
        self._folders = set(self._listed().values())
        time.sleep(MAINTENANCE_SECONDS)

    def after_restore(self) -> None:
        read = {folder for _, folders in self._jobs.values() for folder in folders if self._keeps}
        batches = (self._folders | read) - self._older_folders
        wanted = self._until("the story's orphans", lambda: self._reported(batches))
        self._rng.shuffle(wanted)
        if self._rng.random() < 0.5:  # Or one result adopted after the batches would hold them for all.
            wanted.sort(key=lambda folder: not folder.startswith("job-"))
        for folder in wanted:
            flags = ["--as-dropped"] if folder in read - self._folders else []
            self._until(f"the adoption of {folder}", lambda f=folder, flags=flags: self._adopt(f, flags))
        if stale := self._listed().keys() - self._live.keys():
            self._insist("drop", self._dataset, *stale)
        for folder in wanted:  # Only a second copy can go this way.
            self._kestrel("orphans", "discard", folder)
        time.sleep(MAINTENANCE_SECONDS)

        job = f"{self._dataset}-after"
        self._kestrel("run", self._dataset, "--job", job, "--k", 2)
        owed = pa.concat_tables(self._table(*batch).drop_columns("vector") for batch in self._live.values())
        self._compare("the dataset", hash_rows(owed), self._export(job, owed.column_names)[0])
        self._kestrel("delete", job)
        self._kestrel("drop", self._dataset, *self._listed())
        time.sleep(MAINTENANCE_SECONDS)
        for job, (rows, _) in self._jobs.items():
            self._compare(job, rows, self._export(job)[0])
            self._insist("delete", job)
        for folder, owner in self._orphans().items():
            if self._dataset in owner:
                self._kestrel("orphans", "discard", folder, "--last-copy")

    def _adopt(self, folder: str, flags: list[str]) -> bool:
        done = self._kestrel("orphans", "adopt", folder, *flags)
        if done.returncode != 4:
            return not done.returncode
        if advice := re.search(r"`kestrel ((?:drop|delete) [^`]+)`", done.stderr):
            self._kestrel(*advice[1].split())
        elif "discard" in done.stderr:
            return not self._kestrel("orphans", "discard", folder).returncode
        return False

    def _reported(self, batches: set[str]) -> list[str] | None:
        """Those batches and the newer results, once all are listed with their labels."""
        orphans = {folder: owner for folder, owner in self._orphans().items() if owner}
        results = {
            owner.split()[-1]: folder for folder, owner in orphans.items() if folder.startswith("job-")
        }
        if batches <= orphans.keys() and self._newer_jobs <= results.keys():
            return sorted(batches, key=orphans.get) + [results[job] for job in sorted(self._newer_jobs)]
        return None

    def _orphans(self) -> dict[str, str]:
        return {each["folder"]: each["owner"] or "" for each in json.loads(self._insist("orphans", "--json"))}

    def _listed(self) -> dict[str, str]:
        listing = self._kestrel("batches", self._dataset, "--json").stdout or "[]"
        return {batch["name"]: batch["folder"] for batch in json.loads(listing)}

    def _table(self, number: int, mark: str) -> pa.Table:
        ids = np.arange(number * ROWS, (number + 1) * ROWS)
        vectors = np.random.default_rng(number).standard_normal((ROWS, 4), np.float32)
        cards = {"card": [f"{mark}{each}" for each in ids]} if self._keeps else {}
        return pa.table({"id": ids, "vector": list(vectors), **cards})

    def _ingest(self, name: str, number: int, mark: str) -> None:
        with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
            pq.write_table(self._table(number, mark), file.name)
            self._insist("ingest", self._dataset, file.name, "--batch", name, *["--keep=card"] * self._keeps)
        self._live[name] = number, mark

    def _run(self, name: str) -> None:
        """Deletes any job of that name first."""
        job = f"{self._dataset}-{name}"
        if job in self._jobs:
            self._insist("delete", job)
        self._insist("run", self._dataset, "--job", job, "--k", self._rng.randint(2, 9))
        self._jobs[job] = self._until(f"the export of {job}", lambda: (got := self._export(job))[1] and got)
        if self._older_folders:
            self._newer_jobs.add(job)

    def _export(self, job: str, columns: list[str] | None = None) -> tuple[str, list[str]]:
        """As in `_jobs`; or else the error, and no folders."""
        with tempfile.TemporaryDirectory() as folder:
            if (done := self._kestrel("export", job, out := Path(folder, "out"))).returncode:
                return done.stderr, []
            report = json.loads((out / "_report.json").read_text())
            return hash_rows(pq.read_table(out, columns=columns)), report["batch_folders"]

    def _compare(self, what: str, owed: str, found: str) -> None:
        self._history.note("adoption", what, owed=owed, found=found)

    def _insist(self, *arguments: object) -> str:
        def attempt() -> subprocess.CompletedProcess | None:
            return None if (done := self._kestrel(*arguments)).returncode else done

        return self._until(f"kestrel {arguments}", attempt).stdout


def hash_rows(table: pa.Table) -> str:
    return hashlib.sha256(json.dumps(table.sort_by("id").to_pylist()).encode()).hexdigest()[:16]
