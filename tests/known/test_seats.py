"""The coordinator's seat, when etcd changes under its holder or its candidates."""

import threading
import time

from kestrel.cluster.etcd import Delete, Session, campaign, connect

from tests.cluster.conftest import Rig
from tests.cluster.host.test_large_cluster import coordinator, seat_holder
from tests.known.marks import known_but_not_run


@known_but_not_run("the coordinator goes by the members as they were before its election")
def test_an_idle_coordinator_leaves_a_host_that_has_become_a_member_of_etcd(start_machines):
    cluster = start_machines(5, absent=29)
    cluster.wait_for(lambda status: len(status["etcd"]) == 3)
    node, etcd = coordinator(cluster), connect(cluster.config)
    cluster.kestrel("etcd", "replace", "host0", cluster.config.nodes[node].host)
    Rig.until(lambda: seat_holder(etcd) not in (None, node), 60)


@known_but_not_run("etcd before 3.4.34 and 3.5.16 drops it from the watch, and nothing reads the seat again")
def test_a_candidate_sees_a_deletion_at_the_revision_of_a_compaction(start_cluster):
    def between_its_read_and_its_watch(_holder) -> float:
        if etcd.get("seat"):
            etcd.call(etcd.client.compact, etcd.txn(then=[Delete("seat")]).revision)
            time.sleep(2)  # etcd compacts in the background.
        return 0.0

    etcd, stop = connect(start_cluster(1).config), threading.Event()
    etcd.put("seat", "first")
    (patience := threading.Timer(20, stop.set)).start()
    with Session(etcd, 60) as session:
        leadership = campaign(session, "seat", "second", stop, between_its_read_and_its_watch)
    patience.cancel()
    assert leadership
