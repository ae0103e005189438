"""`run --queries-batch`: which of a job's batches hold its queries."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

from kestrel.cluster.catalog.manifest import Snapshot
from kestrel.core.batch_order import matching
from kestrel.errors import InputError, JobFailedError, NotFoundError


def query_batches(dataset: str, batches: Sequence[str], patterns: Sequence[str] | None) -> list[str]:
    """Those that match. Raises unless each pattern matches one, and some batch is left to search."""
    for pattern in patterns or ():
        if not matching(batches, [pattern]):
            raise NotFoundError(
                f"--queries-batch {pattern} is none of the job's batches; see `kestrel batches {dataset}`"
            )
    if len(chosen := matching(batches, patterns or ())) == len(batches):
        raise InputError(
            "--queries-batch matches all of the job's batches, so none is left to search; name fewer"
        )
    return chosen


def divided(snapshot: Snapshot, patterns: Sequence[str] | None) -> Snapshot:
    """The snapshot with any `queries`. Raises `JobFailedError` if the job would have no rows, or nothing to search."""
    if patterns:
        queries = dict.fromkeys(matching([batch.name for batch in snapshot.batches], patterns))
        shards = sorted(snapshot.shards, key=lambda shard: shard.batch in queries)
        snapshot = replace(snapshot, queries=tuple(queries), shards=shards)
        if not snapshot.query_rows:
            raise JobFailedError("it has no queries: no batch matches, or all their rows are left out")
    if snapshot.points == snapshot.query_rows:
        raise JobFailedError("it has no points to search: they are all queries, or are all left out")
    return snapshot


def sizes_of(snapshot: Snapshot) -> dict[str, Any]:
    """The fields of a spec that count a job's points and any queries."""
    fields: dict[str, Any] = {"points": snapshot.points - snapshot.query_rows, "shards": len(snapshot.shards)}
    if queries := set(snapshot.queries):
        first_shard = sum(shard.batch not in queries for shard in snapshot.shards)
        fields["queries"] = {"rows": snapshot.query_rows, "first_shard": first_shard}
    return fields
