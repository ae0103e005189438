"""One seeded run, from empty hosts to a recorded history."""

import time
from collections.abc import Callable
from pathlib import Path
from random import Random

from . import groups, interruptions, queries, reshaping, schedule, successions
from .client import Client
from .cluster import IMPATIENT_WITH_DISKS, LEASE_SECONDS, Cluster, Stuck
from .history import History
from .machines import prepare_sandbox
from .nemesis import Nemesis
from .points import Points
from .workload import Workload

PATIENCE_SECONDS = 180
"""A command that takes longer has hung: a long absence lasts less than half of this, and no job a fiftieth."""
PART_SECONDS = 0.3


def family_of(seed: int) -> tuple[Callable[[int, float], schedule.Schedule], type[Nemesis]]:
    """What draws the seed's faults, and what carries them out."""
    if groups.is_grouped(seed):
        return groups.draw, Nemesis
    if queries.is_queried(seed):
        return queries.draw, Nemesis
    if successions.has_successions(seed):
        return successions.draw, successions.SuccessionNemesis
    if reshaping.is_reshaped(seed):
        return reshaping.draw, reshaping.Reshaper
    if interruptions.is_interrupted(seed):
        return interruptions.draw, interruptions.Interrupter
    return schedule.draw, Nemesis


def make_cluster(seed: int, kestrel: Path, logs: Path, rng: Random, is_drafted: bool = False) -> Cluster:
    if is_drafted:
        size = {"host_count": groups.DRAFTING_HOSTS, "nodes_per_host": groups.DRAFTING_NODES_PER_HOST}
        return Cluster(kestrel, logs, rng, wide=False, large=False, settings={}, **size)
    if reshaping.is_reshaped(seed):
        return Cluster(
            kestrel,
            logs,
            rng,
            wide=False,
            large=False,
            settings=reshaping.SETTINGS,
            host_count=reshaping.HOST_COUNT,
        )
    is_wide = schedule.is_wide(seed) or (schedule.is_ailing(seed) and not schedule.is_scouted(seed))
    settings = IMPATIENT_WITH_DISKS if schedule.is_ailing(seed) else {}
    settings = settings | ({"copies": 3} if schedule.has_three_copies(seed) else {})
    return Cluster(kestrel, logs, rng, is_wide, schedule.is_large(seed), settings, schedule.is_racked(seed))


def run_in_sandbox(seed: int, kestrel: Path, folder: Path) -> None:
    draw, make_nemesis = family_of(seed)
    plan, rng = draw(seed, LEASE_SECONDS), Random(seed)
    data_seed, make_workload = seed, Workload
    if groups.is_grouped(seed):
        make_workload = groups.DraftWorkload if groups.is_drafted(seed) else groups.GroupWorkload
        seed = groups.plain_seed(seed)
    elif queries.is_queried(seed):
        seed, make_workload = queries.plain_seed(seed), queries.QueryWorkload
    points = Points(
        data_seed,
        dim=rng.choice([3, 8, 24, 24]),
        batch_points=500,
        id_type="uint64" if seed % 3 else "int64",
        keeps=schedule.keeps_columns(seed),
    )
    history = History(folder)
    faults = [vars(fault) for fault in (*plan.faults, plan.closing)]
    history.note("setup", points=vars(points), one_at_a_time=plan.one_at_a_time, faults=faults)

    prepare_sandbox()
    cluster = make_cluster(seed, kestrel, folder / "logs", rng, groups.is_drafted(data_seed))
    workload = make_workload(
        Client("first", kestrel, cluster.environment, "d", points, history, PATIENCE_SECONDS), seed
    )
    nemesis = make_nemesis(cluster, workload, schedule.is_lagging(seed))
    try:
        cluster.found()
        nemesis.recover()
        workload.begin()
        workload.submit(workload.client, rng, regions=8)  # so that every disk has something to lose
        for host in cluster.hosts:
            host.disk.back_up()
        for point in schedule.SLOW_PARTS if schedule.is_parted(seed) else []:
            cluster.failpoints.slow_down(point, PART_SECONDS)
        workload.start()
        nemesis.carry_out(plan)
        if not plan.one_at_a_time:
            nemesis.recover()
        nemesis.replace_disks(plan.closing)
        workload.stop()
        nemesis.recover()
        nemesis.destroy_a_host(rng)
        history.note("healed")
        workload.settle()
    except Stuck:
        pass  # it is in the history
    finally:
        for host in cluster.hosts:
            cluster.keep_logs(host)


def run_against(client: Client, seconds: float, one_at_a_time: bool) -> None:
    """The same clients on a cluster that someone else runs, and breaks, and heals within `seconds`."""
    client.history.note("setup", points=vars(client.points), one_at_a_time=one_at_a_time)
    workload = Workload(client, client.points.seed)
    workload.begin()
    workload.start()
    time.sleep(seconds)
    workload.stop()
    client.history.note("healed")
    workload.settle()
