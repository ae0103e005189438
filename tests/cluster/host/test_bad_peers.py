"""A host whose name, address or certificate is at fault is one host that is down."""

import shutil
import tempfile
from dataclasses import replace

from kestrel.cluster.errors import ConfigError
from kestrel.cluster.etcd import connect
from kestrel.cluster.etcd.members import members
from kestrel.cluster.host import credentials
from kestrel.cluster.processes import ProcessRegistry
from kestrel.errors import AccessDeniedError, UnavailableError

from tests.cluster.conftest import Rig
from tests.cluster.etcd.test_etcd_members import crash, start_hosts, voters
from tests.conftest import Cluster


def succeeds(cluster: Cluster, *arguments) -> bool:
    done = cluster.kestrel(*arguments, check=False)
    assert done.returncode in (0, UnavailableError.exit_code), done.stderr
    return not done.returncode


def with_address(cluster: Cluster, host: str, address: str) -> Cluster:
    """The same cluster, by a second file that gives that host another address."""
    config = cluster.config
    config.hosts[host] = replace(config.hosts[host], address=address)
    replace(config, path=(file := cluster.dir / f"{host}.toml")).save()
    other = Cluster(cluster.dir, {"KESTREL_CLUSTER": str(file)})
    other.children = cluster.children
    return other


def test_one_host_loses_its_name_and_another_returns_with_a_new_address(start_cluster, tmp_path):
    cluster = start_cluster(4)
    etcd = connect(cluster.config, patience=120)
    seat = members(cluster.config, etcd)["host1"].id
    # The resolver takes this spelling, but no certificate has it. So members must be dialled by their numbers.
    spelt = {name: replace(host, address="127.1") for name, host in cluster.config.hosts.items()}
    connect(replace(cluster.config, hosts=spelt), patience=60).put("test", 0)
    crash(cluster, "host3")
    # A name with a space fails in the resolver itself, so no name server is asked.
    nameless = with_address(cluster, "host3", "lost host.invalid")
    Rig.until(lambda: succeeds(nameless, "backup", tmp_path / "backup"))
    crash(cluster, "host2")
    start_hosts(nameless, "host2")
    nameless.wait_for(lambda status: len(voters(status)) == 3)

    crash(cluster, "host1")
    moved = with_address(cluster, "host1", "127.0.0.2")
    start_hosts(moved, "host1")
    moved.wait_for(lambda status: len(voters(status)) == 3)
    assert members(cluster.config, etcd)["host1"].id == seat
    peer_url = f"https://127.0.0.2:{cluster.config.hosts['host1'].etcd_peer_port}"
    Rig.until(lambda: peer_url in cluster.kestrel("etcd", "ctl", "member", "list", check=False).stdout)


def test_a_member_that_runs_through_a_rotation_is_one_host_that_is_down(start_cluster, tmp_path):
    cluster, missed = start_cluster(3), Cluster(tmp_path)
    cluster.down()
    # With secrets and a run folder of its own, the host is out of the rotation's reach, as on another machine.
    shutil.copytree(cluster.dir / "secrets", tmp_path / "secrets")
    with tempfile.TemporaryDirectory() as run_dir:
        replace(
            cluster.config, path=missed.file, settings=replace(cluster.config.settings, run_dir=run_dir)
        ).save()
        start_hosts(missed, "host0")
        try:
            start_hosts(cluster, "host1", "host2")
            cluster.wait_for(lambda status: len(voters(status)) == 3)
            crash(cluster, "host1", "host2")
            cluster.kestrel("rotate", cluster.dir)
            start_hosts(cluster, "host1", "host2")
            Rig.until(lambda: succeeds(cluster, "etcd", "vouch", "host1", "host2"))
            Rig.until(lambda: succeeds(cluster, "jobs"))
            Rig.until(lambda: succeeds(cluster, "jobs", "--cluster", cluster.dir / "read-only"))
        finally:
            crash(missed, "host0")


def test_a_machine_uses_what_it_was_issued_although_it_has_the_revoked_key(init, tmp_path):
    office, machine = init(3), Cluster(tmp_path / "machine")
    shutil.copytree(office.dir, machine.dir)
    office.kestrel("rotate", office.dir)
    office.kestrel("issue", office.dir, tmp_path / "issued", "--host", "host0")
    shutil.copytree(tmp_path / "issued", machine.dir, dirs_exist_ok=True)
    assert machine.config.secrets.is_issued
    credentials.check(ProcessRegistry(machine.config, "host0"))
    office.kestrel("issue", office.dir, machine.dir, "--host", "host0")
    for command in (["rotate", machine.dir], ["issue", machine.dir, tmp_path / "forged"]):
        assert machine.kestrel(*command, check=False).returncode == AccessDeniedError.exit_code


def test_a_host_that_nobody_would_trust_stays_off_and_asks_for_no_key(init, tmp_path):
    office, machine = init(3), Cluster(tmp_path / "machine")
    office.kestrel("issue", office.dir, machine.dir, "--host", "host0")

    def is_refused(cluster: Cluster) -> bool:
        done = cluster.kestrel("host", "--name=host0", check=False)
        assert "copy" not in done.stderr and "ca-key" not in done.stderr
        return done.returncode == ConfigError.exit_code and "`kestrel issue`" in done.stderr

    assert is_refused(with_address(machine, "host0", "127.0.0.2"))
    office.kestrel("rotate", office.dir)
    shutil.copy(office.dir / "secrets/ca.pem", machine.dir / "secrets")
    assert is_refused(machine)
    (machine.dir / "secrets/cert.pem").unlink()
    assert is_refused(machine)
    ProcessRegistry(machine.config, "host0").remove()


def test_an_administrator_who_has_lost_the_key_can_rotate(init, tmp_path):
    office = init(3)
    (office.dir / "secrets/ca-key.pem").unlink()
    assert "`kestrel rotate`" in office.kestrel("jobs", check=False).stderr
    office.kestrel("rotate", office.dir)
    office.kestrel("issue", office.dir, tmp_path / "client")
