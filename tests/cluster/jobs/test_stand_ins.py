"""A job with `--on-repeat first` outlives the faults that any other does."""

import kestrel
import pyarrow as pa
from kestrel.cluster.catalog import records

from tests.files import find_files


def ingest_with_a_repeat(rig) -> str:
    """Returns the folder of the batch that has it."""
    rig.client.ingest("cards", rig.points(500))
    return rig.client.ingest("cards", rig.points(500, 499)).folder


def submit(rig) -> None:
    rig.kestrel("run", "cards", "--job=night", "--on-repeat=first", "--detach")


def check_that_it_commits(rig) -> None:
    rig.until(lambda: not records.find(rig.etcd, "night").is_active)
    expected = kestrel.knn(pa.concat_tables([rig.points(500), rig.points(500, 499)[1:]]))
    assert rig.client.result("night").report["digest"] == expected.report["digest"]


def stand_ins(rig, node: str) -> list:
    return find_files(rig.path(node), "job-*/stand-in-*")


def test_it_does_not_wait_for_a_dead_holder_of_the_shard(start_rig):
    rig = start_rig(3)
    folder = ingest_with_a_repeat(rig)
    shard = min(rig.listed(folder))
    rig.kill(rig.listed(folder)[shard][0])
    rig.until(lambda: len(rig.listed(folder)[shard]) == 3)
    submit(rig)
    check_that_it_commits(rig)


def test_stand_ins_are_made_again_if_they_are_lost(start_rig):
    """Nothing repairs them, so two disks that fail one after the other can take both copies."""
    rig = start_rig(4, stall_seconds=15)
    ingest_with_a_repeat(rig)
    held = rig.arm("task.sample.start", "always hold")
    submit(rig)
    rig.until(lambda: records.find(rig.etcd, "night").state == records.RUNNING)
    copies = [path for node in rig.config.nodes for path in stand_ins(rig, node)]
    assert len(copies) == 2
    for path in copies:
        path.unlink()
    held.unlink()
    check_that_it_commits(rig)


def test_a_drained_node_is_given_no_stand_in(start_rig):
    rig = start_rig(4, repair_after_seconds=600)
    rig.kestrel("drain", "node0")
    folder = ingest_with_a_repeat(rig)
    rig.kill(rig.listed(folder)[min(rig.listed(folder))][0])
    held = rig.arm("task.sample.start", "always hold")
    submit(rig)
    rig.until(lambda: records.find(rig.etcd, "night").state == records.RUNNING)
    assert not stand_ins(rig, "node0")
    held.unlink()
    check_that_it_commits(rig)
