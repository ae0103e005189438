"""A cluster whose hosts lack the authority's key gains a host and loses one, and the operator sees all of it."""

import re
import ssl
import time
import urllib.error
import urllib.request
from collections import Counter

import kestrel
import numpy as np
import pytest
from kestrel import errors
from kestrel.cluster import etcd, web
from kestrel.cluster.host.layout import reserve_ports
from kestrel.cluster.repair import health

from tests.cluster.conftest import Rig
from tests.cluster.repair.test_racks import destroy
from tests.conftest import Cluster, _stop


def start(cluster: Cluster, host: str) -> None:
    cluster.kestrel("issue", cluster.dir, out := cluster.dir / f"for-{host}", f"--host={host}")
    assert not list(out.rglob("ca-key.pem"))
    cluster.children.append(
        cluster.popen("host", f"--name={host}", f"--cluster={out}", stdout=None, stderr=None)
    )


def wait_for_workers(cluster: Cluster) -> None:
    cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"]))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("operator")
    (folder / "failpoints").mkdir()
    cluster = Cluster(folder, {"KESTREL_FAILPOINTS": str(folder / "failpoints")})
    layout = [
        f"--data-dir={folder}",
        f"--port={reserve_ports(6 * 28, folder)}",
        "--set=maintenance_seconds=0.2",
    ]
    cluster.kestrel("init", folder, *layout, "--host", *(f"host{n}=127.0.0.1@rack{n % 3}" for n in range(5)))
    try:
        for host in cluster.config.hosts:
            start(cluster, host)
        cluster.kestrel("etcd", "found")
        wait_for_workers(cluster)
        yield cluster
    finally:
        _stop([cluster])


def hold(cluster: Cluster, failpoint: str, *run: str):
    """Starts `kestrel run`, and returns it once it has planned. Every task that reaches the failpoint waits there."""
    (cluster.dir / "failpoints" / failpoint).write_text("always hold")
    client = cluster.popen("run", *run)
    cluster.wait_for(lambda status: any(job["state"] == "running" and job["round"] for job in status["jobs"]))
    return client


def let_go(cluster: Cluster) -> None:
    for path in cluster.dir.glob("failpoints/*"):
        path.unlink()


def test_a_host_comes_and_a_host_goes(cluster):
    """One test, since each part changes what the next one sees."""
    check_what_an_issued_folder_cannot_do(cluster)
    check_the_health_page(cluster)
    check_that_a_new_host_helps_and_takes_its_share(cluster)
    check_that_a_loss_is_told(cluster)


def check_what_an_issued_folder_cannot_do(cluster):
    issued = cluster.dir / "for-host0"
    for command in (["issue", issued, cluster.dir / "more"], ["rotate", issued]):
        assert cluster.kestrel(*command, check=False).returncode == errors.AccessDeniedError.exit_code
    onto_itself = cluster.kestrel("issue", cluster.dir, cluster.dir, check=False)
    assert onto_itself.returncode == errors.ConflictError.exit_code


def check_the_health_page(cluster):
    tls = ssl.create_default_context(cadata=cluster.config.secrets.authority)
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    )
    site = f"https://127.0.0.1:{cluster.config.nodes['host0-0'].metrics_port}"
    assert opener.open(f"{site}/health").read() == b"ok"
    with pytest.raises(urllib.error.HTTPError, match="401"):
        opener.open(f"{site}/metrics")


def check_that_a_new_host_helps_and_takes_its_share(cluster):
    cluster.kestrel("issue", cluster.dir, cluster.dir / "for-a-client")
    client = kestrel.connect(cluster.dir / "for-a-client")
    for batch in range(6):
        client.ingest("bulk", Rig.points(25_000, 25_000 * batch, dim=256))
    client.ingest("cards", Rig.points(20_000))
    running = hold(cluster, "task.route.end", "cards", "--job=growing", "--regions=12", "--k=3")
    cluster.kestrel("add-host", cluster.dir, "host5=127.0.0.1@rack2")
    start(cluster, "host5")
    wait_for_workers(cluster)
    let_go(cluster)
    assert running.communicate() and running.returncode == 0
    assert "host5-0" in {span["node"] for span in client.result("growing").report["timeline"]}

    catalog = etcd.connect(cluster.config)

    def has_its_share() -> bool:
        files = [file for _, _, file in health.all_files(catalog)]
        loads = sum((Counter(dict.fromkeys(file.nodes, file.size)) for file in files), Counter())
        return loads["host5-0"] > 0.5 * loads.total() / 6 and all(len(file.nodes) == 2 for file in files)

    Rig.until(has_its_share)
    assert not cluster.status()["short_of_copies"]


def check_that_a_loss_is_told(cluster):
    def metric(name: str) -> float:
        node = cluster.config.nodes["host0-0"]
        page = web.fetch(cluster.config, (node.address, node.metrics_port), "/metrics/cluster", timeout=60)
        found = re.search(rf"(?m)^kestrel_{name}\S* (\S+)$", page)
        return float(found[1]) if found else np.nan

    began = time.time()
    assert metric("last_commit_timestamp_seconds") < began
    running = hold(cluster, "task.finish.start", "cards", "--job=losing", "--regions=4", "--k=3")
    destroy(cluster.config, "host5")
    Rig.until(lambda: metric(r"job_losses\S*losing") == 1)
    assert metric("job_seconds_left") >= 0
    let_go(cluster)
    said = running.communicate()[1]
    assert running.returncode == 0 and re.search(r"lost host5; .* to run again, about \d+ s left", said)
    assert began < metric("last_commit_timestamp_seconds") < time.time()
