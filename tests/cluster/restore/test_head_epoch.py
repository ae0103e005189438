"""A restore sets etcd's revisions back, so two heads of Ray can be elected at the same one."""

import signal

from kestrel.cluster.etcd import Session, connect
from kestrel.cluster.membership import HEAD_KEY
from kestrel.cluster.processes import ProcessRegistry

from tests.cluster.restore.test_replaced_catalog import until


def test_a_raylet_leaves_its_head_for_another_of_the_same_epoch(start_cluster):
    """A host that follows the key across a restore need not see it vanish, so this writes over it."""
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    head = etcd.get(HEAD_KEY)
    host = next(name for name in cluster.config.hosts if name != head.value["host"])
    raylet = ProcessRegistry(cluster.config, host).find("raylet")
    with Session(etcd, 600) as successor:
        etcd.put(HEAD_KEY, head.value, successor.id)
        raylet.wait(60)
        assert not raylet.alive


def test_a_head_steps_down_once_another_has_its_key(start_cluster):
    """Its lease lives on, as after a restore by etcd's own tools to when this host was only a candidate."""
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    head = etcd.get(HEAD_KEY)
    server = ProcessRegistry(cluster.config, head.value["host"]).find("head")
    with Session(etcd, 600) as successor:
        etcd.put(HEAD_KEY, head.value, successor.id)
        server.wait(60)
        assert not server.alive


def test_a_head_that_was_a_candidate_at_the_backup_ends_with_the_restore(start_cluster, tmp_path):
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120).across_restores()
    first = etcd.get(HEAD_KEY)
    keyless = Session(etcd, 8)
    cluster.kestrel("backup", tmp_path / "backup")
    etcd.revoke(first.lease)
    until(lambda: (head := etcd.get(HEAD_KEY)) and head.lease != first.lease and "pid" in head.value)
    server = ProcessRegistry(cluster.config, etcd.get(HEAD_KEY).value["host"]).find("head")
    cluster.kestrel("restore", tmp_path / "backup", "--overwrite")
    server.wait(60)
    assert not server.alive
    until(lambda: keyless.lost)
    cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"]))


def test_a_head_stays_while_etcd_does_not_answer(start_cluster):
    cluster = start_cluster(1, lease_seconds=600)
    etcd, registry = connect(cluster.config, patience=120), ProcessRegistry(cluster.config, "host0")
    head, server, member = etcd.get(HEAD_KEY), registry.find("head"), registry.find("etcd")
    member.signal(signal.SIGSTOP)
    member.wait(120)  # Its supervisor kills it, after ten seconds.
    assert etcd.get(HEAD_KEY) == head and server.alive
