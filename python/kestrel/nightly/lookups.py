"""Reads of many ids from a job, which leave the rest of its rows on the nodes."""

from collections.abc import Callable, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.cluster.storage.scans import NUMBERS_MAX
from kestrel.cluster.storage.stored_rows import StoredRows
from kestrel.core.parallel import in_parallel
from kestrel.results import ranking
from kestrel.results.reader import RowReader, row_schema

#: Few enough rows that a node picks them out of a file, and enough for a median within about a percent.
_SAMPLE_ROWS = 2000


def kept_of(result: RowReader, ids: np.ndarray, batches: Sequence[str] = ()) -> pa.Table:
    """`id` and the kept columns of those of `ids` that are in these batches, or in any, in no order."""
    ids = np.unique(ids)
    shares = (ids[start : start + NUMBERS_MAX] for start in range(0, len(ids) or 1, NUMBERS_MAX))
    return pa.concat_tables(ranking.columns_of(result, some, None, batches) for some in shares)


def lists_of(result: RowReader, ids: np.ndarray) -> pa.Table:
    """`id`, `neighbors` and `distances`, with a row for each of `ids`. That is null if the result has none."""
    return aligned(ranking.rows_of(result, np.unique(ids).astype(np.uint64)), ids)


def rows_in(result: StoredRows, positions: Callable[[int], np.ndarray]) -> pa.Table:
    """`id`, `neighbors` and `distances` of the rows that `positions` names for each part."""
    empty = row_schema(result.report).empty_table()

    def read(part: int) -> pa.Table:
        return result.rows_at(part, some) if len(some := positions(part)) else empty

    return pa.concat_tables([empty, *in_parallel(read, range(result.part_count), result.parts_at_once)])


def even_sample(result: StoredRows) -> pa.Table:
    """As `rows_in`, for some thousands of rows at equal steps."""
    ends = np.cumsum([0, *result.part_sizes])
    step = max(1, ends[-1] // _SAMPLE_ROWS)
    return rows_in(result, lambda part: np.arange(-ends[part] % step, ends[part + 1] - ends[part], step))


def aligned(rows: pa.Table, ids: np.ndarray) -> pa.Table:
    """The row for each of `ids`, or nulls."""
    wanted, known = pa.array(ids.astype(np.uint64)), pa.array(rows["id"].to_numpy().astype(np.uint64))
    return rows.take(pc.index_in(wanted, known))


def matrix(lists: pa.ChunkedArray, width: int = 0) -> np.ndarray:
    """Lists of one length, none of them null. Without any, it has this `width`."""
    values: np.ndarray = pc.list_flatten(lists).to_numpy()
    return values.reshape(len(lists), len(values) // len(lists) if len(lists) else width)


def last_of(lists: pa.ChunkedArray) -> pa.Array:
    """The k-distance of each list of distances. It is null where that is null or empty."""
    return pa.array([each[-1] if each else None for each in lists.to_pylist()], pa.float32())
