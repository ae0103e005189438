"""A job, or a drain beside one, that meets a cluster at an awkward moment."""

import contextlib
from dataclasses import asdict
from functools import partial
from types import SimpleNamespace

from kestrel.cluster import membership, monitoring
from kestrel.cluster.catalog import catalog, records
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Session
from kestrel.cluster.jobs import client
from kestrel.cluster.jobs.execution import Execution
from kestrel.cluster.jobs.roster import Roster
from kestrel.core.options import JobOptions
from kestrel.runtime.driver import Excluded
from kestrel.runtime.failure_detector import FailureDetector


def submit(rig, job):
    return client.submit(rig.etcd, job, "cards", JobOptions(k=2))


def finish(rig, job):
    return client.follow(rig.etcd, job, 600, lambda _: None, lambda _: None)


def test_a_job_is_not_sized_for_the_first_hosts_to_start(start_rig):
    rig = start_rig(7, repair_after_seconds=1000)
    rig.client.ingest("cards", rig.points(100))
    for number in range(3, 7):
        rig.kill(f"node{number}")
    rig.arm("job.awaits_workers")
    job = submit(rig, "night")
    held = rig.caught("job.awaits_workers")
    rig.cluster.up()
    rig.cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"]))
    held.unlink()
    assert finish(rig, job).spec["workers"] == 7


def test_a_job_commits_although_a_disk_that_it_needs_refuses_its_label_once(start_rig):
    rig = start_rig(2, maintenance_seconds=1000)
    rig.client.ingest("cards", rig.points(100))
    rig.arm("commit.before_label")
    job = submit(rig, "night")
    held = rig.caught("commit.before_label")
    rig.arm("store.write", "error")
    held.unlink()
    assert finish(rig, job).state == records.COMMITTED
    rig.caught("store.write")


def test_a_drain_waits_neither_for_a_queued_job_nor_for_one_that_has_lost_the_node(start_rig):
    rig = start_rig(6)
    rig.client.ingest("cards", rig.points(100))
    rig.kill("node5")
    rig.arm("commit.before")
    jobs = [submit(rig, "running")]
    held = rig.caught("commit.before")
    jobs.append(submit(rig, "queued"))
    assert "node5" not in membership.members(rig.etcd)
    rig.kestrel("drain", "node5")
    assert [job["state"] for job in rig.client.jobs()] == [records.RUNNING, records.QUEUED]
    held.unlink()
    assert all(finish(rig, job).state == records.COMMITTED for job in jobs)


def test_later_commits_do_not_hide_a_failure_from_the_metrics(start_rig, monkeypatch):
    monkeypatch.setattr(monitoring, "_JOBS_SHOWN", 1)
    rig = start_rig(2)
    rig.client.ingest("cards", rig.points(100))
    for batch in "ab":
        rig.client.ingest("twice", rig.points(100 + (batch == "b")), batch=batch)
    assert rig.kestrel("run", "twice", "--job=early", check=False).returncode
    for job in "first", "second":
        finish(rig, submit(rig, job))
    page = monitoring.cluster_metrics(rig.config, rig.etcd)
    assert 'job_id="early",state="failed"} 1.0' in page and 'job_id="first"' not in page


def test_a_job_can_be_sized_while_no_node_answers(start_rig):
    rig = start_rig(2)
    rig.client.ingest("cards", rig.points(100))
    node = rig.config.nodes["node0"]
    with Session(rig.etcd, 60) as session:
        context = Context(rig.config, node, rig.etcd, session, None)
        context.membership.wait(bool)
        # To look for workers would join this process to Ray, which ends it a minute after the cluster.
        no_workers = SimpleNamespace(current=dict)
        detector = FailureDetector(rig.config.store_client(), partial(Roster, rig.etcd), lambda _: no_workers)
        with contextlib.closing(detector), contextlib.closing(context.membership):
            nobody = Excluded(tasks=set(rig.config.nodes), files=set())
            spec = Execution(context, None, detector)._spec(
                catalog.snapshot(rig.etcd, "cards"), asdict(JobOptions(k=2)), nobody
            )
    assert spec["workers"] == 2
