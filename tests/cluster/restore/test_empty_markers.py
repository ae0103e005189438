"""Markers of restores that an earlier release left empty, so that they do not say whose they are."""

import json
import os
import shutil
import subprocess
import sys
import time

import pytest
from kestrel.cluster.etcd import connect, disk
from kestrel.cluster.etcd.fence import Fence
from kestrel.cluster.processes import ProcessRegistry

from tests.cluster.etcd.test_etcd_members import (
    crash,
    held_by_each_member,
    kept_aside,
    start_hosts,
    wait_until_waiting,
)
from tests.cluster.restore.test_replaced_catalog import until
from tests.files import find_files

MEMBERS = ["host0", "host1", "host2"]
IN_DOUBT = "may be another cluster's"


def restore(cluster, tmp_path) -> int:
    """Returns the new generation, once every host and node has its marker."""
    cluster.kestrel("backup", tmp_path / "backup")
    cluster.down()
    cluster.kestrel("restore", tmp_path / "backup", "--overwrite")
    cluster.up()
    return Fence.of_host(cluster.config, "host3").seen()


def as_an_earlier_release_left_it(cluster):
    """Its files did not name their cluster."""
    for marker in cluster.dir.glob("*/restored-*"):
        marker.write_text("")
    for note in find_files(cluster.dir, f"*/etcd/*/{disk.NOTE}"):
        note.write_text(json.dumps(json.loads(note.read_text())[:4]))


def start_spare(cluster):
    """Returns what host3 says, once it has either answered or said why it does not."""
    log = cluster.dir / "said"
    with open(log, "w") as file:
        cluster.children.append(cluster.popen("host", "--name", "host3", stdout=None, stderr=file))
    until(lambda: IN_DOUBT in log.read_text() or disk.ask_hosts(cluster.config, ["host3"]))
    return log.read_text()


def assert_catalog_is_untouched(cluster):
    assert not any(report.seen for report in disk.ask_hosts(cluster.config).values())
    assert held_by_each_member(cluster) == ["kept"] * 3
    assert not any(kept_aside(cluster, host) for host in MEMBERS)


def remove_markers_and_see_the_spare_join(cluster):
    for marker in [*cluster.dir.glob("host3/restored-*"), *cluster.dir.glob("node3/restored-*")]:
        marker.unlink()
    until(lambda: disk.ask_hosts(cluster.config, ["host3"]))
    cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"]))
    assert_catalog_is_untouched(cluster)


@pytest.mark.parametrize("is_later", [True, False], ids=["later", "earlier"])
def test_an_empty_marker_from_another_cluster_is_not_taken_for_a_restore(start_cluster, tmp_path, is_later):
    """The folder is that of a spare host of the other cluster, which was restored after or before this was founded."""
    cluster, other = start_cluster(4) if is_later else None, start_cluster(4)
    generation = restore(other, tmp_path)
    other.down()
    as_an_earlier_release_left_it(other)
    cluster = cluster or start_cluster(4)
    connect(cluster.config, patience=120).put("test", "kept")
    crash(cluster, "host3")
    shutil.rmtree(cluster.dir / "host3")
    shutil.move(other.dir / "host3", cluster.dir / "host3")
    for _ in range(2):  # The first start must leave no trace that the second takes for proof.
        crash(cluster, "host3")
        said = start_spare(cluster)
        assert_catalog_is_untouched(cluster)
        assert f"{cluster.dir}/host3/restored-{generation}" in said and len(said.splitlines()) == 1
    remove_markers_and_see_the_spare_join(cluster)


@pytest.mark.parametrize("folder", ["host3", "node3"])
def test_nor_is_one_that_comes_alone(start_cluster, folder):
    cluster = start_cluster(4)
    connect(cluster.config, patience=120).put("test", "kept")
    crash(cluster, "host3")
    shutil.rmtree(cluster.dir / folder)
    (cluster.dir / folder).mkdir()
    (cluster.dir / folder / f"restored-{int(time.time())}").touch()
    said = start_spare(cluster)
    assert_catalog_is_untouched(cluster)
    assert IN_DOUBT in said
    remove_markers_and_see_the_spare_join(cluster)


def test_nor_one_on_a_nodes_disk_that_is_mounted_while_its_host_runs(start_cluster):
    cluster = start_cluster(4)
    connect(cluster.config, patience=120).put("test", "kept")
    supervisor = ProcessRegistry(cluster.config, "host3").find("supervisor")
    (cluster.dir / f"node3/restored-{int(time.time())}").touch()
    until(lambda: not supervisor.alive or kept_aside(cluster, "host0"))
    assert_catalog_is_untouched(cluster)
    assert IN_DOUBT in start_spare(cluster)
    remove_markers_and_see_the_spare_join(cluster)


@pytest.mark.parametrize("is_rotated", [False, True])
def test_a_cluster_that_an_earlier_release_restored_starts_unattended(start_cluster, tmp_path, is_rotated):
    cluster = start_cluster(4)
    connect(cluster.config, patience=120).put("test", "kept")
    generation = restore(cluster, tmp_path)
    cluster.down()
    as_an_earlier_release_left_it(cluster)
    if is_rotated:
        cluster.kestrel("rotate", cluster.dir)
    cluster.up()
    assert cluster.kestrel("datasets").returncode == 0
    markers = list(cluster.dir.glob(f"*/restored-{generation}"))
    assert len(markers) == 8 and all(cluster.config.settings.id in marker.read_text() for marker in markers)


@pytest.mark.parametrize("has_proof", [True, False])
def test_this_clusters_empty_marker_keeps_the_old_catalog_from_starting(start_cluster, tmp_path, has_proof):
    """The members are set back to before the restore, so that the spare host alone knows of it."""
    cluster = start_cluster(4)
    cluster.down()
    folders = [*MEMBERS, "node0", "node1", "node2"]
    for name in folders:
        shutil.copytree(cluster.dir / name, tmp_path / "before" / name)
    cluster.up()
    generation = restore(cluster, tmp_path)
    cluster.down()
    for name in folders:
        shutil.rmtree(cluster.dir / name)
        shutil.move(tmp_path / "before" / name, cluster.dir / name)
    as_an_earlier_release_left_it(cluster)
    if not has_proof:
        (cluster.dir / "host3/credential-digests").unlink()
    start_hosts(cluster, *MEMBERS)
    assert (IN_DOUBT in start_spare(cluster)) != has_proof
    if not has_proof:
        wait_until_waiting(cluster, MEMBERS, "host3, where a restore")
        (cluster.dir / f"host3/restored-{generation}").write_text("ours\n")
    wait_until_waiting(cluster, MEMBERS, "`kestrel restore` a backup")
    until(lambda: all(kept_aside(cluster, host) for host in MEMBERS))


def test_a_host_starts_although_its_nodes_disk_is_too_stuck_to_sign_a_marker(start_cluster, tmp_path):
    """A cold start waits for every control host."""
    cluster = start_cluster(4)
    generation = restore(cluster, tmp_path)
    cluster.down()
    as_an_earlier_release_left_it(cluster)
    start_hosts(cluster, *MEMBERS)
    draft = cluster.dir / f"node3/.restored-{generation}"  # Whoever writes to the FIFO waits for ever.
    script = f"mkfifo {draft}.$$ && exec {sys.executable} -m kestrel host --name host3 --no-nodes"
    cluster.children.append(subprocess.Popen(["sh", "-c", script], env=cluster.env))
    until(lambda: disk.ask_hosts(cluster.config, ["host3"]))
    connect(cluster.config, patience=120).put("test", "kept")


POWER_CUT = """
import sys
from pathlib import Path
from kestrel.cluster.etcd.fence import Fence
from tests.faults.machines import Disk

disk = Disk(Path(sys.argv[1]))
Fence("ours", [disk.path / "host"]).advance(7)
disk.lose_power(), disk.unmount(), disk.mount()
print((disk.path / "host/restored-7").read_text())
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a disk")
def test_a_power_cut_does_not_empty_a_marker(tmp_path, request):
    command = ["unshare", "--mount", sys.executable, "-c", POWER_CUT, tmp_path]
    assert "ours" in subprocess.check_output(command, cwd=request.config.rootpath, text=True)
