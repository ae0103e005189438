"""The rules of `kestrel night` that need no cluster."""

import re
import time
from datetime import date, datetime, timedelta
from types import SimpleNamespace

import kestrel
import numpy as np
import pytest
from kestrel.errors import InputError
from kestrel.nightly.clock import Clock
from kestrel.nightly.hiding import neighbours_that_hide
from kestrel.nightly.rings import Rows, in_order
from kestrel.nightly.settings import Settings, parse_day
from kestrel.nightly.sizes import Sizes
from kestrel.nightly.views import Pick, in_turns

from tests.examples import DOCS

LEAST = 'dataset = "cards"\nfeeds = "feeds"\nreports = "/reports"\nkeep = ["card"]\n'


def settings(tmp_path, more: str = 'by = "card"') -> Settings:
    (path := tmp_path / "night.toml").write_text(LEAST + more)
    return Settings.load(path)


def test_the_manuals_file_loads_as_windows_saves_it_and_every_key_is_described(tmp_path):
    page = (DOCS / "nightly.md").read_text()
    text = re.search(r"```toml\n(.*?)```", page, re.DOTALL)[1]
    (path := tmp_path / "night.toml").write_text(text, "utf-8-sig", newline="\r\n")
    assert (loaded := Settings.load(path)).by == "card_id"
    assert all(f"`{name}`" in page or f"\n{name} = " in page for name in vars(loaded) if name != "path")
    assert settings(tmp_path).feed_of(date(2027, 1, 8)) == tmp_path / "feeds/2027-01-08"


@pytest.mark.parametrize(
    ("more", "cause"),
    [
        ("", "lacks the key by"),
        ('by = "amount"', "in `keep`"),
        ('by = "card"\nFrozen = "f"', "did you mean frozen"),
        ('by = "card"\ndays = 0', "days is 0"),
        ('by = "card"\ntop = true', "top is True"),
        ('by = "card"\nk = 9000', "k is 9000"),
        ('by = "card"\ndeadline = "6"', "time of day"),
        ('by = "card"\nallow_short = ["8 January"]', "list of days"),
        ('by = "card"\nbackups = "s3://bucket"', "local path"),
        ('by = "card"\njob_suffix = "2"', "run into the date"),
        ("by = card", "TOML"),
    ],
)
def test_a_wrong_file_is_refused_before_any_cluster_is_asked(tmp_path, more, cause):
    (path := tmp_path / "night.toml").write_text(LEAST + more)
    with pytest.raises(InputError, match=cause):
        kestrel.night("2027-01-08", path)


@pytest.mark.parametrize("day", ["yesterday", "20270108", "2027-1-8", "2027-01-08.a", "2027-02-30", "", 5])
def test_a_day_has_one_spelling(day):
    with pytest.raises(InputError, match="is no date"):
        parse_day(day)


def test_a_deadline_is_the_next_such_time_even_where_summer_time_skips_midnight(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("TZ", "EET-2EEST,M4.5.5/0,M10.5.4/24")
        time.tzset()
        start = datetime(2023, 4, 27, 23).astimezone()
        waits = [
            settings(tmp_path, f'by = "card"\ndeadline = {each}').due(start) - start
            for each in ('"6:00"', "23:30:00", '"2h"')
        ]
        day = parse_day("2023-04-28")
    time.tzset()
    assert waits == [timedelta(hours=hours) for hours in (6, 0.5, 2)] and day == date(2023, 4, 28)


@pytest.mark.parametrize(
    ("rows", "short"),
    [
        ([400, 30, 30, 30, 400], [1, 2, 3]),
        ([30, 400, 400], [0]),
        ([400, 4000, 400, 400], []),
        ([400, 400, 200, 0, 110], [3]),
    ],
)
def test_only_usual_days_say_what_is_usual(tmp_path, rows, short):
    days = [date(2027, 1, 1 + at) for at in range(len(rows))]
    batches = [
        SimpleNamespace(name=f"{day}.host", points=count) for day, count in zip(days, rows, strict=True)
    ]
    sizes = Sizes(settings(tmp_path), [], batches)
    assert [at for at, day in enumerate(days) if sizes.is_short(day)] == short


def picks(cards: str, view: str) -> list[Pick]:
    return [Pick(card, at, 100.0 - at, 1, "far", view) for at, card in enumerate(cards)]


def test_the_views_take_turns_and_a_card_is_listed_once():
    merged = in_turns(picks("abcdef", "window"), picks("xaybz", "past"), 5)
    assert [(pick.card, pick.view, pick.score) for pick in merged] == [
        ("a", "both", 100),
        ("x", "past", 100),
        ("b", "window", 99),
        ("c", "window", 98),
        ("y", "past", 98),
    ]
    assert in_turns(picks("abc", "window"), [], 2) == picks("ab", "window")


def test_a_bot_of_many_cards_does_not_push_out_a_burst():
    """The first six rows are a ring of six cards, and the last three are one card's."""
    near = np.array([[1, 2], [0, 2], [1, 3], [2, 4], [3, 5], [3, 4], [7, 8], [6, 8], [6, 7]])
    rows = Rows(np.arange(9), near, np.ones(9), near + 100, np.ones((9, 2)))
    for top, places in (50, [0, 6, 1, 2, 3, 4, 5]), (10, [0, 6, 1]):
        assert in_order(rows, np.array([0, 1, 2, 3, 4, 5, 6, 6, 6]), top).tolist() == places


def knots(sizes, k):
    """Clusters of these sizes, farthest first. Neighbours beyond a cluster's own rows are not in the sample."""
    ids, near = np.arange(sum(sizes)), []
    for own in np.split(ids, np.cumsum(sizes)[:-1]):
        near += [[*own[own != row], *[-1] * k][:k] for row in own]
    earlier = np.repeat(1000 * np.arange(1, len(sizes) + 1), sizes)[:, None] + np.arange(k)
    return Rows(ids, np.array(near), np.ones(len(ids)), earlier, np.ones((len(ids), k)))


def test_a_bot_that_tries_each_card_a_few_times_is_no_flood_of_bursts():
    sizes = [8] * 200 + [21] * 10
    cards = np.repeat(np.arange(len(sizes)), sizes)
    assert {*cards[in_order(knots(sizes, 20), cards, 100)[:49]]} >= {*range(200, 210)}


def test_the_pieces_of_one_bot_give_way_to_nearer_rings():
    rows = knots([5] * 70, 4)
    rows.earlier[: 5 * 60] = rows.earlier[0]
    assert {*in_order(rows, rows.ids, 50)[:24] // 5} >= {*range(60, 70)}


@pytest.mark.parametrize(
    ("far", "near", "bursts_are_far", "listed"),
    [(45, 40, True, 45), (45, 40, False, 45), (45, 99, True, 45), (99, 40, True, 39), (99, 40, False, 24)],
)
def test_nearer_findings_take_places_only_from_a_flood(far, near, bursts_are_far, listed):
    rows = knots([5] * (far + near), 4)
    is_far = rows.ids < 5 * far
    cards = np.where(is_far == bursts_are_far, rows.ids // 5 * 5, rows.ids)
    assert is_far[in_order(rows, cards, 100)[:49]].sum() == listed


def test_a_row_hides_only_among_more_of_its_day_than_chance_gives():
    assert [neighbours_that_hide(20, 2000, 2000 * days) for days in (30, 4, 2, 1)] == [11, 15, 19, 20]
    assert neighbours_that_hide(20, 40_000_000, 80_000_000) == 20 and neighbours_that_hide(1, 10, 300) == 1


def test_the_clock_names_no_time_left_while_the_night_catches_up():
    lines, yesterday = [], {"steps": [{"name": "search", "outcome": "done", "seconds": 3600}]}
    clock = Clock([yesterday], None, lines.append, pytest.fail)
    clock.begin("verify")
    clock.begin("catch-up")
    assert lines[0].startswith("verify, about ") and lines[1:] == ["catch-up"]


def test_the_clock_warns_as_soon_as_it_expects_to_miss_and_only_once():
    warnings, due = [], datetime.now().astimezone() + timedelta(hours=10)
    yesterday = {
        "steps": [{"name": name, "outcome": "done", "seconds": 3600} for name in ("search", "verify")]
    }
    clock = Clock([yesterday], due, lambda _: None, warnings.append)
    clock.begin("search")
    assert 3600 < clock.seconds_left() < 3 * 3600 and not warnings
    for _ in range(2):
        clock.hear({"seconds_left": 9.5 * 3600})
    assert len(warnings) == 1 and "will miss" in warnings[0]
