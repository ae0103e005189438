"""Kept columns whose types drift, as the same feed's do when another library or another release writes it."""

import io
import re
from collections.abc import Iterable, Mapping

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from kestrel.errors import InputError

_UNITS = ("s", "ms", "us")


def parse_type(name: str) -> pa.DataType | None:
    """The type that a record calls `name`, if it is a plain one."""
    if found := re.fullmatch(r"(decimal\d+)\((\d+), (-?\d+)\)", name):
        return getattr(pa, found[1])(int(found[2]), int(found[3]))
    if found := re.fullmatch(r"timestamp\[(\w+), tz=(.+)\]", name):
        return pa.timestamp(*found.groups())
    try:
        return pa.type_for_alias(name)
    except ValueError:
        return None


def holds(wide_name: str, narrow_name: str) -> bool:
    """Whether the first type has room for every value of the second."""
    wide, narrow = parse_type(wide_name), parse_type(narrow_name)
    if wide is None or narrow is None or wide == narrow:
        return wide_name == narrow_name
    if pa.types.is_decimal(wide) and pa.types.is_decimal(narrow):
        return wide.precision - narrow.precision >= wide.scale - narrow.scale >= 0
    if pa.types.is_timestamp(wide) and pa.types.is_timestamp(narrow):
        # Nanoseconds are no wider, since they end in 2262.
        return (
            wide.tz == narrow.tz and wide.unit in _UNITS and narrow.unit in _UNITS[: _UNITS.index(wide.unit)]
        )
    are_alike = (
        (pa.types.is_floating(wide) and pa.types.is_floating(narrow))
        or (pa.types.is_signed_integer(wide) and pa.types.is_integer(narrow))
        or (pa.types.is_integer(wide) and pa.types.is_unsigned_integer(narrow))
    )
    return narrow == pa.null() or (are_alike and wide.bit_width > narrow.bit_width)


def widest(batches: Iterable[Mapping[str, str]]) -> dict[str, str]:
    """For each column of batches with these types, oldest first, the type to which it has grown."""
    types: dict[str, str] = {}
    for batch in batches:
        types |= {name: kind for name, kind in batch.items() if name not in types or holds(kind, types[name])}
    return types


def schema_in(schema: pa.Schema, types: Mapping[str, str]) -> pa.Schema:
    """The schema with those of `types` to which its columns might be cast without loss. The values decide."""

    def fitted(field: pa.Field) -> pa.Field:
        kind = parse_type(types.get(field.name, ""))
        may_fit = kind is not None and (field.type == pa.null() or _family(field.type) == _family(kind))
        return field.with_type(kind) if may_fit else field

    return pa.schema(map(fitted, schema))


def _family(kind: pa.DataType) -> object:
    """Text is never a number, and a time without a zone is not one with."""
    if pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_decimal(kind):
        return "number"
    if pa.types.is_timestamp(kind):
        return "instant" if kind.tz else "date"
    tests = {"date": pa.types.is_date, "time": pa.types.is_time, "duration": pa.types.is_duration}
    return next((name for name, test in tests.items() if test(kind)), str(kind))


def piece_in(piece: pa.Table, types: Mapping[str, str], owner: str) -> pa.Table:
    """The piece with the `schema_in` the types of `owner`. Raises `InputError` if that would change a value."""
    for place, field in enumerate(schema_in(piece.schema, types)):
        if (column := piece.column(place)).type == field.type:
            continue
        try:
            cast = _cast(column, field.type)
            is_whole = column.type == pa.null() or _are_same(column, _cast(cast, column.type))
        except pa.ArrowException:
            is_whole = False
        if not is_whole:
            raise InputError(
                f"column {field.name!r} is {field.type} in {owner}, but {column.type} in this batch, "
                "with values that the first cannot hold; cast it"
            )
        piece = piece.set_column(place, field, cast)
    return piece


def file_in(data: bytes, types: Mapping[str, str], owner: str) -> bytes:
    """The same for a Parquet file."""
    pq.write_table(piece_in(pq.ParquetFile(pa.BufferReader(data)).read(), types, owner), cast := io.BytesIO())
    return cast.getvalue()


def _cast(column: pa.ChunkedArray, kind: pa.DataType) -> pa.ChunkedArray:
    """By way of its digits, a decimal becomes the nearest float. Arrow's own cast may miss that by a bit."""
    by_digits = pa.types.is_decimal(column.type) and pa.types.is_floating(kind)
    return (column.cast(pa.string()) if by_digits else column).cast(kind)


def _are_same(first: pa.ChunkedArray, second: pa.ChunkedArray) -> bool:
    differs = pc.not_equal(first, second)
    if pa.types.is_floating(first.type):
        differs = pc.and_not(differs, pc.and_(pc.is_nan(first), pc.is_nan(second)))
    return not pc.any(differs).as_py()
