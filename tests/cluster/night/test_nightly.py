"""What a night does with each kind of feed and of rerun. Most cases are bugs that journal/bugs describes."""

import csv
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel.errors import ConflictError, InputError

from tests.cluster.night.helpers import allow_short, days_ago, deliver, main_jobs, night, parquet


def test_three_nights_of_ordinary_feeds_end_with_each_days_planted_cards(rig):
    """The second replays three rows and has another type, and the third has a bad row. A fourth has no rows."""
    random, earlier = np.random.default_rng(0), []
    for folder in ("reports", "backups", *(f"feeds/{days_ago(age)}" for age in range(4))):
        (rig.folder / folder).mkdir(parents=True)

    def listed(day: str, suffix: str = "csv") -> list[dict]:
        return list(csv.DictReader((rig.folder / f"reports/{day}.{suffix}").read_text().splitlines()))

    for number, amounts in enumerate([pa.decimal128(22, 2), pa.int16(), pa.decimal128(22, 2)]):
        day, vectors = days_ago(3 - number), random.standard_normal((2000, 8), np.float32)
        cards = [f"{card:04}" for card in random.integers(900, size=2000)]
        # A fraud far from everything, one beside a bot, and the first night's far card again.
        vectors[100:400], cards[100:400] = 5, ["bot"] * 300
        vectors[:3], cards[:3] = (
            np.outer([20, 0.7, -20], np.arange(8) == number) + [[0], [5], [0]],
            [f"far-{number}", f"near-{number}", "far-0"],
        )
        vectors[-1, 0] = np.nan if number == 2 else 0
        columns = {
            "id": np.arange(2000) + 2000 * number,
            "vector": list(vectors),
            "card_id": cards,
            "amount": [20] * 2000,
        }
        rows = pa.concat_tables([pa.table(columns), *earlier])
        earlier = [rows[:3]] * (number == 0)
        pq.write_table(
            rows.set_column(3, "amount", rows["amount"].cast(amounts)),
            rig.folder / f"feeds/{day}/part.parquet",
        )

        assert night(rig, day, keep=["card_id", "amount"]) == 0
        found = listed(day)
        # From the second night on, the frozen card's far rows no longer take the highest ranks from honest ones.
        assert {f"far-{number}", f"near-{number}"} <= {row["card_id"] for row in found[: 5 + number]}
        assert {int(row["id"]) // 2000 for row in found} == {number} and {row["amount"] for row in found} == {
            "20.00"
        }
        assert ("far-0" in [row["card_id"] for row in found]) == (number == 0)
        assert [row["id"] for row in listed(day, "rejects.csv")] == ["5999"] * (number == 2)
        assert f"bot ({300 * (number + 1)})" in (rig.folder / f"reports/{day}.html").read_text()
        (rig.folder / "frozen.csv").write_text("far-0\n")

    today, yesterday = (rig.client.result(days_ago(age)) for age in (1, 2))
    new = today.outliers(50, batch=days_ago(1), by="card_id", new_since=yesterday)["card_id"].to_pylist()
    old = yesterday.outliers(50, batch=days_ago(2), by="card_id")["card_id"].to_pylist()
    assert new == [row["card_id"] for row in found if row["card_id"] not in old][:50]
    assert {row["view"] for row in found} <= {"window", "both"}
    assert today.groups(1, by="card_id").to_pylist() == [{"group": 1, "card_id": "bot", "count": 900}]
    assert today.explain("card_id=near-2")["card_id"].to_pylist() == ["near-2"] + ["bot"] * 20
    assert night(rig, keep=["card_id", "amount"]) == InputError.exit_code
    allow_short(rig, days_ago(0))
    assert night(rig, keep=["card_id", "amount"]) == 0 and listed(days_ago(0)) == []


def test_a_list_is_never_overwritten(rig):
    """Its cards are frozen, its record is lost, and two runs list a mended feed at once."""
    day = days_ago(0)
    for folder in ("reports", "backups", f"feeds/{day}"):
        (rig.folder / folder).mkdir(parents=True)

    def lists() -> dict[str, int]:
        paths = (path for path in (rig.folder / "reports").glob("*.csv") if "rejects" not in path.name)
        return {path.name.removeprefix(day): len(path.read_text().splitlines()) - 1 for path in paths}

    parquet(rig, 50).rename(feed := rig.folder / f"feeds/{day}/part.parquet")
    assert night(rig) == 0
    first = (rig.folder / f"reports/{day}.csv").read_bytes()
    (rig.folder / "frozen.csv").write_text("1\n2\n")
    assert night(rig) == 0 and lists() == {".csv": 50}
    (rig.folder / f"reports/{day}.json").unlink()
    assert night(rig) == 0 and lists() == {".csv": 50}
    rig.client.ingest("cards", parquet(rig, 1, 900), batch=f"{day}.slice", keep="card_id")
    assert night(rig) == 0 and lists() == {".csv": 50, ".late.csv": 49}

    rig.client.drop("cards", day, f"{day}.slice")
    parquet(rig, 70).rename(feed)
    with ThreadPoolExecutor() as pool:
        assert list(pool.map(night, [rig, rig])) == [0, 0]
    assert lists() == {".csv": 50, ".late.csv": 49, ".late-2.csv": 68}
    assert (rig.folder / f"reports/{day}.csv").read_bytes() == first


def test_an_empty_or_short_feed_fails_each_night_until_it_is_allowed(rig, capfd):
    usual, empty, short, today = map(days_ago, (3, 2, 1, 0))
    for folder in ("reports", "backups", *(f"feeds/{days_ago(age)}" for age in range(4))):
        (rig.folder / folder).mkdir(parents=True)

    def listed() -> list[str]:
        return sorted(path.stem for path in (rig.folder / "reports").glob("*[0-9].csv"))

    for number, (day, count) in enumerate([(usual, 500), (short, 25), (today, 200)]):
        parquet(rig, count, 1000 * number).rename(rig.folder / f"feeds/{day}/part.parquet")
    for day in (empty, short):
        assert night(rig, day) == InputError.exit_code and not listed()
        assert f'allow_short = ["{day}"]' in capfd.readouterr().err
    assert night(rig) == InputError.exit_code and listed() == [usual, today]
    said = capfd.readouterr().err
    assert all(f'allow_short = ["{day}"]' in said for day in (empty, short))
    for day in (empty, short):
        allow_short(rig, day)
    assert night(rig) == 0 and listed() == [usual, short, today]


def test_so_does_a_feed_that_nearly_only_repeats_an_earlier_day(rig, capfd):
    usual, stale, today = map(days_ago, (2, 1, 0))
    for folder in ("reports", "backups"):
        (rig.folder / folder).mkdir()
    for day, first_id in (usual, 0), (stale, 10), (today, 1000):
        (rig.folder / f"feeds/{day}").mkdir(parents=True)
        parquet(rig, 200, first_id).rename(rig.folder / f"feeds/{day}/part.parquet")
    for day in (stale, today):
        assert night(rig, day) == InputError.exit_code
        assert f'allow_short = ["{stale}"]' in capfd.readouterr().err
    assert sorted(path.stem for path in (rig.folder / "reports").glob("*[0-9].csv")) == [usual, today]


def test_a_night_whose_ingest_fails_still_makes_room(rig):
    """Here its feed is damaged. Full disks fail an ingest likewise, and would on every later night."""
    for folder in ("reports", f"feeds/{days_ago(0)}"):
        (rig.folder / folder).mkdir(parents=True)
    (rig.folder / f"feeds/{days_ago(0)}/part.parquet").write_bytes(b"PAR1, and no more")
    rig.client.ingest("cards", rig.points(50), batch=days_ago(40))
    rig.client.run("cards", days_ago(40))
    assert night(rig) == InputError.exit_code
    assert not rig.client.jobs() and not rig.client.datasets()
    rig.until(lambda: not rig.folders_on_disks())


def test_a_missed_day_is_listed_and_no_wrong_or_repeated_day_changes_anything(rig):
    for folder in ("reports", "backups", "feeds"):
        (rig.folder / folder).mkdir()

    def deliver(age: int, count: int = 50) -> None:
        (feed := rig.folder / "feeds" / days_ago(age)).mkdir(exist_ok=True)
        parquet(rig, count, 1000 * age).rename(feed / "part.parquet")

    def cards(name: str) -> set[int]:
        return {
            int(row["card_id"])
            for row in csv.DictReader((rig.folder / "reports" / name).read_text().splitlines())
        }

    def state() -> tuple:
        lists = {path.name: path.read_text() for path in (rig.folder / "reports").glob("*[0-9].csv")}
        return (
            rig.client.batches("cards"),
            [(job["id"], job["submitted"]) for job in rig.client.jobs()],
            lists,
        )

    for age in (32, 3):
        deliver(age)
    assert night(rig, days_ago(3)) == 0
    for age in (60, 2, 1):
        deliver(age)
    assert night(rig, days_ago(1)) == 0
    assert cards(f"{days_ago(2)}.csv") == set(range(2000, 2050))

    before = state()
    assert days_ago(32) not in [batch.name for batch in before[0]]
    for wrong in (days_ago(-61), days_ago(0), days_ago(60), "yesterday"):
        assert night(rig, wrong) == InputError.exit_code
    assert night(rig, days_ago(3)) == 0 and state() == before

    deliver(2, 70)
    rig.client.drop("cards", days_ago(2))
    assert night(rig, days_ago(1)) == 0
    assert len(cards(f"{days_ago(2)}.csv")) == 50 and len(cards(f"{days_ago(2)}.late.csv")) == 70

    # Its ids are the next day's, whose rows are left out until it is dropped. That day is yet to be listed.
    for name in (f"{days_ago(1)}.csv", f"{days_ago(1)}.json"):
        (rig.folder / "reports" / name).unlink()
    shutil.rmtree(rig.folder / "reports/.lists" / days_ago(1))
    rig.client.ingest("cards", parquet(rig, 5, 1000), batch=f"{days_ago(2)}.by-hand", keep="card_id")
    assert night(rig, days_ago(1)) == 0 and len(cards(f"{days_ago(2)}.late-2.csv")) == 75
    assert len(cards(f"{days_ago(2)}.late.csv")) == 70
    rig.client.drop("cards", f"{days_ago(2)}.by-hand")
    deliver(0)
    assert night(rig, days_ago(2)) == night(rig, days_ago(0)) == 0
    assert len(cards(f"{days_ago(1)}.csv")) == 45 and len(cards(f"{days_ago(1)}.late.csv")) == 50


@pytest.mark.parametrize("is_dated", [True, False], ids=["dropped-in-the-night", "undated"])
def test_rows_that_a_mended_batch_uncovers_are_listed_though_it_hides_as_many(rig, is_dated):
    """The second night's day has only a slice, and no feed."""
    hider = days_ago(2) if is_dated else "reference"
    for folder in ("reports", "backups", f"feeds/{days_ago(1)}"):
        (rig.folder / folder).mkdir(parents=True)

    def cards(ending: str) -> set[int]:
        lines = (rig.folder / f"reports/{days_ago(1)}.{ending}").read_text().splitlines()
        return {int(row["card_id"]) for row in csv.DictReader(lines)}

    for age in (0, 2):
        allow_short(rig, days_ago(age))
    rig.client.ingest("cards", parquet(rig, 5), batch=hider, keep="card_id")
    parquet(rig, 50).rename(rig.folder / f"feeds/{days_ago(1)}/part.parquet")
    rig.arm("commit.before")
    with ThreadPoolExecutor() as pool:
        first = pool.submit(night, rig, days_ago(1))
        held = rig.caught("commit.before")
        try:
            if is_dated:
                rig.client.drop("cards", hider)
        finally:
            held.unlink()
    assert first.result() == 0 and cards("csv") == set(range(5, 50))
    if not is_dated:
        rig.client.drop("cards", hider)
    rig.client.ingest("cards", parquet(rig, 5, 45), batch=days_ago(2), keep="card_id")
    rig.client.ingest("cards", parquet(rig, 5, 100), batch=f"{days_ago(0)}.host", keep="card_id")
    assert night(rig) == 0 and cards("late.csv") == set(range(45))


def test_a_bad_old_feed_does_not_set_the_types_of_a_new_dataset(rig):
    for folder in ("reports", "backups", f"feeds/{days_ago(1)}", f"feeds/{days_ago(0)}"):
        (rig.folder / folder).mkdir(parents=True)
    bad = rig.points(5, 100).append_column("card_id", [["text"] * 5])
    pq.write_table(bad, rig.folder / f"feeds/{days_ago(1)}/part.parquet")
    parquet(rig, 50).rename(rig.folder / f"feeds/{days_ago(0)}/part.parquet")
    assert night(rig) == InputError.exit_code
    assert len((rig.folder / f"reports/{days_ago(0)}.csv").read_text().splitlines()) == 1 + 50


@pytest.mark.parametrize("odd", [1, 3])
def test_nor_does_any_one_odd_feed_among_three(rig, odd):
    for folder in ("reports", "backups", *(f"feeds/{days_ago(age)}" for age in (1, 2, 3))):
        (rig.folder / folder).mkdir(parents=True)
    for age in (1, 2, 3):
        parquet(rig, 50, 1000 * age).rename(rig.folder / f"feeds/{days_ago(age)}/part.parquet")
    bad = rig.points(5, 100).append_column("card_id", [["text"] * 5])
    pq.write_table(bad, rig.folder / f"feeds/{days_ago(odd)}/part.parquet")
    assert night(rig, days_ago(1)) == InputError.exit_code
    assert {batch.name for batch in rig.client.batches("cards")} == set(map(days_ago, {1, 2, 3} - {odd}))
    assert (rig.folder / f"reports/{days_ago(1)}.csv").exists() == (odd != 1)


def test_nor_does_an_odd_feed_after_an_empty_one(rig):
    feeds = {age: rig.folder / f"feeds/{days_ago(age)}" for age in range(4)}
    for folder in (rig.folder / "reports", rig.folder / "backups", *feeds.values()):
        folder.mkdir(parents=True)
    (feeds[3] / "_SUCCESS").touch()
    pq.write_table(rig.points(5, 100).append_column("card_id", [["text"] * 5]), feeds[2] / "part.parquet")
    for age in (0, 1):
        parquet(rig, 50, 1000 * age + 1000).rename(feeds[age] / "part.parquet")
    assert night(rig) == InputError.exit_code
    assert {batch.name for batch in rig.client.batches("cards")} == {days_ago(0), days_ago(1)}


@pytest.mark.parametrize(("honest", "is_new"), [(3, True), (1, True), (1, False)])
def test_a_replay_never_takes_the_place_of_the_older_feed(rig, honest, is_new):
    """The replay comes two days later, or is the night's own feed."""
    replay = max(honest - 2, 0)
    feeds = {age: rig.folder / f"feeds/{days_ago(age)}" for age in range(honest + 1)}
    for folder in (rig.folder / "reports", rig.folder / "backups", *feeds.values()):
        folder.mkdir(parents=True)
    for age, feed in feeds.items():
        parquet(rig, 50, 1000 * age).rename(feed / "part.parquet")
    shutil.copy(feeds[honest] / "part.parquet", feeds[replay])
    if not is_new:
        rig.client.ingest("cards", parquet(rig, 50, 9000), batch="reference", keep="card_id")
    assert night(rig) == ConflictError.exit_code
    taken = {batch.name for batch in rig.client.batches("cards")} - {"reference"}
    assert taken == {days_ago(age) for age in feeds if age != replay}


@pytest.mark.parametrize("log", ["moved", "of 0.5"])
def test_a_replay_stays_refused_once_its_original_has_expired(rig, log):
    original, replayed, today = map(days_ago, (30, 1, 0))
    feeds = {day: rig.folder / f"feeds/{day}" for day in (original, replayed, today)}
    for folder in (rig.folder / "reports", rig.folder / "backups", *feeds.values()):
        folder.mkdir(parents=True)
    for number, feed in enumerate(feeds.values()):
        parquet(rig, 50, 1000 * number).rename(feed / "part.parquet")
    own = (feeds[replayed] / "part.parquet").rename(rig.folder / "own.parquet")
    shutil.copy(feeds[original] / "part.parquet", feeds[replayed])
    assert night(rig, replayed) == ConflictError.exit_code
    (feeds[replayed] / "_SUCCESS").touch()
    record = json.loads((path := rig.folder / f"reports/{replayed}.json").read_text())
    path.unlink()
    if log == "of 0.5":
        of, rows = (memory := rig.folder / f"reports/.lists/replay-{replayed}").read_text().split("\n")
        memory.unlink()
        path.write_text(json.dumps(record | {"replay": {"of": of, "rows": rows}}))
    assert night(rig, today) == ConflictError.exit_code
    assert [batch.name for batch in rig.client.batches("cards")] == [today]
    assert not (cards := rig.folder / f"reports/{replayed}.csv").exists()
    own.replace(feeds[replayed] / "part.parquet")
    assert night(rig, today) == 0 and cards.exists()


def test_a_longer_window_lists_no_day_again_once_the_logs_of_the_shorter_one_are_gone(rig):
    """The second day repeats rows of the first, which has expired by the time the window grows."""
    first, second = (deliver(rig, age) / "part.parquet" for age in (3, 2))
    pq.write_table(pa.concat_tables([pq.read_table(first)[:20], pq.read_table(second)]), second)
    for age in 2, 1, 0:
        if age < 2:
            deliver(rig, age)
        assert night(rig, days_ago(age), days=2) == 0
    shutil.rmtree(first.parent)
    for log in (rig.folder / "reports").glob("*.json"):
        log.unlink()
    assert night(rig, days=30) == 0 and not list((rig.folder / "reports").glob("*late*"))


def test_tomorrows_night_counts_as_the_latest(rig, capfd):
    (reports := rig.folder / "reports").mkdir(exist_ok=True)
    (reports / f"{days_ago(-1)}.json").write_text(json.dumps({"dataset": "cards", "lists": []}))
    assert night(rig, days_ago(6)) == InputError.exit_code and "over 6 days before" in capfd.readouterr().err


def test_a_night_catches_up_on_what_failed_nights_left(rig):
    kept, expired = [days_ago(29), "1-reference"], [days_ago(33), days_ago(31), days_ago(30)]
    for number, batch in enumerate(kept + expired, 1):
        rig.client.ingest("cards", parquet(rig, 50, 50 * number), batch=batch, keep="card_id")
    for job in (days_ago(9), days_ago(7), days_ago(6), "1-trial"):
        rig.client.run("cards", job)
    for folder in ("feeds", "reports", "backups"):
        (rig.folder / folder).mkdir()
    for age, first_id in ((31, 1000), (29, 50), (2, 2000), (0, 0)):
        (feed := rig.folder / "feeds" / days_ago(age)).mkdir()
        parquet(rig, 50, first_id).rename(feed / "part.parquet")

    kept, submitted = [*kept, days_ago(2), days_ago(0)], set()
    for _ in range(2):  # It is safe to repeat.
        assert night(rig) == 0
        assert [batch.name for batch in rig.client.batches("cards")] == kept
        assert [job["id"] for job in main_jobs(rig)] == [days_ago(6), "1-trial", days_ago(0), days_ago(2)]
        submitted.add(
            tuple(job["submitted"] for job in rig.client.jobs() if job["id"].startswith(days_ago(0)))
        )
    assert len(submitted) == 1, "the repeat should have kept the day's job"
    assert rig.client.result(days_ago(0)).report["batches"] == kept


def test_a_feed_that_grew_after_its_ingest_fails_the_night_until_its_batch_is_dropped(rig):
    """Its writer was late. A feed that was only touched, or was removed to save room, is no fault.

    One that was emptied may have been withdrawn.
    """
    for folder in ("reports", "backups"):
        (rig.folder / folder).mkdir()
    feeds = {age: rig.folder / "feeds" / days_ago(age) for age in (0, 3, 4, 5)}
    for age, feed in feeds.items():
        (feed / "hour=0").mkdir(parents=True)
        parquet(rig, 50, 10_000 * age).rename(feed / "hour=0/part.parquet")
        rig.client.ingest("cards", feed, batch=feed.name, keep="card_id")
    parquet(rig, 50, 60_000).rename(feeds[3] / "hour=0/late.parquet")
    (feeds[4] / "_SUCCESS").touch()
    shutil.rmtree(feeds[5] / "hour=0")

    assert night(rig) == ConflictError.exit_code
    assert (rig.folder / f"reports/{days_ago(0)}.csv").exists()
    rig.client.drop("cards", days_ago(3))
    assert night(rig) == ConflictError.exit_code
    feeds[5].rmdir()
    assert night(rig) == 0 and days_ago(5) in rig.client.result(days_ago(0)).report["batches"]
    assert rig.client.result(days_ago(0)).neighbors(60_000)


@pytest.mark.parametrize("state", ["queued", "running", "cancelled", "committed"])
def test_a_night_whose_wrong_feed_was_dropped_starts_afresh_on_the_mended_one(rig, state):
    day = days_ago(0)
    for folder in ("reports", "backups", f"feeds/{day}"):
        (rig.folder / folder).mkdir(parents=True)
    parquet(rig, 50).rename(feed := rig.folder / f"feeds/{day}/part.parquet")
    assert night(rig) == 0
    held = rig.folder / "nothing"
    if state != "committed":
        rig.client.delete(day)
        rig.arm("commit.before")
        for job in ("ahead", day) if state == "queued" else (day,):
            rig.kestrel("run", "cards", "--job", job, "--scores", "--on-repeat=first", "--detach")
        held = rig.caught("commit.before")
    if state == "cancelled":
        rig.client.cancel(day)
    assert rig.client.jobs()[-1]["state"] == state
    rig.client.drop("cards", day)
    parquet(rig, 70).rename(feed)

    wrong = rig.client.jobs()[-1]["submitted"]
    with ThreadPoolExecutor() as pool:
        repeat = pool.submit(night, rig)
        try:
            rig.until(lambda: repeat.done() or wrong not in [job["submitted"] for job in rig.client.jobs()])
        finally:
            held.unlink(missing_ok=True)
    assert repeat.result() == 0 and len(rig.client.result(day)) == 70
    for ending, cards in ("csv", 50), ("late.csv", 70):
        assert len((rig.folder / f"reports/{day}.{ending}").read_text().splitlines()) == 1 + cards


def test_a_night_whose_job_was_cancelled_starts_afresh_though_the_batches_are_the_same(rig):
    """That job was given a batch which came and went between two runs of the night."""
    day = days_ago(0)
    for folder in ("reports", "backups", f"feeds/{day}"):
        (rig.folder / folder).mkdir(parents=True)
    parquet(rig, 50).rename(rig.folder / f"feeds/{day}/part.parquet")
    assert night(rig) == 0
    rig.client.delete(day)
    rig.client.ingest("cards", parquet(rig, 20, 100), batch="wrong", keep="card_id")
    rig.arm("commit.before")
    rig.kestrel("run", "cards", "--job", day, "--scores", "--on-repeat=first", "--detach")
    held = rig.caught("commit.before")
    rig.client.cancel(day)
    held.unlink()
    rig.client.drop("cards", "wrong")
    assert night(rig) == 0 and len(rig.client.result(day)) == 50
