"""A kept column is cast exactly when no value changes."""

import uuid
from decimal import Decimal

import pyarrow as pa
import pytest
from kestrel.io.drift import exact_cast, parse_type

MONEY = pa.decimal128(12, 2)
PRICE = pa.array([Decimal("19.99"), None], MONEY)


@pytest.mark.parametrize(
    ("one", "other"),
    [
        (PRICE, pa.array([19.99, None])),
        (pa.array([Decimal("0.25")], MONEY), pa.array([0.25], pa.float32())),
        (pa.array([Decimal("1e-7"), Decimal("1e20")], pa.decimal128(30, 8)), pa.array([1e-7, 1e20])),
        (pa.array([Decimal(-20)], MONEY), pa.array([-20])),
        (pa.array([0.25], pa.float16()), pa.array([0.25], pa.float32())),
        (PRICE.cast(pa.decimal32(7, 2)), PRICE.cast(pa.decimal128(38, 18))),
        (PRICE.cast(pa.decimal64(12, 2)), pa.array([19.99, None])),
        (pa.array([2**60]), pa.array([2.0**60])),
        (pa.nulls(2, pa.float64()), pa.nulls(2, pa.string())),
        (pa.nulls(2), pa.nulls(2, pa.uuid())),
        (pa.array([[7], None]), pa.array([[7], None], pa.large_list(pa.int32()))),
        (pa.array([[[0.5]]]), pa.array([[[0.5]]], pa.list_(pa.list_(pa.float32(), 1)))),
    ],
)
def test_equal_values_are_cast_either_way(one, other):
    for given, wanted in ((one, other), (other, one)):
        assert exact_cast(given, parse_type(str(wanted.type))) == wanted
        assert exact_cast(pa.chunked_array([given]), wanted.type) == pa.chunked_array([wanted])


@pytest.mark.parametrize(
    ("column", "kind"),
    [
        (PRICE, pa.float32()),
        (PRICE, pa.int64()),
        (PRICE, pa.decimal32(3, 2)),
        (pa.array([0.1]), pa.float16()),
        (PRICE, pa.decimal128(3, 2)),
        (pa.array([19.99], pa.float32()), MONEY),
        (pa.array([19.991]), MONEY),
        (pa.array([1e-300]), MONEY),
        (pa.array([1e300]), MONEY),
        (pa.array([float("nan")]), MONEY),
        (pa.array([10**10]), MONEY),
        (pa.array([Decimal("0.12345678901234567890")]), pa.float64()),
        (pa.array([2**53 + 1]), pa.float64()),
        (pa.array([2**63 - 1]), pa.float64()),
        (pa.array([2.0**63]), pa.int64()),
        (pa.array([-1]), pa.uint64()),
        (pa.array([[0.1]]), pa.list_(pa.float32())),
        (pa.array(["7"]), pa.int64()),
        (pa.array([uuid.UUID(int=7)]), pa.string()),
    ],
)
def test_a_value_is_never_changed(column, kind):
    assert exact_cast(column, kind) is None
