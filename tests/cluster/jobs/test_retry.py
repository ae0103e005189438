"""A job that has stopped answers from a dropped batch only if it is told to."""

from types import SimpleNamespace

import pytest
from kestrel import errors
from kestrel.cluster.catalog import records
from kestrel.cluster.etcd import connect
from kestrel.cluster.jobs import client
from kestrel.core.options import JobOptions

from tests.cluster.catalog.test_damaged_records import cancelled_job
from tests.cluster.jobs.test_life import writes


def cancelled_on_two_batches(rig, name: str) -> None:
    rig.client.ingest(name, rig.points(100), batch="monday")
    rig.client.ingest(name, rig.points(50, 100), batch="tuesday")
    cancelled_job(rig, name)


@pytest.mark.parametrize("dropped", [["tuesday"], ["monday", "tuesday"]], ids=["one", "all"])
def test_a_retry_is_refused_though_a_mended_batch_has_taken_the_name(rig, dropped):
    cancelled_on_two_batches(rig, name := f"mended-{len(dropped)}")
    rig.client.drop(name, *dropped)
    rig.client.ingest(name, rig.points(70, 100), batch="tuesday")

    with pytest.raises(errors.ConflictError, match=f"has since been dropped.*kestrel delete {name}"):
        rig.client.run(name, name, k=2)
    assert records.find(rig.etcd, name).state == records.CANCELLED
    assert len(rig.client.run(name, name, k=2, same_batches=True)) == 150
    assert len(rig.client.run(name, name, k=2)) == 150  # A committed job never changes.
    rig.client.delete(name)
    assert len(rig.client.run(name, name, k=2)) == (170 if len(dropped) == 1 else 70)


def test_the_drop_of_a_batch_that_the_job_never_had_stops_no_retry(rig):
    rig.client.ingest("others", rig.points(20, 200), batch="sunday")
    cancelled_job(rig, "others", "holds-sunday")
    rig.client.drop("others", "sunday")
    cancelled_on_two_batches(rig, "others")
    rig.client.ingest("others", rig.points(20, 300), batch="wednesday")
    cancelled_job(rig, "others", "holds-wednesday")
    rig.client.drop("others", "wednesday")
    assert len(rig.client.run("others", "others", k=2)) == 150


def test_a_drop_between_the_check_and_the_retry_is_noticed(rig):
    cancelled_on_two_batches(rig, "raced")
    submitter, due = connect(rig.config), ["tuesday"]

    def txn(when, then, otherwise):
        if writes(then) and due:
            rig.client.drop("raced", due.pop())
        return rig.etcd.client.txn(when, then, otherwise)

    submitter.client = SimpleNamespace(txn=txn)
    with pytest.raises(errors.ConflictError, match="batch tuesday"):
        client.submit(submitter, "raced", "raced", JobOptions(k=2))
    assert not due and records.find(rig.etcd, "raced").state == records.CANCELLED
