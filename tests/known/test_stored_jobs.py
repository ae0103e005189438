"""Jobs on a sound cluster, and the readers of their results."""

import re
import subprocess
import sys

import numpy as np
import pytest
from kestrel.cluster.catalog import records
from kestrel.cluster.config import Config
from kestrel.errors import ConflictError

from tests.cluster.catalog.stored import without_ids
from tests.known.marks import known_but_not_run

#: Prints the peak of its memory after each export. The small one loads all that any export needs.
_EXPORT = """import sys, kestrel
for job in ("small", "large"):
    kestrel.connect(sys.argv[1]).result(job).export(f"{sys.argv[2]}/{job}")
    print(open("/proc/self/status").read())
"""


class CountingClient:
    """Passes every call on to a real client of the stores, and notes those that read a result."""

    def __init__(self, client, requests: list[str]):
        self._client, self._requests = client, requests

    def __getattr__(self, name: str):
        if name in ("get", "scan", "read_ids", "read_rows"):
            self._requests.append(name)
        return getattr(self._client, name)


@known_but_not_run("it asks for each file's scores, ids and rows in a request of their own")
def test_outliers_asks_each_node_and_not_each_file(rig, monkeypatch):
    def requests_for(regions: int) -> int:
        requests.clear()
        rig.client.result(f"files-{regions}").outliers(1000)
        return len(requests)

    rig.client.ingest("files", rig.points(4000, dim=2))
    for regions in (6, 30):
        rig.client.run("files", f"files-{regions}", 3, regions=regions, scores=True)
    requests, connect = [], Config.store_client
    monkeypatch.setattr(Config, "store_client", lambda *given: CountingClient(connect(*given), requests))
    assert requests_for(30) < 2 * requests_for(6)


@known_but_not_run("up to twelve files are held at once, each whole, whatever their size")
def test_an_export_holds_less_than_half_of_a_result_of_four_large_files(rig, tmp_path):
    for name, rows in ("small", 1000), ("large", 600_000):
        rig.client.ingest(name, rig.points(rows, dim=2))
        rig.client.run(name, name, regions=4, scores=True)
    said = subprocess.check_output([sys.executable, "-c", _EXPORT, rig.cluster.file, tmp_path], text=True)
    before, after = (int(kib) << 10 for kib in re.findall(r"VmHWM:\s*(\d+)", said))
    assert after - before < sum(file.stat().st_size for file in (tmp_path / "large").iterdir()) / 2


@known_but_not_run("they look for ids in the batches, although the result's own files have them")
@pytest.mark.parametrize("question", ["outliers --top=5 --exclude id=1005", "explain --where id=1005"])
def test_a_job_answers_for_an_id_after_another_batch_has_expired(rig, tmp_path, question):
    name, *options = question.split()
    for day in (1, 2):
        rig.client.ingest(name, rig.points(100, 1000 * (day - 1)), batch=f"2026-03-0{day}")
    rig.client.run(name, name, 3, scores=True).export(tmp_path / "out")
    rig.kestrel("expire", name, "--batches-before=2026-03-02")
    assert rig.kestrel(name, name, *options).stdout == rig.kestrel(name, tmp_path / "out", *options).stdout


@known_but_not_run("the queue goes by the last write of each record, which a new priority is")
def test_a_job_whose_priority_is_raised_stays_ahead_of_newer_ones(rig):
    rig.client.ingest("queue", rig.points(100))
    hold = rig.arm("commit.before", "always hold")
    for job, priority in ("first", "high"), ("old", "low"), ("new", "normal"), ("old", "normal"):
        rig.kestrel("run", "queue", "--job", job, "--priority", priority, "--detach")
    hold.unlink()
    for job in ("old", "new"):
        rig.client.run("queue", job)
    assert records.find(rig.etcd, "old").started < records.find(rig.etcd, "new").started


@known_but_not_run("shards count as nothing, wherever they are read")
def test_the_replication_counts_shards_that_crossed_the_network(start_rig):
    """Two nodes hold no shard, and take tasks from the queues of the two that do."""
    rig = start_rig(4, repair_after_seconds=3600)
    rig.kill("node2"), rig.kill("node3")
    for batch in range(12):
        rig.client.ingest("cards", rig.points(2000, 2000 * batch))
    rig.cluster.up()
    rig.arm("task.route.start", "always sleep 1000")
    shards = rig.client.run("cards", "night", 3, regions=4).report["kinds"]["shard"]
    assert shards["replicated_bytes"] >= shards["network_bytes"] > 0


@known_but_not_run("it has the same bytes as a bot's next day")
def test_a_resent_part_of_a_batch_without_ids_is_refused_although_its_vectors_repeat(rig):
    once = rig.points(100).drop_columns("id")
    without_ids.ingest_table(rig, "twins", twice := once.take(np.arange(200) // 2))
    with pytest.raises(ConflictError):
        rig.client.ingest("twins", twice[:100], first_id=0)
