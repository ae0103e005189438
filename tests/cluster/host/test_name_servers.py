"""A cluster whose hosts go by names, in namespaces that hold only it and its two name servers."""

import socket
import struct
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

from tests.conftest import PATIENCE_SECONDS, Cluster
from tests.faults.campaign import SANDBOX
from tests.files import find_files
from tests.lake.sandbox import can_isolate


def serve_names(address: str) -> threading.Event:
    """Starts a name server that gives 127.0.0.1 for every name. It falls silent once the event is set."""
    server, is_dead = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), threading.Event()
    server.bind((address, 53))

    def answer() -> None:
        while True:
            query, client = server.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            is_for_ipv4 = question[-4:-2] == b"\0\1"
            header = query[:2] + struct.pack("!5H", 0x8180, 1, is_for_ipv4, 0, 0)
            record = struct.pack("!3HIH4B", 0xC00C, 1, 1, 0, 4, 127, 0, 0, 1)
            if not is_dead.is_set():
                server.sendto(header + question + record * is_for_ipv4, client)

    threading.Thread(target=answer, daemon=True).start()
    return is_dead


def lose_the_first_name_server(folder: Path) -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    (folder / "resolv.conf").write_text("nameserver 127.0.0.2\nnameserver 127.0.0.3\n")
    subprocess.run(["mount", "--bind", folder / "resolv.conf", "/etc/resolv.conf"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "run", "/mnt"], check=True)
    is_first_dead, _ = serve_names("127.0.0.2"), serve_names("127.0.0.3")
    cluster, hosts = Cluster(folder / "cluster"), ["host0", "host1", "host2"]
    layout = f"--data-dir={folder}", "--nodes-per-host=1", '--set=run_dir="/mnt"'
    cluster.kestrel("init", cluster.dir, *layout, "--host", *(f"{host}=machine.test" for host in hosts))
    for host in hosts:
        cluster.popen("host", "--name", host, stdout=None, stderr=None)
    cluster.kestrel("etcd", "found")
    cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"]))
    np.save(points := folder / "points.npy", np.random.default_rng(0).random((500, 4), np.float32))
    cluster.kestrel("ingest", "cards", points)
    cluster.kestrel("run", "cards", "--job=night")

    is_first_dead.set()
    commands = cluster.popen("ingest", "more", points), cluster.popen("export", "night", folder / "out")
    errors = [command.communicate()[1] for command in commands]
    assert [command.returncode for command in commands] == [0, 0], errors
    assert sum(pq.read_metadata(path).num_rows for path in find_files(folder / "out", "*.parquet")) == 500


@pytest.mark.skipif(not can_isolate(), reason="it needs namespaces")
def test_ingest_and_export_outlast_a_dead_first_name_server(tmp_path, request):
    # The shell reaps orphans, and every other process ends with it.
    shell = ["setpriv", "--pdeathsig=KILL", *SANDBOX, "bash", "-c", '"$@"; exit $?', "-"]
    command = [*shell, sys.executable, "-m", "tests.cluster.host.test_name_servers", tmp_path]
    subprocess.run(command, cwd=request.config.rootpath, check=True, timeout=2 * PATIENCE_SECONDS)


if __name__ == "__main__":
    lose_the_first_name_server(Path(sys.argv[1]))
