"""Runs whose cluster changes its shape under load: a host is added, others go for good, and racks get their names.

The operator follows docs/install.md and docs/hosts.md. The clients keep their first cluster.toml
to the end, and so does every host that is not given another.
"""

import contextlib
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

from . import actions, schedule
from .actions import Victim
from .cluster import CONTROL_HOSTS, is_on, on_own_disks
from .machines import RACKS, SCRATCH, Host
from .nemesis import HOLD_SECONDS, Nemesis, wait_for
from .operations import Operations
from .schedule import PHASES, SLOW_PARTS, STAGE_POINTS, TARGETS, Fault, Schedule, around

FIRST_RESHAPED_SEED = 9 * 10**9
#: Only hosts beyond the control hosts may be preempted, and two of them can hold both copies of a file.
HOST_COUNT = CONTROL_HOSTS + 2
#: A host whose time runs out counts as lost, so the notice is as long as the service manager waits.
SETTINGS = {"notice_seconds": actions.STOP_SECONDS - 5}
CHANGES = ["add a host", "wave of notices", "name the racks"]
BLOWS = ["kill node", "kill host", "power loss", "pause host", "partition", "empty disk", "old disk"]


def is_reshaped(seed: int) -> bool:
    """Seeds from nine billion on begin with seven hosts in no rack, and have only the faults of this module."""
    return seed >= FIRST_RESHAPED_SEED


def draw(seed: int, lease_seconds: float, changes: list[str] = CHANGES) -> Schedule:
    """The changes in any order. In odd seeds, each comes with a blow to one host."""
    rng, one_at_a_time = Random(f"{seed} reshaping"), seed % 2 == 0
    # A region that has segments has no `home`.
    stages = [point for point in STAGE_POINTS if point not in (*SLOW_PARTS, *around("home"))]

    def fault(action: str) -> Fault:
        phase = rng.choice(["ingest", "result write", "commit", "any stage"])
        return Fault(
            action=action,
            target=rng.choice([each for each in TARGETS.get(action, [""]) if each not in schedule.MANY]),
            phase=phase,
            failpoint=rng.choice(PHASES.get(phase, stages)),
            seconds=lease_seconds + rng.randint(1, 3),
            gap=round(rng.uniform(0, 2), 1),
            seed=rng.getrandbits(32),
        )

    faults = []
    for change in rng.sample(changes, len(changes)):
        faults += [fault(change)] if one_at_a_time else [fault(change), fault(rng.choice(BLOWS))]
    return Schedule(one_at_a_time, faults, schedule.closing_fault(seed))


class Reshaper(Nemesis):
    def carry_out(self, schedule: Schedule) -> None:
        """Changes take turns, so a blow overlaps only the change that it was drawn with."""
        self._operations = Changes(self)
        count = len(schedule.faults) // len(CHANGES)
        for first in range(0, len(schedule.faults), count):
            super().carry_out(replace(schedule, faults=schedule.faults[first : first + count]))
            if not schedule.one_at_a_time:
                self.recover()

    def strike(self, fault: Fault) -> None:
        return self.operate(fault) if fault.action in CHANGES else super().strike(fault)


class Changes(Operations):
    """Each public method carries out the change of its name, while some work is held at the fault's failpoint."""

    def __init__(self, nemesis: Nemesis):
        super().__init__(nemesis)
        first = Path(self._cluster.environment["KESTREL_CLUSTER"])
        #: The operator's own file, which has every change.
        self._file = shutil.copytree(first.parent, SCRATCH / "operator") / first.name

    def add_a_host(self, fault: Fault, rng: Random) -> None:
        cluster = self._cluster
        host = Host(len(cluster.hosts) + len(cluster.gone))
        rack = f"@{host.rack}" if "\nrack = " in self._file.read_text() else ""
        self._insist("add-host", self._file.parent, f"{host.name}={host.address}{rack}")
        self._file.write_text(on_own_disks(self._file.read_text()))
        self._issue_folder(host)
        host.disk.back_up()
        with self._nemesis.holding_work(fault, [host], rng):
            cluster.start([host])
            cluster.hosts = [*cluster.hosts, host]
        self._until("the new host's nodes", partial(self._nodes_on, [host]))

    def wave_of_notices(self, fault: Fault, rng: Random) -> None:
        """All but the control hosts get notice at once, while only they hold most files. They never return."""
        nemesis, cluster = self._nemesis, self._cluster
        wave = cluster.hosts[CONTROL_HOSTS:]
        # The wave leaves some files with one copy, so no other host may lose its data until they have two.
        with nemesis.undisturbed(), contextlib.ExitStack() as leaving:
            nemesis.recover()
            self._store_a_batch_on(wave)
            with nemesis.holding_work(fault, wave, rng):
                leaving.enter_context(actions.notice(cluster, Victim(wave), rng))
            leaving.close()
            for host in wave:
                cluster.take_for_good(host)
            nemesis.recover()

    def name_the_racks(self, fault: Fault, rng: Random) -> None:
        """One or two hosts restart with the racks' names. Once no file is short of a copy, a rack is destroyed."""
        nemesis, cluster = self._nemesis, self._cluster
        text = self._file.read_text()
        for host in (*cluster.hosts, *cluster.gone):
            text = text.replace(f'name = "{host.name}"\n', f'name = "{host.name}"\nrack = "{host.rack}"\n')
        self._file.write_text(text)
        for host in rng.sample(cluster.hosts, rng.choice([1, 2])):
            self._issue_folder(host)
            with nemesis.having([host]), actions.notice(cluster, Victim([host]), rng):
                pass
            with nemesis.holding_work(fault, [host], rng):
                wait_for(self._has_racks, HOLD_SECONDS)
            self._until("the restarted host's nodes", partial(self._nodes_on, [host]))
        self._until("the racks' names", self._has_racks)
        self.lose_a_rack(replace(fault, action=schedule.LOST_RACK, target="rack"), rng)

    def _issue_folder(self, host: Host) -> None:
        """The host has the operator's file from its next start on."""
        folder = Path(tempfile.mkdtemp(dir=host.root)) / "etc"
        self._insist("issue", self._file.parent, folder, "--host", host.name)
        host.environment["KESTREL_CLUSTER"] = str(folder / self._file.name)

    def _store_a_batch_on(self, hosts: list[Host]) -> None:
        """The other hosts are drained meanwhile, which moves the older files to these too."""
        nodes = self._nodes_on([host for host in self._cluster.hosts if host not in hosts])
        with ThreadPoolExecutor(len(nodes)) as pool:
            list(pool.map(partial(self._insist, "drain"), nodes))
            self._workload.ingest_once(self._nemesis.client)
            list(pool.map(partial(self._insist, "drain", "--undo"), nodes))

    def _nodes_on(self, hosts: list[Host]) -> list[str]:
        """Those that are up."""
        nodes = self._nemesis.look()["nodes"]
        return [node["name"] for node in nodes if is_on(node, hosts) and node["state"] == "up"]

    def _has_racks(self) -> bool:
        return len(self._nemesis.look().get("racks") or ()) == RACKS
