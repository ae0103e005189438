"""Ports for the servers that tests start."""

import fcntl
import os
from pathlib import Path

from kestrel.cluster.host.layout import is_free

#: Above those that Linux hands out by itself, one of which another test could get before its server has started.
PORTS = range(61_000, 65_536)


def free_port() -> int:
    """The next free port in turn. All of the machine's tests share the turn, so no two get the same."""
    # Not under TMPDIR, which two runs on one machine may set differently.
    path = Path("/tmp", f"kestrel-test-ports-{os.getuid()}")
    with open(path, "a+b", buffering=0) as turns:
        fcntl.flock(turns, fcntl.LOCK_EX)
        for _ in PORTS:
            turns.write(b".")
            if is_free(port := PORTS[turns.tell() % len(PORTS)]):
                return port
    raise OSError(f"no port from {PORTS.start} on is free")
