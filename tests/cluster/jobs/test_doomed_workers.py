"""Every worker ends soon after the host of Ray's head, so no lost work is begun again in between."""

from kestrel.cluster import membership
from kestrel.cluster.catalog.records import history
from kestrel.cluster.processes import ProcessRegistry

from tests.cluster.conftest import PATIENCE_SECONDS, Rig
from tests.cluster.jobs.test_setbacks import files_of, unseat
from tests.cluster.repair.test_silent_holders import frozen
from tests.files import find_files


def test_no_task_begins_between_the_loss_of_the_head_s_host_and_the_end_of_its_workers(start_rig):
    rig: Rig = start_rig(3, lease_seconds=3600, repair_after_seconds=3600)
    rig.client.ingest("cards", rig.points(20_000))
    last_round = rig.arm("task.finish.start", "always hold")
    rig.kestrel("run", "cards", "--job=night", "--detach", "--regions=6", "--max-replication=100")
    rig.until(lambda: "finish" in history(rig.etcd, "night").get("attempts", ()))
    next_turn = rig.arm("job.judge_speed", "always hold")
    unseat(rig.cluster, "night")
    host = rig.etcd.get(membership.HEAD_KEY).value["host"]
    supervisor = ProcessRegistry(rig.config, host).find("supervisor")

    def routes() -> set:
        return set(files_of(rig.cluster, "night", "begun-*-route-*"))

    def is_waiting() -> bool:
        logs = find_files(rig.cluster.dir, "*/logs/*.worker.log")
        return any(f"{host} is gone with Ray's head" in log.read_text() for log in logs)

    earlier = routes()
    # A node that refused connections would have the head replaced at once, so this one is only silent.
    with frozen(rig, rig.config.nodes_on(host)[0].name):
        supervisor.kill()
        supervisor.wait(PATIENCE_SECONDS)
        next_turn.unlink()
        rig.until(lambda: is_waiting() or routes() - earlier)
        assert not routes() - earlier
    last_round.unlink()
    assert len(rig.client.run("cards", "night", regions=6, max_replication=100)) == 20_000
