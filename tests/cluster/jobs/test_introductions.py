"""A large job's workers connect to each other's stores while they wait for the plan."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kestrel.cluster import membership

NODES = 6


def ports_called(pid: int) -> set[int]:
    sockets = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sockets.add(os.readlink(descriptor))
    rows = [line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]]
    return {int(row[2].partition(":")[2], 16) for row in rows if f"socket:[{row[9]}]" in sockets}


def test_all_workers_but_the_planner_are_connected_before_there_is_a_plan(start_rig, tmp_path, monkeypatch):
    # This makes any job count as large.
    (tmp_path / "sitecustomize.py").write_text(
        "from kestrel.runtime import introductions\n"
        "introductions._NODES_MIN = introductions._POINTS_PER_NODE_MIN = 1\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    rig = start_rig(NODES, NODES)
    rig.client.ingest("cards", rig.points(500))
    held, members = rig.arm("task.plan.start", "always hold"), membership.members(rig.etcd)
    pids = {node["name"]: node["worker_pid"] for node in rig.cluster.status()["nodes"]}
    ports = {name: int(member.endpoint.rpartition(":")[2]) for name, member in members.items()}

    def are_connected() -> bool:
        called = {name: ports_called(pid) for name, pid in pids.items()}
        apart = [{a, b} for a in pids for b in pids if a != b and ports[b] not in called[a]]
        return bool(set(pids).intersection(*apart))

    with ThreadPoolExecutor() as pool:
        job = pool.submit(rig.client.run, "cards", "night")
        try:
            rig.until(are_connected)
        finally:
            held.unlink()
            for path in held.parent.glob(f"{held.name}*"):
                path.unlink(missing_ok=True)
        assert job.result().report["points"] == 500
