"""A cluster on the user's own etcd, which has etcd's default settings."""

import contextlib
import random
import shutil
import subprocess
from pathlib import Path

import pytest
from kestrel.cluster.catalog.manifest import Result
from kestrel.cluster.catalog.records import Job
from kestrel.cluster.etcd import connect
from kestrel.cluster.etcd.connection import OUTSIDE_REQUEST_BYTES_MAX
from kestrel.cluster.jobs.commit import commit_writes
from kestrel.errors import KestrelError, UnavailableError

from tests.cluster.restore.test_own_etcd_restore import OwnEtcd, start
from tests.known.marks import known, known_but_not_run
from tests.known.waiting import comes_true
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
        assert comes_true(lambda: is_listening("127.0.0.1", self._ports[number]))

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


@known_but_not_run(
    "a refused handshake counts as a sign of life, so the client never looks for another member"
)
def test_a_client_leaves_a_member_whose_new_certificate_is_bad(secure):
    secure.give_to_kestrel("sound")
    secure.sign("misnamed", "subjectAltName=IP:127.0.0.2")
    etcd = connect(secure.cluster.config, patience=20)
    etcd.put("test", 0)

    def is_answered() -> bool:
        with contextlib.suppress(KestrelError):
            return bool(etcd.get("test"))
        return False

    for number in range(3):
        for certificate in ("misnamed", "sound"):
            secure.stop(number)
            secure.start(number, certificate)
            assert comes_true(is_answered), "two members are well, and the client uses neither"


@known_but_not_run("the reason why a certificate cannot be loaded is thrown away")
def test_a_certificate_of_version_1_is_not_taken_for_an_outage(secure):
    secure.give_to_kestrel("sound")
    connect(secure.cluster.config, patience=60).put("test", 0)
    secure.sign("plain")  # Of version 1, before OpenSSL 3.2.
    secure.give_to_kestrel("plain")
    done = secure.cluster.kestrel("jobs", check=False)
    assert done.returncode != UnavailableError.exit_code, done.stderr


@known_but_not_run("only the etcd that Kestrel starts is compacted")
def test_the_history_is_compacted_or_the_operator_is_told_to(start_cluster, tmp_path, request):
    own = OwnEtcd(tmp_path)
    request.addfinalizer(own.stop)
    rig = start(own, start_cluster, tmp_path, 2)
    rig.client.ingest("cards", rig.points(100))
    rig.kestrel("drop", "cards", "--all")
    rig.wait_for_a_collection("node0")
    said = rig.kestrel("status")
    rig.cluster.down()
    has_all_history = own._ctl("get", "test", "--rev=1")
    assert not has_all_history or "compact" in said.stdout + said.stderr


@known("a commit is one request, and its report names every batch")
def test_the_commit_of_a_job_over_12_000_batches_fits_in_a_request():
    dice = random.Random(0)
    names = [dice.randbytes(125).hex() for _ in range(12_000)]
    plan = {"chosen": {}, "warning": None, "region_seconds": []}
    report = {"timeline": [], "faults": [], "plan": plan, "batches": names}
    job, result = Job("j", "d", {}, "f", spec={"k": 20}), Result("j", "d", "f", 120_000, 20, 1)
    size = sum(len(write.text) for write in commit_writes(job, result, [], report, OUTSIDE_REQUEST_BYTES_MAX))
    assert size < OUTSIDE_REQUEST_BYTES_MAX
