"""Copies in different racks, and the third copy, on real clusters that lose whole racks with their disks."""

import shutil
from dataclasses import replace

import kestrel
import pytest
from kestrel import errors
from kestrel.cluster import membership
from kestrel.cluster.catalog.records import COORDINATOR
from kestrel.cluster.processes import ProcessRegistry

from tests.files import find_files


def destroy(config, *hosts: str) -> None:
    """Kills every process of the hosts, and removes their disks, with etcd's data."""
    registries = [ProcessRegistry(config, host) for host in hosts]
    # A node starts its supervisor again, and a supervisor its servers.
    while running := [process for registry in registries for _, process in registry.running()]:
        for process in running:
            process.kill()
    for host in hosts:
        for each in (config.hosts[host], *config.nodes_on(host)):
            shutil.rmtree(each.dir)


def name_racks(config, racks: str) -> None:
    """Gives each host in turn one letter as its rack."""
    hosts = {h.name: replace(h, rack=rack) for h, rack in zip(config.hosts.values(), racks, strict=True)}
    replace(config, hosts=hosts).save()


def racks_on_disks(config, pattern: str) -> dict[str, list[str]]:
    """The rack of each copy, for every file that matches."""
    found = {}
    for node in config.nodes.values():
        for path in find_files(node.dir, pattern):
            found.setdefault(str(path.relative_to(node.dir)), []).append(config.hosts[node.host].rack)
    assert found
    return found


def is_spread(config, pattern: str) -> bool:
    return all(len(set(racks)) >= 2 for racks in racks_on_disks(config, pattern).values())


def assert_reads_whole(rig, job: str, points) -> None:
    expected = kestrel.knn(points, k=3).to_arrow().sort_by("id")
    found = rig.client.run("cards", job, k=3, regions=8).to_arrow().sort_by("id")
    assert found.cast(expected.schema).equals(expected)


def test_five_hosts_go_on_without_a_rack_of_two(start_rig):
    rig = start_rig(5, 5, "--racks=3", lease_seconds=4)
    rig.client.ingest("cards", points := rig.points(2000))
    destroy(rig.config, *(host.name for host in max(rig.config.racks.values(), key=len)))
    rig.cluster.wait_for(lambda status: sum(node["state"] == "up" for node in status["nodes"]) == 3)
    assert_reads_whole(rig, "night", points)


def test_five_hosts_go_on_without_a_rack_of_two_that_has_no_member(start_rig):
    """As when a cluster of three gains a rack."""
    rig = start_rig(5, 5, "--racks=4", lease_seconds=4)
    rig.client.ingest("cards", points := rig.points(2000))
    rack = [host.name for host in max(rig.config.racks.values(), key=len)]
    assert rack == ["host0", "host4"]
    rig.kestrel("etcd", "replace", "host0", "host3")
    destroy(rig.config, *rack)
    rig.cluster.wait_for(lambda status: sum(node["state"] == "up" for node in status["nodes"]) == 3)
    assert_reads_whole(rig, "night", points)


def test_the_rack_of_the_coordinator_and_of_a_member_of_etcd_is_destroyed_in_a_job(start_rig):
    rig = start_rig(8, 8, "--racks=3", lease_seconds=4)
    config, points = rig.config, rig.points(40_000)
    # Repair would hide a copy that its writer had put in the wrong place.
    no_repair = rig.arm("repair.before_copy", "always hold")
    for start in range(0, len(points), 10_000):
        rig.client.ingest("cards", points.slice(start, 10_000))
    assert is_spread(config, "files/batch-*/*.parquet")
    rig.arm("commit.before")
    rig.kestrel("run", "cards", "--job=first", "--k=3", "--regions=8", "--detach")
    held = rig.caught("commit.before")
    for durable in ("*.parquet", "plan-*", "label-*"):
        assert is_spread(config, f"files/job-*/{durable}")
    held.unlink()
    assert_reads_whole(rig, "first", points)

    status = rig.cluster.status()
    assert [host["rack"] for host in status["hosts"]] == [f"rack{index % 3}" for index in range(8)]
    assert not any(rack["would_lose"] or rack["would_stop_etcd"] for rack in status["racks"])
    # At the start the seat rightly goes to the head's host if the other workers are slow to come. Now they all stand.
    rig.etcd.delete(COORDINATOR)
    seat = rig.until(lambda: rig.etcd.get(COORDINATOR))
    coordinator = config.hosts[config.nodes[seat.value["node"]].host]
    assert coordinator.name != status["ray"]["head"]
    doomed = {host.name for host in config.racks[coordinator.rack]}
    assert doomed & {member["host"] for member in status["etcd"]}

    rig.arm("task.finish.end")
    rig.kestrel("run", "cards", "--job=second", "--k=3", "--regions=8", "--detach")
    held = rig.caught("task.finish.end")
    destroy(config, *doomed)
    held.unlink(missing_ok=True)
    rig.until(lambda: rig.kestrel("jobs", check=False).returncode == 0)
    assert_reads_whole(rig, "second", points)
    assert_reads_whole(rig, "first", points)

    no_repair.unlink()
    rig.cluster.wait_for(lambda status: not status["short_of_copies"])
    assert is_spread(config, "files/*/*.parquet")


def test_files_stored_before_racks_were_named_move_and_one_rack_alone_stores_nothing(start_rig):
    rig = start_rig(5, lease_seconds=4, stall_seconds=8)
    points = rig.points(40_000)
    for start in range(0, len(points), 10_000):
        rig.client.ingest("cards", points.slice(start, 10_000))
    assert_reads_whole(rig, "first", points)
    name_racks(rig.config, "aaabb")
    config, shown = rig.cluster.config, rig.kestrel("status").stdout
    exposed = [racks for racks in racks_on_disks(config, "files/*/*.parquet").values() if racks == ["a", "a"]]
    assert f"losing a would lose {len(exposed)} files, of batch" in shown
    assert "losing a would stop etcd" in shown and "not yet restarted" in shown

    rig.cluster.down()
    rig.cluster.up()
    rig.cluster.wait_for(lambda status: not status["short_of_copies"])
    rig.until(rig.is_settled)
    assert is_spread(config, "files/*/*.parquet")
    rig.until(lambda: is_spread(config, "labels/*.json"))
    shown = rig.kestrel("status").stdout
    assert "every one is on two hosts in two racks" in shown and "would lose" not in shown

    rig.kestrel("drain", "node3")
    assert all("node4" in nodes for nodes in rig.listed().values())
    assert "no host of a second rack is up" in rig.kestrel("drain", "node4", check=False).stderr

    destroy(config, "host3", "host4")
    rig.cluster.wait_for(lambda status: status["ray"]["head"] in ("host0", "host1", "host2"))
    rig.until(lambda: [bool(member.worker) for member in membership.members(rig.etcd).values()] == [True] * 3)
    assert_reads_whole(rig, "first", points)
    # This client read the cluster file before it named any rack.
    with pytest.raises(errors.UnavailableError, match="needs two hosts in two racks"):
        rig.client.ingest("cards", rig.points(10, 40_000))
    with pytest.raises(errors.JobFailedError, match="need two hosts in two racks"):
        rig.client.run("cards", "second", k=3)


def test_the_list_of_the_rows_that_a_job_left_out_lies_in_two_racks_though_a_holder_is_lost(start_rig):
    rig = start_rig(5, 5, "--racks=2", lease_seconds=4)
    rig.arm("repair.before_copy", "always hold")
    for first in range(0, 4000, 500):
        rig.client.ingest("cards", rig.points(503, first))
    # Every batch but the first repeats three ids, so this node holds a shard that has some.
    assert len(find_files(rig.config.nodes["node1"].dir, "files/batch-*/shard-00000.parquet")) >= 2
    destroy(rig.config, "host1")
    rig.until(lambda: rig.kestrel("jobs", check=False).returncode == 0)

    assert len(rig.client.run("cards", "night", on_repeat="first", without={"id": [7]})) == 4002
    assert len(racks_on_disks(rig.config, "files/job-*/left-out-*")) == 1
    assert is_spread(rig.config, "files/job-*/left-out-*")


def test_three_copies_outlive_any_two_hosts_and_are_made_up_again(start_rig):
    rig = start_rig(7, 7, "--copies=3", lease_seconds=4)
    points, no_repair = rig.points(40_000), rig.arm("repair.before_copy", "always hold")
    rig.client.ingest("cards", points)
    assert_reads_whole(rig, "first", points)
    assert min(map(len, racks_on_disks(rig.config, "files/*/*.parquet").values())) == 3
    assert min(map(len, rig.listed().values())) == 3
    no_repair.unlink()
    destroy(rig.config, "host5", "host6")
    assert_reads_whole(rig, "first", points)
    assert_reads_whole(rig, "second", points)
    rig.until(lambda: "every one is on three hosts" in rig.kestrel("status").stdout)
    assert min(map(len, racks_on_disks(rig.config, "files/*/*.parquet").values())) == 3


def restart(rig, node: str) -> None:
    rig.kill(node)
    rig.cluster.up(node)


def test_one_rack_never_passes_for_two_while_its_name_is_rolled_out(start_rig):
    rig = start_rig(3, repair_after_seconds=3600)
    for step, racks in enumerate(["aab", "xxb"]):
        name_racks(rig.config, racks)
        restart(rig, "node0")
        assert "".join(member.rack for member in membership.members(rig.etcd).values()) == racks
        batch = rig.client.ingest("cards", rig.points(12_000, 12_000 * step))
        assert is_spread(rig.cluster.config, f"files/{batch.folder}/*.parquet")
    rig.config.save()
    restart(rig, "node1")
    rig.kill("node2")
    with pytest.raises(errors.UnavailableError, match="needs two hosts in two racks"):
        rig.client.ingest("cards", rig.points(10, 24_000))


def test_a_job_and_an_ingest_meet_the_rule_that_holds_when_they_end(start_rig):
    rig = start_rig(3, maintenance_seconds=3600)
    rig.client.ingest("cards", rig.points(1000))
    hold = rig.arm("task.plan.start", "always hold")
    rig.kestrel("run", "cards", "--job=night", "--k=3", "--detach")
    rig.until(lambda: any(find_files(rig.cluster.dir, "node*/files/job-*/*")))
    coordinator = rig.etcd.get(COORDINATOR).value["node"]
    rig.arm("ingest.before_record")
    ingest = rig.cluster.popen("ingest", "other", rig.parquet(10))
    record = rig.caught("ingest.before_record")
    others = rig.config.nodes.keys() - {coordinator}
    replace(rig.config, settings=replace(rig.config.settings, copies=3)).save()
    restart(rig, min(others, key=lambda node: any(find_files(rig.path(node), "batch-other-*/*.parquet"))))
    hold.unlink()
    record.unlink()
    assert ingest.communicate() and ingest.returncode == 0
    folder = rig.client.run("cards", "night", k=3).record.folder
    assert {len(nodes) for each in (folder, "batch-other") for nodes in rig.listed(each).values()} == {3}


def test_a_wrong_file_has_no_say_once_its_host_is_gone(start_rig):
    rig = start_rig(4, 4, "--racks=2", lease_seconds=4)
    racks = lambda: {member.rack for member in membership.members(rig.etcd).values()}
    right = racks()
    hosts = {name: replace(host, rack=min(right)) for name, host in rig.config.hosts.items()}
    replace(rig.config, hosts=hosts).save()
    restart(rig, "node3")
    rig.until(lambda: racks() == {min(right), ""})
    rig.config.save()
    destroy(rig.config, "host3")
    rig.until(lambda: racks() == right)
    rig.client.ingest("cards", rig.points(10))
