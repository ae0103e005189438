"""Fixtures for the tests of known issues."""

import shutil

import pytest
from kestrel.cluster.host.layout import reserve_ports

from tests.cluster.conftest import start_rig
from tests.conftest import Cluster
from tests.lake.conftest import s3

__all__ = ["s3", "start_rig"]


@pytest.fixture
def init(tmp_path):
    """`init(hosts, *options)` gives a `Cluster` that has its files and ports, and never starts."""
    cluster = Cluster(tmp_path / "cluster")

    def write(hosts: int, *options: str) -> Cluster:
        cluster.dir.mkdir()
        place = f"--data-dir={tmp_path}", f"--port={reserve_ports(400, cluster.dir)}"
        addresses = (f"host{number}=127.0.0.1" for number in range(hosts))
        cluster.kestrel("init", cluster.dir, *place, *options, "--host", *addresses)
        return cluster

    yield write
    shutil.rmtree(cluster.dir)  # Gives its ports back.
