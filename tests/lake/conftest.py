import shutil

import pytest

from .sandbox import S3Server, Sandbox, can_isolate


@pytest.fixture(scope="module")
def sandbox(request, tmp_path_factory):
    """Three Ray nodes of one CPU, or the module's `SANDBOX_NODES`, each in its own namespaces, and an S3 server."""
    if not can_isolate():
        pytest.skip("needs root, for namespaces")
    folder = tmp_path_factory.mktemp("ray")
    with Sandbox(folder, getattr(request.module, "SANDBOX_NODES", 3)) as started:
        yield started
    shutil.rmtree(folder / "s3")


@pytest.fixture
def no_verdicts_on_speed(sandbox):
    with sandbox.ignoring_speed():
        yield


@pytest.fixture
def s3(tmp_path, monkeypatch):
    """An S3 server on loopback, which this process and its children are set up to use."""
    server = S3Server(tmp_path / "s3")
    for name, value in server.env.items():
        monkeypatch.setenv(name, value)
    yield server
    server.stop()
