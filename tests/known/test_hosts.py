"""Hosts that are starved."""

from kestrel.cluster import membership
from kestrel.cluster.processes import ProcessRegistry

from tests.cluster.restore.test_across_a_restore import paused
from tests.known.marks import known_but_not_run


@known_but_not_run("a node that has lost its lease cannot be told from a dead one, and joins as a new member")
def test_a_host_that_was_starved_for_a_lease_keeps_its_worker(start_rig):
    def worker_pid() -> int:
        member = membership.members(rig.etcd).get("node3")
        return member.worker_pid if member else 0

    rig = start_rig(4)
    before = rig.until(worker_pid)
    with paused(process.pid for _, process in ProcessRegistry(rig.config, "host3").running()):
        rig.until(lambda: "node3" not in membership.members(rig.etcd))
    assert rig.until(worker_pid) == before
