"""The rule by which ingest and adoption both find a batch without ids among other rows."""

import contextlib
import hashlib
import itertools
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, BinaryIO, Protocol

from kestrel.cluster.catalog.manifest import Batch, row_mark

if TYPE_CHECKING:
    import numpy as np
    import pyarrow as pa

#: A smaller batch is sought only at the ends of an input. Its vectors may recur among many by chance.
_AMID_ROWS_MIN = 3
#: So may those of a batch that is smaller than this, unless the input has each of them only once.
_BEYOND_CHANCE_ROWS_MIN = 10
#: A batch of equal vectors may match at many places. At so many, its first or its last row settles it.
_PLACES_MAX = 16
ROWS_AT_ONCE = 1 << 20
#: More vectors than this are taken not to recur, all together, unless they are the same rows.
FEW_ROWS = 1000


def row_hashes(kept_file: Path | BinaryIO) -> "np.ndarray":
    """A hash of each row's kept values, which a wider type does not change. Nulls and nested values are left out."""
    import numpy as np
    import pyarrow as pa
    import pyarrow.parquet as pq

    from kestrel.io import keys

    table = pq.ParquetFile(kept_file).read()
    hashes = np.zeros(len(table), np.uint64)
    for column in table.drop_columns("id").columns:
        with contextlib.suppress(pa.ArrowException):
            values = column.combine_chunks()
            hashes += keys.hashes(_in_one_type(values)) * values.is_valid().to_numpy(zero_copy_only=False)
    return hashes


def _in_one_type(values: "pa.Array") -> "pa.Array":
    """As text or bytes that are the same in every type to which their column can grow. See `drift.holds`."""
    import pyarrow as pa

    kind = values.type
    if pa.types.is_integer(kind) or pa.types.is_decimal(kind):
        whole = values.cast(pa.decimal256(76, getattr(kind, "scale", 0)))
        return whole.cast(pa.decimal256(76, 38)).view(pa.binary(32)).cast(pa.large_binary())
    if pa.types.is_timestamp(kind):
        values = values.cast(kind if kind.unit == "ns" else pa.timestamp("us", kind.tz)).cast(pa.int64())
    elif pa.types.is_floating(kind):
        values = values.cast(pa.float64())
    return values.cast(pa.string(), safe=False)


def scratch_array(count: int) -> "np.ndarray":
    """Zeros, as uint64. Many lie in a temporary file."""
    import numpy as np

    if count <= ROWS_AT_ONCE:
        return np.zeros(count, np.uint64)
    with tempfile.TemporaryFile() as file:
        # A full disk must show here, since a write through the map would end the process.
        os.posix_fallocate(file.fileno(), 0, 8 * count)
        return np.memmap(file, np.uint64, "r+")


class Runs(Protocol):
    """Some rows without ids, of which any run can be read."""

    def digest(self, start: int, stop: int) -> str:
        """Of the run's vectors, whatever their order."""

    def kept_hashes(self, start: int, stop: int) -> "np.ndarray":
        """The run's `row_hashes`. Empty if no columns are kept."""


def mark_of(rows: Runs, start: int, stop: int) -> str:
    """Stands for these rows. A few vectors may recur by themselves, so their kept values count too."""
    kept = rows.kept_hashes(start, stop) if stop - start <= FEW_ROWS else None
    return _mark(rows.digest(start, stop), int(kept.sum()) if kept is not None and len(kept) else None)


def _mark(digest: str, kept_hash: int | None) -> str:
    return row_mark(
        digest if kept_hash is None else hashlib.sha256(f"{digest} {kept_hash}".encode()).hexdigest()
    )


def lies_within(batch: Batch, sums: "np.ndarray", rows: Runs) -> bool:
    """Whether the batch is a run of some more rows, whose vectors' hashes have these running sums."""
    import numpy as np

    def is_at(start: int) -> bool:
        if not batch.first_row:
            return True
        stop = start + batch.points
        # A bot repeats a few vectors any number of times, so it is the distinct ones that do not recur by chance.
        if len(np.unique(np.diff(sums[start : stop + 1][:ROWS_AT_ONCE]))) > FEW_ROWS:
            return True
        return (
            (batch.points <= FEW_ROWS and mark_of(rows, start, stop) in batch.row_marks)
            or mark_of(rows, start, start + 1) == batch.first_row
            or mark_of(rows, stop - 1, stop) == batch.last_row
        )

    tail = len(sums) - 1 - batch.points
    ends = [
        at for at in (0, tail) if (int(sums[at + batch.points]) - int(sums[at])) % 2**64 == _low_half(batch)
    ]
    if any(map(is_at, ends)):
        return True
    if batch.points < _AMID_ROWS_MIN:
        return False
    first = list(itertools.islice(itertools.chain.from_iterable(_places_of(batch, sums)), _PLACES_MAX))
    if batch.points < _BEYOND_CHANCE_ROWS_MIN:
        return len(first) == 1 and _occurs_once(sums, first[0], batch.points) and is_at(int(first[0]))
    return any(is_at(int(at)) for at in first) or (
        len(first) == _PLACES_MAX and any(_begins_at(batch, sums, rows, at) for at in _places_of(batch, sums))
    )


def _low_half(batch: Batch) -> int:
    return int(batch.keyed_digest, 16) % 2**64


def _places_of(batch: Batch, sums: "np.ndarray") -> Iterator["np.ndarray"]:
    """The first row of each run that has the batch's vectors, in any order. They come some at a time."""
    import numpy as np

    before, after = sums[: -batch.points], sums[batch.points :]
    for at in range(0, len(before), ROWS_AT_ONCE):
        some = slice(at, at + ROWS_AT_ONCE)
        if len(places := np.flatnonzero(after[some] - before[some] == np.uint64(_low_half(batch)))):
            yield at + places


def _occurs_once(sums: "np.ndarray", start: int, count: int) -> bool:
    """Whether no other row has a vector of this run, nor does the run have one twice."""
    import numpy as np

    own = np.unique(np.diff(sums[start : start + count + 1]))
    pieces = (np.diff(sums[at : at + ROWS_AT_ONCE + 1]) for at in range(0, len(sums), ROWS_AT_ONCE))
    return len(own) == count == sum(int(np.isin(piece, own).sum()) for piece in pieces)


def _begins_at(batch: Batch, sums: "np.ndarray", rows: Runs, places: "np.ndarray") -> bool:
    """Whether the batch's `first_rows` are at one of these places. Among so many, a single row could match by chance."""
    import numpy as np

    count, low = min(batch.points, FEW_ROWS), int(places[0])
    _, first, kinds = np.unique(sums[places + count] - sums[places], return_index=True, return_inverse=True)
    digests = [rows.digest(at, at + count) for at in places[first].tolist()]
    if not len(kept := rows.kept_hashes(low, int(places[-1]) + count)):
        return any(_mark(digest, None) == batch.first_rows for digest in digests)
    kept_sums = np.concatenate([np.zeros(1, np.uint64), kept.cumsum()])
    totals = kept_sums[places - low + count] - kept_sums[places - low]
    runs = set(zip(kinds.tolist(), totals.tolist(), strict=True))
    return any(_mark(digests[kind], total) == batch.first_rows for kind, total in runs)
