"""Background loops that outlast their own errors."""

from __future__ import annotations

import logging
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
            except BaseException:  # A panic in Rust is no `Exception`, and a refused thread causes one.
                log.exception("%s failed, and starts again", name)
                stop.wait(1)

    threading.Thread(target=loop, name=name, daemon=True).start()
