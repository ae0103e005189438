"""What two members of etcd say, where one member's word would decide an answer and no checksum covers it."""

import contextlib
import queue
import threading
import time
from collections.abc import Callable, Iterator
from typing import Protocol, Self, TypeVar

from kestrel.errors import KestrelError


class _HasMembers(Protocol):
    def each_member(self) -> Iterator[Self]: ...


Answer = TypeVar("Answer")
#: The client of etcd, which imports this module.
Etcd = TypeVar("Etcd", bound=_HasMembers)

#: Two members cannot outvote each other, but they can agree, or show that one of them is wrong.
_SERVERS_MIN = 2
#: How long to wait for two members to agree, and how often to ask while none answers, or those that do differ.
_ROUND_SECONDS, _ROUNDS_MAX = 5.0, 3


def answer(etcd: Etcd, read: Callable[[Etcd], Answer], own: Answer | None) -> Answer | None:
    """What `read` gives on two members, or else `own` if none contradicts it. None if they differ and none decides.

    A member has no say if it is silent, or if `read` raises. `read` must go through the log.
    Without an `own`, only two members can decide.
    """
    members, is_disputed = list(etcd.each_member()), False
    if len(members) < _SERVERS_MIN:
        return own
    for _ in range(_ROUNDS_MAX):
        heard = []
        for each in _answers(members, read):
            if each in heard:
                return each
            heard.append(each)
        is_disputed |= any(each != own for each in heard)
        if heard and not is_disputed:
            break
    return None if is_disputed else own


def _answers(members: list[Etcd], read: Callable[[Etcd], Answer]) -> Iterator[Answer]:
    """All are asked at once, so a silent member holds nothing up while two others answer."""
    arrived = queue.SimpleQueue()

    def ask(member: Etcd) -> None:
        found = None
        try:
            with contextlib.suppress(KestrelError):
                found = read(member)
        finally:
            arrived.put(found)

    for member in members:
        threading.Thread(target=ask, args=[member], name="majority", daemon=True).start()
    deadline = time.monotonic() + _ROUND_SECONDS
    with contextlib.suppress(queue.Empty):
        for _ in members:
            if (found := arrived.get(timeout=max(0.0, deadline - time.monotonic()))) is not None:
                yield found
