"""Tests of kept columns: what `--where` and `--exclude` mean."""

import contextlib
import io
import os
import re
import uuid
from collections.abc import Iterable, Mapping, Sequence
from decimal import Decimal
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.core.result_format import wide_id_type
from kestrel.core.text import from_cell, texts, with_stray_bytes
from kestrel.errors import InputError
from kestrel.io.drift import computable, exact_cast, may_be_rounded, parse_type
from kestrel.io.keys import hashes
from kestrel.io.value_list import Cell, is_like_a_file, quoted
from kestrel.results.clock_times import is_clock_time, parse_clock_time
from kestrel.results.reader import Among

#: Columns with the values that they must have, or conditions as `--where` takes them.
Where = Mapping[str, Any] | str | Sequence[str] | None

_ORDERS = {"<": "less", "<=": "less_equal", ">": "greater", ">=": "greater_equal"}
_OPERATOR = r"(\s*)(<=|>=|!=|<>|<|>|(?<=\s)==|=)(.*)"
#: A number as people write it, perhaps with a currency and with separators of thousands.
_NUMBER = re.compile(r"[-+]?[$€£¥]?(\d+([.,_' ]\d{3})*([.,]\d*)?|\.\d+)([eE][-+]?\d+)?")
#: An integer as a column of decimals lists it. `1.000` may be a thousand.
_WHOLE_DECIMAL = re.compile(r"(?!-?\d{1,3}\.000\Z)(-?\d+)\.0+")
#: A date or a time as it is listed if its year is before 0 or after 9999. Arrow cannot parse those.
_FAR_TIME = re.compile(r"((?:-\d+|\d{5,})-\d\d-\d\d(?:[ T][\d:.]+)?)(?:\+00:00)?")
#: A time whose offset has seconds, as most zones' had before 1900. Arrow cannot parse that either.
_MEAN_TIME = re.compile(r"(.+)([+-])(\d\d):([0-5]\d):([0-5]\d)")


class _Unquoted(str):
    """What the user may have meant by a value that is taken to the letter."""

    __slots__ = ()


class _Bare(str):
    """A value of `--where` without quotes, which the user may have meant for a list, or for another spelling."""

    __slots__ = ()


class Condition(NamedTuple):
    """With `=` a row must have one of the values, and with `!=` none. An order has one value."""

    column: str
    operator: str
    values: list[Any]

    def __str__(self) -> str:
        shown = [str(value) for value in self.values if not isinstance(value, _Unquoted | None)]
        listed = " or ".join(shown) if len(shown) <= 5 else f"one of {len(shown):,} values"
        return f"{self.column} {'is not' if self.operator == '!=' else self.operator} {listed}"

    def bare_values(self) -> list[str]:
        """The values that `--where` was given without quotes."""
        return [value for value in self.values if isinstance(value, _Bare)]


def conditions(where: Where, exclude: Mapping[str, Any] | None, names: Sequence[str]) -> list[Condition]:
    """All that a row must pass, in a result that keeps the columns `names`."""
    found = [Condition(name, "!=", _excluded(name, given)) for name, given in (exclude or {}).items()]
    if isinstance(where, Mapping):
        return [Condition(name, "=", _listed(name, given)) for name, given in where.items()] + found
    parsed = [_parse(text, names) for text in ([where] if isinstance(where, str) else where or ())]
    allowed: dict[str, list[Any]] = {}
    for each in parsed:
        if each.operator == "=":
            allowed.setdefault(each.column, []).extend(each.values)
    return conditions(allowed, None, names) + [each for each in parsed if each.operator != "="] + found


def reusable(where: Where) -> Where:
    """The same, with a list for each iterator, which a first reading would use up."""
    if isinstance(where, Mapping):
        return {name: _listed(name, given) for name, given in where.items()}
    return where if isinstance(where, str | None) else list(where)


def _excluded(name: str, given: Any) -> list[Any]:
    """A file, its name or its raw lines would match no point, and so leave nothing out."""
    values = _listed(name, given)
    is_named = isinstance(given, os.PathLike) or (isinstance(given, str) and is_like_a_file(given))
    has_line_ends = any(type(first) is str and re.fullmatch(r".*\n", first) for first in values[:1])
    if is_named or has_line_ends or isinstance(given, io.IOBase):
        raise InputError(
            f"the values for {name} look like a file; give a list of the values themselves, without line ends"
        )
    return values


def _listed(name: str, given: Any) -> list[Any]:
    if hasattr(given, "columns"):
        raise InputError(f"the values for {name} are a whole table; give its column, as in table[{name!r}]")
    if isinstance(given, str) and given.startswith("@") and os.path.isfile(given[1:]):
        raise InputError(f"{given!r} would be taken for a value; only --exclude {name}=@FILE reads a file")
    is_many = isinstance(given, Iterable) and not isinstance(
        given, str | bytes | bytearray | Mapping | pa.Scalar
    )
    return list(given) if is_many else [given]


def _parse(text: str, names: Sequence[str]) -> Condition:
    """`a=b` takes its value to the letter. With a space before the operator, spaces and quotes around the value go."""
    known = [re.escape(name) for name in sorted({*names, "id"}, key=len, reverse=True)]
    if not (found := re.fullmatch(f"({'|'.join([*known, '.+?'])}){_OPERATOR}", text, re.DOTALL)):
        raise InputError(
            f"--where is {text!r}; give a column and a value, such as day=2026-03-01 or 'amount > 100'"
        )
    name, space, written, value = found.groups()
    operator = {"<>": "!=", "==": "="}.get(written, written)
    if space or operator in _ORDERS:
        value = _unquoted(value)
    # A value that matches nothing empties the list under `=`, but under `!=` it leaves nothing out, in silence.
    columns = [*known, r"\w+"] if operator == "!=" else known if space else []
    if any(re.search(rf"\s(and|or|&&?)[\s(]+{each}{_OPERATOR}", value, re.IGNORECASE) for each in columns):
        raise InputError(f"--where is {text!r}; give each condition a --where of its own")
    # A null is listed as an empty text is.
    values = _listed(name, value) if value or operator in _ORDERS else ["", None]
    if value and operator not in _ORDERS and (value.strip() == found[4].strip() or re.search("['\"]", value)):
        values = [_Bare(value)]
    is_plain = operator in _ORDERS or (space and not found[4].startswith("="))
    meant = value if is_plain else _unquoted(value.removeprefix("="))
    return Condition(name, operator, values + [_Unquoted(meant)] * (meant not in (value, "")))


def _unquoted(value: str) -> str:
    return re.sub(r"""\A(['"])(.*)\1\Z""", r"\2", value.strip())


class Filter:
    """Applies conditions to many pieces. The values of each are converted to the column's type only once."""

    def __init__(self, tests: Sequence[Condition]) -> None:
        self.conditions = tests
        #: The columns that a piece must have.
        self.columns = list(dict.fromkeys(each.column for each in tests))
        self._sets: dict[int, pa.Array] = {}
        self._doubts = [
            [value for value in each.values if isinstance(value, _Unquoted) and each.values.count(value) == 1]
            for each in tests
        ]

    def passing(self, piece: pa.Table) -> pa.Table:
        """Raises `InputError` for a value that its column cannot be compared with."""
        for number, (name, operator, values) in enumerate(self.conditions):
            column = piece[name]
            try:
                piece = piece.filter(self._test(number, column, operator, values))
            except InputError:
                raise
            except _UNFIT:
                unfit = quoted(_first_unfit(column[:0], operator, values))
                raise InputError(
                    f"column {name!r} is {column.type}, and cannot be compared with {unfit}"
                    + "; give each value alone, with no title, remark or mark" * isinstance(values[0], Cell)
                ) from None
        return piece

    def among(self, report: dict[str, Any]) -> Among | None:
        """A test that every passing row passes, and that a node can apply to the result with this report."""
        types = {"id": wide_id_type(report)} | (report.get("kept") or {})
        for name, operator, values in self.conditions:
            written = types[name]
            kind = pa.uuid() if written == str(pa.uuid()) else parse_type(written)
            if operator != "=" or kind is None or not (pa.types.is_integer(kind) or kind in _HASHED):
                continue
            with contextlib.suppress(*_UNFIT):  # `passing` words the error.
                wanted = value_set(pa.chunked_array([], kind), values)
                if not wanted.null_count:
                    numbers = hashes(wanted) if kind in _HASHED else wanted.to_numpy().astype(np.uint64)
                    return Among(name, numbers, kind in _HASHED)
        return None

    def _test(
        self, number: int, column: pa.ChunkedArray, operator: str, values: list[Any]
    ) -> pa.ChunkedArray:
        if operator in _ORDERS:
            return _in_order(column, operator, values[0])
        if (wanted := self._sets.get(number)) is None:
            wanted = self._sets[number] = value_set(column, values)
        for meant in self._doubts[number] if column.type == pa.string() else ():
            if pc.any(pc.equal(column, meant)).as_py():
                name = self.conditions[number].column
                raise InputError(
                    f"--where takes quotes, spaces and = to the letter, and {name} also has {meant!r}; "
                    f"put a space before the operator, as in \"{name} {operator} '{meant}'\""
                )
        is_among = pc.is_in(comparable(column), wanted)
        return is_among if operator == "=" else pc.invert(is_among)


_TEXT = pa.string()
_HASHED = pa.string(), pa.binary(), pa.uuid()
_UNFIT = pa.ArrowException, ValueError, ArithmeticError


def _first_unfit(column: pa.ChunkedArray, operator: str, values: list[Any]) -> Any:
    """The first value that the column cannot be compared with. An order has only one."""
    while len(values) > 1 and operator not in _ORDERS:
        half = values[: len(values) // 2]
        try:
            value_set(column, half)
            values = values[len(half) :]
        except _UNFIT:
            values = half
    return values[0]


def _in_order(column: pa.ChunkedArray, operator: str, text: str) -> pa.ChunkedArray:
    """A null and a NaN pass no such test."""
    kind, column = column.type, comparable(column)
    if not text or text.lower() == "nan" or pa.types.is_boolean(column.type):
        raise ValueError(text)
    if kind == pa.string() and _NUMBER.fullmatch(text):
        raise InputError(
            f"a column of text cannot be ordered against the number {text}, since as text 9 follows 10"
        )
    if pa.types.is_integer(kind) or pa.types.is_decimal(kind):
        # Decimals compare exactly, with a bound that lies between two of the column's values or beyond them all.
        bound = pa.scalar(Decimal(f"{Decimal(text):f}") if Decimal(text).is_finite() else text)
        with contextlib.suppress(pa.ArrowInvalid):
            bound = bound.cast(kind)
    else:
        bound = _scalar(text, kind).cast(column.type)
    return pc.call_function(_ORDERS[operator], [column, bound])


def spellings(values: list[Any]) -> list[Any]:
    """The values, and for each that a CSV has marked as no formula, the text itself."""
    return [*values, *(from_cell(each) for each in values if isinstance(each, str) and "'" in each)]


def as_text(value: Any) -> str:
    """The value as `outliers` would list it in a column of text."""
    if isinstance(value, str) or type(value) is int:
        return str(value)
    scalar = _scalar(value, pa.string())
    is_bytes = isinstance(scalar, pa.BinaryScalar)
    return texts(pa.chunked_array([pa.repeat(scalar if is_bytes else scalar.cast(pa.string()), 1)]))[0]


def written_values(test: Condition, kind: pa.DataType | None) -> list[str | None]:
    """The test's distinct values in order, as texts that mean the same to a column of this type, or of a wider one.

    Raises `InputError` for one that the column cannot be compared with. `kind` is None for a type that is not plain.
    """
    written = {str(value) for value in test.values if isinstance(value, str) or type(value) is int}
    others = [value for value in test.values if not (isinstance(value, str | None) or type(value) is int)]
    has_null = any(value is None for value in test.values)
    if kind is None:
        written.update(map(as_text, others))
    else:
        Filter([test]).passing(pa.table({test.column: pa.array([], kind)}))
        typed = value_set(pa.chunked_array([], kind), others)
        has_null, typed = has_null or bool(typed.null_count), typed.drop_null()
        written.update(texts(pa.chunked_array([typed])))
    if kind not in (pa.string(), pa.binary()):
        written = set(map(str.strip, written))
    return [*[None] * has_null, *sorted(written)]


def value_set(column: pa.ChunkedArray, values: list[Any]) -> pa.Array:
    """Each value is one that the column could hold, or the text that `outliers` lists for one."""
    plain, values = comparable(column), spellings(values)
    is_text = plain.type in (pa.string(), pa.binary())
    if not is_text:
        values = [each.strip() if isinstance(each, Cell) else each for each in values]
    if pa.types.is_integer(column.type):
        # Another result may have had the column as decimals, and so a list has them.
        values = [_without_zeros(value) for value in values if not _has_fraction(value)]
    if pa.types.is_integer(column.type) and column.type.bit_width < 64:
        limits = np.iinfo(str(column.type))
        values = [
            value for value in values if not _needs_wider_type(value, range(limits.min, limits.max + 1))
        ]
    if column.type == pa.bool8():
        column = plain
    if not is_text:
        values = [None if isinstance(value, str) and not value else value for value in values]
    # A cast of each value by itself would take a minute for a million.
    by_type: dict[pa.DataType, list[Any]] = {_TEXT: []}
    is_parsed = column.type == pa.string() or pa.types.is_integer(column.type)
    for value in values:
        if is_parsed and (isinstance(value, str) or type(value) is int):
            by_type[_TEXT].append(str(value))
        else:
            _require_same_meaning(scalar := _scalar(value, column.type), plain.type)
            by_type.setdefault(scalar.type, []).append(scalar)
    arrays = (pa.array(own, kind).cast(plain.type) for kind, own in by_type.items() if own)
    wanted = pa.chunked_array(list(arrays), plain.type)
    if plain.type == pa.string():
        raw = [with_stray_bytes(value) for value in values if isinstance(value, str) and "\\" in value]
        wanted = pa.chunked_array([*wanted.chunks, pa.array(raw, pa.binary()).view(pa.string())])
    return comparable(wanted).combine_chunks()


def _require_same_meaning(value: pa.Scalar, kind: pa.DataType) -> None:
    """Raises `ValueError` where Arrow's cast would guess: a zone for a time, a time's spelling, or a time's day."""
    is_time = pa.types.is_timestamp(value.type)
    if not value.is_valid or not (is_time or pa.types.is_date(value.type)):
        return
    if pa.types.is_timestamp(kind):
        is_same = bool(getattr(value.type, "tz", None)) == bool(kind.tz)
    else:
        is_same = not is_time or exact_cast(pa.repeat(value, 1), kind) is not None
    if not is_same:
        raise ValueError(value)


def _without_zeros(value: Any) -> Any:
    found = isinstance(value, str) and _WHOLE_DECIMAL.fullmatch(value)
    return found[1] if found else value


def _has_fraction(value: Any) -> bool:
    number = value.as_py() if isinstance(value, pa.Decimal128Scalar) else value
    return isinstance(number, Decimal) and number.is_finite() and number != number.to_integral_value()


def _needs_wider_type(value: Any, held: range) -> bool:
    """Whether it is an integer that no row has, though a later result may, once the column has grown."""
    text = str(value.as_py() if isinstance(value, pa.Scalar) else value)
    return bool(re.fullmatch(r"-?[0-9]{1,19}", text)) and int(text) not in held


def _scalar(value: Any, kind: pa.DataType) -> pa.Scalar:
    """`value` with nothing lost, in a type that can be cast to a column's `kind`."""
    if isinstance(value, pa.Scalar):
        if value.type == kind and is_clock_time(kind):
            return value
        value = np.float32(value.as_py()) if value.type == pa.float32() and value.is_valid else value.as_py()
    if isinstance(value, float | np.floating) and not pa.types.is_floating(kind) and value.is_integer():
        if may_be_rounded(value):
            raise ValueError(value)
        value = str(int(value))
    if isinstance(value, float | np.floating) and pa.types.is_decimal(kind) and np.isfinite(value):
        value = str(value)  # Arrow would round a float to the column's scale.
    if isinstance(value, uuid.UUID) and kind == pa.string():
        value = str(value)
    if value is None:
        return pa.scalar(None)
    if isinstance(value, str) and is_clock_time(kind):
        return parse_clock_time(value, kind)
    if kind == pa.uuid():
        return pa.scalar(value if isinstance(value, bytes) else uuid.UUID(str(value)).bytes)
    if isinstance(value, str) and (pa.types.is_binary(kind) or pa.types.is_fixed_size_binary(kind)):
        with contextlib.suppress(ValueError):
            return pa.scalar(bytes.fromhex(value))
    if kind == pa.float16() and isinstance(value, str | float):
        # As with wider floats, a number means the nearest that the column can hold.
        with np.errstate(over="ignore"):
            half = float(np.float16(number := float(value)))
        return pa.scalar(half if np.isfinite(half) else number)
    is_time = pa.types.is_date(kind) or pa.types.is_timestamp(kind)
    if is_time and isinstance(value, str) and (far := _FAR_TIME.fullmatch(value)):
        return _far_time(far[1], kind)
    if getattr(kind, "tz", None) and isinstance(value, str) and (mean := _MEAN_TIME.fullmatch(value)):
        clock, sign, hours, minutes, seconds = mean.groups()
        offset = pa.scalar(int(sign + seconds), pa.duration("s"))
        return pc.subtract_checked(_scalar(f"{clock}{sign}{hours}:{minutes}", kind).cast(kind), offset)
    if is_time and isinstance(value, str):
        # Milliseconds are listed with six digits, and Arrow takes no more than the unit has.
        return pa.scalar(re.sub(r"(\.\d{3})000(?!\d)", r"\1", value))
    if isinstance(value, int) and value >= 2**63:
        return pa.scalar(str(value))
    # Arrow takes pandas' times for Python's, which end at microseconds.
    if getattr(value, "nanosecond", 0):
        return pa.scalar(value, pa.timestamp("ns", value.tzinfo and "UTC"))
    if getattr(value, "nanoseconds", 0):
        return pa.scalar(value, pa.duration("ns"))
    return pa.scalar(value)


def _far_time(text: str, kind: pa.DataType) -> pa.Scalar:
    unit: Any = "D" if kind == pa.date32() else getattr(kind, "unit", "ms")
    # NumPy wraps around, or cuts off, what does not fit the unit.
    if str(time := np.datetime64(text, unit)) != text.replace(" ", "T"):
        raise ValueError(text)
    return pa.scalar(int(time.astype(np.int64)), pa.int32() if unit == "D" else pa.int64()).cast(kind)


def comparable(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Arrow compares floats and `bool8` by their bits, but there are two zeros, many NaNs and many truths."""
    if column.type == pa.bool8():
        return column.cast(pa.int8()).cast(pa.bool_())
    column = column.cast(pa.float32()) if column.type == pa.float16() else computable(column)
    if column.type in (pa.float32(), pa.float64()):
        nan, zero = (pa.scalar(value, column.type) for value in (np.nan, 0.0))
        return pc.if_else(pc.is_nan(column), nan, pc.add(column, zero))
    return column.cast(column.type.storage_type) if isinstance(column.type, pa.BaseExtensionType) else column
