"""A catalog that a restore replaced, and whose members return with their disks intact."""

import contextlib
import json
import shutil
import signal
import time

import kestrel
import numpy as np
import pytest
from kestrel.cluster.etcd import connect, connect_to
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.cluster.membership import NODES
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.storage import keys
from kestrel.errors import UnavailableError

from tests.cluster.test_etcd_members import crash, kept_aside, start_hosts, wait_until_waiting

OLD, NEW = ["host0", "host1", "host2"], ["host3", "host4"]


@pytest.fixture
def restored(start_cluster, tmp_path):
    """Six hosts. The catalog was restored on `NEW` while `OLD` were off, and has acknowledged a batch."""
    cluster = start_cluster(6, lease_seconds=4)
    ingest(cluster, "saved", 0)
    cluster.kestrel("backup", tmp_path / "backup")
    crash(cluster, *OLD)
    cluster.kestrel("restore", tmp_path / "backup", "--name", NEW[0], "--without", *OLD)
    cluster.wait_for(lambda status: sum(bool(node["worker_pid"]) for node in status["nodes"]) == 3)
    ingest(cluster, "after", 100)
    return cluster


def ingest(cluster, batch, first_id):
    points, ids = np.eye(30, dtype=np.float32), np.arange(first_id, first_id + 30)
    kestrel.connect(cluster.file).ingest("d", points, ids=ids, batch=batch)


def batches(cluster):
    return sorted(batch["name"] for batch in json.loads(cluster.kestrel("batches", "d", "--json").stdout))


@contextlib.contextmanager
def paused(cluster, hosts):
    processes = [process for host in hosts for _, process in ProcessRegistry(cluster.config, host).running()]
    for process in processes:
        process.signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            process.signal(signal.SIGCONT)


def until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_old_members_wait_for_the_hosts_that_may_hold_a_newer_catalog(restored):
    def reports():
        return ask_hosts(restored.config, OLD).values()

    with paused(restored, NEW):
        start_hosts(restored, *OLD)
        until(
            lambda: any(r.is_running for r in reports()) or sum("host3" in r.waiting for r in reports()) == 3
        )
        assert not any(report.is_running for report in reports())
        assert "host3, host4, where a restore" in restored.kestrel("status", check=False).stderr
    until(lambda: all(kept_aside(restored, host) for host in OLD))
    restored.kestrel("etcd", "add", "host0")
    assert batches(restored) == ["after", "saved"]


def test_whoever_saw_the_restored_catalog_refuses_the_old_one_after_a_restart(restored):
    """The operator wrongly vouches for the old disks, so the old catalog does run."""
    crash(restored, *NEW, "host5")
    for host in OLD:
        (restored.dir / host / "etcd/disk-is-current").touch()
    start_hosts(restored, *OLD)
    old = connect_to(restored.config, OLD, patience=120)
    until(lambda: not old.get(NODES + "node5"))

    log = ProcessRegistry(restored.config, "host5").create().log_path("node5")
    log.write_text("")
    start_hosts(restored, "host5")
    until(lambda: "a restore has replaced" in log.read_text() or "has joined" in log.read_text())
    assert "has joined" not in log.read_text()
    with pytest.raises(UnavailableError, match="a restore has replaced"):
        connect(restored.config, patience=2).put("test", "lost")
    assert not old.get("test")
    reply = restored.kestrel("batches", "d", "--cluster", restored.dir / "read-only", check=False)
    assert reply.returncode == 7 and "a restore has replaced" in reply.stderr

    start_hosts(restored, *NEW)
    until(lambda: all(kept_aside(restored, host) for host in OLD))
    restored.wait_for(lambda status: [member["host"] for member in status["etcd"]] == NEW)
    assert batches(restored) == ["after", "saved"]


def test_a_host_that_has_heard_of_a_restore_tells_the_old_members_even_after_a_restart(restored):
    start_hosts(restored, "host0")
    until(lambda: kept_aside(restored, "host0"))
    crash(restored, "host0", *NEW)
    for host in NEW:
        shutil.rmtree(restored.dir / host)
        shutil.rmtree(restored.dir / host.replace("host", "node"))
    start_hosts(restored, *OLD, *NEW)
    wait_until_waiting(restored, OLD, "`kestrel restore` a backup")


def test_after_a_power_cut_a_dead_spare_host_holds_up_the_members_until_a_person_vouches(start_cluster):
    cluster = start_cluster(5, lease_seconds=4)
    ingest(cluster, "before", 0)
    crash(cluster, *OLD, *NEW)
    start_hosts(cluster, *OLD, "host3")
    wait_until_waiting(cluster, OLD, "host4, where a restore")
    said = cluster.kestrel("status", check=False).stderr
    print(said)
    assert "disk-is-current` on host0 and host1 and host2" in said
    for host in OLD:
        (cluster.dir / host / "etcd/disk-is-current").touch()
    cluster.wait_for(lambda status: sum(bool(node["worker_pid"]) for node in status["nodes"]) == 4)
    ingest(cluster, "after", 100)
    assert batches(cluster) == ["after", "before"]


def ingest_on_members_that_were_only_cut_off(cluster, tmp_path):
    """They wake while the restored catalog's hosts are out of reach, and a client asks them that never saw it."""
    others = [host for host in cluster.config.hosts if host not in OLD]
    catalog = connect(cluster.config, patience=120)
    for host in others:  # For a moment, so that the old members' side has all of this batch.
        catalog.put(keys.draining(cluster.config.nodes_on(host)[0].name), {})
    ingest(cluster, "saved", 200)
    catalog.delete(keys.DRAINING, prefix=True)
    cluster.kestrel("backup", tmp_path / "backup")
    with paused(cluster, OLD):
        cluster.kestrel("restore", tmp_path / "backup", "--name", NEW[0], "--without", *OLD)
        cluster.wait_for(lambda status: sum(node["state"] == "up" for node in status["nodes"]) == len(others))
        ingest(cluster, "after", 100)
        crash(cluster, *others)
    cluster.env["XDG_STATE_HOME"] = str(tmp_path / "newcomer")
    cluster.wait_for(
        lambda status: [node["host"] for node in status["nodes"] if node["state"] == "up"] == OLD
    )
    np.save(tmp_path / "points.npy", np.eye(30, dtype=np.float32))
    replies = []

    def has_verdict() -> bool:
        """The woken nodes may yet lose their leases, and join again."""
        replies.append(reply := cluster.kestrel("ingest", "d", tmp_path / "points.npy", check=False))
        return not reply.returncode or "most hosts are out of reach" in reply.stderr

    until(has_verdict)
    return replies[-1]


def test_old_members_that_were_cut_off_from_most_hosts_acknowledge_nothing(start_cluster, tmp_path):
    cluster = start_cluster(7, lease_seconds=4, stall_seconds=10)
    assert ingest_on_members_that_were_only_cut_off(cluster, tmp_path).returncode == 7

    def refuses_to_commit() -> bool:
        reply = cluster.kestrel("run", "d", "--job", "night", "--k", 2, check=False)
        assert reply.returncode
        return "most hosts are out of reach" in reply.stderr

    until(refuses_to_commit)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they cannot tell this from two dead hosts")
def test_old_members_that_were_cut_off_with_most_hosts_acknowledge_nothing(start_cluster, tmp_path):
    assert ingest_on_members_that_were_only_cut_off(start_cluster(5, lease_seconds=4), tmp_path).returncode
