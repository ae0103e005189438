"""The addresses behind other hosts' names.

A cloud withdraws the name of a machine that is gone, and may give it another address when it returns. The name service
may also fail or hang while every host is well. So no lookup is waited for long, and the last answer stands until
there is a new one.
"""

import contextlib
import re
import socket
import threading
import time

#: How long the first lookup of a name is waited for, and how long after a lookup began the next one may.
_WAIT_SECONDS, _FRESH_SECONDS = 2.0, 5.0


class _Name:
    def __init__(self, name: str) -> None:
        self._name = name
        self._address: str | None = None
        self._has_answer = threading.Event()
        self._due = time.monotonic()
        self._deadline = self._due + _WAIT_SECONDS

    def address(self) -> str | None:
        if (now := time.monotonic()) >= self._due:
            self._due = now + _FRESH_SECONDS
            threading.Thread(target=self._look_up, name="name lookup", daemon=True).start()
        if not self._has_answer.is_set() and now < self._deadline:
            self._has_answer.wait(self._deadline - now)
        return self._address

    def _look_up(self) -> None:
        with contextlib.suppress(OSError, UnicodeError):
            if self._address not in (addresses := socket.gethostbyname_ex(self._name)[2]):
                self._address = addresses[0]
        self._has_answer.set()


_names: dict[str, _Name] = {}


def last_address(name: str) -> str | None:
    """The IPv4 address that `name` was last seen to have, or None if it never had one. A number stands for itself."""
    if re.fullmatch(r"\d+(\.\d+){3}", name):
        return name
    return (_names.get(name) or _names.setdefault(name, _Name(name))).address()
