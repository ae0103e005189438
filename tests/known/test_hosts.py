"""Hosts that are starved, or that run two releases."""

import os
import subprocess
import tomllib

import pytest
from kestrel.cluster import membership
from kestrel.cluster.processes import ProcessRegistry

from tests.cluster.etcd.test_etcd_members import crash
from tests.cluster.restore.test_across_a_restore import paused
from tests.known.marks import known, known_but_not_run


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


@known_but_not_run("that coordinator gives tasks to upgraded workers, which refuse them")
def test_a_coordinator_of_91b70f1_fails_no_job_while_other_hosts_are_upgraded(start_rig):
    if not (earlier := os.environ.get("KESTREL_91B70F1")):
        pytest.skip("set KESTREL_91B70F1 to the path of that release's `kestrel`")
    rig = start_rig(7, stall_seconds=15)
    for number in range(5):  # The control hosts run no tasks, as in a large cluster they run few.
        rig.kestrel("drain", f"node{number}")
    rig.client.ingest("cards", rig.points(1000))
    rig.cluster.down()
    subprocess.run([earlier, "up", rig.cluster.dir], check=True)
    crash(rig.cluster, "host5", "host6")
    rig.cluster.up()
    assert len(rig.client.run("cards", "night")) == 1000


@known("the file must say how a copyset was split, and that release refuses any key that it does not know")
def test_a_file_that_gains_an_eighth_host_has_only_keys_that_08b52fe_reads(init):
    cluster = init(7)
    cluster.kestrel("add-host", cluster.dir, "host7=127.0.0.1")
    hosts = tomllib.loads(cluster.file.read_text())["hosts"]
    assert {key for host in hosts for key in host} <= {"name", "address", "port", "dir", "worker_ports"}
