"""Finished work outlives a fault that leaves its disk alone, so that the job stays under its limit on replication."""

import os
import signal
from pathlib import Path

import numpy as np
import pytest
from kestrel import cli
from kestrel.cluster.catalog.records import COORDINATOR, JOBS, PROGRESS, history
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Get
from kestrel.cluster.jobs.staffing import may_hold_work, may_share_receipts
from kestrel.cluster.membership import WORKERS

from tests.cluster.conftest import Rig
from tests.faults.cluster import ails
from tests.faults.staging import on_machines
from tests.files import find_files


def flat_cloud(count: int) -> np.ndarray:
    """A normal cloud that fills 8 of 24 dimensions. A job over it has no room to exchange everything twice."""
    random = np.random.default_rng(0)
    axes, _ = np.linalg.qr(random.normal(size=(24, 24)))
    return (random.normal(size=(count, 8)) @ axes[:8]).astype(np.float32)


@on_machines(large=False)
def test_a_power_cut_leaves_a_job_under_its_limit_and_what_it_destroyed_still_counts(machines):
    def files() -> dict[Path, int]:
        found = (find_files(host.disk.path, "**/job-*/*") for host in machines.hosts)
        return {path: path.stat().st_size for paths in found for path in paths}

    machines.client.ingest("cards", flat_cloud(150_000))
    machines.run_until_the_last_round()
    for host in machines.hosts:
        host.freeze()
    before = files()
    for host in machines.hosts:
        host.disk.lose_power()
        host.kill()
        host.disk.unmount()
        host.disk.mount()
        machines.cluster.before_reboot(host)
    survivors = {path.name for path, size in files().items() if before.get(path) == size}
    machines.failpoints.release_all("task.finish.computed")
    machines.cluster.start(machines.hosts)
    machines.commands.wait_for(lambda status: not ails(status))
    report = machines.finish()
    assert report["replication"] <= 2, f"the job ended at {report['replication']:.2f}"
    written = {path.name: size * (1 if path.name in survivors else 2) for path, size in before.items()}
    for kind, counted in report["kinds"].items():
        size = sum(size for name, size in written.items() if name.rpartition("-")[0] == kind)
        is_exchanged = counted["replicated_bytes"] >= counted["written_bytes"] > 1e6
        assert not is_exchanged or counted["replicated_bytes"] > 0.75 * size, kind


def test_a_worker_that_is_killed_as_it_indexes_does_not_fetch_its_points_again(start_rig):
    rig: Rig = start_rig(2, lease_seconds=30, repair_after_seconds=600, stall_seconds=3600)
    # On crowded cores the next worker may take over 20 s to start, and the job would rightly go on without it.
    rig.arm("job.judge_speed", "always error")
    rig.client.ingest("cards", flat_cloud(30_000))
    options = {"regions": 1, "parts": 2, "max_replication": 1.0}
    # The first victim may be the coordinator too, and its successor finds the points in another way.
    for job in ("first", "second"):
        rig.arm("task.index.computed")
        rig.kestrel(
            "run", "cards", f"--job={job}", "--detach", "--regions=1", "--parts=2", "--max-replication=1"
        )
        held = rig.caught("task.index.computed")
        os.kill(int(held.suffix[1:]), signal.SIGKILL)
        held.unlink()
        points = rig.client.run("cards", job, **options).report["kinds"]["points"]
        assert 0.95 * points["written_bytes"] < points["read_bytes"] <= points["written_bytes"]


def test_after_a_power_cut_a_job_awaits_the_hosts_that_it_lost_first():
    progress = {"lost": ["first"], "left": ["preempted"], "never_had": ["retired"]}
    assert may_hold_work(["first", "last", "preempted", "retired"], progress) == {"first", "last"}


#: With this limit the job has no room to start again.
RUN_WITHOUT_ROOM = ("run", "cards", "--job=night", "--detach", "--regions=3", "--max-replication=1")


def held_in_the_last_round(rig: Rig) -> Path:
    """Starts the job, and returns the failpoint that holds it."""
    rig.client.ingest("cards", flat_cloud(30_000))
    hold = rig.arm("task.finish.start", "always hold")
    rig.kestrel(*RUN_WITHOUT_ROOM)
    rig.until(lambda: "finish" in history(rig.etcd, "night").get("attempts", ()))
    return hold


#: So that the wait for disks ends only when they are back, however slowly a node starts.
ENDLESS_LULL = """import sys
if "default_worker.py" in " ".join(sys.orig_argv[:3]):
    from kestrel.cluster.jobs import staffing
    staffing._RETURN_LULL_SECONDS = 3600
"""


def test_a_job_that_restarts_goes_on_only_once_the_node_that_it_lost_first_has_its_worker(
    start_rig, tmp_path, monkeypatch
):
    (tmp_path / "sitecustomize.py").write_text(ENDLESS_LULL)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    rig: Rig = start_rig(3, stall_seconds=3600, repair_after_seconds=3600)
    hold = held_in_the_last_round(rig)
    first, *others = sorted(rig.config.nodes, key=rig.etcd.get(COORDINATOR).value["node"].__eq__)
    rig.kill(first)
    rig.until(lambda: rig.config.nodes[first].host in rig.etcd.get(PROGRESS + "night").value["lost"])
    for node in others:
        rig.kill(node)
    rig.until(lambda: not rig.etcd.list(WORKERS))
    hold.unlink()
    last, record = rig.etcd.get(PROGRESS + "night"), rig.etcd.get(JOBS + "night")
    rig.cluster.up(*others)
    rig.until(lambda: rig.etcd.get(JOBS + "night") != record)  # A coordinator has taken it.

    def has_its_worker() -> bool:
        workers, progress = rig.etcd.txn(then=[Get(WORKERS + first), Get(last.key)]).reads
        assert workers or progress == [last], "the job went on without it"
        return bool(workers)

    with rig.cluster.popen("up", rig.cluster.dir, f"--only={first}") as start:
        rig.until(has_its_worker)
        start.communicate()
    rig.until(lambda: rig.client.jobs()[0]["state"] == "committed")


@pytest.mark.parametrize(
    ("has_racks", "silent", "waits"),
    [
        (False, [0], False),
        (False, [0, 1], False),
        (False, [0, 2], True),
        (True, [0, 1, 2, 3], False),
        (True, [0, 5], False),
        (True, [0, 4], True),
    ],
)
def test_a_takeover_waits_only_for_hosts_of_one_copyset_and_two_racks(tmp_path, has_racks, silent, waits):
    hosts = (f"h{n}=127.0.0.{n + 1}" + (f"@r{n // 4}" if has_racks else "") for n in range(8))
    assert cli.main(["init", str(tmp_path), "--host", *hosts]) == 0
    config = Config.load(tmp_path)
    nodes = [node.name for n in silent for node in config.nodes_on(f"h{n}")]
    assert may_share_receipts(config, nodes) == waits


def test_a_takeover_while_two_hosts_are_away_goes_on_only_once_one_is_back(start_rig, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(ENDLESS_LULL + "    staffing._REJOIN_SECONDS = 0\n")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    rig: Rig = start_rig(3, stall_seconds=3600, repair_after_seconds=3600)
    hold = held_in_the_last_round(rig)
    heir, *away = sorted(rig.config.nodes, key=rig.etcd.get(COORDINATOR).value["node"].__eq__)
    for node in away:
        rig.cluster.kill(node)
    rig.until(lambda: not any(rig.etcd.get(WORKERS + node) for node in away))
    hold.unlink()
    (log,) = find_files(rig.cluster.dir / rig.config.nodes[heir].host / "logs", f"{heir}.worker.log")
    rig.until(lambda: f"waiting for {' '.join(sorted(away))}" in log.read_text())
    last = rig.etcd.get(PROGRESS + "night")

    def is_one_back() -> bool:
        progress, *workers = rig.etcd.txn(then=[Get(last.key), *(Get(WORKERS + node) for node in away)]).reads
        assert any(workers) or progress == [last], "the job went on without them"
        return any(workers)

    with rig.cluster.popen("up", rig.cluster.dir, *(f"--only={node}" for node in away)) as start:
        rig.until(is_one_back)
        start.communicate()
    rig.until(lambda: rig.client.jobs()[0]["state"] == "committed")


def test_a_job_that_resumes_waits_for_receipts_that_it_shares_with_a_node_drained_since(start_rig):
    rig: Rig = start_rig(3)
    hold = held_in_the_last_round(rig)
    rig.client.cancel("night")
    hold.unlink()
    heir, drained, other = sorted(rig.config.nodes, key=rig.etcd.get(COORDINATOR).value["node"].__ne__)
    rig.kestrel("drain", drained)
    for node in (drained, other):
        rig.kill(node)
    rig.until(lambda: not any(rig.etcd.get(WORKERS + node) for node in (drained, other)))
    rig.kestrel(*RUN_WITHOUT_ROOM)
    (log,) = find_files(rig.cluster.dir / rig.config.nodes[heir].host / "logs", f"{heir}.worker.log")
    rig.until(lambda: f"waiting for {' '.join(sorted([drained, other]))}" in log.read_text())
