"""A burst and a small ring stay on the list beside a bot, however large and however loose.

`NIGHT_SEEDS="$(seq 20)" pytest tests/cluster/night/test_beside_a_bot.py` plays other seeds.
"""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel.nightly import hiding

from tests.cluster.night.helpers import days_ago, night, rows_of
from tests.cluster.night.test_own_lists import interrupted_night
from tests.known.marks import known

SEEDS = [int(seed) for seed in os.environ.get("NIGHT_SEEDS", "").split()] or [1]
DIM, HONEST_ROWS, TOP = 8, 2000, 40


def spot(random, axis: int, length: float, spread: float, count: int) -> np.ndarray:
    return np.eye(DIM)[axis] * length + spread * random.standard_normal((count, DIM))


def deliver(rig, random, *frauds: tuple[np.ndarray, list[str]]) -> None:
    """Yesterday is honest, and has its list."""
    for age, more in (1, ()), (0, frauds):
        honest = spot(random, 0, 0, 1, HONEST_ROWS), [f"A{row % 700}" for row in range(HONEST_ROWS)]
        vectors, cards = map(np.concatenate, zip(honest, *more, strict=True))
        column = pa.FixedSizeListArray.from_arrays(vectors.astype(np.float32).ravel(), DIM)
        (feed := rig.folder / "feeds" / days_ago(age)).mkdir(parents=True)
        ids = 10**7 * age + random.permutation(len(cards))
        pq.write_table(pa.table({"id": ids, "vector": column, "card_id": cards}), feed / "part.parquet")
    rig.client.ingest("cards", rig.folder / "feeds" / days_ago(1), batch=days_ago(1), keep="card_id")
    (rig.folder / "reports").mkdir()
    (rig.folder / f"reports/{days_ago(1)}.csv").touch()


def listed(rig) -> list[str]:
    assert night(rig, top=TOP) == 0
    return [row["card_id"] for row in rows_of(rig, f"{days_ago(0)}.csv")]


@pytest.mark.parametrize("spread", [0, 0.001, 0.3, 3])
@pytest.mark.parametrize("seed", SEEDS)
def test_a_bot_with_most_of_the_day_hides_nothing(rig, monkeypatch, seed, spread):
    """The sample is made so small that the bot is many times its size. Each of the bot's rows has a card of its own."""
    monkeypatch.setattr(hiding, "SAMPLE_ROWS", 2048)
    random = np.random.default_rng(seed)
    size, (near, far) = int(random.integers(5000, 20_000)), random.uniform(8, 30, 2)
    deliver(
        rig,
        random,
        (spot(random, 0, 20, spread, size), [f"bot-{row}" for row in range(size)]),
        (spot(random, 1, near, 0.2, 30), ["burst"] * 30),
        (spot(random, 2, far, 0.2, 32), [f"ring-{row % 4}" for row in range(32)]),
    )
    cards = listed(rig)
    assert "burst" in cards and {card.split("-")[0] for card in cards} >= {"bot", "ring"}
    new = [row for row in rows_of(rig, f"{days_ago(0)}.csv") if row["view"] == "past"]
    assert len(new) <= TOP // 4


def test_a_stray_row_joins_no_two_findings_and_a_frozen_card_may_resemble_an_unlisted_one(rig):
    random = np.random.default_rng(0)
    deliver(
        rig,
        random,
        (spot(random, 0, 60, 0.2, 160), [f"ring-{row % 40}" for row in range(160)]),
        (spot(random, 0, 40, 0, 1), ["stray"]),
        (spot(random, 0, 20, 0.2, 32), [f"pair-{row % 4}" for row in range(32)]),
        (spot(random, 3, 3.4, 0, 1), ["B1011"]),
    )
    (rig.folder / "frozen.csv").write_text("B1011-2\n")
    assert {card.split("-")[0] for card in listed(rig)} >= {"ring", "pair"}


def test_cards_that_are_frozen_during_the_night_give_their_places_to_others(rig):
    random, frozen = np.random.default_rng(0), ["burst", "far", "ring-0", "ring-1", "ring-2"]
    deliver(
        rig,
        random,
        (spot(random, 0, 20, 0.2, 30), ["burst"] * 30),
        (spot(random, 1, 20, 0.2, 32), [f"ring-{row % 4}" for row in range(32)]),
        (spot(random, 2, 20, 0, 1), ["far"]),
    )
    rig.night_keys["top"] = TOP
    interrupted_night(
        rig,
        days_ago(0),
        "night.list.start",
        lambda: (rig.folder / "frozen.csv").write_text("\n".join(frozen)),
    )
    cards = {row["card_id"] for row in rows_of(rig, f"{days_ago(0)}.csv")}
    assert len(cards) == TOP and "ring-3" in cards and cards.isdisjoint(frozen)


@known("seen from the earlier days, its rows are like the bot's, so the sample may have none of them")
def test_bursts_in_the_midst_of_a_loose_bot_that_far_outgrows_the_sample_are_listed(rig, monkeypatch):
    monkeypatch.setattr(hiding, "SAMPLE_ROWS", 256)
    random = np.random.default_rng(0)
    bursts = [(spot(random, 0, 17 + at, 0.4, 30), [f"burst-{at}"] * 30) for at in range(8)]
    deliver(rig, random, (spot(random, 0, 20, 2, 30_000), [f"bot-{row}" for row in range(30_000)]), *bursts)
    assert sum(card.startswith("burst") for card in listed(rig)) == len(bursts)
