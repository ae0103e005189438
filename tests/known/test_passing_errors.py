"""A read that fails once costs a job that copy for good."""

import contextlib
import os
from pathlib import Path

from tests.known.marks import known_but_not_run


def has_a_shard_open(held: Path) -> bool:
    folder = Path("/proc", held.suffix[1:], "fd")
    with contextlib.suppress(OSError):
        return any("shard-" in os.readlink(folder / each) for each in os.listdir(folder))
    return False


@known_but_not_run("the schedule never tries a listed holder again once it has failed to read a shard")
def test_one_failed_read_on_each_holder_of_a_shard_fails_no_job(start_rig):
    rig = start_rig(4, stall_seconds=20, scrub_mib_per_second=0)
    rig.client.ingest("cards", rig.points(1500, dim=512))
    rig.arm("task.sample.start"), rig.arm("task.route.start")
    with rig.cluster.popen("run", "cards", "--job=night", "--k=5", "--quiet") as run:
        held = rig.caught("task.sample.start")
        rig.arm("store.read", "error")
        held.unlink()
        held = task = rig.caught("task.route.start")
        rig.caught("store.read").unlink()
        while held == task or not has_a_shard_open(held):
            rig.arm("store.read")
            held.unlink()
            held = rig.caught("store.read")
        rig.arm("store.read", "error")
        held.unlink()
        assert run.wait() == 0
