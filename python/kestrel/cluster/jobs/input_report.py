"""What a job's report says of its input."""

from typing import Any

from kestrel.cluster.catalog.manifest import Snapshot, short_digest


def describe_input(snapshot: Snapshot, left_out: dict[str, Any]) -> dict[str, Any]:
    """The report's fields. `left_out` are those on the rows that the job did without."""
    batches = snapshot.batches
    fields: dict[str, Any] = {
        "dataset": snapshot.dataset,
        "batches": [batch.name for batch in batches],
        "batch_folders": [batch.folder for batch in batches],
        "kept": kept_types(snapshot),
    }
    if snapshot.queries:
        fields["query_batches"] = list(snapshot.queries)
    if model := max(batch.model for batch in batches):
        fields["model"] = model
    if left_out:
        # By these, a reader of the feeds can tell in which order they counted.
        fields |= left_out | {"batch_digests": [short_digest(batch.digest) for batch in batches]}
    if first_ids := sorted(batch.first_id for batch in batches if batch.first_id is not None):
        # By these, a reader of the feeds numbers their rows. It is given the feeds in this order.
        fields["first_ids"] = [None] * (len(batches) - len(first_ids)) + first_ids
    if features := next((batch.features for batch in batches if batch.features), None):
        fields["features"] = list(features)
    # The records of earlier releases do not say whether a batch has a key.
    if fields["kept"] and (known := [batch.key for batch in batches if batch.key is not None]):
        fields["key"] = max(known) or None
    # The digest of a batch with integer ids is a sum over its rows.
    if not (left_out or snapshot.queries) and all(
        batch.key == "" and not batch.keyed_digest for batch in batches
    ):
        fields["points_digest"] = f"{sum(int(batch.digest, 16) for batch in batches) % 2**128:032x}"
    return fields


def kept_types(snapshot: Snapshot) -> dict[str, str]:
    """The type in which readers give each kept column, in the order of the first batch."""
    types = (first := snapshot.batches[0]).kept
    if any(batch.kept != types for batch in snapshot.batches):
        from kestrel.io.drift import widest

        types = widest(batch.kept for batch in snapshot.batches)
    return {name: types[name] for name in first.kept_order}
