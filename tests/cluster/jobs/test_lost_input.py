"""A job whose input is gone says so, though it has other work and may stall for an hour."""

from tests.cluster.conftest import PATIENCE_SECONDS


def test_a_job_fails_at_once_if_every_copy_of_a_shard_is_gone(start_rig):
    rig = start_rig(2, stall_seconds=3600)
    rig.client.ingest("cards", points := rig.points(4000), batch="monday")
    name, holders = next(iter(rig.listed().items()))
    held = rig.arm("repair.before_copy", "always hold")
    for node in holders:
        rig.path(node, name).unlink()
    with rig.cluster.popen("run", "cards", "--job=night", "--k=3", "--quiet") as run:
        try:
            errors = run.communicate(timeout=PATIENCE_SECONDS)[1]
        finally:
            run.kill()
    assert run.returncode and f"every copy of {name}, part of batch monday" in errors
    held.unlink()
    rig.client.ingest("cards", points, batch="monday")
    assert len(rig.client.run("cards", "again", k=3).to_arrow()) == 4000


def test_a_job_names_the_shard_whose_holders_are_away_and_goes_on_when_they_return(start_rig):
    rig = start_rig(4, stall_seconds=3600, repair_after_seconds=3600)
    rig.client.ingest("cards", rig.points(500), batch="monday")
    ((name, holders),) = rig.listed().items()
    for node in holders:
        rig.kill(node)
    rig.kestrel("run", "cards", "--job=night", "--k=3", "--detach")
    rig.until(lambda: f"no copy of {name}, part of batch monday" in (rig.client.jobs()[0]["stalled"] or ""))
    rig.cluster.up()
    assert len(rig.client.run("cards", "night", k=3).to_arrow()) == 500
