"""Holds a history against the promises in docs/promises.md.

The rules use only the order of operations in real time: one that ended before another began
happened before it. Operations that overlap may have happened in either order, and one whose
outcome is unknown may take effect at any later time, or never.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace

import numpy as np

from .history import History, Op, Outcome
from .points import Points, Rows, batches_of, kept_columns, local_outlier_factor

READS = ("export", "neighbors", "verify")


@dataclass(frozen=True)
class Violation:
    promise: str
    evidence: str


def first_start(ops: Iterable[Op]) -> float:
    return min((op.start for op in ops), default=math.inf)


def first_end(ops: Iterable[Op]) -> float:
    return min((op.end for op in ops), default=math.inf)


def amid_a_restore(op: Op) -> Op:
    """From a restore until its orphans are adopted, the catalog may deny what it knew. What it affirms still binds."""
    if op.kind == "status" and op.ok:
        return replace(op, got={"jobs": {job: s for job, s in op.got["jobs"].items() if s == "committed"}})
    if op.kind == "batches" and op.ok:
        return replace(op, got=op.got | {"may_lack": True})
    is_denial = op.outcome in (Outcome.REFUSED, Outcome.NOT_COMMITTED, Outcome.FAILED)
    if (is_denial and op.kind in ("run", *READS)) or (op.ok and op.kind == "cancel"):
        return replace(op, outcome=Outcome.UNKNOWN)
    return op


class Job:
    """Every operation that says something of one job, `status` included."""

    def __init__(self, name: str, ops: list[Op]):
        self.name = name
        self.ops = [op for op in ops if op.subject == name or name in op.got.get("jobs", ())]
        self.runs = [op for op in self.of("run") if op.outcome != Outcome.REFUSED]
        self.exports = [op for op in self.of("export") if op.ok]
        # Once a deletion may have happened, nothing more is owed of the job.
        self.deleted = first_start(op for op in self.of("delete") if op.ok or op.unsure)
        self.committed = [op for op in self.ops if self.says_committed(op)]

    def of(self, *kinds: str) -> list[Op]:
        return [op for op in self.ops if op.kind in kinds]

    def state(self, op: Op) -> str | None:
        return op.got.get("jobs", {}).get(self.name)

    def says_committed(self, op: Op) -> bool:
        return self.state(op) == "committed" or (op.ok and op.kind in ("run", *READS))

    def says_uncommitted(self, op: Op) -> bool:
        return (
            self.state(op) not in (None, "committed")
            or (op.kind in READS and op.outcome == Outcome.NOT_COMMITTED)
            or (op.kind == "run" and op.outcome == Outcome.FAILED)
            or (op.kind == "cancel" and op.ok)
        )

    def submitted_between(self) -> tuple[float, float]:
        """The job pinned its batches at some instant in this span."""
        known = (op for op in self.ops if self.says_committed(op) or self.state(op))
        stopped = (op for op in self.runs if op.outcome == Outcome.FAILED)
        return first_start(self.runs), min(first_end(known), first_end(stopped))


@dataclass(frozen=True)
class View:
    """The batches that a job or a listing saw, at some instant between `start` and `end`."""

    who: str
    batches: frozenset[int]
    start: float
    end: float
    may_lack: bool = False


class Checker:
    def __init__(self, history: History):
        self.history = history
        self.ops = history.ops()
        self.restores = self.of("restore")
        self.ops = [amid_a_restore(op) if self.meets_a_restore(op.start, op.end) else op for op in self.ops]
        setup = self.of("setup")[0].got
        self.points = Points(**setup["points"])
        self.must_commit = setup["one_at_a_time"]
        self.jobs = [Job(name, self.ops) for name in sorted({op.subject for op in self.of("run")})]

    def of(self, *kinds: str) -> list[Op]:
        return [op for op in self.ops if op.kind in kinds]

    def meets_a_restore(self, start: float, end: float) -> bool:
        return any(start < restore.end and restore.start < end for restore in self.restores)

    def violations(self) -> list[Violation]:
        found = [*self.snapshots(), *self.same_answers(), *self.nothing_lost(), *self.explicit_and_timely()]
        found += [*self.one_version(), *self.distinct_ids(), *self.two_copies(), *self.comparisons()]
        for job in self.jobs:
            for rule in (self.exact, self.atomic, self.repeatable, self.stays_stopped, self.finishes):
                found += rule(job)
        return found

    def counts(self) -> Counter:
        counts = Counter(operations=sum(op.client != "harness" for op in self.ops))
        counts["inputs changed under a reader"] = sum(
            op.got["was_held"] and op.sent["change"] != "left alone" for op in self.of("changing")
        )
        counts["jobs that failed on their repeated id"] = sum(
            op.got["names_the_id"] for op in self.of("repeated id")
        )
        counts["batches acknowledged"] = len({op.subject for op in self.of("ingest") if op.ok})
        for job in self.jobs:
            cancelled = any(op.ok or op.unsure for op in job.of("cancel"))
            failed = any(op.outcome == Outcome.FAILED for op in job.runs)
            counts["jobs"] += 1
            counts["jobs committed"] += bool(job.committed)
            counts["jobs cancelled"] += cancelled and failed
            counts["jobs that failed first"] += failed and not cancelled
            counts["jobs verified"] += any(op.ok for op in job.of("verify"))
            counts["exports compared"] += len(job.exports)
            counts.update({f"jobs with {trait}" for op in job.exports for trait in op.got.get("traits", ())})
        return counts

    def batches_read(self, export: Op) -> frozenset[int]:
        """By the ids of its rows, and for queries by its report too, which `exact` then holds the lists against."""
        return batches_of(self.history.rows(export.got["rows"]).ids).union(export.got.get("batches", ()))

    def exact(self, job: Job) -> Iterator[Violation]:
        """Every row that was read equals brute force over whole batches, and none is missing."""
        if not job.runs:
            return
        # What a failed export leaves in place must be whole too.
        for op in {op.got.get("rows"): op for op in (*job.of("leftover"), *job.exports)}.values():
            if "malformed" in op.got:
                yield Violation("exact", f"{op}: {op.got['malformed']}")
                continue
            rows = self.history.rows(op.got["rows"])
            batches, sent = self.batches_read(op), job.runs[0].sent
            if not batches or not batches <= {op.subject for op in self.of("ingest")}:
                yield Violation("exact", f"{op} has no rows, or ids that nobody sent")
                continue
            if "queries-batch" in sent:
                truth = self.points.of_queries(batches, sent["k"], "without" in sent)
            else:
                truth = self.points.brute_force(batches, sent["k"])
            if difference := differ(rows, truth):
                yield Violation("exact", f"{op}: {difference}")
            elif "scores" in job.runs[0].sent and not scores_agree(rows, truth, job.runs[0].sent):
                yield Violation("exact", f"{op}: the scores are missing or wrong")
            for name, owed in kept_columns(rows.ids).items() if self.points.keeps else ():
                if not np.array_equal(getattr(rows, name), owed):
                    yield Violation("kept", f"{op}: column {name} is missing, or has other rows' values")
            for lookup in job.of("neighbors"):
                if lookup.ok and not lookup_agrees(lookup, truth):
                    yield Violation("exact", f"{lookup} of id {lookup.sent['id']} got {lookup.got}")

    def atomic(self, job: Job) -> Iterator[Violation]:
        """A job turns from uncommitted to committed once, for everyone, after it is submitted."""
        if not job.committed:
            return
        seen = min(job.committed, key=lambda op: op.end)
        if seen.end < first_start(job.runs):
            yield Violation("atomic", f"{seen} came before the job was submitted")
        for op in job.ops:
            refused = op.kind == "export" and op.outcome == Outcome.REFUSED
            if seen.end < op.start and op.end < job.deleted and (job.says_uncommitted(op) or refused):
                yield Violation("atomic", f"{seen} saw {job.name} committed, and then {op} did not")
                break
        for fence in job.of("fence"):
            if fence.start < seen.end < fence.end:
                yield Violation("fenced", f"{seen}: only a deposed coordinator could commit in {fence}")
        gone = first_end(op for op in job.of("delete") if op.ok)
        for op in job.committed:
            if op.start > gone and op.kind in READS:
                yield Violation("atomic", f"{op} read a job that was deleted at {gone:.2f}")

    def repeatable(self, job: Job) -> Iterator[Violation]:
        """One id means one set of parameters, and one output."""
        outputs = {(op.got.get("rows"), op.got.get("digest")): op for op in job.exports}
        if len(outputs) > 1:
            yield Violation("repeatable", " differs from ".join(map(str, outputs.values())))
        for op in job.runs:
            if op.ok and op.sent != job.runs[0].sent:
                yield Violation("repeatable", f"{op} took {op.sent} for a job with {job.runs[0].sent}")
        for op in job.of("run"):
            if op.outcome == Outcome.REFUSED and job.runs and op.sent == job.runs[0].sent:
                yield Violation("repeatable", f"{op} refused the job's own parameters: {op.stderr}")

    def stays_stopped(self, job: Job) -> Iterator[Violation]:
        """A job that was cancelled or failed commits only if it is run again."""
        stops = [op for op in job.of("cancel", "run") if job.says_uncommitted(op)]
        seen = first_end(job.committed)
        for stop in stops if job.committed else ():
            # A run that was open at the stop may have been the one to submit the job anew.
            again = (run for run in job.runs if run.outcome != Outcome.FAILED or run.start > stop.end)
            if not any((run.unsure or run.end > stop.start) and run.start < seen for run in again):
                yield Violation("stays stopped", f"{job.committed[0]} after {stop}, with no run since")

    def finishes(self, job: Job) -> Iterator[Violation]:
        """Once all is healed, every job commits and can be read; under single faults none fails."""
        if self.must_commit and not any(op.ok or op.unsure for op in job.of("cancel")):
            for op in job.runs:
                if op.outcome == Outcome.FAILED:
                    yield Violation("survives one fault", f"{op}: {op.stderr}")
        healed = first_end(self.of("healed"))
        if healed < job.deleted == math.inf and not any(op.start > healed for op in job.exports):
            last = job.of("run", "export")[-1]
            promise = "durable" if job.committed else "finishes"
            yield Violation(promise, f"{job.name} cannot be read after healing: {last} {last.stderr}")

    def views(self) -> Iterator[View]:
        for op in self.of("batches"):
            if op.ok:
                yield View(str(op), frozenset(op.got["batches"]), op.start, op.end, "may_lack" in op.got)
        for job in self.jobs:
            start, end = job.submitted_between()
            # A restore may forget a job that has not committed, which then takes its batches anew.
            if self.meets_a_restore(start, first_end(job.committed)):
                end = first_end(job.committed)
            for op in {op.got["rows"]: op for op in job.exports if "rows" in op.got}.values():
                yield View(job.name, self.batches_read(op), start, end)

    def snapshots(self) -> Iterator[Violation]:
        """Jobs and listings see every batch acknowledged before them, and none that could not be there."""
        views = list(self.views())
        ingests, drops = defaultdict(list), defaultdict(list)
        for op in self.of("ingest", "drop"):
            if op.ok or op.unsure:
                (ingests if op.kind == "ingest" else drops)[op.subject].append(op)
        for batch in {*ingests, *(batch for view in views for batch in view.batches)}:
            sent = ingests[batch]
            # Having been seen binds as much as having been acknowledged.
            there = first_end([*(op for op in sent if op.ok), *(v for v in views if batch in v.batches)])
            dropped = first_end(op for op in drops[batch] if op.ok)
            may_return = any(op.unsure or op.end > first_start(drops[batch]) for op in sent)
            for view in views:
                span = f"{view.who}, between {view.start:.2f} and {view.end:.2f},"
                if batch not in view.batches:
                    if there < view.start and view.end < first_start(drops[batch]) and not view.may_lack:
                        yield Violation("included", f"{span} lacks batch {batch}, there since {there:.2f}")
                elif view.end < first_start(sent):
                    yield Violation("pinned", f"{span} has batch {batch}, which was refused or sent later")
                elif dropped < view.start and not may_return:
                    yield Violation("pinned", f"{span} has batch {batch}, dropped at {dropped:.2f}")
        for op in self.of("batches"):
            if op.ok and len(set(op.got["batches"])) < len(op.got["batches"]):
                yield Violation("once", f"{op} lists a batch twice: {op.got['batches']}")

    def same_answers(self) -> Iterator[Violation]:
        """The same question has the same rows, scores and digest to the bit, whatever the plan and the faults."""
        answers = defaultdict(dict)
        for job in self.jobs:
            for op in job.exports[:1]:
                if job.runs and "rows" in op.got:
                    sent, batches = job.runs[0].sent, self.batches_read(op)
                    question = batches, sent["k"], sent.get("scoring"), "without" in sent
                    answers[question][op.got["rows"], op.got.get("digest")] = op
        for outputs in answers.values():
            if len(outputs) > 1:
                yield Violation("same answer", " differs from ".join(map(str, outputs.values())))

    def one_version(self) -> Iterator[Violation]:
        """A command whose input changed refuses and leaves nothing, or gives each card its own vector's row."""
        for op in self.of("changing"):
            what = f"{op}, {op.sent['command']} of a file that was {op.sent['change']},"
            if op.ok:
                # Rows were numbered anew, so ties may fall otherwise. Distances do not depend on that.
                truth = self.points.brute_force(frozenset({0}), op.sent["k"])
                owed = kept_columns(truth.ids) | {"distances": truth.distances}
                got = zip(*(op.got["columns"][name] for name in owed), strict=True)
                if sorted(got) != sorted(zip(*(column.tolist() for column in owed.values()), strict=True)):
                    yield Violation("kept", f"{what} gave cards the rows of other vectors")
            elif op.outcome != Outcome.REFUSED or op.sent["change"] == "left alone" or op.got.get("leftover"):
                yield Violation("kept", f"{what} gave neither a result nor a clean refusal: {op.stderr}")

    def distinct_ids(self) -> Iterator[Violation]:
        """A job with a repeated id never commits. Unless faults overlap, that id is the reason that it gives."""
        for op in self.of("repeated id"):
            if op.ok or op.got["is_readable"]:
                yield Violation("distinct ids", f"{op} committed")
            elif self.must_commit and not op.got["names_the_id"]:
                yield Violation("distinct ids", f"{op} does not name the id: {op.stderr}")

    def nothing_lost(self) -> Iterator[Violation]:
        """The faults never destroy both copies, so Kestrel may never say that they are gone."""
        deleted = {job.name: job.deleted for job in self.jobs}
        for op in self.ops:
            if op.outcome == Outcome.LOST and op.end < deleted.get(op.subject, math.inf):
                yield Violation("durable", f"{op}: {op.stderr}")
        for op in self.of("adoption"):
            if op.got["found"] != op.got["owed"]:
                yield Violation("durable", f"{op}: {op.got['found']}, where {op.got['owed']} was owed")
        for op in self.of("stuck"):
            status = op.got.get("status") or {"nodes": [], "without_a_live_copy": []}
            if status["without_a_live_copy"] and all(node["state"] == "up" for node in status["nodes"]):
                yield Violation("durable", f"{op}: no node has {status['without_a_live_copy']}")

    def two_copies(self) -> Iterator[Violation]:
        """A batch that has just been acknowledged has no file on one disk alone, whichever disk is then destroyed."""
        for census in self.of("lone copies"):
            dropped = {op.subject for op in self.of("drop") if op.start < census.end}
            for op in (op for op in self.of("ingest") if op.subject not in dropped):
                lone = [name for name in census.got["files"] if name.split("/")[0] == op.got.get("folder")]
                if lone and census.start <= op.start and op.end <= census.got["counted_at"]:
                    yield Violation("durable", f"{op} was acknowledged with {lone} on one host")

    def comparisons(self) -> Iterator[Violation]:
        """What `successions` read is what was owed."""
        for op in self.of("comparison"):
            if op.got["found"] != op.got["owed"]:
                yield Violation(
                    op.got["promise"], f"{op}: {op.got['found']}, where {op.got['owed']} was owed"
                )

    def explicit_and_timely(self) -> Iterator[Violation]:
        for op in self.ops:
            if op.outcome == Outcome.CRASHED:
                yield Violation("explicit", f"{op}: {op.stderr}")
            elif op.outcome == Outcome.HUNG:
                yield Violation("never hangs", f"{op}: {op.stderr}")
            elif op.kind == "stuck":
                yield Violation("recovers", f"{op}: {op.got['why']}")


def differ(rows: Rows, truth: Rows) -> str | None:
    if not np.array_equal(rows.ids, truth.ids):
        return f"its {len(rows.ids)} ids are not the {len(truth.ids)} of the batches they came from"
    if rows.neighbors.shape != truth.neighbors.shape:
        return f"lists of {rows.neighbors.shape[1]}, not {truth.neighbors.shape[1]}"
    wrong = np.flatnonzero(((rows.neighbors != truth.neighbors) | (rows.distances != truth.distances)).any(1))
    if not len(wrong):
        return None
    return f"{len(wrong)} of {len(rows.ids)} rows differ from brute force, first id {rows.ids[wrong[0]]}"


def scores_agree(rows: Rows, truth: Rows, options: dict) -> bool:
    """The values of a combined score are left to `verify`, and to the rule of the same answer."""
    if options.get("scoring") == "k-distance":
        return rows.lof is not None and np.array_equal(rows.lof, truth.distances[:, -1])
    if options.get("scoring") == "combined":
        return rows.lof is not None and bool((rows.lof >= 1).all())
    return rows.lof is not None and np.allclose(rows.lof, local_outlier_factor(truth), rtol=1e-5, atol=0)


def lookup_agrees(lookup: Op, truth: Rows) -> bool:
    row = truth.ids == np.uint64(lookup.sent["id"])
    return truth.neighbors[row].tolist() == [lookup.got["neighbors"]] and np.array_equal(
        truth.distances[row][0], np.array(lookup.got["distances"], np.float32)
    )
