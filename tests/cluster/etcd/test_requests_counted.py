"""What a client of a large cluster asks of etcd, and what etcd sends it, by etcd's own counts."""

import contextlib
import http.client
import re
import socket
import threading
import time
from collections.abc import Iterator

import pytest
from kestrel import _native
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.manifest import DurableFile, Manifest
from kestrel.cluster.etcd import Entry, Etcd, Put
from kestrel.cluster.repair.own_manifests import OwnManifests

from tests.cluster.conftest import PATIENCE_SECONDS
from tests.cluster.restore.test_own_etcd_restore import OwnEtcd

LEASE_SECONDS = 60
#: An idle client with that lease checks its member no more often.
CHECK_SECONDS = 2 + (LEASE_SECONDS - 10) / 3


@pytest.fixture
def server(tmp_path) -> Iterator[OwnEtcd]:
    yield (server := OwnEtcd(tmp_path))
    server.stop()


def port_of(server: OwnEtcd) -> int:
    return int(server.url.rpartition(":")[2])


def calls(server: OwnEtcd, method: str) -> int:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port_of(server))) as link:
        link.request("GET", "/metrics")
        text = link.getresponse().read().decode()
    return int(re.findall(rf'grpc_server_started_total{{grpc_method="{method}".* (\d+)', text)[0])


def client_of(*urls: str, lease_seconds: int = LEASE_SECONDS) -> Etcd:
    return Etcd(_native.EtcdClient(list(urls), None, lease_seconds), "test", PATIENCE_SECONDS)


@contextlib.contextmanager
def slowed(server: OwnEtcd, seconds: float) -> Iterator[str]:
    """An address at which all of the server's answers come that much later."""

    def pass_on(source: socket.socket, target: socket.socket, delay: float) -> None:
        def send(data: bytes, earlier: threading.Thread | None) -> None:
            if earlier:
                earlier.join()
            with contextlib.suppress(OSError):
                target.sendall(data)

        last = None
        with contextlib.suppress(OSError), source:
            while data := source.recv(1 << 16):
                (last := threading.Timer(delay, send, [data, last])).start()

    def accept() -> None:
        with contextlib.suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port_of(server)))
                for way in ((near, far, 0), (far, near, seconds)):
                    threading.Thread(target=pass_on, args=way, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


def test_a_slow_member_is_checked_no_more_often_than_by_an_idle_client(server):
    """Only a check is a plain read, and the list of members needs no quorum, so it stands for none."""
    with slowed(server, 1.5) as url:
        etcd, before, began = client_of(url, url), calls(server, "Range"), time.monotonic()
        for _ in range(8):
            etcd.call(etcd.client.members, idempotent=True)
        checks = calls(server, "Range") - before
    assert 1 <= checks <= 1 + (time.monotonic() - began) / CHECK_SECONDS


def seal(etcd: Etcd, folder: str, holders: list[str], quietly: bool = True) -> Manifest:
    manifest = Manifest(folder, [DurableFile("shard-00000.parquet", 1, "sum", 1, tuple(holders))])
    etcd.txn(then=catalog.seal_folder(folder, manifest, [], quietly=quietly), idempotent=True)
    return manifest


def has(mirror: OwnManifests, *folders: str) -> bool:
    return mirror.wait(lambda entries: entries.keys() == set(map(keys.manifest, folders)), PATIENCE_SECONDS)


def test_only_its_holders_hear_of_a_batch(server):
    etcd, nodes = client_of(server.url), [f"node{number}" for number in range(12)]
    heard, changes = set(), etcd.changes

    def counted(*arguments, **options):
        for found in changes(*arguments, **options):
            heard.update((threading.get_ident(), entry.key, entry.modified) for _, entry in found)
            yield found

    etcd.changes = counted
    mirrors = [OwnManifests(etcd, node) for node in nodes]
    assert all(map(has, mirrors))
    manifests = [seal(etcd, f"batch-{at}", [nodes[at - 1], nodes[at]]) for at in range(len(nodes))]
    for at, mirror in enumerate(mirrors):
        assert has(mirror, f"batch-{at}", f"batch-{(at + 1) % len(nodes)}")
        assert Manifest.decode(mirror.entries()[keys.manifest(f"batch-{at}")].value) == manifests[at]
        mirror.close()
    assert len(heard) == 2 * len(nodes)


def test_a_node_misses_no_manifest_however_it_was_written(server):
    etcd = client_of(server.url)
    manifest = seal(etcd, "before", ["another"])
    with contextlib.closing(OwnManifests(etcd, "node")) as mirror:
        assert has(mirror, "before")
        seal(etcd, "job", ["node"], quietly=False)
        seal(etcd, "wide", ["node", *map(str, range(400))])
        seal(etcd, "widest-told", ["node", *map(str, range(95))])
        etcd.txn(then=[Put(keys.manifest("of-an-earlier-release"), manifest.encode())], idempotent=True)
        mirror.ask_for("of-an-earlier-release")
        assert has(mirror, "before", "job", "wide", "widest-told", "of-an-earlier-release")

        for number in range(20):  # The news of each races with that of its end.
            seal(etcd, f"brief-{number}", ["node"], quietly=bool(number % 2))
            etcd.txn(then=catalog.discard_folder(f"brief-{number}"), idempotent=True)
        etcd.txn(then=catalog.discard_folder("before"), idempotent=True)
        seal(etcd, "last", ["node"])
        assert has(mirror, "job", "wide", "widest-told", "of-an-earlier-release", "last")


def test_what_was_heard_before_a_load_does_not_count_after_it(server):
    """An etcd that is set back uses its revisions again, so what it said before would pass for the latest."""
    etcd, loads = client_of(server.url), []
    changes, in_hand, has_reloaded, is_handed_over = etcd.changes, *(threading.Event() for _ in range(3))

    def late_deletion():
        in_hand.set()
        assert has_reloaded.wait(PATIENCE_SECONDS)
        yield True, Entry(keys.manifest("kept"), None, 0, 10**6, 0)
        is_handed_over.set()

    def interrupted(prefix, *arguments, **options):
        """One of the first watches has an event in hand when another ends."""
        if len(loads) > 1 and prefix == keys.news():
            has_reloaded.set()
        elif prefix == keys.news():
            assert in_hand.wait(PATIENCE_SECONDS)
            return []
        elif len(loads) == 1 and prefix == keys.MANIFESTS:
            return [late_deletion()]
        return changes(prefix, *arguments, **options)

    etcd.changes = interrupted
    seal(etcd, "kept", ["node"])
    with contextlib.closing(OwnManifests(etcd, "node", lambda: loads.append(True))) as mirror:
        assert is_handed_over.wait(PATIENCE_SECONDS)
        seal(etcd, "next", ["node"])
        assert has(mirror, "kept", "next")
