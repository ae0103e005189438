"""The processes of one host, and the folder in which they find each other.

Each leads a process group and has a record there, so that it can be found, adopted or stopped by its pid
and never by its name.
"""

from __future__ import annotations

import contextlib
import fcntl
import itertools
import json
import logging
import os
import select
import signal
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from kestrel.cluster.config import Config
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.secrets import write_private

LOG_BYTES_MAX = 16 << 20


def _stat(pid: int) -> list[str] | None:
    """The fields of /proc/PID/stat from the state on."""
    try:
        with open(f"/proc/{pid}/stat") as file:
            return file.read().rpartition(")")[2].split()
    except OSError:
        return None


_BOOT = Path("/proc/sys/kernel/random/boot_id").read_text().strip()


class Process(NamedTuple):
    pid: int
    #: Tells it from a later process with the same pid.
    birth: str

    @staticmethod
    def of(pid: int) -> Process:
        stat = _stat(pid)
        return Process(pid, f"{_BOOT} {stat[19]}" if stat else "")

    def _live_stat(self) -> list[str] | None:
        stat = _stat(self.pid)
        # A dying process counts until its last thread is gone, because until then it holds its ports.
        gone = not stat or f"{_BOOT} {stat[19]}" != self.birth or (stat[0] in "ZX" and stat[17] == "1")
        return None if gone else stat

    @property
    def alive(self) -> bool:
        return self._live_stat() is not None

    @property
    def paused(self) -> bool:
        return (self._live_stat() or "?")[0] == "T"

    @property
    def cpu_seconds(self) -> float:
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

    def signal(self, number: int = signal.SIGKILL) -> None:
        """Signals it, and the group that it leads if it leads one."""
        if self.alive:
            with contextlib.suppress(ProcessLookupError):
                (os.killpg if os.getpgid(self.pid) == self.pid else os.kill)(self.pid, number)

    def wait(self, timeout: float) -> bool:
        """Whether it has ended."""
        return not self.alive or wait_for_any([self], timeout)

    def kill(self) -> None:
        self.signal()
        self.wait(10)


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


def as_flags(options: dict[str, object]) -> list[str]:
    return [f"--{name}={value}" for name, value in options.items()]


def private_folder(path: Path) -> Path:
    path.mkdir(mode=0o700, exist_ok=True)
    status = path.lstat()
    if status.st_uid != os.getuid() or status.st_mode & 0o077:
        raise ConfigError(f"{path} must belong to this user alone: remove it, or change run_dir")
    return path


class Site:
    """One host's records, locks, sockets and certificates. Not on its data disk, which may fill or vanish."""

    def __init__(self, config: Config, host: str) -> None:
        self.config = config
        self.host = config.host(host)
        # Short, because Ray's sockets go here and their paths have room for 107 bytes.
        self.folder = Path(config.settings.run_dir, f"kestrel-{config.settings.id[:12]}-{host}")
        self._children: list[subprocess.Popen] = []

    def create(self) -> Site:
        private_folder(self.folder)
        return self

    def lock(self, name: str = "") -> int | None:
        """A descriptor that holds the lock, or None if it is taken. The keeper's is on the folder itself."""
        handle = os.open(self.folder / f"{name}.lock", os.O_CREAT, 0o600) if name else os.open(self.folder, 0)
        try:
            fcntl.flock(handle, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(handle)
            return None
        return handle

    def record(self, name: str, pid: int, **notes: object) -> Process:
        process = Process.of(pid)
        write_private(self.folder / f"{name}.pid", json.dumps({"process": process, **notes}))
        return process

    def recall(self, name: str) -> tuple[Process, dict] | None:
        """The last process of that name, alive or not, and its notes."""
        try:
            notes = json.loads((self.folder / f"{name}.pid").read_text())
        except (OSError, ValueError):
            return None
        return Process(*notes.pop("process")), notes

    def find(self, name: str) -> Process | None:
        found = self.recall(name)
        return found[0] if found and found[0].alive else None

    def running(self) -> Iterator[tuple[str, Process]]:
        for path in self.folder.glob("*.pid"):
            if process := self.find(path.stem):
                yield path.stem, process

    def kill(self, name: str) -> None:
        if process := self.find(name):
            process.kill()

    def start(self, name: str, command: Sequence[str], env: Mapping[str, str] = {}, **options) -> Process:
        """Starts a process in a new group of this session, where Ray's workers can join it.

        Linux shares the processor between sessions first, so a server that is given a session of its own
        cannot be starved by busy workers.
        """
        if not options.get("start_new_session"):
            options["process_group"] = 0
        with self.open_log(name) as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            child = subprocess.Popen(command, env={**os.environ, **env}, cwd="/", **streams, **options)
        self._children.append(child)
        return self.record(name, child.pid) if name != "keeper" else Process.of(child.pid)

    def start_kestrel(self, name: str, *arguments: str, **options) -> Process:
        command = [sys.executable, "-m", "kestrel", *arguments, "--cluster", str(self.config.path)]
        return self.start(name, command, **options)

    def reap(self) -> None:
        for child in list(self._children):
            if child.poll() is not None:
                self._children.remove(child)

    def log_path(self, name: str) -> Path:
        return self.host.dir / "logs" / f"{name}.log"

    def open_log(self, name: str):
        try:
            self.log_path(name).parent.mkdir(parents=True, exist_ok=True)
            return open(self.log_path(name), "ab", buffering=0)
        except OSError:  # A full disk must not keep the host from running.
            return open(os.devnull, "ab")

    def trim_logs(self) -> None:
        for path in self.log_path("").parent.glob("*.log"):
            with contextlib.suppress(OSError):
                if path.stat().st_size > LOG_BYTES_MAX:
                    path.with_suffix(".log.1").write_bytes(path.read_bytes())
                    os.truncate(path, 0)

    def certificate_files(self, name: str) -> tuple[str, str, str]:
        """The paths of the authority, and of a new certificate for this host and its key."""
        secrets = self.config.secrets
        addresses = [node.address for node in self.config.nodes_on(self.host.name)]
        texts = secrets.authority, *secrets.identity(self.host.address, self.host.ip, *addresses)
        paths = [self.folder / f"{name}-{part}.pem" for part in ("ca", "cert", "key")]
        for path, text in zip(paths, texts, strict=True):
            write_private(path, text)
        return tuple(map(str, paths))


def log_to_stderr() -> None:
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(logging.Formatter("%(asctime)s %(levelname)s %(name)s: %(message)s"))
    logger = logging.getLogger("kestrel")
    logger.handlers, logger.propagate = [handler], False
    logger.setLevel(logging.INFO)
    logging.raiseExceptions = False


def confine(config: Config, node: str) -> list[int]:
    """Pins this process to the node's share of the machine's cores, if the cluster asks for that.

    Returns the cores of all the nodes of its host, which they lend each other; or none, if it is not pinned.
    """
    if not config.settings.confine:
        return []
    mine = config.nodes[node]
    users = [
        each for each in config.nodes.values() if each.address == mine.address for _ in range(each.cores)
    ]
    dealt = list(zip(users, itertools.cycle(sorted(os.sched_getaffinity(0))), strict=False))
    cores = {core for user, core in dealt if user == mine}
    for thread in os.listdir("/proc/self/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)
    return sorted({core for user, core in dealt if user.host == mine.host})
