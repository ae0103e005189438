"""Stops a Kestrel process at a named place, so that a fault can strike exactly there.

A process that reaches failpoint NAME renames the file NAME, if there is one, to NAME.<its pid>,
and waits until that is removed.
"""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

POLL_SECONDS = 0.002


class Failpoints:
    def __init__(self, folder: Path):
        self.folder = folder
        folder.mkdir()

    def held(self, name: str) -> list[int]:
        suffixes = (path.suffix[1:] for path in self.folder.glob(f"{name}.*"))
        return [int(suffix) for suffix in suffixes if suffix.isdigit()]

    def release(self, name: str, pid: int) -> None:
        (self.folder / f"{name}.{pid}").unlink(missing_ok=True)

    def release_all(self, name: str) -> None:
        (self.folder / name).unlink(missing_ok=True)
        for pid in self.held(name):
            self.release(name, pid)

    def slow_down(self, name: str, seconds: float) -> None:
        """From now on, every process that comes sleeps there."""
        (self.folder / "draft").write_text(f"always sleep {round(1000 * seconds)}")
        (self.folder / "draft").rename(self.folder / name)

    @contextlib.contextmanager
    def slow(self, name: str, seconds: float) -> Iterator[None]:
        self.slow_down(name, seconds)
        try:
            yield
        finally:
            self.release_all(name)

    def catch(self, name: str, provoke: Callable[[], object], seconds: float) -> int | None:
        """The first process to reach the failpoint, now held there; or None if none comes in time."""
        (self.folder / name).touch()
        provoke()
        deadline = time.monotonic() + seconds
        while (self.folder / name).exists() and time.monotonic() < deadline:
            time.sleep(5 * POLL_SECONDS)
        (self.folder / name).unlink(missing_ok=True)
        return next(iter(self.held(name)), None)

    @contextlib.contextmanager
    def gate(
        self, name: str, one_through_every: float = math.inf, longest: float = math.inf
    ) -> Iterator[None]:
        """Holds every process that comes, and lets them go one by one at the given pace. None is held beyond `longest`."""
        opened = threading.Event()

        def keep_shut() -> None:
            since, arrivals = time.monotonic(), {}
            while not opened.wait(POLL_SECONDS):
                (self.folder / name).touch()
                now = time.monotonic()
                if not (arrivals := {pid: arrivals.get(pid, now) for pid in self.held(name)}):
                    since = now
                elif now > since + one_through_every:
                    chosen = next(iter(arrivals))
                    self.release(name, chosen)
                    del arrivals[chosen]
                    since = time.monotonic()
                for pid in [pid for pid, came in arrivals.items() if now > came + longest]:
                    self.release(name, pid)
                    del arrivals[pid]

        (self.folder / name).touch()
        gatekeeper = threading.Thread(target=keep_shut, daemon=True)
        gatekeeper.start()
        try:
            yield
        finally:
            opened.set()
            gatekeeper.join()
            self.release_all(name)
