"""The coordinator: whichever control node holds the lease runs the queued jobs, by priority and then oldest first.

It is a thread of that node's worker, so it is connected to Ray and to every store before a job arrives.
It keeps nothing that matters: its successor goes on from the receipts and files in the stores, and from the
history that it publishes with the job's progress.
"""

from __future__ import annotations

import contextlib
import logging
import os
import threading
import time
from functools import partial

from kestrel.cluster.actors import Workers
from kestrel.cluster.catalog import records
from kestrel.cluster.catalog.records import COORDINATOR, FORECASTS, JOBS, Job
from kestrel.cluster.context import Context
from kestrel.cluster.errors import Garbled, Inconsistent, Outage, Rejected
from kestrel.cluster.etcd import Entry, Leadership, Mirror, campaign
from kestrel.cluster.jobs import stored_list
from kestrel.cluster.jobs.execution import Execution
from kestrel.cluster.jobs.reach import Missing, Reach
from kestrel.cluster.jobs.roster import Roster
from kestrel.cluster.jobs.standby import stand_by
from kestrel.cluster.membership import HEAD_KEY
from kestrel.cluster.seats import Seating
from kestrel.errors import DataLostError, KestrelError, UnavailableError
from kestrel.runtime.failure_detector import FailureDetector

log = logging.getLogger(__name__)

#: A coordinator that etcd can hear, but that most nodes cannot, makes way after this long.
_CUT_OFF_SECONDS = 8.0
#: The nodes of a coordinator's host share its faults, so other hosts get this long to succeed it.
_HOLD_BACK_SECONDS = 1.0
#: In a large cluster, one that has had no job for this long makes way for a host with less other work.
_IDLE_SECONDS = 10.0
#: A node that misses some of the others gives a start even to the host of Ray's head.
_HALF_CONNECTED_SECONDS = 5.0


def serve(context: Context) -> None:
    """Stands for election, and coordinates until it no longer can."""
    if context.node.host not in [host.name for host in context.config.control_hosts]:
        context.stop.wait()
        return
    candidate = {"node": context.node.name, "pid": os.getpid()}
    elected = threading.Event()
    mates = {node.name for node in context.config.nodes_on(context.node.host)}

    # A worker ends with its head, so this cannot change under it.
    head = context.etcd.get(HEAD_KEY, fast=True)
    seating = Seating(context.config, context.etcd, head.value["host"] if head else None)
    reach = Reach(context)

    def hold_back(former: dict) -> float:
        holder = context.config.nodes.get(former["node"])
        handicap = seating.handicap(context.node.host, holder.host if holder else None)
        if reach.is_cut_off_too:
            return handicap + _HALF_CONNECTED_SECONDS
        return handicap + (_HOLD_BACK_SECONDS if former["node"] in mates else 0.0)

    threading.Thread(target=stand_by, args=(context, reach, elected), name="standby", daemon=True).start()
    try:
        context.stop.wait(seating.handicap(context.node.host))
        leadership = campaign(context.session, COORDINATOR, candidate, context.stop, hold_back)
    finally:
        elected.set()
    if leadership:
        log.info("%s is the coordinator", context.node.name)
        try:
            is_half_connected = _Coordinator(context, leadership, seating).serve()
        finally:
            with contextlib.suppress(UnavailableError):  # Then its next campaign finds the key its own.
                leadership.resign()
        context.stop.wait(_HALF_CONNECTED_SECONDS if is_half_connected else _HOLD_BACK_SECONDS)


class _Coordinator:
    def __init__(self, context: Context, leadership: Leadership, seating: Seating) -> None:
        self._context, self._leadership, self._seating = context, leadership, seating
        self._detector = FailureDetector(
            context.config.store_client(), partial(Roster, context.etcd), Workers
        )
        self._execution = Execution(context, leadership, self._detector)
        self._missing = Missing(context, leadership, self._detector)
        self._has_left = False
        #: The jobs as they were last looked at, and the id of the one that came first.
        self._first: tuple[object, str | None] = (None, None)
        self._answering: set[str] = set()
        self._seat = Mirror(context.etcd, COORDINATOR)
        self._jobs = Mirror(context.etcd, JOBS, resumes=False, skips_damage=True)
        self._forecasts = Mirror(context.etcd, FORECASTS)

    def serve(self) -> bool:
        """Returns whether it missed some nodes as it left."""
        threading.Thread(target=self._serve_forecasts, name="forecasts", daemon=True).start()
        threading.Thread(target=self._tell_of_missed_nodes, name="missed", daemon=True).start()
        busy_at, tidied_at = time.monotonic(), 0
        try:
            while not self._must_leave():
                if (revision := self._jobs.revision) != tidied_at:
                    with contextlib.suppress(UnavailableError, Rejected):
                        stored_list.release_unused(self._context.etcd)
                        tidied_at = revision
                if job := self._jobs.wait(records.next_job, timeout=0.5):
                    if self._make_way_for(job):
                        self._run(job)
                    # Until the mirror shows what became of it, it would seem to need running again.
                    self._jobs.wait(lambda entries, job=job: records.next_job(entries) != job, timeout=0.5)
                    busy_at = time.monotonic()
                elif time.monotonic() - busy_at > _IDLE_SECONDS and self._has_better_successor():
                    log.info("making way for a control host with less other work")
                    break
            return self._missing.misses_some
        finally:
            log.info("no longer coordinating; cut off for %.0f s", self._detector.seconds_cut_off())
            self._has_left = True
            for resource in (self._detector, self._seat, self._jobs, self._forecasts):
                resource.close()

    def _has_better_successor(self) -> bool:
        """A handicap is not enough in a large cluster, whose workers may join minutes apart."""
        if self._context.config.period_scale == 1 or self._answering:
            return False
        hosts = self._seating.better_than(self._context.node.host)
        return any(actor and member.host in hosts for member, actor in self._detector.live_nodes().values())

    def _must_leave(self) -> bool:
        seat = self._seat.entries().get(COORDINATOR)
        is_deposed = self._seat.revision and (seat is None or seat.created != self._leadership.revision)
        is_stopping = self._has_left or self._context.stop.is_set() or self._leadership.lost
        return bool(is_deposed or is_stopping or self._detector.seconds_cut_off() > _CUT_OFF_SECONDS)

    def _is_over(self, job: Job) -> bool:
        is_current = self._jobs.revision >= job.revision
        entry = self._jobs.entries().get(JOBS + job.id)
        has_changed = entry is None or entry.modified != job.revision
        return (is_current and (has_changed or self._is_outranked(job))) or self._must_leave()

    def _is_outranked(self, job: Job) -> bool:
        """This is asked at every step."""
        if (entries := self._jobs.entries()) is not self._first[0]:
            first = records.next_job(entries)
            self._first = entries, first.id if first else None
        return self._first[1] not in (None, job.id)

    def _make_way_for(self, job: Job) -> bool:
        """Puts any other running job back in the queue, and returns whether that is done."""
        others = [other for other in records.running(self._jobs.entries()) if other.id != job.id]
        try:
            return all(map(self._execution.preempt, others))
        except UnavailableError as error:
            log.warning("job %s waits for etcd: %s", job.id, error)
            return False

    def _run(self, job: Job) -> None:
        try:
            self._execution.run_job(job, self._is_over)
        except Exception as error:
            is_passing = isinstance(error, UnavailableError) and not isinstance(error, Garbled)
            # A damaged member can cause any failure, since no checksum shows that a record is missing.
            is_suspect = not is_passing or isinstance(error, Inconsistent)
            if (is_suspect and self._context.etcd.leave_damaged_member()) or is_passing:
                log.warning("job %s waits for etcd: %s", job.id, error)
                return
            # The next turn would end the same way, and the job would never end.
            log.exception("job %s", job.id)
            entry = self._context.etcd.get(JOBS + job.id)
            if entry and (now := Job.decode(entry)).is_active and now.run == job.run:
                suspends = isinstance(error, Outage | DataLostError) and now.state == records.RUNNING
                self._execution.fail(now, _reason(error), suspends=suspends)

    def _tell_of_missed_nodes(self) -> None:
        while not self._context.stop.wait(0.5) and not self._has_left:
            with contextlib.suppress(UnavailableError, Rejected):
                self._missing.tell()

    def _serve_forecasts(self) -> None:
        while not self._has_left:
            if request := self._forecasts.wait(self._next_forecast, timeout=1.0):
                self._answering.add(request.key)
                threading.Thread(target=self._forecast, args=[request], name="forecast", daemon=True).start()

    def _next_forecast(self, entries: dict[str, Entry]) -> Entry | None:
        self._answering &= entries.keys()
        unanswered = (entry for entry in entries.values() if not {"plan", "error"} & entry.value.keys())
        return next((entry for entry in unanswered if entry.key not in self._answering), None)

    def _forecast(self, request: Entry) -> None:
        def is_over() -> bool:
            return request.key not in self._forecasts.entries() or self._must_leave()

        try:
            answer = self._execution.forecast(request, is_over)
        except Exception as error:
            log.exception("forecast of %s", request.value["dataset"])
            answer = {"error": _reason(error)}
        try:
            if answer:
                self._execution.answer(request, answer)
        except UnavailableError:
            self._answering.discard(request.key)


def _reason(error: Exception) -> str:
    return str(error) if isinstance(error, KestrelError) else f"a bug in the coordinator: {error!r}"
