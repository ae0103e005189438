"""The finished work of a job that has been cancelled."""

from collections import Counter

from kestrel.cluster.catalog import keys, records
from kestrel.cluster.repair.eviction import KEPT_SECONDS_MAX

from tests.cluster.jobs.test_limit_under_faults import flat_cloud
from tests.known.marks import known_but_not_run


def cancel_in_the_last_round(rig) -> str:
    """Returns the job's folder."""
    rig.client.ingest("cards", flat_cloud(40_000))
    hold = rig.arm("task.finish.start", "always hold")
    rig.kestrel("run", "cards", "--job=night", "--detach", "--regions=4")
    rig.until(lambda: "finish" in records.history(rig.etcd, "night").get("attempts", ()))
    rig.client.cancel("night")
    hold.unlink()
    return records.find(rig.etcd, "night").folder


@known_but_not_run("only a running job has a schedule that can hand files over")
def test_a_drained_node_hands_over_the_work_of_a_stopped_job(start_rig):
    rig = start_rig(4)
    cancel_in_the_last_round(rig)
    rig.kestrel("drain", "node3")
    rig.kill("node3")
    timeline = rig.client.run("cards", "night", regions=4).report["timeline"]
    runs = Counter(tuple(span["task"].values()) for span in timeline if span["ending"] == "done")
    assert max(runs.values()) == 1


@known_but_not_run("every point must be sent again once the files are gone")
def test_a_job_that_cannot_resume_ends_under_its_limit(start_rig):
    rig = start_rig(4)
    folder = cancel_in_the_last_round(rig)
    mark = rig.etcd.get(keys.suspended(folder))
    rig.etcd.put(mark.key, {"since": mark.value["since"] - KEPT_SECONDS_MAX})
    rig.until(lambda: folder not in rig.folders_on_disks())
    assert rig.client.run("cards", "night", regions=4).report["replication"] <= 2
