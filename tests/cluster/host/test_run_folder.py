"""A host's folder under `run_dir` has a name that any user of the machine can see, and can take once it is free."""

import json
import os
import subprocess

import pytest
from kestrel import cli
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.host import layout, ray_launch
from kestrel.cluster.processes import ProcessRegistry
from kestrel.core.system import Process

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
STRANGER = 65534


@pytest.fixture
def registry(tmp_path):
    size, settings = layout.NodeSize(1, 1 << 30), {"run_dir": str(tmp_path)}
    return ProcessRegistry(layout.for_this_machine(tmp_path / "cluster", 1, 1, size, settings), "host0")


def take(registry: ProcessRegistry):
    (folder := registry.folder).mkdir()
    os.chown(folder, STRANGER, STRANGER)
    return folder


@pytest.mark.parametrize("user", [0, STRANGER])
def test_another_users_records_can_stop_only_that_users_processes(registry, user):
    """Root may well stop a cluster that another user has started."""
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, user=user) as process:
        process.stdin.write(b"up\n")
        process.stdin.flush()
        process.stdout.readline()
        (take(registry) / "node0.pid").write_text(json.dumps({"process": Process.of(process.pid)}))
        assert cli.main(["down", str(registry.config.path.parent)]) == 0
        assert (process.poll() is None) == (user != STRANGER)


def test_a_running_host_follows_no_link_in_a_folder_that_a_stranger_has_taken(registry, tmp_path):
    folder, target = take(registry), tmp_path / "target"
    target.write_text("untouched")
    for name in (f".ray-key.pem.{os.getpid()}", f".etcd.pid.{os.getpid()}", "raylet.log"):
        (folder / name).symlink_to(target)
    for write in (
        lambda: registry.certificate_files("ray"),
        lambda: registry.record("etcd", os.getpid()),
        lambda: registry.open_log("raylet"),
    ):
        with pytest.raises(ConfigError, match="must belong to this user alone"):
            write()
    assert target.read_text() == "untouched"


def test_a_folder_that_was_cleaned_away_comes_back_private_when_ray_starts(registry):
    registry.create().remove()
    ray_launch.start_head(registry, 1, {}).kill()
    registry.reap()
    assert registry.create().folder.stat().st_mode & 0o077 == 0
