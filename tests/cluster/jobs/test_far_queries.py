"""A day with a bot, whose other queries touch every region and so travel by sketch, on a cluster that loses a node."""

import kestrel
import numpy as np
import pytest

K = 5
PAST, TODAY = np.split(np.random.default_rng(0).standard_normal((22_000, 24), np.float32), [10_000])
TODAY[::2] = 3 + TODAY[::2] / 1000
TODAY[1::20] = TODAY[1]
TODAY_IDS = np.arange(len(PAST), len(PAST) + len(TODAY), dtype=np.uint64)


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster, module_failpoints):
    cluster = start_module_cluster(4, env=module_failpoints.env, repair_after_seconds=1, lease_seconds=3600)
    client = kestrel.connect(cluster.file)
    client.ingest("cards", PAST, ids=np.arange(len(PAST), dtype=np.uint64), batch="past")
    client.ingest("cards", TODAY, ids=TODAY_IDS, batch="today")
    return cluster


@pytest.mark.parametrize(("stage", "parts"), [("match", 1), ("answer", 2)])
def test_a_node_killed_in_the_first_or_last_pass_costs_only_time(shared_cluster, failpoints, stage, parts):
    shared_cluster.up()
    shared_cluster.wait_for(lambda status: status["short_of_copies"] == 0)
    failpoints.arm(f"task.{stage}.end", "crash")
    options = "--queries-batch=today", f"--k={K}", "--regions=8", f"--parts={parts}"
    shared_cluster.kestrel("run", "cards", "--job", stage, *options)
    assert failpoints.wait(f"task.{stage}.end")

    result, truth = kestrel.connect(shared_cluster.file).result(stage), kestrel.Index(PAST).search(TODAY, K)
    rows = result.to_arrow().sort_by("id")
    assert result.report["faults"] and {"repeat-rows", "support"} <= set(result.report["kinds"])
    assert (
        rows["id"].to_pylist() == TODAY_IDS.tolist()
        and rows["neighbors"].to_pylist() == truth.neighbors.tolist()
    )
    assert rows["score"].to_pylist() == truth.distances[:, -1].tolist()
