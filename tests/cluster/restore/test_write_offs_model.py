"""Two catalogs never both acknowledge unless a host that was written off runs: seeded stories of up to five control hosts.

Hosts stop, restart, are cut off, and get empty or old disks. The cluster grows, but each host and each command may keep
a shorter or a longer file. Members move in steps that may never be finished. An operator restores anywhere, from any
backup, and writes off only hosts that are off, which then stay off.

Every decision is made by `write_offs` and `cold_start`. The model supplies etcd, and the order in which they are called.
"""

from dataclasses import dataclass, field, replace
from random import Random

import pytest
from kestrel.cluster.etcd import cold_start, write_offs
from kestrel.cluster.etcd.cold_start import Report

from tests.known.marks import known

NAMES = "abcde"
SEEDS, EVENTS = range(200), 12
#: How stories begin, since chance alone seldom gets so far. It still picks the sizes, files, backups, disks and timing.
OPENINGS = {
    "anyhow": [],
    "a restore on each side of a cut": ["cut a", "restore a", "restore d"],
    "an old disk beside one of two members": [
        *("stop c", "restore a", "restart c", "back_up a", "isolate a", "restore b", "cross b"),
    ],
    "an empty disk beside a lone member": ["restore a", "isolate a", "restore c", "cross b"],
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
    witnessed: int = 0
    words: frozenset[str] = frozenset()


@dataclass
class Catalog:
    voters: set[str]
    wanted: set[str]


class World:
    def __init__(self, seed: int, spoiled_disks: int):
        self.rng, self.spoils_left = Random(seed), spoiled_disks
        size = self.rng.choice([2, 3, 3, 4, 4, 5])
        self.hosts = {name: Host(size, is_on=name in NAMES[:size]) for name in NAMES}
        first = NAMES[: min(size, cold_start.VOTERS)]
        for name in first:
            self.hosts[name] = Host(size, Report(1, first, True), is_running=True, is_trusted=True)
        self.catalogs = {1: Catalog({*first}, {*first})}
        self.backups, self.copies = [first], [(name, host.disk) for name, host in self.hosts.items()]
        self.gone, self.newest, self.story = set(), 1, []

    def beside(self, me: str) -> list[str]:
        return [name for name, host in self.hosts.items() if host.is_on and host.side == self.hosts[me].side]

    def ask(self, me: str, file: int) -> dict[str, Report]:
        def report(host: Host) -> Report:
            memory = {"is_running": host.is_running, "is_trusted": host.is_trusted, "written_off": host.words}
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
            if len(self.voting(me, generation)) >= max(write_offs.VOTERS_MIN, len(catalog.voters) // 2 + 1)
        }

    def supervise(self, me: str) -> None:
        host = self.hosts[me]
        reports = self.ask(me, host.file)
        host.witnessed = max(
            [host.witnessed, *(r.generation for r in reports.values() if r.without is not None)]
        )
        host.words -= reports.keys()
        host.disk = host.disk._replace(seen=max(report.seen for report in reports.values()))
        if cold_start.is_superseded(host.disk, latest := cold_start.latest_generation(reports)):
            host.disk, host.is_running, host.is_trusted = Report(seen=host.disk.seen), False, False
        elif self.quorum(me)[0] == latest > 0:
            self.join(me, latest)
        elif me in cold_start.starters(reports, NAMES[: host.file])[0]:
            host.is_trusted |= host.disk.without is not None
            host.disk, host.is_running = host.disk._replace(without=None), True

    def join(self, me: str, generation: int) -> None:
        host, catalog, voting = self.hosts[me], self.catalogs[generation], self.quorum(me)[1]
        if me not in catalog.voters:
            if me not in catalog.wanted or voting != catalog.voters or len(voting) >= cold_start.VOTERS:
                return
            if generation > 1 and len(voting) < write_offs.VOTERS_MIN and self.is_hindered(me, generation):
                return
            catalog.voters.add(me)
        for name in (me, *voting):
            roster, each = sorted(catalog.voters | catalog.wanted), self.hosts[name]
            each.disk = Report(generation, roster, True, seen=generation * (generation > 1))
        host.is_running = host.is_trusted = True

    def is_hindered(self, me: str, generation: int) -> bool:
        host = self.hosts[me]
        needed = write_offs.needed_by_a_second_voter(NAMES[: host.file], self.ask(me, host.file))
        return host.witnessed != generation and bool(needed)

    def restore(self, me: str) -> None:
        file = max(self.rng.choice([2, 3, 4, 5, *[self.hosts[me].file] * 6]), NAMES.index(me) + 1)
        reports, saved = self.ask(me, file), self.rng.choice(self.backups)
        off = [name for name in NAMES[:file] if name not in reports]
        rosters = [saved, *(report.members for report in reports.values())]
        known = {*NAMES[:file]}.union(*rosters, *(report.hosts for report in reports.values()))
        members = cold_start.successors(reports, me, NAMES[:file], off, {})
        left_out = write_offs.left_out(known, reports, reports[me].hosts)
        if write_offs.still_needed(left_out, reports, [known, *rosters]) or not self.are_known(me, members):
            return
        self.catalogs[new := max(self.catalogs) + 1] = Catalog({me}, {*members})
        self.hosts[me].disk = Report(new, sorted(members), True, seen=new, without=off)
        self.hosts[me].is_running = self.hosts[me].is_trusted = False
        self.story.append(f"generation {new} is to have {members}")

    def are_known(self, me: str, names) -> bool:
        return all({*names} <= {*NAMES[: self.hosts[name].file]} for name in self.beside(me))

    def write_off(self, me: str) -> None:
        off = {name for name in NAMES[: self.hosts[me].file] if not self.hosts[name].is_on}
        self.gone |= off
        for name in self.beside(me):
            self.hosts[name].words |= off

    def want(self, me: str) -> None:
        """The first step of `etcd replace` or `etcd add`."""
        generation, voting = self.quorum(me)
        if generation and me not in (catalog := self.catalogs[generation]).wanted and self.are_known(me, me):
            staying = self.rng.sample(sorted(catalog.wanted), min(2, len(catalog.wanted)))
            catalog.wanted = {*staying, me} if voting.issuperset(staying) else catalog.wanted

    def remove(self, me: str) -> None:
        """The second."""
        if (generation := self.quorum(me)[0]) and len(self.catalogs[generation].voters) >= cold_start.VOTERS:
            catalog = self.catalogs[generation]
            catalog.voters -= {min(catalog.voters - catalog.wanted, default="")}

    def back_up(self, me: str) -> None:
        self.copies += [(name, host.disk) for name, host in self.hosts.items() if host.disk.without is None]
        if generation := self.quorum(me)[0]:
            self.backups.append(sorted(self.catalogs[generation].wanted))

    def stop(self, me: str) -> None:
        disk = (host := self.hosts[me]).disk
        self.hosts[me] = Host(host.file, cold_start.as_reported(disk, disk.generation), host.side, False)

    def restart(self, me: str) -> None:
        if me not in self.gone:
            self.stop(me)
            file = max(self.hosts[me].file, NAMES.index(me) + 1, self.rng.randint(0, len(NAMES)))
            self.hosts[me] = replace(self.hosts[me], file=file, is_on=True)

    def spoil(self, me: str) -> None:
        if self.spoils_left:
            self.spoils_left -= 1
            self.restart(me)
            old = [disk for name, disk in self.copies if name == me]
            self.hosts[me].disk = self.rng.choice([Report(), old[-1], self.rng.choice(old)])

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
        where_on = [self.restore] * 5 + [self.want] * 2 + [self.remove, self.back_up, self.write_off]
        events = [(getattr(self, name), me) for name, me in map(str.split, opening)]
        while len(events) < EVENTS:
            events.append((self.rng.choice(anywhere + where_on), self.rng.choice(NAMES)))
        for event, me in events:
            if event in anywhere or self.hosts[me].is_on:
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
    """Unless the operator has written off a voter of the newer."""
    world.newest = max([world.newest, *(serving := world.acknowledging())])
    is_given_up = world.gone & world.catalogs[world.newest].voters
    return not is_given_up and any(generation < world.newest for generation in serving)


def first_story(is_broken, spoiled_disks: int, openings=OPENINGS) -> list[str] | None:
    for name in openings:
        for world in (World(seed, spoiled_disks) for seed in SEEDS):
            if world.run(OPENINGS[name], is_broken):
                return world.story
    return None


def test_two_catalogs_never_acknowledge_at_once_whatever_the_disks_forget():
    assert first_story(has_two_at_once, spoiled_disks=EVENTS) is None


def test_no_catalog_acknowledges_after_a_newer_one_although_a_disk_forgets():
    assert first_story(has_an_older_after_a_newer, spoiled_disks=1) is None


def test_catalogs_are_restored_beside_hosts_that_were_written_off_and_beside_others():
    """Refusing every restore would be safe too."""
    assert first_story(lambda world: world.acknowledging() - {1} and len(world.gone) > 1, 0)
    assert first_story(lambda world: world.acknowledging() - {1, 2} and not world.gone, 0)


@pytest.mark.parametrize(
    ("opening", "waived"),
    [
        ("a restore on each side of a cut", 2),
        ("an old disk beside one of two members", 1),
    ],
)
def test_the_model_finds_a_restore_that_leaves_out_too_many(monkeypatch, opening, waived):
    rule = write_offs.still_needed

    def weakened(silent, reports, rosters):
        return [] if len(silent) == waived else rule(silent, reports, rosters)

    monkeypatch.setattr(write_offs, "still_needed", weakened)
    assert first_story(has_an_older_after_a_newer, 1, [opening])


def test_the_model_finds_a_second_voter_that_has_forgotten_a_later_restore(monkeypatch):
    monkeypatch.setattr(write_offs, "needed_by_a_second_voter", lambda *_: [])
    assert first_story(has_an_older_after_a_newer, 1, ["an empty disk beside a lone member"])


@known("no disk that the members reach remembers the newer catalog")
def test_no_catalog_acknowledges_after_a_newer_one_although_two_disks_forget():
    world = World(seed=0, spoiled_disks=0)
    old = Report(1, "abc", True)
    world.hosts = {name: Host(3, old, is_on=name in "abc") for name in NAMES}
    world.catalogs = {1: Catalog({*"abc"}, {*"abc"})}

    def settle() -> bool:
        for me in "abc" * 4:
            if world.hosts[me].is_on:
                world.supervise(me)
        return has_an_older_after_a_newer(world)

    world.backups = ["abc"]
    world.stop("c"), world.restore("a"), settle()
    if world.acknowledging() == {2}:
        world.hosts |= {name: Host(3, old) for name in "abc"}
    assert not settle()
