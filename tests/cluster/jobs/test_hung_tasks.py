"""Tasks that never end hold up neither the queue nor the workers."""


def test_a_job_whose_every_attempt_hangs_fails_and_leaves_the_workers_to_the_next(start_rig):
    rig = start_rig(2, stall_seconds=8)
    rig.client.ingest("cards", rig.points(2000))
    armed = rig.arm("task.home.computed", "always hold")
    workers = lambda: {node["worker_pid"] for node in rig.cluster.status()["nodes"]} - {None}
    before = workers()
    rig.kestrel("run", "cards", "--job=night", "--detach")
    rig.until(lambda: rig.cluster.status()["jobs"][0]["state"] == "failed")
    rig.until(lambda: workers() - before)
    armed.unlink()
    rig.until(lambda: len(workers()) == 2)
    assert rig.client.run("cards", "night").report["points"] == 2000
