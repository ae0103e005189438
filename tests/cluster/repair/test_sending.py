"""A copy arrives with all that its holder needs, and neither a silent etcd nor a broken link keeps the next one waiting."""

import pytest
from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.manifest import Copies, DurableFile
from kestrel.cluster.copy_check import ONE_COPY, Verdict, check_folder
from kestrel.cluster.disk import Disk
from kestrel.cluster.repair.holdings import Holding, Holdings
from kestrel.cluster.repair.repair import Repair
from kestrel.cluster.repair.scrub import Scrubber
from kestrel.cluster.repair.sender import Sender
from kestrel.cluster.repair.watch import Watch
from kestrel.cluster.restore.labels import Labels

from tests.cluster.repair.test_maintenance import copy_list
from tests.cluster.repair.test_partners import LEASE_SECONDS, stopped
from tests.cluster.storage.test_holders import more_stores


def labels_of(rig, name: str) -> Labels:
    return Labels(rig.etcd, node := rig.config.nodes[name], Disk(node.dir))


def with_one_file(rig) -> tuple[str, str, tuple[str, ...]]:
    folder = rig.client.ingest("cards", rig.points(500)).folder
    ((name, holders),) = rig.listed().items()
    for node in holders:  # Each then knows of the batch.
        rig.until((rig.config.nodes[node].dir / "labels" / f"{folder}.json").exists)
    return folder, name, holders


def on_disks(rig, name: str) -> set[str]:
    return {node for node in rig.config.nodes if rig.path(node, name).exists()}


def test_copies_and_their_labels_go_from_host_to_host_while_etcd_is_silent(start_rig):
    rig = start_rig(4, lease_seconds=LEASE_SECONDS)
    folder, name, (first, second) = with_one_file(rig)
    label = labels_of(rig, first).find(folder)
    with stopped(rig, first, "etcd"):
        third = min(rig.until(lambda: on_disks(rig, name) - {first, second}))
        assert labels_of(rig, third).find(folder) == label
        log = rig.config.hosts[rig.config.nodes[third].host].dir / "logs" / f"{third}.log"
        rig.until(lambda: "has yet to list" in log.read_text())
        with stopped(rig, second):
            rig.until(lambda: len(on_disks(rig, name)) == 4)
            assert all(labels_of(rig, node).find(folder) == label for node in rig.config.nodes)
    rig.until(lambda: on_disks(rig, name) == {*rig.listed()[name]} and len(on_disks(rig, name)) == 2)
    rig.until(lambda: rig.folders_on_disks() == {folder})


def test_a_taker_that_has_heard_nothing_from_etcd_knows_that_the_folder_was_sealed(start_rig):
    """The test is the sender. The nodes do no maintenance, and so make no marks of their own."""
    rig = start_rig(3, maintenance_seconds=3600)
    folder = rig.client.ingest("cards", rig.points(500)).folder
    ((name, (first, lost)),) = rig.listed().items()
    members = {node: member for node, member in membership.members(rig.etcd).items() if node != lost}
    repair = Repair(first, members, (), Disk(rig.config.nodes[first].dir), rig.config.store_client())
    taker = repair.place(copy_list(rig, name), [members[first].peer])
    assert labels_of(rig, taker.name).was_sealed(folder)


def test_the_files_of_a_node_that_has_left_are_copied_although_etcd_has_stopped_since(start_rig):
    rig = start_rig(3, lease_seconds=LEASE_SECONDS)
    _, name, (first, _) = with_one_file(rig)
    held = rig.arm("repair.before_copy", "always hold")
    rig.kill(first)
    rig.until(lambda: first not in membership.members(rig.etcd))
    with stopped(rig, "etcd"):
        held.unlink()
        rig.until(lambda: len(on_disks(rig, name)) == 3)


@pytest.mark.parametrize("period_seconds", [0, 3600])
def test_a_node_that_cannot_reach_its_partner_rests_until_that_one_is_silent_to_others(
    start_rig, period_seconds
):
    """The test is that node's sender. The taker reaches both holders, and so finds the first copy spare."""
    rig = start_rig(3, lease_seconds=LEASE_SECONDS, repair_after_seconds=3600)
    _, name, (first, unheard) = with_one_file(rig)
    members = membership.members(rig.etcd)
    lost, sender = {unheard: members.pop(unheard)}, Sender(rig.etcd, period_seconds)
    repair = Repair(first, members, (), Disk(rig.config.nodes[first].dir), rig.config.store_client(), lost)

    def makes_a_copy() -> bool:
        lists = ({e.key: e for e in rig.etcd.list(prefix)} for prefix in (keys.MANIFESTS, keys.COPIES))
        sender.send(repair, Holdings(first, *lists).listed, lost, lambda: False)
        is_made = bool(sender.partners())
        if is_made:
            sender.record()
        return is_made

    def is_at_rest() -> bool:
        rig.until(lambda: on_disks(rig, name) == {*rig.listed()[name]} == {first, unheard})
        rig.until(lambda: not copy_list(rig, name).copies.leaving)
        return not makes_a_copy()

    assert makes_a_copy()
    rig.until(is_at_rest)
    with stopped(rig, unheard):
        rig.until(makes_a_copy)
        assert len(on_disks(rig, name)) == 3


def test_an_orphan_is_copied_although_its_other_holder_has_been_away_since_before_the_restore(start_rig):
    rig = start_rig(4, lease_seconds=4)
    rig.kestrel("backup", rig.folder / "backup")
    folder, name, holders = with_one_file(rig)
    no_repair = rig.arm("repair.before_copy", "always enospc")
    rig.kill(away := max(holders))
    rig.kestrel("restore", rig.folder / "backup", "--overwrite")
    rig.until(lambda: rig.etcd.list(keys.ORPHANS))
    no_repair.unlink()
    taker = min(rig.until(lambda: on_disks(rig, name) - {*holders}))
    assert rig.etcd.get(keys.unheard(away)) and labels_of(rig, taker).find(folder)


def test_a_batch_is_not_vouched_for_by_a_holder_that_is_leaving(start_rig):
    """`ingest --if-changed` asks this. The test writes what notice and `drain` do, so that the node stays."""
    rig = start_rig(2, lease_seconds=LEASE_SECONDS)
    folder, _, (first, _) = with_one_file(rig)
    client, record = rig.config.store_client(), rig.etcd.get(membership.NODES + first)

    def is_safe(*rule) -> bool:
        return check_folder(client, rig.etcd, folder, *rule).verdict is Verdict.YES

    assert is_safe()
    rig.etcd.put(keys.draining(first), True)
    assert not is_safe() and is_safe(ONE_COPY)
    rig.etcd.delete(keys.draining(first))
    rig.etcd.put(record.key, record.value | {"notice_seconds": 25}, record.lease)
    assert not is_safe() and is_safe(ONE_COPY)


def test_a_lost_node_that_answers_but_does_not_serve_stays_lost(start_rig):
    """So answers one that is back with an empty disk, until etcd lets it strike its copies."""
    rig = start_rig(2, lease_seconds=LEASE_SECONDS)
    watch = Watch("node0", rig.config.store_client(), 0, LEASE_SECONDS)
    with more_stores(rig, 1) as (servers, _):
        members = membership.members(rig.etcd)
        for _ in range(3):
            watch.ping({name: members[name] for name in rig.config.nodes}, members)
        assert "store0" in watch.silence.lost
        servers["store0"].set_serving(False)
        watch.ping(members, members)
        assert "store0" in watch.silence.lost
        servers["store0"].set_serving(True)
        rig.until(lambda: watch.ping(members, members) or not watch.silence.lost)


def test_what_the_scrub_has_found_outlasts_a_pass_that_ended_early(tmp_path):
    stored = _native.StoreFolder(str(tmp_path)).put("batch/shard", b"other bytes")
    file = DurableFile("shard", stored.bytes, "another checksum", 1, ("node0", "node1"))
    held, scrubber = [Holding("batch", file, Copies(file.nodes), True, 0)], Scrubber(tmp_path, print)
    assert scrubber.run(held, [], budget_bytes=1 << 20) == held
    assert scrubber.run(held, [], budget_bytes=0) == held
    assert not scrubber.run([], [], budget_bytes=0) and not scrubber.bad
