"""A request that went unanswered may sit in a stuck member of etcd, and land after any number of later commands."""

import copy

from kestrel.cluster.catalog import catalog
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.repair import drain


def requests_of(command, rig, node: str) -> list[tuple]:
    """Runs the command on the real etcd, and returns each transaction that it sent."""
    etcd, sent = copy.copy(rig.etcd), []

    def txn(*clauses, **options):
        sent.append((clauses, options))
        return Etcd.txn(etcd, *clauses, **options)

    etcd.txn = txn
    command(rig.config, etcd, node)
    return sent


def test_neither_a_drain_nor_its_undoing_can_land_after_the_other(start_rig):
    rig = start_rig(3)

    def land(requests: list[tuple]) -> None:
        for clauses, options in requests:
            rig.etcd.txn(*clauses, **options)

    drained, undone = (requests_of(command, rig, "node2") for command in (drain.drain, drain.undrain))
    land(drained)
    assert not catalog.draining(rig.etcd)
    drain.drain(rig.config, rig.etcd, "node2")
    land(undone)
    assert catalog.draining(rig.etcd) == {"node2"}
