"""A result that lies in a folder or under a bucket's prefix."""

import operator
import os
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa

from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import REPORT_NAME, bits_of, id_type_of, require_k_nearest
from kestrel.errors import InputError, NotFoundError, WrongResultError
from kestrel.io.lake import integrity, manifest, store
from kestrel.results.conditions import Where
from kestrel.results.id_set import IdSet
from kestrel.results.questions import Questions
from kestrel.results.reader import COPIES, Among, RowReader, first_neighbors_in, member_runs, row_schema
from kestrel.results.row import NeighborList


def outliers(
    folder: str | os.PathLike,
    top: int = 5000,
    *,
    where: Where = None,
    by: str | None = None,
    exclude: Mapping[str, Any] | None = None,
    new_since: str | os.PathLike | None = None,
) -> pa.Table:
    """The `top` points with the highest scores, from what `kestrel knn --scores` or `export` wrote.

    Parameters
    ----------
    where : mapping from a kept column to a value or a list of values, or conditions such as "amount > 100", optional
        Lists only the points that match in every column. Their scores still compare them with all points.
    by : str, optional
        Lists each value of this kept column once, with its highest-scoring point. `count` then says how many of its
        points score at least as high as the last row does.
    exclude : mapping from a kept column to its values, optional
        Leaves out the points that have any of them. Others take their places. A value that no point has is refused if
        it resembles one that would be listed, as `4003` does `00004003`.
    new_since : an earlier folder, optional
        Likewise leaves out the ids, or the values of `by`, that it lists with the same other arguments.

    Returns
    -------
    pyarrow.Table
        With the columns `id`, `score`, the kept ones, `reason`, `k_distance`, `neighbors` and `distances`. With `by`,
        they begin with that column, `score`, `count` and `id`. The highest score is first, and equal scores are in
        the order of their ids.
    """
    earlier = None if new_since is None else FolderResult(new_since)
    return FolderResult(folder).outliers(top, where=where, by=by, exclude=exclude, new_since=earlier)


def groups(folder: str | os.PathLike, members: int | None = None, *, by: str | None = None) -> pa.Table:
    """The largest groups of near-duplicates, as a bot leaves them, and whose points they are.

    Parameters
    ----------
    members : int, optional
        The number of one group, from 1 for the largest. Its points are then listed, with their kept columns.
    by : str, optional
        Counts the points of that group, or of each, for every value of this kept column, commonest first.

    Returns
    -------
    pyarrow.Table
        `group` is first. Then come `points`, `k_distance` and the lowest `id`; or with `members`, `id` and the kept
        columns; or with `by`, that column and `count`.
    """
    return FolderResult(folder).groups(members, by=by)


def explain(folder: str | os.PathLike, where: Where, top: int = 3) -> pa.Table:
    """The `top` highest-scoring points that match `where`, each followed by its neighbours.

    Returns
    -------
    pyarrow.Table
        `point` is the id that a row explains, and `rank` is 0 for that point itself and counts its neighbours from 1.
        Then come the row's `distance` from it, and its own `id`, `score`, `reason`, `k_distance` and kept columns.
    """
    return FolderResult(folder).explain(where, top)


def score(folder: str | os.PathLike, new: Any, *, points: Any, **options: Any) -> pa.Table:
    """Neighbours and scores for `new` points, among the `points` that the folder was made from. It does not change.

    Both are given as to `kestrel.knn`, and `options` are its `keep`, `id_column`, `vector_column` and `round_float64`.
    The lists are exact. Each new point is ranked alone, among the job's measures as they were.

    Returns
    -------
    pyarrow.Table
        The columns of `kestrel.outliers`, with a row for each new point, in their order.
    """
    return FolderResult(folder).score(new, points=points, **options)


class FolderResult(Questions, RowReader):
    """A folder or a bucket's prefix that `knn` or `export` wrote, read as a `JobResult` is.

    It is its own `RowReader`, whose parts are runs of row groups. It raises `WrongResultError` if the result is damaged.
    To find out, it first reads every file through, unless the caller has just written or checked them: `is_trusted`.
    """

    _PART_GROUPS = 16
    has_batches = False

    def __init__(self, folder: str | os.PathLike, *, is_trusted: bool = False):
        self.name, url = str(folder), store.locate(folder)
        #: What `_report.json` holds.
        self.report: dict = manifest.read_report(url)
        if self.report is None:
            raise NotFoundError(f"{folder} has no {REPORT_NAME}; name a folder that `knn` or `export` wrote")
        require_k_nearest(str(folder), self.report)
        if "slice" in self.report:
            raise InputError(f"{folder} is only slice {self.report['slice']} of a result; ask its job")
        if absent := [name for name in ("points", "k", "scores") if name not in self.report]:
            raise WrongResultError(f"the report of {folder} lacks {absent[0]!r}; {integrity.REMEDY}")
        self._files = manifest.result_files(url, self.report)
        #: The paths or URLs of its Parquet files, for any other reader.
        self.files = [file.url for file in self._files]
        footers = list(in_parallel(integrity.read_footer, self._files))
        integrity.require_rows(self.name, self.report, footers)
        if not is_trusted:
            integrity.require_checksums(url, self.report, self._files)
        self._runs: dict[str, np.ndarray | None] = {}
        self._parts = [
            (file, footer, range(footer.num_row_groups)[at : at + self._PART_GROUPS])
            for file, footer in zip(self._files, footers, strict=True)
            for at in range(0, footer.num_row_groups, self._PART_GROUPS)
        ]

    @property
    def rows(self) -> RowReader:
        """The folder itself."""
        return self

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

    def neighbors(self, point: int):
        """Looks up one id, and returns its `NeighborList`. Of other rows it reads only the ids."""
        point = operator.index(point)
        bits = bits_of(point, id_type_of(self.report))
        ids = np.array([] if bits is None else [bits], np.uint64)
        for part, positions in self.find(ids):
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

    def members_in(self, part: int) -> np.ndarray | None:
        """The file's runs of members, cut to the part's rows."""
        file, footer, groups = self._parts[part]
        if file.url not in self._runs:
            self._runs[file.url] = member_runs(footer)
        if (runs := self._runs[file.url]) is None or runs is COPIES:
            return runs
        start, rows = (
            sum(footer.row_group(at).num_rows for at in some) for some in (range(groups.start), groups)
        )
        firsts, ends = ((edge - start).clip(0, rows) for edge in (runs[:, 0], runs[:, 0] + runs[:, 1]))
        return np.column_stack([firsts, ends - firsts, runs[:, 2]])

    def notes_of(self, part: int) -> dict[bytes, bytes]:
        """The key-value metadata of the part's file."""
        return self._parts[part][1].metadata or {}

    def first_neighbors(self, part: int) -> tuple[np.ndarray, np.ndarray]:
        """The id of each of the part's rows, and that of its first neighbour."""
        path, footer, groups = self._parts[part]
        with integrity.opened(path, footer) as file:
            return first_neighbors_in(file, groups)

    def ids_at(self, part: int, positions: np.ndarray) -> np.ndarray:
        """The ids at those positions of the part."""
        return self._read(part, ["id"], positions)["id"].to_numpy()

    def rows_at(self, part: int, positions: np.ndarray) -> pa.Table:
        """The rows at those positions, reading only the row groups that hold them."""
        return self._read(part, row_schema(self.report).names, positions)

    def find(self, ids: np.ndarray) -> Iterator[tuple[int, np.ndarray]]:
        """Reads only the parts' ids."""

        def search(part: int) -> np.ndarray:
            return np.sort(wanted.find(self._read(part, ["id"])["id"].to_numpy())[0])

        wanted = IdSet(ids.copy())
        return (found for found in enumerate(in_parallel(search, range(self.part_count))) if len(found[1]))

    def kept(
        self, names: Sequence[str], batches: Sequence[str] = (), among: Among | None = None
    ) -> Iterator[pa.Table]:
        """`id` and these kept columns, a part at a time. A folder has no batches."""
        return in_parallel(lambda part: self._read(part, ["id", *names]), range(self.part_count))
