"""`run --without` takes and refuses the values that `--exclude` does."""

import uuid
from datetime import date, datetime, timedelta
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
from kestrel.io.keys import hashes
from kestrel.results.conditions import Condition, comparable, written_values
from kestrel.results.sought import Sought

from tests.local.test_exclusions import LONG, MISSPELT


def sought_among(cards: pa.Array, values: list) -> tuple[Sought, list]:
    """Shows it only the rows that a node would send."""
    sought = Sought("card", written_values(Condition("card", "=", values), cards.type), cards.type)
    rows = pa.table({"row": range(len(cards)), "card": cards})
    if sought.numbers is not None:
        own = comparable(rows["card"]).combine_chunks()
        numbers = hashes(own, loosely=True) if sought.is_hashed else own.to_numpy().astype(np.uint64)
        rows = rows.filter(np.isin(numbers, sought.numbers).reshape(len(cards), -1).any(axis=1))
    return sought, sought.passing(rows)["row"].to_pylist()


@pytest.mark.parametrize(
    ("cards", "given"),
    [
        (pa.array(["C1", "C2"]), b"C1"),
        (pa.array(["C1", "C2"]), np.bytes_(b"C1")),
        (pa.array(["C1", "C2"]), pa.scalar(b"C1")),
        (pa.array([b"C1", b"\xc1"]), b"C1"),
        (pa.array([4 * 10**15, 4]), 4e15),
        (pa.array([1e22, 1.0]), 1e22),
        (pa.array([0.1, 1.0], pa.float32()), np.float32(0.1)),
        (pa.array([timedelta(1, 5), timedelta(0, 5)]), timedelta(1, 5)),
        (pa.array([date(2026, 3, 1), date(2026, 3, 2)]), date(2026, 3, 1)),
        (pa.array([datetime(2026, 3, 1, 5), datetime(2026, 3, 1)]), datetime(2026, 3, 1, 5)),
        (pa.array([Decimal("1.50"), Decimal(2)]), Decimal("1.5")),
        (pa.array([True, False]), True),
        (pa.array([uuid.UUID(int=1).bytes, uuid.UUID(int=2).bytes], pa.uuid()), uuid.UUID(int=1)),
        (pa.array([None, "C2"]), None),
    ],
    ids=lambda each: str(getattr(each, "type", "")),
)
def test_a_value_of_any_type_finds_its_rows(cards, given):
    sought, rows = sought_among(cards, [given])
    assert (rows, sought.matched(), sought.near_miss()) == ([0], 1, None)


#: No node could tell these from other cards. `--exclude` refuses them if their card would be listed.
UNSEEN = "abcd stolen", "E10-2026-03-01-a", "6333333333333330000"


@pytest.mark.parametrize(("card", "written"), [pair for pair in MISSPELT if pair[1] not in UNSEEN])
def test_a_value_that_only_resembles_a_card_is_noticed(card, written):
    cards = pa.array([each for each, _ in MISSPELT])
    assert sought_among(cards, ["gone", written])[0].near_miss()[:2] == (written, card)
    assert not sought_among(cards, ["gone", card])[0].near_miss()


def test_a_near_miss_is_noticed_among_more_values_than_are_guessed_at():
    gone = [f"G{number:06}" for number in range(30_000)]
    for written in "c123456", "C123456 stolen":
        assert sought_among(pa.array(["C123456", "C7"]), [*gone, written])[0].near_miss().twin == "C123456"


def test_a_card_without_rows_is_not_taken_for_another():
    cards = pa.array(["A1011", "Shell", "10.1.11.1", "7", "007", str(LONG + 1), str(LONG + 2)])
    sought, rows = sought_among(cards, ["A1011-2", "Shell Shop", "10.11.1.1", "7", str(LONG)])
    assert rows == [3] and not sought.near_miss()


def test_zeroed_numbers_are_refused_unless_chance_explains_their_twins():
    cards, gone = pa.array([LONG + 7]), [LONG + 1000 * number for number in range(1, 500)]
    assert sought_among(cards, [LONG, *gone[:5]])[0].near_miss().twin == str(LONG + 7)
    assert not sought_among(cards, [LONG, *gone])[0].near_miss()


@pytest.mark.parametrize(
    ("cards", "gone"),
    [
        (["A482", "A17-2"], "A48-2"),
        (["k4Ab", "k9zZ"], "k4aB"),
        ([str(LONG + each) for each in (7, 21, 22)], str(LONG)),
    ],
)
def test_a_card_in_the_usual_format_is_no_slip_among_dense_ones(cards, gone):
    sought, _ = sought_among(pa.array(cards), [gone])
    assert sought.near_miss() and not sought.near_miss(lambda: cards)
    assert sought_among(pa.array(cards), [f"{cards[0]} "])[0].near_miss(lambda: cards)


@pytest.mark.parametrize(
    ("digits", "kind"), [(19, pa.string()), (19, pa.int64()), (16, pa.decimal128(20, 0))]
)
def test_a_list_that_is_zeroed_throughout_is_noticed_where_no_twin_is_sought(digits, kind):
    cards = [6 * 10 ** (digits - 1) + 123457 * number for number in range(1, 9)]
    zeroed = [str(card)[:15].ljust(digits, "0") for card in cards]
    assert sought_among(pa.array(cards).cast(kind), zeroed)[0].zeroed_beyond_guessing() == zeroed[0]
    assert not sought_among(pa.array(cards).cast(kind), [*cards, zeroed[0]])[0].zeroed_beyond_guessing()
