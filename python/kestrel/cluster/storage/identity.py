"""On a cluster a row's identity is declared: by its id, its key, a first id, or its place in a matrix.

See journal/designs/declared-identity.md.
"""

from functools import cache

from kestrel.cluster.catalog.admission import HasRowsOf
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.restore import matrix_mark
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import ENGINE_ID_TYPE
from kestrel.errors import InputError
from kestrel.io import kept_files
from kestrel.io.lake import listing, store
from kestrel.io.source import Source

_THREADS = 4


def has_key(source: Source) -> bool:
    """Whether a kept column stands in for its ids."""
    return bool(source.kept and source.kept.key)


def has_row_numbers(source: Source) -> bool:
    """Whether it has rows of a matrix without ids, or is the copy of such a batch."""
    files = [] if source.matrix else source.points.files()
    return _has_matrix(source) or any(matrix_mark.is_marked(path) for path, _ in files[:1])


def _has_matrix(source: Source) -> bool:
    heads = () if source.matrix else (store.head(path) for path, _ in source.points.files())
    return source.has_default_ids or any(head and listing.matrix_suffix(head) for head in heads)


def first_id_of(source: Source, first_id: int | None) -> int | None:
    """The id of its first row, if some rows have only their numbers. Raises `InputError` if nothing identifies them."""
    if not source.is_numbered and _has_matrix(source):
        return first_id or 0
    if has_key(source) or not (source.is_numbered or source.points.is_numbered and first_id):
        if source.matrix and first_id is not None:
            raise InputError("first_id numbers rows, but these have ids or a key; leave it out")
        return None
    if first_id is None:
        raise InputError(
            "these rows have neither ids nor a key, so a cluster could not tell them from rows that it has; "
            "name a column of either with --id-column, or number the rows with --first-id "
            "(in Python: `id_column` or `first_id`). Give new rows ids that the dataset lacks, "
            "and rows that are sent again the ids that they had"
        )
    return first_id


def refuse_null_keys(kept: kept_files.KeptFiles) -> None:
    """Raises `InputError` for a row that lacks its key, since no job could find its repeats."""
    if not kept.key:
        return
    import pyarrow.compute as pc
    import pyarrow.parquet as pq

    start = 0
    for path, rows in kept.files:
        if (keys := pq.ParquetFile(path).read([kept.key])[kept.key]).null_count:
            row = start + pc.index(keys.is_null(), True).as_py()
            raise InputError(
                f"row {row} has no {kept.key}; give every row its key, or set such rows aside with --reject-to"
            )
        start += rows


def is_numbered_by_digest(source: Source) -> bool:
    """Whether its ids begin at the `first_row_number` of its digest, as they do beside a key without a first id."""
    return source.is_numbered and has_key(source)


def finder(source: Source, kept: kept_files.KeptFiles) -> HasRowsOf:
    """Finds a batch that is this whole input under another kind of identity, or under none. It compares digests."""
    points = source.points

    @cache
    def digest_under(key: str) -> str:
        return kept_files.keyed_digest(points, kept._replace(key=key)) or _digest_of_vectors(source)

    @cache
    def digests_if_numbered() -> set[str]:
        return {kept_files.numbered_digest(points, first_id) for first_id in {0, source.first_id}}

    def has_rows_of(batch: Batch) -> bool:
        if batch.points != points.rows or (kept.key and batch.key == kept.key):
            return False
        if batch.keyed_digest:
            return batch.keyed_digest == digest_under(batch.key or "")
        may_be_numbered = batch.id_type == ENGINE_ID_TYPE and (batch.key is None or source.was_numbered())
        return may_be_numbered and batch.digest in digests_if_numbered()

    return has_rows_of


def _digest_of_vectors(source: Source) -> str:
    """The `keyed_digest` of a batch of these rows that `lacks_ids`."""
    import numpy as np

    def of_run(start: int) -> int:
        return points.digest_under(start, np.zeros(min(step, points.rows - start), np.uint64))

    points = source.points
    step = points.shard_rows // _THREADS
    return f"{sum(in_parallel(of_run, range(0, points.rows, step), _THREADS)) % 2**128:032x}"
