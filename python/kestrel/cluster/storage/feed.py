"""An ingest of files, which may be empty or hold a few bad rows."""

import contextlib
import os
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple, TypeVar

from kestrel.cluster.catalog import datasets, keys, summary
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.config import Config
from kestrel.cluster.copy_check import Verdict, check_folder
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.restore.removals import was_removed
from kestrel.cluster.storage.ingest import Acknowledgement, vouch
from kestrel.errors import ConflictError, InputError, NotFoundError
from kestrel.io import columns, feeds
from kestrel.io.lake import conversion, copies
from kestrel.io.source import Reading, Source, open_files

EMPTY_FEED = "the input has no rows, so no batch was added"
Added = TypeVar("Added")
Paths = Sequence[str | os.PathLike[str]]


class Feed(NamedTuple):
    """Some files, every option that bears on how they are read, and the batch that they are to be."""

    dataset: str
    name: str | None
    paths: Paths
    reading: Reading
    keep: Sequence[str]
    rejects: feeds.Rejects | None
    first_id: int | None = None
    model: str | None = None

    @contextlib.contextmanager
    def opened(self, paths: Paths, keep: Sequence[str]) -> Iterator[Source]:
        """Opens what `ingest_feed` passes to `add`."""
        reading = self.reading
        with copies.of_inputs(paths, reading[:2], keep) as local_paths:
            if len(local_paths) > len(paths) and reading.trusted_order == "list":  # A glob has been listed.
                reading = reading._replace(trusted_order="none")
            yield open_files(local_paths, reading, keep, self.first_id or 0)

    def stamp(self) -> str:
        """See `feeds.stamp`."""
        # A command and a Python list trust different orders by default, but read the same rows.
        options = self.reading._asdict() | {"trusted_order": self.reading.trusted_order == "any"}
        rejects_max = self.rejects and str(self.rejects.count_max)
        return feeds.stamp(self.paths, [options, list(self.keep), self.first_id or 0, rejects_max])


def ingest_feed(
    config: Config, etcd: Etcd, feed: Feed, add: Callable[[Paths, Sequence[str], str], Added]
) -> Added | None:
    """Calls `add` with the feed, or with `rejects`, with its good rows; with the columns to keep; and with its stamp.

    Returns None if the feed has no rows at all, and there is no batch of its name.
    """
    if not 0 <= (feed.first_id or 0) < 2**64:
        raise InputError(f"--first-id is {feed.first_id}; ids must be from 0 to 2^64 - 1")
    # It is taken before the files are listed for reading, so one that arrives meanwhile counts as a change.
    stamp = feed.stamp()
    # This comes first too, since a feed that is cleared while it is read was not empty.
    was_empty = feeds.is_empty(feed.paths)
    keep = _typed_keep(etcd, feed) if any(map(conversion.has_suffix, feed.paths)) else feed.keep
    try:
        if not feed.rejects:
            return add(feed.paths, keep, stamp)
        from kestrel.io.rejects import sifted

        with sifted(feed.paths, feed.reading, keep, feed.rejects) as good:
            return add(good, keep, stamp)
    except (InputError, NotFoundError):
        if not (was_empty and feeds.is_empty(feed.paths)):
            raise
    if feed.name and (batch := _namesake(etcd, feed.dataset, feed.name)):
        raise ConflictError(
            f"the input has no rows, but batch {batch.name} of dataset {feed.dataset} holds {batch.points:,} points; "
            f"if the feed was withdrawn, `kestrel drop {feed.dataset} {batch.name}`"
        )
    return None


def _typed_keep(etcd: Etcd, feed: Feed) -> list[str]:
    """The columns to keep, and any key, marked where the dataset holds them as text or as numbers."""
    datasets.check_name("dataset", feed.dataset)
    batches = summary.read(etcd, feed.dataset)[0].samples
    types = {name: kind for batch in batches for name, kind in batch.kept.items() if kind != "null"}
    has_text_keys = any(types.get(batch.key or "") == "string" for batch in batches)
    key = [columns.AsText(feed.reading.id_column)] if has_text_keys else []
    return columns.typed_as(feed.keep, types) + [name for name in key if name != columns.NO_IDS]


def unchanged_batch(config: Config, etcd: Etcd, feed: Feed) -> Acknowledgement | None:
    """The feed's batch, if it was read from these very files, and enough of its holders have just read it back."""
    if feed.name is None:
        raise InputError("--if-changed compares a feed with its batch; name that with --batch")
    batch = _namesake(etcd, feed.dataset, feed.name)
    if (
        not batch
        or batch.lacks_ids
        or batch.model not in ("", feed.model)
        or not batch.feed_stamp
        or batch.feed_stamp != feed.stamp()
        or was_removed(etcd, batch.folder)
    ):
        return None
    with contextlib.suppress(NotFoundError):  # It has just been dropped.
        if check_folder(config.store_client(), etcd, batch.folder).verdict is Verdict.YES:
            return vouch(etcd, feed.dataset, Acknowledgement(batch, is_new=False), feed.model)
    return None


def _namesake(etcd: Etcd, dataset: str, name: str) -> Batch | None:
    datasets.check_name("dataset", dataset)
    datasets.check_name("batch", name)
    entry = etcd.get(keys.batch(dataset, name))
    return Batch.decode(entry.value) if entry else None
