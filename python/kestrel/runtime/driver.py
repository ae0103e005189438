"""Connects a job's schedule to the world: its actions become calls to Ray and to the stores, and their
answers become its events. Every decision is the schedule's (`crates/scheduler/src`)."""

from __future__ import annotations

import contextlib
import itertools
import json
import logging
import math
import queue
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from functools import partial
from typing import NamedTuple

from ray.exceptions import ActorDiedError

from kestrel import _native
from kestrel.errors import JobFailedError
from kestrel.runtime import introductions
from kestrel.runtime.failure_detector import FailureDetector, LiveNode
from kestrel.runtime.member import RECEIPT_PREFIX, Member
from kestrel.runtime.poll_turns import PollTurns

log = logging.getLogger(__name__)

#: Of a node's memory, what is left for tasks beside Python, Ray and the store.
_TASK_MEMORY_SHARE = 0.8
#: But a small worker keeps this much for itself: 80 MiB when idle, 20 for a task's threads and free pages, and a margin.
_WORKER_OWN_BYTES = 128 << 20
#: A worker that has less than this beside its own runs only jobs that insist.
_TASK_BYTES_MIN = 16 << 20
#: A turn numbers its attempts from its etcd revision times this, so no two turns share a number.
ATTEMPTS_PER_TURN = 10**7
_TICK_SECONDS = 0.05
#: From this many workers, events wait for the next tick. A step takes milliseconds however few they are.
_WORKERS_FOR_TICKS_ONLY = 64
_POLL_SECONDS = 0.5
#: A poll costs as much as sending a task. Among 400 machines, 200 a second took about half of the coordinator's one core.
_POLLS_PER_SECOND_MAX = 100
_STORE_CALLS_MAX = 128
_INHERIT_SECONDS = 5.0
_HAND_OVER_SECONDS = 2.0
#: A disk with a job's results to flush may be busy for long. The schedule copies elsewhere meanwhile.
_OPERATION_SECONDS = 600.0
_INTERIM_PREFIX = "interim-"
#: A notice takes a moment to get here, and so does the answer on its way back.
_NOTICE_DELAY_SECONDS = 1.0


class Excluded(NamedTuple):
    """The nodes that are to get no tasks, and those that are to get no files. All may still be read."""

    tasks: set[str]
    files: set[str]


def describe_hosts(nodes: Collection[Member]) -> dict:
    """The fields of a job's spec that say how its nodes are spread over hosts and racks."""
    hosts, racks = Counter(node.host for node in nodes), Counter(node.rack for node in nodes if node.rack)
    fields = {"hosts": len(hosts), "host_workers_max": max(hosts.values(), default=0)}
    return fields | ({"rack_workers_max": max(racks.values())} if len(racks) > 1 else {})


def memory_for_tasks(memory: int) -> int:
    """How many of a worker's bytes its tasks may have."""
    beside_its_own = max(memory - _WORKER_OWN_BYTES, _TASK_BYTES_MIN)
    return min(int(memory * _TASK_MEMORY_SHARE), beside_its_own)


def require_memory_to_plan(spec: dict, memory: int) -> None:
    """Refuses a job whose smallest sample would not fit in a worker of this memory, and names one that will do."""

    def will_do(memory: int) -> bool:
        sized = spec | {"worker_memory_bytes": memory_for_tasks(memory)}
        return memory >= _WORKER_OWN_BYTES + _TASK_BYTES_MIN and _native.can_plan(json.dumps(sized))

    if spec.get("insist") or will_do(memory):
        return
    # The sample is bounded, so this ends.
    needed = next(mib for mib in itertools.count(memory >> 20) if will_do(mib << 20))
    raise JobFailedError(
        f"to plan for {spec['points']} vectors of {spec['dim']} dimensions, each worker needs {needed} MiB of memory "
        f"or more, but one has {memory >> 20} MiB. To run it anyway, pass --insist"
    )


class Driver:
    """Drives one schedule, on the thread that iterates over `steps`.

    `record` is given the job's spec when the schedule adds to it. It returns true once every later schedule of the
    job is sure to be set up with that spec, and false if this one's turn is over.
    """

    def __init__(
        self,
        detector: FailureDetector,
        setup: dict,
        seconds_before: float,
        excluded: Excluded,
        record: Callable[[dict], bool],
    ) -> None:
        self._spec, self._record = setup["spec"], record
        self._detector, self._folder, self.excluded = detector, setup["folder"], excluded
        self._store = detector.store.impatient(timeout=_OPERATION_SECONDS)
        self._zero = time.monotonic() - seconds_before
        poll_seconds = max(_POLL_SECONDS, setup["spec"]["workers"] / _POLLS_PER_SECOND_MAX)
        try:
            _native.failpoint("job.judge_speed")
        except OSError:
            setup = setup | {"ignores_speed": True}
        detector.crowding.is_everywhere = setup.get("ignores_speed", False)
        self.schedule = _native.Schedule(json.dumps(setup | {"poll_seconds": poll_seconds}), seconds_before)
        #: Events as JSON. None only wakes the loop.
        self._events: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self._pool = ThreadPoolExecutor(_STORE_CALLS_MAX, "store call")
        self._live_nodes: dict[str, LiveNode] = {}
        #: By name and incarnation, the nodes whose files the schedule has been told of, or that began with none.
        self._listed: set[tuple[str, int]] | None = None
        #: The actor of each attempt in flight.
        self._actors: dict[int, object] = {}
        #: Those that an earlier coordinator began, and whose receipts are to be asked for at the next poll.
        self._adopted: dict[int, object] = {}
        #: By name and incarnation, when the nodes that have given notice will go.
        self._deadlines: dict[tuple[str, int], float] = {}
        self._should_introduce = not setup["plan_only"] and introductions.is_worthwhile(
            self._spec["workers"], self._spec["points"]
        )
        self._gathered_at = -math.inf
        self._verdicts: list[tuple[str, str, bool]] = []
        self._polls = PollTurns(self._spec["workers"], poll_seconds, self.now() + _POLL_SECONDS)
        #: The schedule's last action, if that was to commit or to fail.
        self.ending: dict | None = None
        #: How many attempts have been lost with their workers.
        self.crashes = 0
        #: How many nodes have gone after giving notice.
        self.departures = 0
        #: Set this if another driver will go on with the job, and with the attempts that are running.
        self.has_successor = False
        #: Called before the first step, and before the schedule hears that a node is down. It may wait.
        self.before_recovery: Callable[[], None] = lambda: None
        #: The CPU time of each attempt whose receipt was inherited.
        self._inherited_cpu: dict[int, float] = {}

    def now(self) -> float:
        """The job's age in seconds, which is the schedule's clock. It goes on from an earlier turn's."""
        return time.monotonic() - self._zero

    def tell(self, event: str, body: object) -> None:
        """From any thread."""
        self._events.put(json.dumps({event: body}))

    @property
    def live_nodes(self) -> dict[str, LiveNode]:
        """The nodes that the schedule took to be up at its last step."""
        return self._live_nodes

    def member(self, node: str) -> Member:
        """The node as the schedule knows it, which is as it was when it confirmed its files."""
        return self._live_nodes[node].member

    def report(self, first_turn: int) -> dict:
        """Closes the job's account. The CPU time of the runs before this one, which began with `first_turn`, is set apart."""
        report = json.loads(self.schedule.report(self.now()))
        first_attempt = first_turn * ATTEMPTS_PER_TURN
        if earlier := sum(cpu for attempt, cpu in self._inherited_cpu.items() if attempt < first_attempt):
            report |= {
                "cpu_seconds": max(0.0, report["cpu_seconds"] - earlier),
                "cpu_seconds_resumed": earlier,
            }
        return report

    def in_background(self, work: Callable[[], None]) -> None:
        """Runs `work` on another thread, so that no step waits for it."""
        self._pool.submit(work)

    def steps(self) -> Iterator[None]:
        """Yields after each step, until there is an `ending`. Closing it stops what still runs, unless it
        `has_successor`."""
        try:
            with self._detector.listening(partial(self._events.put, None)):
                self._events.put(None)
                while self.ending is None:
                    events = self._gather()
                    events = self._detector_events() + events
                    self.crashes += sum(event.startswith('{"crashed"') for event in events)
                    runs, others = self.schedule.step(self.now(), events)
                    for node, attempts, assignments in runs:
                        self._run(node, attempts, assignments)
                    for action in json.loads(others):
                        self._act(action)
                    self._spread_verdicts()
                    self._poll_workers()
                    yield
        finally:
            self.close()

    def close(self) -> None:
        """Called by `steps`. A driver that takes no step must call it itself."""
        self._pool.shutdown(wait=False, cancel_futures=True)
        if not self.has_successor:
            self._stop_workers()

    def _stop_workers(self) -> None:
        # First, since attempts that are stopped all together keep their inputs. It misses those that have yet to begin.
        for actor in self._busy_actors().values():
            actor.cancel.remote(self._folder, None)
        for attempt in list(self._actors):
            self._cancel(attempt)
        for live in self._live_nodes.values():
            if live.actor:
                live.actor.release.remote(self._folder)

    def _gather(self) -> list[str]:
        events, timeout = [], _TICK_SECONDS
        if self._spec["workers"] >= _WORKERS_FOR_TICKS_ONLY:
            time.sleep(max(0.0, self._gathered_at + _TICK_SECONDS - self.now()))
            self._gathered_at, timeout = self.now(), 0.0
        with contextlib.suppress(queue.Empty):
            events.append(self._events.get(timeout=timeout))
            while True:
                events.append(self._events.get_nowait())
        return [event for event in events if event]

    def _detector_events(self) -> list[str]:
        old, new = self._live_nodes, self._detector.live_nodes()
        if new is old:
            return []
        if not old or old.keys() - new.keys():
            self.before_recovery()
        self._live_nodes = new
        self._list_newcomers([live.member for live in new.values()])
        events = [{"down": name} for name in old.keys() - new.keys()]
        self.departures += sum(old[name].member.notice_seconds > 0 for name in old.keys() - new.keys())
        for name, live in new.items():
            if name in old and old[name].actor is not live.actor:
                # Ray may take far longer to fail the calls to a worker that has been replaced.
                orphans = [
                    attempt for attempt, actor in self._actors.copy().items() if actor is old[name].actor
                ]
                for attempt in orphans:
                    self._pool.submit(self._tell_death, live.member.peer, attempt, "its worker was lost")
            if old.get(name) != live:
                member, works = live.member, live.actor is not None and name not in self.excluded.tasks
                place = {"name": name, "host": member.host, "address": member.endpoint}
                place |= {"rack": member.rack, "copyset": member.copyset}
                duties = {"works": works, "stores": name not in self.excluded.files}
                stay = {"incarnation": member.incarnation, "notice": self._notice(member)}
                events.append({"up": place | stay | duties})
        return [json.dumps(event) for event in events]

    def _list_newcomers(self, members: list[Member]) -> None:
        """A node that has restarted, or that was away when the job was taken over, may have work on its disk."""
        present = {(member.name, member.incarnation): member for member in members}
        listed = set(present) if self._listed is None else self._listed
        for newcomer in present.keys() - listed:
            self._pool.submit(self._tell_files, present[newcomer])
        self._listed = listed | present.keys()

    def _tell_files(self, member: Member) -> None:
        stored = []
        with contextlib.suppress(_native.StoreError):
            stored = self._store.impatient(timeout=_INHERIT_SECONDS).list(member.peer, self._folder)
        self.tell("found", {"node": member.name, "files": [(file.name, file.checksum) for file in stored]})

    def _notice(self, member: Member) -> dict[str, float | None] | None:
        """Its deadline counts from when it was first seen here, so no two clocks are compared."""
        if not 0 < member.notice_seconds < math.inf:
            return {"leaves_at": None} if member.notice_seconds else None
        deadline = self.now() + member.notice_seconds - _NOTICE_DELAY_SECONDS
        return {"leaves_at": self._deadlines.setdefault((member.name, member.incarnation), deadline)}

    def _run(self, node: str, attempts: list[int], assignments: str) -> None:
        actor = self._live_nodes[node].actor
        self._actors.update(dict.fromkeys(attempts, actor))
        reply = actor.run.remote(f"{_native.TASK_FORMAT}\n{assignments}").future()
        reply.add_done_callback(partial(self._on_reply, attempts, peer=self._peer(node)))
        if self._should_introduce and introductions.is_the_plan(assignments):
            self._should_introduce = False
            self.in_background(
                partial(introductions.introduce, self._live_nodes, self.excluded.tasks | {node})
            )

    def _on_reply(self, attempts: list[int], reply: Future, peer: tuple[str, str] | None = None) -> None:
        for attempt in attempts:
            self._actors.pop(attempt, None)
        if error := reply.exception():
            reason = str(getattr(error, "cause", None) or "its worker died or cannot be reached")
            for attempt in attempts:
                log.warning("attempt %d: %s", attempt, error)
                if peer and isinstance(error, ActorDiedError):
                    with contextlib.suppress(RuntimeError):  # The driver has been closed.
                        self._pool.submit(self._tell_death, peer, attempt, reason)
                else:
                    self.tell("crashed", {"attempt": attempt, "reason": reason})
            self._detector.ping_now()
        else:
            for receipt in self._receipt_in(reply.result()).split("\n"):
                self._events.put(f'{{"receipt":{receipt}}}')

    def _tell_death(self, peer: tuple[str, str], attempt: int, reason: str) -> None:
        """A worker that died may have left its task's inputs on its node, with a receipt that says so."""
        store, crash = self._store.impatient(timeout=_INHERIT_SECONDS), {"attempt": attempt, "reason": reason}
        try:
            interim = json.loads(store.get([peer], f"{self._folder}/{_INTERIM_PREFIX}{attempt}.json"))
            crash |= {"interim": interim} if interim["kept"] else {}
        finally:  # Most attempts leave none, and the schedule must hear of the crash in any case.
            self.tell("crashed", crash)

    def _receipt_in(self, reply: str) -> str:
        """Workers of another kind may answer with more than the receipt."""
        return reply

    def _on_collected(self, attempt: int, actor: object, reply: Future) -> None:
        if reply.exception() or reply.result():
            self._on_reply([attempt], reply)
        else:
            self._adopted[attempt] = actor

    def _cancel(self, attempt: int) -> None:
        if actor := self._actors.get(attempt):
            actor.cancel.remote(self._folder, attempt)

    def _act(self, action: dict) -> None:
        store = self._store
        match action:
            case {"do": "cancel", "attempt": attempt}:
                self._cancel(attempt)
            case {"do": "lend", "node": node, "threads": threads, "time": since}:
                if actor := self._live_nodes[node].actor:
                    actor.lend.remote(self._folder, threads, since)
            case {"do": "give-up", "node": node, "address": address, "is_down": is_down}:
                self._verdicts.append((node, address, is_down))
            case {"do": "record", "pace": pace}:
                if self._record(self._spec | {"pace": pace}):
                    self.tell("recorded", pace)
            case {"do": "delete", "node": node, "paths": paths}:
                # What this misses is collected with the rest of the folder.
                self._pool.submit(store.delete, self._peer(node), paths)
            case {"do": "confirm", "operation": operation, "node": node, "files": files}:
                confirm = partial(store.confirm, self._peer(node), [tuple(file) for file in files])
                self._pool.submit(self._operate, operation, confirm)
            case {"do": "copy", "operation": operation, "node": node, "source": source}:
                peers = self._peer(node), self._peer(source)
                self._pool.submit(self._operate, operation, partial(self._copy, *peers, action))
            case _:
                self.ending = action

    def _busy_actors(self) -> dict[str, object]:
        busy = {id(actor) for actor in self._actors.copy().values()}
        return {name: live.actor for name, live in self._live_nodes.items() if id(live.actor) in busy}

    def _spread_verdicts(self) -> None:
        if self._verdicts:
            for actor in self._busy_actors().values():
                actor.give_up_on.remote(self._verdicts)
            self._verdicts = []

    def _poll_workers(self) -> None:
        if not (turns := self._polls.take_due(self.now())):
            return
        for node, actor in self._busy_actors().items():
            if self._polls.turn_of(node) in turns:
                poll = actor.meters.remote().future()
                poll.add_done_callback(partial(self._on_cpu, node))
                self._detector.calls.note(self.member(node).worker, poll)
        if 0 in turns:
            for attempt in self._adopted.copy():
                actor = self._adopted.pop(attempt)
                reply = actor.collect.remote(self._folder, attempt).future()
                reply.add_done_callback(partial(self._on_collected, attempt, actor))

    def _on_cpu(self, node: str, reply: Future) -> None:
        if not reply.exception():
            self.tell("cpu", {"node": node, **reply.result()})

    def _peer(self, node: str) -> tuple[str, str]:
        return self.member(node).peer

    def _copy(self, target: tuple[str, str], source: tuple[str, str], action: dict) -> list[str]:
        try:
            self._store.copy(
                target, action["path"], action["checksum"], [source], durable=action["is_durable"]
            )
        except _native.StoreError as error:
            if error.kind in ("missing", "corrupt"):
                return [action["path"]]
            raise
        return []

    def _operate(self, operation: int, work: Callable[[], list[str]]) -> None:
        try:
            self.tell("operation-done", {"operation": operation, "absent": work()})
        except Exception as error:  # noqa: BLE001 - The schedule must hear of every operation.
            unreachable = getattr(error, "kind", None) in ("unreachable", "not-serving")
            self.tell(
                "operation-failed", {"operation": operation, "unreachable": unreachable, "reason": str(error)}
            )

    def inherit(self, wait_for_others: Callable[[set[str]], bool] | None = None) -> bool:
        """Takes over what an earlier coordinator started, and learns what it finished. A node that does not
        answer is passed over: what it alone knew is done again. But `wait_for_others` is first given the nodes
        that did answer, and if it has waited, all are asked once more.

        Returns false, and the job cannot go on in this folder, if tasks of another format have run there."""
        store = self._detector.store.impatient(timeout=_INHERIT_SECONDS)

        def ask() -> tuple[dict[str, LiveNode], list[dict], dict[str, Future]]:
            nodes = self._detector.live_nodes()
            # First, so that an attempt which is not among these has left its receipt already.
            adopted = self._adopt([live.actor for live in nodes.values() if live.actor])
            list_files = partial(self._pool.submit, store.list)
            lists = {name: list_files(live.member.peer, self._folder) for name, live in nodes.items()}
            return nodes, adopted, lists

        live_nodes, running, listings = ask()
        answered = {name for name, listing in listings.items() if not listing.exception()}
        if wait_for_others and wait_for_others(answered):
            # The schedule has heard nothing and started nothing, and no first answer is kept. So this is the takeover
            # of a coordinator that came later, and can mix no files that such a one could not.
            self._actors.clear()
            self._adopted.clear()
            live_nodes, running, listings = ask()
        files, receipt_holders, interim_holders = [], {}, {}
        for name, listing in listings.items():
            stored = [] if listing.exception() else listing.result()
            files.append((name, [(file.name, file.checksum) for file in stored]))
            for file in stored:
                if file.name.startswith(f"{self._folder}/{RECEIPT_PREFIX}"):
                    receipt_holders.setdefault(file.name, []).append(live_nodes[name].member.peer)
                elif file.name.startswith(f"{self._folder}/{_INTERIM_PREFIX}"):
                    interim_holders[file.name] = [live_nodes[name].member.peer]
        # An attempt that died with its worker may have left word of the inputs that are still on its node.
        accounted_for = {str(each["attempt"]) for each in running} | set(map(_attempt_of, receipt_holders))
        for path, peers in interim_holders.items():
            if _attempt_of(path) not in accounted_for:
                receipt_holders[path] = peers
        fetches = [self._pool.submit(store.get, peers, path) for path, peers in receipt_holders.items()]
        receipts = [json.loads(fetch.result()) for fetch in fetches if not fetch.exception()]
        if any(receipt.get("format") != _native.TASK_FORMAT for receipt in receipts):
            return False
        self._inherited_cpu = {receipt["attempt"]: receipt["cpu_seconds"] for receipt in receipts}
        self.tell("inherited", {"receipts": receipts, "files": files, "running": running})
        return True

    def _adopt(self, actors: list) -> list[dict]:
        """The attempts that go on. Starting them again would fetch all their inputs twice."""
        replies = {id(actor): actor.hand_over.remote(self._folder).future() for actor in actors}
        answered, _ = wait(replies.values(), _HAND_OVER_SECONDS)
        running = []
        for actor in actors:
            if (reply := replies[id(actor)]) not in answered or reply.exception():
                actor.cancel.remote(self._folder, None)
                continue
            for each in json.loads(reply.result()):
                self._actors[each["attempt"]] = self._adopted[each["attempt"]] = actor
                running.append(each)
        return running


def _attempt_of(receipt_path: str) -> str:
    return receipt_path.rpartition("-")[2].removesuffix(".json")


def explain(failure: dict) -> str:
    """Words a failure of the schedule that concerns no shard in particular."""
    match failure:
        case {"task": {"Malformed": what}}:
            return f"a task met a malformed {what}; this is a bug"
        case {"task": {"BadInput": reason}} | {"stuck": reason} | {"unsound": reason}:
            return reason
    return json.dumps(failure)
