"""A catalog that a restore replaced, and whose members return with their disks intact."""

import contextlib
import json
import shutil
import signal
import time

import kestrel
import numpy as np
import pytest
from kestrel.cluster.catalog import keys
from kestrel.cluster.etcd import connect, connect_to
from kestrel.cluster.etcd.disk import EtcdDisk, ask_hosts
from kestrel.cluster.membership import NODES
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.restore.write_offs import WRITTEN_OFF, NoteFile
from kestrel.errors import UnavailableError

from tests.cluster.etcd.test_etcd_members import crash, kept_aside, start_hosts, wait_until_waiting

OLD, NEW = ["host0", "host1", "host2"], ["host3", "host4"]
OUT_OF_REACH, TOO_FEW = "hosts are out of reach", "too few hosts have joined"


@pytest.fixture
def restored(start_cluster, tmp_path):
    """Six hosts. The catalog was restored on `NEW` while `OLD` were off, and has acknowledged a batch."""
    cluster = start_cluster(6, lease_seconds=4)
    wait_until_none_is_written_off(cluster)
    ingest(cluster, "saved", 0)
    cluster.kestrel("backup", tmp_path / "backup")
    crash(cluster, *OLD)
    cluster.kestrel("restore", tmp_path / "backup", "--name", NEW[0], "--without", *OLD)
    cluster.wait_for(lambda status: sum(bool(node["worker_pid"]) for node in status["nodes"]) == 3)
    ingest(cluster, "after", 100)
    return cluster


def ingest(cluster, batch, first_id):
    points, ids = np.eye(30, dtype=np.float32), np.arange(first_id, first_id + 30)
    kestrel.connect(cluster.file).ingest("d", points, ids=ids, batch=batch)


def batches(cluster):
    return sorted(batch["name"] for batch in json.loads(cluster.kestrel("batches", "d", "--json").stdout))


@contextlib.contextmanager
def paused(cluster, hosts):
    processes = [process for host in hosts for _, process in ProcessRegistry(cluster.config, host).running()]
    for process in processes:
        process.signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            process.signal(signal.SIGCONT)


def until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def wait_until_none_is_written_off(cluster):
    files = [NoteFile(cluster.config, host.name) for host in cluster.config.control_hosts]
    until(lambda: not any(note.written_off or note.retired for note in map(NoteFile.read, files)))


def test_old_members_wait_for_the_hosts_that_may_hold_a_newer_catalog(restored):
    def reports():
        return ask_hosts(restored.config, OLD).values()

    with paused(restored, NEW):
        start_hosts(restored, *OLD)
        until(
            lambda: any(r.is_running for r in reports()) or sum("host3" in r.waiting for r in reports()) == 3
        )
        assert not any(report.is_running for report in reports())
        assert "host3, host4, where a restore" in restored.kestrel("status", check=False).stderr
    until(lambda: all(kept_aside(restored, host) for host in OLD))
    restored.kestrel("etcd", "add", "host0")
    assert batches(restored) == ["after", "saved"]


def test_whoever_saw_the_restored_catalog_refuses_the_old_one_after_a_restart(restored, tmp_path):
    """The operator wrongly vouches for the old disks, so the old catalog does run."""
    crash(restored, *NEW, "host5")
    start_hosts(restored, *OLD)
    wait_until_waiting(restored, OLD, "kestrel etcd vouch")
    assert (
        restored.kestrel("etcd", "vouch", *OLD, check=False).returncode == 4
    )  # This user has seen the restore.
    newcomer = restored.env | {"XDG_STATE_HOME": str(tmp_path)}
    assert restored.popen("etcd", "vouch", *OLD, env=newcomer, stdout=None, stderr=None).wait() == 0
    old = connect_to(restored.config, OLD, patience=120)
    until(lambda: not old.get(NODES + "node5"))

    log = ProcessRegistry(restored.config, "host5").create().log_path("node5")
    log.write_text("")
    start_hosts(restored, "host5")
    until(lambda: "a restore has replaced" in log.read_text() or "has joined" in log.read_text())
    assert "has joined" not in log.read_text()
    with pytest.raises(UnavailableError, match="a restore has replaced"):
        connect(restored.config, patience=2).put("test", "lost")
    assert not old.get("test")
    reply = restored.kestrel("batches", "d", "--cluster", restored.dir / "read-only", check=False)
    assert reply.returncode == 7 and "a restore has replaced" in reply.stderr

    start_hosts(restored, *NEW)
    until(lambda: all(kept_aside(restored, host) for host in OLD))
    restored.wait_for(lambda status: [member["host"] for member in status["etcd"]] == NEW)
    assert batches(restored) == ["after", "saved"]


def test_a_second_restore_that_leaves_out_the_hosts_of_the_first_acknowledges_nothing(restored, tmp_path):
    take_away(restored, *NEW, "host5")
    start_hosts(restored, *OLD)
    wait_until_waiting(restored, OLD, "host3, host4, where a restore")
    assert ingest_after_a_second_restore(restored, tmp_path).returncode == 7


def test_nor_does_one_on_old_members_that_have_lost_their_etcd_data(restored, tmp_path):
    take_away(restored, *NEW, "host5")
    for host in OLD:
        shutil.rmtree(restored.dir / host / "etcd")
    start_hosts(restored, *OLD)
    wait_until_waiting(restored, OLD, "`kestrel restore` a backup")
    assert ingest_after_a_second_restore(restored, tmp_path).returncode == 7


def ingest_after_a_second_restore(cluster, tmp_path):
    cluster.env["XDG_STATE_HOME"] = str(tmp_path / "newcomer")
    cluster.kestrel("restore", tmp_path / "backup", "--without", *NEW)
    wait_for_nodes_on(cluster, OLD)
    return try_ingest(cluster, tmp_path, TOO_FEW)


def test_a_restore_can_be_repeated_while_the_same_hosts_are_off(restored, tmp_path):
    restored.kestrel("restore", tmp_path / "backup", "--overwrite", "--name", NEW[0], "--without", *OLD)
    wait_for_nodes_on(restored, [*NEW, "host5"])
    ingest(restored, "again", 200)


def test_a_host_that_has_heard_of_a_restore_tells_the_old_members_even_after_a_restart(restored):
    start_hosts(restored, "host0")
    until(lambda: kept_aside(restored, "host0"))
    crash(restored, "host0", *NEW)
    for host in NEW:
        shutil.rmtree(restored.dir / host)
        shutil.rmtree(restored.dir / host.replace("host", "node"))
    start_hosts(restored, *OLD, *NEW)
    wait_until_waiting(restored, OLD, "`kestrel restore` a backup")


def test_after_a_power_cut_a_dead_spare_host_holds_up_the_members_until_a_person_vouches(start_cluster):
    cluster = start_cluster(5, lease_seconds=4)
    ingest(cluster, "before", 0)
    crash(cluster, *OLD, *NEW)
    start_hosts(cluster, *OLD, "host3")
    wait_until_waiting(cluster, OLD, "host4, where a restore")
    said = cluster.kestrel("status", check=False).stderr
    print(said)
    assert "`kestrel etcd vouch host0 host1 host2`" in said
    until(lambda: ask_hosts(cluster.config, ["host3"]))
    cluster.kestrel("etcd", "vouch", *OLD)
    cluster.wait_for(lambda status: sum(bool(node["worker_pid"]) for node in status["nodes"]) == 4)
    ingest(cluster, "after", 100)
    assert batches(cluster) == ["after", "before"]


def start_and_back_up(start_cluster, hosts: int, tmp_path):
    cluster = start_cluster(hosts, lease_seconds=4)
    wait_until_none_is_written_off(cluster)
    cluster.kestrel("backup", tmp_path / "backup")
    return cluster


def take_away(cluster, *hosts):
    """Switches them off, and moves their folders out of sight, as those of another machine would be."""
    crash(cluster, *hosts)
    for host in hosts:
        (cluster.dir / host).rename(cluster.dir / f"{host}-away")


def lose_in_turn(cluster):
    take_away(cluster, "host3")
    catalog = connect(cluster.config, patience=120)
    until(lambda: (entry := catalog.get(WRITTEN_OFF + "host4")) and entry.value == ["host3"])
    take_away(cluster, "host4")


def bring_back(cluster, *hosts):
    for host in hosts:
        (cluster.dir / f"{host}-away").rename(cluster.dir / host)
    start_hosts(cluster, *hosts)


def wait_for_nodes_on(cluster, hosts):
    cluster.wait_for(lambda status: [n["host"] for n in status["nodes"] if n["state"] == "up"] == hosts)


def try_ingest(cluster, tmp_path, refusal):
    """The first reply that is an acknowledgement or that `refusal`. Nodes may yet lose their leases, and join again."""
    np.save(tmp_path / "points.npy", np.eye(30, dtype=np.float32))
    replies = []

    def has_verdict() -> bool:
        replies.append(reply := cluster.kestrel("ingest", "d", tmp_path / "points.npy", check=False))
        return not reply.returncode or refusal in reply.stderr

    until(has_verdict)
    return replies[-1]


def assert_that_a_restore_does_not_begin(cluster, backup, tmp_path):
    """It is made on `NEW`, without `OLD`."""
    cluster.kestrel("restore", backup, "--name", NEW[0], "--without", *OLD)
    wait_for_nodes_on(cluster, NEW)
    assert try_ingest(cluster, tmp_path, TOO_FEW).returncode == 7


def wake_members_that_were_only_cut_off(cluster, tmp_path):
    """The restored catalog's hosts are then out of reach, and commands come from a client that never saw it."""
    others = [host for host in cluster.config.hosts if host not in OLD]
    catalog = connect(cluster.config, patience=120)
    for host in others:  # For a moment, so that the old members' side has all of this batch.
        catalog.put(keys.draining(cluster.config.nodes_on(host)[0].name), {})
    ingest(cluster, "saved", 200)
    catalog.delete(keys.DRAINING, prefix=True)
    wait_until_none_is_written_off(cluster)
    cluster.kestrel("backup", tmp_path / "backup")
    with paused(cluster, OLD):
        cluster.kestrel("restore", tmp_path / "backup", "--name", NEW[0], "--without", *OLD)
        cluster.wait_for(lambda status: sum(node["state"] == "up" for node in status["nodes"]) == len(others))
        ingest(cluster, "after", 100)
        take_away(cluster, *others)
    cluster.env["XDG_STATE_HOME"] = str(tmp_path / "newcomer")


def ingest_on_members_that_were_only_cut_off(cluster, tmp_path, after_leases=True):
    wake_members_that_were_only_cut_off(cluster, tmp_path)
    if after_leases:
        wait_for_nodes_on(cluster, OLD)
    return try_ingest(cluster, tmp_path, OUT_OF_REACH)


def test_old_members_that_were_cut_off_from_most_hosts_acknowledge_nothing(start_cluster, tmp_path):
    cluster = start_cluster(7, lease_seconds=4, stall_seconds=10)
    assert ingest_on_members_that_were_only_cut_off(cluster, tmp_path).returncode == 7

    def refuses_to_commit() -> bool:
        reply = cluster.kestrel("run", "d", "--job", "night", "--k", 2, check=False)
        assert reply.returncode
        return OUT_OF_REACH in reply.stderr

    until(refuses_to_commit)


@pytest.mark.parametrize(("lease_seconds", "after_leases"), [(4, True), (600, False)])
def test_old_members_that_were_cut_off_with_most_hosts_acknowledge_nothing(
    start_cluster, tmp_path, lease_seconds, after_leases
):
    cluster = start_cluster(5, lease_seconds=lease_seconds)
    assert ingest_on_members_that_were_only_cut_off(cluster, tmp_path, after_leases).returncode == 7


def test_of_seven_hosts_the_five_go_on_and_a_catalog_restored_on_the_other_two_does_not_begin(
    start_cluster, tmp_path
):
    cluster, most = start_and_back_up(start_cluster, 7, tmp_path), [*OLD, "host5", "host6"]
    with paused(cluster, most):
        assert_that_a_restore_does_not_begin(cluster, tmp_path / "backup", tmp_path)
        take_away(cluster, *NEW)
    cluster.env["XDG_STATE_HOME"] = str(tmp_path / "newcomer")
    wait_for_nodes_on(cluster, most)
    assert try_ingest(cluster, tmp_path, OUT_OF_REACH).returncode == 0


def test_control_hosts_can_be_lost_one_after_another_and_a_restore_on_them_then_needs_a_persons_word(
    start_cluster, tmp_path
):
    cluster = start_and_back_up(start_cluster, 5, tmp_path)
    lose_in_turn(cluster)
    wait_for_nodes_on(cluster, OLD)
    assert try_ingest(cluster, tmp_path, OUT_OF_REACH).returncode == 0

    crash(cluster, *OLD)
    bring_back(cluster, *NEW)
    until(lambda: len(ask_hosts(cluster.config, NEW)) == 2)
    assert_that_a_restore_does_not_begin(cluster, tmp_path / "backup", tmp_path)
    assert cluster.kestrel("etcd", "write-off", *OLD, "host4", check=False).returncode == 4
    cluster.kestrel("etcd", "write-off", *OLD)
    assert try_ingest(cluster, tmp_path, TOO_FEW).returncode == 0


def test_a_cold_start_waits_again_for_a_host_whose_drain_was_undone(start_cluster):
    cluster = start_cluster(4)
    cluster.kestrel("drain", "node3")
    cluster.kestrel("drain", "node3", "--undo")
    crash(cluster, *cluster.config.hosts)
    start_hosts(cluster, *OLD)
    wait_until_waiting(cluster, OLD, "host3, where a restore")


def test_a_drain_that_is_undone_while_it_waits_for_the_hosts_does_not_succeed(start_cluster):
    cluster = start_cluster(4, lease_seconds=600)
    wait_until_none_is_written_off(cluster)
    unwritable = NoteFile(cluster.config, "host1").path
    with paused(cluster, ["host1"]):
        unwritable.unlink()
        unwritable.mkdir()
    drain = cluster.popen("drain", "node3")
    until(lambda: "host3" in NoteFile(cluster.config, "host0").read().retired)
    cluster.kestrel("drain", "node3", "--undo")
    _, said = drain.communicate()
    assert drain.returncode == 4 and "undone meanwhile" in said


def test_a_catalog_that_was_restored_on_one_host_of_three_answers_once_it_has_a_second(
    start_cluster, tmp_path
):
    cluster = start_cluster(3, lease_seconds=4)
    ingest(cluster, "saved", 0)
    cluster.kestrel("backup", tmp_path / "backup")
    crash(cluster, "host1", "host2")
    cluster.kestrel("restore", tmp_path / "backup", "--without", "host1", "host2")
    commands = [("drop", "d", "saved"), ("batches", "d", "--cluster", cluster.dir / "read-only")]
    for child in [cluster.popen(*command) for command in commands]:
        assert "only one member" in child.communicate()[1] and child.returncode == 7
    start_hosts(cluster, "host1")
    until(lambda: not cluster.kestrel("etcd", "add", "host1", check=False).returncode)
    assert batches(cluster) == ["saved"]


def test_a_restore_takes_in_the_nodes_of_a_catalog_that_was_founded_anew(start_cluster, tmp_path):
    cluster = start_cluster(2, lease_seconds=4)
    cluster.kestrel("backup", tmp_path / "backup")
    cluster.down()
    for each in (*cluster.config.hosts.values(), *cluster.config.nodes.values()):
        shutil.rmtree(each.dir)
    cluster.kestrel("etcd", "found")
    cluster.up()
    ingest(cluster, "today", 0)
    cluster.kestrel("restore", tmp_path / "backup", "--overwrite")
    wait_for_nodes_on(cluster, ["host0", "host1"])
    cluster.kestrel("orphans", "adopt", "--all")
    assert batches(cluster) == ["today"]


def test_restores_on_three_hosts_at_once_do_not_tie(start_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.kestrel("backup", tmp_path / "backup")
    cluster.down()
    for child in [
        cluster.popen("restore", tmp_path / "backup", "--overwrite", "--name", host) for host in OLD
    ]:
        assert child.communicate() and child.returncode == 0
    assert len({EtcdDisk(cluster.config, host).report().generation for host in OLD}) == 3
