"""An ingest of files, which may be empty or hold a few bad rows."""

import os
from collections.abc import Callable, Sequence

from kestrel.cluster.catalog import datasets
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.storage.ingest import Acknowledgement
from kestrel.errors import InputError, NotFoundError
from kestrel.io import feeds
from kestrel.io.source import Reading

EMPTY_FEED = "the input has no rows, so no batch was added"
Paths = Sequence[str | os.PathLike[str]]


def ingest_feed(
    add: Callable[[Paths], Acknowledgement],
    paths: Paths,
    reading: Reading,
    keep: Sequence[str],
    rejects: feeds.Rejects | None,
) -> Acknowledgement | None:
    """Calls `add` with the feed, or with `rejects`, with its good rows. Returns None if the feed has no rows at all."""
    try:
        if not rejects:
            return add(paths)
        from kestrel.io.rejects import sifted

        with sifted(paths, reading, keep, rejects) as good:
            return add(good)
    except (InputError, NotFoundError):
        if feeds.is_empty(paths):
            return None
        raise


def unchanged_batch(etcd: Etcd, dataset: str, name: str | None, paths: Sequence[str]) -> Batch | None:
    """The batch of this name, if the files' times say that the feed has not changed since it was ingested."""
    if name is None:
        raise InputError("--if-changed compares a feed with its batch; name that with --batch")
    named = (batch for batch in datasets.batches_so_far(etcd, dataset)[0] if batch.name == name)
    return next((batch for batch in named if not feeds.may_have_changed(paths, batch.ingested_at)), None)
