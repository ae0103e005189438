"""A plan that gives no warning has room under its limit on replication for a short pause, or for a lost rack."""

import numpy as np
from kestrel.cluster import membership

from tests.cluster.conftest import Rig
from tests.cluster.jobs.test_limit_under_faults import flat_cloud
from tests.cluster.repair.test_racks import destroy
from tests.cluster.repair.test_silent_holders import frozen
from tests.files import find_files


def node_of_worker(rig: Rig, pid: int) -> str:
    return next(name for name, member in membership.members(rig.etcd).items() if member.worker_pid == pid)


def test_a_region_is_not_paid_for_a_third_time_when_its_paused_owner_is_back(start_rig):
    rig: Rig = start_rig(4, lease_seconds=4, repair_after_seconds=600)
    rig.client.ingest("cards", np.random.default_rng(0).standard_normal((30_000, 24), np.float32))
    rig.arm("task.finish.computed")
    rig.kestrel("run", "cards", "--job=night", "--regions=1", "--parts=4", "--detach")
    held = rig.caught("task.finish.computed")
    owner = node_of_worker(rig, int(held.suffix[1:]))
    others, searches = rig.config.nodes.keys() - {owner}, rig.arm("task.search.end", "always hold")

    def searches_elsewhere() -> set:
        return {path for node in others for path in find_files(rig.path(node), "job-*/begun-*-search-*")}

    earlier = searches_elsewhere()
    with frozen(rig, owner):
        held.unlink()
        rig.until(lambda: searches_elsewhere() - earlier)
    rig.cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"]))
    searches.unlink()
    report = rig.client.run("cards", "night", regions=1, parts=4).report
    assert not report["plan"]["warning"] and report["replication"] <= 2, report["faults"]


def test_a_rack_that_is_lost_in_the_last_round_leaves_the_job_under_its_limit(start_rig):
    rig: Rig = start_rig(
        6, 6, "--racks=3", "--cores=1", lease_seconds=4, repair_after_seconds=600, confine=False
    )
    rig.client.ingest("cards", flat_cloud(150_000))
    rig.arm("task.finish.start")
    last_round = rig.arm("task.finish.computed", "always hold")
    rig.kestrel("run", "cards", "--job=night", "--max-replication=1.8", "--detach")
    held = rig.caught("task.finish.start")

    def indexed_bytes(hosts) -> int:
        nodes = [node.name for host in hosts for node in rig.config.nodes_on(host.name)]
        return sum(path.stat().st_size for n in nodes for path in find_files(rig.path(n), "job-*/index-*"))

    rack = max(rig.config.racks.values(), key=indexed_bytes)
    assert indexed_bytes(rack)
    destroy(rig.config, *(host.name for host in rack))
    last_round.unlink()
    held.unlink(missing_ok=True)
    rig.until(lambda: rig.kestrel("jobs", check=False).returncode == 0)
    report = rig.client.run("cards", "night", max_replication=1.8).report
    assert not report["plan"]["warning"] and report["replication"] <= 1.8, report["faults"]
