"""A committed job, as readers see it."""

from __future__ import annotations

import contextlib
import itertools
import json
import operator
import os
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property
from typing import TYPE_CHECKING, NamedTuple

from kestrel import s3
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd
from kestrel.data import catalog
from kestrel.data.reading import SealedFolder
from kestrel.errors import NotFoundError
from kestrel.local import REPORT_NAME
from kestrel.parallel import in_parallel
from kestrel.staging import staged_folder

if TYPE_CHECKING:
    import pyarrow as pa

    from kestrel._knn import Neighbors

# A slow consumer keeps this many files waiting in memory.
_FILES_AHEAD = 4


class NeighborList(NamedTuple):
    """One point's neighbours, nearest first."""

    id: int
    neighbors: list[int]
    distances: list[float]


class JobResult:
    """The neighbour lists of a committed job. Nothing is read until it is asked for.

    Every read takes the other copy of a file if one is down or corrupt. It raises `UnavailableError`
    if both are down, and `DataLostError` if both are gone.
    """

    def __init__(self, config: Config, etcd: Etcd, job: str):
        #: The job's id, dataset, `points` and `k`.
        self.record, report = catalog.committed(etcd, job)
        #: What `_report.json` holds.
        self.report: dict = report
        self._config, self._etcd = config, etcd

    def __repr__(self) -> str:
        return f"<JobResult {self.record.job}: {self.record.points:,} points, k = {self.record.k}>"

    def __len__(self) -> int:
        return self.record.points

    @cached_property
    def folder(self) -> SealedFolder:
        """The stored files."""
        job = self.record.job
        remedy = f"`kestrel delete {job}` and run the job again"
        return SealedFolder(self._config, self._etcd, self.record.folder, f"the result of job {job}", remedy)

    def neighbors(self, point: int) -> NeighborList:
        """Looks up one id. Each node searches its own files, so this is quick at any size."""
        point = operator.index(point)
        row = self.folder.find_row(point) if 0 <= point < 2**64 else None
        if row is None:
            raise NotFoundError(f"job {self.record.job} has no point with id {point}")
        return NeighborList(point, *row)

    def batches(self, columns: Sequence[str] | None = None) -> Iterator[pa.RecordBatch]:
        """Streams every row once, as `id`, `neighbors` and `distances`, always in the same order."""
        import pyarrow as pa
        import pyarrow.parquet as pq

        for data in in_parallel(self.folder.fetch, self.folder.files, _FILES_AHEAD):
            yield from pq.ParquetFile(pa.BufferReader(data)).iter_batches(columns=columns)

    def __arrow_c_stream__(self, requested_schema=None):
        """Lets Polars, DuckDB and others stream the rows themselves."""
        import pyarrow as pa

        batches = self.batches()
        first = next(batches)
        reader = pa.RecordBatchReader.from_batches(first.schema, itertools.chain([first], batches))
        return reader.__arrow_c_stream__(requested_schema)

    def to_arrow(self) -> pa.Table:
        """All rows, in memory."""
        import pyarrow as pa

        return pa.Table.from_batches(self.batches())

    def to_numpy(self) -> Neighbors:
        """All rows, in memory and by ascending id, as `kestrel.knn` returns them."""
        import numpy as np

        from kestrel._knn import gather

        table = self.to_arrow()
        return gather(table.to_batches(), np.sort(table["id"].to_numpy()), self.report)

    def to_sparse(self):
        """The graph of distances. Row and column `i` are the point with the `i`-th lowest id."""
        return self.to_numpy().to_sparse()

    def export(self, out: str | os.PathLike, *, fsync: bool = False) -> None:
        """Writes the new folder `out`, as `kestrel knn` would have. It appears whole or not at all.

        On `s3://` the objects appear one by one, and `_report.json` last.
        """
        folder = self.folder
        with s3.new_prefix(out) if s3.is_url(out) else _new_folder(out, fsync) as put:
            for _ in in_parallel(lambda file: put(file.name, folder.fetch(file)), folder.files):
                pass
            put(REPORT_NAME, (json.dumps(self.report, indent=2) + "\n").encode())


@contextlib.contextmanager
def _new_folder(out: str | os.PathLike, fsync: bool) -> Iterator[Callable[[str, bytes], object]]:
    with staged_folder(out, fsync) as stage:
        yield lambda name, data: (stage / name).write_bytes(data)
