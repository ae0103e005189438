"""`status` counts a copy only if its holder answers. A lease outlasts the loss of its host."""

import json
import os
import signal

import pytest
from kestrel.cluster import membership, web


@pytest.fixture
def rig(start_rig):
    """Its leases outlast the test. A frozen node refuses no connection, so nothing revokes its lease either."""
    rig = start_rig(4, lease_seconds=600)
    rig.client.ingest("cards", rig.points(8000))
    return rig


def test_status_counts_no_copy_on_a_node_that_is_lost_but_still_has_its_lease(rig):
    lost = max(node for nodes in rig.listed().values() for node in nodes)
    held = [name for name, nodes in rig.listed().items() if lost in nodes]
    pid = rig.cluster.signal(lost, signal.SIGSTOP)
    try:
        status = json.loads(rig.kestrel("status", "--json").stdout)
        shown = rig.kestrel("status").stdout
        asked = rig.config.nodes["node0"]
        page = web.fetch(rig.config, (asked.address, asked.metrics_port), "/metrics/cluster", timeout=60)
        assert lost in membership.members(rig.etcd)
    finally:
        os.killpg(pid, signal.SIGCONT)
    assert status["short_of_copies"] >= len(held) > 0
    assert next(node for node in status["nodes"] if node["name"] == lost)["is_silent"]
    assert not status["without_a_live_copy"]
    assert "every one is on two hosts" not in shown
    assert any(line.startswith("SILENT") and lost in line for line in shown.splitlines())
    assert "kestrel_files_short_of_copies 0.0" not in page

    rig.cluster.wait_for(lambda status: not status["short_of_copies"])
