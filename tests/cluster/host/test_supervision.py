"""What starts, what stops, and what a death costs."""

import contextlib
import itertools
import os
import signal
import time
from pathlib import Path

import pytest
from kestrel.cluster.etcd import connect
from kestrel.cluster.host.ray_host import BARREN_HEADS
from kestrel.cluster.launcher import ActorLauncher
from kestrel.cluster.processes import ProcessRegistry
from kestrel.core.system import Process

from tests.files import ask_threads


def workers(status):
    return {node["name"]: node["worker_pid"] for node in status["nodes"]}


def wait_for_new_workers(cluster, before, names):
    """Returns the names of all the nodes whose worker has changed."""

    def replaced(status):
        now = workers(status)
        return all(now.values()) and all(now[name] != before[name] for name in names) and now

    return {name for name, pid in cluster.wait_for(replaced).items() if pid != before[name]}


def away_from_the_head(status):
    """A node whose lack of a worker, among three hosts, does not make the head give up and restart every raylet."""
    return next(node for node in status["nodes"] if node["host"] != status["ray"]["head"])


def children_of(pid: int) -> set[int]:
    found = set()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has just ended.
            found.update(map(int, (thread / "children").read_text().split()))
    return found


def processes_in_sessions(pids):
    sessions = {os.getsid(pid) for pid in pids}
    found = []
    for path in Path("/proc").glob("[0-9]*"):
        try:
            if os.getsid(int(path.name)) in sessions:
                found.append(Process.of(int(path.name)))
        except ProcessLookupError:
            pass
    return found


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    # A lease that no busy test machine can outlast, so that any death seen here was seen by other means.
    return start_module_cluster(4, 3, lease_seconds=3600)


def test_a_node_leads_a_group_that_holds_its_worker_and_nothing_shared(cluster):
    status = cluster.status()
    groups = {node["pid"] for node in status["nodes"]}
    assert all(os.getpgid(node["worker_pid"]) == node["pid"] for node in status["nodes"])
    assert all(os.getpriority(os.PRIO_PROCESS, pid) == os.nice(0) for pid in workers(status).values())
    shared = [host[name] for host in status["hosts"] for name in ("pid", "raylet_pid", "etcd_pid")]
    assert not groups & {os.getpgid(pid) for pid in [*shared, status["ray"]["pid"]]}


def test_a_killed_node_is_noticed_and_costs_only_its_own_worker(cluster):
    before = workers(cluster.status())
    cluster.kill("node0")
    cluster.wait_for(lambda status: status["nodes"][0]["state"] == "down")
    cluster.up("node0")
    assert wait_for_new_workers(cluster, before, ["node0"]) == {"node0"}
    node = cluster.node("node0")
    assert os.getpgid(node["worker_pid"]) == node["pid"]


def test_a_killed_worker_is_replaced(cluster):
    before = cluster.status()
    os.kill(workers(before)["node1"], signal.SIGKILL)
    assert wait_for_new_workers(cluster, workers(before), ["node1"]) == {"node1"}
    assert cluster.node("node1")["pid"] == before["nodes"][1]["pid"]


def test_a_worker_that_is_killed_before_ray_knows_it_is_replaced(start_cluster):
    cluster = start_cluster(3)
    before = cluster.status()
    node = away_from_the_head(before)
    raylet = next(host["raylet_pid"] for host in before["hosts"] if host["name"] == node["host"])
    known = children_of(raylet)
    os.kill(node["worker_pid"], signal.SIGKILL)
    while not (successors := children_of(raylet) - known):
        time.sleep(0.01)
    for pid in successors:
        os.kill(pid, signal.SIGKILL)
    cluster.wait_for(lambda status: workers(status)[node["name"]] not in {None, *successors, *known})


def test_the_wait_for_a_starting_worker_stays_short_however_many_have_died_unseen(cluster):
    """A cluster must be whole two minutes after the last fault. To kill that many for real takes seven minutes."""
    launcher = ActorLauncher(cluster.config, connect(cluster.config), epoch=0)
    launcher._membership.close()
    launcher._overdue["node1"] = 20
    assert launcher._patience("node1") <= 100 * cluster.config.oversubscription


def test_workers_that_cannot_join_are_not_started_often_enough_to_use_up_the_ports(start_cluster, tmp_path):
    search_path = os.pathsep.join([str(tmp_path), *filter(None, [os.environ.get("PYTHONPATH")])])
    cluster = start_cluster(3, env={"PYTHONPATH": search_path}, lease_seconds=3600)
    before = cluster.status()
    node = away_from_the_head(before)
    log = ProcessRegistry(cluster.config, before["ray"]["head"]).log_path("launcher")

    def failures() -> int:
        return log.read_text().count("giving up a new worker")

    # New processes lack a module, like those of a host that has yet to be upgraded.
    (breakage := tmp_path / "sitecustomize.py").write_text(
        "import sys; sys.modules['kestrel.runtime'] = None"
    )
    earlier, began = failures(), time.monotonic()
    try:
        os.kill(node["worker_pid"], signal.SIGKILL)
        while failures() < earlier + 4:
            time.sleep(0.1)
        time.sleep(10)
        attempts, minutes = failures() - earlier, (time.monotonic() - began) / 60
    finally:
        breakage.unlink()
    # A port is free again after a minute, and a host has four for each node. A slow machine makes fewer attempts.
    assert attempts <= 4 + 3 * minutes
    wait_for_new_workers(cluster, workers(before), [node["name"]])


def test_a_killed_raylet_costs_only_the_workers_of_its_host(cluster):
    for host in cluster.status()["hosts"]:
        before = cluster.status()
        mine = {node["name"] for node in before["nodes"] if node["host"] == host["name"]}
        os.kill(host["raylet_pid"], signal.SIGKILL)
        assert wait_for_new_workers(cluster, workers(before), mine) == mine


def test_a_killed_head_is_replaced(cluster):
    before = cluster.status()
    os.kill(before["ray"]["pid"], signal.SIGKILL)
    wait_for_new_workers(cluster, workers(before), workers(before))
    after = cluster.status()
    assert after["ray"]["epoch"] > before["ray"]["epoch"]
    assert [node["pid"] for node in after["nodes"]] == [node["pid"] for node in before["nodes"]]


def test_ray_goes_on_although_no_log_of_its_own_can_be_written_to_a_data_disk(start_cluster):
    """Each is a pipe that is full, so a write waits for ever, as on a stuck disk."""
    cluster = start_cluster(3)
    before = cluster.status()
    with contextlib.ExitStack() as pipes:
        for host, name in itertools.product(cluster.config.hosts.values(), ("head", "launcher", "raylet")):
            (log := host.dir / f"logs/{name}.log").unlink(missing_ok=True)
            os.mkfifo(log)
            pipes.callback(os.close, pipe := os.open(log, os.O_RDWR | os.O_NONBLOCK))
            os.write(pipe, bytes(1 << 20))
        os.kill(before["ray"]["pid"], signal.SIGKILL)
        wait_for_new_workers(cluster, workers(before), workers(before))
        # The head logs the death of a worker, and is then needed to start another.
        before = workers(cluster.status())
        os.kill(before["node0"], signal.SIGKILL)
        wait_for_new_workers(cluster, before, ["node0"])


def test_a_killed_supervisor_is_replaced_and_adopts_its_etcd(cluster):
    before = cluster.status()
    index = [host["name"] for host in before["hosts"]].index(before["ray"]["head"])
    os.kill(before["hosts"][index]["pid"], signal.SIGKILL)
    wait_for_new_workers(cluster, workers(before), workers(before))
    assert cluster.status()["hosts"][index]["etcd_pid"] == before["hosts"][index]["etcd_pid"]


def test_a_node_paused_past_its_lease_rejoins(start_cluster):
    cluster = start_cluster(2)
    before = workers(cluster.status())
    pid = cluster.signal("node1", signal.SIGSTOP)
    cluster.wait_for(lambda status: status["nodes"][1]["state"] == "down")
    os.killpg(pid, signal.SIGCONT)
    wait_for_new_workers(cluster, before, ["node1"])
    assert cluster.node("node1")["pid"] == pid


def test_down_stops_all_of_its_own_cluster_and_no_other(start_cluster, cluster):
    doomed = start_cluster(2)
    connect(doomed.config).put("test", "kept")
    doomed.kill("node0")
    by_hand = doomed.popen("node", "--name", "node0")
    doomed.wait_for(
        lambda status: status["nodes"][0]["pid"] == by_hand.pid and status["nodes"][0]["worker_pid"]
    )
    doomed.signal("node1", signal.SIGSTOP)
    processes = processes_in_sessions(host["pid"] for host in doomed.status()["hosts"])
    others = workers(cluster.status())
    doomed.down()
    by_hand.communicate(timeout=60)
    assert not [process for process in processes if not process.wait(10)]
    assert workers(cluster.status()) == others
    doomed.up()
    assert connect(doomed.config).get("test").value == "kept"


def test_up_refuses_another_size_for_the_same_folder(cluster):
    reply = cluster.kestrel("up", cluster.dir, "--nodes", 9, check=False)
    assert reply.returncode == 4 and "4 nodes" in reply.stderr


@pytest.mark.parametrize(
    "option", ["--set=copies=3", "--set=stall_seconds=7", "--memory=3GiB", "--cores=999"]
)
def test_up_passes_over_no_option_that_differs_from_the_clusters_file(cluster, option):
    reply = cluster.kestrel("up", cluster.dir, option, check=False)
    assert reply.returncode == 4 and "edit cluster.toml" in reply.stderr
    cluster.kestrel("up", cluster.dir, "--set=copies=2")


def test_up_does_not_pretend_to_hold_nodes_to_the_cores_that_their_file_only_names(cluster):
    assert not cluster.config.settings.confine
    reply = cluster.kestrel("up", cluster.dir, f"--cores={cluster.config.nodes['node0'].cores}", check=False)
    assert reply.returncode == 4 and "confine = false" in reply.stderr


def test_a_node_is_held_to_its_cores(start_cluster):
    node = start_cluster(1, 1, "--cores=1").node("node0")
    cores = [os.sched_getaffinity(node["pid"]), *ask_threads(node["worker_pid"], os.sched_getaffinity)]
    assert set(map(len, cores)) == {1}


def test_a_server_does_not_outlive_a_supervisor_that_died_before_recording_it(start_cluster, tmp_path):
    cluster = start_cluster(1, env={"KESTREL_FAILPOINTS": str(tmp_path)})
    host = cluster.status()["hosts"][0]
    (tmp_path / "host.before_record").touch()
    os.kill(host["etcd_pid"], signal.SIGKILL)
    while not (tmp_path / f"host.before_record.{host['pid']}").exists():
        time.sleep(0.05)
    children = [Process.of(pid) for pid in children_of(host["pid"])]
    recorded = [process for _, process in ProcessRegistry(cluster.config, "host0").running()]
    unrecorded = [child for child in children if child.alive and child not in recorded]
    os.kill(host["pid"], signal.SIGKILL)
    try:
        assert unrecorded and all(child.wait(60) for child in unrecorded)
        cluster.wait_for(lambda status: status["etcd"][0]["pid"] and status["etcd"][0]["healthy"])
    finally:
        for child in unrecorded:
            child.kill()


def test_heads_do_not_give_way_for_ever_to_workers_that_are_only_slow(start_cluster, tmp_path):
    """A head's first wait is cut to two seconds, and each worker needs over four."""
    (tmp_path / "sitecustomize.py").write_text(
        "import sys, time\n"
        "if 'default_worker.py' in ' '.join(sys.orig_argv[:3]): time.sleep(2)\n"
        "if '--linger' in sys.orig_argv:\n"
        "    from kestrel.cluster.host import ray_host\n"
        "    ray_host.NO_WORKERS_SECONDS, ray_host._DOUBLINGS_MAX = 2, 6\n"
    )
    search_path = os.pathsep.join([str(tmp_path), *filter(None, [os.environ.get("PYTHONPATH")])])
    cluster = start_cluster(2, env={"PYTHONPATH": search_path})
    etcd = connect(cluster.config, patience=120)
    cluster.wait_for(lambda _: not etcd.get(BARREN_HEADS))
