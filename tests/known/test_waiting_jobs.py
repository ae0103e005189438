"""What a job says while it waits."""

from kestrel.cluster.catalog import catalog

from tests.known.marks import known_but_not_run


@known_but_not_run("only the schedule publishes progress, and the search for repeats comes before it")
def test_a_job_that_waits_to_look_for_repeats_says_why(start_rig):
    rig = start_rig(3, stall_seconds=3600, repair_after_seconds=3600)
    for batch in range(2):
        rig.client.ingest("cards", rig.points(500, 499 * batch), batch=f"b{batch}")
    for node in catalog.snapshot(rig.etcd, "cards").shards[0].file.nodes:
        rig.kill(node)
    rig.kestrel("run", "cards", "--job=night", "--detach", "--on-repeat=first")
    rig.until(lambda: rig.client.jobs()[0].get("stalled"))
