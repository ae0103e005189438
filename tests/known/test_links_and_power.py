"""Broken links and power cuts, on the simulated machines of the fault check."""

import os
import subprocess
import sys
import time
from pathlib import Path
from random import Random

import kestrel
import pytest

from tests.cluster.conftest import Rig
from tests.conftest import Cluster as Commands
from tests.faults.campaign import REPOSITORY, SANDBOX, can_make_sandboxes
from tests.faults.cluster import Cluster, ails
from tests.faults.machines import SCRATCH, prepare_sandbox
from tests.known.marks import known_but_not_run
from tests.known.test_replication_limit import LIMIT, flat_cloud

#: This seed gives a large cluster seven hosts, and a small one four.
SEED = 5


class Machines:
    def __init__(self, large: bool):
        prepare_sandbox()
        settings = {"lease_seconds": 10, "repair_after_seconds": 600}
        program = Path(sys.executable).with_name("kestrel")
        self.cluster = Cluster(program, SCRATCH / "logs", Random(SEED), False, large, settings)
        self.hosts, self.failpoints = self.cluster.hosts, self.cluster.failpoints
        os.environ.update(self.cluster.environment)
        self.commands = Commands(SCRATCH / "config")
        self.cluster.found()
        self.commands.wait_for(lambda status: not ails(status))
        self.client = kestrel.connect()

    def without_roles(self) -> set:
        """The hosts that neither coordinate nor are the head of Ray."""
        status = self.commands.status()
        return {*self.hosts} - {
            self.cluster.coordinator(status)[0],
            self.cluster.named(status["ray"]["head"]),
        }

    def run_until_the_last_round(self) -> None:
        (self.failpoints.folder / "task.finish.start").write_text("sleep 1")
        (self.failpoints.folder / "task.finish.computed").write_text("always hold")
        self.commands.kestrel("run", "cards", "--job=night", "--detach")
        Rig.until(lambda: self.failpoints.held("task.finish.start"))

    def finish(self) -> dict:
        self.failpoints.release_all("task.finish.computed")
        return self.client.run("cards", "night").report


def on_machines(large: bool):
    """Runs the test's body in namespaces of its own, with `Machines`."""

    def wrap(body):
        def test():
            if not can_make_sandboxes():
                pytest.skip("needs root, for namespaces")
            code = f"from tests.known.test_links_and_power import *; {body.__name__}.body(Machines({large}))"
            # The shell reaps orphans, and every other process ends with it.
            shell = ["bash", "-c", '"$@"; exit $?', "-", sys.executable, "-c", code]
            command = ["setpriv", "--pdeathsig=KILL", *SANDBOX, *shell]
            done = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, check=False)
            assert done.returncode == 0, done.stderr

        test.body = body
        return test

    return wrap


def cut(host, others):
    addresses = ",".join(other.address for other in others)
    return host.dropping(f"ip saddr {{ {addresses} }}", f"ip daddr {{ {addresses} }}")


@known_but_not_run("the coordinator's own pings decide which nodes a job may use")
@on_machines(large=True)
def test_a_coordinator_that_cannot_reach_a_files_holders_gives_way(machines):
    machines.client.ingest("cards", Rig.points(100))
    machines.client.run("cards", "calm")
    coordinator, _ = machines.cluster.coordinator(machines.commands.status())
    plain, count = machines.without_roles() - {*machines.hosts[:3]}, 0
    while not (
        pairs := [
            hosts
            for name, hosts in machines.cluster.holders().items()
            if name.startswith("batch-") and name.endswith(".parquet") and hosts <= plain
        ]
    ):
        machines.client.ingest("cards", Rig.points(100, count := count + 100))
    with cut(coordinator, pairs[0]):
        time.sleep(15)  # Until its pings have failed.
        machines.commands.kestrel("run", "cards", "--job=night", "--quiet")


@known_but_not_run("scratch files are never synced")
@on_machines(large=False)
def test_a_power_cut_leaves_a_job_under_its_limit(machines):
    machines.client.ingest("cards", flat_cloud(150_000, 8))
    machines.run_until_the_last_round()
    time.sleep(3)  # Without its recorded progress, the report would leave out the latest bytes.
    for host in machines.hosts:
        host.freeze()
    for host in machines.hosts:
        host.disk.lose_power()
        host.kill()
        host.disk.unmount()
        host.disk.mount()
        machines.cluster.before_reboot(host)
    machines.failpoints.release_all("task.finish.computed")
    machines.cluster.start(machines.hosts)
    machines.commands.wait_for(lambda status: not ails(status))
    replication = machines.finish()["replication"]
    assert replication <= LIMIT, f"the job ended at {replication:.2f}"
