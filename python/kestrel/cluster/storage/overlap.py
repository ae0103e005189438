"""Finds an input's rows in a batch that has them under other numbers. Only digests are compared."""

import itertools
from functools import cached_property, lru_cache
from typing import TYPE_CHECKING

from kestrel.cluster.catalog.admission import IN_PART
from kestrel.cluster.catalog.manifest import Batch, row_mark
from kestrel.cluster.catalog.row_runs import FEW_ROWS, lies_within, mark_of, row_hashes, scratch_array
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import ENGINE_ID_TYPE
from kestrel.io import kept_files
from kestrel.io.source import Source

if TYPE_CHECKING:
    import numpy as np

    from kestrel.cluster.catalog.row_sample import HashedRows

#: A batch's record has the marks of so many of its files, the largest. Every ingest reads all records.
_PARTS_MAX = 256
#: An earlier release did not record the files, so this many sets of the input's files are tried.
_SUBSETS_MAX = 1 << 17
_THREADS = 4


class Rows:
    """The digests of one input. Each is worked out when it is first needed."""

    def __init__(self, source: Source, kept: kept_files.KeptFiles) -> None:
        self._source, self._points, self._kept = source, source.points, kept
        self._lacks_ids = source.is_numbered and not kept.key
        self._row_hashes = lru_cache(2)(row_hashes)
        self._under_key: dict[str, str] = {}
        self._of_range: dict[tuple[int, int], int] = {}

    @property
    def keyed_digest(self) -> str:
        """See `Batch`."""
        return self._digest_under(self._kept.key) if self._source.is_numbered or self._kept.key else ""

    @property
    def parts(self) -> tuple[str, ...]:
        """See `Batch`."""
        if not self._lacks_ids:
            return ()
        marks = dict.fromkeys([mark_of(self, 0, self._points.rows), *self._file_marks])
        return tuple(mark for mark in marks if mark != row_mark(self.keyed_digest))[:_PARTS_MAX]

    @cached_property
    def first_row(self) -> str:
        """See `Batch`."""
        return mark_of(self, 0, 1) if self._lacks_ids else ""

    @cached_property
    def first_rows(self) -> str:
        """See `Batch`."""
        return mark_of(self, 0, min(self._points.rows, FEW_ROWS)) if self._lacks_ids else ""

    @cached_property
    def last_row(self) -> str:
        """See `Batch`."""
        return mark_of(self, self._points.rows - 1, self._points.rows) if self._lacks_ids else ""

    @property
    def sample(self) -> str:
        """See `Batch`."""
        return self._hashed.sample(self) if self._lacks_ids else ""

    def overlap(self, batch: Batch) -> str | None:
        """Does `Candidate.overlap`."""
        if self._lacks_ids and batch.lacks_ids:
            shares_a_file = not self._file_marks.keys().isdisjoint(batch.row_marks)
            is_found = (
                shares_a_file or self._has_grown_from(batch) or self._hashed.have_most_of(batch.sample, self)
            )
            return IN_PART if is_found else None
        if batch.points != self._points.rows:
            return None
        if self.keyed_digest:
            return "with another --id-column" if self._has_rows_of(batch, batch.key or "") else None
        # Rows' numbers have always had the engine's type, so a batch of any other came with its own ids.
        if batch.lacks_ids or (batch.id_type == ENGINE_ID_TYPE and self._was_numbered):
            is_same = self._has_rows_of(batch, "") or batch.digest == self._numbered_digest
            return "without their ids" if is_same else None
        return None

    def _has_grown_from(self, batch: Batch) -> bool:
        """Whether the input is the batch with rows added before or after it, or an earlier release's with files added."""
        if batch.points >= self._points.rows:
            return False
        return lies_within(batch, self._hashed.sums, self) or (
            not batch.first_row and int(batch.keyed_digest, 16) in self._of_fewer_files
        )

    @cached_property
    def _hashed(self) -> "HashedRows":
        """Its sums are the low half of the digest of the first n vectors. Two of them differ by that of the rows between."""
        import numpy as np

        from kestrel.cluster.catalog.row_sample import HashedRows

        rows, step = self._points.rows, self._points.shard_rows // _THREADS
        sums = scratch_array(rows + 1)
        starts = range(0, rows, step)
        runs = in_parallel(lambda at: self._points.hash_vectors(at, min(at + step, rows)), starts, _THREADS)
        for at, hashes in zip(starts, runs, strict=True):
            sums[at + 1 : at + 1 + step] = np.frombuffer(hashes, np.uint64).cumsum() + sums[at]
        return HashedRows(sums)

    @cached_property
    def _of_fewer_files(self) -> set[int]:
        """The digests that the input would have without one of its files, without two, and so on."""
        digests = [int(self._digest_of([rows]), 16) for rows in self._files]
        late = (some for count in range(1, len(digests)) for some in itertools.combinations(digests, count))
        whole = sum(digests)
        return {(whole - sum(some)) % 2**128 for some in itertools.islice(late, _SUBSETS_MAX)}

    def digest(self, start: int, stop: int) -> str:
        """See `Runs`."""
        return self._digest_of(self._files if stop - start == self._points.rows else [(start, stop)])

    def kept_hashes(self, start: int, stop: int) -> "np.ndarray":
        """See `Runs`."""
        import numpy as np

        pieces, first = [np.zeros(0, np.uint64)], 0
        for path, rows in self._kept.files:
            if start < first + rows and first < stop:
                pieces.append(self._row_hashes(path)[max(0, start - first) : stop - first])
            first += rows
        return np.concatenate(pieces)

    def _has_rows_of(self, batch: Batch, key: str) -> bool:
        return bool(batch.keyed_digest) and batch.keyed_digest == self._digest_under(key)

    @cached_property
    def _was_numbered(self) -> bool:
        return self._source.was_numbered()

    @cached_property
    def _numbered_digest(self) -> str:
        return kept_files.numbered_digest(self._points, self._source.first_id)

    @cached_property
    def _files(self) -> list[tuple[int, int]]:
        """Where each file's rows start and stop, the largest first."""
        starts = [(first_id - self._source.first_id) % 2**64 for _, first_id in self._points.files()]
        return sorted(itertools.pairwise([*starts, self._points.rows]), key=lambda rows: rows[0] - rows[1])

    @cached_property
    def _file_marks(self) -> dict[str, None]:
        marks = {
            rows: mark_of(self, *rows) for rows in sorted(self._files)
        }  # Each kept file is then read once.
        return dict.fromkeys(marks[rows] for rows in self._files)

    def _digest_under(self, key: str) -> str:
        """The `keyed_digest` that the rows would have with that key, or with none."""
        if key not in self._under_key:
            keyed = key and kept_files.keyed_digest(self._points, self._kept._replace(key=key))
            self._under_key[key] = keyed or self._digest_of(self._files)
        return self._under_key[key]

    def _digest_of(self, ranges: list[tuple[int, int]]) -> str:
        """A digest of the vectors in these ranges of rows, whatever their order. It is a sum, so runs are reused."""
        import numpy as np

        def of_run(run: tuple[int, int]) -> int:
            return self._points.digest_under(run[0], np.zeros(run[1] - run[0], np.uint64))

        step = self._points.shard_rows // _THREADS
        runs = [(at, min(at + step, stop)) for start, stop in ranges for at in range(start, stop, step)]
        if unread := [run for run in runs if run not in self._of_range]:
            self._of_range.update(zip(unread, in_parallel(of_run, unread, _THREADS), strict=True))
        return f"{sum(self._of_range[run] for run in runs) % 2**128:032x}"
