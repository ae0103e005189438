import time

from . import failpoints


def test_a_gate_lets_all_go_out_of_turn_who_have_been_held_for_its_longest(tmp_path):
    points = failpoints.Failpoints(tmp_path / "failpoints")
    for pid in range(1, 9):
        (points.folder / f"sync.{pid}").touch()
    deadline = time.monotonic() + 60
    with points.gate("sync", one_through_every=3600, longest=0.05):
        while points.held("sync") and time.monotonic() < deadline:
            time.sleep(failpoints.POLL_SECONDS)
        assert not points.held("sync")
