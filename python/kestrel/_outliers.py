"""The points with the highest outlier scores, from a folder of results or a committed job."""

import os
from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from kestrel.errors import InputError, NotFoundError
from kestrel.lake import manifest, store
from kestrel.local import REPORT_NAME, id_type_of
from kestrel.parallel import in_parallel

File = TypeVar("File")


def row_schema(report: dict) -> pa.Schema:
    """The columns of the result that `report` describes, without its scores."""
    ids = pa.type_for_alias(id_type_of(report))
    return pa.schema({"id": ids, "neighbors": pa.list_(ids), "distances": pa.list_(pa.float32())})


def outliers(folder: str | os.PathLike, top: int = 5000) -> pa.Table:
    """The `top` points with the highest scores, from what `kestrel knn --scores` or `export` wrote.

    The columns are `id`, `score`, `reason`, `k_distance`, `neighbors` and `distances`. The highest score is
    first, and equal scores are in the order of their ids.
    """
    return FolderResult(folder).outliers(top)


class FolderResult:
    """A folder or a bucket's prefix that `knn` or `export` wrote, read as a `JobResult` is."""

    def __init__(self, folder: str | os.PathLike):
        self._name, url = str(folder), store.locate(folder)
        #: What `_report.json` holds.
        self.report: dict = manifest.read_report(url)
        if self.report is None:
            raise NotFoundError(f"{folder} has no {REPORT_NAME}; name a folder that `knn` or `export` wrote")
        self._files = manifest.result_files(url, self.report)
        #: The paths or URLs of its Parquet files, for any other reader.
        self.files = [file.url for file in self._files]

    def to_arrow(self) -> pa.Table:
        """All rows, in memory."""
        return pa.concat_tables(in_parallel(lambda file: _open(file).read(), self._files))

    def neighbors(self, point: int):
        """Looks up one id, and returns its `NeighborList`. Of other rows it reads only the ids."""
        from kestrel.data.results import NeighborList

        def find(path) -> np.ndarray:
            with _open(path) as file:
                return np.flatnonzero(file.read(["id"], use_threads=False)["id"].to_numpy() == point)

        for path, positions in zip(self._files, in_parallel(find, self._files), strict=True):
            if len(positions):
                (row,) = _rows_in(path, positions).to_pylist()
                score = _scores_in(path)[0][positions[0]].as_py() if self.report["scores"] else None
                return NeighborList(point, row["neighbors"], row["distances"], score)
        raise NotFoundError(f"{self._name} has no point with id {point}")

    def outliers(self, top: int) -> pa.Table:
        require_scores(self.report, self._name)
        return highest(self._files, _scores_in, _rows_in, top, row_schema(self.report))

    def scores(self) -> Iterator[pa.Table]:
        require_scores(self.report, self._name)
        return in_parallel(_scores_in, self._files)


def scores_of(rows: pa.Table | pa.RecordBatch) -> tuple[np.ndarray, np.ndarray]:
    """Each row's score, and whether its reason is "local"."""
    return rows["score"].to_numpy(), pc.equal(rows["reason"], "local").to_numpy(zero_copy_only=False)


def reasons(is_local: np.ndarray) -> pa.Array:
    """The column `reason`."""
    return pc.if_else(is_local, "local", "far")


def require_scores(report: dict, name: str) -> None:
    if not report["scores"]:
        raise InputError(f"{name} has no outlier scores; run it again with --scores")
    if "duplicate_groups" not in report:
        raise InputError(
            f"{name} was scored by an earlier version: read its export's column lof, or run it again"
        )


def highest(
    files: Sequence[File],
    read_scores: Callable[[File], pa.Table],
    read_rows: Callable[[File, np.ndarray], pa.Table],
    top: int,
    schema: pa.Schema,
) -> pa.Table:
    """Reads every score, and then the rows at or above the `top`-th. Among those, ids settle ties."""
    if top < 1:
        raise InputError(f"top is {top}: ask for at least one point")
    cutoff, leaders, contenders = np.float32(-np.inf), np.zeros(0, np.float32), []
    for file, table in zip(files, in_parallel(read_scores, files), strict=True):
        scores, is_local = scores_of(table)
        leaders = np.concatenate([leaders, scores[scores > cutoff]])
        if len(leaders) >= top:
            leaders = np.partition(leaders, -top)[-top:]
            cutoff = leaders[0]
        positions = np.flatnonzero(scores >= cutoff)
        contenders.append((file, positions, scores[positions], is_local[positions]))

    def finalists(contender: tuple[File, np.ndarray, np.ndarray, np.ndarray]) -> pa.Table:
        file, positions, scores, is_local = contender
        kept = scores >= cutoff
        rows = read_rows(file, positions[kept]).select(schema.names).cast(schema)
        rows = rows.add_column(1, "score", pa.array(scores[kept]))
        return _best(rows.add_column(2, "reason", reasons(is_local[kept])), top)

    # A file's ties may be millions, so each is cut down as it arrives.
    tables = in_parallel(finalists, [each for each in contenders if (each[2] >= cutoff).any()])
    best = _best(pa.concat_tables(tables), top).combine_chunks()
    distances = best["distances"].chunk(0).flatten().to_numpy().reshape(len(best), -1)
    return best.add_column(3, "k_distance", pa.array(distances.max(axis=1, initial=0)))


def _best(rows: pa.Table, top: int) -> pa.Table:
    return rows.take(np.lexsort((rows["id"].to_numpy(), -rows["score"].to_numpy()))[:top])


def _open(file: store.Object) -> pq.ParquetFile:
    return pq.ParquetFile(store.Reader(file) if store.is_url(file.url) else file.url)


def _scores_in(path: store.Object) -> pa.Table:
    with _open(path) as file:
        return file.read(["score", "reason"], use_threads=False)


def _rows_in(path: store.Object, positions: np.ndarray) -> pa.Table:
    parts, start = [], 0
    with _open(path) as file:
        for group in range(file.num_row_groups):
            stop = start + file.metadata.row_group(group).num_rows
            if len(within := positions[(start <= positions) & (positions < stop)]):
                parts.append(file.read_row_group(group, use_threads=False).take(within - start))
            start = stop
    return pa.concat_tables(parts)
