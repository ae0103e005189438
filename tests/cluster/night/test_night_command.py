"""What `kestrel night` adds to a list: its second view, its evidence, its record, its warnings and its refusals."""

import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from kestrel.datasets.cardholders import Cardholders
from kestrel.errors import ConflictError, InputError
from kestrel.nightly.clock import STEPS

from tests.cluster.catalog.stored import without_ids
from tests.cluster.night.helpers import TODAY, configure, days_ago, deliver, night, record_of, rows_of

BIN = Path(sys.executable).parent


def write(rig, age: int, vectors: np.ndarray, cards: list[str]) -> None:
    (feed := rig.folder / "feeds" / days_ago(age)).mkdir(parents=True)
    ids = np.arange(len(cards)) + 10_000 * age
    columns = {
        "id": ids,
        "vector": list(vectors.astype(np.float32)),
        "card_id": cards,
        "amount": (ids % 7 * 100 + 13) / 100,
    }
    pq.write_table(pa.table(columns), feed / "part.parquet")


def ordinary(age: int, count: int = 600) -> tuple[np.ndarray, list[str]]:
    return np.random.default_rng(age).standard_normal((count, 6)), [
        f"card-{row % 300}" for row in range(count)
    ]


def test_the_list_has_the_bursts_and_rings_and_keeps_the_single_frauds(rig):
    holders, day = Cardholders(10_000, seed=11), days_ago(0)
    *earlier, _ = holders.write(rig.folder / "feeds", 3, TODAY)
    for folder in earlier:  # As if they had been listed.
        rig.client.ingest("cards", folder, batch=folder.name, keep=["card_id", "amount"])
        (rig.folder / "reports").mkdir(exist_ok=True)
        (rig.folder / f"reports/{folder.name}.csv").touch()
    rows = holders.day(2).to_pydict()
    planted = {
        kind: {str(card) for card, own in zip(rows["card_id"], rows["planted"], strict=True) if own == kind}
        for kind in ("single", "burst", "ring")
    }
    top = len(set(rows["card_id"])) // 50
    assert night(rig, keep=["card_id", "amount"], top=top) == 0

    views = {row["card_id"]: row["view"] for row in rows_of(rig, f"{day}.csv")}
    alone = set(
        map(str, rig.client.result(day).outliers(top, batch=day, by="card_id")["card_id"].to_pylist())
    )
    assert len(views) == top and len(planted["burst"] & alone) < len(planted["burst"]) / 2
    for kind in ("burst", "ring"):
        assert len(planted[kind] & views.keys()) >= 0.8 * len(planted[kind])
    assert len(planted["single"] & views.keys()) >= 0.9 * len(planted["single"] & alone) > 0
    assert {views[card] for card in views.keys() - alone} == {"past"}
    scores = [float(row["score"]) for row in rows_of(rig, f"{day}.csv")]
    assert scores == sorted(scores, reverse=True)


def test_frozen_fraud_vouches_for_nothing_and_a_list_keeps_its_evidence(rig):
    """A confirmed burst comes again by another card, whose name would be a formula and a tag."""
    thief, day = "=<b>thief", days_ago(0)
    for age, card in (1, "caught"), (0, thief):
        vectors, cards = ordinary(age)
        vectors[:30], cards[:30] = 6 + vectors[:30] / 100, [card] * 30
        write(rig, age, vectors, cards)
    assert night(rig, days_ago(1), keep=["card_id", "amount"], top=10) == 0
    assert {row["view"] for row in rows_of(rig, f"{days_ago(1)}.csv")} == {"window"}
    assert [step["outcome"] for step in record_of(rig, days_ago(1))["steps"]][2:4] == ["done", "skipped"]
    (rig.folder / "frozen.csv").write_text("caught\n")
    assert night(rig, keep=["card_id", "amount"], top=10) == 0

    listed, record = rows_of(rig, f"{day}.csv"), record_of(rig, day)
    ((place, own),) = [(at, row) for at, row in enumerate(listed, 1) if row["card_id"] == f"'{thief}"]
    assert next(iter(own)) == "card_id" and (own["view"], own["reason"], own["day_rows"]) == (
        "past",
        "new",
        "30",
    )
    assert own["day_amount"] == "88.9"  # Adding them as floats gives 88.89999999999998.
    assert float(own["k_distance"]) < 0.1 and float(own["past_distance"]) > 5
    assert [(step["name"], step["outcome"]) for step in record["steps"]] == [(name, "done") for name in STEPS]
    assert record["exit_code"] == 0 and (rig.folder / f"backups/{day}.etcd").exists()
    assert record["steps"][2]["detail"] == ["frozen: 1 of 1 values matched, and left out 30 rows"]
    (entry,) = record["lists"]
    assert not entry["warnings"]
    assert (entry["batches"], entry["release"]) == ([days_ago(1), day], kestrel.__version__)

    evidence = pq.read_table(rig.folder / f"reports/{day}.evidence.parquet").to_pylist()
    assert {row["place"] for row in evidence} == set(range(1, 11))
    rows = [row for row in evidence if row["place"] == place]
    assert len({row["point"] for row in rows}) == 3 and len(rows) == 3 * 2 * 21
    assert {row["card_id"] for row in rows if row["view"] == "window" or not row["rank"]} == {thief}
    assert all(row["card_id"].startswith("card-") for row in rows if row["view"] == "past" and row["rank"])
    page = (rig.folder / f"reports/{day}.html").read_text()
    assert "=&lt;b&gt;thief" in page and thief not in page and f"Against {days_ago(1)}.csv" in page

    # Its own cards are frozen next, which is no reason to search again.
    (rig.folder / "frozen.csv").write_text(f"card_id\ncaught\n'{thief}\n")
    assert night(rig, keep=["card_id", "amount"], top=10) == 0
    assert record_of(rig, day)["steps"][2]["outcome"] == "kept" and record_of(rig, day)["lists"] == [entry]


def test_a_hosts_own_slice_is_taken_once_and_a_frozen_card_may_resemble_another(rig):
    vectors, cards = ordinary(0)
    cards[:2] = "tok0128", "TOK0128"
    write(rig, 0, vectors, cards)
    rig.client.ingest(
        "cards", rig.folder / "feeds" / days_ago(0), batch=f"{days_ago(0)}.host", keep="card_id"
    )
    (rig.folder / "frozen.csv").write_text("Tok0128\n")
    assert night(rig) == InputError.exit_code
    (rig.folder / "frozen.csv").write_text("tok0128\n")
    assert night(rig) == 0 and len(rig.client.batches("cards")) == 1
    assert {row["card_id"] for row in rows_of(rig, f"{days_ago(0)}.csv")} == set(cards) - {"tok0128"}


def test_a_day_from_another_encoder_is_warned_of_and_one_that_says_so_is_refused(rig, capfd):
    for age in (2, 1, 0):
        vectors, cards = ordinary(age)
        write(rig, age, vectors + (age == 0) * 3, cards)
    assert night(rig, days_ago(1), model="v1") == 0 and "DRIFTED" not in capfd.readouterr().err
    assert night(rig, model="v2") == InputError.exit_code and "model v1, not v2" in capfd.readouterr().err
    assert night(rig, model="v1") == 0 and "DRIFTED" in capfd.readouterr().err
    assert "DRIFTED" in (rig.folder / f"reports/{days_ago(0)}.html").read_text()
    assert any("DRIFTED" in warning for warning in record_of(rig, days_ago(0))["warnings"])


def test_a_short_feed_is_refused_though_most_days_are_short(rig):
    """Even once the last usual day has expired. A feed that is then made whole needs no drop."""
    deliver(rig, 6, 200)
    assert night(rig, days_ago(6), days=3) == 0
    for age in (5, 4, 3):
        deliver(rig, age, 30)
        assert night(rig, days_ago(age), days=3, allow_short=[days_ago(5), days_ago(4)]) == (age == 3) * 3
    record = record_of(rig, days_ago(3))
    assert (record["outcome"], record["exit_code"], record["steps"][-1]["outcome"]) == ("failed", 3, "failed")
    assert "30 new rows, and a usual day 200" in record["error"] and not record["lists"]
    deliver(rig, 3, 190)
    assert night(rig, days_ago(3), days=3) == 0 and len(rows_of(rig, f"{days_ago(3)}.csv")) == 190


def test_an_unfinished_feed_is_refused_until_it_is_whole_or_allowed(rig, capfd):
    (deliver(rig, 2) / "_SUCCESS").touch()
    feeds = {age: deliver(rig, age) for age in (1, 0)}
    assert night(rig) == InputError.exit_code and "lacks the _SUCCESS" in capfd.readouterr().err
    (feeds[0] / "_SUCCESS").touch()
    (draft := feeds[0] / ".more.parquet.Xy12Zq").write_bytes(b"PAR1")
    assert night(rig) == InputError.exit_code and "is the draft" in capfd.readouterr().err
    draft.unlink()
    assert night(rig, marker="DONE") == InputError.exit_code and "lacks DONE" in capfd.readouterr().err
    assert [batch.name for batch in rig.client.batches("cards")] == [days_ago(2)]
    assert night(rig, allow_unfinished=[days_ago(1)]) == 0 and len(rig.client.batches("cards")) == 3


def test_the_command_is_finished_by_the_next_after_sigkill_and_warns_of_its_deadline(rig):
    def command(*more: str, **environment: str) -> subprocess.CompletedProcess:
        arguments = [
            BIN / "kestrel",
            "night",
            days_ago(1),
            "--config",
            configure(rig, deadline="0.001s"),
            *more,
        ]
        options = {"capture_output": True, "text": True, "start_new_session": True}
        return subprocess.run(arguments, env=os.environ | environment, check=False, **options)

    deliver(rig, 1)
    (failpoints := rig.folder / "own-failpoints").mkdir()
    (failpoints / "night.before_list").write_text("crash")
    killed = command("--quiet", KESTREL_FAILPOINTS=str(failpoints))
    assert killed.returncode == -signal.SIGKILL and "will miss its deadline" in killed.stderr
    assert not (rig.folder / f"reports/{days_ago(1)}.csv").exists()
    done = command()
    assert (done.returncode, done.stdout) == (0, f"the list of {days_ago(1)} is {days_ago(1)}.csv\n"), (
        done.stderr
    )
    assert len(rows_of(rig, f"{days_ago(1)}.csv")) == 50


def test_the_earlier_script_still_works_and_the_command_takes_over_its_lists(rig):
    for folder in ("reports", "backups"):
        (rig.folder / folder).mkdir()
    for age in (2, 1):
        deliver(rig, age)
    configure(rig)
    script = Path(__file__).with_name("earlier_script.sh").read_text().replace("card_id,amount", "card_id")
    script = script.replace("/etc/kestrel/cluster.toml", str(rig.cluster.file)).replace(
        "/etc/kestrel", str(rig.folder)
    )
    script = re.sub(r"/(feeds|reports|backups)/", rf"{rig.folder}/\1/", script)
    environment = os.environ | {"PATH": f"{BIN}:{os.environ['PATH']}"}
    subprocess.run(["sh", "-euc", script, "nightly", days_ago(1)], env=environment, check=True)
    rig.client.drop("cards", days_ago(2))
    rig.client.ingest("cards", deliver(rig, 2, 60), batch=days_ago(2), keep="card_id")
    deliver(rig, 0)
    assert night(rig) == 0
    lists = {path.name: len(rows_of(rig, path.name)) for path in (rig.folder / "reports").glob("*.csv")}
    expected = {f"{days_ago(age)}.csv": 50 for age in range(3)} | {f"{days_ago(2)}.late.csv": 60}
    assert {name: count for name, count in lists.items() if "rejects" not in name} == expected


def test_a_vector_that_recurs_since_a_day_without_ids_stops_no_night_but_a_replay_does(rig, capfd):
    old, cards = ordinary(1)
    table = pa.table({"vector": list(old.astype(np.float32)), "card_id": cards})
    without_ids.ingest_table(rig, "cards", table, keep=["card_id"], batch=days_ago(1))
    new = ordinary(0)[0]
    write(rig, 0, np.r_[old[:100], new[100:]], cards)
    assert night(rig) == ConflictError.exit_code and "100 of these vectors" in capfd.readouterr().err
    shutil.rmtree(rig.folder / "feeds" / days_ago(0))
    write(rig, 0, np.r_[old[:1], new[1:]], cards)
    assert night(rig) == 0 and rows_of(rig, f"{days_ago(0)}.csv")
