"""Repair begins when a holder falls silent. Every lease here outlasts its test."""

import pytest
from kestrel.cluster import membership
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.repair.maintenance import stewards
from kestrel.cluster.repair.watch import Watch
from kestrel.core.system import pausing
from kestrel.runtime.member import Member

from tests.cluster.repair.test_orphan_copies import Orphaned

LEASE_SECONDS = 3600


def stopped(rig, *names: str):
    """Freezes these processes of every host. Unlike dead ones, they refuse no connection."""
    registries = [ProcessRegistry(rig.config, host) for host in rig.config.hosts]
    processes = [process for each in registries for name, process in each.running() if name in names]
    assert len(processes) >= len(names)
    return pausing(processes)


def is_safe_without(rig, *silent: str) -> bool:
    members = membership.members(rig.etcd)
    assert members.keys() >= {*silent}
    rule = Redundancy.of(members.values())
    return all(
        rule.is_met(members[node] for node in nodes if node not in silent and rig.path(node, name).exists())
        for name, nodes in rig.listed().items()
    )


def test_all_that_a_silent_node_held_is_copied_and_the_spares_go_when_it_wakes(start_rig):
    rig = start_rig(4, lease_seconds=LEASE_SECONDS)
    points = rig.points(2000)
    batch = rig.client.ingest("cards", points.append_column("card", points["id"]), keep=["card"])
    result = rig.client.run("cards", "night", k=3, regions=4)
    rig.until(rig.is_settled)
    before = {name: set(nodes[:2]) for name, nodes in rig.listed().items()}
    silent = next(iter(rig.listed(batch.folder).values()))[0]

    def labels_elsewhere(folder: str) -> int:
        others = (node for node in rig.config.nodes.values() if node.name != silent)
        return sum((node.dir / "labels" / f"{folder}.json").exists() for node in others)

    with stopped(rig, silent):
        rig.until(lambda: is_safe_without(rig, silent))
        rig.until(lambda: min(map(labels_elsewhere, (batch.folder, result.record.folder))) >= 2)
    rig.until(
        lambda: {name: set(nodes) for name, nodes in rig.listed().items()} == before and rig.is_settled()
    )


def test_copies_are_made_while_etcd_is_silent_too_and_listed_afterwards(start_rig):
    rig = start_rig(3, lease_seconds=LEASE_SECONDS)
    folder = rig.client.ingest("cards", rig.points(500)).folder
    ((name, (silent, sender)),) = rig.listed().items()
    (taker,) = rig.config.nodes.keys() - {silent, sender}
    rig.until((rig.config.nodes[sender].dir / "labels" / f"{folder}.json").exists)  # It knows of the batch.
    with stopped(rig, silent):
        with stopped(rig, "etcd"):
            rig.until(rig.path(taker, name).exists)
        rig.until(lambda: is_safe_without(rig, silent))


def test_an_orphan_is_copied_while_etcd_is_silent_too(start_rig):
    orphan = Orphaned(rig := start_rig(4, lease_seconds=LEASE_SECONDS))
    with stopped(rig, silent := min(orphan.holders), "etcd"):
        rig.until(lambda: len(orphan.good_copies() - {silent}) == 2)


def test_three_copies_are_made_again_in_two_racks_when_a_third_falls_silent(start_rig):
    rig = start_rig(6, 6, "--racks=3", copies=3, lease_seconds=LEASE_SECONDS)
    rig.client.ingest("cards", rig.points(6000))
    rack = [
        node.name
        for host in rig.config.racks[min(rig.config.racks)]
        for node in rig.config.nodes_on(host.name)
    ]
    with stopped(rig, *rack):
        rig.until(lambda: is_safe_without(rig, *rack))


def test_an_orphan_is_copied_when_its_holder_and_the_leader_of_its_repair_fall_silent(start_rig):
    orphan = Orphaned(rig := start_rig(4, lease_seconds=LEASE_SECONDS))
    silent = {stewards(membership.members(rig.etcd).values())[0], min(orphan.holders)}
    for node in rig.config.nodes:  # Two passes, so each has heard of the reports.
        rig.wait_for_a_collection(node)
        rig.wait_for_a_collection(node)
    with stopped(rig, *silent):
        rig.until(lambda: len(orphan.good_copies() - silent) == 2)


@pytest.fixture(scope="module")
def idle(start_module_rig):
    return start_module_rig(3, lease_seconds=LEASE_SECONDS)


def watch_of_node0(rig):
    """A watch of the test's own, and a function that makes one round of it."""
    watch, members = Watch("node0", rig.config.store_client(), 0, LEASE_SECONDS), membership.members(rig.etcd)
    return watch, lambda: watch.ping(members, members) or watch.silence


def test_two_missed_pings_start_nothing_and_a_node_that_wakes_is_not_relied_on_at_once(idle):
    watch, ping = watch_of_node0(idle)
    idle.until(lambda: not ping().missing)
    with stopped(idle, "node1"):
        assert not ping().lost and not ping().lost and "node1" in watch.silence.missing
        idle.until(lambda: "node1" in ping().lost)
    idle.until(lambda: not ping().missing)
    assert not watch.silence.lost and "node1" in watch.silence.unsteady


def test_a_node_that_reaches_nobody_blames_nobody(idle):
    watch, ping = watch_of_node0(idle)
    with stopped(idle, "node1", "node2"):
        assert not any(ping().lost for _ in range(4)) and watch.silence.missing == {"node1", "node2"}


def test_the_stewards_are_of_different_hosts_and_every_rack():
    nodes = [
        Member(f"node{at:02}", f"host{at // 2}", "", 0, "", 1, 0, "", 1, "", 0, rack="abc"[at // 20])
        for at in range(60)
    ]
    assert stewards(nodes) == ["node00", "node20", "node40", "node02", "node22"]
