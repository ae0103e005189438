"""Points from files, NumPy arrays or Arrow tables, as the engine's `Input`."""

import contextlib
import functools
import numbers
import os
from collections.abc import Iterator, Mapping

import numpy as np

from kestrel._native import Input
from kestrel.errors import InputError
from kestrel.io import columns, frames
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
    vector_column = vector_column if isinstance(vector_column, str) else columns.named(vector_column)
    reading = Reading.of(id_column, vector_column, round_float64, metric)
    leave_out = names_in(leave_out)
    paths = [points] if isinstance(points, str | os.PathLike) else points
    if isinstance(paths, list | tuple) and paths and all(isinstance(p, str | os.PathLike) for p in paths):
        if ids is not None:
            raise InputError("files carry their own ids; leave `ids` out")
        keep = names_in(keep)
        with copies.of_inputs(paths, reading[:2], keep, leave_out) as local_paths:
            if len(local_paths) > len(paths):  # A glob or a bucket's folder has been listed.
                reading = reading._replace(trusted_order="none")
            yield open_files(local_paths, reading, keep)
        return

    @functools.cache
    def named() -> set[str]:
        return set(map(columns.fold, [*reading[:2], *columns.named(vector_column), *names_in(keep)]))

    def is_used(name: str) -> bool:
        return columns.fold(name) in named() or (are_all_features and name not in leave_out)

    are_all_features = vector_column == "vector" and "vector" not in dict(frames.typed_columns(points))
    if (table := frames.as_table(points, reading.vector_column, is_used)) is None:
        yield _of_matrix(points, ids, keep, reading, vector_column)
    else:
        is_series = hasattr(points, "iloc") and points.ndim == 1
        yield _of_table(table, ids, names_in(keep), leave_out, reading, vector_column, is_series)


def names_in(given) -> list[str]:
    """The names in a `keep` beside an input that has columns."""
    # A series of values to keep has the name of its column.
    is_list = hasattr(given, "to_list") and hasattr(type(given), "name") and given.name in (None, "")
    is_table = hasattr(given, "iloc") or hasattr(given, "__arrow_c_stream__")
    if (isinstance(given, Mapping) and given) or (is_table and not is_list):
        raise InputError(
            "`keep` holds values, but the input has columns; add the values to it, and give their names"
        )
    return [given] if isinstance(given, str) else columns.named(given)


def _of_matrix(points, ids, keep, reading: Reading, vector_column) -> Source:
    source, kept = from_memory(points, ids, round_float64=reading.round_float64, metric=reading.metric), None
    if (count := len(columns.named(vector_column))) not in (1, source.dim):
        raise InputError(
            f"vector_column names {count} features of {source.dim}, but a matrix has no names to choose by"
        )
    if not isinstance(keep, list | tuple) or keep:
        table = frames.of_columns(keep)
        kept = _kept(source, table, table.column_names, reading.id_column, has_key=False)
    matrix = lambda: _float_matrix(points, reading.round_float64)
    return Source(
        source, kept, matrix=matrix, unused_option=reading.column_option(), has_default_ids=ids is None
    )


def _of_table(table, ids, keep, leave_out, reading: Reading, vector_column, is_series: bool) -> Source:
    from kestrel.io.kept import is_key

    own_id, chosen = _roles(table, reading.id_column, vector_column, [*keep, *leave_out])
    lacks_ids = ids is None and own_id not in table.column_names
    has_index = lacks_ids and columns.has_index_of_ids(
        table.schema, reading.id_column, range(len(table)), "the input"
    )
    own = _ids(table, own_id) if ids is None else None
    has_key = own is not None and is_key(own.type)
    is_numbered = has_key or (lacks_ids and not has_index)
    matrix = _matrix(table, chosen, reading.round_float64)
    source = from_memory(
        matrix,
        ids if has_key or own is None else own,
        round_float64=reading.round_float64,
        metric=reading.metric,
    )
    was_numbered = own is not None and ((is_series and not is_numbered) or own_id != reading.id_column)
    features = () if isinstance(chosen, str) else tuple(chosen)
    unchosen = ((name, as_lists(table[name]).to_numpy()) for name in features if vector_column == "vector")
    return Source(
        source,
        _kept(source, table, keep, reading.id_column, has_key),
        is_numbered,
        lambda: was_numbered,
        features,
        lambda names: _of_table(table, ids, keep, (), reading, names, is_series),
        matrix=lambda: matrix,
        counters=columns.counters(unchosen),
    )


def _kept(points: Input, table, keep: list[str], id_column: str, has_key: bool):
    from kestrel.io.kept import KeptColumns

    if (
        not has_key
        and id_column == "id"
        and "id" in keep
        and (own := columns.of_ids("id", table.column_names, "the input"))
    ):
        _refuse_other_ids(points, table[own])
    is_needed = has_key or keeps_any(keep, id_column)
    return KeptColumns.of_table(points, table, id_column, keep, has_key) if is_needed else None


def _refuse_other_ids(points: Input, column) -> None:
    """A kept column `id` is taken for the result's own, so it must hold the same numbers."""
    if not np.array_equal(column.to_numpy(), np.frombuffer(points.ids(), np.uint64).astype(points.id_type)):
        raise InputError(
            "cannot keep column 'id', since a result has its own; rename it, or give its integers as `ids`"
        )


def from_memory(points, ids=None, *, round_float64=False, metric="euclidean") -> Input:
    """A contiguous float matrix is borrowed, and must not change while the input is in use. Without `ids`, a matrix's rows are numbered from 0."""
    matrix, ids = to_arrays(points, ids, round_float64)
    values = matrix.reshape(-1).view(np.uint8)
    return Input.from_memory(values, matrix.shape[1], matrix.dtype.name, ids, round_float64, metric)


def to_arrays(points, ids=None, may_round=False) -> tuple[np.ndarray, tuple | None]:
    """A matrix of floats or bytes, and any ids as uint64 together with the name of the type that they came in."""
    if (table := frames.as_table(points, "vector")) is not None:
        own_id, chosen = _roles(table, "id", "vector", ())
        points, ids = _matrix(table, chosen, may_round), _ids(table, own_id) if ids is None else ids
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
    refuse_changed(points, matrix, may_round)
    if not len(matrix):
        raise InputError("the input has no rows; give at least one point")
    if matrix.dtype.kind in "iu" and (matrix.min(initial=0) < -(2**53) or matrix.max(initial=0) > 2**53):
        # By way of float64 these would be rounded twice.
        floats = matrix.astype(np.float32 if may_round else np.float64)
        if not may_round and (floats.astype(object) != matrix.astype(object)).any():
            raise _too_wide(matrix.dtype.name)
        matrix = floats
    if matrix.dtype.kind not in "bfiu" or matrix.dtype.itemsize > 8:
        raise InputError(f"the input holds {matrix.dtype}; cast it to float32")
    if matrix.dtype.name in _NARROW_TYPES:
        return np.ascontiguousarray(matrix, matrix.dtype.name)
    return np.ascontiguousarray(matrix, np.float32 if np.can_cast(matrix.dtype, np.float32) else np.float64)


def refuse_changed(points, matrix: np.ndarray, may_round: bool) -> None:
    """Raises `InputError` if NumPy, in making `matrix` of `points`, has bared a masked value or rounded an integer."""
    frames.refuse_masked(points, "value")
    if may_round or matrix.dtype != np.float64 or str(getattr(points, "dtype", "object")) != "object":
        return
    if (is_wide := np.abs(matrix) >= 2**53).any():
        for value in np.asarray(points, object)[is_wide]:
            if isinstance(value, numbers.Integral) and int(value) != float(value):
                raise _too_wide("integers")


def _too_wide(what: str) -> InputError:
    return InputError(
        f"the input holds {what} beyond 2^53 that even float64 would change; "
        "subtract a common offset, cast it to float32, or allow rounding"
    )


def _name(value) -> str:
    return f"{type(value).__module__.partition('.')[0]}.{type(value).__name__}".removeprefix("builtins.")


def _typed_ids(ids, rows: int) -> tuple[np.ndarray, str]:
    """The ids as the engine holds them, and the name of the type that they came in."""
    if hasattr(ids, "is_null") and np.any(nulls := np.asarray(ids.is_null())):
        raise InputError(f"row {_first(nulls)} has a null id; drop the row or give it an id")
    given, ids = ids, np.asarray(ids)
    if ids.dtype.kind == "f" and not hasattr(given, "dtype") and frames.are_uint64(given):
        ids = np.array(given, np.uint64)  # NumPy makes floats of integers on both sides of 2^63.
    if ids.dtype.kind not in "iu" or ids.shape != (rows,):
        raise InputError(f"the ids are {ids.dtype} of shape {ids.shape}; give {rows} integers, as uint64")
    frames.refuse_masked(given, "id")
    return np.require(ids, np.uint64, ["C", "ALIGNED"]), ids.dtype.name


def _roles(table, id_column: str, vector_column, others) -> tuple[str | None, str | list[str]]:
    """A table's column of ids, and that of its vectors or those of its features. `others` are no features."""
    own_id = columns.of_ids(id_column, table.column_names, "the input", columns.named(vector_column))
    others = [columns.find(name, table.column_names, "the input") for name in others]
    return own_id, columns.of_vectors(table.schema, own_id, vector_column, others)


def _column(table, name: str, role: str):
    from kestrel.io.kept_types import decoded

    columns.require(table.schema, name, role, "the input")
    return as_lists(table[name]) if role == "vector" else decoded(table[name])


def _ids(table, own_id: str | None):
    """The column of ids or keys, if there is one."""
    import pyarrow as pa

    if own_id is None:
        return None
    if pa.types.is_floating((ids := _column(table, own_id, "id")).type) and not ids.null_count:
        raise InputError(
            f"column {own_id!r} holds the ids, but is {ids.type}; cast it to integers, or drop it"
        )
    return ids


def _matrix(table, chosen: str | list[str], may_round: bool) -> np.ndarray:
    if isinstance(chosen, str):
        return _float_matrix(_matrix_of_lists(_column(table, chosen, "vector"), chosen), may_round)
    return _matrix_of_features([(name, _column(table, name, "vector")) for name in chosen], may_round)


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
