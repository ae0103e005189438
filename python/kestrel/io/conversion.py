"""CSV and Arrow files, as temporary Parquet. A job reads its input several times, and from the middle."""

import itertools
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from kestrel.errors import InputError
from kestrel.io import columns

if TYPE_CHECKING:
    import pyarrow as pa

_CSV_SUFFIXES = (".csv", ".tsv")
_ARROW_SUFFIXES = (".arrow", ".arrows", ".feather", ".ipc")


class ConvertedFile(str):
    """The path of a Parquet copy that is read in place of a user's file."""

    #: The columns that were taken for its features, if the user named none.
    features: tuple[str, ...] = ()
    #: Raises `InputError` if what it was made from has changed.
    require_unchanged: Callable[[], None]


class _ArrowFile:
    """A file in either of Arrow's IPC formats."""

    def __init__(self, path: str) -> None:
        import pyarrow as pa

        source = pa.OSFile(os.fsencode(path))
        is_stream = source.read(6) != b"ARROW1"
        source.seek(0)
        reader = pa.ipc.open_stream(source) if is_stream else pa.ipc.open_file(source)
        self._batches = reader if is_stream else map(reader.get_batch, range(reader.num_record_batches))
        self.schema = reader.schema

    def batches(self, vectors: Sequence[str], others: Sequence[str]) -> "Iterator[pa.RecordBatch]":
        for batch in self._batches:
            chosen = batch.select([*vectors, *others])
            chosen.validate(full=True)
            yield chosen


def is_needed(path: str | os.PathLike[str]) -> bool:
    """Whether this is a file that the engine reads only once it is converted."""
    has_suffix = os.fspath(path).lower().endswith(_CSV_SUFFIXES + _ARROW_SUFFIXES)
    return has_suffix and not isinstance(path, ConvertedFile) and os.path.isfile(path)


def to_parquet(path: str, target: Path, names: Sequence[str], keep: Sequence[str]) -> ConvertedFile:
    """Copies the columns of ids and vectors, which `names` has, and those to `keep`. They are chosen as in a table in memory."""
    import pyarrow as pa
    import pyarrow.parquet as pq

    from kestrel.io.csv_files import CsvFile

    def require_unchanged() -> None:
        if not os.path.exists(path) or _version(path) != before:
            raise InputError(f"{path} was changed while it was read; start again once nothing writes to it")

    before, copy = _version(path), ConvertedFile(target)
    copy.require_unchanged = require_unchanged
    target.parent.mkdir(parents=True, exist_ok=True)
    try:
        file = CsvFile(path) if path.lower().endswith(_CSV_SUFFIXES) else _ArrowFile(path)
        vectors, others = _choose(path, file.schema, names, keep)
        batches = file.batches(vectors, others)
        if (first := next(batches, None)) is None:
            raise InputError(f"{path} has no rows; give at least one point")
        with pq.ParquetWriter(target, first.schema, compression="none", use_dictionary=False) as writer:
            for batch in itertools.chain([first], batches):
                writer.write_batch(batch)
    except pa.ArrowException as error:
        raise InputError(f"{path} is not an Arrow file, or is damaged: {error}") from None
    require_unchanged()
    if names[1] == "vector" and list(map(columns.fold, vectors)) != ["vector"]:
        copy.features = tuple(vectors)
    return copy


def vector_column_of(paths: Sequence[str | os.PathLike[str]], asked: str) -> str:
    """The `vector_column` with which to read these files: the features that were chosen for them, or else the one `asked` for."""
    converted = [path for path in paths if isinstance(path, ConvertedFile) and path.features]
    for other in converted[1:]:
        columns.in_order_of(converted[0].features, other.features, converted[0], other)
    return ",".join(converted[0].features) if converted else asked


def _choose(
    path: str, schema: "pa.Schema", names: Sequence[str], keep: Sequence[str]
) -> tuple[list[str], list[str]]:
    """The file's columns of vectors or features, and those of its ids and of `keep` that it has."""
    id_column = columns.find(names[0], schema.names, path, columns.named(names[1]))
    kept = [columns.find(name, schema.names, path) for name in keep]
    chosen = columns.of_vectors(schema, id_column, names[1], kept)
    vectors = [chosen] if isinstance(chosen, str) else chosen
    others = [
        name for name in dict.fromkeys([id_column, *kept]) if name in schema.names and name not in vectors
    ]
    if not vectors:
        raise InputError(f"{path} has no column for the vectors; add one, or a column for each feature")
    for name in [*vectors, *others]:
        if name not in schema.names:
            raise InputError(f"{path} has no column {name!r}, only {schema.names}; set --vector-column")
        if len(schema.get_all_field_indices(name)) > 1:
            raise InputError(f"{path} has several columns called {name!r}; rename them")
    if commas := [name for name in vectors if "," in name]:
        raise InputError(f"{path} has a comma in the name of its feature {commas[0]!r}; rename it")
    return vectors, others


def _version(path: str) -> tuple[int, int, int]:
    status = os.stat(path)
    return status.st_ino, status.st_size, status.st_ctime_ns
