"""Whether one stored batch without ids has the rows of another. An ingest sees that, unless a restore came between."""

import io
from collections.abc import Iterator, Sequence
from functools import lru_cache

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel._native import Input, StoreClient, StoreError
from kestrel.cluster import membership
from kestrel.cluster.catalog.manifest import Batch, DurableFile, is_shard
from kestrel.cluster.catalog.row_runs import lies_within, row_hashes
from kestrel.cluster.catalog.row_sample import HashedRows
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.failures import explain
from kestrel.errors import UnavailableError
from kestrel.io import inputs

#: By folder. `adopt --all` may compare one batch with hundreds of others, and a sealed folder never changes.
_hashed: dict[str, HashedRows] = {}
_CACHED_ROWS_MAX = 1 << 26


class StoredBatch:
    """Reads a batch that has these files. Only `kept_files` is for one with ids too."""

    def __init__(self, client: StoreClient, etcd: Etcd, batch: Batch, files: Sequence[DurableFile]) -> None:
        self._client, self._etcd, self._folder, self._files = client, etcd, batch.folder, sorted(files)
        self._row_hashes = lru_cache(2)(lambda file: row_hashes(io.BytesIO(self._fetch(file))))

    def holds(self, part: Batch) -> bool:
        """Whether `part` is a run of its rows, or has nearly all of its own among them."""
        if (hashed := _hashed.get(self._folder)) is None:
            shards = (self._points(file) for file in self._files if is_shard(file))
            hashes = b"".join([bytes(8), *(shard.hash_vectors(0, shard.rows) for shard in shards)])
            if sum(len(each.sums) for each in _hashed.values()) > _CACHED_ROWS_MAX:
                _hashed.clear()
            hashed = _hashed[self._folder] = HashedRows(np.frombuffer(hashes, np.uint64).cumsum())
        is_smaller = part.points < len(hashed.sums) - 1
        return (is_smaller and lies_within(part, hashed.sums, self)) or hashed.have_most_of(part.sample, self)

    def digest(self, start: int, stop: int) -> str:
        """See `Runs`."""
        total = sum(
            self._points(file).digest_under(first, np.zeros(end - first, np.uint64))
            for file, first, end in self._runs(start, stop, in_shards=True)
        )
        return f"{total % 2**128:032x}"

    def kept_hashes(self, start: int, stop: int) -> np.ndarray:
        """See `Runs`."""
        runs = self._runs(start, stop, in_shards=False)
        pieces = (self._row_hashes(file)[first:end] for file, first, end in runs)
        return np.concatenate([np.zeros(0, np.uint64), *pieces])

    def kept_files(self) -> Iterator[bytes]:
        """Its files of kept columns."""
        return (self._fetch(file) for file in self._files if not is_shard(file))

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
