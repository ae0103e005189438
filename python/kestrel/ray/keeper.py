"""The keeper: a small actor on the driver's node that owns a job's workers, so that they outlive a driver that is killed.

It waits a while for the next driver of the same job, and then ends, and Ray ends the workers with it. It also holds all
that their files mean nothing without: the spec with its pace, and the digests of the rows that were read. The workers
cannot outlive it, so their files are never found without those. See journal/designs/resumed-ray-jobs.md.
"""

from __future__ import annotations

import asyncio
import contextlib
import secrets
import time
from collections.abc import Iterator
from typing import Any, NamedTuple

import ray
from ray.exceptions import ActorUnschedulableError, RayActorError, RayError
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from kestrel.errors import UnavailableError
from kestrel.ray.head import Head

_NAMESPACE = "kestrel-keepers"
_HEAD_CHECK_SECONDS = 1.0
#: How long a driver waits to hear that the one before it is dead. Ray was measured to take 2 s to say so.
_NEWS_SECONDS = 5.0
#: A keeper answers its open calls before it ends, since Ray prints a warning in the driver for each that fails.
_LAST_REPLIES_SECONDS = 1.0
#: A new keeper waits at least this long for the driver that made it, and a driver for its keeper.
_FIRST_CALL_SECONDS = 60.0


class Estate(NamedTuple):
    """What the earlier drivers of a job have left."""

    #: All that they asked the keeper to remember.
    notes: dict[str, Any]
    #: Every worker that they hired, by name, alive or not.
    workers: dict[str, Any]
    #: Each shard with a digest that it had for some task.
    loaded: set[tuple[int, int]]
    #: The job's age.
    seconds: float


def new_worker(options: dict[str, Any]) -> Any:
    """Asks Ray for a worker that belongs to this process. The import is late, so that a keeper answers sooner."""
    from kestrel.ray.actor import JobWorker

    actor_class: Any = JobWorker
    return actor_class.options(**options).remote()


class JobKeeper:
    """The actor. Ray may deliver a call twice, so each is safe to repeat."""

    def __init__(self, maker: str, wait_seconds: float) -> None:
        """It belongs to its maker from the start, since a rival can find its name and call first."""
        self._wait_seconds, self._estate = wait_seconds, Estate({}, {}, set(), 0.0)
        self._driver: str | None = maker
        self._zero: float | None = None
        self._ended = asyncio.Event()
        self._vigil = asyncio.ensure_future(self._end_after(max(wait_seconds, _FIRST_CALL_SECONDS)))

    async def until_ended(self) -> None:
        """The result of this call belongs to its caller, so a wait for it fails when Ray finds that one dead."""
        await self._ended.wait()

    async def take(self, driver: str, life: list[Any], seconds: float) -> Estate | None:
        """Gives the job to this driver, unless it has another. `life` holds the driver's call of `until_ended`."""
        deadline = time.monotonic() + _NEWS_SECONDS
        while self._driver not in (None, driver) and time.monotonic() < deadline:
            await asyncio.sleep(0.05)
        if self._driver in (None, driver):
            self._vigil.cancel()
            self._driver, self._vigil = driver, asyncio.ensure_future(self._outlive(life[0]))
        self._zero = self._zero or time.monotonic() - seconds
        return (
            self._estate._replace(seconds=time.monotonic() - self._zero) if self._driver == driver else None
        )

    async def hire(self, names: list[str], options: dict[str, Any]) -> list[Any]:
        """The workers of these names, which are made if there are none."""
        workers = self._estate.workers
        workers.update({name: new_worker(options) for name in names if name not in workers})
        return [workers[name] for name in names]

    async def remember(self, driver: str, notes: dict[str, Any]) -> bool:
        """Returns false to a driver that Ray took for dead."""
        if driver == self._driver:
            self._estate.notes.update(notes)
        return driver == self._driver

    async def needs(self) -> tuple[dict[str, int], bool]:
        """What the job's workers reserve together, and whether its driver is waiting for them."""
        return self._estate.notes.get("needs", {}), self._estate.notes.get("is_waiting", False)

    async def note_loaded(self, shard: int, digest: int) -> None:
        """A worker calls this before it uses the shard."""
        self._estate.loaded.add((shard, digest))

    async def loaded(self) -> set[tuple[int, int]]:
        """All that has been noted so."""
        return self._estate.loaded

    async def end(self, driver: str | None) -> None:
        """Ends the keeper and its workers, unless they have another driver."""
        if self._driver in (None, driver):
            self._driver = "nobody"
            self._ended.set()
            self._vigil.cancel()
            myself = ray.get_runtime_context().current_actor
            asyncio.get_running_loop().call_later(_LAST_REPLIES_SECONDS, ray.kill, myself)

    async def _outlive(self, life: Any) -> None:
        with contextlib.suppress(RayError):
            await life
        self._driver = None
        await self._end_after(self._wait_seconds)

    async def _end_after(self, seconds: float) -> None:
        await asyncio.sleep(seconds)
        await self.end(self._driver)


class Keeper:
    """A driver's side of its keeper. If that actor dies, so do its workers, and the driver hires their successors itself."""

    def __init__(
        self, head: Head, output_key: str, job_key: str, wait_seconds: float, seconds: float
    ) -> None:
        """Takes over a keeper that waits under both keys, or else makes one. `seconds` is this driver's age."""
        self._head, self._output_key, self._id = head, output_key, secrets.token_hex(8)
        self.estate = Estate({}, {}, set(), seconds)
        self._wait_seconds, self._is_given_up = wait_seconds, False
        for self.actor in head.ask(lambda: list(_keepers(f"{output_key}-{job_key}-"))):
            if self._take(seconds):
                return
        # Under a soft affinity, Ray puts an actor that asks for no resources on a random node.
        here = NodeAffinitySchedulingStrategy(ray.get_runtime_context().get_node_id(), soft=False)
        self.actor = head.ask(
            lambda: (
                ray.remote(JobKeeper)
                .options(
                    name=f"{output_key}-{job_key}-{self._id}",
                    namespace=_NAMESPACE,
                    lifetime="detached",
                    num_cpus=0,
                    max_task_retries=-1,
                    scheduling_strategy=here,
                    enable_task_events=False,
                )
                .remote(self._id, wait_seconds)
            )
        )
        self._take(seconds)

    def hire(self, names: list[str], options: dict[str, Any]) -> list[Any]:
        """Asks Ray for these workers."""
        return self._await(self.actor.hire.remote(names, options)) or [new_worker(options) for _ in names]

    def remember(self, **notes: Any) -> None:
        """Returns once no later driver can get the workers without these notes."""
        if self._await(self.actor.remember.remote(self._id, notes)) is False:
            raise UnavailableError(
                "Ray took this driver for dead, and its workers are no longer its own; run it again"
            )

    def mention(self, **notes: Any) -> None:
        """The same without the wait, for notes that no answer depends on."""
        self.actor.remember.remote(self._id, notes)

    def loaded(self) -> set[tuple[int, int]]:
        """Each shard with a digest that it has had for some task, under any driver."""
        return self._await(self.actor.loaded.remote()) or set()

    def close(self) -> None:
        """Ends the keeper, and any others that wait to write the same output."""
        with contextlib.suppress(UnavailableError):
            self._head.require()
            if self._is_given_up:
                self._head.ask(lambda: ray.kill(self.actor))
            for actor in self._head.ask(lambda: list(_keepers(self._output_key))):
                ray.wait([actor.end.remote(self._id)], timeout=_HEAD_CHECK_SECONDS)

    def _take(self, seconds: float) -> bool:
        self._life = self.actor.until_ended.remote()
        estate = self._await(self.actor.take.remote(self._id, [self._life], seconds))
        self.estate = estate or self.estate
        return estate is not None

    def _await(self, call: Any) -> Any:
        """None if the keeper has died, or if its node takes no new actor. Ray's calls never return without its head."""
        waited = 0.0  # Counted by turns, since a pause of this process is no silence of the keeper's.
        while not ray.wait([call], timeout=_HEAD_CHECK_SECONDS)[0]:
            self._head.require()
            waited += _HEAD_CHECK_SECONDS
            if self._is_given_up or waited > max(self._wait_seconds, _FIRST_CALL_SECONDS):
                self._is_given_up = True
                raise UnavailableError(
                    "the actor that keeps this job's workers does not answer; run the job again"
                )
        try:
            return ray.get(call)
        except (RayActorError, ActorUnschedulableError):
            return None


def end_all_that_wait() -> None:
    """Ends the workers of every job that has no driver, since a job that has one needs their room."""
    for actor in _keepers(""):
        actor.end.remote(None)


def are_jobs_too_many(is_overdue: bool) -> bool:
    """Whether several jobs of Kestrel's ask for more than this Ray has, so that they cannot all have their workers.

    Nothing shows how much other work holds for good. So for a job that `is_overdue`, any other that waits
    is one too many. One that runs will end without the CPUs that this one holds.
    """
    jobs = []
    for actor in _keepers(""):
        with contextlib.suppress(RayError, AttributeError):  # It is silent, or of another release.
            jobs.append(ray.get(actor.needs.remote(), timeout=_HEAD_CHECK_SECONDS))
    whole = ray.cluster_resources()
    lacking = (sum(need.get(kind, 0) for need, _ in jobs) > whole.get(kind, 0) for kind in ("CPU", "memory"))
    return (len(jobs) > 1 and any(lacking)) or (is_overdue and sum(waits for _, waits in jobs) > 1)


def _keepers(prefix: str) -> Iterator[Any]:
    listed: list[Any] = ray.util.list_named_actors(all_namespaces=True)
    for each in listed:
        if each["namespace"] == _NAMESPACE and each["name"].startswith(prefix):
            with contextlib.suppress(ValueError):  # It has just ended.
                yield ray.get_actor(each["name"], _NAMESPACE)
