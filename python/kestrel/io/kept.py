"""Columns that `--keep` carries from the input to the outliers and the export.

They never enter a job. They are read beside the vectors, as *pieces*: tables of `id` and the kept columns. Readers
join the pieces to a result's rows by id.
"""

import contextlib
import io
import tempfile
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Self

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from kestrel import _native
from kestrel.core.files import sync
from kestrel.core.parallel import in_parallel
from kestrel.errors import InputError, WrongResultError
from kestrel.io.lake import store
from kestrel.io.lake.pinning import MATRIX_SUFFIXES, REQUESTS_AT_ONCE, ParquetRows, PinnedFile

#: A result's own columns, and those of its outliers.
RESERVED_NAMES = ("id", "neighbors", "distances", "score", "reason", "k_distance")
#: A key that is not an integer is kept under this name if its own is taken.
KEY_NAME = "key"
PIECE_ROWS = 1 << 19
#: A join holds about this many rows in each of its threads, and the rest on disk.
JOIN_ROWS = 1 << 21
_JOIN_THREADS = 4


class KeptColumns:
    """The kept columns of one input. Making one checks every file's schema."""

    def __init__(self, schema: pa.Schema, key: str | None, read: Callable[[], Iterator[pa.Table]]):
        #: Without `id`.
        self.schema = schema
        #: The column that stands in for ids, where rows were numbered.
        self.key = key
        self._read = read

    @classmethod
    def of_files(cls, points: _native.Input, id_column: str, keep: Sequence[str]) -> "KeptColumns":
        """Of the local files that the engine has opened."""
        paths, first_ids = zip(*points.files(), strict=True)
        # A write through a memory map changes a file's times only if its page was clean, so make them all clean.
        for path in paths:
            with contextlib.suppress(OSError):
                sync(Path(path))
        try:
            files = [PinnedFile(store.head(path) or store.Object(path, 0, "")) for path in paths]
            ids = id_column, points.is_numbered, points.has_key
            return cls.of_pinned(files, first_ids, *ids, keep, points.check_unchanged)
        finally:
            points.check_unchanged()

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

        `check_unchanged` is given a file's number around each read, if more is known of it than its pinned version.
        """
        names, urls = _names(keep, id_column, has_key), [file.object.url for file in files]
        first, *others = in_parallel(lambda file: _schema_of_file(file, names), files, REQUESTS_AT_ONCE)
        for schema, url in zip(others, urls[1:], strict=True):
            if difference := describe_difference(types_of(first), types_of(schema), urls[0], url):
                raise InputError(f"{difference}; give it one type")
        sources = [*names.values(), *([] if is_numbered else [id_column])]

        def read() -> Iterator[pa.Table]:
            for number, (file, first_id) in enumerate(zip(files, first_ids, strict=True)):
                # The vectors come from other reads of this path, so these values are theirs only if it is the same
                # file. If it is not, that is also the cause of any error here, and the one to report.
                try:
                    live = ParquetRows(file)
                    for batch in live.batches(sources, 0, live.rows, PIECE_ROWS):
                        check_unchanged(number)
                        stop = first_id + len(batch)
                        ids = np.arange(first_id, stop, dtype="u8") if is_numbered else batch.columns[-1]
                        yield _piece(ids, batch.columns[: len(names)], first)
                        first_id = stop
                except Exception:
                    check_unchanged(number)
                    raise
                check_unchanged(number)

        return cls(first, next(iter(names)) if has_key else None, read)

    @classmethod
    def of_table(
        cls, points: _native.Input, table: pa.Table, id_column: str, keep: Sequence[str], has_key: bool
    ) -> "KeptColumns":
        """`table` has a row for each of `points`."""
        names = _names(keep, id_column, has_key)
        schema = _chosen(table.schema, names, "the input")
        if len(table) != points.rows:
            raise InputError(f"there are {len(table):,} rows to keep for {points.rows:,} points")

        def read() -> Iterator[pa.Table]:
            whole = _piece(np.frombuffer(points.ids(), np.uint64), [table[n] for n in names.values()], schema)
            return (whole.slice(start, PIECE_ROWS) for start in range(0, len(whole), PIECE_ROWS))

        return cls(schema, next(iter(names)) if has_key else None, read)

    def pieces(self) -> Iterator[pa.Table]:
        """In the order of the input's rows. Small files are joined, so that no piece but the last is small."""
        waiting = []
        for table in self._read():
            waiting.append(table)
            if sum(map(len, waiting)) >= PIECE_ROWS:
                yield pa.concat_tables(waiting)
                waiting = []
        if waiting:
            yield pa.concat_tables(waiting)


def is_key(id_type: pa.DataType) -> bool:
    """Whether ids of this type are strings, bytes or UUIDs."""
    plain = _plain_type(id_type)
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


def _plain_type(kind: pa.DataType) -> pa.DataType:
    """Writers differ in how they encode text, and that is no difference of type."""
    kind = kind.value_type if pa.types.is_dictionary(kind) else kind
    text, raw = (pa.large_string(), pa.string_view()), (pa.large_binary(), pa.binary_view())
    return pa.string() if kind in text else pa.binary() if kind in raw else kind


def _chosen(schema: pa.Schema, names: dict[str, str], owner: str) -> pa.Schema:
    if missing := [source for source in names.values() if source not in schema.names]:
        raise InputError(f"{owner} has no column {missing[0]!r} to keep, only {', '.join(schema.names)}")
    return pa.schema({name: _plain_type(schema.field(source).type) for name, source in names.items()})


def _piece(ids, columns: list, schema: pa.Schema) -> pa.Table:
    return pa.table([ids, *columns], ["id", *schema.names]).cast(
        schema.insert(0, pa.field("id", pa.uint64()))
    )


def _schema_of_file(file: PinnedFile, names: dict[str, str]) -> pa.Schema:
    if Path(url := file.object.url).suffix.lower() in MATRIX_SUFFIXES:
        raise InputError(f"{url}: cannot read the columns to keep (only Parquet has columns)")
    return _chosen(ParquetRows(file).schema, names, url)


class Aligned:
    """Kept columns in the order of a result's rows, in a temporary folder that goes with this object.

    It is a partitioned hash join, so its memory does not grow with the result. Both sides are dealt to buckets
    by id; each bucket is joined and dealt to windows by row; each window is sorted.
    """

    def __init__(
        self, ids: Iterable[np.ndarray], pieces: Iterable[pa.Table], count: int, scratch: Path | None = None
    ):
        """`ids` are those of the result's `count` rows, in order."""
        self._folder = tempfile.TemporaryDirectory(prefix=".kestrel-", dir=scratch)
        folder, parts = Path(self._folder.name), -(-count // JOIN_ROWS)

        def bucket(table: pa.Table) -> np.ndarray:
            return (table["id"].to_numpy() * np.uint64(0xD6E8FEB86659FD93) >> np.uint64(32)) % np.uint64(
                parts
            )

        def numbered() -> Iterator[pa.Table]:
            start = 0
            for some in ids:
                yield pa.table({"id": some.astype(np.uint64), "row": np.arange(start, start + len(some))})
                start += len(some)

        def join(part: int) -> pa.Table:
            rows, columns = (_take_file(folder / f"{side}-{part}") for side in ("rows", "kept"))
            places = pc.index_in(rows["id"], columns["id"].combine_chunks())
            if places.null_count:
                raise WrongResultError(
                    "some rows have no kept columns; was the input changed during the job?"
                )
            # A row's number takes the place of its id from here on.
            return columns.take(places).set_column(0, "id", rows["row"])

        def sort(part: int) -> pa.Table:
            window = _take_file(folder / f"window-{part}")
            order = np.empty(len(window), np.intp)
            order[window["id"].to_numpy() % JOIN_ROWS] = np.arange(len(window))
            with pa.ipc.new_stream(path := str(folder / f"sorted-{part}"), window.schema.remove(0)) as out:
                out.write_table(window.remove_column(0).take(order))
            return pa.ipc.open_stream(pa.memory_map(path)).read_all()

        _deal(numbered(), bucket, parts, folder / "rows")
        _deal(pieces, bucket, parts, folder / "kept")
        joined = in_parallel(join, range(parts), _JOIN_THREADS)
        _deal(joined, lambda table: table["id"].to_numpy() // JOIN_ROWS, parts, folder / "window")
        #: Mapped from disk.
        self.table = pa.concat_tables(in_parallel(sort, range(parts), _JOIN_THREADS))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_) -> None:
        self._folder.cleanup()


def write_beside(columns: pa.Table, footer: pq.FileMetaData, sink) -> None:
    """Writes the first rows of `columns` as Parquet, with the row groups of the result file that has `footer`."""
    start = 0
    with pq.ParquetWriter(sink, columns.schema, compression="zstd") as writer:
        for group in range(footer.num_row_groups):
            rows = footer.row_group(group).num_rows
            writer.write_table(columns.slice(start, rows), row_group_size=rows)
            start += rows


def attached(rows: bytes, columns: pa.Table) -> bytes:
    """The result file `rows`, with the first rows of `columns` beside its own."""
    write_beside(columns, pq.read_metadata(pa.BufferReader(rows)), more := io.BytesIO())
    return _native.attach_columns(rows, more.getvalue())


def _deal(
    tables: Iterable[pa.Table], choose: Callable[[pa.Table], np.ndarray], parts: int, prefix: Path
) -> None:
    """Appends each row to the file that `choose` numbers for it."""

    def order(table: pa.Table) -> tuple[pa.Table, np.ndarray]:
        chosen = choose(table).astype(np.uint16)
        return table.take(np.argsort(chosen, kind="stable")), np.bincount(chosen, minlength=parts)

    with contextlib.ExitStack() as stack:
        writers = []
        for table, counts in in_parallel(order, tables, _JOIN_THREADS):
            writers = writers or [
                stack.enter_context(pa.ipc.new_stream(f"{prefix}-{part}", table.schema))
                for part in range(parts)
            ]
            for writer, end, rows in zip(writers, counts.cumsum(), counts, strict=True):
                writer.write_table(table.slice(end - rows, rows))


def _take_file(path: Path) -> pa.Table:
    with pa.OSFile(str(path)) as file:
        table = pa.ipc.open_stream(file).read_all()
    path.unlink()
    return table


def add_to_folder(folder: Path, columns: KeptColumns) -> None:
    """Adds the kept columns to each result file in `folder`."""
    files = sorted(folder.glob("*.parquet"))
    footers = [pq.read_metadata(file) for file in files]
    starts = np.cumsum([0, *(footer.num_rows for footer in footers)]).tolist()

    def ids() -> Iterator[np.ndarray]:
        for path in files:
            with pq.ParquetFile(path) as file:
                yield from (batch["id"].to_numpy() for batch in file.iter_batches(PIECE_ROWS, columns=["id"]))

    aligned = Aligned(ids(), columns.pieces(), starts[-1], scratch=folder)

    def add(number: int) -> None:
        extra = files[number].with_suffix(".kept")
        write_beside(aligned.table.slice(starts[number]), footers[number], extra)
        _native.attach_columns_in_place(files[number], extra)
        extra.unlink()

    with aligned:
        list(in_parallel(add, range(len(files))))
