"""Looks for a key that two batches share. A job checks its ids, but rows with keys are numbered, each batch on its own."""

import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from kestrel.cluster.catalog import catalog
from kestrel.cluster.catalog.manifest import Batch, DurableFile, Snapshot, is_shard
from kestrel.cluster.context import Context
from kestrel.cluster.errors import Outage
from kestrel.cluster.storage.reading import BATCH_REMEDY, SealedFolder
from kestrel.core.parallel import in_parallel
from kestrel.errors import JobFailedError, UnavailableError
from kestrel.io.kept_files import first_row_number

if TYPE_CHECKING:
    import numpy as np
    import pyarrow as pa

    from kestrel.cluster.jobs.shared_numbers import Shared
    from kestrel.io.keys import Repeat

Answer = TypeVar("Answer")
Place = tuple[Batch, SealedFolder, DurableFile]

_FILES_AT_ONCE = 4
#: Different keys share a hash about once in thirty jobs of a billion points, so among this many there is a true repeat.
_SUSPECTS_MAX = 1 << 16
#: How the records' names of the types that a key may have begin.
_KEY_TYPES = ("string", "binary", "fixed_size_binary", "extension<arrow.uuid>")


class TurnEnded(Exception):
    """The job is no longer this coordinator's, so the search was given up."""


class RepeatedKey(JobFailedError):
    """Two rows have one key."""


def refuse_repeated_keys(context: Context, snapshot: Snapshot, is_over: Callable[[], bool]) -> None:
    """Raises `JobFailedError` if a key repeats, or cannot be read, and `TurnEnded` once `is_over`."""
    search = BatchReader(context, snapshot, is_over)
    keyed = [batch for batch in with_common_key(snapshot.batches) if batch.key]
    # An earlier release did not record a batch's key. Proof is costly, so it is sought only if that column repeats.
    possible = [batch for batch in snapshot.batches if batch.key is None and search.may_have_key(batch)]
    repeat = search.find_repeat(keyed + possible)
    if repeat and possible:
        named = [batch for batch in possible if _owner(batch) in (repeat.first, repeat.second)]
        if not all(map(search.has_key, named)):
            repeat = search.find_repeat(keyed)
    if repeat:
        from kestrel.io.keys import REMEDY

        raise RepeatedKey(
            f"{repeat} of dataset {snapshot.dataset}: mend the feed of {repeat.second}, then `kestrel drop` that batch, "
            f"ingest it again, and run under a new job id; {REMEDY}"
        )


def with_common_key(batches: Sequence[Batch]) -> list[Batch]:
    """Has a batch that only keeps its dataset's key count as keyed by it. Earlier releases admitted such batches."""
    if not (key := next((batch.key for batch in batches if batch.key), None)):
        return list(batches)
    return [
        replace(batch, key=key, kept_order=(key,)) if batch.key == "" and batch.kept[key] != "null" else batch
        for batch in batches
    ]


def _owner(batch: Batch) -> str:
    return f"batch {batch.name}"


class BatchReader:
    """Reads the batches of one snapshot, for as long as the job is this coordinator's."""

    def __init__(self, context: Context, snapshot: Snapshot, is_over: Callable[[], bool]):
        self._context, self._batches, self._is_over = context, snapshot.batches, is_over
        self.dataset = snapshot.dataset
        #: For every call to the stores, so that each avoids the nodes that an earlier one found silent.
        self.client = context.config.store_client()

    def is_keyed(self, batch: Batch) -> bool:
        """Whether its first kept column stands in for ids."""
        return bool(batch.key) or (batch.key is None and self.may_have_key(batch) and self.has_key(batch))

    def may_have_key(self, batch: Batch) -> bool:
        """Whether its rows are numbered, and its first kept column has a key's type."""
        if not (batch.kept_order and batch.kept[batch.kept_order[0]].startswith(_KEY_TYPES)):
            return False
        import numpy as np

        folder = self.folder(batch)
        shard = next(filter(is_shard, folder.files))
        some_id = self.patiently(lambda: folder.read_ids(shard, np.zeros(1)))
        return int.from_bytes(some_id, "little") - first_row_number(batch.digest) in range(batch.points)

    def has_key(self, batch: Batch) -> bool:
        """Whether the digest of a batch with numbered rows covers more than its shards, which this reads."""
        import numpy as np

        from kestrel.io import inputs

        def digest(file: DurableFile) -> int:
            shard = self.table(batch, folder, file, ["id", "vector"])
            numbers = shard["id"].to_numpy() - np.uint64(first_row_number(batch.digest))
            return int(inputs.from_memory(shard, numbers).validate(), 16)

        folder = self.folder(batch)
        return sum(map(digest, filter(is_shard, folder.files))) % 2**128 != int(batch.digest, 16)

    def find_repeat(self, batches: list[Batch]) -> "Repeat | None":
        """Looks among the first kept columns of these batches."""
        # `ingest` has looked within each batch whose key it recorded.
        if len(batches) < 2 and all(batch.key for batch in batches):
            return None
        from kestrel.io import keys

        def keys_in(place: Place) -> list[tuple[str, "pa.Array"]]:
            table = self.table(*place, [place[0].kept_order[0]])
            return [(_owner(place[0]), chunk) for chunk in table.column(0).chunks]

        def read() -> Iterator[tuple[str, "pa.Array"]]:
            return (run for runs in in_parallel(keys_in, places, _FILES_AT_ONCE) for run in runs)

        places, column = self.places(batches, in_shards=False)
        if column is not None:
            numbers = self.shared(places, column, _SUSPECTS_MAX).numbers
            places = [places[at] for at in self.holding(places, column, numbers)]
        return self.with_scratch(
            lambda folder: keys.find_repeat(read, sum(place[2].rows for place in places), folder)
        )

    def places(self, batches: Sequence[Batch], *, in_shards: bool) -> tuple[list[Place], object | None]:
        """The files that hold these batches' ids, or else their keys, and that column as a scan names it.

        There is no such column if the stores cannot hash the keys, as when they are decimals.
        """
        from kestrel.cluster.storage.scans import key

        folders = ((batch, self.folder(batch)) for batch in batches)
        places = [(*pair, file) for pair in folders for file in pair[1].files if is_shard(file) == in_shards]
        name, *others = {"id"} if in_shards else {batch.kept_order[0] for batch in batches}
        can_scan = in_shards or (
            not others and all(batch.kept[name].startswith(_KEY_TYPES) for batch in batches)
        )
        return places, key(name, is_hashed=not in_shards) if can_scan else None

    def shared(
        self, places: list[Place], column: object, most: int, share: tuple[int, int] = (0, 1)
    ) -> "Shared":
        """Does `shared_numbers` for these files."""
        from kestrel.cluster.jobs.shared_numbers import shared_numbers
        from kestrel.cluster.storage.scans import Held

        def search() -> "Shared":
            files, rows = [Held.of(*place[1:]) for place in places], sum(place[2].rows for place in places)
            return shared_numbers(
                self._context, self.client, files, rows, column, most, self._go_on, share=share
            )

        return self.patiently(search)

    def holding(self, places: list[Place], column: object, numbers: "np.ndarray") -> list[int]:
        """The indices of the files that have any of these numbers, ascending."""
        from kestrel.cluster.storage.scans import Held, packed, scan

        def search() -> list[int]:
            files, question = [Held.of(*place[1:]) for place in places], {"find": [column, packed(numbers)]}
            return sorted(at for at, (rows,) in scan(self.client, files, question.copy) if len(rows))

        return self.patiently(search) if len(numbers) else []

    def _go_on(self) -> None:
        if self._is_over():
            raise TurnEnded

    def with_scratch(self, search: Callable[[Path], Answer]) -> Answer:
        """Gives `search` a folder with room for 8 bytes a point."""
        from kestrel.io import keys

        # The temporary folder may be small, or in memory. But one full disk must not get every job refused.
        folders = [Path(self._context.node.dir), Path(tempfile.gettempdir())]
        for folder in folders:
            try:
                return search(folder)
            except keys.ScratchError as error:
                reason = error
        raise Outage(
            f"the keys of dataset {self.dataset} cannot be checked for repeats: {reason}; "
            f"free 8 bytes for each point in {folders[0]} on {self._context.node.name}, and run the job again"
        )

    def folder(self, batch: Batch) -> SealedFolder:
        """The batch's files."""
        return self._folders[batch.name]

    @cached_property
    def _folders(self) -> dict[str, SealedFolder]:
        def words(batch: Batch) -> tuple[str, str, str]:
            return batch.folder, f"{_owner(batch)} of dataset {self.dataset}", BATCH_REMEDY

        etcd = self._context.etcd
        first = SealedFolder(self._context.config, etcd, *words(self._batches[0]), self.client)
        located = catalog.locate_batches(etcd, self.dataset, [batch.folder for batch in self._batches])
        return {
            batch.name: first.sibling(*words(batch), located.get(batch.folder)) for batch in self._batches
        }

    def ids(self, batch: Batch, file: DurableFile) -> "np.ndarray":
        """The id of each row of one of the batch's files."""
        import numpy as np

        folder = self.folder(batch)
        if not is_shard(file):
            return self.table(batch, folder, file, ["id"])["id"].to_numpy()
        return np.frombuffer(self.patiently(lambda: folder.read_ids(file, np.arange(file.rows))), np.uint64)

    def table(self, batch: Batch, folder: SealedFolder, file: DurableFile, names: list[str]) -> "pa.Table":
        """These columns of one of the batch's files."""
        import pyarrow as pa
        import pyarrow.parquet as pq

        data = self.patiently(lambda: folder.fetch(file))
        return pq.ParquetFile(pa.BufferReader(data)).read(names, use_threads=False)

    def patiently(self, read: Callable[[], Answer]) -> Answer:
        """Tries `read` again for as long as a job may stall."""
        deadline = time.monotonic() + self._context.config.settings.stall_seconds
        while not self._is_over():
            try:
                return read()
            except UnavailableError as error:
                if time.monotonic() > deadline:
                    raise Outage(f"dataset {self.dataset} cannot be checked for repeats: {error}") from None
        raise TurnEnded
