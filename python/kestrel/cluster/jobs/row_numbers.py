"""Keeps `--on-repeat first` from losing points whose ids are only the numbers of their rows.

Every `.npy` file without `--first-id` has the ids 0, 1, 2 and so on. Such a row is a repeat only if its vector is too.
"""

from collections.abc import Collection, Sequence

import numpy as np
import pyarrow as pa

from kestrel.cluster.catalog.manifest import Batch, is_shard
from kestrel.cluster.jobs.repeated_keys import BatchReader
from kestrel.errors import JobFailedError
from kestrel.io import keys
from kestrel.results.own_points import matrix_of


def refuse_distinct_points(
    reader: BatchReader, batches: Sequence[Batch], with_repeats: Collection[str]
) -> None:
    """Raises `JobFailedError` if a batch that is numbered from 0 would lose a row to one with another vector."""
    numbered = {b.name: b.points for b in batches if b.name in with_repeats and b.has_default_ids}
    if not numbered:
        return
    count = max(numbered.values())
    owners, hashes = np.full(count, -1, np.int32), np.zeros(count, np.uint64)
    for number, batch in enumerate(batches):
        for file in filter(is_shard, (folder := reader.folder(batch)).files):
            if not (is_low := (ids := reader.ids(batch, file)) < count).any():
                continue
            ids, own = ids[is_low], _hashes(reader.table(batch, folder, file, ["vector"]))[is_low]
            is_first = owners[ids] < 0
            owners[ids[is_first]], hashes[ids[is_first]] = number, own[is_first]
            if batch.name in numbered and len(others := ids[hashes[ids] != own]):
                raise JobFailedError(
                    f"the ids of batch {batch.name} are only the numbers of its rows, and row {others.min()} is another "
                    f"point than that id in batch {batches[owners[others.min()]].name}, so it is no repeat: "
                    "ingest it again with ids of its own, by --first-id (`ids` in Python), then "
                    f"`kestrel drop {reader.dataset} {batch.name}`, and run under a new job id"
                )


def _hashes(shard: pa.Table) -> np.ndarray:
    vectors = matrix_of(shard) + np.float32(0)  # That makes 0 of -0.
    kind = pa.binary(vectors.shape[1] * vectors.itemsize)
    return keys.hashes(pa.Array.from_buffers(kind, len(vectors), [None, pa.py_buffer(vectors)]))
