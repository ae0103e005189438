"""A batch's kept columns, as the files that `ingest` stores beside its shards."""

import contextlib
import hashlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from kestrel.core.scratch_folder import ScratchFolder
from kestrel.errors import InputError

if TYPE_CHECKING:
    from kestrel._native import Input
    from kestrel.io.kept import KeptColumns


class KeptFiles(NamedTuple):
    """Empty for a batch that keeps nothing."""

    #: Each column's type.
    types: dict[str, str]
    #: Parquet files of `id` and the kept columns, each with its count of rows.
    files: list[tuple[Path, int]]
    #: The column that stands in for ids, if any does.
    key: str = ""


def with_keys(digest: str, columns: "KeptColumns | None") -> str:
    """Where rows were numbered, equal vectors under other keys are other points."""
    if not (columns and columns.key):
        return digest
    import numpy as np
    import pyarrow as pa

    from kestrel.io.keys import as_bytes

    # Two hashes, so that neither depends on where the pieces end.
    lengths, values = hashlib.sha256(digest.encode()), hashlib.sha256()
    for piece in columns.pieces():
        keys = as_bytes(piece[columns.key].combine_chunks()).cast(pa.binary())
        offsets = np.frombuffer(keys.buffers()[1], np.int32)[keys.offset :][: len(keys) + 1]
        lengths.update(np.diff(offsets))
        values.update(keys.buffers()[2][offsets[0] : offsets[-1]])
    return hashlib.sha256(lengths.digest() + values.digest()).hexdigest()[: len(digest)]


def keyed_digest(points: "Input", kept: KeptFiles) -> str:
    """A digest of each key with its vector, whatever their order. Empty if there is no key."""
    if not kept.key:
        return ""
    import pyarrow.parquet as pq

    from kestrel.core.parallel import in_parallel
    from kestrel.io import keys

    def runs() -> Iterator[tuple]:
        start = 0
        for path, _ in kept.files:
            with pq.ParquetFile(path) as file:
                for batch in file.iter_batches(points.shard_rows // 4, columns=[kept.key]):
                    yield start, keys.hashes(batch[0])
                    start += len(batch)

    return f"{sum(in_parallel(lambda run: points.digest_under(*run), runs(), 4)) % 2**128:032x}"


def numbered_digest(points: "Input", first_id: int = 0) -> str:
    """The digest that they would have if their ids were their rows' numbers, from `first_id` on."""
    import numpy as np

    from kestrel.core.parallel import in_parallel

    def of_run(start: int) -> int:
        return points.digest_under(
            start, first_id + np.arange(start, min(start + step, points.rows), dtype=np.uint64)
        )

    step = points.shard_rows // 4
    return f"{sum(in_parallel(of_run, range(0, points.rows, step), 4)) % 2**128:032x}"


def digest_of_values(path: Path, names: Iterable[str]) -> int:
    """Of these columns of a result's file, each value with its row's id. Those of several files add up, in 64 bits."""
    import numpy as np
    import pyarrow as pa
    import pyarrow.compute as pc
    import pyarrow.parquet as pq

    from kestrel.core.text import texts
    from kestrel.io import keys

    total, text = 0, pa.large_string()
    with pq.ParquetFile(path) as file:
        for batch in file.iter_batches(columns=["id", *names]):
            for name in names:
                values = pa.array(texts(pa.chunked_array([batch[name]])), text)
                parts = batch["id"], pa.scalar(name), batch[name].is_null(), values, pa.scalar(" ")
                cells = pc.binary_join_element_wise(*(part.cast(text) for part in parts))
                total += int(keys.hashes(cells).sum(dtype=np.uint64))
    return total


def first_row_number(digest: str) -> int:
    """The id of the first row of a batch whose rows are numbered.

    The contents choose a place among 2^62, so batches need not agree on ranges, and a repeated ingest gives the
    same ids. A job would notice if two ranges met.
    """
    return int(digest, 16) % 2**62


@contextlib.contextmanager
def spooled(columns: "KeptColumns | None", id_offset: int) -> Iterator[KeptFiles]:
    """Reads every value into the temporary folder, so that a bad one is met before anything is stored."""
    if not columns:
        yield KeptFiles({}, [])
        return
    import pyarrow as pa
    import pyarrow.compute as pc
    import pyarrow.parquet as pq

    from kestrel.core.parallel import in_parallel
    from kestrel.io.kept import types_of, without_dictionaries

    def write(numbered: tuple[int, pa.Table]) -> tuple[Path, int]:
        number, piece = numbered
        piece = piece.set_column(0, "id", pc.add(piece["id"], pa.scalar(id_offset, pa.uint64())))
        pq.write_table(
            piece, path := Path(folder, f"kept-{number:05}.parquet"), use_dictionary=columns.schema.names
        )
        try:
            if nested := [
                field.name for field in piece.schema if without_dictionaries(field.type) != field.type
            ]:
                pq.ParquetFile(path).read(nested)
        except pa.ArrowInvalid as error:
            raise InputError(
                f"the dictionaries inside {', '.join(nested)} cannot be stored together ({error}); give them indices of 32 bits"
            ) from None
        return path, len(piece)

    with ScratchFolder() as folder:
        files = list(in_parallel(write, enumerate(columns.pieces()), 4))
        yield KeptFiles(types_of(columns.schema), files, columns.key or "")


def changed_column(kept: KeptFiles, stored: Iterable[bytes]) -> str | None:
    """A column in which a batch's `stored` files have other values than `kept`, however either is ordered or cut into files."""
    import numpy as np
    import pyarrow as pa
    import pyarrow.parquet as pq

    from kestrel.io import keys
    from kestrel.io.kept import without_dictionaries

    stored = list(stored)
    if len(stored) == len(kept.files) and all(
        data == path.read_bytes() for data, (path, _) in zip(stored, kept.files, strict=True)
    ):
        return None

    def column(files: list, name: str) -> pa.ChunkedArray:
        values = pa.concat_tables(pq.ParquetFile(file).read([name]) for file in files)[name]
        # Together, the files' dictionaries may have more values than their indices can count.
        values = values.cast(without_dictionaries(values.type))
        # One array of a plain type holds only 2 GiB.
        return values.cast(pa.large_binary()) if values.type in (pa.string(), pa.binary()) else values

    def key_hashes(files: list) -> np.ndarray:
        return np.concatenate(list(map(keys.hashes, column(files, kept.key).chunks)))

    def order(files: list) -> np.ndarray:
        by_key = [key_hashes(files)] if kept.key else []
        return np.lexsort([column(files, "id").to_numpy(), *by_key])

    def encoded(files: list, rows: np.ndarray, name: str) -> pa.Buffer:
        """Equal values give equal bytes, even where they are NaN, or lie in dictionaries of another order."""
        table = pa.table({name: column(files, name).take(rows)})
        pq.write_table(table.combine_chunks(), sink := pa.BufferOutputStream(), use_dictionary=False)
        return sink.getvalue()

    sides = list(map(pa.BufferReader, stored)), [path for path, _ in kept.files]
    first, second = ((files, order(files)) for files in sides)
    for name in kept.types:
        if encoded(*first, name) != encoded(*second, name):
            return name
    # Rows whose keys are null or empty are told apart only by their numbers, which change if the vectors move.
    if kept.key and column(sides[0], "id").to_numpy().min() != column(sides[1], "id").to_numpy().min():
        blank = np.flatnonzero(key_hashes(sides[1]) == keys.hashes(pa.array([""]))[0])
        for name in kept.types if len(blank) > 1 else ():
            if encoded(sides[1], blank, name) != encoded(sides[1], np.full_like(blank, blank[0]), name):
                return name
    return None
