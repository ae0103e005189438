"""`restore`, `etcd add` and `etcd replace`, with few members or cut short."""

import contextlib
import signal
import socket
from functools import partial
from pathlib import Path

from kestrel.cluster.etcd import connect, connect_to
from kestrel.cluster.etcd.members import DESIRED_MEMBERS, members
from kestrel.errors import InputError, KestrelError

from tests.cluster.conftest import Rig
from tests.cluster.host.test_bad_peers import succeeds


def is_drafting(folder: Path) -> bool:
    """Whether a server of etcd runs on a draft in that folder."""
    for process in Path("/proc").iterdir():
        with contextlib.suppress(OSError):
            line = (process / "cmdline").read_bytes()
            if bytes(folder / ".draft-") in line and b"--listen-client-urls" in line:
                return True
    return False


def is_removed(cluster, etcd, host: str) -> bool:
    with contextlib.suppress(KestrelError):
        if not (member := members(cluster.config, etcd).get(host)):
            return True
        etcd.call(etcd.client.remove, member.id)
    return False


def test_a_restore_that_is_killed_leaves_no_etcd(start_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.kestrel("backup", tmp_path / "backup")
    restore, folder = ("restore", tmp_path / "backup", "--overwrite"), cluster.dir / "host0/etcd"
    for number in (signal.SIGTERM, signal.SIGKILL):
        (failpoints := tmp_path / number.name).mkdir()
        (failpoints / "restore.drafted").touch()
        with cluster.popen(*restore, env=cluster.env | {"KESTREL_FAILPOINTS": str(failpoints)}) as command:
            Rig.until(lambda armed=failpoints / "restore.drafted": not armed.exists())
            assert is_drafting(folder)
            command.send_signal(number)
            for held in failpoints.iterdir():
                held.unlink()
        Rig.until(lambda: not is_drafting(folder))
        assert number == signal.SIGKILL or not any(folder.glob(".draft-*"))

    cluster.kestrel(*restore)


def test_the_only_member_is_not_replaced(start_cluster):
    """0.5 could leave one member of three hosts, after a restore."""
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    etcd.put(DESIRED_MEMBERS, etcd.get(DESIRED_MEMBERS).value | {"hosts": ["host0"]})
    own = connect_to(cluster.config, ["host0"], patience=120)
    for host in ("host1", "host2"):
        Rig.until(partial(is_removed, cluster, own, host))
    Rig.until(lambda: "a second member: kestrel etcd add" in cluster.kestrel("status", check=False).stdout)
    refused = cluster.kestrel("etcd", "replace", "host0", "host1", check=False)
    assert refused.returncode == InputError.exit_code and "etcd add host1" in refused.stderr
    Rig.until(lambda: succeeds(cluster, "etcd", "add", "host2"))
    Rig.until(lambda: succeeds(cluster, "etcd", "replace", "host0", "host1"))
    assert members(cluster.config, connect(cluster.config, patience=120)).keys() == {"host1", "host2"}


def test_a_move_that_was_cut_short_is_finished_with_another_new_host(start_cluster):
    cluster = start_cluster(5)
    config, etcd = cluster.config, connect(cluster.config, patience=120)
    # While its port is taken, host3 cannot join.
    with socket.create_server(("127.0.0.1", config.hosts["host3"].etcd_port)):
        while "host3" not in etcd.get(DESIRED_MEMBERS).value["hosts"]:
            with cluster.popen("etcd", "replace", "host0", "host3") as first:
                Rig.until(lambda: first.poll() or "host3" in etcd.get(DESIRED_MEMBERS).value["hosts"])
                first.kill()
        Rig.until(lambda: succeeds(cluster, "etcd", "replace", "host0", "host4"))
    assert members(config, etcd).keys() == {"host1", "host2", "host4"}
