"""Looks for a key that two batches share. A job checks its ids, but rows with keys are numbered, each batch on its own."""

import time
from collections.abc import Callable, Iterator

from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.storage.manifest import DurableFile, Snapshot, is_shard
from kestrel.cluster.storage.reading import SealedFolder
from kestrel.core.parallel import in_parallel
from kestrel.errors import JobFailedError, UnavailableError

_FILES_AT_ONCE = 4


class TurnEnded(Exception):
    """The job is no longer this coordinator's, so the search was given up."""


def refuse_repeated_keys(config: Config, etcd: Etcd, snapshot: Snapshot, is_over: Callable[[], bool]) -> None:
    """Raises `JobFailedError` if a key repeats, or cannot be read, and `TurnEnded` once `is_over`."""
    dataset, key = snapshot.dataset, next((batch.key for batch in snapshot.batches if batch.key), None)
    # `ingest` has looked within each batch.
    if not key or len(snapshot.batches) == 1:
        return
    import pyarrow as pa
    import pyarrow.parquet as pq

    from kestrel.io import keys

    def files() -> Iterator[tuple[str, SealedFolder, DurableFile]]:
        for batch in snapshot.batches:
            remedy = f"`kestrel drop {dataset} {batch.name}`, ingest it again, and run under a new job id"
            folder = SealedFolder(
                config, etcd, batch.folder, f"batch {batch.name} of dataset {dataset}", remedy
            )
            yield from ((f"batch {batch.name}", folder, file) for file in folder.files if not is_shard(file))

    def keys_in(place: tuple[str, SealedFolder, DurableFile]) -> list[tuple[str, pa.Array]]:
        owner, folder, file = place
        deadline = time.monotonic() + config.settings.stall_seconds
        while not is_over():
            try:
                table = pq.ParquetFile(pa.BufferReader(folder.fetch(file))).read([key], use_threads=False)
                return [(owner, chunk) for chunk in table[key].chunks]
            except UnavailableError as error:
                if time.monotonic() > deadline:
                    raise JobFailedError(
                        f"the keys of {owner} cannot be checked for repeats: {error}"
                    ) from None
        raise TurnEnded

    def read() -> Iterator[tuple[str, pa.Array]]:
        return (run for runs in in_parallel(keys_in, files(), _FILES_AT_ONCE) for run in runs)

    if repeat := keys.find_repeat(read, snapshot.points):
        raise JobFailedError(
            f"{repeat} of dataset {dataset}: remove {repeat.second} with `kestrel drop`, ingest it again, and run "
            f"under a new job id; {keys.REMEDY}"
        )
