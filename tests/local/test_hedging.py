"""Peers that are stuck hold up no call that another can serve."""

import threading

import pytest
from kestrel.core.hedging import Hedging


@pytest.mark.parametrize("stuck", [1, 2, 30])
def test_the_first_sound_peer_answers_while_those_before_it_are_stuck(stuck):
    hedging, thaw = Hedging(), threading.Event()
    calls = [*((peer, thaw.wait) for peer in range(stuck)), ("sound", lambda: True)]
    assert hedging.first(calls, 0.01) == "sound" and hedging.is_late(0) and not hedging.is_late("sound")
    thaw.set()


def test_no_peer_is_asked_after_one_that_answers_in_time():
    calls = iter([("refuses", lambda: False), ("takes", lambda: True), ("spare", lambda: True)])
    assert Hedging().first(calls, 600) == "takes" and next(calls)[0] == "spare"
    assert Hedging().first([("refuses", lambda: False)], 600) is None


def test_an_error_reaches_the_caller():
    with pytest.raises(ZeroDivisionError):
        Hedging().first([("broken", lambda: 1 / 0)], 600)
