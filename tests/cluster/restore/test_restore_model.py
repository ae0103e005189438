"""Two catalogs never both acknowledge: every order of start, stop, pause, lost disk, old disk and restore.

A breadth-first search over five control hosts with three members, and over four with two, the fewest on which
two catalogs can run side by side. Every decision is made by the
functions of `kestrel.cluster.etcd.cold_start`. The model supplies the world around them:

- A pause or a partition is not a state. At each of its steps, a host hears from any subset of those that are on.
- A catalog acknowledges whenever two of its voters run, which is the most that etcd and the nodes would allow.
- The operator restores at any moment, on any host, whichever others are off: the command's own checks only spare a wait.
- Spare hosts may be retired.
- Logs all end at the same place: `test_quorum.py` varies those. States that differ only in names count as one.
"""

import itertools
from collections import deque
from collections.abc import Iterator
from functools import cache
from typing import NamedTuple

import pytest
from kestrel.cluster.etcd import cold_start, fence
from kestrel.cluster.etcd.cold_start import Report

FOUNDED = 1


class Host(NamedTuple):
    #: The generations whose desired members name this host.
    member_of: tuple[int, ...] = ()
    #: On its disk.
    generation: int = 0
    is_unstarted: bool = False
    seen: int = 0
    #: In its memory.
    is_on: bool = True
    is_running: bool = False
    is_trusted: bool = False
    #: As every host has noted.
    is_retired: bool = False


class World(NamedTuple):
    hosts: tuple[Host, ...]
    #: The generation of the last restore, and the newest that has acknowledged.
    latest: int = FOUNDED
    acknowledged: int = FOUNDED
    #: The generations that have had a second voter, so that one is no longer a quorum.
    grown: frozenset[int] = frozenset([FOUNDED])
    spoiled_disks: int = 0

    @property
    def names(self) -> str:
        return "abcde"[: len(self.hosts)]

    @property
    def retired(self) -> tuple[str, ...]:
        return tuple(name for name, host in zip(self.names, self.hosts, strict=True) if host.is_retired)

    def with_host(self, index: int, **changes) -> "World":
        hosts = list(self.hosts)
        hosts[index] = hosts[index]._replace(**changes)
        return self._replace(hosts=tuple(hosts))

    def serving(self) -> set[int]:
        """The generations that have a quorum of two, and so acknowledge."""
        running = [host.generation for host in self.hosts if host.is_running]
        return {generation for generation in running if running.count(generation) >= 2}


def reports_of(world: World) -> dict[str, Report]:
    """Of the hosts that are on."""
    named = list(zip(world.names, world.hosts, strict=True))

    def report(host: Host) -> Report:
        members = tuple(name for name, each in named if host.generation in each.member_of)
        plain = Report(
            host.generation, members, bool(host.generation), (1, 1), host.is_running, host.is_trusted
        )
        return plain._replace(seen=host.seen, retired=world.retired, is_unstarted=host.is_unstarted)

    return {name: report(host) for name, host in named if host.is_on}


@cache
def step(
    names: str,
    world_grown: frozenset,
    me: str,
    host: Host,
    heard: tuple[tuple[str, Report], ...],
) -> Host:
    """What `EtcdSupervisor.step` and `watch` make of `host`, when it hears those reports."""
    reports = dict(heard)
    host = host._replace(seen=max(report.seen for report in reports.values()))
    if cold_start.is_superseded(reports[me], latest := cold_start.latest_generation(reports)):
        return Host(host.member_of, seen=host.seen, is_retired=host.is_retired)
    if host.is_running:
        return host
    running = [report for report in reports.values() if report.is_running and report.generation == latest]
    has_quorum = len(running) >= (2 if latest in world_grown else 1)
    can_refill = (
        running and len(running[0].members) == 2 and len(reports) == len(names) and not host.generation
    )
    if (has_quorum or can_refill) and latest in host.member_of:
        return host._replace(generation=latest, is_running=True)
    if not has_quorum and me in cold_start.starters(reports, names)[0]:
        is_trusted = host.is_trusted or host.is_unstarted
        return host._replace(is_running=True, is_trusted=is_trusted, is_unstarted=False)
    return host


def events(world: World, restores: int, spoiled_disks: int) -> Iterator[tuple[str, World]]:
    """Everything that can happen next."""
    reports = reports_of(world)
    for index, (me, host) in enumerate(zip(world.names, world.hosts, strict=True)):
        if not host.is_on:
            yield "start", world.with_host(index, is_on=True)
            if world.spoiled_disks < spoiled_disks:
                spoiled = world._replace(spoiled_disks=world.spoiled_disks + 1)
                spoiled = spoiled.with_host(index, is_unstarted=False)
                yield "lost disk", spoiled.with_host(index, generation=0, seen=0)
                for old in set(host.member_of) & world.grown:
                    yield "old disk", spoiled.with_host(index, generation=old, seen=old * (old > FOUNDED))
            continue
        stopped = {"is_on": False, "is_running": False, "is_trusted": False}
        yield "stop", world.with_host(index, **stopped)
        others = [item for item in reports.items() if item[0] != me]
        subsets = (each for size in range(len(others) + 1) for each in itertools.combinations(others, size))
        for after in {
            step(world.names, world.grown, me, host, ((me, reports[me]), *heard)) for heard in subsets
        } - {host}:
            yield "step", world.with_host(index, **after._asdict())
        if world.latest < FOUNDED + restores:
            yield "restore", restore(world, index, reports)


def restore(world: World, index: int, reports: dict[str, Report]) -> World:
    """The clock orders restores that know nothing of each other."""
    new = world.latest + 1
    seats = {name: Report() for name in cold_start.seats(world.names, reports)}
    members = cold_start.successors(seats | reports, world.names[index], dict.fromkeys(world.names, ""))
    hosts = tuple(
        host._replace(member_of=host.member_of + (new,) * (name in members))
        for name, host in zip(world.names, world.hosts, strict=True)
    )
    founder = Host(hosts[index].member_of, new, is_unstarted=True, seen=new)
    founder = founder._replace(is_retired=hosts[index].is_retired)
    return world._replace(hosts=hosts, latest=new).with_host(index, **founder._asdict())


def settled(world: World) -> World:
    """After every catalog that can has served. Drops what no longer matters, so that equal worlds compare equal."""
    serving = world.serving()
    hosts = (
        host._replace(
            is_trusted=host.is_trusted or (host.is_running and host.generation in serving),
        )
        for host in world.hosts
    )
    newest = max([world.acknowledged, *serving])
    grown = world.grown | serving
    return world._replace(hosts=tuple(sorted(hosts)), acknowledged=newest, grown=grown)


def explore(
    hosts: int, restores: int, spoiled_disks: int, retired: int = 0
) -> tuple[list[str] | None, set[World]]:
    """The shortest story in which a replaced catalog acknowledges, if there is one, and the worlds reached."""
    step.cache_clear()
    member = Host((FOUNDED,), generation=FOUNDED, is_running=True)
    spares = (Host(is_retired=retired > 0), Host(is_retired=retired > 1))
    first = settled(World((member,) * (hosts - 2) + spares))
    causes, queue = {first: None}, deque([first])
    while queue:
        for event, outcome in events(before := queue.popleft(), restores, spoiled_disks):
            if (world := settled(outcome)) not in causes:
                causes[world] = before, event
                if any(generation < world.acknowledged for generation in world.serving()):
                    return story_of(world, causes), set(causes)
                assert all(fence.admits(h.seen, h.generation) for h in world.hosts if h.is_running), world
                queue.append(world)
    return None, set(causes)


def story_of(world: World, causes: dict) -> list[str]:
    """The events that led to `world`. It prints the hosts after each, in no fixed order."""
    if not causes[world]:
        return []
    before, event = causes[world]
    story = [*story_of(before, causes), event]
    print(event, *({name: value for name, value in host._asdict().items() if value} for host in world.hosts))
    return story


@pytest.mark.parametrize(("hosts", "restores", "spoiled_disks"), [(5, 1, 1), (4, 2, 0), (4, 1, 3)])
def test_two_catalogs_never_both_acknowledge(hosts, restores, spoiled_disks):
    story, worlds = explore(hosts, restores, spoiled_disks)
    print(f"{len(worlds)} worlds")
    assert story is None
    # Waiting for ever would be safe too.
    assert {world.acknowledged for world in worlds} == set(range(FOUNDED, FOUNDED + restores + 1))


@pytest.mark.parametrize(("retired", "spoiled_disks"), [(1, 0), (2, 0), (1, 1), (2, 1)])
def test_a_cold_start_need_not_hear_from_retired_hosts(retired, spoiled_disks):
    story, worlds = explore(5, 1, spoiled_disks, retired)
    print(f"{len(worlds)} worlds")
    assert story is None


def test_the_model_finds_old_members_that_start_without_hearing_from_every_host(monkeypatch):
    monkeypatch.setattr(cold_start, "_cannot_be_replaced", lambda *_: True)
    assert explore(hosts=4, restores=1, spoiled_disks=2)[0]


def test_the_model_finds_a_restored_catalog_that_starts_while_the_old_one_runs(monkeypatch):
    monkeypatch.setattr(cold_start, "_first_start", lambda founder, *_: ({founder}, ""))
    assert explore(hosts=5, restores=1, spoiled_disks=0)[0]


def test_the_model_finds_that_one_silent_seat_cannot_be_excused(monkeypatch):
    """This is why one dead spare host makes a cold start wait for a person."""
    rule = cold_start._cannot_be_replaced
    monkeypatch.setattr(
        cold_start, "_cannot_be_replaced", lambda ranked, heard: len(heard) > 2 or rule(ranked, heard)
    )
    assert explore(hosts=4, restores=1, spoiled_disks=3)[0]
