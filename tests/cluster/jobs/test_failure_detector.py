"""Which silent nodes the coordinator writes off at once, and which it asks again."""

import signal
import socket
import subprocess

import pytest
from kestrel import _native
from kestrel.core.system import Process
from kestrel.runtime import crowding
from kestrel.runtime.failure_detector import _in_doubt, _usual_silence
from kestrel.runtime.member import Member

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
