"""A member of etcd whose disk is stuck, a host that comes with strange files, and hosts that are appended."""

import contextlib
import dataclasses
import fcntl
import json
import multiprocessing
import os
import shutil
import socket
import subprocess
import time

import kestrel
import numpy as np
import pytest
from kestrel import errors
from kestrel.cluster import web
from kestrel.cluster.config import HOST_PORTS, NODE_PORTS, Host
from kestrel.cluster.errors import Rejected
from kestrel.cluster.etcd import Session, connect, connect_to, disk
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.cluster.etcd.fence import Fence
from kestrel.cluster.etcd.retirement import RetiredHosts
from kestrel.cluster.host import layout
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.restore import generation
from test_etcd_members import crash, held_by_each_member, kept_aside, start_hosts, voters

POINTS = np.eye(30, dtype=np.float32)


@contextlib.contextmanager
def stuck_log(cluster, host: str):
    """No `fsync` of the log of that host's member returns."""
    if os.geteuid():
        pytest.skip("needs root, to trace a process")
    pid, calls = ProcessRegistry(cluster.config, host).find("etcd").pid, "fsync,fdatasync"
    (log,) = (cluster.dir / host / "etcd/data/member/wal").glob("*.wal")
    command = ["strace", "-f", "-o/dev/null", f"-p{pid}", f"-P{log}", f"-einject={calls}:delay_enter=900s"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline()
            yield
        finally:
            tracer.kill()


def is_read_without_patience(cluster, hosts: list[str]) -> bool:
    """Leaving the first member takes all the patience that this client has, as it may that of `status`."""
    with contextlib.suppress(errors.UnavailableError):
        return bool(connect_to(cluster.config, hosts, patience=0).get("test/new client"))
    return False


@pytest.mark.parametrize("is_leader", [True, False], ids=["leader", "follower"])
def test_clients_leave_a_member_whose_disk_is_stuck(start_cluster, is_leader):
    cluster = start_cluster(3)
    stuck = next(member["host"] for member in cluster.status()["etcd"] if member["leader"] == is_leader)
    others = [host for host in cluster.config.hosts if host != stuck]
    settled, well = (connect_to(cluster.config, hosts, patience=60) for hosts in ([stuck, *others], others))
    with (
        Session(settled, 30) as session,
        stuck_log(cluster, stuck),
    ):
        well.put("test/renewed", 1, session.id)
        well.put(
            "test/forsaken", 1, well.call(well.client.lease, 45, 10, idempotent=True).id
        )  # Never renewed.
        connect_to(cluster.config, [stuck, *others], patience=60).put("test/new client", 1)
        cluster.wait_for(lambda status: voters(status) == others)
        cluster.wait_for(lambda _: is_read_without_patience(cluster, [stuck, *others]))
        # A deposed leader goes on renewing leases, which the real one then ends.
        cluster.wait_for(lambda _: not well.get("test/forsaken"))
        assert well.get("test/renewed")
        cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"]))
        assert sum(member["leader"] for member in cluster.status()["etcd"]) == 1


@pytest.mark.parametrize("is_from_an_earlier_release", [False, True])
def test_the_folder_of_another_cluster_is_not_taken_for_a_restore(
    start_cluster, tmp_path, is_from_an_earlier_release
):
    cluster, later = start_cluster(4), start_cluster(1)
    later.down()
    note = later.dir / "host0/etcd/data" / disk.NOTE
    if is_from_an_earlier_release:
        note.write_text(json.dumps(json.loads(note.read_text())[:4]))
        (later.dir / f"host0/restored-{json.loads(note.read_text())[0]}").touch()
    else:
        Fence.of_host(later.config, "host0").advance(int(time.time()))
    (later.dir / "host0/credential-digests").unlink()
    connect(cluster.config, patience=120).put("test", "kept")
    crash(cluster, "host3")
    shutil.rmtree(cluster.dir / "host3")
    shutil.move(later.dir / "host0", cluster.dir / "host3")
    start_hosts(cluster, "host3")
    cluster.wait_for(lambda _: disk.ask_hosts(cluster.config, ["host3"]))
    report = disk.ask_hosts(cluster.config, ["host3"])["host3"]
    assert (report.generation, report.seen) == (0, 0)
    cluster.wait_for(lambda _: kept_aside(cluster, "host3"))
    assert held_by_each_member(cluster) == ["kept"] * 3
    assert not any(kept_aside(cluster, host) for host in ("host0", "host1", "host2"))


def test_an_ingest_ends_although_the_disk_of_a_spare_host_is_stuck(start_cluster, tmp_path):
    cluster = start_cluster(4)
    np.save(tmp_path / "points.npy", POINTS)
    os.mkfifo(cluster.dir / "host3/restored-0")  # Whoever asks this disk what it has seen waits for ever.
    cluster.kestrel("ingest", "d", tmp_path / "points.npy")


def test_a_host_whose_log_cannot_be_written_still_starts_the_head_that_it_has_won(start_cluster):
    """Its log is a pipe that is full, so a write waits for ever, as on a stuck disk."""
    cluster = start_cluster(1)
    before = cluster.status()["ray"]["epoch"]
    crash(cluster, "host0")
    reader, writer = os.pipe()
    with open(reader, "rb"), open(writer, "wb", buffering=0) as log:
        log.write(bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        cluster.children.append(cluster.popen("host", "--name", "host0", stdout=None, stderr=log))
        cluster.wait_for(
            lambda status: (status["ray"].get("epoch") or 0) > before and status["ray"].get("pid")
        )


def append_host(cluster, tmp_path):
    """Adds a host with one node to the cluster's file, and does not start it."""
    config, port = cluster.config, layout.reserve_ports(HOST_PORTS + NODE_PORTS, tmp_path)
    host, node = f"host{len(config.hosts)}", f"node{len(config.nodes)}"
    config.hosts[host] = Host(host, "127.0.0.1", port, cluster.dir / host)
    place = {"name": node, "host": host, "port": port + HOST_PORTS, "dir": cluster.dir / node}
    config.nodes[node] = dataclasses.replace(config.nodes["node0"], **place)
    config.save()


def test_hosts_that_were_appended_and_have_never_started_hold_nothing_up(start_cluster, tmp_path):
    cluster = start_cluster(3)
    for _ in range(2):
        append_host(cluster, tmp_path)
    kestrel.connect(cluster.file).ingest("d", POINTS)


def test_a_member_is_not_moved_to_a_host_that_running_hosts_do_not_know(start_cluster, tmp_path):
    cluster = start_cluster(3)
    append_host(cluster, tmp_path)
    cluster.up()
    client = kestrel.connect(cluster.file)
    for first in range(0, 12_000, 3000):
        client.ingest(
            "cards", np.random.default_rng(first).random((3000, 3), "f4"), ids=first + np.arange(3000)
        )
    client.run("cards", "nightly", 4, regions=8, scores=True)
    assert "every score" in cluster.kestrel("verify", "nightly").stdout

    cluster.kestrel("backup", tmp_path / "backup")
    for command in (
        ("etcd", "replace", "host2", "host3"),
        ("restore", tmp_path / "backup", "--overwrite", "--name=host3"),
    ):
        refused = cluster.kestrel(*command, check=False)
        assert refused.returncode == errors.UnavailableError.exit_code
        assert "restart host0, host1, host2" in refused.stderr
    assert voters(cluster.status()) == ["host0", "host1", "host2"]

    for host in ("host0", "host1", "host2"):
        crash(cluster, host)
        cluster.up()
    cluster.kestrel("etcd", "replace", "host2", "host3")
    crash(cluster, *cluster.config.hosts)
    cluster.up()
    assert voters(cluster.status()) == ["host0", "host1", "host3"]


def test_the_report_of_a_later_release_is_read(start_cluster, monkeypatch):
    config = start_cluster(1).config
    report = disk.ask_hosts(config)["host0"]
    monkeypatch.setattr(web, "fetch", lambda *_: json.dumps([*report, "a field of a later release"]))
    assert disk.ask_hosts(config)["host0"].generation == report.generation


def test_a_backup_that_was_taken_under_an_alarm_can_be_restored(start_cluster, tmp_path):
    cluster = start_cluster(2, etcd_quota_mib=4)
    etcd = connect(cluster.config, patience=120)
    etcd.put("test", "kept")
    with pytest.raises(Rejected, match="space"):
        for _ in range(200):
            etcd.put("history", "x" * 100_000)
    cluster.wait_for(lambda status: status["etcd_alarms"])
    cluster.kestrel("backup", tmp_path / "backup")
    cluster.down()
    cluster.kestrel("restore", tmp_path / "backup")
    cluster.up()
    kestrel.connect(cluster.file).ingest("cards", POINTS)
    assert connect(cluster.config, patience=120).get("test").value == "kept"


def test_a_forked_child_can_use_its_own_client_and_its_parents(start_cluster):
    cluster = start_cluster(2)
    client = kestrel.connect(cluster.file)
    client.ingest("cards", POINTS)
    uses = (
        lambda: kestrel.connect(cluster.file).ingest("own", POINTS),
        lambda: client.ingest("inherited", POINTS),
    )
    opened = client.run("cards", "nightly", 3)
    opened.to_arrow()

    def read_what_the_parent_opened():
        with pytest.raises(errors.KestrelError, match="open it again"):
            opened.to_arrow()
        client.result("nightly").to_arrow()

    for use in (*uses, read_what_the_parent_opened):
        child = multiprocessing.get_context("fork").Process(target=use)
        child.start()
        child.join(90)
        child.kill()
        assert child.exitcode == 0
    assert len(client.datasets()) == 3


@pytest.mark.parametrize("is_dead", [False, True])
def test_a_cold_start_does_not_wait_for_a_spare_host_that_was_retired(start_cluster, is_dead):
    cluster = start_cluster(4, lease_seconds=4)
    if is_dead:
        crash(cluster, "host3")
    cluster.kestrel("drain", "node3")
    cluster.wait_for(
        lambda _: not is_dead or all(each.retired for each in ask_hosts(cluster.config).values())
    )
    crash(cluster, *cluster.config.hosts)
    start_hosts(cluster, "host0", "host1", "host2")
    connect(cluster.config, patience=120).get("test")


@pytest.mark.parametrize(
    ("backup", "loses_a_note"), [("backup", False), ("before-the-drain", False), ("backup", True)]
)
def test_a_host_stays_retired_through_a_restore(start_cluster, tmp_path, backup, loses_a_note):
    cluster, staying = start_cluster(4), ["host0", "host1", "host2"]
    cluster.kestrel("backup", tmp_path / "before-the-drain")
    cluster.kestrel("drain", "node3")
    crash(cluster, "host3")
    cluster.kestrel("backup", tmp_path / "backup")
    cluster.kestrel("restore", tmp_path / backup, "--overwrite")
    marks = {"node3"} if backup == "backup" else set()
    for host in staying:  # As each supervisor does within a second.
        RetiredHosts(cluster.config, host).update(marks, lambda: staying)
    if loses_a_note:
        crash(cluster, "host2")
        (note := RetiredHosts(cluster.config, "host2")).path.unlink()
        start_hosts(cluster, "host2")
        cluster.wait_for(lambda _: note.read() == ["host3"])
    crash(cluster, *staying)
    start_hosts(cluster, *staying)
    connect(cluster.config, patience=120).get("test")


def test_a_restore_on_a_spare_host_keeps_the_members_in_three_racks(start_cluster, tmp_path):
    cluster = start_cluster(4, 4, "--racks=3")
    cluster.kestrel("backup", tmp_path / "backup")
    cluster.kestrel("restore", tmp_path / "backup", "--overwrite", "--name", "host3")
    hosts = cluster.wait_for(lambda status: len(voters(status)) == 3 and voters(status))
    assert len({cluster.config.hosts[host].rack for host in hosts}) == 3


def test_no_other_socket_can_take_the_port_on_which_etcd_is_founded(tmp_path, monkeypatch):
    config = layout.for_this_machine(tmp_path, 1, 1, layout.NodeSize(1, 1 << 30), {})
    command, refusals = generation.server_command, []

    def after_a_rival(registry, options):
        with socket.socket() as rival, pytest.raises(OSError) as refusal:
            rival.bind(("127.0.0.1", int(options["listen-client-urls"].rpartition(":")[2])))
        refusals.append(refusal)
        return command(registry, options)

    monkeypatch.setattr(generation, "server_command", after_a_rival)
    try:
        assert generation.found(config, "host0") == ["host0"] and refusals
    finally:
        for folder in (ProcessRegistry(config, "host0").folder, tmp_path / "host0", config.secrets.folder):
            shutil.rmtree(folder, ignore_errors=True)
