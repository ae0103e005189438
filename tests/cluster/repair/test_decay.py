"""A disk decays beneath the page cache, which keeps the good bytes. Whatever vouches for a copy must see that."""

import mmap
import os
import time
from pathlib import Path
from string import ascii_lowercase

import pytest
from kestrel.cluster.catalog import keys
from kestrel.cluster.repair.scrub import Bookmark, Scrub

from tests.cluster.repair.test_failing_disks import VICTIM, members, needs_root, with_own_mounts

#: ext4 does direct I/O, except that with `data=journal` it accepts the flag and reads the cache.
DIRECT, CACHED = "loop", "loop,data=journal"


def on_a_disk_of_its_own(rig, options: str = DIRECT):
    mounts = "truncate -s 64M $IMAGE", "mkfs.ext4 -q $IMAGE", f"mount -o {options} $IMAGE $DISK"
    return with_own_mounts(rig, *mounts)


def as_the_victim_sees(rig, path: Path) -> Path:
    return Path(f"/proc/{rig.cluster.node(VICTIM)['pid']}/root{path}")


def decay(rig, path: Path) -> None:
    """Flips a bit in the middle of the file, in the disk's image. That may have it twice, once in its journal."""
    data = path.read_bytes()
    middle = data[len(data) // 2 :][:64]
    with open(rig.folder / "image", "r+b") as file, mmap.mmap(file.fileno(), 0) as image:
        assert image.find(middle, 0) >= 0
        while (at := image.find(middle, 0)) >= 0:
            image[at] ^= 1


def a_file_of_the_victim(rig) -> tuple[str, Path]:
    rig.client.ingest("cards", rig.points(8000), batch="monday")
    name = next(name for name, nodes in rig.listed().items() if VICTIM in nodes)
    return name, as_the_victim_sees(rig, rig.path(VICTIM, name))


def set_aside(rig) -> list[Path]:
    return list(as_the_victim_sees(rig, rig.config.nodes[VICTIM].dir).glob("quarantine/*"))


@needs_root
@pytest.mark.parametrize("options", [DIRECT, CACHED])
def test_the_scrub_replaces_a_copy_and_a_label_that_have_decayed(start_rig, options):
    rig = start_rig(4)
    with on_a_disk_of_its_own(rig, options) as shell:
        name, path = a_file_of_the_victim(rig)
        labels = as_the_victim_sees(rig, rig.config.nodes[VICTIM].dir / "labels")
        label = rig.until(lambda: next(labels.glob("[!.]*.json"), None))
        shell("sync -f $DISK")
        with open(label, "rb") as before:
            decay(rig, path)
            decay(rig, label)
            rig.until(lambda: rig.etcd.get(keys.COPIES + name) and not os.fstat(before.fileno()).st_nlink)
        rig.until(lambda: len(rig.listed()[name]) == 2)
        assert len(set_aside(rig)) == 1


@needs_root
@pytest.mark.skipif(
    tuple(map(int, os.uname().release.split(".")[:2])) < (6, 1), reason="a mapped page cannot be evicted"
)
def test_a_repeated_ingest_and_a_drain_count_no_decayed_copy_though_it_is_mapped(start_rig):
    rig = start_rig(4, scrub_mib_per_second=0)
    with on_a_disk_of_its_own(rig):
        a_file_of_the_victim(rig)
        held = [(name, nodes) for name, nodes in rig.listed().items() if VICTIM in nodes]
        (first, _), (second, holders) = held[:2]
        checks = {
            first: lambda: rig.client.ingest("cards", rig.points(8000), batch="monday"),
            second: lambda: rig.kestrel("drain", min(set(holders) - {VICTIM})),
        }
        for count, (name, check) in enumerate(checks.items(), 1):
            path = as_the_victim_sees(rig, rig.path(VICTIM, name))
            with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapped:
                good = mapped[:]
                decay(rig, path)
                check()
                assert mapped[:] == good and len(set_aside(rig)) == count
        assert VICTIM in members(rig)


def test_the_scrub_gets_round_a_node_that_restarts_after_each_file(start_rig):
    """Its rate pays for no second file in one stay, and the damage is in the file that it comes to last."""
    rig = start_rig(2, scrub_mib_per_second=1e-6)
    rig.client.ingest("cards", rig.points(3000))
    names, folder = sorted(rig.listed()), rig.config.nodes["node1"].dir
    rig.flip_a_bit("node1", names[-1])
    assert len(names) > 1
    for name in names[:-1]:
        rig.until(lambda name=name: (bookmark := Bookmark.load(folder)) and bookmark.last_path == name)
        rig.kill("node1")
        rig.cluster.up("node1")
    rig.until(lambda: list(folder.glob("quarantine/*")))


def one_pass(scrub: Scrub, paths: str, size: int = 1 << 20) -> str:
    """Each letter is a file, which by default takes the whole budget."""
    return "".join(scrub.due(lambda: {path: (size, path) for path in paths}, 1 << 20))


def test_new_files_do_not_keep_a_round_from_ending(tmp_path):
    scrub = Scrub(tmp_path, lambda: 0.0)
    read = "".join(one_pass(scrub, ascii_lowercase[:count]) for count in range(2, 20))
    assert read.startswith("abab")


def test_a_small_store_is_not_read_again_in_every_pass(tmp_path):
    scrub = Scrub(tmp_path, lambda: 0.0)
    assert [one_pass(scrub, "ab", size=100) for _ in range(9)] == ["ab", *[""] * 7, "ab"]


def test_a_pass_reads_only_a_few_files_however_small_they_are(tmp_path):
    assert one_pass(Scrub(tmp_path, lambda: 0.0), ascii_lowercase, size=100) == "abcdefgh"


def test_the_age_counts_from_the_oldest_file_and_then_from_the_start_of_the_last_whole_round(tmp_path):
    one_pass(Scrub(tmp_path, lambda: 1000.0), "ab")
    assert Bookmark.load(tmp_path).age_seconds() >= 1000
    between = time.time()
    assert one_pass(Scrub(tmp_path, lambda: 0.0), "ab") == "b"
    assert between - 500 < Bookmark.load(tmp_path).covered_since <= between


def test_a_damaged_bookmark_skips_no_file(tmp_path):
    one_pass(Scrub(tmp_path, lambda: 0.0), "abcd")
    (bookmark,) = tmp_path.iterdir()
    bookmark.write_bytes(bookmark.read_bytes().replace(b'"a"', b'"c"'))
    assert one_pass(Scrub(tmp_path, lambda: 0.0), "abcd") == "a"
