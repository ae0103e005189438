"""No catalog acknowledges after a newer one while one seat remembers: seeded stories of up to five control hosts.

Hosts stop, restart with any file, are cut off, and get empty or old disks. A stand-in is an empty disk, and the machine
that it replaced returns as an old one. The cluster grows, but each host and each command may keep a shorter or a longer
file. Hosts are drained and taken back, and members move in steps that may never be finished. An operator restores
anywhere, from any backup.

Every decision is made by `cold_start`. The model supplies etcd, and the order in which the functions are called.
"""

from copy import deepcopy
from dataclasses import dataclass, field, replace
from random import Random

import pytest
from kestrel.cluster.etcd import cold_start
from kestrel.cluster.etcd.cold_start import Report

from tests.known.marks import known

NAMES = "abcde"
SEEDS, EVENTS = range(120), 16
#: How stories begin, since chance alone seldom gets so far. It still picks the sizes, files, backups, disks and timing.
OPENINGS = {
    "anyhow": [],
    "a restore on each side of a cut": ["cut a", "restore a", "restore d"],
    "replaced machines return": [
        *(
            "stand_in a",
            "stand_in b",
            "restore c",
            "stop a",
            "stop b",
            "isolate c",
            "come_back a",
            "come_back b",
        ),
    ],
    "an old disk beside a former member": [
        *("stop c", "restore a", "restart c", "back_up a", "isolate a", "restore b", "cross b"),
    ],
    "retired spares": [
        "stop d",
        "stop e",
        "drain d",
        "drain e",
        "part d",
        "restart d",
        "restart e",
        "restore d",
    ],
    "drained members": ["drain a", "drain b", "drain c", "part d", "restore d"],
    "spares that are taken back": [
        *(
            "drain d",
            "drain e",
            "back_up a",
            "undrain d",
            "undrain e",
            "want d",
            "remove a",
            "want e",
            "remove a",
        ),
        *("part d", "spoil a", "spoil b", "restore a"),
    ],
    "members on added hosts": [
        *("grow a", "want d", "remove a", "want e", "remove a", "part d", "rebuild a", "restore a"),
    ],
    "a cluster that grows on each side": [
        *("isolate a", "restore a", "restore b", "cross d", "restart a", "want d", "restart e", "want e"),
    ],
}


@dataclass
class Host:
    #: How many hosts the file has that its supervisor read.
    file: int
    disk: Report = field(default_factory=Report)
    side: int = 0
    is_on: bool = True
    is_running: bool = False
    is_trusted: bool = False


@dataclass
class Catalog:
    voters: set[str]
    wanted: set[str]
    drained: set[str] = field(default_factory=set)


class World:
    def __init__(self, seed: int, spoiled_disks: int, drains: bool = True):
        self.rng, self.spoils_left, self.drains = Random(seed), spoiled_disks, drains
        self.founded = size = self.rng.choice([2, 3, 3, 4, 4, 5, 5])
        #: The founding hosts whose disks have forgotten nothing, and that were never retired.
        self.faithful = {*NAMES[:size]}
        self.hosts = {name: Host(size, is_on=name in NAMES[:size]) for name in NAMES}
        first = NAMES[: min(size, cold_start.VOTERS)]
        for name in first:
            self.hosts[name] = Host(size, Report(1, first, True), is_running=True, is_trusted=True)
        self.catalogs = {1: Catalog({*first}, {*first})}
        self.backups, self.copies = (
            [Catalog({*first}, {*first})],
            [(name, host.disk) for name, host in self.hosts.items()],
        )
        self.newest, self.story = 1, []

    def beside(self, me: str) -> list[str]:
        return [name for name, host in self.hosts.items() if host.is_on and host.side == self.hosts[me].side]

    def ask(self, me: str, file: int) -> dict[str, Report]:
        def report(host: Host) -> Report:
            memory = {"is_running": host.is_running, "is_trusted": host.is_trusted}
            return host.disk._replace(hosts=NAMES[: host.file], **memory)

        return {name: report(self.hosts[name]) for name in self.beside(me) if name in NAMES[:file]}

    def quorum(self, me: str) -> tuple[int, set[str]]:
        """The newest generation that has a quorum on this side, and its voters there."""
        for generation, catalog in reversed(self.catalogs.items()):
            voting = self.voting(me, generation)
            if 2 * len(voting) > len(catalog.voters):
                return generation, voting
        return 0, set()

    def voting(self, me: str, generation: int) -> set[str]:
        there = self.catalogs[generation].voters.intersection(self.beside(me))
        return {n for n in there if self.hosts[n].is_running and self.hosts[n].disk.generation == generation}

    def acknowledging(self) -> set[int]:
        return {
            generation
            for generation, catalog in self.catalogs.items()
            for me in catalog.voters
            if len(self.voting(me, generation)) >= max(2, len(catalog.voters) // 2 + 1)
        }

    def supervise(self, me: str) -> None:
        host = self.hosts[me]
        reports = self.ask(me, host.file)
        host.disk = host.disk._replace(seen=max(report.seen for report in reports.values()))
        if cold_start.is_superseded(host.disk, latest := cold_start.latest_generation(reports)):
            host.disk, host.is_running, host.is_trusted = (
                Report(seen=host.disk.seen, retired=host.disk.retired),
                False,
                False,
            )
        elif self.quorum(me)[0] == latest > 0:
            silent = {*(host.disk.retired or ())} - reports.keys()
            catalog = self.catalogs[latest]
            retired = cold_start.retired(catalog.drained | silent, catalog.voters | catalog.wanted)
            host.disk, self.faithful = host.disk._replace(retired=retired), self.faithful - {*retired}
            self.join(me, latest)
        elif me in cold_start.starters(reports, NAMES[: host.file])[0]:
            host.is_trusted |= host.disk.is_unstarted
            host.disk, host.is_running = host.disk._replace(is_unstarted=False), True

    def join(self, me: str, generation: int) -> None:
        host, catalog, voting = self.hosts[me], self.catalogs[generation], self.quorum(me)[1]
        if me not in catalog.voters:
            if me not in catalog.wanted or voting != catalog.voters or len(voting) >= cold_start.VOTERS:
                return
            catalog.voters.add(me)
        for name in (me, *voting):
            roster, each = sorted(catalog.voters | catalog.wanted), self.hosts[name]
            each.disk = Report(
                generation, roster, True, seen=generation * (generation > 1), retired=each.disk.retired
            )
        host.is_running = host.is_trusted = True

    def restore(self, me: str) -> None:
        file = max(self.rng.choice([2, 3, 4, 5, *[self.hosts[me].file] * 6]), NAMES.index(me) + 1)
        reports, saved = self.ask(me, file), self.rng.choice(self.backups)
        known = {*NAMES[:file], *saved.wanted}.union(*({*r.members, *r.hosts} for r in reports.values()))
        for name in cold_start.seats(known, reports, saved.wanted):
            if name not in reports or (name not in reports[me].hosts and reports[name].generation):
                return
        members = cold_start.successors(reports, me, dict.fromkeys(NAMES, ""), NAMES[self.founded :])
        if not self.are_known(me, members):
            return
        self.catalogs[new := max(self.catalogs) + 1] = Catalog({me}, {*members}, {*saved.drained})
        retired = self.hosts[me].disk.retired
        self.hosts[me].disk = Report(new, sorted(members), True, seen=new, is_unstarted=True, retired=retired)
        self.hosts[me].is_running = self.hosts[me].is_trusted = False
        self.story.append(f"generation {new} is to have {members}")

    def are_known(self, me: str, names) -> bool:
        return all({*names} <= {*NAMES[: self.hosts[name].file]} for name in self.beside(me))

    def drain(self, me: str) -> None:
        """From any side that has a catalog, whether or not the host is on."""
        if self.drains and (generation := max(self.acknowledging(), default=0)):
            self.catalogs[generation].drained.add(me)

    def undrain(self, me: str) -> None:
        for generation in self.acknowledging():
            self.catalogs[generation].drained.discard(me)

    def want(self, me: str) -> None:
        """The first step of `etcd replace` or `etcd add`."""
        generation, voting = self.quorum(me)
        if generation and me not in (catalog := self.catalogs[generation]).wanted and self.are_known(me, me):
            staying = self.rng.sample(sorted(catalog.wanted), min(2, len(catalog.wanted)))
            together = [*staying, me, *(catalog.voters if len(catalog.voters) < cold_start.VOTERS else ())]
            if voting.issuperset(staying) and cold_start.may_be_members(together, NAMES[self.founded :]):
                catalog.wanted = {*staying, me}

    def remove(self, me: str) -> None:
        """The second."""
        if (generation := self.quorum(me)[0]) and len(self.catalogs[generation].voters) >= cold_start.VOTERS:
            catalog = self.catalogs[generation]
            catalog.voters -= {min(catalog.voters - catalog.wanted, default="")}

    def back_up(self, me: str) -> None:
        self.copies += [(name, host.disk) for name, host in self.hosts.items()]
        if generation := self.quorum(me)[0]:
            self.backups.append(deepcopy(self.catalogs[generation]))

    def stop(self, me: str) -> None:
        self.hosts[me] = replace(self.hosts[me], is_on=False, is_running=False, is_trusted=False)

    def restart(self, me: str) -> None:
        self.stop(me)
        least = max(self.founded, NAMES.index(me) + 1)
        file = self.rng.choice([self.rng.randint(least, len(NAMES)), *[max(least, self.hosts[me].file)] * 2])
        self.hosts[me] = replace(self.hosts[me], file=file, is_on=True)

    def grow(self, _: str) -> None:
        for name, host in self.hosts.items():
            self.hosts[name] = replace(host, file=len(NAMES), is_on=True)

    def change_disk(self, me: str, disk: Report) -> None:
        if self.spoils_left:
            self.spoils_left -= 1
            self.faithful.discard(me)
            self.restart(me)
            self.hosts[me].disk = disk

    def spoil(self, me: str) -> None:
        old = [disk for name, disk in self.copies if name == me]
        self.change_disk(me, self.rng.choice([Report(), old[-1], self.rng.choice(old)]))

    def stand_in(self, me: str) -> None:
        self.copies.append((me, self.hosts[me].disk))
        self.change_disk(me, Report())

    def come_back(self, me: str) -> None:
        self.change_disk(me, [disk for name, disk in self.copies if name == me][-1])

    def rebuild(self, _: str) -> None:
        """The founding hosts all get empty disks, and the first file."""
        for name in NAMES[: self.founded]:
            self.change_disk(name, Report())
            self.hosts[name].file = self.founded

    def part(self, me: str) -> None:
        for name, host in self.hosts.items():
            host.side = int(name >= me)

    def cut(self, _: str) -> None:
        for host in self.hosts.values():
            host.side = self.rng.randrange(2)

    def isolate(self, me: str) -> None:
        for name, host in self.hosts.items():
            host.side = int(name == me)

    def cross(self, me: str) -> None:
        """It comes back on the other side, perhaps with another disk."""
        self.restart(me)
        self.hosts[me].side ^= 1
        self.spoil(me)

    def heal(self, _: str) -> None:
        self.isolate("")

    def run(self, opening: list[str], is_broken) -> bool:
        """Whether `is_broken` ever holds of this world. The supervisors act for a while, or until they have done all."""
        anywhere = [self.restart, self.cut, self.isolate, self.cross] * 2 + [self.heal, self.stop, self.spoil]
        anywhere += [self.stand_in, self.come_back, self.part, self.drain, self.undrain]
        where_on = [self.restore] * 5 + [self.want] * 2 + [self.remove, self.back_up]
        events = [(getattr(self, name), me) for name, me in map(str.split, opening)]
        while len(events) < EVENTS:
            events.append((self.rng.choice(anywhere + where_on), self.rng.choice(NAMES)))
        for event, me in events:
            if event not in where_on or self.hosts[me].is_on:
                self.story.append(f"{event.__name__} {me}, beside {''.join(self.beside(me))}")
                event(me)
            for _ in range(self.rng.choice([1, 2, 4])):
                before = [replace(host) for host in self.hosts.values()]
                for me in self.rng.sample(NAMES, len(NAMES)):
                    if self.hosts[me].is_on:
                        self.supervise(me)
                if is_broken(self):
                    return True
                if before == list(self.hosts.values()):
                    break
        return False


def has_two_at_once(world: World) -> bool:
    return len(world.acknowledging()) > 1


def has_an_older_after_a_newer(world: World) -> bool:
    world.newest = max([world.newest, *(serving := world.acknowledging())])
    return any(generation < world.newest for generation in serving)


def has_one_although_a_seat_remembers(world: World) -> bool:
    return has_an_older_after_a_newer(world) and bool(world.faithful)


def first_story(is_broken, spoiled_disks: int, openings=OPENINGS, drains=True) -> list[str] | None:
    for name in openings:
        for world in (World(seed, spoiled_disks, drains) for seed in SEEDS):
            if world.run(OPENINGS[name], is_broken):
                return world.story
    return None


def test_two_catalogs_never_acknowledge_at_once_whatever_the_disks_forget():
    assert first_story(has_two_at_once, spoiled_disks=99, drains=False) is None


def test_nor_whichever_hosts_are_drained_although_two_disks_forget():
    assert first_story(has_two_at_once, spoiled_disks=2) is None


def test_no_catalog_acknowledges_after_a_newer_one_although_a_disk_forgets():
    assert first_story(has_an_older_after_a_newer, spoiled_disks=1) is None


def test_no_catalog_acknowledges_after_a_newer_one_while_one_seat_remembers():
    assert first_story(has_one_although_a_seat_remembers, spoiled_disks=99) is None


def test_catalogs_are_restored_again_and_again_and_beside_retired_hosts_that_are_off():
    """Refusing every restore would be safe too."""

    def goes_without_one(world: World) -> bool:
        unaware = [world.hosts[name].disk.seen == 0 for name in NAMES[: world.founded]]
        return bool(world.acknowledging() - {1}) and any(unaware)

    assert first_story(lambda world: world.acknowledging() - {1, 2}, 0)
    assert first_story(goes_without_one, 0)


def test_the_model_finds_one_silent_seat_that_is_excused(monkeypatch):
    rule = cold_start.seats

    def weakened(hosts, reports, members=()):
        return [*reports] if len({*hosts} - {*reports}) == 1 else rule(hosts, reports, members)

    monkeypatch.setattr(cold_start, "seats", weakened)
    assert first_story(has_one_although_a_seat_remembers, 99)


def test_the_model_finds_a_retirement_that_one_note_decides(monkeypatch):
    def weakened(hosts, reports, members=()):
        retired = {name for report in reports.values() for name in report.retired or ()}
        return [host for host in hosts if host in reports or host not in retired]

    monkeypatch.setattr(cold_start, "seats", weakened)
    assert first_story(has_one_although_a_seat_remembers, 99, ["spares that are taken back"])


def test_the_model_finds_members_that_are_noted_as_retired(monkeypatch):
    """The backup's members would stop that restore too."""
    rule = cold_start.seats
    monkeypatch.setattr(cold_start, "seats", lambda hosts, reports, _=(): rule(hosts, reports))
    monkeypatch.setattr(cold_start, "retired", lambda drained, _: sorted(drained))
    assert first_story(has_two_at_once, 0, ["drained members"])


def test_the_model_finds_a_majority_on_added_hosts(monkeypatch):
    monkeypatch.setattr(cold_start, "may_be_members", lambda *_: True)
    assert first_story(has_two_at_once, 99, ["members on added hosts"], drains=False)


@pytest.mark.parametrize(
    "forgetful", ["ab", pytest.param("abc", marks=known("no seat remembers the restore"))]
)
def test_no_catalog_acknowledges_after_a_newer_one_although_disks_forget(forgetful):
    world = World(seed=0, spoiled_disks=0)
    old = Report(1, "abc", True)
    world.hosts = {name: Host(3, old, is_on=name in "abc") for name in NAMES}
    world.catalogs = {1: Catalog({*"abc"}, {*"abc"})}
    world.founded, world.backups = 3, [deepcopy(world.catalogs[1])]

    def settle() -> bool:
        for me in "abc" * 4:
            world.supervise(me)
        return has_an_older_after_a_newer(world)

    world.restore("a"), settle()
    assert world.acknowledging() == {2}
    world.hosts |= {name: Host(3, old, side=1) for name in forgetful}
    assert not settle()


@pytest.mark.parametrize(
    "backed_up",
    ["bde", pytest.param("abc", marks=known("nothing that the restore reaches knows of the move"))],
)
def test_one_outdated_note_beside_two_stand_ins_retires_no_member(backed_up):
    """`a` was off while the drains of `d` and `e` were undone, and members moved there."""
    world = World(seed=0, spoiled_disks=0)
    world.hosts = {"a": Host(5, Report(1, "abc", True, retired="de")), "b": Host(5), "c": Host(5)}
    world.hosts |= {name: Host(5, Report(1, "bde", True), side=1, is_running=True) for name in "de"}
    world.catalogs = {1: Catalog({*"bde"}, {*"bde"})}
    world.founded, world.backups = 5, [Catalog({*backed_up}, {*backed_up})]
    world.restore("a")
    for me in "abc" * 4:
        world.supervise(me)
    assert world.acknowledging() == {1}
