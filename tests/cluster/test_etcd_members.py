"""Members of etcd that return with an old disk, an empty one, or never."""

import json
import shutil
import signal

import pytest
from kestrel.cluster import etcd_marks, web
from kestrel.cluster.etcd import connect, connect_to
from kestrel.cluster.etcd_log import last_position
from kestrel.cluster.etcd_seats import seats
from kestrel.cluster.processes import Site
from kestrel.cluster.quorum import Mark


def voters(status):
    return [member["host"] for member in status["etcd"] if member["healthy"]]


def crash(cluster, *hosts):
    """Kills every process of those hosts at once."""
    sites = [Site(cluster.config, host) for host in hosts]
    while processes := [process for site in sites for _, process in site.running()]:
        for process in processes:
            process.signal(signal.SIGSTOP)
        for process in processes:
            process.kill()


def copy_of_disk(cluster, host):
    folder, member = cluster.dir / host / "etcd", Site(cluster.config, host).find("etcd")
    member.signal(signal.SIGSTOP)
    shutil.copytree(folder, folder.with_name("old"), ignore=shutil.ignore_patterns("*.tmp", ".*"))
    member.signal(signal.SIGCONT)

    def restore():
        shutil.rmtree(folder)
        folder.with_name("old").rename(folder)

    return restore


def mark_of(cluster, host):
    config = cluster.config
    return Mark(
        *json.loads(web.fetch(config, ("127.0.0.1", config.hosts[host].port), etcd_marks.PATH, timeout=60))
    )


def wait_for_mark(cluster, host, revision):
    cluster.wait_for(lambda _: mark_of(cluster, host).revision >= revision)


def test_a_member_keeps_its_seat_unless_its_disk_is_old_or_empty(start_cluster):
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    restore = copy_of_disk(cluster, "host0")

    def reseated_after(spoil):
        before = {seat.host: seat.id for seat in seats(cluster.config, etcd)}
        revision = etcd.put("test", before)
        cluster.wait_for(lambda _: mark_of(cluster, "host1").shown.get("host0", 0) >= revision)
        crash(cluster, "host0")
        spoil()
        cluster.up()
        assert etcd.get("test").value == before
        return [seat.host for seat in seats(cluster.config, etcd) if seat.id != before[seat.host]]

    # Leaving would leave two members, of whom neither could be lost.
    assert reseated_after(lambda: None) == []
    assert reseated_after(restore) == ["host0"]
    assert reseated_after(lambda: shutil.rmtree(cluster.dir / "host0")) == ["host0"]


def test_an_old_disk_and_a_lagging_one_cannot_outvote_the_newest(start_cluster):
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    wait_for_mark(cluster, "host1", 1)
    crash(cluster, "host1")
    etcd.put("test", "old")
    restore = copy_of_disk(cluster, "host0")
    etcd.put("test", "acknowledged")
    crash(cluster, "host0", "host2")
    restore()
    ends = [last_position(cluster.dir / host / "etcd/data/member/wal") for host in cluster.config.hosts]
    assert (0, 0) < ends[1] < ends[0] < ends[2]
    for host in ("host0", "host2"):  # As when nothing was noted since the last idle spell.
        shutil.copy(cluster.dir / "host1/etcd/mark.json", cluster.dir / host / "etcd")
    early = [cluster.popen("host", "--name", host) for host in ("host0", "host1")]
    for keeper in early:
        verdict = next(line for line in keeper.stderr if "etcd_member" in line)
        assert "waits for host2" in verdict
    for keeper in early:
        keeper.terminate()
        keeper.communicate()
    cluster.up()
    assert held_by_each_member(cluster) == ["acknowledged"] * 3


def test_two_that_restart_go_on_without_the_third_when_an_operator_vouches(start_cluster):
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    revision = etcd.put("test", "kept")
    for host in ("host0", "host1"):
        wait_for_mark(cluster, host, revision)
    cluster.down()
    for host in ("host0", "host1"):
        (cluster.dir / host / "etcd/disk-is-current").touch()
        cluster.children.append(cluster.popen("host", "--name", host, stdout=None, stderr=None))
    assert etcd.get("test").value == "kept"


def test_a_member_lost_for_good_is_replaced_and_its_host_returns_as_a_standby(start_cluster):
    cluster = start_cluster(4, etcd_replace_seconds=2)
    etcd = connect(cluster.config, patience=120)
    etcd.put("test", "kept")
    crash(cluster, "host0")
    cluster.wait_for(lambda status: voters(status) == ["host1", "host2", "host3"])
    cluster.up()
    cluster.down()
    cluster.up()
    assert len(voters(cluster.status())) == 3
    assert etcd.get("test").value == "kept"


def held_by_each_member(cluster):
    clients = [connect_to(cluster.config, [host], patience=120) for host in cluster.config.hosts]
    return [(entry := client.get("test")) and entry.value for client in clients]


@pytest.mark.parametrize("crashed", [["host0"], ["host1"], ["host0", "host1"]])
def test_two_hosts_keep_their_very_last_write_when_one_disk_is_lost(start_cluster, crashed):
    cluster = start_cluster(2)
    for host in cluster.config.hosts:
        wait_for_mark(cluster, host, 1)
    connect(cluster.config, patience=120).put("test", "kept")
    crash(cluster, *crashed)
    shutil.rmtree(cluster.dir / crashed[0])
    cluster.up()
    assert held_by_each_member(cluster) == ["kept"] * 2


def test_a_corrupt_member_does_not_hold_up_a_cold_start(start_cluster):
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    wait_for_mark(cluster, "host2", 1)
    crash(cluster, "host2")
    revision = etcd.put("test", "kept")
    for host in ("host0", "host1"):
        wait_for_mark(cluster, host, revision)
    crash(cluster, "host0", "host1")
    (cluster.dir / "host0/etcd/data/member/snap/db").write_bytes(b"garbage" * 10_000)
    cluster.up()
    assert etcd.get("test").value == "kept"


def test_the_last_of_three_goes_on_alone_when_told_to(start_cluster):
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    # The leader, since it remembers how much the lost disks held.
    *lost, last = (member["host"] for member in sorted(cluster.status()["etcd"], key=lambda m: m["leader"]))
    wait_for_mark(cluster, last, etcd.put("test", "kept"))
    crash(cluster, *lost)
    for host in lost:
        shutil.rmtree(cluster.dir / host)
    (cluster.dir / last / "etcd/go-on-alone").touch()
    cluster.up()
    assert held_by_each_member(cluster) == ["kept"] * 3


def test_nodes_refuse_an_etcd_that_was_founded_again(start_cluster):
    cluster = start_cluster(1)
    cluster.down()
    shutil.rmtree(cluster.dir / "host0")
    reply = cluster.kestrel("up", cluster.dir, check=False)
    assert reply.returncode and "another catalog" in reply.stderr
