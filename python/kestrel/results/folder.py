"""A result that lies in a folder or under a bucket's prefix."""

import operator
import os
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa

from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import REPORT_NAME
from kestrel.errors import InputError, NotFoundError, WrongResultError
from kestrel.io.lake import integrity, manifest, store
from kestrel.results.ranking import rank, row_schema
from kestrel.results.row import NeighborList


def outliers(
    folder: str | os.PathLike,
    top: int = 5000,
    *,
    where: Mapping[str, Any] | None = None,
    by: str | None = None,
) -> pa.Table:
    """The `top` points with the highest scores, from what `kestrel knn --scores` or `export` wrote.

    Parameters
    ----------
    where : mapping from a kept column to a value or a list of values, optional
        Lists only the points that match in every column. Their scores still compare them with all points.
    by : str, optional
        Lists each value of this kept column once, with its highest-scoring point. `count` then says how many of its
        points score at least as high as the last row does.

    Returns
    -------
    pyarrow.Table
        With the columns `id`, `score`, the kept ones, `reason`, `k_distance`, `neighbors` and `distances`. With `by`,
        they begin with that column, `score`, `count` and `id`. The highest score is first, and equal scores are in
        the order of their ids.
    """
    return FolderResult(folder).outliers(top, where=where, by=by)


class FolderResult:
    """A folder or a bucket's prefix that `knn` or `export` wrote, read as a `JobResult` is.

    It is its own `RowReader`, whose parts are runs of row groups. It raises `WrongResultError` if the result is damaged.
    To find out, it first reads every file through, unless the caller has just written or checked them: `is_trusted`.
    """

    _PART_GROUPS = 16

    def __init__(self, folder: str | os.PathLike, *, is_trusted: bool = False):
        self.name, self.rows, url = str(folder), self, store.locate(folder)
        #: What `_report.json` holds.
        self.report: dict = manifest.read_report(url)
        if self.report is None:
            raise NotFoundError(f"{folder} has no {REPORT_NAME}; name a folder that `knn` or `export` wrote")
        if absent := [name for name in ("points", "k", "scores") if name not in self.report]:
            raise WrongResultError(f"the report of {folder} lacks {absent[0]!r}; {integrity.REMEDY}")
        self._files = manifest.result_files(url, self.report)
        #: The paths or URLs of its Parquet files, for any other reader.
        self.files = [file.url for file in self._files]
        footers = list(in_parallel(integrity.read_footer, self._files))
        integrity.require_rows(self.name, self.report, footers)
        if not is_trusted:
            integrity.require_checksums(url, self.report, self._files)
        self._parts = [
            (file, footer, range(footer.num_row_groups)[at : at + self._PART_GROUPS])
            for file, footer in zip(self._files, footers, strict=True)
            for at in range(0, footer.num_row_groups, self._PART_GROUPS)
        ]

    @property
    def part_count(self) -> int:
        """The number of runs of row groups in all its files."""
        return len(self._parts)

    def to_arrow(self) -> pa.Table:
        """All rows, in memory."""

        def read(file: store.Object) -> pa.Table:
            with integrity.opened(file) as rows:
                return rows.read()

        return pa.concat_tables(in_parallel(read, self._files))

    def outliers(
        self, top: int = 5000, *, where=None, batch: str | Sequence[str] | None = None, by: str | None = None
    ) -> pa.Table:
        """See `kestrel.outliers`."""
        if batch is not None:
            raise InputError(
                f"{self.name} is a folder, whose rows have no batch; ask the job, or use --where"
            )
        return rank(self, top, where, None, by)

    def neighbors(self, point: int):
        """Looks up one id, and returns its `NeighborList`. Of other rows it reads only the ids."""
        point = operator.index(point)
        ids = np.array([point] if 0 <= point < 2**64 else [], np.uint64)
        for part, positions in enumerate(
            in_parallel(lambda part: self.find(part, ids), range(self.part_count))
        ):
            if len(positions):
                (row,) = self.rows_at(part, positions).to_pylist()
                score = self.scores_in(part)[0][positions[0]].as_py() if self.report["scores"] else None
                return NeighborList(point, row["neighbors"], row["distances"], score)
        raise NotFoundError(f"{self.name} has no point with id {point}")

    def _read(self, part: int, names: list[str], positions: np.ndarray | None = None) -> pa.Table:
        path, footer, groups = self._parts[part]
        with integrity.opened(path, footer) as file:
            if positions is None:
                return file.read_row_groups(groups, names, use_threads=False).select(names)
            tables, start = [pa.Table.from_batches([], file.schema_arrow).select(names)], 0
            for group in groups:
                stop = start + footer.row_group(group).num_rows
                if len(within := positions[(start <= positions) & (positions < stop)]):
                    tables.append(file.read_row_group(group, names, use_threads=False).take(within - start))
                start = stop
        return pa.concat_tables(tables)

    def scores_in(self, part: int) -> pa.Table:
        """The part's `score` and `reason`, without reading any list."""
        return self._read(part, ["score", "reason"])

    def ids_at(self, part: int, positions: np.ndarray) -> np.ndarray:
        """The ids at those positions of the part."""
        return self._read(part, ["id"], positions)["id"].to_numpy()

    def rows_at(self, part: int, positions: np.ndarray) -> pa.Table:
        """The rows at those positions, reading only the row groups that hold them."""
        return self._read(part, row_schema(self.report).names, positions)

    def find(self, part: int, ids: np.ndarray) -> np.ndarray:
        """The positions of those of `ids` that are in the part."""
        return np.flatnonzero(np.isin(self._read(part, ["id"])["id"].to_numpy().astype(np.uint64), ids))

    def kept(self, names: Sequence[str], batch: str | None = None) -> Iterator[pa.Table]:
        """`id` and these kept columns, a part at a time. A folder has no batches."""
        return in_parallel(lambda part: self._read(part, ["id", *names]), range(self.part_count))
