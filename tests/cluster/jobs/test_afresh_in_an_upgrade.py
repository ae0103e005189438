"""`run --afresh` beside a coordinator that does not know of it."""

from kestrel import errors
from kestrel.cluster.catalog.records import COORDINATOR, JOBS


def test_afresh_fails_if_its_run_was_taken_for_a_remake(start_rig):
    rig = start_rig(2)
    rig.client.ingest("cards", rig.points(100))
    rig.client.run("cards", "night")
    rig.client.ingest("cards", rig.points(100, 100))
    rig.arm("task.home.start")
    with rig.cluster.popen("run", "cards", "--job=night", "--afresh", "--quiet") as run:
        held = rig.caught("task.home.start")
        record = rig.etcd.get(key := JOBS + "night@again").value
        assert record.pop("is_afresh")
        rig.etcd.put(key, record)
        held.unlink()
        run.wait()
    assert (run.returncode, rig.client.result("night").report["points"]) == (
        errors.JobFailedError.exit_code,
        100,
    )


def test_afresh_is_not_queued_for_a_coordinator_that_would_drop_it(start_rig):
    rig = start_rig(2)
    rig.client.ingest("cards", rig.points(100))
    rig.client.run("cards", "night")
    rig.client.ingest("cards", rig.points(100, 100))
    rig.kill("node0"), rig.kill("node1")  # An upgraded control host would take the seat at once.
    rig.etcd.put(COORDINATOR, {"node": "node0", "pid": 0})
    reply = rig.kestrel("run", "cards", "--job=night", "--afresh", "--detach", check=False)
    assert reply.returncode == errors.UnavailableError.exit_code and "earlier release" in reply.stderr
    assert not rig.etcd.get(JOBS + "night@again")
