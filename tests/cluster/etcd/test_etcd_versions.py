"""Clusters that go from one version of etcd to another. `make test` builds those versions."""

import os
import sys
from pathlib import Path

import pytest
from kestrel.cluster.etcd import connect
from kestrel.cluster.etcd.compaction import Compactor
from kestrel.cluster.etcd.disk import EtcdDisk
from kestrel.cluster.etcd.members import members
from kestrel.cluster.etcd.version import Version

from tests.cluster.etcd.test_etcd_members import crash, held_by_each_member, kept_aside, start_hosts, voters
from tests.cluster.etcd.test_users_etcd import SecureEtcd
from tests.cluster.restore.test_replaced_catalog import until

#: The first forgets that a learner was promoted, and the second corrects that.
OLD, MENDED, MIDDLE, NEW = "3.5.16", "3.5.37", "3.6.18", "3.7.5"


def install(link: Path, version: str) -> None:
    link.unlink(missing_ok=True)
    link.symlink_to(Path(sys.executable).with_name(f"etcd-{version}").resolve(strict=True))


def reached(cluster, version: str) -> bool:
    """Whether each member's database says that all of them run that version."""
    disks = (EtcdDisk(cluster.config, host) for host in cluster.config.hosts)
    return all(disk.cluster_version() == Version.first_in(version) for disk in disks)


def wait_for_failure(cluster, said: str) -> None:
    cluster.wait_for(lambda status: said in (status["etcd"][0]["failure"] or ""))


@pytest.mark.parametrize("how", ["in turn", "together"])
def test_a_cluster_founded_on_3_5_16_keeps_its_members_up_to_3_7(start_cluster, tmp_path, how):
    install(link := tmp_path / "etcd", OLD)
    cluster = start_cluster(3, etcd_binary=str(link))
    etcd = connect(cluster.config, patience=120)
    etcd.put("test", "kept")
    seats = members(cluster.config, etcd)

    def try_on_host0(version: str, refusal: str) -> None:
        crash(cluster, "host0")
        install(link, version)
        start_hosts(cluster, "host0")
        wait_for_failure(cluster, refusal)
        crash(cluster, "host0")

    until(lambda: reached(cluster, OLD))
    try_on_host0(NEW, "run 3.6 on every member first")
    try_on_host0(MIDDLE, "too many learner members in cluster: first run the latest etcd 3.5")
    for version in (MENDED, MIDDLE, NEW):
        install(link, version)
        for hosts in [[host] for host in seats] if how == "in turn" else [seats]:
            crash(cluster, *hosts)
            cluster.up()
        until(lambda version=version: reached(cluster, version))
        assert held_by_each_member(cluster) == ["kept"] * 3
    try_on_host0(OLD, "invalid downgrade")
    assert members(cluster.config, etcd) == seats
    assert not any(kept_aside(cluster, host) for host in seats)


def test_a_cluster_is_founded_on_3_7(start_cluster, tmp_path):
    install(link := tmp_path / "etcd", NEW)
    assert len(voters(start_cluster(3, etcd_binary=str(link)).status())) == 3


def test_status_warns_while_the_users_etcd_fills_and_refuses_compaction(init, tmp_path, monkeypatch, request):
    (folder := tmp_path / "bin").mkdir()
    install(folder / "etcd", MIDDLE)
    monkeypatch.setenv("PATH", f"{folder}:{os.environ['PATH']}")
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(quota := 8 << 20))
    own = SecureEtcd(tmp_path, init)
    for number in range(3):
        request.addfinalizer(lambda number=number: own.stop(number))
        own.start(number, "sound")
    own.sign("root", "extendedKeyUsage=clientAuth")
    own.give_to_kestrel("sound")
    etcd = connect(own.cluster.config, patience=120)
    etcd.put("test", 0)
    for line in (
        "user add root --no-password",
        "user grant-role root root",
        "user add sound --no-password",
        "role add app",
        "role grant-permission app --prefix readwrite /kestrel/",
        "user grant-role sound app",
        "auth enable",
    ):
        own.ctl(line)
    etcd.blames_credential = False  # As in a host.
    compactor = Compactor(own.cluster.config, etcd)

    def warns() -> bool:
        etcd.put("test", 0)  # Sizes show only after further writes.
        compactor.step()
        return "refuses to let Kestrel compact" in own.cluster.kestrel("status").stdout

    assert not warns()
    for _ in range(55):
        etcd.put("test", "x" * (quota // 100))
    until(warns)
    own.ctl("user grant-role sound root")
    until(lambda: not warns())
    until(lambda: etcd.put("test", 0) and etcd.call(etcd.client.usage, idempotent=True)[1] < quota / 8)
