"""Concurrent clients that ingest, drop, submit, rerun, cancel, delete and read.

Each has a random stream of its own, so the seed fixes what it does, though not how they interleave.
"""

import itertools
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from random import Random

from . import changing, repeated_id
from .client import Client
from .history import Op, Outcome
from .schedule import COMBINED, is_parted, is_segmented, is_staged, is_wide

WINDOW_BATCHES = 5
RETRY_SECONDS = 0.5
SCORED = {"scores": True, "scoring": "scikit-learn"}
#: A job with a fixed count of regions uses the direct exchange only if it has no limit.
UNLIMITED = {"max-replication": "inf"}


class Workload:
    def __init__(self, client: Client, seed: int):
        self.client = client
        self.jobs: dict[str, dict] = {}
        self.submitting = threading.Event()
        """While this is clear, the steady clients submit no job."""
        self.submitting.set()
        self._seed = seed
        self._batch_numbers = itertools.count(1)
        self._window: list[int] = []
        self._open_runs: list[str] = []
        self._stop = threading.Event()
        self._pool = ThreadPoolExecutor(64)
        self._clients: list[Future] = []

    def spawn(self, name: str, act: Callable[[Client, Random], object]) -> Future:
        future = self._pool.submit(act, replace(self.client, name=name), Random(f"{self._seed} {name}"))
        self._clients.append(future)
        return future

    def begin(self) -> None:
        """Batch 0 is never dropped, so the dataset is never empty and lookups always have ids to ask for."""
        self.persist(lambda: self.client.ingest(0))
        if is_segmented(self._seed):
            repeated_id.ingest(self.client, self.persist)

    def start(self) -> None:
        roles = [(self.ingest, 7), (self.ingest, 7), (self.analyse, 5), (self.analyse, 5), (self.read, 1.5)]
        for number, (act, mean_pause) in enumerate(roles):

            def repeat(client: Client, rng: Random, act=act, mean_pause=mean_pause) -> None:
                while not self._stop.wait(rng.uniform(0, 2 * mean_pause)):
                    act(client, rng)

            self.spawn(f"{act.__name__}-{number}", repeat)

    def stop(self) -> None:
        self._stop.set()
        self.submitting.set()
        for client in self._clients:
            client.result()

    def persist(self, send: Callable[[], Op]) -> Op:
        """Repeats a command for as long as its outcome is unknown, as a nightly script would."""
        deadline = time.monotonic() + self.client.patience_seconds
        while (op := send()).unsure and time.monotonic() < deadline:
            time.sleep(RETRY_SECONDS)
        return op

    def new_batch(self) -> int:
        return next(self._batch_numbers)

    def new_job(self, rng: Random, **options) -> str:
        name = f"{self.client.dataset}-{rng.getrandbits(24):06x}"
        regions = rng.choice([{}, *({"regions": count} for count in (2, 3, 4, 5, 8))])
        if is_wide(self._seed):
            regions = {"regions": rng.choice([6, 12, 24, 40])}
        elif is_parted(self._seed):
            regions = {"regions": rng.choice([2, 2, 3]), "parts": rng.choice([8, 16])}
        scores = rng.choice([{}, {}, {}, SCORED])
        if is_staged(self._seed):
            regions = rng.choice([{}, {"parts": 2}, {"parts": 5}]) | regions
            scores = rng.choice([scores, COMBINED])
        if is_segmented(self._seed):
            # Each segment has all the parts, so jobs that have many tasks already get two, and half the parts.
            has_many = is_wide(self._seed) or is_parted(self._seed)
            regions["segments"] = 2 if has_many else rng.choice([2, 3, 5])
            regions["parts"] = max(1, regions.get("parts", 1) // (1 + has_many))
        limit = UNLIMITED if int(name[-1], 16) % 2 else {}
        self.jobs[name] = {"k": rng.choice([1, 7, 20, 20]), **regions, **scores, **limit, **options}
        return name

    def run(self, client: Client, job: str) -> Op:
        self._open_runs.append(job)
        try:
            return self.persist(lambda: client.run(job, self.jobs[job]))
        finally:
            self._open_runs.remove(job)

    def only_open(self, *jobs: str) -> bool:
        """Whether clients wait for no job but these."""
        return set(self._open_runs) <= set(jobs)

    def ingest(self, client: Client, rng: Random) -> None:
        batch, gives_up, repeats = self.new_batch(), rng.random() < 0.2, rng.random() < 0.2
        if (client.ingest(batch) if gives_up else self.persist(lambda: client.ingest(batch))).ok:
            if repeats:
                client.ingest(batch)
            self._window.append(batch)
        if len(self._window) > WINDOW_BATCHES:
            client.drop(self._window.pop(0))

    def ingest_once(self, client: Client) -> None:
        """Of a batch that stays."""
        batch = self.new_batch()
        self.persist(lambda: client.ingest(batch))

    def ingest_and_drop(self, client: Client, _: Random) -> None:
        batch = self.new_batch()
        if self.persist(lambda: client.ingest(batch)).ok:
            client.drop(batch)

    def submit(self, client: Client, rng: Random, **options) -> None:
        if self.run(client, job := self.new_job(rng, **options)).ok:
            client.export(job)

    def submit_and_verify(self, client: Client, rng: Random) -> None:
        if self.run(client, job := self.new_job(rng, **COMBINED)).ok:
            self.persist(lambda: client.verify(job))

    def submit_repeated_id(self, client: Client, rng: Random) -> None:
        options = {"regions": rng.choice([1, 3, 5]), "segments": rng.choice([1, 2])}
        repeated_id.run(client, f"repeated-{rng.getrandbits(24):06x}", options, self.persist)

    def analyse(self, client: Client, rng: Random) -> None:
        """One job's life."""
        self.submitting.wait()
        job, delay = self.new_job(rng), rng.uniform(0.1, 1.0)
        twist = rng.choice(["cancel", "cancel", "twice", "other k", "delete", "none", "none", "none"])

        def interfere(other: Client, _: Random) -> None:
            time.sleep(delay)
            other.cancel(job) if twist == "cancel" else self.run(other, job)

        other = self.spawn(f"{twist}-{job}", interfere) if twist in ("cancel", "twice") else None
        ran = self.run(client, job)
        if other:
            other.result()
        client.export(job)
        if ran.ok and twist == "other k":
            client.run(job, {**self.jobs[job], "k": 3})
        elif ran.ok and twist == "delete":
            del self.jobs[job]
            client.delete(job)
            client.export(job)

    def read(self, client: Client, rng: Random) -> None:
        """Mostly of the newest job, which may be about to commit."""
        jobs, newest, place = list(self.jobs), rng.random() < 0.6, rng.random()
        job = jobs[-1 if newest else int(place * len(jobs))] if jobs else f"{client.dataset}-none"
        point = int(rng.choice(client.points.batch(0)[0]))
        reads = [lambda: client.export(job), lambda: client.neighbors(job, point)]
        audits = [lambda: client.verify(job)] if is_wide(self._seed) else []
        rng.choice([*reads, *reads, client.status, client.batches, *audits])()

    def settle(self) -> None:
        """With all faults healed: one more job, and every job read again, after a retry if it needs one."""

        def conclude(client: Client, job: str, rerun: bool) -> None:
            # Reading comes first, or a rerun could make good a lost result unseen.
            first = self.persist(lambda: client.export(job))
            if rerun or first.outcome != Outcome.OK:
                self.run(client, job)
                self.persist(lambda: client.export(job))
            # The checker has no formula for these scores, and `verify` computes every one again.
            if self.jobs[job].get("scoring") == COMBINED["scoring"]:
                self.persist(lambda: client.verify(job))

        rng = Random(f"{self._seed} settle")
        self.new_job(rng)
        client = replace(self.client, name="settle")
        with ThreadPoolExecutor(3) as pool:
            for done in [pool.submit(conclude, client, job, rng.random() < 0.2) for job in self.jobs]:
                done.result()
        client.batches()
        if client.points.keeps:
            for command, change in itertools.product(changing.FAILPOINTS, changing.CHANGES):
                changing.change_input_under(client, command, change, self.persist)
