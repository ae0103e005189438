"""The last checks before a job's commit, and its writes, which should fit in one request to etcd."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Callable, Iterable

from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.manifest import DurableFile, Result
from kestrel.cluster.catalog.records import COMMITTED, Job
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Clause
from kestrel.cluster.jobs.progress import outline
from kestrel.cluster.membership import NODES_ASKED_AT_ONCE
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.repair.health import silent_members
from kestrel.core.parallel import in_parallel
from kestrel.runtime.failure_detector import FailureDetector
from kestrel.runtime.member import Member

_SPANS_MIN, _SPANS_MAX = 1_000, 25_000
_FAULTS_MAX = 1_000
#: For keys, framing and the comparisons that every commit has.
_SPARE_BYTES = 16 << 10
#: For the comparison that a holder is unchanged, beside its name: the key's prefix and a revision.
_HOLDER_BYTES = 80
#: How long each holder has to say that it has lost a file.
_LAST_LOOK_SECONDS = 5.0
#: What the job's record leaves out of the report.
_DETAILS = (
    "timeline",
    "faults",
    "kinds",
    "rounds",
    "batches",
    "batch_folders",
    "query_batches",
    "batch_digests",
    "first_ids",
    "features",
    "duplicate_groups",
    "repeats",
)


def wait_for_hosts_that_stay(
    context: Context, detector: FailureDetector, is_over: Callable[[], bool]
) -> None:
    """Waits while so many hosts have notice that no commit can succeed. Each refusal would count against the job."""
    while not (is_over() or context.stop.is_set()):
        members = [live.member for live in detector.live_nodes().values()]
        staying = [member for member in members if not member.notice_seconds]
        has_notice = any(0 < member.notice_seconds < math.inf for member in members)
        if not has_notice or Redundancy.of(members).is_met(staying):
            return
        context.stop.wait(0.2)


def have_vanished(
    context: Context,
    store: _native.StoreClient,
    folder: str,
    files: list[DurableFile],
    holders: Iterable[Member],
) -> bool:
    """Whether a node that has stayed says that it lacks one of the files that it confirmed, or has fallen silent.

    The commit's own comparisons answer for one that has left, but a lease outlasts the loss of its host.
    If all are silent, nothing points to any of them, and another turn could make no better copies.
    """
    members, store = membership.members(context.etcd), store.impatient(timeout=_LAST_LOOK_SECONDS)
    held = defaultdict(list)
    for file in files:
        for node in file.nodes:
            held[node].append((file.path(folder), file.checksum))

    def lacks_any(node: str) -> bool | None:
        try:
            return bool(store.confirm(members[node].peer, held[node]))
        except _native.StoreError:
            return None

    stayed = list({holder.name for holder in holders if membership.has_stayed(holder, members)})
    answers = list(in_parallel(lacks_any, stayed, NODES_ASKED_AT_ONCE))
    if any(answers) or None not in answers:
        return any(answers)
    # A disk may only be slow, and a ping touches none.
    return 0 < len(silent_members(store, {node: members[node] for node in stayed})) < len(stayed)


def commit_writes(
    job: Job, result: Result, files: list[DurableFile], report: dict, request_bytes_max: int
) -> list[Clause]:
    """The timeline gives up its shortest spans, since nothing depends on it. If that is not enough, see `etcd/parts.py`."""
    summary = {name: value for name, value in report.items() if name not in _DETAILS}
    record = job.put(
        state=COMMITTED,
        spec=job.spec | {"pace": None},
        summary=summary | {"plan": outline(report["plan"])},
    )
    spans = min(len(report["timeline"]), _SPANS_MAX)
    holders = {node for file in files for node in file.nodes}
    spare_bytes = _SPARE_BYTES + sum(_HOLDER_BYTES + len(node) for node in holders)
    while True:
        details = {"timeline": _longest(report["timeline"], spans), "faults": report["faults"][:_FAULTS_MAX]}
        writes = [record, *catalog.commit_result(result, files, report | details)]
        sizes = {write.key: len(write.text) for write in writes}
        excess = sum(sizes.values()) + spare_bytes - request_bytes_max
        if spans <= _SPANS_MIN or excess <= 0:
            return writes
        # The report is nearly all spans. Aiming a little low saves another try.
        spans = max(_SPANS_MIN, int(0.98 * spans * (1 - excess / sizes[keys.report(job.id)])))


def _longest(timeline: list[dict], count: int) -> list[dict]:
    if len(timeline) > count:
        timeline = sorted(timeline, key=lambda span: span["start"] - span["end"])[:count]
    return [_rounded(span) for span in timeline]


def _rounded(value):
    if isinstance(value, dict):
        return {name: _rounded(each) for name, each in value.items()}
    return round(value, 3) if isinstance(value, float) else value
