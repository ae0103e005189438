"""A node's repair and a host's supervision are loops, which no error may end."""

import threading

import pytest
from kestrel.core.background import keep_running


class Panic(BaseException):
    """PyO3 raises such a class for a panic in Rust, and does not export it."""


@pytest.mark.parametrize("error", [OSError, ValueError, Panic])
def test_a_service_that_fails_is_called_again(error):
    errors, stop = [error("failed to spawn thread")], threading.Event()

    def service() -> None:
        if errors:
            raise errors.pop()
        stop.set()

    keep_running(name := f"after {error.__name__}", service, stop)
    for thread in threading.enumerate():
        if thread.name == name:
            thread.join()
    assert stop.is_set()
