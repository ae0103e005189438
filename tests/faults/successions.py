"""Runs in which one thing takes another's place: a copy, a result and a catalog. Each is struck before its successor stands.

They have the hosts of `reshaping`. The results and batches that they compare are in datasets of their own, so the
steady clients' history does not change.
"""

import tempfile
from functools import partial
from pathlib import Path
from random import Random

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from . import actions, reshaping
from .actions import Victim
from .adoption import ROWS, hash_rows
from .client import OUTCOMES
from .cluster import CONTROL_HOSTS, RECOVERY_SECONDS, ails
from .history import Outcome
from .machines import SCRATCH
from .nemesis import Nemesis, wait_for
from .schedule import Fault, Schedule

FIRST_SUCCESSION_SEED = 10 * 10**9
SUCCESSIONS = ["notice beside a silent host", "abandon a replacement", "adopt overlapping batches"]
#: Six batches that are adopted in a random order have the right one in one run of 720.
OVERLAPPING_BATCHES = 6

draw = partial(reshaping.draw, changes=SUCCESSIONS)


def has_successions(seed: int) -> bool:
    """Seeds from ten billion on have the `SUCCESSIONS` in place of a reshaped run's changes."""
    return seed >= FIRST_SUCCESSION_SEED


class SuccessionNemesis(Nemesis):
    def carry_out(self, schedule: Schedule) -> None:
        self._operations = Successions(self)
        super().carry_out(schedule)

    def strike(self, fault: Fault) -> None:
        return self.operate(fault) if fault.action in SUCCESSIONS else super().strike(fault)


class Successions(reshaping.Changes):
    """Each public method carries out the succession of its name."""

    def notice_beside_a_silent_host(self, fault: Fault, rng: Random) -> None:
        """Two hosts hold most files. One gets notice, and hears nothing from the other, which keeps its lease.

        Both then lose their disks, so only what was handed over is left.
        """
        cluster = self._cluster
        silent, leaving = pair = rng.sample(cluster.hosts[CONTROL_HOSTS:], 2)
        with self._whole(fault):
            self._store_a_batch_on(pair)
            with (
                silent.dropping(f"ip saddr {leaving.address}", f"ip daddr {leaving.address}"),
                actions.notice(cluster, Victim([leaving]), rng),
            ):
                pass
            for host in pair:
                with actions.empty_disk(cluster, Victim([host]), rng):
                    pass
            self._nemesis.recover()

    def abandon_a_replacement(self, fault: Fault, rng: Random) -> None:
        """A committed job is run `--afresh`, loses its coordinator before the commit, and is cancelled.

        Readers are owed the old rows all along, and the new rows once the command has been repeated.
        """
        name, failpoints = f"afresh{fault.seed}", self._cluster.failpoints
        run = "run", name, "--k=3", "--job"
        with self._whole(fault), self._nemesis.alone():
            self._ingest(name, "first", 0, rng)
            self._insist(*run, name)
            old = self._rows_of(name)
            self._ingest(name, "second", ROWS, rng)
            with failpoints.gate("commit.before"):
                self._insist(*run, name, "--afresh", "--detach")
                held = wait_for(lambda: failpoints.held("commit.before"), RECOVERY_SECONDS / 2)
                self._compare("durable", "a result that is being replaced", old, self._rows_of(name))
                with actions.kill_node(self._cluster, Victim([], next(iter(held), None)), rng):
                    self._insist("cancel", name)
            self._nemesis.recover()
            self._compare("durable", "a result whose replacement was cancelled", old, self._rows_of(name))
            self._insist(*run, name, "--afresh")
            self._insist(*run, new := f"{name}-new")
            self._compare(
                "same answer", "a result that was replaced", self._rows_of(new), self._rows_of(name)
            )

    def adopt_overlapping_batches(self, fault: Fault, rng: Random) -> None:
        """After a backup, each of some batches repeats ids of the one before, with other vectors. The catalog goes back.

        `--on-repeat first` keeps the oldest batch's rows, so a job has its former rows only if adoption kept the order.
        """
        name, backup = f"ordered{fault.seed}", SCRATCH / f"backup-{fault.seed}"
        batches = [f"feed{number}" for number in rng.sample(range(100), OVERLAPPING_BATCHES)]

        def rows_of_a_new_job(job: str) -> str:
            self._insist("run", name, "--job", job, "--k=3", "--on-repeat=first")
            return self._rows_of(job)

        with self._whole(fault), self._workload.client.turnstile.shut():
            self._insist("backup", backup)
            for place, batch in enumerate(batches):
                self._ingest(name, batch, place * ROWS // 2, rng)
            before = rows_of_a_new_job(f"{name}-before")
            self._insist("restore", backup, "--overwrite", on=rng.choice(self._control))
            self._until("whole after a restore", lambda: not ails(self._json("status")))
            self._until("the list of orphans", lambda: self._are_orphans(*(f"batch {b} " for b in batches)))
            self._insist("orphans", "adopt", "--all")
            self._insist("orphans", "discard", "--all", "--last-copy")
            self._compare("same answer", "adopted batches", before, rows_of_a_new_job(f"{name}-after"))

    def _ingest(self, dataset: str, batch: str, first_id: int, rng: Random) -> None:
        vectors = np.random.default_rng(rng.getrandbits(32)).standard_normal((ROWS, 4), np.float32)
        with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
            pq.write_table(pa.table({"id": first_id + np.arange(ROWS), "vector": list(vectors)}), file.name)
            self._insist("ingest", dataset, file.name, "--batch", batch)

    def _rows_of(self, job: str) -> str:
        """A hash of a committed job's rows. If it cannot be read, that breaks a promise, and this is the error."""

        def export() -> str | None:
            with tempfile.TemporaryDirectory() as folder:
                done = self._kestrel("export", job, out := Path(folder, "out"))
                if OUTCOMES.get(done.returncode) == Outcome.UNKNOWN:
                    return None
                self._compare("durable", f"the export of {job}", "exit 0", f"exit {done.returncode}")
                return done.stderr if done.returncode else hash_rows(pq.read_table(out))

        return self._until(f"the export of {job}", export)

    def _compare(self, promise: str, what: str, owed: str, found: str) -> None:
        self._nemesis.history.note("comparison", what, promise=promise, owed=owed, found=found)
