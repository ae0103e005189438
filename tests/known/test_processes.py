"""Processes that lack something which they take for granted."""

import os
import queue
import threading
from types import SimpleNamespace

from kestrel.core.system import Process, wait_for_any
from kestrel.runtime.failure_detector import FailureDetector

from tests.conftest import PATIENCE_SECONDS
from tests.known.marks import known


@known("every wait for a process calls os.pidfd_open, which conda-forge's Python lacks")
def test_a_python_without_pidfd_open_can_wait_for_a_process(monkeypatch):
    monkeypatch.delattr(os, "pidfd_open", raising=False)
    assert not wait_for_any([Process.of(os.getpid())], 0)


@known("its loops run on bare threads, which nothing starts again")
def test_the_failure_detector_pings_again_after_a_ping_was_refused_its_thread(init, monkeypatch):
    class RefusedOnce(FailureDetector):
        was_refused = False

        def _ping(self, *arguments, **options):
            if not self.was_refused:
                self.was_refused = True
                raise RuntimeError("failed to spawn thread")
            events.put("pinged")
            return super()._ping(*arguments, **options)

    events, nobody = queue.Queue(), SimpleNamespace(members=dict, current=dict, close=lambda: None)
    monkeypatch.setattr(threading, "excepthook", lambda _: events.put("its thread ended"))
    detector = RefusedOnce(init(1).config.store_client(), lambda _: nobody, lambda _: nobody)
    try:
        assert events.get(timeout=PATIENCE_SECONDS) == "pinged"
    finally:
        detector.close()
