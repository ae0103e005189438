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
from kestrel.cluster.catalog.manifest import DurableFile, Result
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.storage.reading import SealedFolder
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import ENGINE_ID_TYPE, REPORT_NAME, bits_of, id_of, id_type_of
from kestrel.errors import DataLostError, InputError, NotFoundError, UnavailableError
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
#: Two results whose reports agree on these give the same answers.
_IDENTITY = ("digest", "scores", "score_definition", "batch_folders")


class _Stored:
    """One folder of a job's result. A read keeps to one of these, since another may divide the rows otherwise."""

    def __init__(self, config: Config, etcd: Etcd, record: Result, report: dict) -> None:
        remedy = "repeat the job's `kestrel run`, which makes it again"
        self._etcd, self._report = etcd, report
        self.folder = SealedFolder(config, etcd, record.folder, f"the result of job {record.job}", remedy)
        #: Those of rows. With scores, each has a sidecar that holds them.
        self.files = [file for file in self.folder.files if "-rows-" in file.name]

    @cached_property
    def rows(self) -> StoredRows:
        from kestrel.cluster.storage.stored_rows import StoredRows

        return StoredRows(self._etcd, self._report, self.folder, self.files)

    def layout(self) -> str:
        """Stands for which rows each file has, and for the batches that their kept columns come from."""
        files = (f"{at}:{file.checksum}" for at, file in enumerate(self.files))
        return catalog.fingerprint([*files, *self._report.get("batch_folders", ())])

    @contextlib.contextmanager
    def fetching(self, files: list[DurableFile]) -> Iterator[Callable[[DurableFile], bytes]]:
        """Yields what makes a user's file of one of `files`. Kept columns are first joined, in the temporary folder."""
        if not self._report.get("kept") or not files:
            yield self.fetch
            return
        from kestrel.io.kept import Aligned, attached

        counts = itertools.accumulate((file.rows for file in files), initial=0)
        starts = dict(zip(files, counts, strict=False))

        def fetch(file: DurableFile) -> bytes:
            return attached(self.fetch(file), aligned.table.slice(starts[file]))

        pieces = self.rows.kept_for(files)
        with Aligned(self.rows.ids(files), pieces, sum(file.rows for file in files)) as aligned:
            yield fetch

    def fetch(self, file: DurableFile) -> bytes:
        """A user's file, with any scores but without kept columns."""
        rows, id_type = self.folder.fetch(file), id_type_of(self._report)
        if self._report["scores"]:
            scores = self.folder.file(file.name.replace("-rows-", "-scores-"))
            rows = _native.attach_columns(rows, self.folder.fetch(scores))
        return rows if id_type == ENGINE_ID_TYPE else _native.cast_ids(rows, id_type)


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
        self._is_replaced = False

    def __repr__(self) -> str:
        return f"<JobResult {self.record.job}: {self.record.points:,} points, k = {self.record.k}>"

    def __len__(self) -> int:
        return self.record.points

    @cached_property
    def _stored(self) -> _Stored:
        return _Stored(self._config, self._etcd, self.record, self.report)

    @property
    def rows(self) -> StoredRows:
        """What `outliers` and the report read."""
        return self._stored.rows

    @contextlib.contextmanager
    def reading(self) -> Iterator[None]:
        """A read that a replacement overtakes raises `UnavailableError`. After a remake, the next has the new files."""
        began = self.record
        try:
            yield
        except (NotFoundError, DataLostError):
            record, report = catalog.committed(self._etcd, began.job)
            if record.folder == began.folder:
                raise
            if all(report.get(name) == self.report.get(name) for name in _IDENTITY):
                self._stored, self.record = _Stored(self._config, self._etcd, record, report), record
            elif self._is_replaced:
                raise NotFoundError(
                    f"job {began.job} has another result now, and the files of this one have been deleted; "
                    "ask for the job's `result` again"
                ) from None
            else:
                self._is_replaced = True
            raise UnavailableError(
                f"the result of job {began.job} was replaced as it was read; try again"
            ) from None

    def neighbors(self, point: int) -> NeighborList:
        """Looks up one id. Each node searches its own files, so this is quick at any size."""
        point, id_type = operator.index(point), id_type_of(self.report)
        bits = bits_of(point, id_type)
        with self.reading():
            stored = self._stored
            place = None if bits is None else stored.folder.find_row(stored.files, bits)
            if place is None:
                raise NotFoundError(f"job {self.record.job} has no point with id {point}")
            file, position = place
            ((_, neighbors, distances),) = stored.folder.read_rows(file, [position])
            row = point, [id_of(each, id_type) for each in neighbors], distances
            if not self.report["scores"]:
                return NeighborList(*row)
            return NeighborList(*row, stored.rows.scores_in(stored.files.index(file))[0][position].as_py())

    def scores(self) -> Iterator[pa.Table]:
        """Streams every `score` and `reason` once, in the order of `batches`, without reading any list."""
        from kestrel.results import ranking

        def tables() -> Iterator[pa.Table]:
            with self.reading():
                rows = self.rows
                yield from in_parallel(rows.scores_in, range(rows.part_count))

        with self.reading():
            ranking.require_scores(self.rows)
        return tables()

    def batches(self, columns: Sequence[str] | None = None) -> Iterator[pa.RecordBatch]:
        """Streams every row once, as `id`, `neighbors`, `distances` and any scores and kept columns, in one order."""
        needs_kept = columns is None or any(name in self.report.get("kept", ()) for name in columns)
        with self.reading():
            stored = self._stored
            with stored.fetching(stored.files if needs_kept else []) as fetch:
                for data in in_parallel(fetch, stored.files, _FILES_AHEAD):
                    known = (file := _parquet(data)).schema_arrow.names
                    for name in (
                        name for name in columns or () if {name, name.split(".")[0]}.isdisjoint(known)
                    ):
                        raise InputError(
                            f"job {self.record.job} has no column {name!r}; see its report's `kept`"
                        )
                    yield from file.iter_batches(columns=columns)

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
        if self.report.get("queries"):
            with contextlib.suppress(NotFoundError), self.reading():  # The lists outlive their batches.
                found = dataclasses.replace(found, point_ids=self.rows.batches.searched_ids())
        return dataclasses.replace(found, kept=table.select(names).take(order)) if names else found

    def to_sparse(self):
        """The graph of distances. Row and column `i` are the point with the `i`-th lowest id.

        For a job of queries, the rows are the queries, and the columns the points that were searched.
        """
        return self.to_numpy().to_sparse()

    def export(
        self, out: str | os.PathLike, *, fsync: bool = True, slice: tuple[int, int] | None = None
    ) -> None:
        """Writes the new folder `out`, as `kestrel knn` would have. It appears whole or not at all.

        It is synced before this returns, so it survives a power cut. `fsync` has no effect.
        In a bucket the objects appear one by one, and last `_report.json`, which lists them. A killed export can be repeated.
        With `slice` (i, n), a local folder gets only share i of n, counting from 0, and a short report.
        """
        number, count = slice or (0, 1)
        if not 0 <= number < count:
            raise InputError(f"slice is {number}/{count}: count from 0, as in 0/4 to 3/4")
        if slice and store.is_url(out):
            raise InputError("a slice goes to a local folder; to a bucket, export the whole result")
        with self.reading():
            stored = self._stored
            files, report = stored.files, self.report
            if slice:
                files = sorted(files, key=lambda file: -file.rows)[number::count]
                report = {
                    "slice": f"{number}/{count}",
                    "points": sum(file.rows for file in files),
                    "job": self.record.job,
                    "job_digest": report["digest"],
                    "layout": stored.layout(),
                }
            elif report["scores"] and not (report.get("points_digest") or report.get("queries")):
                report = report | {"points_sample": stored.rows.batches.sample()}
            with (
                new_result(out, stored.folder.folder) if store.is_url(out) else _new_folder(out) as put,
                stored.fetching(files) as fetch,
            ):
                for _ in in_parallel(lambda file: put(file.name, fetch(file)), files):
                    pass
                put(REPORT_NAME, (json.dumps(report, indent=2) + "\n").encode())


def _parquet(data: bytes):
    import pyarrow as pa
    import pyarrow.parquet as pq

    return pq.ParquetFile(pa.BufferReader(data))


@contextlib.contextmanager
def _new_folder(out: str | os.PathLike) -> Iterator[Callable[[str, bytes], object]]:
    with staged_folder(out) as stage:
        yield lambda name, data: (stage / name).write_bytes(data)
