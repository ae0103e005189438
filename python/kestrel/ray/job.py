"""The driver of a job on the user's Ray, from pinning the input to the commit."""

from __future__ import annotations

import contextlib
import dataclasses
import hashlib
import json
import math
import os
import secrets
import time
from collections.abc import Callable, Sequence
from concurrent import futures

from kestrel import _native
from kestrel.core.options import JobOptions
from kestrel.core.result_format import ANSWER_FIELDS, id_of, with_id_type
from kestrel.errors import ConflictError, InputError, JobFailedError
from kestrel.io.kept import KeptColumns, types_of
from kestrel.io.lake import aws, store
from kestrel.io.lake.manifest import Output, Standing
from kestrel.io.shards import JobInput, PinnedInput
from kestrel.io.source import Reading, remark_on_numbering
from kestrel.ray.actor import Credential, Stored, WorkerConfig
from kestrel.ray.head import Head, connected
from kestrel.ray.keeper import Keeper
from kestrel.ray.pool import ABSENCE_SECONDS_MAX, Pool, Resources, Shape, worker_name
from kestrel.ray.stalls import Stalls
from kestrel.ray.uploads import join_kept, upload_results
from kestrel.runtime.driver import (
    ATTEMPTS_PER_TURN,
    Driver,
    Excluded,
    describe_hosts,
    explain,
    memory_for_tasks,
    require_memory_to_plan,
)
from kestrel.runtime.failure_detector import FailureDetector

#: A job is planned again once it has this many times the workers that it was planned for, unless its replication
#: has passed the second figure, which would be spent for nothing. Later workers only help under the plan that there is.
_GROWTH_MIN, _REPLICATION_WASTED_MAX = 2, 0.15
_PROGRESS_SECONDS = 0.2
#: How often a schedule may be taken up again because results were lost on their way to the store.
_TURNS_MAX = 16


def run_job(
    paths: Sequence[str | os.PathLike],
    out: str | os.PathLike,
    options: JobOptions,
    *,
    address: str = "auto",
    resources: Resources,
    reading: Reading,
    queries: Sequence[str | os.PathLike] = (),
    keep: Sequence[str] = (),
    observe: Callable[[dict], None] = lambda event: None,
) -> dict:
    """Commits the result to `out`, unless the same job already has, and returns the report that stands there.

    `observe` is given `{"note": text}` now and then, and often `{"progress": state}`, as a cluster publishes it.
    """
    started, destination = time.monotonic(), store.destination(out)
    source = JobInput(
        PinnedInput(paths, reading), PinnedInput(queries, reading) if queries else None, options
    )
    # The rows of a result are the queries', if there are any, and so are its kept columns.
    kept_reads = store.ReadLog()
    kept, output = source.inputs[-1].kept(keep, kept_reads), Output(destination)
    for each in source.inputs:
        if each.is_numbered:
            observe({"note": remark_on_numbering(kept if each is source.inputs[-1] else None)})
    # Only what decides the answer is part of the key. The plan and the number of workers do not.
    answer = [[each.fingerprint() for each in source.inputs], options.k, options.scores]
    answer += [kept.schema.names] if kept else []
    job_key = _digest(answer)
    read_kept_digests = lambda: source.inputs[-1].kept_digests(keep) if kept else []
    kept_digests = read_kept_digests()

    def input_digest() -> str:
        """Of what the key leaves to ETags, which can outlive their bytes."""
        return _digest([source.row_digests(), kept_digests])

    def of_this_input(report: dict) -> dict:
        if "input_digest" in report and report["input_digest"] != input_digest():
            raise ConflictError(
                f"{destination} holds the result of input that has been written since; remove it, or choose another name"
            )
        return report

    def search(is_needless: Callable[[], bool], uploads: bool = True) -> tuple[dict, dict] | None:
        """See `_Run.compute`. Raises `InputError` if the input has changed by the end."""
        nonlocal started
        # Scratch serves only the very same job: the same rows, options and workers, under the same tasks.
        times = [each.contents.times for each in source.inputs]
        sameness = [job_key, times, repr(options), repr(dataclasses.replace(resources, wait_seconds=0))]
        keys = _digest([output.url]), _digest([*sameness, _native.__version__, _native.TASK_FORMAT])
        with (
            connected(address, resources.wait_seconds) as head,
            contextlib.closing(
                Keeper(head, *keys, resources.wait_seconds, time.monotonic() - started)
            ) as keeper,
        ):
            if "shape" in keeper.estate.notes:
                shape = Shape(*keeper.estate.notes["shape"])
                observe({"note": f"resuming the job on its {shape}"})
            else:
                shape = head.ask(lambda: resources.shape(sum(each.rows for each in source.inputs)))
                observe({"note": f"asking Ray for {shape}"})
                keeper.remember(shape=tuple(shape))
            started = time.monotonic() - keeper.estate.seconds
            run = _Run(source, kept, output, head, keeper, shape, resources, observe, started, uploads)
            try:
                finished = run.compute(options, is_needless)
            except BaseException:
                # Leaving a Ray that has lost its head may end this process.
                output.abandon()
                raise
        if finished:
            source.row_digests()
        for shard, digest in run.loaded.copy():
            source.record(shard, digest)
        if read_kept_digests() != kept_digests:
            raise InputError("the input's kept columns were changed while they were in use; start again")
        # Those digests would miss a change that was there only while the values were read.
        kept_reads.require_unchanged()
        for each in source.inputs:
            each.require_unchanged(destination)
        return finished

    def confirmed(earlier: Standing) -> dict:
        """The report of an earlier release, if this job has the same answer. Its key cannot show that."""
        observe({"note": "an earlier release has left a result, which is compared with a new search"})
        try:
            found = with_id_type(search(lambda: False, uploads=False)[0], source.id_type) | identity
        finally:
            output.abandon()
        if any(found.get(name) != earlier.report.get(name) for name in ANSWER_FIELDS):
            raise output.taken_by(earlier)
        if output.committed(earlier.report["job_key"]) != earlier.report:
            raise output.removed()
        return earlier.report

    identity = {"inputs": [name for each in source.inputs for name in each.names], "id_type": source.id_type}
    try:
        report = output.committed(job_key)
    except ConflictError:
        standing = output.standing()
        is_comparable = standing and standing.is_whole and standing.is_earlier and not kept
        if not is_comparable or standing.report.get("inputs") != identity["inputs"]:
            raise
        report = confirmed(standing)
    if report:
        of_this_input(report)
        observe({"note": "this job had already committed"})
        return report
    try:
        output.begin()
        finished = search(is_needless=lambda: bool(output.committed(job_key)))
    except BaseException:
        output.abandon()
        raise
    if not finished:
        if report := output.committed(job_key):
            return of_this_input(report)
        output.abandon()
        raise output.removed()
    report, stored = finished
    sizes = {name: file.size for name, file in stored.items()}
    details = {
        "job_key": job_key,
        **identity,
        "input_digest": input_digest(),
        "points_digest": f"{source.digest_of(source.points):032x}",
        # The schedule counts the workers' copies, which end with the job.
        "result_bytes": sum(sizes.values()),
        "checksums": {name: file.checksum for name, file in sorted(stored.items())},
    } | ({"kept": types_of(kept.schema), "key": kept.key} if kept else {})
    return of_this_input(
        output.commit(
            with_id_type(report, source.id_type) | details | {"seconds": time.monotonic() - started}, sizes
        )
    )


def _digest(value: list) -> str:
    return hashlib.sha256(json.dumps(value).encode()).hexdigest()[:32]


def _is_early(progress: dict, shards: int) -> bool:
    """Whether little would be lost by starting again. A shard that is being routed counts as moved."""
    routed = progress["history"]["attempts"].get("route", 0) / shards
    return max(routed, progress["replication"]) <= _REPLICATION_WASTED_MAX


class _Driver(Driver):
    """Adds to `loaded` each shard and digest that comes with a receipt."""

    def __init__(self, loaded: set[tuple[int, int]], *arguments):
        self._loaded = loaded
        super().__init__(*arguments)

    def _receipt_in(self, reply: str | tuple[str, dict[int, int]]) -> str:
        # The receipt of an adopted attempt comes alone. Its digests go to the driver that began it.
        receipt, digests = (reply, {}) if isinstance(reply, str) else reply
        self._loaded.update(digests.items())
        return receipt


@dataclasses.dataclass
class _Run:
    """One driver's try at a job, up to but not including the commit."""

    source: JobInput
    kept: KeptColumns | None
    output: Output
    head: Head
    keeper: Keeper
    shape: Shape
    resources: Resources
    observe: Callable[[dict], None]
    #: When the job's first driver began, by the monotonic clock.
    started: float
    #: Whether the result goes to the store. If not, only its report is wanted.
    uploads: bool
    #: Each shard with the digest that it had for some task, whether or not that task's worker is still there.
    loaded: set[tuple[int, int]] = dataclasses.field(default_factory=set)

    def compute(self, options: JobOptions, is_needless: Callable[[], bool]) -> tuple[dict, dict] | None:
        """The report and each file that is in the store, or None if another run committed first."""
        shape, notes = self.shape, self.keeper.estate.notes
        credential = Credential(*notes.get("credential") or Credential.new(self.output.run))
        self.keeper.remember(credential=tuple(credential))
        self.loaded |= self.keeper.estate.loaded
        self.source.cut(shape.workers)
        # Twice as many names cover the replacements too. A store that lacks a name merely does not relay for it.
        peers = [worker_name(number) for number in range(2 * (shape.workers + shape.extra))]
        sizes = shape.threads, shape.memory
        urls = [self.output.url, *(file.object.url for each in self.source.inputs for file in each.files)]
        places = self.resources.scratch, peers, aws.endpoint() if any(map(aws.is_s3, urls)) else None
        config = WorkerConfig(
            _native.__version__, credential, self.source, self.output, *sizes, *places, self.keeper.actor
        )
        with contextlib.closing(Pool(config, shape, self.head, self.keeper)) as pool:
            pool.wait_for_workers(self.resources, is_needless)
            self.keeper.mention(is_waiting=False)
            if is_needless():
                return None
            setup = notes.get("setup") or self._setup(options, pool)
            setup["history"] = notes.get("history", {})
            detector = FailureDetector(credential.client(), pool.watch, lambda _: pool)
            with contextlib.closing(detector):
                finished = self._take_turns(pool, detector, credential.client(), setup, options)
            # An attempt that an earlier driver began may have loaded its shard since, on a worker that is now lost.
            self.loaded |= self.keeper.loaded()
            return finished

    def _setup(self, options: JobOptions, pool: Pool, spent: dict | None = None) -> dict:
        """For a start in a new folder, after others in which these bytes of each kind were replicated."""
        source, row_bytes = self.source, 8 + 4 * self.source.points.dim
        spec = dataclasses.asdict(options) | {
            **source.spec(),
            "workers": len(pool.members()) or self.shape.workers,
            **describe_hosts(pool.members().values()),
            "worker_threads": self.shape.threads,
            "worker_memory_bytes": memory_for_tasks(self.shape.memory),
            "worker_disk_bytes": pool.disk_bytes() or None,
            "earlier_bytes": sum((spent or {}).values()),
        }
        require_memory_to_plan(spec, self.shape.memory)
        shards = [
            {"path": f"input/{index}", "bytes": rows * row_bytes, "checksum": "", "rows": rows, "nodes": []}
            for index, rows in enumerate(source.shard_rows)
        ]
        return {
            "folder": f"job-{secrets.token_hex(8)}",
            "earlier_runs": spent or {},
            "spec": spec,
            "shards": shards,
            "stall_seconds": self.resources.wait_seconds,
            "plan_only": False,
            "is_external": True,
        }

    def _take_turns(
        self,
        pool: Pool,
        detector: FailureDetector,
        client: _native.StoreClient,
        setup: dict,
        options: JobOptions,
    ) -> tuple[dict, dict]:
        """Runs the schedule, and has the results uploaded. If some are lost before that, a new schedule reads
        the workers' receipts, as a new coordinator would, and makes only what is missing."""
        uploaded: dict[str, Stored] = {}

        def record(spec: dict) -> bool:
            setup["spec"] = spec
            self.keeper.remember(setup=setup)
            return True

        first_turn = self.keeper.estate.notes.get("turn", -1) + 1
        setback = "its driver was lost, and another has resumed the job" if first_turn else None
        for turn in range(first_turn, first_turn + _TURNS_MAX):
            self.keeper.remember(turn=turn, setup=setup, history=setup.get("history", {}))
            seconds = time.monotonic() - self.started
            first_attempt = {"first_attempt": turn * ATTEMPTS_PER_TURN}
            excluded = Excluded(set(), set())
            driver = _Driver(self.loaded, detector, setup | first_attempt, seconds, excluded, record)
            if setback:
                driver.tell("fault", {"time": seconds, "node": None, "what": setback})
                self._await_workers(pool, detector)
                driver.inherit()
            files = self._drive(driver, detector, pool, setup["spec"]["workers"])
            setup["history"] = json.loads(driver.schedule.progress())["history"]
            if files is None:
                self.observe(
                    {"note": f"planning again, for the {len(pool.members())} workers that there are now"}
                )
                setup, setback = self._setup(options, pool, setup["history"]["replicated_bytes"]), None
                continue
            setback = "results were lost before they were stored, and are made again"
            if not self.uploads:
                self._reread_input(pool, detector)
                return driver.report(first_turn), {}
            if (kept := join_kept(detector, client, files, self.kept) if self.kept else {}) is None:
                continue
            if stored := upload_results(
                detector, self.head, self.output, files, uploaded, self.resources.wait_seconds, kept
            ):
                self._reread_input(pool, detector)
                return driver.report(first_turn), stored
        raise JobFailedError(f"workers were lost {_TURNS_MAX} times as they stored the result; run it again")

    def _await_workers(self, pool: Pool, detector: FailureDetector) -> None:
        """A new schedule reads the receipts only once, and repeats the work of any worker that does not answer then."""

        def is_any_awaited() -> bool:
            # If most are silent, the fault is likely to be here, and nearly all work would be repeated.
            patience = math.inf if detector.seconds_cut_off() else ABSENCE_SECONDS_MAX
            given_up = detector.missed_for(min(patience, self.resources.wait_seconds / 3))
            ready = [name for name, node in detector.live_nodes().items() if node.actor]
            return bool(pool.members().keys() - (pool.current().keys() & ready) - set(given_up))

        while is_any_awaited():
            self.head.require()
            time.sleep(0.01)

    def _reread_input(self, pool: Pool, detector: FailureDetector) -> None:
        """Has the workers read their shards again, and takes in the digests of those that answer."""
        if all(each.contents.has_all for each in self.source.inputs):
            return
        _native.failpoint("knn.before_reread")
        replies = {name: actor.reread_input.remote().future() for name, (_, actor) in pool.current().items()}
        deadline = time.monotonic() + self.resources.wait_seconds

        def awaited() -> list[futures.Future]:
            live = (name for name, node in detector.live_nodes().items() if node.actor and name in replies)
            return [replies[name] for name in live if not replies[name].done()]

        with detector.listening(lambda: None):
            while (waiting := awaited()) and time.monotonic() < deadline:
                futures.wait(waiting, _PROGRESS_SECONDS)
                self.head.require()
        for reply in filter(futures.Future.done, replies.values()):
            if not (error := reply.exception()):
                for shard, digest in reply.result().items():
                    self.source.record(shard, digest)
            elif isinstance(cause := getattr(error, "cause", None), InputError):
                raise cause

    def _drive(
        self, driver: Driver, detector: FailureDetector, pool: Pool, planned_for: int
    ) -> list[dict] | None:
        """The files of the result, once the schedule has them all. None if the job had better be planned again."""
        shown_at, plan, stalls = 0.0, None, Stalls(pool, self.resources.wait_seconds)
        with contextlib.closing(driver.steps()) as steps:
            for _ in steps:
                detector.adapt_timeout(driver.schedule.round(), driver.now())
                if driver.ending or driver.now() > shown_at + _PROGRESS_SECONDS:
                    shown_at, plan = driver.now(), plan or json.loads(driver.schedule.plan() or "null")
                    progress = json.loads(driver.schedule.progress())
                    self.observe({"progress": progress | {"plan": plan}})
                    if not driver.ending:
                        self.head.require()
                        stalls.look(progress)
                        self.keeper.mention(history=progress["history"])
                        staying = sum(not member.notice_seconds for member in pool.members().values())
                        if staying >= _GROWTH_MIN * planned_for and _is_early(
                            progress, len(self.source.shard_rows)
                        ):
                            return None
                        pool.dismiss(progress["released"])
                        if progress["stalled"]:  # Ray takes over a minute to give up a paused worker.
                            pool.dismiss(detector.missed_for(self.resources.wait_seconds / 3))
        match driver.ending:
            case {"do": "commit", "files": files}:
                return files
            case {"failure": {"task": {"RepeatedId": {"id": repeated, "shards": shards}}}}:
                where = ", and in ".join(dict.fromkeys(map(self.source.describe, shards)))
                raise InputError(
                    f"id {id_of(repeated, self.source.id_type)} appears twice, in {where}; give each point its own id, "
                    "or number the rows with --id-column none"
                )
            case {"failure": {"task": {"BadInput": reason}}}:
                raise InputError(reason)
        raise JobFailedError(explain(driver.ending["failure"]))
