"""Turns the copy of an orphan's files, as the stores hold them, into files as their user sent or would read them."""

import shlex
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.restore import matrix_mark
from kestrel.io.columns import fold
from kestrel.io.kept import KEY_NAME, joinable
from kestrel.io.kept_files import first_row_number
from kestrel.results.own_points import matrix_of

#: Marks vectors that are already of length 1. To scale them again would give the same rows another digest.
_UNIT_VECTORS = "kestrel.unit-vectors"


def as_ingested(folder: Path, batch: Batch) -> None:
    """Puts a whole batch's kept columns and named features beside its vectors, and leaves out the numbers that Kestrel gave its rows.

    Shards and kept files both hold consecutive runs of the input, but a shard has its own rows in another order.
    """
    kept_files = sorted(folder.glob("kept-*.parquet"))
    pieces = (joinable(pq.ParquetFile(path).read()) for path in kept_files)
    waiting: list[pa.Table] = []
    is_numbered, kept_names = None, {*map(fold, batch.kept)}
    for path in sorted(set(folder.glob("*.parquet")) - set(kept_files)):
        rows = pq.ParquetFile(path).read().sort_by("id")
        if is_numbered is None:
            is_numbered = bool(batch.key) or rows["id"][0].as_py() == first_row_number(batch.digest)
        if kept_files:
            kept = pa.concat_tables(_next_rows(pieces, waiting, len(rows))).sort_by("id")
            assert kept["id"].equals(rows["id"]), f"the kept columns of {batch.folder} are in another order"
            for name in kept.column_names[1:]:
                rows = rows.append_column(name, kept[name])
        for name, values in zip(_named_features(batch), matrix_of(rows).T, strict=False):
            if fold(name) not in kept_names:
                rows = rows.append_column(name, pa.array(values))
        if is_numbered:
            rows = rows.drop_columns("id")
            rows = rows.rename_columns({KEY_NAME: "id"}) if batch.key == KEY_NAME else rows
        marks = {
            matrix_mark.KEY: batch.has_row_numbers and not is_numbered,
            _UNIT_VECTORS: batch.metric == "cosine",
        }
        if any(marks.values()):
            rows = rows.replace_schema_metadata({key: "true" for key, holds in marks.items() if holds})
        pq.write_table(rows if is_numbered else _with_ids_in(rows, batch.id_type), path)
    for path in kept_files:
        path.unlink()


def ingest_options(batch: Batch) -> str:
    """Those that make the same batch of what `as_ingested` wrote."""
    keeps_an_id = batch.lacks_ids and "id" in map(fold, batch.kept)
    options = {
        "id-column": "none" if keeps_an_id else batch.key if batch.key != KEY_NAME else "",
        "vector-column": ",".join(_named_features(batch)),
        "keep": ",".join(name for name in batch.kept_order or batch.kept if name != batch.key),
        "first-id": str(first_row_number(batch.digest)) if batch.lacks_ids else "",
        "metric": batch.metric if batch.metric != "euclidean" else "",
        "model": batch.model,
    }
    return shlex.join(f"--{name}={value}" for name, value in options.items() if value)


def _named_features(batch: Batch) -> tuple[str, ...]:
    """None if another column has one of the names. Under cosine, a kept feature is not the scaled one."""
    others = batch.kept.keys() - (() if batch.metric == "cosine" else batch.features)
    taken = {"id", "vector", *map(fold, others)}
    return batch.features if taken.isdisjoint(map(fold, batch.features)) else ()


def give_ids_their_type(folder: Path, id_type: str) -> None:
    """For a result, or a batch that lacks some files. The stores hold every id as uint64."""
    for path in list(folder.glob("*.parquet")):
        pq.write_table(_with_ids_in(pq.ParquetFile(path).read(), id_type), path)


def may_have_negative_ids(folder: Path) -> bool:
    """Whether an id in these files is either negative or at least 2^63, which only a label can tell."""
    columns = (pq.ParquetFile(path).read(["id"])["id"] for path in folder.glob("*.parquet"))
    return any((pc.max(ids).as_py() or 0) >= 2**63 for ids in columns)


def _next_rows(pieces: Iterator[pa.Table], waiting: list[pa.Table], count: int) -> Iterator[pa.Table]:
    while count:
        piece = waiting.pop() if waiting else next(pieces)
        yield piece[:count]
        if len(piece) > count:
            waiting.append(piece[count:])
        count -= min(count, len(piece))


def _with_ids_in(rows: pa.Table, id_type: str) -> pa.Table:
    kind = pa.type_for_alias(id_type)
    for name, wanted in {"id": kind, "neighbors": pa.list_(kind)}.items():
        if (place := rows.schema.get_field_index(name)) >= 0:
            rows = rows.set_column(place, name, rows[name].cast(wanted, safe=False))
    return rows
