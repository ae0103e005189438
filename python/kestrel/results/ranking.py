"""The points with the highest outlier scores, from any result: in memory, in a folder or on a cluster."""

import contextlib
import re
import uuid
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.core.options import whole_number
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import id_type_of
from kestrel.core.text import texts, with_stray_bytes
from kestrel.errors import InputError, NotFoundError

#: The ids that pass a filter are held if there are no more than this. They take 8 bytes each.
SELECTED_MAX = 16 << 20
#: A search for a cutoff holds up to this many scores. Beyond it, every row's id is looked at instead.
CONTENDERS_MAX = 4 << 20
#: A date or a time as it is listed if its year is before 0 or after 9999. Arrow cannot parse those.
_FAR_TIME = re.compile(r"((?:-\d+|\d{5,})-\d\d-\d\d(?:[ T][\d:.]+)?)(?:\+00:00)?")
#: A time whose offset has seconds, as most zones' had before 1900. Arrow cannot parse that either.
_MEAN_TIME = re.compile(r"(.+)([+-])(\d\d):([0-5]\d):([0-5]\d)")


class RowReader(Protocol):
    """What the ranking needs of a result. Its rows lie in `part_count` parts, such as files."""

    report: dict
    #: What to call it in errors.
    name: str
    part_count: int

    def scores_in(self, part: int) -> pa.Table:
        """The columns `score` and `reason`."""

    def ids_at(self, part: int, positions: np.ndarray) -> np.ndarray:
        """Positions ascend, here and below."""

    def rows_at(self, part: int, positions: np.ndarray) -> pa.Table:
        """The columns `id`, `neighbors` and `distances`."""

    def find(self, part: int, ids: np.ndarray) -> np.ndarray:
        """The positions of those of `ids` that are in this part."""

    def kept(self, names: Sequence[str], batch: str | None = None) -> Iterator[pa.Table]:
        """`id` and these kept columns, for every point of one batch or of all."""


def row_schema(report: dict) -> pa.Schema:
    """The columns of the result that `report` describes, without its scores."""
    ids = pa.type_for_alias(id_type_of(report))
    return pa.schema({"id": ids, "neighbors": pa.list_(ids), "distances": pa.list_(pa.float32())})


def kept_names(report: dict) -> list[str]:
    """The columns that were kept from the input."""
    return list(report.get("kept", ()))


def scores_of(rows: pa.Table | pa.RecordBatch) -> tuple[np.ndarray, np.ndarray]:
    """Each row's score, and whether its reason is "local"."""
    return rows["score"].to_numpy(), np.asarray(pc.is_in(rows["reason"], pa.array(["local"])))


def reasons(is_local: np.ndarray) -> pa.Array:
    """The column `reason`."""
    return pc.if_else(is_local, "local", "far")


def require_scores(result: RowReader) -> None:
    """Raises `InputError` unless the result has scores that this release can rank."""
    if not result.report["scores"]:
        raise InputError(f"{result.name} has no outlier scores; run it again with --scores")
    if "duplicate_groups" not in result.report:
        raise InputError(
            f"{result.name} was scored by an earlier version: read its export's column lof, or run it again"
        )


def rank(
    result: RowReader,
    top: int,
    where: Mapping[str, Any] | None,
    batch: str | Sequence[str] | None,
    by: str | None,
) -> pa.Table:
    """Does what `kestrel.outliers` describes. It reads every score, but only the ids, columns and lists that it must."""
    require_scores(result)
    where, names, points = dict(where or {}), kept_names(result.report), result.report["points"]
    if (top := whole_number("top", top)) < 1:
        raise InputError(f"top is {top}: ask for at least one point")
    for name in [*where, *([by] if by else [])]:
        if name not in names:
            kept = f"it keeps {', '.join(names)}" if names else "name it in --keep, at `ingest` or `knn`"
            raise InputError(f"{result.name} has no kept column {name!r}; {kept}")
    batches = () if batch is None else _batch_names(result, batch)

    selected, eligible = _select(result, where, batches) if where or batches else (None, points)
    # Unless the ids are at hand, points that do not pass the filter are weeded out only after they are chosen.
    pool = points if selected is None else eligible
    wanted = (2 if by or pool > eligible else 1) * top * pool // max(eligible, 1)
    while True:
        wanted = min(wanted, pool)
        leaders = _leaders(result, wanted, selected)
        if names or pool > eligible:
            leaders = with_kept_columns(result, leaders, where, batches)
        listed, is_whole = _first_of_each(leaders, by, top) if by else (leaders[:top], len(leaders) >= top)
        if is_whole or wanted == pool:
            break
        wanted *= 8

    rows = _lists(result, listed)
    distances = (
        pc.list_flatten(rows["distances"]).to_numpy().reshape(len(rows), min(result.report["k"], points - 1))
    )
    columns = {"id": rows["id"], "score": listed["score"]}
    if by:
        columns = {
            by: listed[_KEPT + by],
            "score": listed["score"],
            count_name(names): listed["count"],
        } | columns
    columns |= {name: listed[_KEPT + name] for name in names}
    columns |= {"reason": reasons(listed["is_local"]), "k_distance": distances.max(axis=1, initial=0)}
    return pa.table(columns | {name: rows[name] for name in ("neighbors", "distances")}).combine_chunks()


def count_name(kept: Sequence[str]) -> str:
    """What `by` calls its count, which must not hide a kept column."""
    return next(name for name in ("count" + "_" * more for more in range(len(kept) + 1)) if name not in kept)


#: Precedes a kept column's name in the tables below, so that it cannot clash with theirs.
_KEPT = "kept:"


def _batch_names(result: RowReader, given: str | Sequence[str]) -> list[str]:
    """Each batch once, so that no point is counted twice."""
    if not (names := list(dict.fromkeys([given] if isinstance(given, str) else given))):
        raise InputError("batch is empty: name at least one, or leave it out for all")
    for name in names:
        if name not in result.report.get("batches", ()):
            raise NotFoundError(
                f"{result.name} has no batch {name}; `batches` in its report lists those that it has"
            )
    return names


def _kept_in(result: RowReader, names: Sequence[str], batches: Sequence[str]) -> Iterator[pa.Table]:
    """`id` and these kept columns, for the points of `batches`, or of all if it is empty."""
    for batch in batches or [None]:
        yield from result.kept(names, batch)


def _select(result: RowReader, where: dict, batches: Sequence[str]) -> tuple[np.ndarray | None, int]:
    """The ids that pass the filter, ascending, unless they are too many; and their count."""
    parts, count = [], 0
    for piece in _kept_in(result, list(where), batches):
        ids = _matching(piece, where)["id"].to_numpy().astype(np.uint64)
        count += len(ids)
        parts = [*parts, ids] if count <= SELECTED_MAX else []
    if count > SELECTED_MAX:
        return None, count
    selected = np.concatenate(parts)
    selected.sort()
    return selected, count


def _matching(piece: pa.Table, where: dict) -> pa.Table:
    for name, given in where.items():
        kind, values = piece[name].type, list(given) if isinstance(given, list | tuple | set) else [given]
        try:
            piece = piece.filter(_is_among(piece[name], values))
        except (pa.ArrowException, ValueError, OverflowError):
            raise InputError(f"column {name!r} is {kind}, and cannot be compared with {given!r}") from None
    return piece


def _is_among(column: pa.ChunkedArray, values: list) -> pa.ChunkedArray:
    """Each value is one that the column could hold, or the text that `outliers` lists for one."""
    comparable = _comparable(column)
    if column.type == pa.bool8():
        column = comparable
    if comparable.type not in (pa.string(), pa.binary()):
        values = [None if isinstance(value, str) and not value else value for value in values]
    if pa.types.is_duration(column.type) or pa.types.is_time(column.type):
        # Arrow cannot parse these.
        listed = dict(zip(texts(distinct := column.unique()), distinct, strict=True))
        values = [
            listed.get(value) if isinstance(value, str) else _scalar(value, column.type) for value in values
        ]
        scalars = [value for value in values if value is not None]
    else:
        scalars = [_scalar(value, column.type) for value in values]
    wanted = pa.chunked_array([[scalar.cast(comparable.type) for scalar in scalars]], comparable.type)
    if comparable.type == pa.string():
        raw = [with_stray_bytes(value) for value in values if isinstance(value, str)]
        wanted = pa.chunked_array([*wanted.chunks, pa.array(raw, pa.binary()).view(pa.string())])
    return pc.is_in(comparable, _comparable(wanted).combine_chunks())


def _scalar(value: Any, kind: pa.DataType) -> pa.Scalar:
    """`value` with nothing lost, in a type that can be cast to a column's `kind`."""
    if isinstance(value, pa.Scalar):
        value = value.as_py()
    if value is None:
        return pa.scalar(None)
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
    unit = "D" if kind == pa.date32() else getattr(kind, "unit", "ms")
    # NumPy wraps around, or cuts off, what does not fit the unit.
    if str(time := np.datetime64(text, unit)) != text.replace(" ", "T"):
        raise ValueError(text)
    return pa.scalar(int(time.astype(np.int64)), pa.int32() if unit == "D" else pa.int64()).cast(kind)


def _comparable(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Arrow compares floats and `bool8` by their bits, but there are two zeros, many NaNs and many truths."""
    if column.type == pa.bool8():
        return column.cast(pa.int8()).cast(pa.bool_())
    if column.type == pa.float16():
        column = column.cast(pa.float32())
    if column.type in (pa.float32(), pa.float64()):
        nan, zero = (pa.scalar(value, column.type) for value in (np.nan, 0.0))
        return pc.if_else(pc.is_nan(column), nan, pc.add(column, zero))
    return column.cast(column.type.storage_type) if isinstance(column.type, pa.BaseExtensionType) else column


def _leaders(result: RowReader, count: int, selected: np.ndarray | None) -> pa.Table:
    """The first `count` rows, of those whose ids are `selected` if any are: `id`, `score`, `is_local` and their places."""
    points = result.report["points"]
    # The cutoff is placed as if the selected points scored like the others, and lowered if too few reach it.
    depth = count if selected is None else 2 * count * points // max(len(selected), 1)

    def named(contender: tuple) -> pa.Table:
        part, positions, scores, is_local = contender
        ids = result.ids_at(part, positions).astype(np.uint64)
        table = pa.table({"id": ids, "score": scores, "is_local": is_local, "position": positions})
        if selected is not None:
            table = table.filter(selected[np.searchsorted(selected, ids).clip(max=len(selected) - 1)] == ids)
        return _best(table, count).append_column("part", pa.repeat(part, min(count, len(table))))

    best = named((0, np.zeros(0, np.intp), np.zeros(0, np.float32), np.zeros(0, bool)))
    while len(best) < count:
        tables = [best[:0]]
        for table in in_parallel(named, _contenders(result, depth)):
            tables.append(table)
            # Ties may be millions, so they are cut down as they arrive.
            if sum(map(len, tables)) > 2 * count:
                tables = [_best(pa.concat_tables(tables), count)]
        best = _best(pa.concat_tables(tables), count)
        if depth >= points or depth > CONTENDERS_MAX:
            break
        depth *= 8
    return best


def _contenders(result: RowReader, depth: int) -> Iterator[tuple]:
    """For each part: its number, and the positions, scores and reasons of at least its share of the `depth` highest."""

    def read(part: int) -> tuple:
        scores, is_local = scores_of(result.scores_in(part))
        positions = np.flatnonzero(scores >= cutoff)
        return part, positions, scores[positions], is_local[positions]

    def pruned(contender: tuple) -> tuple:
        return contender[0], *(column[contender[2] >= cutoff] for column in contender[1:])

    cutoff, held, size, limit = np.float32(-np.inf), [], 0, 2 * depth
    for part, contender in enumerate(in_parallel(read, range(result.part_count)), 1):
        if depth > CONTENDERS_MAX:
            yield contender
            continue
        held.append(contender)
        size += len(contender[1])
        if size > limit or (part == result.part_count and size > depth):
            cutoff = np.partition(np.concatenate([each[2] for each in held]), -depth)[-depth]
            held = list(map(pruned, held))
            limit = 2 * (size := sum(len(each[1]) for each in held))
    yield from (contender for contender in held if len(contender[1]))


def _best(rows: pa.Table, count: int) -> pa.Table:
    return rows.take(np.lexsort((rows["id"].to_numpy(), -rows["score"].to_numpy()))[:count])


def columns_of(
    result: RowReader, ids: pa.Array, where: dict | None = None, batches: Sequence[str] = ()
) -> pa.Table:
    """`id` as uint64 and the kept columns, in no order, for those of `ids` that pass the filter."""

    def among(piece: pa.Table) -> pa.Table:
        piece = piece.set_column(0, "id", piece["id"].cast(pa.uint64()))
        return _matching(piece.filter(pc.is_in(piece["id"], ids)), where or {})

    return pa.concat_tables(in_parallel(among, _kept_in(result, kept_names(result.report), batches), 4))


def with_kept_columns(result: RowReader, leaders: pa.Table, where: dict, batches: Sequence[str]) -> pa.Table:
    """Those of `leaders` that pass the filter, in their order, with their kept columns."""
    found = columns_of(result, leaders["id"].combine_chunks(), where, batches)
    found = pa.table(list(map(_widened, found.columns)), found.column_names)
    places = pc.index_in(leaders["id"], found["id"].combine_chunks())
    leaders, found = leaders.filter(places.is_valid()), found.take(places.drop_null())
    for name in found.column_names[1:]:
        leaders = leaders.append_column(_KEPT + name, found[name])
    return leaders


def _widened(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """`by` may look at every row, and one array of plain text holds only 2 GiB."""
    if column.nbytes < 2**31 or column.type not in (pa.string(), pa.binary()):
        return column
    return column.cast(pa.large_string() if column.type == pa.string() else pa.large_binary())


def _first_of_each(leaders: pa.Table, by: str, top: int) -> tuple[pa.Table, bool]:
    """The first row for each of the first `top` values of `by`, with its count; and whether more rows could change none."""
    column, scores = _comparable(leaders[_KEPT + by]).combine_chunks(), leaders["score"].to_numpy()
    if pa.types.is_nested(column.type):
        raise InputError(f"column {by!r} is {column.type}; group by a column of single values")
    # Values are numbered in the order in which they first appear.
    numbers = pc.dictionary_encode(column, null_encoding="encode").indices.to_numpy()
    firsts = np.unique(numbers, return_index=True)[1][:top]
    is_counted = scores >= scores[firsts].min(initial=np.inf)
    counts = np.bincount(numbers[is_counted], minlength=len(firsts))[: len(firsts)]
    return leaders.take(firsts).append_column("count", pa.array(counts)), len(
        firsts
    ) == top and not is_counted.all()


def _lists(result: RowReader, listed: pa.Table) -> pa.Table:
    """The rows at the places that `listed` gives, in its order."""
    parts, positions, schema = (
        listed["part"].to_numpy(),
        listed["position"].to_numpy(),
        row_schema(result.report),
    )
    order = np.lexsort((positions, parts))
    runs = np.split(order, np.flatnonzero(np.diff(parts[order])) + 1) if len(order) else []
    tables = in_parallel(lambda run: result.rows_at(int(parts[run[0]]), positions[run]).cast(schema), runs)
    return pa.concat_tables([schema.empty_table(), *tables]).take(np.argsort(order))


def rows_of(result: RowReader, ids: np.ndarray) -> pa.Table:
    """The rows of a few `ids`, in no order."""

    def read(part: int) -> pa.Table:
        positions = result.find(part, ids)
        return result.rows_at(part, positions).cast(schema) if len(positions) else schema.empty_table()

    schema = row_schema(result.report)
    return pa.concat_tables(in_parallel(read, range(result.part_count)))


class TableRows:
    """The `RowReader` of a result in memory."""

    name, part_count = "this result", 1

    def __init__(self, table: pa.Table, report: dict):
        self._table, self.report = table, report

    def scores_in(self, part: int) -> pa.Table:
        """Every `score` and `reason`, since the table is one part."""
        return self._table.select(["score", "reason"])

    def ids_at(self, part: int, positions: np.ndarray) -> np.ndarray:
        """The ids at those positions."""
        return self._table["id"].to_numpy()[positions]

    def rows_at(self, part: int, positions: np.ndarray) -> pa.Table:
        """The rows at those positions, without scores or kept columns."""
        return self._table.select(row_schema(self.report).names).take(positions)

    def find(self, part: int, ids: np.ndarray) -> np.ndarray:
        """The positions of those of `ids` that are in the table."""
        return np.flatnonzero(np.isin(self._table["id"].to_numpy().astype(np.uint64), ids))

    def kept(self, names: Sequence[str], batch: str | None = None) -> Iterator[pa.Table]:
        """`id` and these kept columns, in one piece."""
        yield self._table.select(["id", *names])
