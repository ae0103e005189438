"""Batches have one order: by the date that begins a name, then by ingest."""

import pytest
from kestrel.core.batch_order import oldest_first


@pytest.mark.parametrize(
    ("ingested", "ordered"),
    [
        ("2026-03-02 2026-03-01.b 2026-03-01.a", "2026-03-01.b 2026-03-01.a 2026-03-02"),
        ("history 2026-03-02 extra 2026-03-01", "history 2026-03-01 2026-03-02 extra"),
        ("2026-03-02 2026-02-30 2026-03-011", "2026-03-02 2026-02-30 2026-03-011"),
    ],
)
def test_dates_decide_and_then_ingests(ingested, ordered):
    assert oldest_first(ingested.split()) == ordered.split() == oldest_first(ordered.split())


def test_a_late_feed_is_older_than_the_next_days_replay_of_it(rig):
    for name in ("2026-03-02", "2026-03-01"):
        rows = rig.points(100 * int(name[-1]))
        rig.client.ingest("late", rows.append_column("day", [[name] * len(rows)]), batch=name, keep="day")
    result = rig.client.run("late", "late", 3, on_repeat="first")
    assert result.to_arrow().sort_by("id")["day"].to_pylist() == ["2026-03-01"] * 100 + ["2026-03-02"] * 100
    assert [batch.name for batch in rig.client.batches("late")] == result.report["batches"]
