"""A copy is recorded only while the node that confirmed it has neither left nor restarted."""

import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from types import SimpleNamespace

import kestrel
import pytest
from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.manifest import Manifest
from kestrel.cluster.etcd import Session
from kestrel.cluster.restore import labels
from kestrel.cluster.storage import ingest, rejoining, upload
from kestrel.core.system import allow_many_connections
from kestrel.errors import UnavailableError
from kestrel.io.sharding import SHARD_ROWS_MIN

from tests.files import find_files


def pid_of(held) -> int:
    return int(held.suffix[1:])


def replace_disk(rig, node: str, *, restart: bool = True) -> None:
    rig.kill(node)
    rig.cluster.wipe(node)
    if restart:
        rig.cluster.up(node)


@pytest.mark.parametrize(("disks", "restart"), [(1, True), (2, True), (1, False)])
def test_a_job_commits_with_two_copies_though_disks_were_replaced_just_before(start_rig, disks, restart):
    rig = start_rig(3)
    rig.kestrel("ingest", "cards", rig.parquet(9000))
    rig.arm("commit.before")
    with rig.cluster.popen("run", "cards", "--job=job", "--regions=12") as client:
        held = rig.caught("commit.before")
        others = [m.name for m in membership.members(rig.etcd).values() if m.worker_pid != pid_of(held)]
        for node in others[:disks]:
            replace_disk(rig, node, restart=restart)
            rig.cluster.wait_for(lambda status: not status["short_of_copies"])
        rig.arm("repair.before_copy", "always hold")  # Or repair would cover for the commit.
        held.unlink()
        assert client.wait() == 0, client.stderr.read()
    folder = catalog.committed(rig.etcd, "job")[0].folder
    for name, nodes in rig.listed(folder).items():
        assert sum(rig.path(node, name).exists() for node in nodes) >= 2, name
    assert len(rig.client.result("job").to_arrow()) == 9000


def test_repair_does_not_list_a_copy_whose_disk_was_replaced_meanwhile(start_rig):
    # Time to replace the disk before its node lists the copy itself.
    rig = start_rig(2, maintenance_seconds=2)
    rig.client.ingest("cards", rig.points(10))
    (name,) = rig.listed()
    rig.arm("repair.after_copy")
    replace_disk(rig, "node1")
    held = rig.caught("repair.after_copy")
    replace_disk(rig, "node1")
    before = rig.etcd.get(keys.COPIES + name)
    rig.arm("repair.before_copy")
    held.unlink()
    rig.caught("repair.before_copy")
    assert rig.etcd.get(keys.COPIES + name) == before


@contextlib.contextmanager
def more_stores(rig, count: int):
    """Yields `count` real stores in this process, and a function that has one of them join the members anew."""
    allow_many_connections()
    secrets, servers = rig.config.secrets, {}
    certificate, key = secrets.identity()
    with Session(rig.etcd, 600) as session, contextlib.ExitStack() as running:

        def join(name: str) -> None:
            place = {"host": name, "endpoint": f"127.0.0.1:{servers[name].port}", "dir": "", "config": ""}
            rig.etcd.delete(membership.NODES + name)
            rig.etcd.put(
                membership.NODES + name, place | {"pid": os.getpid(), "cores": 1, "memory": 1}, session.id
            )

        for name in (f"store{number}" for number in range(count)):
            (rig.folder / name).mkdir()
            servers[name] = _native.StoreServer(
                str(rig.folder / name),
                listen="127.0.0.1:0",
                node=name,
                cluster=rig.config.settings.id,
                write_token=secrets.token,
                read_token=secrets.read_token,
                ca_pem=secrets.authority,
                cert_pem=certificate,
                key_pem=key,
                threads=1,
            )
            running.callback(servers[name].stop)
            servers[name].set_serving(True)
            join(name)
        yield servers, join


def test_an_ingest_onto_a_thousand_nodes_notices_that_the_last_one_lost_its_disk(start_rig, monkeypatch):
    rig, victims = start_rig(2, maintenance_seconds=1000), []
    with more_stores(rig, 1000) as (_, join):

        def replace_a_disk(failpoint: str) -> None:
            if failpoint == "ingest.before_record" and not victims:
                files = find_files(rig.folder, "store*/files/*/*")
                first_stored = {}
                for path in sorted(files, key=lambda path: path.stat().st_mtime_ns):
                    first_stored.setdefault(path.parents[2].name, []).append(path)
                assert len(first_stored) == 1000
                victim, paths = first_stored.popitem()
                for path in paths:
                    path.unlink()
                join(victim)
                victims.append(victim)

        monkeypatch.setattr(ingest, "_native", SimpleNamespace(failpoint=replace_a_disk))
        batch = rig.client.ingest("cards", rig.points(1002 * SHARD_ROWS_MIN, dim=1))
    files = Manifest.decode(rig.etcd.get(keys.manifest(batch.folder)).value).files
    theirs = [file.path(batch.folder) for file in files if victims[0] in file.nodes]
    assert theirs and all((rig.folder / victims[0] / "files" / name).exists() for name in theirs)


def test_an_ingest_does_not_heap_its_shards_on_the_first_nodes_that_return(start_rig, monkeypatch):
    rig = start_rig(5)
    for node in list(rig.config.nodes)[2:]:
        rig.kill(node)
    has_looked, takers = threading.Event(), upload.takers
    monkeypatch.setattr(upload, "takers", lambda etcd: (takers(etcd), has_looked.set())[0])
    monkeypatch.setattr(upload, "_JOINING_SECONDS", 120)
    with ThreadPoolExecutor() as pool:
        added = pool.submit(rig.client.ingest, "cards", rig.parquet(5 * SHARD_ROWS_MIN))
        rig.until(lambda: has_looked.is_set() or added.done())
        rig.cluster.up()
        holders = rig.listed(added.result().folder)
    assert len({node for nodes in holders.values() for node in nodes}) > 2


def test_an_ingest_waits_for_a_second_host_to_return(start_rig, monkeypatch):
    rig = start_rig(3)
    for node in list(rig.config.nodes)[1:]:
        rig.kill(node)
    has_looked, of = threading.Event(), upload.Redundancy.of
    monkeypatch.setattr(upload.Redundancy, "of", lambda members: (of(members), has_looked.set())[0])
    monkeypatch.setattr(upload, "_RETURN_SECONDS", 120, raising=False)
    with ThreadPoolExecutor() as pool:
        added = pool.submit(rig.client.ingest, "cards", rig.parquet(SHARD_ROWS_MIN))
        rig.until(lambda: has_looked.is_set() or added.done())
        rig.cluster.up()
        assert all(len(nodes) == 2 for nodes in rig.listed(added.result().folder).values())


@pytest.fixture(scope="module")
def rig_without_nodes(start_module_rig):
    rig = start_module_rig(2)
    for node in rig.config.nodes:
        rig.kill(node)
    return rig


@pytest.fixture
def forty(rig_without_nodes, tmp_path, monkeypatch):
    """A rig whose only members are forty stores in this process, and a client whose cluster file names those."""
    rig = rig_without_nodes
    monkeypatch.setattr(rig, "folder", tmp_path)
    monkeypatch.setattr(upload, "_RETURN_SECONDS", 1)
    monkeypatch.setattr(rejoining, "_ANSWER_SECONDS", 120)
    with more_stores(rig, 40) as (servers, join):
        host, node = rig.config.host("host0"), rig.config.node("node0")
        client = kestrel.connect(rig.cluster.file)
        client._config = replace(
            rig.config,
            settings=replace(rig.config.settings, stall_seconds=3600),
            hosts={name: replace(host, name=name) for name in servers},
            nodes={name: replace(node, name=name, host=name, port=s.port) for name, s in servers.items()},
        )
        yield SimpleNamespace(rig=rig, client=client, servers=servers, join=join)


def before_the_first_call(monkeypatch, owner, name: str, event, when=lambda *_: True) -> None:
    original, lock, events = getattr(owner, name), threading.Lock(), [event]

    def call(*arguments):
        with lock:
            if events and when(*arguments):
                events.pop()()
        return original(*arguments)

    monkeypatch.setattr(owner, name, call)


@pytest.mark.parametrize(
    ("step", "staying"), [("takers", 0), ("takers", 3), ("_store", 0), ("store_label", 1), ("store_marks", 0)]
)
def test_an_ingest_outlasts_a_spell_in_which_the_nodes_have_lost_their_leases(
    forty, monkeypatch, step, staying
):
    rig, away, looks = forty.rig, list(forty.servers)[staying:], []
    is_on = rejoining.Rejoining._is_on

    def lose_the_leases() -> None:
        for name in away:
            forty.servers[name].set_serving(False)
            rig.etcd.delete(membership.NODES + name)

    def end_the_spell_once_it_is_seen(self) -> bool:
        looks.append(is_on(self))
        for name in away if looks[-1] else ():
            forty.servers[name].set_serving(True)
            forty.join(name)
        return looks[-1]

    owner = {"takers": upload, "_store": upload.Upload}.get(step, labels)
    # Some shards are stored by then, and others are not begun.
    is_due = (lambda _, index, __: index == 15) if step == "_store" else lambda *_: True
    before_the_first_call(monkeypatch, owner, step, lose_the_leases, is_due)
    monkeypatch.setattr(rejoining.Rejoining, "_is_on", end_the_spell_once_it_is_seen)
    monkeypatch.setattr(upload, "_JOINING_SECONDS", 120)
    monkeypatch.setattr(ingest, "_LEASE_SECONDS", 600)
    batch = forty.client.ingest(f"cards{step}{staying}", rig.points(40 * SHARD_ROWS_MIN, dim=1))

    files = Manifest.decode(rig.etcd.get(keys.manifest(batch.folder)).value).files
    assert looks.count(True) == 1
    assert [file.name for file in files] == [f"shard-{index:05}.parquet" for index in range(len(files))]
    assert sum(file.rows for file in files) == batch.points == 40 * SHARD_ROWS_MIN
    for file in files:
        assert (
            sum((rig.folder / node / "files" / file.path(batch.folder)).exists() for node in file.nodes) == 2
        )
    assert len({node for file in files for node in file.nodes}) > 20


def test_an_ingest_does_not_wait_for_stores_that_are_gone(forty, monkeypatch):
    def stop_all() -> None:
        for server in forty.servers.values():
            server.stop()

    before_the_first_call(monkeypatch, labels, "store_label", stop_all)
    monkeypatch.setattr(rejoining, "time", SimpleNamespace(monotonic=time.monotonic, sleep=pytest.fail))
    monkeypatch.setattr(ingest, "_LEASE_SECONDS", 600)
    with pytest.raises(UnavailableError, match="no second host took the label"):
        forty.client.ingest("cards", forty.rig.points(10))


def test_an_ingest_gives_up_on_a_spell_that_does_not_end(forty):
    config = forty.client._config
    forty.client._config = replace(config, settings=replace(config.settings, stall_seconds=1))
    for server in forty.servers.values():
        server.set_serving(False)
    with pytest.raises(UnavailableError, match="nothing was added"):
        forty.client.ingest("cards", forty.rig.points(10))
