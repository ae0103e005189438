"""Members of etcd that return with an old disk, an empty one, or never."""

import json
import shutil
import signal
import time

import pytest
from kestrel.cluster import web
from kestrel.cluster.config import Config
from kestrel.cluster.errors import Rejected
from kestrel.cluster.etcd import Delete, connect, connect_to, vouching
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.cluster.etcd.log import last_position
from kestrel.cluster.etcd.members import REACHED, members
from kestrel.cluster.processes import ProcessRegistry
from kestrel.core.system import pausing
from kestrel.errors import AccessDeniedError


def voters(status):
    return [member["host"] for member in status["etcd"] if member["healthy"]]


def crash(cluster, *hosts):
    """Kills every process of those hosts at once."""
    registries = [ProcessRegistry(cluster.config, host) for host in hosts]
    while processes := [process for registry in registries for _, process in registry.running()]:
        for process in processes:
            process.signal(signal.SIGSTOP)
        for process in processes:
            process.kill()


def copy_of_disk(cluster, host):
    folder, member = cluster.dir / host / "etcd", ProcessRegistry(cluster.config, host).find("etcd")
    with pausing([member]):
        shutil.copytree(folder, folder.with_name("old"), ignore=shutil.ignore_patterns("*.tmp", ".*"))

    def restore():
        shutil.rmtree(folder)
        folder.with_name("old").rename(folder)

    return restore


def wait_until_applied(cluster, *hosts):
    """Until those members have every write so far."""
    for host in hosts:
        connect_to(cluster.config, [host], patience=120).get("test")


def start_hosts(cluster, *hosts):
    """As a service manager would, without waiting for anything."""
    cluster.children += [cluster.popen("host", "--name", host, stdout=None, stderr=None) for host in hosts]


def wait_until_waiting(cluster, hosts, reason):
    """Until each of those hosts says that its member does not start, for that reason."""
    deadline = time.monotonic() + 120
    while sum(reason in r.waiting for r in ask_hosts(cluster.config, hosts).values()) < len(hosts):
        assert time.monotonic() < deadline, ask_hosts(cluster.config, hosts)
        time.sleep(0.1)


def kept_aside(cluster, host):
    return list((cluster.dir / host / "etcd").glob("aside-*/member/wal/*.wal"))


def test_a_member_keeps_its_seat_unless_its_disk_is_old_or_empty(start_cluster):
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    restore = copy_of_disk(cluster, "host0")

    def reseated_after(spoil):
        before = {host: member.id for host, member in members(cluster.config, etcd).items()}
        etcd.put("test", before)
        index = last_position(cluster.dir / "host1/etcd/data/member/wal")[1]
        cluster.wait_for(lambda _: (seen := etcd.get(REACHED + "host0")) and seen.value > index)
        crash(cluster, "host0")
        spoil()
        cluster.up()
        assert etcd.get("test").value == before
        return [host for host, member in members(cluster.config, etcd).items() if member.id != before[host]]

    # Leaving would leave two members, of whom neither could be lost.
    assert reseated_after(lambda: None) == []
    assert reseated_after(restore) == ["host0"]
    assert kept_aside(cluster, "host0")
    assert reseated_after(lambda: shutil.rmtree(cluster.dir / "host0")) == ["host0"]


def test_an_old_disk_and_a_lagging_one_cannot_outvote_the_newest(start_cluster):
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    wait_until_applied(cluster, "host1")
    crash(cluster, "host1")
    etcd.put("test", "old")
    restore = copy_of_disk(cluster, "host0")
    etcd.put("test", "acknowledged")
    crash(cluster, "host0", "host2")
    restore()
    ends = [last_position(cluster.dir / host / "etcd/data/member/wal") for host in cluster.config.hosts]
    assert (0, 0) < ends[1] < ends[0] < ends[2]
    early = [cluster.popen("host", "--name", host) for host in ("host0", "host1")]
    for supervisor in early:
        verdict = next(line for line in supervisor.stderr if "etcd_supervisor" in line)
        assert "waits for host2" in verdict
    for supervisor in early:
        supervisor.terminate()
        supervisor.communicate()
    cluster.up()
    assert held_by_each_member(cluster) == ["acknowledged"] * 3


def test_two_that_restart_go_on_without_the_third_when_an_operator_vouches(start_cluster):
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    etcd.put("test", "kept")
    wait_until_applied(cluster, "host0", "host1")
    cluster.down()
    pair = ["host0", "host1"]
    start_hosts(cluster, *pair)
    wait_until_waiting(cluster, pair, "waits for host2")
    for refused, code in ((["host2"], 7), (["nobody"], 3), (["--cluster", cluster.dir / "read-only"], 11)):
        assert cluster.kestrel("etcd", "vouch", *pair, *refused, check=False).returncode == code
    reader, host = Config.load(cluster.dir / "read-only"), cluster.config.hosts["host0"]
    with pytest.raises(AccessDeniedError):
        web.fetch(reader, (host.ip, host.port), vouching.PATH, json.dumps(vouching.Word(pair, 0)))
    assert not any(report.is_trusted for report in ask_hosts(cluster.config, exact=True).values())
    cluster.kestrel("etcd", "vouch", *pair)
    assert etcd.get("test").value == "kept"


def test_a_member_moves_only_when_told_to_and_its_host_keeps_the_data(start_cluster):
    cluster = start_cluster(4)
    etcd = connect(cluster.config, patience=120)
    etcd.put("test", "kept")
    crash(cluster, "host0")
    assert "kestrel etcd replace" in cluster.kestrel("status").stdout
    # To remove a healthy member now would end the quorum.
    assert cluster.kestrel("etcd", "replace", "host1", "host3", check=False).returncode == 7
    assert cluster.kestrel("etcd", "replace", "host0", "host1", check=False).returncode == 3
    assert cluster.kestrel("etcd", "replace", "host3", "host0", check=False).returncode == 3  # Swapped.
    assert cluster.kestrel("etcd", "add", "host3", check=False).returncode == 3
    for _ in range(2):
        cluster.kestrel("etcd", "replace", "host0", "host3")
        assert voters(cluster.status()) == ["host1", "host2", "host3"]
    cluster.up()
    cluster.wait_for(lambda _: kept_aside(cluster, "host0"))
    cluster.down()
    cluster.up()
    cluster.kestrel("etcd", "replace", "host1", "host0")
    assert voters(cluster.status()) == ["host0", "host2", "host3"]
    assert etcd.get("test").value == "kept"


@pytest.mark.parametrize("have_returned", [False, True])
def test_former_members_and_an_empty_disk_wait_for_the_real_catalog(start_cluster, have_returned):
    cluster = start_cluster(5)
    etcd, first = connect(cluster.config, patience=120), ["host0", "host1", "host2"]
    for old, new in (("host0", "host3"), ("host1", "host4")):
        crash(cluster, old)
        cluster.kestrel("etcd", "replace", old, new)
    if have_returned:
        cluster.up()
        cluster.wait_for(lambda _: kept_aside(cluster, "host0") and kept_aside(cluster, "host1"))
    etcd.put("test", "kept")
    crash(cluster, *cluster.config.hosts)
    for folder in ("host2", "node2"):
        shutil.rmtree(cluster.dir / folder)
    start_hosts(cluster, *first)
    wait_until_waiting(cluster, first, "start the others" if have_returned else "waits for host3")
    assert "etcd has no quorum" in cluster.kestrel("status", check=False).stderr
    assert cluster.kestrel("etcd", "found", check=False).returncode == 4
    cluster.up()
    assert held_by_each_member(cluster) == ["kept"] * 3


def test_a_disk_replaced_while_the_other_members_are_paused_starts_nothing(start_cluster):
    cluster = start_cluster(5)
    for old, new in (("host0", "host3"), ("host1", "host4")):
        cluster.kestrel("etcd", "replace", old, new)
    connect(cluster.config, patience=120).put("test", "kept")
    cluster.wait_for(lambda _: kept_aside(cluster, "host0") and kept_aside(cluster, "host1"))
    paused = [
        process
        for host in ("host3", "host4")
        for _, process in ProcessRegistry(cluster.config, host).running()
    ]
    for process in paused:
        process.signal(signal.SIGSTOP)
    crash(cluster, "host2")
    shutil.rmtree(cluster.dir / "host2")
    start_hosts(cluster, "host2")
    wait_until_waiting(cluster, ["host0", "host1", "host2"], "start the others")
    for process in paused:
        process.signal(signal.SIGCONT)
    cluster.up()
    assert held_by_each_member(cluster) == ["kept"] * 3


def test_a_member_that_missed_a_restore_sets_its_catalog_aside_and_joins(start_cluster, tmp_path):
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    etcd.put("test", "saved")
    cluster.kestrel("backup", tmp_path / "backup")
    etcd.put("test", "undone")
    crash(cluster, "host2")
    cluster.kestrel("restore", tmp_path / "backup", "--overwrite")
    cluster.up()
    cluster.wait_for(lambda _: kept_aside(cluster, "host2"))
    cluster.wait_for(lambda status: len(voters(status)) == 3)
    assert held_by_each_member(cluster) == ["saved"] * 3


def test_status_shows_the_quota_alarm_until_it_is_lifted(start_cluster):
    cluster = start_cluster(2, etcd_quota_mib=4)
    etcd = connect(cluster.config, patience=120)
    with pytest.raises(Rejected, match="space"):
        for number in range(100):
            etcd.put(f"ballast/{number}", "x" * 200_000)
    cluster.wait_for(lambda status: status["etcd_alarms"] == ["NOSPACE"])
    for file in (cluster.file, cluster.dir / "read-only"):
        assert "ALARM" in cluster.kestrel("status", "--cluster", file).stdout
    revision = etcd.txn(then=[Delete("ballast/", prefix=True)]).revision
    for command in (["compact", "--physical", revision], ["defrag"], ["alarm", "disarm"]):
        cluster.kestrel("etcd", "ctl", *command)
    etcd.put("test", "works again")
    assert "ALARM" not in cluster.kestrel("status").stdout


def held_by_each_member(cluster):
    clients = [connect_to(cluster.config, [host], patience=120) for host in voters(cluster.status())]
    return [(entry := client.get("test")) and entry.value for client in clients]


@pytest.mark.parametrize("crashed", [["host0"], ["host1"], ["host0", "host1"]])
def test_two_hosts_keep_their_very_last_write_when_one_disk_is_lost(start_cluster, crashed):
    cluster = start_cluster(2)
    connect(cluster.config, patience=120).put("test", "kept")
    crash(cluster, *crashed)
    shutil.rmtree(cluster.dir / crashed[0])
    cluster.up()
    assert held_by_each_member(cluster) == ["kept"] * 2


def test_a_corrupt_member_does_not_hold_up_a_cold_start(start_cluster):
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    logs = [cluster.dir / host / "etcd/data/member/wal" for host in ("host0", "host1")]
    for attempt in range(10):
        wait_until_applied(cluster, "host2")
        crash(cluster, "host2")
        etcd.put("test", attempt)  # host2 must lack it, and has caught up with any earlier one.
        wait_until_applied(cluster, "host0", "host1")
        crash(cluster, "host0", "host1")
        if last_position(logs[0]) == last_position(logs[1]):
            break
        # The crash caught an entry on its way. The members rightly wait for a broken log that ends elsewhere.
        cluster.up()
    else:
        pytest.fail("the two logs never ended at the same entry")
    (cluster.dir / "host0/etcd/data/member/snap/db").write_bytes(b"garbage" * 10_000)
    cluster.up()
    assert etcd.get("test").value == attempt


def test_the_last_of_three_goes_on_alone_when_told_to(start_cluster):
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    # The leader, since it remembers how much the lost disks held.
    *lost, last = (member["host"] for member in sorted(cluster.status()["etcd"], key=lambda m: m["leader"]))
    etcd.put("test", "kept")
    wait_until_applied(cluster, last)
    crash(cluster, *lost)
    for host in lost:
        shutil.rmtree(cluster.dir / host)
    start_hosts(cluster, *lost)
    wait_until_waiting(cluster, lost, "`kestrel restore` there")
    cluster.kestrel("restore", cluster.dir / last / "etcd/data", "--name", last)
    cluster.up()
    assert held_by_each_member(cluster) == ["kept"] * 3


def test_nodes_refuse_an_etcd_that_was_founded_again(start_cluster):
    cluster = start_cluster(1)
    cluster.down()
    shutil.rmtree(cluster.dir / "host0")
    reply = cluster.kestrel("up", cluster.dir, check=False)
    assert reply.returncode and "kestrel restore" in reply.stderr
    assert cluster.kestrel("etcd", "found", check=False).returncode == 4
    away = (cluster.dir / "node0").rename(cluster.dir / "away")
    cluster.kestrel("etcd", "found")
    away.rename(cluster.dir / "node0")
    reply = cluster.kestrel("up", cluster.dir, check=False)
    assert reply.returncode and "another catalog" in reply.stderr
