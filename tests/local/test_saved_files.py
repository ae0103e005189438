"""Files and values as people really make them. Each is read as it was meant, or is refused with the cause."""

import datetime
import os
from decimal import Decimal
from pathlib import Path

import kestrel
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import _native, cli
from kestrel.errors import InputError, StorageError
from kestrel.io import drift, inputs, rejects
from kestrel.io.feeds import Rejects
from kestrel.io.lake import copies, listing
from kestrel.io.shards import PinnedInput
from kestrel.io.source import Reading, open_files
from kestrel.io.staging import staged_folder

POINTS = np.random.default_rng(0).standard_normal((20, 3), np.float32)
TABLE = pa.table({"id": range(20), "vector": list(POINTS)})
FRAME = pd.DataFrame(POINTS, columns=list("xyz")).assign(id=range(20))
DIGEST = kestrel.knn(POINTS, 3).report["digest"]


@pytest.fixture(autouse=True)
def _in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def csv(header: str, *rows: str) -> str:
    Path("a.csv").write_text("\n".join([header, *rows, ""]))
    return "a.csv"


@pytest.mark.parametrize("gap", ["NA", "NULL", r"\N", "NaN", "None", "<NA>", "-"])
@pytest.mark.parametrize("prefix", ["", "00", "txn-"])
def test_a_missing_id_among_numbered_ones_is_no_key(gap, prefix):
    with pytest.raises(InputError, match="row 1 has (a null|no) id"):
        kestrel.knn(csv("id,x", f"{prefix}7,0", f"{gap},1", f"{prefix}9,2", *["xyz,3"] * bool(prefix)))
    assert kestrel.knn(csv("id,x", "DE,0", f"{gap},1")).kept["key"].to_pylist() == ["DE", gap]


@pytest.mark.parametrize("mark", ["", "\ufeff"])
@pytest.mark.parametrize("header", ["id,0,1", ",0,1"])
def test_the_header_of_a_joined_file_is_no_point(header, mark):
    with pytest.raises(InputError, match="line 3 has the names again"):
        kestrel.knn(csv(header, "5,0.5,2", mark + header, "6,1.5,3"), vector_column="0,1")


def test_the_header_that_pandas_gives_a_matrix_is_one():
    pd.DataFrame(POINTS).to_csv("a.csv")
    assert kestrel.knn("a.csv", 3, vector_column="0,1,2").report["digest"] == DIGEST


@pytest.mark.parametrize("other", ["4.11112E+15", "4111111111111007", "0411111111111", "NA", ""])
@pytest.mark.parametrize("card", ["4.11111E+15", "4E+15", "4.11111111111101e+15"])
def test_rounded_cards_are_refused_though_nothing_says_that_they_are_cards(card, other):
    with pytest.raises(InputError, match="line 2 .* a program has rounded"):
        kestrel.knn(csv("id,x,card", f"1,0,{card}", f"2,1,{other}"), keep="card")


def test_a_cell_of_text_does_not_hide_rounded_cards():
    with pytest.raises(InputError, match="line 2 .* a program has rounded"):
        kestrel.knn(csv("id,x,card", "1,0,4.11111E+15", "2,1,cash", "3,2,4.11112E+15"), keep="card")


@pytest.mark.parametrize("cells", [("4.11111e+15", "3.7e+14"), ("4.111111111111111e+18", "")])
def test_cards_that_r_or_pandas_rounded_are_refused(cells):
    with pytest.raises(InputError, match="line 2 .* a program has rounded"):
        kestrel.knn(csv("id,x,card", f"1,0,{cells[0]}", f"2,1,{cells[1]}"), keep="card")


@pytest.mark.parametrize(
    "cells",
    [("1.5E+12", "2.5"), ("1.5E+12", "2.5E+30"), ("1.7e+18", "3"), ("1.5E+12", "x"), ("2.5e+14", "35")],
)
def test_other_large_numbers_are_kept(cells):
    kept = kestrel.knn(csv("id,x,mass", f"1,0,{cells[0]}", f"2,1,{cells[1]}"), keep="mass").kept
    assert float(kept["mass"][0].as_py()) == float(cells[0])


@pytest.mark.parametrize("step", [1, -1])
def test_parquet_beside_a_csv_needs_the_same_features(step):
    FRAME[5:].to_parquet("b.parquet", index=False)
    FRAME[:5][["z", "id", "y", "x"]].to_csv("a.csv", index=False)
    paths = ["a.csv", "b.parquet"][::step]
    assert len(kestrel.knn(paths).ids) == 20
    FRAME[:5].drop(columns="z").to_csv("a.csv", index=False)
    with pytest.raises(InputError, match=r"only b\.parquet has 'z'"):
        kestrel.knn(paths)
    assert kestrel.knn(paths, vector_column="x,y").report["dim"] == 2


def test_a_wide_csv_is_not_opened_for_each_column(monkeypatch):
    pd.DataFrame(np.random.default_rng(0).random((20, 300))).add_prefix("f").to_csv("a.csv", index=False)
    opened, parquet_file = [], pq.ParquetFile
    monkeypatch.setattr(
        pq, "ParquetFile", lambda *given, **more: opened.append(1) or parquet_file(*given, **more)
    )
    assert kestrel.knn("a.csv").report["dim"] == 300 and len(opened) < 10


@pytest.mark.parametrize("writer", [pa.ipc.new_file, pa.ipc.new_stream])
def test_an_arrow_file_of_one_batch_is_copied_in_pieces(writer):
    lists = pa.FixedSizeListArray.from_arrays(np.arange(6_000_000, dtype=np.float32), 100)
    with writer("a.arrow", (table := pa.table({"vector": lists})).schema) as file:
        file.write_table(table)
    with copies.of_inputs(["a.arrow"], ["id", "vector"]) as (copy,):
        assert pq.read_metadata(copy).num_row_groups == 3
        assert pq.ParquetFile(copy).read()["vector"].combine_chunks().flatten().equals(lists.flatten())


@pytest.mark.parametrize("name", ["amount", "AMOUNT", "Amount"])
def test_a_kept_feature_is_not_rounded_when_a_row_is_set_aside(name):
    feed, reading = csv("id,X,Amount", "1,0,1234567.89", "2,,5"), Reading(vector_column="x,amount")
    with rejects.sifted([feed], reading, [name], Rejects("bad.csv", 1, lambda _: None)) as good:
        (piece,) = open_files(good, reading, [name]).kept.pieces()
    assert piece[name].to_pylist() == [1234567.89]


def test_a_row_without_its_key_is_refused_on_every_way_in():
    pq.write_table(table := TABLE.set_column(0, "id", [[*"abcdefg", None, *"hijklmnopqrs"]]), "a.parquet")
    for given in table, table.set_column(0, "id", table["id"].dictionary_encode()), "a.parquet":
        with pytest.raises(InputError, match="row 7 has no id"):
            kestrel.knn(given)
    with pytest.raises(InputError, match="row 7 has no id"):
        PinnedInput(["a.parquet"], Reading())


def test_a_column_whose_name_begins_like_another_is_not_part_of_it():
    pq.write_table(
        TABLE.append_column("id.1", [["text"] * 20]).append_column("id.x", [[-1] * 20]), "a.parquet"
    )
    assert not PinnedInput(["a.parquet"], Reading()).has_negative_ids


def test_pythons_integers_of_64_bits_are_ids():
    ids = [2**64 - 1, *range(18), 2**63]
    assert kestrel.knn(POINTS, ids=ids).ids.tolist() == ids
    assert (
        kestrel.knn([{"id": own, "vector": row} for own, row in zip(ids, POINTS, strict=True)]).ids.tolist()
        == ids
    )
    with pytest.raises(InputError, match="give 20 integers"):
        kestrel.knn(POINTS, ids=[*ids[:-1], -1])


@pytest.mark.parametrize(
    ("pattern", "days"), [("[^3]", "12^"), ("[!3]", "12^"), ("[^1-2]", "3^"), ("[1^]", "1^"), ("[^^]", "123")]
)
def test_a_caret_negates_a_set_as_in_the_shell(pattern, days):
    for day in "123^":
        pq.write_table(TABLE, f"{day}.parquet")
    found = listing.search(listing.Location.parse(f"{pattern}.parquet"))
    assert "".join(Path(each.url).stem for each in found) == days


@pytest.mark.parametrize(("one", "other"), [("s3", "s3a"), ("az", "abfs"), ("abfss", "abfs")])
def test_an_object_is_named_twice_under_two_schemes(one, other):
    with pytest.raises(InputError, match="one and the same"):
        listing.refuse_repeats([f"{one}://lake/a.parquet", f"{other}://lake/a.parquet"])


def test_a_file_that_arrives_under_a_glob_is_noticed():
    pq.write_table(TABLE[:10], "day-1.parquet")
    with inputs.opened("day-*") as source:
        pq.write_table(TABLE[10:], "other.parquet")
        source.points.check_unchanged()
        pq.write_table(TABLE[10:], "day-2.parquet")
        with pytest.raises(InputError, match=r"day-2\.parquet: was added"):
            source.points.check_unchanged()


def test_on_ray_it_is_noticed_too_unless_it_is_the_jobs_own_output():
    pq.write_table(TABLE, "a.parquet")
    pinned = PinnedInput(["*"], Reading())
    os.mkdir("out")
    pq.write_table(TABLE, "out/rows.parquet")
    pinned.require_unchanged(os.path.abspath("out"))
    pq.write_table(TABLE, "outer.parquet")
    with pytest.raises(InputError, match=r"outer\.parquet: was added"):
        pinned.require_unchanged(os.path.abspath("out"))


@pytest.mark.parametrize("kind", [pa.decimal32(9, 2), pa.decimal64(18, 2)])
def test_narrow_decimals_are_numbers_like_others(kind):
    table = TABLE.append_column("amount", pa.array([Decimal("19.99"), Decimal(5)] * 10, kind))
    grown = drift.with_fractions({"amount": "int64"}, table.schema, lambda: [table])
    assert grown == {"amount": "decimal128(22, 2)"}
    found = kestrel.knn(table, 3, scores=True, keep="amount")
    for where in "amount=19.99", "amount > 5", "amount != 5", {"amount": 19.99}:
        assert len(found.outliers(where=where)) == 10
    assert len(found.outliers(by="amount")) == 2


PARIS = pd.Timestamp(2026, 3, 30, 9, tz="Europe/Paris")
KEPT = {"hour": "09", "day": "2026-03-30", "at": PARIS, "date": PARIS.date(), "price": Decimal("0.25")}


@pytest.fixture(scope="module")
def with_times():
    table = pa.table({**TABLE.to_pydict(), **{name: [value] * 20 for name, value in KEPT.items()}})
    return kestrel.knn(table, 3, scores=True, keep=list(KEPT))


@pytest.mark.parametrize(
    ("name", "refused", "taken"),
    [
        ("hour", 9, "09"),
        ("day", pd.Timestamp("2026-03-30"), datetime.date(2026, 3, 30)),
        ("at", PARIS.tz_localize(None), PARIS.tz_convert("UTC")),
        ("date", PARIS.tz_localize(None), pd.Timestamp("2026-03-30")),
        ("price", 0.251, 0.25),
    ],
)
def test_a_value_of_another_kind_selects_what_it_means_or_is_refused(with_times, name, refused, taken):
    assert len(with_times.outliers(where={name: taken})) == 20
    with pytest.raises(InputError, match=name):
        with_times.outliers(where={name: refused})


def test_a_disk_that_fills_as_columns_are_attached_is_known_as_full():
    pq.write_table(TABLE, "a.parquet")
    assert cli.main(["knn", "a.parquet", "out", "--quiet"]) == 0
    rows = next(Path("out").glob("*.parquet"))
    pq.write_table(pa.table({"card": range(pq.read_metadata(rows).num_rows)}), "more.parquet")
    rows.with_suffix(".wide").symlink_to("/dev/full")
    with pytest.raises(StorageError, match="other: the disk is full"), staged_folder("other"):
        _native.attach_columns_in_place(rows, Path("more.parquet"))
