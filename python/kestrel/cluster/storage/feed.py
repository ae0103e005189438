"""An ingest of files, which may be empty or hold a few bad rows."""

import os
from collections.abc import Callable, Sequence

from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog, datasets
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.storage.ingest import Acknowledgement
from kestrel.errors import InputError, NotFoundError
from kestrel.io import feeds
from kestrel.io.source import Reading

EMPTY_FEED = "the input has no rows, so no batch was added"
Paths = Sequence[str | os.PathLike[str]]


def ingest_feed(
    add: Callable[[Paths, str], Acknowledgement],
    paths: Paths,
    reading: Reading,
    keep: Sequence[str],
    rejects: feeds.Rejects | None,
) -> Acknowledgement | None:
    """Calls `add` with the feed, or with `rejects`, with its good rows, and with its stamp.

    Returns None if the feed has no rows at all.
    """
    # It is taken before the files are listed for reading, so one that arrives meanwhile counts as a change.
    stamp = _stamp(paths, reading, keep)
    try:
        if not rejects:
            return add(paths, stamp)
        from kestrel.io.rejects import sifted

        with sifted(paths, reading, keep, rejects) as good:
            return add(good, stamp)
    except (InputError, NotFoundError):
        if feeds.is_empty(paths):
            return None
        raise


def _stamp(paths: Paths, reading: Reading, keep: Sequence[str]) -> str:
    return feeds.stamp(paths, [reading.id_column, reading.vector_column, reading.metric, *keep])


def unchanged_batch(
    etcd: Etcd, dataset: str, name: str | None, paths: Paths, reading: Reading, keep: Sequence[str]
) -> Batch | None:
    """The batch of this name, if it was read from these very files, and is short of no copy that an ingest could make."""
    if name is None:
        raise InputError("--if-changed compares a feed with its batch; name that with --batch")
    batch = next((batch for batch in datasets.batches_so_far(etcd, dataset)[0] if batch.name == name), None)
    if not batch or not batch.feed_stamp or batch.feed_stamp != _stamp(paths, reading, keep):
        return None
    members = membership.members(etcd)
    holders = (membership.present(file.nodes, members) for file in catalog.locate(etcd, batch.folder))
    return batch if all(map(Redundancy.of(members.values()).is_met, holders)) else None
