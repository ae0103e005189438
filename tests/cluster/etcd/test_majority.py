"""A second member's word is waited for only so long, and one member cannot overrule another."""

import signal

from kestrel.cluster.etcd import connect, majority
from kestrel.core.system import Process
from kestrel.errors import UnavailableError


def test_members_are_counted_and_silent_ones_hold_nothing_up(start_cluster):
    cluster = start_cluster(3)
    etcd = connect(cluster.config, patience=120)

    def vote(*words: str | None) -> str | None:
        """Each member gives its word, or for None does not answer."""
        word_of = dict(zip(map(id, etcd.member_clients()), words, strict=True))

        def read(member) -> str:
            if word := word_of[id(member.client)]:
                return word
            raise UnavailableError("silent")

        return majority.answer(etcd, read, own="own")

    assert vote("own", "other", "own") == vote("own", None, None) == vote(None, None, None) == "own"
    assert vote("own", "other", "other") == "other"
    assert vote("own", "other", None) is vote(None, "other", None) is vote("own", "other", "third") is None

    etcd.put("word", "own")
    members = cluster.wait_for(lambda s: sum(m["healthy"] for m in s["etcd"]) == 3 and s["etcd"])
    frozen = [Process.of(member["pid"]) for member in members[:2]]
    try:
        for member in frozen:
            member.signal(signal.SIGSTOP)
            assert majority.answer(etcd, lambda each: each.get("word").value, own="own") == "own"
    finally:
        for member in frozen:
            member.signal(signal.SIGCONT)
