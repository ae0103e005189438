"""The user's own etcd, with its own certificates and etcd's default settings."""

import shutil
import subprocess
from pathlib import Path

import pytest
from kestrel.cluster.etcd import connect

from tests.cluster.conftest import Rig
from tests.cluster.restore.test_own_etcd_restore import OwnEtcd, start
from tests.lake.sandbox import is_listening
from tests.ports import free_port


class SecureEtcd:
    """Three members with TLS, and the file of a cluster that uses them."""

    def __init__(self, folder: Path, init):
        self._folder, self.members = folder, {}
        self._ports = [free_port() for _ in range(3)]
        self._peers = [f"http://127.0.0.1:{free_port()}" for _ in range(3)]
        self._openssl("req -x509 -newkey rsa:2048 -nodes -subj /CN=authority -keyout ca.key -out ca.pem")
        self.sign("sound", "subjectAltName=IP:127.0.0.1")
        urls = ",".join(f"https://127.0.0.1:{port}" for port in self._ports)
        self.cluster = init(3, f"--etcd={urls}")

    def sign(self, name: str, extension: str | None = None) -> None:
        self._openssl(f"req -newkey rsa:2048 -nodes -subj /CN={name} -keyout {name}.key -out {name}.csr")
        (self._folder / "extension").write_text(extension or "")
        more = " -extfile extension" if extension else ""
        self._openssl(f"x509 -req -in {name}.csr -CA ca.pem -CAkey ca.key -out {name}.pem{more}")

    def give_to_kestrel(self, name: str) -> None:
        for source, role in (("ca.pem", "ca"), (f"{name}.pem", "cert"), (f"{name}.key", "key")):
            shutil.copy(self._folder / source, self.cluster.dir / f"secrets/etcd-{role}.pem")

    def start(self, number: int, certificate: str) -> None:
        url, peer = f"https://127.0.0.1:{self._ports[number]}", self._peers[number]
        everyone = ",".join(f"m{index}={each}" for index, each in enumerate(self._peers))
        line = f"""etcd --name=m{number} --initial-cluster={everyone}
            --listen-client-urls={url} --advertise-client-urls={url}
            --listen-peer-urls={peer} --initial-advertise-peer-urls={peer}
            --client-cert-auth --trusted-ca-file=ca.pem --cert-file={certificate}.pem --key-file={certificate}.key"""
        self.members[number] = subprocess.Popen(line.split(), cwd=self._folder, stderr=subprocess.DEVNULL)
        Rig.until(lambda: is_listening("127.0.0.1", self._ports[number]))

    def ctl(self, line: str) -> None:
        """Runs `etcdctl` with the certificate that was signed for root."""
        options = (
            f"--endpoints=https://127.0.0.1:{self._ports[0]} --cacert=ca.pem --cert=root.pem --key=root.key"
        )
        command = [
            "etcdctl",
            "--command-timeout=120s",
            "--dial-timeout=120s",
            *options.split(),
            *line.split(),
        ]
        subprocess.run(command, cwd=self._folder, capture_output=True, check=True)

    def stop(self, number: int) -> None:
        self.members[number].kill()
        self.members[number].wait()

    def _openssl(self, line: str) -> None:
        subprocess.run(["openssl", *line.split()], cwd=self._folder, capture_output=True, check=True)


@pytest.fixture
def secure(tmp_path, init):
    etcd = SecureEtcd(tmp_path, init)
    for number in range(3):
        etcd.start(number, "sound")
    yield etcd
    for number in etcd.members:
        etcd.stop(number)


def test_a_client_leaves_a_member_whose_new_certificate_is_bad(secure):
    secure.give_to_kestrel("sound")
    secure.sign("misnamed", "subjectAltName=IP:127.0.0.2")
    etcd = connect(secure.cluster.config, patience=120)
    etcd.put("test", 0)

    for number in range(3):
        for certificate in ("misnamed", "sound"):
            secure.stop(number)
            secure.start(number, certificate)
            etcd.put("test", number)


def test_a_certificate_of_version_1_is_not_taken_for_an_outage(secure):
    secure.give_to_kestrel("sound")
    connect(secure.cluster.config, patience=60).put("test", 0)
    secure.sign("plain")  # Of version 1, before OpenSSL 3.2.
    secure.give_to_kestrel("plain")
    done = secure.cluster.kestrel("jobs", check=False)
    assert not done.returncode or (done.returncode == 3 and "X.509 version 3" in done.stderr), done.stderr


def test_the_history_is_dropped_once_it_has_taken_half_the_room(
    start_cluster, tmp_path, request, monkeypatch
):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(quota := 8 << 20))
    own = OwnEtcd(tmp_path)
    request.addfinalizer(own.stop)
    rig = start(own, start_cluster, tmp_path, 2)
    rig.client.ingest("cards", rig.points(100))
    assert own._ctl("get", "test", "--rev=1"), "other programs may want the history, and there is room for it"

    def fill() -> None:
        for _ in range(55):
            rig.etcd.put("test", "x" * (quota // 100))

    fill()
    # Pages that were freed show only after further writes.
    rig.until(
        lambda: (
            rig.etcd.put("test", 0) and rig.etcd.call(rig.etcd.client.usage, idempotent=True)[1] < quota / 8
        )
    )
    fill()
    rig.client.ingest("cards", rig.points(100, 100))
    rig.cluster.down()
