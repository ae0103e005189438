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


def test_it_does_not_wait_for_a_dead_holder_of_the_shard(start_rig):
    rig = start_rig(3)
    folder = ingest_with_a_repeat(rig)
    shard = min(rig.listed(folder))
    rig.kill(rig.listed(folder)[shard][0])
    rig.until(lambda: len(rig.listed(folder)[shard]) == 3)
    submit(rig)
    check_that_it_commits(rig)


def test_a_new_coordinator_leaves_out_the_same_rows_and_no_shard_is_copied(start_rig):
    rig = start_rig(4)
    ingest_with_a_repeat(rig)
    held = rig.arm("task.route.start", "always hold")
    submit(rig)
    rig.until(lambda: rig.client.jobs()[0]["round"] == 1)
    assert not [path for node in rig.config.nodes for path in find_files(rig.path(node), "job-*/*.parquet")]
    rig.kill(rig.client.jobs()[0]["coordinator"])
    held.unlink()
    check_that_it_commits(rig)
