"""The nodes that answer the coordinator, and their actors.

A lease takes seconds to expire, and a job would stand still for all of them. So the coordinator pings
every store itself. A wrong verdict costs only repeated work: the files of a node that answers again
are used again.
"""

from __future__ import annotations

import contextlib
import logging
import threading
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple, Protocol

from ray.actor import ActorHandle

from kestrel import _native
from kestrel.runtime.calls import Calls, knock
from kestrel.runtime.crowding import Crowding
from kestrel.runtime.member import Member

log = logging.getLogger(__name__)

#: A store that takes this long to answer counts as down. The limit doubles whenever one that was written
#: off answers after all, as happens on overloaded machines, and then shrinks again.
_SILENCE_SECONDS = 1.0
_SILENCE_SECONDS_MAX = 16.0
_SILENCE_HALF_LIFE_SECONDS = 60.0
#: More whole hosts than this falling silent together is likelier to be load than failure.
_HOSTS_LOST_AT_ONCE = 2
#: Unless they are all of one rack, among at least so many. Load would seldom pick them so.
_RACKS_MIN = 10
#: Nodes whose silence does not look like a failure are asked again, and given this much longer.
#: Syncing results can stall a dozen hosts at once, and redoing their work costs more than waiting.
_DOUBT_SECONDS = 4.0
_PING_INTERVAL_SECONDS = 0.1
_PINGS_PER_SECOND_MAX = 1500
#: Where the limit on silence is long, pings are this share of it apart. Each costs both ends a few packets, and a
#: coordinator of one core would otherwise spend much of it on them.
_PING_INTERVAL_SHARE = 0.25
#: A ping is six packets, and pings were two thirds of all the coordinator's. So from this many nodes, it keeps to this
#: rate, as long as that leaves no more than these seconds between two. See journal/designs/coordinator-packets.md.
_MANY_NODES, _PINGS_PER_SECOND_AMONG_MANY, _PING_INTERVAL_SECONDS_MAX = 64, 150, 3.0
#: Late in a job every task soon waits for a lost node, so a mistake costs less than a delay.
_SILENCE_SECONDS_LATE = 0.4
#: But the longer a job has run, the more a mistake throws away, and the less a second matters.
_SILENCE_SHARE_OF_JOB = 0.015
#: And the more nodes there are, the longer the worst of their honest delays, since in a shuffle all call each.
#: Among 400, one was silent for over a second while its worker answered. See journal/designs/first-minute.md.
_SILENCE_SECONDS_PER_NODE = 0.01
_SILENCE_SECONDS_LONG_JOB = 4.0
#: Between jobs, pings only keep the connections open.
_IDLE_INTERVAL_SECONDS = 2.0


class MemberSource(Protocol):
    """Who should be alive: etcd's word on a managed cluster, and Ray's on the user's."""

    def members(self) -> dict[str, Member]:
        """By name."""

    def close(self) -> None:
        """Stops watching."""


class ActorSource(Protocol):
    """Where the members' actors are found."""

    def current(self) -> dict[str, tuple[Member, ActorHandle]]:
        """Every node that can take a task now, by name."""


class LiveNode(NamedTuple):
    """A member whose store answers pings, and its actor."""

    member: Member
    #: None while it has no worker.
    actor: ActorHandle | None


def _in_doubt(silent: list[Member], members: list[Member]) -> list[Member]:
    """What fails is a node, a whole host or two, or a rack. A burst of work makes nodes late here and there."""
    names = {member.name for member in silent}
    heard_hosts = {member.host for member in members if member.name not in names}
    scattered = [member for member in silent if member.host in heard_hosts]
    if len({member.host for member in silent} - heard_hosts) > _HOSTS_LOST_AT_ONCE:
        racks = {member.rack for member in members}
        is_one_rack = len(racks) >= _RACKS_MIN and len({member.rack for member in silent}) == 1
        return scattered if is_one_rack else silent
    return scattered if len(silent) > 1 else []


def _usual_silence(job_round: int, job_seconds: float, nodes: int) -> float:
    """The seconds after which a silent store counts as down, unless a recent mistake has raised them."""
    least = _SILENCE_SECONDS_LATE if job_round >= 2 else _SILENCE_SECONDS
    return max(least, _earned_silence(job_seconds, nodes))


def _earned_silence(job_seconds: float, nodes: int) -> float:
    earned = max(_SILENCE_SHARE_OF_JOB * job_seconds, _SILENCE_SECONDS_PER_NODE * nodes)
    return min(earned, _SILENCE_SECONDS_LONG_JOB)


def _ping_interval(job_seconds: float | None, nodes: int) -> float:
    """The pause after a round of pings. `job_seconds` is None between jobs."""
    by_rate = min(nodes / _PINGS_PER_SECOND_AMONG_MANY, _PING_INTERVAL_SECONDS_MAX) * (nodes >= _MANY_NODES)
    if job_seconds is None:
        return max(_IDLE_INTERVAL_SECONDS, by_rate)
    return max(_PING_INTERVAL_SECONDS, _PING_INTERVAL_SHARE * _earned_silence(job_seconds, nodes), by_rate)


class FailureDetector:
    """Pings every member's store on threads of its own, and keeps the list of those that answer."""

    def __init__(
        self,
        store: _native.StoreClient,
        watch_members: Callable[[Callable[[], None]], MemberSource],
        find_workers: Callable[[MemberSource], ActorSource],
    ) -> None:
        """`watch_members` is given what to call at each change. The detector closes what it returns."""
        self.store, self._find_workers = store, find_workers
        self.calls, self.crowding = Calls(), Crowding(store)
        self._lock = threading.Lock()
        self._members_changed, self._ping_now = threading.Event(), threading.Event()
        self._closed = False
        #: The round and the age of the running job.
        self._job = (0, 0.0)
        self._listeners: list[Callable[[], None]] = []
        self._actors: dict[str, ActorHandle] = {}
        #: Since when, by (name, incarnation), so that a node that has come back starts with a clean record.
        self._silent: dict[tuple[str, int], float] = {}
        self._live_nodes: dict[str, LiveNode] = {}
        self._cut_off_at: float | None = None
        #: A limit on silence, and when it was set.
        self._raised = (0.0, 0.0)
        self._membership: MemberSource | None = None
        self._membership = watch_members(self._on_members)
        self._on_members()
        for loop in (self._find_actors, self._ping_the_answering, self._ping_the_silent):
            threading.Thread(target=loop, name=loop.__name__, daemon=True).start()

    def live_nodes(self) -> dict[str, LiveNode]:
        """By name. The dictionary is replaced at each change, never altered."""
        return self._live_nodes

    def seconds_cut_off(self) -> float:
        """How long most members have not answered, which suggests that the fault is here."""
        since = self._cut_off_at
        return 0.0 if since is None else time.monotonic() - since

    def missed_for(self, seconds: float) -> list[str]:
        """The names of the members that have not answered for so long, though they should be alive."""
        before, silent = time.monotonic() - seconds, self._silent
        members = self._membership.members().values()
        return sorted(m.name for m in members if silent.get((m.name, m.incarnation), before) < before)

    def not_answering_calls(self, seconds: float) -> list[Member]:
        """The members whose stores answer, but whose workers have not for so long."""
        return [
            member
            for member, actor in self._live_nodes.values()
            if actor and self.calls.is_unanswered(member.worker, actor, seconds)
        ]

    def adapt_timeout(self, job_round: int, job_seconds: float) -> None:
        """Suits the limit on silence to how far the running job has come."""
        self._job = job_round, job_seconds

    def ping_now(self) -> None:
        """Pings without waiting for the interval, as when a call to a worker has just failed."""
        self._ping_now.set()

    @contextlib.contextmanager
    def listening(self, on_change: Callable[[], None]) -> Iterator[None]:
        """Calls `on_change` after each change of `live_nodes`, and pings often, until the block ends."""
        self._listeners.append(on_change)
        self.ping_now()
        try:
            yield
        finally:
            self._listeners.remove(on_change)
            self._job = (0, 0.0)

    def close(self) -> None:
        """Ends its threads, and closes its source of members."""
        self._closed = True
        self._membership.close()
        self._members_changed.set()

    def _on_members(self) -> None:
        if self._membership:
            self._members_changed.set()
            self._publish()

    def _publish(self) -> None:
        with self._lock:
            live_nodes = {
                name: LiveNode(member, self._actors.get(member.worker))
                for name, member in self._membership.members().items()
                if (name, member.incarnation) not in self._silent
            }
            if live_nodes == self._live_nodes:
                return
            self._live_nodes = live_nodes
        for listener in list(self._listeners):
            listener()

    def _find_actors(self) -> None:
        """On a thread of its own, since Ray blocks while its head is away."""
        workers = self._find_workers(self._membership)
        while not self._closed:
            self._members_changed.wait(_IDLE_INTERVAL_SECONDS)
            self._members_changed.clear()
            try:
                actors = {member.worker: actor for member, actor in workers.current().values()}
                for name in actors.keys() - self._actors.keys():
                    knock(actors[name])  # Opens the connection ahead of any job.
            except Exception:
                log.exception("cannot find the workers")
                continue
            self._actors = actors
            self._publish()

    def _silence_seconds(self) -> float:
        limit, since = self._raised
        decayed = limit * 0.5 ** ((time.monotonic() - since) / _SILENCE_HALF_LIFE_SECONDS)
        return max(_usual_silence(*self._job, len(self._live_nodes)), decayed)

    def _ping(self, members: list[Member], extra_seconds: float = 0.0) -> set[tuple[str, int]]:
        """Those that did not answer."""
        answers = self.store.ping(
            [member.peer for member in members], self._silence_seconds() + extra_seconds
        )
        return {(m.name, m.incarnation) for m, answered in zip(members, answers, strict=True) if not answered}

    def _write_off(self, silent: set[tuple[str, int]]) -> None:
        if silent:
            log.warning("no answer from %s", " ".join(sorted(name for name, _ in silent)))
            with self._lock:
                self._silent = dict.fromkeys(silent, time.monotonic()) | self._silent
            self._publish()

    def _ping_the_answering(self) -> None:
        while not self._closed:
            members = [live.member for live in self._live_nodes.values()]
            started = time.monotonic()
            silent = self._ping(members)
            # If this process was paused, or is starved, the silence says nothing about the others.
            if time.monotonic() - started > 1.5 * self._silence_seconds() or 2 * len(silent) > len(members):
                silent = self._ping([m for m in members if (m.name, m.incarnation) in silent])
            missed = [m for m in members if (m.name, m.incarnation) in silent]
            excused = self.crowding.excused({m.peer: m.pid for m in missed})
            suspects = [m for m in missed if m.peer not in excused]
            doubted = _in_doubt(suspects, members)
            self._write_off({(m.name, m.incarnation) for m in suspects if m not in doubted})
            if doubted:
                self._write_off(self._ping(doubted, extra_seconds=_DOUBT_SECONDS))
            if 2 * len(self._live_nodes) >= len(self._membership.members()):
                self._cut_off_at = None
            elif self._cut_off_at is None:
                self._cut_off_at = started
            time.sleep(len(members) / _PINGS_PER_SECOND_MAX)
            self._ping_now.wait(_ping_interval(self._job[1] if self._listeners else None, len(members)))
            self._ping_now.clear()

    def _ping_the_silent(self) -> None:
        """Apart from the others, whose next ping would otherwise wait for these to time out."""
        while not self._closed:
            time.sleep(3 * _PING_INTERVAL_SECONDS)
            asked = set(self._silent)
            if asked:
                members = [m for m in self._membership.members().values() if (m.name, m.incarnation) in asked]
                cleared = asked - self._ping(members)
                if cleared & {(m.name, m.incarnation) for m in members}:
                    self._raised = min(2 * self._silence_seconds(), _SILENCE_SECONDS_MAX), time.monotonic()
                with self._lock:
                    self._silent = {key: since for key, since in self._silent.items() if key not in cleared}
                self._publish()
