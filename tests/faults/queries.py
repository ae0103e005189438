"""Runs in which every job searches its other batches for the rows of batch 0, and some do without rows of batch 1."""

import tempfile
from dataclasses import replace
from random import Random

from . import schedule
from .schedule import LOSSES, Fault, Schedule, around
from .workload import Workload

FIRST_QUERIED_SEED = 11 * 10**9
STAGE_POINTS = around("route check-query-ids query-index query-home query-remote query-merge")


def is_queried(seed: int) -> bool:
    """Seeds from eleven billion on have jobs of queries, on the cluster of their `plain_seed`."""
    return seed >= FIRST_QUERIED_SEED


def plain_seed(seed: int) -> int:
    """One that is no more than wide."""
    return seed % 2000


def draw(seed: int, lease_seconds: float) -> Schedule:
    """The faults of the plain seed. Those that were aimed at a later round strike a stage of queries instead."""
    plan = schedule.draw(plain_seed(seed), lease_seconds)
    return replace(plan, faults=[at_a_query_stage(fault, seed, lease_seconds) for fault in plan.faults])


def at_a_query_stage(fault: Fault, seed: int, lease_seconds: float) -> Fault:
    if not fault.failpoint or fault.phase in (
        "round 0",
        "ingest",
        "commit",
        "result write",
        "collection",
        "repair",
    ):
        return fault
    rng = Random(f"{seed} {fault.seed} queries")
    fault = replace(fault, phase="any stage", failpoint=rng.choice(STAGE_POINTS))
    if rng.random() < 0.5 and fault.action != "stall":
        return fault
    target, seconds = rng.choice(["holder", "holder", "coordinator"]), lease_seconds + rng.randint(1, 3)
    return replace(fault, action=rng.choice(LOSSES), target=target, seconds=seconds)


class QueryWorkload(Workload):
    def begin(self) -> None:
        """Batch 1 is never dropped either, so there is always something to search."""
        super().begin()
        self.ingest_once(self.client)
        with tempfile.NamedTemporaryFile("w", suffix=".csv", delete=False) as file:
            file.writelines(f"{each}\n" for each in self.client.points.listed_ids())
        self._without = {"without": f"id=@{file.name}"}

    def new_job(self, rng: Random, **options) -> str:
        asking = {
            "queries-batch": "b0",
            "scores": True,
            "scoring": "k-distance",
            "parts": rng.choice([1, 1, 3]),
        }
        return super().new_job(rng, **options | asking | rng.choice([{}, self._without]))

    def settle(self) -> None:
        super().settle()
        for job in list(self.jobs)[-3:]:
            self.persist(lambda job=job: self.client.verify(job))
