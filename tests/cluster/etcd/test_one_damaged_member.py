"""One member of etcd has a flipped bit, and the other two are well."""

import contextlib
import json
import mmap
import os
import re
import signal
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import pytest
from kestrel import cli, errors
from kestrel.cluster.catalog import catalog, datasets, keys, pins, records
from kestrel.cluster.etcd import Etcd, Get, Put, connect, connect_to
from kestrel.cluster.etcd.checksum import Unchecked
from kestrel.cluster.etcd.members import DESIRED_MEMBERS, members
from kestrel.cluster.jobs import client, question
from kestrel.cluster.storage import ingest
from kestrel.cluster.storage.drop import drop
from kestrel.core.options import JobOptions
from kestrel.core.system import Process, pausing
from kestrel.io import inputs

from tests.cluster.conftest import Rig
from tests.cluster.etcd.test_etcd_members import kept_aside, voters
from tests.cluster.repair.test_collection import migrate_again
from tests.files import find_files

REFUSED, UNAVAILABLE = 4, 7
DATABASE = "etcd/data/member/snap/db"
NO_PERIODIC_COMPARISON = """import sys
if sys.orig_argv[1:4] == ["-m", "kestrel", "host"]:
    from kestrel.cluster.etcd import corruption

    corruption._PERIOD_SECONDS = 3600
"""


def damage(rig, host: str, good: bytes, bad: bytes) -> None:
    """Changes every occurrence in the database of a running member."""
    rig.until(lambda: good in (rig.cluster.dir / host / DATABASE).read_bytes())
    overwrite(rig, host, good, bad)


def keep_damaged_members(rig) -> Path:
    """Until the path is unlinked, the members are not compared, so none is replaced in the middle of a test."""
    return rig.arm("etcd.before_compare", "always hold")


def overwrite(rig, host: str, good: bytes, bad: bytes) -> None:
    keep_damaged_members(rig)
    overwrite_file(rig.cluster.dir / host / DATABASE, good, bad)


def overwrite_file(database, good: bytes, bad: bytes) -> None:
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


@pytest.mark.parametrize("name", ["folder", "state"])
def test_a_record_that_has_lost_the_name_of_a_field_is_called_damaged(start_rig, name):
    rig = start_rig(2)
    rig.client.ingest("cards", rig.points(100), batch="b")
    rig.client.run("cards", "night", k=2)
    for key, lost in ((keys.JOBS + "night", name), (keys.batch("cards", "b"), "folder")):
        record = rig.etcd.get(key).value
        record[lost.title()] = record.pop(lost)
        rig.etcd.put(key, record)

    for command in ("jobs", "cancel night", "batches cards", "drop cards b"):
        done = rig.kestrel(*command.split(), check=False)
        assert done.returncode == UNAVAILABLE and "etcd is damaged" in done.stderr, command


def asking_first(rig, host: str) -> Etcd:
    """A command's client, which turns to the other members only for a second opinion."""
    etcd = connect(rig.config, patience=120)
    etcd.client = connect_to(rig.config, [host], 0).client
    return etcd


def as_an_earlier_release_wrote_it(rig, key: str) -> None:
    """Without a checksum."""
    put_without_checksum(rig, key, Put(key, rig.etcd.get(key).value).text)


def put_without_checksum(rig, key: str, text: str) -> None:
    write = ("put", f"/kestrel/{rig.config.settings.id}/{key}", False, text, 0)
    rig.etcd.call(rig.etcd.client.txn, [], [write], [], idempotent=True)


def damage_folder(rig, host: str, key: str, folder: str) -> None:
    """Returns once the member gives that record with another folder."""
    note = rig.cluster.dir / host / "etcd/data/agreed.json"
    rig.until(lambda: note.exists() and len(json.loads(note.read_text())["indexes"]) == 3)
    member, bad = connect_to(rig.config, [host], patience=120), f'"folder":"{folder[:-1]}g'
    read = ("get", f"/kestrel/{rig.config.settings.id}/{key}", False, "", 0)

    def is_damaged() -> bool:  # The last write may not have been in the file yet.
        overwrite(rig, host, f'"folder":"{folder}'.encode(), bad.encode())
        return bad in str(member.call(member.client.txn, [], [read], [], idempotent=True))

    rig.until(is_damaged)


def test_a_drop_does_not_copy_a_damaged_record_to_the_other_members(start_rig):
    rig = start_rig(3)
    monday = rig.client.ingest("cards", rig.points(100), batch="monday")
    rig.client.ingest("cards", rig.points(50, 100), batch="tuesday")
    damage_folder(rig, "host1", keys.batch("cards", "monday"), monday.folder)
    drop(asking_first(rig, "host1"), "cards", ["monday"])

    assert len(rig.client.run("cards", "night", k=2)) == 50
    rig.until(lambda: monday.folder not in rig.folders_on_disks())


def test_a_write_that_reads_a_damaged_record_is_answered_by_another_member(start_rig):
    """As when an ingest opens its folder, and counts the batches in the same step."""
    rig, key = start_rig(3), keys.batch("cards", "b")
    batch = rig.client.ingest("cards", rig.points(100), batch="b")
    damage_folder(rig, "host1", key, batch.folder)
    ((record,),) = asking_first(rig, "host1").txn(then=[Put("note", 1), Get(key)], idempotent=True).reads
    assert record.value["folder"] == batch.folder


def earlier_batch_damaged_on(rig, host: str) -> None:
    batch = rig.client.ingest("cards", rig.points(100), batch="b")
    as_an_earlier_release_wrote_it(rig, keys.batch("cards", "b"))
    damage_folder(rig, host, keys.batch("cards", "b"), batch.folder)
    migrate_again(rig, asking_first(rig, host))
    for each in rig.config.hosts:
        record = connect_to(rig.config, [each], patience=120).get(keys.batch("cards", "b")).value
        assert record["folder"] == batch.folder and not isinstance(record, Unchecked)


def test_a_job_commits_although_the_coordinators_member_has_damaged_a_batch_of_an_earlier_release(start_rig):
    rig = start_rig(3)
    first = rig.until(lambda: rig.etcd.get(records.COORDINATOR)).value["pid"] % 3
    earlier_batch_damaged_on(rig, f"host{first}")
    assert len(rig.client.run("cards", "night", k=2)) == 100


def test_a_listing_succeeds_although_its_member_has_damaged_a_batch_of_an_earlier_release(start_rig):
    rig = start_rig(3)
    earlier_batch_damaged_on(rig, "host1")
    datasets.list_batches(asking_first(rig, "host1"), "cards")


def test_a_drop_does_not_copy_a_damaged_folder_from_the_record_of_an_earlier_release(start_rig):
    rig = start_rig(2)
    monday = rig.client.ingest("cards", rig.points(100), batch="monday")
    record = rig.etcd.get(keys.batch("cards", "monday"))
    rig.etcd.put(record.key, record.value | {"folder": monday.folder[:-1] + "g"})
    as_an_earlier_release_wrote_it(rig, record.key)
    with pytest.raises(errors.UnavailableError, match="etcd is damaged"):
        rig.client.drop("cards", "monday")

    rig.etcd.put(record.key, record.value)  # As when the member is replaced.
    as_an_earlier_release_wrote_it(rig, record.key)
    rig.client.drop("cards", "monday")
    rig.until(lambda: monday.folder not in rig.folders_on_disks())


def test_a_damaged_record_of_a_job_misleads_no_listing_no_backup_and_no_deletion(start_rig, tmp_path):
    rig = start_rig(3)
    rig.client.ingest("cards", rig.points(100))
    folder = rig.client.run("cards", "night", k=2).record.folder
    first = next(iter(members(rig.config, rig.etcd)))  # The one that a backup tries first.
    damage_folder(rig, first, keys.JOBS + "night", folder)
    etcd = asking_first(rig, first)

    assert records.find(etcd, "night").folder == folder
    rig.kestrel("backup", tmp_path / "backup")
    client.delete(etcd, "night")
    assert not rig.listed(folder)
    rig.kestrel("restore", tmp_path / "backup", "--overwrite")
    assert records.find(connect(rig.config, patience=120), "night").folder == folder


def test_a_record_that_no_member_can_read_stops_only_its_own_job_and_can_be_deleted(start_rig):
    rig = start_rig(2)
    rig.client.ingest("cards", rig.points(100))
    rig.client.run("cards", "done", k=2)
    rig.arm("commit.before")
    client.submit(rig.etcd, "old", "cards", JobOptions(k=2))
    held = rig.caught("commit.before")
    for job in "done", "old":
        rig.etcd.txn(then=[Put(keys.JOBS + job, None)._replace(text="{|")])
    held.unlink()
    assert len(rig.client.run("cards", "night", k=2)) == 100
    run = rig.kestrel("run", "cards", "--job=old", "--k=2", check=False)
    assert run.returncode == UNAVAILABLE and "etcd is damaged: its record 'jobs/old'" in run.stderr

    for job in "done", "old":
        rig.kestrel("delete", job)
    assert [job["id"] for job in rig.client.jobs()] == ["night"]
    assert not rig.etcd.list(keys.PINS) and not rig.etcd.list(keys.WRITING)
    rig.until(lambda: len([each for each in rig.folders_on_disks() if each.startswith("job-")]) == 1)


def test_an_unreadable_dropped_batch_holds_up_no_collection(start_rig):
    rig = start_rig(2)
    rig.etcd.txn(then=[Put(keys.dropped("cards", "batch-cards-0"), None)._replace(text="{|")])
    for node in [*rig.config.nodes] * 2:  # A pass that began before the damage may take the first bait.
        rig.wait_for_a_collection(node)


def wait_until_compared(rig, host: str) -> None:
    note = rig.cluster.dir / host / "etcd/data/agreed.json"
    rig.until(lambda: note.exists() and len(json.loads(note.read_text())["indexes"]) == len(rig.config.hosts))


def damage_record(rig, host: str, key: str, good: bytes, bad: bytes) -> None:
    """Returns once the member gives that record otherwise than it did."""
    wait_until_compared(rig, host)
    member = connect_to(rig.config, [host], patience=120)
    before = member.get(key)
    rig.until(lambda: overwrite(rig, host, good, bad) or member.get(key) != before)


def waiting_job(start_rig):
    """Three members, and the job `night` with k = 3, whose 150 points are in two batches. Returns the rig, the host
    of the coordinator's member, and a path to unlink for the job to start."""
    rig = start_rig(3)
    while rig.etcd.put("filler", 0) < 128:  # From here on a revision takes two bytes.
        pass
    rig.client.ingest("cards", rig.points(100), batch="monday")
    rig.client.ingest("cards", rig.points(50, 100), batch="tuesday")
    rig.client.ingest("other", rig.points(10))
    rig.arm("commit.before")
    client.submit(rig.etcd, "ahead", "other", JobOptions(k=2))
    held = rig.caught("commit.before")
    client.submit(rig.etcd, "night", "cards", JobOptions(k=3))
    return rig, f"host{rig.etcd.get(records.COORDINATOR).value['pid'] % 3}", held


def make_tuesday_seem_later(rig, host: str) -> None:
    """Damages the revisions that created its record and its manifest. In the database each follows its key."""
    batch = keys.batch("cards", "tuesday")
    for key in (batch, keys.manifest(rig.etcd.get(batch).value["folder"])):
        high, low = divmod(rig.etcd.get(key).created, 128)
        field = key.encode() + b"\x10"
        damage_record(rig, host, key, field + bytes([low | 128, high]), field + bytes([low | 128, high | 64]))


def outcome(rig, held, host: str) -> tuple[int, int] | str:
    """Lets `night` start. Gives its points and its k, or its error, as a member other than `host` has them."""
    well = connect_to(rig.config, [name for name in rig.config.hosts if name != host], patience=120)
    held.unlink()
    rig.until(lambda: not records.find(well, "night").is_active)
    job = records.find(well, "night")
    return job.error or (job.summary["points"], job.summary["k"])


def test_two_damaged_revisions_in_the_coordinators_member_are_outvoted(start_rig):
    rig, host, held = waiting_job(start_rig)
    make_tuesday_seem_later(rig, host)
    assert outcome(rig, held, host) == (150, 3)


def test_a_job_commits_although_the_coordinators_member_has_lost_the_value_of_its_pin(start_rig):
    """No checksum covers an empty value. The flipped bit is in the tag of that field of etcd's own record."""
    rig, host, held = waiting_job(start_rig)
    key = keys.pin("cards", "night")
    high, low = divmod(rig.etcd.get(key).created, 128)
    before = key.encode() + bytes([0x10, low | 128, high, 0x18, low | 128, high, 0x20, 1])
    damage_record(rig, host, key, before + b"\x2a", before + b"\x3a")
    assert outcome(rig, held, host) == (150, 3)


def test_a_drop_and_a_purge_that_read_two_damaged_revisions_take_no_batch_from_a_job(start_rig):
    """The drop copies one of them to every member, so the job cannot run."""
    rig, host, held = waiting_job(start_rig)
    make_tuesday_seem_later(rig, host)
    drop(asking_first(rig, host), "cards", ["tuesday"])
    pins.purge_dropped(asking_first(rig, host))
    found = outcome(rig, held, host)
    assert found == (150, 3) or "etcd is damaged" in found


def test_a_damaged_k_of_a_job_that_an_earlier_release_queued_is_outvoted(start_rig):
    rig, host, held = waiting_job(start_rig)
    rig.etcd.put(keys.pin("cards", "night"), {})
    as_an_earlier_release_wrote_it(rig, keys.JOBS + "night")
    damage_record(rig, host, keys.JOBS + "night", b'"k":3', b'"k":2')
    migrate_again(rig, asking_first(rig, host))
    client.submit(rig.etcd, "night", "cards", JobOptions(k=3))
    assert outcome(rig, held, host) == (150, 3)


def test_two_damaged_revisions_take_no_batch_from_a_pin_that_is_migrated(start_rig):
    rig, host, held = waiting_job(start_rig)
    rig.etcd.put(keys.pin("cards", "night"), {})
    make_tuesday_seem_later(rig, host)
    migrate_again(rig, asking_first(rig, host))
    client.submit(rig.etcd, "night", "cards", JobOptions(k=3))
    assert outcome(rig, held, host) == (150, 3)


def test_neither_of_two_members_that_differ_is_given_a_checksum(start_rig):
    rig, key = start_rig(2), keys.batch("cards", "b")
    rig.client.ingest("cards", rig.points(100), batch="b")
    as_an_earlier_release_wrote_it(rig, key)
    damage_record(rig, "host1", key, b'"points":100', b'"points":180')
    for host in rig.config.hosts:
        with pytest.raises(errors.UnavailableError, match="etcd is damaged"):
            migrate_again(rig, asking_first(rig, host))
        assert isinstance(connect_to(rig.config, [host], patience=120).get(key).value, Unchecked)


def raise_revision(rig, host: str, key: str, which: str = "created") -> None:
    """Damages the revision that created a key, or the one that `modified` it. Each must take two bytes."""
    # From that very member, since the rig's own may have this revision damaged already.
    entry, field = connect_to(rig.config, [host], patience=120).get(key), key.encode() + b"\x10"
    if which == "modified":
        field += bytes([entry.created % 128 | 128, entry.created // 128]) + b"\x18"
    high, low = divmod(getattr(entry, which), 128)
    damage_record(rig, host, key, field + bytes([low | 128, high]), field + bytes([low | 128, high | 64]))


def three_members_and_a_batch(start_rig):
    rig = start_rig(3)
    while rig.etcd.put("filler", 0) < 128:
        pass
    rig.client.ingest("cards", rig.points(100), batch="monday")
    return rig


def test_a_listing_succeeds_although_its_member_has_damaged_a_revision(start_rig):
    rig = three_members_and_a_batch(start_rig)
    raise_revision(rig, "host1", keys.batch("cards", "monday"))
    assert [batch.name for batch in datasets.list_batches(asking_first(rig, "host1"), "cards")] == ["monday"]


def ingest_tuesday(rig, etcd: Etcd) -> None:
    with inputs.opened(rig.points(50, 100), None) as source:
        ingest.ingest(rig.config, etcd, "cards", source, "tuesday")


def is_refused_or_recorded(rig, etcd: Etcd) -> bool:
    """Ingests through `etcd`, whose first member is that of host1, and looks at the other two."""
    try:
        ingest_tuesday(rig, etcd)
    except errors.UnavailableError as error:
        return "etcd is damaged" in str(error)
    return bool(connect_to(rig.config, ["host0", "host2"], 120).get(keys.batch("cards", "tuesday")))


def test_a_batch_is_not_acknowledged_by_a_damaged_member_alone(start_rig):
    """Each member judges a comparison by its own database, so only this one records the batch."""
    rig = three_members_and_a_batch(start_rig)
    raise_revision(rig, "host1", keys.dataset("cards"))
    for _ in ("new", "repeated"):
        assert is_refused_or_recorded(rig, asking_first(rig, "host1"))


def test_a_batch_is_not_acknowledged_by_one_damaged_member_of_two(start_rig):
    rig = start_rig(2)
    while rig.etcd.put("filler", 0) < 128:
        pass
    rig.client.ingest("cards", rig.points(100), batch="monday")
    raise_revision(rig, "host1", keys.dataset("cards"))
    with pytest.raises(errors.UnavailableError, match="etcd is damaged"):
        ingest_tuesday(rig, asking_first(rig, "host1"))


def test_a_batch_is_not_acknowledged_by_a_damaged_member_that_alone_answers(start_rig):
    rig = three_members_and_a_batch(start_rig)
    raise_revision(rig, "host1", keys.dataset("cards"))
    assert is_refused_or_recorded(rig, connect_to(rig.config, ["host1"], patience=120))


def silent_supervisors(rig, *hosts: str):
    """Their members go on, but they pass on no request."""
    return pausing(Process.of(host["pid"]) for host in rig.cluster.status()["hosts"] if host["name"] in hosts)


@pytest.mark.parametrize("hosts", [2, 3])
def test_a_client_that_reaches_one_member_and_one_host_is_held_up_by_nothing(start_rig, hosts):
    rig = start_rig(hosts)
    wait_until_compared(rig, "host1")
    etcd = connect_to(rig.config, ["host1"], patience=120)
    with silent_supervisors(rig, "host0", "host2"):
        ingest_tuesday(rig, etcd)
    job = client.submit(etcd, "night", "cards", JobOptions(k=2))
    client.confirm_submitted(etcd, job)
    assert client.follow(etcd, job, 120, print, print).summary["points"] == 50


def test_hosts_that_were_silent_at_first_are_asked_again_for_a_second_member(start_rig):
    rig = start_rig(2)
    wait_until_compared(rig, "host1")
    etcd = connect_to(rig.config, ["host1"], patience=120)
    seconders = etcd.seconders
    with contextlib.ExitStack() as silence:

        def find(etcd: Etcd):
            with silence:  # Which ends with the first search.
                return seconders(etcd)

        etcd.seconders = find
        silence.enter_context(silent_supervisors(rig, *rig.config.hosts))
        ingest_tuesday(rig, etcd)


def test_a_client_that_can_hear_of_no_second_member_says_so(start_rig):
    rig = three_members_and_a_batch(start_rig)
    wait_until_compared(rig, "host1")
    raise_revision(rig, "host1", keys.dataset("cards"))
    with (
        silent_supervisors(rig, *rig.config.hosts),
        pytest.raises(errors.UnavailableError, match="no second member"),
    ):
        ingest_tuesday(rig, connect_to(rig.config, ["host1"], patience=120))


@pytest.mark.parametrize("finder", ["ingest", "listing"])
def test_a_member_that_is_found_to_differ_is_replaced_before_its_next_periodic_comparison(
    start_rig, tmp_path, monkeypatch, finder
):
    (tmp_path / "sitecustomize.py").write_text(NO_PERIODIC_COMPARISON)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    rig = three_members_and_a_batch(start_rig)
    raise_revision(
        rig, "host1", keys.dataset("cards") if finder == "ingest" else keys.batch("cards", "monday")
    )
    if finder == "ingest":
        with pytest.raises(errors.UnavailableError, match="etcd is damaged"):
            ingest_tuesday(rig, asking_first(rig, "host1"))
    else:
        datasets.list_batches(asking_first(rig, "host1"), "cards")

    keep_damaged_members(rig).unlink()
    rig.until(lambda: kept_aside(rig.cluster, "host1"))
    rig.cluster.wait_for(lambda status: len(voters(status)) == 3)
    ingest_tuesday(rig, asking_first(rig, "host1"))
    assert len(rig.client.run("cards", "night", k=2)) == 150
    assert not kept_aside(rig.cluster, "host0") and not kept_aside(rig.cluster, "host2")


@pytest.mark.parametrize("command", ["drop", "cancel", "delete"])
def test_no_command_succeeds_on_a_damaged_member_alone(start_rig, command):
    rig, _, _ = waiting_job(start_rig)
    raise_revision(
        rig, "host1", keys.dataset("cards") if command == "drop" else keys.JOBS + "night", "modified"
    )
    etcd = asking_first(rig, "host1")
    with pytest.raises(errors.UnavailableError, match="etcd is damaged"):
        drop(etcd, "cards", ["monday"]) if command == "drop" else getattr(client, command)(etcd, "night")


def test_no_job_is_said_to_be_queued_by_a_damaged_member_alone(start_rig, capsys):
    rig, _, _ = waiting_job(start_rig)
    rig.client.cancel("night")
    raise_revision(rig, f"host{os.getpid() % 3}", keys.JOBS + "night", "modified")
    code = cli.main(["run", "cards", "--job=night", "--k=3", "--detach", f"--cluster={rig.cluster.file}"])
    assert code == UNAVAILABLE and "etcd is damaged" in capsys.readouterr().err


def test_no_job_is_said_to_have_committed_by_one_member_alone(start_rig):
    """The comparisons of its commit fail on the other two."""
    rig, host, held = waiting_job(start_rig)
    client.delete(rig.etcd, "night")
    for each in rig.config.hosts:
        wait_until_compared(rig, each)
    for other in rig.config.hosts.keys() - {host}:
        raise_revision(rig, other, keys.JOBS + "ahead", "modified")
    held.unlink()
    etcd = asking_first(rig, host)
    rig.until(lambda: not records.find(etcd, "ahead").is_active)
    with pytest.raises(errors.UnavailableError, match="etcd is damaged"):
        client.follow(etcd, records.find(etcd, "ahead"), 120, print, print)


def misled_coordinator(start_rig):
    """The rig, and the host and process of a member whose damaged record of `night` the coordinator has loaded.

    None if it asks another member, as it does if its own had yet to join when it first connected.
    """
    rig, host, held = waiting_job(start_rig)
    raise_revision(rig, host, keys.JOBS + "night", "modified")
    member = Process.of(next(each["pid"] for each in rig.cluster.status()["etcd"] if each["host"] == host))
    # A change that the coordinator cannot read has it load the jobs again, with the damage.
    rig.etcd.txn(then=[Put(keys.JOBS + "unreadable", None)._replace(text="{|")])
    rig.etcd.delete(keys.JOBS + "unreadable")
    held.unlink()

    def has_logged(line: bytes) -> bool:
        return any(line in log.read_bytes() for log in find_files(rig.cluster.dir, "host*/**/*.log"))

    rig.until(lambda: has_logged(b"night waits for etcd") or has_logged(b"job night: committed"))
    if has_logged(b"night waits for etcd"):
        return rig, host, member
    # A commit that rested on the damaged revision would have failed on the other two, and is no miss.
    well = connect_to(rig.config, [name for name in rig.config.hosts if name != host], patience=120)
    job = records.find(well, "night")
    assert job.state == records.COMMITTED, "the coordinator committed on the damaged member alone"
    assert job.summary["points"] == 150
    rig.cluster.down()
    return None


def test_the_coordinator_keeps_nothing_of_a_damaged_member_that_it_has_left(start_cluster, tmp_path_factory):
    def start_rig(nodes: int) -> Rig:
        return Rig(start_cluster, tmp_path_factory.mktemp("rig"), nodes, None, {})

    staged = next(filter(None, (misled_coordinator(start_rig) for _ in range(8))), None)
    assert staged, "no coordinator waited for the damaged member"
    rig, host, member = staged

    well = connect_to(rig.config, [name for name in rig.config.hosts if name != host], patience=120)
    member.signal(signal.SIGSTOP)
    try:
        rig.until(lambda: not records.find(well, "night").is_active)
    finally:
        member.signal(signal.SIGCONT)
    assert records.find(well, "night").summary["points"] == 150


@pytest.mark.parametrize("reached", ["all", "one"])
def test_no_job_begins_on_a_member_that_has_missed_a_batch(start_rig, reached):
    """Its comparison failed there alone. All that it holds adds up, but from then on its revisions are its own."""
    # A node that asked that member would report the batch as an orphan, and the job would not even be queued.
    rig, _, _ = waiting_job(partial(start_rig, maintenance_seconds=3600))
    rig.client.ingest("cards-2", rig.points(100), batch="monday")
    raise_revision(rig, "host1", keys.dataset("cards-2"))
    with inputs.opened(rig.points(50, 100), None) as source:
        ingest.ingest(rig.config, asking_first(rig, "host0"), "cards-2", source, "tuesday")
    etcd = asking_first(rig, "host1") if reached == "all" else connect_to(rig.config, ["host1"], patience=120)
    job = client.submit(etcd, "short", "cards-2", JobOptions(k=2))
    with pytest.raises(errors.KestrelError, match="etcd is damaged"):
        question.borne_out(etcd, job, catalog.snapshot(etcd, "cards-2", "short"))


def test_a_damaged_value_in_the_record_of_an_earlier_release_is_outvoted(start_rig):
    rig = start_rig(3)
    rig.client.ingest("cards", rig.points(100), batch="b")
    as_an_earlier_release_wrote_it(rig, keys.batch("cards", "b"))
    damage_record(rig, "host1", keys.batch("cards", "b"), b'"points":100', b'"points":180')
    migrate_again(rig, asking_first(rig, "host1"))
    assert [dataset.points for dataset in datasets.list_datasets(asking_first(rig, "host1"))] == [100]


def test_a_report_that_one_member_has_damaged_is_read_from_another(start_rig):
    rig = start_rig(3)
    rig.client.ingest("cards", rig.points(100))
    report = rig.client.run("cards", "night", k=2).report
    good = rig.etcd.get(keys.report("night")).value[40:70].encode()
    damage_record(rig, "host1", keys.report("night"), good, good.swapcase())
    assert catalog.committed(asking_first(rig, "host1"), "night")[1] == report


def damaged_forms(text: str) -> Iterator[str]:
    """With one bit flipped, in turn, in each name of a field, in the format's number, and in each packed value."""
    for found in re.finditer(r'\w(?=":)|(?<="version":)1|(?<="eF.{20}).|(?<="eJ.{20}).', text):
        yield text[: found.start()] + chr(ord(found[0]) ^ 2) + text[found.end() :]


def test_no_damage_to_the_only_member_makes_a_command_exit_with_1(start_rig, capsys):
    rig = start_rig(2, maintenance_seconds=3600)  # So that no node acts on the damage.
    batch = rig.client.ingest("cards", rig.points(100), batch="b")
    folder = rig.client.run("cards", "night", k=2).record.folder
    of_data = ["datasets", "batches cards", f"ingest cards {rig.parquet(100)} --batch=b"]
    of_job = ["jobs", "run cards --job=night --k=2", "neighbors night 1"]
    commands = {key: of_data for key in (keys.dataset("cards"), keys.batch("cards", "b"))}
    commands |= {key: of_job for key in (keys.JOBS + "night", keys.result("night"), keys.report("night"))}
    commands |= {keys.manifest(batch.folder): [*of_data, "status"], keys.manifest(folder): of_job}

    failures = []
    for key, lines in commands.items():
        sound = rig.etcd.get(key).value
        for text in damaged_forms(Put(key, sound).text):
            put_without_checksum(rig, key, text)
            for line in lines:
                code = cli.main([*line.split(), f"--cluster={rig.cluster.file}"])
                error = capsys.readouterr().err
                failures += [f"{key}, {line}: {error}"] * (code == 1)
        rig.etcd.put(key, sound)
    assert not failures, "".join(failures)


def test_a_backup_is_taken_from_a_sound_member_or_leaves_the_last_one_alone(start_rig, tmp_path):
    rig, backup = start_rig(3), tmp_path / "backup"
    rig.cluster.env |= {"ETCDCTL_ENDPOINTS": rig.config.hosts["host0"].etcd_url}
    folder = rig.client.ingest("cards", rig.points(100), batch="monday").folder
    put_without_checksum(rig, "note", '"as it was written"')
    first, second, third = members(rig.config, rig.etcd)  # In the order in which a backup tries them.
    damage_folder(rig, first, keys.batch("cards", "monday"), folder)
    rig.kestrel("backup", backup)
    bad = f'"folder":"{folder[:-1]}g'.encode()
    assert bad not in backup.read_bytes()

    overwrite(rig, first, bad, f'"folder":"{folder}'.encode())
    damage(rig, first, b"as it was written", b"as it was wrotten")
    rig.kestrel("backup", backup)
    saved = backup.read_bytes()
    assert b"wrotten" not in saved

    for host in (second, third):
        damage(rig, host, f'"folder":"{folder}'.encode(), bad)
    assert rig.kestrel("backup", backup, check=False).returncode == UNAVAILABLE
    assert backup.read_bytes() == saved and not list(tmp_path.glob(".draft-*"))
