"""Runs whose faults strike while a job is suspended: it was cancelled, or has made way for a higher one.

The job is run again while the fault lasts, or soon after. It owes all that any other job does.
"""

import time
from concurrent import futures
from dataclasses import replace
from functools import partial
from random import Random

from . import schedule
from .client import Client
from .nemesis import CATCH_SECONDS, HOLD_SECONDS, Nemesis
from .schedule import LOSSES, SLOW_PARTS, STAGES, Fault, Schedule, around

FIRST_INTERRUPTED_SEED = 8 * 10**9
#: Before the pace is measured, as the rules are chosen by it, and after.
MOMENTS = [
    around("route index search profile"),
    ["pace.before", "pace.after", *around("balance")],
    around("sketch match refine measure complete answer finish"),
]
ACTIONS = [*LOSSES, "kill host", "old disk", "partition"]


def is_interrupted(seed: int) -> bool:
    """Seeds from eight billion on, until the reshaped ones, have a racked cluster, and only the faults of this module."""
    return seed >= FIRST_INTERRUPTED_SEED


def draw(seed: int, lease_seconds: float) -> Schedule:
    """One fault for each group of `MOMENTS`, with both kinds of interruption among them."""
    rng = Random(f"{seed} interruptions")
    phases = rng.sample(["cancelled", "preempted"] * 2, len(MOMENTS))
    faults = [
        Fault(
            action=rng.choice(ACTIONS),
            target=rng.choice(["holder", "holder", "coordinator", "ray head"]),
            phase=phase,
            failpoint=rng.choice([point for point in points if point not in SLOW_PARTS]),
            seconds=lease_seconds + rng.randint(1, 3),
            gap=round(rng.uniform(0, 2), 1),
            seed=rng.getrandbits(32),
        )
        for phase, points in zip(phases, rng.sample(MOMENTS, len(MOMENTS)), strict=True)
    ]
    return replace(schedule.draw(seed, lease_seconds), faults=faults)


class Interrupter(Nemesis):
    def catch(self, fault: Fault, rng: Random) -> int | None:
        """Holds a new job at the failpoint, and has it suspended there. One that is to be cancelled preempts the others."""
        workload, is_cancelled = self.workload, fault.phase == "cancelled"
        options = {
            "regions": rng.choice([3, 5]),
            "parts": 4,
            "segments": rng.choice([1, 2]),
            **STAGES["match"],
        }
        job = workload.new_job(rng, priority="high" if is_cancelled else "normal", **options)
        run = partial(workload.spawn, f"bait-{fault.seed}", lambda client, _: self._run_and_read(client, job))
        holder = self.failpoints.catch(fault.failpoint, run, CATCH_SECONDS)
        if not is_cancelled:
            rival = partial(workload.submit, priority="high", regions=1, parts=1, segments=1)
            futures.wait([workload.spawn(f"rival-{fault.seed}", rival)], rng.uniform(1, HOLD_SECONDS))
            return holder
        cancelling = workload.spawn(f"cancel-{fault.seed}", lambda client, _: client.cancel(job))
        futures.wait([cancelling], HOLD_SECONDS)

        def resume(client: Client, own: Random) -> None:
            cancelling.result()
            time.sleep(own.uniform(0, 1.5 * fault.seconds))
            self._run_and_read(client, job)

        workload.spawn(f"resume-{fault.seed}", resume)
        return holder

    def _run_and_read(self, client: Client, job: str) -> None:
        self.workload.run(client, job)
        client.export(job)
