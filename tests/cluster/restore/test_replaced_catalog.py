"""A catalog that a restore replaced, and whose members return with their disks intact."""

import contextlib
import json
import shutil
import time

import kestrel
import numpy as np
import pytest
from kestrel.cluster.config import Host
from kestrel.cluster.etcd import connect, connect_to
from kestrel.cluster.etcd.disk import EtcdDisk, ask_hosts
from kestrel.cluster.etcd.retirement import RetiredHosts
from kestrel.cluster.membership import NODES
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.restore.backup import restore
from kestrel.core.system import pausing
from kestrel.errors import UnavailableError

from tests.cluster.etcd.test_etcd_members import crash, kept_aside, start_hosts, voters, wait_until_waiting

OLD, NEW = ["host0", "host1", "host2"], ["host3", "host4"]


@pytest.fixture
def restored(start_cluster, tmp_path):
    """Six hosts. The catalog was restored beside stand-ins for `OLD`, moved to `NEW`, and has acknowledged a batch."""
    cluster = start_cluster(6, lease_seconds=4)
    ingest(cluster, "saved", 0)
    cluster.kestrel("backup", tmp_path / "backup")
    crash(cluster, *OLD)
    restore_beside_stand_ins(cluster, tmp_path / "backup", NEW[0], OLD)
    cluster.wait_for(lambda status: sum(bool(node["worker_pid"]) for node in status["nodes"]) == 3)
    ingest(cluster, "after", 100)
    return cluster


def ingest(cluster, batch, first_id):
    points, ids = np.eye(30, dtype=np.float32), np.arange(first_id, first_id + 30)
    kestrel.connect(cluster.file).ingest("d", points, ids=ids, batch=batch)


def batches(cluster):
    return sorted(batch["name"] for batch in json.loads(cluster.kestrel("batches", "d", "--json").stdout))


def paused(cluster, hosts):
    return pausing(
        process for host in hosts for _, process in ProcessRegistry(cluster.config, host).running()
    )


def until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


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
    restored.wait_for(lambda status: voters(status) == ["host1", *NEW])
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
    restored.wait_for(lambda status: voters(status) == ["host1", *NEW])
    assert batches(restored) == ["after", "saved"]


def test_a_second_restore_that_leaves_out_the_hosts_of_the_first_is_refused(restored, tmp_path):
    take_away(restored, *NEW, "host5")
    restored.env["XDG_STATE_HOME"] = str(tmp_path / "newcomer")
    start_hosts(restored, *OLD)
    wait_until_waiting(restored, OLD, "host3, host4, where a restore")
    assert_that_a_restore_is_refused(restored, tmp_path / "backup", OLD[0], NEW)

    crash(restored, *OLD)
    for host in OLD:
        shutil.rmtree(restored.dir / host / "etcd")
    start_hosts(restored, *OLD)
    wait_until_waiting(restored, OLD, "`kestrel restore` a backup")
    assert_that_a_restore_is_refused(restored, tmp_path / "backup", OLD[0], NEW)


def test_a_restore_can_be_repeated_while_the_same_hosts_are_off(restored, tmp_path):
    restore_beside_stand_ins(restored, tmp_path / "backup", NEW[0], OLD)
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
    cluster.kestrel("backup", tmp_path / "backup")
    return cluster


def take_away(cluster, *hosts):
    """Switches them off, and moves their folders out of sight, as those of another machine would be."""
    crash(cluster, *hosts)
    for host in hosts:
        (cluster.dir / host).rename(cluster.dir / f"{host}-away")


def bring_back(cluster, *hosts):
    for host in hosts:
        (cluster.dir / f"{host}-away").rename(cluster.dir / host)
    start_hosts(cluster, *hosts)


def wait_for_nodes_on(cluster, hosts):
    cluster.wait_for(lambda status: [n["host"] for n in status["nodes"] if n["state"] == "up"] == hosts)


@contextlib.contextmanager
def stand_ins(cluster, hosts):
    """Empty machines have the names of those hosts, which are off. Afterwards the old disks are back in their places."""
    config = cluster.config
    folders = [each.dir for host in hosts for each in (config.hosts[host], *config.nodes_on(host))]
    moved = {folder: folder.rename(f"{folder}-replaced") for folder in folders if folder.exists()}
    command, quiet = ("host", "--no-nodes", "--linger", "--name"), {"stdout": None, "stderr": None}
    cluster.children += [cluster.popen(*command, host, **quiet) for host in hosts]
    until(lambda: len(ask_hosts(config, hosts)) == len(hosts))
    yield
    crash(cluster, *hosts)
    for folder in folders:
        shutil.rmtree(folder, ignore_errors=True)
    for folder, aside in moved.items():
        aside.rename(folder)


def restore_beside_stand_ins(cluster, backup, host, off):
    """Two members end up on hosts that are not `off`, so the catalog outlasts the stand-ins."""
    staying = [each.name for each in cluster.config.control_hosts if each.name not in off]
    until(lambda: len(ask_hosts(cluster.config, staying)) == len(staying))
    with stand_ins(cluster, off):
        cluster.kestrel("restore", backup, "--overwrite", "--name", host)
        members = {*EtcdDisk(cluster.config, host).report().members}
        if len(leaving := members & {*off}) > 1:
            move = "etcd", "replace", min(leaving), min({*staying} - members)
            until(lambda: not cluster.kestrel(*move, check=False).returncode)


def assert_that_a_restore_is_refused(cluster, backup, host, silent):
    """As it is where each host is a machine, whose disk the command cannot read."""
    disk = EtcdDisk(cluster.config, host)
    generation = disk.report().generation
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Host, "is_on_loopback", False)
        with pytest.raises(UnavailableError, match=f"^{', '.join(silent)} may hold a catalog: start every"):
            restore(cluster.config, host, backup, overwrite=True)
    assert disk.report().generation == generation


@pytest.mark.parametrize(("hosts", "dead"), [(4, "host3"), (5, "host0")])
def test_after_a_power_cut_that_one_host_does_not_survive_it_is_enough_to_vouch(
    start_cluster, tmp_path, hosts, dead
):
    cluster = start_cluster(hosts, lease_seconds=4)
    others = [host for host in cluster.config.hosts if host != dead]
    ingest(cluster, "first", 0)
    cluster.kestrel("run", "d", "--job", "night", "--k", 2)
    crash(cluster, *cluster.config.hosts)
    take_away(cluster, dead)
    start_hosts(cluster, *others)
    wait_until_waiting(cluster, others, dead)
    cluster.kestrel("etcd", "vouch", *(host for host in OLD if host != dead))
    wait_for_nodes_on(cluster, others)
    cluster.kestrel("export", "night", tmp_path / "out")
    ingest(cluster, "second", 100)


def test_vouching_outlives_no_restart(start_cluster, tmp_path):
    """The word was true when it was given, and host3 has since forgotten the restore."""
    cluster = start_and_back_up(start_cluster, 5, tmp_path)
    crash(cluster, *OLD)
    for host in OLD:  # One at a time, so that none can start on the word.
        start_hosts(cluster, host)
        wait_until_waiting(cluster, [host], "may hold its newest data")
        cluster.kestrel("etcd", "vouch", host)
        assert ask_hosts(cluster.config, [host], exact=True)[host].is_trusted
        crash(cluster, host)
    restore_beside_stand_ins(cluster, tmp_path / "backup", NEW[0], OLD)
    take_away(cluster, *NEW)
    cluster.env["XDG_STATE_HOME"] = str(tmp_path / "newcomer")
    cluster.wipe("node3")
    start_hosts(cluster, *OLD, "host3")
    wait_until_waiting(cluster, [*OLD, "host3"], "kestrel etcd vouch")
    assert cluster.kestrel("batches", "d", check=False).returncode == 7
    reports = ask_hosts(cluster.config, OLD, exact=True)
    assert [report.is_trusted or report.is_running for report in reports.values()] == [False] * 3


def test_a_cold_start_waits_again_for_a_host_whose_drain_was_undone(start_cluster):
    cluster = start_cluster(4)
    cluster.kestrel("drain", "node3")
    cluster.kestrel("drain", "node3", "--undo")
    crash(cluster, *cluster.config.hosts)
    start_hosts(cluster, *OLD)
    wait_until_waiting(cluster, OLD, "host3, where a restore")


def test_a_drain_that_is_undone_while_it_waits_for_the_hosts_does_not_succeed(start_cluster):
    cluster = start_cluster(4, lease_seconds=600)
    unwritable = RetiredHosts(cluster.config, "host1").path
    until(unwritable.exists)
    with paused(cluster, ["host1"]):
        unwritable.unlink()
        unwritable.mkdir()
    drain = cluster.popen("drain", "node3")
    until(lambda: RetiredHosts(cluster.config, "host0").read() == ["host3"])
    cluster.kestrel("drain", "node3", "--undo")
    _, said = drain.communicate()
    assert drain.returncode == 4 and "undone meanwhile" in said


def test_a_catalog_that_was_restored_on_one_host_of_three_answers_once_all_have_yielded(
    start_cluster, tmp_path
):
    cluster = start_cluster(3, lease_seconds=4)
    ingest(cluster, "saved", 0)
    cluster.kestrel("backup", tmp_path / "backup")
    crash(cluster, "host1", "host2")
    assert "once you start" in cluster.kestrel("restore", tmp_path / "backup", "--overwrite").stdout
    start_hosts(cluster, "host1")
    wait_until_waiting(cluster, OLD[:2], "waits for host2 to give up")
    commands = [("drop", "d", "saved"), ("batches", "d", "--cluster", cluster.dir / "read-only")]
    for child in [cluster.popen(*command) for command in commands]:
        assert child.communicate() and child.returncode == 7
    start_hosts(cluster, "host2")
    wait_for_nodes_on(cluster, OLD)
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
