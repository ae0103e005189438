"""The processes of one host, and the folder in which they find each other.

Each leads a process group and has a record there, so that it can be found, adopted or stopped by its pid
and never by its name.
"""

from __future__ import annotations

import atexit
import contextlib
import fcntl
import itertools
import json
import logging
import os
import queue
import re
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from functools import cache
from logging.handlers import QueueHandler
from pathlib import Path

from kestrel import _native
from kestrel.cluster.config import Config
from kestrel.cluster.errors import ConfigError
from kestrel.core.files import write_private
from kestrel.core.system import Process

LOG_BYTES_MAX = 16 << 20
#: How long a process that ends waits for its log.
_LAST_LINES_SECONDS = 5
_LOG_FORMAT = logging.Formatter("%(asctime)s %(levelname)s %(name)s: %(message)s")
#: Ray's processes stop while a write to their log waits, and the whole cluster may depend on this host's.
_LOGGED_OFF_THE_DISK = ("head", "launcher", "raylet")
#: Becomes the command that follows once it reads a line, and ends if its parent dies before writing one.
#: So no server runs without a record: nothing could stop it, and it would hold its ports for good.
_GATE = ("/bin/sh", "-c", 'read -r line && exec "$@" </dev/null', "sh")


def environment(extra: Mapping[str, str] = {}) -> dict[str, str]:
    """For a child process. It lacks etcd's variables, which are meant for another etcd, and would overrule or shadow flags.

    An empty value in `extra` takes a variable away."""
    is_foreign = re.compile(r"ETCD(CTL|UTL)?_(?!UNSUPPORTED_ARCH$)").match
    own = {name: value for name, value in os.environ.items() if not is_foreign(name)} | dict(extra)
    return {name: value for name, value in own.items() if value or name not in extra}


def as_flags(options: dict[str, object]) -> list[str]:
    """The options as arguments of the form `--name=value`."""
    return [f"--{name}={value}" for name, value in options.items()]


def private_folder(path: Path) -> Path:
    """Creates the folder if need be. Refuses one that others can enter, since keys are written there."""
    path.mkdir(mode=0o700, exist_ok=True)
    status = path.lstat()
    if status.st_uid != os.getuid() or status.st_mode & 0o077:
        raise _not_private(path)
    return path


def _not_private(path: Path) -> ConfigError:
    return ConfigError(f"{path} must belong to this user alone: remove it, or change run_dir")


class ProcessRegistry:
    """One host's records, locks, sockets and certificates. Not on its data disk, which may fill or vanish."""

    def __init__(self, config: Config, host: str) -> None:
        self.config = config
        self.host = config.host(host)
        # Short, because Ray's sockets go here and their paths have room for 107 bytes.
        self._folder = Path(config.settings.run_dir, f"kestrel-{config.settings.id[:12]}-{host}")
        self._children: list[subprocess.Popen] = []

    @property
    def folder(self) -> Path:
        """Raises `ConfigError` if it is another user's. Anyone can take its name once `run_dir` has been cleaned."""
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            if self._folder.lstat().st_uid != os.getuid():
                raise _not_private(self._folder)
        return self._folder

    def remove(self) -> None:
        """Deletes as much of its folder as can be, and follows no link."""
        shutil.rmtree(self._folder, ignore_errors=True)

    def create(self) -> ProcessRegistry:
        """Makes its folder if need be, and returns itself."""
        private_folder(self.folder)
        return self

    def lock(self, name: str = "") -> int | None:
        """A descriptor that holds the lock, or None if it is taken. The supervisor's is on the folder itself."""
        handle = os.open(self.folder / f"{name}.lock", os.O_CREAT, 0o600) if name else os.open(self.folder, 0)
        try:
            fcntl.flock(handle, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(handle)
            return None
        return handle

    def record(self, name: str, pid: int, **notes: object) -> Process:
        """Notes that `pid` is the process of that name, for any process of the host to `recall`."""
        process = Process.of(pid)
        write_private(self.folder / f"{name}.pid", json.dumps({"process": process, **notes}))
        return process

    def recall(self, name: str) -> tuple[Process, dict] | None:
        """The last process of that name, alive or not, and its notes.

        Another user's folder is believed only of that user's processes, since whoever asks may go on to kill one.
        """
        try:
            owner = self._folder.lstat().st_uid
            notes = json.loads((self._folder / f"{name}.pid").read_text())
            process = Process(*notes.pop("process"))
            if owner not in (0, os.getuid()) and os.stat(f"/proc/{process.pid}").st_uid != owner:
                return None
        except (OSError, ValueError):
            return None
        return process, notes

    def find(self, name: str) -> Process | None:
        """The process of that name, if it is alive."""
        found = self.recall(name)
        return found[0] if found and found[0].alive else None

    def running(self) -> Iterator[tuple[str, Process]]:
        """Every recorded process that is alive, with its name."""
        for path in self._folder.glob("*.pid"):
            if process := self.find(path.stem):
                yield path.stem, process

    def kill(self, name: str) -> None:
        """Kills the process of that name, if it is alive, and waits for its end."""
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
            streams = {"stdin": subprocess.PIPE, "stdout": log, "stderr": log, "bufsize": 0}
            child = subprocess.Popen([*_GATE, *command], env=environment(env), cwd="/", **streams, **options)
        self._children.append(child)
        with child.stdin as gate:
            _native.failpoint("host.before_record")
            process = self.record(name, child.pid) if name != "supervisor" else Process.of(child.pid)
            with contextlib.suppress(BrokenPipeError):  # It has been killed already.
                gate.write(b"\n")
        return process

    def start_kestrel(self, name: str, *arguments: str, **options) -> Process:
        """Starts a `kestrel` command for this cluster, under this interpreter."""
        command = [sys.executable, "-m", "kestrel", *arguments, "--cluster", str(self.config.path)]
        return self.start(name, command, **options)

    def reap(self) -> None:
        """Collects the children that have ended, so that they do not linger as zombies."""
        for child in list(self._children):
            if child.poll() is not None:
                self._children.remove(child)

    def log_path(self, name: str) -> Path:
        """Where the process of that name logs, on the host's data disk, unless it is Ray's."""
        return (self.folder if name in _LOGGED_OFF_THE_DISK else self.host.dir / "logs") / f"{name}.log"

    def open_log(self, name: str):
        """That log, open for appending; or the null device, if it cannot be written."""
        try:
            if name not in _LOGGED_OFF_THE_DISK:  # Only `create` makes that folder, and private.
                self.log_path(name).parent.mkdir(parents=True, exist_ok=True)
            return open(self.log_path(name), "ab", buffering=0)
        except OSError:  # A full disk must not keep the host from running.
            return open(os.devnull, "ab")

    def trim_logs(self) -> None:
        """Moves the text of each long log to `.log.1`. It truncates in place, as writers keep their logs
        open."""
        for path in (*self.folder.glob("*.log"), *self.log_path("").parent.glob("*.log")):
            with contextlib.suppress(OSError):
                if path.stat().st_size > LOG_BYTES_MAX:
                    path.with_suffix(".log.1").write_bytes(path.read_bytes())
                    os.truncate(path, 0)

    def certificate_files(self, name: str) -> tuple[str, str, str]:
        """The paths of the authority, and of a certificate for this host and its key."""
        secrets = self.config.secrets
        texts = secrets.authority, *secrets.identity(*self.config.addresses_of(self.host.name))
        paths = [self.folder / f"{name}-{part}.pem" for part in ("ca", "cert", "key")]
        for path, text in zip(paths, texts, strict=True):
            write_private(path, text)
        return tuple(map(str, paths))


def log_to_stderr(*, without_waiting: bool = False) -> None:
    """Sends Kestrel's log to stderr, and ignores failures to write it, as on a full disk.

    `without_waiting` leaves the writing to other processes, for a process that must go on beside a stuck disk.
    """
    handler = _written_behind("exec cat >&2") if without_waiting else logging.StreamHandler(sys.stderr)
    handler.setFormatter(_LOG_FORMAT)
    logger = logging.getLogger("kestrel")
    logger.handlers, logger.propagate = [handler], False
    logger.setLevel(logging.INFO)
    logging.raiseExceptions = False


def copy_log(logger: logging.Logger, path: Path) -> None:
    """Has `logger` also append to another process's log, without waiting, since that disk may be stuck."""
    handler = _written_behind('exec cat 2>/dev/null >>"$0"', str(path))
    handler.setFormatter(_LOG_FORMAT)
    logger.addHandler(handler)


def _written_behind(*script: str) -> logging.Handler:
    """Hands its lines to a shell that runs `script`, and waits only briefly for that as this process ends.

    A process cannot end, even if it is killed, while one of its own threads waits for a frozen disk.
    """
    records: queue.SimpleQueue[logging.LogRecord | None] = queue.SimpleQueue()

    def write() -> None:
        while all(batch := [records.get(), *(records.get() for _ in range(records.qsize()))]):
            hand_on(batch)
        hand_on(batch)

    def hand_on(batch: list[logging.LogRecord | None]) -> None:
        if text := "".join(f"{record.msg}\n" for record in batch if record).encode(errors="replace"):
            with contextlib.suppress(OSError):
                subprocess.run(["/bin/sh", "-c", *script], input=text, stdout=subprocess.DEVNULL, check=False)

    (writer := threading.Thread(target=write, name="log", daemon=True)).start()
    atexit.register(lambda: writer.join(_end_of_logging() - time.monotonic()))
    atexit.register(records.put, None)
    return QueueHandler(records)


@cache
def _end_of_logging() -> float:
    return time.monotonic() + _LAST_LINES_SECONDS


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
