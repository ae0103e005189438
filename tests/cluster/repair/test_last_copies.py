"""A node with notice leaves only once a node that stays has read each of its files back, and nobody relies on it meanwhile."""

import itertools
import os
import re
import signal

import pytest
from kestrel.cluster import membership
from kestrel.cluster.catalog.copies import Overtaken
from kestrel.cluster.disk import Disk
from kestrel.cluster.host.supervisor import request_node
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.repair import drain
from kestrel.cluster.repair.repair import Repair
from kestrel.errors import UnavailableError

from tests.cluster.conftest import PATIENCE_SECONDS
from tests.cluster.repair.test_maintenance import copy_list, impatient, plant

FIRST_IDS = itertools.count(0, 1000)


@pytest.fixture(scope="module")
def shared_rig(start_module_rig):
    """No node runs out of time, and neither repair nor the scrub steps in."""
    return start_module_rig(3, notice_seconds=3600, maintenance_seconds=3600)


@pytest.fixture
def stored(shared_rig):
    """The rig, a new file, its two holders, and the third node."""
    rig = shared_rig
    rig.cluster.up()
    ((name, holders),) = rig.listed(
        rig.client.ingest("cards", rig.points(1000, next(FIRST_IDS))).folder
    ).items()
    return rig, name, *holders, *rig.config.nodes.keys() - holders


def give_notice(rig, node: str):
    process = ProcessRegistry(rig.config, rig.config.nodes[node].host).find(node)
    os.kill(process.pid, signal.SIGTERM)
    rig.until(lambda: not (member := membership.members(rig.etcd).get(node)) or member.notice_seconds)
    return process


def test_a_corrupt_copy_on_a_node_that_answers_does_not_count(stored):
    rig, name, first, second, _ = stored
    rig.flip_a_bit(second, name)
    assert give_notice(rig, first).wait(PATIENCE_SECONDS)
    others = [rig.path(node, name) for node in rig.listed()[name] if node != first]
    assert rig.path(first, name).read_bytes() in [path.read_bytes() for path in others if path.exists()]


def test_a_hand_over_outlasts_a_silence_of_etcd(stored):
    rig, name, first, second, third = stored
    rig.kill(second)
    registries = {node.name: ProcessRegistry(rig.config, node.host) for node in rig.config.nodes.values()}
    servers, leaving = [each.find("etcd") for each in registries.values()], registries[first].find(first)
    log = registries[first].log_path(first)
    tries = log.read_text().count("hand-over is tried again")
    for server in servers:
        server.signal(signal.SIGSTOP)
    os.kill(leaving.pid, signal.SIGTERM)
    rig.until(lambda: not leaving.alive or log.read_text().count("hand-over is tried again") > tries)
    for server in servers:
        server.signal(signal.SIGCONT)
    assert leaving.wait(PATIENCE_SECONDS)
    assert rig.path(third, name).exists() and third in rig.listed()[name]


def test_a_node_that_is_the_only_member_waits_for_one_that_is_joining(stored):
    """So it is after a restore or a power cut. So far only that node's host answers."""
    rig, name, first, second, third = stored
    for node in (second, third):
        rig.kill(node)
    rig.until(lambda: membership.members(rig.etcd).keys() == {first})
    log = ProcessRegistry(rig.config, rig.config.nodes[first].host).log_path(first)
    waits, leaving = log.read_text().count(f"{first} waits for"), give_notice(rig, first)
    rig.until(lambda: not leaving.alive or log.read_text().count(f"{first} waits for") > waits)
    rig.cluster.up(third)
    assert leaving.wait(PATIENCE_SECONDS) and rig.path(third, name).exists()


def test_a_node_that_has_so_far_failed_to_join_still_hands_over(stored):
    """So it is while the hosts boot after a power cut."""
    rig, name, first, second, third = stored
    for node in (first, second):
        rig.kill(node)
    registries = {node.name: ProcessRegistry(rig.config, node.host) for node in rig.config.nodes.values()}
    servers, log = [each.find("etcd") for each in registries.values()], registries[first].log_path(first)

    def tries() -> int:
        return len(re.findall("cannot join yet|has joined", log.read_text()))

    for server in servers:
        server.signal(signal.SIGSTOP)
    before = tries()
    request_node(registries[first], first)
    rig.until(lambda: tries() > before)
    leaving, before = registries[first].find(first), tries()
    leaving.signal(signal.SIGTERM, alone=True)
    rig.until(lambda: not leaving.alive or tries() > before)
    for server in servers:
        server.signal(signal.SIGCONT)
    assert leaving.wait(PATIENCE_SECONDS) and rig.path(third, name).exists()


def test_a_host_passes_its_notice_on_to_a_node_that_is_still_starting(stored):
    rig, name, first, second, third = stored
    for node in (first, second):
        rig.kill(node)
    registry = ProcessRegistry(rig.config, rig.config.nodes[first].host)
    rig.until(lambda: not registry.find(first))
    request_node(registry, first)
    rig.until(lambda: registry.find(first))
    (supervisor := registry.find("supervisor")).signal(signal.SIGTERM, alone=True)
    assert supervisor.wait(PATIENCE_SECONDS) and rig.path(third, name).exists()


def test_nobody_relies_on_a_node_that_has_given_notice_since_they_looked(stored):
    """The test is each of the others, which read the members before the notice and acts after it."""
    rig, name, first, second, third = stored
    plant(rig, name, first, third)
    before = membership.members(rig.etcd)
    copy_list(rig, name).add(before[third])
    # A node stays for as long as a job neither releases it nor ends.
    rig.arm("commit.before")
    rig.kestrel("run", "cards", "--job=slow", "--detach")
    commit, leaving = rig.caught("commit.before"), give_notice(rig, first)
    try:
        disk, client = Disk(rig.config.nodes[third].dir), rig.config.store_client()
        with pytest.raises(Overtaken):
            Repair(third, before, set(), disk, client).tend(copy_list(rig, name))
        assert rig.path(third, name).exists()
        with pytest.raises(Overtaken):
            copy_list(rig, name).add(before[first])
        with pytest.raises(UnavailableError, match="no second host"):
            drain.drain(impatient(rig), rig.etcd, second)
    finally:
        commit.unlink()
    assert leaving.wait(PATIENCE_SECONDS)
