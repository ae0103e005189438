"""What writers and readers of a result agree on: the name of its report, and the type of its ids."""

from kestrel import _native
from kestrel.core.options import JobOptions
from kestrel.errors import InputError

REPORT_NAME = "_report.json"
#: The type of the ids in every file that a task writes.
ENGINE_ID_TYPE = "uint64"


def require_same_dim(query_dim: int, point_dim: int) -> None:
    """Raises `InputError` unless the queries can be compared with the points."""
    if query_dim != point_dim:
        raise InputError(
            f"the queries have {query_dim} dimensions, and the points {point_dim}; give both the same"
        )


def joint_id_type(points, queries, options: JobOptions) -> str:
    """The type of the ids in the result of a job with queries. Raises `InputError` if there can be no such job."""
    require_same_dim(queries.dim, points.dim)
    if options.scores:
        raise InputError("outlier scores compare points with each other; leave out the scores or the queries")
    return _native.common_id_type([points.id_type, queries.id_type])


def require_k_nearest(name: str, report: dict) -> None:
    """Raises `InputError` for a result of `knn --radius`, whose lists have no one length."""
    if "radius" in report:
        raise InputError(
            f"{name} was made with --radius, and this reads only lists of k; read its files as Parquet"
        )


def id_type_of(report: dict) -> str:
    """The type of a result's ids. Those of a report from before ids kept their type are the engine's."""
    return report.get("id_type", ENGINE_ID_TYPE)
