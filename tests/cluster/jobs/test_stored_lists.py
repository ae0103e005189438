"""The values of `--without` lie in a file for as long as their job is active, and never in the catalog."""

import json
import random
from types import SimpleNamespace

import pyarrow as pa
import pytest
from kestrel.cluster.catalog import catalog, keys, records
from kestrel.cluster.jobs import client, listed_rows, starting, without
from kestrel.cluster.jobs.repeated_keys import BatchReader
from kestrel.cluster.packing import pack
from kestrel.core.options import JobOptions
from kestrel.errors import InputError, JobFailedError

CARDS = [f"C{row % 10}" for row in range(300)]


def with_cards(rig):
    rig.client.ingest("cards", rig.points(300).append_column("card", pa.array(CARDS)), keep="card")
    return rig


@pytest.fixture(scope="module")
def cards(rig):
    return with_cards(rig)


def queue(rig, job, values=None):
    request = starting.Request(job, "cards", JobOptions(k=2))
    request = without.added_to(request, {"card": values or []}, {"card": "string"})
    return starting.start(rig.config.store_client(), rig.etcd, request)


def finish(rig, job):
    return client.follow(rig.etcd, job, 600, lambda _: None, lambda _: None)


def lists_on_disks(rig):
    return {folder for folder in rig.folders_on_disks() if folder.startswith(keys.LIST)}


def test_a_long_list_takes_no_room_in_the_catalog_and_goes_with_its_run(cards):
    dice = random.Random(0)
    values = ["C1", *(dice.randbytes(32).hex() for _ in range(50_000))]
    cards.arm("commit.before")
    job = queue(cards, "long", values)
    held = cards.caught("commit.before")
    assert len(json.dumps([entry.value for entry in cards.etcd.list("")])) < 200_000
    assert job.without["folder"] in lists_on_disks(cards)
    cards.client.cancel("long")
    held.unlink()
    cards.until(lambda: not lists_on_disks(cards))

    resumed = finish(cards, queue(cards, "long", values))
    assert (resumed.folder, resumed.summary["points"]) == (job.folder, 270)
    cards.until(lambda: not lists_on_disks(cards))


def test_a_near_miss_is_refused_and_leaves_no_job(cards):
    with pytest.raises(InputError, match="no point has 'c5 ' for its card, but some have 'C5'"):
        cards.client.run("cards", "frozen", 2, without={"card": ["C1", "c5 ", "gone"]})
    result = cards.client.run("cards", "frozen", 2, without={"card": ["C1", b"C5", "gone"]})
    assert len(result) == 240 and result.report["without"]["columns"]["card"] == {"values": 3, "matched": 2}


def test_the_list_is_sent_once_to_each_node_however_many_batches_there_are(rig):
    for at in range(24):
        rig.client.ingest(
            "slices", rig.points(5, 5 * at).append_column("card", [[f"S{at}"] * 5]), keep="card"
        )
    values, asked = ["S3", *(f"gone-{number}x" for number in range(5000))], []

    class Counting:
        def __getattr__(self, name):
            return getattr(store, name)

        def scan(self, peer, files, scan):
            asked.append(len(scan))
            return store.scan(peer, files, scan)

    snapshot = catalog.snapshot(rig.etcd, "slices")
    reader = BatchReader(SimpleNamespace(config=rig.config, etcd=rig.etcd), snapshot, lambda: False)
    store, reader.client = reader.client, Counting()
    job = records.Job("sliced", "slices", {}, "", without=pack({"card": values}))
    found = listed_rows.Listed(rig.etcd, reader, snapshot, job).positions()
    assert {batch.name for batch, _, positions in found if len(positions)} == {snapshot.batches[3].name}
    assert 0 < sum(size > 40_000 for size in asked) <= len(rig.config.nodes)


def test_a_list_of_too_many_bytes_is_refused_before_it_is_stored(cards, monkeypatch):
    monkeypatch.setattr(without, "BYTES_MAX", 100)
    with pytest.raises(InputError, match="give up to 100"):
        queue(cards, "large", ["C" * 100])


def test_a_job_needs_one_copy_of_its_list_and_without_any_is_told_to_bring_it_again(start_rig):
    rig = with_cards(start_rig(3, stall_seconds=10))
    rig.arm("commit.before")
    queue(rig, "first")
    held = rig.caught("commit.before")
    jobs = [queue(rig, name, ["C1"]) for name in ("one-left", "none-left")]
    for job, lost in zip(jobs, (2, 3), strict=True):
        for node in job.without["nodes"][:lost]:
            rig.path(node, f"{job.without['folder']}/values").unlink()
    held.unlink()
    assert finish(rig, jobs[0]).summary["points"] == 270
    with pytest.raises(JobFailedError, match="the same command stores it again"):
        finish(rig, jobs[1])
    assert records.find(rig.etcd, "none-left").without is None
    assert finish(rig, queue(rig, "none-left", ["C1"])).summary["points"] == 270
