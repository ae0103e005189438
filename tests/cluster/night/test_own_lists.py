"""A day's list comes from that day's own jobs, and is committed once, whatever befalls the nights.

`NIGHT_SEEDS="$(seq 20)" pytest tests/cluster/night/test_own_lists.py` plays other seeds.
"""

import contextlib
import os
import queue
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from random import Random

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import _native
from kestrel.errors import ConflictError, InputError
from kestrel.nightly import reports
from kestrel.nightly.run import Voice

from tests.cluster.night.helpers import configure, days_ago, deliver, night, record_of, rows_of

SEEDS = [int(seed) for seed in os.environ.get("NIGHT_SEEDS", "").split()] or [1]
DAYS, ROWS = 7, 30
STOPS = ["night.search.end", "night.verify.start", "night.before_entry", "night.before_list"]


class Killed(BaseException):
    """A night writes nothing as this passes through it, so it leaves what SIGKILL would."""


def kill() -> None:
    raise Killed


def interrupted_night(rig, day: str, stop: str | None, meanwhile: Callable[[], object]) -> None:
    stops = {stop}

    def failpoint(name: str) -> None:
        if name in stops:
            stops.clear()
            meanwhile()

    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(Killed):
        patch.setattr(_native, "failpoint", failpoint)
        patch.setattr(reports, "LOCK_WAIT_SECONDS", 0)
        assert night(rig, day) == 0


def write(rig, age: int, **columns) -> None:
    (feed := rig.folder / "feeds" / days_ago(age)).mkdir(parents=True, exist_ok=True)
    ids = 1000 * age + np.arange(ROWS)
    pq.write_table(
        pa.table({"id": ids, "vector": list(vectors_of(age)), "card_id": ids} | columns), feed / "a.parquet"
    )


def vectors_of(age: int) -> np.ndarray:
    return np.random.default_rng(age).standard_normal((ROWS, 4), np.float32)


def by_brute_force(age: int, oldest: int, k: int, frozen: set[int]) -> dict[int, list[float]]:
    """Each card's k-distance in the window that ends on its day, and among the earlier days."""
    days = range(age, oldest + 1)
    ids = np.concatenate([1000 * each + np.arange(ROWS) for each in days])
    stays = ~np.isin(ids, list(frozen))
    ids, vectors = ids[stays], np.concatenate(list(map(vectors_of, days)))[stays]
    is_own = ids // 1000 == age
    far = np.linalg.norm(vectors[is_own, None] - vectors, axis=2)
    past = np.sort(far[:, ~is_own])[:, k - 1] if oldest > age else np.zeros(len(far))
    return dict(zip(ids[is_own].tolist(), np.column_stack([np.sort(far)[:, k], past]).tolist(), strict=True))


@pytest.mark.parametrize("seed", SEEDS)
def test_each_list_is_a_fresh_nights_and_is_published_once(rig, seed):
    """Nights are killed, doubled and skipped, while their files are taken away and the settings change."""
    random, folder, frozen, listed, pending = Random(seed), rig.folder / "reports", set(), set(), {}
    fates = random.sample(["skipped", "killed", "killed", "killed", "doubled", "doubled"], DAYS - 1) + [
        "plain"
    ]
    stops = {fate: random.sample(STOPS, len(STOPS)) for fate in ("killed", "doubled")}

    def collect(today: int) -> None:
        oldest = min(DAYS - 1, today + rig.night_keys["days"] - 1)
        for age in range(today, oldest + 1):
            if age not in pending and (folder / f".lists/{days_ago(age)}/1").exists():
                pending[age] = by_brute_force(age, oldest, rig.night_keys["k"], frozen)
        for age in (age for age in pending if (folder / f"{days_ago(age)}.csv").exists()):
            assert age not in listed
            listed.add(age)
            rows = rows_of(rig, f"{days_ago(age)}.csv")
            found = {
                int(row["card_id"]): [float(row["k_distance"]), float(row["past_distance"] or 0)]
                for row in rows
            }
            assert found == {card: pytest.approx(own, rel=1e-4) for card, own in pending[age].items()}
            assert not pq.read_table(folder / f"{days_ago(age)}.evidence.parquet")["card_id"].null_count
            for ending in ("csv", "html", "evidence.parquet"):
                (folder / f"{days_ago(age)}.{ending}").unlink()
        assert not [*folder.glob("*.late*"), *folder.glob("*.html"), *folder.glob("*.parquet")]

    def change_settings(today: int) -> None:
        frozen.update(1000 * random.randrange(today, DAYS) + random.randrange(ROWS) for _ in range(2))
        (rig.folder / "frozen.csv").write_text("".join(f"{card}\n" for card in frozen))
        rig.night_keys["k"] = random.choice([3, 5, 8])

    for today, fate in zip(reversed(range(DAYS)), fates, strict=True):
        write(rig, today)
        change_settings(today)
        rig.night_keys["days"] = random.choice([2, 3, 5]) if today else DAYS

        def second_night(today: int = today) -> None:
            collect(today)
            assert night(rig, days_ago(today)) == 0
            collect(today)

        if fate != "skipped":
            stop = stops[fate].pop() if fate in stops else None
            interrupted_night(rig, days_ago(today), stop, kill if fate == "killed" else second_night)
            collect(today)
    assert listed == set(range(DAYS))


def test_a_night_that_stalls_before_its_commit_loses_to_one_that_overtakes_it(rig):
    deliver(rig, 0)

    def overtake() -> None:
        (rig.folder / "frozen.csv").write_text("7\n")
        assert night(rig) == 0

    interrupted_night(rig, days_ago(0), "night.before_entry", overtake)
    (entry,) = record_of(rig, days_ago(0))["lists"]
    assert len(rows_of(rig, entry["file"])) == 49
    assert [path.name for path in (rig.folder / "reports/.lists").glob("*/*")] == ["1"]


def test_a_job_that_has_an_expired_day_makes_no_list(rig):
    for age in (2, 1, 0):
        rig.client.ingest("cards", deliver(rig, age), batch=days_ago(age), keep="card_id")
    rig.kestrel("run", "cards", "--job", days_ago(0), "--scores", "--on-repeat=first")
    assert night(rig, days=2) == 0
    assert record_of(rig, days_ago(0))["lists"][0]["batches"] == [days_ago(1), days_ago(0)]


def test_the_same_feed_again_gets_no_late_list_but_one_with_corrected_cards_does(rig):
    write(rig, 0)
    assert night(rig) == 0
    (rig.folder / "frozen.csv").write_text("7\n")
    for cards, lists in (np.arange(ROWS), 1), (np.arange(ROWS)[::-1], 2):
        rig.client.drop("cards", days_ago(0))
        write(rig, 0, card_id=cards)
        assert night(rig) == 0 and len(record_of(rig, days_ago(0))["lists"]) == lists


def test_a_night_after_a_restore_changes_nothing_until_the_orphans_are_adopted(rig):
    for age in (1, 0):
        deliver(rig, age)
        assert night(rig, days_ago(age)) == 0
    first = (backup := rig.folder / f"backups/{days_ago(1)}.etcd").read_bytes()
    assert night(rig, days_ago(1)) == 0 and backup.read_bytes() == first
    rig.kestrel("restore", backup, "--overwrite")
    assert night(rig, retry_pauses=[1] * 100) == ConflictError.exit_code
    assert [batch.name for batch in rig.client.batches("cards")] == [days_ago(1)]
    rig.kestrel("orphans", "adopt", "--all")
    assert night(rig) == 0 and not list((rig.folder / "reports").glob("*.late*"))


def test_a_log_that_was_cut_short_stops_no_night_and_a_day_without_a_feed_is_named(rig, capfd):
    deliver(rig, 2)
    assert night(rig, days_ago(2)) == 0
    (rig.folder / f"reports/{days_ago(2)}.json").write_bytes(b"")
    deliver(rig, 0)
    assert night(rig) == 0 and f"{days_ago(1)} has had no feed" in capfd.readouterr().err


def test_cards_with_fractions_are_refused_and_float32_amounts_add_up_as_they_are_written(rig, capfd):
    rig.night_keys["keep"], cards = ["card_id", "amount"], np.arange(ROWS) // 25
    amounts = np.array([9999.99] * 25 + [19.99, -19.98, 0, 0, 0], np.float32)
    write(rig, 1, card_id=cards, amount=amounts)
    write(rig, 0, card_id=np.arange(ROWS) + 0.25, amount=cards)
    assert night(rig) == InputError.exit_code and "columns are swapped" in capfd.readouterr().err
    assert night(rig, days_ago(1)) == 0
    sums = {row["card_id"]: row["day_amount"] for row in rows_of(rig, f"{days_ago(1)}.csv")}
    assert sums == {"0": "249999.75", "1": "0.01"}


def test_the_marker_is_remembered_once_the_old_feeds_are_gone(rig, capfd):
    (feed := deliver(rig, 1)).joinpath("_SUCCESS").touch()
    assert night(rig, days_ago(1)) == 0
    feed.rename(rig.folder / "archived")
    deliver(rig, 0)
    assert night(rig) == InputError.exit_code and "lacks the _SUCCESS" in capfd.readouterr().err


def test_the_feeds_of_one_model_do_not_pass_for_the_next_ones(rig, capfd):
    deliver(rig, 1)
    assert night(rig, days_ago(1), model="v1") == 0
    deliver(rig, 0)
    assert night(rig, model="v2") == InputError.exit_code and "`feeds`" in capfd.readouterr().err
    assert night(rig, model="v2", dataset="next", reports="next", job_suffix=".v2") == InputError.exit_code
    assert [batch.name for batch in rig.client.batches("next")] == [days_ago(0)]


def test_a_night_that_waits_for_another_warns_of_its_deadline(rig):
    deliver(rig, 0)
    warnings = queue.Queue()
    with ThreadPoolExecutor() as pool, reports.Reports(rig.folder / "reports", "cards").locked(print, print):
        waiting = pool.submit(
            kestrel.night, None, configure(rig, deadline="0.001s"), voice=Voice(warn=warnings.put)
        )
        assert "will miss its deadline" in warnings.get(timeout=120)
    assert waiting.result()["outcome"] == "done"


def test_backups_are_refused_at_once_on_the_users_own_etcd(rig, capfd):
    (rig.folder / "secrets").symlink_to(rig.cluster.file.with_name("secrets"))
    with socket.create_server(("127.0.0.1", 0)) as silent:
        setting = f'etcd_endpoints = ["http://127.0.0.1:{silent.getsockname()[1]}"]'
        (own := rig.folder / "own.toml").write_text(
            rig.cluster.file.read_text().replace("etcd_endpoints = []", setting)
        )
        assert night(rig, cluster=str(own)) == InputError.exit_code
    assert "remove `backups`" in capfd.readouterr().err
