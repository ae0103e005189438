"""Stages one fault by hand, on the simulated machines of the fault check."""

import os
import subprocess
import sys
from pathlib import Path
from random import Random

import kestrel
import pytest

from tests.cluster.conftest import Rig
from tests.conftest import Cluster as Commands
from tests.faults.campaign import REPOSITORY, SANDBOX, can_make_sandboxes
from tests.faults.cluster import Cluster, ails
from tests.faults.machines import SCRATCH, prepare_sandbox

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

    def run_until_the_last_round(self, *options: str) -> None:
        (self.failpoints.folder / "task.finish.start").write_text("sleep 1")
        (self.failpoints.folder / "task.finish.computed").write_text("always hold")
        self.commands.kestrel("run", "cards", "--job=night", "--detach", *options)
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
            code = f"import {body.__module__} as test, {__name__} as rig; "
            code += f"test.{body.__name__}.body(rig.Machines({large}))"
            environment = os.environ | {"PYTHONPATH": str(Path(body.__code__.co_filename).parent)}
            # The shell reaps orphans, and every other process ends with it.
            shell = ["bash", "-c", '"$@"; exit $?', "-", sys.executable, "-c", code]
            command = ["setpriv", "--pdeathsig=KILL", *SANDBOX, *shell]
            done = subprocess.run(
                command, cwd=REPOSITORY, env=environment, capture_output=True, text=True, check=False
            )
            assert done.returncode == 0, done.stderr

        test.body = body
        return test

    return wrap


def cut(host, others):
    addresses = ",".join(other.address for other in others)
    return host.dropping(f"ip saddr {{ {addresses} }}", f"ip daddr {{ {addresses} }}")
