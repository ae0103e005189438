"""Why a member of etcd does not start, and whether its data is to blame.

A member that is replaced leaves etcd with none to spare, and stays away if the fault was never in its data.
So damage needs evidence: etcd crashed as it does on bad files, and the same program runs on an empty folder.
"""

import contextlib
import json
import os
import re
import shutil
import socket
import time
from pathlib import Path
from typing import NamedTuple

from kestrel.cluster.config import Host
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.etcd.disk import EtcdDisk
from kestrel.cluster.etcd.log import last_position
from kestrel.cluster.etcd.server import ALONE, SERVER_ENV, server_command
from kestrel.cluster.etcd.version import Version
from kestrel.cluster.processes import ProcessRegistry

#: The first line that a dying etcd writes: from its logger, or from Go itself.
_FATAL = re.compile(r'^(\{"level":"(fatal|panic)"|panic: |fatal error: ).*', re.MULTILINE)
#: Damage has no one message. A bad database causes any panic, a memory fault, or an error about a record or a
#: bucket that it should have. A bad log causes an error that names it.
_DAMAGE = re.compile(
    r"^panic: |^fatal error: fault|\b(wal|walpb|snap|proto):|\bWAL\b|database file|unexpected (EOF|block type)"
    r"|input/output error|find revision pair|unmarshal mvccpb|tombstone an existing key|delete a key|\ba bucket\b"
    r"|failed to open database|panic during defrag|cannot detect storage schema"
)
#: Go's words for the refusals of the system, on which etcd panics too though its files are sound.
_REFUSED = re.compile(
    "permission denied|not permitted|read-only file system|no space left|quota exceeded|file too large"
    "|too many open files|cannot allocate memory|temporarily unavailable|already locked"
)
#: 3.5.1 to 3.5.19 leave a promoted member a learner in the database, and 3.6 then refuses to start. Do not raise
#: `--max-learners` instead: etcd would accept, as it replays its log, learners that it once refused.
_STALE_LEARNERS = "too many learner members"
_STALE_LEARNERS_REMEDY = "first run the latest etcd 3.5 on every member, which corrects their list"
_QUOTE_LENGTH_MAX = 300
_TAIL_BYTES = 64 << 10
#: How long etcd has to elect itself on an empty folder.
_TRIAL_SECONDS = 30
#: A new log begins in term 1, so a later term shows an election.
_ELECTED_TERM = 2
#: A new member sets 64 MB aside for its log before it does anything else, and then needs a database.
_ROOM_TO_JOIN_MB = 70


class LastWords(NamedTuple):
    """What etcd logged as it ended."""

    text: str
    #: Whether etcd ends in this way on damaged files. A broken program may too: see `require_trial_run`.
    suggest_damage: bool = False


def log_length(log: Path) -> int:
    """Where the lines of the next run will begin."""
    with contextlib.suppress(OSError):
        return log.stat().st_size
    return 0


def last_slow_sync(log: Path) -> bytes:
    """The latest line near the end of the log in which etcd says that a sync took over a second. Empty if none does."""
    with contextlib.suppress(OSError), log.open("rb") as file:
        file.seek(max(0, log_length(log) - _TAIL_BYTES))
        return next((line for line in reversed(file.readlines()[1:]) if b"slow fdatasync" in line), b"")
    return b""


def last_words(log: Path, start: int) -> LastWords:
    """Reads the end of the run whose lines begin at the offset `start`."""
    said = ""
    with contextlib.suppress(OSError), log.open("rb") as file:
        file.seek(start if start <= log_length(log) else 0)  # The log may have been trimmed since.
        said = file.read().decode(errors="replace").strip()
    if not (fatal := _FATAL.search(said)):
        last = _plain(said.rpartition("\n")[2])[:_QUOTE_LENGTH_MAX]
        return LastWords(f"it ended after logging: {last}" if last else "it ended, and logged nothing")
    text = _plain(fatal[0])
    if _STALE_LEARNERS in text:
        return LastWords(f"{text}: {_STALE_LEARNERS_REMEDY}")
    return LastWords(text[:_QUOTE_LENGTH_MAX], bool(_DAMAGE.search(text)) and not _REFUSED.search(text))


def _plain(line: str) -> str:
    """A line of etcd's log without its JSON, and marked as Go would mark it if it is a panic."""
    with contextlib.suppress(ValueError, LookupError, TypeError):
        entry = json.loads(line)
        parts = ["panic" * (entry["level"] == "panic"), entry["msg"], entry.get("error")]
        return ": ".join(filter(None, parts))
    return line


def require_free_ports(host: Host) -> None:
    """Raises `ConfigError` if etcd could not listen."""
    for port in (host.etcd_port, host.etcd_peer_port):
        try:
            socket.create_server((host.ip, port)).close()
        except OSError as error:
            raise ConfigError(f"cannot listen on {host.ip}:{port}: {os.strerror(error.errno or 0)}") from None


def lacks_room(disk: EtcdDisk) -> bool:
    """Whether the disk is too full for a new member."""
    folder = next(path for path in (disk.data, *disk.data.parents) if path.exists())
    usage = shutil.disk_usage(folder)
    return usage.total > 0 and usage.free < _ROOM_TO_JOIN_MB * 10**6


def require_room(disk: EtcdDisk) -> None:
    """Raises `ConfigError` if it `lacks_room`."""
    if lacks_room(disk):
        raise ConfigError(f"it needs {_ROOM_TO_JOIN_MB} MB free for {disk.folder}")


def require_upgrade_path(disk: EtcdDisk, version: Version) -> None:
    """Raises `ConfigError` if that version of etcd would misread this data.

    3.6 corrects a stale learner or refuses to start. Later versions may start, and believe it.
    """
    if version >= (3, 7) and disk.cluster_version() == (3, 5):
        raise ConfigError(
            f"its data is etcd 3.5's, and {version} may misread it: run 3.6 on every member first"
        )


def require_trial_run(registry: ProcessRegistry, disk: EtcdDisk) -> None:
    """Raises `ConfigError` unless etcd runs on an empty folder beside the data, where no client can find it."""
    name, folder, host = "etcd-trial", disk.folder / ".trial", registry.host
    options = {"data-dir": folder, "initial-cluster": f"{host.name}={host.etcd_peer_url}"}
    registry.kill(name)  # A former supervisor's.
    shutil.rmtree(folder, ignore_errors=True)
    start, deadline = log_length(log := registry.log_path(name)), time.monotonic() + _TRIAL_SECONDS
    trial = registry.start(name, server_command(registry, options | ALONE), SERVER_ENV)
    try:
        while last_position(folder / "member" / "wal")[0] < _ELECTED_TERM:
            if trial.wait(0.1) or time.monotonic() > deadline:
                raise ConfigError(f"it fails on an empty folder too: {last_words(log, start).text}")
    finally:
        trial.kill()
        shutil.rmtree(folder, ignore_errors=True)
