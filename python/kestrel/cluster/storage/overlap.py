"""Finds an input's rows in a batch that has them under other numbers. Only digests are compared."""

import itertools
from functools import cached_property

from kestrel.cluster.catalog.admission import IN_PART
from kestrel.cluster.catalog.manifest import Batch, row_mark
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import ENGINE_ID_TYPE
from kestrel.io import kept_files
from kestrel.io.source import Source

#: A batch's record has the marks of so many of its files, the largest. Every ingest reads all records.
_PARTS_MAX = 16
#: An earlier release recorded no first row, so each size among its batches costs a read. So many are tried.
_BLIND_SIZES_MAX = 256
_THREADS = 4


class Rows:
    """The digests of one input. Each is worked out when it is first needed."""

    def __init__(self, source: Source, kept: kept_files.KeptFiles) -> None:
        self._source, self._points, self._kept = source, source.points, kept
        self._lacks_ids = source.is_numbered and not kept.key
        self._blind_sizes: set[int] = set()
        self._under_key: dict[str, str] = {}
        self._of_range: dict[tuple[int, int], int] = {}

    @property
    def keyed_digest(self) -> str:
        """See `Batch`."""
        return self._digest_under(self._kept.key) if self._source.is_numbered or self._kept.key else ""

    @property
    def parts(self) -> tuple[str, ...]:
        """See `Batch`."""
        return tuple(self._file_marks)[:_PARTS_MAX] if self._lacks_ids and len(self._files) > 1 else ()

    @cached_property
    def first_row(self) -> str:
        """See `Batch`."""
        return row_mark(self._digest_of([(0, 1)])) if self._lacks_ids else ""

    def overlap(self, batch: Batch) -> str | None:
        """Does `Candidate.overlap`."""
        if self._lacks_ids and batch.lacks_ids:
            shares_a_file = not self._file_marks.keys().isdisjoint(batch.row_marks)
            return IN_PART if shares_a_file or self._begins_with(batch) else None
        if batch.points != self._points.rows:
            return None
        if self.keyed_digest:
            return "with another --id-column" if self._has_rows_of(batch, batch.key or "") else None
        # Rows' numbers have always had the engine's type, so a batch of any other came with its own ids.
        if batch.lacks_ids or (batch.id_type == ENGINE_ID_TYPE and self._was_numbered):
            is_same = self._has_rows_of(batch, "") or batch.digest == self._numbered_digest
            return "without their ids" if is_same else None
        return None

    def _begins_with(self, batch: Batch) -> bool:
        """Whether the input is the batch with rows appended."""
        if batch.points >= self._points.rows:
            return False
        if not batch.first_row and len(self._blind_sizes) < _BLIND_SIZES_MAX:
            self._blind_sizes.add(batch.points)
        may_begin = batch.first_row == self.first_row or batch.points in self._blind_sizes
        return may_begin and self._digest_of([(0, batch.points)]) == batch.keyed_digest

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
        return dict.fromkeys(row_mark(self._digest_of([rows])) for rows in self._files)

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
