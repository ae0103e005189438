"""One member of etcd has a flipped bit, and the other two are well."""

import mmap

import pytest
from kestrel.cluster.etcd import Put, connect_to
from kestrel.cluster.etcd.members import DESIRED_MEMBERS
from kestrel.cluster.jobs import client, records
from kestrel.cluster.storage import keys
from kestrel.core.options import JobOptions

REFUSED, UNAVAILABLE = 4, 7


def damage(rig, host: str, good: bytes, bad: bytes) -> None:
    """Changes every occurrence in the database of a running member."""
    database = rig.cluster.dir / host / "etcd/data/member/snap/db"
    rig.until(lambda: good in database.read_bytes())
    with open(database, "r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        while (at := data.find(good)) >= 0:
            data[at : at + len(bad)] = bad


@pytest.mark.parametrize("bad", [b'"Metric":"cosine"', b'"metric";"cosine"'], ids=["name", "syntax"])
def test_a_job_commits_although_the_coordinators_member_has_a_damaged_batch(start_rig, bad):
    rig = start_rig(3)
    rig.client.ingest("cards", rig.points(100), metric="cosine")
    # A process prefers the member that its pid picks.
    first = rig.until(lambda: rig.etcd.get(records.COORDINATOR)).value["pid"] % 3
    damage(rig, f"host{first}", b'"metric":"cosine"', bad)
    well = connect_to(rig.config, [f"host{(first + 1) % 3}"], patience=120)
    client.submit(well, "night", "cards", JobOptions(k=2))
    rig.until(lambda: not records.find(well, "night").is_active)

    job = records.find(well, "night")
    assert (job.state, job.error, job.spec and job.spec["metric"]) == (records.COMMITTED, None, "cosine")


def test_a_record_that_is_no_longer_json_is_called_damaged_and_ends_its_jobs(start_rig):
    rig = start_rig(2)
    rig.client.ingest("cards", rig.points(100), batch="b")
    rig.etcd.txn(then=[Put(keys.batch("cards", "b"), None)._replace(text='{"kept":{|}')])

    listing = rig.kestrel("batches", "cards", check=False)
    assert listing.returncode == UNAVAILABLE and "etcd is damaged" in listing.stderr
    client.submit(rig.etcd, "night", "cards", JobOptions(k=2))
    rig.until(lambda: not records.find(rig.etcd, "night").is_active)
    assert records.find(rig.etcd, "night").error.startswith("etcd is damaged")


def test_a_restore_does_not_take_an_unreadable_record_for_a_silent_etcd(start_rig, tmp_path):
    rig = start_rig(2)
    rig.kestrel("backup", tmp_path / "backup")
    rig.etcd.txn(then=[Put(DESIRED_MEMBERS, None)._replace(text="{|")])

    restore = rig.kestrel("restore", tmp_path / "backup", check=False)
    assert restore.returncode == REFUSED and "--overwrite" in restore.stderr


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a record is not checked for the fields it needs"
)
def test_a_record_that_has_lost_the_name_of_a_field_is_called_damaged(start_rig):
    rig = start_rig(2)
    rig.client.ingest("cards", rig.points(100))
    rig.client.run("cards", "night", k=2)
    record = rig.etcd.get(keys.JOBS + "night")
    rig.etcd.put(record.key, {name.replace("folder", "Folder"): each for name, each in record.value.items()})
    assert rig.kestrel("jobs", check=False).returncode == UNAVAILABLE
