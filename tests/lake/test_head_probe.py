"""The driver's own test of whether Ray's head is there."""

import socket
from concurrent.futures import ThreadPoolExecutor

import grpc
from kestrel import _native
from kestrel.ray import head

from tests.lake.sandbox import wait_for


def test_a_server_that_only_accepts_is_no_head(monkeypatch):
    """A paused head is such a server."""
    monkeypatch.setenv("RAY_USE_TLS", "1")
    with socket.create_server(("127.0.0.1", 0)) as paused:
        assert not head._answers(f"127.0.0.1:{paused.getsockname()[1]}")

    authority, authority_key = _native.new_authority()
    certificate, key = (text.encode() for text in _native.new_identity(authority_key, ["127.0.0.1"]))
    server = grpc.server(ThreadPoolExecutor(1))
    tls = grpc.ssl_server_credentials([(key, certificate)], authority.encode(), require_client_auth=True)
    port = server.add_secure_port("127.0.0.1:0", tls)
    server.start()
    try:
        wait_for("an answer", lambda: head._answers(f"127.0.0.1:{port}"))
    finally:
        server.stop(0).wait()
