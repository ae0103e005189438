"""Random nights leave the lists of cards that a plain model gives, wherever they are killed.

`NIGHT_SEEDS="$(seq 20)" pytest tests/cluster/night/test_random_nights.py` plays other seeds.
"""

import contextlib
import csv
import json
import os
from datetime import date, timedelta
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import _native
from kestrel.nightly.clock import STEPS

from tests.cluster.conftest import Rig
from tests.cluster.night.helpers import main_jobs, night, rows_of
from tests.cluster.night.model import DIM, Feed, Story
from tests.cluster.restore.test_across_a_restore import wait_for_workers

PINNED_SEEDS = [309, 1672]
SEEDS = [int(seed) for seed in os.environ.get("NIGHT_SEEDS", "").split()] or PINNED_SEEDS
NIGHTS = 11
#: The nights cross a leap day and the end of a month.
FIRST_NIGHT = date(2024, 2, 26)
#: The failpoints that a night's own process passes.
KILLS = [f"night.{step}.{side}" for step in STEPS for side in ("start", "end")]
KILLS += ["night.after_feed", "night.before_entry", "night.before_list", "submit.after_record"]
KILLS += ["ingest.before_upload", "ingest.before_record", "ingest.after_record"]


class Killed(BaseException):
    """A night writes nothing as this passes through it, so it leaves what SIGKILL would."""


def name_of(day: int) -> str:
    return str(FIRST_NIGHT + timedelta(day))


class Bank:
    """Takes the model's steps on a real cluster."""

    def __init__(self, rig: Rig, seed: int) -> None:
        self.rig, self._rng = rig, Random(seed)
        #: The failpoints at which no night has been killed yet.
        self.spared = set(KILLS)
        for folder in ("feeds", "reports", "backups"):
            (rig.folder / folder).mkdir()

    def deliver(self, day: int, feed: Feed) -> None:
        cards, vectors = zip(*feed.values(), strict=True)
        columns = {
            "id": list(feed),
            "vector": pa.array(vectors, pa.list_(pa.float32(), DIM)),
            "card_id": cards,
        }
        (folder := self.rig.folder / "feeds" / name_of(day)).mkdir(exist_ok=True)
        pq.write_table(pa.table(columns), folder / "part.parquet")

    def drop(self, day: int) -> None:
        self.rig.client.drop("cards", name_of(day))

    def freeze(self, cards: list[str]) -> None:
        with (self.rig.folder / "frozen.csv").open("a") as file:
            file.writelines(f"{card}\n" for card in cards)

    def night(self, day: int) -> int:
        """It is killed at two random points and at all that have been spared, each time that it is run again."""
        armed = self.spared.union(self._rng.sample(KILLS, 2))

        def failpoint(name: str) -> None:
            if name in armed:
                armed.remove(name)
                self.spared.discard(name)
                raise Killed

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(_native, "failpoint", failpoint)
            while True:
                with contextlib.suppress(Killed):
                    return night(self.rig, name_of(day))

    def restore(self, day: int) -> None:
        """Follows docs/recovery.md, as an operator who knows what was removed since the backup."""
        rig, wanted = self.rig, self._catalog()
        newest = max((rig.folder / "backups").glob(f"{name_of(day)}*.etcd"), key=os.path.getmtime)
        rig.kestrel("restore", newest, "--overwrite")
        wait_for_workers(rig, len(rig.config.nodes))
        # This refuses the orphans whose places are taken, until those are removed again.
        rig.kestrel("orphans", "adopt", "--all", check=False)
        for folder, removal in self._catalog().items():
            if folder not in wanted:
                rig.kestrel(*removal)
        left = {orphan["folder"] for orphan in json.loads(rig.kestrel("orphans", "--json").stdout)}
        for folder in sorted(left & wanted.keys()):
            rig.kestrel("orphans", "adopt", folder)
        for folder in sorted(left - wanted.keys()):
            if rig.kestrel("orphans", "adopt", folder, "--as-dropped", check=False).returncode:
                rig.kestrel("orphans", "discard", folder, "--last-copy")
        assert self._catalog() == wanted

    def _catalog(self) -> dict[str, tuple[str, ...]]:
        """The command that removes each batch and result, by its folder."""
        client = self.rig.client
        batches = {batch.folder: ("drop", "cards", batch.name) for batch in client.batches("cards")}
        return batches | {
            client.result(job["id"]).record.folder: ("delete", job["id"]) for job in client.jobs()
        }

    def lists(self) -> dict[str, list[tuple[str, float]]]:
        """The cards and k-distances in each list, by its file's name."""
        return {
            path.name: sorted(
                (row["card_id"], float(row["k_distance"]))
                for row in csv.DictReader(path.read_text().splitlines())
            )
            for path in (self.rig.folder / "reports").glob("*.csv")
            if not path.name.endswith(".rejects.csv")
        }


def file_of(day: int, number: int) -> str:
    return name_of(day) + {0: "", 1: ".late"}.get(number, f".late-{number}") + ".csv"


def as_files(lists: dict[int, list[dict[str, float]]]) -> dict[str, list[tuple]]:
    """A model's lists, to be compared with `Bank.lists`."""
    return {
        file_of(day, number): [(card, pytest.approx(cards[card], rel=1e-5)) for card in sorted(cards)]
        for day, own in lists.items()
        for number, cards in enumerate(own)
    }


@pytest.mark.parametrize("seed", SEEDS)
def test_random_nights_list_the_cards_that_the_model_lists(rig, seed):
    story, bank = Story(seed), Bank(rig, seed)
    model, client = story.model, bank.rig.client
    for step, *arguments in story.steps(NIGHTS):
        print(step, arguments[0], flush=True)
        assert getattr(bank, step)(*arguments) == getattr(model, step)(*arguments)
        if step != "night":
            continue
        written = bank.lists()
        for day, (cards, counted) in model.optional.items():
            if file_of(day, len(model.lists[day])) in written:
                model.add_list(day, cards, counted)
        assert written == as_files(model.lists)
        assert [batch.name for batch in client.batches("cards")] == sorted(map(name_of, model.batches))
        assert {job["id"] for job in main_jobs(rig)} == set(map(name_of, model.jobs))
    for day, cards in model.past.items():
        found = {row["card_id"]: float(row["past_distance"] or -1) for row in rows_of(rig, file_of(day, 0))}
        assert found == pytest.approx(
            {card: -1 if far is None else far for card, far in cards.items()}, rel=1e-5
        )
    assert not bank.spared


def test_the_pinned_seeds_meet_every_situation():
    met = set()
    for story in map(Story, PINNED_SEEDS):
        for step, *arguments in story.steps(NIGHTS):
            getattr(story.model, step)(*arguments)
        met |= story.model.met
    assert met == {
        "adoption of a mended batch",
        "adoption of several batches",
        "batch expires",
        "batch on the window's first day",
        "day too old",
        "day without a feed",
        "feed differs from its batch",
        "frozen card",
        "job expires",
        "late feed",
        "missed night",
        "replay ingested before its original",
        "rerun keeps a job whose oldest batch has expired",
        "rerun searches anew beside later batches",
        "second list of a mended feed",
    }
