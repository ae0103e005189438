"""A feed takes the kept types of its dataset, and `verify` knows that."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from kestrel.errors import ConflictError, InputError

from tests.cluster.catalog.test_admission import held_ingest, written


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


def test_cards_that_a_spreadsheet_has_rounded_are_refused(rig, tmp_path):
    (feed := tmp_path / "day.csv").write_text("id,x,card\n0,0,4111111111111007\n")
    rig.client.ingest("sheet", feed, keep="card")
    feed.write_text("id,x,card\n1,1,1.5E+01\n2,2,4.11111E+15\n")
    with pytest.raises(InputError, match=r"line 3 has 4\.11111E\+15 under 'card'"):
        rig.client.ingest("sheet", feed, keep="card")
    feed.write_text("id,x,card\n1,1,\n2,2,4111111111111009.0\n")
    rig.client.ingest("sheet", feed, keep="card")
    cards = rig.client.run("sheet", "sheet", 1).to_arrow().sort_by("id")["card"]
    assert cards.to_pylist() == [4111111111111007, None, 4111111111111009]


def test_they_are_also_refused_among_whole_decimals(rig, tmp_path):
    cards = pa.array([4111111111111007, 4111111111111008], pa.decimal128(38, 0))
    rig.client.ingest("oracle", pa.table({"id": [0, 1], "x": [0.0, 1.0], "card": cards}), keep="card")
    (feed := tmp_path / "day.csv").write_text("id,x,card\n2,2,4.11111E+15\n")
    with pytest.raises(InputError, match="a program has rounded"):
        rig.client.ingest("oracle", feed, keep="card")
    feed.write_text("id,x,card\n2,2,4111111111111009\n")
    assert rig.client.ingest("oracle", feed, keep="card").points == 1


def test_cards_stay_integers_after_a_day_of_whole_decimals(rig):
    for day, kind in enumerate([pa.int64(), pa.decimal128(38, 18)]):
        feed = rig.points(1, day).append_column("card", pa.array([1128 + day], kind))
        rig.client.ingest("spark", feed, keep="card")
    cards = rig.client.run("spark", "spark", 1).to_arrow().sort_by("id")["card"]
    assert list(map(str, cards.to_pylist())) == ["1128", "1129"]


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_cards_are_integers_again_once_a_batch_with_fractions_has_gone(rig, tmp_path, suffix):
    def ingest(day: int, card: float) -> None:
        rows, feed = pa.table({"id": [day], "x": [float(day)], "card": [card]}), tmp_path / f"{day}.{suffix}"
        (pq.write_table if suffix == "parquet" else pyarrow.csv.write_csv)(rows, feed)
        rig.client.ingest(dataset, feed, batch=f"b{day}", vector_column=["x"], keep="card")

    def cards(job: str) -> list[str]:
        return list(map(str, rig.client.run(dataset, job, 1).to_arrow().sort_by("id")["card"].to_pylist()))

    dataset = f"odd-{suffix}"
    for day, card in 2 * [(0, 1040), (1, 59.5), (2, 1042), (3, 1043.0)]:
        ingest(day, card)
    assert cards(f"{dataset}-with") == ["1040.00", "59.50", "1042.00", "1043.00"]
    with pytest.raises(ConflictError, match="other values of card"):
        ingest(1, 1041)
    rig.client.drop(dataset, "b0", "b1")
    ingest(1, 1041)
    assert cards(f"{dataset}-without") == ["1041", "1042", "1043"]


@pytest.mark.parametrize(("later", "kind"), [(19.5, "f4"), (0.25, "f2")])
def test_narrow_floats_are_taken_after_a_day_of_integers(rig, tmp_path, later, kind):
    name, feeds = kind, [tmp_path / "a.parquet", tmp_path / "b.parquet"]
    for day, amounts in enumerate([[20, 30], np.array([later, 7], kind)]):
        pq.write_table(rig.points(2, 2 * day).append_column("amount", [amounts]), feeds[day])
    for feed in 2 * feeds:
        rig.client.ingest(name, feed, keep="amount")
    amounts = rig.client.run(name, name, 1).to_arrow().sort_by("id")["amount"]
    assert amounts.to_pylist() == [20, 30, Decimal(str(later)), 7]
    rig.kestrel("export", name, tmp_path / "out")
    rig.kestrel("verify", *feeds, tmp_path / "out")


@pytest.mark.parametrize("kind", [pa.int64(), pa.decimal128(19, 0), pa.list_(pa.int64())], ids=str)
def test_floats_that_may_be_rounded_cards_are_refused(rig, kind):
    """One missing card makes pandas write all the others as float64."""

    def ingest(day: int, card: float, own: pa.DataType | None = None) -> None:
        cards = pa.array([[card] if pa.types.is_list(kind) else card], own)
        rig.client.ingest(f"tokens-{kind.id}", rig.points(1, day).append_column("card", cards), keep="card")

    ingest(0, 1234567890123456789, kind)
    with pytest.raises(InputError, match="may have been rounded"):
        ingest(1, 1234567890123456789.0)
    ingest(2, 4111111111111111.0)


def test_wide_decimals_are_taken_after_a_day_of_whole_amounts(rig):
    wide = [pa.array([Decimal(text)], pa.decimal128(38, 9)) for text in ("19.99", "0.125")]
    for day, amount in enumerate([pa.array([20]), *wide]):
        rig.client.ingest("wide", rig.points(1, day).append_column("amount", amount), keep="amount")
    amounts = rig.client.run("wide", "wide", 1).to_arrow().sort_by("id")["amount"]
    assert amounts.to_pylist() == [20, Decimal("19.99"), Decimal("0.125")]


def test_finer_times_are_refused_while_a_batch_has_one_that_they_cannot_hold(rig):
    def ingest(day: int, time: int, unit: str) -> str:
        rows = rig.points(1, day).append_column("until", pa.array([time], pa.timestamp(unit)))
        return rig.client.ingest("never", rows, keep="until").name

    ingest(0, 1, "ms")
    sentinel = ingest(1, 2**63 - 1, "ms")
    with pytest.raises(InputError, match=f"batch {sentinel}"):
        ingest(2, 1, "us")
    rig.client.drop("never", sentinel)
    ingest(2, 1, "us")


@pytest.mark.parametrize("held", ["us", "ms"])
def test_so_are_they_if_that_batch_arrives_at_the_same_moment(rig, tmp_path, held):
    def rows(day: int, time: int, unit: str) -> pa.Table:
        return rig.points(1, day).append_column("until", pa.array([time], pa.timestamp(unit)))

    dataset, feeds = f"racing-{held}", {"us": rows(1, 1, "us"), "ms": rows(2, 2**63 - 1, "ms")}
    rig.client.ingest(dataset, rows(0, 1, "ms"), keep="until")
    feed = written(feeds.pop(held), tmp_path / "held.parquet")
    finish = held_ingest(rig, "ingest.before_record", dataset, feed, "--keep=until")
    rig.client.ingest(dataset, *feeds.values(), keep="until")
    assert finish() == InputError.exit_code
    assert len(rig.client.batches(dataset)) == 2


@pytest.mark.parametrize(("held", "other"), [("us", "ms"), ("ms", "us")])
def test_ordinary_times_in_two_units_may_arrive_at_the_same_moment(rig, tmp_path, held, other):
    def rows(day: int, unit: str) -> pa.Table:
        return rig.points(1, day).append_column("until", pa.array([day], pa.timestamp(unit)))

    rig.client.ingest(dataset := f"ordinary-{held}", rows(0, "ms"), keep="until")
    feed = written(rows(1, held), tmp_path / "held.parquet")
    finish = held_ingest(rig, "ingest.before_record", dataset, feed, "--keep=until")
    rig.client.ingest(dataset, rows(2, other), keep="until")
    assert finish() == 0 and len(rig.client.batches(dataset)) == 3
