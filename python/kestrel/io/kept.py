"""Columns that `--keep` carries from the input to the outliers and the export.

They never enter a job. They are read beside the vectors, as *pieces*: tables of `id` and the kept columns. Readers
join the pieces to a result's rows by id.
"""

import base64
import collections
import contextlib
import io
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Self

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from kestrel import _native
from kestrel.core.parallel import FILES_AT_ONCE, in_parallel
from kestrel.core.scratch_folder import ScratchFolder
from kestrel.errors import InputError, WrongResultError
from kestrel.io import drift, keys
from kestrel.io.columns import find, of_kept
from kestrel.io.kept_types import cast_to, kept_type, plain_type, with_children
from kestrel.io.lake import store
from kestrel.io.lake.contents import Contents
from kestrel.io.lake.listing import REQUESTS_AT_ONCE, matrix_suffix
from kestrel.io.lake.pinning import ParquetRows, PinnedFile

#: A result's own columns, and those of its outliers.
RESERVED_NAMES = ("id", "neighbors", "distances", "score", "reason", "k_distance")
#: A key that is not an integer is kept under this name if its own is taken.
KEY_NAME = "key"
#: A piece ends once it has this many rows, or this many bytes.
PIECE_ROWS = 1 << 19
PIECE_BYTES = 32 << 20
#: Columns are decoded in runs this short, since no footer tells how long the values of a dictionary are.
_READ_ROWS = 1 << 12
#: A join holds at most this many rows in each of its threads, and the rest on disk.
JOIN_ROWS = 1 << 21
#: The memory of a join that is given no limit. It also keeps a thread's text far below the 2 GiB of Arrow's offsets.
JOIN_MEMORY = 4 << 30
#: A thread's rows may take this many times their size, as they are read, gathered, chosen and handed on, and
#: since Arrow keeps freed memory for a while.
_JOIN_COPIES = 16
#: A join has another thread for each time that it has this much memory, up to the second number.
_THREAD_MEMORY, _JOIN_THREADS = 256 << 20, 4
#: How many files a join writes to at once.
_OPEN_FILES_MAX = 128


class KeptColumns:
    """The kept columns of one input. Making one checks every file's schema."""

    def __init__(self, schema: pa.Schema, key: str | None, read: Callable[[], Iterator[pa.Table]]):
        #: Without `id`.
        self.schema = schema
        #: The column that stands in for ids, where rows were numbered.
        self.key = key
        self._read = read

    @classmethod
    def of_files(
        cls,
        points: _native.Input,
        with_rows: Sequence[tuple[str, int]],
        contents: Contents,
        id_column: str,
        keep: Sequence[str],
    ) -> "KeptColumns":
        """Of the local files that the engine has opened. `with_rows` lists them as `Input.files` does."""
        paths, first_ids = zip(*with_rows, strict=True)
        try:
            found = (store.head(path) or store.Object(path, 0, "") for path in paths)
            files = [PinnedFile(each).checked_by(contents) for each in found]
            ids = id_column, points.is_numbered, points.has_key
            columns = cls.of_pinned(files, first_ids, *ids, keep, points.check_unchanged)
            if points.has_key:
                refuse_repeated_keys(files, id_column, points.rows)
        except Exception:
            points.check_unchanged()
            raise
        return columns

    @classmethod
    def of_pinned(
        cls,
        files: Sequence[PinnedFile],
        first_ids: Sequence[int],
        id_column: str,
        is_numbered: bool,
        has_key: bool,
        keep: Sequence[str],
        check_unchanged: Callable[[int], None] = lambda number: None,
    ) -> "KeptColumns":
        """Of files on a disk, in a bucket or in a table. Where rows are numbered, each file's start at its first id.

        `check_unchanged` is given a file's number after it is read, if more is known of it than its pinned version.
        """
        names, urls = _names(keep, id_column, has_key), [file.object.url for file in files]
        schemas = list(in_parallel(lambda file: _schema_of_file(file, names), files, REQUESTS_AT_ONCE))
        schema = _widest_schema(schemas, urls)

        def read() -> Iterator[pa.Table]:
            for number, (file, first_id) in enumerate(zip(files, first_ids, strict=True)):
                # The vectors come from other reads of this path, so these values are theirs only if it is the same
                # file. If it is not, that is also the cause of any error here, and the one to report.
                try:
                    live = ParquetRows(file)
                    sources = [of_kept(name, live.schema.names, file.object.url) for name in names.values()]
                    sources += [] if is_numbered else [id_column]
                    for batch in live.batches(sources, 0, live.rows, min(PIECE_ROWS, _READ_ROWS)):
                        stop = first_id + len(batch)
                        ids = np.arange(first_id, stop, dtype="u8") if is_numbered else batch.columns[-1]
                        yield _piece(ids, batch.columns[: len(names)], schema)
                        first_id = stop
                except Exception:
                    check_unchanged(number)
                    raise
                check_unchanged(number)

        return cls(schema, next(iter(names)) if has_key else None, read)

    @classmethod
    def of_table(
        cls, points: _native.Input, table: pa.Table, id_column: str, keep: Sequence[str], has_key: bool
    ) -> "KeptColumns":
        """`table` has a row for each of `points`."""
        names = _names(keep, id_column, has_key)
        names = {name: find(source, table.column_names, "the input") for name, source in names.items()}
        schema = _chosen(table.schema, names, "the input")
        if len(table) != points.rows:
            raise InputError(f"there are {len(table):,} rows to keep for {points.rows:,} points")

        def read() -> Iterator[pa.Table]:
            ids = np.frombuffer(points.ids(), np.uint64)
            whole = pa.table([ids, *(table[name] for name in names.values())], ["id", *names])
            for run in whole.to_batches(min(PIECE_ROWS, _READ_ROWS)):
                # A slice keeps its offsets, which may be too large for the plain type. A copy's start at 0.
                ids, *columns = (pa.concat_arrays([column]) for column in run.columns)
                yield _piece(ids, columns, schema)

        def read_keys() -> Iterator[tuple[str, pa.Array]]:
            return (("the input", chunk) for piece in read() for chunk in piece.column(1).chunks)

        if has_key:
            _require_distinct(read_keys, len(table), id_column)
        return cls(schema, next(iter(names)) if has_key else None, read)

    def pieces(self, size: int = PIECE_BYTES) -> Iterator[pa.Table]:
        """In the order of the input's rows. Small files are joined, so that no piece but the last is small."""
        return _regrouped(self._read(), PIECE_ROWS, size)


def refuse_repeated_keys(files: Sequence[PinnedFile], id_column: str, count: int) -> None:
    """Raises `InputError` if two of the `count` rows in these Parquet files have one key, or one has none."""

    def read() -> Iterator[tuple[str, pa.Array]]:
        for file in files:
            live = ParquetRows(file)
            yield from ((file.object.url, run[0]) for run in live.batches([id_column], 0, live.rows))

    _require_distinct(read, count, id_column)


def _require_distinct(read: Callable[[], Iterator[tuple[str, pa.Array]]], count: int, name: str) -> None:
    def whole() -> Iterator[tuple[str, pa.Array]]:
        starts = collections.Counter[str]()
        for owner, run in read():
            if (run := keys.plain(run)).null_count:
                raise InputError(
                    f"{owner}: row {starts[owner] + pc.index(run.is_null(), True).as_py()} has no {name}; "
                    "give every row its key, or leave such rows out, as `ingest --reject-to` does"
                )
            starts[owner] += len(run)
            yield owner, run

    if repeat := keys.find_repeat(whole, count):
        raise InputError(f"{repeat}; {keys.REMEDY}")


def _regrouped(tables: Iterable[pa.Table], rows: int, size: int) -> Iterator[pa.Table]:
    """The same rows, in tables that end once they have so many rows or bytes. None has twice the bytes, if its rows allow."""
    waiting, rows_held, size_held = [], 0, 0
    for table in (part for whole in tables for part in _halved(whole, size)):
        waiting.append(table)
        rows_held, size_held = rows_held + len(table), size_held + table.nbytes
        if rows_held >= rows or size_held >= size:
            yield pa.concat_tables(waiting)
            waiting, rows_held, size_held = [], 0, 0
    if waiting:
        yield pa.concat_tables(waiting)


def _halved(table: pa.Table, size: int) -> Iterator[pa.Table]:
    if table.nbytes <= size or len(table) < 2:
        yield table
        return
    yield from _halved(table[: len(table) // 2], size)
    yield from _halved(table[len(table) // 2 :], size)


def is_key(id_type: pa.DataType) -> bool:
    """Whether ids of this type are strings, bytes, UUIDs or whole decimals, which may have more than 64 bits."""
    plain = plain_type(id_type)
    if pa.types.is_decimal(plain):
        return plain.scale == 0
    return plain in (pa.string(), pa.binary(), pa.uuid()) or pa.types.is_fixed_size_binary(plain)


def types_of(schema: pa.Schema) -> dict[str, str]:
    """Each column's type, as records hold it."""
    return {field.name: str(field.type) for field in schema}


def describe_difference(first: dict, second: dict, first_owner: str, second_owner: str) -> str | None:
    """Words the first column whose type differs, if any does. Both must have the same columns."""
    for name, kind in first.items():
        if second[name] != kind:
            return f"column {name!r} is {kind} in {first_owner}, but {second[name]} in {second_owner}"
    return None


def _widest_schema(schemas: Sequence[pa.Schema], owners: Sequence[str]) -> pa.Schema:
    """A table may have widened a column since its older files were written."""
    all_types = list(map(types_of, schemas))
    widest = drift.widest(all_types)
    for types, owner in zip(all_types, owners, strict=True):
        for name, kind in widest.items():
            if not drift.holds(kind, types[name]):
                other = owners[[each[name] for each in all_types].index(kind)]
                raise InputError(
                    f"{describe_difference({name: kind}, types, other, owner)}; give it one type"
                )
    return drift.schema_in(
        schemas[0], {name: kind for name, kind in widest.items() if kind != all_types[0][name]}
    )


def _names(keep: Sequence[str], id_column: str, has_key: bool) -> dict[str, str]:
    """Each kept column's name in a result, with its name in the input. A key comes first."""
    names = {KEY_NAME if id_column in RESERVED_NAMES else id_column: id_column} if has_key else {}
    for name in keep:
        if name == id_column and (has_key or name == "id"):
            continue
        if name in RESERVED_NAMES or names.setdefault(name, name) != name:
            raise InputError(
                f"cannot keep column {name!r}, since a result has its own; rename it in the input"
            )
    return names


def without_dictionaries(kind: pa.DataType) -> pa.DataType:
    """The type of the same values, written out at every depth."""
    if pa.types.is_map(kind):
        return pa.map_(without_dictionaries(kind.key_type), without_dictionaries(kind.item_type))
    return kind.value_type if pa.types.is_dictionary(kind) else with_children(kind, without_dictionaries)


def joinable(piece: pa.Table) -> pa.Table:
    """The same values. A dictionary inside a list or a struct gets indices that can count those of all pieces."""

    def widened(kind: pa.DataType) -> pa.DataType:
        if pa.types.is_map(kind):
            return pa.map_(
                *(f.with_type(widened(f.type)) for f in (kind.key_field, kind.item_field)), kind.keys_sorted
            )
        if pa.types.is_dictionary(kind) and kind.index_type.bit_width < 32:
            return pa.dictionary(pa.int32(), kind.value_type, kind.ordered)
        return with_children(kind, widened)

    schema = pa.schema(field.with_type(widened(field.type)) for field in piece.schema)
    return piece if schema == piece.schema else piece.cast(schema)


def _chosen(schema: pa.Schema, names: dict[str, str], owner: str) -> pa.Schema:
    if missing := [source for source in names.values() if source not in schema.names]:
        raise InputError(f"{owner} has no column {missing[0]!r} to keep, only {', '.join(schema.names)}")
    if doubled := [source for source in names.values() if schema.names.count(source) > 1]:
        raise InputError(f"{owner} has several columns called {doubled[0]!r}; rename them")
    return pa.schema({name: kept_type(schema.field(source), owner) for name, source in names.items()})


def _piece(ids, columns: list, schema: pa.Schema) -> pa.Table:
    if isinstance(ids, pa.Array):
        ids = ids.cast(pa.uint64(), safe=False)
    columns = map(cast_to, columns, schema.types)
    return pa.table([ids, *columns], schema=schema.insert(0, pa.field("id", pa.uint64())))


def _schema_of_file(file: PinnedFile, names: dict[str, str]) -> pa.Schema:
    if matrix_suffix(file.object):
        raise InputError(f"{file.object.url}: cannot read the columns to keep (only Parquet has columns)")
    live = ParquetRows(file)
    live.require_kept(list(names.values()))
    return _chosen(
        live.schema,
        {name: of_kept(source, live.schema.names, file.object.url) for name, source in names.items()},
        file.object.url,
    )


class Aligned:
    """Kept columns in the order of a result's rows, in a temporary folder that goes with this object.

    It is a partitioned hash join, so its memory does not grow with the result. Both sides are dealt to buckets
    by id; each bucket is joined and dealt to windows by row; each window is sorted. A bucket or a window that
    turns out to have too many bytes is dealt again.
    """

    def __init__(
        self,
        ids: Iterable[np.ndarray],
        pieces: Iterable[pa.Table],
        count: int,
        scratch: Path | None = None,
        memory: int = JOIN_MEMORY,
    ):
        """`ids` are those of the result's `count` rows, in order."""
        self._folder = ScratchFolder(".kestrel-", scratch)
        folder, dealer = Path(self._folder.name), _Dealer(memory)

        def numbered() -> Iterator[pa.Table]:
            start = 0
            for some in ids:
                yield pa.table({"id": some.astype(np.uint64), "row": np.arange(start, start + len(some))})
                start += len(some)

        def join(bucket: list[Path]) -> pa.Table:
            rows, columns = map(_take_file, bucket)
            places = pc.index_in(rows["id"], columns["id"].combine_chunks())
            if places.null_count:
                raise WrongResultError(
                    "some rows have no kept columns; was the input changed during the job?"
                )
            # A row's number takes the place of its id from here on.
            return columns.take(places).set_column(0, "id", rows["row"])

        def sort(files: list[Path]) -> pa.Table:
            window = _take_file(files[0])
            with pa.ipc.new_stream(path := f"{files[0]}-sorted", window.schema.remove(0)) as out:
                out.write_table(window.remove_column(0).take(np.argsort(window["id"].to_numpy())))
            with pa.memory_map(path) as mapped:
                return pa.ipc.open_stream(mapped).read_all()

        def hashed(ids: np.ndarray) -> np.ndarray:
            return (ids * np.uint64(0xD6E8FEB86659FD93) >> np.uint64(32)).astype(np.int64)

        parts = -(-count // JOIN_ROWS)
        sides = {folder / "rows": numbered(), folder / "kept": map(joinable, pieces)}
        buckets = dealer.deal(sides, hashed, range(1 << 32), parts)
        joined = in_parallel(join, buckets, dealer.threads)
        windows = dealer.deal({folder / "window": joined}, np.asarray, range(count), len(buckets))
        #: Mapped from disk.
        self.table = pa.concat_tables(in_parallel(sort, windows, dealer.threads))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_) -> None:
        self._folder.cleanup()


def write_beside(columns: pa.Table, footer: pq.FileMetaData, sink) -> None:
    """Writes the first rows of `columns` as Parquet, with the row groups of the result file that has `footer`."""
    start = 0
    # Parquet lacks some of Arrow's types, such as durations. Readers restore them from a schema in the footer,
    # which must be that of the file with both sets of columns.
    joint = pa.schema([*footer.schema.to_arrow_schema(), *columns.schema])
    with pq.ParquetWriter(sink, columns.schema, compression="zstd", store_schema=False) as writer:
        writer.add_key_value_metadata({"ARROW:schema": base64.b64encode(joint.serialize())})
        for group in range(footer.num_row_groups):
            rows = footer.row_group(group).num_rows
            writer.write_table(columns.slice(start, rows), row_group_size=rows)
            start += rows


def attached(rows: bytes, columns: pa.Table) -> bytes:
    """The result file `rows`, with the first rows of `columns` beside its own."""
    write_beside(columns, pq.read_metadata(pa.BufferReader(rows)), more := io.BytesIO())
    return _native.attach_columns(rows, more.getvalue())


class _Dealer:
    """Cuts tables into files that are each small enough for one thread of a join with this much memory."""

    def __init__(self, memory: int):
        memory = min(memory, JOIN_MEMORY)
        self.threads = min(_JOIN_THREADS, max(1, memory // _THREAD_MEMORY))
        #: The most bytes that a thread takes at once.
        self.size = memory // self.threads // _JOIN_COPIES

    def deal(
        self,
        sides: dict[Path, Iterable[pa.Table]],
        place_of: Callable[[np.ndarray], np.ndarray],
        places: range,
        parts: int,
    ) -> list[list[Path]]:
        """For each of at least `parts` consecutive runs of `places`, a file of each side's rows whose ids lie there."""
        step = -(-len(places) // min(parts, _OPEN_FILES_MAX))
        runs, dealt = [places[at : at + step] for at in range(0, len(places), step)], []
        for prefix, tables in sides.items():
            self._write(tables, lambda ids: (place_of(ids) - places.start) // step, len(runs), prefix)
        for number, run in enumerate(runs):
            files = [Path(f"{prefix}-{number}") for prefix in sides]
            size = sum(file.stat().st_size for file in files)
            if size <= self.size or len(run) == 1:
                dealt.append(files)
            else:
                dealt += self.deal(
                    {file: _drain(file) for file in files}, place_of, run, 1 + 3 * size // (2 * self.size)
                )
        return dealt

    def _write(self, tables: Iterable[pa.Table], choose: Callable, parts: int, prefix: Path) -> None:
        """Appends each row to the file that `choose` numbers for its id."""

        def order(table: pa.Table) -> tuple[pa.Table, np.ndarray]:
            chosen = choose(table["id"].to_numpy()).astype(np.uint16)
            return table.take(np.argsort(chosen, kind="stable")), np.bincount(chosen, minlength=parts)

        with contextlib.ExitStack() as stack:
            writers = []
            for table, counts in in_parallel(
                order, _regrouped(tables, PIECE_ROWS, self.size // 4), self.threads
            ):
                writers = writers or [
                    stack.enter_context(pa.ipc.new_stream(f"{prefix}-{part}", table.schema))
                    for part in range(parts)
                ]
                for writer, end, rows in zip(writers, counts.cumsum(), counts, strict=True):
                    writer.write_table(table.slice(end - rows, rows))


def _drain(path: Path) -> Iterator[pa.Table]:
    """A file's rows, in at least one table. The file is then deleted."""
    with pa.OSFile(str(path)) as file, pa.ipc.open_stream(file) as batches:
        yield pa.Table.from_batches([], batches.schema)
        yield from (pa.Table.from_batches([batch]) for batch in batches)
    path.unlink()


def _take_file(path: Path) -> pa.Table:
    return pa.concat_tables(_drain(path))


def add_to_folder(folder: Path, columns: KeptColumns, memory: int) -> None:
    """Adds the kept columns to each result file in `folder`."""
    files = sorted(folder.glob("*.parquet"))
    footers = [pq.read_metadata(file) for file in files]
    starts = np.cumsum([0, *(footer.num_rows for footer in footers)]).tolist()

    def ids() -> Iterator[np.ndarray]:
        for path in files:
            with pq.ParquetFile(path) as file:
                yield from (batch["id"].to_numpy() for batch in file.iter_batches(PIECE_ROWS, columns=["id"]))

    aligned = Aligned(ids(), columns.pieces(_Dealer(memory).size // 4), starts[-1], folder, memory)

    def add(number: int) -> None:
        extra = files[number].with_suffix(".kept")
        write_beside(aligned.table.slice(starts[number]), footers[number], extra)
        _native.attach_columns_in_place(files[number], extra)
        extra.unlink()

    with aligned:
        # A thread holds one row group at a time.
        rows = max(footer.row_group(at).num_rows for footer in footers for at in range(footer.num_row_groups))
        size = aligned.table.nbytes * rows // starts[-1] + PIECE_BYTES
        list(in_parallel(add, range(len(files)), min(FILES_AT_ONCE, max(1, memory // (2 * size)))))
