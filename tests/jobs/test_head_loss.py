"""A new head of Ray ends every worker, on every host. That must cost no more bytes than the loss of one host."""

import signal

import kestrel
import numpy as np
import pytest
from kestrel.cluster import etcd
from kestrel.cluster.jobs import records
from kestrel.cluster.processes import ProcessRegistry
from kestrel.core.system import Process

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


def lose_host(cluster, host: str) -> None:
    processes = [process for _, process in ProcessRegistry(cluster.config, host).running()]
    for process in processes:
        process.signal(signal.SIGSTOP)
    for process in processes:
        process.kill()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="every host fetches its points again")
def test_losing_the_host_of_the_head_leaves_a_job_under_its_limit(shared_cluster, calm, failpoints):
    cluster = shared_cluster
    failpoints.arm("task.home.end", "always hold")
    cluster.kestrel("run", "cloud", "--job=headless", "--detach")
    folder = records.find(etcd.connect(cluster.config), "headless").folder

    def every_region_is_indexed(_status: dict) -> bool:
        nodes = cluster.config.nodes.values()
        names = {file.name for node in nodes for file in node.dir.glob(f"files/{folder}/index-*")}
        return len(names) == calm["regions"]

    status = cluster.wait_for(lambda status: every_region_is_indexed(status) and status)
    workers = [Process.of(node["worker_pid"]) for node in status["nodes"]]
    lose_host(cluster, status["ray"]["head"])
    cluster.wait_for(lambda _: not any(worker.alive for worker in workers))
    failpoints.release()
    cluster.kestrel("run", "cloud", "--job=headless")
    report = kestrel.connect(cluster.file).result("headless").report
    assert report["digest"] == calm["digest"]
    if report["replication"] > 2:
        pytest.fail(
            f"replication ended at {report['replication']:.2f}, and at {calm['replication']:.2f} when calm"
        )
