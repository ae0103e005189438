"""Verification on the cluster, so that no point has to move.

A client leaves a request in etcd under its own lease, and so needs no Ray. One elected worker has the
others scan their own files, and writes the verdict into the request.
"""

from __future__ import annotations

import contextlib
import dataclasses
import logging
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from kestrel import errors
from kestrel.cluster import schema
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.config import Config
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Entry, Etcd, Mirror, Modified, Put, Session, campaign
from kestrel.errors import KestrelError, UnavailableError
from kestrel.verify.progress import Show

log = logging.getLogger(__name__)

#: The elected verifier, and the requests to it. The keys keep the names that earlier releases use.
VERIFIER = "auditor"
REQUESTS = "audits/"
#: How far each request has come, under its lease, and how often the verifier writes that.
_PROGRESS = "audit-progress/"
_PROGRESS_SECONDS = 1.0
_REQUEST_LEASE_SECONDS = 20
#: How many verifiers may begin one request, and how often each may begin its join.
_VERIFIERS_MAX = 4
_JOINS_MAX = 4
#: How much of the smallest node's memory one step of the join may take. A job's tasks may be running beside it.
_MEMORY_SHARE = 0.25
#: A larger result file is cut into pieces, so that its other holder can take some from a slow one.
_SPAN_ROWS_MAX = 1 << 21
#: Starts the names of the temporary folders.
_PURPOSE = "verify"


@contextlib.contextmanager
def on_one_result(etcd: Etcd, job: str) -> Iterator[None]:
    """Surrounds a verification. Its passes each look the result up, so none of its verdicts holds across a replacement."""
    folder = catalog.committed(etcd, job)[0].folder

    def check_unchanged() -> None:
        if catalog.committed(etcd, job)[0].folder != folder:
            raise UnavailableError(f"the result of job {job} was replaced as it was verified; try again")

    try:
        yield
    except KestrelError as error:
        if not isinstance(error, UnavailableError):
            check_unchanged()
        raise
    check_unchanged()


def request(config: Config, etcd: Etcd, job: str, effort: dict, show: Show) -> dict:
    """The fields of the job's `Verdict`, given those of an `Effort`. Raises what the check raised."""
    with Session(etcd, _REQUEST_LEASE_SECONDS) as session:
        key, attended = f"{REQUESTS}{session.id:x}", time.monotonic()
        etcd.put(key, {"job": job, **effort}, session.id)
        while (entry := etcd.get(key)) and "job" in entry.value:
            if etcd.get(VERIFIER, fast=True):
                attended = time.monotonic()
            elif time.monotonic() - attended > config.settings.stall_seconds:
                raise UnavailableError("no worker is up to verify the job; try again, or use --here")
            if progress := etcd.get(f"{_PROGRESS}{session.id:x}", fast=True):
                show(*progress.value)
            etcd.wait(key, entry.modified, _PROGRESS_SECONDS)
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
    _close_folders(context)  # An outage of etcd may have ended the last call before it could.
    with contextlib.closing(Mirror(context.etcd, REQUESTS)) as requests:
        while not context.stop.is_set() and not leadership.lost:
            if not (entry := requests.wait(_unanswered, timeout=5.0)):
                continue
            # Counted in the request, since a verification that ends its verifier would end the next one too.
            begun = entry.value.get("begun", 0) + 1
            if revision := _rewrite(context, entry, entry.modified, entry.value | {"begun": begun}):
                if begun > _VERIFIERS_MAX:
                    answer = _failure(
                        UnavailableError(
                            "each verifier was lost before it could answer; try again, or use --here"
                        )
                    )
                else:
                    answer = _answer(context, entry, lambda key=entry.key: key in requests.entries())
                revision = _rewrite(context, entry, revision, answer)
            requests.wait(partial(_has_changed, entry.key, revision or entry.modified + 1), timeout=5.0)


def _unanswered(entries: dict[str, Entry]) -> Entry | None:
    return next((entry for entry in entries.values() if "job" in entry.value), None)


def _rewrite(context: Context, entry: Entry, modified: int, value: dict) -> int:
    """Returns the revision of the write, or 0 if the request has changed since `modified`, or has gone."""
    outcome = context.etcd.txn([Modified(entry.key, modified)], [Put(entry.key, value, entry.lease)])
    return outcome.revision if outcome.succeeded else 0


def _has_changed(key: str, revision: int, entries: dict[str, Entry]) -> bool:
    return key not in entries or entries[key].modified >= revision


def _failure(error: KestrelError) -> dict:
    known = next(kind for kind in type(error).__mro__ if kind.__module__ == errors.__name__)
    return {"error": known.__name__, "message": str(error)}


@contextlib.contextmanager
def _publishing(etcd: Etcd, lease: int) -> Iterator[Show]:
    """Gives a `Show` that reaches the client. It writes on a thread of its own, so that no pass waits for etcd."""
    latest: list[object] = []
    ended = threading.Event()

    def show(title: str, done: int, pieces: int) -> None:
        latest[:] = title, done, pieces

    def publish() -> None:
        while not ended.wait(_PROGRESS_SECONDS):
            if latest:
                with contextlib.suppress(KestrelError):
                    etcd.put(f"{_PROGRESS}{lease:x}", latest[:], lease)

    threading.Thread(target=publish, name="verifier's progress", daemon=True).start()
    try:
        yield show
    finally:
        ended.set()


def _answer(context: Context, entry: Entry, is_wanted: Callable[[], bool]) -> dict:
    from kestrel.cluster.verify.spread import OnWorkers
    from kestrel.verify.check import Effort

    job = entry.value["job"]
    try:
        effort = Effort(**schema.split(Effort, entry.value)[0])
        with _publishing(context.etcd, entry.lease) as show:
            is_over = threading.Event()
            spread = OnWorkers(context, lambda: is_wanted() and not is_over.is_set(), show)
            verdict = _check(context, job, effort, spread, is_over)
    except KestrelError as error:
        return _failure(error)
    except Exception as error:
        log.exception("verifying job %s", entry.value["job"])
        return _failure(KestrelError(f"the verification broke down: {error!r}"))
    finally:
        _close_folders(context)
    return dataclasses.asdict(verdict) | {"timings": spread.timings()}


def _check(context: Context, job: str, effort, spread, is_over: threading.Event):
    """Runs every check, and sets `is_over` once the outcome is known.

    The join has many short passes, and brute force fills its waits. The passes that lead up to brute force go first, so
    that it can. A fault that the join finds is named only if there is no other."""
    from kestrel.cluster.verify.spread import Turn
    from kestrel.cluster.verify.stored import check_job, check_job_groups, check_kept_ids
    from kestrel.verify.scans import search_input

    def around_the_join(function: Callable, *arguments):
        return spread(function, *arguments, turn=Turn.LAST if function is search_input else Turn.FIRST)

    if effort.quick:
        return check_job(context.config, context.etcd, job, effort, spread, _SPAN_ROWS_MAX)
    with ThreadPoolExecutor(1, "verifier's join") as pool:
        links = pool.submit(_check_links, context, job, spread)
        links.add_done_callback(lambda _: spread.has_dealt.set())
        try:
            # The join is the longer series, so every worker begins with a share of it.
            spread.has_dealt.wait()
            verdict = check_job(context.config, context.etcd, job, effort, around_the_join, _SPAN_ROWS_MAX)
            links.result()
            check_kept_ids(context.config, context.etcd, job, spread)
            return check_job_groups(context.config, context.etcd, job, verdict, spread, _memory(context))
        finally:
            is_over.set()


def _memory(context: Context) -> int:
    """What a verification may take of any node's."""
    members = context.membership.members().values()
    return int(_MEMORY_SHARE * min((member.memory for member in members), default=context.node.memory))


def _check_links(context: Context, job: str, spread: Callable) -> None:
    """Its temporary files have one copy, so it starts again, without the nodes at fault, if one cannot be read."""
    from kestrel.cluster.verify.stored import ScratchLost, StoredScratch, check_job_links
    from kestrel.verify.links import SHARE_ROWS

    memory = _memory(context)
    for attempts_left in reversed(range(_JOINS_MAX)):
        folder = catalog.new_folder(_PURPOSE)
        context.etcd.txn(then=catalog.open_folder(folder, lease=context.session.id), idempotent=True)
        try:
            return check_job_links(
                context.config, context.etcd, job, spread, StoredScratch(folder), memory, SHARE_ROWS
            )
        except ScratchLost:
            if not attempts_left:
                raise
        _close_folders(context)


def _close_folders(context: Context) -> None:
    """Gives up this verifier's temporary folders. While one is open its files stay, and `drain` waits for it."""
    for entry in context.etcd.list(keys.writing(f"{_PURPOSE}-")):
        if entry.lease == context.session.id:
            folder = entry.key.removeprefix(keys.WRITING)
            context.etcd.txn(then=catalog.abandon_folder(folder), idempotent=True)
