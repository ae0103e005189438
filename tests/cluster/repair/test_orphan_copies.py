"""An orphan may be acknowledged data, so its copies are scrubbed and rebuilt while it waits for a person."""

import contextlib
import resource
import shutil
from dataclasses import replace

import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.cluster import membership
from kestrel.cluster.catalog import keys
from kestrel.cluster.disk import Disk
from kestrel.cluster.repair import orphan_copies
from kestrel.cluster.repair.repair import Repair
from kestrel.cluster.restore import labels
from kestrel.errors import DataLostError

from tests.cluster.conftest import PATIENCE_SECONDS
from tests.cluster.repair.test_last_copies import give_notice
from tests.files import find_files

POINTS = 500


class Orphaned:
    """A cluster whose catalog has forgotten its only batch, which is one file."""

    def __init__(self, rig, has_label: bool = True):
        self.rig = rig
        rig.kestrel("backup", rig.folder / "backup")
        self.folder = rig.client.ingest("cards", rig.points(POINTS)).folder
        ((self.name, self.holders),) = rig.listed().items()
        self.good = rig.path(self.holders[0], self.name).read_bytes()
        rig.until(lambda: all(self.label(node).exists() for node in self.holders))
        rig.until(lambda: not any(map(self.from_writer, self.holders)))
        # A holder that is lost while it is staged would be given a stand-in.
        no_repair = rig.arm("repair.before_copy", "always enospc")
        if not has_label:
            # A node that has seen no manifest makes no label.
            rig.etcd.delete(keys.manifest(self.folder))
            for node in self.holders:
                rig.kill(node)
                shutil.rmtree(self.label(node).parent)
            rig.etcd.delete(keys.label(self.folder))
            rig.cluster.up()
        self.restore()
        no_repair.unlink()

    def restore(self) -> None:
        etcd = self.rig.etcd
        self.rig.kestrel("restore", self.rig.folder / "backup", "--overwrite")
        self.rig.until(lambda: len(etcd.list(keys.ORPHANS)) >= 2 and not etcd.list(keys.UNHEARD))

    def label(self, node: str):
        return self.rig.config.nodes[node].dir / "labels" / f"{self.folder}.json"

    def from_writer(self, node: str) -> list[str]:
        return [
            path.name
            for path in self.rig.path(node, self.folder).iterdir()
            if labels.is_from_writer(path.name)
        ]

    def good_copies(self) -> set[str]:
        found = set()
        for node in self.rig.config.nodes:
            with contextlib.suppress(FileNotFoundError):
                found |= {node} if self.rig.path(node, self.name).read_bytes() == self.good else set()
        return found

    def short(self) -> int:
        def is_up(now: dict) -> bool:
            return all(node["state"] == "up" for node in now["nodes"])

        return self.rig.cluster.wait_for(lambda now: is_up(now) and now)["short_of_copies"]

    def wipe(self, node: str) -> None:
        self.rig.kill(node)
        self.rig.cluster.wipe(node)
        self.rig.cluster.up(node)


@pytest.mark.parametrize("has_label", [True, False])
def test_a_flipped_bit_in_an_orphan_is_counted_and_mended_before_the_other_copy_goes(start_rig, has_label):
    """An earlier release's orphan has no label."""
    orphan = Orphaned(rig := start_rig(3, lease_seconds=4), has_label)
    assert bool(rig.etcd.get(keys.label(orphan.folder))) == has_label
    flipped, other = orphan.holders
    held = rig.arm("repair.before_copy", "always hold")
    rig.flip_a_bit(flipped, orphan.name)
    rig.until(lambda: orphan.short() == 1)
    assert orphan.good_copies() == {other}
    held.unlink()
    rig.until(lambda: not orphan.short())
    assert len(orphan.good_copies()) == 2

    orphan.wipe(other)
    rig.until(lambda: len(orphan.good_copies()) == 2)
    orphan.restore()
    if has_label:
        rig.kestrel("orphans", "adopt", "--all")
        assert len(rig.client.run("cards", "job", k=2).to_arrow()) == POINTS
    else:
        assert "no label" in rig.kestrel("orphans", "copy", orphan.folder, rig.folder / "out").stdout
        assert len(pq.read_table(rig.folder / "out")) == POINTS


def test_a_copy_of_an_orphan_that_cannot_be_read_is_replaced_and_kept(start_rig):
    """Its footer can be read, so a listing shows it. Its node is not the one that repairs orphans."""
    orphan = Orphaned(rig := start_rig(3, lease_seconds=4))
    unlucky, failpoints = max(orphan.holders), rig.folder / "own-failpoints"
    failpoints.mkdir()
    held = rig.arm("repair.before_copy", "always hold")
    rig.kill(unlucky)
    env = rig.cluster.env | {"KESTREL_FAILPOINTS": str(failpoints)}
    rig.cluster.children.append(
        rig.cluster.popen("node", "--name", unlucky, env=env, stdout=None, stderr=None)
    )
    rig.until(lambda: not orphan.short())
    rig.arm("draft", "always error").rename(failpoints / "store.read")
    rig.until(lambda: orphan.short() == 1)
    held.unlink()
    rig.until(lambda: not orphan.short())
    assert orphan.good_copies() == rig.config.nodes.keys()


def test_an_orphan_outlives_damage_to_both_its_labels_and_a_second_restore(start_rig):
    orphan = Orphaned(rig := start_rig(3, lease_seconds=4))
    for node in orphan.holders:
        orphan.label(node).write_text(orphan.label(node).read_text().replace("cards", "carts"))
        rig.until(lambda node=node: any(name.startswith("label-") for name in orphan.from_writer(node)))
    orphan.restore()
    rig.kestrel("orphans", "adopt", "--all")
    assert len(rig.client.run("cards", "job", k=2).to_arrow()) == POINTS


def test_the_copy_of_an_orphan_that_has_lost_a_file_does_not_pass_for_whole(start_rig):
    orphan = Orphaned(rig := start_rig(2, lease_seconds=4, repair_after_seconds=1000))
    for node in orphan.holders:
        rig.path(node, orphan.name).unlink()
    reply = rig.kestrel("orphans", "copy", orphan.folder, rig.folder / "out", check=False)
    assert reply.returncode and "lacks 1 of" in reply.stderr


def test_the_copy_of_an_orphan_leaves_no_short_file_and_can_be_repeated(start_rig):
    orphan = Orphaned(rig := start_rig(2, lease_seconds=4, scrub_mib_per_second=0))
    command = [
        "orphans",
        "copy",
        orphan.folder,
        str(out := rig.folder / "out"),
        f"--cluster={rig.cluster.file}",
    ]
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (len(orphan.good) // 2, limits[1]))
    try:
        code = cli.main(command)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert code and not list(rig.folder.glob("*out*"))
    assert cli.main(command) == 0 and len(pq.read_table(out)) == POINTS

    shutil.rmtree(out)
    for node in orphan.holders:
        rig.flip_a_bit(node, orphan.name)
    assert cli.main(command) == DataLostError.exit_code


def test_hosts_that_take_no_file_do_not_keep_an_orphan_short_for_good(start_rig):
    """All but one refuse, whichever that is, and a pass tries only three of the four."""
    orphan = Orphaned(rig := start_rig(5, lease_seconds=4, repair_after_seconds=1000))
    config = replace(rig.config, settings=replace(rig.config.settings, repair_after_seconds=0))
    source, client = orphan.holders[0], config.store_client()
    others, disk = config.nodes.keys() - {source}, Disk(config.nodes[source].dir)

    def pass_of_repair() -> set[str]:
        repair = Repair(source, membership.members(rig.etcd), (), disk, client)
        with contextlib.closing(orphan_copies.OrphanRepair(rig.etcd, lambda: config)) as orphan_repair:
            rig.until(lambda: orphan_repair.is_ready)
            orphan_repair.run(repair, lambda: False)
        return orphan.good_copies()

    for willing in sorted(others):
        for node in others:
            rig.path(node, orphan.name).unlink(missing_ok=True)
            if node != willing:  # A name that other bytes have is refused.
                client.put(membership.members(rig.etcd)[node].peer, orphan.name, b"other bytes")
        rig.until(lambda willing=willing: pass_of_repair() == {source, willing})


def test_a_host_that_still_has_the_writers_label_of_a_result_is_given_the_file_that_it_lost(start_rig):
    """The restore comes at the job's last step, so its holders have made no labels of their own."""
    rig = start_rig(2, lease_seconds=4)
    rig.client.ingest("cards", rig.points(POINTS))
    rig.kestrel("backup", rig.folder / "backup")
    rig.arm("commit.before")
    rig.kestrel("run", "cards", "--job", "job", "--k", "2", "--detach")
    held = rig.caught("commit.before")
    rig.kestrel("restore", rig.folder / "backup", "--overwrite")
    held.unlink(missing_ok=True)
    rig.until(lambda: len(rig.etcd.list(keys.ORPHANS)) == 2 and not rig.etcd.list(keys.UNHEARD))
    lost = min(find_files(rig.path("node1"), "job-*/*-rows-*.parquet"))
    assert find_files(lost.parent, "label-*")
    lost.unlink()
    rig.until(lost.exists)


@pytest.mark.parametrize("has_label", [True, False])
def test_an_orphan_outlasts_notice_to_each_of_its_holders(start_rig, has_label):
    orphaned = Orphaned(rig := start_rig(4, notice_seconds=3600, repair_after_seconds=3600), has_label)
    assert orphaned.short() == 0
    for _ in range(3):
        leaving = min(orphaned.good_copies())
        assert give_notice(rig, leaving).wait(PATIENCE_SECONDS)
        rig.cluster.wipe(leaving)
        assert orphaned.good_copies()
    if has_label:
        rig.cluster.up()
        rig.kestrel("orphans", "adopt", "--all")
        assert rig.client.run("cards", "night", 1).report["points"] == POINTS


def test_a_node_that_has_yet_to_report_the_orphan_that_it_was_handed_is_not_drained(start_rig):
    rig = start_rig(5, notice_seconds=3600, maintenance_seconds=3600, repair_after_seconds=3600)
    rig.kestrel("backup", rig.folder / "backup")
    ((name, holders),) = rig.listed(rig.client.ingest("cards", rig.points(POINTS)).folder).items()
    rig.kestrel("restore", rig.folder / "backup", "--overwrite")
    rig.until(lambda: not rig.etcd.list(keys.UNHEARD))
    rig.kill(holders[0])
    assert give_notice(rig, holders[1]).wait(PATIENCE_SECONDS)
    (keeper,) = (node for node in rig.config.nodes.keys() - {*holders} if rig.path(node, name).exists())
    refused = rig.kestrel("drain", keeper, check=False)
    assert refused.returncode == 4 and "the orphan" in refused.stderr, refused.stderr
