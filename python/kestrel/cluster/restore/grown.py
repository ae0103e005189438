"""Whether one stored batch without ids is another with rows added. An ingest sees that, unless a restore came between."""

import io
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel._native import Input, StoreClient, StoreError
from kestrel.cluster import membership
from kestrel.cluster.catalog.manifest import Batch, DurableFile, is_shard, row_mark
from kestrel.cluster.catalog.row_runs import lies_within, mark_with_kept, row_hashes
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.failures import explain
from kestrel.errors import UnavailableError
from kestrel.io import inputs

#: By folder. `adopt --all` may compare one batch with hundreds of others, and a sealed folder never changes.
_running_sums: dict[str, np.ndarray] = {}
_CACHED_ROWS_MAX = 1 << 26


class StoredBatch:
    """Reads a batch without ids, which has these files."""

    def __init__(self, client: StoreClient, etcd: Etcd, batch: Batch, files: Sequence[DurableFile]) -> None:
        self._client, self._etcd, self._folder, self._files = client, etcd, batch.folder, sorted(files)

    def holds(self, part: Batch) -> bool:
        """Whether the smaller batch `part` is a run of its rows."""
        if (sums := _running_sums.get(self._folder)) is None:
            shards = (self._points(file) for file in self._files if is_shard(file))
            hashes = b"".join([bytes(8), *(shard.hash_vectors(0, shard.rows) for shard in shards)])
            if sum(map(len, _running_sums.values())) > _CACHED_ROWS_MAX:
                _running_sums.clear()
            sums = _running_sums[self._folder] = np.frombuffer(hashes, np.uint64).cumsum()
        return lies_within(part, sums, self._mark)

    def _mark(self, start: int, stop: int) -> str:
        total = sum(
            self._points(file).digest_under(first, np.zeros(end - first, np.uint64))
            for file, first, end in self._runs(start, stop, in_shards=True)
        )
        digest = f"{total % 2**128:032x}"
        kept = [
            int(row_hashes(io.BytesIO(self._fetch(file)))[first:end].sum())
            for file, first, end in self._runs(start, stop, in_shards=False)
        ]
        return mark_with_kept(digest, sum(kept) % 2**64) if kept else row_mark(digest)

    def _runs(self, start: int, stop: int, *, in_shards: bool) -> Iterator[tuple[DurableFile, int, int]]:
        """Each file of that kind that has some of these rows, and where in it they start and stop."""
        at = 0
        for file in (file for file in self._files if is_shard(file) == in_shards):
            if start < at + file.rows and at < stop:
                yield file, max(0, start - at), min(file.rows, stop - at)
            at += file.rows

    def _points(self, shard: DurableFile) -> Input:
        """In the order in which they were sent."""
        return inputs.from_memory(pq.ParquetFile(pa.BufferReader(self._fetch(shard))).read().sort_by("id"))

    def _fetch(self, file: DurableFile) -> bytes:
        if not (holders := membership.present(file.nodes, membership.stores(self._etcd, file.nodes))):
            raise UnavailableError(
                f"no holder of a part of {self._folder} is up: start every host, and adopt again"
            )
        try:
            return self._client.get(
                [holder.peer for holder in holders], file.path(self._folder), file.checksum
            )
        except StoreError as error:
            raise explain(f"cannot compare {self._folder} with the other batches", [error]) from None
