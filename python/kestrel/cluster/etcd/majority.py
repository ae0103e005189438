"""What two members of etcd say, where one member's word would decide an answer and no checksum covers it.

A member is known by the id in each of its replies, since two addresses may lead to one member, and one to several.
"""

import contextlib
import queue
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Generic, Protocol, Self, TypeVar

from kestrel.cluster.errors import Garbled, Unseconded
from kestrel.errors import KestrelError, UnavailableError

#: Two members cannot outvote each other, but they can agree, or show that one of them is wrong.
_SERVERS_MIN = 2
#: How long to wait for two members to agree, and how often to ask while none answers, or those that do differ.
_ROUND_SECONDS, _ROUNDS_MAX = 5.0, 3
#: How long the last round waits for members that are slow, if one alone will not do.
_SLOW_SECONDS = 60.0
#: How often a read is sent to one address, in the hope that it reaches the right member.
_TRIES_MAX = 16


class Ballot:
    """Keeps all the reads of one answer to one member, and if possible to one that no other ballot has `claimed`."""

    def __init__(self, claimed: dict[int, "Ballot"]) -> None:
        self._claimed, self._misses = claimed, 0
        self.member: int | None = None

    def takes(self, member: int) -> bool:
        """Whether a reply of that member counts. If not, the read is to be sent again."""
        is_last = self._misses >= _TRIES_MAX
        if self.member is None and (self._claimed.setdefault(member, self) is self or is_last):
            self.member = member
        if member != self.member and is_last:
            raise UnavailableError("an address of etcd no longer leads to the member that it did")
        self._misses = 0 if member == self.member else self._misses + 1
        return member == self.member


#: Where to turn if just one member has answered. It gives clients like those of `each_member`, which go by other ways.
Seconders = Callable[[Any], Iterable[Any]]


class _HasMembers(Protocol):
    ballot: Ballot | None
    seconders: Seconders | None
    lease_seconds_min: int

    def each_member(self) -> Iterator[Self]: ...

    def txn(self) -> object: ...

    def has_only_voter(self, member: object) -> bool: ...

    def report_disagreement(self) -> None: ...


Answer = TypeVar("Answer")
#: The client of etcd, which imports this module.
Etcd = TypeVar("Etcd", bound=_HasMembers)


def answer(etcd: Etcd, read: Callable[[Etcd], Answer], own: Answer | None) -> Answer | None:
    """What `read` gives on two members, or else `own` if none contradicts it. None if they differ and none decides.

    A member has no say if it is silent, or if `read` raises. `read` must go through the log.
    Without an `own`, only two members can decide.
    """
    voters, poll = list(etcd.each_member()), _Poll(etcd, read, own)
    if len(voters) < _SERVERS_MIN:
        return own
    for _ in range(_ROUNDS_MAX):
        if (agreed := poll.round(voters, _ROUND_SECONDS)) is not None:
            return agreed
        if poll.heard and not poll.is_disputed:
            break
    return None if poll.is_disputed else own


def seconded(etcd: Etcd, read: Callable[[Etcd], Answer], own: Answer | None, subject: str) -> Answer | None:
    """Like `answer`, but it raises `Unseconded` rather than take one member's word where a second is to be expected.

    All that a damaged member holds may add up, so nothing but another member can show that it has gone its own way.
    """
    if not (seconders := etcd.seconders):
        return answer(etcd, read, own)
    listed, poll = list(etcd.each_member()), _Poll(etcd, read, own)
    # Each further round asks by more ways. In a large cluster the members are more likely busy than out of reach.
    voters, seconds = listed, max(_ROUND_SECONDS, etcd.lease_seconds_min / 3)
    for number in range(1, _ROUNDS_MAX + 1):
        if (agreed := poll.round(voters, _SLOW_SECONDS if number == _ROUNDS_MAX else seconds)) is not None:
            return agreed
        # If the other has a record that it cannot read, then it is the damaged one.
        if len(poll.heard.keys() | poll.garbled) >= _SERVERS_MIN and not poll.is_disputed:
            return own
        etcd.txn()  # If etcd is away, this waits for it, or raises.
        if not poll.is_disputed and any(map(etcd.has_only_voter, poll.heard)):
            return own
        if number < _ROUNDS_MAX:
            voters = [*listed, *seconders(etcd)]
    if poll.is_disputed:
        return None
    raise Unseconded(
        f"no second member of etcd answers, and one alone is not believed about {subject}: "
        "let this machine reach the others (see `kestrel status`), and repeat the command"
    )


class _Poll(Generic[Etcd, Answer]):
    """The latest answer of each member. One that comes too late for its round counts in the next."""

    def __init__(self, etcd: Etcd, read: Callable[[Etcd], Answer], own: Answer | None) -> None:
        self._etcd, self._read, self._own = etcd, read, own
        self._arrived, self._asking = queue.SimpleQueue(), set()
        self.heard: dict[object, Answer] = {}
        #: The members that could not read a record.
        self.garbled: set[object] = set()
        self.is_disputed = False

    def round(self, voters: list[Etcd], seconds: float) -> Answer | None:
        """What two members agree on. All are asked at once, so a silent one holds nothing up while two answer."""
        claimed = {}
        for voter in voters:
            if voter not in self._asking:
                self._asking.add(voter)
                voter.ballot = Ballot(claimed)
                threading.Thread(target=self._ask, args=[voter], name="majority", daemon=True).start()
        deadline = time.monotonic() + seconds
        with contextlib.suppress(queue.Empty):
            while self._asking:
                voter, found = self._arrived.get(timeout=max(0.0, deadline - time.monotonic()))
                self._asking.remove(voter)
                member = voter if voter.ballot.member is None else voter.ballot.member
                if isinstance(found, Garbled):
                    self.garbled.add(member)
                elif found is not None:
                    others = [said for other, said in self.heard.items() if other != member]
                    if any(said is not None and said != found for said in (self._own, *others)):
                        self._etcd.report_disagreement()
                    if found in others:
                        return found
                    self.heard[member] = found
                    self.is_disputed |= found != self._own
        return None

    def _ask(self, voter: Etcd) -> None:
        found = None
        try:
            found = self._read(voter)
        except Garbled as error:
            found = error
        except KestrelError:
            pass
        finally:
            self._arrived.put((voter, found))
