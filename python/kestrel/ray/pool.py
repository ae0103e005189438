"""A job's workers: how many to ask Ray for, starting them, and replacing those that die."""

from __future__ import annotations

import itertools
import logging
import math
import queue
import random
import statistics
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import ray
from ray.actor import ActorHandle
from ray.exceptions import ActorUnavailableError

from kestrel.core import units
from kestrel.core.background import keep_running
from kestrel.errors import InputError, KestrelError, UnavailableError
from kestrel.ray import notices
from kestrel.ray.actor import WorkerConfig
from kestrel.ray.head import Head
from kestrel.ray.keeper import Keeper, are_jobs_too_many, end_all_that_wait
from kestrel.runtime.local import MEMORY_MIN
from kestrel.runtime.member import Member

log = logging.getLogger(__name__)

#: Wider workers make for fewer regions, and so copy less; narrower ones lose less work when one dies.
_THREADS_MAX = 4
#: For a cluster that has no worker node yet, to be told to its autoscaler.
_MEMORY_PER_THREAD = 2 << 30
#: By default a worker is started only for this many points, which take about as long to search as it takes to start.
_POINTS_PER_THREAD_MIN = 50_000
#: An autoscaler is asked for a CPU for this many points. They take it about as long to search as a node takes to start.
_POINTS_PER_THREAD_WANTED = 1_000_000
_WORKERS_WANTED_MAX = 1000
#: How long to wait for the next worker once some are up, if the user asked for no number. They may join later.
_STRAGGLER_SECONDS = 20.0
#: A worker that has found a node is up within this long. After that, jobs that have no driver must make room.
_START_SECONDS = 8.0
#: The pause before replacing a worker that never came up, since its node may fail the next one too.
_RETRY_SECONDS = 2.0
#: How long a worker that is out of reach, but not known to be dead, may take to come back with its files.
ABSENCE_SECONDS_MAX = 20.0
_CALL_AGAIN_SECONDS = 0.2


class Shape(NamedTuple):
    """How many workers a job has, and what each reserves."""

    workers: int
    threads: int
    memory: int
    #: How many more are asked for, though the cluster has no room for them, and not waited for.
    extra: int = 0

    def __str__(self) -> str:
        each = f"{units.format_count(self.threads, 'CPU')} and {units.format_bytes(self.memory)}"
        more = f", and {self.extra:,} more if it can grow" if self.extra else ""
        return f"{units.format_count(self.workers, 'worker')} of {each}{more}"


@dataclass(frozen=True)
class Resources:
    """What the user asks of Ray. What is None is chosen to suit the cluster."""

    workers: int | None = None
    threads: int | None = None
    memory: int | None = None
    #: How long the job may be without the workers that it needs, at its start or later, or without
    #: a finished upload while it stores its result. It also bounds the wait for the head, and for a stuck task.
    wait_seconds: float = 300.0
    scratch: str | None = None

    def __post_init__(self):
        for name in ("workers", "threads"):
            if getattr(self, name) is not None and getattr(self, name) < 1:
                raise InputError(f"{name} is {getattr(self, name)}: choose 1 or more, or leave it out")
        if self.memory is not None and self.memory < MEMORY_MIN:
            given, least = map(units.format_bytes, (self.memory, MEMORY_MIN))
            raise InputError(f"memory is {given}: allow {least} or more")

    def shape(self, points: int) -> Shape:
        """By default, as many workers as fit in what is free now, each small enough for any node.

        If the job needs more, it asks for those too, which makes an autoscaler add nodes.
        """
        offers = (node["Resources"] for node in ray.nodes() if node["Alive"])
        nodes = [(offer["CPU"], offer.get("memory", 0)) for offer in offers if offer.get("CPU", 0) >= 1]
        narrowest = int(min((cpus for cpus, _ in nodes), default=1))
        threads = self.threads or max(range(1, _THREADS_MAX + 1), key=lambda n: (narrowest // n * n, n))
        per_thread = min((memory // cpus for cpus, memory in nodes), default=_MEMORY_PER_THREAD)
        memory = self.memory or max(MEMORY_MIN, int(per_thread) * threads)
        free = ray.available_resources()
        room = sum(min(cpus // threads, node_memory // memory) for cpus, node_memory in nodes)
        vacancies = min(free.get("CPU", 0) // threads, free.get("memory", 0) // memory)
        # If another job has everything, this one will have the cluster's room when its turn comes.
        fitting = min(room, vacancies or room, math.ceil(points / _POINTS_PER_THREAD_MIN / threads))
        wanted = min(math.ceil(points / _POINTS_PER_THREAD_WANTED / threads), _WORKERS_WANTED_MAX)
        if self.workers or not fitting:
            return Shape(self.workers or wanted, threads, memory)
        return Shape(int(fitting), threads, memory, extra=max(0, wanted - int(fitting)))


class Pool:
    """Keeps the shape's actors asked for. It is the failure detector's source of members and of actors."""

    def __init__(self, config: WorkerConfig, shape: Shape, head: Head, keeper: Keeper):
        self._config, self._shape, self._head, self._keeper = ray.put(config), shape, head, keeper
        inherited = keeper.estate.workers
        self._names = map(worker_name, itertools.count(len(inherited)))
        #: Every actor that has been asked for and has not died, whether or not it has found a node.
        self._actors: dict[str, ActorHandle] = {}
        self._members: dict[str, Member] = {}
        self._disks_free: dict[str, int] = {}
        #: The members to which Ray has lost its connection, each with the time at which it is given up.
        self._unreachable: dict[str, float] = {}
        #: Why a worker could not start, if the others are likely to fare no better.
        self._refusal: KestrelError | None = None
        self._on_change: Callable[[], None] = lambda: None
        #: Work for the pool's own thread, since Ray's callbacks must not call Ray. None ends it.
        self._inbox: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._serve, name="pool", daemon=True)
        self._is_closed = False
        for name, actor in inherited.items():
            self._inbox.put(partial(self._start, name, actor))
        self._inbox.put(self._launch)
        self._thread.start()
        self._closing = threading.Event()
        keep_running(
            "notices", partial(self._inbox.put, self._read_notices), self._closing, notices.POLL_SECONDS
        )

    def members(self) -> dict[str, Member]:
        """The workers that are up. The dictionary is replaced at each change, never altered."""
        return self._members

    def current(self) -> dict[str, tuple[Member, ActorHandle]]:
        """Those of them that Ray can reach, each with its actor."""
        members, actors = self._members, self._actors.copy()
        reached = actors.keys() - self._unreachable.copy()
        return {name: (member, actors[name]) for name, member in members.items() if name in reached}

    def watch(self, on_change: Callable[[], None]) -> Pool:
        """Has `on_change` called, from another thread, after each change of `members`."""
        self._on_change = on_change
        return self

    def disk_bytes(self) -> int:
        """A typical worker's share of its node's free space. One full disk must not get the job refused."""
        members = self._members.values()
        hosts = [member.host for member in members]
        return statistics.median_high(
            [self._disks_free[each.name] // hosts.count(each.host) for each in members] or [0]
        )

    def wait_for_workers(self, resources: Resources, is_needless: Callable[[], bool]) -> None:
        """Waits for the workers, which an autoscaler may have to find nodes for, or until `is_needless`."""
        deadline, asked_at = time.monotonic() + resources.wait_seconds, time.monotonic()
        limit, count, yields_at, patience = deadline, 0, math.inf, _START_SECONDS
        workers, threads, memory, _ = self._shape
        self._keeper.mention(needs={"CPU": workers * threads, "memory": workers * memory}, is_waiting=True)
        patient_until = asked_at + min(_START_SECONDS, resources.wait_seconds / 2)
        while len(self._members) < self._shape.workers:
            now = time.monotonic()
            self._head.require()
            if self._refusal:
                raise self._refusal
            if self._members and not resources.workers:
                if len(self._members) > count:
                    deadline, count = min(limit, now + _STRAGGLER_SECONDS), len(self._members)
                if now > deadline:
                    return
            elif now > deadline:
                raise UnavailableError(self._shortage(resources.wait_seconds))
            elif len(self._members) != count:
                # At random, so that of two jobs that each hold a part, one is the first.
                count, yields_at = len(self._members), now + patience * random.uniform(1, 2)
            if now > asked_at + _RETRY_SECONDS:
                asked_at = now
                if is_needless():
                    return
                if now > patient_until and self._head.ask(self._lacks_room):
                    self._head.ask(end_all_that_wait)
                    if now > yields_at and self._may_hold_up_another(
                        limit - now < resources.wait_seconds / 2
                    ):
                        # Twice as long the next time, in case its workers were merely slow to start.
                        yields_at, patience = math.inf, 2 * patience
                        self._inbox.put(self._give_way)
            time.sleep(0.02)

    def dismiss(self, names: Iterable[str]) -> None:
        """Ends these workers, so that Ray can finish draining their nodes, or others can take their places."""
        for actor in filter(None, map(self._actors.get, names)):
            self._inbox.put(partial(ray.kill, actor))

    def close(self) -> None:
        """Gives every worker's CPUs and memory back to Ray."""
        if not self._is_closed:
            self._is_closed = True
            self._closing.set()
            self._inbox.put(None)
            # Ray's calls never return without its head, and its workers then end by themselves.
            while self._thread.is_alive() and not self._head.is_lost:
                self._thread.join(_RETRY_SECONDS)

    def _lacks_room(self) -> bool:
        """Whether some worker that is awaited may have found no node."""
        free, shape = ray.available_resources(), self._shape
        room = min(free.get("CPU", 0) // shape.threads, free.get("memory", 0) // shape.memory)
        return room < shape.workers - len(self._members)

    def _may_hold_up_another(self, is_overdue: bool) -> bool:
        """Whether it has idle workers without files, and may be waiting for a job that waits for those."""
        has_idle_workers = bool(self._members) and not self._keeper.estate.notes.get("setup")
        return has_idle_workers and self._head.ask(partial(are_jobs_too_many, is_overdue))

    def _give_way(self) -> None:
        """Gives all back, and asks again behind the others."""
        actors, self._actors, self._members = self._actors, {}, {}
        for actor in actors.values():
            ray.kill(actor)
        self._later(_RETRY_SECONDS, self._launch)

    def _shortage(self, seconds: float) -> str:
        whole = self._head.ask(ray.cluster_resources)
        return (
            f"too few CPUs or too little memory: after {seconds:.0f} s Ray has started {len(self._members)} of "
            f"{self._shape}, and has {whole.get('CPU', 0):.0f} CPUs and "
            f"{units.format_bytes(int(whole.get('memory', 0)))} in all; add nodes, ask for less, or raise --wait"
        )

    def _serve(self) -> None:
        while (work := self._inbox.get()) and not self._is_closed:
            try:
                work()
            except Exception:
                log.exception("cannot manage the workers")
        if not self._head.is_lost:
            for actor in self._actors.values():
                ray.kill(actor)

    def _when_done(self, call: ray.ObjectRef, handle: Callable[[str, Future], None], name: str) -> None:
        call.future().add_done_callback(lambda reply: self._inbox.put(lambda: handle(name, reply)))

    def _later(self, seconds: float, work: Callable[[], None]) -> None:
        timer = threading.Timer(seconds, self._inbox.put, [work])
        timer.daemon = True
        timer.start()

    def _launch(self) -> None:
        """Asks for as many as are missing. One whose node has notice counts as gone."""
        shape, leaving = self._shape, sum(member.notice_seconds > 0 for member in self._members.values())
        options = {"num_cpus": shape.threads, "memory": shape.memory, "scheduling_strategy": "SPREAD"}
        missing = shape.workers + shape.extra + leaving - len(self._actors)
        if names := list(itertools.islice(self._names, max(0, missing))):
            for name, actor in zip(names, self._keeper.hire(names, options), strict=True):
                self._start(name, actor)

    def _start(self, name: str, actor: ActorHandle) -> None:
        self._actors[name] = actor
        self._when_done(actor.start.remote(name, self._config), self._on_start, name)

    def _on_start(self, name: str, reply: Future) -> None:
        if name not in self._actors:
            return
        if error := reply.exception():
            log.warning("%s did not start: %s", name, error)
            self._refusal = _refusal(error) or self._refusal
            ray.kill(self._actors.pop(name))
            self._later(_RETRY_SECONDS, self._launch)
            return
        place = reply.result()
        self._disks_free[name] = place.pop("disk_free_bytes")
        sizes = {"cores": self._shape.threads, "memory": self._shape.memory}
        # A name is never used twice, so each has one incarnation.
        member = Member(
            name, **place, **sizes, config="", incarnation=1, worker=name, worker_pid=place["pid"]
        )
        self._members = self._members | {name: member}
        self._watch(name)

    def _watch(self, name: str) -> None:
        self._unreachable.pop(name, None)
        self._on_change()
        self._when_done(self._actors[name].live.remote(), self._on_news, name)

    def _on_news(self, name: str, reply: Future) -> None:
        """A broken connection is no death, so the worker is called until it answers, Ray knows more, or its time is up."""

        def call_again() -> None:
            if name in self._members:
                self._when_done(self._actors[name].meters.remote(), self._on_news, name)

        def give_up() -> None:
            if self._unreachable.get(name, math.inf) <= time.monotonic():
                self._lose(name, error)

        if name not in self._members:
            return
        if not (error := reply.exception()):
            self._watch(name)
        elif isinstance(error, ActorUnavailableError):
            if name not in self._unreachable:
                self._unreachable[name] = time.monotonic() + ABSENCE_SECONDS_MAX
                self._later(ABSENCE_SECONDS_MAX, give_up)
                self._on_change()
            self._later(_CALL_AGAIN_SECONDS, call_again)
        else:
            self._lose(name, error)

    def _lose(self, name: str, error: BaseException | None) -> None:
        if not (is_replaced := self._members[name].notice_seconds > 0):
            log.warning("%s was lost: %s", name, error)
        self._members = {other: member for other, member in self._members.items() if other != name}
        # An actor that Ray merely cannot reach must not keep its reservation.
        ray.kill(self._actors.pop(name))
        self._unreachable.pop(name, None)
        self._on_change()
        if not is_replaced:
            self._launch()

    def _read_notices(self) -> None:
        """A worker's replacement is asked for at once, so that it may be there in time to take over."""
        seconds_left = notices.draining_hosts()
        for name, member in self._members.items():
            if member.host in seconds_left and not member.notice_seconds:
                self._members = self._members | {
                    name: member._replace(notice_seconds=seconds_left[member.host])
                }
                self._on_change()
                self._launch()


def worker_name(number: int) -> str:
    """Workers are numbered in the order in which they are asked for."""
    return f"worker{number}"


def _refusal(error: BaseException) -> KestrelError | None:
    """What to tell the user of a worker that did not start, unless it merely died."""
    cause = getattr(error, "cause", None)
    if isinstance(cause, KestrelError):
        return type(cause)(f"a worker cannot start: {cause}")
    if isinstance(cause, OSError):
        return UnavailableError(
            f"a worker cannot start: {cause}; check its node, or choose another --scratch"
        )
    if missing := [
        line for line in str(error).splitlines() if "No module named" in line or "ImportError" in line
    ]:
        return UnavailableError(
            f"a worker cannot import Kestrel ({missing[-1].strip()}); install kestrel-knn on every node of the "
            "Ray cluster, or name it in the job's runtime environment"
        )
    return None
