"""A copy counts only while its disk proves itself, and no command waits for a disk that is stuck."""

import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pyarrow as pa
import pytest
from kestrel import errors
from kestrel.cluster import membership, web
from kestrel.cluster.catalog import catalog
from kestrel.cluster.config import Config
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.storage.reading import SealedFolder

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts disks")
VICTIM = "node3"
#: A write between the two steps makes the image grow again, and would leave the disk alive.
KILL_THE_DISK = """set -e; device=$(findmnt -no SOURCE $DISK)
until [ "$(blockdev --getsz $device)" = 0 ]; do truncate -s 0 $IMAGE; losetup --set-capacity $device; done"""


@contextlib.contextmanager
def with_own_mounts(rig, *mounts: str):
    """Runs the victim in a mount namespace of its own, which ends with it. Yields a shell there."""
    rig.kill(VICTIM)
    disk = rig.config.nodes[VICTIM].dir
    script = " && ".join([*mounts, f"exec {sys.executable} -m kestrel node --name {VICTIM}"])
    env = rig.cluster.env | {"DISK": str(disk), "IMAGE": str(rig.folder / "image")}
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script], env=env) as node:

        def shell(command: str) -> None:
            subprocess.run(
                ["nsenter", f"--target={node.pid}", "--mount", "sh", "-c", command], env=env, check=True
            )

        try:
            rig.until(lambda: VICTIM in members(rig))
            yield shell
        finally:
            node.kill()


@contextlib.contextmanager
def running(rig, *arguments):
    with rig.cluster.popen(*arguments) as process:
        try:
            yield process
        finally:
            process.kill()


def members(rig) -> dict:
    return membership.members(rig.etcd)


def failing(rig) -> dict:
    """The nodes that have left because of their disks."""
    up, failed = membership.members_and_failing(rig.etcd)
    return {name: node for name, node in failed.items() if name not in up}


def is_whole(rig) -> bool:
    return members(rig).keys() == rig.config.nodes.keys() and rig.is_settled()


def metrics(rig, page: str) -> list[str]:
    node = rig.config.nodes[VICTIM]
    return web.fetch(rig.config, (node.address, node.metrics_port), page, timeout=60).splitlines()


def take_away(rig, *paths) -> None:
    """In one step each, since their node goes on writing."""
    for path in paths:
        path.rename(Path(tempfile.mkdtemp(dir=rig.folder), path.name))


def take_from_all(rig, folder: str) -> None:
    take_away(rig, *filter(Path.exists, (rig.path(node, folder) for node in rig.config.nodes)))


def assert_two_real_copies(rig, folder: str) -> None:
    for name, nodes in rig.listed(folder).items():
        assert sum(rig.path(node, name).exists() for node in nodes) >= 2, name


@needs_root
def test_the_files_of_a_disk_that_dies_under_its_node_are_rebuilt_and_status_says_why(start_rig):
    rig = start_rig(4, scrub_mib_per_second=0)
    mounts = "truncate -s 64M $IMAGE", "mkfs.ext4 -q $IMAGE", "mount -o loop $IMAGE $DISK"
    with with_own_mounts(rig, *mounts) as shell:
        rig.client.ingest("cards", rig.points(8000))
        assert any(VICTIM in nodes for nodes in rig.listed().values())
        shell(KILL_THE_DISK)
        rig.until(lambda: VICTIM not in members(rig) and rig.is_settled())
        assert rig.cluster.node(VICTIM)["state"] == "failing"
        assert f"DISK    of {VICTIM} has failed" in rig.kestrel("status").stdout
        assert "kestrel_nodes_failing 1.0" in metrics(rig, "/metrics/cluster")
        assert f'kestrel_disk_failing{{host="host3",node="{VICTIM}"}} 1.0' in metrics(rig, "/metrics")


@needs_root
def test_status_counts_no_copy_on_a_disk_that_has_died_since_its_last_proof(start_rig):
    rig = start_rig(4, maintenance_seconds=1000, disk_stall_seconds=600)
    mounts = "truncate -s 64M $IMAGE", "mkfs.ext4 -q $IMAGE", "mount -o loop $IMAGE $DISK"
    with with_own_mounts(rig, *mounts) as shell:
        rig.client.ingest("cards", rig.points(8000))
        held = sum(VICTIM in nodes for nodes in rig.listed().values())
        waiting = set()
        while len(waiting) < len(rig.config.nodes):  # Each arming holds one node's next proof.
            armed = rig.arm("disk.proof")
            rig.until(lambda armed=armed: not armed.exists())
            waiting = set(armed.parent.glob("disk.proof.*"))
        rig.cluster.wait_for(lambda status: not status["short_of_copies"])
        shell(KILL_THE_DISK)
        assert rig.cluster.status()["short_of_copies"] >= held > 0
        assert VICTIM in members(rig)
        for hold in waiting:
            hold.unlink()


@needs_root
def test_a_read_only_disk_counts_for_nothing_but_gives_up_its_last_copies_and_comes_back(start_rig):
    rig = start_rig(4)
    with with_own_mounts(rig, "mount --bind $DISK $DISK") as shell:
        rig.client.ingest("old", rig.points(8000), batch="old")
        batch = rig.client.ingest("cards", rig.points(8000))
        file = next(file for file in catalog.locate(rig.etcd, batch.folder) if VICTIM in file.nodes)
        (other,) = set(file.nodes) - {VICTIM}
        held, before = rig.arm("repair.before_copy", "always hold"), rig.on_disk(VICTIM)
        shell("until mount -o remount,bind,ro $DISK; do sleep 0.1; done")
        rig.until(lambda: VICTIM not in members(rig))
        assert rig.cluster.status()["short_of_copies"] == len(before)

        rig.kestrel("drop", "old", "old")
        rig.kill(other)
        rig.cluster.wipe(other)
        assert len(SealedFolder(rig.config, rig.etcd, batch.folder, "", "").fetch(file)) == file.size
        held.unlink()
        rig.until(rig.is_settled)
        assert rig.on_disk(VICTIM) == before

        shell("mount -o remount,bind,rw $DISK")
        rig.until(lambda: VICTIM in members(rig) and rig.is_settled())
        assert rig.cluster.node(VICTIM)["disk_fault"] is None


@pytest.fixture(scope="module")
def rig(start_module_rig):
    """Without scrubbing, only the tests' own commands read the files."""
    return start_module_rig(4, disk_stall_seconds=12, scrub_mib_per_second=0)


@pytest.fixture
def whole(rig):
    """The shared cluster, once it has recovered from the last test."""
    rig.until(lambda: is_whole(rig))
    rig.cluster.up()
    yield rig
    for armed in (rig.folder / "failpoints").iterdir():
        armed.unlink()


@pytest.mark.parametrize("part", ["", "files"])
def test_an_ingest_does_not_acknowledge_copies_that_vanished_under_running_nodes(whole, part):
    rig, dataset = whole, f"vanished{part}"
    rig.arm("ingest.before_record")
    with running(rig, "ingest", dataset, rig.parquet(10)) as client:
        held = rig.caught("ingest.before_record")
        (folder,) = [name for name in rig.folders_on_disks() if name.startswith(f"batch-{dataset}-")]
        for node in [node for node in rig.config.nodes if rig.path(node, folder).exists()]:
            take_away(rig, *(rig.config.nodes[node].dir / part).iterdir())
            for _ in range(2):
                wait_for_a_proof(rig)
            rig.until(lambda: len(members(rig)) == 4)
        held.unlink()
        assert client.wait() == 0, client.stderr.read()
    assert_two_real_copies(rig, folder)


def wait_for_a_proof(rig) -> None:
    """Until each node has written a note that it had not when this began."""

    def note(node) -> str | None:
        with contextlib.suppress(FileNotFoundError):
            return (node.dir / "proof").read_text()

    before = {node: note(node) for node in rig.config.nodes.values()}
    rig.until(lambda: all(note(node) not in (None, text) for node, text in before.items()))


def test_a_job_does_not_commit_copies_that_vanished_under_a_running_node(whole):
    rig = whole
    rig.client.ingest("committed", rig.points(9000))
    rig.arm("commit.before")
    with running(rig, "run", "committed", "--job=committed", "--regions=12") as client:
        held = rig.caught("commit.before")
        victim = next(m for m in members(rig).values() if m.worker_pid != int(held.suffix[1:]))
        take_away(rig, rig.path(victim.name))
        rig.until(lambda: members(rig).get(victim.name, victim).incarnation != victim.incarnation)
        rig.until(lambda: not rig.cluster.status()["short_of_copies"])
        rig.arm("repair.before_copy", "always hold")  # Or repair would cover for the commit.
        held.unlink()
        assert client.wait() == 0, client.stderr.read()
    assert_two_real_copies(rig, catalog.committed(rig.etcd, "committed")[0].folder)


def test_a_job_does_not_commit_files_that_vanished_alone(whole):
    rig = whole
    rig.client.ingest("alone", rig.points(3000))
    before = rig.folders_on_disks()
    rig.arm("commit.before")
    with running(rig, "run", "alone", "--job=alone", "--regions=4") as client:
        held = rig.caught("commit.before")
        (folder,) = rig.folders_on_disks() - before
        take_from_all(rig, folder)
        held.unlink()
        assert client.wait() == 0, client.stderr.read()
    assert_two_real_copies(rig, folder)
    assert len(rig.client.result("alone").to_arrow()) == 3000


def test_an_ingest_does_not_acknowledge_files_that_vanished_a_moment_before(whole):
    rig = whole
    rig.arm("ingest.before_record")
    with running(rig, "ingest", "moment", rig.parquet(10)) as client:
        held = rig.caught("ingest.before_record")
        (folder,) = [name for name in rig.folders_on_disks() if name.startswith("batch-moment-")]
        take_from_all(rig, folder)
        held.unlink()
        assert client.wait() == 0, client.stderr.read()
    assert_two_real_copies(rig, folder)


def test_a_repeated_ingest_stores_again_what_no_disk_has(whole):
    rig = whole
    points = rig.points(9000).append_column("card", pa.array(map(str, range(9000))))
    batch = rig.client.ingest("lost", points, keep=["card"])
    rig.client.run("lost", "lost", k=3)
    rig.until(rig.is_settled)
    rows = rig.client.result("lost").to_arrow()
    rig.until(lambda: take_from_all(rig, batch.folder) or not any(rig.listed(batch.folder).values()))
    with pytest.raises(errors.DataLostError, match="kestrel drop lost"):
        rig.client.ingest("lost", points.take(list(range(9000))[::-1]), keep=["card"])
    assert rig.client.ingest("lost", points, keep=["card"]).folder == batch.folder
    rig.until(rig.is_settled)
    assert rig.client.result("lost").to_arrow() == rows
    rig.kestrel("verify", "lost", "--here")


def test_one_unreadable_file_does_not_cost_a_returning_node_the_rest_of_its_folder(start_rig):
    rig = start_rig(2, maintenance_seconds=1000)
    rig.client.ingest("cards", rig.points(9000))
    (bad, *rest), listed = sorted(rig.listed()), rig.listed()
    for node in rig.config.nodes:
        rig.kill(node)
        rig.path(node, bad).unlink()
        rig.path(node, bad).symlink_to(rig.path(node, bad))  # It cannot be opened, and is not missing.
        rig.cluster.up(node)
    assert rest and rig.listed() == listed | {bad: ("node1",)}


def test_an_ingest_goes_round_a_stuck_disk_which_stops_counting_until_it_moves(whole):
    rig = whole
    rig.arm("store.before_sync")
    rig.kestrel("ingest", "stuck", rig.parquet(9000))
    held = rig.caught("store.before_sync")
    (node,) = rig.until(lambda: [n for n in failing(rig).values() if n.pid == int(held.suffix[1:])])
    assert "stuck" in node.fault
    rig.until(rig.is_settled)
    held.unlink()
    rig.until(lambda: is_whole(rig))


def test_export_and_verify_go_round_a_read_that_never_returns(whole):
    rig = whole
    rig.client.ingest("read", rig.points(3000))
    rig.client.run("read", "read", k=3, regions=4)
    rig.until(rig.is_settled)
    for command in (["verify", "read", "--quick"], ["export", "read", rig.folder / "out"]):
        rig.arm("store.read")
        rig.kestrel(*command)
        rig.caught("store.read").unlink()


def test_a_stall_of_every_disk_at_once_loses_nothing(whole):
    rig = whole
    rig.client.ingest("stalled", rig.points(3000))
    result = rig.client.run("stalled", "stalled", k=3, regions=4)
    rig.until(rig.is_settled)
    rows, listed = result.to_arrow(), rig.listed()
    held = rig.arm("disk.proof", "always hold")
    rig.until(lambda: failing(rig).keys() == rig.config.nodes.keys())
    assert rig.client.result("stalled").to_arrow() == rows
    held.unlink()
    rig.until(lambda: is_whole(rig))
    assert rig.listed().keys() == listed.keys()
    assert rig.client.result("stalled").to_arrow() == rows


def test_a_full_disk_still_counts(whole):
    rig, before = whole, members(whole)
    rig.arm("disk.proof", "enospc")
    rig.caught("disk.proof")
    for _ in range(2):
        wait_for_a_proof(rig)
    assert members(rig) == before


def test_a_repeated_ingest_makes_the_copy_that_is_lacking_and_fails_if_none_can_be_read(start_rig):
    rig = start_rig(4, maintenance_seconds=1000)
    points = rig.points(10)
    folder = rig.client.ingest("cards", points).folder
    ((name, (first, second)),) = rig.listed().items()
    rig.flip_a_bit(first, name)
    rig.client.ingest("cards", points)
    good = rig.path(second, name).read_bytes()
    copies = [rig.path(node, name) for node in rig.listed()[name]]
    assert [path.read_bytes() for path in copies if path.exists()] == [good, good]

    rig.kill(second)
    for node in rig.listed()[name]:
        shutil.rmtree(rig.path(node, folder))
    with pytest.raises(errors.UnavailableError, match=f"at best on {second}"):
        rig.client.ingest("cards", points.take(list(range(10))[::-1]))  # These make other files.
    rig.client.ingest("cards", points)
    assert [
        rig.path(node, name).read_bytes() for node in rig.listed()[name] if rig.path(node, name).exists()
    ] == [good, good]


def test_two_nodes_cannot_share_a_folder(whole, tmp_path):
    rig = whole
    (tmp_path / "cluster.toml").write_text(
        rig.cluster.file.read_text().replace('dir = "node1"', 'dir = "./node0/"')
    )
    with pytest.raises(ConfigError, match="to both node0 and node1"):
        Config.load(tmp_path)

    # Through a link, only the nodes themselves can tell.
    rig.kill(VICTIM)
    folder = rig.config.nodes[VICTIM].dir
    folder.rename(tmp_path / "own")
    folder.symlink_to(rig.config.nodes["node0"].dir)
    with running(rig, "node", "--name", VICTIM):
        rig.until(lambda: VICTIM in failing(rig) or VICTIM in members(rig))
        assert "in use by node0" in rig.cluster.node(VICTIM)["disk_fault"]
    folder.unlink()
    (tmp_path / "own").rename(folder)
    rig.cluster.up(VICTIM)
