"""A feed takes the kept types of its dataset, and `verify` knows that."""

from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel.errors import InputError


def test_days_whose_values_look_different_are_taken_unchanged_and_verified(rig, tmp_path):
    days = {"a": ["02134,late,19.99"], "b": ["94103,1.50,20"], "c": ["10001,,7.5"], "quiet": []}
    feeds = [tmp_path / f"{day}.csv" for day in days]
    for at, (feed, rows) in enumerate(zip(feeds, days.values(), strict=True)):
        feed.write_text("\n".join(["id,x,zip,note,amount", *(f"{at},{at},{row}" for row in rows)]))
        rig.kestrel("ingest", "days", feed, "--keep=zip,note,amount")
    rig.client.run("days", "days", 1)
    rig.kestrel("export", "days", tmp_path / "out")
    assert pq.read_table(tmp_path / "out").sort_by("id").select(["zip", "note", "amount"]).to_pydict() == {
        "zip": ["02134", "94103", "10001"],
        "note": ["late", "1.50", None],
        "amount": [19.99, 20, 7.5],
    }
    rig.kestrel("verify", *feeds, tmp_path / "out")
    assert (
        "these have ids"
        in rig.kestrel("ingest", "days", feeds[0], "--first-id=9", "--vector-column=x", check=False).stderr
    )


def test_keys_that_look_like_integers_for_a_day_stay_keys(rig, tmp_path):
    for day, key in enumerate(["007", "123"]):
        (feed := tmp_path / f"{day}.csv").write_text(f"id,x\n{key},{day}\n")
        rig.client.ingest("keyed", feed)
    assert sorted(rig.client.run("keyed", "keyed", 1).to_arrow()["key"].to_pylist()) == ["007", "123"]


def test_an_export_is_verified_against_feeds_whose_types_grew(rig, tmp_path):
    feeds = [tmp_path / "a.parquet", tmp_path / "b.parquet"]
    for at, kind in enumerate(["int32", "int64"]):
        rows = rig.points(10, 10 * at)
        pq.write_table(rows.append_column("card", rows["id"].cast(kind)), feeds[at])
        rig.client.ingest("grown", feeds[at], keep="card")
    rig.client.run("grown", "grown", 3)
    rig.kestrel("export", "grown", tmp_path / "out")
    rig.kestrel("verify", *feeds, tmp_path / "out")


def test_a_datasets_amounts_may_be_spelt_in_several_ways(rig, tmp_path):
    feeds = [tmp_path / "a.csv", tmp_path / "b.csv"]
    feeds[0].write_text("id,x,amount\n0,0,1.50\n")
    feeds[1].write_text(f"id,x,amount\n1,1,12.5\n2,2,12.50\n3,3,{19.99:.18e}\n")
    for feed in feeds:
        rig.client.ingest("spelt", feed, keep="amount")
    amounts = rig.client.run("spelt", "spelt", 1).to_arrow()["amount"]
    assert sorted(amounts.to_pylist()) == [1.5, 12.5, 12.5, 19.99]
    rig.kestrel("export", "spelt", tmp_path / "out")
    rig.kestrel("verify", *feeds, tmp_path / "out")


def test_a_code_with_a_zero_in_front_joins_numbers_only_once_they_are_text(rig, tmp_path):
    """It may or may not be the first day's code, whose zero a spreadsheet may have taken."""
    feeds = [tmp_path / f"{day}.csv" for day in range(4)]
    for day, cell in enumerate(cells := ["2134", "02134", "1.1", "1.10"]):
        feeds[day].write_text(f"id,x,code\n{day},{day},{cell}\n")
    first = rig.client.ingest("codes", feeds[0], keep="code")
    with pytest.raises(InputError, match="ingest the earlier batches again"):
        rig.client.ingest("codes", feeds[1], keep="code")
    rig.client.drop("codes", first.name)
    for day in (1, 0, 2, 3):
        rig.client.ingest("codes", feeds[day], keep="code")
    assert rig.client.run("codes", "codes", 1).to_arrow().sort_by("id")["code"].to_pylist() == cells


def test_fractions_are_taken_after_a_day_of_whole_amounts(rig, tmp_path):
    amounts = [str(2**53 + 1), "19.99", "7", "0.125"]
    feeds = [tmp_path / f"{day}.csv" for day in range(len(amounts))]
    for day, amount in enumerate(amounts):
        feeds[day].write_text(f"id,x,amount\n{day},{day},{amount}\n")
    for feed in 2 * feeds:
        rig.client.ingest("whole", feed, keep="amount")
    result = rig.client.run("whole", "whole", 1, scores=True)
    assert result.to_arrow().sort_by("id")["amount"].to_pylist() == list(map(Decimal, amounts))
    assert result.outliers(where=["amount > 7.5", "amount < 20"])["id"].to_pylist() == [1]
    assert result.outliers(where="amount=7")["id"].to_pylist() == [2]


def test_a_datasets_amounts_may_be_missing_or_in_javas_spelling(rig, tmp_path):
    for day, rows in enumerate(["0,0,1.5", "1,1,1.0E7\n2,2,NaN\n3,3,NA"]):
        (feed := tmp_path / f"{day}.csv").write_text(f"id,x,amount\n{rows}\n")
        rig.client.ingest("java", feed, keep="amount")
    found = rig.client.run("java", "java", 1)
    assert found.to_arrow().sort_by("id")["amount"].to_pylist() == [1.5, 1e7, None, None]


def test_cards_stay_integers_after_a_day_of_whole_decimals(rig):
    for day, kind in enumerate([pa.int64(), pa.decimal128(38, 18)]):
        feed = rig.points(1, day).append_column("card", pa.array([1128 + day], kind))
        rig.client.ingest("spark", feed, keep="card")
    cards = rig.client.run("spark", "spark", 1).to_arrow().sort_by("id")["card"]
    assert list(map(str, cards.to_pylist())) == ["1128", "1129"]
