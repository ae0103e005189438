"""A committed job, as readers see it."""

from __future__ import annotations

import contextlib
import dataclasses
import itertools
import json
import operator
import os
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property
from typing import TYPE_CHECKING

from kestrel import _native
from kestrel.cluster.catalog import catalog
from kestrel.cluster.catalog.manifest import DurableFile
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.storage.reading import SealedFolder
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import ENGINE_ID_TYPE, REPORT_NAME, bits_of, id_of, id_type_of
from kestrel.errors import InputError, NotFoundError
from kestrel.io.lake import store
from kestrel.io.lake.manifest import new_result
from kestrel.io.staging import staged_folder
from kestrel.results.questions import Questions
from kestrel.results.row import NeighborList

if TYPE_CHECKING:
    import pyarrow as pa

    from kestrel.cluster.storage.stored_rows import StoredRows
    from kestrel.results.neighbors import Neighbors

# A slow consumer keeps this many files waiting in memory.
_FILES_AHEAD = 4


class JobResult(Questions):
    """The neighbour lists of a committed job. Nothing is read until it is asked for.

    Every read takes the other copy of a file if one is down or corrupt. It raises `UnavailableError`
    if both are down, and `DataLostError` if both are gone.
    """

    def __init__(self, config: Config, etcd: Etcd, job: str):
        #: The job's id, dataset, `points` and `k`.
        self.record, report = catalog.committed(etcd, job)
        #: What `_report.json` holds.
        self.report: dict = report
        # Its files never change, so it can be read under any catalog that names them.
        self._config, self._etcd = config, etcd.across_restores()

    def __repr__(self) -> str:
        return f"<JobResult {self.record.job}: {self.record.points:,} points, k = {self.record.k}>"

    def __len__(self) -> int:
        return self.record.points

    @cached_property
    def _folder(self) -> SealedFolder:
        job = self.record.job
        remedy = "repeat the job's `kestrel run`, which makes it again"
        return SealedFolder(self._config, self._etcd, self.record.folder, f"the result of job {job}", remedy)

    @cached_property
    def _files(self) -> list[DurableFile]:
        """Those of rows. With scores, each has a sidecar that holds them."""
        return [file for file in self._folder.files if "-rows-" in file.name]

    @cached_property
    def rows(self) -> StoredRows:
        """What `outliers` and the report read."""
        from kestrel.cluster.storage.stored_rows import StoredRows

        return StoredRows(self._etcd, self.report, self._folder, self._files)

    @contextlib.contextmanager
    def _fetching(self, files: list[DurableFile]) -> Iterator[Callable[[DurableFile], bytes]]:
        """Yields what makes a user's file of one of `files`. Kept columns are first joined, in the temporary folder."""
        if not self.report.get("kept") or not files:
            yield self._fetch
            return
        from kestrel.io.kept import Aligned, attached

        counts = itertools.accumulate((file.rows for file in files), initial=0)
        starts = dict(zip(files, counts, strict=False))

        def fetch(file: DurableFile) -> bytes:
            return attached(self._fetch(file), aligned.table.slice(starts[file]))

        pieces = self.rows.kept_for(files)
        with Aligned(self.rows.ids(files), pieces, sum(file.rows for file in files)) as aligned:
            yield fetch

    def _fetch(self, file: DurableFile) -> bytes:
        rows, id_type = self._folder.fetch(file), id_type_of(self.report)
        if self.report["scores"]:
            scores = self._folder.file(file.name.replace("-rows-", "-scores-"))
            rows = _native.attach_columns(rows, self._folder.fetch(scores))
        return rows if id_type == ENGINE_ID_TYPE else _native.cast_ids(rows, id_type)

    def neighbors(self, point: int) -> NeighborList:
        """Looks up one id. Each node searches its own files, so this is quick at any size."""
        point, id_type = operator.index(point), id_type_of(self.report)
        bits = bits_of(point, id_type)
        place = None if bits is None else self._folder.find_row(self._files, bits)
        if place is None:
            raise NotFoundError(f"job {self.record.job} has no point with id {point}")
        file, position = place
        ((_, neighbors, distances),) = self._folder.read_rows(file, [position])
        row = point, [id_of(each, id_type) for each in neighbors], distances
        if not self.report["scores"]:
            return NeighborList(*row)
        return NeighborList(*row, self.rows.scores_in(self._files.index(file))[0][position].as_py())

    def scores(self) -> Iterator[pa.Table]:
        """Streams every `score` and `reason` once, in the order of `batches`, without reading any list."""
        from kestrel.results import ranking

        ranking.require_scores(self.rows)
        return in_parallel(self.rows.scores_in, range(len(self._files)))

    def batches(self, columns: Sequence[str] | None = None) -> Iterator[pa.RecordBatch]:
        """Streams every row once, as `id`, `neighbors`, `distances` and any scores and kept columns, in one order."""
        needs_kept = columns is None or any(name in self.report.get("kept", ()) for name in columns)
        with self._fetching(self._files) if needs_kept else contextlib.nullcontext(self._fetch) as fetch:
            for data in in_parallel(fetch, self._files, _FILES_AHEAD):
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

        from kestrel.results.neighbors import gather

        table = self.to_arrow()
        order, names = np.argsort(table["id"].to_numpy()), list(self.report.get("kept", ()))
        found = gather(table.to_batches(), table["id"].to_numpy()[order], self.report)
        return dataclasses.replace(found, kept=table.select(names).take(order)) if names else found

    def to_sparse(self):
        """The graph of distances. Row and column `i` are the point with the `i`-th lowest id."""
        return self.to_numpy().to_sparse()

    def export(
        self, out: str | os.PathLike, *, fsync: bool = False, slice: tuple[int, int] | None = None
    ) -> None:
        """Writes the new folder `out`, as `kestrel knn` would have. It appears whole or not at all.

        In a bucket the objects appear one by one, and last `_report.json`, which lists them. A killed export can be repeated.
        With `slice` (i, n), a local folder gets only share i of n, counting from 0, and a short report.
        """
        number, count = slice or (0, 1)
        if not 0 <= number < count:
            raise InputError(f"slice is {number}/{count}: count from 0, as in 0/4 to 3/4")
        if slice and store.is_url(out):
            raise InputError("a slice goes to a local folder; to a bucket, export the whole result")
        files, report = self._files, self.report
        if slice:
            files = sorted(files, key=lambda file: -file.rows)[number::count]
            report = {
                "slice": f"{number}/{count}",
                "points": sum(file.rows for file in files),
                "job": self.record.job,
                "job_digest": report["digest"],
            }
        with (
            new_result(out, self.record.folder) if store.is_url(out) else _new_folder(out, fsync) as put,
            self._fetching(files) as fetch,
        ):
            for _ in in_parallel(lambda file: put(file.name, fetch(file)), files):
                pass
            put(REPORT_NAME, (json.dumps(report, indent=2) + "\n").encode())


def _parquet(data: bytes):
    import pyarrow as pa
    import pyarrow.parquet as pq

    return pq.ParquetFile(pa.BufferReader(data))


@contextlib.contextmanager
def _new_folder(out: str | os.PathLike, fsync: bool) -> Iterator[Callable[[str, bytes], object]]:
    with staged_folder(out, fsync) as stage:
        yield lambda name, data: (stage / name).write_bytes(data)
