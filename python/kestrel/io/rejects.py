"""`ingest --reject-to`: sets a feed's few bad rows aside, so that the rest can be taken."""

import contextlib
import csv
import io
import os
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from kestrel.core.files import write_for_user
from kestrel.core.options import whole_number
from kestrel.core.parallel import in_parallel
from kestrel.core.scratch_folder import ScratchFolder
from kestrel.core.text import as_cell, texts
from kestrel.core.units import format_count
from kestrel.errors import ConflictError, InputError
from kestrel.io import keys
from kestrel.io.columns import UNROUNDED
from kestrel.io.feeds import Rejects
from kestrel.io.kept import is_key
from kestrel.io.lake import copies, listing, store
from kestrel.io.lake.conversion import ConvertedFile, vector_column_of
from kestrel.io.lake.pinning import ParquetRows, PinnedFile
from kestrel.io.source import Reading
from kestrel.io.vectors import as_lists

#: What may be wrong with a row. Its place here is its code.
_FAULTS = (
    "",
    "its id is null",
    "its vector is missing, or holds a value that is null or not finite",
    "its vector is zero",
    "its vector has another dimension than most",
    "an earlier row has its id",
)
_GOOD, _NULL_ID, _NOT_FINITE, _ZERO, _OTHER_DIM, _REPEATED = range(len(_FAULTS))


class _File:
    """One Parquet file of the feed, with a verdict on each row."""

    def __init__(self, path: str, reading: Reading, keep: Sequence[str]) -> None:
        if not (found := store.head(path)):
            raise InputError(f"{path}: no such file or folder; check the path")
        self.path, self.found, self._pinned = path, found, PinnedFile(found)
        rows = None if listing.matrix_suffix(found) else ParquetRows(self._pinned)
        self.ids: list[pa.Array] = []
        self.names = own = [reading.id_column, *reading.vector_column.split(",")]
        count = rows.rows if rows else 0
        self.faults, self.dims, start = np.zeros(count, np.uint8), np.zeros(count, np.int32), 0
        if rows:
            rows.refuse_joined()
        if rows and not count:
            return
        if rows is None or not rows.has_ids(reading.id_column, own):
            raise InputError(
                f"{path} has no column of ids, so leaving a row out would renumber the rest; add one, or drop --reject-to"
            )
        rows.require(own[1:], "vector", own)
        rows.require_kept(list(keep))
        # The good rows are written under the names that were asked for, so their unrounded values must be too.
        asked = [*own, *keep]
        unrounded = [name + UNROUNDED for name in asked if rows.spelling(name) + UNROUNDED in rows.types]
        self.names = list(dict.fromkeys([*asked, *unrounded]))
        for batch in rows.batches(own, 0, count):
            some = slice(start, start := start + len(batch))
            try:
                self.faults[some], self.dims[some] = _judge(batch, reading.metric)
            except pa.ArrowException:
                raise InputError(
                    f"{path}: {reading.vector_column} holds neither numbers nor lists of them"
                ) from None
            self.ids.append(batch[0])

    def split(self, good: str) -> list[list[object]]:
        """Writes the good rows to a new file, and returns the others as they are listed."""
        bad, start, writer = [], 0, None
        with contextlib.ExitStack() as stack:
            for batch in ParquetRows(self._pinned).batches(self.names, 0, len(self.faults)):
                places = np.flatnonzero(self.faults[start : (start := start + len(batch))]).tolist()
                writer = writer or stack.enter_context(
                    pq.ParquetWriter(good, batch.schema, compression="none", use_dictionary=False)
                )
                # Slices work for every type, which a filter does not.
                runs = zip([0, *(place + 1 for place in places)], [*places, len(batch)], strict=True)
                writer.write_table(pa.Table.from_batches([batch[first:stop] for first, stop in runs]))
                bad += [batch.slice(place, 1) for place in places]
        cells = zip(*map(texts, pa.Table.from_batches(bad, batch.schema).columns), strict=True)
        rows, name = np.flatnonzero(self.faults), copies.naming_originals(self.path)
        return [[name, row, _FAULTS[self.faults[row]], *own] for row, own in zip(rows, cells, strict=True)]


def _judge(batch: pa.RecordBatch, metric: str) -> tuple[np.ndarray, np.ndarray]:
    """The fault that each row has by itself, and its dimension. The first column has the ids."""
    ids, *columns = batch.columns
    dims, is_unfit, has_length = (
        np.zeros(len(batch), np.int32),
        np.zeros(len(batch), bool),
        np.zeros(len(batch), bool),
    )
    for column in map(as_lists, columns):
        is_list = pa.types.is_nested(column.type)
        lengths = pc.list_value_length(column).fill_null(0).to_numpy() if is_list else np.ones_like(dims)
        values = (
            (column.flatten() if is_list else column)
            .cast(pa.float32(), safe=False)
            .to_numpy(zero_copy_only=False)
        )
        is_unfit[np.searchsorted(lengths.cumsum(), np.flatnonzero(~np.isfinite(values)), "right")] = True
        if metric == "cosine":
            has_length[np.arange(len(batch)).repeat(lengths)[values != 0]] = True
        dims += lengths
    faults = np.where(
        is_unfit | (dims == 0), _NOT_FINITE, np.where(has_length | (metric != "cosine"), _GOOD, _ZERO)
    )
    faults[np.asarray(ids.is_null())] = _NULL_ID
    return faults, dims


def _judge_together(files: list[_File]) -> None:
    """Marks the rows that are bad only beside the others."""
    faults, dims = (np.concatenate([getattr(file, name) for file in files]) for name in ("faults", "dims"))
    faults[(faults == _GOOD) & (dims != np.bincount(dims[faults == _GOOD], minlength=1).argmax())] = (
        _OTHER_DIM
    )
    numbers = np.concatenate(
        [np.zeros(0, np.uint64), *(_as_numbers(ids) for file in files for ids in file.ids)]
    )
    rows = np.flatnonzero(faults == _GOOD)
    ordered = np.sort(numbers[rows])
    rows = rows[np.isin(numbers[rows], ordered[1:][ordered[1:] == ordered[:-1]])]
    # Different keys may share a hash, so the ids themselves decide.
    names = np.fromiter(_ids_at(files, rows), object)
    faults[np.delete(rows, np.unique(names, return_index=True)[1])] = _REPEATED
    for file, own in zip(
        files, np.split(faults, np.cumsum([len(file.faults) for file in files])), strict=False
    ):
        file.faults = own


def _ids_at(files: list[_File], rows: np.ndarray) -> Iterator[str]:
    """The ids of some ascending rows of the whole feed, as text."""
    start = 0
    for ids in (ids for file in files for ids in file.ids):
        first, stop = np.searchsorted(rows, [start, start + len(ids)])
        if first < stop:
            yield from texts((keys.as_bytes(ids) if is_key(ids.type) else ids).take(rows[first:stop] - start))
        start += len(ids)


def _as_numbers(ids: pa.Array) -> np.ndarray:
    if is_key(ids.type):
        return keys.hashes(ids)
    if not pa.types.is_integer(ids.type):
        raise InputError(f"the ids are {ids.type}; give integers, strings or UUIDs")
    return ids.fill_null(0).to_numpy().astype(np.uint64)


def _judged(paths: Sequence[str], reading: Reading, keep: Sequence[str]) -> list[_File]:
    reading = reading._replace(vector_column=vector_column_of(paths, reading.vector_column))
    files = list(in_parallel(lambda path: _File(path, reading, keep), paths, 4))
    _judge_together(files)
    return files


@contextlib.contextmanager
def as_ingested(
    paths: Sequence[str | os.PathLike[str]], reading: Reading, keep: Sequence[str], report: Mapping[str, Any]
) -> Iterator[tuple[list[str | os.PathLike[str]], int]]:
    """Yields the local input of a job without the bad rows that no batch can have had, and how many those are.

    A feed that has bad rows becomes a temporary folder. Each path is one feed, unless the job's `report` has a single
    batch, or has fewer batches than there are paths and no repeats between them, so that any repeat was a bad row.
    """
    batch_count = len(report["batches"])
    is_one = batch_count == 1 or (batch_count < len(paths) and not report.get("repeats"))
    good, count = list[str | os.PathLike[str]](), 0
    with ScratchFolder() as scratch:
        for number, feed in enumerate([paths] if is_one else ([path] for path in paths)):
            try:
                files = _judged(listing.local_files(feed), reading, keep)
            except InputError:  # `ingest --reject-to` refuses such a feed.
                files = []
            if not (bad := sum(int(np.count_nonzero(file.faults)) for file in files)):
                good += feed
                continue
            os.mkdir(folder := ConvertedFile(f"{scratch}/{number}").in_place_of(feed[0]))
            for at, file in enumerate(file for file in files if not file.faults.all()):
                file.split(f"{folder}/{at:09}.parquet")
            good.append(folder)
            count += bad
        yield good, count


@contextlib.contextmanager
def sifted(
    paths: Sequence[str | os.PathLike[str]], reading: Reading, keep: Sequence[str], rejects: Rejects
) -> Iterator[Sequence[str | os.PathLike[str]]]:
    """Yields local paths that hold the good rows of `paths`, and lists the others in the file of rejects.

    Only the files that have a bad row are copied. Raises `InputError` if there are too many, or no good ones.
    """
    if (count_max := whole_number("max rejects", rejects.count_max)) < 0:
        raise InputError(f"max rejects is {count_max}: give 0 or more")
    if any(Path(rejects.path).resolve().is_relative_to(Path(path).resolve()) for path in paths):
        raise InputError(f"{rejects.path} would be part of the input; put the rejects elsewhere")
    with (
        copies.of_inputs(paths, reading[:2], keep) as local,
        ScratchFolder() as folder,
    ):
        names = listing.local_files(local)
        files = _judged(names, reading, keep)
        spoilt = {
            file: ConvertedFile(f"{folder}/{number}.parquet")
            for number, file in enumerate(files)
            if file.faults.any()
        }
        count, total = (
            sum(int(np.count_nonzero(file.faults)) for file in spoilt),
            sum(len(file.faults) for file in files),
        )
        if count > count_max or count == total > 0:
            row = np.flatnonzero((first := next(iter(spoilt))).faults)[0]
            limit = f"and --max-rejects is {count_max}" if count > count_max else "which is all"
            raise InputError(
                f"{count:,} of {total:,} rows are bad, {limit}; the first is row {row} of {first.path}: {_FAULTS[first.faults[row]]}"
            )
        listed = [
            row for rows in in_parallel(lambda file: file.split(spoilt[file]), spoilt, 4) for row in rows
        ]

        def require_unchanged() -> None:
            if listing.local_files(local) != names or any(
                store.head(file.path) != file.found for file in files
            ):
                raise InputError(
                    "the input was changed while it was read; start again once nothing writes to it"
                )
            for file in spoilt:
                if isinstance(file.path, ConvertedFile):
                    file.path.require_unchanged()

        require_unchanged()
        for file, good in spoilt.items():
            good.in_place_of(file.path, require_unchanged)
        header = max((file.names for file in files), key=len)
        for own in "_fault", "_row", "_file":
            while own in header:
                own = f"_{own}"
            header = [own, *header]
        with _listing(Path(rejects.path), _encoded(rejects.path, header, listed)):
            yield [spoilt.get(file, file.path) for file in files] if count else local
        if count:
            rejects.warn(
                f"{format_count(count, 'bad row')} of {total:,} left out, and listed in {rejects.path}"
            )


@contextlib.contextmanager
def _listing(path: Path, rejects: bytes) -> Iterator[None]:
    """Leaves `rejects` in the file if the block succeeds, and what was there before if the feed is refused.

    Meanwhile the file holds both lists. So it has that of the stored batch, whichever that is, if the ingest is cut short.
    """
    if path.exists() and not path.is_file():  # A pipe or a terminal has nothing to lose.
        write_for_user(path, rejects)
        yield
        return
    earlier = path.read_bytes() if path.exists() else None
    write_for_user(path, _joined(earlier, rejects) if earlier else rejects)
    try:
        yield
    except (InputError, ConflictError):
        if earlier is None:
            path.resolve().unlink()
        else:
            write_for_user(path, earlier)
        raise
    write_for_user(path, rejects)


def _joined(earlier: bytes, later: bytes) -> bytes:
    if not later.startswith(b"PAR1"):
        header = later[: later.index(b"\n") + 1]
        rows = later.removeprefix(header) if earlier.startswith(header) else later
        return earlier if earlier.endswith(rows) else earlier + rows
    try:
        tables = [pq.ParquetFile(pa.BufferReader(each)).read() for each in dict.fromkeys([earlier, later])]
        pq.write_table(pa.concat_tables(tables, promote_options="default"), data := io.BytesIO())
    except (pa.ArrowException, OSError):  # The earlier file is no list of rejects.
        return later
    return data.getvalue()


def _encoded(path: str | os.PathLike[str], header: list[str], rows: list[list[object]]) -> bytes:
    if os.fspath(path).endswith(".parquet"):
        table = pa.table({name: [row[at] for row in rows] for at, name in enumerate(header)})
        pq.write_table(table, data := io.BytesIO())
        return data.getvalue()
    csv.writer(text := io.StringIO()).writerows(
        [as_cell(str(cell)) for cell in row] for row in [list[object](header), *rows]
    )
    return text.getvalue().encode(errors="surrogateescape")
