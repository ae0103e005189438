"""The addresses behind other hosts' names.

A cloud withdraws the name of a machine that is gone, and may give it another address when it returns. The name service
may also fail or hang while every host is well. So no lookup is waited for long, and the last answer stands until
there is a new one.
"""

import contextlib
import re
import socket
import struct
import threading
import time
from collections.abc import Iterable

#: How long the first lookup of a name is waited for. A resolver gives a dead server five seconds before it asks the next.
_WAIT_SECONDS = 12.0
#: The same, once most of the names that were looked up with it have an answer.
_STRAGGLER_SECONDS = 2.0
#: How long after one lookup began the next one may.
_FRESH_SECONDS = 5.0
#: How long a port has to accept a connection or refuse it.
_CONNECT_SECONDS = 0.2


class _Name:
    def __init__(self, name: str) -> None:
        self._name, self._due = name, time.monotonic()
        self.address: str | None = None
        self.has_answer = threading.Event()
        self.deadline = self._due + _WAIT_SECONDS
        if re.fullmatch(r"\d+(\.\d+){3}", name):
            self.address, self._due = name, float("inf")
            self.has_answer.set()

    def refresh(self) -> None:
        if (now := time.monotonic()) >= self._due:
            self._due = now + _FRESH_SECONDS
            threading.Thread(target=self._look_up, name="name lookup", daemon=True).start()

    def _look_up(self) -> None:
        with contextlib.suppress(OSError, UnicodeError):
            if self.address not in (addresses := socket.gethostbyname_ex(self._name)[2]):
                self.address = addresses[0]
        self.has_answer.set()


_names: dict[str, _Name] = {}


def _refreshed(name: str) -> _Name:
    (known := _names.get(name) or _names.setdefault(name, _Name(name))).refresh()
    return known


def last_addresses(names: Iterable[str]) -> list[str | None]:
    """`last_address` of each, looked up together."""
    asked = [_refreshed(name) for name in names]
    while late := [
        each for each in asked if not each.has_answer.is_set() and time.monotonic() < each.deadline
    ]:
        if 2 * sum(each.address is not None for each in asked) > len(asked):
            for each in late:
                each.deadline = min(each.deadline, time.monotonic() + _STRAGGLER_SECONDS)
        late[0].has_answer.wait(0.1)
    return [each.address for each in asked]


def last_address(name: str) -> str | None:
    """The IPv4 address that `name` was last seen to have, or None if it never had one. A number stands for itself."""
    return last_addresses([name])[0]


def is_listening(address: str, port: int) -> bool | None:
    """True if something listens, False if nothing does, None if there is no telling."""
    if not (ip := last_address(address)):
        return None
    try:
        with socket.create_connection((ip, port), timeout=_CONNECT_SECONDS) as connection:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    except ConnectionRefusedError:
        return False
    except OSError:
        return None
    return True
