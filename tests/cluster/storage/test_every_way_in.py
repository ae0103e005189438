"""A random table gives the same ids, lists and kept values in every form, and by every way in.

A form may be refused only if it holds a column that is not ordinary, and then only with Kestrel's own error.
"""

import collections
import contextlib
import csv
import datetime
import sqlite3
import uuid
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple

import duckdb
import kestrel
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.errors import InputError

ROWS, K = 30, 3
NOON = datetime.datetime(2027, 1, 1, 12, tzinfo=datetime.UTC)
#: Each kind of column, with its type and its value for a number below 1,000.
IDS = {
    "integer": (pa.int64(), lambda n: n * 2**53 + 1),
    "negative": (pa.int64(), lambda n: n - 500),
    "text": (pa.string(), lambda n: f"{n:04}"),
    "bytes": (pa.binary(), lambda n: b"\0%d" % n),
    "uuid": (pa.uuid(), lambda n: uuid.UUID(int=n).bytes),
    "none": None,
}
FEATURES = [pa.float32(), pa.float64(), pa.int8(), pa.uint16(), pa.uint32(), pa.int64(), pa.uint64()]
#: What CSV and SQLite can say.
PLAIN = {
    "card": (pa.int64(), lambda n: 6011000000000000001 + n),
    "amount": (pa.float64(), lambda n: (123456789 + n) / 100),
    "zip": (pa.string(), lambda n: f"{n:05}"),
    "shop": (pa.string(), lambda n: ['Café "Nord"', "a,b;c", "two\nlines", "=1+1", "NA", None][n % 6]),
    "balance": (pa.string(), lambda n: f"987654321098765.{n:03}1"),
}
RICH = {
    "price": (pa.decimal128(20, 2), lambda n: Decimal(10**18 + n).scaleb(-2)),
    "day": (pa.date32(), lambda n: NOON.date() + datetime.timedelta(n)),
    "moment": (pa.timestamp("us", "UTC"), lambda n: NOON + datetime.timedelta(microseconds=n)),
    "flag": (pa.bool_(), lambda n: [True, False, None][n % 3]),
    "hash": (pa.binary(), lambda n: b"\0%d\xff" % n),
    "tags": (pa.list_(pa.string()), lambda n: ["web", "abroad"][: n % 3]),
    "place": (pa.struct({"town": pa.string(), "floor": pa.int64()}), lambda n: {"town": "Ulm", "floor": n}),
    "sector": (pa.dictionary(pa.int32(), pa.string()), lambda n: ["food", "fuel"][n % 2]),
}


class Sample(NamedTuple):
    table: pa.Table
    features: list[str]
    keep: list[str]
    folder: Path
    rng: np.random.Generator

    def expected(self) -> list[dict[str, Any]]:
        """By brute force. The first feature is chosen so that no two distances tie."""
        rows = self.table.to_pylist()
        points = np.array([[row[name] for name in self.features] for row in rows], np.float64)
        squared = ((points[:, None] - points) ** 2).sum(axis=2)
        assert (np.diff(np.sort(squared)[:, : K + 2]) > 0).all()
        names = [row.get("id", at) for at, row in enumerate(rows)]
        return [
            {"id": name, "neighbors": [names[at] for at in near], **{kept: row[kept] for kept in self.keep}}
            for name, row, near in zip(names, rows, np.argsort(squared)[:, 1 : K + 1], strict=True)
        ]


def sample(seed: int, ids: str, kept: dict[str, Any], folder: Path) -> Sample:
    rng = np.random.default_rng(seed)
    kinds = {name: kept[name] for name in rng.choice(list(kept), 4, replace=False).tolist()}
    columns = {
        name: pa.array(list(map(value, rng.permutation(1000)[:ROWS].tolist())), kind)
        for name, (kind, value) in (kinds | ({"id": IDS[ids]} if IDS[ids] else {})).items()
    }
    columns["x"] = pa.array(rng.integers(0, 2**20, ROWS) / 2**13)
    for name in "y", "none":
        columns[name] = pa.array(rng.integers(0, 100, ROWS)).cast(FEATURES[rng.integers(len(FEATURES))])
    table = pa.table({name: columns[name] for name in rng.permutation(list(columns)).tolist()})
    folder.mkdir()
    return Sample(table, ["x", "y", "none"], [*kinds, "x"], folder, rng)


def in_files(
    suffix: str, write: Callable[[pa.Table, str, np.random.Generator], object]
) -> Callable[[Sample], list[str]]:
    """Three parts with their columns in different orders, of which one has a single row and one has none."""

    def form(given: Sample) -> list[str]:
        paths = [f"{given.folder}/{part}.{suffix}" for part in "abc"]
        for path, rows in zip(paths, [given.table[:1], given.table[:0], given.table[1:]], strict=True):
            write(rows.select(given.rng.permutation(rows.num_columns).tolist()), path, given.rng)
        return paths

    return form


def write_csv(table: pa.Table, path: str, rng: np.random.Generator) -> None:
    separator = rng.choice(list(",;\t|"))
    spelt = lambda value: (
        str(value).replace(".", ",") if separator == ";" and isinstance(value, float) else value
    )
    with open(path, "w", encoding=rng.choice(["utf-8", "utf-8-sig"]), newline="") as file:
        file.write(rng.choice(["", "Payments\n\n"]))
        writer = csv.writer(file, delimiter=separator, quoting=int(rng.integers(2)))
        writer.writerow(map(rng.choice([str, str.upper]), table.column_names))
        writer.writerows(map(spelt, row.values()) for row in table.to_pylist())


def write_stream(table: pa.Table, path: str, _: object) -> None:
    with pa.ipc.new_stream(path, table.schema) as writer:
        writer.write_table(table, 7)


def sqlite_rows(given: Sample) -> list[sqlite3.Row]:
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        given.table.to_pandas().to_sql("feed", database, index=False)
        database.row_factory = sqlite3.Row
        return database.execute("select * from feed").fetchall()


def namedtuples(given: Sample) -> collections.deque[Any]:
    row = collections.namedtuple("Row", given.table.column_names)
    return collections.deque(row(**values) for values in given.table.to_pylist())


def records(given: Sample) -> np.recarray:
    as_bytes = {field.name: "S8" for field in given.table.schema if field.type == pa.binary()}
    return pd.DataFrame(given.table.to_pylist(), dtype=object).to_records(False, as_bytes)


def indexed(given: Sample) -> pd.DataFrame:
    frame = pd.DataFrame(given.table.to_pylist())
    return frame.set_index("id") if "id" in frame else frame


def series(given: Sample) -> pd.Series:
    return pd.Series(
        given.table.select(list({*given.features, *given.keep})).to_pylist(), indexed(given).index
    )


PLAIN_FORMS = {"csv": in_files("csv", write_csv), "sqlite": sqlite_rows}
FORMS = PLAIN_FORMS | {
    "parquet": in_files("parquet", lambda table, path, _: pq.write_table(table, path, 7)),
    "stream": in_files("arrows", write_stream),
    "polars-ipc": in_files("arrow", lambda table, path, _: pl.from_arrow(table).write_ipc(path)),
    "polars-parquet": in_files("parquet", lambda table, path, _: pl.from_arrow(table).write_parquet(path)),
    "arrow": lambda given: given.table,
    "duckdb": lambda given: duckdb.from_arrow(given.table),
    "pandas": lambda given: given.table.to_pandas(),
    "pandas-arrow": lambda given: given.table.to_pandas(types_mapper=pd.ArrowDtype),
    "pandas-index": indexed,
    "pandas-series": series,
    "polars": lambda given: pl.from_arrow(given.table),
    "polars-rows": lambda given: pl.DataFrame(given.table.to_pylist()),
    "dicts": lambda given: given.table.to_pylist(),
    "namedtuples": namedtuples,
    "records": records,
}
#: Polars makes Objects of UUIDs.
UNUSUAL = {("polars-rows", "uuid")}


def listed(found: pa.Table, given: Sample) -> list[dict[str, Any]]:
    """The rows of a result, with keys in place of row numbers, or with those numbers counted from 0."""
    rows = found.to_pylist()
    first = 0 if "id" in given.table.column_names else min(row["id"] for row in rows)
    names = {row["id"]: row.get("key", row["id"] - first) for row in rows}
    if pa.uuid() in given.table.schema.types:  # Polars hands them over as bytes, and DuckDB as text.
        names = {
            at: uuid.UUID(key.hex() if isinstance(key, bytes) else str(key)) for at, key in names.items()
        }
    return [
        {"id": names[row["id"]], "neighbors": [names[near] for near in row["neighbors"]]}
        | {kept: row[kept] for kept in given.keep}
        for row in rows
    ]


def by_command(paths: list[str], given: Sample) -> pa.Table:
    arguments = [*paths, out := f"{given.folder}/out", "--vector-column", ",".join(given.features)]
    assert cli.main(["knn", *arguments, f"--k={K}", "--keep", ",".join(given.keep)]) == 0
    assert cli.main(["verify", *arguments]) == 0
    return pq.read_table(out)


def assert_same(found: pa.Table, given: Sample, way: str) -> None:
    by_id = lambda rows: {row["id"]: row for row in rows}
    assert len(found) == ROWS and by_id(listed(found, given)) == by_id(given.expected()), way


@pytest.mark.parametrize("form", FORMS)
def test_every_way_in_gives_the_same_rows(rig, tmp_path, form):
    place, is_plain = list(FORMS).index(form), form in PLAIN_FORMS
    kinds = [ids for ids in IDS if not (is_plain and ids in ("bytes", "uuid"))]
    for number, ids in enumerate(kinds):
        given = sample(100 * place + number, ids, PLAIN if is_plain else PLAIN | RICH, tmp_path / ids)
        points, options = FORMS[form](given), {"vector_column": given.features, "keep": given.keep}
        with contextlib.suppress(*[InputError] * ((form, ids) in UNUSUAL)):
            assert_same(kestrel.knn(points, K, **options).to_arrow(), given, f"knn, {ids}")
            assert_same(kestrel.Index(points, **options).search(k=K).to_arrow(), given, f"Index, {ids}")
            if isinstance(points, list) and isinstance(points[0], str):
                assert_same(by_command(points, given), given, f"the command, {ids}")
            # A job takes a second, so each form is ingested with one kind of id.
            if number == place % len(kinds):
                rig.client.ingest(form, points, first_id=0 if ids == "none" else None, **options)
                assert_same(rig.client.run(form, form, K).to_arrow(), given, f"ingest, {ids}")


@pytest.mark.parametrize(
    "form", ["sqlite", "arrow", "pandas", "pandas-arrow", "polars", "dicts", "namedtuples", "records"]
)
def test_the_transformer_gives_the_same_lists_and_never_searches_ids(tmp_path, form):
    given = sample(list(FORMS).index(form), "none", PLAIN, tmp_path / form)
    features = given.table.select(given.features)
    fitted = kestrel.KNeighborsTransformer(n_neighbors=K).fit(FORMS[form](given._replace(table=features)))
    assert fitted.kneighbors()[1].tolist() == [row["neighbors"] for row in given.expected()]
    with pytest.raises(InputError, match="may be an id"):
        fitted.fit(FORMS[form](given._replace(table=features.append_column("id", [range(ROWS)]))))
