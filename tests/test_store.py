"""A node's store in a process of its own, with its disk failing, and paused or killed mid-write."""

import contextlib
import json
import os
import resource
import signal
import socket
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest
from google.protobuf.wrappers_pb2 import BytesValue
from kestrel import _native

SERVE = """
import json, sys
from kestrel import _native
options = json.loads(input())
stall_seconds = options.pop("stall_seconds")
server = _native.StoreServer(**options)
server.set_stall_seconds(stall_seconds)
server.set_serving(True)
print(server.port, flush=True)
sys.stdin.read()
"""
DATA = bytes(range(256)) * 5000
WRITE_POINTS = ["store.write", "store.before_sync", "store.after_sync", "store.after_rename", "store.durable"]


class Store:
    def __init__(self, folder: Path, stall_seconds: float = 600):
        self.stall_seconds = stall_seconds
        self.disk, self.points = folder / "disk", folder / "points"
        self.points.mkdir()
        self.authority, self.authority_key = _native.new_authority()
        self.client = _native.StoreClient(cluster="c", token="w", ca_pem=self.authority)
        self.start()

    def start(self) -> None:
        cert, key = _native.new_identity(self.authority_key, ["kestrel"])
        options = {"path": str(self.disk), "listen": "127.0.0.1:0", "node": "n", "cluster": "c"}
        options.update(write_token="w", read_token="r", ca_pem=self.authority, cert_pem=cert, key_pem=key)
        options.update(stall_seconds=self.stall_seconds)
        env = {**os.environ, "KESTREL_FAILPOINTS": str(self.points)}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.process = subprocess.Popen([sys.executable, "-c", SERVE], env=env, process_group=0, **pipes)
        print(json.dumps(options), file=self.process.stdin, flush=True)
        self.peer = ("n", f"127.0.0.1:{int(self.process.stdout.readline())}")

    def stop(self) -> None:
        self.process.kill()
        self.process.communicate()

    def arm(self, point: str, action: str) -> Path:
        """Returns the file that appears once the point has fired."""
        (self.points / point).write_text(action)
        return self.points / f"{point}.{self.process.pid}"

    def failure(self, call, *arguments) -> str:
        with pytest.raises(_native.StoreError) as raised:
            call(self.peer, *arguments)
        return raised.value.kind

    def names(self) -> list[str]:
        return [file.name for file in self.client.list(self.peer)]


@pytest.fixture
def store(tmp_path):
    store = Store(tmp_path)
    yield store
    store.stop()


@pytest.mark.parametrize("point", WRITE_POINTS)
def test_a_crash_during_a_put_leaves_the_whole_file_or_none_and_the_retry_succeeds(store, point):
    store.arm(point, "crash")
    assert store.failure(store.client.put, "a/f", DATA) == "unreachable"
    assert store.process.wait() == -signal.SIGKILL
    store.stop()
    store.start()
    assert store.names() == (["a/f"] if point in WRITE_POINTS[3:] else [])
    for name in store.names():
        assert store.client.get([store.peer], name) == DATA
    stored = store.client.put(store.peer, "a/f", DATA)
    assert store.client.get([store.peer], "a/f", stored.checksum) == DATA


@pytest.mark.parametrize(
    ("point", "action", "kind"),
    [("store.write", "enospc", "disk-full"), ("store.before_sync", "error", "disk")],
)
def test_a_put_that_the_disk_fails_is_refused_and_leaves_nothing(store, point, action, kind):
    store.arm(point, action)
    assert store.failure(store.client.put, "f", DATA) == kind
    assert [path for path in store.disk.rglob("*") if path.is_file()] == []


def test_a_put_whose_directory_was_not_synced_is_not_acknowledged(store):
    store.arm("store.after_rename", "error")
    assert store.failure(store.client.put, "f", DATA) == "disk"


def test_a_file_whose_late_fsync_fails_is_never_confirmed(store):
    stored = store.client.put(store.peer, "f", DATA)
    (store.disk / "files/f").chmod(0o600)  # As a task leaves it: not yet synced.
    store.arm("store.before_sync", "error")
    for _ in range(2):
        assert store.client.confirm(store.peer, [("f", stored.checksum)]) == ["f"]


def test_a_stuck_fsync_delays_its_own_acknowledgement_and_nothing_else(store):
    store.client.put(store.peer, "old", DATA)
    held = store.arm("store.before_sync", "hold")
    with ThreadPoolExecutor() as threads:
        put = threads.submit(store.client.put, store.peer, "new", DATA)
        while not held.exists():
            time.sleep(0.01)
        assert store.client.get([store.peer], "old") == DATA
        assert store.names() == ["old"]
        assert not put.done()
        held.unlink()
        assert put.result().bytes == len(DATA)


def test_a_paused_node_is_given_up_on_over_an_open_connection_and_reached_again_afterwards(store):
    store.client.put(store.peer, "f", DATA)
    store.process.send_signal(signal.SIGSTOP)
    os.waitpid(store.process.pid, os.WUNTRACED)
    assert store.failure(store.client.impatient(silence=0.5).put, "g", DATA * 20) == "unreachable"
    assert store.client.ping([store.peer], 0.5) == [False]
    store.process.send_signal(signal.SIGCONT)
    assert store.client.get([store.peer], "f") == DATA
    assert store.names() == ["f"]


@pytest.fixture
def hasty_store(tmp_path):
    store = Store(tmp_path, stall_seconds=4)
    yield store
    store.stop()


def test_every_call_ends_on_a_stuck_disk_and_succeeds_once_it_moves(hasty_store):
    store, client = hasty_store, hasty_store.client.impatient(silence=600)
    checksum = client.put(store.peer, "f", DATA).checksum
    points = ["store.read", "store.write", "store.after_rename"]
    for point in points:
        store.arm(point, "always hold")
    calls = [
        (client.put, "g", DATA),
        (client.verify, "f"),
        (client.confirm, [("f", checksum)]),
        (client.find_row, [("f", checksum)], 0),
        (lambda peer: client.get([peer], "f"),),
    ]
    # More than the store has threads for, so that some wait only for their turn.
    with ThreadPoolExecutor(60) as threads:
        assert set(threads.map(lambda call: store.failure(*call), calls * 12)) == {"disk"}
    assert client.suspects(store.peer)
    for point in points:
        (store.points / point).unlink()
    while True:  # Until the threads that were held have all gone on.
        with contextlib.suppress(_native.StoreError):
            assert client.get([store.peer], "f") == DATA
            break


def test_a_disk_that_is_slow_but_moving_is_waited_for_beyond_the_limit(hasty_store):
    store = hasty_store
    stored = store.client.put(store.peer, "f", DATA * 10)
    store.arm("store.read", "always sleep 250")  # For each of 25 batches.
    assert store.client.impatient(silence=600).verify(store.peer, "f").checksum == stored.checksum


def test_idle_strangers_cannot_use_up_the_descriptors(store):
    store.client.put(store.peer, "f", DATA)
    resource.prlimit(store.process.pid, resource.RLIMIT_NOFILE, (200, 200))
    tls = ssl.create_default_context(cadata=store.authority)
    tls.set_alpn_protocols(["h2"])
    with contextlib.ExitStack() as strangers:
        for _ in range(300):
            plain = socket.create_connection(store.peer[1].split(":"), timeout=60)
            strangers.enter_context(tls.wrap_socket(plain, server_hostname="kestrel"))
        reader = _native.StoreClient(cluster="c", token="r", ca_pem=store.authority)
        for client in (reader, store.client):
            assert client.get([store.peer], "f") == DATA


@contextlib.contextmanager
def unread_downloads(store, connections: int, each: int, padding: int = 0):
    """Those of a holder of the read-only token, who asks for the file `f` many times over."""
    request = json.dumps({"files": [["f", None]] * 100, "key": None}).encode() + b" " * padding
    ticket = BytesValue(value=request).SerializeToString()  # Flight's `Ticket` has the same one field.
    headers = [("authorization", "Bearer r"), ("kestrel-version", "2")]
    headers += [("kestrel-cluster", "c"), ("kestrel-node", "n")]
    options = {"enable_http_proxy": 0, "ssl_target_name_override": "kestrel", "use_local_subchannel_pool": 1}
    options = [(f"grpc.{name}", value) for name, value in (options | {"http2.bdp_probe": 0}).items()]
    tls, downloads = grpc.ssl_channel_credentials(store.authority.encode()), []
    with contextlib.ExitStack() as channels:
        for _ in range(connections):
            channel = channels.enter_context(grpc.secure_channel(store.peer[1], tls, options))
            get = channel.unary_stream("/arrow.flight.protocol.FlightService/DoGet")
            downloads += [get(ticket, metadata=headers) for _ in range(each)]
        for download in downloads:
            download.initial_metadata()
        yield downloads


def test_a_reader_who_never_reads_its_downloads_stalls_nobody(store):
    store.client.put(store.peer, "f", DATA)
    reader = _native.StoreClient(cluster="c", token="r", ca_pem=store.authority)
    with unread_downloads(store, connections=5, each=60):
        for client in (store.client, reader) * 10:
            assert client.get([store.peer], "f") == DATA
            assert [file.name for file in client.list(store.peer)] == ["f"]


def test_a_reader_cannot_fill_the_memory_with_requests(store):
    store.client.put(store.peer, "f", DATA)
    with unread_downloads(store, connections=1, each=30, padding=4 << 20) as downloads:
        with pytest.raises(grpc.RpcError):
            for download in downloads:
                sum(1 for _ in download)
        assert store.client.get([store.peer], "f") == DATA


def test_a_durable_copy_takes_the_place_of_one_that_cannot_be_read(tmp_path):
    folder, path = _native.StoreFolder(tmp_path), tmp_path / "files/batch/shard"
    path.parent.mkdir(parents=True)
    path.symlink_to(path)  # It cannot be opened, and is not missing.
    folder.put("batch/shard", DATA)
    assert folder.get("batch/shard") == DATA and len(os.listdir(tmp_path / "quarantine")) == 1
