"""The one type in which a column is read or kept, however its writer encoded it."""

from collections.abc import Callable

import pyarrow as pa
import pyarrow.compute as pc

from kestrel.errors import InputError

#: How the names begin of the extension types whose stored values speak for themselves. A month of pandas is stored as 684.
_PLAIN_EXTENSIONS = ("arrow.", "geoarrow.", "pandas.interval")


def kept_type(field: pa.Field, owner: str) -> pa.DataType:
    """The type in which a column is kept."""
    refuse_foreign_type(field, owner)
    return plain_type(field.type)


def cast_to(column: pa.Array, kind: pa.DataType) -> pa.Array:
    """A column in its `kept_type`."""
    return decoded(column).cast(kind)


def decoded(column: pa.Array | pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    """A column without its dictionary or its runs. Arrow cannot decode views, such as Polars' categories, in one step."""
    if not _is_encoded(kind := column.type):
        return column
    if isinstance(column, pa.ChunkedArray):
        return pa.chunked_array(map(decoded, column.chunks), _without_views(kind).value_type)
    is_runs = pa.types.is_run_end_encoded(kind)
    return pc.run_end_decode(column) if is_runs else column.cast(_without_views(kind)).dictionary_decode()


def plain_type(kind: pa.DataType) -> pa.DataType:
    """Writers differ in how they encode text, and that is no difference of type."""
    kind = kind.value_type if _is_encoded(kind) else kind
    text, raw = (pa.large_string(), pa.string_view()), (pa.large_binary(), pa.binary_view())
    return pa.string() if kind in text else pa.binary() if kind in raw else _without_views(kind)


def _is_encoded(kind: pa.DataType) -> bool:
    return bool(pa.types.is_dictionary(kind) or pa.types.is_run_end_encoded(kind))


def _without_views(kind: pa.DataType) -> pa.DataType:
    """Arrow cannot reorder rows that hold views of text, which is what Polars puts in its lists and structs."""
    if kind in (pa.string_view(), pa.binary_view()):
        return pa.string() if kind == pa.string_view() else pa.binary()
    if pa.types.is_dictionary(kind):
        return pa.dictionary(kind.index_type, _without_views(kind.value_type), kind.ordered)
    return with_children(kind, _without_views)


def with_children(kind: pa.DataType, change: Callable[[pa.DataType], pa.DataType]) -> pa.DataType:
    """A list or a struct with `change` applied to the type of each member. Any other type as it is."""
    plain = lambda field: field.with_type(change(field.type))
    if pa.types.is_struct(kind):
        return pa.struct(list(map(plain, kind)))
    if pa.types.is_fixed_size_list(kind):
        return pa.list_(plain(kind.value_field), kind.list_size)
    if pa.types.is_list(kind) or pa.types.is_large_list(kind):
        return (pa.list_ if pa.types.is_list(kind) else pa.large_list)(plain(kind.value_field))
    return kind


def refuse_foreign_type(field: pa.Field, owner: str) -> None:
    """Raises `InputError` if only another library knows what the values of this kept column mean."""
    if (name := _extension_of(field)) and not name.startswith(_PLAIN_EXTENSIONS):
        raise InputError(f"{owner} has {field.name!r} as {name}, which cannot be kept; convert it to text")
    if hasattr(field.type, "index_type"):
        refuse_foreign_type(field.with_type(field.type.value_type), owner)
    for at in range(field.type.num_fields):
        refuse_foreign_type(field.type.field(at).with_name(field.name), owner)


def refuse_unit(field: pa.Field, owner: str) -> None:
    """Raises `InputError` for ids or vectors that count a unit which only their type names. So does the engine's reader."""
    kind = getattr(field.type, "storage_type", field.type)
    if hasattr(kind, "value_type"):
        return refuse_unit(
            getattr(kind, "value_field", pa.field("", kind.value_type)).with_name(field.name), owner
        )
    is_number = pa.types.is_integer(kind) or pa.types.is_floating(kind)
    if pa.types.is_temporal(kind) or (is_number and _extension_of(field) not in ("", "arrow.bool8")):
        raise InputError(
            f"{owner}: column {field.name!r} is a time, a duration, a Period of pandas or another library's type; "
            "convert it to a plain number, in one unit everywhere"
        )


def _extension_of(field: pa.Field) -> str:
    # Arrow leaves the name in the metadata if the type's library is not loaded.
    stored = (field.metadata or {}).get(b"ARROW:extension:name", b"").decode()
    return str(getattr(field.type, "extension_name", stored))
