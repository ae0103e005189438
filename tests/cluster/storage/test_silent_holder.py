"""Whoever reads many files waits for a silent holder once, and not once for each file."""

import os
import signal
from types import SimpleNamespace

import pytest
from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog
from kestrel.cluster.config import Config
from kestrel.cluster.jobs.job_input import JobInput
from kestrel.cluster.storage.reading import likeliest_first
from kestrel.cluster.verify.stored import Access

BATCHES, ROWS, SILENT = 12, 20, "node2"


class Counting:
    """A real client, which notes each call that begins with the silent node."""

    def __init__(self, client: _native.StoreClient, waits: list[str], most: int) -> None:
        self._client, self._waits, self._most = client, waits, most

    def __getattr__(self, name: str):
        def counted(peers, *arguments, **options):
            if (peers[0] if name == "get" else peers)[0] == SILENT:
                self._waits.append(name)
                assert len(self._waits) <= self._most, self._waits
            return found(peers, *arguments, **options)

        found = getattr(self._client, name)
        return counted if name in ("get", "put", "read_ids", "scan") else found


def allow_waits(monkeypatch, most: int) -> list[str]:
    waits, real = [], Config.store_client
    monkeypatch.setattr(Config, "store_client", lambda config: Counting(real(config), waits, most))
    return waits


@pytest.fixture(scope="module")
def rig(start_module_rig):
    """Each batch repeats a row of the one before. The lease outlasts the tests, so only its silence tells of the node."""
    rig = start_module_rig(3, lease_seconds=3600, repair_after_seconds=3600)
    for day in range(BATCHES):
        rig.client.ingest("cards", rig.points(ROWS, day * (ROWS - 1)), batch=f"{day:02}")
    group = rig.cluster.signal(SILENT, signal.SIGSTOP)
    yield rig
    os.killpg(group, signal.SIGCONT)


def test_leaving_out_repeats_waits_at_most_once_for_each_of_its_two_scans(rig, monkeypatch):
    node, alone = SimpleNamespace(memory=1 << 30, dir=rig.folder), SimpleNamespace(members=dict)
    context = SimpleNamespace(config=rig.config, etcd=rig.etcd, node=node, membership=alone)
    snapshot, waits = catalog.snapshot(rig.etcd, "cards"), allow_waits(monkeypatch, 2)
    job = SimpleNamespace(folder="job-night", options={"on_repeat": "first"}, without=None)
    left = JobInput(context, snapshot, job, lambda: False).snapshot
    assert left.points == BATCHES * (ROWS - 1) + 1
    assert set(waits) == {"scan"}


def test_verify_waits_once_for_all_batches(rig, monkeypatch):
    waits = allow_waits(monkeypatch, 1)
    access = Access(rig.config)
    for shard in catalog.snapshot(rig.etcd, "cards").shards:
        assert access.open(shard.folder, "a batch", shard.file).metadata.num_rows == shard.file.rows
    assert waits == ["get"]


def test_holders_are_asked_in_the_order_of_their_last_failures(rig):
    """Suspicion ends sooner than a reader can wait for each node of a rack."""
    client = rig.config.store_client()
    sound, silent = (membership.members(rig.etcd)[node].peer for node in ("node0", SILENT))
    failed = [("earlier", silent[1]), ("later", silent[1])]
    for peer in failed:
        with pytest.raises(_native.StoreError):
            client.impatient(silence=0.1).get([peer], "any/file")
    assert likeliest_first(client, [*reversed(failed), sound]) == [sound, *failed]
