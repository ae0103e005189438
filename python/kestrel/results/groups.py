"""The groups of near-duplicates that a job reported, and whose points they are.

Groups are numbered from 1, largest first. The footer of each file of scores lists its runs of rows that are in them.
"""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import pyarrow as pa

from kestrel.core.options import whole_number
from kestrel.core.parallel import in_parallel
from kestrel.errors import InputError, NotFoundError, WrongResultError
from kestrel.results.conditions import comparable
from kestrel.results.id_set import IdSet
from kestrel.results.ranking import require_kept, require_scores, require_single_values, unused_name
from kestrel.results.reader import COPIES, Among, RowReader, kept_names, row_schema

#: Counts of values are added up whenever this many more have gathered.
_COUNTS_WAITING_MAX = 1 << 20
#: Up to this many members are looked up by their ids alone.
_LOOKED_UP_MAX = 1 << 15
#: Where a group lies is judged by up to this many of its members, drawn from this many of all groups'.
_SAMPLE_MAX, _SAMPLED_FROM_MAX = 32, 1 << 18


def groups(result: RowReader, members: int | None, by: str | None) -> pa.Table:
    """Does what `kestrel.groups` describes."""
    require_scores(result)
    require_kept(result, [by] if by else [])
    names, found, id_type = (
        kept_names(result.report),
        result.report["duplicate_groups"],
        row_schema(result.report)[0].type,
    )
    group, count = unused_name("group", names), unused_name("count", names)
    if members is None:
        if by:
            return counts_by(result, range(1, len(found) + 1), by).rename_columns([group, by, count])
        schema = pa.schema(
            {"group": pa.int32(), "points": pa.int64(), "k_distance": pa.float32(), "id": id_type}
        )
        return pa.Table.from_pylist([each | {"group": at} for at, each in enumerate(found, 1)], schema)
    if not 1 <= (number := whole_number("members", members)) <= len(found):
        known = f"its groups are numbered from 1 to {len(found)}" if found else "it has none"
        raise NotFoundError(f"{result.name} has no group {number}; {known}")
    if by:
        return counts_by(result, [number], by).rename_columns([group, by, count])
    ids, group_of = members_of(result, [number])
    rows = pa.table({"id": ids.ids})
    if names:
        rows = pa.concat_tables(piece for piece, _ in _kept_of(result, ids, group_of, names))
    rows = rows.set_column(0, "id", rows["id"].cast(id_type, safe=False)).sort_by("id")
    return rows.add_column(0, group, pa.array(np.full(len(rows), number, np.int32))).replace_schema_metadata()


def has_members(result: RowReader) -> bool:
    """Whether the result says which points are in its groups. Those of earlier releases do not."""
    return result.members_in(0) is not None


def counts_by(result: RowReader, numbers: Sequence[int], by: str) -> pa.Table:
    """`group`, `value` and `count`: how many points of each of these groups have each value of `by`, commonest first."""

    def added(tables: Iterable[pa.Table]) -> pa.Table:
        sums = (
            pa.concat_tables(tables)
            .group_by(["group", "value"], use_threads=False)
            .aggregate([("count", "sum")])
        )
        return pa.table({"group": sums["group"], "value": sums["value"], "count": sums["count_sum"]})

    ids, group_of = members_of(result, numbers)
    counts: list[pa.Table] = []
    for piece, places in _kept_of(result, ids, group_of, [by]):
        require_single_values(by, kind := piece[by].type)
        ones = np.ones(len(piece), np.int64)
        counts.append(
            pa.table(
                {"group": group_of[places].astype(np.int32), "value": comparable(piece[by]), "count": ones}
            )
        )
        if sum(map(len, counts)) > 2 * len(counts[0]) + _COUNTS_WAITING_MAX:
            counts = [added(counts)]
    table = added(counts).sort_by([("group", "ascending"), ("count", "descending"), ("value", "ascending")])
    if kind == pa.bool8():
        return table
    return table.set_column(1, "value", table["value"].cast(kind))


def _kept_of(
    result: RowReader, ids: IdSet, group_of: np.ndarray, names: Sequence[str]
) -> Iterator[tuple[pa.Table, np.ndarray]]:
    """Pieces of the kept columns of `ids`, each with its rows' places among them.

    A bot has too many ids to tell every node. But its points lie together, so they are first looked for by their place.
    """

    def among(piece: pa.Table) -> tuple[pa.Table, np.ndarray]:
        positions, places = ids.find(piece["id"].to_numpy())
        is_new = is_missing[places]
        is_missing[places] = False
        return piece.take(positions[is_new]), places[is_new]

    is_missing = np.ones(len(ids), bool)
    if len(ids) > _LOOKED_UP_MAX:
        some, labels = (array[:: 1 + len(ids) // _SAMPLED_FROM_MAX] for array in (ids.ids, group_of))
        members = (some[labels == number] for number in np.unique(labels))
        samples = [own[:: 1 + len(own) // _SAMPLE_MAX] for own in members]
        yield from in_parallel(among, result.kept_near(names, samples), 4)
    if is_missing.any() or not len(ids):
        yield from in_parallel(among, result.kept(names, among=Among("id", ids.ids[is_missing])), 4)


def members_of(result: RowReader, numbers: Sequence[int]) -> tuple[IdSet, np.ndarray]:
    """The points of these groups, and the group of each. They are checked against the report's counts."""

    def read(part: int) -> tuple[np.ndarray, np.ndarray] | None:
        if (runs := result.members_in(part)) is None:
            raise InputError(
                f"{result.name} does not record its groups' members, as an earlier version made it; run it again"
            )
        if runs is COPIES:
            return None
        firsts, lengths, labels = runs[np.isin(runs[:, 2], numbers)].T
        positions = np.repeat(firsts - (lengths.cumsum() - lengths), lengths) + np.arange(lengths.sum())
        return result.ids_at(part, positions).astype(np.uint64), labels.astype(np.uint8).repeat(lengths)

    def read_copies(part: int) -> tuple[np.ndarray, np.ndarray]:
        copies, originals = result.first_neighbors(part)
        positions, places = ids.find(originals)
        return copies[positions].astype(np.uint64), group_of[places]

    parts = list(in_parallel(read, range(result.part_count)))
    found = list(filter(None, parts))
    ids, group_of = _labelled(found)
    if copies := [part for part, members in enumerate(parts) if members is None]:
        ids, group_of = _labelled([*found, *in_parallel(read_copies, copies, 4)])
    counts = np.bincount(group_of, minlength=256)
    for number in numbers:
        if counts[number] != (owed := result.report["duplicate_groups"][number - 1]["points"]):
            raise WrongResultError(
                f"the files of {result.name} put {counts[number]:,} points in group {number}, but its report says {owed:,}"
            )
    return ids, group_of


def _labelled(parts: list[tuple[np.ndarray, np.ndarray]]) -> tuple[IdSet, np.ndarray]:
    ids = IdSet(np.concatenate([some for some, _ in parts]))
    group_of = np.zeros(len(ids), np.uint8)
    for some, labels in parts:
        positions, places = ids.find(some)
        group_of[places] = labels[positions]
    return ids, group_of
