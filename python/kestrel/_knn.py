"""`kestrel.knn`: neighbours of points that Python already holds."""

import operator
import tempfile
import warnings
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel import inputs, local, units
from kestrel.options import JobOptions
from kestrel.parallel import in_parallel

#: Threads that turn ids into row numbers. Each builds a hash table of all ids, so they are few.
_LOOKUP_THREADS = 4


@dataclass(frozen=True, eq=False)
class Neighbors:
    """Every point's nearest others, nearest first, with ties in the order of their ids.

    Attributes
    ----------
    ids : ndarray of shape (n,)
        In the order of the input's rows, and of the integer type that they came in. Row numbers are uint64.
    neighbors : ndarray of shape (n, min(k, n - 1)), of the same type
        Ids, which for a matrix are row numbers. No point is its own neighbour.
    distances : ndarray of the same shape, float32
        Euclidean.
    report : dict
        What `_report.json` would hold.
    lof : ndarray of shape (n,), float32, or None
        The Local Outlier Factor, if scores were asked for. Near 1 is ordinary.
    """

    ids: np.ndarray
    neighbors: np.ndarray
    distances: np.ndarray
    report: dict = field(repr=False)
    lof: np.ndarray | None = None

    def to_arrow(self) -> pa.Table:
        """The columns `id`, `neighbors` and `distances`, as `kestrel knn` writes them, without a copy."""
        k = self.neighbors.shape[1]
        batch_rows = (1 << 30) // max(k, 1)  # A list array's offsets have 32 bits.

        def lists(matrix: np.ndarray) -> pa.ChunkedArray:
            parts = (matrix[start : start + batch_rows] for start in range(0, len(matrix), batch_rows))
            return pa.chunked_array(
                pa.ListArray.from_arrays(np.arange(len(part) + 1, dtype=np.int32) * k, part.reshape(-1))
                for part in parts
            )

        columns = {"id": self.ids, "neighbors": lists(self.neighbors), "distances": lists(self.distances)}
        return pa.table(columns if self.lof is None else columns | {"lof": self.lof})

    def to_sparse(self):
        """The distances as a SciPy CSR array, whose row and column `i` are the point `ids[i]`.

        As scikit-learn expects of a precomputed graph, each row stores the point itself, at distance zero,
        and then its neighbours, nearest first. That makes `k + 1` entries, and serves `n_neighbors` up to `k`.
        """
        from scipy.sparse import csr_array

        count, width = len(self.ids), self.neighbors.shape[1] + 1
        index_type = np.int32 if count * width < 2**31 else np.int64
        columns, distances = np.empty((count, width), index_type), np.zeros((count, width), np.float32)
        columns[:, 0], distances[:, 1:] = np.arange(count), self.distances
        _find_rows(self.ids, self.neighbors, columns[:, 1:])
        starts = np.arange(count + 1, dtype=index_type) * width
        return csr_array((distances.reshape(-1), columns.reshape(-1), starts), shape=(count, count))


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


def knn(
    points,
    k: int = 20,
    *,
    ids=None,
    id_column: str = "id",
    vector_column: str = "vector",
    round_float64: bool = False,
    scores: bool | str = False,
    regions: int | None = None,
    threads: int | None = None,
    memory: int | str | None = None,
) -> Neighbors:
    """Finds the exact `k` nearest neighbours of every point.

    Parameters
    ----------
    points : array of shape (n, dim), Arrow table, path, or list of paths
        A table, which may be a pandas or Polars frame, has a column of ids and a column of lists.
        Paths name Parquet or .npy files, or folders of them.
    k : int
        From 1 to 1,000.
    ids : array of shape (n,), optional
        Distinct and not negative. A matrix's rows are numbered from 0 without them.
    id_column, vector_column : str
        The names of a table's columns.
    round_float64 : bool
        Points are float32. Unless this is set, float64 is accepted only if rounding changes nothing.
    scores : bool, "robust" or "scikit-learn"
        Also compute the Local Outlier Factor. The two differ only beside more than `k` equal points,
        where scikit-learn's formula gives scores of up to 1e10. True means "robust".
    regions, threads : int, optional
        These change the speed, and never the answer.
    memory : int or str, optional
        Bytes, or a size such as "4GiB", for the search itself. The rest goes to the temporary folder.

    Raises
    ------
    kestrel.errors.InputError
        If the points or the options are not valid. It is a `ValueError`.

    Examples
    --------
    >>> import kestrel
    >>> found = kestrel.knn([[0, 0], [3, 4], [3, 5], [9, 9]], k=2)
    >>> found.neighbors[0], found.distances[1]
    (array([1, 2], dtype=uint64), array([1., 5.], dtype=float32))
    """
    regions = None if regions is None else operator.index(regions)
    options = JobOptions(operator.index(k), regions, scores=scores)
    memory = units.parse_bytes(memory) if isinstance(memory, str) else memory
    opening = inputs.opened(
        points, ids, id_column=id_column, vector_column=vector_column, round_float64=round_float64
    )
    with opening as source, tempfile.TemporaryDirectory(prefix="kestrel-") as folder:
        report = local.run_job(source, Path(folder), options, threads=threads, memory=memory)
        if warning := report["plan"]["warning"]:
            warnings.warn(warning, stacklevel=2)
        ids = np.frombuffer(source.ids(), np.uint64).astype(source.id_type, copy=False)
        return gather(_batches(Path(folder)), ids, report)


def _batches(folder: Path) -> Iterator[pa.RecordBatch]:
    for path in folder.glob("*.parquet"):
        with pq.ParquetFile(path) as file:
            yield from file.iter_batches()


def gather(batches: Iterable[pa.RecordBatch], ids: np.ndarray, report: dict) -> Neighbors:
    """Reads a result, whose rows lie by region, into the order of `ids`."""
    shape = len(ids), min(report["k"], len(ids) - 1)
    lof = np.empty(len(ids), np.float32) if report["scores"] else None
    found = Neighbors(ids, np.empty(shape, ids.dtype), np.empty(shape, np.float32), report, lof)
    order = np.argsort(ids)
    ascending = ids[order]
    for batch in batches:
        rows = order[np.searchsorted(ascending, batch["id"].to_numpy())]
        for name, matrix in ("neighbors", found.neighbors), ("distances", found.distances):
            matrix[rows] = batch[name].flatten().to_numpy().reshape(len(rows), shape[1])
        if lof is not None:
            lof[rows] = batch["lof"].to_numpy()
    return found
