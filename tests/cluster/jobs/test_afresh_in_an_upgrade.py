"""`run --afresh` beside a coordinator that does not know of it."""

from kestrel import errors
from kestrel.cluster.catalog.records import JOBS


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
