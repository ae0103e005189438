"""A worker whose node Ray is draining hands over its work, and lets the node go."""

import json
import sys
from collections import Counter

import kestrel
import numpy as np
import pytest

from tests.files import find_files

from .sandbox import finish, wait_for

DRAIN = """
import subprocess, sys, ray
ray.init("auto")
(node,) = (node["NodeID"] for node in ray.nodes() if node["NodeManagerAddress"] == sys.argv[1])
reason = ["--reason=DRAIN_NODE_REASON_PREEMPTION", "--reason-message=test"]
command = [sys.executable, "-m", "ray.scripts.scripts", "drain-node", f"--node-id={node}", *reason]
subprocess.run([*command, *sys.argv[2:]], check=True)
"""


def scratch_files(node, pattern: str) -> list:
    return [path for folder in node.scratch() for path in find_files(folder, f"*/files/*/{pattern}")]


@pytest.mark.usefixtures("no_verdicts_on_speed")
def test_nodes_that_are_drained_in_turn_cost_no_task(sandbox, tmp_path):
    np.save(tmp_path / "in.npy", np.random.default_rng(0).standard_normal((20_000, 6), np.float32))
    options = "--ray=auto", "--workers=3", "--regions=6", "--max-replication=100", "--k=5"
    sandbox.hold_all("task.match.end")
    sandbox.hold_all("task.finish.start")
    driver = sandbox.popen("knn", tmp_path / "in.npy", tmp_path / "out", *options)
    wait_for(
        "every node to match",
        lambda: all(scratch_files(node, "begun-*-match-*") for node in sandbox.nodes),
    )
    for node, deadline in zip(sandbox.nodes, (["--deadline-remaining-seconds=600"], []), strict=False):
        sandbox.run(node.address, *deadline, program=[sys.executable, "-c", DRAIN])
    wait_for("the last node to inherit", lambda: len(scratch_files(sandbox.nodes[2], "index-*")) == 6)
    (sandbox.failpoints / "task.match.end").unlink()
    wait_for("both workers to be let go", lambda: len(sandbox.workers()) == 1)
    sandbox.release()
    finish(driver)
    report = json.loads((tmp_path / "out/_report.json").read_text())
    spans = [span for span in report["timeline"] if span["ending"] == "done"]
    runs = Counter(tuple(span["task"].values()) for span in spans)
    assert not [each for each in spans if runs[*each["task"].values()] > 1]
    assert sum(fault["what"] == "handed over and left" for fault in report["faults"]) == 2
    assert report["digest"] == kestrel.knn(tmp_path / "in.npy", 5).report["digest"]
