"""A full disk costs a host neither its notes nor the cluster its etcd."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.cluster.etcd.members import members
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.restore import enrolment

from tests.cluster.etcd.test_etcd_members import crash, start_hosts, voters
from tests.cluster.restore.test_grown_cluster import with_added_hosts

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a small disk needs root, to mount it")


@contextlib.contextmanager
def on_a_small_disk(rig, host: str, folder: Path, mib: int):
    """Stops the host, and gives it an empty disk in place of that folder."""
    crash(rig.cluster, host)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", folder], check=True)
    try:
        yield folder
    finally:
        crash(rig.cluster, host)
        subprocess.run(["umount", "--lazy", folder], check=True)


def fill(disk: Path) -> Path:
    with pytest.raises(OSError, match="No space"), open(disk / "filler", "ab", buffering=0) as filler:
        while True:
            filler.write(bytes(1 << 20))
    return disk / "filler"


def test_a_full_disk_remembers_an_added_host(start_rig):
    rig = start_rig(3)
    node = rig.config.nodes["node2"]

    def remembers(host: str) -> bool:
        return host in enrolment.remembered(rig.config, "host2").hosts

    with on_a_small_disk(rig, "host2", node.dir, 16) as disk:
        rig.cluster.up()
        rig.until(lambda: remembers("host2"))
        fill(disk)
        start_hosts(grown := with_added_hosts(rig.cluster, 3), "host3")
        try:
            rig.until(lambda: remembers("host3"))
        finally:
            crash(grown, "host3")


def test_a_disk_that_was_full_from_the_start_notes_the_hosts_once_it_has_room(start_rig):
    rig = start_rig(3)
    with on_a_small_disk(rig, "host2", rig.config.nodes["node2"].dir, 16) as disk:
        rig.cluster.up()
        crash(rig.cluster, "host2")
        for note in list(disk.glob("topology*")):
            note.unlink()
        filler = fill(disk)
        rig.cluster.up()
        filler.unlink()
        rig.until(lambda: enrolment.remembered(rig.config, "host2").hosts)


def test_ingests_leave_a_twentieth_of_a_disk_free(start_rig):
    rig = start_rig(2)
    with on_a_small_disk(rig, "host1", rig.config.nodes["node1"].dir, 200) as disk:
        rig.cluster.up()
        with open(disk / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (13 << 20))
        rig.kestrel("ingest", "cards", rig.parquet(500, 0, 512), "--batch=one-mib")
        large = rig.parquet(2500, 500, 512)
        assert rig.kestrel("ingest", "cards", large, "--batch=five-mib", check=False).returncode == 9
        (disk / "filler").unlink()
        rig.kestrel("ingest", "cards", large, "--batch=five-mib")


def test_a_host_without_room_neither_takes_nor_keeps_the_only_seat_for_a_learner(start_rig):
    rig = start_rig(3)
    host, etcd = rig.config.hosts["host2"], rig.etcd
    with on_a_small_disk(rig, "host2", host.dir / "etcd", 200) as disk:
        filler = fill(disk)
        rig.cluster.wait_for(lambda status: voters(status) == ["host0", "host1"])
        etcd.put("test", True)  # So that the other two have a leader.
        etcd.call(etcd.client.remove, members(rig.config, etcd)["host2"].id)
        etcd.call(etcd.client.add_learner, host.etcd_peer_url)
        start_hosts(rig.cluster, "host2")
        rig.until(
            lambda: any("MB free" in each.failure for each in ask_hosts(rig.config, ["host2"]).values())
        )
        rig.until(lambda: "host2" not in members(rig.config, etcd))
        filler.unlink()
        rig.cluster.wait_for(lambda status: len(voters(status)) == 3)


def test_a_restore_passes_over_a_full_host(start_rig):
    rig = start_rig(4)
    rig.kestrel("backup", rig.folder / "backup")
    with on_a_small_disk(rig, "host2", rig.config.hosts["host2"].dir / "etcd", 16):
        start_hosts(rig.cluster, "host2")
        rig.until(lambda: ask_hosts(rig.config, ["host2"]))
        rig.kestrel("restore", rig.folder / "backup", "--overwrite")
        assert sorted(members(rig.config, rig.etcd)) == ["host0", "host1", "host3"]


def test_a_dead_learner_does_not_keep_another_host_from_joining(start_rig):
    rig = start_rig(3)
    rig.kestrel("backup", rig.folder / "backup")
    rig.arm("etcd.after_add_learner")
    with rig.cluster.popen("restore", rig.folder / "backup", "--overwrite") as restore:
        try:
            pid = int(rig.caught("etcd.after_add_learner").suffix[1:])
            hosts = rig.config.hosts
            (dead,) = (
                name for name in hosts if ProcessRegistry(rig.config, name).find("supervisor").pid == pid
            )
            crash(rig.cluster, dead)
            rig.until(lambda: sum(report.is_voter for report in ask_hosts(rig.config).values()) == 2)
        finally:
            restore.kill()
