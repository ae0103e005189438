"""A new head of Ray ends every worker, on every host. That must cost no more bytes than the loss of one host."""

import json
import signal

import kestrel
import numpy as np
import pytest
from kestrel.cluster import etcd
from kestrel.cluster.catalog import records
from kestrel.cluster.processes import ProcessRegistry
from kestrel.core.system import Process

from tests.files import find_files

HOSTS = 6


def cloud(rows: int) -> np.ndarray:
    """Connected data, as an encoder makes it: there is a region for each node, and all are searched at once."""
    random = np.random.default_rng(0)
    first, second = random.standard_normal((14, 64)) / 14**0.5, random.standard_normal((64, 24)) / 8
    features = random.standard_normal((rows, 14)) * 0.96 ** np.arange(14)
    return (np.tanh(features @ first) @ second).astype(np.float32)


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster, module_failpoints, tmp_path_factory):
    cluster = start_module_cluster(HOSTS, env=module_failpoints.env)
    np.save(path := tmp_path_factory.mktemp("cloud") / "cloud.npy", cloud(300_000))
    cluster.kestrel("ingest", "cloud", path)
    return cluster


@pytest.fixture(scope="module")
def calm(shared_cluster) -> dict:
    """The report of a job that nothing disturbed."""
    return kestrel.connect(shared_cluster.file).run("cloud", job="calm").report


def written_once(report: dict, kind: str) -> float:
    """On a busy machine even a calm job may run a task twice, by a speculative attempt."""
    writers = {"points": ["route"], "index": ["home", "index"]}[kind]
    spans = [span for span in report["timeline"] if span["task"]["stage"] in writers]
    tasks = [span["task"]["index"] for span in spans if span["ending"] in ("done", "lost")]
    return report["kinds"][kind]["written_bytes"] * len(set(tasks)) / len(tasks)


def points_read_once(report: dict) -> float:
    return min(report["kinds"]["points"]["read_bytes"], written_once(report, "points"))


def lose_host(cluster, host: str) -> None:
    processes = [process for _, process in ProcessRegistry(cluster.config, host).running()]
    for process in processes:
        process.signal(signal.SIGSTOP)
    for process in processes:
        process.kill()


@pytest.mark.parametrize("moment", ["computed", "end"])
@pytest.mark.parametrize("stage", ["home", "index", "route"])
def test_losing_the_host_of_the_head_leaves_a_job_under_its_limit(
    shared_cluster, calm, failpoints, stage, moment
):
    cluster, options = shared_cluster, ["--parts=4"] if stage == "index" else []
    cluster.up()
    plan = json.loads(cluster.kestrel("plan", "cloud", "--json", *options).stdout)
    output, tasks = ("points", plan["shards"]) if stage == "route" else ("index", plan["chosen"]["regions"])
    failpoints.arm(f"task.{stage}.{moment}", "always hold")
    job = f"{stage}-{moment}"
    run = "run", "cloud", f"--job={job}", *options
    cluster.kestrel(*run, "--detach")
    folder = records.find(etcd.connect(cluster.config), job).folder

    def every_task_is_about_to_end(status: dict) -> dict | None:
        nodes = cluster.config.nodes.values()
        sign = output if moment == "end" else "interim" if stage == "route" else f"fetched-for-{stage}"
        names = {file.name for node in nodes for file in find_files(node.dir, f"files/{folder}/{sign}-*")}
        return status if len(names) >= tasks else None

    cluster.wait_for(every_task_is_about_to_end)
    status = cluster.status()
    workers = [Process.of(node["worker_pid"]) for node in status["nodes"]]
    lose_host(cluster, status["ray"]["head"])
    cluster.wait_for(lambda _: not any(worker.alive for worker in workers))
    failpoints.release()
    cluster.kestrel(*run)
    report = kestrel.connect(cluster.file).result(job).report
    assert report["digest"] == calm["digest"]
    # What was kept still counts. Another plan may pack the points a little better.
    assert report["kinds"]["points"]["read_bytes"] > 0.95 * points_read_once(calm)
    # So does what the lost attempts had written, and those that had written all are not run again.
    assert report["kinds"][output]["written_bytes"] > 0.95 * written_once(calm, output)
    takeover = min(fault["time"] for fault in report["faults"] if "took" in fault["what"])
    done = [span for span in report["timeline"] if (span["task"]["stage"], span["ending"]) == (stage, "done")]
    early = [span for span in done if span["start"] < takeover]
    assert 2 * len(early) > tasks if moment == "end" else not early
    assert report["replication"] <= 2
