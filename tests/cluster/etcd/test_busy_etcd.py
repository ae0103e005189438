"""An etcd that is alive, but has more to do than its hosts allow."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import kestrel
import pytest
from kestrel.cluster.etcd import connect
from kestrel.cluster.etcd.client import PATIENCE_SECONDS
from kestrel.errors import UnavailableError
from test_half_alive import POINTS, stuck_log


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(3, stall_seconds=3600)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to raise a priority")
def test_every_thread_of_a_member_comes_before_its_hosts_other_work(cluster):
    for host in cluster.status()["hosts"]:
        threads = [int(task.name) for task in Path(f"/proc/{host['etcd_pid']}/task").iterdir()]
        usual = os.getpriority(os.PRIO_PROCESS, host["pid"])
        assert all(os.getpriority(os.PRIO_PROCESS, thread) < usual for thread in threads)


def test_an_ingest_outwaits_an_etcd_whose_requests_time_out(cluster):
    with ThreadPoolExecutor() as pool:
        with contextlib.ExitStack() as stack:
            for host in cluster.config.hosts:
                stack.enter_context(stuck_log(cluster, host))
            added = pool.submit(lambda: kestrel.connect(cluster.file).ingest("cards", POINTS))
            assert wait([added], 2 * PATIENCE_SECONDS).not_done, added.result()
        assert added.result().points == len(POINTS)


def test_an_absent_etcd_is_not_waited_for_as_a_busy_one_is(cluster):
    """That wait is an hour here."""
    cluster.down()
    try:
        with pytest.raises(UnavailableError, match="no answer from etcd .cannot connect"):
            connect(cluster.config).get("test")
    finally:
        cluster.up()
