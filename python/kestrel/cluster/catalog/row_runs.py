"""The rule by which ingest and adoption both find a batch without ids among other rows."""

import contextlib
import hashlib
import itertools
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, BinaryIO

from kestrel.cluster.catalog.manifest import Batch, row_mark

if TYPE_CHECKING:
    import numpy as np

#: A smaller batch is sought only at the ends of an input. Its vectors may recur among many by chance.
_AMID_ROWS_MIN = 10
#: A batch of equal vectors may match at many places. The kept values are compared at so many.
_PLACES_MAX = 16
ROWS_AT_ONCE = 1 << 20
#: More vectors than this are taken not to recur, all together, unless they are the same rows.
FEW_ROWS = 1000


def row_hashes(kept_file: Path | BinaryIO) -> "np.ndarray":
    """A hash of each row's kept values, which a wider type of number does not change. Nested ones are left out."""
    import numpy as np
    import pyarrow as pa
    import pyarrow.parquet as pq

    from kestrel.io import keys

    table = pq.ParquetFile(kept_file).read()
    hashes = np.zeros(len(table), np.uint64)
    for column in table.drop_columns("id").columns:
        with contextlib.suppress(pa.ArrowException):
            is_fraction = pa.types.is_floating(column.type) or pa.types.is_decimal(column.type)
            values = column.cast(pa.float64()) if is_fraction else column
            hashes += keys.hashes(values.cast(pa.string(), safe=False).combine_chunks())
    return hashes


def mark_with_kept(digest: str, kept_hash: int) -> str:
    """The mark of a few rows, from the digest of their vectors and the sum of their `row_hashes`."""
    return row_mark(hashlib.sha256(f"{digest} {kept_hash}".encode()).hexdigest())


def lies_within(batch: Batch, sums: "np.ndarray", mark: Callable[[int, int], str]) -> bool:
    """Whether the batch is a run of some larger set of rows, which has these running sums, and marks for its runs."""
    import numpy as np

    def is_at(start: int) -> bool:
        if not batch.first_row:
            return True
        stop = start + batch.points
        # A bot repeats a few vectors any number of times, so it is the distinct ones that do not recur by chance.
        if len(np.unique(np.diff(sums[start : stop + 1][:ROWS_AT_ONCE]))) > FEW_ROWS:
            return True
        return (
            (batch.points <= FEW_ROWS and mark(start, stop) in batch.row_marks)
            or mark(start, start + 1) == batch.first_row
            or mark(stop - 1, stop) == batch.last_row
        )

    tail = len(sums) - 1 - batch.points
    ends_with_it = (int(sums[-1]) - int(sums[tail]) - int(batch.keyed_digest, 16)) % 2**64 == 0
    places = itertools.islice(_places_of(batch, sums), _PLACES_MAX)
    return (ends_with_it and is_at(tail)) or any(map(is_at, places))


def _places_of(batch: Batch, sums: "np.ndarray") -> Iterator[int]:
    """The first row of each run that has the batch's vectors, in any order."""
    import numpy as np

    wanted = np.uint64(int(batch.keyed_digest, 16) % 2**64)
    step = 1 if batch.points >= _AMID_ROWS_MIN else len(sums) - 1 - batch.points
    before, after = sums[: -batch.points : step], sums[batch.points :: step]
    for at in range(0, len(before), ROWS_AT_ONCE):
        some = slice(at, at + ROWS_AT_ONCE)
        yield from ((at + int(n)) * step for n in np.flatnonzero(after[some] - before[some] == wanted))
