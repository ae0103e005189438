"""Transactions, watches and elections against a real etcd."""

import itertools
import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from kestrel.cluster import etcd as store
from kestrel.cluster.errors import Rejected, Unknown
from kestrel.cluster.etcd import Absent, Created, Get, Mirror, Modified, Put, Session, campaign, checksum
from kestrel.core.system import Process, pausing
from kestrel.errors import UnavailableError


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(3)


@pytest.fixture
def etcd(cluster):
    return store.connect(cluster.config, patience=120)


def test_a_transaction_takes_one_branch(etcd):
    first = etcd.txn([Absent("one/key")], [Put("one/key", {"n": 1})])
    second = etcd.txn([Absent("one/key")], [Put("one/key", {"n": 2})], [Get("one/", prefix=True)])
    assert first.succeeded and not second.succeeded
    assert [(e.key, e.value, e.created) for e in second.reads[0]] == [("one/key", {"n": 1}, first.revision)]


def test_a_transaction_holds_to_every_one_of_thousands_of_comparisons(etcd):
    """etcd takes 128, and a commit has one for each node, and an ingest two."""
    revisions = {}
    for start in range(0, 8200, 100):
        names = [f"many/{number}" for number in range(start, start + 100)]
        revisions |= dict.fromkeys(names, etcd.txn(then=[Put(name, 0) for name in names]).revision)
    when = [Created(name, revision) for name, revision in revisions.items()]
    for count in (128, 129, 1000, 3000, 8200):
        for place in (0, 63, 64, 79, 80, 127, count // 2, count - 1):
            spoilt = [*when[:place], Absent(when[place].key), *when[place + 1 : count]]
            assert not etcd.txn(spoilt, [Put("t/many", "wrong")]).succeeded
            assert etcd.get("t/many") is None
    outcome = etcd.txn(when, [Put("t/many", "right"), Get("t/many")])
    assert outcome.succeeded and [entry.value for (entry,) in outcome.reads] == ["right"]


def test_a_request_that_is_too_large_is_refused_for_good(etcd):
    """Taken for an unanswered one, it would be sent again for ever."""
    etcd.put("t/large", "x" * (7 << 20))
    (etcd := etcd.anew()).request_bytes_max = 64 << 20  # So it writes nothing in parts.
    for excess in (1, 1 << 20):  # etcd refuses the first, and gRPC the second.
        with pytest.raises(Rejected):
            etcd.txn(then=[Put("t/large", "x" * ((8 << 20) + excess))])


def test_a_deposed_leader_cannot_write(etcd):
    with Session(etcd, 60) as old, Session(etcd, 60) as new:
        deposed = campaign(old, "t/leader", "old", threading.Event())
        threading.Timer(0.1, etcd.revoke, [old.id]).start()
        leader = campaign(new, "t/leader", "new", threading.Event())
        assert not etcd.txn([deposed.guard], [Put("t/by", "old")]).succeeded
        assert etcd.txn([leader.guard], [Put("t/by", "new")]).succeeded
        with pytest.raises(Rejected):
            etcd.put("t/late", 1, old.id)


def test_a_candidate_that_holds_back_leaves_the_seat_to_another(etcd):
    has_seen, stop = threading.Event(), threading.Event()

    def hold_back(former: str) -> float:
        has_seen.set()
        return 3600 if former == "first" else 0

    with Session(etcd, 60) as first, Session(etcd, 60) as mate, ThreadPoolExecutor() as pool:
        leader = campaign(first, "t/seat", "first", stop)
        waiting = pool.submit(campaign, mate, "t/seat", "mate", stop, hold_back)
        try:
            assert has_seen.wait(120)
            leader.resign()
            wait([waiting], timeout=1)
            assert etcd.txn([Absent("t/seat")], [Put("t/seat", "another")]).succeeded
        finally:
            stop.set()
        assert waiting.result() is None


def test_a_mirror_follows_again_once_an_unreadable_record_is_mended(etcd):
    mirror = Mirror(etcd, "mirrored/")
    assert mirror.wait(timeout=120)
    etcd.txn(then=[Put("mirrored/key", None)._replace(text="{|")], idempotent=True)
    etcd.put("mirrored/key", "mended")
    assert mirror.wait(lambda entries: [entry.value for entry in entries.values()] == ["mended"], timeout=120)
    mirror.close()


def test_no_flipped_bit_changes_a_record_unnoticed():
    key, record = "jobs/night", {"k": 20, "metric": "cosine"}
    stored = checksum.appended(key, Put(key, record).text)
    assert json.loads(stored) == record and checksum.holds(key, stored)
    assert not checksum.holds("jobs/Night", stored)
    for place, bit in itertools.product(range(len(stored)), range(8)):
        data = bytearray(stored.encode())
        data[place] ^= 1 << bit
        if checksum.holds(key, text := data.decode(errors="replace")):
            with pytest.raises(json.JSONDecodeError):
                json.loads(text)


def test_counting_stays_exact_while_each_member_is_paused_in_turn(cluster, etcd):
    mirror = Mirror(etcd, "t/count")
    etcd.put("t/count", 0)

    def count_up(to):
        while (entry := etcd.get("t/count")).value < to:
            etcd.txn(
                [Modified("t/count", entry.modified)], [Put("t/count", entry.value + 1)], idempotent=True
            )
        assert mirror.wait(lambda keys: keys["t/count"].value == to, timeout=120)

    for turn in range(3):
        members = cluster.wait_for(lambda s: sum(m["healthy"] for m in s["etcd"]) == 3 and s["etcd"])
        member = Process.of(members[turn]["pid"])
        member.signal(signal.SIGSTOP)
        count_up(5 * (turn + 1))
        member.signal(signal.SIGCONT)
    mirror.close()


def test_a_write_that_went_to_a_lost_leader_is_given_up_though_other_requests_succeed(cluster):
    """A follower passes the write on, and never answers it. An election that outlasts the write's timeout shows nothing."""

    def read_until(client, done: threading.Event) -> None:
        with ThreadPoolExecutor(8) as pool:
            while not done.wait(0.1):
                pool.submit(client.get, "t/key", fast=True)

    def with_one_leader(status: dict) -> list[dict] | None:
        members = sorted(status["etcd"], key=lambda member: member["leader"])
        return members if [m["leader"] for m in members if m["healthy"]] == [False, False, True] else None

    def is_given_up() -> bool:
        _, follower, leader = cluster.wait_for(with_one_leader)
        client, done = store.connect_to(cluster.config, [follower["host"]], 120), threading.Event()
        client.put("t/lost", "before")
        Process.of(leader["pid"]).signal(signal.SIGSTOP)
        threading.Thread(target=read_until, args=(client, done), daemon=True).start()
        try:
            client.txn(then=[Put("t/lost", "after")])
        except Unknown as error:
            return "leader changed" in str(error)
        finally:
            done.set()
            Process.of(leader["pid"]).signal(signal.SIGCONT)
        return False

    assert any(is_given_up() for _ in range(8))
    cluster.wait_for(with_one_leader)


def test_without_a_quorum_a_read_fails_rather_than_guesses(cluster, etcd):
    members = [Process.of(member["pid"]) for member in cluster.status()["etcd"] if not member["leader"]]
    with pausing(members), pytest.raises(UnavailableError):
        store.connect(cluster.config, patience=0).get("t/key")
