"""Reads of many ids from a job, which leave the rest of its rows on the nodes."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.cluster.storage.scans import NUMBERS_MAX
from kestrel.results import ranking
from kestrel.results.reader import RowReader


def kept_of(result: RowReader, ids: np.ndarray, batches: Sequence[str] = ()) -> pa.Table:
    """`id` and the kept columns of those of `ids` that are in these batches, or in any, in no order."""
    ids = np.unique(ids)
    shares = (ids[start : start + NUMBERS_MAX] for start in range(0, len(ids) or 1, NUMBERS_MAX))
    return pa.concat_tables(ranking.columns_of(result, some, None, batches) for some in shares)


def lists_of(result: RowReader, ids: np.ndarray) -> pa.Table:
    """`id`, `neighbors` and `distances`, with a row for each of `ids`. That is null if the result has none."""
    return aligned(ranking.rows_of(result, np.unique(ids).astype(np.uint64)), ids)


def aligned(rows: pa.Table, ids: np.ndarray) -> pa.Table:
    """The row for each of `ids`, or nulls."""
    wanted, known = pa.array(ids.astype(np.uint64)), pa.array(rows["id"].to_numpy().astype(np.uint64))
    return rows.take(pc.index_in(wanted, known))


def matrix(lists: pa.ChunkedArray) -> np.ndarray:
    """Lists of one length, none of them null."""
    values: np.ndarray = pc.list_flatten(lists).to_numpy()
    return values.reshape(len(lists), len(values) // max(len(lists), 1))


def last_of(lists: pa.ChunkedArray) -> pa.Array:
    """The k-distance of each list of distances. It is null where that is null or empty."""
    return pa.array([each[-1] if each else None for each in lists.to_pylist()], pa.float32())
