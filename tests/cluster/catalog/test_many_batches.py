"""A dataset of many batches: what an ingest reads of it, and drops that take several transactions."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pyarrow as pa
import pytest
from kestrel import errors
from kestrel.cluster import etcd
from kestrel.cluster.catalog import catalog, keys, summary
from kestrel.cluster.etcd import Delete, Put
from kestrel.cluster.storage.ingest import ingest
from kestrel.io import inputs

SLICES = [f"2027-01-01.{number}" for number in range(2 * summary.RECENT_MAX + 5)]


@pytest.fixture(scope="module")
def rig(start_module_rig):
    return start_module_rig(2, maintenance_seconds=1)


def rows(rig, number: int) -> pa.Table:
    return rig.points(3, number).set_column(0, "id", pa.array([f"t{number}-{row}" for row in range(3)]))


def fill(rig, dataset: str) -> None:
    with ThreadPoolExecutor(4) as pool:
        numbered = enumerate([*SLICES, "2027-01-02"])
        list(pool.map(lambda each: rig.client.ingest(dataset, rows(rig, each[0]), batch=each[1]), numbered))


def records_read_by_an_ingest(rig, dataset: str, number: int) -> int:
    watched, found = etcd.connect(rig.config), []
    real = watched.client

    def txn(*request):
        reply = real.txn(*request)
        found.extend(key for entries in reply[-1] for key, *_ in entries if keys.batch(dataset) in key)
        return reply

    watched.client = SimpleNamespace(txn=txn, lease=real.lease, revoke=real.revoke, members=real.members)
    with inputs.opened(rows(rig, number)) as source:
        assert ingest(rig.config, watched, dataset, source).is_new
    return len(found)


def test_an_ingest_reads_no_other_batch_and_still_knows_them_all(rig):
    fill(rig, "cards")
    assert records_read_by_an_ingest(rig, "cards", 1000) == 0
    rig.client.drop("cards", SLICES[0])
    assert records_read_by_an_ingest(rig, "cards", 0) == 0
    live, known = rig.client.batches("cards"), summary.read(rig.etcd, "cards")[0]
    assert (known.batches, known.points) == (len(live), 3 * len(live))

    assert rig.client.ingest("cards", rows(rig, 1).take([2, 1, 0])).name == SLICES[1]
    with pytest.raises(errors.ConflictError, match="holds other points"):
        rig.client.ingest("cards", rows(rig, 1001), batch=SLICES[2])
    with pytest.raises(errors.InputError, match="keeps key"):
        rig.client.ingest("cards", rig.points(3))

    # An earlier release leaves no ordinal, no copy of the record, and no key for the rows in any order.
    batch = rig.client.ingest("cards", rows(rig, 1002), batch="earlier")
    traces = [keys.recent("cards", batch.folder), *catalog.content_keys("cards", batch)[1:]]
    rig.etcd.txn(
        then=[*map(Delete, traces), Put(keys.batch("cards", "earlier"), batch.encode() | {"ordinal": []})]
    )
    assert rig.client.ingest("cards", rows(rig, 1002).take([2, 1, 0])).name == "earlier"


def held_half_way(rig, *command):
    rig.arm("drop.after_step")
    return rig.cluster.popen(*command), rig.caught("drop.after_step")


def test_a_drop_that_was_killed_is_finished_by_the_same_command(rig):
    fill(rig, "killed")
    drop, hold = held_half_way(rig, "drop", "killed", *SLICES)
    with drop:
        os.kill(drop.pid, signal.SIGKILL)
    hold.unlink()
    assert 1 < (left := len(rig.client.batches("killed"))) <= len(SLICES)
    assert rig.kestrel("drop", "killed", *SLICES, "mistyped", check=False).returncode == 5
    assert len(rig.client.batches("killed")) == left
    rig.kestrel("drop", "killed", *SLICES)
    assert [batch.name for batch in rig.client.batches("killed")] == ["2027-01-02"]
    assert not rig.etcd.list(keys.dropping("killed"))


def test_an_expiry_that_another_overtakes_succeeds(rig):
    fill(rig, "raced")
    command = ("expire", "raced", "--batches-before=2027-02-01", "--allow-empty")
    slower, hold = held_half_way(rig, *command)
    with slower:
        try:
            rig.kestrel(*command)
            rig.client.ingest("raced", rows(rig, 1000), batch=SLICES[-1])
        finally:
            hold.unlink()
        slower.communicate()
    assert slower.returncode == 0
    assert [batch.name for batch in rig.client.batches("raced")] == SLICES[-1:]


def test_a_repeated_ingest_that_a_drop_overtakes_adds_its_batch_again(rig):
    command = ("ingest", "overtaken", rig.parquet(10), "--batch=monday")
    rig.kestrel(*command)
    rig.arm("ingest.before_confirm")
    with rig.cluster.popen(*command) as repeat:
        hold = rig.caught("ingest.before_confirm")
        try:
            rig.client.drop("overtaken", "monday")
            rig.until(lambda: not rig.etcd.list(keys.dropped("overtaken")))
        finally:
            hold.unlink()
        repeat.communicate()
    assert repeat.returncode == 0 and len(rig.client.batches("overtaken")) == 1
