"""`kestrel.knn_on_ray`: a job on a Ray cluster that the user has."""

import os
import warnings
from collections.abc import Sequence

from kestrel.core import units
from kestrel.core.floats import with_default_floats
from kestrel.core.options import JobOptions, whole_number
from kestrel.errors import InputError
from kestrel.io.inputs import names_in
from kestrel.io.lake import store
from kestrel.io.source import Reading
from kestrel.ray.job import run_job
from kestrel.ray.pool import Resources
from kestrel.results.folder import FolderResult

Paths = str | os.PathLike | Sequence[str | os.PathLike]


@with_default_floats
def knn_on_ray(
    points: Paths,
    out: str | os.PathLike,
    k: int = 20,
    *,
    address: str = "auto",
    queries: Paths | None = None,
    metric: str = "euclidean",
    id_column: str | None = "id",
    vector_column: str | Sequence[str] = "vector",
    round_float64: bool = False,
    keep: str | Sequence[str] = (),
    scores: bool | str = False,
    regions: int | None = None,
    max_replication: float | None = JobOptions.max_replication,
    workers: int | None = None,
    threads: int | None = None,
    memory: int | str | None = None,
    wait_seconds: float = Resources.wait_seconds,
    scratch: str | None = None,
) -> FolderResult:
    """Writes the exact `k` nearest neighbours of every point to `out`, as `kestrel knn --ray` does.

    Calling it again with the same input and options, after a failure or a success, is safe.

    Parameters
    ----------
    points : URL or path, or a list of them
        Files, folders, globs, or Delta Lake or Iceberg tables, which every node can read.
    out : URL or path
        A new folder, which every node can write.
    address : str
        The head of the Ray cluster. It is ignored if this process has called `ray.init`.
        Only then do jobs in several threads run side by side; otherwise they take turns.
    queries : URL or path, or a list of them, optional
        Find neighbours among the points for these rows instead.
    metric, id_column, vector_column, round_float64, keep, scores, regions
        As for `kestrel.knn`.
    max_replication : float or None
        The limit on the bytes that tasks exchange, over the input's size. A plan with `regions` may pass it.
    workers, threads, memory : optional
        How many actors to ask for, and the CPUs and bytes (or a size such as "4GiB") that each reserves.
        By default the job takes what is free, and asks an autoscaler for a CPU for each million points.
    wait_seconds : float
        How long to wait for the head and those workers, later for any progress at all, and at the end for the next upload.
    scratch : str, optional
        A folder on each node's own disk, in place of its temporary folder.

    Returns
    -------
    FolderResult
        It has `report`, `files`, `to_arrow()` and `outliers(top)`.
    """
    memory = units.parse_bytes(memory) if isinstance(memory, str) else memory
    counts = {"workers": workers, "threads": threads, "memory": memory}
    workers, threads, memory = (None if n is None else whole_number(name, n) for name, n in counts.items())
    report = run_job(
        _listed(points),
        out,
        JobOptions(k, regions, max_replication, scores=scores),
        address=address,
        resources=Resources(workers, threads, memory, float(wait_seconds), scratch),
        reading=Reading.of(id_column, vector_column, round_float64, metric),
        queries=() if queries is None else _listed(queries),
        keep=names_in(keep),
    )
    for warning in filter(None, [report["plan"]["warning"], report.get("warning")]):
        warnings.warn(warning, stacklevel=3)
    return FolderResult(store.destination(out), is_trusted=True)


def _listed(paths: Paths) -> Sequence[str | os.PathLike]:
    if not (listed := [paths] if isinstance(paths, str | os.PathLike) else list(paths)):
        raise InputError("a list of paths is empty; name at least one file")
    return listed
