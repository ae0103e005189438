"""Clusters that `kestrel up` did not start: separate hosts, and the user's own etcd and Ray."""

import os
import signal
import subprocess
import sys
import tempfile

import numpy as np
import pytest
from kestrel.cluster.processes import ProcessRegistry

from tests.ports import free_port


def assert_a_job_commits(cluster, tmp_path):
    np.save(tmp_path / "points.npy", np.random.default_rng(0).random((2000, 4), np.float32))
    cluster.kestrel("ingest", "points", tmp_path / "points.npy")
    cluster.kestrel("run", "points", "--job", "one", "--regions", 3)
    assert cluster.status()["jobs"][0]["state"] == "committed"


def test_hosts_run_a_job_restart_their_nodes_and_stop_whole(start_machines, tmp_path):
    cluster = start_machines(3, nodes_each=2)
    killed = cluster.signal("host1-1", signal.SIGKILL)
    cluster.wait_for(lambda status: all(n["worker_pid"] and n["pid"] != killed for n in status["nodes"]))
    assert_a_job_commits(cluster, tmp_path)
    supervisor = cluster.children[0]
    processes = [process for _, process in ProcessRegistry(cluster.config, "host0").running()]
    supervisor.terminate()
    assert supervisor.wait(timeout=120) == 0
    assert processes and not any(process.alive for process in processes)


def test_a_node_brings_its_host_up_and_takes_it_down(start_machines):
    cluster = start_machines(1, command="node")
    node = cluster.node("host0-0")
    assert os.getpgid(node["worker_pid"]) == node["pid"] == cluster.children[0].pid
    assert cluster.kestrel("node", "--name", "host0-0", check=False).returncode == 4
    cluster.children[0].terminate()
    assert cluster.children[0].wait(timeout=120) == 0
    assert not list(ProcessRegistry(cluster.config, "host0").running())


@pytest.fixture
def own_services(tmp_path):
    """The addresses of an etcd and a Ray that were started the usual way."""
    client, peer = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
    urls = [
        f"--listen-client-urls={client}",
        f"--advertise-client-urls={client}",
        f"--listen-peer-urls={peer}",
    ]
    ray_script = "import ray, sys; print(ray.init('local', num_cpus=2, include_dashboard=False, object_store_memory=10**8, _temp_dir=sys.argv[1])['address'], flush=True); input()"
    env = {**os.environ, "RAY_AUTH_MODE": "disabled", "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0"}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with (
        tempfile.TemporaryDirectory(dir="/tmp", ignore_cleanup_errors=True) as short,
        subprocess.Popen(["etcd", f"--data-dir={tmp_path}/etcd", *urls], stderr=subprocess.DEVNULL) as etcd,
        subprocess.Popen([sys.executable, "-c", ray_script, short], env=env, **pipes) as ray,
    ):
        try:
            yield client, ray.stdout.readline().strip()
        finally:
            etcd.kill()


def test_a_job_runs_on_the_users_own_etcd_and_ray(own_services, start_cluster, tmp_path):
    etcd, ray = own_services
    env = {"RAY_AUTH_MODE": "disabled"}
    cluster = start_cluster(2, 2, f"--etcd={etcd}", f"--ray={ray}", env=env)
    assert_a_job_commits(cluster, tmp_path)
    assert not any(host["etcd_pid"] or host["raylet_pid"] for host in cluster.status()["hosts"])
