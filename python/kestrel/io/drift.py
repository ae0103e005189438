"""Kept columns whose types drift, as the same feed's do when another library or another release writes it."""

import io
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from kestrel.errors import InputError

Column = TypeVar("Column", pa.Array, pa.ChunkedArray)

_UNITS = ("s", "ms", "us")
#: No integer has more digits.
_WHOLE_DIGITS = 20
#: Of a decimal of 128 bits, which is the widest that other programs read.
_DIGITS_MAX = 38
#: What a column of integers may grow into. A float64 would not hold every integer that it may have had.
_WITH_FRACTIONS = [
    pa.decimal128(_WHOLE_DIGITS + scale, scale) for scale in range(2, _DIGITS_MAX + 1 - _WHOLE_DIGITS)
]


def parse_type(name: str) -> pa.DataType | None:
    """The type that a record calls `name`, if it is a plain one, or a list of such."""
    if found := re.fullmatch(r"(large_|fixed_size_)?list<(\w+): (.+?)( not null)?>(?:\[(\d+)\])?", name):
        if (values := parse_type(found[3])) is None:
            return None
        item = pa.field(found[2], values, nullable=not found[4])
        return pa.large_list(item) if found[1] == "large_" else pa.list_(item, int(found[5] or -1))
    if found := re.fullmatch(r"fixed_size_binary\[(\d+)\]", name):
        return pa.binary(int(found[1]))
    if name == str(pa.uuid()):
        return pa.uuid()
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
    if pa.types.is_integer(narrow) and wide in _WITH_FRACTIONS:
        return True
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


def widened(
    types: Mapping[str, str], own: Mapping[str, str], batches: Sequence[Mapping[str, str]]
) -> dict[str, str]:
    """A dataset's `types`, or a batch's `own` where they are wider, also than those of all its `batches`.

    Only fractions turn integers into decimals.
    """

    def may_widen(name: str, kind: str) -> bool:
        known = parse_type(types.get(name, ""))
        stays_whole = known is not None and pa.types.is_integer(known) and parse_type(kind) in _WITH_FRACTIONS
        return not stays_whole and all(holds(kind, batch.get(name, kind)) for batch in batches)

    return widest([types, {name: kind for name, kind in own.items() if may_widen(name, kind)}])


def finer_times(types: Mapping[str, str], earlier: Mapping[str, str]) -> dict[str, str]:
    """Those of `types` that are wider times than the `earlier` ones. They end sooner, so a far value may not fit."""
    times = (name for name, kind in earlier.items() if kind.startswith("timestamp") and name in types)
    return {
        name: types[name]
        for name in times
        if types[name] != earlier[name] and holds(types[name], earlier[name])
    }


def with_fractions(
    types: Mapping[str, str], schema: pa.Schema, pieces: Callable[[], Iterable[pa.Table]]
) -> dict[str, str]:
    """A dataset's `types`, with as many decimal places as a batch needs in columns that began as integers.

    Any other column of exact numbers that cannot hold the batch's values gets a type that holds both, if one does.
    """
    grown = dict(types)
    for field in schema:
        known = parse_type(name := types.get(field.name, ""))
        may_grow = known is not None and (pa.types.is_integer(known) or known in _WITH_FRACTIONS)
        if (
            may_grow
            and field.type != known
            and (pa.types.is_floating(field.type) or pa.types.is_decimal(field.type))
        ):
            kinds = [known, *(kind for kind in _WITH_FRACTIONS if holds(str(kind), name))]
            has_fractions = False
            for column in (piece[field.name] for piece in pieces()):
                while kinds and exact_cast(column, kinds[0]) is None:
                    del kinds[0]
                wide = column.cast(pa.float64()) if pa.types.is_floating(field.type) else computable(column)
                has_fractions = has_fractions or not _are_same(pc.trunc(wide), wide)
            if kinds and has_fractions:
                grown[field.name] = str(kinds[0])
        elif (third := known and _third_type(known, field.type)) and any(
            exact_cast(piece[field.name], known) is None for piece in pieces()
        ):
            grown[field.name] = str(third)
    return grown


def _third_type(one: pa.DataType, other: pa.DataType) -> pa.DataType | None:
    """The narrowest that holds two types of integers, or two of decimals, unless one of them holds the other."""
    both, candidates = (one, other), []
    if one == other or holds(str(one), str(other)) or holds(str(other), str(one)):
        return None
    if all(map(pa.types.is_integer, both)):
        candidates = [pa.int16(), pa.int32(), pa.int64()]
    elif all(map(pa.types.is_decimal, both)):
        scale = max(kind.scale for kind in both)
        digits = scale + max(kind.precision - kind.scale for kind in both)
        candidates = [pa.decimal128(digits, scale)] if digits <= _DIGITS_MAX else []
    return next((wide for wide in candidates if all(holds(str(wide), str(kind)) for kind in both)), None)


def computable(column: Column) -> Column:
    """The same values. Arrow has few kernels for decimals of 32 and 64 bits, so those get 128."""
    if pa.types.is_decimal(kind := column.type) and kind.bit_width < 128:
        return column.cast(pa.decimal128(kind.precision, kind.scale))
    return column


def without_fractions(
    types: Mapping[str, str],
    batches: Sequence[Mapping[str, str]],
    pieces: Callable[[], Iterable[pa.Table]],
) -> dict[str, str]:
    """`types`, but with integers where some of the `batches` have those, and this batch's values are whole too.

    So a column is decimal only for as long as it has a batch with fractions. Readers cast the others.
    """
    narrowed = dict(types)
    for name in (name for name, kind in types.items() if parse_type(kind) in _WITH_FRACTIONS):
        own = ({name: batch[name]} for batch in batches if re.fullmatch(r"u?int\d+", batch.get(name, "")))
        if not (whole := widest(own).get(name)):
            continue
        for kind in [whole, "int64"] if holds("int64", whole) else [whole]:
            columns = (piece[name] for piece in pieces())
            if all(exact_cast(column, pa.type_for_alias(kind)) is not None for column in columns):
                narrowed[name] = kind
                break
    return narrowed


def schema_in(schema: pa.Schema, types: Mapping[str, str]) -> pa.Schema:
    """The schema with those of `types` that `parse_type` knows. The values decide whether a column can be cast."""

    def fitted(field: pa.Field) -> pa.Field:
        kind = parse_type(types.get(field.name, ""))
        return field if kind is None else field.with_type(kind)

    return pa.schema(map(fitted, schema))


def exact_cast(column: Column, kind: pa.DataType) -> Column | None:
    """The same values in the type `kind`, or None if that would change any of them.

    A decimal and a float are the same value if the decimal is the shortest that reads as that float64. So 19.99
    is a float64, but no float32: a reader who widened that would get 19.989999771118164.
    """
    if column.type == kind:
        return column
    if column.null_count == len(column):
        nulls = pa.nulls(len(column), kind)
        return pa.chunked_array([nulls]) if isinstance(column, pa.ChunkedArray) else nulls
    if _family(column.type) != _family(kind):
        return None
    try:
        if _family(kind) == "list":
            values, cast = exact_cast(pc.list_flatten(column), kind.value_type), column.cast(kind)
            return cast if values is not None and _are_same(values, pc.list_flatten(cast)) else None
        cast = _cast(column, kind)
        return cast if _are_same(column, _cast(cast, column.type)) else None
    except pa.ArrowException:
        return None


def _family(kind: pa.DataType) -> object:
    """Text is never a number, and a time without a zone is not one with."""
    if pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_decimal(kind):
        return "number"
    if pa.types.is_timestamp(kind):
        return "instant" if kind.tz else "date"
    if pa.types.is_list(kind) or pa.types.is_large_list(kind) or pa.types.is_fixed_size_list(kind):
        return "list"
    tests = {"date": pa.types.is_date, "time": pa.types.is_time, "duration": pa.types.is_duration}
    return next((name for name, test in tests.items() if test(kind)), str(kind))


def piece_in(piece: pa.Table, types: Mapping[str, str], owner: str) -> pa.Table:
    """The piece with the `schema_in` the types of `owner`. Raises `InputError` if that would change a value."""
    for place, field in enumerate(schema_in(piece.schema, types)):
        if (column := piece.column(place)).type == field.type:
            continue
        if _has_rounded_numbers(column, field.type):
            raise InputError(
                f"column {field.name!r} is {field.type} in {owner}, but {column.type} in this batch, with values so "
                "large that they may have been rounded; write it as integers, with null for a missing value"
            )
        if (cast := exact_cast(column, field.type)) is None:
            raise InputError(
                f"column {field.name!r} is {field.type} in {owner}, but {column.type} in this batch, "
                "with values that the first cannot hold; cast it, or begin the dataset with it and ingest the earlier batches again"
            )
        piece = piece.set_column(place, field, cast)
    return piece


def may_be_rounded(floats: Any) -> bool:
    """Whether one of these stands for several integers. One blank makes pandas hold a column of cards as floats."""
    with np.errstate(all="ignore"):
        return bool((np.abs(np.spacing(floats)) > 1).any())


def _has_rounded_numbers(column: pa.ChunkedArray, kind: pa.DataType) -> bool:
    """Whether a cast to `kind` would pass off floats that `may_be_rounded` as exact numbers."""
    if _family(column.type) == _family(kind) == "list":
        return _has_rounded_numbers(pc.list_flatten(column), kind.value_type)
    is_exact = pa.types.is_integer(kind) or pa.types.is_decimal(kind)
    return is_exact and pa.types.is_floating(column.type) and may_be_rounded(column.drop_null().to_numpy())


def file_in(data: bytes, types: Mapping[str, str], owner: str) -> bytes:
    """The same for a Parquet file."""
    pq.write_table(piece_in(pq.ParquetFile(pa.BufferReader(data)).read(), types, owner), cast := io.BytesIO())
    return cast.getvalue()


def _cast(column: Column, kind: pa.DataType) -> Column:
    """Arrow's checked cast, but by a way on which it neither rounds in silence nor refuses by the types alone."""
    source = column.type
    steps: list[pa.DataType] = []
    if pa.types.is_decimal(source) and pa.types.is_floating(kind):
        steps = [pa.string(), pa.float64()]
    elif pa.types.is_floating(source) and pa.types.is_decimal(kind):
        steps = [pa.float64(), pa.string()]
    elif pa.types.is_decimal(source) and pa.types.is_decimal(kind) and source.bit_width != kind.bit_width:
        steps = [pa.decimal256(76, source.scale), pa.decimal256(kind.precision, kind.scale)]
    elif pa.types.is_integer(source) and pa.types.is_decimal(kind):
        steps = [pa.string()]
    elif pa.types.is_integer(source) and pa.types.is_floating(kind):
        return column.cast(kind, safe=False)  # The cast back shows whether a large integer was rounded.
    for step in (*steps, kind):
        column = column.cast(step)
    return column


def _are_same(first: Column, second: Column) -> bool:
    if _family(first.type) == "list":
        return _are_same(pc.list_flatten(first), pc.list_flatten(second))
    if not pa.types.is_floating(first.type):
        return first.equals(second)
    first, second = first.cast(pa.float64()), second.cast(pa.float64())  # Arrow cannot compare float16.
    differs = pc.and_not(pc.not_equal(first, second), pc.and_(pc.is_nan(first), pc.is_nan(second)))
    return not pc.any(differs).as_py()
