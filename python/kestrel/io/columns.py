"""Which column of a table a name stands for, which columns are features, and how two inputs' features line up."""

import re
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any

from kestrel.errors import InputError

if TYPE_CHECKING:
    import pyarrow as pa

#: The `id_column` that asks for the rows to be numbered, even if a column is called `id`.
NO_IDS = "none"
#: Ends the name under which a converted file has a kept column's own values, if the column is also a rounded feature.
UNROUNDED = " (as written)"
#: Tells a column that was made of a pandas index from one that only shares the index's name.
MADE_INDEX = {b"kestrel": b"index"}
#: The names that pandas, Polars, Dask and R make up for an index that was saved without one.
_SAVED_INDEX = re.compile(r"__index_level_\d+__|__null_dask_index__|unnamed(: ?|_)0([._]\d+)?|\.\.\.1|")
#: The names of things that get numbered. They tell `userid` from `paid`, and `card_number` from `atomic_number`.
_NUMBERED = (
    "row|record|line|serial|obs|sample|item|product|order|event|session|device|user|customer|cust|client|"
    "member|employee|emp|patient|account|acct|card|cc|merchant|invoice|transaction|trans|txn"
)
#: What a join or a repeated header appends to a name.
_APPENDED = r"(_(x|y|left|right|[1-9]))?"
#: Names that usually hold an id or a row's number, as `_words` spells them.
_LIKE_AN_ID = re.compile(
    rf"""(   (.*_)?(id|id_(no|nr|num|number)|uid|uuid|guid|identifier)
           | .*_id_\D.*
           | index(_0)? | idx | row | level_0 | (s|sl|sr)_?no
           | ({_NUMBERED})_?(id|no|nr|num|number|key) | row_?(index|idx)
         ){_APPENDED}
    """,
    re.VERBOSE,
)
#: Names that are as often a measure's, such as `price_idx` or `pK`. They mark an id only if it does not hold floats.
_LIKE_AN_ID_OR_A_MEASURE = re.compile(
    rf"((.*_)?(ids|idx|pk)|id_\D.*|(level|unnamed)_\d+|no|({_NUMBERED})_?index){_APPENDED}"
)
#: In fewer rows, a feature's values may be consecutive by chance.
_COUNTED_ROWS_MIN = 16
#: Whole numbers that never repeat are a counter's if chance would have made this many equal pairs among them.
_PAIRS_BY_CHANCE = 14
#: Longer even steps are more likely those of a clock.
_COUNTER_STEP_MAX = 1000
#: So are any steps over 1 under these names, as `_words` spells them.
_LIKE_A_CLOCK = re.compile(r"(.*_)?(t|ts|time|timestamp|(milli)?seconds|ms|minutes)(_.*)?")
#: A message lists this many names at most.
_NAMES_SHOWN = 8
_REMEDY = "drop it, name it in id_column or keep, or list all the features in vector_column"


class AsText(str):
    """The name of a kept column that a dataset or a result holds as text, so that a CSV's cells are not taken for numbers."""

    __slots__ = ()


class AsNumber(str):
    """The name of one that it holds as numbers, so that a CSV's 12.5 and 12.50 are not taken for two codes."""

    __slots__ = ()


class AsInteger(AsNumber):
    """The name of one that it holds as integers, which may be cards."""

    __slots__ = ()


def is_numeric(kind: str) -> bool:
    """`kind` is a type as a report words it."""
    return bool(re.match(r"u?int|float|double|decimal", kind))


def typed_as(keep: Iterable[str], types: Mapping[str, str]) -> list[str]:
    """The names to `keep`, marked where `types` has text or numbers."""

    def marked(name: str) -> str:
        if is_numeric(kind := types.get(name, "")):
            return AsInteger(name) if re.match(r"u?int|decimal.*, 0\)", kind) else AsNumber(name)
        return AsText(name) if kind == "string" else name

    return list(map(marked, keep))


def fold(name: str) -> str:
    """A name without its letter case, outer spaces or byte order mark."""
    return name.lstrip("\ufeff").strip().lower()


def find(name: str, among: Iterable[str], owner: str, asked: Iterable[str] = ()) -> str:
    """Returns the spelling that `name` has `among` the columns of `owner`, or `name` if it is not there.

    The exact name wins. Else names are compared as `fold` gives them, unless that would confuse `name` with another
    that is `asked` for. Raises `InputError` if several then match. The engine's reader of Parquet has the same rule.
    """
    among, folded = list(among), fold(name)
    if name in among or any(other != name and fold(other) == folded for other in asked):
        return name
    found = [own for own in among if fold(own) == folded]
    if len(found) > 1:
        raise InputError(
            f"{owner} may have column {name!r} as {found[0]!r} or {found[1]!r}; name the right one, or rename them"
        )
    return found[0] if found else name


def of_ids(id_column: str, among: Iterable[str], owner: str, asked: Iterable[str] = ()) -> str | None:
    """The spelling of the column of ids, or None if the rows are to be numbered. One that was `asked` for as a feature is not it.

    A name that the user chose is returned even if `owner` lacks it, for its reader to refuse.
    """
    if id_column == NO_IDS:
        return None
    own = find(id_column, among := list(among), owner, asked)
    return own if own in among or id_column != "id" else None


def of_kept(name: str, among: Sequence[str], owner: str) -> str:
    """The spelling of the column that has the values to keep under `name`."""
    own = find(name, among, owner)
    return own + UNROUNDED if own + UNROUNDED in among else own


def named(vector_column: str | int | Sequence[str | int]) -> list[str]:
    """The names in a `vector_column`."""
    if isinstance(vector_column, Iterator):
        raise InputError("names of columns are read more than once; give a list, and not an iterator")
    if not isinstance(vector_column, Iterable):
        return [str(vector_column)]
    return (
        vector_column.split(",")
        if isinstance(vector_column, str)
        else [name if isinstance(name, str) else str(name) for name in vector_column]
    )


def of_vectors(
    schema: "pa.Schema",
    id_column: str | None,
    vector_column: str | Sequence[str | int],
    kept: Sequence[str] = (),
) -> str | list[str]:
    """A table's name for its column of lists, or else its names for the features. Those `kept` are none unless they are named."""
    import pyarrow as pa

    types = dict(zip(own := schema.names, schema.types, strict=True))
    if isinstance(vector_column, str) and vector_column in types:
        return vector_column
    asked = named(vector_column)
    names = [find(name, own, "the input", [*asked, id_column or ""]) for name in asked]
    if len(names) == 1 and names[0] in types and _is_nested(types[names[0]]):
        return names[0]
    if vector_column != "vector":
        return names[0] if isinstance(vector_column, str) and len(names) == 1 else names
    # pandas stores a frame's index as further columns. Floats under a blank heading are more likely a feature.
    others = [id_column, *kept, *(schema.pandas_metadata or {}).get("index_columns", [])]
    others += [field.name for field in schema if field.metadata == MADE_INDEX]
    floats = {name for name, kind in types.items() if pa.types.is_floating(kind)}
    others += [name for name in types if is_saved_index(name) and name not in floats]
    names = [name for name in own if name not in others]
    refuse_ids_among(names, floats, _REMEDY)
    return names


def require(schema: "pa.Schema", name: str, role: str, owner: str) -> None:
    """Raises `InputError` unless a table has this column once, in a type that can hold ids or vectors, as `role` says."""
    from kestrel.io.kept_types import refuse_unit

    if not (places := schema.get_all_field_indices(name)):
        remedy = f"set --{role}-column (in Python, {role}_column)"
        raise InputError(f"{owner} has no column {name!r}, only {schema.names}; {remedy}")
    if len(places) > 1:
        raise InputError(f"{owner} has several columns called {name!r}; rename them")
    refuse_unit(schema.field(name), owner)


def has_index_of_ids(schema: "pa.Schema", id_column: str, numbers: range, owner: str) -> bool:
    """For a table without that column: whether pandas left the ids in its metadata, as it does evenly spaced ones.

    They stay there when rows are sorted or filtered, so this raises `InputError` unless they are the rows' `numbers`.
    """
    indexes = (
        index for index in (schema.pandas_metadata or {}).get("index_columns", []) if isinstance(index, dict)
    )
    ranges = {
        str(index["name"]): range(index["start"], index["stop"], index["step"])
        for index in indexes
        if index.get("name")
    }
    if (ids := ranges.get(of_ids(id_column, ranges, owner) or "")) not in (None, numbers):
        raise InputError(
            f"{owner} has its ids as a pandas index that was not stored; "
            "call reset_index() first, write it with index=True, or convert it with preserve_index=True"
        )
    return ids is not None


def _is_nested(kind: "pa.DataType") -> bool:
    return hasattr(kind, "value_type") or kind.num_fields > 0


def is_saved_index(name: str) -> bool:
    """Whether a library gives this name to an index that it has saved."""
    return bool(_SAVED_INDEX.fullmatch(fold(name)))


def refuse_ids_among(features: Sequence[str], floats: Container[str], remedy: str) -> None:
    """Raises `InputError` if any of these columns, which the user did not choose, looks like an id or an index.

    `floats` has the names of those that hold floats.
    """

    def is_suspect(name: str) -> bool:
        words = _words(name)
        is_doubtful = name not in floats and _LIKE_AN_ID_OR_A_MEASURE.fullmatch(words)
        return bool(is_saved_index(name) or _LIKE_AN_ID.fullmatch(words) or is_doubtful)

    if suspects := list(filter(is_suspect, features)):
        raise InputError(
            f"the input has {_listed(suspects)}, which may be an id or an index and not a feature; {remedy}"
        )


def counters(features: Iterable[tuple[str, Any]]) -> tuple[str, ...]:
    """The names of the arrays that number the rows. None if no other one varies."""
    found, is_needless = [], False
    for name, values in features:
        if len(values) < _COUNTED_ROWS_MIN or values.dtype.kind not in "biuf":
            return ()
        if _counts_rows(values, 1 if _LIKE_A_CLOCK.fullmatch(_words(name)) else _COUNTER_STEP_MAX):
            found.append(name)
        else:
            is_needless |= bool(values.min() != values.max())
    return tuple(found) if is_needless else ()


def _counts_rows(values: Any, step_max: int) -> bool:
    """Whether these are whole numbers that are dealt out, each once, from any start and with one step.

    Then they leave no gap, or ascend mostly by single steps, or lie too densely to be distinct by chance.
    """
    import numpy as np

    # Every float from 2^mantissa on is whole, which shows nothing.
    largest = 2.0 ** (np.finfo(values.dtype).nmant + 1) if values.dtype.kind == "f" else 2.0**62
    head = values[:1024]
    if (
        len(np.unique(head)) < len(head)
        or not -largest <= float(values.min()) <= float(values.max()) <= largest
    ):
        return False
    if not (
        np.array_equal(head, head.astype(np.int64))
        and np.array_equal(values, whole := values.astype(np.int64))
    ):
        return False
    if not (gaps := np.diff(np.sort(whole))).all():
        return False
    if (step := np.gcd.reduce(gaps)) > step_max:
        return False
    rows, steps = len(values), gaps // step
    is_in_order = (np.diff(whole) > 0).all() and np.median(steps) == 1
    return bool(steps.max() == 1 or is_in_order or rows**2 / 2 / int(steps.sum()) >= _PAIRS_BY_CHANCE)


def refuse_counters(names: Sequence[str], remedy: str = _REMEDY) -> None:
    """Raises `InputError` if there are any. They are `counters` that the user did not choose as features."""
    if names:
        raise InputError(f"the input has {_listed(names)}, which only counts its rows; {remedy}")


def in_order_of(known: Sequence[str], own: Sequence[str], knower: str, owner: str) -> tuple[str, ...]:
    """Returns the features that `owner` has, as it spells them, in the order in which `knower` has them.

    Raises `InputError` unless both have the same. If either has no names, features go by position.
    """
    if not known or not own or tuple(known) == tuple(own):
        return tuple(own)
    ordered = tuple(find(name, own, owner, known) for name in known)
    if sorted(ordered) == sorted(own) == sorted(set(own)):
        return ordered
    absent = [name for name, found in zip(known, ordered, strict=True) if found not in own]
    extra = [name for name in own if name not in ordered]
    sides = (knower, absent), (owner, extra)
    only = " and ".join(f"only {side} has {_listed(names)}" for side, names in sides if names)
    raise InputError(
        f"features are matched by name, and {only or 'one is named twice'}; give {owner} the features of {knower}"
    )


def line_up(first: Sequence[str], second: Sequence[str]) -> bool:
    """Whether vectors with these features can be compared as they are."""
    try:
        return in_order_of(first, second, "one", "another") == tuple(second)
    except InputError:
        return False


def _words(name: str) -> str:
    """Spells `CardID`, `cardId` and `card id` alike, as `card_id`."""
    spaced = re.sub(r"(?<=[a-z0-9])(?=[A-Z])|(?<=[A-Z]{2})(?=Id\b)", " ", name)
    return "_".join(re.findall(r"[^\W_]+", spaced.lower().replace("#", " no")))


def _listed(names: Sequence[str]) -> str:
    more = f" and {len(names) - _NAMES_SHOWN:,} more" if len(names) > _NAMES_SHOWN else ""
    return ", ".join(map(repr, names[:_NAMES_SHOWN])) + more
