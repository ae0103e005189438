"""Runs the passes of one verification on the nodes' workers, and goes round those that are dead, failing or stuck.

How long a share should take is not known beforehand. So a worker gets a small one, and another when that is done.
One that is late is never failed: it is also given to idle workers, and the first answer counts.
"""

from __future__ import annotations

import contextlib
import math
import pickle
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

import ray

from kestrel.cluster.actors import Workers
from kestrel.cluster.context import Context
from kestrel.cluster.verify.dealing import deal
from kestrel.cluster.verify.stored import ScratchLost, scan_on_node, unpacked
from kestrel.errors import DataLostError, NotFoundError, UnavailableError, WrongResultError
from kestrel.runtime.member import Member
from kestrel.verify.progress import TITLES, Show

#: A worker's even part of a pass is cut into about this many shares. More would end it more evenly, for more calls.
_SHARES_PER_WORKER = 3
#: The calls that end within this time are taken in together, since each look goes over all calls and pieces.
_LOOK_SECONDS = 0.2
#: But this share of the calls need not wait that long.
_LOOK_SHARE = 0.1
#: Ray copies an argument of more than this many bytes into its object store, once for each call that has it.
_INLINE_BYTES_MAX = 100_000
#: A share is late after this long, or after twice as long as any other of its pass has taken.
_LATE_SECONDS = 10
#: How often the work on one piece may fail.
_FAILURES_MAX = 6
#: A call whose thread uses less than this much of a core is not computing.
_COMPUTING_CORES = 0.002
_REMEDY = "see `kestrel status`; try again, or use --here"


@dataclass(frozen=True)
class _Call:
    """A share that a worker has been given: the places of some pieces in their pass."""

    member: Member
    actor: ray.actor.ActorHandle
    places: list[int]
    since: float


@dataclass
class _Pass:
    """One function, on its way over all the pieces."""

    function: Callable
    pieces: Sequence
    arguments: tuple | ray.ObjectRef
    late_seconds: float = _LATE_SECONDS
    calls: dict[ray.ObjectRef, _Call] = field(default_factory=dict)
    answers: dict[int, bytes] = field(default_factory=dict)
    failures: Counter[int] = field(default_factory=Counter)

    def younger_than(self, seconds: float) -> list[_Call]:
        """The calls that began less than `seconds` ago."""
        return [call for call in self.calls.values() if time.monotonic() - call.since < seconds]

    def without_call(self, seconds: float = math.inf) -> dict[int, object]:
        """By place, the pieces that have no answer, and no call that is younger than `seconds`."""
        covered = {
            place for call in self.younger_than(seconds) for place in call.places
        } | self.answers.keys()
        return {place: piece for place, piece in enumerate(self.pieces) if place not in covered}


class OnWorkers:
    """A `Spread` that gives each worker the files on its own disk, as long as that worker is well."""

    def __init__(self, context: Context, is_wanted: Callable[[], bool], show: Show):
        self._show = show
        self._context, self._is_wanted, self._workers = context, is_wanted, Workers(context.membership)
        #: How many errors each host has had a part in.
        self._strikes: Counter[str] = Counter()
        #: The workers that Ray has lost, which may still be listed as members.
        self._lost: set[str] = set()
        #: The calls that have not returned though their pass has ended, by worker.
        self._overdue: dict[str, ray.ObjectRef] = {}
        #: By worker, its last `call_meters`.
        self._meters: dict[str, tuple[float, int]] = {}

    def __call__(self, function: Callable, pieces: Sequence, *arguments) -> Iterator:
        """Yields `function(piece, *arguments)` for each piece in turn, or raises what that found wrong."""
        is_large = len(pickle.dumps(arguments)) > _INLINE_BYTES_MAX
        work = _Pass(function, pieces, ray.put(arguments) if is_large else arguments)
        try:
            self._run(work)
        finally:
            for reply, call in work.calls.items():
                self._overdue[call.member.worker] = reply
                ray.cancel(reply)  # In case it still waits behind a call that is stuck.
        for place in range(len(pieces)):
            if isinstance(answer := unpacked(work.answers.pop(place)), WrongResultError):
                raise answer
            yield answer

    def _run(self, work: _Pass) -> None:
        moved_at, has_hurried = time.monotonic(), False
        while len(work.answers) < len(work.pieces):
            if not self._is_wanted():
                raise UnavailableError("the client has gone")
            self._show(TITLES[work.function], len(work.answers), len(work.pieces))
            self._deal(work)
            if self._collect(work):
                moved_at, has_hurried = time.monotonic(), False
            elif (seconds := time.monotonic() - moved_at) > self._context.config.settings.stall_seconds:
                if not self._is_moving(work.calls.values(), seconds):
                    if has_hurried or not self._idle(work):
                        raise UnavailableError(
                            f"every worker that could verify the job is down or stuck; {_REMEDY}"
                        )
                    # The stuck shares may not count as late yet, and so have been offered to nobody else.
                    work.late_seconds, has_hurried = min(_LATE_SECONDS, seconds), True
                moved_at = time.monotonic()

    def _deal(self, work: _Pass) -> None:
        """Gives a share to each idle worker: of the pieces that nobody has, or else of those that are late."""
        fresh = work.without_call()
        if not (wanting := fresh or work.without_call(work.late_seconds)) or not (idle := self._idle(work)):
            return
        if not fresh:
            work.late_seconds *= 2  # The pass may only be long, and must not spread to every idle worker.
        workers = max(len(idle), len(self._context.membership.members()))
        rows_max = sum(piece.rows for piece in work.pieces) / workers / _SHARES_PER_WORKER
        busy = {call.member.name for call in work.younger_than(work.late_seconds)}
        shares = deal(wanting, idle, rows_max, busy if fresh else ())
        for node, share in shares.items():
            member, actor = idle[node]
            pieces = [work.pieces[place] for place in share]
            reply = actor.call.remote(scan_on_node, work.function, pieces, work.arguments)
            work.calls[reply] = _Call(member, actor, share, time.monotonic())

    def _idle(self, work: _Pass) -> dict[str, tuple[Member, ray.actor.ActorHandle]]:
        """The workers that have no call, on hosts that have no strike.

        Once all hosts have one, the least struck works alone, so that no link between hosts is needed.
        """
        self._overdue = {name: reply for name, reply in self._overdue.items() if not _has_returned(reply)}
        unfit = self._lost | self._overdue.keys()
        fit = {node: pair for node, pair in self._workers.current().items() if pair[0].worker not in unfit}
        known = sorted(
            {member.host for member, _ in fit.values()}, key=lambda host: (self._strikes[host], host)
        )
        hosts = {host for host in known if not self._strikes[host]} or known[:1]
        busy = {call.member.worker for call in work.calls.values()}
        return {
            node: pair for node, pair in fit.items() if pair[0].host in hosts and pair[0].worker not in busy
        }

    def _collect(self, work: _Pass) -> bool:
        """Waits briefly, and takes in the calls that have ended. Returns whether any piece was answered."""
        if not work.calls:
            time.sleep(0.2)
        enough, before = int(_LOOK_SHARE * len(work.calls)) + 1, len(work.answers)
        if done := ray.wait(list(work.calls), num_returns=enough, timeout=_LOOK_SECONDS)[0]:
            done = ray.wait(list(work.calls), num_returns=len(work.calls), timeout=0)[0]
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
                if not work.answers.keys() & call.places:
                    work.late_seconds = max(work.late_seconds, 2 * (time.monotonic() - call.since))
                work.answers = dict(zip(call.places, answers, strict=True)) | work.answers
        return len(work.answers) > before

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

    def _is_moving(self, calls: Iterable[_Call], seconds: float) -> bool:
        """Whether one of these calls has computed or read in the last `seconds`, or is asked for the first time."""
        asked = {call.member.worker: call.actor.call_meters.remote() for call in calls}
        ray.wait(list(asked.values()), num_returns=len(asked), timeout=_LATE_SECONDS)
        before, self._meters = self._meters, {}
        for name, reply in asked.items():
            with contextlib.suppress(ray.exceptions.RayError):
                self._meters[name] = ray.get(reply, timeout=0)
        least = _COMPUTING_CORES * seconds / self._context.config.oversubscription
        return any(
            name not in before or cpu_seconds - before[name][0] > least or reads != before[name][1]
            for name, (cpu_seconds, reads) in self._meters.items()
        )


def _has_returned(reply: ray.ObjectRef) -> bool:
    return bool(ray.wait([reply], timeout=0, fetch_local=False)[0])
