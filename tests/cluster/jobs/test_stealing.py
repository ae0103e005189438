"""Idle nodes share the parts of other nodes' regions, and the answer stays that of `kestrel knn`."""

import json
import os
import signal
from pathlib import Path

import pytest

from tests.files import find_files

NODES = 5
REGIONS = 2
SEARCHES = ("search", "match")
# With no limit the plan takes the direct exchange, whose helpers need whole copies of the index.
WHOLE_COPIES, LIGHT_COPIES = "inf", 100


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster, module_failpoints, points):
    cluster = start_module_cluster(NODES, env=module_failpoints.env, repair_after_seconds=1)
    cluster.kestrel("ingest", "cards", *points.files)
    return cluster


@pytest.fixture
def run(shared_cluster, failpoints, points, tmp_path):
    """Runs a job of few regions whose parts are slow, and so worth stealing. Returns its report."""
    shared_cluster.up()
    shared_cluster.wait_for(lambda status: status["short_of_copies"] == 0)
    for stage in SEARCHES:
        failpoints.arm(f"task.{stage}.start", "always sleep 600")

    def run(job: str, meanwhile=lambda: None, layout=("--parts=16",), limit=LIGHT_COPIES) -> dict:
        # The default limit has no room for these thefts.
        options = f"--regions={REGIONS}", f"--max-replication={limit}", *layout
        client = shared_cluster.popen("run", "cards", "--job", job, *options)
        meanwhile()
        _, errors = client.communicate(timeout=240)
        assert client.returncode == 0, errors
        shared_cluster.kestrel("export", job, tmp_path / job)
        report = json.loads((tmp_path / job / "_report.json").read_text())
        assert report["digest"] == points.digest
        return report

    return run


def nodes_that_ran(report: dict, stage: str) -> set[str]:
    return {s["node"] for s in report["timeline"] if s["task"]["stage"] == stage and s["ending"] == "done"}


def test_idle_nodes_steal_parts_and_their_copies_count_as_replication(run):
    report = run("calm", limit=WHOLE_COPIES)
    thieves = nodes_that_ran(report, "search") - nodes_that_ran(report, "index")
    index = report["kinds"]["index"]
    assert thieves
    assert index["replicated_bytes"] == index["copied_bytes"] > 0


def test_scouts_need_no_index_and_their_copies_and_leads_count_as_replication(run, failpoints):
    failpoints.arm("job.judge_speed", "always error")  # Or a region may rightly leave a starved owner.
    report = run("scouted")
    kinds = report["kinds"]
    assert nodes_that_ran(report, "scout-search") - nodes_that_ran(report, "index")
    assert nodes_that_ran(report, "search") == nodes_that_ran(report, "index")
    assert kinds["index"]["replicated_bytes"] == 0
    assert kinds["light-copy"]["replicated_bytes"] == kinds["light-copy"]["copied_bytes"] > 0
    assert kinds["search-leads"]["replicated_bytes"] == kinds["search-leads"]["read_bytes"] > 0


def test_thefts_keep_to_the_limit_though_the_regions_are_fixed(run):
    report = run("limited", limit=2)
    kinds = "index", "home-lists", "matched", "light-copy", "search-leads", "match-leads"
    moved = [traffic["network_bytes"] for kind, traffic in report["kinds"].items() if kind in kinds]
    copied = sum(moved) / report["input_bytes"]
    assert report["forecast_replication"] + copied < report["max_replication"] == 2


@pytest.mark.parametrize("stage", ["lighten", "scout-search", "sketch", "match", "measure", "finish"])
def test_a_node_that_dies_after_thefts_costs_only_time(run, failpoints, stage):
    failpoints.arm(f"task.{stage}.end", "crash")
    assert run(f"dies-{stage}")["faults"]


@pytest.mark.parametrize("stage", ["send", "join", "finish"])
def test_a_node_that_dies_after_thefts_with_whole_copies_costs_only_time(run, failpoints, stage):
    failpoints.arm(f"task.{stage}.end", "crash")
    report = run(f"whole-dies-{stage}", limit=WHOLE_COPIES)
    assert report["faults"] and report["kinds"]["index"]["copied_bytes"] > 0


def test_a_team_rebuilds_a_lost_region_each_from_the_routed_points(run, failpoints, shared_cluster):
    failpoints.arm("job.judge_speed", "always error")  # Or a starved node may rightly be left out.
    failpoints.arm("task.answer.start")
    folders = [Path(node["dir"]) for node in shared_cluster.status()["nodes"]]

    def indexings() -> set[tuple[str, str]]:
        marks = (path for folder in folders for path in find_files(folder, "files/job-*/begun-*-index-*"))
        return {(path.parent.name, path.name) for path in marks}

    def lose_an_owner() -> None:
        owner = failpoints.wait("task.answer.start")
        earlier = indexings()
        failpoints.arm("task.index.computed", "always hold")
        os.killpg(os.getpgid(owner), signal.SIGKILL)
        shared_cluster.wait_for(lambda _: len(indexings() - earlier) >= NODES - 1)
        (failpoints.folder / "task.index.computed").unlink()

    report = run("team", lose_an_owner)
    # The first searches rightly have scouts, and `measure` follows them all. The first fault need not be the kill.
    searched_at = min(span["start"] for span in report["timeline"] if span["task"]["stage"] == "measure")
    later = report | {"timeline": [span for span in report["timeline"] if span["start"] >= searched_at]}
    assert report["faults"]
    assert len({span["node"] for span in later["timeline"] if span["task"]["stage"] == "index"}) == NODES - 1
    assert len(nodes_that_ran(later, "search")) > 1 and not nodes_that_ran(later, "scout-search")
    assert report["kinds"]["home-lists"]["replicated_bytes"] > 0


def test_regions_of_several_segments_stay_on_their_owners_and_survive_a_kill(run, failpoints):
    failpoints.arm("job.judge_speed", "always error")  # Or a region may rightly leave a starved owner.
    failpoints.arm("task.measure.end", "crash")
    report = run("segments", layout=("--segments=3", "--parts=1"))
    assert report["faults"] and report["plan"]["chosen"]["segments"] == 3
    indexed = [s for s in report["timeline"] if s["task"]["stage"] == "index" and s["ending"] == "done"]
    first_runs = {s["task"]["index"]: s["node"] for s in sorted(indexed, key=lambda s: -s["start"])}
    assert len({(index // 3, node) for index, node in first_runs.items()}) == REGIONS
    # State crosses the network only as copies, and is never read from afar.
    assert report["kinds"]["index"]["network_bytes"] == report["kinds"]["index"]["copied_bytes"]


@pytest.mark.parametrize(("limit", "copy"), [(WHOLE_COPIES, "index-*"), (LIGHT_COPIES, "light-copy-*")])
def test_a_thief_that_dies_is_done_without(run, failpoints, shared_cluster, limit, copy):
    def kill_a_thief() -> None:
        nodes = shared_cluster.status()["nodes"]

        def thieves(_) -> list[dict]:
            holding = [node for node in nodes if has(node, copy)]
            return [node for node in holding if not has(node, "profiles-*")]

        os.killpg(shared_cluster.wait_for(thieves)[0]["pid"], signal.SIGKILL)

    old = {
        path
        for node in shared_cluster.status()["nodes"]
        for path in find_files(Path(node["dir"]), "files/job-*")
    }

    def has(node: dict, pattern: str) -> bool:
        return any(path.parent not in old for path in find_files(Path(node["dir"]), f"files/job-*/{pattern}"))

    assert run(f"thief-{limit}", kill_a_thief, limit=limit)["faults"]


def test_the_region_of_a_hung_task_moves(run, failpoints):
    failpoints.arm("task.refine.start")
    report = run("hung")
    assert failpoints.wait("task.refine.start")
    assert report["tasks_redone"] >= 1
