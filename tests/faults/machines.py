"""Simulated hosts, each with a network, a disk and a clock of its own, and the ways to break them.

All of this runs inside the sandbox that `campaign` makes for a run: private namespaces for mounts,
processes and the network. No packet can leave it, and whatever is left goes when the run ends.
"""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

SCRATCH = Path("/run/k")  # short, for the sake of Unix sockets
CLOCK_LIBRARY = SCRATCH / "clock.so"
SUBNET = "10.201.0"
CLIENTS_ADDRESS = f"{SUBNET}.254"
RACKS = 3
DISK_BYTES = 8 << 30  # sparse
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
#: Attaching and detaching take a fraction of a second, unless strace hangs.
STRACE_SECONDS = 20
STRACE_TRIES = 3


def sh(*command: object, stdin: str | None = None) -> None:
    done = subprocess.run(list(map(str, command)), input=stdin, text=True, capture_output=True, check=False)
    if done.returncode:
        raise OSError(f"{' '.join(done.args)}: {done.stderr}")


def prepare_sandbox() -> None:
    """Private scratch space, and the bridge on which the clients sit."""
    sh("mount", "-t", "tmpfs", "run", "/run")
    SCRATCH.mkdir()
    sh("cc", "-O1", "-shared", "-fPIC", "-o", CLOCK_LIBRARY, Path(__file__).with_name("clock.c"))
    links = ["link set lo up", "link add lan type bridge", f"addr add {CLIENTS_ADDRESS}/24 dev lan"]
    sh("ip", "-batch", "-", stdin="\n".join([*links, "link set lan up"]))


def signal_all(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def command_line(pid: int) -> str:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ")
    return ""


@contextlib.contextmanager
def tracing(pids: list[int], options: list[str], log: Path) -> Iterator[None]:
    """Keeps strace on these processes. One that fails to attach is replaced, or the fault would strike nothing."""
    for _ in range(STRACE_TRIES):
        if not (pids := list(filter(is_running, pids))):  # Another fault has just ended them all.
            yield
            return
        command = ["strace", "-f", "-o", "/dev/null", *options, *(f"--attach={pid}" for pid in pids)]
        with log.open("w") as stderr, subprocess.Popen(command, stderr=stderr) as strace:
            try:
                if attaches_in_time(strace, log, pids):
                    yield
                    return
            finally:
                strace.terminate()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    strace.wait(STRACE_SECONDS)
                strace.kill()  # The kernel then lets go of whatever it still traces.
    raise TimeoutError(f"strace did not attach to {pids}: {log.read_text()}")


def attaches_in_time(strace: subprocess.Popen, log: Path, pids: list[int]) -> bool:
    """Whether strace is on every one of these processes that still runs."""
    deadline = time.monotonic() + STRACE_SECONDS
    while strace.poll() is None and time.monotonic() < deadline:
        said = log.read_text()
        if all(f"Process {pid} attached" in said or not is_running(pid) for pid in pids):
            return True
        time.sleep(0.02)
    return not any(map(is_running, pids))


def is_running(pid: int) -> bool:
    return bool(command_line(pid))


class Disk:
    """A real ext4 file system on a loop device, so that a loss of power really drops unsynced writes."""

    def __init__(self, root: Path):
        self.path = root / "disk"
        self._image = root / "disk.img"
        self._backup = root / "backup.img"
        self.path.mkdir(parents=True)
        self.format()
        self.mount()

    def format(self) -> None:
        self._image.unlink(missing_ok=True)
        sh("truncate", "--size", DISK_BYTES, self._image)
        sh("mkfs.ext4", "-q", "-m0", "-E", "lazy_itable_init=1,lazy_journal_init=1", self._image)

    def mount(self) -> None:
        # With a long commit interval the journal is written only when something asks for a sync.
        sh("mount", "-o", "loop,noinit_itable,noauto_da_alloc,commit=600", self._image, self.path)

    def unmount(self) -> None:
        """Waits for killed processes to let go of their files."""
        for _ in range(300):
            with contextlib.suppress(OSError):
                return sh("umount", self.path)
            time.sleep(0.1)
        sh("umount", self.path)

    def lose_power(self) -> None:
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    def turn_read_only(self) -> None:
        """As ext4 does when it meets an error: even files that are open can no longer be written."""
        sh("mount", "-o", "remount,errors=remount-ro,abort", self.path)

    @contextlib.contextmanager
    def frozen(self) -> Iterator[None]:
        """Every write waits."""
        sh("fsfreeze", "--freeze", self.path)
        try:
            yield
        finally:
            sh("fsfreeze", "--unfreeze", self.path)

    def back_up(self) -> None:
        with self.frozen():
            sh("cp", "--sparse=always", self._image, self._backup)

    @contextlib.contextmanager
    def as_backed_up(self) -> Iterator[Path]:
        """The backup's files, to read."""
        view = self._backup.with_suffix("")
        view.mkdir(exist_ok=True)
        sh("mount", "-o", "loop,ro,noload", self._backup, view)
        try:
            yield view
        finally:
            sh("umount", view)

    def restore(self) -> None:
        self._image.unlink()
        sh("cp", "--sparse=always", self._backup, self._image)

    @contextlib.contextmanager
    def full(self) -> Iterator[None]:
        """Takes all the free space, and whatever is freed later."""
        ballast, emptied = self.path / "ballast", threading.Event()

        def fill(descriptor: int) -> None:
            while not emptied.is_set():
                # The call fails, and ext4 keeps the blocks that it did find.
                with contextlib.suppress(OSError):
                    os.posix_fallocate(descriptor, 0, DISK_BYTES)
                emptied.wait(0.2)

        with ballast.open("wb") as file:
            with contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), 0, DISK_BYTES)
            filler = threading.Thread(target=fill, args=[file.fileno()])
            filler.start()
            try:
                yield
            finally:
                emptied.set()
                filler.join()
                ballast.unlink()


class Host:
    """A process belongs to the host whose network namespace it is in."""

    def __init__(self, number: int):
        self.name = f"h{number}"
        self.address = f"{SUBNET}.{number + 1}"
        self.rack = f"rack{number % RACKS}"
        self.root = SCRATCH / self.name
        self.disk = Disk(self.root)
        self.busy = threading.Lock()
        self._clock = self.root / "clock"
        self._clock.write_bytes(bytes(8))
        self.environment = {"LD_PRELOAD": str(CLOCK_LIBRARY), "CLOCK_OFFSET_FILE": str(self._clock)}
        sh("ip", "netns", "add", self.name)
        sh("ip", "link", "add", self.name, "type", "veth", "peer", "name", "eth0", "netns", self.name)
        sh("ip", "link", "set", self.name, "master", "lan", "up")
        inside = ["link set lo up", f"addr add {self.address}/24 dev eth0", "link set eth0 up"]
        sh("ip", "-netns", self.name, "-batch", "-", stdin="\n".join(inside))
        self._namespace = os.stat(f"/run/netns/{self.name}").st_ino
        self.enter = ["nsenter", f"--net=/run/netns/{self.name}"]

    def owns(self, pid: int | str) -> bool:
        with contextlib.suppress(OSError):
            return os.stat(f"/proc/{pid}/ns/net").st_ino == self._namespace
        return False

    def pids(self, command: str = "") -> list[int]:
        mine = [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and self.owns(pid)]
        return [pid for pid in mine if not command or command in command_line(pid)]

    def freeze(self) -> None:
        stopped: set[int] = set()
        while fresh := set(self.pids()) - stopped:
            signal_all(list(fresh), signal.SIGSTOP)
            stopped |= fresh

    def thaw(self) -> None:
        signal_all(self.pids(), signal.SIGCONT)

    def kill(self) -> None:
        self.freeze()  # so that none outlives another for long enough to react
        while pids := self.pids():
            signal_all(pids, signal.SIGKILL)
            time.sleep(0.02)

    def set_clock(self, offset_seconds: int) -> None:
        with self._clock.open("r+b") as mapped:
            mapped.write(struct.pack("q", offset_seconds))

    @contextlib.contextmanager
    def dropping(self, incoming: str | None = None, outgoing: str | None = None) -> Iterator[None]:
        """Silently drops the packets that match these nftables expressions."""
        table = f"cut{threading.get_native_id()}"
        chains = "".join(
            f'chain {hook} {{ type filter hook {hook} priority 0; {way} "eth0" {match} drop; }}\n'
            for hook, way, match in [("input", "iifname", incoming), ("output", "oifname", outgoing)]
            if match is not None
        )
        sh(*self.enter, "nft", "-f", "-", stdin=f"table ip {table} {{\n{chains}}}\n")
        try:
            yield
        finally:
            sh(*self.enter, "nft", "delete", "table", "ip", table)

    @contextlib.contextmanager
    def tampering_with_syncs(self, pids: list[int], how: str) -> Iterator[None]:
        """Has the kernel fail or delay every sync of these processes; `how` is in strace's terms."""
        calls = "fsync,fdatasync,syncfs"
        options = ["-e", f"trace={calls}", "-e", f"inject={calls}:{how}"]
        with tracing(pids, options, self.root / "strace.log"):
            yield
