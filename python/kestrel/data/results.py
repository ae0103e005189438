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

from kestrel import _native
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd
from kestrel.data import catalog
from kestrel.data.manifest import DurableFile
from kestrel.data.reading import SealedFolder
from kestrel.errors import NotFoundError
from kestrel.lake import prefix, store
from kestrel.local import ENGINE_ID_TYPE, REPORT_NAME, id_type_of
from kestrel.parallel import in_parallel
from kestrel.staging import staged_folder

if TYPE_CHECKING:
    import pyarrow as pa

    from kestrel._knn import Neighbors

# A slow consumer keeps this many files waiting in memory.
_FILES_AHEAD = 4
# For more of a file's rows than this, fetching all of it is quicker than asking its node for each.
_ROWS_PICKED_MAX = 2048


class NeighborList(NamedTuple):
    """One point's neighbours, nearest first."""

    id: int
    neighbors: list[int]
    distances: list[float]
    #: The outlier score, if the job has scores.
    score: float | None = None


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
    def _folder(self) -> SealedFolder:
        job = self.record.job
        remedy = f"`kestrel delete {job}` and run the job again"
        return SealedFolder(self._config, self._etcd, self.record.folder, f"the result of job {job}", remedy)

    @cached_property
    def _files(self) -> list[DurableFile]:
        """Those of rows. With scores, each has a sidecar that holds them."""
        return [file for file in self._folder.files if "-rows-" in file.name]

    def _fetch(self, file: DurableFile) -> bytes:
        rows, id_type = self._folder.fetch(file), id_type_of(self.report)
        if self.report["scores"]:
            rows = _native.attach_scores(rows, self._fetch_scores(file))
        return rows if id_type == ENGINE_ID_TYPE else _native.cast_ids(rows, id_type)

    def _fetch_scores(self, file: DurableFile) -> bytes:
        return self._folder.fetch(self._folder.file(file.name.replace("-rows-", "-scores-")))

    def _scores(self, file: DurableFile) -> pa.Table:
        return _parquet(self._fetch_scores(file)).read(use_threads=False)

    def _rows(self, file: DurableFile, positions) -> pa.Table:
        import pyarrow as pa

        from kestrel._outliers import row_schema

        if len(positions) > _ROWS_PICKED_MAX:
            return _parquet(self._folder.fetch(file)).read().take(positions)
        rows = self._folder.read_rows(file, positions.tolist())
        return pa.table(list(zip(*rows, strict=True)), schema=row_schema(self.report))

    def neighbors(self, point: int) -> NeighborList:
        """Looks up one id. Each node searches its own files, so this is quick at any size."""
        point = operator.index(point)
        place = self._folder.find_row(self._files, point) if 0 <= point < 2**64 else None
        if place is None:
            raise NotFoundError(f"job {self.record.job} has no point with id {point}")
        file, position = place
        (row,) = self._folder.read_rows(file, [position])
        return NeighborList(*row, self._scores(file)[0][position].as_py() if self.report["scores"] else None)

    def outliers(self, top: int = 5000) -> pa.Table:
        """The points with the highest scores, as `kestrel.outliers` gives them.

        Reads the scores, which are a fiftieth of the result, and then only the rows that win.
        """
        from kestrel import _outliers

        _outliers.require_scores(self.report, f"job {self.record.job}")
        return _outliers.highest(
            self._files, self._scores, self._rows, top, _outliers.row_schema(self.report)
        )

    def scores(self) -> Iterator[pa.Table]:
        """Streams every `score` and `reason` once, in the order of `batches`, without reading any list."""
        from kestrel import _outliers

        _outliers.require_scores(self.report, f"job {self.record.job}")
        return in_parallel(self._scores, self._files)

    def batches(self, columns: Sequence[str] | None = None) -> Iterator[pa.RecordBatch]:
        """Streams every row once, as `id`, `neighbors`, `distances` and any scores, always in one order."""
        for data in in_parallel(self._fetch, self._files, _FILES_AHEAD):
            yield from _parquet(data).iter_batches(columns=columns)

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

        In a bucket the objects appear one by one, and `_report.json` last. Repeating a killed export completes it.
        """
        files = self._files
        with (
            prefix.new_prefix(out, self.record.folder)
            if store.is_url(out)
            else _new_folder(out, fsync) as put
        ):
            for _ in in_parallel(lambda file: put(file.name, self._fetch(file)), files):
                pass
            put(REPORT_NAME, (json.dumps(self.report, indent=2) + "\n").encode())


def _parquet(data: bytes):
    import pyarrow as pa
    import pyarrow.parquet as pq

    return pq.ParquetFile(pa.BufferReader(data))


@contextlib.contextmanager
def _new_folder(out: str | os.PathLike, fsync: bool) -> Iterator[Callable[[str, bytes], object]]:
    with staged_folder(out, fsync) as stage:
        yield lambda name, data: (stage / name).write_bytes(data)
