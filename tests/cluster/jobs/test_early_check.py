"""Repeated ids are found before the search, by the workers if they are more than one node should sort."""

import pyarrow as pa
import pytest
from kestrel import errors

ROWS = 150_000


def test_repeats_fail_a_job_whose_first_task_never_ends(start_rig):
    # With so little memory, the ids make three buckets.
    rig = start_rig(3, 3, "--memory=16MiB", stall_seconds=60, confine=False)
    replayed = [7, 499, 600, 70_001, 149_999]
    rig.client.ingest("cards", first := rig.points(ROWS, dim=2), batch="mon")
    rig.client.ingest(
        "cards", pa.concat_tables([rig.points(ROWS, ROWS, dim=2), first.take(replayed)]), batch="tue"
    )
    held = rig.arm("task.sample.start", "always hold")
    with pytest.raises(errors.JobFailedError, match="in both batch mon and batch tue.*5 in all") as failure:
        rig.client.run("cards", "strict", 1, insist=True)
    assert (
        sorted(map(int, str(failure.value).rpartition("in all: ")[2].partition(")")[0].split(",")))
        == replayed
    )

    for path in held.parent.glob(f"{held.name}*"):
        path.unlink(missing_ok=True)
    report = rig.client.run("cards", "lenient", 1, on_repeat="first", insist=True).report
    assert sorted(point for note in report["repeats"] for point in note["ids"]) == replayed
    assert report["points"] == 2 * ROWS


def test_a_sample_of_many_buckets_finds_a_replay_and_the_failure_counts_the_repeats_of_all(start_rig):
    # These ids make seven buckets.
    rig = start_rig(3, 3, "--memory=16MiB", stall_seconds=60, confine=False)
    rig.client.ingest("cards", first := rig.points(3 * ROWS, dim=2), batch="mon")
    second = pa.concat_tables([rig.points(3 * ROWS, 3 * ROWS, dim=2), first.slice(1000, 40)])
    rig.client.ingest("cards", second, batch="tue")
    rig.arm("task.sample.start", "always hold")
    with pytest.raises(errors.JobFailedError, match="in both batch mon and batch tue.*40 in all"):
        rig.client.run("cards", "strict", 1, insist=True)


def test_a_large_job_looks_once_it_is_routed_and_does_not_wait_for_its_own_check(
    start_rig, tmp_path, monkeypatch
):
    # This makes any job count as large.
    (tmp_path / "sitecustomize.py").write_text(
        "from kestrel.cluster.jobs import early_check\nearly_check._PROMPT_POINTS_MAX = 0\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    rig = start_rig(3, 3, stall_seconds=60)
    rig.client.ingest("cards", first := rig.points(500), batch="mon")
    rig.client.ingest("cards", pa.concat_tables([rig.points(500, 500), first.slice(7, 2)]), batch="tue")
    rig.arm("task.check-ids.start", "always hold")
    with pytest.raises(errors.JobFailedError, match="in both batch mon and batch tue.*2 in all"):
        rig.client.run("cards", "strict", 1)
