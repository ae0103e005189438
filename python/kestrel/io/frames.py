"""Whatever has named columns in Python's memory, as an Arrow table with the same values."""

from collections.abc import Callable, Iterable, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from kestrel.errors import InputError
from kestrel.io import columns

if TYPE_CHECKING:
    import pyarrow as pa


def as_table(
    source: Any, lone_name: str, is_used: Callable[[str], bool] = lambda name: True
) -> "pa.Table | None":
    """None if `source` has no columns, as a matrix has none. A single column gets `lone_name`.

    Columns that are not used may hold nulls instead, so that their values cannot matter.
    """
    rows = of_rows(source, is_used)
    if hasattr(source, "iloc"):
        return _of_pandas(source, rows, lone_name, is_used)
    if rows is not None or _is_array(source):
        return rows
    if not (hasattr(source, "__arrow_c_stream__") or hasattr(source, "__arrow_c_array__")):
        if hasattr(source, "__dataframe__") or hasattr(
            source, "columns"
        ):  # NumPy would take its ids for a feature.
            raise InputError(
                f"a {type(source).__name__} offers no Arrow stream; convert it to pandas or PyArrow"
            )
        return None
    import pyarrow as pa

    for name, dtype in typed_columns(source) or [(lone_name, getattr(source, "dtype", None))]:
        if is_used(str(name)):
            _refuse_objects(name, dtype)
    try:
        return pa.table(source)
    except pa.ArrowInvalid as error:
        if typed_columns(source):
            raise InputError(f"Arrow cannot read the table ({error}); cast or drop that column") from None
        # A stream of anything but records is one column, such as a Polars series of arrays.
        chunks = source if hasattr(source, "__arrow_c_stream__") else [pa.array(source)]
        return pa.table({lone_name: pa.chunked_array(chunks)})


def of_columns(source: Any) -> "pa.Table":
    """The values to keep beside a matrix: a table, a mapping of columns, or a series with a name."""
    if isinstance(source, Mapping):
        return _table(source.items(), lambda name: True)
    # pandas gives a frame's columns, and a series' values, as attributes too.
    name = None if typed_columns(source) else getattr(source, "name", None)
    if (table := as_table(source, str(name or "kept"))) is None:
        raise InputError("a matrix has no columns to name; give `keep` as a table, or a dict of arrays")
    return table


def of_rows(source: Any, is_used: Callable[[str], bool] = lambda name: True) -> "pa.Table | None":
    """A structured array, or a sequence of rows whose values have names, with the first row's columns. None for all else."""
    dtype = getattr(source, "dtype", None)
    if isinstance(source, np.ndarray) and source.dtype.names and source.ndim == 1:
        named = [(name, source[name]) for name in source.dtype.names]
        for name in filter(is_used, source.dtype.names):
            refuse_masked(source[name], repr(name))
    else:
        is_sequence = _is_collection(source) and not isinstance(source, Mapping)
        is_sequence &= not any(hasattr(source, name) for name in ("shape", "__arrow_c_stream__", "__array__"))
        holds_objects = isinstance(dtype, np.dtype) and dtype.kind == "O" and source.ndim == 1
        # Records of NumPy have their names in each value, and other rows in their type.
        if not (is_sequence or holds_objects) or not any(
            map(_names, {type(row): row for row in source}.values())
        ):
            return None
        known, rows = _names(next(iter(source))), []
        for number, row in enumerate(source):
            if not (names := _names(row)):
                raise InputError(
                    f"row {number} has no names for its values; give names to every row, or to none"
                )
            values = list(row.values() if isinstance(row, Mapping) else row)
            if names != known:
                by_name = dict(zip(names, values, strict=True))
                values = [
                    by_name[name] for name in columns.in_order_of(known, names, "row 0", f"row {number}")
                ]
            rows.append(values)
        named = list(zip(known, zip(*rows, strict=True), strict=True))
    return _table(named, is_used)


def typed_columns(source: Any) -> list[tuple[Any, Any]]:
    """The label and the type of each column of a frame or an Arrow table."""
    if hasattr(type(source), "column_names"):
        return [(field.name, field.type) for field in getattr(source, "schema", ())]
    return (
        list(zip(source.columns, getattr(source, "dtypes", ()), strict=False))
        if hasattr(source, "columns") and getattr(source, "ndim", 2) == 2
        else []
    )


def refuse_masked(values: Any, what: str) -> None:
    """NumPy's masked arrays hold some number in the place of each missing one, and any conversion bares it."""
    if isinstance(values, np.ma.MaskedArray):
        rows = np.argwhere(values.mask)[:1, 0].tolist() if np.ma.is_masked(values) else []
    elif _is_collection(values) and (
        not hasattr(values, "shape") or (str(getattr(values, "dtype", "")) == "object" and values.ndim == 1)
    ):
        rows = [at for at, row in enumerate(values) if isinstance(row, np.ma.MaskedArray) and row.mask.any()]
    else:
        return
    if rows:
        raise InputError(f"row {rows[0]} has a masked {what}; drop the row or fill it in")


def are_uint64(values: Any) -> bool:
    """Whether these are integers that uint64 holds, or None, and some need it."""
    if not _is_collection(values):
        return False
    numbers = [value for value in values if value is not None]
    is_whole = all(isinstance(value, int | np.integer) and not isinstance(value, bool) for value in numbers)
    return is_whole and min(map(int, numbers), default=-1) >= 0 and 2**63 <= max(map(int, numbers)) < 2**64


def _is_collection(source: Any) -> bool:
    return hasattr(source, "__len__") and (hasattr(source, "__iter__") or hasattr(source, "__getitem__"))


def _is_array(source: Any) -> bool:
    """Whether its axes say what its rows are. The Arrow stream of an array, such as xarray's, has a row for each cell."""
    if not hasattr(source, "__array__") or hasattr(type(source), "columns") or hasattr(source, "iloc"):
        return False
    has_axes = hasattr(source, "dims") or len(getattr(source, "shape", ())) > 1
    return has_axes or isinstance(getattr(source, "dtype", None), np.dtype)


def _names(row: Any) -> list[str]:
    """Those of a dict, a series, a namedtuple, a record of NumPy, or a row of a database's driver or of Spark."""
    for holder, attribute in (row, "_fields"), (row, "__fields__"), (getattr(row, "dtype", None), "names"):
        if isinstance(names := getattr(holder, attribute, None), list | tuple):
            return list(map(str, names))
    return list(map(str, row.keys())) if hasattr(row, "keys") else []


def _refuse_objects(name: Any, dtype: Any) -> None:
    """Polars hands Arrow the addresses of its Objects in place of their values."""
    if str(dtype) == "Object":
        raise InputError(
            f"column {name!r} holds Python objects, which Polars cannot hand over; convert them to text"
        )


def _table(named: Iterable[tuple[Any, Any]], is_used: Callable[[str], bool]) -> "pa.Table":
    import pyarrow as pa

    named = [(str(name), values) for name, values in named]
    arrays = [_column(name, values) if is_used(name) else pa.nulls(len(values)) for name, values in named]
    if len(set(map(len, arrays))) > 1:
        raise InputError("the columns have different lengths; give each a value for every point")
    return pa.table(arrays, names=[name for name, _ in named])


def _column(name: Any, values: Any) -> "pa.Array | pa.ChunkedArray":
    import pyarrow as pa

    if hasattr(values, "get_level_values"):  # An index of pandas marks its gaps as a series does.
        values = values.to_series()
    values = np.asanyarray(values) if _is_array(values) else values
    dtype, is_pandas = getattr(values, "dtype", None), hasattr(values, "iloc")
    _refuse_objects(name, dtype)
    if hasattr(values, "__arrow_c_stream__") and not is_pandas:
        return pa.chunked_array(values)
    if isinstance(values, pa.Array):
        return values
    if isinstance(values, np.ma.MaskedArray) and values.ndim == 1:
        return _column(name, values.data).take(pa.array(range(len(values)), mask=np.ma.getmaskarray(values)))
    refuse_masked(values, repr(name))
    try:
        if isinstance(values, np.ndarray):
            values = np.ascontiguousarray(
                values, None if values.dtype.isnative else values.dtype.newbyteorder("=")
            )
            if values.ndim == 2:
                return pa.FixedSizeListArray.from_arrays(_column(name, values.reshape(-1)), values.shape[1])
        if isinstance(dtype, np.dtype) and dtype.kind in "SUT":  # Arrow would end each at its first zero.
            return pa.array(values.tolist(), from_pandas=True)
        if is_pandas and str(dtype).startswith("Sparse"):
            values = values.sparse.to_dense()
        values = values.astype("string") if str(dtype).startswith("period") else values
        try:
            column = pa.array(values, from_pandas=is_pandas)
        except OverflowError:  # Arrow takes all of Python's integers for int64.
            if not are_uint64(values):
                raise
            column = pa.array(values, pa.uint64())
        # Arrow gives mixed values the type of the first, so a time after a date would lose its hour.
        # Times with and without a zone are mixed too.
        kinds = (
            (type(value), getattr(value, "tzinfo", None) is None) for value in values if value is not None
        )
        is_mixed = str(dtype) in ("None", "object") and len(set(kinds)) > 1
        if is_mixed and not pa.types.is_nested(column.type):
            for given, held in zip(values, column.to_pylist(), strict=True):
                if held is not None and given != held and str(held) != "nan":
                    raise ValueError(f"{given!r} would become {held!r}")
    except (pa.ArrowException, OverflowError, TypeError, ValueError) as error:
        raise InputError(f"the values of {name!r} make no column ({error}); give them one type") from None
    return column


def _of_pandas(
    source: Any, rows: "pa.Table | None", lone_name: str, is_used: Callable[[str], bool]
) -> "pa.Table":
    """A frame or a series, with a further column for each level of its index. `rows` has a series' records."""
    import pyarrow as pa

    if source.ndim == 1:
        table = rows if rows is not None else as_table(_column(lone_name, source), lone_name)
    else:
        table = _table(source.items(), is_used)
    assert table is not None
    fields, arrays = list(table.schema), table.columns
    for level, label in enumerate(source.index.names):
        name = f"__index_level_{level}__" if label is None else str(label)
        is_row_number = label is None and type(source.index).__name__ == "RangeIndex"
        if is_used(name) and not is_row_number and name not in table.column_names:
            arrays.append(_column(name, source.index.get_level_values(level)))
            fields.append(pa.field(name, arrays[-1].type, metadata=columns.MADE_INDEX))
    return pa.table(arrays, schema=pa.schema(fields))
