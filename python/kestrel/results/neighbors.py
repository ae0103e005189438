"""A whole result in memory, as matrices."""

from collections.abc import Iterable
from dataclasses import dataclass, field, replace

import numpy as np
import pyarrow as pa

from kestrel.core.floats import with_default_floats
from kestrel.core.parallel import in_parallel
from kestrel.errors import NotFoundError, UnavailableError
from kestrel.results import ranking
from kestrel.results.reader import scores_of

#: Threads that turn ids into row numbers. Each builds a hash table of all ids, so they are few.
_LOOKUP_THREADS = 4


@dataclass(frozen=True, eq=False)
class Neighbors:
    """Every point's nearest others, or every query's nearest points, nearest first, with ties in the order of their ids.

    Attributes
    ----------
    ids : ndarray of shape (n,)
        In the order of the input's or the queries' rows, and of the integer type that they came in. Row numbers are uint64.
    neighbors : ndarray of shape (n, min(k, n - 1)), of the same type
        Ids, which for a matrix are row numbers. No point is its own neighbour, unless `include_self` was set.
        Then, and for queries, there are min(k, n) columns.
    distances : ndarray of the same shape, float32
        In the metric that the report names.
    report : dict
        What `_report.json` would hold.
    scores : ndarray of shape (n,), float32, or None
        The outlier scores, if they were asked for. Higher is odder.
    is_local : ndarray of shape (n,), bool, or None
        Whether each score's reason is "local", and not "far".
    kept : pyarrow.Table or None
        The columns that were kept, with a row for each of `ids`.
    """

    ids: np.ndarray
    neighbors: np.ndarray
    distances: np.ndarray
    report: dict = field(repr=False)
    scores: np.ndarray | None = None
    is_local: np.ndarray | None = field(default=None, repr=False)
    #: With queries, the ids of the points that were searched.
    point_ids: np.ndarray | None = field(default=None, repr=False, kw_only=True)
    #: Whether the first column is each point itself.
    includes_self: bool = field(default=False, kw_only=True)
    kept: pa.Table | None = field(default=None, repr=False, kw_only=True)
    #: The neighbours and distances behind the scores, where the lists hold only each point itself.
    _unlisted: tuple[np.ndarray, np.ndarray] | None = field(default=None, repr=False, kw_only=True)

    @with_default_floats
    def outliers(self, top: int = 5000, *, where=None, by: str | None = None) -> pa.Table:
        """The points with the highest scores. See `kestrel.outliers`."""
        others = slice(int(self.includes_self), None)
        neighbors, distances = self._unlisted or (self.neighbors[:, others], self.distances[:, others])
        lists = replace(self, neighbors=neighbors, distances=distances)
        return ranking.rank(ranking.TableRows(lists.to_arrow(), self.report), top, where, None, by)

    def to_arrow(self) -> pa.Table:
        """The columns that `kestrel knn` writes, without a copy of the lists."""
        k = self.neighbors.shape[1]
        batch_rows = (1 << 30) // max(k, 1)  # A list array's offsets have 32 bits.

        def lists(matrix: np.ndarray) -> pa.ChunkedArray:
            parts = (matrix[start : start + batch_rows] for start in range(0, len(matrix), batch_rows))
            return pa.chunked_array(
                pa.ListArray.from_arrays(np.arange(len(part) + 1, dtype=np.int32) * k, part.reshape(-1))
                for part in parts
            )

        columns = {"id": self.ids, "neighbors": lists(self.neighbors), "distances": lists(self.distances)}
        if self.scores is not None:
            columns |= {"score": self.scores, "reason": ranking.reasons(self.is_local)}
        if self.kept is not None:
            columns |= zip(self.kept.column_names, self.kept.columns, strict=True)
        return pa.table(columns)

    def to_sparse(self):
        """The distances as a SciPy CSR array, whose row and column `i` are the point `ids[i]`.

        As scikit-learn expects of a precomputed graph, each row stores the point itself, at distance zero,
        and then its neighbours, nearest first. That makes `k + 1` entries, and serves `n_neighbors` up to `k`.
        With queries, row `i` is the query `ids[i]`, column `j` is the point `point_ids[j]`, and nothing is added.
        """
        from scipy.sparse import csr_array

        if self.point_ids is None and self.report.get("queries"):
            raise NotFoundError(
                "a batch that the queries were searched in has been dropped, so the matrix's columns are not known; "
                "use `neighbors`, which holds ids"
            )
        point_ids = self.ids if self.point_ids is None else self.point_ids
        added = int(self.point_ids is None and not self.includes_self)
        count, width = len(self.ids), self.neighbors.shape[1] + added
        index_type = np.int32 if max(count * width, len(point_ids)) < 2**31 else np.int64
        columns, distances = np.empty((count, width), index_type), np.zeros((count, width), np.float32)
        columns[:, :added], distances[:, added:] = np.arange(count)[:, None], self.distances
        _find_rows(point_ids, self.neighbors, columns[:, added:])
        starts = np.arange(count + 1, dtype=index_type) * width
        return csr_array((distances.reshape(-1), columns.reshape(-1), starts), shape=(count, len(point_ids)))


def _find_rows(ids: np.ndarray, wanted: np.ndarray, rows: np.ndarray) -> None:
    """Fills the matrix `rows` with the place in `ids` of each entry of the matrix `wanted`."""
    import pyarrow.compute as pc

    if np.array_equal(ids, np.arange(len(ids))):
        rows[:] = wanted
        return

    def look_up(part: tuple[np.ndarray, np.ndarray]) -> None:
        some, places = part
        places[:] = pc.index_in(some.reshape(-1), pa.array(ids)).to_numpy().reshape(some.shape)

    parts = (np.array_split(matrix, _LOOKUP_THREADS) for matrix in (wanted, rows))
    list(in_parallel(look_up, zip(*parts, strict=True)))


def gather(batches: Iterable[pa.RecordBatch], ids: np.ndarray, report: dict) -> Neighbors:
    """Reads a result, whose rows lie by region, into the order of `ids`."""
    shape = len(ids), min(report["k"], report["points"] if report.get("queries") else len(ids) - 1)
    scores = [np.empty(len(ids), dtype) for dtype in (np.float32, bool) if report["scores"]]
    found = Neighbors(ids, np.empty(shape, ids.dtype), np.empty(shape, np.float32), report, *scores)
    order = np.argsort(ids)
    ascending, is_read = ids[order], np.zeros(len(ids), bool)
    for batch in batches:
        rows = order[np.searchsorted(ascending, batch["id"].to_numpy())]
        is_read[rows] = True
        for name, matrix in ("neighbors", found.neighbors), ("distances", found.distances):
            matrix[rows] = batch[name].flatten().to_numpy().reshape(len(rows), shape[1])
        if scores:
            found.scores[rows], found.is_local[rows] = scores_of(batch)
    if not is_read.all():
        raise UnavailableError(
            f"files were removed while the result was read, which lacks {np.count_nonzero(~is_read):,} rows; try again"
        )
    return found
