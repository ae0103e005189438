"""Verification on the cluster, so that no point has to move.

A client leaves a request in etcd under its own lease, and so needs no Ray. One elected worker has the
others scan their own files, and writes the verdict into the request.
"""

from __future__ import annotations

import contextlib
import dataclasses
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

from kestrel import errors
from kestrel.cluster import schema
from kestrel.cluster.config import Config
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Entry, Etcd, Mirror, Modified, Put, Session, campaign
from kestrel.cluster.storage import catalog
from kestrel.errors import KestrelError, UnavailableError

log = logging.getLogger(__name__)

#: The elected verifier, and the requests to it. The keys keep the names that earlier releases use.
VERIFIER = "auditor"
REQUESTS = "audits/"
_REQUEST_LEASE_SECONDS = 20
#: Workers may die under one pass this many times, beyond one for each node.
_SPARE_FAILURES = 3


def request(config: Config, etcd: Etcd, job: str, effort: dict) -> dict:
    """The fields of the job's `Verdict`, given those of an `Effort`. Raises what the check raised."""
    catalog.committed(etcd, job)
    with Session(etcd, _REQUEST_LEASE_SECONDS) as session:
        key, attended = f"{REQUESTS}{session.id:x}", time.monotonic()
        etcd.put(key, {"job": job, **effort}, session.id)
        while (entry := etcd.get(key)) and "job" in entry.value:
            if etcd.get(VERIFIER, fast=True):
                attended = time.monotonic()
            elif time.monotonic() - attended > config.settings.stall_seconds:
                raise UnavailableError("no worker is up to verify the job; try again, or use --here")
            etcd.wait(key, entry.modified, 2.0)
    if entry is None:
        raise UnavailableError("etcd dropped the request to verify; try again")
    if "error" in entry.value:
        raise getattr(errors, entry.value["error"], KestrelError)(entry.value["message"])
    return entry.value


def serve(context: Context) -> None:
    """Stands for election in a node's worker, and then answers requests, one at a time."""
    if context.node.host not in [host.name for host in context.config.control_hosts]:
        context.stop.wait()
        return
    if not (leadership := campaign(context.session, VERIFIER, context.node.name, context.stop)):
        return
    with contextlib.closing(Mirror(context.etcd, REQUESTS)) as requests:
        while not context.stop.is_set() and not leadership.lost:
            if entry := requests.wait(_unanswered, timeout=5.0):
                answer = _answer(context, entry, lambda key=entry.key: key in requests.entries())
                context.etcd.txn([Modified(entry.key, entry.modified)], [Put(entry.key, answer, entry.lease)])
                requests.wait(lambda entries, entry=entry: entries.get(entry.key) != entry, timeout=5.0)


def _unanswered(entries: dict[str, Entry]) -> Entry | None:
    return next((entry for entry in entries.values() if "job" in entry.value), None)


def _answer(context: Context, entry: Entry, is_wanted: Callable[[], bool]) -> dict:
    from kestrel.cluster.verify.stored import check_job
    from kestrel.verify.check import Effort

    job, spread = entry.value["job"], _OnWorkers(context, is_wanted)
    try:
        effort = Effort(**schema.split(Effort, entry.value)[0])
        verdict = check_job(context.etcd, job, effort, spread)
        if not effort.quick:
            _check_links(context, job, verdict, spread)
    except KestrelError as error:
        known = next(kind for kind in type(error).__mro__ if kind.__module__ == errors.__name__)
        return {"error": known.__name__, "message": str(error)}
    except Exception as error:
        log.exception("verifying job %s", entry.value["job"])
        return {"error": KestrelError.__name__, "message": f"the verification broke down: {error!r}"}
    return dataclasses.asdict(verdict)


def _check_links(context: Context, job: str, verdict, spread: Callable) -> None:
    """Its temporary files have one copy, so it starts again if a node that held some is lost."""
    from kestrel.cluster.verify.stored import ScratchLost, StoredScratch, check_job_links

    for attempts_left in reversed(range(_SPARE_FAILURES)):
        folder = catalog.new_folder("verify")
        context.etcd.txn(then=catalog.open_folder(folder, lease=context.session.id))
        try:
            return check_job_links(context.etcd, job, verdict, spread, StoredScratch(folder))
        except ScratchLost:
            if not attempts_left:
                raise
            context.stop.wait(context.config.settings.lease_seconds)  # For the members to show who is left.
        finally:
            context.etcd.txn(then=catalog.abandon_folder(folder))


class _OnWorkers:
    """Gives each worker the files on its own disk, and those of a worker that dies to others."""

    def __init__(self, context: Context, is_wanted: Callable[[], bool]):
        from kestrel.cluster.actors import Workers

        self._context, self._is_wanted, self._workers = context, is_wanted, Workers(context.membership)

    def __call__(self, function: Callable, pieces: Sequence, *arguments) -> Iterator:
        import ray

        calls, failures = self._start(function, pieces, arguments), 0
        while calls:
            done, _ = ray.wait(list(calls), timeout=0.5)
            if not self._is_wanted():
                raise UnavailableError("the client has gone")
            members = self._context.membership.members()
            gone = [call for call, (member, _) in calls.items() if members.get(member.name) != member]
            for call in done or gone:
                _, share = calls.pop(call)
                try:
                    yield from ray.get(call, timeout=30 if done else 0)
                    continue
                except ray.exceptions.RayTaskError as error:
                    raise error.cause from None
                except ray.exceptions.RayError:
                    failures += 1
                if failures > len(self._context.config.nodes) + _SPARE_FAILURES:
                    raise UnavailableError(
                        "workers keep dying under the verification; try again, or use --here"
                    )
                time.sleep(1.0 if done else 0)  # For the members to show who is left.
                calls |= self._start(function, share, arguments)

    def _start(self, function: Callable, pieces: Sequence, arguments: tuple) -> dict:
        from kestrel.cluster.verify.stored import scan_on_node

        workers = self._workers.current()
        if not workers:
            raise UnavailableError("no worker is up to verify the job; try again, or use --here")
        shares, rows = defaultdict(list), defaultdict(int)
        for piece in sorted(pieces, key=lambda piece: -piece.rows):
            holders = [node for node in piece.nodes if node in workers] or workers
            node = min(holders, key=rows.__getitem__)
            shares[node].append(piece)
            rows[node] += piece.rows
        calls = {}
        for node, share in shares.items():
            member, actor = workers[node]
            calls[actor.call.remote(scan_on_node, function, share, arguments)] = member, share
        return calls
