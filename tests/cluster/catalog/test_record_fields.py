"""A record that an earlier release wrote has no checksum, so damage to the name of a field shows only by its absence."""

import pytest
from kestrel.cluster.catalog.manifest import Copies, Result
from kestrel.cluster.errors import Garbled

RESULT = Result("night-1", "cards", "job-0123", points=100, k=2, snapshot_revision=7)
COPIES = Copies(("node0", "node1"), leaving=("node2",))


@pytest.mark.parametrize(
    ("record", "field"),
    [*((RESULT, field) for field in RESULT.encode()), *((COPIES, field) for field in COPIES.encode())],
    ids=lambda each: each if isinstance(each, str) else type(each).__name__,
)
def test_a_record_that_has_lost_the_name_of_a_field_is_called_damaged(record, field):
    damaged = {name.capitalize() if name == field else name: each for name, each in record.encode().items()}
    with pytest.raises(Garbled, match="etcd is damaged"):
        type(record).decode(damaged)


@pytest.mark.parametrize("record", [RESULT, COPIES], ids=["Result", "Copies"])
def test_a_field_of_a_later_release_is_no_damage(record):
    later = record.encode() | {"later": 1}
    assert type(record).decode(later) == record and type(record).decode(later).encode() == later
