"""Which silent nodes the coordinator writes off at once, and which it asks again."""

import pytest
from kestrel.runtime.failure_detector import _in_doubt, _usual_silence
from kestrel.runtime.member import Member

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
