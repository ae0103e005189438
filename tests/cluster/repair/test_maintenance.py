"""Lost copies come back, spare ones go, and no order of events loses a file."""

import contextlib
import shutil
from dataclasses import replace

import pytest
from kestrel.cluster import membership
from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.copies import CopyList, Overtaken
from kestrel.cluster.catalog.manifest import Manifest
from kestrel.cluster.disk import Disk
from kestrel.cluster.repair import drain, health
from kestrel.cluster.repair.repair import Repair
from kestrel.errors import UnavailableError

from tests.files import find_files

DRAIN_SECONDS = 120


@pytest.fixture
def rig(start_rig):
    rig = start_rig(4)
    rig.client.ingest("cards", rig.points(8000))
    return rig


def copy_list(rig, name: str) -> CopyList:
    folder, file = next((folder, f) for folder, _, f in health.all_files(rig.etcd) if f.path(folder) == name)
    return CopyList.read(rig.etcd, folder, file)


def plant(rig, name: str, source: str, target: str) -> None:
    shutil.copy(rig.path(source, name), rig.folder / "planted")
    rig.path(target, name).parent.mkdir(parents=True, exist_ok=True)
    (rig.folder / "planted").rename(rig.path(target, name))


def test_disks_can_be_destroyed_one_after_another(rig):
    result = rig.client.run("cards", "nightly", k=3, regions=4)
    before = result.to_arrow()
    for node in rig.config.nodes:
        rig.kill(node)
        rig.cluster.wipe(node)
        rig.until(rig.is_settled)
        rig.cluster.up(node)
    assert result.to_arrow() == before
    assert rig.client.run("cards", "again", k=3).report["digest"] == result.report["digest"]


def test_a_node_that_returns_gets_its_files_back_and_the_stand_ins_go(rig):
    before = rig.listed()
    rig.kill("node1")
    rig.until(rig.is_settled)
    assert rig.listed() != before
    rig.cluster.up("node1")
    rig.until(lambda: rig.listed() == before and rig.is_settled())


def test_scrubbing_finds_flipped_bits_and_a_disk_wiped_while_running(rig):
    name, (node, _) = next(iter(rig.listed().items()))
    good = rig.path(node, name).read_bytes()
    rig.flip_a_bit(node, name)
    rig.until(lambda: rig.etcd.get(keys.COPIES + name) and rig.is_settled())
    assert [rig.path(holder, name).read_bytes() for holder in rig.listed()[name]] == [good, good]
    shutil.rmtree(rig.path(rig.listed()[name][0]))
    rig.until(rig.is_settled)


def test_an_old_disk_is_reconciled_before_its_node_serves(start_rig):
    rig = start_rig(3, maintenance_seconds=1000)
    old = rig.client.ingest("cards", rig.points(6000), batch="old")
    rig.copy_disk("node0", rig.folder / "backup")
    new = rig.client.ingest("cards", rig.points(6000, 6000), batch="new")
    missed = {name for name, nodes in rig.listed(new.folder).items() if "node0" in nodes}
    rig.kill("node0")
    rig.cluster.wipe("node0")
    shutil.copytree(rig.folder / "backup", rig.config.nodes["node0"].dir)
    rig.etcd.put(keys.known("job-long-gone"), [])
    for folder in ("job-long-gone", "job-unheard-of"):
        shutil.copytree(rig.path("node0", old.folder), rig.path("node0", folder))
    rig.cluster.up("node0")

    short = health.short_of_copies(rig.etcd, membership.members(rig.etcd))
    assert missed and {f"{file.folder}/{file.name}" for file in short} == missed
    assert {file.owner for file in short} == {"batch new of dataset cards"}
    assert "job-long-gone" not in rig.folders_on_disks()
    assert "job-unheard-of" in rig.folders_on_disks()


def test_the_last_copy_is_taken_back_from_a_disk_that_was_written_off(rig):
    name, (first, second) = next(iter(rig.listed().items()))
    rig.copy_disk(first, rig.folder / "real")
    armed = rig.arm("repair.before_copy", "always hold")
    for node in (first, second):
        rig.kill(node)
        rig.cluster.wipe(node)
    rig.cluster.up(first, second)
    assert rig.listed()[name] == ()
    armed.unlink()

    rig.kill(first)
    rig.cluster.wipe(first)
    shutil.copytree(rig.folder / "real", rig.config.nodes[first].dir)
    rig.cluster.up(first)
    rig.until(lambda: len(rig.listed()[name]) == 2)
    assert first in rig.listed()[name]


def test_a_paused_collector_is_sent_nothing_and_counted_on_by_nobody(start_rig):
    rig = start_rig(4)
    rig.client.ingest("cards", rig.points(10))
    ((name, (first, second)),) = rig.listed().items()
    sleeper, last = sorted(rig.config.nodes.keys() - {first, second})
    stale = copy_list(rig, name)
    rig.arm("collect.before_delete")
    plant(rig, name, first, sleeper)
    held = rig.caught("collect.before_delete")
    with pytest.raises(Overtaken):  # A repair that read the list before the collector's decision.
        stale.add(membership.members(rig.etcd)[sleeper])

    # The sleeper is now the only place for a second copy, and yet `first` must not use it.
    rig.kill(last)
    shutil.rmtree(rig.path(second))
    rig.kill(second)
    rig.until(lambda: health.short_of_copies(rig.etcd, membership.members(rig.etcd)))
    for _ in range(20):  # Passes by `first`, enough to outlast its wait for `second`.
        rig.wait_for_a_collection(first)
    assert sleeper not in rig.listed()[name]
    held.unlink()
    rig.until(rig.is_settled)
    assert sleeper in rig.listed()[name]


def test_a_spare_copy_stays_while_another_is_bad(start_rig):
    rig = start_rig(3, scrub_mib_per_second=0)
    rig.client.ingest("cards", rig.points(1000))
    ((name, (first, second)),) = rig.listed().items()
    (third,) = rig.config.nodes.keys() - {first, second}
    good = rig.path(first, name).read_bytes()
    (rig.folder / "good").write_bytes(good)
    for node in (first, second):
        rig.flip_a_bit(node, name)
    rig.path(third, name).parent.mkdir(parents=True)
    (rig.folder / "good").rename(rig.path(third, name))
    rig.until(lambda: third in rig.listed()[name] and rig.is_settled())
    assert [rig.path(node, name).read_bytes() for node in rig.listed()[name]] == [good, good]


def test_a_repair_that_dies_half_way_is_finished(rig):
    rig.arm("repair.after_copy", "crash")
    rig.kill("node0")
    rig.cluster.wipe("node0")
    rig.caught("repair.after_copy")
    rig.until(lambda: len(membership.members(rig.etcd)) == 2)
    rig.cluster.up()
    rig.until(rig.is_settled)


def test_a_drained_node_holds_nothing_and_is_given_nothing(rig):
    digest = rig.client.run("cards", "before", k=3, regions=4).report["digest"]
    rig.kestrel("drain", "node2")
    assert all(len(set(nodes) - {"node2"}) >= 2 for nodes in rig.listed().values())
    after = rig.client.run("cards", "after", k=3, regions=12)
    assert after.report["digest"] == digest
    as_committed = Manifest.decode(rig.etcd.get(keys.manifest(after.record.folder)).value)
    assert not any("node2" in file.nodes for file in as_committed.files)
    rig.client.ingest("cards", rig.points(8000, 8000))
    rig.until(lambda: rig.is_settled() and not rig.on_disk("node2"))

    rig.kestrel("drain", "node3")
    assert "two copies need two" in rig.kestrel("drain", "node0", check=False).stderr
    rig.kestrel("drain", "node2", "--undo")
    rig.client.ingest("more", rig.points(8000))
    assert rig.on_disk("node2")


def has_two_copies_without(rig, node: str) -> bool:
    return all(len(set(nodes) - {node}) >= 2 for nodes in rig.listed().values())


def test_a_repair_sends_nothing_to_a_node_that_has_just_been_drained(start_rig):
    """The test is the sender, whose pass began before the drain."""
    rig = start_rig(3)
    rig.client.ingest("cards", rig.points(10))
    ((name, (first, second)),) = rig.listed().items()
    (third,) = rig.config.nodes.keys() - {first, second}
    members = {node: member for node, member in membership.members(rig.etcd).items() if node != second}
    disk = Disk(rig.config.nodes[first].dir)
    stale = Repair(first, members, set(), disk, rig.config.store_client())
    rig.kestrel("drain", third)
    stale.send(listed := copy_list(rig, name), [members[first].peer])
    assert third not in listed.copies.nodes and not rig.path(third, name).exists()


def test_a_spare_copy_is_not_given_up_for_one_on_a_node_that_has_just_been_drained(start_rig):
    """The test is the stand-in, which decided before the drain and acts after it."""
    rig = start_rig(3, maintenance_seconds=1000)
    rig.client.ingest("cards", rig.points(10))
    ((name, (first, second)),) = rig.listed().items()
    (third,) = rig.config.nodes.keys() - {first, second}
    plant(rig, name, first, third)
    (listed := copy_list(rig, name)).add((members := membership.members(rig.etcd))[third])
    disk = Disk(rig.config.nodes[third].dir)
    stale = Repair(third, members, set(), disk, rig.config.store_client())
    rig.kestrel("drain", first)
    with contextlib.suppress(Overtaken):
        stale.tend(listed)
    assert has_two_copies_without(rig, first) and rig.path(third, name).exists()


def with_a_stand_in(start_rig, **settings):
    """One file, its first holder, which is down, and its two others. Nothing scrubs them."""
    rig = start_rig(3, scrub_mib_per_second=0, **settings)
    rig.client.ingest("cards", rig.points(1000))
    ((name, (first, _)),) = rig.listed().items()
    rig.kill(first)
    rig.until(rig.is_settled)
    return rig, name, first, sorted(rig.config.nodes.keys() - {first})


def test_a_drain_does_not_count_on_a_corrupt_copy(start_rig):
    rig, name, first, others = with_a_stand_in(start_rig)
    rig.flip_a_bit(others[0], name)
    rig.kestrel("drain", first)
    assert {rig.path(node, name).read_bytes() for node in others} == {rig.path(first, name).read_bytes()}


def test_a_drain_says_so_if_the_last_good_copy_is_on_a_node_that_is_down(start_rig):
    rig, name, first, others = with_a_stand_in(start_rig, stall_seconds=2)
    for node in others:
        rig.flip_a_bit(node, name)
    refused = rig.kestrel("drain", first, check=False)
    assert refused.returncode == 7 and "of dataset cards" in refused.stderr
    rig.cluster.up(first)
    rig.until(lambda: first in membership.members(rig.etcd))
    rig.kestrel("drain", first)
    assert has_two_copies_without(rig, first)


def impatient(rig, stall_seconds: float = 0.1):
    """The configuration for a drain that does not keep the pace of its cluster's maintenance."""
    settings = replace(rig.config.settings, maintenance_seconds=0.1, stall_seconds=stall_seconds)
    return replace(rig.config, settings=settings)


@pytest.mark.parametrize("is_up", [True, False])
def test_a_drain_does_not_pass_over_a_last_copy_that_the_catalog_no_longer_lists(start_rig, is_up):
    """The node gave it up, as it does when one read fails, and has yet to take it back. The other copy is corrupt."""
    rig = start_rig(3, maintenance_seconds=1000, stall_seconds=1)
    rig.client.ingest("cards", rig.points(1000))
    ((name, (first, second)),) = rig.listed().items()
    copy_list(rig, name).strike(first)
    rig.flip_a_bit(second, name)
    if not is_up:
        rig.kill(first)
    with pytest.raises(UnavailableError, match="of dataset cards"):
        drain.drain(impatient(rig), rig.etcd, first)


def test_a_drain_of_a_node_that_is_down_reads_the_copies_that_took_the_place_of_its_own(start_rig):
    """It gave its copy up and still has it, but cannot say so. The two that are listed are corrupt."""
    rig = start_rig(3, maintenance_seconds=1000)
    rig.client.ingest("cards", rig.points(1000))
    ((name, (first, second)),) = rig.listed().items()
    (third,) = rig.config.nodes.keys() - {first, second}
    plant(rig, name, first, third)
    (listed := copy_list(rig, name)).strike(first)
    listed.add(membership.members(rig.etcd)[third])
    rig.kill(first)
    drain.drain(impatient(rig, stall_seconds=60), rig.etcd, first)
    for node in (second, third):
        rig.flip_a_bit(node, name)
    with pytest.raises(UnavailableError, match="of dataset cards"):
        drain.drain(impatient(rig), rig.etcd, first)


def test_a_drain_ends_if_no_node_will_take_a_file(start_rig):
    rig = start_rig(3, stall_seconds=1)
    rig.client.ingest("cards", rig.points(10))
    ((first, _),) = rig.listed().values()
    rig.arm("repair.before_copy", "always enospc")
    with rig.cluster.popen("drain", first) as command:
        try:
            assert command.wait(DRAIN_SECONDS) == 7 and "no other node has taken" in command.stderr.read()
        finally:
            command.kill()


def test_a_job_that_needs_a_node_uses_it_once_its_drain_is_undone(start_rig):
    rig = start_rig(3)
    coordinator = rig.until(lambda: rig.etcd.get("coordinator")).value["node"]
    drained, lost = rig.config.nodes.keys() - {coordinator}
    rig.kestrel("drain", drained)
    rig.client.ingest("cards", rig.points(1000))
    hold = rig.arm("task.plan.start", "always hold")
    rig.kestrel("run", "cards", "--job=night", "--k=3", "--detach")
    rig.until(lambda: any(find_files(rig.cluster.dir, "node*/files/job-*/*")))
    rig.kestrel("drain", drained, "--undo")
    rig.kill(lost)
    hold.unlink()
    rig.until(lambda: rig.etcd.get("jobs/night").value["state"] != "running")
    assert rig.etcd.get("jobs/night").value["state"] == "committed"
