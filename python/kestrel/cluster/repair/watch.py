"""Finds out within seconds, and without etcd, that a node with which this one shares files has fallen silent.

A verdict only starts copies and keeps spare ones, so a wrong one loses nothing. See journal/designs/repair-window.md.
"""

import logging
import math
import random
import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from kestrel import _native
from kestrel.runtime.member import Member

log = logging.getLogger(__name__)

#: A ping is missed after this much silence. The client does not count time in which this process stood still.
_PING_SECONDS = 1.0
#: A member must miss this many in a row, however short `repair_after_seconds` is. One is common on a busy machine.
_MISSES_MIN = 3
#: A host's nodes are pinged in turn, this many at a time, and all of them once one has missed.
_PINGS_PER_HOST = 2
#: While a member misses pings, this many others are pinged too, to find takers that were not lost with it.
_OUTSIDERS = 16


class Silence(NamedTuple):
    """What the pings have shown so far."""

    #: The nodes whose copies no longer count. They may still be members.
    lost: frozenset[str] = frozenset()
    #: The members that were lost a short while ago, and answer again without having restarted.
    unsteady: frozenset[str] = frozenset()
    #: The members that have missed their last ping, lost or not.
    missing: frozenset[str] = frozenset()
    #: All that the last round covered.
    watched: frozenset[str] = frozenset()


class _Misses(NamedTuple):
    since: float
    pings: int


class Watch:
    """One node's. One thread calls `ping`, and any may read `silence`, which is replaced and never altered."""

    def __init__(
        self, node: str, client: _native.StoreClient, repair_after_seconds: float, unsteady_seconds: float
    ) -> None:
        self._node, self._client = node, client
        self._repair_after_seconds, self._unsteady_seconds = repair_after_seconds, unsteady_seconds
        self._turn = 0
        self._misses: dict[str, _Misses] = {}
        #: When each member was last found lost, by its name and incarnation.
        self._lost_at: dict[tuple[str, int], float] = {}
        self._outsiders: list[str] = []
        self.silence = Silence()

    def ping(self, members: Mapping[str, Member], partners: Collection[str]) -> None:
        """One round. A partner that is no member misses it without being asked."""
        if not self.silence.missing:
            self._outsiders = []
        elif not self._outsiders:
            self._outsiders = random.sample(list(members), min(len(members), _OUTSIDERS))
        watched, here = {*partners, *self._outsiders}, members[self._node].host
        remote = [members[name] for name in sorted(watched) if name in members and members[name].host != here]
        began, asked = time.monotonic(), self._due(remote)
        answers = self._client.ping([member.peer for member in asked], _PING_SECONDS)
        # One that answers that it does not serve is not silent. It is leaving the members, or has met a restore.
        heard = {
            member.name
            for member, is_serving in zip(asked, answers, strict=True)
            if is_serving or math.isinf(self._client.seconds_since_failure(member.peer))
        }
        hosts = {member.host for member in asked if member.name not in heard}
        silent = {member.name for member in remote if member.host in hosts} - heard
        # But one that was lost may be back with an empty disk, which it owns up to only as it joins.
        silent |= self.silence.lost & {
            member.name for member, serves in zip(asked, answers, strict=True) if not serves
        }
        # If nobody answers, the fault is likely to be here. The count then waits for the network to return.
        before = {name: misses for name, misses in self._misses.items() if heard or name not in members}
        self._misses = {}
        for name in silent | {name for name in watched if name not in members}:
            since, pings = before.get(name, (began, 0))
            self._misses[name] = _Misses(since, pings + 1)
        self._judge(members, watched)

    def _due(self, members: Iterable[Member]) -> list[Member]:
        by_host = defaultdict(list)
        for member in members:
            by_host[member.host].append(member)
        self._turn += _PINGS_PER_HOST
        return [
            member
            for nodes in by_host.values()
            for at, member in enumerate(nodes)
            if member.name in self._misses or (at - self._turn) % len(nodes) < _PINGS_PER_HOST
        ]

    def _judge(self, members: Mapping[str, Member], watched: set[str]) -> None:
        now = time.monotonic()
        lost = frozenset(
            name
            for name, (since, pings) in self._misses.items()
            if now - since >= self._repair_after_seconds and (pings >= _MISSES_MIN or name not in members)
        )
        if news := lost - self.silence.lost:
            log.warning("the copies on %s no longer count, for want of an answer", " ".join(sorted(news)))
        self._lost_at = {key: at for key, at in self._lost_at.items() if now - at < self._unsteady_seconds}
        self._lost_at |= {(name, members[name].incarnation): now for name in lost if name in members}
        lately = {
            name for name, stay in self._lost_at if name in members and members[name].incarnation == stay
        }
        missing = frozenset(name for name in self._misses if name in members)
        self.silence = Silence(lost, frozenset(lately - lost), missing, frozenset(watched))
