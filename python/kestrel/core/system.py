"""What Linux says of this machine and its processes."""

from __future__ import annotations

import contextlib
import functools
import os
import resource
import select
import signal
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

#: A thread that waits for a stuck disk cannot stop until that answers.
_STOPPING_SECONDS_MAX = 10


def _stat(pid: int | str) -> list[str] | None:
    """The fields of /proc/PID/stat from the state on."""
    try:
        with open(f"/proc/{pid}/stat") as file:
            return file.read().rpartition(")")[2].split()
    except OSError:
        return None


@functools.cache
def _boot() -> str:
    """It is read on first use, since a job in one process also imports this module, and may run on macOS."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


class Process(NamedTuple):
    """A process of this machine, which is never confused with a later one that gets its pid."""

    pid: int
    #: Tells it from a later process with the same pid.
    birth: str

    @staticmethod
    def of(pid: int) -> Process:
        """The process that has `pid` now. If there is none, the result is never `alive`."""
        stat = _stat(pid)
        return Process(pid, f"{_boot()} {stat[19]}" if stat else "")

    def _live_stat(self) -> list[str] | None:
        stat = _stat(self.pid)
        # A dying process counts until its last thread is gone, because until then it holds its ports.
        gone = not stat or f"{_boot()} {stat[19]}" != self.birth or (stat[0] in "ZX" and stat[17] == "1")
        return None if gone else stat

    @property
    def alive(self) -> bool:
        """Whether any of its threads is left."""
        return self._live_stat() is not None

    @property
    def paused(self) -> bool:
        """Whether a signal has stopped it."""
        return (self._live_stat() or "?")[0] == "T"

    @property
    def _is_still(self) -> bool:
        """Whether each of its threads has stopped or ended."""
        try:
            threads = os.listdir(f"/proc/{self.pid}/task") if self.alive else []
        except OSError:
            return True
        return all((_stat(f"{self.pid}/task/{thread}") or "X")[0] in "TtZX" for thread in threads)

    @property
    def cpu_seconds(self) -> float:
        """The user and system time that it has had, or 0 once it has ended."""
        stat = self._live_stat()
        return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK") if stat else 0.0

    @property
    def private_bytes(self) -> int:
        """Resident memory that the system could not reclaim by dropping files from its cache."""
        try:
            pages = Path(f"/proc/{self.pid}/statm").read_text().split()
        except OSError:
            return 0
        return (int(pages[1]) - int(pages[2])) * os.sysconf("SC_PAGE_SIZE")

    def signal(self, number: int = signal.SIGKILL, *, alone: bool = False) -> None:
        """Signals it and, unless `alone`, the group that it leads if it leads one."""
        if self.alive:
            with contextlib.suppress(ProcessLookupError):
                (os.killpg if not alone and os.getpgid(self.pid) == self.pid else os.kill)(self.pid, number)

    def wait(self, timeout: float) -> bool:
        """Whether it has ended."""
        return not self.alive or wait_for_any([self], timeout)

    def kill(self) -> None:
        """Kills it, with its group if it leads one, and waits up to ten seconds for its end."""
        self.signal()
        self.wait(10)


def pause(processes: Sequence[Process], *, alone: bool = False) -> None:
    """Stops them, and waits until they have stopped. That takes until one thread gets a core, and the others run on meanwhile."""
    for process in processes:
        process.signal(signal.SIGSTOP, alone=alone)
    deadline = time.monotonic() + _STOPPING_SECONDS_MAX
    for process in processes:
        while not process._is_still and time.monotonic() < deadline:
            time.sleep(0.005)


@contextlib.contextmanager
def pausing(processes: Iterable[Process], *, alone: bool = False) -> Iterator[None]:
    """They are stopped throughout the block."""
    processes = list(processes)
    try:
        pause(processes, alone=alone)
        yield
    finally:
        for process in processes:
            process.signal(signal.SIGCONT, alone=alone)


def wait_for_any(processes: Sequence[Process], timeout: float | None) -> bool:
    """Whether one of them has ended."""
    with contextlib.ExitStack() as stack:
        poll = select.poll()
        for process in processes:
            try:
                handle = os.pidfd_open(process.pid)
            except ProcessLookupError:
                return True
            stack.callback(os.close, handle)
            poll.register(handle, select.POLLIN)
        return bool(poll.poll(None if timeout is None else timeout * 1000))


class ThreadTime(NamedTuple):
    """What the kernel has counted of a thread so far."""

    seconds_run: float
    #: In which it could have run, but the CPUs were taken.
    seconds_queued: float
    #: How often it has blocked.
    sleeps: int


def thread_times(pid: int | str = "self") -> dict[str, ThreadTime]:
    """Of each thread of a process, by its id. Empty on a kernel that does not count them."""
    times = {}
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError, ValueError, IndexError):
            run, queued, _ = map(int, (thread / "schedstat").read_text().split())
            sleeps = (thread / "status").read_text().partition("\nvoluntary_ctxt_switches:")[2].split()[0]
            times[thread.name] = ThreadTime(run / 1e9, queued / 1e9, int(sleeps))
    return times


def usable_memory() -> int:
    """The machine's, or the container's if that is less."""
    limits = [os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")]
    for name in ("memory.max", "memory/memory.limit_in_bytes"):
        with contextlib.suppress(OSError), open(f"/sys/fs/cgroup/{name}", "rb", buffering=0) as file:
            if (text := file.read().strip()).isdigit():
                limits.append(int(text))
    return min(limits)


def allow_many_connections() -> None:
    """The usual limit of 1,024 open files is less than one connection to each node of a large cluster."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
