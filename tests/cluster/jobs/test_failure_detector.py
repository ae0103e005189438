"""Which silent nodes the coordinator writes off at once, and which it asks again."""

import signal
import socket
import subprocess
from collections import Counter

import pytest
from kestrel import _native
from kestrel.core.system import Process
from kestrel.runtime import crowding
from kestrel.runtime.failure_detector import _in_doubt, _ping_interval, _usual_silence
from kestrel.runtime.member import Member
from kestrel.runtime.poll_turns import PollTurns

from tests.cluster.conftest import Rig

MEMBERS = [Member(f"{host}{n}", host, "", 0, "", 1, 0, "", 1, "", 0) for host in "abcde" for n in (0, 1)]


@pytest.mark.parametrize(
    ("silent", "doubted"),
    [
        ("a0", ""),
        ("a0 a1 b0 b1", ""),
        ("a0 b1", "a0 b1"),
        ("a0 a1 c1", "c1"),
        ("a0 a1 b0 b1 c0 c1", "a0 a1 b0 b1 c0 c1"),
    ],
)
def test_only_a_node_or_a_whole_host_or_two_is_written_off_at_once(silent, doubted):
    suspects = [member for member in MEMBERS if member.name in silent.split()]
    assert [member.name for member in _in_doubt(suspects, MEMBERS)] == doubted.split()


@pytest.mark.parametrize(
    ("racks", "silent", "is_doubted"),
    [(20, range(0, 400, 20), False), (20, (0, 20, 40), False), (20, (0, 20, 41), True), (4, (0, 4, 8), True)],
)
def test_silent_hosts_that_all_share_one_of_many_racks_are_written_off_at_once(racks, silent, is_doubted):
    members = [MEMBERS[0]._replace(name=f"n{n}", host=f"h{n}", rack=f"r{n % racks}") for n in range(400)]
    suspects = [members[n] for n in silent]
    assert _in_doubt(suspects, members) == (suspects if is_doubted else [])


def test_many_nodes_are_pinged_at_a_bounded_rate_and_few_as_often_as_can_help():
    assert _ping_interval(1, nodes=32) == _ping_interval(1, nodes=3) == 0.1
    assert all(400 / _ping_interval(job_seconds, nodes=400) <= 150 for job_seconds in (None, 1, 600))
    assert _ping_interval(600, nodes=1000) == 3


@pytest.mark.parametrize("step_seconds", [1 / 16, 1 / 2, 2])
def test_each_worker_is_polled_once_in_a_period_however_slow_the_steps_and_not_all_at_once(step_seconds):
    turns, names = PollTurns(400, 4.0, first_at=0.01), [f"node{number}-0" for number in range(400)]
    due = [turns.take_due(step * step_seconds) for step in range(1 + int(40 / step_seconds))]
    polled = [[name for name in names if turns.turn_of(name) in each] for each in due]
    assert Counter(name for each in polled for name in each) == dict.fromkeys(names, 10)
    assert max(map(len, polled)) <= 64 + 100 * step_seconds


def test_a_large_cluster_is_as_patient_in_its_first_shuffle_as_later_and_a_small_one_is_not():
    assert (
        _usual_silence(1, 55, nodes=400)
        == _usual_silence(3, 600, nodes=400)
        == _usual_silence(3, 600, nodes=1000)
    )
    assert _usual_silence(3, 10, nodes=30) == _usual_silence(3, 10, nodes=3) < _usual_silence(3, 600, nodes=3)


def test_a_silent_node_of_this_machine_is_excused_for_a_time_unless_it_is_paused_or_dead(monkeypatch):
    store = _native.StoreClient(cluster="c", token="t", ca_pem=_native.new_authority()[0])
    with (
        socket.create_server(("127.0.0.1", 0)) as deaf,
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as node,
    ):
        peer, process = ("node", f"127.0.0.1:{deaf.getsockname()[1]}"), Process.of(node.pid)
        judge, missed = crowding.Crowding(store), {peer: node.pid}
        assert not judge.excused(missed), "it has failed no ping"
        assert store.ping([peer], 0.1) == [False]
        monkeypatch.setattr(crowding, "_EXCUSED_SECONDS_MAX", 0)
        assert not judge.excused(missed)
        monkeypatch.setattr(crowding, "_EXCUSED_SECONDS_MAX", 3600)
        assert judge.excused(missed) == {peer}
        node.send_signal(signal.SIGSTOP)
        Rig.until(lambda: process.paused)
        when_paused = judge.excused(missed)
        node.kill()
    assert not when_paused and not judge.excused(missed)
