"""A transaction that is too large for one request to a stock etcd is as atomic as any other."""

import random

import pytest
from kestrel import _native
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.manifest import DurableFile, Result
from kestrel.cluster.catalog.records import Job
from kestrel.cluster.errors import Garbled, Rejected
from kestrel.cluster.etcd import Absent, Etcd, Mirror, Put, parts
from kestrel.cluster.jobs.commit import commit_writes
from kestrel.cluster.repair.unused_parts import UnusedParts

from tests.cluster.restore.test_own_etcd_restore import OwnEtcd


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    yield (own := OwnEtcd(tmp_path_factory.mktemp("etcd")))
    own.stop()


@pytest.fixture
def etcd(server, request):
    return Etcd(_native.EtcdClient([server.url], None, 0), request.node.name, patience=60)


def test_a_job_over_30_000_batches_with_the_longest_names_commits(etcd):
    dice = random.Random(0)
    names, folders = ([dice.randbytes(length).hex() for _ in range(30_000)] for length in (125, 44))
    files = [
        DurableFile(f"repeat-rows-{n:05}", n, dice.randbytes(16).hex(), n, ("a", "b")) for n in range(60_000)
    ]
    report = {
        "timeline": [],
        "faults": [],
        "plan": {"chosen": {}, "warning": None},
        "kept": {"card": "int64"},
    }
    report |= {"batches": names, "batch_folders": folders}
    job, result = Job("j", "d", {}, "f", spec={"k": 20}), Result("j", "d", "f", 300_000, 20, 1)
    etcd.txn(then=commit_writes(job, result, files, report, etcd.request_bytes_max), idempotent=True)
    assert catalog.committed(etcd, "j") == (result, report)
    assert catalog.locate(etcd, "f") == files
    assert etcd.get(keys.pin("d", "j")).value == {"folders": folders}


def test_only_the_parts_of_current_values_stay(etcd):
    old, new, refused = ({"text": letter * 2_000_000} for letter in 'a"c')
    etcd.put("record", old)
    mirror = Mirror(etcd, "record")
    etcd.put("record", new)
    assert not etcd.txn(
        [Absent("record")], [Put("record", refused), Put("other", 1)], idempotent=True
    ).succeeded
    UnusedParts(etcd, grace_seconds=0).collect()
    assert etcd.get("record").value == new and not etcd.get("other")
    assert mirror.wait(lambda entries: entries["record"].value == new, 120)
    mirror.close()
    assert len({parts.owner(entry.key) for entry in etcd.list(parts.PREFIX)}) == 1
    etcd.delete("record")
    UnusedParts(etcd, grace_seconds=0).collect()
    assert not etcd.list(parts.PREFIX)


def test_a_damaged_part_is_not_believed(etcd):
    etcd.put("record", "a" * 2_000_000)
    part = etcd.list(parts.PREFIX)[1]
    etcd.put(part.key, "b" + part.value[1:])
    with pytest.raises(Garbled):
        etcd.get("record")


def test_a_value_of_more_parts_than_one_request_can_read_is_read(etcd, monkeypatch):
    monkeypatch.setattr(parts, "PART_BYTES", 10_000)
    etcd.put("record", value := random.Random(0).randbytes(1_000_000).hex())
    assert etcd.get("record").value == value


def test_a_value_beyond_the_limit_is_refused_before_any_part_is_written(etcd, monkeypatch):
    monkeypatch.setattr(parts, "VALUE_BYTES_MAX", 1_999_999)
    with pytest.raises(Rejected, match="holds up to 1,999,999"):
        etcd.put("record", "a" * 2_000_000)
    assert not etcd.list("")
