"""A member of etcd whose database was damaged on its disk."""

import contextlib
import json
import mmap
import shutil

import pytest
from kestrel import errors
from kestrel.cluster.errors import Garbled
from kestrel.cluster.etcd import connect, connect_to
from kestrel.cluster.etcd.corruption import CorruptionCheck
from kestrel.cluster.etcd.ctl import etcdctl
from kestrel.cluster.etcd.members import DESIRED_MEMBERS, members
from kestrel.cluster.processes import ProcessRegistry

from tests.cluster.etcd.test_etcd_members import crash, kept_aside, voters
from tests.cluster.restore.test_replaced_catalog import until

GOOD, BAD = "the-value-as-it-was", "The-value-as-it-was"


def test_a_member_with_a_flipped_bit_is_replaced_from_the_others(start_cluster):
    cluster = start_cluster(3)
    connect(cluster.config, patience=120).put("test", "the-value-as-it-was")
    database = cluster.dir / "host1/etcd/data/member/snap/db"
    until(lambda: b"the-value-as-it-was" in database.read_bytes())
    cluster.down()
    database.write_bytes(database.read_bytes().replace(b"the-value-as-it-was", b"The-value-as-it-was"))
    cluster.up()

    until(lambda: kept_aside(cluster, "host1"))
    cluster.wait_for(lambda status: len(voters(status)) == 3)
    assert connect_to(cluster.config, ["host1"], patience=120).get("test").value == "the-value-as-it-was"
    assert not kept_aside(cluster, "host0") and not kept_aside(cluster, "host2")


def test_a_member_that_cannot_read_the_list_of_members_is_replaced_too(start_cluster):
    cluster = start_cluster(3)
    good, bad = b'"hosts":["host0"', b'"hosts";["host0"'
    database = cluster.dir / "host1/etcd/data/member/snap/db"
    until(lambda: good in database.read_bytes())
    cluster.down()
    database.write_bytes(database.read_bytes().replace(good, bad))
    with starting(cluster):
        until(lambda: kept_aside(cluster, "host1"))

    cluster.up()
    assert len(connect_to(cluster.config, ["host1"], patience=120).get(DESIRED_MEMBERS).value["hosts"]) == 3
    assert not kept_aside(cluster, "host0") and not kept_aside(cluster, "host2")


def damage(cluster, host: str) -> None:
    """Changes the value of the key `test` in the database of a running member."""

    def is_damaged() -> bool:
        database = cluster.dir / host / "etcd/data/member/snap/db"
        with open(database, "r+b") as file, mmap.mmap(file.fileno(), 0) as data:
            while (at := data.find(GOOD.encode())) >= 0:
                data[at] = ord(BAD[0])
        return value_on(cluster, host) == BAD

    until(is_damaged)


def value_on(cluster, host: str) -> str:
    return connect_to(cluster.config, [host], patience=120).get("test").value


def wait_until_all_have_agreed(cluster) -> None:
    """With host0, whose next comparison is then two minutes away, unless the members change."""
    note = cluster.dir / "host0/etcd/data/agreed.json"
    until(lambda: note.exists() and len(json.loads(note.read_text())["indexes"]) == 3)


@contextlib.contextmanager
def starting(cluster):
    """`up` itself would wait for nodes that cannot join under an alarm."""
    with cluster.popen("up", cluster.dir) as up:
        try:
            yield
        finally:
            up.kill()


def test_a_damaged_leader_and_the_member_that_it_fills_do_not_outvote_the_good_one(start_cluster, tmp_path):
    """It ends the same way if an election has the good member do the filling."""
    cluster = start_cluster(3)
    config, etcd = cluster.config, connect(cluster.config, patience=120).across_restores()
    etcd.put("test", GOOD)
    # The quickest way to have the value leave Raft's log, as it would after 10,000 writes.
    cluster.kestrel("backup", tmp_path / "backup")
    cluster.kestrel("restore", tmp_path / "backup", "--overwrite")
    cluster.wait_for(lambda status: len(voters(status)) == 3)
    wait_until_all_have_agreed(cluster)
    crash(cluster, "host2")
    shutil.rmtree(cluster.dir / "host2")
    earlier = kept_aside(cluster, "host0")
    damage(cluster, "host1")
    lead = ["move-leader", f"{members(config, etcd)['host1'].id:x}"]
    until(lambda: not etcdctl(config, ["host0", "host1"], lead).returncode)
    with starting(cluster):
        until(lambda: kept_aside(cluster, "host0") != earlier or etcd.alarms())

    assert kept_aside(cluster, "host0") == earlier
    with pytest.raises(errors.UnavailableError, match="members of etcd differ"):
        connect(config, patience=5).get("test")
    assert "CORRUPT" in cluster.kestrel("status", check=False).stdout
    cluster.kestrel("restore", cluster.dir / "host0/etcd/data")
    cluster.wait_for(lambda status: len(voters(status)) == 3 and not status["etcd_alarms"])
    assert [value_on(cluster, host) for host in config.hosts] == [GOOD] * 3


def test_two_members_that_differ_stop_answering_until_the_third_can_decide(start_cluster):
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)
    etcd.put("test", GOOD)
    assert value_on(cluster, "host2") == GOOD
    crash(cluster, "host2")
    damage(cluster, "host1")
    check = CorruptionCheck(ProcessRegistry(cluster.config, "host0"), patience=0)
    until(lambda: check.step() or etcd.alarms())
    assert not kept_aside(cluster, "host0") and not kept_aside(cluster, "host1")

    def is_decided() -> bool:
        """On a slow machine the hosts' own patience may run out before the third is back."""
        etcdctl(cluster.config, ["host0"], ["alarm", "disarm"], capture_output=True)
        return bool(kept_aside(cluster, "host1"))

    with starting(cluster):
        until(is_decided)
    cluster.wait_for(lambda status: len(voters(status)) == 3)
    assert value_on(cluster, "host1") == GOOD and not kept_aside(cluster, "host0")


def test_a_member_returns_although_the_one_that_it_asks_first_cannot_read_the_list_of_members(start_cluster):
    """Until it has, the other two differ and nothing decides between them."""
    cluster = start_cluster(3)
    wait_until_all_have_agreed(cluster)
    crash(cluster, "host2")
    good, first = b'"hosts":["host0"', connect_to(cluster.config, ["host0"], patience=120)

    def is_garbled() -> bool:
        with (
            open(cluster.dir / "host0/etcd/data/member/snap/db", "r+b") as file,
            mmap.mmap(file.fileno(), 0) as data,
        ):
            while (at := data.find(good)) >= 0:
                data[at + good.index(b":")] = ord(";")
        try:
            return not first.get(DESIRED_MEMBERS)
        except Garbled:
            return True

    until(is_garbled)
    with starting(cluster):
        returned = connect_to(cluster.config, ["host2"], patience=120)
        assert len(returned.get(DESIRED_MEMBERS).value["hosts"]) == 3


def test_a_member_that_was_filled_is_a_witness_again_once_it_has_agreed(start_cluster, tmp_path):
    cluster = start_cluster(3)
    connect(cluster.config, patience=120).put("test", GOOD)
    cluster.kestrel("backup", tmp_path / "backup")
    cluster.kestrel("restore", tmp_path / "backup", "--overwrite")  # host0 fills the other two.
    wait_until_all_have_agreed(cluster)
    earlier, registry = kept_aside(cluster, "host0"), ProcessRegistry(cluster.config, "host0")
    damage(cluster, "host0")

    until(lambda: CorruptionCheck(registry).step() or kept_aside(cluster, "host0") != earlier)
    cluster.wait_for(lambda status: len(voters(status)) == 3)
    assert value_on(cluster, "host0") == GOOD
