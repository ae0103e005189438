"""On a cluster a row's identity is declared: by its id, its key, a first id, or its place in a matrix.

See journal/designs/declared-identity.md.
"""

import contextlib
from functools import cache, partial

from kestrel.cluster.catalog import datasets, summary
from kestrel.cluster.catalog.admission import HasRowsOf
from kestrel.cluster.catalog.manifest import Batch, DurableFile, is_shard
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.restore import matrix_mark
from kestrel.cluster.storage.reading import BATCH_REMEDY, SealedFolder
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import ENGINE_ID_TYPE
from kestrel.errors import ConflictError, DataLostError, InputError, NotFoundError
from kestrel.io import kept_files
from kestrel.io.lake import listing, store
from kestrel.io.source import Source

_THREADS = 4


def has_key(source: Source) -> bool:
    """Whether a kept column stands in for its ids."""
    return bool(source.kept and source.kept.key)


def has_row_numbers(source: Source, first_id: int | None) -> bool:
    """Whether some rows have only their numbers, from what `first_id_of` gave, or are the copy of such a batch."""
    files = [] if source.matrix or has_key(source) else source.points.files()
    return first_id is not None or any(matrix_mark.is_marked(path) for path, _ in files)


def _has_matrix(source: Source) -> bool:
    heads = () if source.matrix else (store.head(path) for path, _ in source.points.files())
    return source.has_default_ids or any(head and listing.matrix_suffix(head) for head in heads)


def first_id_of(source: Source, first_id: int | None) -> int | None:
    """The id of its first row, if some rows have only their numbers. Raises `InputError` if nothing identifies them."""
    if has_key(source) and first_id is not None:
        raise InputError("--first-id (`first_id` in Python) numbers rows, but these have a key; leave it out")
    if not source.is_numbered and _has_matrix(source):
        return first_id or 0
    if has_key(source) or not (source.is_numbered or source.points.is_numbered and first_id):
        if source.matrix and first_id is not None:
            raise InputError("first_id numbers rows, but these have ids; leave it out")
        return None
    if first_id is None:
        raise InputError(
            "these rows have neither ids nor a key, so a cluster could not tell them from rows that it has; "
            "name a column of either with --id-column, or number the rows with --first-id "
            "(in Python: `id_column` or `first_id`). Give new rows ids that the dataset lacks, "
            "and rows that are sent again the ids that they had"
        )
    return first_id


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


def refuse_rows_without_ids(
    config: Config, etcd: Etcd, dataset: str, source: Source, key: str, equal_share: float
) -> None:
    """Raises `ConflictError` if the input seems to repeat rows that an earlier release stored without ids.

    No job could tell. The sign is a vector that each side has exactly once, since a bot repeats its own anyway.
    Up to `equal_share` of the input's rows may be such.
    """

    def may_lack_ids(batch: Batch) -> bool:
        is_unrecorded = batch.is_of_earlier_release and batch.has_row_numbers and not batch.key
        return (batch.lacks_ids or is_unrecorded) and key not in batch.kept

    known = summary.read(etcd, dataset)[0]
    if known.is_indexed and not any(
        batch.lacks_ids or batch.is_of_earlier_release for batch in known.samples
    ):
        return
    if not (suspects := list(filter(may_lack_ids, datasets.batches_so_far(etcd, dataset)))):
        return
    import numpy as np
    import pyarrow as pa
    import pyarrow.parquet as pq

    from kestrel.results.own_points import shards_of, vector_hashes

    def matches(folder: SealedFolder, file: DurableFile) -> np.ndarray:
        theirs = vector_hashes(pq.ParquetFile(pa.BufferReader(folder.fetch(file))).read(["vector"]))
        return (places := np.searchsorted(own[:-1], theirs))[own[places] == theirs]

    own, counts = np.unique(
        np.concatenate([*map(vector_hashes, shards_of(source.points))]), return_counts=True
    )
    owners, client = np.full(len(own), -1, np.int32), config.store_client()
    for number, batch in enumerate(suspects):
        with contextlib.suppress(NotFoundError, DataLostError):  # No job will read it.
            folder = SealedFolder(config, etcd, batch.folder, f"batch {batch.name}", BATCH_REMEDY, client)
            shards = list(filter(is_shard, folder.files))
            some_id = int.from_bytes(folder.read_ids(shards[0], np.zeros(1)), "little")
            if some_id - kept_files.first_row_number(batch.digest) in range(batch.points):
                for places in in_parallel(partial(matches, folder), shards, _THREADS):
                    np.add.at(counts, places, 1)
                    owners[places] = number
    if len(found := owners[(counts == 2) & (owners >= 0)]) > equal_share * source.points.rows:
        name = suspects[np.bincount(found).argmax()].name
        raise ConflictError(
            f"{len(found):,} of these vectors are already in batches without ids, such as batch {name}, and would "
            f"count twice: `kestrel drop {dataset} {name}` before you send its rows again; if these are other points "
            "that only look the same, give `kestrel ingest` --with-equal-rows (`with_equal_rows=True` in Python)"
        )


def _digest_of_vectors(source: Source) -> str:
    """The `keyed_digest` of a batch of these rows that `lacks_ids`."""
    import numpy as np

    def of_run(start: int) -> int:
        return points.digest_under(start, np.zeros(min(step, points.rows - start), np.uint64))

    points = source.points
    step = points.shard_rows // _THREADS
    return f"{sum(in_parallel(of_run, range(0, points.rows, step), _THREADS)) % 2**128:032x}"
