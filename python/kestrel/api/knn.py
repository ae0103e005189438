"""`kestrel.knn`: neighbours of points that Python already holds."""

import contextlib
import os
import shutil
import tempfile
import warnings
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel.api import query_scores
from kestrel.api.index import Index
from kestrel.api.progress import of_job
from kestrel.api.rescoring import rescored
from kestrel.core.floats import with_default_floats
from kestrel.core.options import JobOptions, whole_number
from kestrel.core.scratch_folder import ScratchFolder
from kestrel.errors import InputError
from kestrel.io import inputs
from kestrel.io.columns import refuse_counters
from kestrel.io.kept import joinable, types_of
from kestrel.io.source import refuse_unused_option
from kestrel.results.neighbors import Neighbors, gather
from kestrel.runtime import local


@with_default_floats
def knn(
    points,
    k: int = 20,
    *,
    queries=None,
    metric: str = "euclidean",
    include_self: bool = False,
    ids=None,
    query_ids=None,
    id_column: str | None = "id",
    vector_column: str | Sequence[str] = "vector",
    round_float64: bool = False,
    keep=(),
    scores: bool | str = False,
    regions: int | None = None,
    threads: int | None = None,
    memory: int | str | None = None,
    progress: bool = False,
) -> Neighbors:
    """Finds the exact `k` nearest neighbours of every point, or of every query.

    Parameters
    ----------
    points : array of shape (n, dim), Arrow table, path, or list of paths
        Of 1 to 4,096 dimensions, in any type of float or integer. A table is anything that offers an Arrow
        stream, such as a pandas or Polars frame, or a sequence of rows with names, such as dicts.
        It has a column of lists, or else a column for each feature, and may have a column of ids.
        Paths name Parquet, .npy, .fvecs or .fbin files or folders of them, or CSV or Arrow files.
    k : int
        From 1 to 8,000.
    queries : as `points`, optional
        Each gets its `min(k, n)` nearest points. Nothing is left out, and their ids may overlap the points'.
        If both have a column for each feature, they must have the same, in any order.
    metric : "euclidean" or "cosine"
        The cosine distance is one minus the cosine of the angle. A zero vector has none, and is refused.
    include_self : bool
        Make each point its own first neighbour, at distance zero, as UMAP and scanpy expect. It counts
        towards `k`, so the lists and any scores are those of `k - 1`. With `k=1`, scores go by the nearest other point.
    ids, query_ids : array of shape (n,), optional
        Distinct integers. A matrix's rows are numbered from 0 without them.
    id_column, vector_column : str
        The names of a table's columns, in any letter case. `vector_column` may also be a list, with a
        column for each feature. One that looks like an id or an index is a feature only if it is in that list.
        With `id_column=None` the rows are numbered, even if a column is called "id". Names are refused
        if no input has columns.
    round_float64 : bool
        Round the points and the queries to float32, and give the exact lists of those. Without it, float64 in memory
        is searched with its own values, and in a file, a value that float32 would change is refused.
    keep : list of str, or beside a matrix, a table or a dict of arrays
        Columns to carry to `kept` and to the outliers: with queries, the queries' own. If a table's ids are strings or UUIDs, its rows are numbered
        and that column is kept too: as "key", if its name is "id".
    scores : bool, "combined", "k-distance" or "lof"
        Also compute outlier scores, which docs/scores.md defines. True means "combined".
        Queries can have the other two. The points are then held in a `kestrel.Index`, whatever `memory` says.
    regions, threads : int, optional
        These change the speed, and never the answer. A search of float64 is always one region.
    memory : int or str, optional
        Bytes, or a size such as "4GiB", for the search itself. The rest goes to the temporary folder.
    progress : bool
        Show a bar, in a terminal or a notebook.

    Raises
    ------
    kestrel.errors.InputError
        If the points or the options are not valid, or an input's files change during the call. It is a `ValueError`.

    Examples
    --------
    >>> import kestrel
    >>> found = kestrel.knn([[0, 0], [3, 4], [3, 5], [9.1, 9.2]], k=2)
    >>> found.neighbors[0], found.distances[1]
    (array([1, 2], dtype=uint64), array([1., 5.], dtype=float32))
    >>> kestrel.knn([[1, 0], [0, 2], [-3, 0]], k=2, queries=[[0, 5]], metric="cosine").distances
    array([[0., 1.]], dtype=float32)
    """
    k = whole_number("k", k)
    if include_self and queries is not None:
        raise InputError(
            "a query is not among the points, so there is no self to include; leave out include_self"
        )
    if query_ids is not None and queries is None:
        raise InputError("there are query_ids, but no queries; give both or neither")
    # The engine searches for at least one other point, even if none is wanted.
    options = JobOptions(k - 1 if include_self and k > 1 else k, regions, scores=scores)
    reading = {"id_column": id_column, "vector_column": vector_column, "round_float64": round_float64}
    with contextlib.ExitStack() as stack:
        opened = lambda *given, **more: stack.enter_context(
            inputs.opened(*given, metric=metric, **reading, **more)
        )
        if queries is None:
            base = opened(points, ids, keep=keep)
            kept = base.kept
            refuse_unused_option(base)
            refuse_counters(base.counters)
        else:
            asked = opened(queries, query_ids, keep=keep)
            # A column that the queries keep is none of their features, and so none of the points' either.
            base = opened(points, ids, leave_out=keep if asked.features else ())
            refuse_unused_option(base, asked)
            refuse_counters(base.counters)
            if scoring := query_scores.scoring(scores):
                index = Index.of_source(base, threads)
                found = index.search_rows(index.queries_of(asked), k, scoring, progress)
                asked.points.check_unchanged()
                return found
            queries, kept, *_ = asked.matched_to(base.features, "`points`", "`queries`")
        source = base.points
        resources = {"threads": threads, "memory": memory, "observe": stack.enter_context(of_job(progress))}
        if options.scores:
            found = _search_and_score(source, queries, options, resources)
            if metric == "euclidean" and found.report.get("precision") == "float64":
                search = lambda scaled: _search_and_score(
                    inputs.from_memory(scaled, found.ids), None, options, resources
                )
                found = rescored(found, base.matrix, search)
            if include_self:
                room = lambda matrix: np.pad(matrix, [(0, 0), (1, 0)])
                found = replace(found, neighbors=room(found.neighbors), distances=room(found.distances))
        else:
            folder = stack.enter_context(_folder_if_needed())
            found = _search_into_arrays(source, queries, folder, options, int(bool(include_self)), resources)
        if kept:
            columns = pa.concat_tables(map(joinable, kept.pieces())).drop_columns("id")
            (source if queries is None else queries).check_unchanged()
            found = replace(found, kept=columns, report=found.report | {"kept": types_of(kept.schema)})
    for warning in filter(None, [found.report["plan"]["warning"], found.report.get("warning")]):
        warnings.warn(warning, stacklevel=3)
    if not include_self:
        return found
    found.neighbors[:, 0], found.distances[:, 0] = found.ids, 0
    neighbors, distances = (
        np.ascontiguousarray(matrix[:, :k]) for matrix in (found.neighbors, found.distances)
    )
    unlisted = (found.neighbors[:, 1:], found.distances[:, 1:]) if k == 1 and options.scores else None
    return replace(found, neighbors=neighbors, distances=distances, includes_self=True, _unlisted=unlisted)


@contextlib.contextmanager
def _folder_if_needed() -> Iterator[Path]:
    """A temporary name that nobody can guess. Making the folder would be a fifth of a small call, so the engine does that."""
    folder = Path(tempfile.gettempdir(), f"kestrel-{os.urandom(16).hex()}")
    try:
        yield folder
    finally:
        if os.path.exists(folder):
            shutil.rmtree(folder)


def _search_and_score(points, queries, options: JobOptions, resources: dict) -> Neighbors:
    """Scores are computed from the stored rows."""
    with ScratchFolder() as folder:
        report = local.run_job(points, Path(folder), options, queries=queries, **resources)
        return gather(_batches(Path(folder)), _typed(_ids(points), points.id_type), report)


def _search_into_arrays(
    points, queries, folder: Path, options: JobOptions, spare_columns: int, resources: dict
) -> Neighbors:
    """Has the engine write each list straight to its row, after the columns that are left for the caller."""
    ids = _ids(points if queries is None else queries)
    shape = len(ids), spare_columns + min(options.k, points.rows - (queries is None))
    neighbors, distances = np.empty(shape, np.uint64), np.empty(shape, np.float32)
    arrays = ids, neighbors.reshape(-1), distances.reshape(-1)
    report = local.run_job(points, folder, options, queries=queries, arrays=arrays, **resources)
    point_ids = None if queries is None else _typed(_ids(points), report["id_type"])
    ids, neighbors = _typed(ids, report["id_type"]), _typed(neighbors, report["id_type"])
    return Neighbors(ids, neighbors, distances, report, point_ids=point_ids)


def _ids(source) -> np.ndarray:
    return np.frombuffer(source.ids(), np.uint64)


def _typed(ids: np.ndarray, id_type: str) -> np.ndarray:
    """The engine holds each id's own bits, so a type of the same size needs no copy."""
    return ids.view(id_type) if np.dtype(id_type).itemsize == ids.itemsize else ids.astype(id_type)


def _batches(folder: Path) -> Iterator[pa.RecordBatch]:
    for path in folder.glob("*.parquet"):
        with pq.ParquetFile(path) as file:
            yield from file.iter_batches()
