"""Runs the passes of one verification on the nodes' workers, and goes round those that are dead, failing or stuck.

How long a share should take is not known beforehand. So a worker gets a small one, and another when that is done.
One that is late is never failed: it is also given to idle workers, and the first answer counts.

Every pass ends with most workers waiting for a few. So several threads may each run a series of passes, and the workers
that one pass cannot use go to the next.
"""

from __future__ import annotations

import bisect
import contextlib
import enum
import math
import statistics
import threading
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import ray

from kestrel.cluster.actors import Workers
from kestrel.cluster.context import Context
from kestrel.cluster.jobs import staffing
from kestrel.cluster.verify.dealing import deal
from kestrel.cluster.verify.stored import ScratchLost, packed, scan_on_node, unpacked
from kestrel.core.units import format_count
from kestrel.errors import DataLostError, NotFoundError, UnavailableError, WrongResultError
from kestrel.runtime.failure_detector import LiveNode
from kestrel.runtime.member import Member
from kestrel.verify.folding import JOINS, Fold
from kestrel.verify.progress import LIGHT, TITLES, Show

#: A worker's even part of a pass is cut into about this many shares. More would end it more evenly, for more calls.
_SHARES_PER_WORKER = 3
#: But several pieces make one share only up to this many rows, since another pass may be waiting for the worker.
_SHARE_ROWS_MAX = 1 << 19
#: A share of a light pass may be this many even parts, since each call costs the verifier some milliseconds.
_LIGHT_SHARE_EVEN_PARTS = 1.25
#: A verification that takes longer than this tells how long each pass took.
_TIMED_SECONDS_MIN = 10
#: The calls that end within this time are taken in together, since each look goes over all calls and pieces.
_LOOK_SECONDS = 0.2
#: But this share of the calls need not wait that long.
_LOOK_SHARE = 0.1
#: Larger arguments go through Ray's object store, and so reach each node once, and not with each call.
_INLINE_BYTES_MAX = 16_000
#: A share is late after this long, or after twice as long as any other of its pass has taken.
_LATE_SECONDS = 10
#: How often the work on one piece may fail.
_FAILURES_MAX = 6
#: A call whose thread uses less than this much of a core is not computing.
_COMPUTING_CORES = 0.002
_REMEDY = "see `kestrel status`; try again, or use --here"


class Turn(enum.IntEnum):
    """How soon a pass gets workers, among those that are under way together."""

    FIRST = 0
    USUAL = 1
    LAST = 2


@dataclass(frozen=True)
class _Call:
    """A share that a worker has been given: the places of some pieces in their pass."""

    member: Member
    actor: ray.actor.ActorHandle
    places: list[int]
    since: float


class _Placed(NamedTuple):
    """What `deal` needs to know of a piece, worked out once."""

    rows: int
    nodes: Sequence[str]
    is_worth_fetching: bool


@dataclass(eq=False)
class _Pass:
    """One function, on its way over all the pieces."""

    function: Callable
    pieces: Sequence
    placed: Sequence[_Placed]
    arguments: bytes | ray.ObjectRef
    turn: Turn
    began: float
    #: For a function in `JOINS`. Its `answers` are then empty, and only show which pieces are done.
    fold: Fold | None = None
    late_seconds: float = _LATE_SECONDS
    calls: dict[ray.ObjectRef, _Call] = field(default_factory=dict)
    answers: dict[int, bytes] = field(default_factory=dict)
    failures: Counter[int] = field(default_factory=Counter)
    #: The seconds that each answered call took, and its node.
    durations: list[tuple[float, str]] = field(default_factory=list)
    #: By worker, its last `call_meters`.
    meters: dict[str, tuple[float, int]] = field(default_factory=dict)

    def take(self, places: list[int], answers: list[bytes]) -> None:
        """Takes in what a call has returned. Only the first answer for a piece counts."""
        if not self.fold:
            for place, answer in zip(places, answers, strict=True):
                self.answers.setdefault(place, answer)
        # A joined answer cannot be parted. If some of its pieces have been answered for, the others are dealt again.
        elif self.answers.keys().isdisjoint(places):
            self.fold.add(_or_raise(answers[0]))
            self.answers |= dict.fromkeys(places, b"")

    def younger_than(self, seconds: float) -> list[_Call]:
        """The calls that began less than `seconds` ago."""
        return [call for call in self.calls.values() if time.monotonic() - call.since < seconds]

    def without_call(self, seconds: float = math.inf) -> dict[int, _Placed]:
        """By place, the pieces that have no answer, and no call that is younger than `seconds`."""
        covered = {
            place for call in self.younger_than(seconds) for place in call.places
        } | self.answers.keys()
        return {place: piece for place, piece in enumerate(self.placed) if place not in covered}

    def timing(self, origin: float) -> str:
        """A line that says when it ran, in seconds since `origin`, and how long its calls took."""
        seconds, (longest, node) = [each for each, _ in self.durations], max(self.durations)
        return (
            f"verify {self.began - origin:6.1f} to {time.monotonic() - origin:6.1f} s  {TITLES[self.function]}: "
            f"{format_count(len(seconds), 'call')}, mean {statistics.fmean(seconds):.1f} s, longest {longest:.1f} on {node}"
        )


class OnWorkers:
    """A `Spread` that gives each worker the files on its own disk, as long as that worker is well."""

    def __init__(self, context: Context, is_wanted: Callable[[], bool], show: Show):
        self._show, self._began = show, time.monotonic()
        self._context, self._is_wanted, self._workers = context, is_wanted, Workers(context.membership)
        #: How many errors each host has had a part in.
        self._strikes: Counter[str] = Counter()
        #: The workers that Ray has lost, which may still be listed as members.
        self._lost: set[str] = set()
        #: The calls that have not returned though their pass has ended.
        self._overdue: dict[ray.ObjectRef, _Call] = {}
        #: The nodes that run a large cluster, this one among them. A share there would end last, and delay all dealing.
        self._spared = staffing.spared(
            context, [LiveNode(*pair) for pair in self._workers.current().values()]
        )
        #: The passes that are under way, by their turns.
        self._passes: list[_Pass] = []
        #: When a piece of any pass was last answered.
        self._answered_at = self._began
        #: Guards all of the above, and the passes' own state.
        self._lock = threading.Lock()
        self._timings: list[str] = []
        #: Set once the first pass has been offered to the workers.
        self.has_dealt = threading.Event()

    def __call__(self, function: Callable, pieces: Sequence, *arguments, turn: Turn = Turn.USUAL) -> Iterator:
        """Yields `function(piece, *arguments)` for each piece in turn, or raises what that found wrong.

        A worker that falls idle is offered to the passes in the order of their `turn`."""
        sent = packed(arguments)
        placed = [_Placed(piece.rows, piece.nodes, piece.is_worth_fetching) for piece in pieces]
        sent = ray.put(sent) if len(sent) > _INLINE_BYTES_MAX else sent
        fold = Fold(function, arguments) if function in JOINS and pieces else None
        work = _Pass(function, pieces, placed, sent, turn, time.monotonic(), fold)
        with self._lock:
            bisect.insort(self._passes, work, key=lambda each: each.turn)
        try:
            self._run(work)
        finally:
            with self._lock:
                self._passes.remove(work)
                self._overdue |= work.calls
            for reply in work.calls:
                ray.cancel(reply)  # In case it still waits behind a call that is stuck.
        if pieces:
            self._timings.append(work.timing(self._began))
        if fold:
            yield fold.joined()
        else:
            yield from (_or_raise(work.answers.pop(place)) for place in range(len(pieces)))

    def timings(self) -> list[str]:
        """A line for each pass that has ended, unless all were over too soon for anyone to wonder."""
        return self._timings if time.monotonic() - self._began > _TIMED_SECONDS_MIN else []

    def _run(self, work: _Pass) -> None:
        looked_at, hurried_at = work.began, -math.inf
        while len(work.answers) < len(work.pieces):
            if not self._is_wanted():
                raise UnavailableError("the client has gone")
            with self._lock:
                shown = min(self._passes, key=lambda each: each.turn != Turn.USUAL)
                self._show(TITLES[shown.function], len(shown.answers), len(shown.pieces))
                self._deal_all()
                replies = list(work.calls)
            self.has_dealt.set()
            done = _wait_briefly(replies)
            with self._lock:
                self._collect(work, done)
                seconds = time.monotonic() - max(looked_at, self._answered_at)
                if seconds > self._context.config.settings.stall_seconds:
                    if not self._is_moving(work, seconds):
                        if hurried_at > self._answered_at or not self._idle():
                            raise UnavailableError(
                                f"every worker that could verify the job is down or stuck; {_REMEDY}"
                            )
                        # The stuck shares may not count as late yet, and so have been offered to nobody else.
                        work.late_seconds, hurried_at = min(_LATE_SECONDS, seconds), time.monotonic()
                    looked_at = time.monotonic()

    def _calls(self) -> list[_Call]:
        return [call for work in self._passes for call in work.calls.values()]

    def _deal_all(self) -> None:
        idle = self._idle()
        for work in self._passes:
            for node in self._deal(work, idle) if idle else ():
                del idle[node]

    def _deal(self, work: _Pass, idle: dict[str, tuple[Member, ray.actor.ActorHandle]]) -> Collection[str]:
        """Gives shares to idle workers: of the pieces that nobody has, or else of those that are late. Returns their nodes."""
        fresh = work.without_call()
        if not (wanting := fresh or work.without_call(work.late_seconds)):
            return ()
        if not fresh:
            work.late_seconds *= 2  # The pass may only be long, and must not spread to every idle worker.
        workers = max(len(idle), len(self._context.membership.members()))
        even_rows = sum(piece.rows for piece in work.placed) / workers
        if work.function in LIGHT:
            rows_max = _LIGHT_SHARE_EVEN_PARTS * even_rows
        else:
            rows_max = min(even_rows / _SHARES_PER_WORKER, _SHARE_ROWS_MAX)
        late = time.monotonic() - work.late_seconds
        busy = {call.member.name for call in [*self._calls(), *self._overdue.values()] if call.since > late}
        shares = deal(wanting, idle, rows_max, busy if fresh else ())
        for node, share in shares.items():
            member, actor = idle[node]
            pieces = [work.pieces[place] for place in share]
            reply = actor.call.remote(scan_on_node, work.function, pieces, work.arguments)
            work.calls[reply] = _Call(member, actor, share, time.monotonic())
        return shares

    def _idle(self) -> dict[str, tuple[Member, ray.actor.ActorHandle]]:
        """The workers that have no call, on hosts that have no strike.

        Once all hosts have one, the least struck works alone, so that no link between hosts is needed.
        """
        self._overdue = {reply: call for reply, call in self._overdue.items() if not _has_returned(reply)}
        unfit = self._lost | {call.member.worker for call in self._overdue.values()}
        fit = {node: pair for node, pair in self._workers.current().items() if pair[0].worker not in unfit}
        fit = {node: pair for node, pair in fit.items() if node not in self._spared} or fit
        known = sorted(
            {member.host for member, _ in fit.values()}, key=lambda host: (self._strikes[host], host)
        )
        hosts = {host for host in known if not self._strikes[host]} or known[:1]
        busy = {call.member.worker for call in self._calls()}
        return {
            node: pair for node, pair in fit.items() if pair[0].host in hosts and pair[0].worker not in busy
        }

    def _collect(self, work: _Pass, done: list[ray.ObjectRef]) -> None:
        """Takes in the calls that are `done`, or else gives up on those whose workers have gone."""
        before = len(work.answers)
        members = self._context.membership.members()
        gone = [reply for reply, call in work.calls.items() if members.get(call.member.name) != call.member]
        for reply in done or gone:
            call = work.calls.pop(reply)
            try:
                answers = ray.get(reply, timeout=30 if done else 0)
            except ray.exceptions.RayTaskError as error:
                self._strike(call.member, error.cause)
                self._count_failure(work, call, error.cause)
            except ray.exceptions.RayError:
                self._lost.add(call.member.worker)
                self._count_failure(
                    work, call, UnavailableError(f"workers keep dying under the verification; {_REMEDY}")
                )
            else:
                seconds = time.monotonic() - call.since
                if not work.answers.keys() & call.places:
                    work.late_seconds = max(work.late_seconds, 2 * seconds)
                work.durations.append((seconds, call.member.name))
                work.take(call.places, answers)
        if len(work.answers) > before:
            self._answered_at = time.monotonic()

    def _strike(self, member: Member, error: Exception) -> None:
        """Blames the host where `error` arose, or raises it if the pass cannot go on anywhere."""
        if isinstance(error, DataLostError | NotFoundError):
            raise error
        self._strikes[member.host] += 1
        if isinstance(error, ScratchLost):  # The reader, the holder or the link between them is at fault.
            if holder := self._context.membership.members().get(error.holder):
                self._strikes[holder.host] += 1
            raise error

    @staticmethod
    def _count_failure(work: _Pass, call: _Call, error: Exception) -> None:
        work.failures.update(places := [place for place in call.places if place not in work.answers])
        if any(work.failures[place] >= _FAILURES_MAX for place in places):
            raise error

    def _is_moving(self, work: _Pass, seconds: float) -> bool:
        """Whether a call of any pass has computed or read in the last `seconds`, or is asked for the first time."""
        asked = {call.member.worker: call.actor.call_meters.remote() for call in self._calls()}
        ray.wait(list(asked.values()), num_returns=len(asked), timeout=_LATE_SECONDS)
        before, work.meters = work.meters, {}
        for name, reply in asked.items():
            with contextlib.suppress(ray.exceptions.RayError):
                work.meters[name] = ray.get(reply, timeout=0)
        least = _COMPUTING_CORES * seconds / self._context.config.oversubscription
        return any(
            name not in before or cpu_seconds - before[name][0] > least or reads != before[name][1]
            for name, (cpu_seconds, reads) in work.meters.items()
        )


def _or_raise(answer: bytes) -> object:
    if isinstance(found := unpacked(answer), WrongResultError):
        raise found
    return found


def _wait_briefly(replies: list[ray.ObjectRef]) -> list[ray.ObjectRef]:
    """Those of the calls that have ended, now or within a moment."""
    if not replies:
        time.sleep(_LOOK_SECONDS)
        return []
    ray.wait(replies, num_returns=int(_LOOK_SHARE * len(replies)) + 1, timeout=_LOOK_SECONDS)
    return ray.wait(replies, num_returns=len(replies), timeout=0)[0]


def _has_returned(reply: ray.ObjectRef) -> bool:
    return bool(ray.wait([reply], timeout=0, fetch_local=False)[0])
