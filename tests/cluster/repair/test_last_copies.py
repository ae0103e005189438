"""A host with notice leaves only once a host that stays has read each of its files back, and nobody relies on it meanwhile."""

import fcntl
import itertools
import logging
import os
import re
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from kestrel.cluster import membership
from kestrel.cluster.catalog.copies import Overtaken
from kestrel.cluster.disk import Disk
from kestrel.cluster.host.supervisor import request_node
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.repair import disk_probe, drain, last_copies
from kestrel.cluster.repair.repair import Repair
from kestrel.errors import UnavailableError

from tests.cluster.conftest import PATIENCE_SECONDS
from tests.cluster.etcd.test_etcd_members import crash
from tests.cluster.repair.test_maintenance import copy_list, impatient, plant

LOG = logging.getLogger(__name__)
FIRST_IDS = itertools.count(0, 1000)


@pytest.fixture(scope="module")
def shared_rig(start_module_rig):
    """No node runs out of time, and neither repair nor the scrub steps in."""
    return start_module_rig(3, notice_seconds=3600, maintenance_seconds=3600, repair_after_seconds=3600)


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


def registry_of(rig, node: str) -> ProcessRegistry:
    return ProcessRegistry(rig.config, rig.config.nodes[node].host)


def signal_host(rig, node: str):
    """Gives notice to the node's host, and returns its supervisor."""
    (supervisor := registry_of(rig, node).find("supervisor")).signal(signal.SIGTERM, alone=True)
    return supervisor


def has_notice(rig, node: str) -> bool:
    return bool((member := membership.members(rig.etcd).get(node)) and member.notice_seconds)


def test_a_corrupt_copy_on_a_node_that_answers_does_not_count(stored):
    rig, name, first, second, _ = stored
    rig.flip_a_bit(second, name)
    assert give_notice(rig, first).wait(PATIENCE_SECONDS)
    others = [rig.path(node, name) for node in rig.listed()[name] if node != first]
    assert rig.path(first, name).read_bytes() in [path.read_bytes() for path in others if path.exists()]


def test_a_receiver_whose_disk_is_stuck_holds_up_no_file(stored, monkeypatch):
    """The test does the supervisor's part, so that it need not wait for a share of the rig's long notice."""
    rig, name, first, second, _ = stored
    monkeypatch.setattr(last_copies, "_LATE_SHARE", 1e-4)
    rig.path(second, name).unlink()
    staying = membership.members(rig.etcd).copy()
    files, here = last_copies.LastCopies(rig.config, rig.config.nodes[first], LOG), staying.pop(first)
    rig.arm("store.write")
    with ThreadPoolExecutor(1) as pool:
        passing = pool.submit(files.hand_over, rig.etcd, lambda: staying, here)
        stuck = rig.caught("store.write")
        try:
            passing.result(PATIENCE_SECONDS)
        finally:
            stuck.unlink()
    assert not files.risk and any(rig.path(node, name).exists() for node in staying)


def test_a_host_ends_although_its_log_takes_nothing(stored):
    rig, _, first, *_ = stored
    crash(rig.cluster, host := rig.config.nodes[first].host)
    reading, writing = os.pipe()
    os.write(writing, bytes(fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ)))
    command = [sys.executable, "-m", "kestrel", "host", "--name", host, "--cluster", rig.cluster.file]
    supervisor = subprocess.Popen(command, stderr=writing, start_new_session=True)
    try:
        rig.until(lambda: registry_of(rig, first).find(first))
        supervisor.terminate()
        assert supervisor.wait(PATIENCE_SECONDS) == 0
    finally:
        os.close(reading), os.close(writing)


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


def test_a_node_that_is_the_only_member_waits_for_another(stored):
    """So it is after a restore or a power cut. Nothing shows that the third node is about to come."""
    rig, name, first, second, third = stored
    for node in (second, third):
        rig.kill(node)
    rig.etcd.put(membership.DRAINING + second, {})
    rig.etcd.put(membership.DRAINING + third, {})
    leaving = give_notice(rig, first)
    rig.cluster.up(third)
    rig.etcd.delete(membership.DRAINING + third)
    has_left = leaving.wait(PATIENCE_SECONDS)
    rig.etcd.delete(membership.DRAINING + second)
    assert has_left and rig.path(third, name).exists()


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


def test_a_node_that_is_starting_joins_with_its_hosts_notice(stored):
    rig, name, first, second, third = stored
    for node in (first, second, third):
        rig.kill(node)
    request_node(registry := registry_of(rig, first), first)
    rig.until(lambda: registry.find(first))
    supervisor = signal_host(rig, first)
    rig.until(lambda: not supervisor.alive or has_notice(rig, first))
    rig.kill(first)
    rig.cluster.up(first)
    assert has_notice(rig, first)
    request_node(registry_of(rig, third), third)
    assert supervisor.wait(PATIENCE_SECONDS) and rig.path(third, name).exists()


def test_a_host_hands_over_the_disk_of_a_node_that_has_crashed(stored):
    rig, name, first, second, third = stored
    for node in (first, second):
        rig.kill(node)
    assert signal_host(rig, first).wait(PATIENCE_SECONDS)
    assert rig.path(third, name).exists() and third in rig.listed()[name]


def test_a_host_hands_over_what_a_failing_disk_still_gives(stored):
    rig, name, first, second, third = stored
    note = rig.config.nodes[first].dir / disk_probe.NOTE_FILE
    (draft := note.with_name("draft")).symlink_to("/dev/null/unreadable")
    draft.rename(note)
    rig.until(lambda: first not in membership.members(rig.etcd))
    rig.kill(second)
    has_left = signal_host(rig, first).wait(PATIENCE_SECONDS)
    note.unlink()
    assert has_left and rig.path(third, name).exists() and third in rig.listed()[name]


def start_while_loading(rig, node: str, notice_seconds: float) -> subprocess.Popen:
    """Starts the node's host again. It gets SIGTERM while it waits to read its cluster file, which is a pipe."""
    crash(rig.cluster, host := rig.config.nodes[node].host)
    text = re.sub("notice_seconds = .*", f"notice_seconds = {notice_seconds}", rig.cluster.file.read_text())
    (file := rig.cluster.dir / "pipe.toml").unlink(missing_ok=True)
    os.mkfifo(file)
    supervisor = rig.cluster.popen("host", "--name", host, "--cluster", file)
    with open(file, "w") as pipe:
        supervisor.terminate()
        file.unlink()
        file.write_text(text)
        pipe.write(text)
    return supervisor


def test_a_host_that_is_still_loading_takes_notice(stored):
    rig, name, first, second, third = stored
    rig.kill(second)
    supervisor = start_while_loading(rig, first, 3600)
    _, said = supervisor.communicate(timeout=PATIENCE_SECONDS)
    assert supervisor.returncode == 0 and rig.path(third, name).exists(), said


def test_a_host_whose_notice_runs_out_says_that_it_has_last_copies(stored):
    rig, _, first, second, third = stored
    for node in (second, third):
        rig.kill(node)
    supervisor = start_while_loading(rig, first, 2)
    _, said = supervisor.communicate(timeout=PATIENCE_SECONDS)
    assert supervisor.returncode == UnavailableError.exit_code and "LAST COPIES may leave" in said, said
    assert not list(registry_of(rig, first).running())


def test_a_node_goes_on_with_the_notice_of_a_supervisor_that_dies(stored):
    rig, name, first, second, third = stored
    for node in (second, third):
        rig.kill(node)
    leaving, supervisor = registry_of(rig, first).find(first), signal_host(rig, first)
    rig.until(lambda: has_notice(rig, first))
    supervisor.kill()
    request_node(registry_of(rig, third), third)
    assert leaving.wait(PATIENCE_SECONDS) and rig.path(third, name).exists()


def test_a_batch_that_a_restored_catalog_has_never_heard_of_is_handed_over(start_rig):
    """Its holders have not been up since the restore, so no node has reported it."""
    rig = start_rig(3, notice_seconds=3600, repair_after_seconds=3600)
    rig.kestrel("backup", rig.folder / "backup")
    ((_, (first, second)),) = rig.listed(rig.client.ingest("cards", rig.points(1000)).folder).items()
    for node in (first, second):
        rig.kill(node)
    rig.kestrel("restore", rig.folder / "backup", "--overwrite")
    assert signal_host(rig, first).wait(PATIENCE_SECONDS)
    for node in (first, second):
        rig.cluster.wipe(node)
    rig.cluster.up()
    rig.kestrel("orphans", "adopt", "--all")
    assert rig.client.run("cards", "night", 1).report["points"] == 1000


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
