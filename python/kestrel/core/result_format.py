"""What writers and readers of a result agree on: the name of its report, and the type of its ids."""

from collections.abc import Sequence
from typing import Any

from kestrel import _native
from kestrel.core.options import JobOptions
from kestrel.errors import InputError

REPORT_NAME = "_report.json"
#: Two reports that agree in these have the same answer, since scores follow from the lists of neighbours.
ANSWER_FIELDS = ("digest", "points", "queries", "k", "metric", "id_type", "scores", "duplicate_groups")
#: The type of the ids in every file that a task writes. A negative id is held as its two's complement.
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
    if points.has_negative_ids or queries.has_negative_ids:
        require_no_huge_ids(points.has_huge_ids() or queries.has_huge_ids())
    return common_id_type(
        [points.id_type, queries.id_type], points.has_negative_ids or queries.has_negative_ids
    )


def common_id_type(names: Sequence[str], has_negative_ids: bool) -> str:
    """The narrowest type that holds ids of all these. Beside uint64, that depends on whether any is negative."""
    name = _native.common_id_type(names)
    return "int64" if has_negative_ids and name == ENGINE_ID_TYPE else name


def require_no_huge_ids(has_huge_ids: bool) -> None:
    """For ids of which some are negative: raises `InputError` if others are 2^63 or more."""
    if has_huge_ids:
        raise InputError(
            "some ids are negative, and others 2^63 or more; no type holds both, so cast them to one"
        )


def is_signed(id_type: str) -> bool:
    """Whether ids of this type may be negative."""
    return not id_type.startswith("u")


def id_of(bits: int, id_type: str) -> int:
    """The id that the engine holds as this uint64."""
    return bits - 2**64 if bits >= 2**63 and is_signed(id_type) else bits


def bits_of(point: int, id_type: str) -> int | None:
    """The uint64 that the engine holds for this id, or None if it stands for another."""
    return point % 2**64 if id_of(point % 2**64, id_type) == point else None


def with_id_type(report: dict[str, Any], id_type: str) -> dict[str, Any]:
    """The engine's report, naming the type of its ids, and with those of its groups in that type."""
    if groups := report.get("duplicate_groups"):
        report = report | {"duplicate_groups": [each | {"id": id_of(each["id"], id_type)} for each in groups]}
    return report | {"id_type": id_type}


def require_k_nearest(name: str, report: dict) -> None:
    """Raises `InputError` for a result of `knn --radius`, whose lists have no one length."""
    if "radius" in report:
        raise InputError(
            f"{name} was made with --radius, and this reads only lists of k; read its files as Parquet"
        )


def wide_id_type(report: dict[str, Any]) -> str:
    """The type of 64 bits that gives a result's ids their values and their order."""
    return "int64" if is_signed(id_type_of(report)) else ENGINE_ID_TYPE


def id_type_of(report: dict) -> str:
    """The type of a result's ids. Those of a report from before ids kept their type are the engine's."""
    return report.get("id_type", ENGINE_ID_TYPE)
