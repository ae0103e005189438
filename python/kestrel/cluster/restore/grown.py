"""Whether one stored batch without ids is another with rows added. An ingest sees that, unless a restore came between."""

from collections.abc import Iterable

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel._native import StoreClient, StoreError
from kestrel.cluster import membership
from kestrel.cluster.catalog.manifest import Batch, DurableFile, is_shard
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.failures import explain
from kestrel.errors import UnavailableError
from kestrel.io import inputs
from kestrel.io.kept_files import first_row_number


def has_at_an_end(
    client: StoreClient, etcd: Etcd, batch: Batch, files: Iterable[DurableFile], part: Batch
) -> bool:
    """Whether the first or the last rows of `batch`, which has these files, have the vectors of `part`. It reads them."""
    members, sums = membership.members(etcd), [0, 0]
    for file in filter(is_shard, files):
        if not (peers := [member.peer for member in membership.present(file.nodes, members)]):
            raise UnavailableError(
                f"no holder of a part of {batch.folder} is up: start every host, and adopt again"
            )
        try:
            data = client.get(peers, file.path(batch.folder), file.checksum)
        except StoreError as error:
            raise explain(f"cannot compare {batch.folder} with {part.folder}", [error]) from None
        shard = pq.ParquetFile(pa.BufferReader(data)).read()
        rows = shard["id"].to_numpy() - np.uint64(first_row_number(batch.digest))
        for end, is_within in enumerate([rows < part.points, rows >= batch.points - part.points]):
            if count := int(is_within.sum()):
                sums[end] += inputs.from_memory(shard.filter(is_within)).digest_under(
                    0, np.zeros(count, np.uint64)
                )
    return int(part.keyed_digest, 16) in [total % 2**128 for total in sums]
