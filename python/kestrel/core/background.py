"""Background loops that outlast their own errors."""

from __future__ import annotations

import logging
import signal
import threading
from collections.abc import Callable

from kestrel.errors import KestrelError

log = logging.getLogger(__name__)


def keep_running(
    name: str, service: Callable[[], object], stop: threading.Event, pause: float = 0.05
) -> None:
    """Calls `service` on a thread of its own, and again whenever it returns or fails, until `stop`."""

    def loop() -> None:
        while not stop.is_set():
            try:
                service()
                stop.wait(pause)
            except (KestrelError, OSError) as error:
                log.warning("%s: %s", name, error)
                stop.wait(0.5)
            except Exception:
                log.exception("%s failed, and starts again", name)
                stop.wait(1)

    threading.Thread(target=loop, name=name, daemon=True).start()


def stop_on_signals(hand_over: Callable[[], None], seconds: float) -> threading.Event:
    """An event that SIGINT sets at once, and SIGTERM when `hand_over` has returned or has had `seconds`.

    Call it from the main thread.
    """
    stop, first = threading.Event(), threading.Lock()

    def leave() -> None:
        try:
            hand_over()
        except (KestrelError, OSError) as error:
            log.warning("cannot hand over: %s", error)
        finally:
            stop.set()

    def end(number: int) -> None:
        if number == signal.SIGTERM and seconds:
            if first.acquire(blocking=False):
                threading.Thread(target=leave, name="hand-over", daemon=True).start()
            stop.wait(seconds)
        stop.set()

    for number in (signal.SIGTERM, signal.SIGINT):
        # From another thread, because the interrupted one may be holding the event's lock.
        signal.signal(number, lambda got, _: threading.Thread(target=end, args=[got], daemon=True).start())
    return stop
