"""Every port, against a client with no credential, a wrong one, and the read-only one.

The cluster is laid out as for separate machines.
"""

import contextlib
import dataclasses
import http.client
import itertools
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

import grpc
import kestrel
import numpy as np
import pytest
from kestrel import _native
from kestrel.cluster import etcd, web
from kestrel.cluster.config import Config
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.etcd import gateway
from kestrel.cluster.host.layout import reserve_ports
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.secrets import Secrets
from kestrel.core.system import allow_many_connections
from kestrel.errors import AccessDeniedError, ConflictError, UnavailableError

#: Its servers never tire of a silent connection, which would make room in the end.
ENDLESS_PATIENCE = """import sys
if sys.orig_argv[1:4] in (["-m", "kestrel", "host"], ["-m", "kestrel", "node"]):
    from kestrel.cluster import web
    web.TIMEOUT_SECONDS = 3600
"""


@pytest.fixture(scope="module")
def cluster(start_module_machines):
    return start_module_machines(3)


@pytest.fixture(scope="module")
def stranger(tmp_path_factory):
    secrets = Secrets(tmp_path_factory.mktemp("stranger"))
    secrets.generate()
    return secrets


def listening(cluster):
    """The address of every socket on which one of the cluster's processes listens."""
    pids = [
        process.pid
        for host in cluster.config.hosts
        for _, process in ProcessRegistry(cluster.config, host).running()
    ]
    lines = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout.splitlines()
    places = [line.split()[3] for line in lines if any(f"pid={pid}," in line for pid in pids)]
    return [
        (host.strip("[]").removeprefix("::ffff:"), int(port))
        for host, _, port in (p.rpartition(":") for p in places)
    ]


def tls_context(authority, files=None):
    context = ssl.create_default_context(cadata=authority)
    context.check_hostname = False
    if files:
        context.load_cert_chain(*files)
    return context


def identity_files(secrets, folder, of_etcds_client=False):
    paths = [folder / f"{part}-{of_etcds_client}.pem" for part in ("cert", "key")]
    texts = secrets.etcd_client_identity() if of_etcds_client else secrets.identity()
    for path, text in zip(paths, texts, strict=True):
        path.write_text(text)
    return paths


def test_every_port_speaks_tls(cluster, tmp_path):
    secrets = cluster.config.secrets
    context = tls_context(secrets.authority, identity_files(secrets, tmp_path))
    context.set_alpn_protocols(["h2", "http/1.1"])
    places = listening(cluster)
    assert len(places) > 8 * 3
    for place in places:
        with socket.create_connection(place, timeout=60) as plain, context.wrap_socket(plain):
            pass


def test_up_listens_on_loopback_alone(start_cluster):
    assert {address for address, _ in listening(start_cluster(1))} == {"127.0.0.1"}


@pytest.mark.parametrize("port", ["etcd_port", "etcd_peer_port"])
def test_etcd_wants_a_certificate_that_only_the_full_credential_can_sign(cluster, stranger, tmp_path, port):
    host, secrets = cluster.config.hosts["host0"], cluster.config.secrets

    def ask(files):
        context = tls_context(secrets.authority, files)
        connection = http.client.HTTPSConnection(
            host.address, getattr(host, port), context=context, timeout=60
        )
        connection.request("GET", "/version")
        return connection.getresponse().status

    assert ask(identity_files(secrets, tmp_path, port == "etcd_port")) == 200
    for files in (None, identity_files(stranger, tmp_path, port == "etcd_port")):
        with pytest.raises(OSError):
            ask(files)
    assert {path.name for path in (cluster.dir / "read-only/secrets").iterdir()} == {"ca.pem", "read-token"}


def test_the_reader_reads_the_catalog_and_cannot_change_it(cluster):
    config = Config.load(cluster.dir / "read-only")
    etcd.connect(cluster.config).put("test", 1)
    reader = etcd.connect(config)
    assert reader.get("test").value == 1
    for write in (
        lambda: reader.put("test", 2),
        lambda: reader.delete("test"),
        lambda: etcd.Session(reader, 5),
    ):
        with pytest.raises(AccessDeniedError):
            write()
    host = config.hosts["host0"]
    with pytest.raises(AccessDeniedError):  # Not only by the client's good manners.
        web.fetch(
            config, (host.address, host.port), gateway.PATH, json.dumps([[], [], [etcd.Put("test", 2)]])
        )
    assert reader.get("test").value == 1
    assert len(json.loads(cluster.kestrel("status", "--json", "--cluster", config.path).stdout)["nodes"]) == 3


@pytest.mark.parametrize(
    "request_",
    [
        [[etcd.Unchanged("", 2**62)], [], []],
        [[etcd.Exists("test")] * 4000, [], []],
        [[], [etcd.Get("", prefix=True)] * 2, []],
        [[], [], [etcd.Get("a", prefix=True), etcd.Get("ab", prefix=True)]],
        [[], [etcd.Get("test")] * 100, []],
    ],
    ids=["a scan", "many comparisons", "a range twice", "nested ranges", "a key many times"],
)
def test_a_reader_cannot_have_etcd_go_through_the_catalog_many_times(cluster, request_):
    config = Config.load(cluster.dir / "read-only")
    host = config.hosts["host0"]
    with pytest.raises(AccessDeniedError):
        web.fetch(config, (host.address, host.port), gateway.PATH, json.dumps(request_), timeout=60)


@pytest.mark.parametrize(
    ("member", "then", "refusal"),
    [
        ("host0", [etcd.Put("test", 2)], "can only read"),
        ("host0", [etcd.Get("", prefix=True)] * 2, "more than once"),
        ("127.0.0.1:2379", [], "no such control host"),
    ],
)
def test_a_reader_gains_nothing_by_naming_a_member(cluster, member, then, refusal):
    config = Config.load(cluster.dir / "read-only")
    host, body = config.hosts["host0"], f"{member}\n{json.dumps([[], then, []])}"
    with pytest.raises((AccessDeniedError, UnavailableError), match=refusal):
        web.fetch(config, (host.address, host.port), gateway.MEMBER_PATH, body, timeout=60)


def test_readers_that_take_every_turn_do_not_keep_the_hosts_from_each_other(cluster):
    config = cluster.config
    host, context = config.hosts["host0"], tls_context(config.secrets.authority)
    head = f"POST /catalog HTTP/1.1\r\nAuthorization: Bearer {config.secrets.read_token}\r\nContent-Length: 9999\r\n\r\n"
    readers, stop = [], threading.Event()

    def dribble():
        while not stop.wait(0.5):
            for reader in readers:
                with contextlib.suppress(OSError):
                    reader.send(b" ")

    threading.Thread(target=dribble).start()
    with contextlib.ExitStack() as stack:
        stack.callback(stop.set)
        for _ in range(web.REQUESTS_MAX + 8):
            reader = stack.enter_context(
                context.wrap_socket(socket.create_connection((host.address, host.port)))
            )
            reader.send(head.encode())
            readers.append(reader)
        assert web.fetch(config, (host.address, host.port), "/etcd-report", timeout=60)


def test_readers_have_only_a_few_of_any_page_made_at_once(cluster, tmp_path):
    """A page may take the whole catalog, or a file of etcd's log, into memory."""
    config, reader = cluster.config, Config.load(cluster.dir / "read-only")
    address, begun, may_end = ("127.0.0.1", reserve_ports(1, tmp_path)), [], threading.Event()

    def costly(_: bytes) -> str:
        begun.append(True)
        return str(may_end.wait())

    web.serve(
        ProcessRegistry(config, "host0"), "pages", address, {"/costly": costly, "/cheap": lambda _: "x"}
    )
    with ThreadPoolExecutor(8) as pool, contextlib.ExitStack() as stack:
        stack.callback(may_end.set)
        calls = [pool.submit(web.fetch, reader, address, "/costly", timeout=60) for _ in range(8)]
        for refused in itertools.islice(as_completed(calls), 6):
            assert "too many requests" in str(refused.exception())
        assert len(begun) == 2 and web.fetch(reader, address, "/cheap", timeout=60) == "x"


@pytest.mark.parametrize("name", ["read-token", "token"])
def test_a_host_refuses_an_empty_token(start_cluster, name):
    cluster = start_cluster(1)
    cluster.down()
    (cluster.dir / "host0/credential-digests").unlink()
    (cluster.dir / "secrets" / name).write_text(" \n")
    refused = cluster.kestrel("up", cluster.dir, check=False)
    assert refused.returncode == ConfigError.exit_code and f"{name} is empty" in refused.stderr


@pytest.mark.parametrize("name", ["read-token", "token"])
def test_a_token_that_a_power_cut_has_zeroed_is_refused(tmp_path, name):
    (secrets := Secrets(tmp_path)).generate()
    (tmp_path / name).write_bytes(bytes(64))
    with pytest.raises(ConfigError, match=f"{name} is empty"):
        secrets.read(name)


def test_https_ports_want_a_token_and_nodes_serve_metrics(cluster, stranger):
    config = cluster.config
    host, node = config.hosts["host0"], config.nodes["host0-0"]

    def get(port, path, token):
        context = ssl.create_default_context(cadata=config.secrets.authority)
        connection = http.client.HTTPSConnection(host.address, port, context=context, timeout=60)
        connection.request("GET", path, headers={"Authorization": f"Bearer {token}"} if token else {})
        reply = connection.getresponse()
        return reply.status, reply.read().decode()

    pages = [(host.port, path) for path in ("/catalog", "/catalog-of-member", "/etcd-mark")]
    for port, path in [*pages, (node.metrics_port, "/metrics")]:
        assert [get(port, path, token)[0] for token in (None, stranger.token)] == [401, 401]
    page = get(node.metrics_port, "/metrics", config.secrets.read_token)[1]
    assert 'kestrel_worker_up{host="host0",node="host0-0"} 1.0\n' in page


@pytest.mark.parametrize("lines", [1, 50])
def test_a_request_with_long_headers_is_cut_off(cluster, lines):
    host, context = cluster.config.hosts["host0"], tls_context(cluster.config.secrets.authority)

    def status(size):
        connection = http.client.HTTPSConnection(host.address, host.port, context=context, timeout=60)
        with contextlib.closing(connection):
            connection.request(
                "GET", "/catalog", headers={f"X-{n}": "a" * (size // lines) for n in range(lines)}
            )
            return connection.getresponse().status

    assert status(8_000) == 401
    with pytest.raises(OSError):
        status(40_000)


def test_flight_lets_only_the_full_token_write(cluster, stranger):
    config, peer = cluster.config, ("host0-0", cluster.config.nodes["host0-0"].endpoint)

    def client(token):
        return _native.StoreClient(cluster=config.settings.id, token=token, ca_pem=config.secrets.authority)

    client(config.secrets.read_token).list(peer)
    for token in ("", stranger.token, config.secrets.read_token):
        for act in (lambda store: store.put(peer, "a/b", b"x"), lambda store: store.delete(peer, ["a"])):
            with pytest.raises(_native.StoreError) as refusal:
                act(client(token))
            assert refusal.value.kind == "denied"


#: A request that each kind of server answers, and that changes nothing.
RAY_METHODS = {
    "head": "ray.rpc.NodeInfoGcsService/GetClusterId",
    "raylet": "ray.rpc.NodeManagerService/GetSystemConfig",
    "objects": "ray.rpc.ObjectManagerService/Pull",
    "worker": "ray.rpc.CoreWorkerService/GetCoreWorkerStats",
}


@pytest.mark.parametrize("shell_has_another_rays", [False, True])
def test_ray_wants_the_full_token_on_every_port_of_a_cluster_without_tls(
    start_cluster, stranger, shell_has_another_rays
):
    shell = {"RAY_AUTH_MODE": "token", "RAY_AUTH_TOKEN": stranger.token} if shell_has_another_rays else {}
    cluster = start_cluster(1, env=shell)
    host, secrets = cluster.config.hosts["host0"], cluster.config.secrets
    own = range(host.port, cluster.config.nodes["node0"].metrics_port + 1)
    ports = {host.head_port: "head", host.raylet_port: "raylet", host.object_port: "objects"}
    ports |= {port: "worker" for _, port in listening(cluster) if port not in own}
    assert "worker" in ports.values()

    def call(port, token):
        with grpc.insecure_channel(f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)]) as channel:
            headers = [("authorization", f"Bearer {token}")] if token else []
            try:
                channel.unary_unary(f"/{RAY_METHODS[ports[port]]}")(b"", metadata=headers, timeout=60)
            except grpc.RpcError as error:
                return error.code()

    assert call(host.head_port, secrets.token) is None
    for port, kind in ports.items():
        for token in (None, stranger.token, secrets.read_token):
            assert call(port, token) == grpc.StatusCode.UNAUTHENTICATED, kind


@pytest.mark.parametrize("name", ["head", "launcher", "raylet"])
def test_opening_a_log_does_not_make_the_folder_for_keys_open_to_others(cluster, tmp_path, name):
    """`run_dir` may be emptied under a running host. A folder that is not private would keep it from starting again."""
    settings = dataclasses.replace(cluster.config.settings, run_dir=str(tmp_path))
    registry = ProcessRegistry(dataclasses.replace(cluster.config, settings=settings), "host0")
    with registry.open_log(name) as log:
        log.write(b"lost\n")
    assert not registry.folder.exists()
    with registry.create().open_log(name) as log:
        log.write(b"kept\n")
    assert registry.log_path(name).read_bytes() == b"kept\n"


def test_no_secret_is_in_an_argument_an_environment_or_a_log(cluster):
    secrets = cluster.config.secrets
    hidden = [secrets.token, secrets.read_token, secrets.read("ca-key.pem").splitlines()[1]]
    registries = [ProcessRegistry(cluster.config, host) for host in cluster.config.hosts]
    files = [
        path
        for registry in registries
        for path in (
            *registry.host.dir.glob("logs/*"),
            *registry.folder.glob("*/*/logs/*"),
            *registry.folder.glob("*.log"),
        )
    ]
    for registry in registries:
        files += [
            Path(f"/proc/{p.pid}/{part}") for _, p in registry.running() for part in ("cmdline", "environ")
        ]
    for path in filter(Path.is_file, files):
        assert not any(secret.encode() in path.read_bytes() for secret in hidden), path
    assert all(path.stat().st_mode & 0o077 == 0 for path in [secrets.folder, *secrets.folder.iterdir()])


def test_idle_strangers_do_not_lock_readers_out(start_machines, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(ENDLESS_PATIENCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    allow_many_connections()
    config = (cluster := start_machines(1)).config
    host, node, reader = (
        config.hosts["host0"],
        config.nodes["host0-0"],
        Config.load(cluster.dir / "read-only"),
    )
    context, dribblers = tls_context(config.secrets.authority), []
    for manner in ("silent", "dribbling"):
        with contextlib.ExitStack() as idle:
            for port in [host.port, node.metrics_port, node.port] * 400:
                stranger = idle.enter_context(socket.create_connection((host.address, port), timeout=20))
                if manner == "dribbling":
                    dribblers.append(idle.enter_context(context.wrap_socket(stranger)))
                    for each in dribblers if len(dribblers) % 30 == 0 else ():
                        with contextlib.suppress(OSError):
                            each.send(b"G")
            assert web.fetch(reader, (host.address, host.port), gateway.PATH, "[[], [], []]", timeout=120)
            assert web.fetch(reader, (host.address, node.metrics_port), "/metrics", timeout=120)
            # Shorter than the 30 s for which the store waits for a handshake.
            reader.store_client().impatient(silence=20).list((node.name, node.endpoint))


def test_a_kept_connection_is_used_again_but_not_by_a_reader_nor_once_it_is_closed(
    cluster, tmp_path, monkeypatch
):
    config, reader = cluster.config, Config.load(cluster.dir / "read-only")
    address, threads, kept = ("127.0.0.1", reserve_ports(1, tmp_path)), [], {}

    def page(_: bytes) -> str:
        threads.append(threading.current_thread())
        return "x"

    def ask(asker: Config) -> threading.Thread:
        assert web.fetch(asker, address, "/", timeout=60, kept=kept) == "x"
        return threads[-1]

    monkeypatch.setattr(web, "TIMEOUT_SECONDS", 3600)
    web.serve(ProcessRegistry(config, "host0"), "pages", address, {"/": page})
    assert ask(reader) is not ask(reader) and not kept
    first = ask(config)
    assert ask(config) is first
    socket.socket.shutdown(kept[address].sock, socket.SHUT_WR)
    first.join()
    assert ask(config) is not first
    kept[address].close()


def start_hosts(cluster):
    cluster.children += [
        cluster.popen("host", "--name", name, stdout=None, stderr=None) for name in cluster.config.hosts
    ]
    cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"]))


def ports_that_admit(cluster, secrets, tokens, folder) -> set[int]:
    """Tries every port as a thief would, who does not care whose certificate the server shows."""
    config, files, admitting = cluster.config, identity_files(secrets, folder), set()
    etcd_ports = {port for host in config.hosts.values() for port in (host.etcd_port, host.etcd_peer_port)}
    web_ports = {host.port for host in config.hosts.values()} | {
        n.metrics_port for n in config.nodes.values()
    }
    stores = {node.port: (node.name, node.endpoint) for node in config.nodes.values()}
    ray_kinds = {}
    for host in config.hosts.values():
        ray_kinds |= {host.head_port: "head", host.raylet_port: "raylet", host.object_port: "objects"}

    def admits(port: int, token: str) -> bool:
        if port in etcd_ports | web_ports:
            is_for_clients = any(port == host.etcd_port for host in config.hosts.values())
            context = tls_context(config.secrets.authority, identity_files(secrets, folder, is_for_clients))
            context.verify_mode = ssl.CERT_NONE
            connection = http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=60)
            connection.request("GET", "/version", headers={"Authorization": f"Bearer {token}"})
            return connection.getresponse().status != 401
        if port in stores:
            trust = {"cluster": config.settings.id, "ca_pem": config.secrets.authority}
            return _native.StoreClient(token=token, **trust).list(stores[port]) is not None
        certificate, key = (path.read_bytes() for path in files)
        tls = grpc.ssl_channel_credentials(config.secrets.authority.encode(), key, certificate)
        with grpc.secure_channel(f"localhost:{port}", tls, [("grpc.enable_http_proxy", 0)]) as channel:
            method = RAY_METHODS[ray_kinds.get(port, "worker")]
            channel.unary_unary(f"/{method}")(
                b"", metadata=[("authorization", f"Bearer {token}")], timeout=60
            )
        return True

    for _, port in listening(cluster):
        for token in tokens:
            with contextlib.suppress(OSError, _native.StoreError, grpc.RpcError):
                admitting |= {port} if admits(port, token) else set()
    return admitting


def test_after_a_rotation_every_port_refuses_the_old_credentials(start_machines, tmp_path):
    cluster = start_machines(3)
    kestrel.connect(cluster.file).ingest("cards", np.eye(30, dtype=np.float32), batch="kept")
    shutil.copytree(cluster.dir / "secrets", tmp_path / "secrets")
    old = Config.load(shutil.copy(cluster.file, tmp_path))
    tokens = old.secrets.token, old.secrets.read_token
    assert ports_that_admit(cluster, old.secrets, tokens, tmp_path) == {
        port for _, port in listening(cluster)
    }

    assert cluster.kestrel("rotate", cluster.dir, check=False).returncode == ConflictError.exit_code
    for child in cluster.children:
        child.send_signal(signal.SIGINT)
    for child in cluster.children:
        child.wait()
    cluster.kestrel("rotate", cluster.dir)
    start_hosts(cluster)

    assert not ports_that_admit(cluster, old.secrets, tokens, tmp_path)
    refused = cluster.kestrel("drop", "cards", "kept", "--cluster", old.path, check=False)
    assert refused.returncode == AccessDeniedError.exit_code
    cluster.kestrel("run", "cards", "--job=after")
    assert len(kestrel.connect(cluster.dir / "read-only").result("after").to_arrow()) == 30


def test_a_host_refuses_a_new_token_beside_the_old_authority(start_cluster):
    """Whoever had the old token has the authority's key too, and etcd asks for nothing else."""
    cluster = start_cluster(1)
    cluster.down()
    (cluster.dir / "secrets/token").write_text("0" * 64)
    for command in (("host",), ("up", cluster.dir)):
        refused = cluster.kestrel(*command, check=False)
        assert refused.returncode == ConfigError.exit_code and "kestrel rotate" in refused.stderr
    cluster.kestrel("rotate", cluster.dir)
    cluster.up()


def test_the_read_only_credential_can_be_rotated_alone(start_cluster, tmp_path):
    cluster = start_cluster(1)
    shutil.copytree(cluster.dir / "read-only", tmp_path / "old")
    token = cluster.config.secrets.token
    cluster.kestrel("rotate", cluster.dir, "--read-only")
    cluster.down()
    cluster.up()
    refused = cluster.kestrel("jobs", "--cluster", tmp_path / "old", check=False)
    assert refused.returncode == AccessDeniedError.exit_code
    cluster.kestrel("jobs", "--cluster", cluster.dir / "read-only")
    assert cluster.config.secrets.token == token
