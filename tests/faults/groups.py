"""Runs whose jobs take the paths of a large cluster: a second pass in groups, exact answers, and a draft of the plan."""

from dataclasses import replace
from random import Random

from . import schedule
from .schedule import LOSSES, Fault, Schedule, around
from .workload import Workload

FIRST_GROUPED_SEED = 12 * 10**9
GROUP_POINTS = around("match refine refine measure measure shrink complete answer finish")
DRAFT_POINTS = around("draft")
#: The first has four groups. The second has two, and enough regions and room for exact answers.
LAYOUTS = [
    {"regions": 5, "parts": 16, "segments": 1, "max-replication": 100},
    {"regions": 32, "parts": 8, "segments": 1, "max-replication": 1000},
]
#: A cluster drafts only if it has 32 workers. Four hosts with so many each, and one of them with twice that, have 35.
DRAFTING_HOSTS, DRAFTING_NODES_PER_HOST = 4, 7


def is_grouped(seed: int) -> bool:
    """Seeds from twelve billion on have such jobs, on the cluster of their `plain_seed` unless they draft."""
    return seed >= FIRST_GROUPED_SEED


def is_drafted(seed: int) -> bool:
    """One in ten of them has the cluster for a draft, and jobs that leave their regions to the planner."""
    return is_grouped(seed) and seed % 10 == 8


def plain_seed(seed: int) -> int:
    return seed % 1000


def draw(seed: int, lease_seconds: float) -> Schedule:
    """The faults of the plain seed. Each that has a failpoint loses a worker or the coordinator on one of those paths."""
    plan, points = (
        schedule.draw(plain_seed(seed), lease_seconds),
        DRAFT_POINTS if is_drafted(seed) else GROUP_POINTS,
    )

    def aim(fault: Fault) -> Fault:
        rng = Random(f"{seed} {fault.seed} groups")
        return replace(
            fault,
            action=rng.choice(LOSSES),
            target=rng.choice(["holder", "holder", "coordinator"]),
            phase="any stage",
            failpoint=rng.choice(points),
            seconds=lease_seconds + rng.randint(1, 3),
        )

    return replace(plan, faults=[aim(fault) if fault.failpoint else fault for fault in plan.faults])


class GroupWorkload(Workload):
    def new_job(self, rng: Random, **options: object) -> str:
        return super().new_job(rng, **options | rng.choice(LAYOUTS))


class DraftWorkload(Workload):
    def new_job(self, rng: Random, **options: object) -> str:
        name = super().new_job(rng, **options)
        self.jobs[name].pop("regions", None)
        return name
