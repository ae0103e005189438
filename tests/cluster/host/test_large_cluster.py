"""What changes with the size of the cluster. Its file names 200 hosts, of which the first six run."""

import itertools
import os
import signal
import time
from dataclasses import replace

import kestrel
import numpy as np
import pytest
from kestrel.cluster import membership
from kestrel.cluster.catalog import records
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import connect
from kestrel.cluster.etcd.connection import lease_for_size
from kestrel.cluster.host import pulse, ray_launch
from kestrel.cluster.jobs import staffing
from kestrel.cluster.node import join_pauses
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.seats import Seating
from kestrel.core.system import Process, pausing
from kestrel.runtime.failure_detector import LiveNode

from tests.cluster.conftest import Rig

RUNNING, HOSTS = 6, 200


@pytest.fixture(scope="module")
def cluster(start_module_machines):
    cluster = start_module_machines(RUNNING, absent=HOSTS - RUNNING)
    kestrel.connect(cluster.file).ingest("cards", np.random.default_rng(0).random((20_000, 8), np.float32))
    return cluster


def frozen(pids: list[int]):
    return pausing(map(Process.of, pids), alone=True)


def free_nodes(config, status: dict) -> list[str]:
    """Those of the control hosts that have neither a member of etcd nor Ray's head. If a member won the head, there are two."""
    burdened = {status["ray"]["head"], *(member["host"] for member in status["etcd"])}
    return [f"{host.name}-0" for host in config.control_hosts if host.name not in burdened]


def seat_holder(etcd) -> str | None:
    return (seat := etcd.get(records.COORDINATOR)) and seat.value["node"]


def coordinator(cluster) -> str:
    """Waits until the seat is on a free node, where it stays."""
    config, etcd = cluster.config, connect(cluster.config)
    return cluster.wait_for(lambda status: (node := seat_holder(etcd)) in free_nodes(config, status) and node)


def test_leases_are_long_unless_a_successor_waits_for_them(cluster):
    def seconds(key: str) -> str:
        lease = connect(cluster.config).get(key).lease
        return cluster.kestrel("etcd", "ctl", "lease", "timetolive", f"{lease:x}").stdout.split()[4]

    assert seconds(membership.NODES + "host0-0") == seconds(membership.WORKERS + "host5-0") == "TTL(60s),"
    assert seconds(membership.WORKERS + "host0-0") == "TTL(30s),"
    assert seconds(pulse.PULSES + cluster.status()["ray"]["head"]) == "TTL(10s),"


def test_a_stalled_etcd_costs_no_head_and_a_frozen_head_does_not_last_as_long_as_its_lease(cluster):
    etcd, status = connect(cluster.config, patience=120), cluster.status()
    head, pulses = etcd.get(membership.HEAD_KEY), etcd.list(pulse.PULSES)
    with frozen([member["pid"] for member in status["etcd"]] + [host["pid"] for host in status["hosts"][:5]]):
        time.sleep(cluster.config.settings.lease_seconds + 1)
    for each in pulses:  # A new leader of etcd would have spared them.
        etcd.revoke(each.lease)
    Rig.until(lambda: len(etcd.list(pulse.PULSES)) == 5)
    assert etcd.get(membership.HEAD_KEY) == head

    supervisor = next(host["pid"] for host in status["hosts"] if host["name"] == head.value["host"])
    with cluster.popen("etcd", "ctl", "lease", "keep-alive", f"{head.lease:x}", process_group=0) as renewal:
        try:
            with frozen([supervisor]):
                Rig.until(lambda: etcd.get(membership.HEAD_KEY) != head)
                Rig.until(lambda: not ProcessRegistry(cluster.config, head.value["host"]).find("launcher"))
        finally:
            Process.of(renewal.pid).kill()

    def has_new_workers() -> bool:
        now = etcd.get(membership.HEAD_KEY)
        return (
            now and [each.value["epoch"] for each in etcd.list(membership.WORKERS)] == [now.created] * RUNNING
        )

    Rig.until(has_new_workers)


def test_nothing_is_slower_with_33_hosts_than_with_one(cluster):
    config = cluster.config
    one, some = (replace(config, hosts=dict(itertools.islice(config.hosts.items(), n))) for n in (1, 33))
    assert some.period_scale == 1 and lease_for_size(some) <= config.settings.lease_seconds
    assert ray_launch.sized_config(some) == ray_launch.sized_config(one)


@pytest.mark.parametrize("nodes", [3, 400, 1000])
def test_nodes_that_cannot_join_try_again_soon_and_then_at_a_rate_that_etcd_can_bear(nodes):
    first, *_ = pauses = list(itertools.islice(join_pauses(nodes), 1000))
    assert first < 0.4 and len(set(pauses)) > 1
    assert nodes / np.mean(pauses) < 60


def test_the_nodes_beside_etcd_the_head_and_the_coordinator_get_no_tasks(cluster):
    status = cluster.status()
    hosts = {status["ray"]["head"], *(member["host"] for member in status["etcd"])}
    spared = {coordinator(cluster), *(f"{host}-0" for host in hosts)}
    report = kestrel.connect(cluster.file).run("cards", "spared", k=3, regions=12).report
    assert {span["node"] for span in report["timeline"]}.isdisjoint(spared)
    assert "every neighbour exists" in cluster.kestrel("verify", "spared").stdout


def test_the_seats_go_to_hosts_without_a_member_and_nobody_waits_for_the_host_that_lost_one(cluster):
    def handicaps(config, head: str | None, former: str | None = None) -> list[float]:
        seating = Seating(config, connect(cluster.config), head)
        return [seating.handicap(host.name, former) for host in config.control_hosts]

    config = cluster.config
    assert handicaps(config, None) == handicaps(config, None, former="host4") == [3, 3, 3, 0, 0]
    assert handicaps(config, "host4") == [6, 6, 6, 0, 3]
    assert handicaps(config, "host4", former="host3") == [3, 3, 3, 0, 0]
    assert handicaps(config, "host0") == [6, 3, 3, 0, 0]
    two, three, five = (
        replace(config, hosts=dict(itertools.islice(config.hosts.items(), n))) for n in (2, 3, 5)
    )
    assert handicaps(two, "host1") == [0, 0]
    assert handicaps(three, "host2", former="host0") == [0, 0, 3]
    assert handicaps(five, "host4") == [0, 0, 0, 0, 3]


def test_an_idle_coordinator_makes_way_for_a_host_with_less_other_work(cluster):
    config, etcd = cluster.config, connect(cluster.config)
    coordinator(cluster)
    free = free_nodes(config, cluster.status())
    raylets = [ProcessRegistry(config, config.node(node).host).find("raylet").pid for node in free]
    with frozen(raylets):  # So that no other worker starts.
        for node in free:
            os.kill(membership.members(etcd)[node].worker_pid, signal.SIGKILL)
        Rig.until(lambda: seat_holder(etcd) not in (None, *free))
    assert coordinator(cluster) in free
    cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"][:RUNNING]))


def test_a_host_with_spare_cores_spares_no_node_for_etcd_or_the_head(cluster):
    config, etcd = cluster.config, connect(cluster.config)
    nodes = [LiveNode(member._replace(spare_cores=2), None) for member in membership.members(etcd).values()]
    assert staffing.spared(Context(config, config.nodes["host3-0"], etcd, None), nodes) == {"host3-0"}


def test_a_new_job_waits_while_most_nodes_lack_a_worker_and_status_names_them(cluster):
    status, etcd = cluster.status(), connect(cluster.config)
    kept = {coordinator(cluster), status["ray"]["head"] + "-0"}
    nodes = [node for node in status["nodes"][:RUNNING] if node["name"] not in kept]
    raylets = [host["raylet_pid"] for host in status["hosts"] if host["name"] in {n["host"] for n in nodes}]
    try:
        for pid in raylets:
            os.kill(pid, signal.SIGSTOP)
        for node in nodes:
            os.kill(node["worker_pid"], signal.SIGKILL)
        while sum(bool(member.worker) for member in membership.members(etcd).values()) > len(kept):
            time.sleep(0.05)
        assert (
            f"WORKERS are missing, so no task can run on {nodes[0]['name']}"
            in cluster.kestrel("status").stdout
        )
        cluster.kestrel("run", "cards", "--job=early", "--detach")
        time.sleep(1)
    finally:
        for pid in raylets:
            os.kill(pid, signal.SIGCONT)
    while records.find(etcd, "early").state == records.QUEUED:
        time.sleep(0.02)
    assert all(member.worker for member in membership.members(etcd).values())
    cluster.kestrel("run", "cards", "--job=early")


def test_the_successor_of_a_raylet_gets_a_worker(cluster):
    before = cluster.status()
    os.kill(before["hosts"][5]["raylet_pid"], signal.SIGKILL)
    cluster.wait_for(
        lambda status: status["nodes"][5]["worker_pid"] not in (None, before["nodes"][5]["worker_pid"])
    )


def test_hosts_that_ask_each_other_seldom_still_take_up_a_restore(cluster, tmp_path):
    cluster.kestrel("backup", tmp_path / "backup")
    connect(cluster.config).put("later", 0)
    cluster.kestrel("restore", tmp_path / "backup", "--overwrite")
    assert connect(cluster.config).get("later") is None
    cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"][:RUNNING]))
