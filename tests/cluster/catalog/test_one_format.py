"""Nothing writes to a catalog of another format: not this release to a later one, nor an earlier release to this."""

import contextlib
import http.client
import random

import pytest
from kestrel import _native, cli, errors
from kestrel.cluster import web
from kestrel.cluster.catalog import keys, migration
from kestrel.cluster.catalog.format import CURRENT, KEY, Format
from kestrel.cluster.etcd import Etcd, Put, checksum
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.cluster.etcd.vouching import vouch
from kestrel.cluster.membership import NODES

from tests.cluster.catalog.test_migration import old_catalog  # noqa: F401
from tests.cluster.host.test_security import tls_context

#: Each of these writes to the catalog, when it finds what the test has prepared.
COMMANDS = [
    "ingest cards {feed} --batch=new",
    "plan cards --k=2",
    "run cards --job=new --k=2 --detach",
    "run cards --job=listed --k=2 --detach --without=id=3",
    "run cards --job=done --k=2 --afresh --detach",
    "verify done",
    "delete done",
    "drop cards 2026-01-01",
    "expire cards --batches-before=2026-01-02",
    "drain node2",
]


def set_format(rig, version: int) -> int:
    """By a bare transaction, since a client refuses to set it back."""
    put = Format(version).put()
    raw = "put", rig.etcd._root + KEY, False, checksum.appended(KEY, put.text), 0
    return rig.etcd.call(rig.etcd.client.txn, [], [raw], [], idempotent=True)[1]


@pytest.mark.parametrize("seed", range(2))
def test_no_command_writes_once_a_later_format_is_raised(start_rig, monkeypatch, capsys, seed):
    rig, dice = start_rig(3), random.Random(seed)
    rig.client.ingest("cards", rig.points(50), batch="2026-01-01")
    rig.client.run("cards", "done", 2)
    rig.client.ingest("cards", rig.points(50, 50), batch="2026-01-02")
    reply, writes_left, late = Etcd._reply, [0], []

    def watched(self, when, then, otherwise, *, idempotent):
        is_write = any(verb in ("put", "delete") and not key.endswith("barrier") for verb, key, *_ in then)
        if is_write:
            writes_left[0] -= 1
            if writes_left[0] == -1:
                set_format(rig, CURRENT + 1)
        outcome = reply(self, when, then, otherwise, idempotent=idempotent)
        late.extend(then if is_write and outcome[0] and writes_left[0] < 0 else ())
        return outcome

    monkeypatch.setattr(Etcd, "_reply", watched)
    for words in dice.sample(COMMANDS, len(COMMANDS)):
        arguments = [*words.format(feed=rig.parquet(50, 100)).split(), "--cluster", str(rig.cluster.file)]
        # An ingest writes several times before it is acknowledged. The others must find what they were prepared for.
        writes_left[0] = dice.randrange(3) if arguments[0] == "ingest" else 0
        assert cli.main(arguments) == errors.InputError.exit_code and not late, words
        assert "install the version that the cluster runs" in capsys.readouterr().err
        set_format(rig, CURRENT)
        writes_left[0] = 1000
        rig.cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"]))


def test_a_backup_of_a_later_format_is_not_restored(start_rig, tmp_path):
    rig = start_rig(1)
    set_format(rig, CURRENT + 1)
    rig.kestrel("etcd", "ctl", "snapshot", "save", tmp_path / "backup")
    rig.cluster.down()
    refused = rig.kestrel("restore", tmp_path / "backup", "--overwrite", check=False)
    assert refused.returncode == errors.InputError.exit_code and "has format" in refused.stderr
    assert not list(rig.cluster.dir.glob("host0/etcd/incoming*"))


def test_etcd_refuses_the_certificate_with_which_earlier_releases_come(rig):
    secrets, urls = rig.config.secrets, [host.url(host.etcd_port) for host in rig.config.control_hosts]
    old = Etcd(
        _native.EtcdClient(urls, (secrets.authority, *secrets.identity()), 0), rig.config.settings.id, 1
    )
    with pytest.raises((errors.UnavailableError, errors.AccessDeniedError)):
        old.put("mark", True)
    assert not rig.etcd.get("mark")


def test_a_host_of_another_format_counts_as_silent_and_answers_no_other(rig, monkeypatch):
    host, secrets = rig.config.hosts["host0"], rig.config.secrets
    link = http.client.HTTPSConnection(
        host.address, host.port, context=tls_context(secrets.authority), timeout=60
    )
    with contextlib.closing(link):
        link.request("POST", "/catalog", b"[[], [], []]", {"Authorization": f"Bearer {secrets.token}"})
        reply = link.getresponse()
        assert (reply.status, "another release" in reply.read().decode()) == (403, True)
    rig.until(lambda: ask_hosts(rig.config))
    monkeypatch.setattr(web, "FORMAT", CURRENT + 1)
    assert not ask_hosts(rig.config)
    with pytest.raises(errors.ConflictError, match="host0 runs another release"):
        vouch(rig.config, ["host0"])


def test_the_migration_waits_for_the_nodes_of_an_earlier_release_and_drops_summaries(old_catalog):  # noqa: F811
    client = old_catalog()
    client.txn(then=[Put(NODES + "old", {"host": "host0"}), Put(keys.summary("cards"), {})], idempotent=True)
    with pytest.raises(errors.UnavailableError, match="old may still run an earlier release"):
        migration.migrate(client, 60)
    assert Format.read(client) == Format()
    client.delete(NODES + "old")
    migration.migrate(client, 60)
    assert Format.read(client).version == CURRENT and not client.get(keys.summary("cards"))
