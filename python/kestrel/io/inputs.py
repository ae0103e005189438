"""Points from files, NumPy arrays or Arrow tables, as the engine's `Input`."""

import contextlib
import os
from collections.abc import Iterator

import numpy as np

from kestrel._native import Input
from kestrel.errors import InputError
from kestrel.io import columns, named_rows
from kestrel.io.lake import copies
from kestrel.io.source import Reading, Source, keeps_any, open_files
from kestrel.io.vectors import as_lists, dense

#: The engine widens these as it reads them, so that no copy of the whole matrix is made.
_NARROW_TYPES = ("int8", "uint8", "float16")


@contextlib.contextmanager
def opened(
    points,
    ids=None,
    *,
    id_column="id",
    vector_column="vector",
    round_float64=False,
    metric="euclidean",
    keep=(),
    leave_out=(),
) -> Iterator[Source]:
    """`points` is a path, URL or glob, a list of them, a matrix, a table that speaks Arrow, or a list of rows with names.

    `keep` names columns of files or of a table. Beside a matrix, it is a table or a mapping of the columns themselves.
    `leave_out` names further columns that are no features, if a table has them.
    """
    id_column = columns.NO_IDS if id_column is None else id_column
    leave_out = [leave_out] if isinstance(leave_out, str) else leave_out
    keep = [keep] if isinstance(keep, str) else keep
    paths = [points] if isinstance(points, str | os.PathLike) else points
    if isinstance(paths, list | tuple) and paths and all(isinstance(p, str | os.PathLike) for p in paths):
        if ids is not None:
            raise InputError("files carry their own ids; leave `ids` out")
        reading = Reading(id_column, _joined(vector_column), round_float64, metric)
        with copies.of_inputs(paths, reading[:2], keep, leave_out) as local_paths:
            if len(local_paths) > len(paths):  # A glob or a bucket's folder has been listed.
                reading = reading._replace(trusted_order="none")
            yield open_files(local_paths, reading, keep)
        return
    options = {"id_column": id_column, "vector_column": vector_column}
    yield _in_memory(
        points, ids, keep, options | {"round_float64": round_float64, "metric": metric}, leave_out
    )


def _in_memory(points, ids, keep, options: dict, leave_out=()) -> Source:
    """`options` are the keywords of `from_memory`."""
    id_column, vector_column = options["id_column"], options["vector_column"]
    if isinstance(points, np.ndarray) and points.dtype.names and points.ndim == 1:
        points = _table_of_fields(points)
    points = named_rows.as_table(points)

    def matrix() -> np.ndarray:
        return to_arrays(points, ids, id_column, vector_column, options["round_float64"])[0]

    if not _is_arrow(points) and isinstance(keep, list | tuple):
        if keep:
            raise InputError("a matrix has no columns to name; give `keep` as a table, or a dict of arrays")
        return Source(from_memory(points, ids, **options), matrix=matrix)
    import pyarrow as pa

    from kestrel.io.kept import KeptColumns, is_key

    is_numbered = has_key = False
    given_ids, features = ids, ()
    has_own_ids = ids is None and _is_arrow(points)
    is_series = has_own_ids and hasattr(points, "iloc") and points.ndim == 1
    if _is_arrow(points):
        table = points = _table(points, _joined(vector_column))
        own_id = _own_id(table, id_column, vector_column)
        if ids is None:
            has_key = table.column_names.count(own_id) == 1 and is_key(table[own_id].type)
            is_numbered = has_key or not (own_id in table.column_names or _lost_index(table, id_column))
            ids = np.arange(len(table), dtype=np.uint64) if has_key else None
        if vector_column == "vector":
            # Without that column, every one that is not kept is a feature.
            others = {_find(table, name) for name in [*keep, *leave_out]} - {own_id}
            others -= {field.name for field in table.schema if columns.holds_vectors(field)}
            points = table.select([at for at, name in enumerate(table.column_names) if name not in others])
        chosen = columns.of_vectors(points.schema, own_id, vector_column)
        features = () if isinstance(chosen, str) else tuple(chosen)
    else:
        table = _with_indexes(pa.table(keep)) if hasattr(keep, "iloc") else pa.table(keep)
        keep, own_id = table.column_names, id_column
    source = from_memory(points, ids, **options)
    if not has_own_ids and id_column == "id" and "id" in keep and own_id in table.column_names:
        _refuse_other_ids(source, table[own_id])
    kept = (
        KeptColumns.of_table(source, table, id_column, keep, has_key)
        if has_key or keeps_any(keep, id_column)
        else None
    )
    was_numbered = (is_series and not is_numbered) or (has_own_ids and own_id != id_column)

    def with_features(names: tuple[str, ...]) -> Source:
        return _in_memory(table, given_ids, keep, options | {"vector_column": names})

    return Source(source, kept, is_numbered, lambda: was_numbered, features, with_features, matrix=matrix)


def _joined(vector_column) -> str:
    return vector_column if isinstance(vector_column, str) else ",".join(map(str, vector_column))


def _table_of_fields(records: np.ndarray):
    """A structured array as a table, in which a field of several values is a column of lists."""
    import pyarrow as pa

    def column(name: str):
        _refuse_masked(records[name], repr(name))
        values = np.ascontiguousarray(records[name], records[name].dtype.newbyteorder("="))
        try:
            if values.ndim == 2:
                return pa.FixedSizeListArray.from_arrays(values.reshape(-1), values.shape[1])
            return pa.array(values)
        except pa.ArrowException:
            raise InputError(f"field {name!r} is {records.dtype[name]}; cast it, or leave it out") from None

    return pa.table({name: column(name) for name in records.dtype.names})


def _refuse_other_ids(points: Input, column) -> None:
    """A kept column `id` is taken for the result's own, so it must hold the same numbers."""
    if not np.array_equal(column.to_numpy(), np.frombuffer(points.ids(), np.uint64).astype(points.id_type)):
        raise InputError(
            "cannot keep column 'id', since a result has its own; rename it, or give its integers as `ids`"
        )


def _is_arrow(points) -> bool:
    return hasattr(points, "__arrow_c_stream__") or hasattr(points, "__arrow_c_array__")


def from_memory(
    points, ids=None, *, id_column="id", vector_column="vector", round_float64=False, metric="euclidean"
) -> Input:
    """A contiguous float matrix is borrowed, and must not change while the input is in use. Without `ids`, a matrix's rows are numbered from 0."""
    matrix, ids = to_arrays(points, ids, id_column, vector_column, round_float64)
    values = matrix.reshape(-1).view(np.uint8)
    return Input.from_memory(values, matrix.shape[1], matrix.dtype.name, ids, round_float64, metric)


def to_arrays(
    points, ids=None, id_column="id", vector_column="vector", may_round=False
) -> tuple[np.ndarray, tuple | None]:
    """A matrix of floats or bytes, and any ids as uint64 together with the name of the type that they came in."""
    if _is_arrow(points):
        points, ids = _from_arrow(points, ids, id_column, vector_column, may_round)
    matrix = _float_matrix(points, may_round)
    return matrix, None if ids is None else _typed_ids(ids, len(matrix))


def _float_matrix(points, may_round: bool) -> np.ndarray:
    if hasattr(points, "toarray"):
        points = dense(points)
    elif isinstance(points, np.ndarray) and points.dtype == object and points.ndim == 1:
        points = list(points)  # An array in each row, as a column of pandas holds them.
    try:
        matrix = np.asarray(points)
    except ValueError:
        raise InputError("the input has rows of different lengths; give all the same dimension") from None
    except (TypeError, RuntimeError) as error:
        raise InputError(
            f"NumPy cannot read a {_name(points)} ({error}); give float32 in main memory"
        ) from None
    if matrix.ndim == 0:
        raise InputError(f"the input is a {_name(points)}; give a matrix, an Arrow table or stream, or paths")
    if matrix.dtype.name == "bfloat16":
        matrix = matrix.astype(np.float32)
    if matrix.ndim != 2:
        raise InputError(f"the input has shape {matrix.shape}; give a matrix with one row for each point")
    _refuse_masked(points, "value")
    if not len(matrix):
        raise InputError("the input has no rows; give at least one point")
    if matrix.dtype.kind in "iu" and (matrix.min(initial=0) < -(2**53) or matrix.max(initial=0) > 2**53):
        # By way of float64 these would be rounded twice.
        floats = matrix.astype(np.float32 if may_round else np.float64)
        if not may_round and (floats.astype(object) != matrix.astype(object)).any():
            raise InputError(
                f"the input holds {matrix.dtype} beyond 2^53 that even float64 would change; "
                "subtract a common offset, cast it to float32, or allow rounding"
            )
        matrix = floats
    if matrix.dtype.kind not in "bfiu" or matrix.dtype.itemsize > 8:
        raise InputError(f"the input holds {matrix.dtype}; cast it to float32")
    if matrix.dtype.name in _NARROW_TYPES:
        return np.ascontiguousarray(matrix, matrix.dtype.name)
    return np.ascontiguousarray(matrix, np.float32 if np.can_cast(matrix.dtype, np.float32) else np.float64)


def _refuse_masked(values, what: str) -> None:
    """NumPy's masked arrays hold some number in the place of each missing one, and `np.asarray` bares it."""
    if isinstance(values, list | tuple) and any(isinstance(row, np.ma.MaskedArray) for row in values):
        values = np.ma.array(values)
    if isinstance(values, np.ma.MaskedArray) and np.ma.is_masked(values):
        raise InputError(
            f"row {np.argwhere(values.mask)[0, 0]} has a masked {what}; drop the row or fill it in"
        )


def _name(value) -> str:
    return f"{type(value).__module__.partition('.')[0]}.{type(value).__name__}".removeprefix("builtins.")


def _typed_ids(ids, rows: int) -> tuple[np.ndarray, str]:
    """The ids as the engine holds them, and the name of the type that they came in."""
    given, ids = ids, np.asarray(ids)
    if ids.dtype.kind not in "iu" or ids.shape != (rows,):
        raise InputError(f"the ids are {ids.dtype} of shape {ids.shape}; give {rows} integers, as uint64")
    _refuse_masked(given, "id")
    return np.require(ids, np.uint64, ["C", "ALIGNED"]), ids.dtype.name


def _table(source, vector_column: str):
    import pyarrow as pa

    try:
        table = pa.table(source)
    except pa.ArrowInvalid:
        # A pandas series leaves its index out of its stream.
        if hasattr(source, "iloc") and source.ndim == 1 and any(source.index.names):
            return _with_indexes(pa.table(source.to_frame(vector_column)))
        # A stream of anything but records is one column, such as a Polars series of arrays.
        return pa.table(
            {
                vector_column: pa.chunked_array(
                    source if hasattr(source, "__arrow_c_stream__") else [pa.array(source)]
                )
            }
        )
    return _with_indexes(table) if hasattr(source, "iloc") else table


def _with_indexes(table):
    """Makes a column of each named index that pandas has kept as a range, as it does itself of any other."""
    import pyarrow as pa

    from kestrel.io.lake.pinning import range_indexes

    for name, values in range_indexes(table.schema).items():
        if name not in table.column_names:
            field = pa.field(name, pa.int64(), metadata=columns.MADE_INDEX)
            table = table.append_column(field, [np.arange(values.start, values.stop, values.step)])
    return table


def _lost_index(table, name: str) -> range | None:
    """For a table without that column: the pandas index of its name, if the metadata has one."""
    from kestrel.io.lake.pinning import range_indexes

    indexes = range_indexes(table.schema)
    return indexes.get(columns.find(name, indexes, "the input"))


def _refuse_lost_index(table, id_column: str) -> None:
    """A range stays in a table's metadata even when its rows are sorted or filtered, so it cannot be trusted there."""
    if _lost_index(table, id_column) not in (None, range(len(table))):
        raise InputError(
            f"the table lacks its pandas index {id_column!r}; give the frame itself, or convert it with preserve_index=True"
        )


def _from_arrow(source, ids, id_column: str, vector_column, may_round: bool):
    import pyarrow as pa

    table = _table(source, _joined(vector_column))
    id_column = _own_id(table, id_column, vector_column)

    def column(name: str, role: str):
        if name not in table.column_names:
            raise InputError(
                f"the input has no column {name!r}, only {table.column_names}; set {role}_column"
            )
        if table.column_names.count(name) > 1:
            raise InputError(f"the input has several columns called {name!r}; rename them")
        return table[name]

    if ids is None and id_column not in table.column_names:
        _refuse_lost_index(table, id_column)
    # Only a name that the caller chose must exist. Without the usual ones, rows are numbered and every column is a feature.
    if ids is None and (id_column in table.column_names or id_column not in columns.OPTIONAL_IDS):
        ids = column(id_column, "id")
        if ids.null_count:
            raise InputError(f"row {_first(ids.is_null())} has a null id; drop the row or give it an id")
        if pa.types.is_floating(ids.type):
            raise InputError(
                f"column {id_column!r} holds the ids, but is {ids.type}; cast it to integers, or drop it"
            )
    if isinstance(names := columns.of_vectors(table.schema, id_column, vector_column), str):
        return _matrix_of_lists(as_lists(column(names, "vector")), names), ids
    return _matrix_of_features([(name, column(name, "vector")) for name in names], may_round), ids


def _find(table, name: str, asked=()) -> str:
    return columns.find(name, table.column_names, "the input", asked)


def _own_id(table, id_column: str, vector_column) -> str:
    """The table's spelling of `id_column`. A column that the caller named as a feature is not taken for it."""
    return _find(table, id_column, columns.named(vector_column))


def _matrix_of_features(features: list[tuple], may_round: bool) -> np.ndarray:
    import pyarrow as pa

    kinds = pa.types.is_floating, pa.types.is_integer, pa.types.is_boolean
    for name, values in features:
        if not any(is_kind(values.type) for is_kind in kinds):
            raise InputError(
                f"the input has no column 'vector', and {name!r} is {values.type}, not a number; "
                "set vector_column to the column of vectors, or to a list of the features' columns"
            )
        if values.null_count:
            raise InputError(
                f"row {_first(values.is_null())} has a null {name!r}; drop the row or fill it in"
            )
    if not features:
        raise InputError("the input has no column but its ids; add the vectors")
    return np.hstack([_float_matrix(values.to_numpy()[:, None], may_round) for _, values in features])


def _matrix_of_lists(vectors, name: str) -> np.ndarray:
    import pyarrow.compute as pc

    if not hasattr(vectors.type, "value_type") or vectors.type.num_fields != 1:
        raise InputError(f"column {name!r} is {vectors.type}; cast it to list<float32>")
    if not len(vectors):
        return np.empty((0, 0))
    values, null_row = pc.list_flatten(vectors), None
    if vectors.null_count:
        null_row = _first(vectors.is_null())
    elif values.null_count:
        null_row = pc.list_parent_indices(vectors)[_first(values.is_null())]
    if null_row is not None:
        raise InputError(
            f"row {null_row} has a vector that is null or holds a null; drop the row or fill it in"
        )
    lengths = pc.list_value_length(vectors).to_numpy()
    if (lengths != lengths[0]).any():
        row = _first(lengths != lengths[0])
        raise InputError(
            f"row {row} has {lengths[row]} values, but the first vector has {lengths[0]}; "
            "give all the same dimension"
        )
    return values.to_numpy().reshape(len(vectors), lengths[0])


def _first(flags) -> int:
    return int(np.argmax(np.asarray(flags)))
