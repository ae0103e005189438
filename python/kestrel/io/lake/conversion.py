"""CSV and Arrow files, as temporary Parquet. A job reads its input several times, and from the middle."""

import contextlib
import io
import itertools
import mmap
import os
import re
import shutil
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple, Self

from kestrel.errors import InputError, KestrelError, StorageError
from kestrel.io import columns
from kestrel.io.lake import listing, store
from kestrel.io.lake.contents import Contents

if TYPE_CHECKING:
    import pyarrow as pa

    from kestrel.io.csv_files import CsvFile

_CSV_SUFFIXES = (".csv", ".tsv")
_ARROW_SUFFIXES = (".arrow", ".arrows", ".feather", ".ipc")
_COUNTED_ROWS_MAX = 1 << 20
_COUNTED_VALUES_AT_ONCE = 1 << 22
_READ_BYTES = 8 << 20
#: A larger file is not read just to learn whether it has rows.
_EMPTY_BYTES_MAX = 1 << 20


class ConvertedFile(str):
    """The path of a Parquet copy that is read in place of a user's file."""

    #: The columns that were taken for its features, if the user named none.
    features: tuple[str, ...] = ()
    #: Those of them that only count its rows.
    counters: tuple[str, ...] = ()
    #: Words the first value that the copy holds rounded, and that only `--round-float64` may round.
    rounding = ""
    #: Words its first missing feature, by its line. The copy has a null there, so that `--reject-to` can list the row.
    fault = ""
    #: Raises `InputError` if what it was made from has changed.
    require_unchanged: Callable[[], None]

    def in_place_of(self, path: object, require_unchanged: Callable[[], None] = lambda: None) -> Self:
        """Takes over what was found in `path`, whose sound rows it holds."""
        if isinstance(path, ConvertedFile):
            self.features, self.counters, self.rounding = path.features, path.counters, path.rounding
        self.require_unchanged = require_unchanged
        return self


class _Roles(NamedTuple):
    """The columns of one file that are in use, as it spells them."""

    vectors: list[str]
    ids: str | None
    #: Those of the ids and the kept values, by the names that were asked for.
    others: dict[str, str]


class _ArrowFile:
    """A file in either of Arrow's IPC formats."""

    fault = rounding = ""

    def __init__(self, path: str, source: store.Reader) -> None:
        import pyarrow as pa

        self._path, self._source, self._is_stream = path, source, source.read(6) != b"ARROW1"
        self._open = pa.ipc.open_stream if self._is_stream else pa.ipc.open_file
        if not self._is_stream:
            refuse_joined(path, source, b"ARROW1", source.seek(0, os.SEEK_END))
        source.seek(0)
        with blaming_the_file(self._path, "an Arrow file"):
            self.schema = self._open(source).schema

    def batches(self, vectors: Sequence[str], others: "pa.Schema") -> "Iterator[list[pa.Array]]":
        from kestrel.io.kept_types import cast_to, decoded

        with blaming_the_file(self._path, "an Arrow file"):
            for whole in self._whole_batches():
                (whole := whole.select(list(dict.fromkeys([*vectors, *others.names])))).validate(full=True)
                step = 1 + _READ_BYTES * len(whole) // max(whole.get_total_buffer_size(), 1)
                for batch in (whole.slice(start, step) for start in range(0, len(whole) or 1, step)):
                    yield [decoded(batch[name]) for name in vectors] + [
                        cast_to(batch[each.name], each.type) for each in others
                    ]

    def is_empty(self) -> bool:
        with blaming_the_file(self._path, "an Arrow file"):
            return not any(map(len, self._whole_batches()))

    def _mapped(self) -> mmap.mmap:
        """A batch may be larger than memory. The map is of a private copy, since the file itself may be rewritten."""
        self._source.seek(0)
        try:
            with tempfile.TemporaryFile(prefix="kestrel-") as copy:
                shutil.copyfileobj(self._source, copy, _READ_BYTES)
                copy.flush()
                return mmap.mmap(copy.fileno(), 0, access=mmap.ACCESS_READ)
        except OSError as error:
            raise StorageError(
                f"cannot copy {self._path} to {tempfile.gettempdir()} ({error.strerror}); free some space, or set TMPDIR"
            ) from None

    def _whole_batches(self) -> "Iterator[pa.RecordBatch]":
        import pyarrow as pa

        reader = self._open(source := pa.BufferReader(self._mapped()))
        if not self._is_stream:
            yield from map(reader.get_batch, range(reader.num_record_batches))
            return
        end = source.tell()
        for batch in reader:
            end = source.tell()
            yield batch
        # Arrow stops as quietly at the end of the file as at the mark of a stream's end, which is a length of zero.
        if source.read(1):
            raise InputError(
                f"{self._path} goes on after its stream ends; give each stream a file of its own"
            )
        source.seek(end)
        if source.read(9).lstrip(b"\xff") != bytes(4):
            raise InputError(
                f"{self._path} lacks the end of its stream, so it may be cut short; close its writer, or copy it again"
            )


@contextlib.contextmanager
def blaming_the_file(path: str, form: str) -> Iterator[None]:
    """Turns Arrow's errors into an `InputError` that says the file is not of that `form`."""
    import pyarrow as pa

    try:
        yield
    except (KestrelError, MemoryError):
        raise
    except (pa.ArrowException, OSError) as error:
        raise InputError(f"{path} is not {form}, or is damaged: {error}") from None


def refuse_joined(
    path: str,
    source: store.Reader,
    magic: bytes,
    stop: int,
    has_footer: Callable[[int], bool] = lambda _: True,
) -> None:
    """Raises `InputError` if, before byte `stop`, a file that ends with `magic` is followed by one that begins with it.

    `has_footer` says whether a footer ends at that byte. If none does, the bytes only look like a seam.
    """
    for start in range(0, stop, _READ_BYTES):
        source.seek(start)
        data = source.read(min(_READ_BYTES, stop - start) + 2 * len(magic))
        if any(has_footer(start + seam.start()) for seam in re.finditer(2 * magic, data)):
            raise InputError(f"{path} is several files joined end to end; give each as a file of its own")


def has_suffix(path: str | os.PathLike[str]) -> bool:
    """Whether this path, URL or glob names CSV or Arrow files."""
    return os.fspath(path).lower().endswith(_CSV_SUFFIXES + _ARROW_SUFFIXES)


def is_needed(path: str | os.PathLike[str]) -> bool:
    """Whether this is a file that the engine reads only once it is converted."""
    return has_suffix(path) and not isinstance(path, ConvertedFile) and os.path.isfile(path)


def has_no_rows(found: store.Object) -> bool:
    """Whether such a file has columns, and nothing under them. A lone line of text, such as an error's, is not that."""
    if found.size > _EMPTY_BYTES_MAX:
        return False
    file, _ = _open(found)
    return (len(file.schema) > 1 or file.schema.names == ["vector"]) and file.is_empty()


def to_parquet(
    targets: Mapping[str, Path],
    names: Sequence[str],
    keep: Sequence[str],
    leave_out: Sequence[str],
    last: str,
) -> dict[str, ConvertedFile]:
    """Copies the files of one input, each to its target, with one type for each column.

    A copy has the columns of ids and vectors, which `names` has, and those to `keep`. They are chosen as in a table in memory.
    `last` is the input's last file, of any format.
    """
    import pyarrow as pa

    from kestrel.io import csv_text
    from kestrel.io.csv_files import CsvFile, has_numbered_ids, lossless_type
    from kestrel.io.kept_types import kept_type

    opened, numbers = [], {name: list[pa.Array]() for name in [names[0], *keep]}
    for path, target in targets.items():
        copy = ConvertedFile(target)
        file, copy.require_unchanged = _open(store.on_disk(path, os.stat(path)))
        roles = _choose(path, file.schema, names, keep, leave_out)
        if names[1] == "vector" and list(map(columns.fold, roles.vectors)) != ["vector"]:
            copy.features = tuple(roles.vectors)
        if isinstance(file, CsvFile):
            if copy.features and not roles.others:  # No name has been recognised.
                csv_text.refuse_row_as_names(path, copy.features)
            file.choose(roles.vectors, roles.ids, is_last=path == last)
            for name, own in roles.others.items():
                is_untyped = not isinstance(name, columns.AsNumber) and own not in [roles.ids, *roles.vectors]
                if isinstance(name, columns.AsInteger) or (is_untyped and file.may_hold_cards(own)):
                    file.refuse_rounded(own)
                numbers[name] += file.numbers(own)
        opened.append((path, file, copy, roles))
    types = {
        name: lossless_type(cells, name == names[0], isinstance(name, columns.AsNumber))
        for name, cells in numbers.items()
    }
    types |= {name: pa.string() for name in keep if isinstance(name, columns.AsText)}
    are_numbered = has_numbered_ids(numbers[names[0]])
    for path, file, copy, roles in opened:
        if are_numbered and roles.ids is not None and isinstance(file, CsvFile):
            file.blank_missing_ids(roles.ids)
        others = {
            own: types[name] if isinstance(file, CsvFile) else kept_type(file.schema.field(own), path)
            for name, own in roles.others.items()
        }
        try:
            _write(file, roles.vectors, pa.schema(others), Path(copy))
        except pa.ArrowNotImplementedError as error:
            raise InputError(f"{path} has a column that Parquet cannot hold ({error}); cast it") from None
        copy.fault, copy.rounding = file.fault, file.rounding
        copy.counters = _counters([copy])
    if len(opened) > 1:
        opened[0][2].counters += _counters([copy for _, _, copy, _ in opened])
    return {path: copy for path, _, copy, _ in opened}


def _counters(copies: list[ConvertedFile]) -> tuple[str, ...]:
    """The features that count the rows of these files together, of which it reads enough to tell."""
    import numpy as np
    import pyarrow.parquet as pq

    chosen, rows = [], 0
    for copy in copies:
        if rows < _COUNTED_ROWS_MAX and {*copy.features} == {*copies[0].features}:
            chosen += [copy] if (own := pq.read_metadata(copy).num_rows) else []
            rows += own

    def features() -> Iterator[tuple[str, np.ndarray]]:
        # Opening a file parses the footer of all its columns, so they are read many at a time.
        step = 1 + _COUNTED_VALUES_AT_ONCE // rows
        for start in range(0, len(copies[0].features), step):
            names = list(copies[0].features[start : start + step])
            tables = [pq.ParquetFile(copy).read(names) for copy in chosen]
            for name in names:
                yield name, np.concatenate([table[name].to_numpy() for table in tables])

    return columns.counters(features()) if chosen else ()


def _open(found: store.Object) -> "tuple[CsvFile | _ArrowFile, Callable[[], None]]":
    """The file, and a check that it still has the bytes that were read."""
    from kestrel.io.csv_files import CsvFile

    path, contents = found.url, Contents([found])
    source = store.Reader(found, contents.blocks.get(path))
    if not path.lower().endswith(_CSV_SUFFIXES):
        return _ArrowFile(path, source), contents.require_unchanged
    try:
        with io.TextIOWrapper(io.BufferedReader(source, _READ_BYTES), "utf-8-sig", newline="") as lines:
            return CsvFile(path, lines), contents.require_unchanged
    except UnicodeDecodeError:
        raise InputError(f"{path} is not UTF-8; save it as CSV in UTF-8") from None


def _write(file: "CsvFile | _ArrowFile", vectors: list[str], others: "pa.Schema", target: Path) -> None:
    import pyarrow as pa
    import pyarrow.parquet as pq

    names = [*vectors, *(name + columns.UNROUNDED * (name in vectors) for name in others.names)]
    batches = (pa.record_batch(arrays, names) for arrays in file.batches(vectors, others))
    first = next(batches, pa.record_batch({"vector": []}))
    target.parent.mkdir(parents=True, exist_ok=True)
    # pandas may have left the ids in the metadata, which is then judged as that of any Parquet file.
    schema = first.schema.with_metadata({"pandas": (file.schema.metadata or {}).get(b"pandas", "{}")})
    with pq.ParquetWriter(target, schema, compression="none", use_dictionary=False) as writer:
        for batch in filter(len, itertools.chain([first], batches)):
            writer.write_batch(batch)


def vector_column_of(paths: Sequence[str | os.PathLike[str]], asked: str) -> str:
    """The `vector_column` with which to read these files: the features that were chosen for them, or else the one `asked` for."""
    converted = [path for path in paths if isinstance(path, ConvertedFile) and path.features]
    for other in converted[1:]:
        columns.in_order_of(converted[0].features, other.features, converted[0], other)
    return ",".join(converted[0].features) if converted else asked


def require_same_features(
    converted: Iterable[ConvertedFile],
    others: Sequence[str | os.PathLike[str]],
    names: Sequence[str],
    keep: Sequence[str],
    leave_out: Sequence[str],
) -> None:
    """Raises `InputError` if features were chosen for a converted file, and the same rule gives a Parquet file others."""
    import pyarrow.parquet as pq

    if not (first := next((copy for copy in converted if copy.features), None)):
        return
    for path in listing.local_files(others):
        if (found := store.head(path)) and not listing.matrix_suffix(found):
            with blaming_the_file(path, "Parquet"):
                footer = pq.read_metadata(path)
            if footer.num_rows:
                own = _choose(path, footer.schema.to_arrow_schema(), names, keep, leave_out).vectors
                columns.in_order_of(first.features, own, first, path)


def _choose(
    path: str, schema: "pa.Schema", names: Sequence[str], keep: Sequence[str], leave_out: Sequence[str]
) -> _Roles:
    ids = columns.of_ids(names[0], schema.names, path, columns.named(names[1]))
    spelt = {name: columns.find(name, schema.names, path) for name in [*keep, *leave_out]}
    chosen = columns.of_vectors(schema, ids, names[1], list(spelt.values()))
    vectors = [chosen] if isinstance(chosen, str) else chosen
    others = {name: spelt[name] for name in keep if spelt[name] in schema.names}
    others |= {} if ids is None else {names[0]: ids}
    if not vectors:
        raise InputError(f"{path} has no column for the vectors; add one, or a column for each feature")
    for name in vectors if ids is None else [ids, *vectors]:
        columns.require(schema, name, "id" if name == ids else "vector", path)
    if doubled := [name for name in others.values() if schema.names.count(name) > 1]:
        raise InputError(f"{path} has several columns called {doubled[0]!r}; rename them")
    if commas := [name for name in vectors if "," in name]:
        raise InputError(f"{path} has a comma in the name of its feature {commas[0]!r}; rename it")
    return _Roles(vectors, ids, others)
