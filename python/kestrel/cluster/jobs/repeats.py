"""Finds every row whose id or key an earlier batch has, however many they are. `job_input` leaves them out."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache, partial
from pathlib import Path

import numpy as np
import pyarrow as pa

from kestrel.cluster.catalog.manifest import Batch, DurableFile, Snapshot, is_shard
from kestrel.cluster.context import Context
from kestrel.cluster.jobs.repeated_keys import BatchReader, Place, with_common_key
from kestrel.cluster.jobs.row_numbers import refuse_distinct_points
from kestrel.cluster.storage.left_out import Omission
from kestrel.cluster.storage.scans import NUMBERS_MAX
from kestrel.core.parallel import in_parallel
from kestrel.core.text import texts
from kestrel.errors import JobFailedError
from kestrel.io import keys
from kestrel.results.first_rows import FirstRows, numbers_of
from kestrel.results.id_set import IdSet

#: An error names up to this many.
_NAMED_MAX = 1000
_FILES_AT_ONCE = 4
#: One pass looks for one id or key for so many bytes of the node's memory, and so takes about a sixth of it.
_MEMORY_BYTES_PER_SUSPECT = 256


class Repeats:
    """The repeats in one snapshot. Making one has the nodes go through every id or key.

    Every method raises `TurnEnded` once `is_over`.
    """

    def __init__(self, context: Context, snapshot: Snapshot, is_over: Callable[[], bool]) -> None:
        self.reader = BatchReader(context, snapshot, is_over)
        self._suspects_max = context.node.memory // _MEMORY_BYTES_PER_SUSPECT
        #: By batch and then by file, for shards and kept columns alike.
        self.omissions: dict[str, dict[str, Omission]] = defaultdict(dict)
        #: How many ids and keys repeat, and the first of them as an error shows them.
        self._count = 0
        self._named: list[str] = []
        keyed = list(filter(self.reader.is_keyed, with_common_key(snapshot.batches)))
        names = {batch.name for batch in keyed}
        plain = [batch for batch in snapshot.batches if batch.key == "" or batch.name not in names]
        self._shards_with_repeats = self._search(plain, in_shards=True)
        self._search(keyed, in_shards=False)
        self._batches, self._has_numbered_keys = snapshot.batches, any(each.has_row_numbers for each in keyed)

    def listed(self) -> str:
        """What follows an error that names one of them."""
        shown = ", ".join(self._named) + ", ..." * (self._count > len(self._named))
        return f"; or count each repeat once, with --on-repeat first ({self._count:,} in all: {shown})"

    def check_row_numbers(self) -> None:
        """Raises `JobFailedError` if some are other points, which have only the number of their row in common."""
        refuse_distinct_points(self.reader, self._shards_with_repeats, self.mask)
        if self._has_numbered_keys:  # Earlier releases took a first id beside a key.
            before = {name: dict(files) for name, files in self.omissions.items()}
            self._search(self._batches, in_shards=True)
            for name in (name for name, files in self.omissions.items() if files != before.get(name)):
                raise JobFailedError(
                    f"batch {name} has an id that an older batch has under another key: "
                    f"`kestrel drop {self.reader.dataset} {name}`, ingest it again without --first-id, "
                    "and run under a new job id"
                )

    def _search(self, batches: Sequence[Batch], *, in_shards: bool) -> list[Place]:
        """Marks the repeats. Returns the files in which the stores found one, or the row that it repeats."""

        def search_here(scratch: Path) -> None:
            columns = in_parallel(self._names, places, _FILES_AT_ONCE)
            numbers = (numbers_of(names.drop_null()) for names in columns)
            runs = keys.repeated_numbers(numbers, sum(batch.points for batch in batches), scratch)
            found = itertools.chain.from_iterable(runs)
            while len(suspects := np.fromiter(itertools.islice(found, self._suspects_max), np.uint64)):
                self._mark(places, suspects)

        # `ingest` has looked within each batch.
        if len(batches) < 2:
            return []
        places, column = self.reader.places(batches, in_shards=in_shards)
        names: set[tuple[str, str]] = set()
        if column is None:
            self.reader.with_scratch(search_here)
        else:
            names.update(
                (batch.name, file.name) for batch, _, file in self._search_share(places, column, 0, 1)
            )
        affected = [batch for batch in batches if batch.name in self.omissions]
        list(in_parallel(partial(self._carry_over, from_shards=in_shards), affected, _FILES_AT_ONCE))
        return [place for place in places if (place[0].name, place[2].name) in names]

    def _search_share(self, places: list[Place], column: object, share: int, shares: int) -> Iterator[Place]:
        """Marks the repeats among one share of all numbers, and yields their files. It cuts up a share with too many."""
        shared = self.reader.shared(places, column, self._suspects_max, (share, shares))
        if (parts := shared.parts_needed) > 1:
            del shared
            for part in range(parts):
                yield from self._search_share(places, column, share * parts + part, shares * parts)
        elif len(shared.numbers):
            self._mark(
                holding := self._holding(places, column, shared.numbers, shared.counts), shared.numbers
            )
            yield from holding

    def _holding(
        self, places: list[Place], column: object, numbers: np.ndarray, unfound: np.ndarray
    ) -> list[Place]:
        """The files that have any of these ascending numbers, of which `unfound` counts the rows.

        A request has room for only some. So it asks for a sample, reads the files that have those, and goes on with the
        numbers that still lack a row.
        """
        suspects, found = IdSet(numbers), set[int]()
        while len(wanted := numbers[unfound > 0]):
            step = -(-len(wanted) // NUMBERS_MAX)
            new = set(self.reader.holding(places, column, wanted[::step])) - found
            found |= new
            if step == 1:
                break
            assert new, "the stores counted a row that none of them has"
            for names in in_parallel(self._names, [places[at] for at in new], _FILES_AT_ONCE):
                np.subtract.at(unfound, suspects.find(numbers_of(names.drop_null()))[1], np.uint64(1))
        return [places[at] for at in sorted(found)]

    def _mark(self, places: list[Place], suspects: np.ndarray) -> None:
        """Goes through these files, which are oldest first."""
        first_rows = FirstRows(suspects)
        for (batch, _, file), names in zip(
            places, in_parallel(self._names, places, _FILES_AT_ONCE), strict=True
        ):
            # A row may have both an id and a key. Once it is left out for one, it has no claim to the other.
            is_left_out = self.mask(batch.name, file)
            staying = np.flatnonzero(~is_left_out)
            rows, seconds = first_rows.repeats(names := names.take(staying))
            is_left_out[staying[rows]] = True
            self._note(batch, file, is_left_out)
            self._count += len(seconds)
            shown = texts(names.take(seconds[: _NAMED_MAX - len(self._named)]))
            self._named += shown if is_shard(file) else map(repr, shown)

    def _carry_over(self, batch: Batch, *, from_shards: bool) -> None:
        """Marks the same rows in the batch's other kind of file.

        Each file has a run of the batch's rows, but a shard has them in an order of its own, so the ids decide.
        """

        def runs(in_shards: bool) -> Iterator[tuple[DurableFile, int, int]]:
            files = sorted(file for file in folder.files if is_shard(file) == in_shards)
            for file, stop in zip(files, itertools.accumulate(file.rows for file in files), strict=True):
                yield file, stop - file.rows, stop

        @lru_cache(1)
        def ids_left_out(file: DurableFile) -> np.ndarray:
            return np.compress(self.mask(batch.name, file), self.reader.ids(batch, file))

        folder, marked = self.reader.folder(batch), self.omissions[batch.name]
        sources = [run for run in runs(from_shards) if run[0].name in marked]
        for file, start, stop in runs(not from_shards):
            if unwanted := [
                ids_left_out(each) for each, first, end in sources if first < stop and start < end
            ]:
                self._note(batch, file, np.isin(self.reader.ids(batch, file), np.concatenate(unwanted)))
        counts = {
            sum(marked[f.name].rows for f, *_ in runs(kind) if f.name in marked) for kind in (True, False)
        }
        assert not batch.kept or len(counts) == 1, f"the files of {batch.folder} have different rows"

    def mask(self, batch: str, file: DurableFile) -> np.ndarray:
        """Whether each row of one of a batch's files is a repeat."""
        omission = self.omissions.get(batch, {}).get(file.name)
        return omission.mask()[: file.rows] if omission else np.zeros(file.rows, bool)

    def _note(self, batch: Batch, file: DurableFile, is_left_out: np.ndarray) -> None:
        if is_left_out.any():
            self.omissions[batch.name][file.name] = Omission.of_mask(is_left_out)

    def _names(self, place: Place) -> pa.Array:
        """The ids in a shard, or the keys in a file of kept columns."""
        batch, _, file = place
        if is_shard(file):
            return pa.array(self.reader.ids(batch, file).astype(batch.id_type))
        return keys.plain(self.reader.table(*place, [batch.kept_order[0]]).column(0).combine_chunks())
