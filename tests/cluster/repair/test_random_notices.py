"""Two hosts get notice at random moments of a restore, an ingest or a commit, and lose their disks as soon as they end.

Each may be starting, or its node may have crashed. Every acknowledged file must then be on a host that stayed.
`KESTREL_NOTICE_SEEDS=0..100` draws more.
"""

import os
import random
import signal
import subprocess
import time
from functools import partial
from pathlib import Path

import pytest
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.disk import Disk, State
from kestrel.cluster.processes import ProcessRegistry
from kestrel.core.system import Process

from tests.cluster.conftest import PATIENCE_SECONDS
from tests.cluster.etcd.test_etcd_members import crash

SEEDS = range(*map(int, os.environ.get("KESTREL_NOTICE_SEEDS", "0..3").split("..")))
EVENTS = ["restore", "commit", "ingest"]
STATES = ["running", "node crashed", "starting"]
#: The others are the control hosts.
LEAVING = {"node5": "host5", "node6": "host6"}
ROWS = 7 * 1100


@pytest.fixture(scope="module")
def rig(start_module_rig):
    """Repair never steps in, and no notice runs out."""
    return start_module_rig(7, notice_seconds=3600, repair_after_seconds=3600, maintenance_seconds=1)


def ingest_until_only_those_two_hold_a_file(rig, dataset: str) -> list[str]:
    folders = []
    while not any({*nodes} == {*LEAVING} for folder in folders[-1:] for nodes in rig.listed(folder).values()):
        folders.append(rig.client.ingest(dataset, rig.points(ROWS, ROWS * len(folders))).folder)
    return folders


def start_again(rig, host: str):
    """Returns the supervisor as soon as Kestrel's first line has run, from when SIGTERM is held back or caught."""
    crash(rig.cluster, host)
    supervisor = rig.cluster.popen("host", "--name", host, stdout=None, stderr=None)
    rig.cluster.children.append(supervisor)

    def takes_notice() -> bool:
        status = Path(f"/proc/{supervisor.pid}/status").read_text().splitlines()
        masks = (int(line.split()[1], 16) for line in status if line.startswith(("SigBlk", "SigCgt")))
        return any(mask >> (signal.SIGTERM - 1) & 1 for mask in masks)

    rig.until(takes_notice)
    return Process.of(supervisor.pid)


def begin(rig, event: str, name: str) -> tuple[subprocess.Popen, Path | None]:
    """Returns the command, and the failpoint that holds it just before its transaction."""
    if event == "restore":
        return rig.cluster.popen("restore", rig.folder / f"{name}.backup", "--overwrite"), None
    rig.arm(point := "commit.after_last_look" if event == "commit" else "ingest.before_record")
    if event == "commit":
        command = rig.cluster.popen("run", name, "--job", name, "--regions=21", "--max-replication=100")
    else:
        command = rig.cluster.popen("ingest", f"late{name}", rig.parquet(ROWS), "--batch=late")
    return command, rig.caught(point)


@pytest.mark.parametrize("seed", SEEDS)
def test_no_acknowledged_file_leaves_with_hosts_that_had_notice(rig, seed):
    rng, name, event = random.Random(seed), f"seed{seed}", EVENTS[seed % len(EVENTS)]
    rig.cluster.up()
    rig.kestrel("backup", rig.folder / f"{name}.backup")
    folders = ingest_until_only_those_two_hold_a_file(rig, name)
    files = [(folder, file) for folder in folders for file in catalog.locate(rig.etcd, folder)]
    states = {node: rng.choice(STATES) for node in LEAVING}
    command, held = begin(rig, event, name)
    supervisors = {}
    for node, host in LEAVING.items():
        registry = ProcessRegistry(rig.config, host)
        if states[node] == "node crashed":
            registry.kill(node)
        supervisors[host] = (
            start_again(rig, host) if states[node] == "starting" else registry.find("supervisor")
        )
    steps = [partial(each.signal, signal.SIGTERM, alone=True) for each in supervisors.values()]
    steps += [partial(held.unlink, missing_ok=True)] if held else []
    for step in rng.sample(steps, len(steps)):
        time.sleep(rng.choice([0, 0.1, 0.5, 2]) * rng.random())  # Any timing must do.
        step()
    assert all(supervisor.wait(PATIENCE_SECONDS) for supervisor in supervisors.values()), states
    for node in LEAVING:
        rig.cluster.wipe(node)

    _, said = command.communicate(timeout=PATIENCE_SECONDS)
    assert command.returncode == 0, said
    if event != "restore":
        record = keys.JOBS + name if event == "commit" else keys.batch(f"late{name}", "late")
        late = rig.etcd.get(record).value["folder"]
        files += [(late, file) for file in catalog.locate(rig.etcd, late)]
    disks = [Disk(node.dir) for node in rig.config.nodes.values() if node.name not in LEAVING]
    lost = [
        file.path(at) for at, file in files if all(disk.examine(at, file) != State.GOOD for disk in disks)
    ]
    assert not lost, f"{event} with {states}"
    if event == "restore":
        rig.cluster.up()
        rig.kestrel("orphans", "adopt", "--all")
        assert all(rig.listed(folder) for folder in folders)
