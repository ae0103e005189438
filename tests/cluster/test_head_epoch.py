"""A restore sets etcd's revisions back, so two heads of Ray can be elected at the same one."""

import pytest
from kestrel.cluster.etcd import Session, connect
from kestrel.cluster.membership import HEAD_KEY
from kestrel.cluster.processes import ProcessRegistry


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a head watches its lease, and not the key")
def test_a_head_steps_down_once_another_has_its_key(start_cluster):
    """A restore leaves it so, if it brings back the lease with which this host was once only a candidate."""
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    head = etcd.get(HEAD_KEY)
    server = ProcessRegistry(cluster.config, head.value["host"]).find("head")
    with Session(etcd, 600) as successor:
        etcd.put(HEAD_KEY, head.value, successor.id)
        server.wait(5)
        assert not server.alive
