"""A Python list of rows whose values have names, such as dicts, namedtuples or pandas series, as a table."""

from collections.abc import Mapping
from typing import Any

from kestrel.errors import InputError
from kestrel.io import columns


def as_table(points: Any) -> Any:
    """An Arrow table with the first row's columns if `points` is such a list, and otherwise `points` itself."""
    if not isinstance(points, list | tuple) or not any(map(_has_names, set(map(type, points)))):
        return points
    import pyarrow as pa

    known, rows = _names(points[0], 0), []
    for number, row in enumerate(points):
        names, values = _names(row, number), list(row.values() if isinstance(row, Mapping) else row)
        if names != known:
            by_name = dict(zip(names, values, strict=True))
            values = [by_name[name] for name in columns.in_order_of(known, names, "row 0", f"row {number}")]
        rows.append(values)
    arrays = []
    for name, column in zip(known, zip(*rows, strict=True), strict=True):
        try:
            arrays.append(pa.array(column))
        except (pa.ArrowException, OverflowError) as error:
            raise InputError(
                f"the rows' values of {name!r} make no column ({error}); give them one type, or give a table"
            ) from None
    return pa.table(arrays, names=known)


def _has_names(kind: type) -> bool:
    return issubclass(kind, Mapping) or hasattr(kind, "_fields") or hasattr(kind, "iloc")


def _names(row: Any, number: int) -> list[str]:
    if _has_names(type(row)) and len(row):
        return list(map(str, row._fields if hasattr(type(row), "_fields") else row.keys()))
    raise InputError(f"row {number} has no names for its values; give names to every row, or to none")
